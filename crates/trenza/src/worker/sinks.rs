//! Passes the bytes that a round has received to the sinks of their streams.
//!
//! Invariant: a feed waits for at most one slice of the other classes' writes. A datagram can hold frames of
//! dozens of streams, each of which costs a system call, so a batch of datagrams does not bound that wait.

use std::collections::VecDeque;
use std::panic::{AssertUnwindSafe, catch_unwind};

use trenza_proto::{Class, ConnectionHandle, ConnectionRef, ReadError, StreamId};

use super::table::{StreamEntry, wake_task};
use super::{Entry, Worker};
use crate::sink::with_shared_buffer;

/// Further streams of one connection are left to their tasks, so that a burst of thousands does not
/// delay the worker's other connections. Fewer tasks would run without a break for the feeds.
const MAX_STREAMS_PER_CONNECTION: usize = 128;
/// A longer backlog is left to the stream's task, for the same reason.
const MAX_READS_PER_STREAM: usize = 6;

/// A readable stream whose reader waits and has a sink.
#[derive(Clone, Copy)]
pub(super) struct ReadySink {
    pub class: Class,
    pub connection: ConnectionHandle,
    pub stream: StreamId,
}

/// The sinks that are not `realtime` and wait for their slice, each with whether the worker may write to it.
#[derive(Default)]
pub(super) struct SinkBacklog(VecDeque<(ReadySink, bool)>);

impl SinkBacklog {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Takes all of `sinks`, highest class first. Serves the `realtime` ones, and `slice_length` others.
    pub fn serve_sinks(
        &mut self,
        sinks: &mut Vec<ReadySink>,
        slice_length: usize,
        mut serve: impl FnMut(&ReadySink, bool),
    ) {
        sinks.sort_unstable_by_key(|sink| (sink.class, sink.connection.index()));
        for group in sinks.chunk_by(|first, second| first.connection == second.connection) {
            for (index, sink) in group.iter().enumerate() {
                let is_within_limit = index < MAX_STREAMS_PER_CONNECTION;
                match sink.class {
                    Class::Realtime => serve(sink, is_within_limit),
                    _ => self.0.push_back((*sink, is_within_limit)),
                }
            }
        }
        sinks.clear();
        for (sink, is_within_limit) in self.0.drain(..slice_length.min(self.0.len())) {
            serve(&sink, is_within_limit);
        }
    }
}

impl Worker {
    /// Queues a prefix of `bytes` and returns its length. The caller may hold any worker's lock, so
    /// this does not wait for one.
    pub fn try_write(&self, handle: ConnectionHandle, id: StreamId, bytes: &[u8]) -> usize {
        let Some(mut state) = self.state.try_lock() else {
            return 0;
        };
        let now = self.read_clock();
        let write = || {
            state
                .endpoint
                .connection(now, handle)?
                .write(id, bytes)
                .ok()
        };
        let length = catch_unwind(AssertUnwindSafe(write)).unwrap_or_else(|_| {
            state.endpoint.abort_connection(now, handle);
            None
        });
        wake_task(&mut state.driver);
        length.unwrap_or(0)
    }

    pub(super) fn serve_sink(&self, sink: &ReadySink, is_within_limit: bool) {
        // Locking for each stream detects a pause that has happened since the previous one.
        let (mut state, now) = self.lock();
        let required_token = state.get_required_ping_token();
        let serve = |connection: &mut ConnectionRef, entry: &mut Entry| {
            let may_write = is_within_limit && entry.acknowledged_ping_token >= required_token;
            if let Some(stream) = entry.get_stream(sink.stream)
                && !(may_write && drain_stream(connection, sink.stream, stream))
            {
                wake_task(&mut stream.reader);
            }
        };
        let call = AssertUnwindSafe(|| state.try_access_receiver(now, sink.connection, serve));
        if catch_unwind(call).is_err() {
            state.endpoint.abort_connection(now, sink.connection);
            wake_task(&mut state.driver);
        }
    }
}

/// Returns whether the sink has taken every readable byte, and the stream has not ended.
fn drain_stream(connection: &mut ConnectionRef, id: StreamId, stream: &StreamEntry) -> bool {
    let Some(sink) = stream.get_active_sink().and_then(|sink| sink.upgrade()) else {
        return false;
    };
    // The protocol reports an end only once, and that must be to the reader.
    if connection.check_receive(id) != Ok(false) {
        return false;
    }
    with_shared_buffer(|buffer| {
        for _ in 0..MAX_READS_PER_STREAM {
            let mut has_taken_all = false;
            let result = connection.read_with(id, buffer, |bytes| {
                let length = sink.try_write(bytes);
                has_taken_all = length == bytes.len();
                length
            });
            if !has_taken_all {
                return result == Err(ReadError::Blocked);
            }
        }
        false
    })
}
