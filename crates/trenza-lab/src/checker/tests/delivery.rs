//! Promises 2 and 3, and the metrics of age and goodput, on constructed recordings.

use trenza_proto::ConnectionError;

use super::*;
use crate::scenario::{FlowClass, FlowDirection, Pattern, Upload};
use crate::time::{MILLISECOND, Period, SECOND};

const CELL_OUTAGE: &str = "[[faults]]\nat_s = 10\nduration_s = 10\nkind = 'black_hole'\nlinks = ['cellular_a']\ndirection = 'downlink'";
const TOTAL_OUTAGE: &str = "[[faults]]\nat_s = 10\nduration_s = 5\nkind = 'link_down'";
const NODE_CRASH: &str =
    "[[faults]]\nat_s = 10\nduration_s = 5\nkind = 'node_crash'\nnode_index = 0";

/// Units are read 20 ms after their generation, but those of `stalled` not during `stall`.
pub(super) fn record_stall(plan: &Plan, stalled: FlowId, stall: Period) -> Recording {
    record_deliveries(plan, |flow, generated| match generated + 20 * MILLISECOND {
        arrival if flow == stalled && stall.contains(&arrival) => stall.end,
        arrival => arrival,
    })
}

fn count_violations(faults: &str, flow: FlowId, length_ms: u64) -> f64 {
    let plan = create_plan(faults);
    let recording = record_stall(
        &plan,
        flow,
        10 * SECOND..10 * SECOND + length_ms * MILLISECOND,
    );
    measure_metric(&plan, &recording, Metric::RecoveryViolationCount)
}

#[test]
fn stall_counts_from_one_second_plus_three_round_trips() {
    // The bound is 1,120 ms, and the stall starts with the last read, up to 20 ms before 10 s.
    for flow in [MONITOR, UPLOAD] {
        assert_eq!(count_violations("", flow, 1099), 0.0);
        assert_eq!(count_violations("", flow, 1121), 1.0);
    }
}

#[test]
fn bound_ratio_divides_the_longest_stall_by_its_bound() {
    let plan = create_plan("");
    for (length_ms, expected_ratio) in [(400, 0.0), (840, 0.75), (2240, 2.0)] {
        let stall = 10 * SECOND..10 * SECOND + length_ms * MILLISECOND;
        let recording = record_stall(&plan, MONITOR, stall);
        let ratio = measure_metric(&plan, &recording, Metric::RecoveryBoundRatio);
        assert!((ratio - expected_ratio).abs() < 0.02, "{ratio}");
    }
}

#[test]
fn metered_link_sets_the_bound_only_for_the_monitor() {
    // The satellite's bound is 1 s + 3 x (600 + 50) ms.
    assert_eq!(count_violations(CELL_OUTAGE, MONITOR, 2929), 0.0);
    assert_eq!(count_violations(CELL_OUTAGE, MONITOR, 2951), 1.0);
    assert_eq!(count_violations(CELL_OUTAGE, UPLOAD, 11_119), 0.0);
    assert_eq!(count_violations(CELL_OUTAGE, UPLOAD, 11_121), 1.0);
}

#[test]
fn pauses_are_excluded_from_stalls() {
    for kind in [
        "kind = 'reader_pause'",
        "kind = 'node_pause'\nnode_index = 0",
    ] {
        let fault = format!("[[faults]]\nat_s = 10\nduration_s = 5\n{kind}");
        assert_eq!(count_violations(&fault, MONITOR, 6119), 0.0);
        assert_eq!(count_violations(&fault, MONITOR, 6121), 1.0);
    }
}

#[test]
fn flow_that_never_resumes_is_a_violation_with_undelivered_messages() {
    let plan = create_plan("");
    let recording = record_stall(&plan, MONITOR, 20 * SECOND + 20 * MILLISECOND..NEVER);
    assert_eq!(
        measure_metric(&plan, &recording, Metric::RecoveryViolationCount),
        1.0
    );
    assert_eq!(
        measure_metric(&plan, &recording, Metric::UndeliveredMessageCount),
        300.0
    );
    assert_eq!(
        measure_metric(&plan, &recording, Metric::MonitorAgeMs),
        f64::INFINITY
    );
    assert!(measure_metric(&plan, &recording, Metric::MonitorGapMs) > 9900.0);
}

