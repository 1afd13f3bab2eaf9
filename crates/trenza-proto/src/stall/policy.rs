//! When a stall probe is sent, how long it is and how often it is repeated.

use std::time::Duration;

use super::Attempt;
use crate::stream::ProbeRange;

/// How long a stream may make no progress while its next bytes are unsent.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_millis(250);
const INITIAL_STALL_TIMEOUT: Duration = Duration::from_millis(20);
/// After a stall this long, plus one RTT, a probe is late: it also resends bytes that are in flight.
pub(crate) const LATE_STALL: Duration = Duration::from_millis(400);
/// The probes of this many streams fit into any queue. More streams stall only after an outage.
pub(crate) const FEW_STALLED_COUNT: usize = 12;
/// With more streams or connections waiting, the link is overloaded, and small packets only waste it.
pub(crate) const MAX_FLOW_COUNT: usize = 256;
/// Bytes per second with IP headers: seven eighths of 256 kbit/s, which any usable link carries.
pub(crate) const BASE_RATE: u64 = 28_000;
/// Each stalled stream needs about four small packets a second, so `BASE_RATE` serves 75.
const RATE_PER_STREAM: u64 = 370;
pub(crate) const IP_OVERHEAD: u64 = 28;
/// IP, UDP, packet and frame headers, and the authentication tag.
pub(crate) const PACKET_OVERHEAD: u64 = 72;
pub(crate) const PROBE_PACKET_SIZE: usize = 600;
/// Stream bytes in the smallest probe. More would lengthen a round of 75 streams noticeably.
pub(crate) const MIN_LENGTH: u64 = 16;
/// A stream often starts with a header of up to this length, which its reader needs whole.
pub(crate) const HEADER_LENGTH: u64 = 128;
/// A probe that delays no other carries this many bytes of a short backlog, so that the stream soon needs
/// no more probes. At `MIN_LENGTH`, the probes of 75 streams would fill a slow link without end.
pub(crate) const BACKLOG_LENGTH: u64 = 500;
/// A reader may deliver nothing until a record, such as a forwarded datagram, is complete.
const MAX_LENGTH: u64 = 1500;
/// Stream data may lengthen one round of all stalled streams to this fraction of the recovery bound.
const ROUND_DIVISOR: u32 = 12;
/// With this fraction of the bound between them, about eight late probes arrive within it.
const REPEAT_DIVISOR: u32 = 16;
/// Repetitions before the acknowledgment is due would fill a slow link with this many streams.
const SATURATING_COUNT: u32 = 16;
/// The longest time between repetitions is this plus a quarter of the RTT. A queue does not lengthen it,
/// because the link's probe window limits the copies in that queue.
const MAX_REPEAT_INTERVAL: Duration = Duration::from_millis(130);

/// The time within which delivery resumes (promise 3), if the fastest working link has the unloaded `rtt`.
pub fn compute_recovery_bound(rtt: Duration) -> Duration {
    Duration::from_secs(1) + 3 * rtt
}

/// How long a stream's next bytes may stay unsent, `backlog_age` after the connection's first backlog.
/// A new connection often replaces a failed one, so all its streams have been waiting already.
pub(crate) fn compute_unsent_timeout(backlog_age: Duration) -> Duration {
    (backlog_age / 2).clamp(INITIAL_STALL_TIMEOUT, STALL_TIMEOUT)
}

/// On a long path the bound leaves time for a second round trip, which avoids needless probes.
pub(crate) fn compute_late_stall(rtt: Duration) -> Duration {
    rtt + LATE_STALL.max(rtt)
}

/// The stall after which a path with `rtt` carries a probe. It `is_spare` if it is a backup beside a
/// working regular path.
pub(crate) fn compute_path_timeout(
    is_in_flight: bool,
    is_spare: bool,
    rtt: Duration,
    unsent_timeout: Duration,
) -> Duration {
    match (is_in_flight, is_spare) {
        (true, _) => compute_late_stall(rtt),
        (false, true) => LATE_STALL,
        (false, false) => unsent_timeout,
    }
}

/// Bytes per second for probes: `BASE_RATE`, or up to `link_rate` if `stalled_count` streams need more.
pub(crate) fn compute_budget(stalled_count: usize, link_rate: u64) -> u64 {
    (stalled_count as u64 * RATE_PER_STREAM)
        .min(link_rate)
        .max(BASE_RATE)
}

