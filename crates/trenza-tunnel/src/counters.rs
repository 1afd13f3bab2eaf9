//! The live values behind [`Stats`].

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use crate::packet::Packet;
use crate::stats::{DropCounts, Stats, Traffic};

/// The fields of [`DropCounts`].
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum DropReason {
    Malformed,
    ForbiddenSource,
    ForbiddenDestination,
    Filtered,
    TooBig,
    Unreachable,
    Congestion,
    Overflow,
    Expired,
    Duplicate,
    Device,
}

#[derive(Debug, Default)]
pub(crate) struct Counters {
    pub sent: TrafficCounter,
    pub received: TrafficCounter,
    pub marked_count: AtomicU64,
    drop_counts: [AtomicU64; DropReason::Device as usize + 1],
}

#[derive(Debug, Default)]
pub(crate) struct TrafficCounter {
    packet_count: AtomicU64,
    bytes: AtomicU64,
}

impl TrafficCounter {
    pub fn record_packet(&self, packet: &Packet) {
        let count = packet.count_segments();
        let length = packet.headers.payload_length + count * packet.headers.payload_offset;
        self.packet_count.fetch_add(count as u64, Relaxed);
        self.bytes.fetch_add(length as u64, Relaxed);
    }

    fn take_snapshot(&self) -> Traffic {
        Traffic {
            packet_count: self.packet_count.load(Relaxed),
            bytes: self.bytes.load(Relaxed),
        }
    }
}

impl Counters {
    pub fn record_drop(&self, reason: DropReason) {
        self.record_drops(reason, 1);
    }

    pub fn record_drops(&self, reason: DropReason, count: usize) {
        if count > 0 {
            self.drop_counts[reason as usize].fetch_add(count as u64, Relaxed);
        }
    }

    /// The totals. The caller adds what describes the present.
    pub fn take_snapshot(&self) -> Stats {
        let load = |reason: DropReason| self.drop_counts[reason as usize].load(Relaxed);
        Stats {
            sent: self.sent.take_snapshot(),
            received: self.received.take_snapshot(),
            marked_count: self.marked_count.load(Relaxed),
            dropped: DropCounts {
                malformed: load(DropReason::Malformed),
                forbidden_source: load(DropReason::ForbiddenSource),
                forbidden_destination: load(DropReason::ForbiddenDestination),
                filtered: load(DropReason::Filtered),
                too_big: load(DropReason::TooBig),
                unreachable: load(DropReason::Unreachable),
                congestion: load(DropReason::Congestion),
                overflow: load(DropReason::Overflow),
                expired: load(DropReason::Expired),
                duplicate: load(DropReason::Duplicate),
                device: load(DropReason::Device),
            },
            ..Stats::default()
        }
    }
}
