//! The promises in virtual time: random schedules, past failures, and the smaller scenarios.

use std::path::{Path, PathBuf};

use rayon::prelude::*;
use trenza_lab::explore::{find_failure, generate_scenario};
use trenza_lab::plan::Plan;
use trenza_lab::report::Report;
use trenza_lab::scenario::{Metric, Scenario};
use trenza_lab::simulation::simulate_with_lookahead;
use trenza_lab::time::SECOND;

fn locate_scenarios(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../scenarios")
        .join(name)
}

fn load_directory(name: &str) -> Vec<Scenario> {
    let paths = std::fs::read_dir(locate_scenarios(name))
        .unwrap()
        .map(|entry| entry.unwrap().path());
    paths
        .filter(|path| path.extension() == Some("toml".as_ref()))
        .map(|path| Scenario::load(&path).unwrap())
        .collect()
}

fn assert_promises(scenarios: &[Scenario]) {
    assert!(!scenarios.is_empty());
    let describe_failure = |scenario: &Scenario| {
        Some(format!(
            "{}\n{}\n",
            scenario.name,
            find_failure(scenario)?.description
        ))
    };
    let failures: String = scenarios.par_iter().filter_map(describe_failure).collect();
    assert!(failures.is_empty(), "{failures}");
}

#[test]
fn every_scenario_file_is_valid() {
    assert!(load_directory("hosts").len() >= 3 && load_directory("programs").len() >= 6);
    assert!(load_directory(".").len() >= 10 && load_directory("cases").len() >= 13);
}

#[test]
fn generated_scenarios_are_valid_and_replay_from_their_files() {
    for scenario in (0..1000).map(generate_scenario) {
        assert_eq!(
            Scenario::parse(&toml::to_string(&scenario).unwrap()).unwrap(),
            scenario
        );
    }
}

#[test]
fn promises_hold_in_random_schedules() {
    assert_promises(&(0..40).map(generate_scenario).collect::<Vec<_>>());
}

#[test]
fn promises_hold_in_schedules_that_once_failed() {
    assert_promises(&load_directory("regressions"));
}

#[test]
fn promises_hold_for_a_few_vehicles_of_each_fault_scenario() {
    let names = [
        "crashes",
        "no_coverage",
        "path_churn",
        "slow_satellite",
        "spoofed_copy",
    ];
    let mut scenarios =
        names.map(|name| Scenario::load(&locate_scenarios(name).with_extension("toml")).unwrap());
    for group in scenarios
        .iter_mut()
        .flat_map(|scenario| &mut scenario.vehicle_groups)
    {
        group.vehicle_count = 1;
    }
    assert_promises(&scenarios);
}

#[test]
fn feeds_stay_fresh_through_a_crash_a_pause_and_an_upgrade() {
    ["g1_gateway_crash", "g2_gateway_pause", "g3_rolling_upgrade"]
        .into_par_iter()
        .for_each(|name| {
            let scenario =
                Scenario::load(&locate_scenarios(&format!("cases/{name}.toml"))).unwrap();
            let plan = Plan::new(scenario, 0.34, None).unwrap();
            let report = Report::new(&plan, simulate_with_lookahead(&plan, SECOND).unwrap(), None);
            let mut goals = report
                .checks
                .iter()
                .filter(|outcome| outcome.check.metric == Metric::MonitorAgeMs);
            assert!(
                report.is_success() && goals.all(|age| age.value.unwrap() <= 200.0),
                "{report}"
            );
        });
}

#[test]
fn lookahead_of_vehicles_does_not_change_the_report() {
    let simulate_report = |plan: &Plan, max_lookahead| {
        let mut recording = simulate_with_lookahead(plan, max_lookahead).unwrap();
        let samples = recording.resources.iter_mut();
        let heap_sizes: Vec<u64> = samples
            .map(|sample| std::mem::take(&mut sample.memory_bytes))
            .collect();
        (Report::new(plan, recording, None), heap_sizes)
    };
    (0..16).into_par_iter().for_each(|seed| {
        let plan = Plan::new(generate_scenario(seed), 1.0, None).unwrap();
        let [(report, heap_sizes), (late_report, late_heap_sizes)] =
            [0, SECOND].map(|max_lookahead| simulate_report(&plan, max_lookahead));
        assert_eq!(report, late_report, "seed {seed}");
        // A library's one-time allocation in the first run can move a size to the next step.
        let mut pairs = heap_sizes.iter().zip(late_heap_sizes);
        assert!(
            pairs.all(|(size, late_size)| size.abs_diff(late_size) <= 64 << 10),
            "seed {seed}"
        );
    });
}
