//! The connections through which a vehicle's feeds are attached, chosen as the agent chooses them.
//!
//! Invariant: a group's feeds follow their session's connection until that is superseded or stops relaying.
//! From then on they dial their own, and the session stays where it is, like a direct service's connection.

use trenza_proto::resumable::{RouteId, Routes};
use trenza_proto::{
    Class, ConnectionEvent, ConnectionHandle, DialId, Endpoint, Event, GatewayId, Instant,
};

use crate::plan::FlowId;

pub struct FeedConnection {
    pub handle: ConnectionHandle,
    pub route: RouteId,
    pub pipe_count: usize,
    has_session: bool,
    /// Its `Draining` event concerns only the feeds.
    is_superseded: bool,
}

/// The feeds that the scenario puts on one connection.
#[derive(Default)]
struct Group {
    /// The first flow of that connection.
    id: FlowId,
    primary: Option<RouteId>,
    primary_dial: Option<DialId>,
    has_own_primary: bool,
    /// Replaces the standby while that leads to the primary's gateway.
    substitute: Option<RouteId>,
    substitute_dial: Option<DialId>,
    /// The standby for which a substitute was last dialled.
    substituted_standby: Option<RouteId>,
}

#[derive(Default)]
pub struct FeedRoutes {
    pub connections: Vec<FeedConnection>,
    /// Without this, the feeds dial only the standby.
    pub is_movable: bool,
    groups: Vec<Group>,
    route_count: u64,
    standby: Option<RouteId>,
    standby_dial: Option<DialId>,
}

/// What an event has changed.
pub enum RouteChange {
    /// The routes of the group with this ID, or of all groups.
    Routes(Option<FlowId>),
    /// The event concerns no feed's route.
    None,
}

impl FeedRoutes {
    /// Offers the new connection of a session to the feeds of `group_id`.
    pub fn add_session(&mut self, group_id: FlowId, handle: ConnectionHandle) {
        let route = self.add_connection(handle, true);
        if self.groups.iter().all(|group| group.id != group_id) {
            self.groups.push(Group {
                id: group_id,
                ..Group::default()
            });
        }
        let group = self.get_group(group_id);
        if !group.has_own_primary {
            group.primary = Some(route);
        }
    }

    /// The session of `handle` has ended. Returns whether the feeds know that connection, and release it.
    pub fn remove_session(&mut self, handle: ConnectionHandle) -> bool {
        let mut connections = self.connections.iter_mut();
        let Some(connection) = connections.find(|each| each.handle == handle) else {
            return false;
        };
        connection.has_session = false;
        let route = connection.route;
        self.remove_route(route);
        true
    }

    /// Returns the change, and whether the event concerns only the feeds.
    pub fn handle_event(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        event: &Event,
    ) -> (RouteChange, bool) {
        match *event {
            Event::Connected { dial, connection } => {
                self.finish_dial(now, endpoint, dial, Some(connection))
            }
            Event::ConnectFailed { dial, .. } => self.finish_dial(now, endpoint, dial, None),
            Event::Connection(handle, ref event) => {
                self.handle_connection_event(now, endpoint, handle, event)
            }
            _ => (RouteChange::None, false),
        }
    }

    /// Dials what the feeds of `group_id` lack, and returns their routes.
    pub fn update_routes(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        group_id: FlowId,
    ) -> Routes {
        if self.standby.is_none() && self.standby_dial.is_none() {
            self.standby_dial = Some(endpoint.connect_standby(now));
        }
        let (primary, standby) = (self.get_group(group_id).primary, self.standby);
        let is_movable = self.is_movable;
        let gateway = self.find_gateway(endpoint, primary);
        let shared = gateway.filter(|_| gateway == self.find_gateway(endpoint, standby));
        let group = self.get_group(group_id);
        let Some(gateway) = shared else {
            (group.substitute, group.substituted_standby) = (None, None);
            if let Some(dial) = group.substitute_dial.take() {
                endpoint.cancel_connect(now, dial);
            }
            return Routes { primary, standby };
        };
        if std::mem::replace(&mut group.substituted_standby, standby) != standby
            && is_movable
            && group.substitute.is_none()
            && group.substitute_dial.is_none()
        {
            let dial = endpoint.connect_avoiding(now, Class::Realtime, &[gateway]);
            group.substitute_dial = Some(dial);
        }
        Routes {
            primary,
            standby: group.substitute,
        }
    }

