//! The loads with which one vehicle reaches a limit.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream, UdpSocket};
use std::sync::Arc;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};
use socket2::SockRef;
use tokio::runtime::Runtime;
use toml::toml;
use trenza::{Class, Endpoint};
use trenza_testbed::{Connection, Node, Service, Testbed, Upload};

use super::{CAUSE, SelectNode};
use crate::operations::*;
use crate::udp_forwarding::{assert_datagram_round_trip, bind_socket, connect_as_vehicle};

/// Calling it ends the load, and verifies that all of its data arrives.
pub type Load = Box<dyn FnOnce(&mut Testbed)>;

const DESCRIPTOR_LIMIT: u64 = 300;

/// The addresses of a vehicle's UDP forward and of its service.
pub fn get_udp_addresses(testbed: &Testbed, vehicle_index: usize) -> [SocketAddr; 2] {
    [30000, 31000].map(|port| (testbed.ip(), port + vehicle_index as u16).into())
}

/// Applies from the next start of the cause's agent.
pub fn set_emulation(testbed: &mut Testbed, is_emulated: bool) {
    let route = &testbed.network.relay.routes()[0];
    let address = if is_emulated {
        route.listen
    } else {
        route.target
    };
    let gateways = toml! { gateways = [(address.to_string())] };
    testbed.agents[CAUSE].merge_config(gateways).unwrap();
}

fn limit_descriptors(node: &Node) {
    let id = Pid::from_child(&node.process.as_ref().unwrap().0);
    let [current, maximum] = [Some(DESCRIPTOR_LIMIT); 2];
    prlimit(Some(id), Resource::Nofile, Rlimit { current, maximum }).unwrap();
}

/// Sends messages whose clients close. Its load verifies that each arrives once.
fn send_messages(testbed: &Testbed, service: Service, count: usize, length: usize) -> Load {
    let mut messages = BTreeSet::from_iter((0..count).map(|_| generate_bytes(length)));
    for message in &messages {
        let mut client = testbed.dial(CAUSE, service).unwrap();
        client.write_all(message).unwrap();
        client.shutdown(Shutdown::Write).unwrap();
    }
    Box::new(move |testbed| {
        while !messages.is_empty() {
            let mut message = Vec::new();
            // A connection that a limit has refused may have reached the service without a byte.
            let _ = testbed.accept(service).unwrap().read_to_end(&mut message);
            assert!(
                message.is_empty() || messages.remove(&message),
                "{} bytes",
                message.len()
            );
        }
    })
}

/// A library program takes every connection that the gateway allows, and then the agent starts.
pub fn fill_quic_connections(testbed: &mut Testbed) -> Load {
    testbed.agents[CAUSE].send_signal(Signal::TERM).unwrap();
    assert_successful_exit(&mut testbed.agents[CAUSE]);
    let runtime = Runtime::new().unwrap();
    let (endpoint, connections) = runtime.block_on(async {
        let (endpoint, connection) = connect_as_vehicle(testbed, |_| {}).await;
        let mut connections = vec![connection];
        // The gateway refuses a connection once it has authenticated the client.
        for _ in 0..30 {
            connections.extend(endpoint.connect(Class::Bulk).await);
        }
        (endpoint, connections)
    });
    testbed.agents[CAUSE].start().unwrap();
    let receive_messages = send_messages(testbed, Service::Archive, 20, 1000);
    Box::new(move |testbed| {
        runtime.block_on(endpoint.shutdown(0, "the load has ended"));
        drop(connections);
        receive_messages(testbed);
    })
}

