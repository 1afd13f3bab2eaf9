//! Which tasks wait for what on a connection. An idle connection costs no task, timer or channel.

use std::sync::{Arc, Weak};
use std::task::Waker;

use slab::Slab;
use smallvec::SmallVec;
use tokio::sync::broadcast;
use trenza_proto::prefetch::{prefetch_bytes, prefetch_value};
use trenza_proto::{self as proto, Class, Direction, Instant, StreamEvent, StreamId};

use super::confirmation::ApplicationPings;
use super::connection::Owner;
use crate::events::EVENT_CAPACITY;
use crate::{Connection, ConnectionEvent, StreamSink, WriteError};

/// A tokio waker points to its task: a header, then the future.
const TASK_PREFETCH_LENGTH: usize = 1024;
const SINK_PREFETCH_LENGTH: usize = 384;
/// The newest stream IDs that are loaded before a search: 16 cache lines.
const ID_PREFETCH_COUNT: usize = 128;
/// A table with less room is not shrunk.
const MAX_SPARE_CAPACITY: usize = 256;

/// What a future waits for, beside the end of the connection.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum Topic {
    Closed,
    /// The connection drains, or is superseded.
    Draining,
    Datagram,
    Ping,
    Opened(Direction),
    Available(Direction),
    /// The stream's bytes were acknowledged, or its send half ended.
    Acknowledged(StreamId),
    /// The stream's receive half may have been reset.
    Reset(StreamId),
}

impl Topic {
    fn stream_id(self) -> Option<StreamId> {
        match self {
            Self::Acknowledged(id) | Self::Reset(id) => Some(id),
            _ => None,
        }
    }
}

/// How a send half ended.
#[derive(Clone, Copy)]
pub(crate) enum SendEnd {
    Finished,
    Stopped(u64),
    Expired,
}

impl SendEnd {
    pub fn into_result(self) -> Result<(), WriteError> {
        match self {
            Self::Finished => Ok(()),
            Self::Stopped(code) => Err(WriteError::Stopped(code)),
            Self::Expired => Err(WriteError::Expired),
        }
    }
}

/// A stream of which the application holds at least one half.
pub(crate) struct StreamEntry {
    handle_count: u8,
    pub reader: Option<Waker>,
    /// When the bytes arrived for which `reader` was last woken, or `NEVER`.
    pub arrival_time: Instant,
    pub writer: Option<Waker>,
    pub send_end: Option<SendEnd>,
    /// The keys of the stream's own waiters, so that its events do not scan those of all streams.
    waiter_keys: SmallVec<[u32; 2]>,
    /// Whether any task has waited for [`Topic::Reset`]. Other streams skip the search of the waiters.
    pub is_watched: bool,
    sink: Option<Weak<dyn StreamSink>>,
    /// Orders the sinks of a round.
    sink_class: Class,
}

impl StreamEntry {
    fn new(handle_count: u8) -> Self {
        Self {
            handle_count,
            reader: None,
            arrival_time: Instant::NEVER,
            writer: None,
            send_end: None,
            is_watched: false,
            sink: None,
            sink_class: Class::default(),
            waiter_keys: SmallVec::new(),
        }
    }

    /// The sink is inactive until the next read that waits.
    pub fn set_sink(&mut self, sink: Weak<dyn StreamSink>, class: Class) {
        (self.sink, self.sink_class, self.reader) = (Some(sink), class, None);
    }

    /// The sink, while the reader waits and so holds no earlier bytes.
    pub fn get_active_sink(&self) -> Option<&Weak<dyn StreamSink>> {
        self.sink.as_ref().filter(|_| self.reader.is_some())
    }
}

pub(super) fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}

pub(crate) struct Entry {
    /// Ascending. They are apart from `streams`, so that each step of a search is not a cache miss.
    stream_ids: SmallVec<[StreamId; 1]>,
    /// In the order of `stream_ids`. Released entries stay until they are the majority, since each removal
    /// would move all later ones: megabytes between a gateway and a connector.
    streams: SmallVec<[StreamEntry; 1]>,
    released_count: u32,
    /// A future removes its own element when it ends or is cancelled.
    pub waiters: Slab<(Topic, Option<Waker>)>,
    /// The keys of the waiters whose topic is not a stream's.
    waiter_keys: SmallVec<[u32; 2]>,
    owner: Weak<Owner>,
    events: Option<broadcast::Sender<ConnectionEvent>>,
    pub acknowledged_ping_token: u32,
    pub application_pings: ApplicationPings,
    pub is_stalled: bool,
    pub is_draining: bool,
    pub is_superseded: bool,
    /// Set after every earlier event of the connection has been handled.
    pub is_closed: bool,
}

impl Entry {
    pub fn new(connection: &Connection) -> Self {
        Self::with_owner(Arc::downgrade(&connection.0))
    }