#[test]
fn unread_frames_are_a_stall_unless_their_streams_are_reset() {
    let plan = create_plan("");
    let is_abandoned =
        |flow, generated| flow == VIDEO && (10 * SECOND..16 * SECOND).contains(&generated);
    let mut recording = record_deliveries(&plan, |flow, generated| {
        if is_abandoned(flow, generated) {
            NEVER
        } else {
            generated
        }
    });
    assert_eq!(
        measure_metric(&plan, &recording, Metric::RecoveryViolationCount),
        1.0
    );
    for second in 11..16 {
        add_event(
            &mut recording,
            second * SECOND,
            VIDEO,
            EventKind::FrameReset,
        );
    }
    assert_eq!(
        measure_metric(&plan, &recording, Metric::RecoveryViolationCount),
        0.0
    );
    assert_eq!(
        measure_check(
            &plan,
            &recording,
            Check::new(Level::Goal, Metric::VideoOnTimePercent)
        ),
        75.0
    );
}

#[test]
fn ages_use_the_nearest_rank_and_the_earliest_feasible_arrival() {
    let plan = create_plan(TOTAL_OUTAGE);
    let recording = record_deliveries(&plan, |_, generated| match generated / SECOND {
        10..15 => 15 * SECOND + 50 * MILLISECOND,
        _ => generated + 25 * MILLISECOND,
    });
    let measure_age = |percentile| {
        let check = Check::new(Level::Goal, Metric::MonitorAgeMs);
        measure_check(
            &plan,
            &recording,
            Check {
                percentile: Some(percentile),
                window_s: Some([5.0, 25.0]),
                ..check
            },
        )
    };
    assert_eq!(measure_age(75.0), 25.0);
    assert!((50.0..=70.0).contains(&measure_age(75.01)));
    assert!((5030.0..=5050.0).contains(&measure_age(100.0)));
    assert!((measure_metric(&plan, &recording, Metric::MonitorExcessAgeMs) - 30.0).abs() < 1e-6);
}

#[test]
fn goodput_counts_each_byte_once_and_two_seconds_past_the_window() {
    let plan = create_plan("");
    let mut recording = record_stall(
        &plan,
        UPLOAD,
        15 * SECOND + 20 * MILLISECOND..22 * SECOND + 1,
    );
    add_event(
        &mut recording,
        12 * SECOND,
        UPLOAD,
        EventKind::Read(0..100_000),
    );
    let measure_upload = |metric, end_s| {
        let check = Check::new(Level::Goal, metric);
        measure_check(
            &plan,
            &recording,
            Check {
                classes: Some(vec![FlowClass::Upload]),
                window_s: Some([10.0, end_s]),
                ..check
            },
        )
    };
    assert_eq!(measure_upload(Metric::GoodputKbitS, 14.0), 400.0);
    assert_eq!(measure_upload(Metric::GoodputPercent, 20.0), 50.0);
    assert_eq!(measure_upload(Metric::GoodputPercent, 20.1), 100.0);
}

#[test]
fn close_is_unexpected_unless_it_follows_an_outage() {
    let plan = create_plan(TOTAL_OUTAGE);
    for (time_ms, expected) in [
        (9999, [1.0, 0.0]),
        (10_001, [0.0, 1.0]),
        (17_999, [0.0, 1.0]),
        (18_001, [1.0, 0.0]),
    ] {
        let mut recording = record_deliveries(&plan, |_, generated| generated);
        add_event(
            &mut recording,
            time_ms * MILLISECOND,
            UPLOAD,
            EventKind::ClosedAtBackend("timeout".into()),
        );
        add_event(
            &mut recording,
            25 * SECOND,
            UPLOAD,
            EventKind::ClosedAtVehicle("reset".into()),
        );
        let counts = [Metric::UnexpectedCloseCount, Metric::OutageCloseCount]
            .map(|metric| measure_metric(&plan, &recording, metric));
        assert_eq!(counts, expected, "close at {time_ms} ms");
    }
}

#[test]
fn retirement_excuses_only_the_close_that_it_causes() {
    let mut plan = create_plan("");
    for (has_operator, close_ms, expected) in [
        (true, 9000, 1.0),
        (true, 9950, 0.0),
        (true, 10_050, 0.0),
        (false, 10_050, 1.0),
    ] {
        plan.has_operator = has_operator;
        let mut recording = record_deliveries(&plan, |_, generated| generated);
        let close = EventKind::ClosedAtBackend("closed".into());
        add_event(&mut recording, close_ms * MILLISECOND, UPLOAD, close);
        add_event(&mut recording, 10 * SECOND, UPLOAD, EventKind::Retired);
        let count = measure_metric(&plan, &recording, Metric::UnexpectedCloseCount);
        assert_eq!(count, expected, "close at {close_ms} ms");
    }
}

