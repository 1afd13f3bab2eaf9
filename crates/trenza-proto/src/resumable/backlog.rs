//! The ages of a stream's unconfirmed datagrams, and their expiry (journal/udp-forwarding.md).

use std::collections::VecDeque;
use std::time::Duration;

use super::send_buffer::SendBuffer;
use super::{Deadline, Expiry};
use crate::Instant;

/// After an expiry, the next one waits for this many round trips, which repair two losses.
const MIN_ROUND_TRIPS: u32 = 3;
/// During a stall the expiry recedes as time advances, so it is checked at most this often.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(20);

pub(super) struct Backlog {
    /// The end offset and the arrival time of each datagram, oldest first.
    datagrams: VecDeque<(u64, Instant)>,
    deadline: Deadline,
    /// How far the clock of `datagrams` and `deadline` is ahead of the caller's.
    pub suspend_duration: Duration,
    /// When sending began, or resumed after an expiry. `None` until it has.
    resume_time: Option<Instant>,
    /// The unloaded RTT of the latest primary attachment.
    pub rtt: Duration,
    pub dropped_count: u64,
}

impl Backlog {
    pub fn new(now: Instant, expiry: Expiry) -> Self {
        Self {
            datagrams: VecDeque::new(),
            deadline: Deadline::new(now, expiry),
            suspend_duration: Duration::ZERO,
            resume_time: Some(now),
            rtt: Duration::ZERO,
            dropped_count: 0,
        }
    }

    /// The end offset and the age of each datagram.
    pub fn list_ages(&self, now: Instant) -> Vec<(u64, Duration)> {
        let now = now + self.suspend_duration;
        Vec::from_iter((self.datagrams.iter()).map(|&(end, arrival)| (end, now - arrival)))
    }

    /// Fills an empty backlog. The whole wait of its oldest datagram counts as a stall.
    pub fn restore(&mut self, now: Instant, ages: &[(u64, Duration)]) {
        ages.iter()
            .for_each(|&(end, age)| self.push(now - age, end));
        if let Some(arrival) = self.get_oldest_arrival() {
            self.deadline.record_progress(arrival, arrival, None);
        }
    }

    pub fn push(&mut self, now: Instant, end_offset: u64) {
        self.datagrams
            .push_back((end_offset, now + self.suspend_duration));
    }

    /// Returns whether `position` completes a datagram that has not expired.
    pub fn confirm(&mut self, now: Instant, position: u64) -> bool {
        let now = now + self.suspend_duration;
        let count = self.datagrams.partition_point(|(end, _)| *end <= position);
        if count > 0 {
            self.deadline.record_confirmation(now);
        }
        self.remove_oldest(now, count);
        count > 0
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }

    pub fn is_suspended(&self) -> bool {
        self.resume_time.is_none()
    }

    pub fn resume(&mut self, now: Instant) {
        self.resume_time.get_or_insert(now);
    }

    /// When the oldest datagram passes its deadline.
    pub fn compute_expiry(&self, now: Instant) -> Instant {
        self.get_oldest_arrival().map_or(Instant::NEVER, |arrival| {
            self.deadline
                .compute_expiry(now + self.suspend_duration, arrival)
                - self.suspend_duration
        })
    }

    pub fn next_timeout(&self, now: Instant) -> Instant {
        self.compute_expiry(now).max(now + MIN_CHECK_INTERVAL)
    }

    /// Suspends the backlog if its oldest datagram has missed its deadline, which shows when the
    /// report is `report_delay` and a round trip late. Returns whether it has.
    pub fn detect_expiry(&mut self, now: Instant, report_delay: Duration) -> bool {
        let report_time = self.compute_expiry(now) + self.rtt + report_delay;
        let is_due =
            |start: &mut Instant| now >= report_time.max(*start + MIN_ROUND_TRIPS * self.rtt);
        self.resume_time.take_if(is_due).is_some()
    }

    /// Drops the datagrams that are too old to start on a new attachment.
    pub fn drop_late(&mut self, now: Instant, buffer: &mut SendBuffer) {
        if let Some(arrival) = self.get_oldest_arrival() {
            let now = now + self.suspend_duration;
            let age = self.deadline.compute_retained_age(now, arrival, self.rtt);
            self.drop_older(now, age, buffer);
        }
    }

    /// Drops the datagrams that are past their deadline.
    pub fn drop_expired(&mut self, now: Instant, buffer: &mut SendBuffer) {
        if let Some(arrival) = self.get_oldest_arrival() {
            let now = now + self.suspend_duration;
            self.drop_older(
                now,
                self.deadline.compute_expiry(now, arrival) - arrival,
                buffer,
            );
        }
    }

    fn drop_older(&mut self, now: Instant, age: Duration, buffer: &mut SendBuffer) {
        let count = self
            .datagrams
            .partition_point(|(_, arrival)| now - *arrival > age);
        if let Some(last) = count.checked_sub(1) {
            buffer.discard_before(self.datagrams[last].0);
            self.dropped_count += count as u64;
            self.remove_oldest(now, count);
        }
    }

    fn get_oldest_arrival(&self) -> Option<Instant> {
        self.datagrams.front().map(|(_, arrival)| *arrival)
    }

    fn remove_oldest(&mut self, now: Instant, count: usize) {
        if let Some(arrival) = self.get_oldest_arrival().filter(|_| count > 0) {
            self.datagrams.drain(..count);
            self.deadline
                .record_progress(now, arrival, self.get_oldest_arrival());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_suspend_ages_only_the_datagrams_before_it() {
        let expiry = Expiry {
            deadline: Duration::from_secs(3),
            max_extension: Duration::ZERO,
        };
        let now = Instant::ZERO + Duration::from_secs(1);
        let mut backlog = Backlog::new(now, expiry);
        backlog.push(now, 10);
        backlog.suspend_duration = Duration::from_secs(60);
        backlog.push(now, 20);
        assert!(backlog.detect_expiry(now, Duration::ZERO));
        backlog.confirm(now, 10);
        assert_eq!(backlog.compute_expiry(now), now + expiry.deadline);
    }
}
