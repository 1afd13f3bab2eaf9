//! The age of a forward's feed, across the waits before its streams and the failures between them.
//!
//! Beside its age, a feed is late while it is refused, after two successive connections are reset, and after a reset
//! within [`INPUT_TIMEOUT`] of its last input until its program reconnects.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use trenza_wire::protocol::Refusal;

/// A program that has more to send does so within this time, after a reset too.
const INPUT_TIMEOUT: Duration = Duration::from_secs(15);
/// A gateway confirms bytes before it knows whether the service takes them. A stream that follows
/// a refusal therefore has to last for this time and an RTT.
const REFUSAL_MARGIN: Duration = Duration::from_secs(1);
/// A UDP stream that was refused after a longer time had reached its service.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(12);
/// Resets that are further apart are separate faults.
const MAX_RESET_INTERVAL: Duration = Duration::from_secs(12);
/// Each gateway or connector needs this long to refuse a UDP flow on ICMP errors.
const UDP_REFUSAL_DELAY: Duration = Duration::from_secs(4);
/// Only a datagram that follows another by this long can cause that refusal.
const UDP_ERROR_PERIOD: Duration = Duration::from_secs(3);
/// A program that aborts its connection while its bytes are younger than this and three RTTs has not
/// given up on them. It covers the intervals of confirmations and samples.
const MIN_ABANDONED_AGE: Duration = Duration::from_millis(600);
/// A stream whose writes of this long are confirmed has delivered more than its request.
const MIN_CONFIRMED_PERIOD: Duration = Duration::from_millis(100);
/// Further waits share the latest entry.
const MAX_WAIT_COUNT: usize = 4096;

#[derive(Clone, Copy)]
pub enum FailureCause {
    Refused(Refusal),
    /// The agent has reset a program's TCP connection.
    Reset,
    /// It has also reset the next one soon after its start, as when a service closes without reading.
    RepeatedReset,
    /// A plain UDP stream has ended at its oldest datagram's deadline.
    Expired,
    /// The program has aborted or finished its connection, or a UDP flow continues on another stream.
    Abandoned,
}

/// The state of a forward's flows at one sample.
#[derive(Default)]
pub struct Observation {
    pub is_udp: bool,
    pub sent_bytes: u64,
    pub rtt: Option<Duration>,
    /// The time since the write of the oldest byte that a stream's far end has not confirmed.
    pub stream_age: Duration,
    /// The arrival of the oldest byte that no stream has taken.
    pub waiting_since: Option<Instant>,
    /// When the newest of the open streams was opened.
    pub latest_open_time: Option<Instant>,
}

/// Lasts until a later stream delivers.
struct Failure {
    /// The arrival of the oldest byte that was lost.
    start_time: Instant,
    time: Instant,
    cause: FailureCause,
    /// The longest that ICMP errors took to refuse one of the successive UDP streams.
    refusal_delay: Duration,
    /// When a later stream was first seen to carry the feed.
    resume_time: Option<Instant>,
    /// The first input since then, and the first that came [`UDP_ERROR_PERIOD`] later.
    input_times: [Option<Instant>; 2],
}

impl Failure {
    /// Whether ICMP errors have caused it, which only further datagrams and time can repeat.
    fn is_udp_refusal(&self, is_udp: bool) -> bool {
        is_udp
            && matches!(
                self.cause,
                FailureCause::Refused(Refusal::ServiceUnreachable)
            )
    }

    /// Records the latest input, and returns whether the datagrams since `resume_time` would have
    /// caused a refusal by `now`.
    fn has_passed_datagrams(&mut self, now: Instant, input_time: Option<Instant>) -> bool {
        let [first, second] = &mut self.input_times;
        *first = first.or(input_time.filter(|time| Some(*time) >= self.resume_time));
        let min_time = first.map(|time| time + UDP_ERROR_PERIOD);
        *second = second.or(input_time.filter(|time| min_time.is_some_and(|min| *time >= min)));
        second.is_some_and(|time| now - time > REFUSAL_MARGIN)
    }

