//! Programs that have written and closed while their bytes wait for a link.

use std::os::fd::AsRawFd;
use std::process::Command;

use trenza_emulator::{Direction, LinkConfig};
use trenza_testbed::{Connection, LinkSpec, Node, TestbedConfig};

use super::aborts::start_testbed;
use super::*;
use crate::support::{PROGRAM, set_outages};

/// Closes `socket`, and waits until its kernel has discarded it, which by default takes 60 s.
pub(super) fn close_and_expire_socket(socket: TcpStream) {
    let timeout_s: libc::c_int = 1;
    let (pointer, length) = ((&raw const timeout_s).cast(), size_of_val(&timeout_s) as _);
    let (level, option) = (libc::IPPROTO_TCP, libc::TCP_LINGER2);
    // SAFETY: `pointer` is valid for `length` bytes.
    assert_eq!(
        unsafe { libc::setsockopt(socket.as_raw_fd(), level, option, pointer, length) },
        0
    );
    let filter = format!(
        "src {} dst {}",
        socket.local_addr().unwrap(),
        socket.peer_addr().unwrap()
    );
    drop(socket);
    wait_until("the end of the socket", || {
        run_successfully(Command::new("ss").args(["-Htna", &filter])).is_empty()
    });
}

#[test]
fn their_bytes_arrive_although_the_readers_half_close_draws_a_reset() {
    let mut testbed = create_clean_testbed(1, 1, 1);
    testbed.start().unwrap();
    let [uplink, downlink] = [(); 2].map(|()| testbed.connect(0, Service::Records).unwrap());
    let data = generate_bytes(100_000);
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    for mut writer in [uplink.client, downlink.server] {
        writer.write_all(&data).unwrap();
        close_and_expire_socket(writer);
    }
    let readers = [uplink.server, downlink.client];
    for reader in &readers {
        reader.shutdown(Shutdown::Write).unwrap();
    }

    set_outages(&mut testbed, &[0], &[]);
    for reader in &readers {
        assert!(read_to_end(reader) == data);
    }
}

pub(super) fn connect_from(source: SocketAddr, destination: SocketAddr) -> TcpStream {
    let socket = socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None).unwrap();
    // A child process of another test keeps a closed socket open until its exec.
    wait_until("a free source port", || socket.bind(&source.into()).is_ok());
    socket.connect(&destination.into()).unwrap();
    socket.into()
}

#[test]
fn their_bytes_arrive_although_a_new_connection_reuses_the_port() {
    for has_connector in [false, true] {
        let mut testbed = start_testbed(has_connector);
        let open = testbed.connect(0, Service::Records).unwrap();
        let forward = open.client.peer_addr().unwrap();
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        // No other test takes a port of this address.
        let mut source = SocketAddr::from(([127, 8, 0, 1], 0));
        let expected = [10, 1000, 50_000].map(generate_bytes);
        for message in expected.iter().rev() {
            let mut client = connect_from(source, forward);
            source = client.local_addr().unwrap();
            client.write_all(message).unwrap();
            close_and_expire_socket(client);
        }

        set_outages(&mut testbed, &[0], &[]);
        let mut messages =
            [(); 3].map(|()| read_to_end(&testbed.accept(Service::Records).unwrap()));
        messages.sort_by_key(Vec::len);
        assert!(messages == expected);
        wait_for_status(&testbed.agents[0], "/forwards/1/active_count", 1);
        assert_eq!(
            get_status(&testbed.agents[0])["forwards"][1]["failed_count"],
            0
        );
    }
}

/// The service reads only after the agent has got the reset, and its buffers hold part of the message.
#[test]
fn their_bytes_arrive_although_a_greeting_draws_a_reset() {
    for has_connector in [false, true] {
        let testbed = start_testbed(has_connector);
        let Connection {
            mut client,
            mut server,
            ..
        } = testbed.connect(0, Service::Records).unwrap();
        SockRef::from(&server).set_recv_buffer_size(70_000).unwrap();
        let data = generate_bytes(200_000);
        client.write_all(&data).unwrap();
        close_and_expire_socket(client);
        server.write_all(b"greeting").unwrap();
        wait_for_status(&testbed.agents[0], "/forwards/1/received_bytes", 8);
        std::thread::sleep(Duration::from_secs(1));

        assert!(read_to_end(&server) == data);
        wait_for_status(&testbed.agents[0], "/forwards/1/active_count", 0);
        wait_until("the service's reset", || server.write(b"more").is_err());
        let status = get_status(&testbed.agents[0]);
        assert_eq!(status["forwards"][1]["dropped_message_count"], 0);
    }
}

