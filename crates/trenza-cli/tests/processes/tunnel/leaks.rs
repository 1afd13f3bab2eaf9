//! No route, rule or network of another program sends the tunnel's packets unencrypted.

use toml::Table;

use super::network::{BACKEND, BACKEND_IPV6, DEVICE, Host, Network, get_tunnel_status};
use super::traffic::RecordStream;
use crate::operations::{get_status, wait_until};

/// Sends a datagram to each of the backend's addresses. `setup` is Python that prepares the socket `s`.
fn send_datagrams(host: &Host, setup: &str) {
    host.run(&format!(
        "python3 -c 'import contextlib; from socket import *
for family, address in (AF_INET, \"{BACKEND}\"), (AF_INET6, \"{BACKEND_IPV6}\"):
    with socket(family, SOCK_DGRAM) as s, contextlib.suppress(OSError):
        {setup}; s.sendto(b\"record\", (address, 2575))'"
    ));
}

/// Gives the first vehicle's second link the backend's networks.
fn join_overlapping_network(network: &Network) {
    network.vehicles[0].router.run(
        "ip address flush dev wwan1 scope global
        ip address add 10.20.0.77/24 dev wwan1; ip address add fd00:20::77/64 dev wwan1
        ip route add default via 10.20.0.3 metric 101",
    );
    (network.internet).run("ip route add 10.20.0.77 dev wan01; ip route add fd00:20::77 dev wan01");
}

#[test]
#[ignore = "needs root"]
fn no_route_rule_or_network_sends_a_packet_outside_the_tunnel() {
    for is_running in [true, false] {
        let mut network = Network::start_small(Table::new());
        if !is_running {
            network.vehicles[0].agent.kill();
        }
        let (router, device) = (&network.vehicles[0].router, network.device());
        router.add_counter("records", "postrouting", "oifname \"wwan*\" udp dport 2575");
        router.run("ip -6 route add default dev wwan1 table 101");
        let send_from_everywhere = || {
            send_datagrams(device, "pass");
            for setup in [
                "pass",
                "s.setsockopt(SOL_SOCKET, SO_BINDTODEVICE, b\"wwan1\")",
                "s.bind((\"10.20.0.77\" if family == AF_INET else \"fd00:20::77\", 0))",
            ] {
                send_datagrams(router, setup);
            }
        };
        join_overlapping_network(&network);
        for script in [
            "true",
            "ip route add default dev wwan1 table 101; ip rule add table 101; ip -6 rule add table 101",
            "ip rule add priority 0 iif lan0 table 101; ip -6 rule add priority 0 iif lan0 table 101",
            "ip route add 10.20.0.5 dev wwan0 table local; ip route add fd00:20::5 dev wwan0 table local",
        ] {
            router.run(script);
            send_from_everywhere();
            assert_eq!(
                router.read_counter("records"),
                0,
                "{script}, running: {is_running}"
            );
        }
        // The operator can exempt packets, and the counter sees them.
        send_datagrams(router, "s.setsockopt(SOL_SOCKET, SO_MARK, 7470)");
        assert_eq!(router.read_counter("records"), 2);
    }
}

#[test]
#[ignore = "needs root"]
fn traffic_stays_in_the_tunnel_after_a_rule_without_a_priority() {
    let network = Network::start_small(Table::new());
    let vehicle = &network.vehicles[0];
    let stream = RecordStream::connect(&vehicle.device, &network.backend, BACKEND, 2575);
    for selector in ["from 10.64.0.16/28", "from all"] {
        vehicle
            .router
            .run(&format!("ip rule add {selector} table 101"));
        stream.wait_for_delivery();
    }
    // No rule can precede this one, so the status must not say that the tunnel works.
    vehicle
        .router
        .run("ip rule add priority 0 iif lan0 table 101");
    wait_until("the error", || {
        !vehicle.device.can_ping(BACKEND)
            && (get_tunnel_status(&vehicle.agent)["error"].to_string()).contains("priority 0 ")
    });
    network.assert_no_leaks();
}

#[test]
#[ignore = "needs root"]
fn the_agent_and_dhcp_work_on_an_overlapping_network_under_strict_rp_filter() {
    let mut network = Network::new(1, 1, 1, Table::new());
    join_overlapping_network(&network);
    let router = &network.vehicles[0].router;
    router.run("echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter; ip link set wwan0 down");
    network.start();
    let vehicle = &network.vehicles[0];
    assert_eq!(get_status(&vehicle.agent)["links"][1]["state"], "healthy");
    RecordStream::connect(&vehicle.router, &network.backend, BACKEND, 2575);
    let script = "python3 -c 'from socket import *
s = socket(AF_INET, SOCK_DGRAM); s.bind((\"10.20.0.3\", 67)); s.sendto(*s.recvfrom(100))'";
    let _server = network.internet.spawn_server("dhcp", 67, script);
    // The answer then needs a reply to an ARP request.
    network.internet.run("ip neighbour flush dev wan01");
    let source = vehicle.router.run(
        "python3 -c 'from socket import *
s = socket(AF_INET, SOCK_DGRAM); s.bind((\"\", 68)); s.settimeout(20); s.connect((\"10.20.0.3\", 67))
s.send(b\"renewal\"); s.recv(100); print(s.getsockname()[0])'",
    );
    assert_eq!(source.trim(), "10.20.0.77");
}

#[test]
#[ignore = "needs root"]
fn a_connectors_host_sends_no_packet_for_a_vehicle_elsewhere() {
    let mut network = Network::start_small(Table::new());
    let stream = RecordStream::connect(network.device(), &network.backend, BACKEND, 2575);
    let hub = &mut network.hubs[0];
    let expression = "oifname \"eth0\" ip daddr 10.64.0.0/10";
    hub.host.add_counter("leaks", "postrouting", expression);
    for prefix in ["10.64.0.0/10", "10.64.0.0/16", DEVICE] {
        hub.host
            .run(&format!("ip route add {prefix} via 10.20.0.3"));
        stream.wait_for_delivery();
    }
    hub.host
        .run("ip route add default via 10.20.0.3 table 9; ip rule add to 10.64.0.0/10 table 9");
    wait_until("the error", || {
        !hub.host.can_ping(DEVICE) && get_tunnel_status(&hub.connector)["up"] == false
    });
    hub.connector.kill();
    assert!(!hub.host.can_ping(DEVICE));
    assert_eq!(hub.host.read_counter("leaks"), 0);
}

#[test]
#[ignore = "needs root"]
fn a_vehicle_enrols_at_a_server_in_its_routes_that_no_tunnel_reaches() {
    let mut network = Network::new(1, 1, 1, Table::new());
    let script = "trenza cert serve --listen 10.20.0.3:8443";
    let _server = network.internet.spawn_server("server", 8443, script);
    let script =
        "dnsmasq -d -C /dev/null --no-resolv --no-hosts --host-record=server.test,10.20.0.3";
    let _dns = network.internet.spawn_server("dns", 53, script);
    let enrol = |network: &Network| {
        (network.internet)
            .run("trenza cert token --name vehicle-0 --network 10.64.0.16/28 > token");
        (network.vehicles[0].router).run(
            "echo nameserver 10.20.0.3 > resolv.conf; mount --bind resolv.conf /etc/resolv.conf
            trenza enroll --config vehicle-0.toml --url https://server.test:8443 --token-file token --replace",
        );
    };
    // As at boot, the uplinks get their routes only after the block.
    network.vehicles[0].router.run(
        "echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter; ip route flush 0/0
        trenza tunnel block --config vehicle-0.toml; ip route add default via 100.64.0.1",
    );
    enrol(&network);
    network.vehicles[0].start_agent();
    enrol(&network);
    join_overlapping_network(&network);
    network.vehicles[0].router.run("ip link set wwan0 down");
    enrol(&network);
}

#[test]
#[ignore = "needs root"]
fn an_invalid_configuration_still_blocks_its_routes() {
    let network = Network::new(1, 1, 1, toml::toml! { routes = ["0.0.0.0/0", "::/0"] });
    let vehicle = &network.vehicles[0];
    for edit in [
        "1i misspelt_key = 1",
        "1i no value",
        "1i text = \"unfinished",
        "s/^server_name = .*/server_name = 1/",
        "$a [[tunnel.rules]]",
    ] {
        let run_command = |verb: &str| {
            let script = format!(
                "sed '{edit}' vehicle-0.toml > edited.toml; trenza tunnel {verb} --config edited.toml"
            );
            let errors = String::from_utf8(vehicle.router.try_run(&script).stderr).unwrap();
            assert!(errors.contains("the file is invalid"), "{edit}: {errors}");
        };
        run_command("block");
        send_datagrams(&vehicle.device, "pass");
        send_datagrams(&vehicle.router, "pass");
        network.assert_no_leaks();
        assert!(vehicle.router.can_ping(DEVICE), "{edit}");
        run_command("unblock");
        assert!(!vehicle.router.run("ip rule").contains("7470"), "{edit}");
    }
}
