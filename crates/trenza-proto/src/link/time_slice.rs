//! Lets a gateway's downloads take turns in time slices while their acknowledgments overload the client's uplink.
//!
//! Each connection acknowledges within its own `max_ack_delay` (RFC 9000 section 13.2.1), so interleaved downloads cause
//! 40 packets a second each, whatever their rate. A slice is acknowledged with one packet, so the link as a whole then
//! causes about as many as one download. See `journal/acknowledgments-on-a-slow-uplink.md`.

use std::time::Duration;

use super::{Link, ProbeRole};
use crate::{Class, ConnectionHandle, Instant};

/// A slice and its jitter fit in one `max_ack_delay`.
const MAX_SLICE: Duration = Duration::from_millis(20);
/// The slices of all waiting connections take at most this long, which leaves half of the recovery bound.
const MAX_ROUND: Duration = Duration::from_millis(450);
/// Slicing starts once every acknowledgment has met this queue for `MIN_QUEUE_DURATION`.
const MIN_RETURN_QUEUE: Duration = Duration::from_millis(50);
const MIN_QUEUE_DURATION: Duration = Duration::from_millis(100);
/// Slicing removes the queue, so it lasts this long beyond the latest queue or round of `MIN_WAITER_COUNT`.
const HOLD_DURATION: Duration = Duration::from_secs(10);
/// The acknowledgments of this many interleaved downloads and a feed nearly fill 256 kbit/s.
const MIN_WAITER_COUNT: usize = 3;
/// A shorter backlog is a message, unless its class is `bulk`.
const MIN_SLICED_BACKLOG: u32 = 1000;

/// Feeds, messages and control frames, which have no `backlog`, wait for no slice.
fn needs_slice(class: Class, backlog: u32) -> bool {
    match class {
        Class::Realtime => false,
        Class::Standard | Class::Video => backlog >= MIN_SLICED_BACKLOG,
        Class::Bulk => backlog > 0,
    }
}

#[derive(Clone, Copy)]
struct Slice {
    connection: ConnectionHandle,
    end_time: Instant,
}

#[derive(Default)]
pub(super) struct TimeSlices {
    /// Since when every acknowledgment has met `MIN_RETURN_QUEUE`.
    queue_start: Option<Instant>,
    end_time: Instant,
    /// The latest slice of each class. Few links ever need them.
    slices: Option<Box<[Option<Slice>; 4]>>,
}

impl TimeSlices {
    fn find_slice(&self, now: Instant, class: Class) -> Option<Slice> {
        self.slices.as_ref()?[class.index()].filter(|slice| now < slice.end_time)
    }
}

impl Link {
    /// Takes the queue that the latest acknowledgment has met on its way back.
    pub(super) fn record_return_queue(&mut self, now: Instant) {
        let state = &mut self.time_slices;
        if self.probe_role != ProbeRole::Server || self.rtt.get_return_queue() < MIN_RETURN_QUEUE {
            state.queue_start = None;
        } else if now - *state.queue_start.get_or_insert(now) >= MIN_QUEUE_DURATION {
            state.end_time = now + HOLD_DURATION;
        }
    }

    /// How much longer than usual a backlog of `class` may wait for its turn.
    pub(crate) fn get_slice_wait(&self, now: Instant, class: Class) -> Duration {
        let is_sliced = now < self.time_slices.end_time && class != Class::Realtime;
        MAX_ROUND.min(MAX_SLICE * self.queue.waiter_count(class) as u32) * u32::from(is_sliced)
    }

    /// The index of the waiter of `class` that may send at `now`.
    fn find_waiter(&self, now: Instant, class: Class) -> Option<usize> {
        let slice = self.time_slices.find_slice(now, class);
        self.queue.find_waiter(class, |connection, backlog| {
            slice.is_none_or(|slice| slice.connection == connection || !needs_slice(class, backlog))
        })
    }

    /// Whether a connection may send data of `class` at `now`, as far as slices are concerned.
    pub(crate) fn has_ready_waiter(&self, now: Instant, class: Class) -> bool {
        self.find_waiter(now, class).is_some()
    }

    /// When the next slice ends for which a connection waits.
    pub(crate) fn get_slice_deadline(&self, now: Instant) -> Instant {
        (Class::ALL.into_iter())
            .filter_map(|class| {
                let slice = self.time_slices.find_slice(now, class)?;
                (self.queue.waiter_count(class) > 0).then_some(slice.end_time)
            })
            .fold(Instant::NEVER, Instant::min)
    }

    /// Removes the connection that has the next turn for `class` from the queue.
    pub(crate) fn pop_waiter(&mut self, now: Instant, class: Class) -> Option<ConnectionHandle> {
        let (index, waiter_count) = (
            self.find_waiter(now, class)?,
            self.queue.waiter_count(class),
        );
        let (connection, backlog) = self.queue.remove_waiter(class, index)?;
        let state = &mut self.time_slices;
        let is_sliced = now < state.end_time && class != Class::Realtime;
        self.queue.set_sliced(class, is_sliced);
        if now >= state.end_time {
            state.slices = None;
        } else if is_sliced && needs_slice(class, backlog) && state.find_slice(now, class).is_none()
        {
            state.slices.get_or_insert_default()[class.index()] = Some(Slice {
                connection,
                end_time: now + MAX_SLICE.min(MAX_ROUND / waiter_count as u32),
            });
            if waiter_count >= MIN_WAITER_COUNT {
                state.end_time = now + HOLD_DURATION;
            }
        }
        Some(connection)
    }
}