#[test]
fn a_complete_message_waits_for_a_gateway_for_longer_than_an_open_connection() {
    let mut testbed = start_testbed(false);
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    testbed.agents[0].send_signal(Signal::TERM).unwrap();
    assert_successful_exit(&mut testbed.agents[0]);
    testbed.agents[0].start().unwrap();
    let [_, open_client] = [true, false].map(|is_closed| {
        let mut client = testbed.dial(0, Service::Records).unwrap();
        client.write_all(b"message").unwrap();
        (!is_closed).then_some(client)
    });
    assert_read_reset(&open_client.unwrap());

    set_outages(&mut testbed, &[0], &[]);
    assert_eq!(
        read_to_end(&testbed.accept(Service::Records).unwrap()),
        b"message"
    );
}

#[test]
fn complete_messages_wait_for_a_service_that_stops_accepting() {
    let mut testbed = create_clean_testbed(1, 1, 1);
    let forward = add_extra_forward(&mut testbed);
    let listener = TcpListener::bind((testbed.ip(), 0)).unwrap();
    SockRef::from(&listener).listen(1).unwrap();
    SockRef::from(&listener)
        .set_read_timeout(Some(WAIT_TIMEOUT))
        .unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let service = toml! {
        [[services]]
        name = "extra"
        tcp = address
    };
    testbed.gateways[0].merge_config(service).unwrap();
    testbed.start().unwrap();
    for _ in 0..20 {
        connect(forward).write_all(b"message").unwrap();
    }
    std::thread::sleep(Duration::from_secs(20));

    let status = get_status(&testbed.agents[0]);
    let forward_status = status["forwards"].as_array().unwrap().last().unwrap();
    assert_eq!(
        forward_status["dropped_message_count"], 0,
        "complete messages were dropped"
    );
    for _ in 0..20 {
        let (server, _) = retry_interrupted(|| listener.accept()).unwrap();
        assert_eq!(read_to_end(&server), b"message");
    }
}

/// The service hangs with a full accept queue, is stopped, and listens again a second later.
#[test]
fn complete_messages_outlast_the_restart_of_a_hung_service_in_order() {
    for has_connector in [false, true] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let forward = add_extra_forward(&mut testbed);
        let listener = TcpListener::bind((testbed.ip(), 0)).unwrap();
        let address = listener.local_addr().unwrap();
        SockRef::from(&listener).listen(0).unwrap();
        let _queued = connect(address);
        add_service_at(&mut testbed, address, has_connector);
        testbed.start().unwrap();
        // The last one exceeds a stream's window, which hides its end.
        let messages = [10, 2000, 600_000].map(generate_bytes);
        for message in &messages {
            connect(forward).write_all(message).unwrap();
            std::thread::sleep(Duration::from_millis(200));
        }
        let mut open_client = connect(forward);
        open_client.write_all(b"request").unwrap();
        assert_read_reset(&open_client);
        drop(listener);
        std::thread::sleep(Duration::from_secs(1));

        let listener = TcpListener::bind(address).unwrap();
        (SockRef::from(&listener).set_read_timeout(Some(WAIT_TIMEOUT))).unwrap();
        for message in &messages {
            let (server, _) = retry_interrupted(|| listener.accept()).unwrap();
            assert!(
                read_to_end(&server) == *message,
                "has_connector {has_connector}"
            );
        }
    }
}

/// The client's ACKs are the first segments after its FIN, which an outage has kept undelivered.
#[test]
fn a_response_flows_while_a_half_closed_request_is_stalled() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.start().unwrap();
    let Connection {
        client, mut server, ..
    } = testbed.connect(0, Service::Records).unwrap();
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    crate::pauses::write_request(&client);
    let response = generate_bytes(5_000_000);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            server.write_all(&response).unwrap();
            server.shutdown(Shutdown::Write).unwrap();
        });
        std::thread::sleep(Duration::from_secs(2));
        set_outages(&mut testbed, &[0], &[]);
        assert!(read_to_end(&client) == response);
    });
    assert_eq!(read_to_end(&server), b"request");
}

