//! Streams that are reset unless they are acknowledged in time.

use std::time::Duration;

use super::Streams;
use super::send_half::ResetCause;
use crate::{Class, Instant, StreamId};

/// Most late streams examined for one that is on time again, which keeps the work for each packet constant.
const MAX_EXAMINED_STREAMS: usize = 4;
/// A stream that expires this soon after its last progress cannot stall beyond the recovery bound.
const SHORT_LIFETIME: Duration = Duration::from_secs(1);

impl Streams {
    /// Resets the stream with `reset_code` unless it is completely acknowledged by `deadline`.
    pub fn set_stream_deadline(&mut self, id: StreamId, deadline: Instant, reset_code: u64) {
        let Some(half) = self.table.get_open_sender(id) else {
            return;
        };
        if let Some(previous) = half.replace_deadline(deadline) {
            self.deadlines.remove(&(previous, id));
        }
        if deadline != Instant::NEVER {
            self.deadlines.insert((deadline, id), reset_code);
        }
        half.queue_entry.is_late = false;
        self.queue.update(id, half);
    }

    /// The earliest deadline of a stream, or [`Instant::NEVER`].
    pub fn next_deadline(&self) -> Instant {
        let first = self.deadlines.first_key_value();
        first.map_or(Instant::NEVER, |((deadline, _), _)| *deadline)
    }

    /// Moves the next streams of `class` behind the others with a deadline, for as long as they would
    /// miss their own. `predict_arrival` maps a count of pending bytes to when the last one arrives.
    pub fn defer_late_streams(&mut self, class: Class, predict_arrival: impl Fn(u64) -> Instant) {
        let is_late = |streams: &Self, id: &StreamId| {
            streams.table.streams.get(id).is_some_and(|stream| {
                let half = &stream.send;
                half.deadline().is_some_and(|deadline| {
                    predict_arrival(half.buffer.pending_count())
                        + half.compute_start_margin(deadline)
                        > deadline
                })
            })
        };
        let find_misplaced = |streams: &Self| {
            let mut deferred = streams.queue.iter_late(class).take(MAX_EXAMINED_STREAMS);
            deferred.find(|id| !is_late(streams, id)).or_else(|| {
                let next = streams.queue.find_most_urgent(class)?;
                let is_deferred = streams.table.streams.get(&next)?.send.queue_entry.is_late;
                (!is_deferred && is_late(streams, &next)).then_some(next)
            })
        };
        while !self.deadlines.is_empty()
            && let Some(id) = find_misplaced(self)
            && let Some(half) = self.table.get_open_sender(id)
        {
            half.queue_entry.is_late = !half.queue_entry.is_late;
            self.queue.update(id, half);
        }
    }

    /// Whether the stream's deadline comes before a stall could break the recovery bound.
    pub fn is_short_lived(&self, id: StreamId) -> bool {
        self.table.streams.get(&id).is_some_and(|stream| {
            let half = &stream.send;
            half.deadline()
                .is_some_and(|deadline| deadline - half.progress_time < SHORT_LIFETIME)
        })
    }

    /// Resets the streams whose deadline has passed.
    pub fn expire_deadlines(&mut self, now: Instant) {
        while let Some(entry) = self.deadlines.first_entry()
            && entry.key().0 <= now
        {
            let ((_, id), code) = entry.remove_entry();
            self.reset_sender(id, code, ResetCause::Expired);
        }
    }
}