    /// Whether the feed was reset and has sent nothing since. Another connection may then be a port
    /// check, and hides the failure only while it is open.
    fn needs_input(&self, last_input_time: Option<Instant>) -> bool {
        matches!(
            self.cause,
            FailureCause::Reset | FailureCause::RepeatedReset
        ) && last_input_time <= Some(self.time)
    }
}

#[derive(Default)]
pub struct Progress {
    /// When the program last sent something.
    pub last_input_time: Option<Instant>,
    sent_bytes: u64,
    is_udp: bool,
    /// The latest known RTT.
    rtt: Duration,
    /// The arrival of the oldest unconfirmed byte, at the latest sample.
    oldest_arrival: Option<Instant>,
    /// From each time on, the streams took bytes that had waited since the other. Oldest first.
    waits: VecDeque<(Instant, Option<Instant>)>,
    failure: Option<Failure>,
    /// When the latest reset of a connection with input occurred.
    reset_time: Option<Instant>,
    /// The same for a connection that its program had finished, unless another has completed since.
    pub finished_reset_time: Option<Instant>,
    /// When a connection was last reset soon after the previous one.
    repeated_reset_time: Option<Instant>,
}

/// Updates `reset_time`, and returns whether the reset is a repetition. Those of connections that one
/// fault resets together are none.
fn record_reset(reset_time: &mut Option<Instant>, now: Instant, lifetime: Duration) -> bool {
    let interval = reset_time.replace(now).map(|time| now - time);
    interval.is_some_and(|interval| (lifetime..MAX_RESET_INTERVAL).contains(&interval))
}

impl Progress {
    pub fn find_recent_input(&self, now: Instant) -> Option<Instant> {
        (self.last_input_time).filter(|time| now - *time < INPUT_TIMEOUT)
    }

    /// Whether a reset at `now` would be a failure.
    pub fn is_active(&self, now: Instant) -> bool {
        (self.oldest_arrival.or(self.find_recent_input(now))).is_some()
    }

    /// Whether a reset or a refusal is unresolved.
    pub fn is_interrupted(&self) -> bool {
        (self.failure.as_ref()).is_some_and(|failure| {
            !matches!(
                failure.cause,
                FailureCause::Abandoned | FailureCause::Expired
            )
        })
    }

    pub fn has_repeated_resets(&self, now: Instant) -> bool {
        (self.repeated_reset_time).is_some_and(|time| now - time < MAX_RESET_INTERVAL)
    }

    /// The agent's previous process has reset the feed.
    pub fn restore_reset(&mut self, now: Instant) {
        self.oldest_arrival = Some(now);
        self.record_failure(now, FailureCause::Reset, Duration::ZERO);
        // The service did not cause it, so the next reset is no repetition.
        self.reset_time = None;
    }

    /// `sent_bytes` is the total of a TCP forward.
    pub fn record_tcp_input(&mut self, now: Instant, sent_bytes: u64) {
        if std::mem::replace(&mut self.sent_bytes, sent_bytes) != sent_bytes {
            self.last_input_time = Some(now);
        }
    }

    /// A stream that was opened at `open_time` has ended cleanly. A UDP stream also does so before its
    /// refusal, when the forward moves to another gateway.
    pub fn record_completion(&mut self, open_time: Option<Instant>) {
        self.failure.take_if(|failure| {
            let is_refusal = matches!(failure.cause, FailureCause::Refused(_));
            open_time >= Some(failure.time)
                && !(self.is_udp && is_refusal)
                && !failure.needs_input(self.last_input_time)
        });
    }

    /// A stream that was opened at `open_time` has delivered a datagram.
    pub fn record_delivery(&mut self, open_time: Option<Instant>) {
        (self.failure).take_if(|failure| matches!(failure.cause, FailureCause::Expired));
        self.oldest_arrival = self.oldest_arrival.max(open_time);
    }