#[test]
fn a_complete_message_waits_for_a_service_that_refuses() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let forward = add_extra_forward(&mut testbed);
    let address = SocketAddr::from((testbed.ip(), 30001));
    add_extra_service(&mut testbed, address);
    testbed.start().unwrap();
    connect(forward).write_all(b"message").unwrap();
    std::thread::sleep(Duration::from_secs(2));

    let listener = TcpListener::bind(address).unwrap();
    (SockRef::from(&listener).set_read_timeout(Some(Duration::from_secs(10)))).unwrap();
    let (server, _) = retry_interrupted(|| listener.accept()).expect("the message was dropped");
    assert!(read_to_end(&server).ends_with(b"message"));
}

/// A long backlog lets the window of attempts grow, and the short accept queue drops some.
#[test]
fn a_long_backlog_reaches_a_stalled_service_in_order() {
    for backlog in [1, 1024] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let forward = add_extra_forward(&mut testbed);
        let listener = create_hung_service(&mut testbed, false);
        testbed.start().unwrap();
        let (node, pointer) = find_active_count(&testbed);
        for index in 0..100u8 {
            connect(forward).write_all(&[index]).unwrap();
            wait_for_status(node, &pointer, u64::from(index) + 1);
        }
        assert_ordered_messages(&listener, backlog, 100);
    }
}

/// The service stalls first, because the order of concurrent handshakes is not promised.
#[test]
fn messages_that_wait_for_a_gateway_keep_their_order() {
    for has_connector in [false, true] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let forward = add_extra_forward(&mut testbed);
        let listener = create_hung_service(&mut testbed, has_connector);
        testbed.start().unwrap();
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        testbed.agents[0].send_signal(Signal::TERM).unwrap();
        assert_successful_exit(&mut testbed.agents[0]);
        testbed.agents[0].start().unwrap();
        for index in 0..20u8 {
            connect(forward).write_all(&[index]).unwrap();
        }
        set_outages(&mut testbed, &[0], &[]);
        let (node, pointer) = find_active_count(&testbed);
        wait_for_status(node, &pointer, 20);
        assert_ordered_messages(&listener, 1024, 20);
    }
}

/// Flow control hides the FIN, and the close would not report a reset.
#[test]
fn a_message_whose_close_lingers_outlasts_a_refusal() {
    for has_connector in [false, true] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let forward = add_extra_forward(&mut testbed);
        let address = SocketAddr::from((testbed.ip(), 31000));
        add_service_at(&mut testbed, address, has_connector);
        testbed.start().unwrap();
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        std::thread::sleep(Duration::from_secs(2));
        let (mut client, message) = (connect(forward), generate_bytes(2_000_000));
        (SockRef::from(&client).set_linger(Some(WAIT_TIMEOUT))).unwrap();
        (SockRef::from(&client).set_send_buffer_size(2_000_000)).unwrap();
        client.set_nonblocking(true).unwrap();
        let length = client.write(&message).unwrap();
        let close = std::thread::spawn(move || drop(client));
        set_outages(&mut testbed, &[0], &[]);
        std::thread::sleep(Duration::from_secs(4));
        let listener = TcpListener::bind(address).unwrap();
        (SockRef::from(&listener).set_read_timeout(Some(WAIT_TIMEOUT))).unwrap();
        let read_message = || read_to_end(&retry_interrupted(|| listener.accept()).unwrap().0);
        let received = std::iter::repeat_with(read_message).find(|each| !each.is_empty());
        assert!(received.unwrap() == message[..length]);
        close.join().unwrap();
    }
}

const SATELLITE_RTT_MS: u64 = 900;

/// Also returns a feed's connection.
fn start_testbed_with_idle_satellite(connector_count: usize) -> (Testbed, Connection) {
    let links = [
        ("cellular", false, 40),
        ("satellite", true, SATELLITE_RTT_MS),
    ];
    let links = links.map(|(name, backup, rtt_ms)| LinkSpec {
        name,
        backup,
        config: LinkConfig::new(1_000_000, 1_000_000, Duration::from_millis(rtt_ms)),
    });
    let config = TestbedConfig {
        program: PROGRAM.into(),
        gateway_count: 1,
        vehicle_count: 1,
        links: links.into(),
        seed: 1,
    };
    let mut testbed = Testbed::new(config).unwrap();
    if connector_count > 0 {
        testbed.add_connectors(connector_count).unwrap();
    }
    testbed.start().unwrap();
    let feed = testbed.connect(0, Service::Monitor).unwrap();
    testbed.connect(0, Service::Records).unwrap();
    std::thread::sleep(Duration::from_secs(6));
    (testbed, feed)
}

