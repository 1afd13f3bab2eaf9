//! Connecting: racing handshakes over links and gateways.
//!
//! The first dial tries all regular links at once, then backup links, then the next gateway. The
//! others wait for it, and then use the link that won, a few at a time and in order of class.

mod attempt;
mod presence;
mod refusals;
mod routes;
mod window;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use smallvec::SmallVec;

use self::presence::Absences;
use self::refusals::Refusals;
use self::window::DialWindow;
use super::client::Client;
use super::directory::{Directory, Gateways, SharedAddress};
use super::move_pacing::MovePacer;
use super::{Core, Endpoint, Role};
use crate::link::{LinkHealth, PeerId};
use crate::{
    Class, ConnectionError, ConnectionHandle, DialId, ErrorCode, Event, FourTuple, GatewayId,
    Instant, InterfaceConfig, InterfaceId,
};

/// How long regular links are tried alone, and then one gateway, without any answer.
const STAGE_DELAY: Duration = Duration::from_millis(400);
/// A handshake that has been answered within this time and three RTTs needs no competitor.
const PROGRESS_MARGIN: Duration = Duration::from_millis(250);
/// An unanswered Initial packet on a healthy link was lost, and is sent again, or waits in a busy
/// gateway's queue, which a competing handshake would only lengthen.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a dial prefers other gateways to one with which a handshake has timed out on a working link.
const DEMOTION_PERIOD: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
struct Attempt {
    handle: ConnectionHandle,
    gateway: PeerId,
    route: FourTuple,
    follows_echo: bool,
    /// That of the link's public address at the start, if the gateway had reported one.
    address_epoch: Option<u8>,
    start_time: Instant,
}

#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Purpose {
    Application,
    /// Gets a standby connection while the primary gateway answers.
    Standby,
    /// Looks for a better gateway than the primary or the standby.
    Placement,
    /// Looks for any gateway while none answers.
    Search,
    /// Tells a gateway this client's instance.
    Notification,
    /// Finds out whether this interface reaches a candidate, and which node that is.
    AddressCheck(InterfaceId),
}

/// The gateways that a dial may try.
pub(super) enum Targets {
    All,
    Except(Vec<GatewayId>),
    Only(Gateways),
}

pub(super) struct Dial {
    id: DialId,
    class: Class,
    purpose: Purpose,
    targets: Targets,
    deadline: Instant,
    attempts: SmallVec<[Attempt; 2]>,
    next_attempt_time: Instant,
    /// Gateways that refused, or whose certificate was refused, and when each may be tried again.
    rejected: SmallVec<[(PeerId, Instant); 2]>,
    /// Gateways whose handshake has timed out on a working link, and when. The route may drop full-size packets.
    timed_out: Vec<(PeerId, Instant)>,
    /// The latest refusal, if any.
    error: ConnectionError,
}

#[derive(Default)]
pub(super) struct Dials {
    waiting: [VecDeque<Dial>; 4],
    active: Vec<Dial>,
    next_id: u64,
    window: DialWindow,
    pacer: MovePacer,
    pub(super) refusals: Refusals,
    pub(super) absences: Absences,
    /// From the latest handshake, in seconds since 1970, until the endpoint's owner takes it.
    confirmed_time: Option<u64>,
}

impl Dials {
    pub(super) fn is_active(&self, id: DialId) -> bool {
        self.active.iter().any(|dial| dial.id == id)
    }

    /// Whether the application waits for a connection of `class` to the primary gateway.
    pub(super) fn has_dials_to_primary(&self, class: Class) -> bool {
        let mut dials = self.active.iter().chain(&self.waiting[class.index()]);
        dials.any(|dial| dial.follows_primary() && dial.class == class)
    }

    pub(super) fn has_application_dials(&self) -> bool {
        (self.active.iter()).any(|dial| dial.purpose == Purpose::Application)
    }

    pub(super) fn create_id(&mut self) -> DialId {
        self.next_id += 1;
        DialId(self.next_id - 1)
    }

