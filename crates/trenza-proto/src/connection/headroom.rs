//! Whether a server worker's input queues up, and how many handshakes it may start.
//!
//! The bottleneck may be the worker or the network in front of it. Either queue raises the RTT of
//! nearly all links at once, which no queue in a vehicle's modem does. A new connection costs about
//! 16 packets that no congestion controller limits, so the handshake rate follows that signal.
//! `journal/overload.md` has the measurements.

use std::time::Duration;

use super::Shared;
use crate::Instant;
use crate::link::Link;
use crate::rate_limit::RateLimit;

/// A longer queue makes probes overdue on the fastest links, and their retransmissions add to it.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(20);
/// A round with samples from `MIN_LINK_COUNT` links ends after the first duration, any other after the second.
const MIN_ROUND_DURATION: Duration = Duration::from_millis(50);
const MAX_ROUND_DURATION: Duration = Duration::from_millis(500);
const MIN_LINK_COUNT: u32 = 16;
/// During a storm, an unexplained delay on this share of the links more than usual counts too.
const UNUSUAL_SHARE: f32 = 0.1;
const USUAL_SHARE_PERIOD: Duration = Duration::from_secs(20);
/// Fewer clients cause no storm, and their queues cannot be told from the worker's.
const MIN_CLIENT_COUNT: u64 = 12;
/// Rates are in handshakes per second. No worker reaches this one.
const UNLIMITED_RATE: u64 = 1_000_000;
/// The rate for each client with which a storm starts.
const INITIAL_CLIENT_RATE: u64 = 4;
/// However long the queue lasts, this many clients get one handshake a second.
const CLIENTS_PER_MIN_HANDSHAKE: u64 = 16;
/// `realtime` handshakes do not wait for the limit, and delay the others by up to this long.
const MAX_HANDSHAKE_DEBT: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Round {
    start_time: Instant,
    link_count: u32,
    delayed_count: u32,
    /// Delayed links whose own traffic does not explain that.
    unexplained_count: u32,
    handshake_count: u32,
}

pub(crate) struct Headroom {
    handshake_rate: u64,
    handshake_limit: RateLimit<10>,
    round: Round,
    overload_end: Instant,
    /// The average share of links with an unexplained delay.
    usual_share: f32,
}

impl Default for Headroom {
    fn default() -> Self {
        Self {
            handshake_rate: UNLIMITED_RATE,
            handshake_limit: RateLimit::default(),
            round: Round::default(),
            overload_end: Instant::ZERO,
            usual_share: 0.0,
        }
    }
}

impl Shared {
    /// Ends the round of measurements if it is complete.
    pub(crate) fn review_headroom(&mut self) {
        let has_backlog = self.load.is_overloaded(self.now);
        self.headroom
            .advance_round(self.now, self.links.peers.len(), has_backlog);
    }
}

impl Headroom {
    /// Counts the first RTT sample that `link` has in the round.
    pub(super) fn record_sample(&mut self, now: Instant, link: &mut Link) {
        let total_bytes = link.sent_bytes + link.received_bytes;
        let Some(is_quiet) =
            link.overload
                .sample_quietness(now, self.round.start_time, total_bytes)
        else {
            return;
        };
        // With the variation, no amount of jitter delays two thirds of the samples.
        let limit = link.rtt.min() + MAX_QUEUE_DELAY + link.rtt.variation() * 3 / 2;
        let is_delayed = link.rtt.latest() > limit;
        self.round.link_count += 1;
        self.round.delayed_count += u32::from(is_delayed);
        self.round.unexplained_count += u32::from(is_delayed && is_quiet);
    }

    /// Whether the clients have to be told to hold back their retransmissions.
    pub(crate) fn is_overloaded(&self, now: Instant) -> bool {
        now < self.overload_end
    }

    pub(crate) fn next_handshake_time(&self) -> Instant {
        self.handshake_limit.available_time()
    }

    pub(crate) fn on_handshake_started(&mut self, now: Instant) {
        if self.handshake_limit.is_available(now + MAX_HANDSHAKE_DEBT) {
            self.handshake_limit.spend(now, 1, self.handshake_rate);
        }
        self.round.handshake_count += 1;
    }

    fn advance_round(&mut self, now: Instant, client_count: usize, has_backlog: bool) {
        let (round, client_count) = (&self.round, client_count as u64);
        let duration = now - round.start_time;
        if duration < MIN_ROUND_DURATION
            || (duration < MAX_ROUND_DURATION && round.link_count < MIN_LINK_COUNT)
        {
            return;
        }
        let rate = self.handshake_rate;
        let started_rate = (f64::from(round.handshake_count) / duration.as_secs_f64()) as u64;
        let reduced_rate = rate.min(started_rate) * 2 / 3;
        let share = round.unexplained_count as f32 / round.link_count.max(1) as f32;
        let is_unusual =
            round.unexplained_count >= MIN_LINK_COUNT && share > self.usual_share + UNUSUAL_SHARE;
        self.usual_share +=
            (share - self.usual_share) * duration.div_duration_f32(USUAL_SHARE_PERIOD).min(1.0);
        self.handshake_rate = if client_count < MIN_CLIENT_COUNT {
            UNLIMITED_RATE
        } else if round.link_count >= MIN_LINK_COUNT
            && 3 * round.delayed_count > 2 * round.link_count
        {
            if has_backlog || 2 * round.unexplained_count > round.delayed_count {
                self.overload_end = now + MAX_ROUND_DURATION;
            }
            reduced_rate.max(client_count.div_ceil(CLIENTS_PER_MIN_HANDSHAKE))
        } else if is_unusual && 2 * started_rate > client_count {
            // The network may queue only some sources. That is weaker evidence, so the rate stays higher.
            self.overload_end = now + MAX_ROUND_DURATION;
            reduced_rate.max(client_count)
        } else {
            // A rate that is not used has not been tested.
            let max_rate = (2 * started_rate).max(INITIAL_CLIENT_RATE * client_count);
            let step_count = duration.div_duration_f32(MIN_ROUND_DURATION) as u64;
            max_rate.min(rate + step_count * rate.max(client_count) / 8)
        };
        self.round = Round {
            start_time: now,
            ..Round::default()
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLIENT_COUNT: usize = 100;

    /// Runs a round that uses the whole rate, with `delayed_count` of `link_count` quiet links delayed.
    fn run_round(headroom: &mut Headroom, link_count: u32, delayed_count: u32) -> bool {
        let now = headroom.round.start_time + MAX_ROUND_DURATION;
        headroom.round = Round {
            link_count,
            delayed_count,
            unexplained_count: delayed_count,
            handshake_count: headroom.handshake_rate as u32 / 2,
            ..headroom.round
        };
        headroom.advance_round(now, CLIENT_COUNT, false);
        headroom.is_overloaded(now)
    }

    fn create_headroom() -> Headroom {
        Headroom {
            handshake_rate: 600,
            ..Headroom::default()
        }
    }

    #[test]
    fn few_samples_do_not_slow_the_growth() {
        let mut headroom = create_headroom();
        assert!(!run_round(&mut headroom, 2, 2));
        assert_eq!(headroom.handshake_rate, 1200);
    }

    #[test]
    fn minority_of_delayed_links_counts_until_it_is_usual() {
        let mut headroom = create_headroom();
        assert!(run_round(&mut headroom, 100, 30));
        assert_eq!(headroom.handshake_rate, 400);
        let round_count = (0..100)
            .take_while(|_| run_round(&mut headroom, 100, 30))
            .count();
        assert!(round_count < 60, "{round_count}");
        assert!(headroom.handshake_rate > CLIENT_COUNT as u64);
    }
}
