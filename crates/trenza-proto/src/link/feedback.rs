//! How much a link has sent since it last asked for a prompt acknowledgment.

use crate::Instant;

pub(crate) struct FeedbackTracker {
    bytes_since_immediate_ack: u64,
    last_prompt_packet: Instant,
}

impl FeedbackTracker {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            bytes_since_immediate_ack: 0,
            last_prompt_packet: now,
        }
    }

    /// Bytes sent since the last packet with an IMMEDIATE_ACK frame.
    pub(crate) fn bytes_since_immediate_ack(&self) -> u64 {
        self.bytes_since_immediate_ack
    }

    /// When a packet was last sent whose acknowledgment takes at most `MAX_ACK_DELAY`.
    pub(crate) fn last_prompt_packet(&self) -> Instant {
        self.last_prompt_packet
    }

    /// Records an ack-eliciting packet. It `is_prompt` if its acknowledgment takes at most `MAX_ACK_DELAY`.
    pub(crate) fn on_packet_sent(
        &mut self,
        now: Instant,
        size: u16,
        requests_immediate_ack: bool,
        is_prompt: bool,
    ) {
        self.bytes_since_immediate_ack = match requests_immediate_ack {
            true => 0,
            false => self.bytes_since_immediate_ack + u64::from(size),
        };
        if is_prompt {
            self.last_prompt_packet = now;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_and_time_count_from_the_last_request() {
        let mut tracker = FeedbackTracker::new(Instant::ZERO);
        for (time, is_immediate, is_prompt) in [
            (1, false, true),
            (2, true, true),
            (3, false, true),
            (4, false, false),
        ] {
            tracker.on_packet_sent(Instant::from_nanos(time), 100, is_immediate, is_prompt);
        }
        assert_eq!(tracker.bytes_since_immediate_ack(), 200);
        assert_eq!(tracker.last_prompt_packet(), Instant::from_nanos(3));
    }
}
