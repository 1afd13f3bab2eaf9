//! The records and cursors that the database does not have yet.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use trenza_wire::status::LogCursor;

use crate::record::{Cursors, HELD_LOGS, MAX_CURSOR_COUNT, Record};

#[derive(Clone, Default)]
pub struct Buffer {
    /// By log and position. They are shared, because each transaction copies the buffer under its lock.
    pub records: BTreeMap<(i64, i64), Arc<Record>>,
    /// By scope. They also cover records that the limit has removed.
    pub cursors: HashMap<String, Cursors>,
}

impl Buffer {
    pub fn is_empty(&self) -> bool {
        self.records.is_empty() && self.cursors.is_empty()
    }

    pub fn insert_record(&mut self, log_id: i64, record: Record, max_count: usize) {
        let position = record.position;
        self.advance_cursor(HELD_LOGS, LogCursor { log_id, position });
        self.records
            .insert((log_id, record.position), Arc::new(record));
        if self.records.len() > max_count {
            self.remove_excess(max_count - max_count / 8);
        }
    }

    pub fn advance_cursor(&mut self, scope: &str, cursor: LogCursor) {
        let cursors = self.cursors.entry(scope.to_owned()).or_default();
        if cursors.len() < MAX_CURSOR_COUNT || cursors.contains_key(&cursor.log_id) {
            let position = cursors.entry(cursor.log_id).or_default();
            *position = cursor.position.max(*position);
        }
    }

    /// Keeps the newest `count` records, in equal shares for each vehicle's stalls and changes.
    fn remove_excess(&mut self, count: usize) {
        let mut records = Vec::from_iter(&self.records);
        records.sort_unstable_by_key(|(key, record)| (record.event.time_ms, **key));
        let mut counts = HashMap::<_, usize>::new();
        let mut ranks = Vec::from_iter(records.into_iter().rev().map(|(key, record)| {
            let group = (&record.vehicle, record.event.get_stall().is_some());
            let rank = counts.entry(group).or_default();
            *rank += 1;
            (*rank, *key)
        }));
        ranks.sort_unstable();
        for (_, key) in &ranks[count..] {
            self.records.remove(key);
        }
    }

    /// Removes what `stored`, an earlier copy of this buffer, has.
    pub fn remove_stored(&mut self, stored: &Self) {
        (self.records).retain(|key, _| !stored.records.contains_key(key));
        (self.cursors).retain(|scope, cursors| stored.cursors.get(scope) != Some(cursors));
    }
}
