//! How long a stall after a crash is exempt, for the library and for the shipped programs.

use super::*;
use crate::scenario::FlowClass;
use crate::time::{MILLISECOND, SECOND};

const CRASH: Time = 10 * SECOND;

/// The base scenario for 80 s, with a crash of node 0 for `downtime_s` and the faults in `addition`.
fn create_long_plan(node_count: u16, downtime_s: u32, addition: &str) -> Plan {
    let fault = format!(
        "[[faults]]\nat_s = 10\nduration_s = {downtime_s}\nkind = 'node_crash'\nnode_index = 0"
    );
    let scenario = Scenario {
        duration_s: 80.0,
        backend_node_count: node_count,
        ..create_plan(&format!("{fault}\n{addition}")).scenario
    };
    Plan::new(scenario, 1.0, None).unwrap()
}

/// The violations of a run in which all three flows are redialed, and catch up, at `redial_s`.
fn count_violations(plan: &Plan, redial_s: Option<u64>) -> f64 {
    let redial = redial_s.map_or(NEVER, |time_s| time_s * SECOND);
    let mut recording = record_deliveries(plan, |_, generated| match generated < CRASH {
        true => generated,
        false => generated.max(redial),
    });
    for flow in [MONITOR, UPLOAD, VIDEO] {
        let close = EventKind::ClosedAtVehicle("reset".into());
        add_event(&mut recording, CRASH + 2 * SECOND, flow, close);
        recording.add_events(redial_s.map(|_| Event {
            time: redial,
            flow,
            attempt: 1,
            kind: EventKind::Connected(plan.scenario.backend_node_count - 1),
        }));
    }
    measure_metric(plan, &recording, Metric::RecoveryViolationCount)
}

#[test]
fn crash_excuses_a_stall_for_30_s_with_a_link_and_a_node() {
    let cell_outage =
        "[[faults]]\nat_s = 20\nduration_s = 10\nkind = 'link_down'\nlinks = ['cellular_a']";
    for (node_count, downtime_s, addition, redial_s, expected) in [
        (1, 5, "", None, 3.0),
        (1, 5, "", Some(46), 0.0),
        (1, 5, "", Some(47), 3.0),
        // Another node runs throughout, however long the crashed one is down.
        (2, 70, "", Some(41), 0.0),
        (2, 70, "", Some(42), 3.0),
        // Only the monitor can use the metered link during the outage.
        (2, 5, cell_outage, Some(51), 1.0),
        (2, 5, cell_outage, Some(52), 3.0),
    ] {
        let plan = create_long_plan(node_count, downtime_s, addition);
        assert_eq!(
            count_violations(&plan, redial_s),
            expected,
            "{node_count} nodes, redial at {redial_s:?} s, {addition:?}"
        );
    }
}

/// A run through the programs, in which the crash delays what is generated in the next 300 ms.
fn record_run_with_connector() -> (Plan, Recording) {
    let mut plan = create_long_plan(2, 5, "");
    plan.connector_classes = Some(vec![FlowClass::Monitor]);
    let resumption = CRASH + 300 * MILLISECOND;
    let mut recording = record_deliveries(&plan, |_, generated| match generated < CRASH {
        true => generated,
        false => generated.max(resumption),
    });
    for events in &mut recording.events {
        events.retain(|event| matches!(event.kind, EventKind::Read(_)));
    }
    let connected = EventKind::ConnectedThroughConnector;
    add_event(&mut recording, SECOND, MONITOR, connected);
    (plan, recording)
}

#[test]
fn gateway_crash_does_not_excuse_a_reset_behind_a_connector() {
    let (plan, mut recording) = record_run_with_connector();
    assert_eq!(
        measure_metric(&plan, &recording, Metric::UnreportedCrashCount),
        0.0
    );
    assert_eq!(
        measure_metric(&plan, &recording, Metric::ReconnectMs),
        300.0
    );
    let close = EventKind::ClosedAtVehicle("reset".into());
    add_event(&mut recording, CRASH + 2 * SECOND, MONITOR, close);
    assert_eq!(
        measure_metric(&plan, &recording, Metric::UnexpectedCloseCount),
        1.0
    );
}

