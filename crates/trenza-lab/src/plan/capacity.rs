//! The limit of a `node_capacity` fault. It is relative to the node's own earlier use, so that one scenario
//! has the same effect at any scale, on any machine and in a simulation.

use super::Plan;
use crate::scenario::FaultKind;
use crate::time::{Period, SECOND, Time};

/// The use in this time before a node's first limit is 100% for all of its limits.
const REFERENCE_DURATION: Time = 5 * SECOND;

/// Follows one node's schedule of limits.
#[derive(Default)]
pub struct CapacitySchedule {
    /// Each with its share of `reference_rate`, in order of start.
    limits: Vec<(Period, f64)>,
    /// The time and the total use at the start of the reference period.
    first_sample: Option<(Time, u64)>,
    /// In units of use per second.
    reference_rate: Option<f64>,
}

impl Plan {
    /// The `node_capacity` faults of the node at `index`.
    pub fn plan_capacity(&self, index: usize) -> CapacitySchedule {
        let mut limits = Vec::new();
        for (fault_index, fault) in self.scenario.faults.iter().enumerate() {
            if let FaultKind::NodeCapacity {
                node_index,
                capacity_percent,
            } = fault.kind
                && node_index.is_none_or(|each| usize::from(each) == index)
            {
                let periods = self.list_occurrences(fault_index, None);
                limits.extend(periods.map(|period| (period, capacity_percent / 100.0)));
            }
        }
        limits.sort_by_key(|(period, _)| period.start);
        CapacitySchedule {
            limits,
            ..CapacitySchedule::default()
        }
    }

    /// Whether any node has a `node_capacity` fault.
    pub fn has_capacity_faults(&self) -> bool {
        let mut faults = self.scenario.faults.iter();
        faults.any(|fault| matches!(fault.kind, FaultKind::NodeCapacity { .. }))
    }
}

impl CapacitySchedule {
    /// The node has had `total_use` until `now`. Returns its limit in the same units per second, if it has one.
    pub fn update_limit(&mut self, now: Time, total_use: u64) -> Option<f64> {
        let start = self.limits.first()?.0.start;
        if self.reference_rate.is_none() && start <= now + REFERENCE_DURATION {
            let (time, earlier_use) = *self.first_sample.get_or_insert((now, total_use));
            let rate = (total_use - earlier_use) as f64 * SECOND as f64 / (now - time) as f64;
            self.reference_rate = (start <= now && time < now).then_some(rate);
        }
        let mut limits = self.limits.iter().rev();
        let (_, share) = limits.find(|(period, _)| period.contains(&now))?;
        Some(share * self.reference_rate?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_limit_applies_to_the_use_before_the_first() {
        let limits = [(10..40, 2.0), (20..30, 0.5)];
        let limits =
            limits.map(|(period, share)| (period.start * SECOND..period.end * SECOND, share));
        let mut schedule = CapacitySchedule {
            limits: limits.into(),
            ..CapacitySchedule::default()
        };
        for time_s in 0..50 {
            let expected = match time_s {
                20..30 => Some(7.5),
                10..40 => Some(30.0),
                _ => None,
            };
            let limit = schedule.update_limit(time_s * SECOND, time_s * time_s);
            assert_eq!(limit, expected, "time_s = {time_s}");
        }
    }
}
