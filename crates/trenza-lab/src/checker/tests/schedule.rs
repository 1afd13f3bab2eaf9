//! The schedule against which the checker measures.

use std::time::Duration;

use trenza_emulator::{Capacity, Direction, Link, Packet};

use super::*;
use crate::time::{MILLISECOND, SECOND, find_current_or_next, to_seconds};

fn list_usable_seconds(plan: &Plan) -> Vec<[f64; 2]> {
    let periods = &plan.find_usability(0)[0].periods;
    periods
        .iter()
        .map(|period| [period.start, period.end].map(to_seconds))
        .collect()
}

#[test]
fn each_fault_that_blocks_a_link_makes_it_unusable() {
    for kind in [
        "'black_hole'\ndirection = 'uplink'",
        "'link_down'",
        "'link_stall'",
        "'set_link'\nvalues = { random_loss_percent = 5.1 }",
        "'set_link'\nvalues = { uplink_kbit_s = 199 }",
        "'set_cell_rate'\nlink_profile = 'cell'\nshared_uplink_kbit_s = 199",
    ] {
        let plan = create_plan(&format!(
            "[[faults]]\nat_s = 10\nduration_s = 2\nrepeat_count = 2\nrepeat_interval_s = 5\nkind = {kind}"
        ));
        assert_eq!(
            list_usable_seconds(&plan),
            [[0.0, 10.0], [12.0, 15.0], [17.0, 30.0]],
            "{kind}"
        );
    }
    let plan = create_plan(
        "[[faults]]\nat_s = 10\nkind = 'set_link'\nvalues = { random_loss_percent = 5, uplink_kbit_s = 200 }",
    );
    assert_eq!(list_usable_seconds(&plan), [[0.0, 30.0]]);
}

#[test]
fn later_fault_wins_until_its_end_and_short_periods_are_ignored() {
    let plan = create_plan(
        "[[faults]]\nat_s = 5\nkind = 'link_down'\n\
         [[faults]]\nat_s = 10\nduration_s = 0.9\nkind = 'link_up'\n\
         [[faults]]\nat_s = 20\nduration_s = 1\nkind = 'link_up'",
    );
    assert_eq!(list_usable_seconds(&plan), [[0.0, 5.0], [20.0, 21.0]]);
}

#[test]
fn link_model_loses_no_packet_while_it_is_usable_between_bursts() {
    let plan = create_plan(
        "[[faults]]\nat_s = 0\nkind = 'set_link'\nvalues = { burst_interval_s = 3, burst_duration_ms = 300, uplink_kbit_s = 1e8 }",
    );
    let usability = &plan.find_usability(0)[0];
    let mut link = Link::new(
        (*usability.link.states[0].config).clone(),
        None,
        usability.link.seed,
    );
    let address = ([127, 0, 0, 1], 1).into();
    for time in (0..30 * SECOND).step_by(50 * MILLISECOND as usize) {
        link.send(
            Duration::from_nanos(time),
            Direction::Uplink,
            Packet {
                source: address,
                destination: address,
                payload: vec![0],
            },
        );
        let has_arrived = link
            .poll(Duration::from_nanos(time + 40 * MILLISECOND))
            .is_some();
        let is_usable = find_current_or_next(&usability.periods, time)
            .is_some_and(|period| period.contains(&time));
        assert!(has_arrived || !is_usable, "loss at {time} ns");
    }
    assert!(link.stats(Direction::Uplink).loss_drops > 0 && usability.periods.len() > 1);
}

#[test]
fn trace_is_usable_in_slots_with_200_kbit_s() {
    let directory = tempfile::tempdir().unwrap();
    let times = (1..=2000).filter(|time| time % 10 == 0).chain([4000]);
    std::fs::write(
        directory.path().join("half.up"),
        times.map(|time| format!("{time}\n")).collect::<String>(),
    )
    .unwrap();
    let mut scenario = create_plan("").scenario;
    scenario.link_profiles.get_mut("cell").unwrap().uplink_trace = Some("half.up".to_owned());
    assert!(Plan::new(scenario.clone(), 1.0, None).is_err());
    let periods = list_usable_seconds(&Plan::new(scenario, 1.0, Some(directory.path())).unwrap());
    assert!(periods.len() >= 7);
    for [start, end] in &periods[1..periods.len() - 1] {
        assert!(
            [2.0, 2.25].contains(&(end - start)) && start % 0.25 == 0.0,
            "{periods:?}"
        );
    }
}

#[test]
fn rate_factor_applies_to_the_profile_but_not_to_overrides() {
    let mut scenario =
        create_plan("[[faults]]\nat_s = 10\nkind = 'set_link'\nvalues = { uplink_kbit_s = 500 }")
            .scenario;
    scenario
        .link_profiles
        .get_mut("cell")
        .unwrap()
        .rate_factor_range = Some([0.5, 0.5]);
    let links = Plan::new(scenario, 1.0, None).unwrap().plan_links(0);
    let rates: Vec<_> = links[0]
        .states
        .iter()
        .map(|state| {
            [&state.config.uplink, &state.config.downlink].map(|channel| channel.capacity.clone())
        })
        .collect();
    assert_eq!(
        rates,
        [[1_000_000, 1_000_000], [500_000, 1_000_000]].map(|rates| rates.map(Capacity::Rate))
    );
}

#[test]
fn crash_affects_its_share_of_the_scaled_fleet_within_the_spread() {
    let scenario = create_plan("[[faults]]\nat_s = 10\nduration_s = 2\nspread_s = 3\nvehicle_fraction = 0.25\nkind = 'vehicle_crash'").scenario;
    let plan = Plan::new(scenario, 100.0, None).unwrap();
    let crashed: Vec<_> = plan
        .vehicles
        .iter()
        .filter(|vehicle| vehicle.uptimes.len() == 2)
        .collect();
    assert_eq!((crashed.len(), plan.flow_count), (25, 375));
    for uptimes in crashed.iter().map(|vehicle| &vehicle.uptimes) {
        assert!(
            uptimes[0].start <= SECOND && (10 * SECOND..=13 * SECOND).contains(&uptimes[0].end)
        );
        assert_eq!(uptimes[1].start, uptimes[0].end + 2 * SECOND);
    }
}

#[test]
fn video_has_its_mean_rate_and_one_keyframe_in_each_interval() {
    let flow = create_plan("").get_flow(VIDEO);
    let mut sizes: Vec<usize> = (0..60).map(|frame| flow.get_bytes(frame).count()).collect();
    sizes.sort_unstable();
    assert_eq!([sizes[0], sizes[58], sizes[59]], [938, 938, 4688]);
    for frame in 0..200 {
        let bytes = flow.get_bytes(frame);
        assert_eq!(
            [bytes.start, bytes.end - 1].map(|offset| flow.find_unit(offset)),
            [frame; 2]
        );
    }
}

#[test]
fn flow_generates_only_in_its_active_periods() {
    let mut scenario = create_plan("").scenario;
    scenario
        .traffic_profiles
        .get_mut("monitor")
        .unwrap()
        .active_s = Some(vec![[20.0, 40.0], [5.0, 6.0]]);
    let flow = Plan::new(scenario, 1.0, None).unwrap().get_flow(MONITOR);
    assert_eq!(
        [5, 6, 20, 30].map(|time_s| flow.count_units_before(time_s * SECOND)),
        [0, 50, 50, 350]
    );
    assert_eq!(
        [49, 50, 349, 350].map(|unit| flow.get_generation_time(unit).map(|time| time / SECOND)),
        [Some(5), Some(20), Some(25), None]
    );
}
