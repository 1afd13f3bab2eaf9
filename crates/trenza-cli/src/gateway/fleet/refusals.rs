//! The certificates that this node has refused lately, as the reason for a vehicle's silence.

use std::collections::HashMap;

use trenza_wire::status::{VehicleState, VehicleStatus, sanitize_text};

/// A refused agent's backoff reaches about 30 s. This period outlasts one lost attempt.
const RETENTION_MS: i64 = 90_000;

#[derive(Default)]
pub struct Refusals {
    count: u64,
    /// The names at the latest update.
    names: Vec<String>,
    /// The time and the error of the latest refusal, by the certificate's unauthenticated name.
    entries: HashMap<String, (i64, String)>,
}

impl Refusals {
    /// `peers` are the names and errors of the latest of `count` refusals, newest first, each name once.
    pub fn update<'a>(
        &mut self,
        now_ms: i64,
        count: u64,
        peers: impl Iterator<Item = &'a (String, String)> + Clone,
    ) {
        let new_count = count.saturating_sub(std::mem::replace(&mut self.count, count));
        (self.entries).retain(|_, (time_ms, _)| now_ms - *time_ms < RETENTION_MS);
        let names = Vec::from_iter(peers.clone().map(|(name, _)| name.clone()));
        let moved_count = count_moved_names(&names, &self.names);
        self.names = names;
        // Repeated refusals of the first name move none.
        for (name, error) in peers.take(moved_count.max(new_count.min(1) as usize)) {
            let mut reason = format!("refused a certificate with its name: {error}");
            sanitize_text(&mut reason);
            self.entries.insert(name.clone(), (now_ms, reason));
        }
    }

    /// Replaces the reasons of the vehicles that have been refused since their last packet. One that
    /// had shut down is running again.
    pub fn add_reasons(&self, now_ms: i64, vehicles: &mut [VehicleStatus]) {
        for vehicle in vehicles {
            if let Some((time_ms, reason)) = self.entries.get(&vehicle.name)
                && !vehicle.state.is_current()
                && *time_ms > vehicle.packet_time_ms.max(now_ms - RETENTION_MS)
            {
                vehicle.reasons = vec![reason.clone()];
                if vehicle.state == VehicleState::Offline {
                    vehicle.state = VehicleState::Stalled;
                }
            }
        }
    }
}

/// The least number of `names` that have moved to the front of the `previous` list.
fn count_moved_names(names: &[String], previous: &[String]) -> usize {
    let mut previous = previous.iter().rev();
    let is_unmoved = |name: &&String| previous.any(|other| other == *name);
    names.len() - names.iter().rev().take_while(is_unmoved).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the refusals after each of `lists`, which has the number of new ones and the names.
    fn create_refusals(lists: &[(u64, &str)]) -> Refusals {
        let mut refusals = Refusals::default();
        for (index, (new_count, names)) in lists.iter().enumerate() {
            let peers = Vec::from_iter(names.chars().map(|name| (name.into(), "Revoked".into())));
            let now_ms = 1 + index as i64 * RETENTION_MS;
            refusals.update(now_ms, refusals.count + new_count, peers.iter());
        }
        refusals
    }

    #[test]
    fn every_name_that_was_refused_between_two_samples_is_recorded() {
        let refusals = create_refusals(&[(3, "cba"), (9, "edbca")]);
        let mut names = Vec::from_iter(refusals.entries.keys());
        names.sort();
        assert_eq!(names, ["b", "d", "e"]);
    }

    #[test]
    fn a_refusal_outlasts_the_longest_backoff_of_an_agent() {
        let mut vehicles = [VehicleStatus {
            name: "a".into(),
            state: VehicleState::Offline,
            ..VehicleStatus::default()
        }];
        create_refusals(&[(1, "a")]).add_reasons(66_000, &mut vehicles);
        assert_eq!(vehicles[0].state, VehicleState::Stalled);
    }

    #[test]
    fn a_vehicle_that_is_refused_after_a_clean_stop_is_stalled() {
        let mut vehicles = [0, 5].map(|packet_time_ms| VehicleStatus {
            name: "a".into(),
            state: VehicleState::Offline,
            packet_time_ms,
            ..VehicleStatus::default()
        });
        create_refusals(&[(1, "a")]).add_reasons(10, &mut vehicles);
        let states = vehicles.map(|vehicle| vehicle.state);
        assert_eq!(states, [VehicleState::Stalled, VehicleState::Offline]);
    }
}
