//! Every check of the crowded cell, goals included, with fewer vehicles that have the same share each.

use rayon::prelude::*;
use trenza_lab::plan::Plan;
use trenza_lab::report::Report;
use trenza_lab::scenario::Scenario;
use trenza_lab::simulation::simulate;

#[test]
fn feed_stays_fresh_in_a_crowded_cell() {
    [3, 6].into_par_iter().for_each(|vehicle_count| {
        let mut scenario =
            Scenario::parse(include_str!("../../../scenarios/crowded_cell.toml")).unwrap();
        let full_count =
            std::mem::replace(&mut scenario.vehicle_groups[0].vehicle_count, vehicle_count);
        for profile in scenario.link_profiles.values_mut() {
            if let Some(rate) = &mut profile.shared_uplink_kbit_s {
                *rate *= vehicle_count as f64 / full_count as f64;
            }
        }
        let plan = Plan::new(scenario, 1.0, None).unwrap();
        let report = Report::new(&plan, simulate(&plan).unwrap(), None);
        assert!(
            report.checks.iter().all(|outcome| outcome.passed),
            "{report}"
        );
    });
}
