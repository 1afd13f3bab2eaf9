//! CoDel (RFC 8289) at the entry of a stream, on the time from a packet's write to its confirmation.
//!
//! The queue lies in the transport's buffers and in the gateway, so only that time measures all of it.
//!
//! Invariant: a delay that a stall has caused gives no signal, for as long as it keeps falling.

use std::time::Duration;

use trenza_proto::Instant;

/// The target is this plus [`TARGET_ROUND_TRIPS`] of the slowest link.
const BASE_TARGET: Duration = Duration::from_millis(100);
/// A sender that has backed off must still cover the slowest link and the repair of a loss on it.
const TARGET_ROUND_TRIPS: u32 = 2;

pub(super) fn compute_target(rtt: Duration) -> Duration {
    BASE_TARGET + TARGET_ROUND_TRIPS * rtt
}

#[derive(Clone, Copy, Debug, Default, Eq, PartialEq)]
pub(super) enum Codel {
    #[default]
    BelowTarget,
    AboveTarget {
        signal_time: Instant,
        signal_count: u32,
        delay: Duration,
    },
    Stalled,
    /// A round ends with the confirmation of a packet that was written in it.
    Draining {
        round_start: Instant,
        previous_delay: Duration,
    },
}

impl Codel {
    pub fn is_suspended(&self) -> bool {
        matches!(self, Self::Stalled | Self::Draining { .. })
    }

    /// Records that the packet from `write_time` is the latest that is confirmed. It was still unconfirmed at
    /// `check_time`, and the time since then is only that until the confirmation was noticed.
    pub fn record_confirmation(
        &mut self,
        now: Instant,
        check_time: Instant,
        write_time: Instant,
        rtt: Duration,
    ) {
        let (delay, target) = (check_time.max(write_time) - write_time, compute_target(rtt));
        let start_round = |previous_delay| Self::Draining {
            round_start: now,
            previous_delay,
        };
        *self = match *self {
            _ if delay < target => Self::BelowTarget,
            Self::Stalled => start_round(Duration::MAX),
            Self::Draining { round_start, .. } if write_time < round_start => *self,
            Self::Draining { previous_delay, .. } if delay + delay / 32 < previous_delay => {
                start_round(delay)
            }
            Self::AboveTarget {
                signal_time,
                signal_count,
                ..
            } => Self::AboveTarget {
                signal_time,
                signal_count,
                delay,
            },
            Self::BelowTarget | Self::Draining { .. } => Self::AboveTarget {
                signal_time: write_time + 2 * target,
                signal_count: 0,
                delay,
            },
        };
    }

    /// Whether the packet that enters now is to be dropped or marked.
    pub fn take_signal(&mut self, now: Instant, rtt: Duration) -> bool {
        match self {
            Self::AboveTarget {
                signal_time,
                signal_count,
                delay,
            } if now >= *signal_time => {
                *signal_count = signal_count.saturating_add(1);
                // Near the target, the signal and then its effect have time to pass the queue. Far above
                // it, one reduction cannot suffice, so the sender gets one in each of its round trips.
                let interval = *delay + 2 * compute_target(rtt);
                *signal_time = now + interval.div_f64(f64::from(*signal_count).sqrt());
                true
            }
            _ => false,
        }
    }
}
