//! Joins what several processes have seen of one stall.
//!
//! An agent knows a stall's cause, but not what happened while it did not run. A gateway knows that
//! part, and the stalls in the reports of agents that send no events.

mod links;

use trenza_wire::status::{Event, EventKind, StallCause, StallEvent};

use self::links::add_link_faults;

/// Two processes date the same instant within this time: a heartbeat's interval and a confirmation's delay.
const TOLERANCE_MS: i64 = 2500;
/// An agent's event and its report give the same length, except for rounding.
const LENGTH_TOLERANCE_MS: i64 = 50;

/// Replaces each group of overlapping stalls with one, which names the links' faults. `events` and the result are oldest first.
pub fn merge_stalls(events: Vec<Event>) -> Vec<Event> {
    let (stalls, mut merged): (Vec<_>, Vec<_>) =
        (events.into_iter()).partition(|event| event.get_stall().is_some());
    let (mut group, mut end_ms) = (Vec::new(), i64::MIN);
    for stall in stalls {
        if stall.time_ms > end_ms {
            merged.extend(merge_group(std::mem::take(&mut group)));
        }
        end_ms = end_ms.max(stall.get_end_ms());
        group.push(stall);
    }
    merged.extend(merge_group(group));
    merged.sort_by_key(|event| event.time_ms);
    add_link_faults(&mut merged);
    merged
}

/// Each gateway dates a reported stall by its own estimate of the report's transit. Such copies, which
/// have no cause, must not prolong the agent's own record or the least delayed copy.
fn remove_copies(parts: &mut Vec<Event>) {
    let is_reported =
        |part: &Event| (part.get_stall()).is_some_and(|stall| stall.cause == StallCause::Unknown);
    let ended = (parts.iter()).filter(|part| part.get_stall().is_some_and(|stall| stall.has_ended));
    let Some(original) = ended.min_by_key(|part| is_reported(part)).cloned() else {
        return;
    };
    parts.retain(|part| {
        let shift_ms = part.time_ms - original.time_ms;
        let is_copy = is_reported(part)
            && shift_ms >= -TOLERANCE_MS
            && part.get_end_ms() - shift_ms.max(0) <= original.get_end_ms() + LENGTH_TOLERANCE_MS
            && (shift_ms <= TOLERANCE_MS
                || part.get_end_ms() - shift_ms >= original.get_end_ms() - LENGTH_TOLERANCE_MS);
        part.id == original.id || !is_copy
    });
}

fn merge_group(mut parts: Vec<Event>) -> Option<Event> {
    remove_copies(&mut parts);
    let first = parts.first()?.clone();
    let end_ms = parts.iter().map(Event::get_end_ms).max()?;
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
