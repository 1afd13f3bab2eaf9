//! What an operator sees of a tunnel.

use serde_json::{Value, json};
use toml::{Table, toml};
use trenza_testbed::{Node, Service};

use super::network::{BACKEND, Host, Network, get_tunnel_count, get_tunnel_status};
use super::traffic::RecordStream;
use crate::operations::{
    assert_delivery, assert_failure, create_cert_command, create_clean_testbed, get_http,
    get_status, run_successfully, wait_until,
};

/// Runs a command as root without any capability.
const DROP_CAPABILITIES: &str = "setpriv --bounding-set=-all --inh-caps=-all";

/// Whether `trenza check` succeeds, and its standard error.
fn run_check(host: &Host, node: &Node) -> (bool, String) {
    let output = host.try_run(&format!(
        "{DROP_CAPABILITIES} trenza check --config {}.toml",
        node.name
    ));
    (
        output.status.success(),
        String::from_utf8(output.stderr).unwrap(),
    )
}

fn get_page(host: &Host, path: &str) -> (u16, String) {
    host.namespace
        .enter(|| get_http(([127, 0, 0, 1], 9464).into(), path))
}

#[test]
fn certificates_are_listed_with_their_networks() {
    let testbed = create_clean_testbed(1, 1, 10);
    let run_cert = |arguments| run_successfully(&mut create_cert_command(&testbed, arguments));
    run_cert("issue --role vehicle --name a --network 10.64.0.16/28 --network fd00:64::/64");
    let overlap = "issue --role vehicle --name b --network 10.64.0.0/24";
    assert_failure(
        &mut create_cert_command(&testbed, overlap),
        "overlaps 10.64.0.16/28 of vehicle \"a\"",
    );
    assert!(
        run_cert("issue --role vehicle --name a --renew").contains("10.64.0.16/28, fd00:64::/64")
    );
    run_cert("revoke --name a");
    run_cert(overlap);

    let entries: Vec<Value> = serde_json::from_str(&run_cert("list --json")).unwrap();
    let summaries = entries.iter().map(|entry| {
        json!([
            entry["name"],
            entry["role"],
            entry["networks"],
            entry["revoked"]
        ])
    });
    let revoked = json!(["a", "vehicle", ["10.64.0.16/28", "fd00:64::/64"], true]);
    let expected = [
        revoked.clone(),
        revoked,
        json!(["ambulance-001", "vehicle", [], false]),
        json!(["b", "vehicle", ["10.64.0.0/24"], false]),
        json!(["gateway.test", "gateway", [], false]),
    ];
    assert_eq!(Vec::from_iter(summaries), expected);
    assert_eq!(run_cert("list").matches("revoked").count(), 2);
}

#[test]
#[ignore = "needs root"]
fn check_names_what_is_missing() {
    let mut network = Network::new(1, 1, 1, Table::new());
    let (vehicle, hub) = (&network.vehicles[0], &network.hubs[0]);
    for (host, node) in [
        (&vehicle.router, &vehicle.agent),
        (&hub.host, &hub.connector),
    ] {
        let (is_valid, errors) = run_check(host, node);
        assert!(
            is_valid && errors.contains("CAP_NET_ADMIN") && errors.lines().count() == 1,
            "{errors}"
        );
        assert_eq!(
            host.run(&format!(
                "trenza check --config {}.toml 2>&1 > /dev/null",
                node.name
            )),
            ""
        );
        host.run("echo 0 > /proc/sys/net/ipv4/ip_forward; echo 0 > /proc/sys/net/ipv6/conf/all/forwarding");
        let (_, errors) = run_check(host, node);
        assert!(
            errors.contains("net.ipv4.ip_forward is 0")
                && errors.contains("net.ipv6.conf.all.forwarding is 0"),
            "{errors}"
        );
    }
    network.run_cert("issue --role vehicle --name vehicle-0 --renew --network 10.64.0.32/28");
    let (_, errors) = run_check(&vehicle.router, &vehicle.agent);
    assert!(
        errors.contains("no IPv6 network") && errors.contains("no address in 10.64.0.32/28"),
        "{errors}"
    );
    network.run_cert("issue --role vehicle --name vehicle-0 --renew --no-networks");
    let (is_valid, errors) = run_check(&vehicle.router, &vehicle.agent);
    assert!(
        !is_valid && errors.contains("pki/vehicle-0.pem") && errors.contains("--network"),
        "{errors}"
    );
    let vehicle = &mut network.vehicles[0];
    vehicle.start_agent();
    assert!(
        get_tunnel_status(&vehicle.agent)["error"]
            .to_string()
            .contains("--network")
    );
}

#[test]
#[ignore = "needs root"]
fn status_metrics_and_the_feeds_age_cover_the_tunnel() {
    let network =
        Network::start_small(toml! { rules = [{ remote_port = 2575, class = "realtime" }] });
    let (vehicle, hub) = (&network.vehicles[0], &network.hubs[0]);
    let feed = RecordStream::connect(&vehicle.device, &network.backend, BACKEND, 2575);
    for (host, node) in [
        (&vehicle.router, &vehicle.agent),
        (&hub.host, &hub.connector),
    ] {
        assert!(
            get_tunnel_count(node, "/sent/bytes") > 1000
                && get_tunnel_count(node, "/received/bytes") > 1000
        );
        assert!(
            run_successfully(&mut node.create_command("status")).contains("Tunnel trenza0: up")
        );
        let (_, metrics) = get_page(host, "/metrics");
        for expected in [
            "trenza_tunnel_up 1",
            "trenza_tunnel_dropped_packets_total{reason=\"malformed\"} 0",
        ] {
            assert!(metrics.contains(expected), "no {expected:?} in {metrics}");
        }
        wait_until("readiness", || get_page(host, "/readyz").0 == 200);
    }
    // The links still work, so only the tunnel's own measurement can show this.
    network.backend.run("ip link set port1 nomaster");
    wait_until("a late feed", || {
        let realtime = &get_status(&vehicle.agent)["realtime"];
        realtime["late"] == true && realtime["age_ms"].as_f64() > Some(1000.0)
    });
    assert_eq!(get_page(&vehicle.router, "/readyz").0, 503);
    wait_until("the fleet view", || {
        get_status(&network.gateways[0])["vehicles"][0]["state"] == "late"
    });
    network.backend.run("ip link set port1 master lan");
    feed.wait_for_delivery();
    wait_until("readiness", || {
        get_page(&vehicle.router, "/readyz").0 == 200
    });
}

