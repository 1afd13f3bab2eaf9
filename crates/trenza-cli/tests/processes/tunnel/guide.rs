//! The blocks of docs/tunnel.md, run as they are written.

use toml::{Table, toml};
use trenza_testbed::Node;

use super::network::{BACKEND, DEVICE, Network};
use super::traffic::RecordStream;
use crate::operations::wait_until;
use crate::support::PROGRAM;

/// The code block whose first line is the comment `title`.
fn find_block(title: &str) -> String {
    let page =
        std::fs::read_to_string(concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/tunnel.md"))
            .unwrap();
    let (_, rest) = page.split_once(&format!("\n# {title}\n")).expect(title);
    rest.split_once("```").unwrap().0.to_owned()
}

fn parse_block(title: &str) -> Table {
    find_block(title).parse().unwrap()
}

#[test]
#[ignore = "needs root"]
fn the_guide_sets_up_a_vehicle() {
    let mut network = Network::create_hosts(1, 1);
    network.run_cert("init");
    for (role, name) in [
        ("gateway", "gateway.test"),
        ("connector", "connector-0"),
        ("vehicle", "ambulance-001"),
    ] {
        network.run_cert(&format!("issue --role {role} --name {name}"));
    }
    network.backend.run(&find_block("On the authority's host"));
    let create_node = |role: &'static str, name, config| {
        let mut node = Node::new(
            PROGRAM.as_ref(),
            network.directory(),
            role,
            role.into(),
            name,
        );
        node.merge_config(config).unwrap();
        node.merge_config(parse_block(&format!("{role}.toml")))
            .unwrap();
        node
    };
    let gateway = toml! {
        listen = "192.0.2.1:4433"
        node_id = 1
    };
    let agent = toml! {
        gateways = ["192.0.2.1:4433"]
        server_name = "gateway.test"
        links = [{ name = "a", interface = "wwan0" }]
    };
    let gateway = create_node("gateway", "gateway.test", gateway);
    let connector = create_node(
        "connector",
        "connector-0",
        toml! { listen = "10.20.0.1:4434" },
    );
    network.vehicles[0].agent = create_node("agent", "ambulance-001", agent);
    (network.gateways, network.hubs[0].connector) = (vec![gateway], connector);
    for (host, role) in [
        (&network.vehicles[0].router, "agent"),
        (&network.hubs[0].host, "connector"),
    ] {
        host.run(&find_block("On the router, and on the connector's host"));
        assert_eq!(
            host.run(&format!("trenza check --config {role}.toml 2>&1")),
            format!("{role}.toml is valid\n")
        );
    }
    network.backend.run(&find_block("On the backend"));
    network.start();
    network.device().run(&find_block("On a device"));
    RecordStream::connect(&network.backend, network.device(), DEVICE, 22);
    network.assert_no_leaks();
}

#[test]
#[ignore = "needs root"]
fn the_guide_translates_lans_that_have_the_same_addresses() {
    let mut network = Network::new(
        2,
        1,
        1,
        toml! { inbound = [{ protocol = "tcp", local_address = "10.65.0.0/16" }] },
    );
    for (index, vehicle) in network.vehicles.iter().enumerate() {
        let prefix = format!("10.65.{}.", index + 1);
        network.run_cert(&format!(
            "issue --role vehicle --name vehicle-{index} --renew --network {prefix}0/24"
        ));
        vehicle
            .router
            .run("ip -4 address flush dev lan0; ip address add 192.168.1.1/24 dev lan0");
        vehicle
            .router
            .run(&find_block("On a router that translates").replace("10.65.1.", &prefix));
        vehicle.device.run(
            "ip -4 address flush dev eth0; ip address add 192.168.1.20/24 dev eth0; ip route add default via 192.168.1.1",
        );
    }
    network.start();
    let _server = network.backend.spawn_server(
        "peer",
        7,
        "socat TCP4-LISTEN:7,fork SYSTEM:'echo $SOCAT_PEERADDR'",
    );
    for (index, vehicle) in network.vehicles.iter().enumerate() {
        for (host, number) in [(&vehicle.router, 1), (&vehicle.device, 20)] {
            let address = format!("10.65.{}.{number}", index + 1);
            assert_eq!(
                host.run(&format!("socat -u TCP:{BACKEND}:7 -")).trim(),
                address
            );
            let _server = host.spawn_server(
                "name",
                22,
                &format!("socat TCP4-LISTEN:22,fork SYSTEM:'echo {address}'"),
            );
            assert_eq!(
                network
                    .backend
                    .run(&format!("socat -u TCP:{address}:22 -"))
                    .trim(),
                address
            );
        }
    }
    network.assert_no_leaks();
}

#[test]
#[ignore = "needs root"]
fn a_computer_without_a_lan_gets_its_address_from_its_certificate() {
    let mut network = Network::new(1, 1, 1, Table::new());
    network.run_cert(
        "issue --role vehicle --name vehicle-0 --renew --network 10.64.1.1 --network fd00:64:9::1",
    );
    network.start_backend();
    let vehicle = &mut network.vehicles[0];
    vehicle
        .router
        .run("ip link del lan0; sysctl -w net.ipv4.ip_forward=0 net.ipv6.conf.all.forwarding=0");
    assert_eq!(
        vehicle
            .router
            .run("trenza check --config vehicle-0.toml 2>&1 > /dev/null"),
        ""
    );
    vehicle.start_agent();
    wait_until("the first ping", || vehicle.router.can_ping(BACKEND));
    vehicle.router.run(&find_block("On a device"));
}
