//! How long a stall after a crash is exempt, for the library and for the shipped programs.

use std::ops::Range;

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
        // Another node runs throughout, however long the crashed one is down. The monitor has to move there.
        (2, 70, "", Some(41), 1.0),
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
    let connected = EventKind::ConnectedThroughConnector(0);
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
    for (duration_s, node_count, expected_closes, expected_outage_ms) in [
        (1.5, 3, 1.0, 7000.0),
        (20.0, 3, 0.0, 9000.0),
        // Without another node, a partition cannot be told from a loss of coverage.
        (20.0, 1, 1.0, 0.0),
    ] {
        let fault = format!(
            "[[faults]]\nat_s = 10\nduration_s = {duration_s:?}\nkind = 'node_partition'\nnode_index = 0\ndirection = 'uplink'"
        );
        let scenario = Scenario {
            duration_s: 25.0,
            backend_node_count: node_count,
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
            (19, 1, EventKind::Connected(node_count - 1)),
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

/// A run through the programs in which `flow` delivers nothing during `stall_ms`.
fn record_stall(plan: &Plan, flow: FlowId, stall_ms: Range<u64>) -> Recording {
    let mut recording = record_deliveries(plan, |id, generated| {
        match id == flow && stall_ms.contains(&(generated / MILLISECOND)) {
            true => stall_ms.end * MILLISECOND,
            false => generated,
        }
    });
    for events in &mut recording.events {
        events.retain(|event| matches!(event.kind, EventKind::Read(_)));
    }
    recording
}

#[test]
fn node_fault_excuses_a_stall_of_the_programs_only_until_the_failover() {
    for kind in ["node_crash", "node_pause", "node_partition"] {
        let fault =
            format!("[[faults]]\nat_s = 10\nduration_s = 10\nkind = '{kind}'\nnode_index = 0");
        let start_ms = if kind == "node_crash" { 2000 } else { 0 };
        for (node_count, flow, has_connector, stall_ms, expected) in [
            (2, MONITOR, true, 10_000..11_100, 0.0),
            (2, MONITOR, true, 10_000..11_200, 1.0),
            (1, MONITOR, true, 10_000..21_100 + start_ms, 0.0),
            (1, MONITOR, true, 10_000..21_200 + start_ms, 1.0),
            (2, UPLOAD, true, 10_000..11_100, 0.0),
            (2, UPLOAD, true, 10_000..11_200, 1.0),
            (2, VIDEO, false, 10_000..15_000, 0.0),
            (2, UPLOAD, false, 10_000..15_000, 0.0),
            // These flows have delivered during the outage, so they use another node.
            (2, UPLOAD, true, 10_500..12_000, 1.0),
            (2, VIDEO, false, 10_500..12_000, 1.0),
            (2, UPLOAD, false, 10_500..12_000, 1.0),
            (2, VIDEO, false, 10_200..22_000, 1.0),
        ] {
            let scenario = Scenario {
                backend_node_count: node_count,
                ..create_plan(&fault).scenario
            };
            let mut plan = Plan::new(scenario, 1.0, None).unwrap();
            let class = has_connector.then(|| plan.get_flow(flow).class());
            plan.connector_classes = Some(Vec::from_iter(class));
            let recording = record_stall(&plan, flow, stall_ms.clone());
            assert_eq!(
                measure_metric(&plan, &recording, Metric::RecoveryViolationCount),
                expected,
                "{kind} among {node_count} nodes, flow {flow}, stall of {stall_ms:?} ms"
            );
        }
    }
}

#[test]
fn stored_upload_may_pause_only_while_the_store_completes_a_file() {
    let mut plan = create_plan("");
    plan.connector_classes = Some(Vec::new());
    // The file of 10,000 bytes that begins after 10 s.
    let flow = plan.get_flow(UPLOAD);
    let start = flow.find_stream_end(flow.get_offset(flow.count_units_before(10 * SECOND)));
    for (end_ms, acknowledged_length, expected) in [
        (11_300, None, 0.0),
        (11_500, None, 1.0),
        (12_300, Some(1), 0.0),
        (12_500, Some(1), 1.0),
        (17_300, Some(10_000), 0.0),
        (17_500, Some(10_000), 1.0),
    ] {
        let mut recording = record_stall(&plan, UPLOAD, 10_000..end_ms);
        if let Some(length) = acknowledged_length {
            let kind = EventKind::UploadAcknowledged(start..start + length);
            add_event(&mut recording, 11 * SECOND, UPLOAD, kind);
        }
        assert_eq!(
            measure_metric(&plan, &recording, Metric::RecoveryViolationCount),
            expected,
            "until {end_ms} ms, with {acknowledged_length:?} bytes acknowledged"
        );
    }
}

#[test]
fn acknowledged_bytes_are_goodput_only_if_the_store_reports_them() {
    let mut plan = create_long_plan(1, 0, "");
    plan.connector_classes = Some(Vec::new());
    let mut recording = Recording::new(&plan);
    let measure_goodput = |recording: &Recording| {
        let check = Check::new(Level::Goal, Metric::GoodputKbitS);
        measure_check(&plan, recording, check)
    };
    let kind = EventKind::UploadAcknowledged(0..100_000);
    add_event(&mut recording, CRASH, UPLOAD, kind);
    assert_eq!(measure_goodput(&recording), 0.0);
    // 1 kbit/s for the window's 74 s, reported after its end.
    add_event(
        &mut recording,
        79 * SECOND,
        UPLOAD,
        EventKind::Read(0..9250),
    );
    assert_eq!(measure_goodput(&recording), 1.0);
}

#[test]
fn path_closes_have_no_value_in_a_run_of_the_programs() {
    let (plan, mut recording) = record_run_with_connector();
    let check = Check::new(Level::Promise, Metric::HealthyPathCloseCount);
    assert_eq!(
        measure_checks(&plan, &mut recording, &[check])[0].value,
        None
    );
}
