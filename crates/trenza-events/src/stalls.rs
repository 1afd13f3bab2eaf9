//! Joins what several processes have seen of one stall.
//!
//! An agent knows a stall's cause, but not what happened while it did not run. A gateway knows that
//! part, and the stalls in the reports of agents that send no events.

use trenza_wire::status::{Event, EventKind, StallCause, StallEvent};

/// Two processes date the same instant within this time: a heartbeat's interval and a confirmation's delay.
const TOLERANCE_MS: i64 = 2500;

/// Replaces each group of overlapping stalls with one. `events` and the result are oldest first.
pub fn merge_stalls(events: Vec<Event>) -> Vec<Event> {
    let (stalls, mut merged): (Vec<_>, Vec<_>) =
        (events.into_iter()).partition(|event| event.get_stall().is_some());
    let (mut group, mut end_ms) = (Vec::new(), i64::MIN);
    for stall in stalls {
        if stall.time_ms > end_ms {
            merged.extend(merge_group(std::mem::take(&mut group), end_ms));
        }
        end_ms = end_ms.max(stall.get_end_ms());
        group.push(stall);
    }
    merged.extend(merge_group(group, end_ms));
    merged.sort_by_key(|event| event.time_ms);
    merged
}

fn merge_group(mut parts: Vec<Event>, end_ms: i64) -> Option<Event> {
    let first = parts.first()?.clone();
    // A restart's part begins with the earlier fault, if there was one, so that fault is the cause.
    parts.sort_by_key(|part| match part.get_stall().map(|stall| stall.cause) {
        Some(StallCause::AgentRestart) => part.time_ms.saturating_add(TOLERANCE_MS),
        Some(StallCause::Unknown) => i64::MAX,
        _ => part.time_ms,
    });
    let mut merged = StallEvent {
        duration_ms: end_ms.abs_diff(first.time_ms),
        has_ended: false,
        ..parts[0].get_stall()?.clone()
    };
    for part in &parts {
        let stall = part.get_stall()?;
        merged.has_ended |= stall.has_ended && end_ms - part.get_end_ms() <= TOLERANCE_MS;
        for cause in std::iter::once(&stall.cause).chain(&stall.later_causes) {
            let is_known = *cause == merged.cause || merged.later_causes.contains(cause);
            if !is_known && *cause != StallCause::Unknown {
                merged.later_causes.push(*cause);
            }
        }
    }
    Some(Event {
        kind: EventKind::Stall(merged),
        ..first
    })
}
