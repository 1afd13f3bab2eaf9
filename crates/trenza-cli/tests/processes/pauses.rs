//! Processes and readers that pause.

mod agent;
mod connector;
mod udp_backlog;

use std::io::Write;
use std::net::{Shutdown, SocketAddr, TcpStream, UdpSocket};
use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::{Pid, Signal, WaitOptions, waitpid};
use socket2::SockRef;
use trenza_testbed::{Connection, Node, Service, Testbed};

use crate::operations::*;
use crate::tcp_forwarding::read_to_end;
use crate::udp_forwarding::{add_udp_forward, bind_socket};

/// Starts a testbed with one UDP flow, and returns the client's socket and the service's.
fn start_udp_flow(testbed: &mut Testbed, deadline_ms: Option<u32>) -> (UdpSocket, UdpSocket) {
    let addresses = add_udp_forward(testbed, 0, deadline_ms);
    open_udp_flow(testbed, addresses)
}

/// Like [`start_udp_flow`], with every service behind a connector.
fn start_resumable_udp_flow(
    testbed: &mut Testbed,
    deadline_ms: Option<u32>,
) -> (UdpSocket, UdpSocket) {
    let addresses = add_udp_forward(testbed, 0, deadline_ms);
    testbed.add_connectors(1).unwrap();
    testbed.add_connector_service("udp-0").unwrap();
    let service = toml::toml! {
        [[services]]
        name = "udp-0"
        udp = (addresses[1].to_string())
        source_addresses = [(testbed.ip().to_string())]
    };
    testbed.connectors[0].merge_config(service).unwrap();
    open_udp_flow(testbed, addresses)
}

fn open_udp_flow(
    testbed: &mut Testbed,
    [forward, service]: [SocketAddr; 2],
) -> (UdpSocket, UdpSocket) {
    let (client, service) = (bind_socket((testbed.ip(), 0).into()), bind_socket(service));
    client.connect(forward).unwrap();
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/forwards/4/state", "connected");
    assert_next_datagram(&client, &service, "first");
    (client, service)
}

/// Returns once every thread of `node` has stopped.
pub fn pause_node(node: &Node) {
    node.send_signal(Signal::STOP).unwrap();
    let id = Pid::from_child(&node.process.as_ref().unwrap().0);
    waitpid(Some(id), WaitOptions::UNTRACED).unwrap();
}

pub fn write_request(mut socket: &TcpStream) {
    socket.write_all(b"request").unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
}

/// Returns the address from which the service got the datagram.
#[track_caller]
fn assert_next_datagram(client: &UdpSocket, service: &UdpSocket, payload: &str) -> SocketAddr {
    client.send(payload.as_bytes()).unwrap();
    let mut buffer = [0; 64];
    let (length, source) = retry_interrupted(|| service.recv_from(&mut buffer)).unwrap();
    assert_eq!(String::from_utf8_lossy(&buffer[..length]), payload);
    source
}

/// Asserts that the next datagram in each direction is one that this call has sent.
#[track_caller]
fn assert_only_new_datagrams(client: &UdpSocket, service: &UdpSocket) {
    let receive = |socket: &UdpSocket| {
        socket.set_nonblocking(true).unwrap();
        let mut buffer = [0; 64];
        let (length, source) = retry_interrupted(|| socket.recv_from(&mut buffer)).ok()?;
        assert_eq!(String::from_utf8_lossy(&buffer[..length]), "new");
        Some(source)
    };
    // A flow that changes its connection drops what was in flight.
    wait_until("an echo", || {
        client.send(b"new").unwrap();
        while let Some(source) = receive(service) {
            service.send_to(b"new", source).unwrap();
        }
        receive(client).is_some()
    });
}

/// Pauses `node` for 3 s, with a request and a datagram on their way in each direction.
#[track_caller]
fn assert_delivery_after_pause(
    testbed: &Testbed,
    node: &Node,
    (udp_client, udp_service): (UdpSocket, UdpSocket),
) {
    let source = assert_next_datagram(&udp_client, &udp_service, "second");
    let Connection { client, server, .. } = testbed.connect(0, Service::Records).unwrap();
    pause_node(node);
    udp_client.send(b"expired").unwrap();
    udp_service.send_to(b"expired reply", source).unwrap();
    write_request(&client);
    write_request(&server);
    sleep(Duration::from_secs(3));

    node.send_signal(Signal::CONT).unwrap();
    assert_eq!(read_to_end(&server), b"request");
    assert_eq!(read_to_end(&client), b"request");
    assert_only_new_datagrams(&udp_client, &udp_service);
}

