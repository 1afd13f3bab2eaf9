//! Disturbances that overload every node, in virtual time.

use std::path::Path;
use std::sync::LazyLock;

use trenza_lab::plan::Plan;
use trenza_lab::report::Report;
use trenza_lab::scenario::{Check, Level, Metric, Pattern, Scenario};
use trenza_lab::simulation::simulate;

/// From 5 s after each rebinding's end until the next one.
const RECOVERED_WINDOWS_S: [[f64; 2]; 2] = [[52.0, 65.0], [72.0, 90.0]];
/// The payload that 7,000 packets a second carry for each of 16 vehicles with a feed.
const CAPACITY_KBIT_S: f64 = 3700.0;

static REPORT: LazyLock<Report> = LazyLock::new(|| simulate_overload(|_| {}));
static UPSTREAM_REPORT: LazyLock<Report> = LazyLock::new(|| {
    simulate_overload(|scenario| scenario.node_limit.as_mut().unwrap().upstream = true)
});

fn load_scenario(name: &str) -> Scenario {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    Scenario::load(&directory.join(name)).unwrap()
}

fn create_stall_check(window_s: [f64; 2]) -> Check {
    Check {
        max: Some(0.0),
        window_s: Some(window_s),
        ..Check::new(Level::Promise, Metric::RecoveryViolationCount)
    }
}

fn simulate_scenario(scenario: Scenario) -> Report {
    let plan = Plan::new(scenario, 1.0, None).unwrap();
    Report::new(&plan, simulate(&plan).unwrap(), None)
}

/// Runs the NAT's reboot after `modify` has changed its scenario.
fn simulate_overload(modify: impl FnOnce(&mut Scenario)) -> Report {
    let mut scenario = load_scenario("nat_reboot_at_packet_limit.toml");
    scenario
        .checks
        .extend(RECOVERED_WINDOWS_S.map(create_stall_check));
    modify(&mut scenario);
    simulate_scenario(scenario)
}

#[test]
fn overload_ends_with_its_cause() {
    for report in [&*REPORT, &*UPSTREAM_REPORT] {
        let mut outcomes = report.checks.iter().filter(|outcome| {
            outcome.check.metric != Metric::RecoveryViolationCount
                || outcome.check.window_s.is_some()
        });
        assert!(outcomes.all(|outcome| outcome.passed), "{report}");
    }
}

#[test]
fn an_upstream_overload_stalls_under_two_percent_of_the_flows() {
    const MAX_STALL_COUNT: f64 = 22.0;
    let stall_count = (UPSTREAM_REPORT.checks.iter())
        .find(|outcome| outcome.check.metric == Metric::RecoveryViolationCount)
        .and_then(|outcome| outcome.value);
    assert!(
        stall_count.unwrap() <= MAX_STALL_COUNT,
        "{}",
        *UPSTREAM_REPORT
    );
}

fn check_queue_of_seconds(is_upstream: bool) {
    for seed in [7003, 1, 2, 3] {
        let report = simulate_overload(|scenario| {
            scenario.seed = seed;
            let limit = scenario.node_limit.as_mut().unwrap();
            (limit.packets_per_s, limit.queue_ms, limit.upstream) = (1700, 5000, is_upstream);
            scenario.checks = [[60.0, 65.0], [80.0, 90.0]].map(create_stall_check).into();
        });
        assert!(report.is_success(), "{report}");
    }
}

#[test]
fn overload_ends_behind_a_queue_of_seconds() {
    check_queue_of_seconds(false);
}

#[test]
fn overload_ends_behind_an_upstream_queue_of_seconds() {
    check_queue_of_seconds(true);
}

/// An open bug: with the agent's routing, some seeds still stall after the overload.
#[test]
#[should_panic(expected = "FAIL promise recovery_violation_count")]
fn known_issue_overload_of_movable_feeds_ends_behind_an_upstream_queue() {
    for seed in 1..=8 {
        let report = simulate_overload(|scenario| {
            (scenario.seed, scenario.movable_feeds) = (seed, Some(true));
            let limit = scenario.node_limit.as_mut().unwrap();
            (limit.packets_per_s, limit.queue_ms, limit.upstream) = (1700, 5000, true);
            scenario.checks = [[60.0, 65.0], [80.0, 90.0]].map(create_stall_check).into();
        });
        assert!(report.is_success(), "{report}");
    }
}

