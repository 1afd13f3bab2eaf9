//! Whether a client's link reaches the server, found out without a connection ID.
//!
//! A datagram of a reserved version is answered with Version Negotiation (RFC 9000 sections 6.1 and 15).
//! That needs 1,200 bytes, so an undersized link to our gateway is found with an echo request.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use crate::Instant;

/// Each probe has 1,200 bytes, and a modem without coverage may queue them.
pub(crate) const REACHABILITY_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A new link's probes start at this interval, so that the recovery bound has room for three lost ones.
const FIRST_PROBE_INTERVAL: Duration = Duration::from_millis(200);
/// A later first answer shows an outage, which counts as uptime of the interface.
const MAX_ANSWER_DELAY: Duration = Duration::from_millis(700);
/// This many echo replies, without an answer to a padded probe, suggest that the link is undersized.
const UNDERSIZED_ECHO_COUNT: u8 = 2;

/// Both connection IDs of a link's probes. An answer echoes it.
pub(crate) type ProbeNonce = [u8; 8];

#[derive(Default)]
pub(crate) struct Reachability {
    creation_time: Instant,
    nonce: Option<ProbeNonce>,
    next_probe_time: Instant,
    first_probe: Option<Instant>,
    first_answer: Option<Instant>,
    pub(super) last_answer: Instant,
    has_padded_answer: bool,
    echo_count: u8,
}

impl Reachability {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            creation_time: now,
            ..Self::default()
        }
    }

    pub(crate) fn next_probe_time(&self) -> Instant {
        self.next_probe_time
    }

    /// When the first answer would have come, if the link had been probed from its creation.
    pub(crate) fn get_earliest_answer_time(&self) -> Instant {
        let times = self.first_probe.zip(self.first_answer);
        let delay = times.map_or(Duration::ZERO, |(probe, answer)| answer - probe);
        self.creation_time + delay.min(MAX_ANSWER_DELAY)
    }

    pub(crate) fn first_answer(&self) -> Option<Instant> {
        self.first_answer
    }

    /// Returns the nonce if a probe is due, which the caller then sends.
    pub(crate) fn start_probe(&mut self, now: Instant, rng: &mut StdRng) -> Option<ProbeNonce> {
        (self.next_probe_time <= now).then(|| {
            let age = now - *self.first_probe.get_or_insert(now);
            self.next_probe_time =
                now + (age / 2).clamp(FIRST_PROBE_INTERVAL, REACHABILITY_PROBE_INTERVAL);
            *self.nonce.get_or_insert_with(|| rng.random())
        })
    }

    pub(crate) fn has_only_echo_replies(&self) -> bool {
        self.echo_count > 0 && !self.has_padded_answer
    }

    /// Whether padding may be why no challenge since `first_challenge` has got a response. Version
    /// Negotiation is small, so it passes an undersized downlink.
    pub(crate) fn is_padding_suspect(&self, first_challenge: Instant) -> bool {
        (self.echo_count >= UNDERSIZED_ECHO_COUNT && !self.has_padded_answer)
            || (self.first_answer).is_some_and(|first| {
                self.last_answer > first.max(first_challenge) + MAX_ANSWER_DELAY
            })
    }

    /// Returns whether `echoed` is the probes' nonce. It is from Version Negotiation if `is_padded`, and
    /// otherwise from an echo reply.
    pub(crate) fn accept_answer(&mut self, now: Instant, echoed: &[u8], is_padded: bool) -> bool {
        let is_answer = self.nonce.is_some_and(|nonce| nonce == echoed);
        if is_answer {
            self.first_answer.get_or_insert(now);
            self.last_answer = now;
            self.has_padded_answer |= is_padded;
            self.echo_count = self.echo_count.saturating_add(u8::from(!is_padded));
            if self.has_only_echo_replies() && self.echo_count < UNDERSIZED_ECHO_COUNT {
                // The padded probe was sent first, so it is lost.
                self.next_probe_time = now;
            }
        }
        is_answer
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn outage_before_the_first_answer_counts_as_uptime() {
        let mut reachability = Reachability::new(Instant::ZERO);
        let nonce = reachability.start_probe(Instant::ZERO, &mut StdRng::seed_from_u64(0));
        let answer_time = Instant::ZERO + Duration::from_secs(5);
        assert!(reachability.accept_answer(answer_time, &nonce.unwrap(), true));
        assert!(reachability.get_earliest_answer_time() < Instant::ZERO + Duration::from_secs(1));
    }
}