#[test]
fn a_gateway_that_resumes_delivers_nothing_that_the_vehicle_has_abandoned() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    let (udp_client, udp_service) = start_udp_flow(&mut testbed, None);
    let open = testbed.connect(0, Service::Records).unwrap();
    let gateway = &testbed.gateways[open.gateway_index];
    gateway.send_signal(Signal::STOP).unwrap();
    sleep(Duration::from_millis(100));

    let new_client = testbed.dial(0, Service::Records).unwrap();
    udp_client.send(b"abandoned").unwrap();
    for mut client in [&open.client, &new_client] {
        client.write_all(b"abandoned").unwrap();
        client.shutdown(Shutdown::Write).unwrap();
    }
    assert_read_reset(&open.client);
    assert_read_reset(&new_client);
    let retry = testbed.connect(0, Service::Records).unwrap();
    assert_ne!(retry.gateway_index, open.gateway_index);
    assert_next_datagram(&udp_client, &udp_service, "second");

    gateway.send_signal(Signal::CONT).unwrap();
    assert_read_reset(&open.server);
    wait_for_status(gateway, "/services/4/active_count", 0);
    wait_for_status(gateway, "/services/1/active_count", 0);
    assert_eq!(get_status(gateway)["services"][1]["opened_count"], 1);
    assert_next_datagram(&udp_client, &udp_service, "third");
}

#[test]
fn a_gateway_that_resumes_delivers_what_is_still_valid_but_no_expired_datagram() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let (udp_client, udp_service) = start_udp_flow(&mut testbed, Some(1000));
    let Connection { client, server, .. } = testbed.connect(0, Service::Records).unwrap();
    testbed.gateways[0].send_signal(Signal::STOP).unwrap();
    sleep(Duration::from_millis(100));
    udp_client.send(b"expired").unwrap();
    (&client).write_all(b"request").unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    sleep(Duration::from_secs(3));

    testbed.gateways[0].send_signal(Signal::CONT).unwrap();
    assert_eq!(read_to_end(&server), b"request");
    assert_delivery(&server, &client);
    assert_next_datagram(&udp_client, &udp_service, "second");
}

/// Ends both directions of two connections while one end of each has not read its data, calls
/// `pause` with those ends, and then reads them.
fn assert_delivery_after_both_ends(pause: impl FnOnce([&TcpStream; 2])) {
    let testbed = start_direct_testbed(|_| {});
    let [uplink, downlink] = [0; 2].map(|_| testbed.connect(0, Service::Records).unwrap());
    let readers = [&uplink.server, &downlink.client];
    let data = generate_bytes(500_000);
    for (mut writer, reader) in [&uplink.client, &downlink.server].into_iter().zip(readers) {
        SockRef::from(reader).set_recv_buffer_size(65_536).unwrap();
        reader.shutdown(Shutdown::Write).unwrap();
        writer.write_all(&data).unwrap();
        writer.shutdown(Shutdown::Write).unwrap();
        assert_eq!(read_to_end(writer), b"");
        wait_until("the relay's shutdown", || {
            describe_peer(reader).contains("LAST-ACK")
        });
    }
    pause(readers);
    for reader in readers {
        assert!(read_to_end(reader) == data);
    }
    wait_for_status(&testbed.agents[0], "/forwards/1/active_count", 0);
    wait_for_status(&testbed.gateways[0], "/services/1/active_count", 0);
}

/// The state of the other end of `socket`, and the process that has it open.
fn describe_peer(socket: &TcpStream) -> String {
    let (peer, local) = (socket.peer_addr().unwrap(), socket.local_addr().unwrap());
    run_successfully(Command::new("ss").args(["-Htnp", &format!("src {peer} dst {local}")]))
}

#[test]
fn a_socket_with_unread_data_stays_open_so_that_the_kernel_does_not_discard_it() {
    assert_delivery_after_both_ends(|readers| {
        sleep(Duration::from_millis(500));
        for description in readers.map(describe_peer) {
            assert!(description.contains("trenza"), "{description}");
        }
    });
}

#[test]
#[ignore = "takes 400 s"]
fn a_reader_that_pauses_for_minutes_after_both_ends_gets_every_byte() {
    assert_delivery_after_both_ends(|_| sleep(Duration::from_secs(400)));
}
