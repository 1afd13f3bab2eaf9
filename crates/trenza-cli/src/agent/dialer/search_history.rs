//! The gateways that a forward has tried, and is no longer connected to.
//!
//! Invariant: however far apart a forward's attempts are, up to [`REFUSAL_LIFETIME`], a gateway that has
//! refused one is dialed after all that have not, and before those that have refused more recently.

use std::time::Duration;

use tokio::time::Instant;

use super::selection::Fault;

/// Outlasts the longest delay between two attempts of an upload, for each of several gateways.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(3600);

pub struct SearchHistory<Gateway> {
    /// Each gateway with the time of its refusal. Any other fault lasts for one round of the search.
    entries: Vec<(Gateway, Option<Instant>)>,
}

impl<Gateway: Copy + PartialEq> SearchHistory<Gateway> {
    pub fn new() -> Self {
        let entries = Vec::new();
        Self { entries }
    }

    pub fn add_gateway(&mut self, gateway: Gateway, fault: Option<Fault>) {
        self.entries.retain(|(other, _)| *other != gateway);
        self.entries.push(match fault {
            Some(Fault::Refused(time)) => (gateway, Some(time)),
            _ => (gateway, None),
        });
    }

    /// The gateways that a search at `now` does not dial.
    pub fn list_avoided(&mut self, now: Instant) -> impl Iterator<Item = Gateway> {
        (self.entries).retain(|(_, time)| time.is_none_or(|time| now - time < REFUSAL_LIFETIME));
        self.entries.iter().map(|(gateway, _)| *gateway)
    }

    pub fn end_round(&mut self) {
        self.entries.retain(|(_, time)| time.is_some());
    }

    /// Lets the next search dial the gateway with the earliest refusal, unless one of the connected
    /// gateways, which have `faults`, has refused before it. Returns whether there is such a gateway.
    pub fn admit_earliest_refusal(&mut self, faults: &[Option<Fault>]) -> bool {
        let times = self.entries.iter().enumerate();
        let earliest = times.filter_map(|(index, (_, time))| Some(((*time)?, index)));
        let is_next = |(time, _): &(Instant, usize)| {
            !(faults.iter()).any(|each| matches!(each, Some(Fault::Refused(other)) if other < time))
        };
        let next = earliest.min().filter(is_next);
        next.map(|(_, index)| self.entries.remove(index)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn refused_attempts_visit_the_gateways_in_turn_whichever_connections_are_released() {
        for seed in 0..2000 {
            let mut random = StdRng::seed_from_u64(seed);
            let count = random.random_range(1..10);
            let (mut now, mut history) = (Instant::now(), SearchHistory::new());
            let mut connected: Vec<(usize, Option<Fault>)> = Vec::new();
            for attempt in 0..4 * count {
                now += Duration::from_secs(random.random_range(1..300));
                let faults = Vec::from_iter(connected.iter().map(|(_, fault)| *fault));
                let gateway = loop {
                    let mut avoided = Vec::from_iter(history.list_avoided(now));
                    avoided.extend(connected.iter().map(|(gateway, _)| *gateway));
                    if let Some(gateway) = (0..count).find(|each| !avoided.contains(each)) {
                        break gateway;
                    }
                    history.end_round();
                    if !history.admit_earliest_refusal(&faults) {
                        connected.sort_by_key(|(_, fault)| *fault);
                        break connected.remove(0).0;
                    }
                };
                assert_eq!(gateway, attempt % count, "seed {seed}");
                for (gateway, fault) in connected.extract_if(.., |_| random.random()) {
                    history.add_gateway(gateway, fault);
                }
                connected.push((gateway, Some(Fault::Refused(now))));
            }
        }
    }
}
