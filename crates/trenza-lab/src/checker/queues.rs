//! Tells which violations of the recovery bound no reaction to the fault could have prevented.
//!
//! A link's queue is a FIFO, so a packet's arrival shows how long the bytes that had entered up to it
//! took to drain. A violation is unavoidable if on every usable link the bytes that entered before any
//! feedback on a stall or a fall of the rate could reach the sender take the whole bound.

use trenza_emulator::{Capacity, Direction};

use super::VehicleChecker;
use crate::plan::{LinkState, Usability};
use crate::time::{MILLISECOND, Period, Time, from_duration, intersect, measure, merge_periods};

/// A packet that entered earlier than this before a fault was waiting behind the sender's own queue.
const MAX_PRIOR_QUEUE: Time = 100 * MILLISECOND;

impl VehicleChecker<'_, '_> {
    /// Whether a flow that may use `links` could deliver nothing in the violated `period`.
    pub(super) fn is_unavoidable<'a>(
        &self,
        mut links: impl Iterator<Item = &'a Usability>,
        is_uplink: bool,
        period: &Period,
    ) -> bool {
        let direction = if is_uplink {
            Direction::Uplink
        } else {
            Direction::Downlink
        };
        let is_unusable = |link: &Usability| {
            let mut periods = link.periods.iter();
            periods.all(|usable| intersect(usable, period).is_empty())
        };
        let takes_bound =
            |crossing: &Period| crossing.end >= crossing.start.max(period.start) + measure(period);
        links.all(|link| {
            is_unusable(link)
                || self
                    .list_crossings_before_feedback(link, direction)
                    .iter()
                    .any(|crossing| crossing.start < period.end && takes_bound(crossing))
        })
    }

    /// The slow crossings of packets that were sent before any feedback on the fault that began their queue.
    fn list_crossings_before_feedback(
        &self,
        link: &Usability,
        direction: Direction,
    ) -> Vec<Period> {
        let states = link.link.states.iter();
        let reorder_delay = states.map(|state| state.config.channel(direction).reorder_delay);
        let reorder_delay = from_duration(reorder_delay.max().unwrap_or_default());
        let mut crossings: Vec<Period> = self.recording.wires[self.vehicle]
            .slow_crossings
            .iter()
            .filter(|crossing| crossing.interface == link.link.interface)
            .filter(|crossing| crossing.is_uplink == (direction == Direction::Uplink))
            .map(|crossing| crossing.period.start..crossing.period.end - reorder_delay)
            .collect();
        let faults = self.list_feedback_delays(link, direction);
        let find_cause = |queue: Period| {
            let mut causes = faults.iter().filter(|fault| {
                (fault.start.saturating_sub(MAX_PRIOR_QUEUE)..fault.end).contains(&queue.start)
            });
            Some(queue.start..causes.next()?.end)
        };
        let queues = merge_periods(crossings.iter().cloned());
        let periods: Vec<Period> = queues.into_iter().filter_map(find_cause).collect();
        crossings.retain(|crossing| {
            periods
                .iter()
                .any(|period| period.contains(&crossing.start))
        });
        crossings
    }

    /// The time from each stall or fall of the rate until an immediate acknowledgment would be missing.
    fn list_feedback_delays(&self, link: &Usability, direction: Direction) -> Vec<Period> {
        let get_delay = |state: &LinkState| {
            from_duration(state.config.uplink.delay + state.config.uplink.jitter)
        };
        let get_rate = |state: &LinkState| match state.config.channel(direction).capacity {
            Capacity::Rate(rate) => Some(rate),
            Capacity::Trace { .. } => None,
        };
        let states = &link.link.states;
        let mut delays = Vec::new();
        for [old, new] in states.array_windows() {
            let rates = get_rate(old).zip(get_rate(new));
            if new.is_stalled && !old.is_stalled {
                // A stall stops the acknowledgments too.
                delays.push(new.start..new.start + get_delay(old));
            } else if !new.is_stalled && rates.is_some_and(|(old, new)| new < old) {
                let rtt = get_delay(old) + get_delay(old).min(get_delay(new));
                delays.push(new.start..new.start + rtt);
            }
        }
        let profile = &self.plan.get_group(self.vehicle).links[&link.link.interface];
        let cell = self.plan.cells.get(profile);
        let cell = cell.filter(|_| direction == Direction::Uplink);
        for [(_, old_rate), (time, rate)] in cell.iter().flat_map(|cell| cell.rates.array_windows())
        {
            let state = &states[states.partition_point(|state| state.start <= *time) - 1];
            if rate < old_rate && !state.is_stalled {
                delays.push(*time..time + 2 * get_delay(state));
            }
        }
        delays.sort_by_key(|delay| delay.end);
        delays
    }
}