    pub(super) fn add(
        &mut self,
        class: Class,
        deadline: Instant,
        purpose: Purpose,
        targets: Targets,
    ) -> DialId {
        let id = self.create_id();
        let dial = Dial {
            id,
            class,
            purpose,
            targets,
            deadline,
            attempts: SmallVec::new(),
            next_attempt_time: Instant::ZERO,
            rejected: SmallVec::new(),
            timed_out: Vec::new(),
            error: ConnectionError::ConnectTimeout,
        };
        if !dial.follows_primary() {
            self.active.push(dial)
        } else {
            self.waiting[class.index()].push_back(dial)
        }
        id
    }

    /// Gives the active dial `id` another `deadline` and other `targets`, and keeps its attempts.
    pub(super) fn extend(&mut self, id: DialId, deadline: Instant, targets: Targets) {
        if let Some(dial) = self.active.iter_mut().find(|dial| dial.id == id) {
            (dial.deadline, dial.targets) = (deadline, targets);
        }
    }

    pub(super) fn cancel(&mut self, core: &mut Core, id: DialId) {
        self.waiting
            .iter_mut()
            .for_each(|queue| queue.retain(|dial| dial.id != id));
        self.active
            .extract_if(.., |dial| dial.id == id)
            .for_each(|dial| dial.close_attempts(core, None));
    }

    pub(super) fn cancel_auxiliary(&mut self, core: &mut Core) {
        self.active
            .extract_if(.., |dial| dial.purpose != Purpose::Application)
            .for_each(|dial| dial.close_attempts(core, None));
    }

    /// Removes the oldest dial of `class` that has no handshake. The caller supplies its connection.
    pub(super) fn take_waiting(&mut self, class: Class) -> Option<DialId> {
        self.waiting[class.index()].pop_front().map(|dial| dial.id)
    }

    /// Gives the handshakes of the `expired` dial to the next that would repeat them. The oldest dials start first, so
    /// a queue that is longer than the connect timeout would otherwise spend a slow link on handshakes that are aborted.
    fn pass_attempts_on(&mut self, core: &Core, expired: &mut Dial) {
        let is_working = |attempt: &Attempt| core.is_answering(attempt.gateway);
        if !expired.follows_primary() || !expired.attempts.iter().any(is_working) {
            return;
        }
        let queue = &mut self.waiting[expired.class.index()];
        let index = queue
            .iter()
            .position(|dial| dial.deadline > core.context.now);
        if let Some(mut successor) = index.and_then(|index| queue.remove(index)) {
            successor.attempts = std::mem::take(&mut expired.attempts);
            successor.next_attempt_time = expired.next_attempt_time;
            self.active.push(successor);
        }
    }

    /// An absent gateway has replied. The dial that has asked it gets the time for a handshake.
    pub(super) fn retry_periodic(&mut self, now: Instant) {
        let is_waiting = |dial: &&mut Dial| dial.purpose.is_periodic() && dial.attempts.is_empty();
        for dial in self.active.iter_mut().filter(is_waiting) {
            dial.next_attempt_time = now;
            dial.deadline = dial.deadline.max(now + QUEUE_TIMEOUT);
        }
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
            .any(|dial| dial.id == id && dial.get_progress_deadline(core) > core.context.now)
    }

    /// Whether an address that may belong to a silent gateway is answering a handshake on `interface`.
    pub(super) fn has_answered_address_check(&self, core: &Core, interface: InterfaceId) -> bool {
        self.active.iter().any(|dial| {
            dial.purpose == Purpose::AddressCheck(interface) && self.is_answered(core, dial.id)
        })
    }

    fn find_by_attempt(&self, handle: ConnectionHandle) -> Option<usize> {
        self.active
            .iter()
            .position(|dial| dial.attempts.iter().any(|attempt| attempt.handle == handle))
    }
}

impl Targets {
    fn contains(&self, directory: &Directory, gateway: PeerId) -> bool {
        match self {
            Self::All => true,
            Self::Except(nodes) => !nodes.contains(&directory.get_node(gateway)),
            Self::Only(gateways) => gateways.contains(&gateway),
        }
    }
}

