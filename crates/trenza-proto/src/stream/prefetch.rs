//! Loading the recent streams, which are the likeliest to be used, into the CPU cache.

use super::{RETAINED_EVENT_CAPACITY, StreamEvent, Streams};
use crate::prefetch::{prefetch_bytes, prefetch_value};

impl Streams {
    pub(crate) fn prefetch_recent(&self) {
        self.table.streams.prefetch_length();
        self.table.streams.iter_recent().for_each(prefetch_value);
    }

    pub(crate) fn prefetch_receivers(&self) {
        self.table.streams.prefetch_length();
        for stream in self.table.streams.iter_recent() {
            prefetch_value(&stream.receive);
        }
        prefetch_bytes(
            self.events.as_slices().0,
            RETAINED_EVENT_CAPACITY * size_of::<StreamEvent>(),
        );
    }

    /// Follows `prefetch_receivers`.
    pub(crate) fn prefetch_page_tables(&self) {
        for stream in self.table.streams.iter_recent() {
            stream.receive.buffer.prefetch_page_table();
        }
    }
}
