//! The feed's age while its streams change gateways, in virtual time.

use std::path::Path;
use std::sync::LazyLock;

use trenza_lab::plan::Plan;
use trenza_lab::report::Report;
use trenza_lab::scenario::Scenario;
use trenza_lab::simulation::simulate;

const CRASH_WINDOW_S: [f64; 2] = [15.0, 100.0];
const UPGRADE_WINDOW_S: [f64; 2] = [34.0, 99.0];

/// The highest p99.9 age during the upgrades of four seeds. It was over 850 ms with unspaced handshakes.
static UPGRADE_AGE_MS: LazyLock<f64> = LazyLock::new(|| {
    let ages = (1..=4).map(|seed| {
        let report = simulate_file("saturated_upgrade.toml", 1.0, |scenario| {
            scenario.seed = seed
        });
        assert!(report.is_success(), "{report}");
        let mut outcomes = report.checks.iter();
        let outcome = outcomes.find(|outcome| outcome.check.window_s == Some(UPGRADE_WINDOW_S));
        outcome.unwrap().value.unwrap()
    });
    ages.fold(0.0, f64::max)
});

fn simulate_file(name: &str, scale: f64, modify: impl FnOnce(&mut Scenario)) -> Report {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let mut scenario = Scenario::load(&directory.join(name)).unwrap();
    modify(&mut scenario);
    let plan = Plan::new(scenario, scale, None).unwrap();
    Report::new(&plan, simulate(&plan).unwrap(), None)
}

#[test]
fn feeds_resume_within_the_bound_when_half_of_the_gateways_fail_without_sites() {
    let report = simulate_file("site_loss.toml", 0.2, |scenario| {
        scenario.node_sites = Default::default()
    });
    assert!(report.is_success(), "{report}");
}

#[test]
fn feeds_stay_under_250_ms_when_a_site_crashes() {
    for seed in 1..=3 {
        let report = simulate_file("site_loss.toml", 0.2, |scenario| scenario.seed = seed);
        let mut outcomes = report.checks.iter();
        let outcome = outcomes.find(|outcome| outcome.check.window_s == Some(CRASH_WINDOW_S));
        assert!(report.is_success() && outcome.unwrap().passed, "{report}");
    }
}

#[test]
fn an_upgrade_keeps_the_feeds_of_a_saturated_modem_under_400_ms() {
    assert!(
        *UPGRADE_AGE_MS <= 400.0,
        "{} ms exceeds the goal",
        *UPGRADE_AGE_MS
    );
}

/// With a repetition of each chunk in spite of a backlog, the age before the upgrades was 500 ms.
#[test]
fn feeds_that_nearly_fill_a_cell_keep_no_backlog_and_do_not_stall_in_upgrades() {
    let report = simulate_file("full_cell_upgrade.toml", 1.0, |_| {});
    let mut outcomes = report.checks.iter();
    let steady_age = outcomes.find(|outcome| outcome.check.window_s.is_some());
    assert!(
        report.is_success() && steady_age.unwrap().passed,
        "{report}"
    );
}
