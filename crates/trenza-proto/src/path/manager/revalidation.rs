//! A server's challenges of addresses that the peer has validated before.

use std::time::Duration;

use super::PathValidator;
use super::addresses::VALIDATION_TIMEOUT;
use super::validated_links::SILENCE_THRESHOLD;
use crate::connection::Shared;
use crate::link::{BASE_MTU, LinkHealth, LinkId, PeerId, compute_standard_timeout};
use crate::path::{Candidate, Validation};
use crate::{Instant, Route, Side};

/// For an address that the peer is known to have used, so one challenge at a time is enough.
fn create_revalidation(probe_timeout: Duration) -> Validation {
    Validation::new(1, probe_timeout, VALIDATION_TIMEOUT)
}

/// Challenges an address that the peer has validated, so that the amplification limit does not apply.
fn challenge_known_address(now: Instant, candidate: &mut Candidate, probe_timeout: Duration) {
    candidate.credit = candidate.credit.max(BASE_MTU.into());
    candidate.last_received = now;
    candidate
        .validation
        .get_or_insert_with(|| create_revalidation(probe_timeout));
}

/// The link at `route`, if `peer` has validated it and is sending from it.
fn find_active_link(shared: &Shared, peer: PeerId, route: Route) -> Option<LinkId> {
    shared.links.find(peer, route).filter(|link| {
        let link = &shared.links[*link];
        link.is_working() && shared.now - link.health.last_received() < SILENCE_THRESHOLD
    })
}

impl PathValidator<'_> {
    /// RFC 9000 section 9.3.3: a peer that is still at its old address answers from there. The paths
    /// of a link take turns.
    pub(crate) fn challenge_own_address(&mut self, shared: &mut Shared) {
        let Some(link) = self.path.link_id() else {
            return;
        };
        let probe_timeout = self.owner.get_standard_timeout(shared, Some(link));
        self.path
            .get_checks_mut()
            .validation
            .get_or_insert_with(|| {
                let time = shared.links[link].challenges.reserve_recheck(shared.now);
                create_revalidation(probe_timeout).with_start_time(time)
            });
    }

    /// The address that the path is about to leave, as a candidate that gets the one challenge of
    /// RFC 9000 section 9.3.3. `None` if it has had that. If `keeps_id`, it takes the path's connection ID.
    pub(super) fn create_previous_candidate(
        &mut self,
        shared: &mut Shared,

        keeps_id: bool,
    ) -> Option<Candidate> {
        let link = self
            .path
            .link_id()
            .filter(|_| shared.side == Side::Server)?;
        let probe_timeout = self.owner.get_standard_timeout(shared, Some(link));
        let (now, path, link) = (shared.now, &mut *self.path, &mut shared.links[link]);
        let validation = path.get_checks_mut().validation.as_ref();
        if validation.is_some_and(|validation| validation.get_age(now).is_some()) {
            return None;
        }
        let time = link.challenges.available_time().max(now);
        link.reserve_validation_packet(now);
        Some(Candidate {
            validation: Some(create_revalidation(probe_timeout).with_start_time(time)),
            credit: BASE_MTU.into(),
            own_id: path.remote_id.take_if(|_| keeps_id),
            local_sequence: Some(path.local_sequence),
            ..Candidate::new(time, path.route, keeps_id)
        })
    }

    /// RFC 9000 section 8.2.1: after an unpadded challenge, one path of the link sends padded ones
    /// until one is answered.
    pub(crate) fn validate_mtu(&mut self, shared: &mut Shared) {
        let Some(link_id) = self.path.link_id() else {
            return;
        };
        let link = &mut shared.links[link_id];
        if link.needs_padded_challenge
            && link.is_working()
            && *link.validator.get_or_insert(self.owner.handle) == self.owner.handle
        {
            let probe_timeout = self.owner.get_standard_timeout(shared, Some(link_id));
            let validation = &mut self.path.get_checks_mut().validation;
            validation
                .get_or_insert_with(|| create_revalidation(probe_timeout))
                .extend_deadline(shared.now);
        }
    }

    /// Server: challenges a target again once other connections show that the peer is there. An idle
    /// peer whose announcement was acknowledged sends nothing that would restart the validation.
    pub(super) fn revalidate_targets(&mut self, shared: &Shared) {
        let max_ack_delay = self.owner.max_ack_delay;
        let path = &mut *self.path;
        let is_reachable = path
            .link_id()
            .is_some_and(|link| shared.links[link].health.state() == LinkHealth::Healthy);
        let (Some(peer), Some(checks), false) = (self.owner.peer, &mut path.checks, is_reachable)
        else {
            return;
        };
        for candidate in &mut checks.candidates {
            if candidate.is_target
                && candidate.result.is_none()
                && let Some(link) = find_active_link(shared, peer, candidate.route)
            {
                let probe_timeout =
                    compute_standard_timeout(&shared.links[link].rtt, max_ack_delay);
                challenge_known_address(shared.now, candidate, probe_timeout);
            }
        }
    }

    /// Server: challenges the address at which the peer's other connections are. If a NAT changes an
    /// address and changes it back, an idle connection may follow only the first change.
    pub(crate) fn search_peer(&mut self, shared: &mut Shared) {
        let (now, path) = (shared.now, &*self.path);
        let Some(link) = path.link_id().map(|link| &shared.links[link]) else {
            return;
        };
        let Some((time, remote)) = link.last_rebinding else {
            return;
        };
        let route = Route {
            remote,
            ..path.route
        };
        if now - time.max(link.health.last_received()) > VALIDATION_TIMEOUT / 2
            && path
                .candidates()
                .iter()
                .all(|candidate| candidate.packet_count == 0)
            && let Some(active) = find_active_link(shared, link.peer, route)
        {
            let probe_timeout = self.owner.get_standard_timeout(shared, Some(active));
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