/// The stream bytes that `budget` allows in one probe of each of `stalled_count` streams.
pub(crate) fn compute_share(budget: u64, rtt: Duration, stalled_count: usize) -> u64 {
    let round_ms = (compute_recovery_bound(rtt) / ROUND_DIVISOR).as_millis() as u64;
    (budget * round_ms / 1000 / stalled_count as u64).saturating_sub(PACKET_OVERHEAD)
}

/// Few streams repeat a probe before they can know of its loss, and many wait for its acknowledgment.
pub(crate) fn compute_repeat_interval(
    rtt: Duration,
    probe_timeout: Duration,
    stalled_count: usize,
) -> Duration {
    let timeout = probe_timeout.min(MAX_REPEAT_INTERVAL + rtt / 4);
    let weight = stalled_count.min(SATURATING_COUNT as usize) as u32;
    (timeout * weight / SATURATING_COUNT).max(compute_recovery_bound(rtt) / REPEAT_DIVISOR)
}

/// What a stream's reader needs before it can deliver anything.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum StreamContent {
    /// Messages of unknown length.
    Messages,
    /// Forwarded datagrams, which are delivered whole.
    Datagrams,
    /// A file, which has no records, or a video frame, which will probably expire.
    Unstructured,
}

/// The part of a stream that one probe carries, given its `share` of the budget.
pub(crate) fn select_range(
    content: StreamContent,
    attempt: Attempt,
    share: u64,
    min_length: u64,
) -> ProbeRange {
    let has_datagrams = content == StreamContent::Datagrams;
    let length = match content {
        StreamContent::Datagrams if share > HEADER_LENGTH => MAX_LENGTH,
        StreamContent::Unstructured => share.clamp(min_length, HEADER_LENGTH),
        _ => share.clamp(min_length, MAX_LENGTH),
    };
    let (head_length, continued_length) = match attempt {
        Attempt::First => (length, None),
        // Any packet of a forwarded datagram may have been the lost one.
        Attempt::Repetition if has_datagrams => (length, None),
        Attempt::Repetition => (min_length, Some(min_length)),
        Attempt::Remainder => (0, Some(length)),
    };
    ProbeRange {
        head_length,
        continued_length,
        record_length: if has_datagrams { MAX_LENGTH } else { 0 },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RTTS: [Duration; 3] = [
        Duration::from_millis(30),
        Duration::from_millis(200),
        Duration::from_millis(650),
    ];

    #[test]
    fn six_probes_of_one_stream_arrive_within_the_bound() {
        for rtt in RTTS {
            let first = compute_path_timeout(true, true, rtt, STALL_TIMEOUT);
            let sixth = first + 5 * compute_repeat_interval(rtt, rtt, 1);
            assert!(sixth + rtt / 2 < compute_recovery_bound(rtt), "{rtt:?}");
        }
    }

    #[test]
    fn many_streams_wait_for_the_acknowledgment_before_they_repeat() {
        let (rtt, timeout) = (RTTS[0], 4 * RTTS[0]);
        assert!(compute_repeat_interval(rtt, timeout, 1) < timeout);
        assert_eq!(compute_repeat_interval(rtt, timeout, 75), timeout);
        assert!(compute_repeat_interval(rtt, 10 * timeout, 75) < 2 * timeout);
    }

    #[test]
    fn budget_grows_with_the_stream_count_only_up_to_the_link_rate() {
        assert_eq!(compute_budget(200, 32_000), 32_000);
        assert_eq!(compute_budget(200, 1_000_000), 200 * RATE_PER_STREAM);
        assert_eq!(compute_budget(1, 1_000_000), BASE_RATE);
    }

    #[test]
    fn datagram_is_repeated_whole_unless_many_streams_share_the_budget() {
        let select_length = |content, stalled_count| {
            let share = compute_share(BASE_RATE, RTTS[0], stalled_count);
            select_range(content, Attempt::Repetition, share, MIN_LENGTH).head_length
        };
        assert_eq!(select_length(StreamContent::Datagrams, 2), MAX_LENGTH);
        assert_eq!(select_length(StreamContent::Datagrams, 75), MIN_LENGTH);
        assert_eq!(select_length(StreamContent::Messages, 2), MIN_LENGTH);
    }
}
