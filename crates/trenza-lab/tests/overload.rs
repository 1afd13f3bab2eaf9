//! A NAT's reboot that overloads every node, in virtual time.

use std::path::Path;
use std::sync::LazyLock;

use trenza_lab::plan::Plan;
use trenza_lab::report::Report;
use trenza_lab::scenario::{Check, Level, Metric, Scenario};
use trenza_lab::simulation::simulate;

/// From 5 s after each rebinding's end until the next one.
const RECOVERED_WINDOWS_S: [[f64; 2]; 2] = [[52.0, 65.0], [72.0, 90.0]];

static REPORT: LazyLock<Report> = LazyLock::new(|| simulate_overload(|_| {}));

/// Runs the scenario after `modify` has changed it.
fn simulate_overload(modify: impl FnOnce(&mut Scenario)) -> Report {
    let path = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../scenarios/nat_reboot_at_packet_limit.toml");
    let mut scenario = Scenario::load(&path).unwrap();
    scenario
        .checks
        .extend(RECOVERED_WINDOWS_S.map(|window| Check {
            max: Some(0.0),
            window_s: Some(window),
            ..Check::new(Level::Promise, Metric::RecoveryViolationCount)
        }));
    modify(&mut scenario);
    let plan = Plan::new(scenario, 1.0, None).unwrap();
    Report::new(&plan, simulate(&plan).unwrap(), None)
}

#[test]
fn overload_ends_with_its_cause() {
    let mut outcomes = REPORT.checks.iter().filter(|outcome| {
        outcome.check.metric != Metric::RecoveryViolationCount || outcome.check.window_s.is_some()
    });
    assert!(outcomes.all(|outcome| outcome.passed), "{}", *REPORT);
}

#[test]
fn overload_stalls_under_two_percent_of_the_flows() {
    const MAX_STALL_COUNT: f64 = 22.0;
    let stall_count = (REPORT.checks.iter())
        .find(|outcome| outcome.check.metric == Metric::RecoveryViolationCount)
        .and_then(|outcome| outcome.value);
    assert!(stall_count.unwrap() <= MAX_STALL_COUNT, "{}", *REPORT);
}

#[test]
#[should_panic(expected = "FAIL promise recovery_violation_count")]
fn known_issue_overload_ends_behind_a_queue_of_seconds() {
    for seed in [7003, 1, 2, 3] {
        let report = simulate_overload(|scenario| {
            scenario.seed = seed;
            let limit = scenario.node_limit.as_mut().unwrap();
            (limit.packets_per_s, limit.queue_ms) = (1700, 5000);
            scenario.checks = [[60.0, 65.0], [80.0, 90.0]]
                .map(|window| Check {
                    max: Some(0.0),
                    window_s: Some(window),
                    ..Check::new(Level::Promise, Metric::RecoveryViolationCount)
                })
                .into();
        });
        assert!(report.is_success(), "{report}");
    }
}

#[test]
#[should_panic(expected = "FAIL promise recovery_violation_count")]
fn known_issue_no_flow_stalls_during_the_overload() {
    assert!(REPORT.is_success(), "{}", *REPORT);
    for seed in 1..=5 {
        let report = simulate_overload(|scenario| scenario.seed = seed);
        assert!(report.is_success(), "{report}");
    }
}
