//! Feeds continue while a log, a listener or another forward is overloaded.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use trenza_testbed::{Node, Process, Service, Testbed, WAIT_TIMEOUT};

use crate::operations::*;

const DESCRIPTOR_LIMIT: u64 = 300;

fn limit_descriptors(node: &Node) {
    let id = Pid::from_child(&node.process.as_ref().unwrap().0);
    let [current, maximum] = [Some(DESCRIPTOR_LIMIT); 2];
    prlimit(Some(id), Resource::Nofile, Rlimit { current, maximum }).unwrap();
}

/// Adds a forward on port 30000 whose service no gateway has.
fn add_refused_forward(testbed: &mut Testbed) {
    let listen = format!("{}:30000", testbed.ip());
    let forwards = toml::toml! { forwards = [{ service = "absent", tcp_listen = listen }] };
    testbed.agents[0].merge_config(forwards).unwrap();
}

fn assert_refusals(testbed: &Testbed, connection_count: usize) {
    for _ in 0..connection_count {
        // The reset may arrive before `connect` returns.
        if let Ok(socket) = TcpStream::connect((testbed.ip(), 30000)) {
            socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
            assert_read_reset(&socket);
        }
    }
}

#[test]
fn an_unread_log_blocks_neither_feeds_nor_the_exit() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    add_refused_forward(&mut testbed);
    let (_reader, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[0; 1024]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    let log = std::os::fd::OwnedFd::from(log);
    for (node, role) in [
        (&mut testbed.gateways[0], "gateway"),
        (&mut testbed.agents[0], "agent"),
    ] {
        let mut command = node.create_command(role);
        node.process = Some(Process::spawn(command.stderr(log.try_clone().unwrap())).unwrap());
        wait_until("a status", || {
            node.create_command("status")
                .output()
                .unwrap()
                .status
                .success()
        });
    }
    let feed = testbed.connect(0, Service::Monitor).unwrap();
    assert_refusals(&testbed, 20);
    assert_delivery(&feed.client, &feed.server);
    testbed.agents[0].send_signal(Signal::TERM).unwrap();
    assert_successful_exit(&mut testbed.agents[0]);
}

#[test]
fn repeated_refusals_are_logged_ten_times_and_then_counted() {
    let testbed = start_direct_testbed(add_refused_forward);
    assert_refusals(&testbed, 100);
    for node in [&testbed.agents[0], &testbed.gateways[0]] {
        wait_until("a summary", || {
            node.read_log().contains("suppressed repeated events")
        });
        assert_eq!(
            node.read_log().matches("no service with this name").count(),
            10
        );
    }
}

#[test]
fn unfinished_http_requests_block_nothing_and_time_out() {
    let testbed = start_direct_testbed(|_| {});
    limit_descriptors(&testbed.gateways[0]);
    let address = testbed.get_gateway_address(0);
    let start_request = |_| {
        let mut socket = TcpStream::connect(address).unwrap();
        socket.write_all(b"GET /metrics HTTP/1.1\r\n").unwrap();
        socket
    };
    let requests: Vec<_> = (0..DESCRIPTOR_LIMIT).map(start_request).collect();
    testbed.connect(0, Service::Monitor).unwrap();
    run_successfully(&mut create_send_command(&testbed, "report", b"content"));
    assert_eq!(get_http(address, "/readyz").0, 200);
    let mut newest = requests.last().unwrap();
    newest.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    newest.read_to_end(&mut Vec::new()).unwrap();
}

#[test]
fn other_forwards_and_the_control_socket_leave_descriptors_for_a_feed() {
    let testbed = start_direct_testbed(|_| {});
    let agent = &testbed.agents[0];
    limit_descriptors(agent);
    let records: Vec<_> = (0..DESCRIPTOR_LIMIT)
        .map_while(|_| testbed.connect(0, Service::Records).ok())
        .collect();
    assert_eq!(
        get_status(agent)["forwards"][1]["active_count"],
        records.len()
    );
    let connect = |_| UnixStream::connect(agent.state_directory().join("control.sock")).unwrap();
    let idle: Vec<_> = (0..100).map(connect).collect();
    let wait_for_close = |mut socket: &UnixStream| {
        socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        assert_eq!(retry_interrupted(|| socket.read(&mut [0])).unwrap(), 0);
    };
    wait_for_close(&idle[99]);
    testbed.connect(0, Service::Monitor).unwrap();
    wait_for_close(&idle[0]);
}

#[test]
fn pending_connections_to_a_hung_service_leave_descriptors_for_a_feed() {
    let testbed = start_direct_testbed(|testbed| {
        let address = format!("{}:30001", testbed.ip());
        crate::socket_addresses::add_service(testbed, "tcp", 30000, &address);
    });
    let listener = std::net::TcpListener::bind((testbed.ip(), 30001)).unwrap();
    socket2::SockRef::from(&listener).listen(1).unwrap();
    let gateway = &testbed.gateways[0];
    limit_descriptors(gateway);
    let connect = |_| TcpStream::connect((testbed.ip(), 30000));
    let _pending: Vec<_> = (0..DESCRIPTOR_LIMIT).map(connect).collect();
    wait_until("a refusal", || gateway.read_log().contains("refused"));
    testbed.connect(0, Service::Monitor).unwrap();
    assert!(!gateway.read_log().contains("Too many open files"));
}
