//! Finds the changes between samples, and limits the rate of each subject's.
//!
//! Invariant: a subject's last recorded state is its present one, at most [`MEAN_INTERVAL_MS`] late.

use std::collections::HashMap;

use trenza_wire::control::ServiceState;
use trenza_wire::status::{EventKind, LinkState};

/// A subject that keeps changing gets one event in this time, after [`BURST_COUNT`] without a limit.
const MEAN_INTERVAL_MS: i64 = 60_000;
const BURST_COUNT: i64 = 30;

pub struct Change {
    pub time_ms: i64,
    pub kind: EventKind,
    pub skipped_count: Option<u32>,
}

struct Subject {
    /// The latest state, and since when it has lasted.
    kind: EventKind,
    time_ms: i64,
    unrecorded_count: u32,
    /// When the events so far would have ended at the mean rate.
    budget_time_ms: i64,
}

#[derive(Default)]
pub struct ChangeFilter(HashMap<(&'static str, String), Subject>);

impl ChangeFilter {
    /// `current` has the state of each subject that exists.
    pub fn list_changes(
        &mut self,
        now_ms: i64,
        current: impl Iterator<Item = EventKind>,
    ) -> Vec<Change> {
        let (mut previous, mut changes) = (std::mem::take(&mut self.0), Vec::new());
        for kind in current {
            let (kind_name, name) = kind.get_subject();
            let key = (kind_name, name.to_owned());
            let mut subject = previous.remove(&key).unwrap_or_else(|| Subject {
                unrecorded_count: (!is_initial(&kind)).into(),
                kind: kind.clone(),
                time_ms: now_ms,
                budget_time_ms: now_ms,
            });
            if has_changed(&subject.kind, &kind) {
                (subject.kind, subject.time_ms) = (kind, now_ms);
                subject.unrecorded_count += 1;
            }
            if subject.unrecorded_count > 0
                && subject.budget_time_ms - now_ms < BURST_COUNT * MEAN_INTERVAL_MS
            {
                subject.budget_time_ms = subject.budget_time_ms.max(now_ms) + MEAN_INTERVAL_MS;
                let skipped_count = std::mem::take(&mut subject.unrecorded_count) - 1;
                changes.push(Change {
                    time_ms: subject.time_ms,
                    kind: subject.kind.clone(),
                    skipped_count: (skipped_count > 0).then_some(skipped_count),
                });
            }
            self.0.insert(key, subject);
        }
        changes
    }
}

/// Whether a subject has this state before anything is measured.
fn is_initial(kind: &EventKind) -> bool {
    matches!(
        kind,
        EventKind::Link {
            state: LinkState::Idle | LinkState::Unproven,
            ..
        } | EventKind::Backup { in_use: false }
            | EventKind::Route { gateway: None, .. }
            | EventKind::Service {
                state: ServiceState::Unverified,
                ..
            }
    )
}

fn has_changed(old: &EventKind, new: &EventKind) -> bool {
    match (old, new) {
        // A link is tried anew for each gateway, and its reason has varying figures.
        (
            EventKind::Link {
                state: old_state,
                reason: old_reason,
                ..
            },
            EventKind::Link { state, reason, .. },
        ) => !is_initial(new) && (old_state, old_reason.is_some()) != (state, reason.is_some()),
        _ => old != new,
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn every_change_of_a_flapping_subject_is_recorded_or_counted() {
        for seed in 0..50 {
            let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
            let (mut filter, mut changes) = (ChangeFilter::default(), Vec::new());
            let (probability, mut in_use, mut change_count) =
                (rng.random::<f64>().powi(4), false, 0);
            for second in 0..=3660 {
                if (1..3600).contains(&second) && rng.random_bool(probability) {
                    (in_use, change_count) = (!in_use, change_count + 1);
                }
                let current = [EventKind::Backup { in_use }];
                changes.extend(filter.list_changes(second * 1000, current.into_iter()));
            }
            let counts = changes
                .iter()
                .map(|change| 1 + change.skipped_count.unwrap_or(0));
            assert_eq!(counts.sum::<u32>(), change_count, "seed {seed}");
            assert!(
                (change_count.min(30)..=91).contains(&(changes.len() as u32)),
                "seed {seed}"
            );
            assert!(
                changes
                    .last()
                    .is_none_or(|change| change.kind == EventKind::Backup { in_use })
            );
        }
    }
}