    pub fn record_failure(&mut self, now: Instant, cause: FailureCause, lifetime: Duration) {
        let has_lost_input = match cause {
            FailureCause::Refused(_) | FailureCause::Expired => true,
            FailureCause::Reset | FailureCause::RepeatedReset => self.is_active(now),
            FailureCause::Abandoned => {
                let min_age = MIN_ABANDONED_AGE + 3 * self.rtt;
                (self.oldest_arrival).is_some_and(|time| now - time >= min_age)
            }
        };
        if !has_lost_input {
            return;
        }
        let cause = self.detect_repeated_reset(now, cause, lifetime);
        if let FailureCause::RepeatedReset = cause {
            self.repeated_reset_time = Some(now);
        }
        let previous = self.failure.as_ref();
        let previous = previous.filter(|failure| now - failure.time < INPUT_TIMEOUT);
        let times = previous.map(|failure| failure.start_time).into_iter();
        let start_time = times.chain(self.oldest_arrival).min().unwrap_or(now);
        let refusal_delay = (previous.map(|failure| failure.refusal_delay))
            .max(Some(lifetime).filter(|lifetime| *lifetime <= MAX_REFUSAL_DELAY));
        self.record_wait(now, Some(start_time));
        self.failure = Some(Failure {
            start_time,
            time: now,
            cause,
            refusal_delay: refusal_delay.unwrap_or_default(),
            resume_time: None,
            input_times: [None; 2],
        });
    }

    /// A program that has finished its connection need not reconnect, so one reset interrupts no feed.
    pub fn classify_finished_reset(&mut self, now: Instant, lifetime: Duration) -> FailureCause {
        match record_reset(&mut self.finished_reset_time, now, lifetime) {
            true => FailureCause::RepeatedReset,
            false => FailureCause::Abandoned,
        }
    }

    fn detect_repeated_reset(
        &mut self,
        now: Instant,
        cause: FailureCause,
        lifetime: Duration,
    ) -> FailureCause {
        let FailureCause::Reset = cause else {
            return cause;
        };
        match record_reset(&mut self.reset_time, now, lifetime) {
            true => FailureCause::RepeatedReset,
            false => cause,
        }
    }

    /// Returns the feed's age, and the error that describes an unresolved failure.
    pub fn update(&mut self, now: Instant, flows: &Observation) -> (Duration, Option<String>) {
        if !flows.is_udp {
            self.record_tcp_input(now, flows.sent_bytes);
        }
        (self.is_udp, self.rtt) = (flows.is_udp, flows.rtt.unwrap_or(self.rtt));
        let had_expiry =
            (self.failure.as_ref()).is_some_and(|f| matches!(f.cause, FailureCause::Expired));
        let (failure_start, error) = self.update_failure(now, flows);
        if had_expiry && self.failure.is_none() {
            self.waits.clear();
        }
        let waiting_since = flows.waiting_since.into_iter().chain(failure_start).min();
        self.record_wait(now, waiting_since.filter(|time| *time < now));

        let write_time = now.checked_sub(flows.stream_age).unwrap_or(now);
        let past_count = self.waits.partition_point(|(time, _)| *time <= write_time);
        self.waits.drain(..past_count.saturating_sub(1));
        let wait = self.waits.front().filter(|_| past_count > 0);
        let arrival = wait.and_then(|(_, since)| *since).unwrap_or(write_time);
        let arrival = arrival.min(waiting_since.unwrap_or(now));
        self.oldest_arrival = (arrival < now).then_some(arrival);
        (now - arrival, error)
    }

