//! The pipes of one of a vehicle's feeds.
//!
//! Invariant: a call reaches a connection only if that has something for it. A vehicle's state has left the
//! CPU cache between two visits, so needless reads and timers were most of the load generator's cost.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Wake, Waker};

use smallvec::SmallVec;
use trenza_proto::resumable::{HopStatus, PipeError, Pipes, RouteId};
use trenza_proto::{
    Class, ConnectionEvent, ConnectionHandle, ConnectionRef, Direction, Endpoint, Instant,
    StreamEvent, StreamId,
};

use super::Transport;
use super::feed::convert_result;
use super::feed_routes::FeedConnection;

pub type Pipe = (ConnectionHandle, StreamId);

/// Set when the feed's route table asks for a poll.
#[derive(Default)]
struct WakeFlag(AtomicBool);

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Relaxed);
    }
}

struct PipeState {
    pipe: Pipe,
    /// False from a read that has blocked until the pipe's next event.
    is_readable: bool,
    written_length: u64,
    /// Whether the gateway is known to have acknowledged `written_length` bytes.
    is_acknowledged: bool,
}

/// What a feed's driver knows about its pipes between two polls.
pub struct PipeStates {
    states: SmallVec<[PipeState; 2]>,
    /// See [`Pipes::defer_hop_check`].
    hop_check_time: Option<Instant>,
    wake_flag: Arc<WakeFlag>,
    waker: Waker,
}

impl Default for PipeStates {
    fn default() -> Self {
        let wake_flag = Arc::<WakeFlag>::default();
        Self {
            states: SmallVec::new(),
            hop_check_time: None,
            waker: Arc::clone(&wake_flag).into(),
            wake_flag,
        }
    }
}

impl PipeStates {
    /// Whether the feed's route table has asked for a poll since the previous call.
    pub fn take_wake_request(&self) -> bool {
        self.wake_flag.0.load(Relaxed) && self.wake_flag.0.swap(false, Relaxed)
    }

    /// Returns whether `event` of the connection `handle` concerns one of the pipes.
    pub fn handle_event(&mut self, handle: ConnectionHandle, event: &ConnectionEvent) -> bool {
        let stream_id = find_stream_id(event);
        let mut is_affected = false;
        for state in &mut self.states {
            if state.pipe.0 == handle && stream_id.is_none_or(|id| id == state.pipe.1) {
                (state.is_readable, is_affected) = (true, true);
            }
        }
        is_affected
    }

    /// The time of the feed's deferred check, if a pipe is unacknowledged or `has_late_link`.
    pub fn find_hop_check_time(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        has_late_link: bool,
    ) -> Option<Instant> {
        for state in (self.states.iter_mut()).filter(|state| !state.is_acknowledged) {
            let (handle, id) = state.pipe;
            let offset = endpoint.access_receiver(now, handle, |each| each.acknowledged_offset(id));
            state.is_acknowledged = offset.flatten() == Some(state.written_length);
        }
        let is_needed = has_late_link || self.states.iter().any(|state| !state.is_acknowledged);
        self.hop_check_time.filter(|_| is_needed)
    }

    fn find_state(&mut self, pipe: &Pipe) -> Option<&mut PipeState> {
        self.states.iter_mut().find(|state| state.pipe == *pipe)
    }
}

/// The one stream that `event` concerns.
pub fn find_stream_id(event: &ConnectionEvent) -> Option<StreamId> {
    match event {
        ConnectionEvent::Stream(StreamEvent::Readable(id) | StreamEvent::Writable(id)) => Some(*id),
        _ => None,
    }
}

/// The pipes during one poll of their feed.
pub struct EndpointPipes<'a> {
    now: Instant,
    endpoint: &'a mut Endpoint,
    connections: &'a mut [FeedConnection],
    states: &'a mut PipeStates,
    /// The argument of a call of [`Pipes::replace_route`].
    pub replaced_route: Option<RouteId>,
}

