//! The longest time for which a receiver delays an acknowledgment.

use std::time::Duration;

use crate::config::MAX_ACK_DELAY;

/// A packet of this size keeps `MAX_ACK_DELAY` when both ends have agreed on a longer delay.
const MIN_PROMPT_SIZE: usize = 1000;

#[derive(Clone, Copy)]
pub(crate) struct AckDelay {
    max_delay: Duration,
    is_long_delay_agreed: bool,
}

impl AckDelay {
    pub(crate) fn new(max_delay: Duration, is_long_delay_agreed: bool) -> Self {
        Self {
            max_delay,
            is_long_delay_agreed,
        }
    }

    /// Only a busy server and its clients agree on the long delay.
    pub(crate) fn is_long_delay_agreed(self) -> bool {
        self.is_long_delay_agreed
    }

    pub(crate) fn get_for_size(self, size: usize) -> Duration {
        if self.is_long_delay_agreed && size >= MIN_PROMPT_SIZE {
            MAX_ACK_DELAY
        } else {
            self.max_delay
        }
    }

    pub(crate) fn get_for_packet(self, size: u16, requests_immediate_ack: bool) -> Duration {
        if requests_immediate_ack {
            Duration::ZERO
        } else {
            self.get_for_size(size.into())
        }
    }
}
