//! Gateways behind a NAT64, and behind a destination NAT whose mapping is stale.

use std::net::{Ipv6Addr, UdpSocket};
use std::time::Duration;

use simple_dns::rdata::RData;
use simple_dns::{CLASS, Packet, ResourceRecord, TYPE};
use tokio::time::timeout;
use trenza::{Endpoint, ServerConfig};
use trenza_proto::pki::Authority;

use super::lookups::{serve_queries, set_resolver_config};
use super::{Network, name_interface};
use crate::support::*;

fn build_dns64_reply(query: &[u8]) -> Vec<u8> {
    let mut reply = Packet::parse(query).unwrap().into_reply();
    let question = reply.questions[0].clone();
    if question.qtype == TYPE::AAAA.into() && question.qname.to_string() == "ipv4only.arpa" {
        let address: Ipv6Addr = "2001:db8:64::192.0.0.170".parse().unwrap();
        let data = RData::AAAA(address.into());
        (reply.answers).push(ResourceRecord::new(question.qname, CLASS::IN, 60, data));
    }
    reply.build_bytes_vec().unwrap()
}

/// The gateway owns its translated address, which a client cannot tell from a NAT64.
#[test]
#[ignore = "needs root"]
fn an_ipv6_only_link_reaches_an_ipv4_address_through_a_nat64() {
    let (network, directory) = (Network::new(), tempfile::tempdir().unwrap());
    network.add_modem(1);
    network.gateway.run_script(&format!(
        "ip link add cell2 type veth peer name wwan2 netns {}; ip link set cell2 up
         ip address add 2001:db8:2::1/64 dev cell2 nodad; ip address add 2001:db8:64::c000:202 dev cell2 nodad",
        network.vehicle.path()
    ));
    network.vehicle.run_script(
        "ip link set wwan2 up; ip address add 2001:db8:2::2/64 dev wwan2 nodad; ip route add default via 2001:db8:2::1",
    );
    let socket = (network.gateway).enter(|| UdpSocket::bind("[2001:db8:2::1]:53").unwrap());
    std::thread::spawn(move || serve_queries(&socket, build_dns64_reply));
    let authority = Authority::generate().unwrap();
    let config = ServerConfig {
        listen: "[::]:4433".parse().unwrap(),
        ..build_server_config(&authority)
    };
    let server = network.gateway.enter(|| Endpoint::server(config).unwrap());
    let mut config = build_client_config(&authority, "vehicle", &server);
    config.gateways = vec!["192.0.2.2:4433".into()];
    config.links =
        Vec::from([1, 2].map(|index| trenza::LinkConfig::new("modem", name_interface(index))));
    network.vehicle.enter(|| {
        set_resolver_config(
            &directory,
            "nameserver 10.1.0.1\nnameserver 2001:db8:2::1\n",
        );
        run_test(async {
            let client = Endpoint::client(config).unwrap();
            let pair = Pair::connect(&client, &server).await;
            tokio::spawn(serve_echo(pair.server));
            wait_until(|| client.interfaces()[1].error.is_none()).await;
            network.vehicle.run_script("ip link delete wwan1");
            check_echo(&pair.client, 1 << 20).await;
        });
    });
}

/// The second gateway's public address leads nowhere when the client first dials it.
#[test]
#[ignore = "needs root"]
fn a_working_link_changes_its_port_only_for_a_stale_mapping() {
    for is_stale in [true, false] {
        let network = Network::new();
        network.add_modem(1);
        let set_target = |host: u8| {
            network.gateway.run_script(&format!(
                "nft 'flush ruleset; table ip nat {{ chain in {{ type nat hook prerouting priority -100;
                 udp dport 4434 dnat to 192.0.2.{host}:4435; }}; }}'"
            ));
        };
        network
            .gateway
            .run_script("ip address add 192.0.2.3/24 dev eth0");
        set_target(if is_stale { 3 } else { 2 });
        let authority = Authority::generate().unwrap();
        let start_server = |address: &str| {
            let config = ServerConfig {
                listen: address.parse().unwrap(),
                ..build_server_config(&authority)
            };
            network.gateway.enter(|| Endpoint::server(config).unwrap())
        };
        let first = start_server("192.0.2.2:4433");
        let mut config = build_client_config(&authority, "vehicle", &first);
        config.gateways.push("192.0.2.2:4434".into());
        config.links = vec![trenza::LinkConfig::new("modem", name_interface(1))];
        network.vehicle.enter(|| {
            run_test(async {
                let client = Endpoint::client(config).unwrap();
                let pair = Pair::connect(&client, &first).await;
                tokio::spawn(serve_echo(pair.server));
                let interfaces = client.interfaces();
                let standby = timeout(Duration::from_secs(5), client.standby()).await;
                assert!(standby.is_err());
                set_target(2);
                let _second = start_server("192.0.2.2:4435");
                client.standby().await.unwrap();
                assert_eq!(client.interfaces() != interfaces, is_stale);
                check_echo(&pair.client, 1000).await;
            });
        });
    }
}
