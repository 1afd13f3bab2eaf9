//! Following a peer to a new address without letting a forged one divert anything (RFC 9000 section 9.3).
//!
//! The source of the newest non-probing packet becomes the target. Data keeps going to the last
//! validated address, or to other paths, until the target has answered a challenge.

use std::time::Duration;

use super::PathValidator;
use crate::context::EndpointContext;
use crate::link::{LinkHealth, LinkId};
use crate::overload::InputQueue;
use crate::path::{AMPLIFICATION_FACTOR, Candidate, PathState, Validation, ValidationResult};
use crate::{FourTuple, Side};

/// RFC 9000 section 8.2.4: three times the initial PTO.
pub(crate) const VALIDATION_TIMEOUT: Duration = Duration::from_secs(3);
/// An address that keeps sending gets this much longer to respond, since its RTT may be several seconds.
const ACTIVE_VALIDATION_EXTENSION: Duration = Duration::from_secs(6);
const MAX_ACTIVE_SILENCE: Duration = Duration::from_secs(1);
/// How often a candidate checks whether another connection has validated its address.
pub(crate) const UPDATE_INTERVAL: Duration = Duration::from_millis(200);

/// Whether the link is healthy, and the latest challenge of its address is not overdue.
fn is_answering(context: &EndpointContext, link_id: LinkId) -> bool {
    let Some(link) = context.links.get(link_id) else {
        return false;
    };
    link.health.state() == LinkHealth::Healthy
        && link.challenges.last_recheck().is_some_and(|time| {
            link.health.has_delivered_since(time) || context.now - time < link.probe_timeout()
        })
}

/// Where an authenticated packet came from.
#[derive(Clone, Copy)]
pub(crate) struct PacketSource {
    pub(crate) route: FourTuple,
    /// Sequence number of its destination connection ID.
    pub(crate) local_sequence: u32,
    pub(crate) is_duplicate: bool,
}

/// The address that a PATH_RESPONSE frame has validated.
#[derive(Debug, Eq, PartialEq)]
pub(crate) enum ValidatedAddress {
    Own,
    Candidate,
}

