//! `trenza-lab run`, as a user runs it.

mod support;

use std::process::{Command, Output};

use serde_json::{Value, json};

use self::support::is_check_passing;

const EVERY_FAULT: &str = include_str!("every_fault.toml");
const SITE_FAULTS: &str = include_str!("../../../scenarios/programs/site_faults.toml");
const PROGRAM_ARGUMENTS: [&str; 5] = ["--programs", "--workers", "2", "--threads", "2"];

fn run_scenario(text: &str, arguments: &[&str]) -> (Output, Value) {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("scenario.toml"), text).unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_trenza-lab"))
        .args(["run", "scenario.toml", "--report", "report.json"])
        .args(arguments)
        .current_dir(&directory)
        .output()
        .unwrap();
    println!(
        "{}{}",
        String::from_utf8_lossy(&output.stdout),
        String::from_utf8_lossy(&output.stderr)
    );
    let report = std::fs::read(directory.path().join("report.json")).unwrap_or_default();
    (output, serde_json::from_slice(&report).unwrap_or_default())
}

#[test]
fn simulation_repeats_from_its_seed_and_a_missed_goal_does_not_fail_it() {
    let (output, report) = run_scenario(EVERY_FAULT, &["--simulate"]);
    assert!(output.status.success());
    assert_eq!(
        report["checks"].as_array().unwrap().last().unwrap()["passed"],
        false
    );
    assert_eq!(report, run_scenario(EVERY_FAULT, &["--simulate"]).1);
    assert_ne!(
        report["metrics"],
        run_scenario(EVERY_FAULT, &["--simulate", "--seed", "12"]).1["metrics"]
    );
}

#[test]
fn failed_promise_fails_the_run_and_the_report_states_the_scale() {
    let text = EVERY_FAULT.replace("\"goal\"", "\"promise\"");
    let (output, report) = run_scenario(&text, &["--simulate", "--scale", "0.5"]);
    assert_eq!(output.status.code(), Some(1));
    assert_eq!(
        (&report["scale"], &report["vehicle_count"]),
        (&0.5.into(), &2.into())
    );
    assert_eq!(report["valid"], true);
}

#[test]
fn invalid_scenario_is_an_error_that_names_the_file_and_the_key() {
    let (output, report) = run_scenario(&EVERY_FAULT.replace("drain_s", "drain_ms"), &[]);
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && report.is_null());
    assert!(message.contains("scenario.toml") && message.contains("drain_ms"));
}

#[test]
fn real_processes_keep_the_promises_through_every_fault() {
    check_real_run(run_scenario(
        EVERY_FAULT,
        &["--workers", "2", "--threads", "2"],
    ));
}

#[test]
fn shipped_programs_keep_the_promises_through_every_fault() {
    // Without a paused reader, the uploads go to the gateways' store.
    let text = EVERY_FAULT.replace("classes = [\"upload\"]", "classes = [\"status\"]");
    let (output, report) = run_scenario(&text, &PROGRAM_ARGUMENTS);
    assert_eq!(report["programs"][0]["name"], "gateways");
    check_real_run((output, report));
}

#[test]
fn connector_keeps_feeds_open_through_every_gateway_fault() {
    let text = include_str!("gateway_faults.toml");
    check_real_run(run_scenario(text, &PROGRAM_ARGUMENTS));
    let (output, _) = run_scenario(text, &[]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("node_upgrade needs --programs"));
}

#[test]
fn feeds_survive_a_sites_crash_and_a_partition_between_sites() {
    check_real_run(run_scenario(SITE_FAULTS, &PROGRAM_ARGUMENTS));
    let (output, _) = run_scenario(&SITE_FAULTS.replace("= \"west\"", "= \"north\""), &[]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("site is \"north\""));
}

#[test]
#[ignore = "needs root"]
fn tunnel_keeps_connections_open_through_every_gateway_fault() {
    check_tunnel_run(include_str!("gateway_faults.toml"));
}

#[test]
#[ignore = "needs root"]
fn tunnel_keeps_the_bound_through_site_faults() {
    check_tunnel_run(SITE_FAULTS);
}

fn check_tunnel_run(text: &str) {
    let tunnel_arguments = ["--tunnel-classes", "monitor,command"];
    let arguments = [&PROGRAM_ARGUMENTS[..], &tunnel_arguments].concat();
    check_real_run(run_scenario(text, &arguments));
}

#[test]
#[ignore = "needs root"]
fn tun_devices_carry_every_fault() {
    let (output, report) =
        run_scenario(EVERY_FAULT, &["--workers", "2", "--threads", "2", "--tun"]);
    check_real_run((output, report));
}

#[test]
fn late_generator_excuses_only_a_stall_that_its_lag_explains() {
    for (is_valid, ratio, expected) in [(true, 1.1, false), (false, 1.1, true), (false, 1.2, false)]
    {
        let check = json!({ "metric": "recovery_bound_ratio", "value": ratio });
        let report =
            json!({ "valid": is_valid, "generator": { "lag_max_ms": 20.0 }, "checks": [check] });
        assert_eq!(is_check_passing(&report, &check), expected, "{report}");
    }
}

fn check_real_run((output, report): (Output, Value)) {
    for check in report["checks"].as_array().unwrap() {
        let is_promise = check["level"] == "promise";
        assert_eq!(is_check_passing(&report, check), is_promise, "{check}");
    }

    assert_eq!(report["valid"], output.status.success());
    assert_eq!(report["generator"]["dropped_packets"], 0);
    for figure in [
        "user_cpu_cores",
        "peak_memory_bytes",
        "received_packets_per_s",
    ] {
        assert!(
            report["backend"][figure].as_f64().unwrap() > 0.0,
            "{figure}"
        );
    }
}
