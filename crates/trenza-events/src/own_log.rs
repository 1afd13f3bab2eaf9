//! The log to which this process appends, and the buffer that has its end.

use std::sync::Arc;

use trenza_wire::status::LogCursor;

use crate::buffer::Buffer;
use crate::record::Record;

pub struct OwnLog {
    pub buffer: Buffer,
    pub end: LogCursor,
    /// Every later record of the log is in `buffer`, so reading those needs no disk.
    pub stored_position: i64,
    pub generation: u64,
    max_buffered_count: usize,
}

fn create_log() -> LogCursor {
    LogCursor {
        log_id: rand::random_range(0..1 << 47),
        position: 0,
    }
}

impl OwnLog {
    pub fn new(max_buffered_count: usize) -> Self {
        Self {
            buffer: Buffer::default(),
            end: create_log(),
            stored_position: 0,
            generation: 0,
            max_buffered_count,
        }
    }

    /// Gives `record` the next position.
    pub fn append_record(&mut self, mut record: Record) {
        self.end.position += 1;
        record.position = self.end.position;
        if let Some(source) = record.source {
            self.buffer.advance_cursor(&record.vehicle, source);
        }
        (self.buffer).insert_record(self.end.log_id, record, self.max_buffered_count);
    }

    /// `stored` is an earlier copy of the buffer.
    pub fn remove_stored(&mut self, stored: &Buffer) {
        let log_id = self.end.log_id;
        let own_records = stored.records.range((log_id, 0)..=(log_id, i64::MAX));
        if let Some(((_, position), _)) = own_records.last() {
            self.stored_position = *position;
        }
        self.buffer.remove_stored(stored);
    }

    /// Moves the buffered records to a new log, so that they do not wait behind unreadable ones.
    pub fn rotate_log(&mut self) {
        let old_id = std::mem::replace(&mut self.end, create_log()).log_id;
        self.stored_position = 0;
        let range = (old_id, 0)..=(old_id, i64::MAX);
        for (_, record) in Vec::from_iter(self.buffer.records.extract_if(range, |_, _| true)) {
            self.append_record(Arc::unwrap_or_clone(record));
        }
    }

    /// Forgets all cursors, because the stored records are lost. The buffered ones move to a new log.
    pub fn start_generation(&mut self) {
        let records = std::mem::take(&mut self.buffer).records;
        *self = Self {
            generation: self.generation + 1,
            ..Self::new(self.max_buffered_count)
        };
        for record in records.into_values() {
            self.append_record(Record {
                source: None,
                ..Arc::unwrap_or_clone(record)
            });
        }
    }
}