impl Dial {
    fn may_try(&self, now: Instant, directory: &Directory, gateway: PeerId) -> bool {
        self.targets.contains(directory, gateway)
            && !(self.rejected.iter()).any(|(other, time)| *other == gateway && now < *time)
    }

    fn has_rejected(&self, gateway: PeerId) -> bool {
        self.rejected.iter().any(|(other, _)| *other == gateway)
    }

    /// Whether the dial is one of those that share the primary gateway, and wait for each other.
    fn follows_primary(&self) -> bool {
        self.purpose == Purpose::Application && matches!(self.targets, Targets::All)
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
                    &mut core.context,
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
            core.context.events.push_back(Event::ConnectFailed {
                dial: self.id,
                error: self.error,
            });
        }
    }

    /// Whether an attempt that may wait behind others has a healthy link.
    fn is_queued(&self, core: &Core) -> bool {
        let links = &core.context.links;
        self.class != Class::Realtime
            && self.attempts.iter().any(|attempt| {
                core.context.now < attempt.start_time + QUEUE_TIMEOUT
                    && !attempt.is_rebound(core)
                    && links
                        .find(attempt.gateway, attempt.route)
                        .and_then(|link| links.get(link))
                        .is_some_and(|link| link.health.state() == LinkHealth::Healthy)
            })
    }

    fn is_demoted(&self, now: Instant, gateway: PeerId) -> bool {
        (self.timed_out.iter())
            .any(|(other, time)| *other == gateway && now - *time < DEMOTION_PERIOD)
    }

    /// Until when an attempt that is being answered makes another one unnecessary.
    fn get_progress_deadline(&self, core: &Core) -> Instant {
        let handshakes = self
            .attempts
            .iter()
            .filter_map(|attempt| core.connections.get(attempt.handle)?.handshake());
        let deadlines = handshakes.filter_map(|handshake| {
            Some(handshake.last_progress()? + 3 * handshake.rtt().smoothed() + PROGRESS_MARGIN)
        });
        deadlines.max().unwrap_or(Instant::ZERO)
    }
}

