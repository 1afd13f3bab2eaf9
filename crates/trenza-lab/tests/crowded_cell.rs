//! Short versions of the crowded cell, goals included.

use rayon::prelude::*;
use trenza_lab::plan::Plan;
use trenza_lab::report::Report;
use trenza_lab::scenario::{Level, Scenario};
use trenza_lab::simulation::simulate;

fn load_scenario() -> Scenario {
    Scenario::parse(include_str!("../../../scenarios/crowded_cell.toml")).unwrap()
}

fn assert_checks(scenario: Scenario) {
    let plan = Plan::new(scenario, 1.0, None).unwrap();
    let report = Report::new(&plan, simulate(&plan).unwrap(), None);
    assert!(
        report.checks.iter().all(|outcome| outcome.passed),
        "{report}"
    );
}

/// With fewer vehicles that have the same share each.
#[test]
fn feed_stays_fresh_in_a_crowded_cell() {
    [3, 6].into_par_iter().for_each(|vehicle_count| {
        let mut scenario = load_scenario();
        let full_count =
            std::mem::replace(&mut scenario.vehicle_groups[0].vehicle_count, vehicle_count);
        for profile in scenario.link_profiles.values_mut() {
            if let Some(rate) = &mut profile.shared_uplink_kbit_s {
                *rate *= vehicle_count as f64 / full_count as f64;
            }
        }
        assert_checks(scenario);
    });
}

/// The bytes in flight on the long route become a queue on the short one, which the feed needs 3 s later.
/// About one vehicle in 300 took that queue for the route's delay.
#[test]
fn no_queue_remains_after_a_detour() {
    [4, 25].into_par_iter().for_each(|seed| {
        let mut scenario = load_scenario();
        (scenario.seed, scenario.duration_s, scenario.drain_s) = (seed, 32.0, 2.0);
        for (fault, times) in scenario.faults.iter_mut().zip([(12.0, 10.0), (25.0, 5.0)]) {
            (fault.at_s, fault.duration_s) = (times.0, Some(times.1));
        }
        scenario.checks.retain(|check| check.window_s.is_none());
        assert_checks(scenario);
    });
}

#[test]
fn gateway_does_not_take_the_cell_for_its_own_overload() {
    (1..=4).into_par_iter().for_each(|seed| {
        let mut scenario = load_scenario();
        (scenario.seed, scenario.duration_s, scenario.drain_s) = (seed, 16.0, 2.0);
        scenario.faults.clear();
        scenario
            .checks
            .retain(|check| check.level == Level::Promise);
        assert_checks(scenario);
    });
}