    /// Returns since when the failure has kept the feed from its service, and its description.
    fn update_failure(
        &mut self,
        now: Instant,
        flows: &Observation,
    ) -> (Option<Instant>, Option<String>) {
        let has_input = self.find_recent_input(now).is_some();
        let Some(failure) = &mut self.failure else {
            return (None, None);
        };
        let has_new_stream = flows.latest_open_time >= Some(failure.time);
        let has_resumed = match failure.cause {
            // The next stream may expire before any sample has seen its bytes.
            FailureCause::Expired => (flows.latest_open_time)
                .is_some_and(|time| now - time > flows.stream_age + MIN_CONFIRMED_PERIOD),
            // A program that has reconnected may only read, or send rarely.
            _ => true,
        };
        if has_new_stream && has_resumed {
            failure.resume_time.get_or_insert(now);
        }
        let is_recent = now - failure.time < INPUT_TIMEOUT;
        let is_resolved = match (failure.resume_time, failure.cause) {
            (Some(time), _) if failure.is_udp_refusal(flows.is_udp) => {
                (!has_input || failure.has_passed_datagrams(now, self.last_input_time))
                    && now - time > failure.refusal_delay.max(UDP_REFUSAL_DELAY) + REFUSAL_MARGIN
            }
            // A connection attempt that takes longer is measured where it is made.
            (Some(time), FailureCause::Refused(_) | FailureCause::RepeatedReset) => {
                now - time > REFUSAL_MARGIN + self.rtt
            }
            (Some(_), _) => true,
            (None, _) if flows.is_udp => !has_input,
            (None, FailureCause::Abandoned) => !is_recent,
            (None, _) => !is_recent && flows.latest_open_time.is_some(),
        };
        if !failure.needs_input(self.last_input_time) {
            if is_resolved {
                self.failure = None;
                return (None, None);
            }
        } else if !has_new_stream {
            failure.resume_time = None;
        } else if is_resolved {
            return (None, None);
        }
        let error = match failure.cause {
            FailureCause::Refused(refusal) => Some(refusal.to_string()),
            FailureCause::RepeatedReset if is_recent => {
                Some("its connections are reset soon after their start".into())
            }
            _ if is_recent || flows.is_udp => None,
            _ => Some("its connection was reset, and no other has been opened".into()),
        };
        // Without input the feed has no age, so that a vehicle on a metered link reports rarely.
        let is_waiting = failure.resume_time.is_none()
            && (is_recent || flows.is_udp || flows.waiting_since.is_some());
        (is_waiting.then_some(failure.start_time), error)
    }

