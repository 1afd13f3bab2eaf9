//! A vehicle's feeds, and the connections through which they are attached.

use std::ops::Range;
use std::sync::Arc;

use trenza_proto::resumable::{Budget, HopStatus, PipeError, Pipes, RouteId, Routes};
use trenza_proto::{
    Class, ConnectionEvent, ConnectionHandle, ConnectionRef, DialId, Direction, Endpoint, Event,
    Instant, StreamId,
};

use super::feed::{Feed, UNKNOWN_ATTEMPT, convert_result};
use super::{Context, Transport};
use crate::plan::{FlowId, Plan};
use crate::time::{NEVER, Time};

type Pipe = (ConnectionHandle, StreamId);

#[derive(Default)]
pub struct Feeds {
    entries: Vec<Entry>,
    connections: Vec<FeedConnection>,
    route_count: u64,
    standby: Option<RouteId>,
    standby_dial: Option<DialId>,
    budget: Arc<Budget>,
}

struct Entry {
    feed: Feed<Pipe>,
    primary: Option<RouteId>,
    timeout: Time,
}

struct FeedConnection {
    handle: ConnectionHandle,
    route: RouteId,
    pipe_count: usize,
    /// Nothing else uses it, so it is released with its last pipe.
    is_retired: bool,
}

impl Feeds {
    pub fn next_timeout(&self) -> Time {
        self.entries
            .iter()
            .map(|entry| entry.timeout)
            .fold(NEVER, Time::min)
    }

    /// The bytes sent on attachments other than the primary.
    pub fn hedged_bytes(&self) -> u64 {
        self.budget.stats().hedged_bytes
    }

    /// Makes `handle` the primary connection of those of `flows` that are feeds.
    pub fn set_primary(
        &mut self,
        plan: &Plan,
        now: Time,
        flows: Range<FlowId>,
        handle: ConnectionHandle,
    ) {
        let mut route = None;
        for flow in flows
            .map(|flow| plan.get_flow(flow))
            .filter(|flow| flow.is_feed())
        {
            let primary = Some(*route.get_or_insert_with(|| self.add_connection(handle)));
            match self
                .entries
                .iter_mut()
                .find(|entry| entry.feed.flow.id == flow.id)
            {
                Some(entry) => (entry.primary, entry.timeout) = (primary, 0),
                None => {
                    let feed = Feed::open(plan, now, flow, Arc::clone(&self.budget));
                    self.entries.push(Entry {
                        feed,
                        primary,
                        timeout: 0,
                    });
                }
            }
        }
    }

    /// Releases a connection once no feed is attached through it.
    pub fn retire_connection(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        handle: ConnectionHandle,
    ) {
        let Some(connection) = self
            .connections
            .iter_mut()
            .find(|connection| connection.handle == handle)
        else {
            return endpoint.release_connection(now, handle);
        };
        connection.is_retired = true;
        self.standby.take_if(|route| *route == connection.route);
        for entry in &mut self.entries {
            entry.primary.take_if(|route| *route == connection.route);
            entry.timeout = 0;
        }
    }

    /// Returns whether the event is the result of the standby's dial.
    pub fn handle_event(&mut self, now: Instant, endpoint: &mut Endpoint, event: &Event) -> bool {
        let (handle, event) = match event {
            Event::Connected { dial, connection } if self.standby_dial == Some(*dial) => {
                (self.standby, self.standby_dial) = (Some(self.add_connection(*connection)), None);
                self.entries.iter_mut().for_each(|entry| entry.timeout = 0);
                return true;
            }
            Event::Connection(handle, event) => (*handle, event),
            _ => return false,
        };
        if let Some(connection) = self
            .connections
            .iter()
            .find(|connection| connection.handle == handle)
        {
            let is_standby = self.standby == Some(connection.route);
            let is_affected = |entry: &&mut Entry| {
                is_standby || connection.is_retired || entry.primary == Some(connection.route)
            };
            self.entries
                .iter_mut()
                .filter(is_affected)
                .for_each(|entry| entry.timeout = 0);
            if is_standby
                && matches!(
                    event,
                    ConnectionEvent::Draining | ConnectionEvent::Closed(_)
                )
            {
                self.retire_connection(now, endpoint, handle);
            }
        }
        false
    }

