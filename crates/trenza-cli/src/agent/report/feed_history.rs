//! The recent ages and stalls of a vehicle's feed.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use trenza_wire::status::{FeedStatus, Resumption, Stall};

const MAX_STALL_COUNT: usize = 5;
/// The feed's age is the maximum of this period, so that a feed near the bound does not flap.
pub const AGE_WINDOW: Duration = Duration::from_secs(3);
/// A feed that has sent nothing for this time has no age.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// A program whose feed a restart of the agent has interrupted sends again within this time.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(15);

/// A confirmation follows the delivery by up to an RTT and this time, which includes the sampling.
const CONFIRMATION_DELAY: Duration = Duration::from_millis(600);

#[derive(Default)]
pub struct FeedHistory {
    /// The time and the age of each sample, and whether it was late.
    samples: VecDeque<(Instant, Duration, bool)>,
    sent_bytes: u64,
    last_activity: Option<Instant>,
    /// The latest sample at which a link worked.
    last_coverage: Option<Instant>,
    /// The latest known RTT.
    rtt: Duration,
    /// Newest first.
    stalls: VecDeque<Range<Instant>>,
    pub stall_count: u64,
    first_activity: Option<Instant>,
    /// `None` while it is pending.
    resumption: Option<Resumption>,
}

impl FeedHistory {
    /// `rtt` is the unloaded RTT of the best working link that may carry the feed, if there is one.
    /// Returns the feed's age, or for how long an idle vehicle has had no link.
    pub fn record_sample(
        &mut self,
        now: Instant,
        age: Duration,
        sent_bytes: u64,
        rtt: Option<Duration>,
    ) -> Duration {
        self.rtt = rtt.unwrap_or(self.rtt);
        let bound = trenza_proto::compute_recovery_bound(self.rtt);
        let has_recovered = age < bound / 2;
        (self.samples)
            .retain(|(time, _, is_late)| now - *time < AGE_WINDOW && !(has_recovered && *is_late));
        self.samples.push_back((now, age, age > bound));
        if std::mem::replace(&mut self.sent_bytes, sent_bytes) != sent_bytes || !age.is_zero() {
            self.last_activity = Some(now);
            self.first_activity.get_or_insert(now);
        }
        if rtt.is_some() {
            self.last_coverage = Some(now);
        }
        // The age of a feed that has sent since is the better measure.
        let outage_start = (self.last_coverage).filter(|time| Some(*time) >= self.last_activity);
        let delay = age.max(now - outage_start.unwrap_or(now));
        match self.stalls.front_mut() {
            _ if delay <= bound + self.rtt + CONFIRMATION_DELAY => {}
            Some(latest) if now - delay <= latest.end => latest.end = now,
            _ => {
                self.stalls.truncate(MAX_STALL_COUNT - 1);
                self.stalls.push_front(now - delay..now);
                self.stall_count += 1;
            }
        }
        delay
    }

    pub fn get_latest_stall(&self) -> Option<Range<Instant>> {
        self.stalls.front().cloned()
    }

    pub fn get_status(&self, now: Instant) -> FeedStatus {
        let is_active = self
            .last_activity
            .is_some_and(|time| now - time < IDLE_TIMEOUT);
        let ages = self
            .samples
            .iter()
            .map(|(_, age, _)| age.as_millis() as u64);
        FeedStatus {
            age_ms: ages.max().filter(|_| is_active),
            idle_ms: (self.last_activity.filter(|_| !is_active))
                .map(|time| (now - time).as_millis() as u64),
            late: self.samples.iter().any(|(.., is_late)| *is_late),
            ..FeedStatus::default()
        }
    }

    /// `feed` is the status of the latest sample, with its error.
    pub fn update_resumption(&mut self, uptime: Duration, feed: &FeedStatus) -> Resumption {
        let confirmed_time = self.samples.back().map(|(time, age, _)| *time - *age);
        // The first bytes are young at first, even if nothing delivers them.
        let min_time = self
            .first_activity
            .map(|time| time + CONFIRMATION_DELAY / 2);
        if self.resumption.is_none() && !feed.is_failing() {
            self.resumption = match min_time {
                Some(_) => (confirmed_time > min_time)
                    .then_some(Resumption::UptimeMs(uptime.as_millis() as u64)),
                None => (uptime > RESUMPTION_TIMEOUT).then_some(Resumption::Absent),
            };
        }
        self.resumption.unwrap_or(Resumption::Pending)
    }

    pub fn list_stalls(&self, now: Instant) -> Vec<Stall> {
        Vec::from_iter(self.stalls.iter().map(|stall| Stall {
            age_ms: (now - stall.start).as_millis() as u64,
            duration_ms: (stall.end - stall.start).as_millis() as u64,
        }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_feed_and_an_outage_without_a_feed_are_one_stall_each() {
        let (start, mut history) = (Instant::now(), FeedHistory::default());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        for second in 0..=100 {
            let age_s = if (10..=50).contains(&second) {
                second - 10
            } else {
                0
            };
            let rtt = (!(81..=85).contains(&second)).then_some(Duration::from_millis(50));
            history.record_sample(
                get_time(second),
                Duration::from_secs(age_s),
                second.min(60),
                rtt,
            );
            let status = history.get_status(get_time(second));
            match second {
                5 | 55 => assert_eq!((status.age_ms, status.late), (Some(0), false)),
                50 => assert_eq!((status.age_ms, status.late), (Some(40_000), true)),
                75 | 85 => assert_eq!((status.age_ms, status.late), (None, false)),
                _ => {}
            }
        }
        let stalls = history.list_stalls(get_time(100));
        let stalls = Vec::from_iter(stalls.iter().map(|stall| (stall.age_ms, stall.duration_ms)));
        assert_eq!(stalls, [(20_000, 5000), (90_000, 40_000)]);
    }
}
