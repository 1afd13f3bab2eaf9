//! Which of the connected gateways a forward uses.
//!
//! Invariant: a forward uses a gateway without a fault if it has one, and leaves it only for the
//! primary. While all have faults, it changes only after a refused connection, and at most once for
//! each. Only a gateway's own word, or the next connection's attempt, removes a fault.

use std::time::Duration;

use tokio::time::Instant;

/// The least time between two attempts on a gateway that has refused a connection.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Why a gateway is not used, mildest first.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub enum Fault {
    /// It takes connections, but has asked for them to go elsewhere, or has not answered a probe yet.
    Diverted,
    /// It has refused a connection at this time.
    Refused(Instant),
    /// It has no connector for the service, or relays nothing.
    Unreachable,
}

/// `faults` has one entry for each connection, and `primary` and `current` are indices of it.
pub struct Candidates<'a> {
    pub faults: &'a [Option<Fault>],
    pub primary: Option<usize>,
    pub current: Option<usize>,
}

impl Candidates<'_> {
    pub fn select_index(&self) -> Option<usize> {
        let is_serving = |index: &usize| self.faults[*index].is_none();
        let preferred = [self.primary, self.current].into_iter().flatten();
        let mut indices = preferred.chain(0..self.faults.len());
        let is_diverted = |index: &usize| self.faults[*index] == Some(Fault::Diverted);
        (indices.clone().find(is_serving))
            .or(self.current.filter(is_diverted))
            .or_else(|| indices.clone().find(is_diverted))
            .or(self.current)
            .or_else(|| indices.next())
    }

    /// If every gateway has refused, the one that has done so first, and when to try it again.
    pub fn find_retry(&self) -> Option<(Instant, usize)> {
        let faults = self.faults.iter().enumerate();
        match faults.min_by_key(|(_, fault)| **fault)? {
            (index, Some(Fault::Refused(time))) => Some((*time + RETRY_DELAY, index)),
            _ => None,
        }
    }

    /// Whether another gateway should be dialed.
    pub fn needs_search(&self) -> bool {
        !self.faults.is_empty() && self.faults.iter().all(Option::is_some)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn the_selection_is_stable_and_never_has_a_worse_fault_than_it_must() {
        let now = Instant::now();
        for seed in 0..20_000 {
            let mut random = StdRng::seed_from_u64(seed);
            let count = random.random_range(1..5);
            let faults = Vec::from_iter((0..count).map(|_| {
                let time = now + Duration::from_millis(random.random_range(0..5000));
                let faults = [Fault::Diverted, Fault::Refused(time), Fault::Unreachable];
                faults.get(random.random_range(0..4)).copied()
            }));
            let mut draw_index =
                || Some(random.random_range(0..=count)).filter(|each| *each < count);
            let mut candidates = Candidates {
                faults: &faults,
                primary: draw_index(),
                current: draw_index(),
            };
            let (index, best) = (
                candidates.select_index().unwrap(),
                faults.iter().min().unwrap(),
            );
            if *best <= Some(Fault::Diverted) {
                assert_eq!(faults[index], *best, "seed {seed}");
                assert_eq!(candidates.find_retry(), None, "seed {seed}");
            }
            if let Some(current) = candidates.current.filter(|each| *each != index) {
                let is_return = Some(index) == candidates.primary;
                assert!(faults[index] < faults[current] || is_return, "seed {seed}");
            }
            if let Some(primary) = candidates.primary.filter(|each| faults[*each].is_none()) {
                assert_eq!(index, primary, "seed {seed}");
            }
            assert_eq!(candidates.needs_search(), best.is_some(), "seed {seed}");
            candidates.current = Some(index);
            assert_eq!(candidates.select_index(), Some(index), "seed {seed}");
        }
    }
}
