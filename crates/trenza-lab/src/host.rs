//! A protocol endpoint with the sessions of its connections: a vehicle, or a simulated node.

mod transport;

use std::time::Duration;

use trenza_proto::{
    ConnectionEvent, ConnectionHandle, DialId, Endpoint, EndpointStats, Event, FourTuple, Instant,
    PathEvent, StreamId,
};

use crate::id_loss::IdLoss;
use crate::plan::Plan;
use crate::recording::EventKind;
use crate::time::{NEVER, Time, Timers};
use crate::workload::{self, Context, Feeds, Progress};

/// The stream error code of a frame whose deadline has passed.
pub const FRAME_ABANDONED: u64 = 1;
/// More datagrams than this at one instant mean that the endpoint never stops sending.
const MAX_DATAGRAMS_AT_ONCE: usize = 1_000_000;
const MAX_SEGMENTS: usize = 16;

pub type Session = workload::Session<StreamId, StreamId>;

/// What the owner of a [`Host`] must handle.
pub enum HostEvent {
    /// A dial has ended, with a connection unless it failed.
    Dialed(DialId, Option<ConnectionHandle>),
    /// The connection with this tag has ended, with this progress of its flows.
    Closed(usize, Vec<Progress>),
    /// The node of the connection with this tag is about to stop.
    Draining(usize),
}

struct Slot {
    handle: ConnectionHandle,
    tag: usize,
    session: Session,
    is_ready: bool,
}

pub struct Host {
    pub endpoint: Endpoint,
    /// Only a vehicle has any.
    pub feeds: Feeds,
    /// By [`ConnectionHandle::index`].
    slots: Vec<Option<Box<Slot>>>,
    ready: Vec<usize>,
    timers: Timers,
    /// An event that sending raised, such as a stream becoming writable.
    pending_event: Option<Event>,
    id_loss: Option<IdLoss>,
}

impl Host {
    pub fn new(plan: &Plan, endpoint: Endpoint, seed: [u8; 32]) -> Self {
        Self {
            id_loss: IdLoss::new(plan, seed),
            endpoint,
            feeds: Feeds::default(),
            slots: Vec::new(),
            ready: Vec::new(),
            timers: Timers::default(),
            pending_event: None,
        }
    }

    pub fn add_session(&mut self, handle: ConnectionHandle, tag: usize, session: Session) {
        let index = handle.index();
        if index >= self.slots.len() {
            self.slots.resize_with(index + 1, || None);
        }
        self.slots[index] = Some(Box::new(Slot {
            handle,
            tag,
            session,
            is_ready: false,
        }));
        self.mark_ready(index);
    }

    /// Closes a connection that another has replaced, and returns the progress of its flows.
    pub fn retire_session(
        &mut self,
        context: &mut Context,
        handle: ConnectionHandle,
    ) -> Option<Vec<Progress>> {
        let slot = self.slots.get_mut(handle.index())?.take()?;
        slot.session.record_event(context, EventKind::Retired);
        self.feeds
            .retire_connection(Instant::from_nanos(context.now), &mut self.endpoint, handle);
        Some(slot.session.into_progress())
    }

    /// The endpoint's counters, with hedged bytes as redundant ones.
    pub fn stats(&self) -> EndpointStats {
        let (mut stats, hedged_bytes) = (self.endpoint.stats(), self.feeds.hedged_bytes());
        stats.payload.stream_bytes = stats.payload.stream_bytes.saturating_sub(hedged_bytes);
        stats.payload.redundant_bytes += hedged_bytes;
        stats
    }

    pub fn has_sessions(&self) -> bool {
        self.slots.iter().any(Option::is_some)
    }

    pub fn next_timeout(&self) -> Time {
        let endpoint = self
            .endpoint
            .next_timeout()
            .map_or(NEVER, Instant::as_nanos);
        endpoint
            .min(self.timers.next_timeout())
            .min(self.feeds.next_timeout())
    }

    /// Handles timeouts and events, and runs the sessions. Call it until it returns `None`.
    pub fn poll(&mut self, context: &mut Context) -> Option<HostEvent> {
        let now = Instant::from_nanos(context.now);
        if self
            .endpoint
            .next_timeout()
            .is_some_and(|timeout| timeout <= now)
        {
            self.endpoint.handle_timeout(now);
        }
        while let Some(index) = self.timers.pop_expired(context.now) {
            self.mark_ready(index);
        }
        self.poll_events(context)
    }

