//! Resolving a gateway's name beside a link that is dead or has a captive portal.

use std::io::{Read, Write};
use std::net::{Ipv4Addr, TcpListener, UdpSocket};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use nix::sched::{CloneFlags, unshare};
use simple_dns::rdata::RData;
use simple_dns::{CLASS, Packet, PacketFlag, ResourceRecord, TYPE};
use tokio::time::{sleep, timeout};
use trenza::Endpoint;

use super::{Network, name_interface};
use crate::support::{Pair, wait_until};

const GATEWAY_IP: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 2);

/// Resolves every name to `address`.
fn build_reply(query: &[u8], address: Ipv4Addr) -> Vec<u8> {
    let mut reply = Packet::parse(query).unwrap().into_reply();
    let question = reply.questions[0].clone();
    if question.qtype == TYPE::A.into() {
        let data = RData::A(address.into());
        (reply.answers).push(ResourceRecord::new(question.qname, CLASS::IN, 60, data));
    }
    reply.build_bytes_vec().unwrap()
}

pub(super) fn serve_queries(socket: &UdpSocket, get_reply: impl Fn(&[u8]) -> Vec<u8>) {
    let mut buffer = [0; 512];
    while let Ok((length, source)) = socket.recv_from(&mut buffer) {
        (socket.send_to(&get_reply(&buffer[..length]), source)).unwrap();
    }
}

/// Resolves every name to `address`. Each reply takes `delay`.
fn answer_queries(socket: &UdpSocket, address: Ipv4Addr, delay: Duration) {
    serve_queries(socket, |query| {
        std::thread::sleep(delay);
        build_reply(query, address)
    });
}

/// Gives this thread, and those that it starts, a resolv.conf that names the gateway's host.
fn set_name_server(directory: &tempfile::TempDir) {
    set_resolver_config(directory, "nameserver 192.0.2.2\noptions timeout:3\n");
}

pub(super) fn set_resolver_config(directory: &tempfile::TempDir, text: &str) {
    let path = directory.path().join("resolv.conf");
    std::fs::write(&path, text).unwrap();
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    let script = "mount --make-rprivate /; mount --bind \"$0\" /etc/resolv.conf";
    let status = Command::new("sh").args(["-ec", script]).arg(path).status();
    assert!(status.unwrap().success());
}

#[test]
#[ignore = "needs root"]
fn a_name_is_resolved_beside_a_link_that_drops_or_rejects_packets() {
    for verdict in ["drop", "reject"] {
        let (network, directory) = (Network::new(), tempfile::tempdir().unwrap());
        (1..=2).for_each(|index| network.add_modem(index));
        network.carrier.run_script(&format!(
            "nft 'table ip filter {{ chain in {{ type filter hook forward priority 0; iif cell1 {verdict}; }}; }}'"
        ));
        let socket = (network.gateway).enter(|| UdpSocket::bind("192.0.2.2:53").unwrap());
        std::thread::spawn(move || answer_queries(&socket, GATEWAY_IP, Duration::ZERO));
        network.vehicle.enter(|| {
            set_name_server(&directory);
            network.run_endpoints(&[1, 2].map(name_interface), async |client, server| {
                // Only the name may lead to the gateway.
                client.set_gateways(["gateway.test:4433"]).unwrap();
                Pair::connect(&client, &server).await;
            });
        });
    }
}

/// Link 1 has the best route, and only link 2 reaches the gateway.
fn build_network_with_portal(portal_index: u8) -> Network {
    let network = Network::new();
    (1..=3).for_each(|index| network.add_modem(index));
    network.carrier.run_script(&format!(
            "nft 'table ip portal {{
                 chain dns {{ type nat hook prerouting priority -100; iif cell{portal_index} udp dport 53 redirect; }}
                 chain in {{ type filter hook forward priority 0; iif {{ cell1, cell3 }} drop; }}
             }}'"
        ));
    for (namespace, address, delay_ms) in [
        (&network.carrier, Ipv4Addr::new(10, portal_index, 0, 1), 0),
        (&network.gateway, GATEWAY_IP, 50),
    ] {
        let socket = namespace.enter(|| UdpSocket::bind((address, 53)).unwrap());
        let delay = Duration::from_millis(delay_ms);
        std::thread::spawn(move || answer_queries(&socket, address, delay));
    }
    network
}

#[test]
#[ignore = "needs root"]
fn a_name_is_resolved_beside_a_captive_portal_that_answers_first() {
    for portal_index in [1, 3] {
        let network = build_network_with_portal(portal_index);
        let directory = tempfile::tempdir().unwrap();
        network.vehicle.enter(|| {
            set_name_server(&directory);
            network.run_endpoints(&[1, 2, 3].map(name_interface), async |client, server| {
                client.set_gateways(["gateway.test:4433"]).unwrap();
                Pair::connect(&client, &server).await;
            });
        });
    }
}

