//! The length of a turn, for the streams of a connection and for the connections of a link.
//!
//! Invariant: the quanta of all waiters add up to at most [`ROUND_DURATION`] of their rate, unless that
//! would make a quantum shorter than [`MIN_QUANTUM`].

use std::time::Duration;

/// A round stays below the stall timeout of 250 ms, also with the share of the shortest backlog, so a
/// stream that only waits for its turn causes no stall probe.
const ROUND_DURATION: Duration = Duration::from_millis(150);
/// Each frame costs its receiver a wake-up and a system call, whatever its length. A backlog in frames
/// of this length therefore costs no more than the typical messages of which it consists.
pub(crate) const MIN_QUANTUM: u64 = 256;
/// From this quantum on, a turn ends with a packet, since sharing one would shorten no round noticeably.
pub(crate) const PACKET_LENGTH: u64 = 1200;
/// A longer backlog is never served out of turn. A blocked writer resumes at this length or above, so
/// long transfers share the link equally.
pub(crate) const MAX_SHORT_BACKLOG: u64 = 8 << 10;
/// One in this many bytes may be sent out of turn.
const SHORT_SHARE_DIVISOR: u64 = 4;

/// Limits the share of the bytes that short backlogs send out of turn.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ShortCredit(i16);

impl ShortCredit {
    pub(crate) fn is_available(self) -> bool {
        self.0 > 0
    }

    /// Records `length` bytes of any sender. At most the credit for one packet is saved.
    pub(crate) fn earn(&mut self, length: u64) {
        let limit = (SHORT_SHARE_DIVISOR * PACKET_LENGTH) as i64;
        self.0 = (i64::from(self.0) + length as i64).min(limit) as i16;
    }

    /// Records `length` bytes that are sent out of turn.
    pub(crate) fn spend(&mut self, length: u64) {
        let cost = i16::try_from(SHORT_SHARE_DIVISOR * length).unwrap_or(i16::MAX);
        self.0 = self.0.saturating_sub(cost);
    }
}

/// The bytes in a turn of each of `waiter_count` senders that share `rate` bytes per second.
pub(crate) fn compute_quantum(rate: u64, waiter_count: usize) -> u64 {
    let round_length = rate * ROUND_DURATION.as_millis() as u64 / 1000;
    (round_length / waiter_count.max(1) as u64).max(MIN_QUANTUM)
}

/// How many of `pending_count` bytes a sender with `deficit` takes. It leaves no remainder below half of
/// [`MIN_QUANTUM`], which would need a frame of its own.
pub(crate) fn limit_length(pending_count: u64, deficit: u64) -> u64 {
    match pending_count < deficit.saturating_add(MIN_QUANTUM / 2) {
        true => pending_count,
        false => deficit,
    }
}
