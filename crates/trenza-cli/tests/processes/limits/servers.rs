//! The limits on the connections to `metrics_listen` and to the certificate server.

use std::io::{ErrorKind, Read};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::time::Duration;

use socket2::{Domain, Socket, Type};
use trenza_testbed::{Process, Service, Testbed};

use super::bystander::Bystander;
use super::{CAUSE, create_limit_testbed};
use crate::identity::enrolment::{create_enrol_command, get_server_address, run_cert};
use crate::operations::*;

/// Below the 10 s after which `metrics_listen` closes an idle connection anyway.
const LOAD_DURATION: Duration = Duration::from_secs(4);

fn open_idle_connections(source: SocketAddr, server: SocketAddr, count: usize) -> Vec<TcpStream> {
    let open_connection = |_| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.bind(&source.into()).unwrap();
        socket.connect(&server.into()).unwrap();
        socket.set_nonblocking(true).unwrap();
        socket.into()
    };
    (0..count).map(open_connection).collect()
}

fn is_open(mut connection: &TcpStream) -> bool {
    (connection.read(&mut [0])).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

/// Waits until the server has closed all but the last `open_count`, and asserts that it keeps those.
fn assert_oldest_closed(connections: &[TcpStream], open_count: usize) {
    let (oldest, newest) = connections.split_at(connections.len() - open_count);
    wait_until("the oldest connections' end", || {
        !oldest.iter().any(is_open)
    });
    assert!(newest.iter().all(is_open));
}

fn count_descriptors(process: &Process) -> usize {
    let entries = std::fs::read_dir(format!("/proc/{}/fd", process.0.id()));
    entries.unwrap().count()
}

fn create_source_address(testbed: &Testbed) -> SocketAddr {
    (testbed.ip(), 0).into()
}

#[test]
fn connections_to_metrics_listen() {
    const MAX_CONNECTION_COUNT: usize = 128;
    let mut testbed = create_limit_testbed(false);
    let address = SocketAddr::from((testbed.ip(), 30100));
    let config = toml::toml! { metrics_listen = (address.to_string()) };
    testbed.gateways[0].merge_config(config).unwrap();
    testbed.start().unwrap();
    let bystander = Bystander::start(&testbed);
    let gateway = testbed.gateways[0].process.as_ref().unwrap();
    let initial_count = count_descriptors(gateway);

    let connections = open_idle_connections(create_source_address(&testbed), address, 300);
    assert_oldest_closed(&connections, MAX_CONNECTION_COUNT);
    assert_eq!(get_http(address, "/metrics").0, 200);
    bystander.run_beside_load(&testbed, LOAD_DURATION);

    drop(connections);
    wait_until("the descriptors' release", || {
        count_descriptors(gateway) < initial_count + MAX_CONNECTION_COUNT / 4
    });
    assert_eq!(get_http(address, "/metrics").0, 200);
    bystander.verify_flows(&testbed);
}

#[test]
fn connections_to_the_certificate_server() {
    const DESCRIPTOR_LIMIT: usize = 100;
    let mut testbed = create_limit_testbed(false);
    let address = get_server_address(&testbed);
    let serve = create_cert_command(&testbed, &format!("serve --log error --listen {address}"));
    let mut command = Command::new("prlimit");
    command.arg(format!("--nofile={DESCRIPTOR_LIMIT}"));
    command.arg(serve.get_program()).args(serve.get_args());
    let server = Process::spawn(command.current_dir(testbed.directory())).unwrap();
    wait_until("the certificate server", || {
        TcpStream::connect(address).is_ok()
    });
    testbed.start().unwrap();
    let bystander = Bystander::start(&testbed);
    let initial_count = count_descriptors(&server);

    // The oldest connection of all is from another address, and must stay.
    let other_connections = open_idle_connections(([127, 0, 0, 2], 0).into(), address, 1);
    let connections = open_idle_connections(create_source_address(&testbed), address, 120);
    assert_oldest_closed(&connections, DESCRIPTOR_LIMIT / 2 - other_connections.len());
    bystander.run_beside_load(&testbed, LOAD_DURATION);
    let token = run_cert(&testbed, "token --name ambulance-001");
    run_successfully(&mut create_enrol_command(&mut testbed, token.as_bytes()));
    assert!(other_connections.iter().all(is_open));

    drop((connections, other_connections));
    wait_until("the descriptors' release", || {
        count_descriptors(&server) <= initial_count
    });
    testbed.agents[CAUSE].start().unwrap();
    testbed.connect(CAUSE, Service::Monitor).unwrap();
    bystander.verify_flows(&testbed);
}
