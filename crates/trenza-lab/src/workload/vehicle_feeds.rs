//! A vehicle's feeds, and the connections through which they are attached.

use std::ops::Range;
use std::sync::Arc;

use trenza_proto::resumable::{Budget, RouteId, Routes};
use trenza_proto::{ConnectionEvent, ConnectionHandle, DialId, Endpoint, Event, Instant};

use super::Context;
use super::feed::{Feed, UNKNOWN_ATTEMPT};
use super::feed_pipes::{EndpointPipes, FeedConnection, Pipe, PipeStates, find_stream_id};
use crate::plan::{FlowId, Plan};
use crate::time::{NEVER, Time};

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
    pipes: PipeStates,
    timeout: Time,
    /// The time of the feed's deferred check of its hops, while that is needed.
    hop_check_time: Time,
}

impl Entry {
    fn next_timeout(&self) -> Time {
        self.timeout.min(self.hop_check_time)
    }
}

impl Feeds {
    pub fn next_timeout(&self) -> Time {
        self.entries
            .iter()
            .map(Entry::next_timeout)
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
                        pipes: PipeStates::default(),
                        timeout: 0,
                        hop_check_time: NEVER,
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

    /// Returns whether the event concerns only the feeds.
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
        let mut has_pipe = false;
        for entry in &mut self.entries {
            if entry.pipes.handle_event(handle, event) {
                (entry.timeout, has_pipe) = (0, true);
            }
        }
        if find_stream_id(event).is_some() {
            return has_pipe;
        }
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
        for entry in &mut self.entries {
            if entry.next_timeout() > context.now {
                continue;
            }
            let mut pipes =
                EndpointPipes::new(now, endpoint, &mut self.connections, &mut entry.pipes);
            let standby = self
                .standby
                .filter(|_| pipes.is_independent(self.standby, entry.primary));
            entry.feed.stream.set_routes(Routes {
                primary: entry.primary,
                standby,
            });
            entry.timeout = entry.feed.poll(context, UNKNOWN_ATTEMPT, &mut pipes);
            entry.hop_check_time = NEVER;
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

    /// Arms or cancels the deferred checks of the feeds' hops. Call it after the endpoint has run.
    pub fn update_hop_checks(&mut self, now: Instant, endpoint: &mut Endpoint) {
        let has_late_link = !self.entries.is_empty() && endpoint.has_late_link();
        for entry in &mut self.entries {
            let time = entry
                .pipes
                .find_hop_check_time(now, endpoint, has_late_link);
            entry.hop_check_time = time.map_or(NEVER, Instant::as_nanos);
        }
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
