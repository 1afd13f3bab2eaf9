//! Whether a connection's peer still exists: the idle timeout, keep-alives, and the check after a restart.

use std::time::Duration;

use crate::Instant;

/// How long a connection may stay silent after a new instance of its peer has connected.
const RESTART_TIMEOUT: Duration = Duration::from_secs(2);
/// Replaces `RESTART_TIMEOUT` after the client has reported that it abandoned its connections.
const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// A client's instance grows by 2 with each abandonment, and that of another process is random.
const MAX_ABANDONMENT_DISTANCE: u64 = 1 << 16;
/// The most that a client's silence takes from the idle timeout.
const MAX_KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(120);

pub(crate) struct Liveness {
    last_received: Instant,
    idle_start: Instant,
    is_keep_alive_queued: bool,
    check_deadline: Instant,
}

impl Liveness {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            last_received: now,
            idle_start: now,
            is_keep_alive_queued: false,
            check_deadline: Instant::NEVER,
        }
    }

    pub(crate) fn last_received(&self) -> Instant {
        self.last_received
    }

    /// The last packet received, or the first ack-eliciting one sent after it (RFC 9000 section 10.1).
    pub(crate) fn idle_start(&self) -> Instant {
        self.idle_start
    }

    pub(crate) fn on_packet_received(&mut self, now: Instant) {
        self.last_received = now;
        self.idle_start = now;
        self.is_keep_alive_queued = false;
    }

    pub(crate) fn on_ack_eliciting_sent(&mut self, now: Instant) {
        if self.idle_start == self.last_received {
            self.idle_start = now;
        }
    }

    /// Client: at most a third of `idle_timeout` leaves the rest for a loss of coverage.
    pub(crate) fn get_keep_alive_time(&self, idle_timeout: Duration) -> Instant {
        match self.is_keep_alive_queued {
            true => Instant::NEVER,
            false => self.last_received + (idle_timeout / 3).min(MAX_KEEP_ALIVE_INTERVAL),
        }
    }

    pub(crate) fn on_keep_alive_queued(&mut self) {
        self.is_keep_alive_queued = true;
    }

    /// The connection fails then, unless its liveness check is acknowledged first. Any other packet
    /// may have been sent before the crash.
    pub(crate) fn check_deadline(&self) -> Instant {
        self.check_deadline
    }

    /// When a client's pending check has lasted for three probe timeouts.
    pub(crate) fn check_overdue_time(&self) -> Instant {
        self.check_deadline - RESTART_TIMEOUT
    }

    pub(crate) fn start_check(&mut self, now: Instant, probe_timeout: Duration) {
        let deadline = now + RESTART_TIMEOUT + 3 * probe_timeout.min(RESTART_TIMEOUT / 2);
        self.check_deadline = self.check_deadline.min(deadline);
    }

    /// Shortens the check if `new_instance` belongs to the same process as the connection's `instance`.
    pub(crate) fn check_abandonment(&mut self, now: Instant, instance: u64, new_instance: u64) {
        if new_instance.wrapping_sub(instance) < MAX_ABANDONMENT_DISTANCE {
            self.check_deadline = self.check_deadline.min(now + ABANDONMENT_TIMEOUT);
        }
    }

    pub(crate) fn on_check_acknowledged(&mut self) {
        self.check_deadline = Instant::NEVER;
    }

    /// Whether a packet has arrived since `time`, and no check is pending.
    pub(crate) fn is_alive_since(&self, time: Instant) -> bool {
        self.last_received >= time && self.check_deadline == Instant::NEVER
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_first_packet_sent_restarts_the_idle_period() {
        let mut liveness = Liveness::new(Instant::ZERO);
        for time in [1, 2] {
            liveness.on_ack_eliciting_sent(Instant::from_nanos(time));
        }
        assert_eq!(liveness.idle_start(), Instant::from_nanos(1));
    }

    #[test]
    fn check_ends_only_with_its_own_acknowledgment() {
        let (mut liveness, now) = (Liveness::new(Instant::ZERO), Instant::ZERO);
        liveness.start_check(now, Duration::ZERO);
        liveness.on_packet_received(now);
        liveness.check_abandonment(now, 10, 8);
        assert_eq!(liveness.check_deadline(), now + RESTART_TIMEOUT);
        liveness.check_abandonment(now, 10, 12);
        assert_eq!(liveness.check_deadline(), now + ABANDONMENT_TIMEOUT);
        assert!(!liveness.is_alive_since(now));
        liveness.on_check_acknowledged();
        assert!(liveness.is_alive_since(now));
    }
}