    fn poll_events(&mut self, context: &mut Context) -> Option<HostEvent> {
        loop {
            let notice = match self
                .pending_event
                .take()
                .or_else(|| self.endpoint.poll_event())
            {
                Some(event) => self.handle_event(context, event),
                None if self.feeds.poll(context, &mut self.endpoint) => None,
                None => {
                    let index = self.ready.pop()?;
                    self.run_session(context, index)
                }
            };
            if notice.is_some() {
                return notice;
            }
        }
    }

    /// Passes every datagram that is ready to `send`. Returns whether to poll again.
    pub fn transmit(
        &mut self,
        context: &mut Context,
        mut send: impl FnMut(FourTuple, &[u8]),
    ) -> bool {
        let now = Instant::from_nanos(context.now);
        let mut datagram_count = 0;
        // The loss of connection IDs is drawn for each datagram.
        let max_segments = if self.id_loss.is_some() {
            1
        } else {
            MAX_SEGMENTS
        };
        while let Some(transmit) = self
            .endpoint
            .poll_transmit(now, context.buffer, max_segments)
        {
            if self
                .id_loss
                .as_mut()
                .is_some_and(|loss| loss.draw_drop(&self.endpoint))
            {
                continue;
            }
            for datagram in context.buffer[..transmit.length].chunks(transmit.segment_size) {
                send(transmit.route, datagram);
                datagram_count += 1;
            }
            assert!(
                datagram_count < MAX_DATAGRAMS_AT_ONCE,
                "poll_transmit does not return None at {:?}",
                Duration::from_nanos(context.now)
            );
        }
        self.feeds.update_hop_checks(now, &mut self.endpoint);
        self.pending_event = self.endpoint.poll_event();
        self.pending_event.is_some()
    }

    fn mark_ready(&mut self, index: usize) {
        if let Some(Some(slot)) = self.slots.get_mut(index)
            && !std::mem::replace(&mut slot.is_ready, true)
        {
            self.ready.push(index);
        }
    }

    fn handle_event(&mut self, context: &mut Context, event: Event) -> Option<HostEvent> {
        if self
            .feeds
            .handle_event(Instant::from_nanos(context.now), &mut self.endpoint, &event)
        {
            return None;
        }
        match event {
            Event::Accepted(handle) => self.add_session(handle, 0, Session::accept()),
            Event::Connected { dial, connection } => {
                return Some(HostEvent::Dialed(dial, Some(connection)));
            }
            Event::ConnectFailed { dial, error } => {
                tracing::debug!(%error, "connect failed");
                return Some(HostEvent::Dialed(dial, None));
            }
            Event::Connection(handle, ConnectionEvent::Path(event)) => {
                self.handle_path_event(context, handle, event)
            }
            Event::Connection(handle, ConnectionEvent::Draining) => {
                let slot = self.slots.get(handle.index())?.as_ref()?;
                return (slot.handle == handle).then_some(HostEvent::Draining(slot.tag));
            }
            Event::Connection(handle, _) => self.mark_ready(handle.index()),
            _ => {}
        }
        None
    }

    fn handle_path_event(
        &mut self,
        context: &mut Context,
        handle: ConnectionHandle,
        event: PathEvent,
    ) {
        tracing::debug!(connection = handle.index(), "{event:?}");
        let connection = self
            .endpoint
            .connection(Instant::from_nanos(context.now), handle);
        let (Some(connection), Some(Some(slot))) = (connection, self.slots.get(handle.index()))
        else {
            return;
        };
        match event {
            PathEvent::Closed { route, .. }
                if connection.gateway_index().is_some() && connection.close_reason().is_none() =>
            {
                slot.session
                    .record_event(context, EventKind::PathClosed(route.interface.0));
            }
            PathEvent::Opened { route, .. } | PathEvent::Migrated { route, .. } => {
                context.record_validation(route.remote)
            }
            _ => {}
        }
    }

    fn run_session(&mut self, context: &mut Context, index: usize) -> Option<HostEvent> {
        let now = Instant::from_nanos(context.now);
        let slot = self.slots[index].as_mut()?;
        slot.is_ready = false;
        let timeout = slot
            .session
            .poll(context, &mut self.endpoint.connection(now, slot.handle)?);
        self.timers.set(index, timeout.unwrap_or(NEVER));
        let slot = self.slots[index].take_if(|_| timeout.is_none())?;
        self.feeds
            .retire_connection(now, &mut self.endpoint, slot.handle);
        Some(HostEvent::Closed(slot.tag, slot.session.into_progress()))
    }
}
