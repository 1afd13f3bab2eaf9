//! What a queue passes to the program that inherits its stream. The congestion state is measured anew.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use trenza_proto::Instant;

use super::codel::Codel;
use super::{HeldDatagram, Queue};
use crate::flow::FlowKey;
use crate::io::DatagramStream;
use crate::packet::OwnedPacket;
use crate::segments::{Segments, SegmentsSnapshot};

#[derive(Debug, Deserialize, Serialize)]
pub(crate) struct QueueSnapshot {
    is_dedicated: bool,
    held: Vec<HeldDatagram<Duration>>,
    confirmed_offset: u64,
    copies: SegmentsSnapshot,
    next_sequence: Option<(FlowKey, u32)>,
}

impl QueueSnapshot {
    /// For a stream that has not been restored.
    pub fn into_segments(self, snapshot_time: Instant) -> Vec<OwnedPacket> {
        Segments::restore(snapshot_time, self.copies).take_all(snapshot_time)
    }
}

impl<T> HeldDatagram<T> {
    fn with_time<U>(&self, write_time: U) -> HeldDatagram<U> {
        HeldDatagram {
            end_offset: self.end_offset,
            write_time,
            length: self.length,
            packet_count: self.packet_count,
            sequence: self.sequence,
        }
    }
}

impl<S: DatagramStream> Queue<S> {
    /// It writes nothing to the stream, so that stream's snapshot may precede it.
    pub fn take_snapshot(&mut self, now: Instant) -> QueueSnapshot {
        self.remove_expired();
        QueueSnapshot {
            is_dedicated: self.is_dedicated,
            held: Vec::from_iter(
                (self.held.iter()).map(|each| each.with_time(now - each.write_time)),
            ),
            confirmed_offset: self.confirmed_offset,
            copies: self.copies.take_snapshot(now),
            next_sequence: self.next_sequence,
        }
    }

    /// For a queue that has not been written to.
    pub fn restore(&mut self, snapshot_time: Instant, snapshot: QueueSnapshot) {
        let held = snapshot.held.iter();
        self.held = (held.map(|each| each.with_time(snapshot_time - each.write_time))).collect();
        self.held_bytes = self.held.iter().map(|each| each.length as usize).sum();
        self.copies = Segments::restore(snapshot_time, snapshot.copies);
        (self.is_dedicated, self.next_sequence) = (snapshot.is_dedicated, snapshot.next_sequence);
        self.confirmed_offset = snapshot.confirmed_offset;
        self.rate_start = (snapshot_time, snapshot.confirmed_offset);
        // The backlog of the upgrade's pause is no congestion.
        self.codel = Codel::Stalled;
    }
}
