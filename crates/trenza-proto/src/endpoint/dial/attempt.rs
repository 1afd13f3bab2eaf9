//! The start and the end of one of a dial's handshakes.

use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;

use super::{Attempt, Dial, PROGRESS_MARGIN, Purpose, STAGE_DELAY};
use crate::connection::Connection;
use crate::connection_id::LocalId;
use crate::endpoint::Core;
use crate::endpoint::client::Client;
use crate::endpoint::handshake_queue::{LAST_RESORT_SUFFIX, get_initial_id_length};
use crate::handshake::{Handshake, HandshakeIds};
use crate::link::PeerId;
use crate::tls::TlsSession;
use crate::wire::ConnectionId;
use crate::{
    Class, ConnectionError, ConnectionHandle, ErrorCode, Event, FourTuple, Instant, PathId,
    PeerIdentity, Side,
};

/// A modem without coverage may queue a search's Initial packets in front of the data. With these
/// probe timeouts, a dial of 3 s sends three, two or one.
const FIRST_DIAL_TIMEOUT: Duration = Duration::from_millis(450);
const LATER_DIAL_TIMEOUT: Duration = Duration::from_millis(1050);
const LATER_GATEWAY_TIMEOUT: Duration = Duration::from_secs(3);
/// A refusal may end within an application's dial, as when a draining gateway restarts.
const REFUSAL_RETRY_DELAY: Duration = Duration::from_secs(1);

/// `None` until `gateway` has reported the public address of the link on `route`.
pub(super) fn find_address_epoch(core: &Core, gateway: PeerId, route: FourTuple) -> Option<u8> {
    let links = &core.context.links;
    let link = links.get(links.find(gateway, route)?)?;
    Some(link.observed_address.epoch()).filter(|epoch| *epoch != 0)
}

impl Attempt {
    /// Whether a NAT has changed the link's address since the start. An answered handshake cannot follow
    /// that change (RFC 9000 section 9), so its route needs another attempt.
    pub(super) fn is_rebound(&self, core: &Core) -> bool {
        let epochs = (self.address_epoch).zip(find_address_epoch(core, self.gateway, self.route));
        epochs.is_some_and(|(first, current)| first != current)
            && self.find_last_progress(core).is_some()
    }

    /// When the gateway last answered the handshake.
    pub(super) fn find_last_progress(&self, core: &Core) -> Option<Instant> {
        core.connections
            .get(self.handle)?
            .handshake()?
            .last_progress()
    }

    /// Whether the link has worked since `start_time`, and its gateway has reported no overload.
    fn had_working_link(&self, core: &Core) -> bool {
        let links = &core.context.links;
        let link = (links.find(self.gateway, self.route)).and_then(|link| links.get(link));
        link.is_some_and(|link| {
            link.is_working()
                && link.working_since() <= self.start_time
                && link.health.latest_round_trip() > self.start_time
                && !link.overload.has_report_beyond(self.start_time)
                && !link.overload.was_recently_severe(core.context.now)
        })
    }
}

