//! When a backup link carries data: only while no other link suffices, be that regular or a faster backup.
//!
//! `journal/scheduling-by-age.md` has the measurements behind the constants.

use std::time::Duration;

use crate::Instant;
use crate::link::Link;

/// The age beyond the best unloaded RTT that is tolerated. It covers a busy peer's acknowledgment
/// delay and the repair of one loss on a cellular link.
pub(crate) const AGE_MARGIN: Duration = Duration::from_millis(250);
/// A byte that has waited for less than this share of the backup's one-way delay will probably
/// arrive on a regular link before a copy could.
const MIN_DELAY_SHARE: f32 = 0.75;
/// An older RTT sample says nothing about the backup's present queue.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(3);
/// A gateway's queue explains this multiple of its length: a packet, its retransmission, and growth.
const GATEWAY_QUEUE_FACTOR: u32 = 3;
/// Transmission and jitter delay a packet on a backup by up to this much, without any queue.
const BACKUP_JITTER: Duration = Duration::from_millis(80);
/// A backup is kept for as long again as it was needed, within these limits.
const MIN_HOLD: Duration = Duration::from_millis(300);
const MAX_HOLD: Duration = Duration::from_secs(2);

/// What the sender knows about the choice between its regular links and one backup.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BackupEstimate {
    /// The unloaded RTT of the best regular link: the recent one, and the least ever.
    regular_rtt: Duration,
    least_regular_rtt: Duration,
    backup_rtt: Duration,
    /// The time that the backup needs to transmit the bytes that wait.
    drain_time: Duration,
    /// The backup's RTT above its least, if it has a recent sample.
    backup_queue: Option<Duration>,
    /// The queue that the gateway reports. It infers that from the delays of all its clients' links.
    reported_queue: Duration,
}

impl BackupEstimate {
    pub(crate) fn new(now: Instant, regular: &Link, backup: &Link, backlog: u64) -> Self {
        let has_sample = now - backup.health.last_progress() < SAMPLE_LIFETIME;
        Self {
            regular_rtt: regular.rtt.min(),
            least_regular_rtt: regular.least_rtt(),
            backup_rtt: backup.rtt.min(),
            drain_time: Duration::from_secs_f32(backlog as f32 / backup.congestion.rate() as f32),
            backup_queue: has_sample
                .then(|| backup.rtt.latest().saturating_sub(backup.least_rtt())),
            reported_queue: regular.overload.get_queue_delay(now),
        }
    }

    /// Whether only a round trip on the backup can tell an overloaded gateway from many weak links.
    pub(crate) fn needs_backup_sample(&self) -> bool {
        self.backup_queue.is_none() && !self.reported_queue.is_zero()
    }

    /// The delay that the backup would not avoid.
    pub(super) fn compute_shared_delay(&self) -> Duration {
        let Some(backup_queue) = self.backup_queue else {
            return GATEWAY_QUEUE_FACTOR * self.reported_queue;
        };
        let gateway_queue = self
            .reported_queue
            .min(backup_queue.saturating_sub(BACKUP_JITTER));
        backup_queue.max(GATEWAY_QUEUE_FACTOR * gateway_queue)
    }

    /// The age of an unacknowledged byte from which the backup is expected to deliver clearly sooner.
    pub(crate) fn compute_age_limit(&self) -> Duration {
        let delay = self.backup_rtt / 2;
        // A link that has become slower raises the limit only a little, or its tail would be worse than
        // that of a dead link.
        let usual_rtt = self
            .regular_rtt
            .min(self.least_regular_rtt.saturating_add(delay / 2));
        (usual_rtt.min(self.backup_rtt) + AGE_MARGIN)
            .max(delay.mul_f32(MIN_DELAY_SHARE))
            .max(self.drain_time)
            + self.compute_shared_delay()
    }
}

