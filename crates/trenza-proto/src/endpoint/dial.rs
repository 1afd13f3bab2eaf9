//! Connecting: racing handshakes over links and gateways.
//!
//! The first dial tries all regular links at once, then backup links, then the next gateway. The
//! others wait for it, and then use the link that won, a few at a time and in order of class.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use smallvec::SmallVec;

use super::client::{AVOIDANCE_PERIOD, Client};
use super::dial_window::DialWindow;
use super::handshake_queue::get_initial_id_length;
use super::{Core, Endpoint, Role};
use crate::connection::{Connection, Handshake, HandshakeIds};
use crate::connection_id::LocalId;
use crate::crypto::TlsSession;
use crate::link::{Link, LinkHealth, PeerId};
use crate::wire::ConnectionId;
use crate::{
    Class, ConnectionError, ConnectionHandle, DialId, ErrorCode, Event, Instant, PathId,
    PeerIdentity, Route, Side,
};

/// How long regular links are tried alone, and then one gateway, without any answer.
const STAGE_DELAY: Duration = Duration::from_millis(400);
/// A handshake that has been answered within this time and three RTTs needs no competitor.
const PROGRESS_MARGIN: Duration = Duration::from_millis(250);
/// An unanswered Initial packet on a healthy link was lost, and is sent again, or waits in a busy
/// gateway's queue, which a competing handshake would only lengthen.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy)]
struct Attempt {
    handle: ConnectionHandle,
    gateway: PeerId,
    route: Route,
    start_time: Instant,
}

#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Purpose {
    Application,
    /// Looks for any gateway that answers while this one is silent.
    Witness(PeerId),
    /// Tells this gateway that the process has started.
    Greeting(PeerId),
}

pub(super) struct Dial {
    id: DialId,
    class: Class,
    purpose: Purpose,
    deadline: Instant,
    attempts: SmallVec<[Attempt; 2]>,
    next_attempt_time: Instant,
    /// Gateways that refused, or whose certificate was refused, with the last such error.
    rejected: SmallVec<[PeerId; 2]>,
    error: ConnectionError,
}

#[derive(Default)]
pub(super) struct Dials {
    waiting: [VecDeque<Dial>; 4],
    active: Vec<Dial>,
    next_id: u64,
    window: DialWindow,
}

impl Dials {
    pub(super) fn is_empty(&self) -> bool {
        self.active.is_empty() && self.waiting.iter().all(VecDeque::is_empty)
    }

    pub(super) fn add(&mut self, class: Class, deadline: Instant, purpose: Purpose) -> DialId {
        let id = DialId(self.next_id);
        self.next_id += 1;
        let dial = Dial {
            id,
            class,
            purpose,
            deadline,
            attempts: SmallVec::new(),
            next_attempt_time: Instant::ZERO,
            rejected: SmallVec::new(),
            error: ConnectionError::ConnectTimeout,
        };
        if purpose != Purpose::Application {
            self.active.push(dial)
        } else {
            self.waiting[class.index()].push_back(dial)
        }
        id
    }

    pub(super) fn cancel(&mut self, core: &mut Core, id: DialId) {
        self.waiting
            .iter_mut()
            .for_each(|queue| queue.retain(|dial| dial.id != id));
        self.active
            .extract_if(.., |dial| dial.id == id)
            .for_each(|dial| dial.close_attempts(core, None));
    }

    /// The set of routes has changed.
    pub(super) fn retry_now(&mut self) {
        self.active
            .iter_mut()
            .for_each(|dial| dial.next_attempt_time = Instant::ZERO);
    }

    /// Whether a gateway is answering one of the dial's handshakes.
    pub(super) fn is_answered(&self, core: &Core, id: DialId) -> bool {
        self.active
            .iter()
            .any(|dial| dial.id == id && dial.get_progress_deadline(core) > core.shared.now)
    }

    fn find_by_attempt(&self, handle: ConnectionHandle) -> Option<usize> {
        self.active
            .iter()
            .position(|dial| dial.attempts.iter().any(|attempt| attempt.handle == handle))
    }
}

impl Dial {
    fn may_try(&self, gateway: PeerId) -> bool {
        let is_excluded = matches!(self.purpose, Purpose::Greeting(target) if target != gateway);
        !is_excluded && !self.rejected.contains(&gateway)
    }

