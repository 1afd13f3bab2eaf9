//! The direction from a stream to its program's socket.
//!
//! Invariant: until the program's kernel has shown that it has a socket, the relay sends only a
//! segment with the first sequence number. A full accept queue drops the last ACK of a handshake.
//! With SYN cookies, only that segment can then complete it, and any later one draws a reset.

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Inbound {
    /// The handshake may be complete only at the relay, which has sent nothing yet.
    Unconfirmed,
    /// The first segment awaits its ACK.
    Confirming,
    Open,
    /// The relay has sent its FIN.
    ShutDown,
    /// The socket has been reset, and had acknowledged every byte of the stream until then.
    Closed,
    /// The socket has been reset, and bytes of the stream were lost. Their sender must get a reset.
    Truncated,
}

impl Inbound {
    /// Whether the next bytes or the FIN have to wait.
    pub fn is_blocked(self) -> bool {
        self == Self::Confirming
    }

    pub fn is_confirmed(self) -> bool {
        !matches!(self, Self::Unconfirmed | Self::Confirming)
    }

    pub fn is_reset(self) -> bool {
        matches!(self, Self::Closed | Self::Truncated)
    }

    /// Returns how many of the stream's next bytes may be written, or `None` if they are discarded.
    pub fn handle_data(&mut self, read_segment_length: impl FnOnce() -> usize) -> Option<usize> {
        match self {
            Self::Unconfirmed => Some(read_segment_length()),
            Self::Confirming | Self::ShutDown => Some(0),
            Self::Open => Some(usize::MAX),
            Self::Closed | Self::Truncated => {
                *self = Self::Truncated;
                None
            }
        }
    }

    /// The socket has taken at least one byte.
    pub fn handle_write(&mut self) {
        if *self == Self::Unconfirmed {
            *self = Self::Confirming;
        }
    }

    /// The program's kernel has acknowledged the first segment.
    pub fn handle_confirmation(&mut self) {
        if !self.is_confirmed() {
            *self = Self::Open;
        }
    }

    /// The socket has taken the FIN.
    pub fn handle_shutdown(&mut self) {
        if !self.is_reset() {
            *self = Self::ShutDown;
        }
    }

    /// `unacknowledged_length` is in sequence numbers, of which a FIN takes one.
    pub fn handle_reset(&mut self, unacknowledged_length: u64) {
        if !self.is_reset() {
            *self = match unacknowledged_length > u64::from(*self == Self::ShutDown) {
                true => Self::Truncated,
                false => Self::Closed,
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const SEGMENT_LENGTH: usize = 1448;

    /// The peer acknowledges or resets at random times, while a stream of random chunks arrives.
    #[test]
    fn one_segment_precedes_the_first_ack_and_no_loss_is_silent() {
        for seed in 0..5000 {
            let mut random = StdRng::seed_from_u64(seed);
            let mut state = Inbound::Unconfirmed;
            let total_length = random.random_range(0..3) * random.random_range(0..3000);
            let (mut remaining_length, mut has_ended) = (total_length, false);
            let (mut sent_length, mut acknowledged_length, mut segment_count) = (0, 0, 0);
            while !has_ended || (acknowledged_length < sent_length && !state.is_reset()) {
                match random.random_range(0..20) {
                    0 => state.handle_reset((sent_length - acknowledged_length) as u64),
                    1..5 if sent_length > 0 && !state.is_reset() => {
                        acknowledged_length = sent_length;
                        state.handle_confirmation();
                    }
                    _ if remaining_length > 0 => {
                        let length = random.random_range(1..=remaining_length);
                        let limit = state.handle_data(|| SEGMENT_LENGTH);
                        let length = limit.map_or(length, |limit| limit.min(length));
                        remaining_length -= length;
                        if limit > Some(0) {
                            sent_length += length;
                            segment_count += length.div_ceil(SEGMENT_LENGTH);
                            state.handle_write();
                        }
                    }
                    _ if !has_ended && !state.is_blocked() => {
                        has_ended = true;
                        state.handle_shutdown();
                        sent_length += usize::from(!state.is_reset());
                        segment_count += usize::from(!state.is_reset());
                    }
                    _ => {}
                }
                assert!(acknowledged_length > 0 || segment_count <= 1, "seed {seed}");
            }
            let has_loss = acknowledged_length < total_length;
            assert_eq!(state == Inbound::Truncated, has_loss, "seed {seed}");
        }
    }
}
