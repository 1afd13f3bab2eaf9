//! `trenza-lab hosts`, with loopback addresses as the hosts and the test as the operator.

mod support;

use std::net::UdpSocket;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, SystemTime};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;

use self::support::is_check_passing;

const SCENARIO: &str = include_str!("hosts.toml");

fn build_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_trenza-lab"));
    command
        .arg("hosts")
        .args(arguments.split(' '))
        .args(["--directory", "run"]);
    command.current_dir(directory).stdout(Stdio::piped());
    command
}

fn run_command(directory: &Path, arguments: &str) -> Output {
    build_command(directory, arguments).output().unwrap()
}

fn prepare_run(directory: &Path, scenario: &str, nodes: &str) -> Output {
    std::fs::write(directory.join("scenario.toml"), scenario).unwrap();
    let arguments =
        format!("prepare scenario.toml --nodes {nodes} --share-count 2 --start-delay-s 3");
    run_command(directory, &arguments)
}

fn read_output(process: Child) -> String {
    let output = process.wait_with_output().unwrap();
    assert!(output.status.success());
    String::from_utf8(output.stdout).unwrap()
}

fn parse_start_s(output: Output) -> u64 {
    let text = String::from_utf8(output.stdout).unwrap();
    text.trim().parse().unwrap()
}

fn sleep_until_unix_time(time_s: u64) {
    let time = SystemTime::UNIX_EPOCH + Duration::from_secs(time_s);
    std::thread::sleep(time.duration_since(SystemTime::now()).unwrap_or_default());
}

/// The process ID of the gateway or connector whose records are in `run/name`.
fn read_program_id(directory: &Path, name: &str) -> Pid {
    let text = std::fs::read_to_string(directory.join("run").join(name).join("pid")).unwrap();
    Pid::from_raw(text.parse().unwrap())
}

fn assert_error(output: &Output, expected: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && message.contains(expected),
        "{message}"
    );
}

#[test]
fn promises_hold_while_nodes_are_added_killed_and_drained() {
    let drain_log = operate_nodes(false);
    assert!(
        drain_log.contains("draining") && !drain_log.contains("draining with 0 "),
        "{drain_log}"
    );
}

#[test]
fn promises_hold_while_gateways_are_added_killed_and_drained() {
    let drain_log = operate_nodes(true);
    assert!(drain_log.contains("drained from"), "{drain_log}");
}

/// Causes the faults of the scenario, checks the report, and returns the drained node's output.
fn operate_nodes(uses_programs: bool) -> String {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    // While this socket is open, no other process is given the port for a wildcard address.
    let reservation = UdpSocket::bind("127.0.0.1:0").unwrap();
    let port = reservation.local_addr().unwrap().port();
    let mut nodes = [2, 3, 4]
        .map(|host| format!("127.0.0.{host}:{port}"))
        .join(",");
    if uses_programs {
        nodes += &format!(" --programs --connectors 127.0.0.5:{port}");
    }
    let start_s = parse_start_s(prepare_run(directory, SCENARIO, &nodes));
    let sleep_until = |time_s| sleep_until_unix_time(start_s + time_s);
    let spawn_process = |arguments: String| build_command(directory, &arguments).spawn().unwrap();
    let start_node = |index| {
        spawn_process(format!(
            "node --index {index} --workers 2 --drain-timeout-s 3"
        ))
    };
    let connector = uses_programs.then(|| spawn_process("connector --index 0".to_owned()));
    let [mut killed, drained] = [0, 1].map(start_node);
    let shares = [0, 1].map(|index| {
        spawn_process(format!(
            "fleet --index {index} --threads {} --source-ip 127.0.0.1",
            index + 1
        ))
    });
    sleep_until(3);
    let added = start_node(2);
    // A second later than scheduled.
    sleep_until(5);
    let process_id = match uses_programs {
        true => read_program_id(directory, "node-0"),
        false => Pid::from_raw(killed.id() as i32),
    };
    kill(process_id, Signal::SIGKILL).unwrap();
    killed.wait().unwrap();
    sleep_until(9);
    let restarted = start_node(0);
    sleep_until(11);
    kill(Pid::from_raw(drained.id() as i32), Signal::SIGTERM).unwrap();
    let drain_log = read_output(drained);
    let upgraded = start_node(1);
    let backends = [added, restarted, upgraded].into_iter().chain(connector);
    for process in shares.into_iter().chain(backends) {
        read_output(process);
    }

    let output = run_command(directory, "check --report report.json");
    let text = String::from_utf8_lossy(&output.stdout);
    let report: Value =
        serde_json::from_slice(&std::fs::read(directory.join("report.json")).unwrap()).unwrap();
    assert!(
        text.contains("Node 0, outage at 4 s: silent from"),
        "{text}"
    );
    for check in report["checks"].as_array().unwrap() {
        assert!(is_check_passing(&report, check), "{text}");
    }
    assert_eq!(report["valid"], output.status.success());
    assert!(report["redundant_payload_percent"].as_f64() > Some(0.0));

    // The reads of a node whose records are empty have receipts and no evidence.
    std::fs::remove_dir_all(directory.join("run/node-1")).unwrap();
    assert_error(&run_command(directory, "check"), "run/node-1");
    std::fs::create_dir(directory.join("run/node-1")).unwrap();
    let output = run_command(directory, "check");
    assert!(String::from_utf8_lossy(&output.stdout).contains("FAIL promise false_saved_bytes"));
    assert!(!output.status.success());
    drain_log
}

