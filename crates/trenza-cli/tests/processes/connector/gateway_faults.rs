//! Gateways crash, pause and restart under feeds.

use std::collections::HashSet;
use std::net::UdpSocket;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use rustix::process::Signal;
use toml::Table;
use trenza_emulator::{Direction, LinkConfig};
use trenza_testbed::{Feed, FeedEnd, FeedRate, LinkSpec, Service, Testbed, TestbedConfig, Upload};

use super::{add_forward, start_connector_testbed};
use crate::operations::*;
use crate::support::{PROGRAM, finish_feeds, set_outages};
use crate::udp_forwarding::bind_socket;

/// Lets the congestion controllers and the standby connection start before a fault.
pub const WARM_UP_DURATION: Duration = Duration::from_secs(3);

/// Three gateways and one connector, two cellular links with 1% loss, and a backup satellite link.
pub fn create_cluster(vehicle_count: u8, seed: u64) -> Testbed {
    let create_link = |name, backup, rate, rtt_ms| {
        let config = LinkConfig::new(rate, rate, Duration::from_millis(rtt_ms));
        let config = config.with_channels(|channel| channel.loss_probability = 0.01);
        LinkSpec {
            name,
            backup,
            config,
        }
    };
    let config = TestbedConfig {
        program: PROGRAM.into(),
        gateway_count: 3,
        vehicle_count,
        links: vec![
            create_link("cellular-a", false, 10_000_000, 30),
            create_link("cellular-b", false, 10_000_000, 60),
            create_link("satellite", true, 256_000, 650),
        ],
        seed,
    };
    let mut testbed = Testbed::new(config).unwrap();
    testbed.add_connectors(1).unwrap();
    testbed
}

/// A monitor feed in each direction of one TCP connection.
pub fn start_tcp_feeds(testbed: &Testbed) -> [Feed; 2] {
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    let (client, server) = (&connection.client, &connection.server);
    [(client, server), (server, client)]
        .map(|(sender, receiver)| Feed::start(sender, receiver, FeedRate::MONITOR).unwrap())
}

pub fn finish_tcp_feeds(testbed: &Testbed, feeds: &[Feed; 2], label: &str) {
    finish_feeds(testbed, feeds);
    let [uplink, downlink] = feeds
        .each_ref()
        .map(|feed| feed.get_report().ages.max() / 1000);
    println!("{label}: worst age {uplink} ms up, {downlink} ms down");
}

/// Sends numbered, timestamped datagrams until `is_stopping`, and then an empty one. Asserts that
/// each arrives once, in order and from one port, and returns the worst age.
fn run_udp_feed(sender: &UdpSocket, receiver: &UdpSocket, is_stopping: &AtomicBool) -> Duration {
    /// Ends the feed if its test has failed.
    const MAX_DATAGRAM_COUNT: u64 = 2000;
    let start = Instant::now();
    thread::scope(|scope| {
        scope.spawn(|| {
            for index in (0..MAX_DATAGRAM_COUNT).take_while(|_| !is_stopping.load(Relaxed)) {
                let fields = [index, start.elapsed().as_micros() as u64];
                sender
                    .send(fields.map(u64::to_be_bytes).as_flattened())
                    .unwrap();
                sleep(FeedRate::MONITOR.interval);
            }
            sender.send(&[]).unwrap();
        });
        let (mut worst_age, mut fields) = (Duration::ZERO, [[0; 8]; 2]);
        let mut expected_index = 0;
        while retry_interrupted(|| receiver.recv(fields.as_flattened_mut())).unwrap() > 0 {
            let [index, time_us] = fields.map(u64::from_be_bytes);
            assert_eq!(index, expected_index);
            expected_index += 1;
            worst_age = worst_age.max(start.elapsed() - Duration::from_micros(time_us));
        }
        worst_age
    })
}