    fn with_owner(owner: Weak<Owner>) -> Self {
        Self {
            stream_ids: SmallVec::new(),
            streams: SmallVec::new(),
            released_count: 0,
            waiters: Slab::with_capacity(1),
            waiter_keys: SmallVec::new(),
            owner,
            events: None,
            acknowledged_ping_token: 0,
            application_pings: ApplicationPings::default(),
            is_stalled: false,
            is_draining: false,
            is_superseded: false,
            is_closed: false,
        }
    }

    pub fn upgrade(&self) -> Option<Connection> {
        self.owner.upgrade().map(Connection)
    }

    /// Starts loading what the entry points to into the CPU cache.
    pub fn prefetch_parts(&self) {
        prefetch_value(&self.stream_ids[self.streams.len().saturating_sub(ID_PREFETCH_COUNT)..]);
    }

    /// Follows `prefetch_parts`.
    pub fn prefetch_stream(&self, id: StreamId) {
        if let Ok(index) = self.stream_ids.binary_search(&id) {
            prefetch_value(&self.streams[index]);
        }
    }

    /// Follows `prefetch_stream`, and starts loading the stream's sink, or else its task.
    pub fn prefetch_reader(&self, id: StreamId) {
        let Some(stream) = self.find_stream(id).ok().map(|index| &self.streams[index]) else {
            return;
        };
        if let Some(sink) = stream.get_active_sink() {
            prefetch_bytes(sink.as_ptr(), SINK_PREFETCH_LENGTH);
        } else if let Some(reader) = &stream.reader {
            prefetch_bytes(reader.data(), TASK_PREFETCH_LENGTH);
            prefetch_bytes(self.owner.as_ptr(), size_of::<Owner>());
            self.waiters.get(0).map(prefetch_value);
        }
    }

    pub fn subscribe(&mut self) -> broadcast::Receiver<ConnectionEvent> {
        self.events
            .get_or_insert_with(|| broadcast::Sender::new(EVENT_CAPACITY))
            .subscribe()
    }

    fn find_stream(&self, id: StreamId) -> Result<usize, usize> {
        let index = self.stream_ids.binary_search(&id)?;
        match self.released_count > 0 && self.streams[index].handle_count == 0 {
            true => Err(index),
            false => Ok(index),
        }
    }

    pub fn get_held_stream(&mut self, id: StreamId) -> &mut StreamEntry {
        self.get_stream(id)
            .expect("a stream's entry exists while one of its halves does")
    }

    pub fn get_stream(&mut self, id: StreamId) -> Option<&mut StreamEntry> {
        self.find_stream(id)
            .ok()
            .map(|index| &mut self.streams[index])
    }

    pub fn add_stream(&mut self, id: StreamId) {
        let (Ok(index) | Err(index)) = self.find_stream(id);
        let handle_count = match id.direction() {
            Direction::Bidirectional => 2,
            Direction::Unidirectional => 1,
        };
        self.stream_ids.insert(index, id);
        self.streams.insert(index, StreamEntry::new(handle_count));
    }

    /// Records that the application dropped one half of a stream.
    pub fn release_stream(&mut self, id: StreamId) {
        let Some(stream) = self.get_stream(id) else {
            return;
        };
        stream.handle_count -= 1;
        if stream.handle_count == 0 {
            *stream = StreamEntry::new(0);
            self.released_count += 1;
            if 2 * self.released_count as usize > self.streams.len() {
                self.remove_released_streams();
            }
        }
    }

    fn remove_released_streams(&mut self) {
        let mut is_held = self.streams.iter().map(|stream| stream.handle_count > 0);
        self.stream_ids.retain(|_| is_held.next() == Some(true));
        self.streams.retain(|stream| stream.handle_count > 0);
        self.released_count = 0;
        if self.streams.capacity() > MAX_SPARE_CAPACITY + 4 * self.streams.len() {
            self.stream_ids.shrink_to_fit();
            self.streams.shrink_to_fit();
        }
    }

    /// Returns the class of the stream's sink, if that gets the bytes instead of the reader.
    pub fn handle_readable(&mut self, now: Instant, id: StreamId) -> Option<Class> {
        let stream = self.get_stream(id)?;
        if stream.reader.is_some() {
            stream.arrival_time = now;
        }
        let class = stream.get_active_sink().map(|_| stream.sink_class);
        if class.is_none() {
            wake_task(&mut stream.reader);
        }
        if stream.is_watched {
            self.notify_topic(Topic::Reset(id));
        }
        class
    }