    fn close_attempts(&self, core: &mut Core, winner: Option<ConnectionHandle>) {
        for attempt in self
            .attempts
            .iter()
            .filter(|attempt| Some(attempt.handle) != winner)
        {
            if let Some(connection) = core.connections.modify(attempt.handle) {
                let error = ErrorCode::NO_ERROR.with_reason("the handshake is no longer needed");
                let is_answered = connection
                    .handshake()
                    .is_some_and(|handshake| handshake.last_progress().is_some());
                connection.close(
                    &mut core.shared,
                    if is_answered {
                        error.into()
                    } else {
                        ConnectionError::ConnectTimeout
                    },
                );
            }
        }
    }

    fn fail(self, core: &mut Core) {
        self.close_attempts(core, None);
        if self.purpose == Purpose::Application {
            core.shared.events.push_back(Event::ConnectFailed {
                dial: self.id,
                error: self.error,
            });
        }
    }

    /// Whether an attempt that may wait behind others has a healthy link.
    fn is_queued(&self, core: &Core) -> bool {
        let links = &core.shared.links;
        self.class != Class::Realtime
            && self.attempts.iter().any(|attempt| {
                core.shared.now < attempt.start_time + QUEUE_TIMEOUT
                    && links
                        .find(attempt.gateway, attempt.route)
                        .is_some_and(|link| links[link].health.state() == LinkHealth::Healthy)
            })
    }

    /// Until when an attempt that is being answered makes another one unnecessary.
    fn get_progress_deadline(&self, core: &Core) -> Instant {
        let handshakes = self
            .attempts
            .iter()
            .filter_map(|attempt| core.connections.get(attempt.handle)?.handshake());
        let deadlines = handshakes.filter_map(|handshake| {
            Some(handshake.last_progress()? + 3 * handshake.rtt.smoothed() + PROGRESS_MARGIN)
        });
        deadlines.max().unwrap_or(Instant::ZERO)
    }
}

/// The order in which one gateway's links are tried. Those of equal stage start together, except
/// that a healthy link is tried alone.
#[derive(Clone, Copy, Eq, Ord, PartialEq, PartialOrd)]
enum Stage {
    Healthy(Duration),
    Regular,
    Backup,
}

impl Client {
    /// Returns when it is next needed.
    pub(super) fn advance_dials(&mut self, core: &mut Core) -> Instant {
        let now = core.shared.now;
        let mut deadline = Instant::NEVER;
        for dial in self
            .dials
            .active
            .iter_mut()
            .filter(|dial| matches!(dial.purpose, Purpose::Witness(_)))
        {
            dial.deadline = dial.deadline.max(dial.get_progress_deadline(core));
        }
        for dial in self
            .dials
            .active
            .extract_if(.., |dial| dial.deadline <= now)
        {
            for attempt in dial
                .attempts
                .iter()
                .filter(|_| !matches!(dial.purpose, Purpose::Greeting(_)))
            {
                self.gateways[attempt.gateway].is_unanswered = true;
            }
            if self.gateways.iter().all(|gateway| gateway.is_unanswered) {
                self.gateways
                    .iter_mut()
                    .for_each(|gateway| gateway.is_unanswered = false);
            }
            dial.fail(core);
        }
        // Dials whose handshakes have all failed compete for the limit again.
        let is_idle =
            |dial: &mut Dial| dial.purpose == Purpose::Application && dial.attempts.is_empty();
        for dial in self.dials.active.extract_if(.., is_idle) {
            let queue = &mut self.dials.waiting[dial.class.index()];
            queue.insert(queue.partition_point(|other| other.id.0 < dial.id.0), dial);
        }
        for class in Class::ALL {
            while let Some(dial) =
                self.dials.waiting[class.index()].pop_front_if(|dial| dial.deadline <= now)
            {
                dial.fail(core);
            }
            // A dial competes only with those of its class and above, which may use links that it may not.
            let limit = self.get_dial_limit(core, class);
            let mut count = self
                .dials
                .active
                .iter()
                .filter(|dial| dial.purpose == Purpose::Application && dial.class <= class)
                .count();
            while count < limit
                && let Some(dial) = self.dials.waiting[class.index()].pop_front()
            {
                self.dials.active.push(dial);
                count += 1;
            }
            deadline = deadline.min(
                self.dials.waiting[class.index()]
                    .front()
                    .map_or(Instant::NEVER, |dial| dial.deadline),
            );
        }
        for position in 0..self.dials.active.len() {
            let dial = &mut self.dials.active[position];
            dial.next_attempt_time = dial.next_attempt_time.max(dial.get_progress_deadline(core));
            if dial.next_attempt_time <= now && dial.is_queued(core) {
                dial.next_attempt_time = now + PROGRESS_MARGIN;
            } else if dial.next_attempt_time <= now {
                self.dials.active[position].next_attempt_time =
                    now + self.start_next_stage(core, position);
            }
            let dial = &self.dials.active[position];
            deadline = deadline.min(dial.deadline).min(dial.next_attempt_time);
        }
        deadline
    }

