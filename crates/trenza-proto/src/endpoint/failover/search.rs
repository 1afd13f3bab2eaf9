//! Looking for any gateway while none answers.
//!
//! The cause is nearly always a loss of coverage, and a modem without coverage may queue the Initial
//! packets in front of the data. The search therefore sends few, in rounds. While a gateway still answers
//! on a backup or restricted link, the search dials only gateways that have answered an echo request.

use std::time::Duration;

use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::endpoint::dial::{Purpose, Targets};
use crate::link::PeerId;
use crate::{Class, DialId, Instant, InterfaceId};

/// How long the standby connection has to answer before the first round.
const STANDBY_TIMEOUT: Duration = Duration::from_millis(400);
const ROUND_DURATION: Duration = Duration::from_secs(3);
const ROUND_DELAY: Duration = Duration::from_secs(4);
/// A failed link that drains its queue ends a search with each packet, and each next one would dial.
const RESTART_DELAY: Duration = Duration::from_millis(200);
/// A gateway that has lost its secret cannot send stateless resets, and only a new connection to it
/// reveals that. Shorter outages cost the connected gateways no handshakes.
const CONNECTED_GATEWAY_DELAY: Duration = Duration::from_secs(2);
/// Between the rounds of a search beside a gateway that answers, whose candidates may refuse each dial.
const ECHO_ROUND_DELAY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(in crate::endpoint) struct Search {
    /// `None` while a gateway answers.
    start_time: Option<Instant>,
    dial: Option<DialId>,
    next_round_time: Instant,
    /// The interfaces that reach no connected gateway, although a class needs them.
    echo_interfaces: Vec<InterfaceId>,
    next_echo_round_time: Instant,
}

impl Search {
    pub(super) fn is_needed(&self) -> bool {
        self.start_time.is_some() || !self.echo_interfaces.is_empty()
    }

    /// Whether no gateway answers.
    pub(super) fn has_started(&self) -> bool {
        self.start_time.is_some()
    }

    pub(super) fn includes_interface(&self, interface: InterfaceId) -> bool {
        self.start_time.is_some() || self.is_echo_interface(interface)
    }

    pub(super) fn is_echo_interface(&self, interface: InterfaceId) -> bool {
        self.echo_interfaces.contains(&interface)
    }

    /// Whether the gateways that have connections are dialled too.
    pub(in crate::endpoint) fn includes_connected_gateways(&self, now: Instant) -> bool {
        self.start_time
            .is_some_and(|start| now - start >= CONNECTED_GATEWAY_DELAY)
    }
}

impl Client {
    /// Starts a round because `gateway` has answered on `interface`, if the search is between two rounds.
    /// While another gateway answers, the round dials no other.
    pub(super) fn resume_search(&mut self, now: Instant, gateway: PeerId, interface: InterfaceId) {
        let search = &mut self.search;
        let is_due = search.start_time.is_some() || search.next_echo_round_time <= now;
        if is_due && search.includes_interface(interface) && search.dial.is_none() {
            search.next_echo_round_time = now + ECHO_ROUND_DELAY;
            let targets = match search.start_time {
                Some(_) => Targets::All,
                None => Targets::Only([gateway].into_iter().collect()),
            };
            self.start_search_round(now, targets);
        }
    }

    fn start_search_round(&mut self, now: Instant, targets: Targets) {
        let dial = (self.dials).add(
            Class::Realtime,
            now + ROUND_DURATION,
            Purpose::Search,
            targets,
        );
        self.search.dial = Some(dial);
    }

    /// `is_needed` is whether no gateway answers. Returns when it is next needed.
    pub(super) fn advance_search(
        &mut self,
        core: &mut Core,
        is_needed: bool,
        echo_interfaces: Vec<InterfaceId>,
    ) -> Instant {
        let (now, search) = (core.context.now, &mut self.search);
        search.echo_interfaces = echo_interfaces;
        search.dial.take_if(|dial| !self.dials.is_active(*dial));
        if !is_needed {
            let is_echo_round = search.start_time.is_none() && search.is_needed();
            if let Some(dial) = search.dial.filter(|_| !is_echo_round) {
                // The answer may have been a handshake with the gateway's replacement.
                if search.includes_connected_gateways(now) && self.dials.is_answered(core, dial) {
                    return now + RESTART_DELAY;
                }
                self.dials.cancel(core, dial);
            }
            if search.start_time.take().is_some() {
                search.next_round_time = now + RESTART_DELAY;
            }
            return Instant::NEVER;
        }
        if search.start_time.is_none() && self.standby.gateway().is_some() {
            search.next_round_time = now + STANDBY_TIMEOUT;
        }
        search.start_time.get_or_insert(now);
        if search.dial.is_none() && search.next_round_time <= now {
            self.start_search_round(now, Targets::All);
        }
        if self.search.dial.is_some() {
            self.search.next_round_time = now + ROUND_DELAY;
        }
        self.search.next_round_time
    }
}