impl PathValidator<'_> {
    /// Server: accounts for a packet from an address that is not the path's own.
    pub(crate) fn record_candidate_packet(
        &mut self,
        context: &mut EndpointContext,
        source: PacketSource,
        length: usize,
    ) {
        let now = context.now;
        let probe_timeout = self.path.get_probe_timeout(&context.links);
        // A new IP address has no RTT estimate yet.
        let path = &*self.path;
        let link = path
            .link_id()
            .filter(|_| path.route.remote.ip() == source.route.remote.ip());
        let challenge_timeout = self.owner.get_standard_timeout(context, link);
        let path = &mut *self.path;
        if path.find_candidate_mut(source.route).is_none() && path.can_add_candidate() {
            if let Some(evicted) = path.select_eviction(source.is_duplicate) {
                self.remove_candidate(context, evicted);
            }
            let needs_own_id = self
                .path
                .needs_other_id(source.route, source.local_sequence);
            let candidate = Candidate {
                local_sequence: Some(source.local_sequence),
                ..Candidate::new(now, source.route, needs_own_id)
            };
            self.add_candidate(candidate);
        }
        let checks = self.path.get_checks_mut();
        checks.next_update_time = checks.next_update_time.min(now + UPDATE_INTERVAL);
        if !source.is_duplicate {
            for candidate in &mut checks.candidates {
                candidate.has_newest_packet = candidate.route == source.route;
            }
        }
        let Some(candidate) = self.path.find_candidate_mut(source.route) else {
            return;
        };
        candidate.amplification_budget += AMPLIFICATION_FACTOR * length as u64;
        candidate.packet_count = candidate.packet_count.saturating_add(1);
        candidate.last_received = now;
        candidate.has_unacknowledged_packet = true;
        candidate.local_sequence = Some(source.local_sequence);
        if candidate.result.is_none() {
            let timeout = VALIDATION_TIMEOUT.max(3 * probe_timeout);
            // A second challenge saves a timeout if one is lost. Our client's probes also cause one.
            let is_urgent = !self.owner.has_fleet_extension
                || !(self.owner.has_spare_route
                    || context.overload.is_queue_delayed(InputQueue::Feed));
            let validation = candidate.validation.get_or_insert_with(|| {
                Validation::new(1 + u8::from(is_urgent), challenge_timeout, timeout)
            });
            // Responses to earlier challenges are still in the worker's queue.
            let spacing =
                super::get_challenge_spacing(probe_timeout) + context.overload.get_queue_delay();
            validation.on_packet_received(now, spacing);
        }
    }

    /// Updates the targets from a new packet's source. Returns whether that has become a target.
    pub(crate) fn select_target(
        &mut self,
        context: &mut EndpointContext,
        source: PacketSource,
        is_newest: bool,
    ) -> bool {
        let now = context.now;
        let spacing = self.path.get_probe_timeout(&context.links);
        let path = &mut *self.path;
        let (is_own_address, is_opening) =
            (path.is_at(source.route), path.state == PathState::Opening);
        let checks = path.get_checks_mut();
        if let Some(validation) = checks
            .validation
            .as_mut()
            .filter(|_| is_own_address && is_opening)
        {
            validation.on_packet_received(now, super::get_challenge_spacing(spacing));
        }
        if context.side == Side::Client {
            return false;
        }
        let (is_newest, mut is_new_target) = (is_newest || is_opening, false);
        if is_newest {
            checks.is_own_address_alive = is_own_address;
            for candidate in &mut checks.candidates {
                let is_source = candidate.route == source.route;
                is_new_target |= is_source && !candidate.is_target;
                // Until a packet comes from the path's own address, an earlier target may be the genuine
                // one.
                candidate.is_target = is_source || (candidate.is_target && !is_own_address);
            }
        }
        self.reassign_last_id(context, source.route, is_newest);
        is_new_target
    }

    /// Handles a PATH_RESPONSE frame. Returns `None` if `data` answers no challenge of this path.
    pub(crate) fn handle_response(
        &mut self,
        context: &mut EndpointContext,
        data: u64,
    ) -> Option<ValidatedAddress> {
        let link = self.path.link_id();
        let checks = self.path.checks.as_mut()?;
        if let Some(challenge) = checks
            .validation
            .as_ref()
            .and_then(|validation| validation.find_challenge(data))
        {
            checks.validation = None;
            if let Some(link) = link {
                context
                    .links
                    .mark_validated(context.now, link, Some(context.now - challenge.time));
            }
            if let Some(link) = self.path.get_link_mut(&mut context.links) {
                match challenge.is_padded {
                    true => link.set_mtu_validated(true),
                    false => link.mtu.mark_undersized(context.now),
                }
            }
            return Some(ValidatedAddress::Own);
        }
        for candidate in &mut checks.candidates {
            if let Some(challenge) = candidate
                .validation
                .as_ref()
                .and_then(|validation| validation.find_challenge(data))
            {
                let validation = candidate.validation.take()?;
                candidate.result = Some(ValidationResult {
                    delay: validation.get_age(challenge.time)?,
                    rtt: context.now - challenge.time,
                    is_padded: challenge.is_padded,
                });
                // The rest of the packet may have a challenge for one of the candidates.
                *self.needs_path_update = true;
                return Some(ValidatedAddress::Candidate);
            }
        }
        None
    }

    /// The index of a validated target that may replace the path's own address.
    fn find_ready_target(&self, context: &mut EndpointContext) -> Option<usize> {
        let path = &*self.path;
        let checks = path.checks.as_ref()?;
        // An observer can forward a challenge too, so a validated copier does not replace a working address.
        let raced_link = path.link_id().filter(|_| checks.is_raced);
        let is_answering = raced_link.is_some_and(|link| is_answering(context, link));
        // One lost packet makes a link suspect, so a known copier has to wait for its failure.
        let is_working = path.get_working_link(&context.links).is_some();
        let is_deferred =
            |candidate: &Candidate| is_answering || (is_working && candidate.has_raced);
        let mut targets = checks
            .candidates
            .iter()
            .filter(|candidate| candidate.is_target);
        if let Some(link) = raced_link.filter(|_| targets.any(is_deferred)) {
            // An idle link stays healthy until something is sent on it.
            context
                .links
                .request_probe(link, context.now - UPDATE_INTERVAL);
        }
        checks.candidates.iter().rposition(|candidate| {
            candidate.is_target
                && !is_deferred(candidate)
                && (candidate.result.is_some() || self.is_validated_by_another(context, candidate))
        })
    }

    /// Gives the path the connection IDs of a target whose address is validated. Returns the link
    /// to which the caller has to move the path.
    pub(crate) fn adopt_validated_target(
        &mut self,
        context: &mut EndpointContext,
    ) -> Option<LinkId> {
        let path = &*self.path;
        let checks = path.checks.as_ref()?;
        let position =
            (path.find_returned_candidate()).or_else(|| self.find_ready_target(context))?;
        let target = checks.candidates.get(position)?;
        if path.iter_due_responses().any(|route| route != target.route) {
            return None;
        }
        let link = self.find_target_link(context, target)?;
        let candidate = self.path.get_checks_mut().candidates.remove(position);
        let is_rebinding = context.side == Side::Server
            && self.path.link_id().is_some()
            && !candidate.needs_own_id;
        self.path
            .record_displacement(context.now, candidate.route, is_rebinding);
        self.remove_candidates(context, |_| true);
        let previous = self.create_previous_candidate(context, candidate.own_id.is_some());
        let checks = self.path.get_checks_mut();
        checks.candidates = Vec::from_iter(previous);
        checks.validation = None;
        checks.is_raced = false;
        checks.responses = candidate.responses;
        if let Some(own_id) = candidate.own_id {
            self.replace_remote_id(context, Some(own_id));
        }
        if let Some(sequence) = candidate.local_sequence {
            self.path.local_sequence = sequence;
        }
        self.retire_paired_ids(context, false);
        Some(link)
    }

    /// Ends the validations that have timed out, and removes stale candidates.
    pub(crate) fn expire_validations(&mut self, context: &mut EndpointContext) {
        let now = context.now;
        self.retire_paired_ids(context, true);
        self.expire_id_reservation(context);
        self.validate_mtu(context);
        let is_open = self.path.state == PathState::Open;
        let Some(checks) = &mut self.path.checks else {
            return;
        };
        checks.next_update_time = checks.find_first_activity().max(now) + UPDATE_INTERVAL;
        if checks.abandon_time > now {
            checks.next_update_time = checks.next_update_time.min(checks.abandon_time);
        }
        checks
            .validation
            .take_if(|validation| is_open && validation.deadline() <= now);
        if context.side == Side::Server {
            for candidate in &mut checks.candidates {
                // A first challenge that had to wait for a connection ID is not sent to a silent address.
                let silence = now - candidate.last_received;
                let extension =
                    ACTIVE_VALIDATION_EXTENSION * u32::from(silence < MAX_ACTIVE_SILENCE);
                if candidate
                    .validation
                    .take_if(|validation| {
                        validation.deadline() + extension <= now || silence > 2 * VALIDATION_TIMEOUT
                    })
                    .is_some()
                {
                    candidate.responses = Default::default();
                    candidate.is_ack_due = false;
                }
            }
            // A target stays without being challenged, in case another connection validates it.
            // An address that `challenge_peer_address` has tried keeps its connection ID until one can be replaced.
            let is_reachable = self.path.get_working_link(&context.links).is_some();
            let is_stale = |candidate: &Candidate| {
                !candidate.is_target
                    && now - candidate.last_received > VALIDATION_TIMEOUT
                    && (is_reachable || candidate.packet_count > 0)
            };
            self.remove_candidates(context, is_stale);
            self.revalidate_targets(context);
            self.retire_paired_ids(context, true);
        }
        self.path.checks.take_if(|checks| checks.is_empty());
    }
}