/// A library program keeps dialing over a link whose downlink passes nothing, or only Retry packets.
pub fn leave_handshakes_unfinished<const PASSES_RETRIES: bool>(testbed: &mut Testbed) -> Load {
    /// The form, fixed and type bits of a Retry packet (RFC 9000 section 17.2.5).
    const RETRY_BITS: u8 = 0xf0;
    let (runtime, gateway) = (Runtime::new().unwrap(), testbed.get_gateway_address(0));
    let link = runtime
        .block_on(tokio::net::UdpSocket::bind((testbed.ip(), 0)))
        .unwrap();
    let pki = testbed.directory().join("pki");
    let credentials = trenza::CredentialFiles {
        ca: pki.join("ca.pem"),
        certificate: pki.join("ambulance-001.pem"),
        private_key: pki.join("ambulance-001.key"),
        revocation_list: None,
    };
    let gateways = [link.local_addr().unwrap().to_string()];
    let config = trenza::ClientConfig::new(gateways, "gateway.test", credentials);
    runtime.spawn(async move {
        let (mut buffer, mut client) = ([0; 2000], None);
        while let Ok((length, source)) = link.recv_from(&mut buffer).await {
            let target = match source == gateway {
                true => client.filter(|_| PASSES_RETRIES && buffer[0] & RETRY_BITS == RETRY_BITS),
                false => Some(gateway).inspect(|_| client = Some(source)),
            };
            if let Some(target) = target {
                link.send_to(&buffer[..length], target).await.unwrap();
            }
        }
    });
    let endpoint = Arc::new(
        runtime
            .block_on(async { Endpoint::client(config) })
            .unwrap(),
    );
    for _ in 0..30 {
        let endpoint = Arc::clone(&endpoint);
        runtime.spawn(async move { while endpoint.connect(Class::Bulk).await.is_err() {} });
    }
    Box::new(move |testbed| {
        drop((endpoint, runtime));
        // The agent's new handshakes must succeed.
        testbed.agents[CAUSE].start().unwrap();
        send_messages(testbed, Service::Archive, 20, 1000)(testbed);
    })
}

/// Writes to each first socket until the load's end, and returns once all have been blocked for a second.
/// A busy host can cause such a second before the limit. No second socket is read.
fn block_transfers(pairs: Vec<(TcpStream, TcpStream)>) -> Load {
    let content = generate_bytes(MIB);
    let mut lengths = vec![0; pairs.len()];
    for (writer, reader) in &pairs {
        writer.set_nonblocking(true).unwrap();
        SockRef::from(writer)
            .set_send_buffer_size(16 << 10)
            .unwrap();
        SockRef::from(reader)
            .set_recv_buffer_size(64 << 10)
            .unwrap();
    }
    let (block_sender, block_receiver) = mpsc::channel();
    let writer_thread = std::thread::spawn(move || {
        let mut write_time = Instant::now();
        loop {
            if write_time.elapsed() >= Duration::from_secs(1) {
                if block_sender.send(()).is_err() {
                    return (pairs, lengths, content);
                }
                std::thread::sleep(Duration::from_millis(50));
            }
            std::thread::sleep(Duration::from_millis(1));
            for ((writer, _), length) in pairs.iter().zip(&mut lengths) {
                if let Ok(written_length) = (&*writer).write(&content[*length % MIB..]) {
                    (*length, write_time) = (*length + written_length, Instant::now());
                }
            }
        }
    });
    block_receiver.recv().unwrap();
    Box::new(move |_| {
        drop(block_receiver);
        let (pairs, lengths, content) = writer_thread.join().unwrap();
        let content = &content;
        std::thread::scope(|scope| {
            for ((writer, mut reader), length) in pairs.into_iter().zip(lengths) {
                scope.spawn(move || {
                    writer.shutdown(Shutdown::Write).unwrap();
                    let mut received = Vec::new();
                    assert_eq!(reader.read_to_end(&mut received).unwrap(), length);
                    assert!(received.chunks(MIB).all(|chunk| content.starts_with(chunk)));
                });
            }
        });
    })
}

fn open_transfers(testbed: &Testbed, count: usize) -> impl Iterator<Item = Connection> {
    (0..count).map(|_| testbed.connect(CAUSE, Service::Archive).unwrap())
}

pub fn block_uploads<const COUNT: usize>(testbed: &mut Testbed) -> Load {
    let pairs = open_transfers(testbed, COUNT).map(|each| (each.client, each.server));
    block_transfers(pairs.collect())
}

pub fn block_downloads<const COUNT: usize>(testbed: &mut Testbed) -> Load {
    let pairs = open_transfers(testbed, COUNT).map(|each| (each.server, each.client));
    block_transfers(pairs.collect())
}

/// Five times the messages that may be in transit, to a service that accepts none yet.
pub fn send_unread_messages(testbed: &mut Testbed) -> Load {
    send_messages(testbed, Service::Archive, 400, 50_000)
}

