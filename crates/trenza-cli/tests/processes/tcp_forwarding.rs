//! Half-close, backpressure, refusals, the PROXY protocol, reloading and draining.

mod aborts;
mod agent_restarts;
mod backlogs;
mod closed_senders;
mod message_faults;
mod reloads;
mod responses;
mod retries;
mod unix_services;
mod urgent_data;
mod waiting_messages;

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::time::Duration;

use rustix::process::Signal;
use socket2::SockRef;
use toml::toml;
use trenza_testbed::{Connection, Service, Testbed, WAIT_TIMEOUT};

use crate::operations::*;

/// Adds a forward for the service "extra", and returns its address.
fn add_extra_forward(testbed: &mut Testbed) -> SocketAddr {
    let address = SocketAddr::from((testbed.ip(), 30000));
    let forward = toml! {
        [[forwards]]
        service = "extra"
        tcp_listen = (address.to_string())
    };
    testbed.agents[0].merge_config(forward).unwrap();
    address
}

fn add_extra_service(testbed: &mut Testbed, address: SocketAddr) {
    let service = toml! {
        [[services]]
        name = "extra"
        tcp = (address.to_string())
        proxy_protocol = true
    };
    testbed.gateways[0].merge_config(service).unwrap();
}

fn connect(address: SocketAddr) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    socket
}

pub fn read_to_end(mut socket: &TcpStream) -> Vec<u8> {
    let mut received = Vec::new();
    socket.read_to_end(&mut received).unwrap();
    received
}

/// Writes until backpressure has blocked `socket` for a second, and returns what was written.
fn write_until_blocked(mut socket: &TcpStream) -> Vec<u8> {
    socket
        .set_write_timeout(Some(Duration::from_secs(1)))
        .unwrap();
    let mut written = Vec::new();
    loop {
        let chunk = generate_bytes(64 << 10);
        let Ok(length) = retry_interrupted(|| socket.write(&chunk)) else {
            return written;
        };
        written.extend(&chunk[..length]);
        assert!(written.len() < 64 << 20, "no backpressure");
    }
}

#[test]
fn half_close_and_backpressure_work_in_both_directions() {
    let testbed = start_clean_testbed(1, 1);
    let Connection { client, server, .. } = testbed.connect(0, Service::Records).unwrap();
    for (sender, receiver) in [(&client, &server), (&server, &client)] {
        let written = write_until_blocked(sender);
        let other = testbed.connect(0, Service::Records).unwrap();
        assert_delivery(&other.server, &other.client);
        sender.shutdown(Shutdown::Write).unwrap();
        assert!(read_to_end(receiver) == written);
    }
    wait_for_status(&testbed.agents[0], "/forwards/1/active_count", 0);
    wait_for_status(&testbed.agents[0], "/forwards/1/failed_count", 0);
}

#[test]
fn a_reset_crosses_a_connection_whose_only_open_direction_is_blocked() {
    let testbed = start_clean_testbed(1, 1);
    for is_client_aborting in [true, false] {
        let Connection { client, server, .. } = testbed.connect(0, Service::Records).unwrap();
        let (aborting, other) = match is_client_aborting {
            true => (client, server),
            false => (server, client),
        };
        other.shutdown(Shutdown::Write).unwrap();
        assert_eq!(read_to_end(&aborting), b"");
        write_until_blocked(&aborting);
        SockRef::from(&aborting)
            .set_linger(Some(Duration::ZERO))
            .unwrap();
        drop(aborting);
        wait_until("a reset", || other.take_error().unwrap().is_some());
    }
}

#[test]
fn a_service_is_refused_until_it_is_listed_and_listening() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let forward = add_extra_forward(&mut testbed);
    testbed.start().unwrap();
    let unaffected = testbed.connect(0, Service::Monitor).unwrap();
    let assert_refusal = |testbed: &Testbed, reason| {
        assert_read_reset(&connect(forward));
        wait_until(reason, || testbed.agents[0].read_log().contains(reason));
    };
    assert_refusal(&testbed, "no service with this name");

    let service = SocketAddr::from((testbed.ip(), 30001));
    add_extra_service(&mut testbed, service);
    testbed.gateways[0].send_signal(Signal::HUP).unwrap();
    wait_for_status(&testbed.gateways[0], "/services/4/name", "extra");
    assert_refusal(&testbed, "cannot connect to the service");
    assert_delivery(&unaffected.client, &unaffected.server);
}