    /// Polls the feeds that are due, and returns whether there was one.
    pub fn poll(&mut self, context: &mut Context, endpoint: &mut Endpoint) -> bool {
        if self.next_timeout() > context.now {
            return false;
        }
        let now = Instant::from_nanos(context.now);
        if self.standby.is_none() && self.standby_dial.is_none() {
            self.standby_dial = Some(endpoint.connect_standby(now));
        }
        let mut pipes = EndpointPipes {
            now,
            endpoint,
            connections: &mut self.connections,
        };
        for entry in &mut self.entries {
            if entry.timeout > context.now {
                continue;
            }
            let standby = self
                .standby
                .filter(|_| pipes.is_independent(self.standby, entry.primary));
            entry.feed.stream.set_routes(Routes {
                primary: entry.primary,
                standby,
            });
            entry.timeout = entry.feed.poll(context, UNKNOWN_ATTEMPT, &mut pipes);
            if let Some(error) = entry.feed.stream.error() {
                entry
                    .feed
                    .report_error(context, UNKNOWN_ATTEMPT, error.to_string());
            }
        }
        for unused in self.connections.extract_if(.., |connection| {
            connection.is_retired && connection.pipe_count == 0
        }) {
            endpoint.release_connection(now, unused.handle);
        }
        true
    }

    fn add_connection(&mut self, handle: ConnectionHandle) -> RouteId {
        self.route_count += 1;
        let route = RouteId(self.route_count);
        self.connections.push(FeedConnection {
            handle,
            route,
            pipe_count: 0,
            is_retired: false,
        });
        route
    }
}

struct EndpointPipes<'a> {
    now: Instant,
    endpoint: &'a mut Endpoint,
    connections: &'a mut [FeedConnection],
}

impl EndpointPipes<'_> {
    fn get_connection(&mut self, handle: ConnectionHandle) -> Result<ConnectionRef<'_>, PipeError> {
        self.endpoint
            .connection(self.now, handle)
            .ok_or(PipeError::Closed)
    }

    /// Whether the routes lead to different gateways.
    fn is_independent(&mut self, first: Option<RouteId>, second: Option<RouteId>) -> bool {
        let [first, second] = [first, second].map(|route| {
            let handle = self
                .connections
                .iter()
                .find(|connection| Some(connection.route) == route)?
                .handle;
            self.get_connection(handle).ok()?.gateway()
        });
        first != second
    }
}

impl Pipes<Pipe> for EndpointPipes<'_> {
    fn read(&mut self, (handle, id): &mut Pipe, buffer: &mut [u8]) -> Result<usize, PipeError> {
        convert_result(Transport::read(
            &mut self.get_connection(*handle)?,
            id,
            buffer,
        ))
    }

    fn write(&mut self, (handle, id): &mut Pipe, data: &[u8]) -> Result<usize, PipeError> {
        convert_result(Transport::write(&mut self.get_connection(*handle)?, id, data).map(Some))
    }

    fn close(&mut self, (handle, id): Pipe) {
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
        self.get_connection(*handle).ok()?.hop_status(*id)
    }

    fn replace_standby(&mut self) {
        self.endpoint.replace_standby(self.now);
    }

    fn keep_standby(&mut self) {
        self.endpoint.keep_standby(self.now);
    }

    fn demote_gateway(&mut self, route: RouteId) {
        if let Some(connection) = self.connections.iter().find(|each| each.route == route) {
            self.endpoint.demote_gateway(self.now, connection.handle);
        }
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
        Some((entry.handle, id))
    }
}