    fn get_dial_limit(&self, core: &Core, class: Class) -> usize {
        let links = &core.shared.links;
        let Some(gateway) = self.order_gateways(core.shared.now).first().copied() else {
            return 1;
        };
        let healthy = links.peers[gateway]
            .links
            .iter()
            .map(|id| &links[*id])
            .filter(|link| link.is_working() && link.policy.classes.contains(class));
        let best = healthy.min_by_key(|link| (link.policy.backup, link.rtt.min()));
        best.filter(|link| !link.overload.lasts_beyond(core.shared.now))
            .map_or(1, |link| self.dials.window.compute_limit(link))
    }

    fn order_gateways(&self, now: Instant) -> SmallVec<[PeerId; 4]> {
        let mut order: SmallVec<[PeerId; 4]> = (0..self.gateways.len()).collect();
        order.sort_by_key(|gateway| {
            (
                self.gateways[*gateway].avoid_until > now,
                *gateway != self.preferred,
                self.gateways[*gateway].is_unanswered,
            )
        });
        order
    }

    /// Starts the next attempts of a dial. Returns how long to wait for them.
    fn start_next_stage(&mut self, core: &mut Core, position: usize) -> Duration {
        let dial = &self.dials.active[position];
        let gateways = self
            .order_gateways(core.shared.now)
            .into_iter()
            .filter(|gateway| {
                let watch = self.gateways[*gateway].watch.as_ref();
                let is_deferred = dial.purpose == Purpose::Witness(*gateway)
                    && watch.is_none_or(|watch| core.shared.now < watch.self_dial_time);
                dial.may_try(*gateway) && !is_deferred
            });
        let mut candidates =
            gateways.map(|gateway| (gateway, self.list_routes(core, dial, gateway)));
        // A gateway that answers is not left for a lost Initial packet: connections to two gateways
        // would not share the state of their links.
        let links = &core.shared.links;
        let is_answering = |gateway: PeerId| {
            dial.purpose == Purpose::Application
                && links.peers[gateway]
                    .links
                    .iter()
                    .any(|link| links[*link].is_working())
        };
        let next =
            candidates.find(|(gateway, routes)| !routes.is_empty() || is_answering(*gateway));
        let Some((gateway, routes)) = next.filter(|(_, routes)| !routes.is_empty()) else {
            return STAGE_DELAY;
        };
        let stage = routes[0].0;
        let count = if matches!(stage, Stage::Healthy(_)) {
            1
        } else {
            routes.iter().filter(|(other, _)| *other == stage).count()
        };
        for (_, route) in routes.into_iter().take(count) {
            match self.start_attempt(core, position, gateway, route) {
                Ok(handle) => self.dials.active[position].attempts.push(Attempt {
                    handle,
                    gateway,
                    route,
                    start_time: core.shared.now,
                }),
                Err(error) => self.reject_gateway(core, position, gateway, error),
            }
        }
        match stage {
            Stage::Healthy(rtt) => 2 * rtt + PROGRESS_MARGIN,
            _ => STAGE_DELAY,
        }
    }