#[test]
fn path_is_healthy_after_three_usable_seconds() {
    let plan = create_plan(CELL_OUTAGE);
    for (time_s, link, expected) in [
        (9, 0, 1.0),
        (12, 0, 0.0),
        (12, 1, 1.0),
        (22, 0, 0.0),
        (23, 0, 1.0),
    ] {
        let mut recording = record_deliveries(&plan, |_, generated| generated);
        add_event(
            &mut recording,
            time_s * SECOND,
            MONITOR,
            EventKind::PathClosed(link),
        );
        assert_eq!(
            measure_metric(&plan, &recording, Metric::HealthyPathCloseCount),
            expected,
            "link {link} at {time_s} s"
        );
    }
}

/// Every flow stops at the crash, and its connection fails 2 s later.
fn record_reported_crash(plan: &Plan) -> Recording {
    let mut recording = record_deliveries(plan, |_, generated| {
        if generated < 10 * SECOND {
            generated
        } else {
            NEVER
        }
    });
    for flow in [MONITOR, UPLOAD, VIDEO] {
        add_event(
            &mut recording,
            12 * SECOND,
            flow,
            EventKind::ClosedAtVehicle("reset".into()),
        );
    }
    recording
}

#[test]
fn only_a_handshake_that_crossed_the_crash_belongs_to_it() {
    let plan = create_plan(&NODE_CRASH.replace("duration_s = 5", "duration_s = 0.1"));
    let [reset, timeout] = [
        ConnectionError::StatelessReset,
        ConnectionError::IdleTimeout,
    ]
    .map(|error| error.to_string());
    for (connected_ms, is_accepted, reason, close_count) in [
        (10_300, false, &reset, 0.0),
        (10_300, false, &timeout, 1.0),
        (10_300, true, &reset, 1.0),
        (11_300, false, &reset, 1.0),
    ] {
        let (mut recording, connected) = (Recording::new(&plan), connected_ms * MILLISECOND);
        add_event(&mut recording, connected, MONITOR, EventKind::Connected(0));
        if is_accepted {
            add_event(&mut recording, connected + 1, MONITOR, EventKind::Accepted);
        }
        add_event(
            &mut recording,
            connected + SECOND,
            MONITOR,
            EventKind::ClosedAtVehicle(reason.as_str().into()),
        );
        assert_eq!(
            measure_metric(&plan, &recording, Metric::UnexpectedCloseCount),
            close_count
        );
    }
}

#[test]
fn crash_without_an_error_or_with_a_later_delivery_is_unreported() {
    let plan = create_plan(NODE_CRASH);
    let mut recording = record_reported_crash(&plan);
    assert_eq!(
        measure_metric(&plan, &recording, Metric::UnreportedCrashCount),
        0.0
    );
    assert_eq!(
        measure_metric(&plan, &recording, Metric::UnexpectedCloseCount),
        0.0
    );
    assert_eq!(
        measure_metric(&plan, &recording, Metric::CrashReportMs),
        2000.0
    );

    recording.events[VIDEO as usize].pop();
    assert_eq!(
        measure_metric(&plan, &recording, Metric::UnreportedCrashCount),
        1.0
    );

    let flow = plan.get_flow(MONITOR);
    add_event(
        &mut recording,
        11 * SECOND,
        MONITOR,
        EventKind::Read(flow.get_bytes(flow.count_units_before(10 * SECOND + 1))),
    );
    assert_eq!(
        measure_metric(&plan, &recording, Metric::UnreportedCrashCount),
        2.0
    );
}

#[test]
fn reconnect_ends_with_the_first_new_byte() {
    let plan = create_plan(NODE_CRASH);
    let mut recording = record_reported_crash(&plan);
    let events = [
        (15, EventKind::Connected(0)),
        (16, EventKind::Read(0..100)),
        (17, EventKind::Read(100..100_000)),
    ];
    recording.add_events(events.map(|(time_s, kind)| Event {
        time: time_s * SECOND,
        flow: MONITOR,
        attempt: 1,
        kind,
    }));
    let check = Check::new(Level::Goal, Metric::ReconnectMs);
    assert_eq!(
        measure_check(
            &plan,
            &recording,
            Check {
                classes: Some(vec![FlowClass::Monitor]),
                ..check.clone()
            }
        ),
        7000.0
    );
    assert_eq!(measure_check(&plan, &recording, check), f64::INFINITY);
}