#[test]
fn receipt_for_a_file_that_the_store_lacks_is_false() {
    let (plan, mut recording) = record_run_with_connector();
    add_event(&mut recording, SECOND, UPLOAD, EventKind::Saved(0..20_000));
    add_event(&mut recording, SECOND, UPLOAD, EventKind::Stored(0..10_000));
    assert_eq!(
        measure_metric(&plan, &recording, Metric::FalseSavedBytes),
        10_000.0
    );
}

#[test]
fn udp_video_stalls_only_on_a_link_that_can_meet_its_deadline() {
    for (rtt_ms, expected) in [(800, 1.0), (801, 0.0)] {
        let mut plan = create_plan(&format!(
            "[[faults]]\nat_s = 5\nkind = 'set_link'\nvalues = {{ rtt_ms = {rtt_ms} }}"
        ));
        plan.connector_classes = Some(Vec::new());
        let recording = record_deliveries(&plan, |flow, generated| match flow {
            VIDEO if generated >= 10 * SECOND => NEVER,
            _ => generated,
        });
        assert_eq!(
            measure_metric(&plan, &recording, Metric::RecoveryViolationCount),
            expected
        );
    }
}

#[test]
fn partition_excuses_a_close_only_if_it_is_long_and_counts_as_time_without_a_gateway() {
    for (duration_s, expected_closes, expected_outage_ms) in
        [(1.5, 1.0, 7000.0), (20.0, 0.0, 9000.0)]
    {
        let fault = format!(
            "[[faults]]\nat_s = 10\nduration_s = {duration_s:?}\nkind = 'node_partition'\nnode_index = 0\ndirection = 'uplink'"
        );
        let scenario = Scenario {
            duration_s: 25.0,
            backend_node_count: 3,
            ..create_plan(&fault).scenario
        };
        let plan = Plan::new(scenario, 1.0, None).unwrap();
        let mut recording = Recording::new(&plan);
        let close = EventKind::ClosedAtVehicle(
            trenza_proto::ConnectionError::GatewayFailed
                .to_string()
                .into(),
        );
        let events = [
            (1, 0, EventKind::Connected(0)),
            (12, 0, close),
            (19, 1, EventKind::Connected(2)),
        ];
        recording.add_events(events.map(|(time_s, attempt, kind)| Event {
            time: time_s * SECOND,
            flow: MONITOR,
            attempt,
            kind,
        }));
        assert_eq!(
            [Metric::UnexpectedCloseCount, Metric::GatewayOutageMs]
                .map(|metric| measure_metric(&plan, &recording, metric)),
            [expected_closes, expected_outage_ms]
        );
    }
}

#[test]
fn stored_upload_stalls_when_neither_the_store_nor_the_transport_advances() {
    let mut plan = create_long_plan(1, 0, "");
    plan.connector_classes = Some(Vec::new());
    plan.nodes[0].downtimes.clear();
    for (stall_s, has_advance, expected) in [(6, false, 0.0), (7, false, 1.0), (7, true, 0.0)] {
        let mut recording = record_deliveries(&plan, |flow, generated| match flow {
            UPLOAD if generated >= CRASH => generated.max(CRASH + stall_s * SECOND),
            _ => generated,
        });
        recording.events[UPLOAD as usize].drain(..2);
        if has_advance {
            add_event(
                &mut recording,
                CRASH + 3 * SECOND,
                UPLOAD,
                EventKind::UploadAcknowledged(0..1),
            );
        }
        assert_eq!(
            measure_metric(&plan, &recording, Metric::RecoveryViolationCount),
            expected
        );
    }
}

#[test]
fn acknowledged_bytes_are_goodput_only_up_to_the_part_that_the_store_has_not_reported() {
    let mut plan = create_long_plan(1, 0, "");
    plan.connector_classes = Some(Vec::new());
    let [zero, one, three] = [0, 1, 3].map(|part_count| {
        let mut recording = Recording::new(&plan);
        let kind = EventKind::UploadAcknowledged(0..1 + part_count * crate::plan::PART_BYTES);
        add_event(&mut recording, CRASH, UPLOAD, kind);
        measure_metric(&plan, &recording, Metric::GoodputKbitS)
    });
    assert!(zero < one && one == three, "{zero}, {one}, {three}");
}