#[test]
fn operator_causes_the_crash_of_a_real_site() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let reservation = UdpSocket::bind("127.0.0.1:0").unwrap();
    let port = reservation.local_addr().unwrap().port();
    let format_addresses = |hosts: [u8; 2]| hosts.map(|host| format!("127.0.0.{host}:{port}"));
    let nodes = format_addresses([2, 3]).join(",");
    let connectors = format_addresses([4, 5]).join(",");
    let topology = format!("{nodes} --programs --real-sites --connectors {connectors}");
    let start_s = parse_start_s(prepare_run(directory, &build_site_scenario(), &topology));
    let spawn_process = |arguments: String| build_command(directory, &arguments).spawn().unwrap();
    let [east, west] = [0, 1].map(|index| {
        ["node --workers 1", "connector"]
            .map(|step| spawn_process(format!("{step} --index {index}")))
    });
    let shares = [0, 1].map(|index| {
        spawn_process(format!(
            "fleet --index {index} --threads 1 --source-ip 127.0.0.1"
        ))
    });
    // Two seconds later than scheduled, so the connections outlive the scheduled crash.
    sleep_until_unix_time(start_s + 12);
    for (mut process, name) in east.into_iter().zip(["node-0", "connector-0"]) {
        kill(read_program_id(directory, name), Signal::SIGKILL).unwrap();
        process.wait().unwrap();
    }
    for process in shares.into_iter().chain(west) {
        read_output(process);
    }

    let output = run_command(directory, "check --report report.json");
    let text = String::from_utf8_lossy(&output.stdout);
    let silence_s: f64 = (text.split_once("Connector 0, outage at 10 s: silent from "))
        .and_then(|(_, rest)| rest.split(' ').next()?.parse().ok())
        .unwrap_or_else(|| panic!("{text}"));
    assert!(silence_s > 10.5, "{text}");
    for metric in ["unreported_crash_count", "unexpected_close_count"] {
        assert!(text.contains(&format!("pass promise {metric}")), "{text}");
    }
    let gateway_directory = directory.join("run/programs/node-1");
    let config = std::fs::read_to_string(gateway_directory.join("gateway.test.toml")).unwrap();
    assert!(config.contains(&format!("127.0.0.4:{port}")), "{config}");
}

/// `site_faults.toml` with one gateway in each site, and no fault but a lasting crash of the first site.
fn build_site_scenario() -> String {
    let text = include_str!("../../../scenarios/programs/site_faults.toml");
    let mut scenario: toml::Table = text.parse().unwrap();
    scenario.extend(toml::toml! {
        duration_s = 22
        faults = [{ at_s = 10, kind = "site_crash", site = "east" }]
    });
    scenario.to_string()
}

#[test]
fn invalid_arguments_are_errors_that_name_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let nodes = "127.0.0.2:4433,127.0.0.3:4433,127.0.0.4:4433";
    assert_error(
        &prepare_run(directory, SCENARIO, "127.0.0.2:4433"),
        "node_index",
    );
    assert_error(
        &prepare_run(directory, SCENARIO, &nodes.replace(".3:", ".2:")),
        "twice",
    );
    assert_error(
        &prepare_run(directory, include_str!("every_fault.toml"), nodes),
        "shared cell",
    );
    assert!(prepare_run(directory, SCENARIO, nodes).status.success());
    assert_error(
        &prepare_run(directory, SCENARIO, nodes),
        "cannot create run",
    );
    assert_error(&run_command(directory, "node --index 3"), "less than 3");
    assert_error(&run_command(directory, "fleet --index 2"), "less than 2");
    assert_error(&run_command(directory, "check"), "share-0.record");
}
