//! The vehicle's routing, with the running programs.

use toml::{Table, toml};

use super::network::{BACKEND, BACKEND_IPV6, Network, get_tunnel_count, get_tunnel_status};
use super::traffic::RecordStream;
use crate::operations::wait_until;

#[test]
#[ignore = "needs root"]
fn traffic_is_refused_whenever_the_tunnel_is_down() {
    let mut network = Network::new(1, 1, 1, Table::new());
    let assert_refusal = |network: &Network| {
        let vehicle = &network.vehicles[0];
        for (host, address) in [&vehicle.device, &vehicle.router]
            .into_iter()
            .flat_map(|host| [(host, BACKEND), (host, BACKEND_IPV6)])
        {
            // A connection that is merely ignored gives the status 124.
            let output = host.try_run(&format!(
                "timeout 20 bash -c 'echo > /dev/tcp/{address}/2575'"
            ));
            let error = String::from_utf8_lossy(&output.stderr);
            assert!(
                error.contains("unreachable") || error.contains("No route"),
                "{address}: {output:?}"
            );
        }
        network.assert_no_leaks();
    };
    network.vehicles[0]
        .router
        .run("trenza tunnel block --config vehicle-0.toml");
    assert_refusal(&network);
    network.vehicles[0].start_agent();
    assert_refusal(&network);
    network.start();
    network.vehicles[0].agent.kill();
    assert_refusal(&network);

    let vehicle = &network.vehicles[0];
    vehicle
        .router
        .run("trenza tunnel unblock --config vehicle-0.toml");
    assert!(!vehicle.device.can_ping(BACKEND));
    assert!(vehicle.router.read_counter("leaks") > 0);
}

/// The gateway and the name server lie in the tunnelled prefix.
#[test]
#[ignore = "needs root"]
fn a_default_route_through_the_tunnel_works_under_strict_rp_filter() {
    check_routes_under_strict_rp_filter(toml! { routes = ["0.0.0.0/0", "::/0"] });
}

/// The main table hides the default route for these prefixes.
#[test]
#[ignore = "needs root"]
fn a_gateway_in_a_tunnelled_prefix_works_under_strict_rp_filter() {
    check_routes_under_strict_rp_filter(
        toml! { routes = ["0.0.0.0/1", "192.0.2.0/24", "fd00::/8"] },
    );
}

fn check_routes_under_strict_rp_filter(tunnel: Table) {
    for links in [
        toml! { links = [{ name = "a", interface = "wwan0" }, { name = "b", interface = "wwan1" }] },
        toml! { links = [{ name = "a", address = "100.64.0.2" }, { name = "b", address = "100.64.1.2" }] },
    ] {
        let mut network = Network::new(1, 1, 1, tunnel.clone());
        network.start_backend();
        let options = "-d -C /dev/null --no-resolv --no-hosts --host-record=gateway.test,192.0.2.1";
        let _dns = network
            .internet
            .spawn_server("dns", 53, &format!("dnsmasq {options}"));
        let vehicle = &mut network.vehicles[0];
        vehicle.agent.remove_config_key("links").unwrap();
        vehicle.agent.merge_config(links).unwrap();
        vehicle
            .agent
            .merge_config(toml! { gateways = ["gateway.test:4433"] })
            .unwrap();
        let _agent = vehicle.router.spawn(
            "vehicle-0",
            "echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter
            echo nameserver 192.0.2.1 > resolv.conf; mount --bind resolv.conf /etc/resolv.conf
            trenza agent --config vehicle-0.toml",
        );
        wait_until("the start", || {
            vehicle.agent.read_log().contains("agent started")
        });
        let initial_leak_count = vehicle.router.read_counter("leaks");
        wait_until("the first ping", || vehicle.device.can_ping(BACKEND));
        wait_until("both links", || {
            let status = crate::operations::get_status(&vehicle.agent);
            (0..2).all(|index| status["links"][index]["state"] == "healthy")
        });
        RecordStream::connect(&vehicle.device, &network.backend, BACKEND_IPV6, 2575);
        RecordStream::connect(&vehicle.router, &network.backend, BACKEND, 2575);
        assert!(vehicle.device.can_ping("10.64.0.17"));
        // An uplink's network is no exception to `routes`.
        assert!(!vehicle.router.can_ping("100.64.1.1"));
        assert!(
            get_tunnel_status(&vehicle.agent)["warnings"]
                .to_string()
                .contains("10.64.0.16/28")
        );
        assert_eq!(vehicle.router.read_counter("leaks"), initial_leak_count);
    }
}

#[test]
#[ignore = "needs root"]
fn a_connection_survives_a_flush_of_the_rules_and_routes() {
    check_flushes(Table::new());
}

#[test]
#[ignore = "needs root"]
fn a_flush_leaks_nothing_if_the_default_route_is_tunnelled() {
    check_flushes(toml! { routes = ["0.0.0.0/0", "::/0"] });
}

