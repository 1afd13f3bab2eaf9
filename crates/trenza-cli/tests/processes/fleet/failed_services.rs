//! Services that take a feed's connection, and not its bytes.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::AsRawFd;
use std::thread::sleep;
use std::time::{Duration, Instant};

use trenza_testbed::{Feed, FeedRate, Service, Testbed};

use super::measured_feed::{MeasuredFeed, Route, Task};
use crate::operations::*;

fn is_agent_late(testbed: &Testbed) -> bool {
    get_status(&testbed.agents[0])["realtime"]["late"] == true
}

fn wait_for_service_state(testbed: &Testbed, expected: &str) {
    wait_for_status(&testbed.agents[0], "/realtime/service_state", expected);
    let pointer = "/vehicles/0/report/feed/service_state";
    wait_for_status(&testbed.gateways[0], pointer, expected);
}

fn assert_late_while_unread(testbed: &Testbed) {
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    // No buffer fills at this rate.
    let mut client = monitor.client;
    let _feed = Task::spawn(Duration::from_millis(50), move || {
        client.write_all(b"sample").unwrap();
    });
    wait_until("a late feed", || is_agent_late(testbed));
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "late");
    wait_for_service_state(testbed, "blocked");
    let mut server = monitor.server;
    server.set_nonblocking(true).unwrap();
    let _reader = Task::spawn(Duration::from_millis(10), move || {
        let _ = server.read(&mut [0; 4096]);
    });
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "healthy");
    wait_for_service_state(testbed, "reading");
}

#[test]
fn a_slow_feed_is_late_while_its_direct_service_does_not_read() {
    assert_late_while_unread(&start_clean_testbed(1, 1));
}

#[test]
fn a_slow_feed_is_late_while_its_service_behind_a_connector_does_not_read() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.add_connectors(1).unwrap();
    testbed.start().unwrap();
    assert_late_while_unread(&testbed);
}

#[test]
fn one_unread_request_is_no_late_feed() {
    let testbed = start_clean_testbed(1, 1);
    let mut monitor = testbed.connect(0, Service::Monitor).unwrap();
    monitor.client.write_all(b"\r\n").unwrap();
    let _feed = Feed::start(&monitor.server, &monitor.client, FeedRate::MONITOR).unwrap();
    sleep(Duration::from_secs(6));
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "healthy");
    assert!(!is_agent_late(&testbed));
    wait_for_service_state(&testbed, "unverified");
}

#[test]
fn a_feed_is_late_while_its_service_resets_each_connection() {
    let mut feed = MeasuredFeed::start(Route::DIRECT_TCP, 1, |_| {});
    feed.service = None;
    let listener = feed.bind_service_listener();
    listener.set_nonblocking(true).unwrap();
    let mut sockets = Vec::new();
    // Closing a socket with unread input resets it.
    feed.service = Some(Task::spawn(Duration::from_millis(300), move || {
        sockets.retain(|socket: &TcpStream| socket.peek(&mut [0]).is_err());
        while let Ok((socket, _)) = listener.accept() {
            socket.set_nonblocking(true).unwrap();
            sockets.push(socket);
        }
    }));
    let mut ready_time = Instant::now();
    wait_until("5 s without readiness", || {
        if feed.is_agent_ready() {
            ready_time = Instant::now();
        }
        ready_time.elapsed() > Duration::from_secs(5)
    });
    feed.service = None;
    feed.start_service();
    feed.wait_until_healthy();
}

#[test]
fn a_udp_feed_is_late_while_its_service_does_not_read() {
    for has_connector in [false, true] {
        let mut feed = MeasuredFeed::start(Route::new(true, has_connector), 1, |_| {});
        feed.service = None;
        let bind_socket = || Ok(std::net::UdpSocket::bind((feed.testbed.ip(), 30002)).ok());
        let socket = trenza_testbed::wait_for("a free port", bind_socket).unwrap();
        wait_until("a delay of 5 s", || {
            get_status(&feed.testbed.agents[0])["realtime"]["age_ms"].as_f64() > Some(5000.0)
        });
        assert!(!feed.is_agent_ready());
        socket.set_nonblocking(true).unwrap();
        feed.service = Some(Task::spawn(Duration::from_millis(10), move || {
            while socket.recv(&mut [0]).is_ok() {}
        }));
        wait_until("readiness", || feed.is_agent_ready());
        wait_for_service_state(&feed.testbed, "reading");
    }
}

#[test]
fn a_feed_with_a_connection_for_each_message_is_late_while_each_is_reset_unread() {
    let testbed = start_clean_testbed(1, 1);
    let send_message = |is_reading: bool| {
        let mut client = testbed.dial(0, Service::Monitor).unwrap();
        let mut server = testbed.accept(Service::Monitor).unwrap();
        client.write_all(b"sample").unwrap();
        server.peek(&mut [0]).unwrap();
        drop(client);
        sleep(Duration::from_millis(200));
        if is_reading {
            assert_eq!(server.read_to_end(&mut Vec::new()).unwrap(), 6);
        }
        drop(server);
        is_agent_late(&testbed)
    };
    wait_until("a late feed", || send_message(false));
    wait_until("a timely feed", || (0..10).all(|_| !send_message(true)));
}

