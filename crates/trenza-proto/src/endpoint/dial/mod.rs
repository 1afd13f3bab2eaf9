//! Connecting: racing handshakes over links and gateways.
//!
//! The first dial tries all regular links at once, then backup links, then the next gateway. The
//! others wait for it, and then use the link that won, a few at a time and in order of class.

mod attempt;
mod routes;
mod window;

use std::collections::VecDeque;
use std::time::Duration;

use smallvec::SmallVec;

use self::window::DialWindow;
use super::client::Client;
use super::{Core, Endpoint, Role};
use crate::link::{LinkHealth, PeerId};
use crate::{Class, ConnectionError, ConnectionHandle, DialId, ErrorCode, Event, Instant, Route};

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
    StartNotice(PeerId),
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

    /// Removes the oldest dial of `class` that has no handshake. The caller supplies its connection.
    pub(super) fn take_waiting(&mut self, class: Class) -> Option<DialId> {
        self.waiting[class.index()].pop_front().map(|dial| dial.id)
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
        let is_excluded = matches!(self.purpose, Purpose::StartNotice(target) if target != gateway);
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
                .filter(|_| !matches!(dial.purpose, Purpose::StartNotice(_)))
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
        let healthy = links
            .list_peer_links(gateway)
            .filter(|link| link.is_working() && link.policy.classes.contains(class));
        let best = healthy.min_by_key(|link| (link.policy.backup, link.rtt.min()));
        best.filter(|link| !link.overload.is_severe(core.shared.now))
            .map_or(1, |link| {
                self.dials
                    .window
                    .compute_limit(link, self.dials.waiting[class.index()].len())
            })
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
