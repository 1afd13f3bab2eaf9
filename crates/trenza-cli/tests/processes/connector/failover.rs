//! Streams leave a connector that no gateway hears, and no other.

use std::net::SocketAddr;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use toml::{Table, toml};
use trenza_emulator::{Direction, LinkConfig};
use trenza_testbed::{LinkSpec, Service, Testbed, TestbedConfig};

use super::gateway_faults::WARM_UP_DURATION;
use super::{add_forward, create_connector_testbed, start_connector_testbed};
use crate::operations::*;
use crate::support::{PROGRAM, set_outages};
use crate::udp_forwarding::{add_separate_udp_services, bind_socket};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(2);

fn create_testbed(gateway_count: u8, connector_count: usize, rtt_ms: u64) -> Testbed {
    let link = LinkSpec {
        name: "modem",
        backup: false,
        config: LinkConfig::new(10_000_000, 10_000_000, Duration::from_millis(rtt_ms)),
    };
    let config = TestbedConfig {
        program: PROGRAM.into(),
        gateway_count,
        vehicle_count: 1,
        links: vec![link],
        seed: 1,
    };
    let mut testbed = Testbed::new(config).unwrap();
    testbed.add_connectors(connector_count).unwrap();
    testbed
}

fn set_failover_timeout(testbed: &mut Testbed, timeout_ms: i64) {
    for gateway in &mut testbed.gateways {
        let text = std::fs::read_to_string(gateway.config_path()).unwrap();
        let mut services = text.parse::<Table>().unwrap()["services"].clone();
        for service in services.as_array_mut().unwrap() {
            let table = service.as_table_mut().unwrap();
            table.insert("failover_timeout_ms".into(), timeout_ms.into());
        }
        gateway.remove_config_key("services").unwrap();
        gateway.merge_config(toml! { services = services }).unwrap();
    }
}

/// Silences a feed's gateway and connector. Returns the time until a client that reconnects at its reset
/// has reached the other connector.
fn measure_site_loss(testbed: &mut Testbed) -> Duration {
    testbed.start().unwrap();
    let old = testbed.connect(0, Service::Monitor).unwrap();
    sleep(WARM_UP_DURATION);
    let gateway = &testbed.gateways[testbed.find_gateway(0, Service::Monitor).unwrap()];
    let start = Instant::now();
    for node in [gateway, &testbed.connectors[old.gateway_index]] {
        node.send_signal(Signal::STOP).unwrap();
    }
    assert_read_reset(&old.client);
    let new = testbed.connect(0, Service::Monitor).unwrap();
    let duration = start.elapsed();
    println!("back after {duration:?}");
    assert_ne!(new.gateway_index, old.gateway_index);
    // A connector that was only paused learns of the reset.
    let connector = &testbed.connectors[old.gateway_index];
    connector.send_signal(Signal::CONT).unwrap();
    assert_read_reset(&old.server);
    duration
}

#[test]
fn a_feed_is_back_within_three_seconds_of_the_loss_of_its_gateway_and_connector() {
    let duration = measure_site_loss(&mut create_testbed(4, 2, 60));
    assert!(duration < Duration::from_secs(3), "{duration:?}");
}

#[test]
fn a_timeout_of_600_ms_keeps_that_loss_within_the_recovery_bound() {
    let mut testbed = create_testbed(4, 2, 100);
    set_failover_timeout(&mut testbed, 600);
    let duration = measure_site_loss(&mut testbed);
    let bound = testbed.network.links[0].recovery_bound();
    assert!(duration < bound, "{duration:?}");
}

#[test]
fn other_tcp_classes_wait_for_a_silent_connector_while_new_connections_leave_it() {
    let testbed = start_connector_testbed(3, 2);
    let old = testbed.connect(0, Service::Records).unwrap();
    let feed = testbed.connect(0, Service::Monitor).unwrap();
    let gateway = &testbed.gateways[testbed.find_gateway(0, Service::Records).unwrap()];
    let connector = &testbed.connectors[old.gateway_index];
    sleep(WARM_UP_DURATION);
    for node in [gateway, connector] {
        node.send_signal(Signal::STOP).unwrap();
    }
    assert_read_reset(&feed.client);
    let new = testbed.connect(0, Service::Records).unwrap();
    assert_ne!(new.gateway_index, old.gateway_index);
    connector.send_signal(Signal::CONT).unwrap();
    assert_delivery(&old.client, &old.server);
    assert_delivery(&old.server, &old.client);
}