fn check_no_flow_stalls(is_upstream: bool) {
    for seed in 1..=5 {
        let report = simulate_overload(|scenario| {
            scenario.seed = seed;
            scenario.node_limit.as_mut().unwrap().upstream = is_upstream;
        });
        assert!(report.is_success(), "{report}");
    }
}

#[test]
fn no_flow_stalls_during_the_overload() {
    assert!(REPORT.is_success(), "{}", *REPORT);
    check_no_flow_stalls(false);
}

#[test]
#[should_panic(expected = "FAIL promise recovery_violation_count")]
fn known_issue_no_flow_stalls_during_an_upstream_overload() {
    assert!(UPSTREAM_REPORT.is_success(), "{}", *UPSTREAM_REPORT);
    check_no_flow_stalls(true);
}

/// The NAT's reboot without its transfers, which could yield.
fn load_sparse_fleet() -> Scenario {
    let mut scenario = load_scenario("nat_reboot_at_packet_limit.toml");
    (scenario.vehicle_groups).retain(|group| !group.name.ends_with("loading"));
    scenario
}

/// Without a limit on copies in a delay that no gateway reports, the factor is 12.
#[test]
fn unreported_delay_multiplies_the_packet_rate_by_less_than_six() {
    let fault = "kind = 'set_link' \n at_s = 37 \n duration_s = 13 \n values = { rtt_ms = 1500 }";
    let [steady_rate, rate] = [None, Some(fault)].map(|fault| {
        let mut scenario = load_sparse_fleet();
        (scenario.warmup_s, scenario.duration_s, scenario.drain_s) = (40.0, 50.0, 2.0);
        (scenario.node_limit, scenario.checks) = (None, Vec::new());
        scenario.faults = Vec::from_iter(fault.map(|fault| toml::from_str(fault).unwrap()));
        let plan = Plan::new(scenario, 0.2, None).unwrap();
        let report = Report::new(&plan, simulate(&plan).unwrap(), None);
        report.backend.received_packets_per_s
    });
    assert!(
        rate < 6.0 * steady_rate,
        "rate = {rate}, steady_rate = {steady_rate}"
    );
}

/// Release 0.5's feeds keep these nodes 80% busy. Each seed is a test, so that none hides another's regression.
fn check_nat_reboot_on_busy_nodes(seed_offset: u64) {
    let mut scenario = load_sparse_fleet();
    scenario.seed += seed_offset;
    scenario.node_limit.as_mut().unwrap().packets_per_s = 1540;
    let report = simulate_scenario(scenario);
    assert!(report.is_success(), "{report}");
}

/// An open bug: with the agent's routing, feeds stall where those that cannot move do not.
#[test]
#[should_panic(expected = "FAIL promise recovery_violation_count")]
fn known_issue_no_movable_feed_stalls_at_a_nat_reboot_on_busy_nodes() {
    for seed_offset in [2, 0, 1, 3, 4] {
        let mut scenario = load_sparse_fleet();
        (scenario.seed, scenario.movable_feeds) = (scenario.seed + seed_offset, Some(true));
        scenario.node_limit.as_mut().unwrap().packets_per_s = 1540;
        let report = simulate_scenario(scenario);
        assert!(report.is_success(), "{report}");
    }
}

#[test]
fn no_flow_stalls_at_a_nat_reboot_on_busy_nodes_with_seed_offset_0() {
    check_nat_reboot_on_busy_nodes(0);
}

#[test]
fn no_flow_stalls_at_a_nat_reboot_on_busy_nodes_with_seed_offset_1() {
    check_nat_reboot_on_busy_nodes(1);
}

#[test]
fn no_flow_stalls_at_a_nat_reboot_on_busy_nodes_with_seed_offset_2() {
    check_nat_reboot_on_busy_nodes(2);
}

#[test]
fn no_flow_stalls_at_a_nat_reboot_on_busy_nodes_with_seed_offset_3() {
    check_nat_reboot_on_busy_nodes(3);
}

