//! Which violations of the recovery bound count as unavoidable.

use super::delivery::record_stall;
use super::*;
use crate::recording::SlowCrossing;
use crate::scenario::Interface;
use crate::time::{MILLISECOND, SECOND};

const RATE_FALL: &str = "[[faults]]\nat_s = 10\nduration_s = 10\nkind = 'set_link'\nlinks = ['cellular_a']\nvalues = { uplink_kbit_s = 256 }";

#[test]
fn violation_is_unavoidable_only_behind_bytes_sent_before_any_feedback() {
    // The RTT is 40 ms, and the bound 1,120 ms.
    for (fault, flow, is_uplink, crossing_ms, expected_count) in [
        (RATE_FALL, UPLOAD, true, 10_039..11_170, 1.0),
        (RATE_FALL, UPLOAD, true, 10_041..12_000, 0.0),
        (RATE_FALL, UPLOAD, true, 10_039..11_150, 0.0),
        (RATE_FALL, UPLOAD, true, 9_800..12_000, 0.0),
        (RATE_FALL, UPLOAD, false, 10_039..12_000, 0.0),
        ("", UPLOAD, true, 10_039..12_000, 0.0),
        // The monitor may also use the satellite link.
        (RATE_FALL, MONITOR, true, 10_039..12_000, 0.0),
    ] {
        let plan = create_plan(fault);
        let mut recording = record_stall(&plan, flow, 10 * SECOND..12 * SECOND);
        recording.wires[0].slow_crossings.push(SlowCrossing {
            interface: Interface::CellularA,
            is_uplink,
            period: crossing_ms.start * MILLISECOND..crossing_ms.end * MILLISECOND,
        });
        let counts = [
            Metric::RecoveryViolationCount,
            Metric::UnavoidableViolationCount,
        ]
        .map(|metric| measure_metric(&plan, &recording, metric));
        assert_eq!(
            counts,
            [1.0, expected_count],
            "flow {flow}, {crossing_ms:?}"
        );
    }
}