    /// Handles any event but [`StreamEvent::Readable`].
    pub fn handle_event(&mut self, event: proto::ConnectionEvent) {
        match event {
            proto::ConnectionEvent::Stream(event) => self.handle_stream_event(event),
            proto::ConnectionEvent::DatagramReceived => self.notify_topic(Topic::Datagram),
            proto::ConnectionEvent::PingAcknowledged(token) => {
                self.record_ping_acknowledgment(token);
                self.notify_topic(Topic::Ping);
            }
            proto::ConnectionEvent::Path(event) => self.publish_event(ConnectionEvent::Path(event)),
            proto::ConnectionEvent::Stalled => {
                self.is_stalled = true;
                self.publish_event(ConnectionEvent::Stalled);
            }
            proto::ConnectionEvent::Resumed => {
                self.is_stalled = false;
                self.publish_event(ConnectionEvent::Resumed);
            }
            proto::ConnectionEvent::Draining => {
                self.is_draining = true;
                self.notify_topic(Topic::Draining);
                self.publish_event(ConnectionEvent::Draining);
            }
            proto::ConnectionEvent::Superseded => {
                self.is_superseded = true;
                self.notify_topic(Topic::Draining);
            }
            proto::ConnectionEvent::Closed(_) => self.notify_closed(),
            _ => {}
        }
    }

    fn handle_stream_event(&mut self, event: StreamEvent) {
        match event {
            StreamEvent::Opened(direction) => self.notify_topic(Topic::Opened(direction)),
            StreamEvent::Available(direction) => self.notify_topic(Topic::Available(direction)),
            StreamEvent::Writable(id) => {
                if let Some(stream) = self.get_stream(id) {
                    wake_task(&mut stream.writer);
                }
            }
            StreamEvent::Acknowledged(id) => self.notify_topic(Topic::Acknowledged(id)),
            StreamEvent::Finished(id) => self.end_send_half(id, SendEnd::Finished),
            StreamEvent::Stopped(id, code) => self.end_send_half(id, SendEnd::Stopped(code)),
            StreamEvent::Expired(id) => self.end_send_half(id, SendEnd::Expired),
            _ => {}
        }
    }

    fn end_send_half(&mut self, id: StreamId, end: SendEnd) {
        if let Some(stream) = self.get_stream(id) {
            stream.send_end.get_or_insert(end);
            wake_task(&mut stream.writer);
            self.notify_topic(Topic::Acknowledged(id));
        }
    }

    fn publish_event(&self, event: ConnectionEvent) {
        if let Some(events) = &self.events {
            // Fails only while nobody listens.
            let _ = events.send(event);
        }
    }

    pub fn add_waiter(&mut self, topic: Topic, waker: Waker) -> usize {
        let key = self.waiters.insert((topic, Some(waker)));
        self.get_waiter_keys(topic).push(key as u32);
        key
    }

    pub fn remove_waiter(&mut self, key: usize) {
        let (topic, _) = self.waiters.remove(key);
        self.get_waiter_keys(topic)
            .retain(|other| *other as usize != key);
    }

    fn get_waiter_keys(&mut self, topic: Topic) -> &mut SmallVec<[u32; 2]> {
        match topic.stream_id().and_then(|id| self.find_stream(id).ok()) {
            Some(index) => &mut self.streams[index].waiter_keys,
            None => &mut self.waiter_keys,
        }
    }

    fn notify_topic(&mut self, topic: Topic) {
        for key in self.get_waiter_keys(topic).clone() {
            if let Some((other, waker)) = self.waiters.get_mut(key as usize)
                && *other == topic
            {
                wake_task(waker);
            }
        }
    }

    pub fn notify_closed(&mut self) {
        self.is_closed = true;
        self.events = None;
        self.waiters
            .iter_mut()
            .for_each(|(_, (_, waker))| wake_task(waker));
        for stream in &mut self.streams {
            wake_task(&mut stream.reader);
            wake_task(&mut stream.writer);
        }
    }
}

#[cfg(test)]
mod tests {
    use trenza_proto::Side;

    use super::*;

    #[test]
    fn releasing_a_stream_moves_no_other_until_most_are_released() {
        let mut entry = Entry::with_owner(Weak::new());
        let create_id = |index| StreamId::new(Side::Client, Direction::Unidirectional, index);
        let ids = Vec::from_iter((0..1000).map(create_id));
        ids.iter().for_each(|id| entry.add_stream(*id));
        let (mut move_count, mut last_index) = (0, Ok(999));
        for (index, id) in ids[..999].iter().enumerate() {
            entry.release_stream(*id);
            assert!(entry.get_stream(*id).is_none());
            assert!(entry.get_stream(ids[index + 1]).is_some());
            let new_index = entry.find_stream(ids[999]);
            move_count += usize::from(std::mem::replace(&mut last_index, new_index) != new_index);
        }
        assert!(move_count <= 10, "move_count = {move_count}");
        assert!(entry.streams.capacity() <= MAX_SPARE_CAPACITY + 4);
    }
}
