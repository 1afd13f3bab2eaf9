//! The budget of the packets that a link originates outside its congestion window.
//!
//! Liveness probes, stall probes and address challenges all become more frequent when answers are late,
//! which is when the peer has no room for them. The probes of a link together keep at most one packet in
//! the queue that the gateway reports. A peer that is too busy to answer sends no report, so its silence
//! lowers the budget too.

use std::time::Duration;

use super::health::RECOVERY_PROBE_INTERVAL;
use super::{Link, LinkHealth};
use crate::Instant;

/// A packet costs this multiple of a short queue's delay, up to `RECOVERY_PROBE_INTERVAL`.
const SHORT_QUEUE_FACTOR: u32 = 4;
/// No flow waits for a standby gateway, so a packet in its queue costs this much more.
const STANDBY_FACTOR: u32 = 4;
/// A packet costs at least this fraction of the time for which the link has been overdue and silent.
const SILENCE_DIVISOR: u32 = 4;
/// A silent link may be down, and its return must be found within the recovery bound.
const MAX_SILENCE_COST: Duration = Duration::from_millis(100);
/// A healthy link's probe yields to a queue for at most the usual idle interval, plus that queue's delay.
const MAX_PROBE_DEFERRAL: Duration = Duration::from_millis(600);

#[derive(Default)]
pub(super) struct BypassBudget {
    /// The packet's cost is computed when the next is due, so that a new report takes effect at once.
    last_packet_time: Instant,
}

impl Link {
    /// When the budget permits the next packet.
    pub(super) fn next_bypass_time(&self, now: Instant) -> Instant {
        let (health, last_time) = (&self.health, self.bypass_budget.last_packet_time);
        let silence = match health.state() {
            LinkHealth::Healthy => Duration::ZERO,
            _ => last_time - health.unhealthy_since().max(health.last_received()),
        };
        let delay = self.overload.get_queue_delay(now);
        let mut queue_cost = delay.max(RECOVERY_PROBE_INTERVAL.min(SHORT_QUEUE_FACTOR * delay));
        if self.is_to_standby_gateway() {
            queue_cost *= STANDBY_FACTOR;
        }
        // The link's timer must not sleep beyond the report's expiry.
        let queue_time = (last_time + queue_cost).min(self.overload.end_time());
        let max_cost = (health.get_backlog_probe_interval()).unwrap_or(MAX_SILENCE_COST);
        queue_time.max(last_time + max_cost.min(silence / SILENCE_DIVISOR))
    }

    /// When the budget permits a liveness probe. Those of a working link leave a share to stall probes.
    pub(crate) fn get_earliest_probe_time(&self, now: Instant) -> Instant {
        let (health, delay) = (&self.health, self.overload.get_queue_delay(now));
        let share_time = match health.state() {
            LinkHealth::Healthy => {
                // A receiver's rebinding passes a delayed feed queue twice, which leaves the bound no time for more.
                let extension = delay * u32::from(!self.is_feed_queue_delayed(now));
                let deferral = (2 * SHORT_QUEUE_FACTOR * delay).min(MAX_PROBE_DEFERRAL + extension);
                health.last_probe().max(health.latest_round_trip()) + deferral
            }
            LinkHealth::Suspect => health.last_probe() + MAX_SILENCE_COST,
            LinkHealth::Failed | LinkHealth::Unproven => Instant::ZERO,
        };
        let copy_time = health.last_probe() + self.standing_delay.get_copy_interval(now);
        share_time.max(copy_time).max(self.next_bypass_time(now))
    }

    /// The least time between two stall probes of one connection, while acknowledgments arrive late.
    pub(crate) fn get_copy_interval(&self, now: Instant) -> Duration {
        let interval = self.standing_delay.get_copy_interval(now);
        match self.is_to_standby_gateway() {
            true => interval * STANDBY_FACTOR,
            false => interval,
        }
    }

