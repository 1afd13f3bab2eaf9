//! `compare` and `bench` as a user runs them, at a small size.

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

fn run_lab(directory: &Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_trenza-lab"));
    command
        .current_dir(directory)
        .args(arguments.split(' '))
        .output()
        .unwrap()
}

fn read_report(directory: &Path, arguments: &str, report: &str) -> Value {
    let output = run_lab(directory, arguments);
    assert!(output.status.success(), "{output:?}");
    serde_json::from_slice(&std::fs::read(directory.join(report)).unwrap()).unwrap()
}

#[test]
fn compare_reports_and_plots_a_failover() {
    let directory = tempfile::tempdir().unwrap();
    let arguments =
        "compare --cases F1 --stacks trenza --runs 1 --max-duration-s 4 --output-directory .";
    let report = read_report(directory.path(), arguments, "compare.json");
    let run = &report["cases"][0]["rows"][0]["runs"][0];
    assert_eq!(run["sample_ages_ms"].as_array().unwrap().len(), 200);
    // From the remaining link's one-way delay to the promised 1 s + 3 RTT.
    let worst_age_ms = run["values"][0].as_f64().unwrap();
    assert!((30.0..1180.0).contains(&worst_age_ms), "{worst_age_ms}");
    for name in ["F1-age.svg", "F1-distribution.svg"] {
        let plot = std::fs::read_to_string(directory.path().join(name)).unwrap();
        assert!(plot.contains("trenza (defaults)"), "{name}");
    }
}

#[test]
fn bench_counts_verified_records() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "bench --cases S2,S4 --stacks trenza --runs 1 --duration-s 1 --max-connections 4 --report report.json";
    let report = read_report(directory.path(), arguments, "report.json");
    for index in [0, 1] {
        assert!(
            report[index]["runs"][0]["messages"].as_f64().unwrap() > 0.0,
            "{report}"
        );
    }
}

#[test]
fn bad_arguments_are_named_before_anything_runs() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("first.up"), "1\n2\n").unwrap();
    std::fs::write(directory.path().join("second.up"), "1\nx\n").unwrap();
    for (arguments, expected) in [
        ("compare --cases F9", "--cases: \"F9\" is not one of F1"),
        (
            "bench --stacks tcp",
            "--stacks: \"tcp\" is not one of trenza",
        ),
        ("compare --trace-directory missing", "cannot read missing"),
        ("compare --trace-directory .", "second.up"),
    ] {
        let output = run_lab(directory.path(), arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && message.contains(expected),
            "{arguments}: {message}"
        );
    }
}