    /// Dials another gateway if `route`, whose gateway does not relay, is the primary of `group_id`.
    pub fn replace_route(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        group_id: FlowId,
        route: RouteId,
    ) {
        let avoided = Vec::from_iter(self.find_gateway(endpoint, Some(route)));
        let (is_movable, group) = (self.is_movable, self.get_group(group_id));
        if is_movable && group.primary == Some(route) {
            group.dial_primary(now, endpoint, &avoided);
        }
    }

    /// Releases the connections that nothing uses.
    pub fn release_connections(&mut self, now: Instant, endpoint: &mut Endpoint) {
        let is_unused = |connection: &mut FeedConnection| {
            let route = Some(connection.route);
            !connection.has_session
                && connection.pipe_count == 0
                && self.standby != route
                && (self.groups.iter())
                    .all(|each| ![each.primary, each.substitute].contains(&route))
        };
        for unused in self.connections.extract_if(.., is_unused) {
            endpoint.release_connection(now, unused.handle);
        }
    }

    fn finish_dial(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        dial: DialId,
        handle: Option<ConnectionHandle>,
    ) -> (RouteChange, bool) {
        if self.standby_dial.take_if(|id| *id == dial).is_some() {
            self.standby = handle.map(|handle| self.add_connection(handle, false));
            return (RouteChange::Routes(None), true);
        }
        let has_dial =
            |each: &Group| [each.primary_dial, each.substitute_dial].contains(&Some(dial));
        let Some(index) = self.groups.iter().position(has_dial) else {
            return (RouteChange::None, false);
        };
        let route = handle.map(|handle| self.add_connection(handle, false));
        if let Some(mut connection) = handle.and_then(|handle| endpoint.connection(now, handle)) {
            connection.allow_supersession();
        }
        let group = &mut self.groups[index];
        if group.substitute_dial.take_if(|id| *id == dial).is_some() {
            group.substitute = route;
        } else {
            group.primary_dial = None;
            match route {
                Some(_) => (group.primary, group.has_own_primary) = (route, true),
                None => group.dial_primary(now, endpoint, &[]),
            }
        }
        (RouteChange::Routes(Some(group.id)), true)
    }

    fn handle_connection_event(
        &mut self,
        now: Instant,
        endpoint: &mut Endpoint,
        handle: ConnectionHandle,
        event: &ConnectionEvent,
    ) -> (RouteChange, bool) {
        let mut connections = self.connections.iter_mut();
        let Some(connection) = connections.find(|each| each.handle == handle) else {
            return (RouteChange::None, false);
        };
        let is_superseded = matches!(event, ConnectionEvent::Superseded);
        let is_draining = matches!(event, ConnectionEvent::Draining);
        let is_closed = matches!(event, ConnectionEvent::Closed(_));
        connection.is_superseded |= is_superseded;
        let (route, is_exclusive) = (connection.route, is_draining && connection.is_superseded);
        let has_session = connection.has_session;
        let Some(group) = (self.groups.iter_mut()).find(|each| each.primary == Some(route)) else {
            if is_superseded || is_draining || is_closed {
                self.remove_route(route);
            }
            return (RouteChange::Routes(None), is_exclusive);
        };
        if is_superseded || !has_session && (is_draining || is_closed) {
            group.dial_primary(now, endpoint, &[]);
        }
        group.primary.take_if(|_| is_closed && !has_session);
        (RouteChange::Routes(Some(group.id)), is_exclusive)
    }

    fn remove_route(&mut self, route: RouteId) {
        self.standby.take_if(|each| *each == route);
        for group in &mut self.groups {
            group.primary.take_if(|each| *each == route);
            if group.substitute.take_if(|each| *each == route).is_some() {
                group.substituted_standby = None;
            }
        }
    }

    fn get_group(&mut self, id: FlowId) -> &mut Group {
        let group = self.groups.iter_mut().find(|group| group.id == id);
        group.expect("a feed's group exists from its first session on")
    }

    fn find_gateway(&self, endpoint: &Endpoint, route: Option<RouteId>) -> Option<GatewayId> {
        let mut connections = self.connections.iter();
        endpoint.find_gateway(connections.find(|each| Some(each.route) == route)?.handle)
    }

    fn add_connection(&mut self, handle: ConnectionHandle, has_session: bool) -> RouteId {
        self.route_count += 1;
        let route = RouteId(self.route_count);
        self.connections.push(FeedConnection {
            handle,
            route,
            pipe_count: 0,
            has_session,
            is_superseded: false,
        });
        route
    }
}

impl Group {
    fn dial_primary(&mut self, now: Instant, endpoint: &mut Endpoint, avoided: &[GatewayId]) {
        (self.primary_dial)
            .get_or_insert_with(|| endpoint.connect_avoiding(now, Class::Realtime, avoided));
    }
}