    /// The routes to `gateway` that `dial` may try and is not trying, in order.
    fn list_routes(
        &self,
        core: &Core,
        dial: &Dial,
        gateway: PeerId,
    ) -> SmallVec<[(Stage, Route); 4]> {
        let links = &core.shared.links;
        let find_link = |gateway: PeerId, interface: usize| -> Option<&Link> {
            Some(&links[links.find(gateway, self.find_route(gateway, interface)?)?])
        };
        let interfaces = self.config.interfaces.iter().enumerate();
        let mut routes: SmallVec<[_; 4]> = interfaces
            .filter(|(interface, policy)| match dial.purpose {
                // An interface over which the silent gateway may yet answer needs no witness.
                Purpose::Witness(silent) => {
                    find_link(silent, *interface).is_none_or(|link| !link.is_working())
                }
                Purpose::Greeting(_) => {
                    find_link(self.preferred, *interface).is_some_and(Link::is_working)
                }
                Purpose::Application => policy.classes.contains(dial.class),
            })
            .filter_map(|(interface, policy)| {
                let measured = if matches!(dial.purpose, Purpose::Greeting(_)) {
                    self.preferred
                } else {
                    gateway
                };
                let stage = match find_link(measured, interface) {
                    _ if policy.backup => Stage::Backup,
                    Some(link) if link.health.state() == LinkHealth::Healthy => {
                        Stage::Healthy(link.rtt.smoothed())
                    }
                    _ => Stage::Regular,
                };
                Some((stage, self.find_route(gateway, interface)?))
            })
            .filter(|(_, route)| {
                !dial
                    .attempts
                    .iter()
                    .any(|attempt| attempt.gateway == gateway && attempt.route == *route)
            })
            .collect();
        routes.sort_by_key(|(stage, _)| *stage);
        routes
    }

    fn start_attempt(
        &mut self,
        core: &mut Core,
        position: usize,
        gateway: PeerId,
        route: Route,
    ) -> Result<ConnectionHandle, ConnectionError> {
        let Dial { class, purpose, .. } = self.dials.active[position];
        let shared = &mut core.shared;
        let handle = core.connections.create_handle(shared).ok_or(
            ErrorCode::INTERNAL_ERROR.with_reason("the endpoint has too many connections"),
        )?;
        let random: Vec<u8> = (0..get_initial_id_length(class))
            .map(|_| shared.rng.random())
            .collect();
        let remote = ConnectionId::new(&random).unwrap_or(ConnectionId::EMPTY);
        let local = shared.codec.encode(LocalId {
            handle,
            path: PathId(0),
            sequence: 0,
        });
        let ids = HandshakeIds {
            local,
            remote,
            original_destination: remote,
            retry_source: None,
        };
        let session = TlsSession::new_client(
            self.config.tls.clone(),
            self.config.server_name.clone(),
            &Connection::build_parameters(shared, &ids),
        )?;
        let known_rtt = shared
            .links
            .find(gateway, route)
            .map(|link| &shared.links[link].rtt)
            .filter(|rtt| rtt.has_sample());
        let mut handshake = Handshake::new(
            shared.now,
            Side::Client,
            route,
            ids,
            known_rtt.map(|rtt| rtt.smoothed()),
        );
        if let Purpose::Witness(_) = purpose {
            // A modem without coverage may queue these packets in front of the data.
            handshake.max_unanswered_probes = 1;
        }
        if class != Class::Realtime && known_rtt.is_some() {
            handshake.queue_allowance = PROGRESS_MARGIN;
        }
        let tokens = &mut self.gateways[gateway].tokens;
        if let Some((_, token)) = tokens
            .iter()
            .position(|(interface, _)| *interface == route.interface)
            .and_then(|position| tokens.remove(position))
        {
            handshake.set_token(token);
        }
        let mut connection = Box::new(Connection::new(shared, handle, session, handshake, class));
        connection.advance_tls(shared)?;
        core.connections.insert(connection);
        core.connections.join_peer(shared, handle, gateway);
        if shared.links.peers[gateway].members.len() == 1 {
            self.synchronize_links(core, gateway, None);
        }
        Ok(handle)
    }

