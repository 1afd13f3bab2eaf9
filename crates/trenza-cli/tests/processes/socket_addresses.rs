//! The addresses and ports that forwards reply from, and that gateways reach services on.

use std::net::SocketAddr;

use toml::toml;

use crate::operations::*;
use crate::udp_forwarding::{add_udp_forward, bind_socket};

#[test]
fn a_wildcard_forward_replies_from_the_address_that_was_used() {
    let mut service = None;
    let testbed = start_direct_testbed(|testbed| {
        service = Some(bind_socket(add_udp_forward(testbed, 0, None)[1]));
        let forwards = toml! {
            forwards = [
                { service = "udp-0", udp_listen = "0.0.0.0:0" },
                { service = "udp-0", udp_listen = "[::]:0" },
            ]
        };
        testbed.agents[0].merge_config(forwards).unwrap();
    });
    let (service, status) = (service.unwrap(), get_status(&testbed.agents[0]));
    let clients = ["127.0.0.1:0", "[::1]:0"].map(|text| bind_socket(text.parse().unwrap()));
    for (index, ip) in [
        (5, "127.0.0.1"),
        (5, "127.0.0.2"),
        (6, "127.0.0.2"),
        (6, "::1"),
    ] {
        let listen = status["forwards"][index]["listen"].as_str().unwrap();
        let port = listen.parse::<SocketAddr>().unwrap().port();
        let forward = SocketAddr::new(ip.parse().unwrap(), port);
        let client = &clients[usize::from(forward.is_ipv6())];
        client.send_to(b"request", forward).unwrap();
        let (_, gateway) = service.recv_from(&mut [0; 8]).unwrap();
        service.send_to(b"reply", gateway).unwrap();
        assert_eq!(client.recv_from(&mut [0; 8]).unwrap(), (5, forward));
    }
}

#[test]
fn a_datagram_that_leaves_no_room_for_the_proxy_header_is_counted_and_logged() {
    const HEADER_LENGTH: usize = 49 + "ambulance-001".len();
    let testbed = start_direct_testbed(|testbed| {
        let [forward, service] = [30000, 30001].map(|port| format!("{}:{port}", testbed.ip()));
        let forwards = toml! { forwards = [{ service = "extra", udp_listen = forward }] };
        testbed.agents[0].merge_config(forwards).unwrap();
        let services =
            toml! { services = [{ name = "extra", udp = service, proxy_protocol = true }] };
        testbed.gateways[0].merge_config(services).unwrap();
    });
    let [client, service] = [0, 30001].map(|port| bind_socket((testbed.ip(), port).into()));
    for length in [65_508, 65_507] {
        let payload = vec![0; length - HEADER_LENGTH];
        client.send_to(&payload, (testbed.ip(), 30000)).unwrap();
    }
    assert_eq!(service.recv(&mut vec![0; 1 << 16]).unwrap(), 65_507);
    let gateway = &testbed.gateways[0];
    wait_for_status(gateway, "/services/4/dropped_datagram_count", 1);
    wait_until("a warning", || {
        gateway.read_log().contains("too long for UDP")
    });
}
