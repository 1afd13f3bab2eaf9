//! A vehicle with very many connections, directly and through a connector.

use std::io::{Read, Write};
use std::net::TcpListener;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::SockRef;
use trenza_testbed::Service;

use crate::operations::*;

pub fn raise_descriptor_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let current = maximum;
    setrlimit(Resource::Nofile, Rlimit { current, maximum }).unwrap();
}

#[test]
#[ignore = "needs 20,000 file descriptors"]
fn a_connection_beyond_the_limit_is_reset_and_another_class_connects() {
    raise_descriptor_limit();
    let mut addresses = None;
    let testbed = start_direct_testbed(|testbed| {
        testbed.add_connectors(1).unwrap();
        addresses = Some(super::add_forward(
            testbed,
            "tcp",
            "standard",
            0,
            Default::default(),
        ));
    });
    let [forward, service] = addresses.unwrap();
    let listener = TcpListener::bind(service).unwrap();
    let timeout = Some(trenza_testbed::WAIT_TIMEOUT);
    SockRef::from(&listener).set_read_timeout(timeout).unwrap();
    let dial = || std::net::TcpStream::connect(forward).unwrap();
    let mut connections = Vec::from_iter(
        (0..8192).map(|_| (dial(), retry_interrupted(|| listener.accept()).unwrap())),
    );
    let excess = dial();
    excess.set_read_timeout(timeout).unwrap();
    assert_read_reset(&excess);
    // The pause makes the close precede the refusal.
    let agent = &testbed.agents[0];
    crate::pauses::pause_node(agent);
    let mut client = dial();
    client.write_all(b"message").unwrap();
    // A close alone sends no FIN while another test's child process has a copy of the descriptor.
    client.shutdown(std::net::Shutdown::Write).unwrap();
    drop(client);
    agent.send_signal(rustix::process::Signal::CONT).unwrap();
    wait_until("the refusal", || {
        agent.read_log().contains("keeping a message")
    });
    testbed.connect(0, Service::Monitor).unwrap();

    connections.truncate(8000);
    let mut message = Vec::new();
    let (mut server, _) = retry_interrupted(|| listener.accept()).unwrap();
    server.read_to_end(&mut message).unwrap();
    assert_eq!(message, b"message");
}

#[test]
#[ignore = "needs 20,000 file descriptors"]
fn paused_readers_of_a_direct_service_block_no_other_connection() {
    raise_descriptor_limit();
    let testbed = start_direct_testbed(|_| {});
    let connect = || testbed.connect(0, Service::Records).unwrap();
    let (open, paused) = (connect(), [(); 100].map(|()| connect()));
    for connection in &paused {
        connection.client.set_nonblocking(true).unwrap();
        (SockRef::from(&connection.client).set_send_buffer_size(16 << 10)).unwrap();
    }
    let mut write_time = Instant::now();
    while write_time.elapsed() < Duration::from_secs(2) {
        std::thread::sleep(Duration::from_millis(1));
        for connection in &paused {
            if (&connection.client).write(&[0; 64 << 10]).is_ok() {
                write_time = Instant::now();
            }
        }
    }
    for _ in 0..20 {
        assert_delivery(&open.client, &open.server);
    }
    connect();
}