    /// The first attempt whose handshake is confirmed wins: only then can it leave its link.
    pub(super) fn complete_dial(
        &mut self,
        core: &mut Core,
        handle: ConnectionHandle,
        gateway: PeerId,
    ) {
        let chain = core
            .connections
            .get(handle)
            .and_then(Connection::get_authenticated_chain);
        let (Some(position), Some(chain)) = (self.dials.find_by_attempt(handle), chain) else {
            return;
        };
        let known = &mut core.shared.links.peers[gateway].identity;
        known.take_if(|identity| identity.certificates != chain);
        let identity = known
            .get_or_insert_with(|| Arc::new(PeerIdentity::new(chain.to_vec())))
            .clone();
        let dial = self.dials.active.remove(position);
        dial.close_attempts(core, Some(handle));
        for link in core.shared.links.peers[gateway].links.clone() {
            core.shared.links[link].overload.on_connection_admitted();
        }
        // The next dials need not wait for the gateways that this one tried in vain.
        for attempt in dial
            .attempts
            .iter()
            .take_while(|attempt| attempt.gateway != gateway)
        {
            self.gateways[attempt.gateway].avoid_until = core.shared.now + AVOIDANCE_PERIOD;
        }
        let links = &core.shared.links;
        if let Some(attempt) = dial
            .attempts
            .iter()
            .find(|attempt| attempt.handle == handle)
            && let Some(link) = links.find(gateway, attempt.route)
        {
            self.dials
                .window
                .on_completed(core.shared.now - attempt.start_time, links[link].rtt.min());
        }
        self.request_advance();
        let Some(connection) = core.connections.modify(handle) else {
            return;
        };
        match dial.purpose {
            Purpose::Greeting(_) => connection.keep_single_path(),
            Purpose::Witness(silent) => self.on_witness_connected(core.shared.now, silent, handle),
            Purpose::Application => {
                self.preferred = gateway;
                connection.registration.is_held = true;
                core.shared.events.push_back(Event::Connected {
                    dial: dial.id,
                    connection: handle,
                });
            }
        }
        connection.establish(&mut core.shared, identity);
    }

    pub(super) fn on_attempt_closed(
        &mut self,
        core: &mut Core,
        handle: ConnectionHandle,
        gateway: PeerId,
    ) {
        let Some(position) = self.dials.find_by_attempt(handle) else {
            return;
        };
        self.request_advance();
        let dial = &mut self.dials.active[position];
        dial.attempts.retain(|attempt| attempt.handle != handle);
        if dial.attempts.is_empty() {
            dial.next_attempt_time = Instant::ZERO;
        }
        match core
            .connections
            .get(handle)
            .and_then(Connection::close_reason)
            .cloned()
        {
            Some(ConnectionError::ConnectTimeout) => self.dials.window.on_timeout(),
            None | Some(ConnectionError::StatelessReset) => {}
            // The NAT rebound the link after a Retry.
            Some(ConnectionError::PeerTransport(error))
                if error.code == ErrorCode::INVALID_TOKEN =>
            {
                dial.next_attempt_time = core.shared.now + STAGE_DELAY
            }
            Some(error) => self.reject_gateway(core, position, gateway, error),
        }
    }

    fn reject_gateway(
        &mut self,
        core: &Core,
        position: usize,
        gateway: PeerId,
        error: ConnectionError,
    ) {
        let dial = &mut self.dials.active[position];
        if !dial.rejected.contains(&gateway) {
            dial.rejected.push(gateway);
        }
        dial.error = error;
        dial.next_attempt_time = Instant::ZERO;
        if !(0..self.gateways.len()).any(|gateway| dial.may_try(gateway)) {
            dial.deadline = core.shared.now;
        }
    }

    pub(super) fn is_dialling(&self, id: DialId) -> bool {
        self.dials.active.iter().any(|dial| dial.id == id)
    }
}

impl Endpoint {
    /// Client: starts connecting, with `class` as the connection's default. The result is an
    /// [`Event::Connected`] or an [`Event::ConnectFailed`].
    ///
    /// # Panics
    ///
    /// If the endpoint is a server.
    pub fn connect(&mut self, now: Instant, class: Class) -> DialId {
        self.core.shared.advance_time(now);
        let Role::Client(client) = &mut self.role else {
            panic!("connect was called on a server endpoint")
        };
        client.request_advance();
        client.dials.add(
            class,
            self.core.shared.now + client.config.connect_timeout,
            Purpose::Application,
        )
    }

    /// Client: gives up a dial. Its result may already be waiting as an event.
    pub fn cancel_connect(&mut self, now: Instant, dial: DialId) {
        self.core.shared.advance_time(now);
        if let Role::Client(client) = &mut self.role {
            client.dials.cancel(&mut self.core, dial);
            client.request_advance();
        }
    }
}