impl Client {
    pub(super) fn start_attempt(
        &mut self,
        core: &mut Core,
        position: usize,
        gateway: PeerId,
        route: FourTuple,
        echo_rtt: Option<Duration>,
    ) -> Result<ConnectionHandle, ConnectionError> {
        let Dial { class, purpose, .. } = self.dials.active[position];
        let has_answering_primary = self.find_answering_primary(core).is_some();
        let context = &mut core.context;
        self.dials
            .refusals
            .check_address(context.now, route.remote)?;
        let handle = core.connections.create_handle(context).ok_or(
            ErrorCode::INTERNAL_ERROR.with_reason("the endpoint has too many connections"),
        )?;
        let mut random: Vec<u8> = (0..get_initial_id_length(class))
            .map(|_| context.rng.random())
            .collect();
        if (class, purpose) == (Class::Realtime, Purpose::Application)
            && self.dials.refusals.is_last_resort(route.remote)
            && let Some(suffix) = random.last_chunk_mut()
        {
            *suffix = LAST_RESORT_SUFFIX;
        }
        let remote = ConnectionId::new(&random).unwrap_or(ConnectionId::EMPTY);
        let local = context.codec.encode(LocalId {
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
            &Connection::build_parameters(context, &ids),
        )?;
        let known_rtt = context
            .links
            .find(gateway, route)
            .and_then(|link| Some(&context.links.get(link)?.rtt))
            .filter(|rtt| rtt.has_sample());
        let mut handshake = Handshake::new(
            context.now,
            Side::Client,
            route,
            ids,
            echo_rtt.or(known_rtt.map(|rtt| rtt.smoothed())),
        );
        handshake.set_min_initial_timeout(match (purpose, known_rtt) {
            _ if echo_rtt.is_some() => Duration::ZERO,
            (Purpose::Search, _) => self.select_search_timeout(context.now, position, gateway),
            // The verdict on a silent gateway follows if this check fails.
            (Purpose::AddressCheck(_), _) if !has_answering_primary => FIRST_DIAL_TIMEOUT,
            // These dials are repeated for as long as their gateway is down.
            (
                Purpose::Standby
                | Purpose::Placement
                | Purpose::Notification
                | Purpose::AddressCheck(_),
                _,
            ) => LATER_DIAL_TIMEOUT,
            // The Initial packet may wait in the gateway's queue.
            (_, Some(rtt)) if class != Class::Realtime => rtt.smoothed() + PROGRESS_MARGIN,
            _ => Duration::ZERO,
        });
        let tokens = &mut self.gateways[gateway].tokens;
        if let Some((_, token)) = tokens
            .iter()
            .position(|(interface, _)| *interface == route.interface)
            .and_then(|position| tokens.remove(position))
        {
            handshake.set_token(token);
        }
        let mut connection = Box::new(Connection::new(context, handle, session, handshake, class));
        connection.registration.gateway = Some(self.directory.get_node(gateway));
        connection.advance_tls(context)?;
        core.connections.insert(connection);
        core.connections.join_peer(context, handle, gateway);
        if context.links.peers.get_members(gateway).len() == 1 {
            self.synchronize_links(core, gateway, None);
        }
        Ok(handle)
    }

    fn select_search_timeout(&self, now: Instant, position: usize, gateway: PeerId) -> Duration {
        let first = self.dials.active[position].attempts.first();
        if first.is_some_and(|attempt| attempt.gateway != gateway) {
            LATER_GATEWAY_TIMEOUT
        } else if self.search.includes_connected_gateways(now) || self.standby.gateway().is_some() {
            LATER_DIAL_TIMEOUT
        } else {
            FIRST_DIAL_TIMEOUT
        }
    }

    /// Whether the attempt `handle` may win before its handshake is confirmed, which saves a round trip. It can
    /// then neither leave its link nor outlast an outage, so it must become the standby of streams without a route.
    fn may_skip_confirmation(
        &self,
        core: &Core,
        handle: ConnectionHandle,
        gateway: PeerId,
    ) -> bool {
        let dial = (self.dials.find_by_attempt(handle)).map(|index| &self.dials.active[index]);
        let is_awaited = match dial.map(|dial| dial.purpose) {
            Some(Purpose::Search) => self.search.has_started(),
            Some(Purpose::Standby) => self.find_standby_silence(core).is_some(),
            _ => false,
        };
        is_awaited && self.standby.is_required() && !self.directory.is_primary_node(gateway)
    }

    /// The first attempt whose handshake is confirmed wins, since only then can it leave its link.
    pub(in crate::endpoint) fn complete_dial(
        &mut self,
        core: &mut Core,
        handle: ConnectionHandle,
        gateway: PeerId,
    ) {
        if !(core.connections.get(handle)).is_some_and(Connection::is_confirmed)
            && !self.may_skip_confirmation(core, handle, gateway)
        {
            return;
        }
        let chain = core
            .connections
            .get(handle)
            .and_then(Connection::get_authenticated_chain);
        let parameters = (core.connections.get(handle))
            .and_then(Connection::find_peer_parameters)
            .unwrap_or_default();
        let position = self.dials.find_by_attempt(handle);
        let peer = core.context.links.peers.get_mut(gateway);
        let (Some(position), Some(chain), Some(peer)) = (position, chain, peer) else {
            return;
        };
        peer.site = parameters.site.clone();
        (self.directory).record_parameters(core.context.now, gateway, &parameters);
        let known = &mut peer.identity;
        known.take_if(|identity| identity.certificates != chain);
        let identity = known
            .get_or_insert_with(|| Arc::new(PeerIdentity::new(chain.to_vec())))
            .clone();
        let dial = self.dials.active.remove(position);
        dial.close_attempts(core, Some(handle));
        for link in core.context.links.list_peer_link_ids(gateway) {
            if let Some(link) = core.context.links.get_mut(link) {
                link.overload.on_connection_admitted();
            }
        }
        let Some(&winner) = dial
            .attempts
            .iter()
            .find(|attempt| attempt.handle == handle)
        else {
            return;
        };
        let (now, links) = (core.context.now, &core.context.links);
        self.directory.record_handshake(now, winner.route);
        self.dials.absences.record_handshake(gateway);
        self.dials.refusals.record_success(winner.route.remote);
        let time = core
            .connections
            .get(handle)
            .and_then(Connection::find_confirmed_time);
        self.dials.confirmed_time = time.into_iter().chain(self.dials.confirmed_time).min();
        if let Some(link) = links
            .find(gateway, winner.route)
            .and_then(|link| links.get(link))
            .filter(|_| dial.follows_primary())
        {
            self.dials
                .window
                .on_completed(now - winner.start_time, link);
        }
        if dial.follows_primary() {
            self.update_primary(core, &dial, winner);
        }
        match dial.purpose {
            Purpose::Standby | Purpose::Search => {
                let origin = (dial.id, dial.purpose);
                self.install_route(core, origin, winner.start_time, handle, gateway)
            }
            Purpose::Placement => self.place_connection(core, handle, gateway),
            Purpose::Notification | Purpose::AddressCheck(_) => {
                self.temporary.add_notification(now, handle)
            }
            Purpose::Application => {}
        }
        let Some(connection) = core.connections.modify(handle) else {
            return;
        };
        match dial.purpose {
            Purpose::Standby | Purpose::Placement | Purpose::Search => {}
            Purpose::Notification | Purpose::AddressCheck(_) => connection.keep_single_path(),
            Purpose::Application => {
                connection.registration.is_held = true;
                connection.registration.avoids_gateways = !dial.follows_primary();
                core.context.events.push_back(Event::Connected {
                    dial: dial.id,
                    connection: handle,
                });
            }
        }
        if !connection.is_confirmed() {
            connection.repeat_last_flight();
        }
        connection.establish(&mut core.context, identity);
        if connection.has_exchanged_instances() {
            self.complete_notification(core, gateway);
        }
        self.request_move(core, handle);
        match (dial.purpose, self.directory.primary()) {
            (Purpose::AddressCheck(_) | Purpose::Search, Some(primary)) => {
                self.synchronize_links(core, primary, None)
            }
            _ => self.assign_probe_roles(core, gateway),
        }
    }

    /// Makes the gateway of `winner` the primary, unless the present one can still take connections.
    fn update_primary(&mut self, core: &mut Core, dial: &Dial, winner: Attempt) {
        let now = core.context.now;
        // The next dials need not wait for the gateways that did not answer this one.
        let tried = dial.attempts.iter().map(|attempt| attempt.gateway);
        let silent = (tried.take_while(|gateway| *gateway != winner.gateway))
            .filter(|gateway| !core.is_answering(*gateway));
        for gateway in silent.chain(dial.timed_out.iter().map(|(gateway, _)| *gateway)) {
            if !self.directory.is_same_node(gateway, winner.gateway) {
                self.directory.avoid_node(now, gateway);
            }
        }
        let is_usable = self.find_answering_primary(core).is_some_and(|primary| {
            primary == winner.gateway
                || !(self.directory.is_avoided(now, primary) || dial.has_rejected(primary))
        });
        if !is_usable && !self.directory.has_primary_changed_after(winner.start_time) {
            self.change_primary(core, winner.gateway);
        }
    }

    pub(in crate::endpoint) fn on_attempt_closed(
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
        let attempt = dial
            .attempts
            .iter()
            .find(|attempt| attempt.handle == handle);
        if let Some((attempt, error)) = attempt.zip(
            core.connections
                .get(handle)
                .and_then(Connection::close_reason),
        ) {
            self.dials
                .refusals
                .record_failure(core.context.now, attempt.route.remote, error);
            if *error == ConnectionError::ConnectTimeout
                && attempt.had_working_link(core)
                && !(self.directory).has_handshake_since(attempt.route, attempt.start_time)
            {
                dial.timed_out.push((gateway, core.context.now));
            }
        }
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
                dial.next_attempt_time = core.context.now + STAGE_DELAY
            }
            Some(error) => self.reject_gateway(core, position, gateway, error),
        }
    }

    pub(super) fn reject_gateway(
        &mut self,
        core: &Core,
        position: usize,
        gateway: PeerId,
        error: ConnectionError,
    ) {
        let gateways = self.order_gateways(core.context.now);
        let dial = &mut self.dials.active[position];
        let retry_time = match dial.purpose {
            Purpose::Application => core.context.now + REFUSAL_RETRY_DELAY,
            _ => Instant::NEVER,
        };
        dial.rejected.retain(|(other, _)| *other != gateway);
        dial.rejected.push((gateway, retry_time));
        dial.error = error;
        dial.next_attempt_time = Instant::ZERO;
        if !gateways.iter().any(|gateway| {
            dial.targets.contains(&self.directory, *gateway) && !dial.has_rejected(*gateway)
        }) {
            dial.deadline = core.context.now;
        }
    }
}
