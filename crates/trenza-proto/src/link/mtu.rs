//! Packetization layer path MTU discovery (RFC 8899, RFC 9000 section 14.3).
//!
//! The search runs only while full packets are sent, so idle links send no probes for it.

use std::time::Duration;

use super::undersized::{SMALL_MTU, UndersizedDetector};
use crate::Instant;

/// The UDP payload size that every QUIC path carries (RFC 9000 section 14).
pub(crate) const BASE_MTU: u16 = 1200;
/// MAX_PROBES of RFC 8899 section 5.1.2, raised by one for links with 5% loss.
const MAX_PROBE_LOSSES: u8 = 4;
/// PMTU_RAISE_TIMER of RFC 8899 section 5.1.1.
const RAISE_INTERVAL: Duration = Duration::from_secs(600);
/// The search ends when it could gain less than this.
const RESOLUTION: u16 = 16;

#[derive(Clone, Debug)]
pub(crate) struct MtuSearch {
    current: u16,
    /// The smallest size known not to pass.
    failed_size: Option<u16>,
    failed_time: Instant,
    probe_losses: u8,
    is_probe_in_flight: bool,
    black_hole: BlackHoleDetector,
    undersized: UndersizedDetector,
}

/// Counts losses of packets above the base size that were sent after the last one that arrived.
#[derive(Clone, Copy, Debug, Default)]
struct BlackHoleDetector {
    latest_delivered: Instant,
    round_start: Instant,
    round_count: u8,
    packet_count: u8,
}

impl Default for MtuSearch {
    fn default() -> Self {
        Self {
            current: BASE_MTU,
            failed_size: None,
            failed_time: Instant::ZERO,
            probe_losses: 0,
            is_probe_in_flight: false,
            black_hole: BlackHoleDetector::default(),
            undersized: UndersizedDetector::default(),
        }
    }
}

impl MtuSearch {
    pub(crate) fn current(&self) -> u16 {
        if self.undersized.is_limited() {
            SMALL_MTU
        } else {
            self.current
        }
    }

    /// Whether the link drops packets of the base size, which QUIC requires it to carry.
    pub(crate) fn is_undersized(&self) -> bool {
        self.undersized.is_undersized()
    }

    /// Keeps packets small until a padded challenge is answered. Detection by loss takes four round trips.
    pub(crate) fn suspect_base_size(&mut self, now: Instant) {
        self.undersized.start_suspicion(now);
    }

    /// Keeps packets small until a probe of the base size is acknowledged.
    pub(crate) fn mark_undersized(&mut self, now: Instant) {
        self.suspect_base_size(now);
        self.expire_suspicion(now, Duration::ZERO);
    }

    pub(crate) fn on_padded_challenge_answered(&mut self) {
        self.undersized.end_suspicion();
    }

    /// The link becomes undersized once its base size has been suspect for `timeout`.
    pub(crate) fn expire_suspicion(&mut self, now: Instant, timeout: Duration) {
        self.undersized.confirm_suspicion(now, timeout);
    }

    /// When an undersized link is next probed with the base size.
    pub(crate) fn next_base_probe_time(&self, is_backup: bool) -> Instant {
        self.undersized.next_probe_time(is_backup)
    }

    pub(crate) fn on_base_probe_sent(&mut self, now: Instant) {
        self.undersized.on_probe_sent(now);
    }

    /// The state for the same path behind another port.
    pub(crate) fn inherit(&self) -> Self {
        Self {
            is_probe_in_flight: false,
            black_hole: BlackHoleDetector::default(),
            ..self.clone()
        }
    }

    /// The size of the probe to send now, if any. Most paths carry `limit`, so that comes first.
    pub(crate) fn next_probe_size(&self, now: Instant, limit: u16) -> Option<u16> {
        let size = match self.failed_size {
            _ if self.is_probe_in_flight || self.undersized.is_limited() => return None,
            Some(failed) if now - self.failed_time < RAISE_INTERVAL => {
                (failed.saturating_sub(self.current) > RESOLUTION)
                    .then(|| self.current.midpoint(failed))?
            }
            _ => limit,
        };
        Some(size.min(limit)).filter(|size| *size > self.current)
    }

    /// Whether a packet of `size` tests a size that is not known to pass.
    pub(crate) fn is_probe(&self, size: u16) -> bool {
        size > self.current() && size >= BASE_MTU
    }

    pub(crate) fn on_probe_sent(&mut self) {
        self.is_probe_in_flight = true;
    }

    pub(crate) fn on_probe_acknowledged(&mut self, size: u16) {
        self.on_probe_discarded();
        self.probe_losses = 0;
        self.current = self.current.max(size);
        self.undersized = UndersizedDetector::default();
        self.failed_size = self.failed_size.filter(|failed| *failed > size);
    }

    pub(crate) fn on_probe_lost(&mut self, now: Instant, size: u16) {
        self.on_probe_discarded();
        self.probe_losses += u8::from(size > BASE_MTU);
        if self.probe_losses == MAX_PROBE_LOSSES {
            self.probe_losses = 0;
            self.failed_size = Some(size);
            self.failed_time = now;
        }
    }

    pub(crate) fn on_probe_discarded(&mut self) {
        self.is_probe_in_flight = false;
    }

    pub(crate) fn on_acknowledged(&mut self, sent_time: Instant, size: u16) {
        self.undersized.on_acknowledged(sent_time, size);
        // Only a packet near the current size shows that this size still passes.
        if size + RESOLUTION > self.current && sent_time >= self.black_hole.latest_delivered {
            self.black_hole = BlackHoleDetector {
                latest_delivered: sent_time,
                ..BlackHoleDetector::default()
            };
        }
    }

    /// Whether a packet's size may explain its loss: only smaller ones are known to have passed since.
    pub(crate) fn may_be_too_large(&self, sent_time: Instant, size: u16) -> bool {
        size > BASE_MTU
            && size + RESOLUTION > self.current
            && sent_time > self.black_hole.latest_delivered
    }

    /// A packet is lost or overdue. One outage or lost acknowledgment is one round however many
    /// packets it affects, so only losses that repeat lower the MTU (RFC 8899 section 4.3).
    pub(crate) fn on_missing(&mut self, now: Instant, sent_time: Instant, size: u16) {
        if size <= BASE_MTU {
            return self.undersized.on_missing(now, sent_time, size);
        }
        let detector = &mut self.black_hole;
        if size > self.current || sent_time <= detector.latest_delivered {
            return;
        }
        detector.packet_count = detector.packet_count.saturating_add(1);
        if sent_time >= detector.round_start {
            detector.round_start = now;
            detector.round_count += 1;
        }
        if detector.round_count >= 3 || (detector.round_count == 2 && detector.packet_count >= 12) {
            *self = Self {
                is_probe_in_flight: self.is_probe_in_flight,
                ..Self::default()
            };
        }
    }
}