impl<'a> EndpointPipes<'a> {
    pub fn new(
        now: Instant,
        endpoint: &'a mut Endpoint,
        connections: &'a mut [FeedConnection],
        states: &'a mut PipeStates,
    ) -> Self {
        states.hop_check_time = None;
        Self {
            now,
            endpoint,
            connections,
            states,
            replaced_route: None,
        }
    }

    fn get_connection(&mut self, handle: ConnectionHandle) -> Result<ConnectionRef<'_>, PipeError> {
        self.endpoint
            .connection(self.now, handle)
            .ok_or(PipeError::Closed)
    }
}

impl Pipes<Pipe> for EndpointPipes<'_> {
    fn read(&mut self, pipe: &mut Pipe, buffer: &mut [u8]) -> Result<usize, PipeError> {
        let state = self.states.find_state(pipe).ok_or(PipeError::Closed)?;
        if !state.is_readable {
            return Ok(0);
        }
        let (handle, id) = pipe;
        let read = |connection: &mut ConnectionRef| Transport::read(connection, id, buffer);
        let result = self.endpoint.access_receiver(self.now, *handle, read);
        let length = convert_result(result.ok_or(PipeError::Closed)?)?;
        state.is_readable = length > 0;
        Ok(length)
    }

    fn write(&mut self, pipe: &mut Pipe, data: &[u8]) -> Result<usize, PipeError> {
        let (handle, id) = pipe;
        let result = Transport::write(&mut self.get_connection(*handle)?, id, data);
        let length = convert_result(result.map(Some))?;
        if let Some(state) = self.states.find_state(pipe) {
            state.written_length += length as u64;
            state.is_acknowledged = false;
        }
        Ok(length)
    }

    fn close(&mut self, pipe @ (handle, id): Pipe) {
        self.states.states.retain(|state| state.pipe != pipe);
        let connections = self
            .connections
            .iter_mut()
            .filter(|connection| connection.handle == handle);
        connections.for_each(|connection| connection.pipe_count -= 1);
        if let Ok(mut connection) = self.get_connection(handle) {
            connection.abort(id, id);
        }
    }

    fn get_hop_status(&mut self, (handle, id): &Pipe) -> Option<HopStatus> {
        (self.endpoint).access_receiver(self.now, *handle, |each| each.hop_status(*id))?
    }

    fn defer_hop_check(&mut self, time: Instant) -> Instant {
        // The stream has to see the end of a link's fault too.
        if self.endpoint.has_late_link() {
            return time;
        }
        self.states.hop_check_time = Some(time);
        Instant::NEVER
    }

    fn replace_standby(&mut self) {
        self.endpoint.replace_standby(self.now);
    }

    fn replace_route(&mut self, route: RouteId) {
        self.replaced_route = Some(route);
    }

    fn waker(&self) -> &Waker {
        &self.states.waker
    }

    fn keep_standby(&mut self) {
        self.endpoint.keep_standby(self.now);
    }

    fn demote_gateway(&mut self, route: RouteId) {
        if let Some(connection) = self.connections.iter().find(|each| each.route == route) {
            self.endpoint.demote_gateway(self.now, connection.handle);
        }
    }

    fn is_route_closed(&mut self, route: RouteId) -> bool {
        let entry = self.connections.iter().find(|each| each.route == route);
        (entry.and_then(|entry| self.endpoint.connection(self.now, entry.handle)))
            .is_none_or(|connection| connection.close_reason().is_some())
    }

    fn open(&mut self, route: RouteId) -> Option<Pipe> {
        let entry = self
            .connections
            .iter_mut()
            .find(|connection| connection.route == route)?;
        let mut connection = self.endpoint.connection(self.now, entry.handle)?;
        let id = connection.open_stream(Direction::Bidirectional)?;
        connection.set_stream_class(id, Class::Realtime);
        entry.pipe_count += 1;
        self.states.states.push(PipeState {
            pipe: (entry.handle, id),
            is_readable: true,
            written_length: 0,
            is_acknowledged: true,
        });
        Some((entry.handle, id))
    }
}
