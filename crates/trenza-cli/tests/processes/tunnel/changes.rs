//! Changes that a running tunnel follows.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};

use rustix::process::Signal;
use toml::{Table, toml};
use trenza_testbed::WAIT_TIMEOUT;

use super::network::{BACKEND, DEVICE, Network};
use super::traffic::RecordStream;
use crate::certificate_time::FAKETIME_LIBRARY;
use crate::operations::{get_status, wait_for_status, wait_until};

#[test]
#[ignore = "needs root"]
fn a_renewal_gives_the_running_tunnel_other_networks() {
    let mut network = Network::new(1, 1, 1, Table::new());
    // With its backdating, this certificate is past two thirds of its validity.
    network.internet.run(&format!(
        "LD_PRELOAD='{FAKETIME_LIBRARY}' FAKETIME=-20h \\
            trenza cert issue --role vehicle --name due --validity-days 1 --network 10.64.9.1
        for suffix in pem key; do cp pki/due.$suffix pki/vehicle-0.$suffix; done
        trenza cert renewal --name due --network 10.64.9.2"
    ));
    let config = toml! { certificate_server = "127.0.0.1:30443" };
    network.gateways[0].merge_config(config).unwrap();
    network.start_backend();
    network.vehicles[0].start_agent();
    let router = &network.vehicles[0].router;
    let can_ping_from = |source: &str| router.can_ping(&format!("-I {source} {BACKEND}"));
    wait_until("the first address", || can_ping_from("10.64.9.1"));

    let script = "trenza cert serve --listen 127.0.0.1:30443";
    let _server = network.internet.spawn_server("server", 30443, script);
    wait_until("the renewed address", || can_ping_from("10.64.9.2"));
    assert!(!router.run("ip address").contains("10.64.9.1"));
    // The connector no longer accepts the first address either.
    router.run("ip address add 10.64.9.1/32 dev lo");
    assert!(!can_ping_from("10.64.9.1"));
    network.assert_no_leaks();
}

#[test]
#[ignore = "needs root"]
fn sighup_replaces_the_rules_the_inbound_list_and_the_routes() {
    let mut network = Network::start_small(Table::new());
    let set_key = |network: &mut Network, key: &str, table: Table| {
        let vehicle = &mut network.vehicles[0];
        let count = get_status(&vehicle.agent)["reload"]["count"]
            .as_u64()
            .unwrap();
        let path = vehicle.agent.config_path();
        let mut config: Table = std::fs::read_to_string(path).unwrap().parse().unwrap();
        (config["tunnel"].as_table_mut().unwrap()).insert(key.into(), table["value"].clone());
        std::fs::write(path, config.to_string()).unwrap();
        vehicle.agent.send_signal(Signal::HUP).unwrap();
        wait_for_status(&vehicle.agent, "/reload/count", count + 1);
        assert!(get_status(&vehicle.agent)["reload"]["error"].is_null());
    };

    // Only a `realtime` flow is a feed.
    let has_feed = |network: &Network| {
        network.device().can_ping(BACKEND)
            && get_status(&network.gateways[0])["vehicles"][0]["report"]["feed"]["age_ms"].is_u64()
    };
    assert!(!has_feed(&network));
    let rules = toml! { value = [{ protocol = "icmp", class = "realtime" }] };
    set_key(&mut network, "rules", rules);
    wait_until("a feed", || has_feed(&network));

    let can_reach_device = |network: &Network| network.backend.can_ping(DEVICE);
    assert!(!can_reach_device(&network));
    set_key(
        &mut network,
        "inbound",
        toml! { value = [{ protocol = "icmp" }] },
    );
    wait_until("an inbound ping", || can_reach_device(&network));
    set_key(&mut network, "inbound", toml! { value = [] });
    assert!(!can_reach_device(&network));
    assert!(network.device().can_ping(BACKEND));
    network.assert_no_leaks();

    let has_route = |network: &Network| {
        let routes = network.vehicles[0].router.run("ip route show table all");
        routes.contains("10.21.0.0/24")
    };
    assert!(!has_route(&network));
    let routes = toml! { value = ["10.20.0.0/24", "10.21.0.0/24"] };
    set_key(&mut network, "routes", routes);
    wait_until("the added route", || has_route(&network));
    assert!(network.device().can_ping(BACKEND));
}

#[test]
#[ignore = "needs root"]
fn a_restart_with_another_inbound_list_ends_only_the_withdrawn_connection() {
    let inbound = toml! { inbound = [{ local_port = 50022 }, { local_port = 50023 }] };
    let mut network = Network::start_small(inbound);
    let [withdrawn, listed] = [50022, 50023]
        .map(|port| RecordStream::connect(&network.backend, network.device(), DEVICE, port));
    // Only the backend sends on this one, so the new agent has to ask the device about it.
    let listener = (network.backend.namespace).enter(|| TcpListener::bind((BACKEND, 443)).unwrap());
    let mut client =
        (network.device().namespace).enter(|| TcpStream::connect((BACKEND, 443)).unwrap());
    let mut server = listener.accept().unwrap().0;
    let vehicle = &mut network.vehicles[0];
    let path = vehicle
        .agent
        .state_directory()
        .join("tunnel-listeners.json");
    wait_until("the saved listeners", || {
        std::fs::read_to_string(&path).is_ok_and(|text| text.contains("50023"))
    });
    vehicle.agent.kill();
    vehicle.agent.remove_config_key("tunnel").unwrap();
    vehicle
        .configure_tunnel(toml! { routes = ["10.20.0.0/24"] inbound = [{ local_port = 50023 }] });
    vehicle.start_agent();
    withdrawn.wait_for_failure();
    listed.wait_for_delivery();
    server.write_all(b"response").unwrap();
    client.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    client.read_exact(&mut [0; 8]).unwrap();
}

#[test]
#[ignore = "needs root"]
fn idle_connections_survive_a_restart_behind_connection_tracking() {
    let mut network = Network::start_small(Table::new());
    network
        .device()
        .add_rule("firewall", "input", "ct state invalid drop");
    let listener = (network.backend.namespace).enter(|| TcpListener::bind((BACKEND, 443)).unwrap());
    // Each has other sequence numbers.
    let connections = [(); 20].map(|()| {
        let client =
            (network.device().namespace).enter(|| TcpStream::connect((BACKEND, 443)).unwrap());
        (client, listener.accept().unwrap().0)
    });
    network.vehicles[0].agent.kill();
    network.vehicles[0].start_agent();
    wait_until("the first ping", || network.device().can_ping(BACKEND));
    for (mut client, mut server) in connections {
        server.write_all(b"order").unwrap();
        client.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
        client.read_exact(&mut [0; 5]).unwrap();
    }
}