/// Opens connections until one is reset, with a low limit of descriptors on `node`. Then sends messages.
pub fn fill_sockets(testbed: &mut Testbed, node: Option<SelectNode>) -> Load {
    if let Some(node) = node {
        limit_descriptors(node(testbed));
    }
    let connect = || testbed.connect(CAUSE, Service::Records).ok();
    let connections = Vec::from_iter(std::iter::from_fn(connect));
    // The pause makes each close precede its refusal.
    crate::pauses::pause_node(&testbed.agents[CAUSE]);
    let receive_messages = send_messages(testbed, Service::Archive, 20, 1000);
    testbed.agents[CAUSE].send_signal(Signal::CONT).unwrap();
    Box::new(move |testbed| {
        for connection in connections {
            assert_delivery(&connection.client, &connection.server);
        }
        receive_messages(testbed);
    })
}

/// Restarts the agent on the emulated links, and takes those down. Its load brings them back.
fn remove_coverage(testbed: &mut Testbed, prepare: impl FnOnce(&Testbed)) -> Load {
    let set_outages = |testbed: &mut Testbed, directions: &[_]| {
        for link_index in crate::support::ALL_LINKS {
            testbed.network.set_outage(CAUSE, link_index, directions);
        }
    };
    set_emulation(testbed, true);
    testbed.agents[CAUSE].start().unwrap();
    testbed.connect(CAUSE, Service::Records).unwrap();
    prepare(testbed);
    set_outages(testbed, &trenza_emulator::Direction::BOTH);
    Box::new(move |testbed| set_outages(testbed, &[]))
}

pub fn send_messages_without_coverage(testbed: &mut Testbed) -> Load {
    let restore_coverage =
        remove_coverage(testbed, |testbed| limit_descriptors(&testbed.agents[CAUSE]));
    let receive_messages = send_messages(
        testbed,
        Service::Archive,
        2 * DESCRIPTOR_LIMIT as usize,
        1000,
    );
    Box::new(move |testbed| {
        restore_coverage(testbed);
        receive_messages(testbed);
    })
}

/// Verifies that the cause's UDP forward works. `service` stays bound throughout a case, since another
/// test's child process may have a copy of its descriptor.
fn assert_new_udp_flow(testbed: &Testbed, service: &UdpSocket) {
    let [forward, _] = get_udp_addresses(testbed, CAUSE);
    let client = bind_socket((testbed.ip(), 0).into());
    service.set_nonblocking(true).unwrap();
    let mut buffer = [0; 5];
    wait_until("a new flow's datagram", || {
        client.send_to(b"probe", forward).unwrap();
        std::iter::from_fn(|| service.recv(&mut buffer).ok().map(|_| buffer == *b"probe"))
            .any(|is_probe| is_probe)
    });
}

pub fn send_from_many_sources(testbed: &mut Testbed) -> Load {
    let [forward, service] = get_udp_addresses(testbed, CAUSE);
    let service = bind_socket(service);
    let sources = Vec::from_iter((0..1200).map(|_| bind_socket((testbed.ip(), 0).into())));
    assert_datagram_round_trip(&sources[0], forward, &service, 100);
    for source in &sources {
        source.send_to(&[0; 100], forward).unwrap();
        std::thread::sleep(Duration::from_micros(200));
    }
    Box::new(move |testbed| {
        drop(sources);
        assert_new_udp_flow(testbed, &service);
    })
}

/// Sends twice the 8 MiB that a forward holds.
pub fn send_datagrams_without_coverage(testbed: &mut Testbed) -> Load {
    let [forward, service] = get_udp_addresses(testbed, CAUSE);
    let (camera, service) = (bind_socket((testbed.ip(), 0).into()), bind_socket(service));
    let restore_coverage =
        remove_coverage(testbed, |testbed| assert_new_udp_flow(testbed, &service));
    for _ in 0..2048 {
        camera.send_to(&[0; 8192], forward).unwrap();
        std::thread::sleep(Duration::from_millis(1));
    }
    Box::new(move |testbed| {
        restore_coverage(testbed);
        assert_new_udp_flow(testbed, &service);
    })
}

/// Six large files and 24 small ones on the emulated links. The small ones exceed `max_buffered_bytes`.
pub fn send_files(testbed: &mut Testbed) -> Load {
    remove_coverage(testbed, |_| {})(testbed);
    let start_upload = |index: usize| {
        let size = if index.is_multiple_of(5) {
            3 * MIB
        } else {
            MIB / 2
        };
        Upload::start(testbed, CAUSE, &index.to_string(), size).unwrap()
    };
    let uploads = Vec::from_iter((0..30).map(start_upload));
    Box::new(|_| {
        uploads
            .into_iter()
            .for_each(|mut each| each.verify().unwrap())
    })
}
