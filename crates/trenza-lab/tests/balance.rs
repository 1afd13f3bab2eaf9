//! A fleet's moves between gateways of unequal load, in virtual time.

use std::path::Path;

use trenza_lab::plan::Plan;
use trenza_lab::recording::EventKind;
use trenza_lab::report::Report;
use trenza_lab::scenario::{FlowClass, Pattern, Scenario};
use trenza_lab::simulation::simulate;
use trenza_lab::time::to_seconds;

/// The times in seconds at which one vehicle's upload has connected, each with its node.
type Connections = Vec<(f64, u16)>;

/// A scenario of `scenarios/programs/` with 3 nodes, 36 vehicles that upload, and less video.
fn load_scenario(name: &str) -> Scenario {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios/programs");
    let mut scenario = Scenario::load(&directory.join(name)).unwrap();
    scenario.backend_node_count = 3;
    for group in &mut scenario.vehicle_groups {
        group.vehicle_count /= 2;
    }
    for profile in scenario.traffic_profiles.values_mut() {
        if let Pattern::Video(video) = &mut profile.pattern {
            video.rate_kbit_s = 600.0;
        }
    }
    scenario
}

fn replace_faults(scenario: &mut Scenario, faults: &[&str]) {
    let parse_fault = |text: &&str| toml::from_str(&text.replace("; ", "\n")).unwrap();
    scenario.faults = Vec::from_iter(faults.iter().map(parse_fault));
}

fn simulate_scenario(scenario: Scenario) -> (Report, Vec<Connections>) {
    let plan = Plan::new(scenario, 1.0, None).unwrap();
    let recording = simulate(&plan).unwrap();
    let uploads = (0..plan.flow_count).filter(|id| plan.get_flow(*id).class() == FlowClass::Upload);
    let vehicles = Vec::from_iter(uploads.map(|id| {
        let events = recording.events[id as usize].iter();
        let mut connections = Vec::from_iter(events.filter_map(|event| match event.kind {
            EventKind::Connected(node) => Some((to_seconds(event.time), node)),
            _ => None,
        }));
        connections.sort_by(|left, right| left.0.total_cmp(&right.0));
        connections
    }));
    (Report::new(&plan, recording, None), vehicles)
}

fn count_moves(vehicles: &[Connections], start_s: f64) -> usize {
    let connections = vehicles.iter().flatten();
    connections.filter(|(time_s, _)| *time_s >= start_s).count()
}

fn count_vehicles(vehicles: &[Connections], node: u16, time_s: f64) -> usize {
    let nodes = (vehicles.iter()).filter_map(|each| each.iter().rfind(|(time, _)| *time < time_s));
    nodes.filter(|(_, each)| *each == node).count()
}

/// The checks with a window cover the time from 45 s after the fault.
#[track_caller]
fn assert_recovery(report: &Report) {
    let mut outcomes = (report.checks.iter()).filter(|each| each.check.window_s.is_some());
    assert!(
        report.is_success() && outcomes.all(|each| each.passed),
        "{report}"
    );
}

#[test]
fn slow_gateway_loses_some_vehicles_once_and_goodput_returns_within_45_s() {
    let (report, vehicles) = simulate_scenario(load_scenario("slow_gateway.toml"));
    assert_recovery(&report);
    let [before, after] = [20.0, 130.0].map(|time_s| count_vehicles(&vehicles, 0, time_s));
    assert!(after > 0, "{vehicles:?}");
    assert_eq!(count_moves(&vehicles, 20.0), before - after, "{vehicles:?}");
}

#[test]
fn restarted_gateway_gets_its_share_and_goodput_returns_within_45_s() {
    let (report, vehicles) = simulate_scenario(load_scenario("restart_under_load.toml"));
    assert_recovery(&report);
    let [before, after] = [20.0, 86.0].map(|time_s| count_vehicles(&vehicles, 2, time_s));
    assert!(after >= before, "{vehicles:?}");
    assert!(
        count_moves(&vehicles, 41.0) <= 3 * before / 2,
        "{vehicles:?}"
    );
    // No vehicle moves twice after the restart, and a late move is a return to its first gateway.
    for connections in &vehicles {
        let moves = Vec::from_iter(connections.iter().filter(|(time_s, _)| *time_s >= 41.0));
        let is_expected =
            |(time_s, node): &&(f64, u16)| *time_s < 86.0 || *node == connections[0].1;
        assert!(
            moves.len() <= 1 && moves.iter().all(is_expected),
            "{connections:?}"
        );
    }
}

#[test]
fn no_vehicle_moves_while_every_gateway_is_overloaded() {
    let mut scenario = load_scenario("slow_gateway.toml");
    let fault = "at_s = 20; kind = 'node_capacity'; capacity_percent = 75";
    replace_faults(&mut scenario, &[fault]);
    let (_, vehicles) = simulate_scenario(scenario);
    assert_eq!(count_moves(&vehicles, 12.0), 0, "{vehicles:?}");
}

#[test]
fn no_vehicle_moves_while_its_own_links_are_the_bottleneck() {
    for values in ["uplink_kbit_s = 700", "rtt_ms = 200", "jitter_ms = 150"] {
        let mut scenario = load_scenario("slow_gateway.toml");
        let link_fault = format!("at_s = 20; kind = 'set_link'; values = {{ {values} }}");
        let node_fault = "at_s = 20; kind = 'node_capacity'; capacity_percent = 1000";
        replace_faults(&mut scenario, &[&link_fault, node_fault]);
        (scenario.duration_s, scenario.checks) = (70.0, Vec::new());
        let (_, vehicles) = simulate_scenario(scenario);
        assert_eq!(count_moves(&vehicles, 12.0), 0, "{values}: {vehicles:?}");
    }
}
