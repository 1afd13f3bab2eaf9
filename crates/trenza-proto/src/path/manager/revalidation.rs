//! A server's challenges of addresses that the peer has validated before.

use std::time::Duration;

use super::PathValidator;
use super::addresses::VALIDATION_TIMEOUT;
use super::validated_links::SILENCE_THRESHOLD;
use crate::context::EndpointContext;
use crate::link::{BASE_MTU, LinkHealth, LinkId, PeerId};
use crate::path::{Candidate, Validation};
use crate::{FourTuple, Instant, Side};

/// For an address that the peer is known to have used, so one challenge at a time is enough.
fn create_revalidation(probe_timeout: Duration) -> Validation {
    Validation::new(1, probe_timeout, VALIDATION_TIMEOUT)
}

/// Challenges an address that the peer has validated, so that the amplification limit does not apply.
fn challenge_known_address(now: Instant, candidate: &mut Candidate, probe_timeout: Duration) {
    candidate.amplification_budget = candidate.amplification_budget.max(BASE_MTU.into());
    candidate.last_received = now;
    candidate
        .validation
        .get_or_insert_with(|| create_revalidation(probe_timeout));
}

/// The link at `route`, if `peer` has validated it and is sending from it.
fn find_active_link(context: &EndpointContext, peer: PeerId, route: FourTuple) -> Option<LinkId> {
    let id = context.links.find(peer, route)?;
    let link = context.links.get(id)?;
    (link.is_working() && context.now - link.health.last_received() < SILENCE_THRESHOLD)
        .then_some(id)
}

impl PathValidator<'_> {
    /// RFC 9000 section 9.3.3: a peer that is still at its old address answers from there. The paths
    /// of a link take turns.
    pub(crate) fn challenge_own_address(&mut self, context: &mut EndpointContext) {
        let probe_timeout = self
            .owner
            .get_standard_timeout(context, self.path.link_id());
        let Some(link) = self.path.get_link_mut(&mut context.links) else {
            return;
        };
        self.path
            .get_checks_mut()
            .validation
            .get_or_insert_with(|| {
                let time = link.challenges.reserve_recheck(context.now);
                create_revalidation(probe_timeout).with_start_time(time)
            });
    }

    /// The address that the path is about to leave, as a candidate that gets the one challenge of
    /// RFC 9000 section 9.3.3. `None` if it has had that. If `keeps_id`, it takes the path's connection ID.
    pub(super) fn create_previous_candidate(
        &mut self,
        context: &mut EndpointContext,

        keeps_id: bool,
    ) -> Option<Candidate> {
        let link = self
            .path
            .link_id()
            .filter(|_| context.side == Side::Server)?;
        let probe_timeout = self.owner.get_standard_timeout(context, Some(link));
        let (now, path, link) = (context.now, &mut *self.path, context.links.get_mut(link)?);
        let validation = path.get_checks_mut().validation.as_ref();
        if validation.is_some_and(|validation| validation.get_age(now).is_some()) {
            return None;
        }
        let time = link.challenges.available_time().max(now);
        link.reserve_validation_packet(now);
        Some(Candidate {
            validation: Some(create_revalidation(probe_timeout).with_start_time(time)),
            amplification_budget: BASE_MTU.into(),
            own_id: path.remote_id.take_if(|_| keeps_id),
            local_sequence: Some(path.local_sequence),
            ..Candidate::new(time, path.route, keeps_id)
        })
    }

    /// RFC 9000 section 8.2.1: after an unpadded challenge, one path of the link sends padded ones
    /// until one is answered.
    pub(crate) fn validate_mtu(&mut self, context: &mut EndpointContext) {
        if let Some(link) = self.path.get_link_mut(&mut context.links)
            && link.validation.needs_padded_challenge()
            && link.is_working()
            && link.validation.acquire(self.owner.handle)
        {
            let timeout = VALIDATION_TIMEOUT + 3 * link.probe_timeout();
            link.mtu.expire_suspicion(context.now, timeout);
            let probe_timeout = self
                .owner
                .get_standard_timeout(context, self.path.link_id());
            let validation = &mut self.path.get_checks_mut().validation;
            validation
                .get_or_insert_with(|| create_revalidation(probe_timeout))
                .extend_deadline(context.now);
        }
    }

    /// Server: challenges a target again once other connections show that the peer is there. An idle
    /// peer whose announcement was acknowledged sends nothing that would restart the validation.
    pub(super) fn revalidate_targets(&mut self, context: &EndpointContext) {
        let path = &mut *self.path;
        let is_reachable = path
            .get_link(&context.links)
            .is_some_and(|link| link.health.state() == LinkHealth::Healthy);
        let (Some(peer), Some(checks), false) = (self.owner.peer, &mut path.checks, is_reachable)
        else {
            return;
        };
        for candidate in &mut checks.candidates {
            if candidate.is_target
                && candidate.result.is_none()
                && let Some(link) = find_active_link(context, peer, candidate.route)
            {
                let probe_timeout = self.owner.get_standard_timeout(context, Some(link));
                challenge_known_address(context.now, candidate, probe_timeout);
            }
        }
    }

    /// Server: challenges the address at which the peer's other connections are. If a NAT changes an
    /// address and changes it back, an idle connection may follow only the first change.
    pub(crate) fn challenge_peer_address(&mut self, context: &mut EndpointContext) {
        let (now, path) = (context.now, &*self.path);
        let Some(link) = path.get_link(&context.links) else {
            return;
        };
        let Some((time, remote)) = link.rebindings.latest() else {
            return;
        };
        let route = FourTuple {
            remote,
            ..path.route
        };
        if now - time.max(link.health.last_received()) > VALIDATION_TIMEOUT / 2
            && path
                .candidates()
                .iter()
                .all(|candidate| candidate.packet_count == 0)
            && let Some(active) = find_active_link(context, link.peer(), route)
        {
            let probe_timeout = self.owner.get_standard_timeout(context, Some(active));
            let path = &mut *self.path;
            if path.candidates().len() < 2 && path.find_candidate_mut(route).is_none() {
                self.add_candidate(Candidate::new(now, route, true));
            }
            if let Some(candidate) = self.path.find_candidate_mut(route) {
                challenge_known_address(now, candidate, probe_timeout);
            }
        }
    }
}