#[test]
fn a_udp_flow_moves_to_another_connector_and_repeats_no_datagram() {
    let mut testbed = create_connector_testbed(2, 2);
    let [forward, _] = add_forward(&mut testbed, "udp", "video", 0, Table::new());
    let services = add_separate_udp_services(&mut testbed.connectors, forward.ip());
    testbed.start().unwrap();
    let client = bind_socket(SocketAddr::new(forward.ip(), 0));
    let (mut next_number, mut numbers) = (0_u32, Vec::new());
    let mut find_receiver = || {
        client.send_to(&next_number.to_be_bytes(), forward).unwrap();
        next_number += 1;
        sleep(Duration::from_millis(20));
        let (mut receiver, mut bytes) = (None, [0; 4]);
        for (index, service) in services.iter().enumerate() {
            while service.recv(&mut bytes).is_ok() {
                let number = u32::from_be_bytes(bytes);
                assert!(!numbers.contains(&number), "{number} was repeated");
                numbers.push(number);
                receiver = Some(index);
            }
        }
        receiver
    };
    let first = trenza_testbed::wait_for("a datagram", || Ok(find_receiver())).unwrap();
    sleep(WARM_UP_DURATION);
    let (connector, start) = (&testbed.connectors[first], Instant::now());
    connector.send_signal(Signal::STOP).unwrap();
    wait_until("a move", || find_receiver() == Some(1 - first));
    let duration = start.elapsed();
    assert!(duration < Duration::from_secs(3), "{duration:?}");
    connector.send_signal(Signal::CONT).unwrap();
    for _ in 0..100 {
        find_receiver();
    }
}

#[test]
fn a_pause_of_one_and_a_half_seconds_closes_nothing() {
    let testbed = start_connector_testbed(3, 2);
    let feed = testbed.connect(0, Service::Monitor).unwrap();
    sleep(WARM_UP_DURATION);
    let connector = &testbed.connectors[feed.gateway_index];
    for _ in 0..3 {
        connector.send_signal(Signal::STOP).unwrap();
        sleep(Duration::from_millis(1500));
        connector.send_signal(Signal::CONT).unwrap();
        sleep(Duration::from_secs(1));
        assert_delivery(&feed.client, &feed.server);
    }
}

#[test]
fn neither_the_vehicles_outage_nor_a_pause_of_all_gateways_counts_as_silence() {
    let mut testbed = start_connector_testbed(2, 2);
    let feed = testbed.connect(0, Service::Monitor).unwrap();
    sleep(WARM_UP_DURATION);
    // The vehicle hears of the start of a pause, and not of its end.
    let pause_connector = |testbed: &Testbed, signal| {
        let connector = &testbed.connectors[feed.gateway_index];
        connector.send_signal(signal).unwrap();
        sleep(Duration::from_millis(700));
    };
    pause_connector(&testbed, Signal::STOP);
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    pause_connector(&testbed, Signal::CONT);
    sleep(2 * DEFAULT_TIMEOUT);
    set_outages(&mut testbed, &[0], &[]);
    assert_delivery(&feed.client, &feed.server);
    for signal in [Signal::STOP, Signal::CONT] {
        for gateway in &testbed.gateways {
            gateway.send_signal(signal).unwrap();
        }
        sleep(2 * DEFAULT_TIMEOUT);
    }
    assert_delivery(&feed.server, &feed.client);
}

#[test]
fn the_only_connector_keeps_its_feed_beyond_the_timeout() {
    let testbed = start_connector_testbed(2, 1);
    let feed = testbed.connect(0, Service::Monitor).unwrap();
    testbed.connectors[0].send_signal(Signal::STOP).unwrap();
    sleep(2 * DEFAULT_TIMEOUT);
    testbed.connectors[0].send_signal(Signal::CONT).unwrap();
    assert_delivery(&feed.client, &feed.server);
}

#[test]
fn a_crash_resets_the_vehicle_within_the_recovery_bound_on_any_link_and_cluster() {
    for (gateway_count, rtt_ms) in [(8, 60), (3, 650)] {
        let mut testbed = create_testbed(gateway_count, 1, rtt_ms);
        testbed.start().unwrap();
        let open =
            [Service::Monitor, Service::Records].map(|each| testbed.connect(0, each).unwrap());
        sleep(WARM_UP_DURATION);
        let start = Instant::now();
        testbed.connectors[0].kill();
        open.iter().for_each(|each| assert_read_reset(&each.client));
        let (duration, bound) = (start.elapsed(), testbed.network.links[0].recovery_bound());
        println!("{gateway_count} gateways, RTT {rtt_ms} ms: reset after {duration:?}");
        assert!(duration < bound, "{duration:?}");
    }
}
