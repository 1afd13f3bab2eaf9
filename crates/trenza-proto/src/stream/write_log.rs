//! When the unacknowledged `realtime` bytes were written.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::Streams;
use super::mirror::Mirror;
use super::table::StreamTable;
use crate::{Class, Instant, StreamId};

/// Consecutive writes to one stream within this time share an entry.
const RESOLUTION: Duration = Duration::from_millis(5);
/// Capacity that the log keeps after a burst.
const RETAINED_CAPACITY: usize = 4;

#[derive(Debug)]
pub(super) struct Write {
    pub id: StreamId,
    /// Offsets in the stream's send buffer, where the FIN has one too.
    pub range: Range<u64>,
    time: Instant,
}

#[derive(Debug, Default)]
pub(super) struct WriteLog {
    /// In order of time. The first is never fully acknowledged.
    pub writes: VecDeque<Write>,
    /// Present while a backup link sends the writes too.
    pub mirror: Option<Mirror>,
}

impl StreamTable {
    /// The part of `range` that the peer still needs, if the stream is `realtime`.
    pub(super) fn trim_realtime(&self, id: StreamId, range: &Range<u64>) -> Option<Range<u64>> {
        let half = &self.streams.get(&id)?.send;
        (half.is_open() && half.class == Class::Realtime)
            .then(|| half.buffer.trim_acknowledged(range.clone()))?
    }
}

impl WriteLog {
    fn push(&mut self, table: &StreamTable, write: Write) {
        if let Some(last) = self.writes.back_mut()
            && (last.id, last.range.end) == (write.id, write.range.start)
            && write.time - last.time < RESOLUTION
        {
            last.range.end = write.range.end;
            return;
        }
        // One stalled stream would otherwise retain every later write of the others.
        if self.writes.len() == self.writes.capacity() {
            self.writes
                .retain(|write| table.trim_realtime(write.id, &write.range).is_some());
            self.writes.reserve(self.writes.len());
        }
        self.writes.push_back(write);
    }
}

impl Streams {
    /// When the oldest unacknowledged `realtime` byte was written.
    pub fn oldest_realtime_write(&self) -> Option<Instant> {
        Some(self.write_log.as_ref()?.writes.front()?.time)
    }

    pub(super) fn record_realtime_write(&mut self, time: Instant, id: StreamId, range: Range<u64>) {
        let log = self.write_log.get_or_insert_default();
        if let Some(mirror) = &mut log.mirror {
            mirror.push(id, range.clone());
        }
        log.push(&self.table, Write { id, range, time });
    }

    /// Follows an acknowledgment, a reset or a change of class.
    pub(super) fn remove_delivered_writes(&mut self) {
        let Some(WriteLog { writes, .. }) = self.write_log.as_deref_mut() else {
            return;
        };
        let is_delivered =
            |write: &mut Write| self.table.trim_realtime(write.id, &write.range).is_none();
        while writes.pop_front_if(is_delivered).is_some() {}
        if writes.is_empty() {
            writes.shrink_to(RETAINED_CAPACITY);
        }
    }
}
