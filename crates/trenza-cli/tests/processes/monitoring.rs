//! `trenza status`, metrics, health checks and logs.

use std::io::{Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};

use serde_json::Value;
use toml::toml;
use trenza_emulator::Direction;
use trenza_testbed::{Service, WAIT_TIMEOUT};

use crate::operations::*;
use crate::support::{PROGRAM, create_testbed};

#[test]
fn status_metrics_and_readiness_follow_a_loss_of_coverage() {
    let mut testbed = create_testbed(1, 0.0);
    let agent_http = (testbed.ip(), 30000).into();
    let metrics_listen = format!("{agent_http}");
    testbed.agents[0]
        .merge_config(toml! { metrics_listen = metrics_listen })
        .unwrap();
    testbed.start().unwrap();
    let gateway_http = testbed.get_gateway_address(0);
    let assert_metric = |address, line: &str| {
        let (_, text) = get_http(address, "/metrics");
        assert!(
            text.lines().any(|other| other == line),
            "no {line} in {text}"
        );
    };
    let _connection = testbed.connect(0, Service::Monitor).unwrap();
    wait_for_status(&testbed.agents[0], "/links/3/state", "healthy");
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "healthy");
    wait_until("readiness", || get_http(agent_http, "/readyz").0 == 200);
    assert!(
        get_status(&testbed.agents[0])["links"][3]["rtt_ms"]
            .as_f64()
            .unwrap()
            >= 600.0
    );
    assert_metric(agent_http, "trenza_link_healthy{link=\"satellite\"} 1.0");
    assert_metric(
        gateway_http,
        "trenza_service_received_bytes_total{service=\"monitor\"} 8.0",
    );
    for (node, expected) in [
        (&testbed.agents[0], "cellular-a"),
        (&testbed.gateways[0], "ambulance-001"),
    ] {
        assert!(run_successfully(&mut node.create_command("status")).contains(expected));
    }

    testbed.network.set_outage(0, 0, &Direction::BOTH);
    wait_for_status(&testbed.agents[0], "/links/0/state", "failed");
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "degraded");
    (1..4).for_each(|link| testbed.network.set_outage(0, link, &Direction::BOTH));
    wait_for_status(&testbed.agents[0], "/forwards/0/state", "stalled");
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "stalled");
    assert_eq!(get_http(agent_http, "/readyz").0, 503);
    assert_eq!(get_http(agent_http, "/healthz").0, 200);
    assert_metric(gateway_http, "trenza_vehicle_stalls_total 1.0");

    (0..4).for_each(|link| testbed.network.set_outage(0, link, &[]));
    wait_until("readiness", || get_http(agent_http, "/readyz").0 == 200);
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "healthy");
}

#[test]
fn commands_explain_a_missing_or_duplicate_process() {
    let mut testbed = start_clean_testbed(1, 1);
    let agent = &mut testbed.agents[0];
    assert_failure(
        &mut agent.create_command("agent"),
        "in use by another trenza process",
    );
    assert_eq!(get_status(agent)["role"], "agent");
    agent.kill();
    assert_failure(
        &mut agent.create_command("status"),
        "cannot reach a running trenza process",
    );
    assert_failure(
        agent.create_command("send").arg(PROGRAM),
        "cannot reach a running",
    );
}

#[test]
fn a_misspelled_log_level_and_a_full_output_device_are_errors() {
    let testbed = create_clean_testbed(1, 1, 200);
    let agent = &testbed.agents[0];
    let mut command = agent.create_command("agent");
    assert_failure(command.args(["--log", "warning"]), "invalid log filter");
    let full_device = std::fs::File::create("/dev/full").unwrap();
    assert_failure(
        agent.create_command("check").stdout(full_device),
        "No space",
    );
}

#[test]
fn both_processes_notify_the_service_manager_when_they_answer() {
    let testbed = create_clean_testbed(1, 1, 200);
    let path = testbed.directory().join("notify.sock");
    let socket = UnixDatagram::bind(&path).unwrap();
    socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    for (node, role) in [
        (&testbed.gateways[0], "gateway"),
        (&testbed.agents[0], "agent"),
    ] {
        let mut command = node.create_command(role);
        let _process = node
            .spawn_logged(command.env("NOTIFY_SOCKET", &path))
            .unwrap();
        let mut message = [0; 7];
        retry_interrupted(|| socket.recv(&mut message)).unwrap();
        assert_eq!(&message, b"READY=1");
        assert_eq!(get_status(node)["role"], role);
    }
}

#[test]
fn the_service_managers_socket_may_be_abstract() {
    let testbed = create_clean_testbed(1, 1, 200);
    let name = format!("trenza-{}", testbed.ip());
    let socket = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(&name).unwrap()).unwrap();
    socket.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
    let mut command = testbed.gateways[0].create_command("gateway");
    command.env("NOTIFY_SOCKET", format!("@{name}"));
    let _process = testbed.gateways[0].spawn_logged(&mut command).unwrap();
    let mut message = [0; 7];
    retry_interrupted(|| socket.recv(&mut message)).unwrap();
    assert_eq!(&message, b"READY=1");
}