/// The period in which a backup is in use. It outlasts its cause, so that a link that is often late
/// does not get the feed back for each short period in which it is not.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct BackupDemand {
    start: Instant,
    end: Instant,
}

impl BackupDemand {
    pub(crate) fn is_active(&self, now: Instant) -> bool {
        now < self.end
    }

    /// Records that the age is above its limit.
    pub(crate) fn extend(&mut self, now: Instant) {
        if now - self.end > MAX_HOLD || self.end == Instant::ZERO {
            self.start = now;
        }
        self.end = now + (now - self.start).clamp(MIN_HOLD, MAX_HOLD);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at_ms(milliseconds: u64) -> Instant {
        Instant::ZERO + Duration::from_millis(milliseconds)
    }

    fn create_estimate(rtts_ms: [u64; 3]) -> BackupEstimate {
        let [least_regular_rtt, regular_rtt, backup_rtt] = rtts_ms.map(Duration::from_millis);
        BackupEstimate {
            regular_rtt,
            least_regular_rtt,
            backup_rtt,
            drain_time: Duration::ZERO,
            backup_queue: None,
            reported_queue: Duration::ZERO,
        }
    }

    fn compute_limit_ms(rtts_ms: [u64; 3]) -> u128 {
        create_estimate(rtts_ms).compute_age_limit().as_millis()
    }

    #[test]
    fn age_limit_follows_the_best_rtt() {
        assert_eq!(compute_limit_ms([30, 30, 650]), 280);
        assert_eq!(compute_limit_ms([650, 650, 650]), 900);
        assert_eq!(compute_limit_ms([650, 650, 30]), 280);
    }

    #[test]
    fn age_limit_follows_only_a_small_rise_of_the_rtt() {
        assert_eq!(compute_limit_ms([30, 150, 640]), 400);
        assert_eq!(compute_limit_ms([30, 6000, 640]), 440);
    }

    #[test]
    fn age_limit_rises_when_the_backup_would_be_no_sooner() {
        assert_eq!(compute_limit_ms([30, 30, 2000]), 750);
        let drain_time = Duration::from_secs(2);
        let estimate = BackupEstimate {
            drain_time,
            ..create_estimate([30, 30, 650])
        };
        assert_eq!(estimate.compute_age_limit(), drain_time);
    }

    #[test]
    fn reported_overload_counts_unless_the_backup_disproves_it() {
        for (reported_ms, backup_ms, expected_ms) in [
            (200, None, 600),
            (200, Some(300), 600),
            (200, Some(20), 20),
            (0, Some(300), 300),
        ] {
            let estimate = BackupEstimate {
                reported_queue: Duration::from_millis(reported_ms),
                backup_queue: backup_ms.map(Duration::from_millis),
                ..create_estimate([30, 30, 650])
            };
            assert_eq!(estimate.compute_age_limit().as_millis(), 280 + expected_ms);
            assert_eq!(estimate.needs_backup_sample(), backup_ms.is_none());
        }
    }

    #[test]
    fn demand_outlasts_its_cause_by_its_own_length_within_limits() {
        for (late_ms, expected_hold_ms) in [(0, 300), (1000, 1000), (40_000, 2000)] {
            let mut demand = BackupDemand::default();
            for time_ms in (1000..=1000 + late_ms).step_by(20) {
                demand.extend(at_ms(time_ms));
            }
            let end_ms = 1000 + late_ms + expected_hold_ms;
            assert!(demand.is_active(at_ms(end_ms - 1)) && !demand.is_active(at_ms(end_ms)));
        }
    }

    #[test]
    fn demand_is_held_longer_only_if_it_returns_soon() {
        for (second_ms, is_held) in [(3000, true), (10_000, false)] {
            let mut demand = BackupDemand::default();
            demand.extend(at_ms(1000));
            demand.extend(at_ms(second_ms));
            assert_eq!(demand.is_active(at_ms(second_ms + 1000)), is_held);
        }
    }
}
