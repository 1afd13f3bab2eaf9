//! Expires datagrams at their receiver. Their sender cannot, because they are acknowledged.

use std::time::Duration;

use anyhow::Result;
use trenza::resumable::Expiry;

use super::MIN_EXPIRY_AGE;
use crate::relay::read_boot_time;

/// A longer time without progress is a pause. Pacing takes at most 17 ms.
const MIN_PAUSE: Duration = Duration::from_millis(100);

/// Measures for how long the delivery of received datagrams has made no progress, as in a pause.
/// Once that exceeds the deadline, all that have been received are late.
pub struct HoldTimer {
    deadline: Duration,
    /// The deadline with its longest extension.
    max_age: Duration,
    /// When the newest of the waiting datagrams was read.
    read_time: Duration,
    start_time: Duration,
    check_time: Duration,
}

impl HoldTimer {
    /// Datagrams may have been waiting since `start_time`, a time since boot.
    pub fn new(expiry: Expiry, start_time: Duration) -> Self {
        Self {
            deadline: expiry.deadline.max(MIN_EXPIRY_AGE),
            max_age: (expiry.deadline.saturating_add(expiry.max_extension)).max(MIN_EXPIRY_AGE),
            read_time: start_time,
            start_time,
            check_time: start_time,
        }
    }

    /// No datagram is waiting, or those that are have the age that `measure_age` returns.
    pub fn restart(&mut self, measure_age: impl FnOnce() -> Duration) {
        // In this order, a pause between the two counts.
        self.start_time = read_boot_time().saturating_sub(measure_age());
    }

    pub fn record_read(&mut self) {
        self.read_time = read_boot_time();
    }

    /// After a pause, returns how many of the waiting datagrams are certainly late. `intervals` has
    /// the time before each, oldest first. A datagram is older than the newest one by at least the
    /// intervals that follow it, which saturate, and omit expired datagrams.
    pub fn count_late_datagrams(&self, intervals: impl Iterator<Item = Duration>) -> usize {
        if self.check_time.saturating_sub(self.start_time) < MIN_PAUSE {
            return 0;
        }
        let mut intervals = Vec::from_iter(intervals);
        let mut age = self.check_time.saturating_sub(self.read_time);
        while age <= self.max_age
            && let Some(interval) = intervals.pop()
        {
            age += interval;
        }
        intervals.len()
    }

    /// Whether a datagram that has waited since `arrival_time`, a time since boot, is late.
    pub fn is_late(&self, arrival_time: Duration) -> bool {
        read_boot_time() - arrival_time > self.deadline
    }

    pub fn check_expiry(&mut self) -> bool {
        self.check_time = read_boot_time();
        self.check_time - self.start_time > self.deadline
    }

    /// A datagram was delivered after the last check. A pause during its write still counts.
    pub fn record_progress(&mut self) {
        self.start_time = self.check_time;
    }

    /// Runs `task` until the timer expires.
    pub async fn run_until_expiry(&self, task: impl Future<Output = Result<()>>) -> Result<()> {
        let remaining = (self.start_time + self.deadline).saturating_sub(read_boot_time());
        tokio::time::timeout(remaining, task)
            .await
            .unwrap_or(Ok(()))
    }
}