#[test]
fn an_unusable_service_manager_socket_stops_nothing() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let mut command = testbed.gateways[0].create_command("gateway");
    command.env("NOTIFY_SOCKET", testbed.directory().join("absent"));
    let _process = testbed.gateways[0].spawn_logged(&mut command).unwrap();
    wait_until("a warning", || {
        testbed.gateways[0].read_log().contains("NOTIFY_SOCKET")
    });
    testbed.agents[0].start().unwrap();
    testbed.connect(0, Service::Monitor).unwrap();
}

#[test]
fn a_reload_names_the_changed_keys_that_need_a_restart() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.add_connectors(1).unwrap();
    testbed.start().unwrap();
    for node in [
        &mut testbed.agents[0],
        &mut testbed.gateways[0],
        &mut testbed.connectors[0],
    ] {
        node.merge_config(toml! { qlog_directory = "qlog" })
            .unwrap();
        node.send_signal(rustix::process::Signal::HUP).unwrap();
        wait_until("a warning", || {
            node.read_log()
                .contains(r#"restart keys={"qlog_directory"}"#)
        });
    }
}

#[test]
fn forwards_that_differ_only_in_protocol_have_different_series() {
    let testbed = start_direct_testbed(|testbed| {
        let config = toml! {
            metrics_listen = (format!("{}:30000", testbed.ip()))

            [[forwards]]
            service = "monitor"
            udp_listen = (testbed.get_forward_address(0, Service::Monitor).to_string())
        };
        testbed.agents[0].merge_config(config).unwrap();
    });
    let (_, text) = get_http((testbed.ip(), 30000).into(), "/metrics");
    let mut names = std::collections::HashSet::new();
    for line in text.lines().filter(|line| !line.starts_with('#')) {
        assert!(names.insert(line.rsplit_once(' ').unwrap().0), "{line}");
    }
    assert!(text.contains("protocol=\"udp\""));
}

#[test]
fn only_the_journal_gets_a_priority_before_each_event() {
    let testbed = create_clean_testbed(1, 1, 200);
    let gateway = &testbed.gateways[0];
    for is_journal in [true, false] {
        let log = std::fs::File::create(gateway.config_path().with_extension("log")).unwrap();
        let stat = rustix::fs::fstat(log).unwrap();
        let stream = format!("{}:{}", stat.st_dev, stat.st_ino + u64::from(!is_journal));
        let mut command = gateway.create_command("gateway");
        let _process = gateway
            .spawn_logged(command.env("JOURNAL_STREAM", stream))
            .unwrap();
        wait_until("an event", || {
            gateway.read_log().contains("gateway started")
        });
        assert_eq!(gateway.read_log().contains("<6>"), is_journal);
    }
}

#[test]
fn json_logs_have_one_object_a_line_and_no_payload() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let gateway = &mut testbed.gateways[0];
    let mut command = gateway.create_command("gateway");
    command.args(["--log-format", "json", "--log", "trace"]);
    gateway.process = Some(gateway.spawn_logged(&mut command).unwrap());
    testbed.agents[0].start().unwrap();
    let mut connection = testbed.connect(0, Service::Monitor).unwrap();
    connection.client.write_all(b"PATIENT").unwrap();
    connection.server.read_exact(&mut [0; 7]).unwrap();
    wait_for_status(&testbed.gateways[0], "/vehicles/0/name", "ambulance-001");

    testbed.gateways[0].kill();
    let log = testbed.gateways[0].read_log();
    let mut events = log
        .lines()
        .map(|line| serde_json::from_str::<Value>(line).unwrap());
    assert!(events.any(|event| event["vehicle"] == "ambulance-001"));
    assert!(!log.contains("PATIENT") && !log.contains("80, 65, 84, 73"));
}

#[test]
fn a_link_stays_failed_after_a_move_to_a_gateway_that_it_never_reached() {
    let mut testbed = create_testbed(2, 0.0);
    testbed.gateways[0].start().unwrap();
    testbed.agents[0].start().unwrap();
    wait_for_status(&testbed.agents[0], "/links/0/state", "healthy");
    testbed.network.set_outage(0, 0, &Direction::BOTH);
    wait_for_status(&testbed.agents[0], "/links/0/state", "failed");
    let first_remote = get_status(&testbed.agents[0])["links"][0]["remote"].take();
    testbed.gateways[1].start().unwrap();
    testbed.gateways[0].kill();
    let mut link = Value::Null;
    wait_until("a path to the second gateway", || {
        link = get_status(&testbed.agents[0])["links"][0].take();
        link["remote"].is_string() && link["remote"] != first_remote
    });
    assert_eq!(link["state"], "failed");
    testbed.network.set_outage(0, 0, &[]);
    wait_for_status(&testbed.agents[0], "/links/0/state", "healthy");
}
