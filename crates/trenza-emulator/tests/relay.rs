//! The relay on real loopback sockets.

use std::{
    net::{SocketAddr, UdpSocket},
    time::{Duration, Instant},
};

use trenza_emulator::{Direction, LinkConfig, RebindMode, Relay, RelayLink, RelayRoute};

const RTT: Duration = Duration::from_millis(20);

fn bind_socket(ip: &str) -> UdpSocket {
    let socket = UdpSocket::bind((ip, 0)).unwrap();
    socket
        .set_read_timeout(Some(Duration::from_secs(10)))
        .unwrap();
    socket
}

fn create_link(sources: &[&str]) -> RelayLink {
    RelayLink {
        sources: sources.iter().map(|ip| ip.parse().unwrap()).collect(),
        config: LinkConfig::new(10_000_000, 10_000_000, RTT),
        seed: 1,
    }
}

fn start_relay(server: &UdpSocket, links: Vec<RelayLink>) -> (Relay, SocketAddr) {
    let target = server.local_addr().unwrap();
    let listen = SocketAddr::new(target.ip(), 0);
    let relay = Relay::start(&[RelayRoute { listen, target }], links).unwrap();
    let listen = relay.routes()[0].listen;
    (relay, listen)
}

/// Asserts that the next datagram is `expected`, and returns its source.
fn expect_datagram(socket: &UdpSocket, expected: &[u8]) -> SocketAddr {
    let mut buffer = [0; 100];
    let (length, source) = socket.recv_from(&mut buffer).unwrap();
    assert_eq!(&buffer[..length], expected);
    source
}

/// Returns the client's external address.
fn exchange_datagrams(client: &UdpSocket, listen: SocketAddr, server: &UdpSocket) -> SocketAddr {
    let start = Instant::now();
    client.send_to(b"request", listen).unwrap();
    let external = expect_datagram(server, b"request");
    server.send_to(b"response", external).unwrap();
    assert_eq!(expect_datagram(client, b"response"), listen);
    assert!(start.elapsed() >= RTT);
    external
}

#[test]
fn rebinding_changes_the_source_and_stops_the_old_address() {
    for (ip, changes_ip) in [("127.0.0.1", true), ("::1", false)] {
        let (client, server) = (bind_socket(ip), bind_socket(ip));
        let (relay, listen) = start_relay(&server, vec![create_link(&[])]);
        let old = exchange_datagrams(&client, listen, &server);
        assert_eq!(exchange_datagrams(&client, listen, &server), old);

        relay.update_link(0, |link, now| link.rebind(now, RebindMode::AddressAndPort));
        server.send_to(b"stale", old).unwrap();
        let new = exchange_datagrams(&client, listen, &server);
        assert_ne!(new, old);
        assert_eq!(new.ip() != old.ip(), changes_ip);
        let stats = relay.update_link(0, |link, _| link.stats(Direction::Downlink));
        assert_eq!(stats.nat_drops, 1);
    }
}

#[test]
fn the_source_address_selects_the_link() {
    let server = bind_socket("127.0.0.1");
    let (relay, listen) = start_relay(
        &server,
        vec![create_link(&["127.1.0.1"]), create_link(&["127.2.0.1"])],
    );
    relay.update_link(0, |link, now| {
        link.set_black_hole(now, Direction::Uplink, true)
    });
    bind_socket("127.1.0.1")
        .send_to(b"dropped", listen)
        .unwrap();
    bind_socket("127.3.0.1")
        .send_to(b"unmatched", listen)
        .unwrap();
    exchange_datagrams(&bind_socket("127.2.0.1"), listen, &server);
    assert_eq!(relay.stats().unmatched_packets, 1);
    assert_eq!(relay.stats().forwarded_packets, 2);
}

#[test]
fn reassignment_sends_replies_to_the_new_holder() {
    let server = bind_socket("127.0.0.1");
    let sources = ["127.1.0.1", "127.2.0.1"];
    let (relay, listen) = start_relay(&server, sources.map(|ip| create_link(&[ip])).into());
    let clients = sources.map(bind_socket);
    let [first, second] = clients
        .each_ref()
        .map(|client| exchange_datagrams(client, listen, &server));
    relay.update_links(|links, now| {
        let [first, second] = links.get_disjoint_mut([0, 1]).unwrap();
        first.swap_addresses(now, second);
    });
    server.send_to(b"for the first", first).unwrap();
    expect_datagram(&clients[1], b"for the first");
    assert_eq!(exchange_datagrams(&clients[0], listen, &server), second);
}

#[test]
fn ending_a_stall_wakes_the_relay() {
    let (client, server) = (bind_socket("127.0.0.1"), bind_socket("127.0.0.1"));
    let (relay, listen) = start_relay(&server, vec![create_link(&[])]);
    relay.update_link(0, |link, now| link.set_stalled(now, true));
    client.send_to(b"held", listen).unwrap();
    while relay.update_link(0, |link, _| link.queued_bytes(Direction::Uplink)) == 0 {
        assert!(relay.elapsed() < Duration::from_secs(10));
        std::thread::sleep(Duration::from_millis(1));
    }
    relay.update_link(0, |link, now| link.set_stalled(now, false));
    expect_datagram(&server, b"held");
}

#[test]
fn an_overloaded_relay_reports_its_lag_and_drops() {
    let (client, server) = (bind_socket("127.0.0.1"), bind_socket("127.0.0.1"));
    let (relay, listen) = start_relay(&server, vec![create_link(&[])]);
    // The kernel starts to timestamp packets shortly after the first socket asks for it.
    exchange_datagrams(&client, listen, &server);
    // Holding the links blocks the relay's thread while more than its 16 MiB of buffer arrives.
    relay.update_links(|_, _| {
        for _ in 0..20_000 {
            client.send_to(&[0; 1200], listen).unwrap();
        }
        std::thread::sleep(5 * RTT);
    });
    while relay.stats().failed_packets == 0 || relay.stats().late_packets == 0 {
        assert!(
            relay.elapsed() < Duration::from_secs(10),
            "{:?}",
            relay.stats()
        );
        // The kernel reports drops with the next packet that it queues.
        client.send_to(b"next", listen).unwrap();
        std::thread::sleep(RTT);
    }
}

#[test]
fn ambiguous_configurations_are_refused() {
    let create_route = |listen: &str, target: &str| RelayRoute {
        listen: listen.parse().unwrap(),
        target: target.parse().unwrap(),
    };
    let route = create_route("127.0.0.1:0", "127.0.0.1:9");
    let cases = [
        (vec![route, route], vec![], "has the target 127.0.0.1:9"),
        (
            vec![create_route("0.0.0.0:0", "127.0.0.1:9")],
            vec![],
            "0.0.0.0:0 is a wildcard",
        ),
        (
            vec![create_route("127.0.0.1:9", "127.0.0.1:9")],
            vec![],
            "on which the relay listens",
        ),
        (
            vec![route],
            vec![create_link(&["127.1.0.1"]); 2],
            "source 127.1.0.1",
        ),
        (vec![route], vec![create_link(&[]); 1025], "limit of 1024"),
    ];
    for (routes, links, expected) in cases {
        let message = Relay::start(&routes, links).unwrap_err().to_string();
        assert!(message.contains(expected), "{message}");
    }
}
