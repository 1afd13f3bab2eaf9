//! The handshake's probe timeout and its deadline (RFC 9002 section 6.2).

use std::time::Duration;

use super::Handshake;
use crate::link::compute_probe_timeout;
use crate::{Instant, Side};

const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A server does not know the link's RTT (RFC 9002 section 6.2.2). A client does, and its repeated
/// Initial packet triggers the retransmission, if it comes at least `MIN_REPEAT_DELAY` after the flight.
pub(super) const SERVER_INITIAL_TIMEOUT: Duration = Duration::from_millis(1050);
/// A client starts afresh after this long without an answer, since its NAT may have rebound it.
const CLIENT_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
/// After this silence an unvalidated address is probably forged, and a server waits for its next packet.
const SERVER_PROBE_PERIOD: Duration = Duration::from_secs(8);
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(15);

impl Handshake {
    /// A client always has the timer armed, because the server may be blocked by its amplification
    /// limit (RFC 9002 section 6.2.2.1).
    pub(crate) fn get_probe_deadline(&self) -> Instant {
        if !self.has_amplification_budget()
            || self.is_unsent()
            || !(self.has_packets_in_flight() || self.side == Side::Client)
        {
            return Instant::NEVER;
        }
        let mut timeout = compute_probe_timeout(&self.rtt);
        if !self.rtt.has_sample() {
            timeout = timeout.max(self.min_initial_timeout);
        }
        let max_interval = self
            .last_progress
            .filter(|_| self.amplification_budget.is_none())
            .map_or(Duration::MAX, |_| MAX_PROBE_INTERVAL.max(timeout));
        let deadline =
            self.last_ack_eliciting + (timeout * (1 << self.probe_count.min(16))).min(max_interval);
        let silence = deadline - self.last_progress.unwrap_or(self.start_time);
        if self.amplification_budget.is_some() && silence > SERVER_PROBE_PERIOD {
            Instant::NEVER
        } else {
            deadline
        }
    }

    pub(crate) fn handle_probe_timeout(&mut self, now: Instant) {
        self.probe_count += 1;
        self.last_ack_eliciting = now;
        self.spaces
            .iter_mut()
            .flatten()
            .for_each(|space| space.send.resend_all());
        if let Some(space) = self.spaces.iter_mut().flatten().next_back() {
            space.needs_probe = true;
        }
    }

    /// When the handshake is given up.
    pub(crate) fn get_deadline(&self) -> Instant {
        let limit = self.start_time + HANDSHAKE_TIMEOUT;
        let silence = CLIENT_SILENCE_TIMEOUT.max(5 * self.rtt.smoothed());
        match self.side {
            Side::Client if !self.is_unsent() => {
                limit.min(self.last_progress.unwrap_or(self.start_time) + silence)
            }
            _ => limit,
        }
    }
}