#[test]
fn the_proxy_header_names_the_vehicle_before_the_client_speaks() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let forward = add_extra_forward(&mut testbed);
    let listener = TcpListener::bind((testbed.ip(), 30001)).unwrap();
    SockRef::from(&listener)
        .set_read_timeout(Some(WAIT_TIMEOUT))
        .unwrap();
    add_extra_service(&mut testbed, listener.local_addr().unwrap());
    testbed.start().unwrap();

    let client = connect(forward);
    let (mut server, _) = listener.accept().unwrap();
    let mut header = [0; 62];
    server.read_exact(&mut header).unwrap();
    assert_eq!(&header[..16], b"\r\n\r\n\0\r\nQUIT\n\x21\x11\x00\x2e");
    assert_eq!(header[20..24], testbed.ip().octets());
    assert_eq!(header[26..28], 30001_u16.to_be_bytes());
    assert_eq!(
        &header[28..],
        b"\x20\x00\x1f\x03\0\0\0\0\x22\x00\x0dambulance-001\x21\x00\x07TLSv1.3"
    );
    assert_delivery(&client, &server);
}

#[test]
fn a_draining_gateway_finishes_old_connections_while_new_ones_go_to_another() {
    let mut testbed = start_clean_testbed(2, 1);
    let old = testbed.connect(0, Service::Records).unwrap();
    let next_gateway = testbed.network.relay.routes()[1 - old.gateway_index].listen;
    testbed.gateways[old.gateway_index]
        .send_signal(Signal::TERM)
        .unwrap();
    wait_for_status(
        &testbed.agents[0],
        "/forwards/1/gateway",
        next_gateway.to_string(),
    );
    let address = testbed.get_gateway_address(old.gateway_index);
    assert_eq!(get_http(address, "/readyz").0, 503);
    let new = testbed.connect(0, Service::Records).unwrap();
    assert_ne!(new.gateway_index, old.gateway_index);

    // The client finishes first, while its last bytes still wait for the service to read them.
    old.server.shutdown(Shutdown::Write).unwrap();
    assert_eq!(read_to_end(&old.client), b"");
    let written = write_until_blocked(&old.client);
    old.client.shutdown(Shutdown::Write).unwrap();
    assert!(read_to_end(&old.server) == written);

    let gateway = &mut testbed.gateways[old.gateway_index];
    assert_complete_drain(gateway);
    assert_delivery(&new.client, &new.server);
}

#[test]
fn sigterm_resets_what_is_still_open_and_exits_with_success() {
    for is_gateway in [true, false] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let gateway = &mut testbed.gateways[0];
        gateway.merge_config(toml! { drain_timeout_s = 1 }).unwrap();
        testbed.start().unwrap();
        let connection = testbed.connect(0, Service::Monitor).unwrap();
        let nodes = if is_gateway {
            &mut testbed.gateways
        } else {
            &mut testbed.agents
        };
        nodes[0].send_signal(Signal::TERM).unwrap();
        assert_successful_exit(&mut nodes[0]);
        assert_read_reset(&connection.client);
        assert_read_reset(&connection.server);
    }
}

/// The default windows guarantee this for 14 (`trenza_proto::stream`).
#[test]
fn connections_that_are_not_read_do_not_block_the_others_of_their_forward() {
    let testbed = start_direct_testbed(|_| {});
    let blocked: Vec<_> = (0..14)
        .map(|_| testbed.connect(0, Service::Records).unwrap())
        .collect();
    std::thread::scope(|scope| {
        for connection in &blocked {
            scope.spawn(|| drop(write_until_blocked(&connection.client)));
            scope.spawn(|| drop(write_until_blocked(&connection.server)));
        }
    });
    let other = testbed.connect(0, Service::Records).unwrap();
    assert_delivery(&other.client, &other.server);
    assert_delivery(&other.server, &other.client);
}
