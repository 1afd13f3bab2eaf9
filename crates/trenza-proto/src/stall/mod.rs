//! Stall probes, the last resort that keeps every stream moving while a link works (promise 3).
//!
//! Higher classes on a slow link, a window full of lost packets, repeated loss or a lowered MTU can each
//! hold a stream up. Whatever the cause, once its acknowledged offset has not advanced for a timeout, its
//! next bytes are sent in a small packet. Like a PTO probe (RFC 9002 section 7.5), that packet waits for
//! no window or class. Control frames and path announcements, which the peer's streams may be waiting
//! for, are probed in the same way.
//!
//! | Part | Job |
//! | --- | --- |
//! | [`StallDetector`] | One connection's timers, and the targets that wait for a probe |
//! | [`ProbeQueue`] | The connections that wait for one link, and that link's budget and window for probes |
//! | [`RestartRateLimiter`] | Limits other data on a link that resumes with a backlog |
//! | `policy` | Timeouts, deadlines and lengths, as pure functions |
//! | [`StallRecovery`](crate::stall_recovery::StallRecovery) | Applies the others to a connection's streams and paths; it has no state |
//!
//! `journal/stall-probes.md` has the measured gain of each rule.
//!
#![doc = include_str!("design.md")]

mod detector;
pub(crate) mod policy;
mod queue;
mod restart_limiter;

pub(crate) use detector::{PendingProbe, StallDetector};
pub use policy::compute_recovery_bound;
pub(crate) use policy::{HEADER_LENGTH, IP_OVERHEAD, PROBE_PACKET_SIZE};
pub(crate) use queue::ProbeQueue;
pub(crate) use restart_limiter::RestartRateLimiter;

use crate::StreamId;

/// What a stall probe sends.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) enum ProbeTarget {
    Stream(StreamId),
    /// The control frames that are pending or in flight.
    Control,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum Attempt {
    First,
    /// The target has made no progress since its latest probe.
    Repetition,
    /// The part of a forwarded datagram that did not fit into the previous packet.
    Remainder,
}