#[test]
#[ignore = "needs root"]
fn a_name_is_resolved_beside_a_captive_portal_while_another_gateway_answers() {
    let (network, directory) = (build_network_with_portal(1), tempfile::tempdir().unwrap());
    let socket = (network.gateway).enter(|| UdpSocket::bind((GATEWAY_IP, 4434)).unwrap());
    socket.set_nonblocking(true).unwrap();
    network.vehicle.enter(|| {
        set_name_server(&directory);
        network.run_endpoints(&[1, 2].map(name_interface), async |client, server| {
            let _pair = Pair::connect(&client, &server).await;
            (client.set_gateways(["192.0.2.2:4433", "gateway.test:4434"])).unwrap();
            // A client dials each new gateway once, to announce its instance.
            let socket = tokio::net::UdpSocket::from_std(socket).unwrap();
            socket.recv(&mut [0; 1500]).await.unwrap();
        });
    });
}

#[test]
#[ignore = "needs root"]
fn a_truncated_answer_on_a_link_is_requested_over_tcp() {
    let (network, directory) = (Network::new(), tempfile::tempdir().unwrap());
    (1..=2).for_each(|index| network.add_modem(index));
    reject_first_link(&network);
    let address = (GATEWAY_IP, 53);
    let socket = network.gateway.enter(|| UdpSocket::bind(address).unwrap());
    let listener = (network.gateway).enter(|| TcpListener::bind(address).unwrap());
    std::thread::spawn(move || {
        serve_queries(&socket, |query| {
            let mut reply = Packet::parse(query).unwrap().into_reply();
            reply.set_flags(PacketFlag::TRUNCATION);
            reply.build_bytes_vec().unwrap()
        });
    });
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut length = [0; 2];
            stream.read_exact(&mut length).unwrap();
            let mut query = vec![0; u16::from_be_bytes(length).into()];
            stream.read_exact(&mut query).unwrap();
            let reply = build_reply(&query, GATEWAY_IP);
            let length = (reply.len() as u16).to_be_bytes();
            stream.write_all(&[&length, &reply[..]].concat()).unwrap();
        }
    });
    network.vehicle.enter(|| {
        set_name_server(&directory);
        network.run_endpoints(&[1, 2].map(name_interface), async |client, server| {
            client.set_gateways(["gateway.test:4433"]).unwrap();
            Pair::connect(&client, &server).await;
        });
    });
}

fn reject_first_link(network: &Network) {
    network.carrier.run_script(
        "echo 0 > /proc/sys/net/ipv4/icmp_ratelimit
         nft 'table ip filter { chain in { type filter hook forward priority 0; iif cell1 reject; }; }'",
    );
}

/// Starts a name server for link 2 alone. Returns the count of its queries.
fn start_counting_server(network: &Network) -> Arc<AtomicUsize> {
    network.carrier.run_script(
        "nft 'table ip backup { chain dns { type nat hook prerouting priority -100; iif cell2 udp dport 53 redirect; }; }'",
    );
    let socket = (network.carrier).enter(|| UdpSocket::bind("10.2.0.1:53").unwrap());
    let query_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&query_count);
    std::thread::spawn(move || {
        serve_queries(&socket, |query| {
            counter.fetch_add(1, Ordering::Relaxed);
            build_reply(query, GATEWAY_IP)
        });
    });
    query_count
}

/// Asserts that the backup link 2 gets one lookup, and no other within `duration`. If `is_connected`,
/// the client has a connection and link 1 is dead. Otherwise both links work, and it has none.
fn expect_one_backup_lookup(is_connected: bool, duration: Duration) {
    let (network, directory) = (Network::new(), tempfile::tempdir().unwrap());
    (1..=2).for_each(|index| network.add_modem(index));
    if is_connected {
        reject_first_link(&network);
    }
    let socket = (network.gateway).enter(|| UdpSocket::bind((GATEWAY_IP, 53)).unwrap());
    std::thread::spawn(move || answer_queries(&socket, GATEWAY_IP, Duration::ZERO));
    let query_count = start_counting_server(&network);
    let (mut config, server) = network.start_server(&[1, 2].map(name_interface));
    config.links[1].backup = true;
    config.gateways = vec!["gateway.test:4433".into()];
    network.vehicle.enter(|| {
        set_name_server(&directory);
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let client = Endpoint::client(config).unwrap();
            let _pair = match is_connected {
                true => Some(Pair::connect(&client, &server).await),
                false => None,
            };
            let wait_for_lookup = wait_until(|| query_count.load(Ordering::Relaxed) >= 2);
            timeout(Duration::from_secs(60), wait_for_lookup)
                .await
                .unwrap();
            // Lets a lookup end that has begun before the handshake's end.
            sleep(Duration::from_secs(3)).await;
            let first_count = query_count.load(Ordering::Relaxed);
            sleep(duration).await;
            assert_eq!(
                query_count.load(Ordering::Relaxed),
                first_count,
                "the backup link has repeated its lookup"
            );
        });
    });
}

#[test]
#[ignore = "needs root"]
#[should_panic(expected = "the backup link has repeated its lookup")]
fn a_verified_name_is_not_refreshed_every_minute_on_a_backup_link() {
    expect_one_backup_lookup(true, Duration::from_secs(62));
}

#[test]
#[ignore = "needs root"]
fn a_backup_link_is_not_asked_again_for_an_answer_that_a_regular_link_gives() {
    expect_one_backup_lookup(false, Duration::from_secs(6));
}
