//! Estimates the age of a UDP queue that its service reads but does not empty
//! (journal/healthy-with-a-udp-backlog.md).
//!
//! Linux releases the memory of read datagrams in batches (`udp_rmem_release`). If few samples show a
//! shorter queue, each of them is one batch, and their sum is what the service has read.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::relay::peer_socket::SentDatagrams;

/// Linux allocates an `sk_buff` and at least a small head for each datagram that it does not coalesce.
const DATAGRAM_OVERHEAD_BYTES: u64 = 256 + 576;
/// Allocations are rounded up, and a release that is underestimated adds a whole burst to the age.
const ALLOCATION_MARGIN: f64 = 1.25;
const MAX_SAMPLE_COUNT: usize = 128;
/// The random lengths of a busy service's queue fall in at most `MAX_RELEASE_COUNT` of
/// `WINDOW_LENGTH` intervals with a probability below 1e-6.
const WINDOW_LENGTH: usize = 32;
const MAX_RELEASE_COUNT: usize = 7;
/// The same holds for these, which admit a release in every third interval.
const LONG_WINDOW_LENGTH: usize = 96;
const MAX_LONG_RELEASE_COUNT: usize = 33;

/// The time, the allocated bytes and the flow's own arrivals of each sample since the queue was last
/// empty. Newest first.
#[derive(Default)]
pub struct Backlog(VecDeque<(Instant, u32, SentDatagrams)>);

/// Two successive samples.
struct SampleInterval {
    start: Instant,
    duration: Duration,
    start_bytes: f64,
    growth_bytes: f64,
    arrivals: SentDatagrams,
}

impl SampleInterval {
    /// What the flow's own arrivals have allocated.
    fn estimate_own_bytes(&self) -> f64 {
        let overhead_bytes = self.arrivals.count * DATAGRAM_OVERHEAD_BYTES;
        ALLOCATION_MARGIN * (self.arrivals.payload_bytes + overhead_bytes) as f64
    }

    fn has_release(&self) -> bool {
        self.growth_bytes < self.arrivals.payload_bytes as f64
    }
}

impl Backlog {
    pub fn record_sample(&mut self, now: Instant, allocated_bytes: u32, arrivals: SentDatagrams) {
        if allocated_bytes == 0 {
            *self = Self::default();
        } else {
            self.0.truncate(MAX_SAMPLE_COUNT - 1);
            self.0.push_front((now, allocated_bytes, arrivals));
        }
    }

    /// Whether one of the latest `interval_count` intervals has a release, and the samples show each release.
    pub fn has_distinct_release(&self, interval_count: usize) -> bool {
        let expected_count = self.0.len().min(LONG_WINDOW_LENGTH) / 3;
        self.count_releases(interval_count) > 0
            && (self.has_long_batches()
                || self.count_releases(LONG_WINDOW_LENGTH)
                    <= MAX_LONG_RELEASE_COUNT.min(expected_count + 2))
    }

    /// Whether `WINDOW_LENGTH` intervals suffice to tell the releases apart.
    pub fn has_long_batches(&self) -> bool {
        self.count_releases(WINDOW_LENGTH) <= MAX_RELEASE_COUNT
    }

    fn count_releases(&self, interval_count: usize) -> usize {
        let intervals = self.iter_intervals().take(interval_count);
        intervals.filter(SampleInterval::has_release).count()
    }

    /// The time of the latest release, and a low estimate of the oldest datagram's age at that time.
    pub fn estimate_age(&self) -> Option<(Instant, Duration)> {
        let window_length = if self.has_long_batches() {
            WINDOW_LENGTH
        } else {
            LONG_WINDOW_LENGTH
        };
        if self.0.len() <= window_length || !self.has_distinct_release(WINDOW_LENGTH) {
            return None;
        }
        // Arrivals hide a part of each release. Their highest rate gives the lowest age.
        let arrival_rate = (self.iter_intervals())
            .map(|interval| interval.growth_bytes / interval.duration.as_secs_f64())
            .fold(0.0, f64::max);
        let mut intervals = (self.iter_intervals())
            .skip_while(|interval| !interval.has_release())
            .peekable();
        let release_time = (intervals.peek()).map(|interval| interval.start + interval.duration)?;
        let (mut released_bytes, mut arrival_time) = (0.0, release_time);
        for interval in intervals {
            if interval.has_release() {
                let arrival_bytes = arrival_rate * interval.duration.as_secs_f64();
                released_bytes +=
                    arrival_bytes.max(interval.estimate_own_bytes()) - interval.growth_bytes;
            }
            if released_bytes >= interval.start_bytes {
                break;
            }
            arrival_time = interval.start;
        }
        Some((release_time, release_time - arrival_time))
    }

    /// Newest first.
    fn iter_intervals(&self) -> impl Iterator<Item = SampleInterval> {
        let pairs = self.0.iter().zip(self.0.iter().skip(1));
        pairs.map(
            |(&(end, end_bytes, arrivals), &(start, start_bytes, _))| SampleInterval {
                start,
                duration: end - start,
                start_bytes: start_bytes.into(),
                growth_bytes: f64::from(end_bytes) - f64::from(start_bytes),
                arrivals,
            },
        )
    }
}