/// Replaces the monitor by one with a connection for each message, and the service by one that
/// half-closes each connection after `close_delay`, and reads it afterwards if `is_reading`.
/// The client closes at once, or after the service if `waits_for_fin`.
fn start_half_closing_service(
    feed: &mut MeasuredFeed,
    message_interval: Duration,
    close_delay: Duration,
    is_reading: bool,
    waits_for_fin: bool,
) {
    (feed.monitor, feed.service) = (None, None);
    let (listener, mut sockets) = (feed.bind_service_listener(), Vec::new());
    listener.set_nonblocking(true).unwrap();
    feed.service = Some(Task::spawn(Duration::from_millis(1), move || {
        if let Ok((mut socket, _)) = listener.accept() {
            sleep(close_delay);
            let _ = socket.shutdown(Shutdown::Write);
            if is_reading {
                sleep(Duration::from_millis(50));
                let _ = socket.read_to_end(&mut Vec::new());
            }
            sockets.push(socket);
        }
    }));
    let address = (feed.testbed.ip(), 30001);
    feed.monitor = Some(Task::spawn(message_interval, move || {
        let mut client = TcpStream::connect(address).unwrap();
        client.write_all(b"sample").unwrap();
        if waits_for_fin {
            wait_for_fin(&client);
        }
    }));
}

/// Reads nothing, and times out after 5 s.
fn wait_for_fin(socket: &TcpStream) {
    let mut entry = libc::pollfd {
        fd: socket.as_raw_fd(),
        events: libc::POLLRDHUP,
        revents: 0,
    };
    // SAFETY: `entry` is one valid `pollfd`.
    unsafe { libc::poll(&raw mut entry, 1, 5000) };
}

fn assert_lasting_unverified_readiness(feed: &MeasuredFeed) {
    let mut start = Instant::now();
    wait_until("12 s of readiness with an unverified service", || {
        let state = get_status(&feed.testbed.agents[0])["realtime"]["service_state"].take();
        if !feed.is_agent_ready() || state != "unverified" {
            start = Instant::now();
        }
        sleep(Duration::from_millis(100));
        start.elapsed() > Duration::from_secs(12)
    });
}

fn check_status_with_half_closing_service(waits_for_fin: bool) {
    std::thread::scope(|scope| {
        for route in [Route::DIRECT_TCP, Route::CONNECTOR_TCP] {
            for times_ms in [[300, 0], [300, 100], [3500, 0]] {
                let [interval, close_delay] = times_ms.map(Duration::from_millis);
                let check_readiness = move || {
                    let mut feed = MeasuredFeed::start(route, 1, |_| {});
                    for is_reading in [true, false] {
                        start_half_closing_service(
                            &mut feed,
                            interval,
                            close_delay,
                            is_reading,
                            waits_for_fin,
                        );
                        assert_lasting_unverified_readiness(&feed);
                    }
                };
                let builder = std::thread::Builder::new().name(format!("{route:?}, {times_ms:?}"));
                builder.spawn_scoped(scope, check_readiness).unwrap();
            }
        }
    });
}

#[test]
fn a_hung_service_is_unverified_only_while_its_clients_reset_each_request() {
    let testbed = start_clean_testbed(1, 1);
    let mut open_sockets = Vec::new();
    for (timeout_ms, is_reset) in [(100, true), (1500, true), (1000, false)] {
        for _ in 0..5000 / timeout_ms {
            let mut client = testbed.dial(0, Service::Monitor).unwrap();
            let server = testbed.accept(Service::Monitor).unwrap();
            client.write_all(b"sample").unwrap();
            server.peek(&mut [0]).unwrap();
            sleep(Duration::from_millis(timeout_ms));
            let status = get_status(&testbed.agents[0]);
            assert!(!is_reset || status["realtime"]["service_state"] == "unverified");
            (socket2::SockRef::from(&client).set_linger(Some(Duration::ZERO))).unwrap();
            open_sockets.extend((!is_reset).then_some(client));
            open_sockets.push(server);
        }
    }
    wait_for_service_state(&testbed, "blocked");
    wait_until("a late feed", || is_agent_late(&testbed));
}

#[test]
fn a_service_that_half_closes_before_its_client_is_unverified() {
    check_status_with_half_closing_service(true);
}

#[test]
fn a_service_that_half_closes_after_its_client_is_unverified() {
    check_status_with_half_closing_service(false);
}

#[test]
fn a_service_that_has_not_half_closed_gets_each_fin_before_its_first_read() {
    let mut feed = MeasuredFeed::start(Route::DIRECT_TCP, 1, |_| {});
    (feed.monitor, feed.service) = (None, None);
    let (listener, mut sockets) = (feed.bind_service_listener(), Vec::new());
    listener.set_nonblocking(false).unwrap();
    let mut delays = [(); 11].map(|()| {
        let mut client = TcpStream::connect((feed.testbed.ip(), 30001)).unwrap();
        client.write_all(b"sample").unwrap();
        let (socket, _) = listener.accept().unwrap();
        let start = Instant::now();
        client.shutdown(Shutdown::Write).unwrap();
        wait_for_fin(&socket);
        let delay = start.elapsed();
        socket.shutdown(Shutdown::Write).unwrap();
        sockets.push(socket);
        wait_for_fin(&client);
        delay
    });
    delays.sort();
    // A withheld FIN takes at least 1 s.
    assert!(delays[5] < Duration::from_secs(1), "{delays:?}");
}
