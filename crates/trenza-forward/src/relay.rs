//! Copies data between local sockets and QUIC streams, in the same way at both ends.

pub mod dialer;
pub mod poll_budget;
pub mod stream;
pub mod tcp;
pub mod udp;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};
use trenza_wire::status::Traffic;

/// The counters behind [`Traffic`], for one forward or service.
#[derive(Default)]
pub struct TrafficCounters {
    opened_count: AtomicU64,
    closed_count: AtomicU64,
    blocked_count: AtomicU64,
    failed_count: AtomicU64,
    sent_bytes: AtomicU64,
    received_bytes: AtomicU64,
    dropped_datagram_count: AtomicU64,
    dropped_message_count: AtomicU64,
}

/// Counts one stream as open. Dropped without [`finish`](Self::finish), it counts a failure.
pub struct StreamRecord<'a> {
    counters: &'a TrafficCounters,
    has_failed: bool,
}

impl StreamRecord<'_> {
    pub fn finish(mut self, result: Result<()>) -> Result<()> {
        self.has_failed = result.is_err();
        result
    }
}

impl Drop for StreamRecord<'_> {
    fn drop(&mut self) {
        self.counters.record_close(self.has_failed);
    }
}

struct BlockedRecord<'a>(&'a TrafficCounters);

impl Drop for BlockedRecord<'_> {
    fn drop(&mut self) {
        self.0.blocked_count.fetch_sub(1, Relaxed);
    }
}

impl TrafficCounters {
    pub fn start_record(&self) -> StreamRecord<'_> {
        self.record_open();
        StreamRecord {
            counters: self,
            has_failed: true,
        }
    }

    /// Counts one connection as blocked until the result is dropped.
    fn record_blocked_write(&self) -> BlockedRecord<'_> {
        add_to_counter(&self.blocked_count, 1);
        BlockedRecord(self)
    }

    pub fn record_sent_bytes(&self, length: usize) {
        add_to_counter(&self.sent_bytes, length);
    }

    pub fn record_received_bytes(&self, length: usize) {
        add_to_counter(&self.received_bytes, length);
    }

    pub fn record_open(&self) {
        add_to_counter(&self.opened_count, 1);
    }

    pub fn record_close(&self, has_failed: bool) {
        add_to_counter(&self.closed_count, 1);
        add_to_counter(&self.failed_count, has_failed.into());
    }

    pub fn record_dropped_datagrams(&self, count: usize) {
        add_to_counter(&self.dropped_datagram_count, count);
    }

    pub fn record_dropped_message(&self) {
        add_to_counter(&self.dropped_message_count, 1);
    }

    pub fn take_snapshot(&self) -> Traffic {
        let opened_count = self.opened_count.load(Relaxed);
        Traffic {
            active_count: opened_count.saturating_sub(self.closed_count.load(Relaxed)),
            blocked_count: self.blocked_count.load(Relaxed),
            opened_count,
            failed_count: self.failed_count.load(Relaxed),
            sent_bytes: self.sent_bytes.load(Relaxed),
            received_bytes: self.received_bytes.load(Relaxed),
            dropped_datagram_count: self.dropped_datagram_count.load(Relaxed),
            dropped_message_count: self.dropped_message_count.load(Relaxed),
        }
    }
}

/// The time since boot, which unlike `Instant` includes a suspend.
pub fn read_boot_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default()
}

fn add_to_counter(counter: &AtomicU64, amount: usize) {
    counter.fetch_add(amount as u64, Relaxed);
}
