//! Streams continue exactly while SIGUSR2 replaces their connector's program.

mod health;

use std::collections::BTreeMap;
use std::io::{ErrorKind, Read, Write};
use std::net::{Shutdown, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::Duration;

use rustix::process::Signal;
use toml::{Table, toml};
use trenza_emulator::Direction;
use trenza_testbed::{Feed, FeedEnd, FeedRate, Node, Service, Testbed, WAIT_TIMEOUT};

use super::{add_forward, create_connector_testbed, start_connector_testbed};
use crate::operations::{assert_delivery, assert_read_reset, wait_for_status, wait_until};
use crate::support::set_outages;

pub fn count_log_lines(node: &Node, text: &str) -> usize {
    node.read_log().matches(text).count()
}

/// Sends SIGUSR2, and waits for a further log line with `text`.
pub fn request_upgrade(connector: &Node, text: &str) {
    let count = count_log_lines(connector, text);
    connector.send_signal(Signal::USR2).unwrap();
    wait_until(text, || count_log_lines(connector, text) > count);
}

pub fn upgrade_connector(testbed: &Testbed) {
    request_upgrade(&testbed.connectors[0], "connector upgraded");
}

/// A monitor feed and an unlimited transfer in each direction.
pub fn start_busy_feeds(testbed: &Testbed) -> Vec<Feed> {
    let rates = [
        (Service::Monitor, FeedRate::MONITOR),
        (Service::Archive, FeedRate::UNLIMITED),
    ];
    Vec::from_iter(rates.into_iter().flat_map(|(service, rate)| {
        let each = testbed.connect(0, service).unwrap();
        [(&each.client, &each.server), (&each.server, &each.client)]
            .map(|(sender, receiver)| Feed::start(sender, receiver, rate).unwrap())
    }))
}

#[track_caller]
pub fn assert_complete_feeds(feeds: &[Feed]) {
    feeds.iter().for_each(Feed::stop);
    for feed in feeds {
        assert_eq!(feed.wait_for_end().unwrap(), FeedEnd::Complete);
    }
}

fn get_byte(offset: usize) -> u8 {
    (offset % 251) as u8
}

/// Writes until every buffer up to the reader is full, and returns the number of bytes.
pub fn fill_buffers(mut socket: &TcpStream) -> usize {
    let timeout = Duration::from_millis(500);
    socket.set_write_timeout(Some(timeout)).unwrap();
    let mut length = 0;
    loop {
        match socket.write(&Vec::from_iter((length..length + 60_000).map(get_byte))) {
            Ok(count) => length += count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => return length,
            Err(error) => panic!("{error}"),
        }
    }
}

#[track_caller]
pub fn assert_bytes_and_end(mut socket: &TcpStream, length: usize) {
    let mut bytes = Vec::new();
    socket.read_to_end(&mut bytes).unwrap();
    assert_eq!(bytes.len(), length);
    assert!(bytes.into_iter().eq((0..length).map(get_byte)));
}

#[test]
fn feeds_and_transfers_continue_through_upgrades_in_one_process() {
    let mut testbed = start_connector_testbed(2, 1);
    let feeds = start_busy_feeds(&testbed);
    let count_descriptors = |testbed: &Testbed| {
        let process = testbed.connectors[0].process.as_ref().unwrap();
        (std::fs::read_dir(format!("/proc/{}/fd", process.0.id())).unwrap()).count()
    };
    // A gateway's connection to the liveness port may still be missing.
    let descriptor_count = count_descriptors(&testbed) + testbed.gateways.len();
    for workers in [2, 1, 4, 3, 2, 2, 2, 2] {
        (testbed.connectors[0].merge_config(toml! { workers = workers })).unwrap();
        upgrade_connector(&testbed);
        sleep(Duration::from_millis(400));
    }
    wait_until("the previous programs' descriptors to close", || {
        count_descriptors(&testbed) <= descriptor_count
    });
    assert_complete_feeds(&feeds);
    wait_for_status(&testbed.connectors[0], "/resumable/stream_count", 0);
}

#[test]
fn half_closed_connections_and_backlogs_continue() {
    let testbed = start_connector_testbed(2, 1);
    let connect = || testbed.connect(0, Service::Records).unwrap();
    let [request, response, upload, download, closed] = [(); 5].map(|()| connect());
    for (sender, receiver) in [
        (&request.client, &request.server),
        (&response.server, &response.client),
    ] {
        sender.shutdown(Shutdown::Write).unwrap();
        assert_bytes_and_end(receiver, 0);
    }
    // The stream of `closed` ends while the service has yet to read its last bytes.
    socket2::SockRef::from(&closed.server)
        .set_recv_buffer_size(4096)
        .unwrap();
    closed.server.shutdown(Shutdown::Write).unwrap();
    (&closed.client)
        .write_all(&Vec::from_iter((0..150_000).map(get_byte)))
        .unwrap();
    closed.client.shutdown(Shutdown::Write).unwrap();
    let backlogs = [
        (&upload.client, &upload.server),
        (&download.server, &download.client),
    ]
    .map(|(sender, receiver)| (sender, receiver, fill_buffers(sender)));
    (0..3).for_each(|_| upgrade_connector(&testbed));

    for (sender, receiver, length) in backlogs {
        sender.shutdown(Shutdown::Write).unwrap();
        assert_bytes_and_end(receiver, length);
    }
    assert_bytes_and_end(&closed.server, 150_000);
    assert_bytes_and_end(&closed.client, 0);
    for (sender, receiver) in [
        (&request.server, &request.client),
        (&response.client, &response.server),
    ] {
        assert_delivery(sender, receiver);
        sender.shutdown(Shutdown::Write).unwrap();
        assert_bytes_and_end(receiver, 0);
    }
}

#[test]
fn each_short_connection_reaches_the_service_once() {
    let testbed = start_connector_testbed(2, 1);
    let exchange_messages = |index: usize| {
        let mut client = testbed.dial(0, Service::Records).unwrap();
        client.write_all(&index.to_be_bytes()).unwrap();
        client.shutdown(Shutdown::Write).unwrap();
        let (mut server, mut request) = (testbed.accept(Service::Records).unwrap(), Vec::new());
        server.read_to_end(&mut request).unwrap();
        assert_eq!(request, index.to_be_bytes());
        server
            .write_all(&Vec::from_iter((0..index).map(get_byte)))
            .unwrap();
        drop(server);
        assert_bytes_and_end(&client, index);
    };
    let exchange_count = AtomicUsize::new(0);
    scope(|scope| {
        // The delays put the upgrades at different steps of an exchange.
        let upgrades = scope.spawn(|| {
            for delay_ms in 0..15 {
                let count = exchange_count.load(Relaxed);
                wait_until("an exchange", || exchange_count.load(Relaxed) > count);
                sleep(Duration::from_millis(delay_ms));
                upgrade_connector(&testbed);
            }
        });
        while !upgrades.is_finished() {
            exchange_messages(exchange_count.load(Relaxed));
            exchange_count.fetch_add(1, Relaxed);
        }
    });
}

#[test]
fn the_streams_of_a_vehicle_without_coverage_continue() {
    let mut testbed = start_connector_testbed(2, 1);
    let mut feeds = start_busy_feeds(&testbed);
    // These short messages fill their stream, so that the relay holds one at each upgrade.
    let commands = testbed.connect(0, Service::Records).unwrap();
    let rate = FeedRate {
        message_bytes: 300,
        interval: Duration::from_millis(2),
    };
    feeds.push(Feed::start(&commands.server, &commands.client, rate).unwrap());
    let [aborted, finished] = [(); 2].map(|()| testbed.connect(0, Service::Records).unwrap());
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    let no_linger = Some(Duration::ZERO);
    socket2::SockRef::from(&aborted.server)
        .set_linger(no_linger)
        .unwrap();
    (&finished.server).write_all(&[0, 1, 2]).unwrap();
    drop((aborted.server, finished.server));
    (0..3).for_each(|_| upgrade_connector(&testbed));
    set_outages(&mut testbed, &[0], &[]);
    assert_read_reset(&aborted.client);
    assert_bytes_and_end(&finished.client, 3);
    assert_complete_feeds(&feeds);
}

#[test]
fn a_udp_flow_keeps_its_source_port_and_every_datagram() {
    const DATAGRAM_COUNT: u32 = 3000;
    let mut testbed = create_connector_testbed(2, 1);
    let [forward, service] = add_forward(&mut testbed, "udp", "standard", 0, Table::new());
    let [client, server] = [(testbed.ip(), 0).into(), service].map(|address| {
        let socket = UdpSocket::bind(address).unwrap();
        socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        socket2::SockRef::from(&socket)
            .set_recv_buffer_size(4 << 20)
            .unwrap();
        socket
    });
    testbed.start().unwrap();
    let receive_all = |socket: &UdpSocket, is_echo: bool| {
        let mut counts = BTreeMap::<_, u32>::new();
        for index in 0..DATAGRAM_COUNT {
            let mut bytes = [0; 4];
            let (_, source) = socket.recv_from(&mut bytes).unwrap();
            assert_eq!(u32::from_be_bytes(bytes), index);
            *counts.entry(source).or_default() += 1;
            if is_echo {
                socket.send_to(&bytes, source).unwrap();
            }
        }
        assert_eq!(counts.len(), 1, "{counts:?}");
    };
    // Each upgrade leaves a backlog, which the next one finds while it is being paced.
    let upgrade_twice = || {
        for _ in 0..4 {
            sleep(Duration::from_millis(1200));
            (0..2).for_each(|_| upgrade_connector(&testbed));
        }
    };
    scope(|scope| {
        scope.spawn(|| receive_all(&server, true));
        scope.spawn(|| receive_all(&client, false));
        scope.spawn(|| {
            for index in 0..DATAGRAM_COUNT {
                client.send_to(&index.to_be_bytes(), forward).unwrap();
                sleep(Duration::from_millis(2));
            }
        });
        upgrade_twice();
    });
}

#[test]
fn a_connection_outlives_the_removal_of_its_service() {
    let mut testbed = start_connector_testbed(1, 1);
    let connection = testbed.connect(0, Service::Records).unwrap();
    let connector = &mut testbed.connectors[0];
    connector.remove_config_key("services").unwrap();
    let services = toml! { services = [{ name = "other", tcp = "127.0.0.1:1" }] };
    connector.merge_config(services).unwrap();
    (0..2).for_each(|_| upgrade_connector(&testbed));
    assert_delivery(&connection.client, &connection.server);
    assert_delivery(&connection.server, &connection.client);
}
