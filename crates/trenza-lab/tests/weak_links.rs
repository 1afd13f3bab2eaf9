//! The feed's age on links that answer but are too slow, lossy or late, in virtual time.

use std::path::Path;

use trenza_lab::plan::Plan;
use trenza_lab::report::Report;
use trenza_lab::scenario::Scenario;
use trenza_lab::simulation::simulate;
use trenza_lab::weak_sweep::SweepArguments;

fn assert_all_checks(name: &str, scale: f64) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let plan = Plan::new(Scenario::load(&directory.join(name)).unwrap(), scale, None).unwrap();
    let report = Report::new(&plan, simulate(&plan).unwrap(), None);
    assert!(report.checks.iter().all(|check| check.passed), "{report}");
}

#[test]
fn satellite_keeps_the_feed_fresh_beside_a_weak_modem() {
    assert_all_checks("weak_links.toml", 0.4);
}

#[test]
fn feed_comes_first_on_an_only_link_that_barely_carries_it() {
    assert_all_checks("reserved_feed.toml", 1.0);
}

#[test]
fn weak_link_is_no_worse_than_a_dead_one() {
    let filters = [
        "downlink_48_kbit_s",
        "paired_uplink_50_percent_loss_at",
        "alone_uplink_fade_to_40",
    ];
    let arguments = SweepArguments {
        filters: filters.map(String::from).into(),
        vehicle_count: 8,
        seed: 1,
        metered_tolerance_bytes: 1500,
        output_directory: None,
    };
    let (table, is_success) = arguments.run_sweep().unwrap();
    assert!(is_success, "{table}");
}
