//! Which flows a site's crash excuses, and for how long.

use super::*;
use crate::scenario::{Fault, FaultKind, FlowClass};
use crate::time::{MILLISECOND, SECOND};

const CRASH: Time = 10 * SECOND;

/// The violations and unexpected closes of a feed on `connector`, if site 0 crashes and the feed
/// delivers again on a new connection after `stall_ms`.
fn measure_failover(connector: u16, stall_ms: u64) -> [f64; 2] {
    let crash = FaultKind::SiteCrash {
        site: "east".into(),
    };
    let scenario = Scenario {
        duration_s: 40.0,
        backend_node_count: 2,
        node_sites: Some(vec!["east".into(), "west".into()]),
        faults: vec![Fault::new(10.0, Some(20.0), crash)],
        ..create_plan("").scenario
    };
    let mut plan = Plan::new(scenario, 1.0, None).unwrap();
    plan.connector_classes = Some(vec![FlowClass::Monitor]);
    let redial = CRASH + stall_ms * MILLISECOND;
    let mut recording = record_deliveries(&plan, |flow, generated| {
        match flow == MONITOR && generated >= CRASH {
            true => generated.max(redial),
            false => generated,
        }
    });
    let events = &mut recording.events[MONITOR as usize];
    events.retain(|event| matches!(event.kind, EventKind::Read(_)));
    for (time, attempt, kind) in [
        (SECOND, 0, EventKind::ConnectedThroughConnector(connector)),
        (redial - 1, 0, EventKind::ClosedAtVehicle("reset".into())),
        (redial, 1, EventKind::ConnectedThroughConnector(1)),
    ] {
        recording.add_events([Event {
            time,
            flow: MONITOR,
            attempt,
            kind,
        }]);
    }
    [Metric::RecoveryViolationCount, Metric::UnexpectedCloseCount]
        .map(|metric| measure_metric(&plan, &recording, metric))
}

#[test]
fn feed_of_a_crashed_connector_may_be_reset_and_has_three_seconds() {
    assert_eq!(measure_failover(0, 2900), [0.0, 0.0]);
    assert_eq!(measure_failover(0, 3100), [1.0, 0.0]);
}

#[test]
fn feed_of_a_surviving_connector_has_no_excuse() {
    assert_eq!(measure_failover(1, 2000), [1.0, 1.0]);
}
