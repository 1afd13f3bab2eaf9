//! When the unacknowledged `realtime` bytes were written.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::Streams;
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

/// The writes in order of time. The first is never fully acknowledged.
#[derive(Debug, Default)]
pub(super) struct WriteLog(VecDeque<Write>);

impl StreamTable {
    /// The part of `range` that the peer still needs, if the stream is `realtime`.
    pub(super) fn trim_realtime(&self, id: StreamId, range: &Range<u64>) -> Option<Range<u64>> {
        let half = &self.streams.get(&id)?.send;
        (half.is_open() && half.class == Class::Realtime)
            .then(|| half.buffer.trim_acknowledged(range.clone()))?
    }
}

impl WriteLog {
    pub fn iter(&self) -> impl Iterator<Item = &Write> {
        self.0.iter()
    }

    fn push(&mut self, table: &StreamTable, write: Write) {
        if let Some(last) = self.0.back_mut()
            && (last.id, last.range.end) == (write.id, write.range.start)
            && write.time - last.time < RESOLUTION
        {
            last.range.end = write.range.end;
            return;
        }
        // One stalled stream would otherwise retain every later write of the others.
        if self.0.len() == self.0.capacity() {
            self.0
                .retain(|write| table.trim_realtime(write.id, &write.range).is_some());
            self.0.reserve(self.0.len());
        }
        self.0.push_back(write);
    }

    /// Follows an acknowledgment, a reset or a change of class.
    pub fn remove_delivered(&mut self, table: &StreamTable) {
        let is_delivered =
            |write: &mut Write| table.trim_realtime(write.id, &write.range).is_none();
        while self.0.pop_front_if(is_delivered).is_some() {
            if self.0.is_empty() {
                self.0.shrink_to(RETAINED_CAPACITY);
            }
        }
    }
}

impl Streams {
    /// When the oldest unacknowledged `realtime` byte was written.
    pub fn oldest_realtime_write(&self) -> Option<Instant> {
        Some(self.write_log.0.front()?.time)
    }

    pub(super) fn record_realtime_write(&mut self, time: Instant, id: StreamId, range: Range<u64>) {
        if let Some(mirror) = &mut self.mirror {
            mirror.push(id, range.clone());
        }
        self.write_log.push(&self.table, Write { id, range, time });
    }
}