#[test]
fn no_flow_stalls_at_a_nat_reboot_on_busy_nodes_with_seed_offset_4() {
    check_nat_reboot_on_busy_nodes(4);
}

/// The packets that the nodes receive and send for each vehicle in the 4 s from the first rebinding, beyond the usual ones.
fn count_packets_of_a_rebinding() -> [f64; 2] {
    const WINDOW_S: f64 = 4.0;
    let [steady, rebound] = [0, 1].map(|fault_count| {
        let mut scenario = load_sparse_fleet();
        scenario.faults.truncate(fault_count);
        (scenario.warmup_s, scenario.duration_s) = (45.0, 45.0 + WINDOW_S + scenario.drain_s);
        scenario.node_limit.as_mut().unwrap().packets_per_s = 1_000_000;
        scenario.checks = Vec::new();
        let report = simulate_scenario(scenario);
        let rates = [
            report.backend.received_packets_per_s,
            report.backend.sent_packets_per_s,
        ];
        rates.map(|rate| rate * WINDOW_S / report.vehicle_count as f64)
    });
    [0, 1].map(|index| rebound[index] - steady[index])
}

/// A primary and a standby need at least two responses and four challenges. Release 0.5 receives 7 packets and sends 14.
#[test]
fn storm_of_rebindings_costs_few_packets() {
    let [received_count, sent_count] = count_packets_of_a_rebinding();
    assert!(
        received_count < 5.5 && sent_count < 10.0,
        "received_count = {received_count}, sent_count = {sent_count}"
    );
}

/// A worker in a storm does not acknowledge to an address that its client seems to have left.
#[test]
fn forged_copies_in_a_storm_of_rebindings_neither_move_nor_stall_a_connection() {
    let mut scenario = load_sparse_fleet();
    let fault = "kind = 'spoofed_copy' \n at_s = 44 \n duration_s = 5 \n vehicle_fraction = 0.2 \n copy_percent = 100 \n copy_offset_ms = -10";
    scenario.faults.truncate(1);
    scenario.faults[0].vehicle_fraction = Some(0.5);
    scenario.faults.push(toml::from_str(fault).unwrap());
    scenario.duration_s = 70.0;
    scenario.checks.push(Check {
        max: Some(0.0),
        ..Check::new(Level::Promise, Metric::SpoofedMigrationCount)
    });
    let report = simulate_scenario(scenario);
    assert!(report.is_success(), "{report}");
}

/// The feeds fit the nodes only without their copies. With those, there are about 1,800 stalls.
fn check_feeds_shed_their_copies(seed: u64) {
    let mut scenario = load_sparse_fleet();
    scenario.seed = seed;
    scenario.node_limit.as_mut().unwrap().packets_per_s = 1150;
    (scenario.duration_s, scenario.faults) = (55.0, Vec::new());
    scenario.checks = vec![Check {
        max: Some(100.0),
        ..create_stall_check([35.0, 50.0])
    }];
    let report = simulate_scenario(scenario);
    assert!(report.is_success(), "{report}");
}

#[test]
fn feeds_shed_their_copies_on_nodes_that_cannot_carry_them() {
    check_feeds_shed_their_copies(7003);
}

/// An open bug: the first queue meets vehicles that have had no report, and these nodes cannot absorb their probes.
#[test]
#[should_panic(expected = "FAIL promise recovery_violation_count")]
fn known_issue_feeds_shed_their_copies_in_time_on_a_rare_seed() {
    check_feeds_shed_their_copies(4);
}

/// The node's packets per second from 110 to 120 s. A `fault` lies between 90 and 100 s. No flow may
/// stall in that window, or from 80 s, when all have connected, until the fault.
fn measure_final_packet_rate(packet_limit: u32, fault: Option<&str>, seed_offset: u64) -> f64 {
    let mut scenario = load_scenario("regressions/pause_behind_a_packet_limit.toml");
    scenario.seed += seed_offset;
    (scenario.warmup_s, scenario.duration_s) = (110.0, 120.0 + scenario.drain_s);
    scenario.node_limit.as_mut().unwrap().packets_per_s = packet_limit;
    scenario.faults = Vec::from_iter(fault.map(|fault| toml::from_str(fault).unwrap()));
    scenario.checks = [[80.0, 90.0], [110.0, 120.0]]
        .map(create_stall_check)
        .into();
    let report = simulate_scenario(scenario);
    assert!(report.is_success(), "{fault:?}: {report}");
    report.backend.received_packets_per_s
}

