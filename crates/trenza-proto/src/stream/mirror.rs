//! A second send queue of all `realtime` bytes, for a backup link.
//!
//! Bytes that the mirror sends stay pending for the regular links, and bytes that those lose do not
//! enter the mirror again. Neither side therefore waits for the other, or pays for its losses.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use smallvec::SmallVec;

use super::send_half::compute_repetition_room;
use super::{Chunk, StreamEvent, Streams, WrittenChunk};
use crate::range_set::RangeSet;
use crate::wire::Writer;
use crate::{Class, StreamId};

/// The number of streams whose latest frame is remembered for repetition.
const MAX_REPEATED_STREAMS: usize = 8;

#[derive(Debug, Default)]
pub(super) struct Mirror {
    /// Oldest first.
    pending: VecDeque<(StreamId, Range<u64>)>,
    /// The bytes that each stream's latest frame added, which its next frame repeats.
    latest_frames: SmallVec<[(StreamId, Range<u64>); 2]>,
}

impl Mirror {
    pub fn push(&mut self, id: StreamId, range: Range<u64>) {
        match self.pending.back_mut() {
            Some((last_id, last)) if (*last_id, last.end) == (id, range.start) => {
                last.end = range.end
            }
            _ => self.pending.push_back((id, range)),
        }
    }

    fn find_repetition(&self, id: StreamId, next: &Range<u64>, room: usize) -> Option<&Range<u64>> {
        let (_, latest) = self.latest_frames.iter().find(|(other, _)| *other == id)?;
        let fits = latest.end - latest.start <= compute_repetition_room(next, room);
        (latest.end == next.start && fits).then_some(latest)
    }

    /// Removes `range` from the first pending entry.
    fn mark_sent(&mut self, id: StreamId, range: Range<u64>) {
        self.pending.pop_front_if(|(_, first)| {
            first.start = range.end;
            first.is_empty()
        });
        match self
            .latest_frames
            .iter_mut()
            .find(|(other, _)| *other == id)
        {
            Some((_, latest)) if range.end > latest.end => *latest = range,
            Some(_) => {}
            None => {
                self.latest_frames.truncate(MAX_REPEATED_STREAMS - 1);
                self.latest_frames.insert(0, (id, range));
            }
        }
    }
}

impl Streams {
    /// Mirrors the unacknowledged bytes that are not `in_flight` on its link, and all later writes.
    pub fn start_mirror(&mut self, in_flight: impl Iterator<Item = Chunk>) {
        let mut missing = BTreeMap::<StreamId, RangeSet>::new();
        for write in self.write_log.iter() {
            let ranges = missing.entry(write.id).or_default();
            ranges.insert(write.range.clone());
        }
        for chunk in in_flight {
            if let Some(ranges) = missing.get_mut(&chunk.id) {
                ranges.remove(chunk.range());
            }
        }
        let mirror = self.mirror.insert(Box::default());
        for (id, ranges) in missing {
            ranges.iter().for_each(|range| mirror.push(id, range));
        }
    }

    pub fn stop_mirror(&mut self) {
        self.mirror = None;
    }

    /// The mirror's next unacknowledged bytes.
    fn peek_mirror(&mut self) -> Option<(StreamId, Range<u64>)> {
        let pending = &mut self.mirror.as_mut()?.pending;
        loop {
            let (id, range) = pending.front()?;
            if let Some(range) = self.table.trim_realtime(*id, range) {
                return Some((*id, range));
            }
            pending.pop_front();
        }
    }

    pub fn has_mirror_backlog(&mut self) -> bool {
        self.peek_mirror().is_some()
    }

    /// Writes one STREAM frame from the mirror, which repeats the stream's previous one if that fits.
    pub fn write_mirrored(&mut self, writer: &mut Writer<'_>) -> Option<WrittenChunk> {
        let (id, range) = self.peek_mirror()?;
        let mirror = self.mirror.as_mut()?;
        let start = mirror
            .find_repetition(id, &range, writer.remaining())
            .and_then(|latest| self.table.trim_realtime(id, latest))
            .map_or(range.start, |latest| latest.start);
        let half = self.table.get_open_sender(id)?;
        let chunk = half.write_range(id, start..range.end, writer)?;
        let new_bytes = (half.buffer.mark_mirrored(chunk.range()) as u16).min(chunk.length);
        mirror.mark_sent(id, range.start..chunk.range().end);
        self.queue.update(id, half);
        if self.budget.resume_stream_writer(half) {
            self.events.push_back(StreamEvent::Writable(id));
        }
        Some(WrittenChunk {
            chunk,
            new_bytes,
            repeated_bytes: chunk.length - new_bytes,
        })
    }

    /// Queues a chunk again that the mirror's link has lost.
    pub fn on_mirrored_lost(&mut self, chunk: Chunk) {
        if let (Some(mirror), Class::Realtime) = (&mut self.mirror, chunk.class) {
            mirror.pending.push_front((chunk.id, chunk.range()));
        }
    }
}
