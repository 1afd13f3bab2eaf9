//! Detects a link that passes small packets but not those of the base size, as behind a tunnel with an
//! MTU of 1,200 bytes (the error state of RFC 8899 section 5.2).

use std::time::Duration;

use crate::Instant;

/// The UDP payload that every IPv4 host accepts (RFC 791).
pub(super) const SMALL_MTU: u16 = 548;
/// Even a link that loses half of its packets rarely loses this many in a row, over this many rounds.
const MIN_PACKET_COUNT: u8 = 10;
const MIN_ROUND_COUNT: u8 = 4;
/// The base size is probed again after half of the time for which it has failed, within these limits.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(5);
const MAX_BACKUP_PROBE_INTERVAL: Duration = Duration::from_secs(600);

/// Consecutive losses of packets above `SMALL_MTU`.
#[derive(Clone, Copy, Debug, Default)]
struct LossRun {
    least_size: u16,
    packet_count: u8,
    round_count: u8,
    round_start: Instant,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct UndersizedDetector {
    run: Option<LossRun>,
    /// The send time of the latest packet that arrived.
    latest_delivered: Instant,
    /// When the link was found to be undersized.
    detection_time: Option<Instant>,
    last_probe: Instant,
    /// Since when an address validation suggests that the link is undersized.
    suspicion_time: Option<Instant>,
}

impl UndersizedDetector {
    pub(super) fn is_undersized(&self) -> bool {
        self.detection_time.is_some()
    }

    /// Whether packets are limited to `SMALL_MTU`.
    pub(super) fn is_limited(&self) -> bool {
        self.is_undersized() || self.suspicion_time.is_some()
    }

    pub(super) fn start_suspicion(&mut self, now: Instant) {
        self.suspicion_time = Some(now);
    }

    pub(super) fn end_suspicion(&mut self) {
        self.suspicion_time = None;
    }

    /// Confirms a suspicion that has lasted for `timeout`.
    pub(super) fn confirm_suspicion(&mut self, now: Instant, timeout: Duration) {
        if (self.suspicion_time.take_if(|time| now - *time >= timeout)).is_some() {
            self.detection_time.get_or_insert(now);
            self.last_probe = now;
        }
    }

    pub(super) fn on_acknowledged(&mut self, sent_time: Instant, size: u16) {
        self.latest_delivered = self.latest_delivered.max(sent_time);
        self.run
            .take_if(|run| size >= run.least_size.min(super::BASE_MTU));
    }

    pub(super) fn on_missing(&mut self, now: Instant, sent_time: Instant, size: u16) {
        if size <= SMALL_MTU || self.is_undersized() {
            return;
        }
        let run = self.run.get_or_insert(LossRun {
            least_size: size,
            ..LossRun::default()
        });
        run.least_size = run.least_size.min(size);
        run.packet_count = run.packet_count.saturating_add(1);
        // A round in which no small packet arrived either is an outage.
        if sent_time.min(self.latest_delivered) >= run.round_start {
            run.round_start = now;
            run.round_count = run.round_count.saturating_add(1);
        }
        if run.round_count >= MIN_ROUND_COUNT && run.packet_count >= MIN_PACKET_COUNT {
            (self.detection_time, self.last_probe) = (Some(now), now);
        }
    }

    /// When a packet of the base size should test the link again.
    pub(super) fn next_probe_time(&self, is_backup: bool) -> Instant {
        let max_interval = if is_backup {
            MAX_BACKUP_PROBE_INTERVAL
        } else {
            MAX_PROBE_INTERVAL
        };
        self.detection_time.map_or(Instant::NEVER, |start| {
            self.last_probe
                + ((self.last_probe - start) / 2).clamp(MIN_PROBE_INTERVAL, max_interval)
        })
    }

    pub(super) fn on_probe_sent(&mut self, now: Instant) {
        self.last_probe = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Loses three full packets in each of 20 rounds, and delivers one of `delivered_size`.
    fn is_detected(delivered_size: Option<u16>) -> bool {
        let mut detector = UndersizedDetector::default();
        for round in 1..=20 {
            let sent_time = Instant::ZERO + round * Duration::from_millis(100);
            if let Some(size) = delivered_size {
                detector.on_acknowledged(sent_time, size);
            }
            (0..3).for_each(|_| {
                detector.on_missing(sent_time + Duration::from_millis(50), sent_time, 1200)
            });
        }
        detector.is_undersized()
    }

    #[test]
    fn only_loss_that_spares_small_packets_is_detected() {
        assert_eq!(
            [Some(100), Some(1200), None].map(is_detected),
            [true, false, false]
        );
    }
}
