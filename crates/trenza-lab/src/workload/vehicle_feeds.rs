//! A vehicle's feeds, and when each is polled.

use std::ops::Range;
use std::sync::Arc;

use trenza_proto::resumable::{Budget, RouteTable};
use trenza_proto::{ConnectionHandle, Endpoint, Event, Instant};

use super::Context;
use super::feed::{Feed, UNKNOWN_ATTEMPT};
use super::feed_pipes::{EndpointPipes, Pipe, PipeStates, find_stream_id};
use super::feed_routes::{FeedRoutes, RouteChange};
use crate::plan::{FlowId, Plan};
use crate::time::{NEVER, Time};

#[derive(Default)]
pub struct Feeds {
    entries: Vec<Entry>,
    routes: FeedRoutes,
    budget: Arc<Budget>,
}

struct Entry {
    feed: Feed<Pipe>,
    /// The feeds of one kind on one connection share it, like the streams of one forward.
    table: Arc<RouteTable>,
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

    /// Offers `handle`, the new connection of `flows`, to those of them that are feeds.
    pub fn add_session(
        &mut self,
        plan: &Plan,
        now: Time,
        flows: Range<FlowId>,
        handle: ConnectionHandle,
    ) {
        let mut group_id = None;
        for flow in flows
            .map(|flow| plan.get_flow(flow))
            .filter(|flow| flow.is_feed())
        {
            group_id = Some(flow.connection);
            if self.entries.iter().any(|each| each.feed.flow.id == flow.id) {
                continue;
            }
            let sibling = self.entries.iter().find(|Entry { feed, .. }| {
                feed.flow.connection == flow.connection && feed.flow.class() == flow.class()
            });
            let table = sibling.map_or_else(Arc::default, |each| Arc::clone(&each.table));
            let mut feed = Feed::open(plan, now, flow, Arc::clone(&self.budget));
            feed.stream.set_route_table(Arc::clone(&table));
            self.entries.push(Entry {
                feed,
                table,
                pipes: PipeStates::default(),
                timeout: 0,
                hop_check_time: NEVER,
            });
        }
        if let Some(id) = group_id {
            self.routes.is_movable = plan.scenario.movable_feeds == Some(true);
            self.routes.add_session(id, handle);
            self.wake_feeds(group_id);
        }
    }

    /// Releases the connection of a session that has ended, once no feed is attached through it.
    pub fn retire_connection(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        handle: ConnectionHandle,
    ) {
        match self.routes.remove_session(handle) {
            true => self.wake_feeds(None),
            false => endpoint.release_connection(now, handle),
        }
    }

    /// Returns whether the event concerns only the feeds.
    pub fn handle_event(&mut self, now: Instant, endpoint: &mut Endpoint, event: &Event) -> bool {
        if let Event::Connection(handle, event) = event {
            let mut has_pipe = false;
            for entry in &mut self.entries {
                if entry.pipes.handle_event(*handle, event) {
                    (entry.timeout, has_pipe) = (0, true);
                }
            }
            if find_stream_id(event).is_some() {
                return has_pipe;
            }
        }
        let (change, is_exclusive) = self.routes.handle_event(now, endpoint, event);
        if let RouteChange::Routes(group_id) = change {
            self.wake_feeds(group_id);
        }
        is_exclusive
    }

    /// Polls the feeds that are due, and returns whether there was one.
    pub fn poll(&mut self, context: &mut Context, endpoint: &mut Endpoint) -> bool {
        if self.next_timeout() > context.now {
            return false;
        }
        let now = Instant::from_nanos(context.now);
        for entry in &mut self.entries {
            if entry.next_timeout() > context.now {
                continue;
            }
            let group_id = entry.feed.flow.connection;
            (entry.feed.stream).set_routes(self.routes.update_routes(now, endpoint, group_id));
            let connections = &mut self.routes.connections;
            let mut pipes = EndpointPipes::new(now, endpoint, connections, &mut entry.pipes);
            entry.timeout = entry.feed.poll(context, UNKNOWN_ATTEMPT, &mut pipes);
            entry.hop_check_time = NEVER;
            if let Some(route) = pipes.replaced_route {
                self.routes.replace_route(now, endpoint, group_id, route);
            }
            if let Some(error) = entry.feed.stream.error() {
                entry
                    .feed
                    .report_error(context, UNKNOWN_ATTEMPT, error.to_string());
            }
        }
        for entry in &mut self.entries {
            if entry.pipes.take_wake_request() {
                entry.timeout = 0;
            }
        }
        self.routes.release_connections(now, endpoint);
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

    /// Makes the feeds of the group `group_id` due, or all feeds.
    fn wake_feeds(&mut self, group_id: Option<FlowId>) {
        for entry in &mut self.entries {
            if group_id.is_none_or(|id| id == entry.feed.flow.connection) {
                entry.timeout = 0;
            }
        }
    }
}
