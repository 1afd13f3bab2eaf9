//! Joins the parts of a stall that spans a restart of the agent.
//!
//! An agent knows only its own uptime, and a vehicle's clock may be wrong. The stall's start
//! therefore comes from the gateway's record of the previous process, and its end from the new one.

use trenza_wire::status::{PARKED_DURATION_MS, Resumption, Stall, VehicleReport, VehicleStatus};

/// A heartbeat's interval and a confirmation's delay can account for a shorter gap.
const MIN_STALL_DURATION_MS: i64 = 2500;

/// Since when the feed in `row` has not arrived, if the agent's process was replaced at `restart_time_ms`.
pub fn find_interruption(row: &VehicleStatus, restart_time_ms: i64) -> Option<i64> {
    let (report, report_time_ms) = row.report.as_ref().zip(row.report_time_ms)?;
    // That process may itself have ended before it got the feed back.
    let inherited =
        (row.interruption_time_ms).filter(|_| report.feed.resumption == Resumption::Pending);
    let last_time_ms = match report.feed.age_ms.is_some() || report.feed.error.is_some() {
        true => report_time_ms.max(row.evidence_time_ms.unwrap_or(0)),
        false => inherited?,
    };
    let start_ms = row.find_stall_start().or(row.feed_time_ms).or(inherited);
    (restart_time_ms - last_time_ms < PARKED_DURATION_MS).then(|| start_ms.unwrap_or(last_time_ms))
}

/// Adds the stall from `start_ms` until the feed's first delivery to `report`, which was made at
/// `report_time_ms`. It replaces the part that the agent has seen.
pub fn add_restart_stall(report: &mut VehicleReport, report_time_ms: i64, start_ms: i64) {
    let uptime_ms = report.uptime_ms;
    let end_age_ms = match report.feed.resumption {
        Resumption::UptimeMs(delivery_ms) => uptime_ms.saturating_sub(delivery_ms),
        Resumption::Pending if report.feed.is_failing() => 0,
        _ => return,
    };
    let age_ms = report_time_ms - start_ms;
    if age_ms - end_age_ms.cast_signed() < MIN_STALL_DURATION_MS {
        return;
    }
    // A report has only the latest stalls, and this one is the oldest.
    let is_complete = report.stall_count == report.stalls.len() as u64;
    let previous_length = report.stalls.len();
    report.stalls.retain(|stall| stall.age_ms < end_age_ms);
    if is_complete || report.stalls.len() < previous_length {
        report.stalls.push(Stall {
            age_ms: age_ms.cast_unsigned(),
            duration_ms: age_ms.cast_unsigned() - end_age_ms,
        });
        report.stall_count = report.stall_count.max(report.stalls.len() as u64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parked_vehicle_and_one_without_a_feed_have_no_interruption() {
        for (age_ms, restart_time_ms, expected) in [
            (Some(100), 120_000, Some(104_000)),
            (Some(100), 900_000, None),
            (None, 120_000, None),
        ] {
            let mut report = VehicleReport::default();
            report.feed.age_ms = age_ms;
            let row = VehicleStatus {
                report: Some(report.into()),
                report_time_ms: Some(100_000),
                evidence_time_ms: Some(104_000),
                ..VehicleStatus::default()
            };
            assert_eq!(find_interruption(&row, restart_time_ms), expected);
        }
    }

    #[test]
    fn the_stall_lasts_from_the_interruption_to_the_first_delivery() {
        // Each pair is an age and a duration in seconds. The agent started 16 s after the interruption.
        for (resumption, stalls, expected) in [
            (
                Resumption::UptimeMs(4000),
                &[(10, 3), (30, 4)][..],
                &[(10, 3), (46, 20)][..],
            ),
            (Resumption::UptimeMs(1000), &[], &[(46, 17)]),
            (Resumption::Pending, &[(30, 30)], &[(46, 46)]),
            (Resumption::Absent, &[], &[]),
        ] {
            let mut report = VehicleReport {
                uptime_ms: 30_000,
                stall_count: stalls.len() as u64,
                stalls: Vec::from_iter(stalls.iter().map(|(age_s, duration_s)| Stall {
                    age_ms: age_s * 1000,
                    duration_ms: duration_s * 1000,
                })),
                ..VehicleReport::default()
            };
            report.feed.late = resumption == Resumption::Pending;
            report.feed.resumption = resumption;
            add_restart_stall(&mut report, 146_000, 100_000);
            let stalls = (report.stalls.iter()).map(|s| (s.age_ms / 1000, s.duration_ms / 1000));
            assert_eq!(Vec::from_iter(stalls), expected);
            assert_eq!(report.stall_count, expected.len() as u64);
        }
    }
}