impl Client {
    /// Returns when it is next needed.
    pub(super) fn advance_dials(&mut self, core: &mut Core) -> Instant {
        let now = core.context.now;
        let mut deadline = Instant::NEVER;
        for dial in self
            .dials
            .active
            .iter_mut()
            .filter(|dial| dial.purpose != Purpose::Application)
        {
            dial.deadline = dial.deadline.max(dial.get_progress_deadline(core));
        }
        let expired = self
            .dials
            .active
            .extract_if(.., |dial| dial.deadline <= now);
        for mut dial in Vec::from_iter(expired) {
            self.dials.pass_attempts_on(core, &mut dial);
            if !matches!(
                dial.purpose,
                Purpose::Notification | Purpose::AddressCheck(_)
            ) {
                let mut targets = self.order_gateways(now);
                targets.retain(|gateway| {
                    dial.may_try(now, &self.directory, *gateway)
                        && !core.has_established_member(*gateway)
                });
                let tried = dial.attempts.iter().map(|attempt| attempt.gateway);
                self.directory.mark_unanswered(tried);
                self.directory.restart_round(&targets);
            }
            // The component that owns the dial has already run in this round.
            deadline = now;
            dial.fail(core);
        }
        // Dials whose handshakes have all failed compete for the limit again.
        let is_idle = |dial: &mut Dial| dial.follows_primary() && dial.attempts.is_empty();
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
            if self.dials.waiting[class.index()].is_empty() {
                continue;
            }
            let limit = self.get_dial_limit(core, class);
            let mut count = self
                .dials
                .active
                .iter()
                .filter(|dial| dial.follows_primary() && self.has_precedence(dial.class, class))
                .count();
            while count < limit && !self.dials.waiting[class.index()].is_empty() {
                let waiting_count = self.dials.waiting.iter().map(VecDeque::len).sum();
                let start_time = self.dials.pacer.compute_start_time(core, waiting_count);
                if start_time > now {
                    deadline = deadline.min(start_time);
                    break;
                }
                self.dials.pacer.record_start(core);
                (self.dials.active).extend(self.dials.waiting[class.index()].pop_front());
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

    /// Whether dials of `class` wait for those of `other`, which must be able to test all of their links.
    fn has_precedence(&self, other: Class, class: Class) -> bool {
        let mut permitted = self
            .list_active_interfaces()
            .map(|(_, policy)| policy.classes);
        other <= class
            && permitted.all(|classes| classes.contains(other) || !classes.contains(class))
    }

    pub(super) fn list_active_interfaces(
        &self,
    ) -> impl Iterator<Item = (InterfaceId, InterfaceConfig)> {
        let interfaces = self.list_interfaces().zip(&self.interfaces);
        interfaces.filter_map(|(entry, interface)| interface.families.and(Some(entry)))
    }

    fn get_dial_limit(&self, core: &Core, class: Class) -> usize {
        let links = &core.context.links;
        let Some(gateway) = self.order_gateways(core.context.now).first().copied() else {
            return 1;
        };
        let healthy = links
            .list_peer_links(gateway)
            .filter(|link| link.is_working() && link.policy().classes.contains(class));
        let best = healthy.min_by_key(|link| (link.policy().backup, link.rtt.min()));
        best.filter(|link| !link.overload.is_severe(core.context.now))
            .map_or(1, |link| {
                self.dials
                    .window
                    .compute_limit(link, self.dials.waiting[class.index()].len())
            })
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
        self.connect_avoiding(now, class, &[])
    }

    /// Client: like [`connect`](Self::connect), but never to the nodes `avoided`. The dial fails at
    /// once if there is no other. It has no effect on where other connections go, and the connection
    /// is not asked to return to a better-ranked gateway.
    ///
    /// # Panics
    ///
    /// If the endpoint is a server.
    pub fn connect_avoiding(
        &mut self,
        now: Instant,
        class: Class,
        avoided: &[GatewayId],
    ) -> DialId {
        self.core.context.advance_time(now);
        let Role::Client(client) = &mut self.role else {
            panic!("connect was called on a server endpoint")
        };
        client.request_advance();
        let (now, directory) = (self.core.context.now, &client.directory);
        let targets = match avoided {
            [] => Targets::All,
            _ => Targets::Except(avoided.to_vec()),
        };
        let is_possible = avoided.is_empty()
            || (client.order_gateways(now).into_iter()).any(|id| targets.contains(directory, id));
        let deadline = now + client.config.connect_timeout * is_possible.into();
        client
            .dials
            .add(class, deadline, Purpose::Application, targets)
    }

    /// Client: the earliest time, in seconds since 1970, of the gateways that have completed a handshake
    /// since the previous call. It is within the validity of all their certificates.
    pub fn take_confirmed_time(&mut self) -> Option<u64> {
        match &mut self.role {
            Role::Client(client) => client.dials.confirmed_time.take(),
            Role::Server(_) => None,
        }
    }

    /// Client: whether the latest handshake with some gateway, under the present TLS configuration, has ended in an
    /// alert from either side.
    pub fn has_refused_handshake(&self) -> bool {
        matches!(&self.role, Role::Client(client) if !client.dials.refusals.is_empty())
    }

    /// Client: whether a handshake has authenticated a gateway at `address`.
    pub fn is_address_verified(&self, address: SocketAddr) -> bool {
        matches!(&self.role, Role::Client(client) if client.directory.is_verified(address))
    }

    /// Client: a listed address behind which a load balancer has recently ignored connection IDs.
    pub fn find_shared_address(&self) -> Option<SharedAddress> {
        match &self.role {
            Role::Client(client) => client.directory.find_shared_address(self.core.context.now),
            Role::Server(_) => None,
        }
    }

    /// Client: cancels a dial. Its result may already be queued as an event.
    pub fn cancel_connect(&mut self, now: Instant, dial: DialId) {
        self.core.context.advance_time(now);
        if let Role::Client(client) = &mut self.role {
            client.dials.cancel(&mut self.core, dial);
            client.standby.cancel_request(dial);
            client.request_advance();
        }
    }
}