#[test]
fn a_message_keeps_the_bound_at_a_failover_to_an_idle_backup_link() {
    let (mut testbed, mut feed) = start_testbed_with_idle_satellite(0);
    assert_delivery(&feed.client, &feed.server);
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    feed.client.write_all(b"sample").unwrap();
    wait_for_status(&testbed.agents[0], "/links/0/state", "failed");
    let start = std::time::Instant::now();
    (testbed
        .dial(0, Service::Monitor)
        .unwrap()
        .write_all(b"alarm"))
    .unwrap();
    assert_eq!(
        read_to_end(&testbed.accept(Service::Monitor).unwrap()),
        b"alarm"
    );
    let delay = start.elapsed();
    assert!(
        delay < Duration::from_millis(1000 + 3 * SATELLITE_RTT_MS),
        "{delay:?}"
    );
}

/// The idle satellite link takes seconds to fail. A message that left meanwhile would be in doubt after the crash.
#[test]
fn messages_early_in_an_outage_outlast_a_crash_in_order_beside_an_idle_backup_link() {
    for (connector_count, returning_links) in [(0, &[0, 1][..]), (1, &[0, 1]), (1, &[1])] {
        let (mut testbed, mut feed) = start_testbed_with_idle_satellite(connector_count);
        set_outages(&mut testbed, &[1], &Direction::BOTH);
        assert_delivery(&feed.client, &feed.server);
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        feed.client.write_all(b"sample").unwrap();
        wait_for_status(&testbed.agents[0], "/links/0/state", "failed");
        for index in 0..10 {
            (testbed
                .dial(0, Service::Records)
                .unwrap()
                .write_all(&[index]))
            .unwrap();
            std::thread::sleep(Duration::from_millis(100));
        }
        let node = (testbed.connectors.first_mut()).unwrap_or(&mut testbed.gateways[0]);
        node.send_signal(Signal::KILL).unwrap();
        node.process.as_mut().unwrap().wait_for_exit().unwrap();
        node.start().unwrap();
        set_outages(&mut testbed, returning_links, &[]);
        for index in 0..10 {
            assert_eq!(
                read_to_end(&testbed.accept(Service::Records).unwrap()),
                [index]
            );
        }
    }
}

/// Adds the service `extra`, whose accept queue is full.
pub(super) fn create_hung_service(testbed: &mut Testbed, has_connector: bool) -> TcpListener {
    let listener = TcpListener::bind((testbed.ip(), 0)).unwrap();
    let address = listener.local_addr().unwrap();
    SockRef::from(&listener).listen(0).unwrap();
    connect(address);
    add_service_at(testbed, address, has_connector);
    listener
}

fn add_service_at(testbed: &mut Testbed, address: SocketAddr, has_connector: bool) {
    let service = toml! {
        [[services]]
        name = "extra"
        tcp = (address.to_string())
    };
    if has_connector {
        testbed.add_connectors(1).unwrap();
        testbed.add_connector_service("extra").unwrap();
        testbed.connectors[0].merge_config(service).unwrap();
    } else {
        testbed.gateways[0].merge_config(service).unwrap();
    }
}

/// The node that connects to the last service, and the pointer to its number of connections.
pub(super) fn find_active_count(testbed: &Testbed) -> (&Node, String) {
    let node = testbed.connectors.first().unwrap_or(&testbed.gateways[0]);
    let index = get_status(node)["services"].as_array().unwrap().len() - 1;
    (node, format!("/services/{index}/active_count"))
}

/// Lets the service stall, and then accept with a queue of `backlog` connections.
fn assert_ordered_messages(listener: &TcpListener, backlog: i32, count: u8) {
    std::thread::sleep(Duration::from_secs(2));
    SockRef::from(listener).listen(backlog).unwrap();
    (SockRef::from(listener).set_read_timeout(Some(WAIT_TIMEOUT))).unwrap();
    let read_message = |_| read_to_end(&retry_interrupted(|| listener.accept()).unwrap().0);
    // The connection that has filled the queue is empty.
    assert_eq!(
        Vec::from_iter((0..=count).flat_map(read_message)),
        Vec::from_iter(0..count)
    );
}