#[test]
fn receipt_from_a_crashed_node_counts_as_saved_unread() {
    let plan = create_plan(NODE_CRASH);
    let mut recording = record_reported_crash(&plan);
    let undelivered_count = measure_metric(&plan, &recording, Metric::UndeliveredMessageCount);
    let read_bytes = 100 * plan.get_flow(MONITOR).count_units_before(10 * SECOND);
    add_event(
        &mut recording,
        10 * SECOND,
        MONITOR,
        EventKind::Saved(0..read_bytes + 200),
    );
    assert_eq!(
        measure_metric(&plan, &recording, Metric::SavedUnreadBytes),
        200.0
    );
    assert_eq!(
        measure_metric(&plan, &recording, Metric::FalseSavedBytes),
        0.0
    );
    assert_eq!(
        measure_metric(&plan, &recording, Metric::UndeliveredMessageCount),
        undelivered_count - 2.0
    );
}

#[test]
fn unlimited_upload_waits_while_it_is_active_or_has_unread_bytes() {
    let mut scenario = create_plan("").scenario;
    let upload = scenario.traffic_profiles.get_mut("upload").unwrap();
    upload.pattern = Pattern::Upload(Upload {
        file_bytes: 1000,
        rate_kbit_s: 0.0,
    });
    upload.active_s = Some(vec![[5.0, 7.0]]);
    let plan = Plan::new(scenario, 1.0, None).unwrap();
    for (read_ms, read_bytes, expected) in [(6000, 100, 0.0), (5800, 100, 1.0), (6000, 99, 1.0)] {
        let mut recording = Recording::new(&plan);
        add_event(&mut recording, 5 * SECOND, UPLOAD, EventKind::Wrote(0..100));
        add_event(
            &mut recording,
            read_ms * MILLISECOND,
            UPLOAD,
            EventKind::Read(0..read_bytes),
        );
        let check = Check {
            classes: Some(vec![FlowClass::Upload]),
            ..Check::new(Level::Promise, Metric::RecoveryViolationCount)
        };
        assert_eq!(
            measure_check(&plan, &recording, check),
            expected,
            "{read_bytes} bytes at {read_ms} ms"
        );
    }
}

#[test]
fn video_that_never_resumes_after_a_crash_has_an_infinite_reconnect_time() {
    let plan = create_plan(NODE_CRASH);
    let check = Check {
        classes: Some(vec![FlowClass::Video]),
        ..Check::new(Level::Goal, Metric::ReconnectMs)
    };
    assert_eq!(
        measure_check(&plan, &record_reported_crash(&plan), check),
        f64::INFINITY
    );
}

#[test]
fn unlimited_download_waits_for_the_bytes_of_the_replacement_node_only() {
    let mut scenario = create_plan(NODE_CRASH).scenario;
    let download = scenario.traffic_profiles.get_mut("upload").unwrap();
    download.pattern = Pattern::Upload(Upload {
        file_bytes: 1000,
        rate_kbit_s: 0.0,
    });
    download.direction = FlowDirection::Downlink;
    download.active_s = Some(vec![[9.5, 16.0]]);
    let plan = Plan::new(scenario, 1.0, None).unwrap();
    for (read_bytes, expected) in [(300, 0.0), (299, 1.0)] {
        let mut recording = Recording::new(&plan);
        let events = [
            (9500, 0, EventKind::Connected(0)),
            (9600, 0, EventKind::Wrote(0..900)),
            (12_000, 0, EventKind::ClosedAtVehicle("reset".into())),
            (15_500, 1, EventKind::Connected(0)),
            (15_600, 1, EventKind::Wrote(0..300)),
            (15_700, 1, EventKind::Read(0..read_bytes)),
        ];
        recording.add_events(events.map(|(time_ms, attempt, kind)| Event {
            time: time_ms * MILLISECOND,
            flow: UPLOAD,
            attempt,
            kind,
        }));
        let check = Check {
            classes: Some(vec![FlowClass::Upload]),
            ..Check::new(Level::Promise, Metric::RecoveryViolationCount)
        };
        assert_eq!(
            measure_check(&plan, &recording, check),
            expected,
            "{read_bytes} bytes read"
        );
    }
}
