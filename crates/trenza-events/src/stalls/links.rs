//! Adds to each stall what the links' events say about its period.

use std::collections::BTreeMap;

use trenza_wire::status::{AgentState, Event, EventKind, LinkState, StallCause, StallEvent};

use super::TOLERANCE_MS;

#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum LinkCondition {
    Good,
    Weak,
    Failed,
}

/// Each link's condition, and since when it has lasted.
type LinkConditions<'a> = BTreeMap<&'a str, (LinkCondition, i64)>;

/// `events` are oldest first, and their stalls do not overlap.
pub(super) fn add_link_faults(events: &mut [Event]) {
    let (mut links, mut stalls) = (LinkConditions::new(), Vec::new());
    // For each link, the number of stalls that had ended at its latest event.
    let mut stall_counts = BTreeMap::new();
    for (index, event) in events.iter().enumerate() {
        let current = (stalls.last_mut())
            .filter(|stall: &&mut StallLinks| event.time_ms < events[stall.index].get_end_ms());
        match &event.kind {
            EventKind::Stall(_) => stalls.push(StallLinks {
                index,
                worst: (links.iter())
                    .map(|(name, (condition, _))| (name.to_string(), *condition))
                    .collect(),
                began_without_link: false,
            }),
            EventKind::Link {
                link,
                state,
                reason,
            } => {
                let condition = match (state, reason) {
                    (LinkState::Down | LinkState::Failed, _) => LinkCondition::Failed,
                    (_, Some(_)) => LinkCondition::Weak,
                    _ => LinkCondition::Good,
                };
                links.insert(link, (condition, event.time_ms));
                let open_count = current.map_or(0, |stall| {
                    stall.record_condition(link, condition);
                    1
                });
                let previous_count = stall_counts.insert(link, stalls.len() - open_count);
                // The link has changed too often for its events since the previous one.
                if event.notes.skipped_count.is_some() {
                    for stall in &mut stalls[previous_count.unwrap_or(0)..] {
                        stall.record_condition(link, LinkCondition::Weak);
                    }
                }
            }
            EventKind::Agent { state } => {
                if let Some(stall) = current.filter(|_| *state == AgentState::Started) {
                    stall.began_without_link |= has_lost_links(&links, events[stall.index].time_ms);
                }
                links.clear();
            }
            _ => {}
        }
    }
    for links in stalls {
        if let EventKind::Stall(stall) = &mut events[links.index].kind {
            links.describe_stall(stall);
        }
    }
}

/// Whether all `links` have failed, the last of them in the stall that began at `start_ms`.
fn has_lost_links(links: &LinkConditions, start_ms: i64) -> bool {
    (links.values()).all(|(condition, _)| *condition == LinkCondition::Failed)
        && (links.values()).any(|(_, time_ms)| *time_ms >= start_ms - TOLERANCE_MS)
}

struct StallLinks {
    /// The stall's index in the events.
    index: usize,
    worst: BTreeMap<String, LinkCondition>,
    /// Whether an agent's process has lost its links, and ended before it had recorded the stall.
    began_without_link: bool,
}

impl StallLinks {
    fn record_condition(&mut self, link: &str, condition: LinkCondition) {
        let worst = self.worst.entry(link.into()).or_insert(condition);
        *worst = condition.max(*worst);
    }

    fn describe_stall(&self, stall: &mut StallEvent) {
        let list_links = |condition| {
            let links = self.worst.iter().filter(|(_, worst)| **worst == condition);
            Vec::from_iter(links.map(|(name, _)| name.clone()))
        };
        stall.failed_links = list_links(LinkCondition::Failed);
        stall.weak_links = list_links(LinkCondition::Weak);
        if self.began_without_link && stall.cause == StallCause::AgentRestart {
            (stall.later_causes).retain(|cause| *cause != StallCause::NoLink);
            stall.later_causes.insert(0, stall.cause);
            (stall.cause, stall.detail) = (StallCause::NoLink, None);
        }
    }
}
