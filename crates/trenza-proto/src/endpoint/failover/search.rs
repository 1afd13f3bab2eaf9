//! Looking for any gateway while none answers.
//!
//! The cause is nearly always a loss of coverage, and a modem without coverage may queue the Initial
//! packets in front of the data. The search therefore dials the gateways that answer an echo request, and
//! the others only in rare rounds.

use std::time::Duration;

use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::endpoint::dial::{Purpose, Targets};
use crate::link::PeerId;
use crate::{Class, DialId, FourTuple, Instant, InterfaceId};

const ROUND_DURATION: Duration = Duration::from_secs(3);
const ROUND_DELAY: Duration = Duration::from_secs(4);
/// A failed link that drains its queue ends a search with each packet, and each next one would dial.
const RESTART_DELAY: Duration = Duration::from_millis(200);
/// A gateway that has lost its secret cannot send stateless resets, and only a new connection to it
/// reveals that. Shorter outages cost the connected gateways no handshakes.
pub(super) const CONNECTED_GATEWAY_DELAY: Duration = Duration::from_secs(2);
/// Between the rounds of a search beside a gateway that answers, whose candidates may refuse each dial.
const ECHO_ROUND_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::endpoint) struct Search {
    /// `None` while a gateway answers.
    start_time: Option<Instant>,
    /// Since when no connected gateway has answered. It precedes `start_time`, which waits for every link.
    silence_start: Option<Instant>,
    dial: Option<DialId>,
    /// Whether `dial` tries only the gateway of [`Client::start_speculative_dial`].
    is_speculative: bool,
    next_round_time: Instant,
    /// The interfaces that reach no connected gateway, although a class needs them.
    echo_interfaces: Vec<InterfaceId>,
    next_echo_round_time: Instant,
}

impl Search {
    pub(in crate::endpoint) fn is_needed(&self) -> bool {
        self.has_started() || self.has_echo_interfaces()
    }

    pub(super) fn has_echo_interfaces(&self) -> bool {
        !self.echo_interfaces.is_empty()
    }

    pub(in crate::endpoint) fn get_silence_start(&self) -> Option<Instant> {
        self.silence_start
    }

    /// Whether no gateway answers.
    pub(in crate::endpoint) fn has_started(&self) -> bool {
        self.silence_start.is_some()
    }

    fn has_round(&self) -> bool {
        self.dial.is_some() && !self.is_speculative
    }

    fn includes_interface(&self, interface: InterfaceId) -> bool {
        self.has_started() || self.is_echo_interface(interface)
    }

    pub(super) fn is_echo_interface(&self, interface: InterfaceId) -> bool {
        self.echo_interfaces.contains(&interface)
    }

    /// Whether the gateways that have connections are dialled too.
    pub(in crate::endpoint) fn includes_connected_gateways(&self, now: Instant) -> bool {
        (self.start_time).is_some_and(|start| now - start >= CONNECTED_GATEWAY_DELAY)
    }
}

impl Client {
    /// Starts a round because `gateway` has answered on `interface`, if the search is between two rounds.
    /// While another gateway answers, the round dials no other.
    pub(super) fn resume_search(&mut self, now: Instant, gateway: PeerId, interface: InterfaceId) {
        let search = &mut self.search;
        let is_due = search.has_started() || search.next_echo_round_time <= now;
        if is_due && search.includes_interface(interface) && !search.has_round() {
            search.next_echo_round_time = now + ECHO_ROUND_DELAY;
            let targets = match search.has_started() {
                true => Targets::All,
                false => Targets::Only([gateway].into_iter().collect()),
            };
            self.start_search_round(now, targets);
        }
    }

    fn start_search_round(&mut self, now: Instant, targets: Targets) {
        let deadline = now + ROUND_DURATION;
        match self.search.dial {
            Some(dial) => self.dials.extend(dial, deadline, targets),
            None => {
                let dial = (self.dials).add(Class::Realtime, deadline, Purpose::Search, targets);
                self.search.dial = Some(dial);
            }
        }
        self.search.is_speculative = false;
    }

    /// Dials `gateway` on `route` without an echo reply. The next round takes that dial over.
    pub(super) fn start_speculative_dial(
        &mut self,
        core: &mut Core,
        gateway: PeerId,
        route: FourTuple,
    ) {
        if self.search.dial.is_none() {
            self.search.dial = Some(self.dial_route(core, gateway, route, None));
            self.search.is_speculative = true;
        }
    }

    /// An answered handshake continues, since the gateway has done its work, and the result may become the reserve.
    /// So does any other unless a connected gateway works: the search also ends when their connections are reset.
    fn end_search_dial(&mut self, core: &mut Core) {
        let is_working =
            |gateway| self.is_primary_or_standby(core, gateway) && core.is_answering(gateway);
        let has_route = self.search.dial.is_some() && self.directory.list_ids().any(is_working);
        match self.search.dial.take() {
            Some(dial) if self.dials.is_answered(core, dial) => self.adopt_reserve_dial(dial),
            Some(dial) if has_route => self.dials.cancel(core, dial),
            _ => {}
        }
    }

    /// `is_needed` is whether no link to a gateway works. Returns when it is next needed.
    pub(super) fn advance_search(
        &mut self,
        core: &mut Core,
        is_needed: bool,
        echo_interfaces: Vec<InterfaceId>,
    ) -> Instant {
        let (now, had_started) = (core.context.now, self.search.has_started());
        self.search.echo_interfaces = echo_interfaces;
        (self.search.dial).take_if(|dial| !self.dials.is_active(*dial));
        let start_time = is_needed.then(|| self.search.start_time.unwrap_or(now));
        let previous_start_time = std::mem::replace(&mut self.search.start_time, start_time);
        self.search.silence_start = self.find_silence_start(core).or(start_time);
        if had_started && !self.search.has_started() || !self.search.is_needed() {
            self.end_search_dial(core);
        }
        let search = &mut self.search;
        if !is_needed {
            if previous_start_time.is_some() {
                search.next_round_time = now + RESTART_DELAY;
            }
            return Instant::NEVER;
        }
        if previous_start_time.is_none() && self.standby.is_required() {
            search.next_round_time = now + CONNECTED_GATEWAY_DELAY;
        }
        if !search.has_round() && search.next_round_time <= now {
            self.start_search_round(now, Targets::All);
        }
        if self.search.has_round() {
            self.search.next_round_time = now + ROUND_DELAY;
        }
        self.search.next_round_time
    }
}