#[test]
#[ignore = "needs root"]
fn the_backend_names_a_vehicle_whose_tunnel_carries_nothing() {
    let mut network = Network::new(1, 1, 1, Table::new());
    network.run_cert("issue --role vehicle --name vehicle-0 --renew --network 10.128.0.0/28");
    network.internet.start_node(&mut network.gateways[0]);
    network.vehicles[0].start_agent();
    let get_fleet = || get_status(&network.gateways[0])["vehicles"].to_string();
    wait_until("the fault in the fleet view", || {
        get_fleet().contains("tunnel: no connector answers")
    });
    let hub = &mut network.hubs[0];
    hub.host.start_node(&mut hub.connector);
    let get_warnings = || get_tunnel_status(&network.hubs[0].connector)["warnings"].to_string();
    wait_until("the connector's warning", || {
        get_warnings().contains("10.128.0.0/28")
    });
    wait_until("the fault's end", || !get_fleet().contains("tunnel:"));
    network.run_cert("issue --role vehicle --name vehicle-0 --renew --network 10.64.0.16/28");
    wait_until("the first ping", || network.device().can_ping(BACKEND));
    assert_eq!(get_warnings(), "[]");
}

#[test]
#[ignore = "needs root"]
fn a_tunnel_needs_only_cap_net_admin() {
    let mut network = Network::new(1, 1, 1, Table::new());
    let (vehicle, hub) = (&network.vehicles[0], &network.hubs[0]);
    let commands = [
        (&vehicle.router, "agent", "vehicle-0"),
        (&hub.host, "connector", "connector-0"),
    ];
    let _processes = commands.map(|(host, role, name)| {
        let command = format!("trenza {role} --config {name}.toml");
        let output = host.try_run(&format!("{DROP_CAPABILITIES} {command}"));
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.code() == Some(1) && errors.contains("CAP_NET_ADMIN"),
            "{output:?}"
        );
        host.spawn(
            name,
            &format!("setpriv --bounding-set=-all,+net_admin --inh-caps=-all {command}"),
        )
    });
    network.internet.start_node(&mut network.gateways[0]);
    wait_until("the first ping", || network.device().can_ping(BACKEND));
}

#[test]
#[ignore = "needs root"]
fn forwards_work_beside_a_tunnel_that_cannot_start() {
    let namespace = crate::namespace::Namespace::new();
    namespace.run_script("ip link set lo up");
    namespace.enter(|| {
        let mut testbed = create_clean_testbed(1, 1, 200);
        // No TUN device can have this name.
        let config = toml! { tunnel = { routes = ["10.20.0.0/24"], interface = "lo" } };
        testbed.agents[0].merge_config(config).unwrap();
        testbed.start().unwrap();
        let connection = testbed.connect(0, Service::Monitor).unwrap();
        assert_delivery(&connection.client, &connection.server);
        let status = get_tunnel_status(&testbed.agents[0]);
        assert!(
            status["up"] == false && status["error"].to_string().contains("cannot create"),
            "{status}"
        );
    });
}

/// The files that the package's generator writes for the tunnel, given both roles' `config`.
fn generate_units(config: &str) -> String {
    let directory = tempfile::tempdir().unwrap();
    let script = r#"mount -t tmpfs tmpfs /etc && mkdir /etc/trenza &&
        printf %s "$1" | tee /etc/trenza/agent.toml > /etc/trenza/connector.toml &&
        "$0" . && grep -rH . . | grep -v zz-writable-paths || true"#;
    let generator = concat!(env!("CARGO_MANIFEST_DIR"), "/packaging/trenza-generator");
    let mut command = std::process::Command::new("unshare");
    run_successfully(
        command
            .args(["-Urm", "sh", "-c", script, generator, config])
            .current_dir(&directory),
    )
}

#[test]
fn only_a_unit_with_a_tunnel_gets_cap_net_admin() {
    for config in [
        "",
        "# [tunnel]\n[[forwards]]\nservice = \"tunnel\"",
        "state_directory = \"tunnel\"",
    ] {
        assert_eq!(generate_units(config), "", "{config}");
    }
    for config in [
        "[tunnel]\r\n",
        " [ \"tunnel\" ] # x",
        "tunnel = { routes = [] }",
        "tunnel.routes = []",
    ] {
        let settings = generate_units(config);
        for role in ["agent", "connector"] {
            for setting in [
                "AmbientCapabilities=CAP_NET_ADMIN\n",
                "DeviceAllow=/dev/net/tun rw\n",
            ] {
                let expected = format!("trenza-{role}.service.d/tunnel.conf:{setting}");
                assert!(
                    settings.contains(&expected),
                    "no {expected:?} in {settings}"
                );
            }
        }
        assert!(
            settings.contains("tunnel block --config /etc/trenza/agent.toml"),
            "{settings}"
        );
    }
}