/// Runs `inject_faults` under TCP and UDP feeds in both directions, video and an upload.
fn assert_feeds_survive(inject_faults: impl FnOnce(&mut Testbed)) {
    let mut testbed = create_cluster(1, 1);
    let [forward, service] = add_forward(&mut testbed, "udp", "realtime", 0, Table::new());
    let (service, client) = (bind_socket(service), bind_socket((testbed.ip(), 0).into()));
    testbed.start().unwrap();
    let camera = testbed.connect(0, Service::Camera).unwrap();
    client.connect(forward).unwrap();
    client.send(&[]).unwrap();
    service
        .connect(retry_interrupted(|| service.recv_from(&mut [])).unwrap().1)
        .unwrap();
    let feeds = start_tcp_feeds(&testbed);
    let video = Feed::start(&camera.client, &camera.server, FeedRate::VIDEO).unwrap();
    let mut upload = Upload::start(&testbed, 0, "scan", 24 * MIB).unwrap();
    let is_stopping = AtomicBool::new(false);
    thread::scope(|scope| {
        let uplink = scope.spawn(|| run_udp_feed(&client, &service, &is_stopping));
        let downlink = scope.spawn(|| run_udp_feed(&service, &client, &is_stopping));
        sleep(WARM_UP_DURATION);
        inject_faults(&mut testbed);
        is_stopping.store(true, Relaxed);
        let [uplink, downlink] = [uplink, downlink].map(|feed| feed.join().unwrap().as_millis());
        println!("UDP: worst age {uplink} ms up, {downlink} ms down");
    });
    finish_tcp_feeds(&testbed, &feeds, "TCP");
    video.stop();
    assert_eq!(video.wait_for_end().unwrap(), FeedEnd::Complete);
    println!(
        "longest video gap: {} ms",
        video.get_report().max_gap.as_millis()
    );
    upload.verify().unwrap();
}

/// Kills the gateway of the monitor's forward, and returns its index once the forward has left it.
pub fn kill_current_gateway(testbed: &mut Testbed) -> usize {
    let index = testbed.find_gateway(0, Service::Monitor).unwrap();
    testbed.gateways[index].kill();
    wait_until("a failover", || {
        testbed.find_gateway(0, Service::Monitor).unwrap() != index
    });
    index
}

pub fn crash_gateway(testbed: &mut Testbed) {
    kill_current_gateway(testbed);
    sleep(WARM_UP_DURATION);
}

pub fn pause_gateway(testbed: &mut Testbed) {
    let gateway = &testbed.gateways[testbed.find_gateway(0, Service::Monitor).unwrap()];
    gateway.send_signal(Signal::STOP).unwrap();
    sleep(Duration::from_secs(6));
    gateway.send_signal(Signal::CONT).unwrap();
    sleep(Duration::from_secs(2));
}

/// Restarts every gateway, each time the vehicle's current one if that is still to be restarted.
pub fn restart_gateways(testbed: &mut Testbed) {
    let mut remaining: HashSet<_> = (0..testbed.gateways.len()).collect();
    while let Some(&other) = remaining.iter().min() {
        let current = testbed.find_gateway(0, Service::Monitor).unwrap();
        let index = remaining.take(&current).or_else(|| remaining.take(&other));
        let gateway = &mut testbed.gateways[index.unwrap()];
        let start = Instant::now();
        gateway.send_signal(Signal::TERM).unwrap();
        assert_complete_drain(gateway);
        println!("drain: {} ms", start.elapsed().as_millis());
        gateway.start().unwrap();
        sleep(Duration::from_secs(2));
    }
}

#[test]
fn feeds_continue_through_a_gateway_crash() {
    assert_feeds_survive(crash_gateway);
}

#[test]
fn feeds_continue_through_two_gateway_crashes_in_a_row() {
    assert_feeds_survive(|testbed| {
        for _ in 0..2 {
            kill_current_gateway(testbed);
            sleep(Duration::from_secs(2));
        }
    });
}

#[test]
fn feeds_continue_through_a_gateway_pause() {
    assert_feeds_survive(pause_gateway);
}

#[test]
fn feeds_continue_through_a_rolling_restart() {
    assert_feeds_survive(restart_gateways);
}

#[test]
fn feeds_continue_through_a_gateway_crash_with_only_the_satellite() {
    let mut testbed = create_cluster(1, 1);
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    sleep(WARM_UP_DURATION);
    set_outages(&mut testbed, &[0, 1], &Direction::BOTH);
    assert_delivery(&connection.client, &connection.server);
    let feeds = start_tcp_feeds(&testbed);
    sleep(2 * WARM_UP_DURATION);
    kill_current_gateway(&mut testbed);
    sleep(WARM_UP_DURATION);
    finish_tcp_feeds(&testbed, &feeds, "TCP");
}

#[test]
fn a_connection_outlives_the_restart_of_the_only_gateway() {
    let mut testbed = start_connector_testbed(1, 1);
    let connection = testbed.connect(0, Service::Records).unwrap();
    testbed.gateways[0].start().unwrap();
    assert_delivery(&connection.server, &connection.client);
    assert_delivery(&connection.client, &connection.server);
}