/// Applies `fault` to a node that is 72% busy.
fn check_packet_rate_returns(fault: &str, seed_offset: u64) {
    let steady_rate = measure_final_packet_rate(1_000_000, None, seed_offset);
    let rate = measure_final_packet_rate((steady_rate / 0.72) as u32, Some(fault), seed_offset);
    assert!(
        rate < 1.1 * steady_rate,
        "rate = {rate}, steady_rate = {steady_rate}"
    );
}

#[test]
fn packet_rate_returns_to_its_earlier_level_after_a_pause() {
    check_packet_rate_returns(
        "kind = 'node_pause' \n at_s = 98 \n duration_s = 1.5 \n node_index = 0",
        0,
    );
}

#[test]
fn packet_rate_returns_to_its_earlier_level_after_an_outage() {
    // The overload has two stable states, so one seed could pass by chance.
    for seed_offset in 0..3 {
        check_packet_rate_returns(
            "kind = 'black_hole' \n at_s = 90 \n duration_s = 10",
            seed_offset,
        );
    }
}

/// Runs 16 vehicles with a feed, video and uploads against a node that carries `CAPACITY_KBIT_S` for
/// each. The feed has to stay fresh, and no flow may stall. Returns the value of `metric`.
fn measure_past_capacity(video_kbit_s: f64, upload_kbit_s: f64, metric: Metric) -> f64 {
    let mut scenario = load_scenario("programs/cost.toml");
    (scenario.warmup_s, scenario.duration_s, scenario.drain_s) = (10.0, 22.0, 2.0);
    scenario.backend_node_count = 1;
    scenario.node_limit = Some(toml::from_str("packets_per_s = 7000 \n queue_ms = 120").unwrap());
    (scenario.vehicle_groups).retain(|group| group.name == "transport");
    let group = &mut scenario.vehicle_groups[0];
    (group.vehicle_count, group.connection_count) = (16, None);
    group.traffic = ["monitor", "video", "upload"].map(String::from).into();
    for profile in scenario.traffic_profiles.values_mut() {
        match &mut profile.pattern {
            Pattern::Video(video) => video.rate_kbit_s = video_kbit_s,
            Pattern::Upload(upload) => upload.rate_kbit_s = upload_kbit_s,
            _ => {}
        }
    }
    let feed_check = Check {
        max: Some(70.0),
        percentile: Some(99.9),
        window_s: Some([10.0, 20.0]),
        ..Check::new(Level::Promise, Metric::MonitorAgeMs)
    };
    let measurement = Check {
        min: Some(0.0),
        ..Check::new(Level::Goal, metric)
    };
    scenario.checks = vec![measurement, feed_check, create_stall_check([10.0, 20.0])];
    let report = simulate_scenario(scenario);
    assert!(report.is_success(), "{report}");
    report.checks[0].value.unwrap()
}

/// Without the flight limit, acknowledgments of the feed hide the general queue, and the ratio is about 1.6.
#[test]
fn video_past_the_capacity_wastes_few_bytes() {
    let ratio = measure_past_capacity(7500.0, 1500.0, Metric::WireOverheadRatio);
    assert!(ratio < 1.4, "ratio = {ratio}");
}

fn check_goodput_is_kept(video_kbit_s: f64, upload_kbit_s: f64) {
    let goodput = measure_past_capacity(video_kbit_s, upload_kbit_s, Metric::GoodputKbitS);
    assert!(
        goodput >= 0.95 * CAPACITY_KBIT_S,
        "goodput is below 95% of capacity: {goodput} kbit/s"
    );
}

#[test]
fn goodput_is_kept_while_video_fits_the_capacity() {
    check_goodput_is_kept(2775.0, 2775.0);
}

#[test]
#[should_panic(expected = "goodput is below 95% of capacity")]
fn known_issue_goodput_is_kept_with_video_at_twice_the_capacity() {
    check_goodput_is_kept(7500.0, 1500.0);
}