fn check_flushes(tunnel: Table) {
    let network = Network::start_small(tunnel);
    let _floods = [BACKEND, BACKEND_IPV6].map(|address| {
        let script = format!("ping -q -i 0.002 -w 120 {address}");
        network.device().spawn("flood", &script)
    });
    let (vehicle, hub) = (&network.vehicles[0], &network.hubs[0]);
    let stream = RecordStream::connect(&vehicle.device, &network.backend, BACKEND, 2575);
    for (host, node, script) in [
        (
            &vehicle.router,
            &vehicle.agent,
            "ip rule flush; ip rule add priority 32766 table main",
        ),
        (
            &vehicle.router,
            &vehicle.agent,
            "ip -6 rule flush; ip -6 rule add priority 32766 table main",
        ),
        (&vehicle.router, &vehicle.agent, "ip route flush table 7470"),
        (&vehicle.router, &vehicle.agent, "ip link set trenza0 down"),
        (
            &vehicle.router,
            &vehicle.agent,
            "nft flush table inet trenza-filter-trenza0",
        ),
        (&hub.host, &hub.connector, "ip route flush dev trenza0"),
        (&hub.host, &hub.connector, "nft flush ruleset"),
    ] {
        let count = get_tunnel_count(node, "/restore_count");
        host.run(script);
        wait_until(script, || get_tunnel_count(node, "/restore_count") > count);
        stream.wait_for_delivery();
    }
    network.assert_no_leaks();
}

#[test]
#[ignore = "needs root"]
fn an_agent_whose_name_server_is_behind_the_tunnel_restarts_with_the_last_addresses() {
    let mut network = Network::new(1, 1, 1, Table::new());
    network.start_backend();
    let script =
        "dnsmasq -d -C /dev/null --no-resolv --no-hosts --host-record=gateway.test,192.0.2.1";
    let _outer_dns = network.internet.spawn_server("outer-dns", 53, script);
    let _inner_dns = network.backend.spawn_server("inner-dns", 53, script);
    let vehicle = &mut network.vehicles[0];
    vehicle
        .agent
        .merge_config(toml! { gateways = ["gateway.test:4433"] })
        .unwrap();
    // The first start needs a name server outside the tunnel, wherever resolv.conf lists it.
    for servers in [&format!("{BACKEND} 192.0.2.1"), BACKEND] {
        let script = format!(
            "printf 'nameserver %s\\n' {servers} > resolv.conf; mount --bind resolv.conf /etc/resolv.conf
            until trenza agent --config vehicle-0.toml; do sleep 0.1; done"
        );
        let agent = vehicle.router.spawn("vehicle-0", &script);
        wait_until("the first ping", || vehicle.device.can_ping(BACKEND));
        wait_until("the saved addresses", || {
            vehicle
                .agent
                .state_directory()
                .join("gateway-addresses")
                .exists()
        });
        drop(agent);
        wait_until("the agent's end", || {
            !vehicle
                .router
                .try_run("ip link show trenza0")
                .status
                .success()
        });
    }
}

#[test]
#[ignore = "needs root"]
fn a_deleted_device_is_created_again() {
    let network = Network::start_small(Table::new());
    let (vehicle, hub) = (&network.vehicles[0], &network.hubs[0]);
    let stream = RecordStream::connect(&vehicle.device, &network.backend, BACKEND, 2575);
    for (host, node) in [
        (&vehicle.router, &vehicle.agent),
        (&hub.host, &hub.connector),
    ] {
        for script in [
            "ip link delete trenza0",
            "ip link set trenza0 name renamed0 || ip link set trenza0 down name renamed0",
        ] {
            let count = get_tunnel_count(node, "/restore_count");
            host.run(script);
            wait_until(script, || {
                get_tunnel_count(node, "/restore_count") > count
                    && get_tunnel_status(node)["up"] == true
            });
            stream.wait_for_delivery();
            wait_until("the end of the renamed device", || {
                !host.run("ip link").contains("renamed0")
            });
        }
    }
    network.assert_no_leaks();
}

#[test]
#[ignore = "needs root"]
fn a_learnt_path_mtu_is_no_route_of_the_tunnel() {
    let network = Network::start_small(Table::new());
    let vehicle = &network.vehicles[0];
    network.hubs[0].host.run("ip link set eth0 mtu 1280");
    wait_until("the path MTU", || {
        vehicle.router.can_ping(&format!("-s 1400 {BACKEND_IPV6}"));
        (vehicle.router.run(&format!("ip route get {BACKEND_IPV6}"))).contains("mtu 1280")
    });
    // The restoration needs a complete inspection.
    vehicle.router.run("ip route flush table 7470");
    wait_until("the restoration", || {
        let status = get_tunnel_status(&vehicle.agent);
        status["restore_count"] != 0 && status["up"] == true
    });
}