    fn record_wait(&mut self, now: Instant, since: Option<Instant>) {
        let latest = self.waits.back().and_then(|(_, since)| *since);
        if latest != since && (self.waits.len() < MAX_WAIT_COUNT || since.is_none()) {
            self.waits.push_back((now, since));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_age_includes_the_wait_before_the_stream() {
        let (start, mut progress) = (Instant::now(), Progress::default());
        for (second, waiting_since_s, stream_age_s, expected_s) in [
            (10, Some(2), 0, 8),
            (12, None, 1, 10),
            (20, None, 9, 18),
            (21, None, 1, 1),
        ] {
            let flows = Observation {
                waiting_since: waiting_since_s.map(|s| start + Duration::from_secs(s)),
                stream_age: Duration::from_secs(stream_age_s),
                ..Observation::default()
            };
            let (age, _) = progress.update(start + Duration::from_secs(second), &flows);
            assert_eq!(age.as_secs(), expected_s);
        }
    }

    #[test]
    fn the_age_grows_through_streams_that_expire_between_two_samples() {
        let (start, mut progress) = (Instant::now(), Progress::default());
        for second in 0..10 {
            let time = start + Duration::from_secs(second);
            progress.last_input_time = Some(time);
            if second == 8 {
                progress.record_delivery(Some(time));
            }
            progress.record_failure(time, FailureCause::Expired, Duration::ZERO);
            let flows = Observation {
                is_udp: true,
                latest_open_time: Some(time),
                ..Observation::default()
            };
            assert_eq!(progress.update(time, &flows).0.as_secs(), second % 8);
        }
    }

    #[test]
    fn a_refusal_lasts_until_a_later_stream_has_outlasted_the_margin() {
        let (start, mut progress) = (Instant::now(), Progress::default());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let cause = FailureCause::Refused(Refusal::ServiceUnreachable);
        progress.record_failure(start, cause, Duration::from_secs(10));
        for (second, expected_age_s, has_error) in [
            (5, 5, true),
            (99, 0, true),
            (100, 0, true),
            (101, 0, true),
            (102, 0, false),
        ] {
            let flows = Observation {
                latest_open_time: (second >= 100).then(|| get_time(100)),
                sent_bytes: second.max(99),
                ..Observation::default()
            };
            let (age, error) = progress.update(get_time(second), &flows);
            assert_eq!(
                (age.as_secs(), error.is_some()),
                (expected_age_s, has_error)
            );
        }
    }

    /// Whether the feed has an age or an error `second` after a refusal, with a new stream that is idle.
    fn is_failing_after_refusal(lifetime_s: u64, second: u64) -> bool {
        let (start, mut progress) = (Instant::now(), Progress::default());
        let cause = FailureCause::Refused(Refusal::ServiceUnreachable);
        progress.record_failure(start, cause, Duration::from_secs(lifetime_s));
        let flows = Observation {
            latest_open_time: Some(start),
            ..Observation::default()
        };
        progress.update(start, &flows);
        progress.update(start + Duration::from_secs(second), &flows) != (Duration::ZERO, None)
    }

    #[test]
    fn a_program_that_only_reads_ends_a_refusal() {
        assert!(!is_failing_after_refusal(0, 2));
        assert!(!is_failing_after_refusal(10, 2));
    }

    #[test]
    fn only_the_reset_of_a_later_connection_lasts_beyond_a_reconnection() {
        for (lifetime_ms, is_failing) in [(900, true), (60_000, false)] {
            let (start, mut progress) = (Instant::now(), Progress::default());
            let now = start + Duration::from_secs(1);
            progress.last_input_time = Some(start);
            progress.record_failure(start, FailureCause::Reset, Duration::from_secs(60));
            progress.record_failure(now, FailureCause::Reset, Duration::from_millis(lifetime_ms));
            let flows = Observation {
                latest_open_time: Some(now),
                ..Observation::default()
            };
            assert_eq!(progress.update(now, &flows).1.is_some(), is_failing);
            assert_eq!(
                progress.update(now + Duration::from_secs(3), &flows).1,
                None
            );
        }
    }

    #[test]
    fn neither_an_idle_connection_nor_a_port_check_ends_a_reset() {
        let (start, mut progress) = (Instant::now(), Progress::default());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        progress.last_input_time = Some(get_time(1));
        progress.record_failure(get_time(1), FailureCause::Reset, Duration::ZERO);
        for (second, open_s, sent_bytes, has_error) in [
            (20, 0, 0, true),
            (21, 21, 0, false),
            (22, 0, 0, true),
            (23, 0, 1, false),
        ] {
            let flows = Observation {
                latest_open_time: Some(get_time(open_s)),
                sent_bytes,
                ..Observation::default()
            };
            let error = progress.update(get_time(second), &flows).1;
            assert_eq!(error.is_some(), has_error, "at {second} s");
            progress.record_completion(flows.latest_open_time);
        }
    }

    #[test]
    fn a_slow_udp_feed_stays_refused_until_two_datagrams_have_passed() {
        let (start, mut progress) = (Instant::now(), Progress::default());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let cause = FailureCause::Refused(Refusal::ServiceUnreachable);
        progress.record_failure(get_time(1), cause, Duration::ZERO);
        let flows = Observation {
            is_udp: true,
            latest_open_time: Some(get_time(1)),
            ..Observation::default()
        };
        for second in 1..15 {
            progress.last_input_time = Some(get_time(second / 5 * 5));
            let error = progress.update(get_time(second), &flows).1;
            assert_eq!(error.is_some(), second < 12, "at {second} s");
        }
    }

    #[test]
    fn a_udp_refusal_outlasts_a_stream_that_ends_at_a_move() {
        let (start, mut progress) = (Instant::now(), Progress::default());
        let flows = Observation {
            is_udp: true,
            ..Observation::default()
        };
        progress.last_input_time = Some(start);
        progress.update(start, &flows);
        let cause = FailureCause::Refused(Refusal::ServiceUnreachable);
        progress.record_failure(start, cause, Duration::ZERO);
        progress.record_completion(Some(start));
        assert!(progress.update(start, &flows).1.is_some());
    }

    #[test]
    fn an_abort_within_a_confirmations_delay_is_no_failure() {
        for (rtt_ms, is_failure) in [(650, false), (30, true)] {
            let (start, mut progress) = (Instant::now(), Progress::default());
            let mut flows = Observation {
                rtt: Some(Duration::from_millis(rtt_ms)),
                stream_age: Duration::from_secs(1),
                ..Observation::default()
            };
            progress.update(start, &flows);
            progress.record_failure(start, FailureCause::Abandoned, Duration::ZERO);
            flows.stream_age = Duration::ZERO;
            let (age, _) = progress.update(start + Duration::from_secs(5), &flows);
            assert_eq!(!age.is_zero(), is_failure);
        }
    }
}
