//! Each test plants a violation, or a known outcome, and expects the checker to report it.

mod addresses;
mod crashes;
mod delivery;
mod ideal;
mod integrity;
mod queues;
mod schedule;
mod sites;

use super::measure_checks;
use crate::plan::{FlowId, Plan};
use crate::recording::{Event, EventKind, Recording};
use crate::scenario::{Check, Level, Metric, Scenario};
use crate::time::{NEVER, Time};

const MONITOR: FlowId = 0;
const UPLOAD: FlowId = 1;
const VIDEO: FlowId = 2;

/// One vehicle with a cellular and a metered link and three flows, plus the TOML in `addition`.
fn create_plan(addition: &str) -> Plan {
    let scenario = Scenario::parse(&format!("{}\n{addition}", include_str!("base.toml"))).unwrap();
    Plan::new(scenario, 1.0, None).unwrap()
}

fn add_event(recording: &mut Recording, time: Time, flow: FlowId, kind: EventKind) {
    recording.add_events([Event {
        time,
        flow,
        attempt: 0,
        kind,
    }]);
}

/// A run in which each unit is read at the time that `deliver` gives for its generation time.
fn record_deliveries(plan: &Plan, deliver: impl Fn(FlowId, Time) -> Time) -> Recording {
    let mut recording = Recording::new(plan);
    for flow in (0..plan.flow_count).map(|id| plan.get_flow(id)) {
        add_event(
            &mut recording,
            flow.active_periods[0].start,
            flow.id,
            EventKind::Connected(0),
        );
        add_event(
            &mut recording,
            flow.active_periods[0].start,
            flow.id,
            EventKind::Accepted,
        );
        for unit in 0..flow.count_units_before(NEVER) {
            let time = deliver(flow.id, flow.get_generation_time(unit).unwrap());
            if time != NEVER {
                add_event(
                    &mut recording,
                    time,
                    flow.id,
                    EventKind::Read(flow.get_bytes(unit)),
                );
            }
        }
    }
    recording
}

fn measure_check(plan: &Plan, recording: &Recording, check: Check) -> f64 {
    measure_checks(plan, &mut recording.clone(), &[check])[0]
        .value
        .unwrap()
}

fn measure_metric(plan: &Plan, recording: &Recording, metric: Metric) -> f64 {
    measure_check(plan, recording, Check::new(Level::Promise, metric))
}