    /// The least time between one connection's stall probes that a reported or a measured queue causes.
    pub(crate) fn get_probe_spacing(&self, now: Instant) -> Duration {
        (self.overload.get_queue_delay(now)).max(self.get_copy_interval(now))
    }

    pub(crate) fn charge_bypass_packet(&mut self, now: Instant) {
        self.bypass_budget.last_packet_time = now;
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::link::ProbeRole;
    use crate::{FourTuple, InterfaceId};

    const START: Instant = Instant::from_nanos(10_000_000_000);

    fn create_link(role: ProbeRole) -> Link {
        let remote = ([127, 0, 0, 1], 1).into();
        let route = FourTuple {
            interface: InterfaceId(0),
            local_ip: None,
            remote,
        };
        let mut link = Link::new(Instant::ZERO, 0, route, Default::default(), role);
        link.health
            .on_round_trip(START, START - Duration::from_millis(30));
        link
    }

    /// The times of the packets in 3 s, if one is offered every millisecond.
    fn list_packet_times(link: &mut Link, queue_delay: Duration) -> Vec<Instant> {
        let times = (0..3000).map(|time_ms| START + Duration::from_millis(time_ms));
        let send_packet = |now: &Instant| {
            link.set_queue_delay(*now, queue_delay);
            let is_due = link.next_bypass_time(*now) <= *now;
            is_due.then(|| link.charge_bypass_packet(*now)).is_some()
        };
        times.filter(send_packet).collect()
    }

    proptest! {
        #[test]
        fn reported_queue_holds_at_most_one_packet(delay_ms in 1..1400_u64, is_failed: bool) {
            let (mut link, delay) = (create_link(ProbeRole::Client), Duration::from_millis(delay_ms));
            if is_failed {
                link.health.mark_failed(START);
            }
            let times = list_packet_times(&mut link, delay);
            prop_assert!(times.len() >= 3);
            for pair in times.windows(2) {
                prop_assert!((delay..=delay.max(RECOVERY_PROBE_INTERVAL)).contains(&(pair[1] - pair[0])));
            }
        }
    }

    #[test]
    fn silence_lowers_the_budget_without_a_report() {
        let mut link = create_link(ProbeRole::Client);
        link.health.on_overdue(START, START);
        assert!(list_packet_times(&mut link, Duration::ZERO).len() < 60);
        let mut healthy_link = create_link(ProbeRole::Client);
        assert_eq!(
            list_packet_times(&mut healthy_link, Duration::ZERO).len(),
            3000
        );
    }

    #[test]
    fn stall_probe_defers_the_liveness_probe_and_more_for_a_standby() {
        for (role, expected_ms) in [(ProbeRole::Client, 300), (ProbeRole::StandbyGateway, 1200)] {
            let mut link = create_link(role);
            link.health.mark_failed(START);
            link.set_queue_delay(START, Duration::from_millis(300));
            link.charge_bypass_packet(START);
            assert_eq!(
                (link.get_earliest_probe_time(START) - START).as_millis(),
                expected_ms
            );
        }
    }

    #[test]
    fn only_copies_to_a_standby_yield_to_a_severe_queue_until_its_next_probe() {
        for (role, queue_ms, expected) in [
            (ProbeRole::Client, 150, false),
            (ProbeRole::StandbyGateway, 50, false),
            (ProbeRole::StandbyGateway, 150, true),
        ] {
            let mut link = create_link(role);
            link.set_queue_delay(START, Duration::from_millis(queue_ms));
            for now in [START, START + Duration::from_secs(2)] {
                assert_eq!(link.must_shed_copies(now), expected, "{role:?} {queue_ms}");
            }
        }
    }

    #[test]
    fn presumed_queue_delays_hedges_and_is_no_report() {
        let mut link = create_link(ProbeRole::Client);
        link.presume_queue_delay(START, Duration::from_millis(80));
        assert!(link.overload.was_recently_severe(START));
        assert!(!link.overload.has_report_beyond(START));
    }
}
