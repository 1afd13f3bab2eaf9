//! A second send queue of all `realtime` bytes, for a backup link.
//!
//! Bytes that the mirror sends stay pending for the regular links, and bytes that those lose do not enter
//! the mirror again. Neither queue therefore waits for the other, or retransmits its losses.

use std::collections::BTreeMap;
use std::ops::Range;

use super::table::StreamTable;
use super::write_log::WriteLog;
use super::{Chunk, StreamEvent, Streams, WrittenChunk};
use crate::range_set::RangeSet;
use crate::wire::Writer;
use crate::{Class, StreamId};

/// Only the end of a backlog is repeated. A retransmission repairs its earlier bytes as soon.
const MAX_REPETITION_BACKLOG: u64 = 4 << 10;
/// The start of a backlog ends the reader's stall, so this many packets repeat this much of its first.
const BACKLOG_HEAD_REPETITIONS: u8 = 2;
const BACKLOG_HEAD_LENGTH: u64 = 128;

/// Ranges of several streams, which take turns.
#[derive(Debug, Default)]
struct RangeQueue {
    streams: BTreeMap<StreamId, RangeSet>,
    next_id: u64,
}

impl RangeQueue {
    fn insert(&mut self, id: StreamId, range: Range<u64>) {
        self.streams.entry(id).or_default().insert(range);
    }

    fn remove(&mut self, id: StreamId, range: Range<u64>) {
        if let Some(ranges) = self.streams.get_mut(&id) {
            ranges.remove(range);
            if ranges.is_empty() {
                self.streams.remove(&id);
            }
        }
    }

    /// The next range that the peer still needs. Acknowledged ones before it are removed.
    fn peek(&mut self, table: &StreamTable) -> Option<(StreamId, Range<u64>)> {
        loop {
            let later = self.streams.range(StreamId(self.next_id)..);
            let (&id, ranges) = later.chain(&self.streams).next()?;
            let range = ranges.first()?;
            match table.trim_realtime(id, &range) {
                Some(range) => return Some((id, range)),
                None => self.remove(id, range),
            }
        }
    }

    fn write_frame(&mut self, table: &StreamTable, writer: &mut Writer<'_>) -> Option<Chunk> {
        let (id, range) = self.peek(table)?;
        let chunk = table
            .streams
            .get(&id)?
            .send
            .write_range(id, range, writer)?;
        self.remove(id, 0..chunk.range().end);
        self.next_id = id.0 + 1;
        Some(chunk)
    }
}

#[derive(Debug, Default)]
pub(super) struct Mirror {
    pending: RangeQueue,
    /// Bytes that were sent once. A later packet repeats them in the room that it has left.
    repetitions: RangeQueue,
    /// How many consecutive packets have left bytes pending.
    backlog_packet_count: u8,
}

impl Mirror {
    pub fn push(&mut self, id: StreamId, range: Range<u64>) {
        self.pending.insert(id, range);
    }
}

fn get_mirror(log: &mut Option<Box<WriteLog>>) -> Option<&mut Mirror> {
    log.as_mut()?.mirror.as_mut()
}

impl Streams {
    /// Mirrors the unacknowledged bytes that are not `in_flight` on its link, and all later writes.
    pub fn start_mirror(&mut self, in_flight: impl Iterator<Item = Chunk>) {
        let log = &mut **self.write_log.get_or_insert_default();
        let mirror = log.mirror.insert(Mirror::default());
        for write in &log.writes {
            mirror.push(write.id, write.range.clone());
        }
        in_flight.for_each(|chunk| mirror.pending.remove(chunk.id, chunk.range()));
    }

    pub fn stop_mirror(&mut self) {
        if let Some(log) = &mut self.write_log {
            log.mirror = None;
        }
    }

    pub fn has_mirror_backlog(&mut self) -> bool {
        get_mirror(&mut self.write_log)
            .is_some_and(|mirror| mirror.pending.peek(&self.table).is_some())
    }

    /// Whether the mirror has sent the stream's byte at `offset`.
    pub(super) fn is_mirrored(&self, id: StreamId, offset: u64) -> bool {
        let mirror = self.write_log.as_ref().and_then(|log| log.mirror.as_ref());
        mirror.is_some_and(|mirror| {
            let pending = mirror.pending.streams.get(&id);
            self.get_class(id) == Some(Class::Realtime)
                && pending.is_none_or(|ranges| !ranges.contains(offset))
        })
    }

    /// Fills one packet from the mirror, and passes each frame to `record`.
    pub fn write_mirrored(
        &mut self,
        writer: &mut Writer<'_>,
        may_repeat: bool,
        mut record: impl FnMut(WrittenChunk),
    ) {
        let Some(mirror) = get_mirror(&mut self.write_log) else {
            return;
        };
        let mut write_frames = |queue: &mut RangeQueue| {
            Vec::from_iter(std::iter::from_fn(|| {
                queue.write_frame(&self.table, writer)
            }))
        };
        if !may_repeat {
            mirror.repetitions = RangeQueue::default();
        }
        let chunks = write_frames(&mut mirror.pending);
        let repeated = write_frames(&mut mirror.repetitions);
        for chunk in &chunks {
            mirror.repetitions.insert(chunk.id, chunk.range());
            if repeated.is_empty() {
                let start = chunk.range().end.saturating_sub(MAX_REPETITION_BACKLOG);
                mirror.repetitions.remove(chunk.id, 0..start);
            }
        }
        let has_backlog = mirror.pending.peek(&self.table).is_some();
        mirror.backlog_packet_count = match has_backlog {
            true => mirror.backlog_packet_count.saturating_add(1),
            false => 0,
        };
        if mirror.backlog_packet_count <= BACKLOG_HEAD_REPETITIONS
            && let Some(head) = chunks.first().filter(|_| has_backlog && may_repeat)
        {
            let end = head.range().end.min(head.offset + BACKLOG_HEAD_LENGTH);
            mirror.push(head.id, head.offset..end);
        }
        for chunk in chunks.into_iter().chain(repeated) {
            let new_bytes = self.mark_mirrored(chunk);
            record(WrittenChunk {
                chunk,
                new_bytes,
                repeated_bytes: chunk.length - new_bytes,
            });
        }
    }

    /// Returns how many bytes of `chunk` no link had sent before.
    fn mark_mirrored(&mut self, chunk: Chunk) -> u16 {
        let Some(half) = self.table.get_open_sender(chunk.id) else {
            return 0;
        };
        let new_count = half.buffer.mark_mirrored(chunk.range());
        self.queue.update(chunk.id, half);
        if self.budget.resume_stream_writer(half) {
            self.events.push_back(StreamEvent::Writable(chunk.id));
        }
        chunk.length.min(new_count as u16)
    }

    /// Queues a chunk again that the mirror's link has lost.
    pub fn on_mirrored_lost(&mut self, chunk: Chunk) {
        if let Some(mirror) = get_mirror(&mut self.write_log) {
            mirror.push(chunk.id, chunk.range());
        }
    }
}
