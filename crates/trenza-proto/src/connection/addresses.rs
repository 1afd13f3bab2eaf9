//! Following a peer to a new address without letting a forged one divert anything (RFC 9000 section 9.3).
//!
//! The source of the newest non-probing packet becomes the target. Data keeps going to the last
//! validated address, or to other paths, until the target has answered a challenge.

use std::time::Duration;

use super::receive::Arrival;
use super::validated_links::confirm_link;
use super::{Connection, Shared};
use crate::Side;
use crate::congestion::RttEstimator;
use crate::link::{INITIAL_RTT, LinkHealth, LinkId, compute_standard_timeout};
use crate::path::{AMPLIFICATION_FACTOR, Candidate, PathState, Validation, ValidationResult};

/// RFC 9000 section 8.2.4: three times the initial PTO.
pub(super) const VALIDATION_TIMEOUT: Duration = Duration::from_secs(3);
/// An address that keeps sending gets this much longer to respond, since its RTT may be several seconds.
const ACTIVE_VALIDATION_EXTENSION: Duration = Duration::from_secs(6);
const MAX_ACTIVE_SILENCE: Duration = Duration::from_secs(1);
/// How often a candidate checks whether another connection has validated its address.
pub(super) const REVIEW_INTERVAL: Duration = Duration::from_millis(200);

/// Whether the link is healthy, and the latest challenge of its address is not overdue.
fn is_answering(shared: &Shared, link_id: LinkId) -> bool {
    let link = &shared.links[link_id];
    link.health.state() == LinkHealth::Healthy
        && link.last_recheck.is_some_and(|time| {
            link.health.has_delivered_since(time) || shared.now - time < link.probe_timeout()
        })
}

impl Connection {
    /// Server: accounts for a packet from an address that is not the path's own.
    pub(super) fn credit_candidate(
        &mut self,
        shared: &mut Shared,
        arrival: &Arrival,
        length: usize,
    ) {
        let (index, now) = (arrival.path_index, shared.now);
        let probe_timeout = self.get_path_probe_timeout(shared, index);
        // A new IP address has no RTT estimate yet.
        let path = &self.paths[index];
        let link = path
            .link_id()
            .filter(|_| path.route.remote.ip() == arrival.route.remote.ip());
        let challenge_timeout = self.get_standard_timeout(shared, link);
        let path = &mut self.paths[index];
        if path.find_candidate_mut(arrival.route).is_none() && path.can_add_candidate() {
            if let Some(evicted) = path.select_eviction(arrival.is_duplicate) {
                self.remove_candidate(shared, index, evicted);
            }
            let needs_own_id =
                self.paths[index].needs_other_id(arrival.route, arrival.local_sequence);
            let candidate = Candidate {
                local_sequence: Some(arrival.local_sequence),
                ..Candidate::new(now, arrival.route, needs_own_id)
            };
            self.add_candidate(index, candidate);
        }
        let checks = self.paths[index].get_checks_mut();
        checks.next_review = checks.next_review.min(now + REVIEW_INTERVAL);
        if !arrival.is_duplicate {
            for candidate in &mut checks.candidates {
                candidate.has_newest_packet = candidate.route == arrival.route;
            }
        }
        let Some(candidate) = self.paths[index].find_candidate_mut(arrival.route) else {
            return;
        };
        candidate.credit += AMPLIFICATION_FACTOR * length as u64;
        candidate.packet_count = candidate.packet_count.saturating_add(1);
        candidate.last_received = now;
        candidate.local_sequence = Some(arrival.local_sequence);
        if candidate.result.is_none() {
            let timeout = VALIDATION_TIMEOUT.max(3 * probe_timeout);
            let validation = candidate
                .validation
                .get_or_insert_with(|| Validation::new(2, challenge_timeout, timeout));
            validation
                .on_packet_received(now, super::challenges::get_challenge_spacing(probe_timeout));
        }
    }

    pub(super) fn get_path_probe_timeout(&self, shared: &Shared, index: usize) -> Duration {
        self.paths[index]
            .link_id()
            .map_or(3 * INITIAL_RTT, |link| shared.links[link].probe_timeout())
    }

    /// The standard PTO of `link`, or else of an address without an RTT sample.
    pub(super) fn get_standard_timeout(&self, shared: &Shared, link: Option<LinkId>) -> Duration {
        let rtt = link.map_or(RttEstimator::new(INITIAL_RTT), |link| {
            shared.links[link].rtt
        });
        compute_standard_timeout(&rtt, self.peer.max_ack_delay)
    }

    /// Applies what a new packet's source says, on a path that has validations in progress.
    pub(super) fn follow_source(
        &mut self,
        shared: &mut Shared,
        arrival: &Arrival,
        is_newest: bool,
    ) {
        let (index, now) = (arrival.path_index, shared.now);
        let spacing = self.get_path_probe_timeout(shared, index);
        let path = &mut self.paths[index];
        let (is_own_address, is_opening) =
            (path.is_at(arrival.route), path.state == PathState::Opening);
        let checks = path.get_checks_mut();
        if let Some(validation) = checks
            .validation
            .as_mut()
            .filter(|_| is_own_address && is_opening)
        {
            validation.on_packet_received(now, super::challenges::get_challenge_spacing(spacing));
        }
        if shared.side == Side::Server && (is_newest || is_opening) {
            checks.is_own_address_alive = is_own_address;
            let mut is_new_target = false;
            for candidate in &mut checks.candidates {
                let is_source = candidate.route == arrival.route;
                is_new_target |= is_source && !candidate.is_target;
                // Until its own address is heard, an earlier target may be the genuine one.
                candidate.is_target = is_source || (candidate.is_target && !is_own_address);
            }
            self.reassign_last_id(shared, index, arrival.route);
            if !self.move_to_validated_target(shared, index) && is_new_target {
                self.challenge_own_address(shared, index);
            }
        } else {
            self.move_to_validated_target(shared, index);
        }
    }

    /// RFC 9000 section 8.2.3: a response on any path validates the address that was challenged.
    pub(super) fn handle_response(&mut self, shared: &mut Shared, data: u64) {
        for index in 0..self.paths.len() {
            let link = self.paths[index].link_id();
            let Some(checks) = &mut self.paths[index].checks else {
                continue;
            };
            if let Some(challenge) = checks
                .validation
                .as_ref()
                .and_then(|validation| validation.find_challenge(data))
            {
                checks.validation = None;
                if let Some(link) = link {
                    confirm_link(shared, link, Some(shared.now - challenge.time));
                    shared.links[link].needs_padded_challenge = false;
                    self.mark_path_open(shared, index);
                }
                return;
            }
            for candidate in &mut checks.candidates {
                if let Some(challenge) = candidate
                    .validation
                    .as_ref()
                    .and_then(|validation| validation.find_challenge(data))
                {
                    candidate.validation = None;
                    candidate.result = Some(ValidationResult {
                        rtt: shared.now - challenge.time,
                        is_padded: challenge.is_padded,
                    });
                    // The rest of the packet may have a challenge for one of the candidates.
                    self.needs_path_review = true;
                    return;
                }
            }
        }
    }

    /// Moves the path to a target whose address is validated. Returns whether it moved.
    fn move_to_validated_target(&mut self, shared: &mut Shared, index: usize) -> bool {
        let path = &self.paths[index];
        let Some(checks) = &path.checks else {
            return false;
        };
        // An observer can forward a challenge too, so a validated copier does not replace a working address.
        if let Some(link) = path
            .link_id()
            .filter(|link| checks.is_raced && is_answering(shared, *link))
        {
            if checks
                .candidates
                .iter()
                .any(|candidate| candidate.is_target)
            {
                // An idle link stays healthy until something is sent on it.
                shared.links[link]
                    .health
                    .request_probe(shared.now - REVIEW_INTERVAL);
                shared.links.mark_ready(link);
            }
            return false;
        }
        let is_ready = |candidate: &Candidate| {
            candidate.is_target
                && (candidate.result.is_some()
                    || self.is_validated_by_another(shared, index, candidate))
        };
        let Some(position) = checks.candidates.iter().rposition(is_ready) else {
            return false;
        };
        let target = checks.candidates[position].route;
        if path.iter_due_responses().any(|route| route != target) {
            return false;
        }
        let Some(link) = self.find_target_link(shared, index, &checks.candidates[position]) else {
            return false;
        };
        let candidate = self.paths[index]
            .get_checks_mut()
            .candidates
            .remove(position);
        self.remove_candidates(shared, index, |_| true);
        let previous = self.create_previous_candidate(shared, index, candidate.own_id.is_some());
        let checks = self.paths[index].get_checks_mut();
        checks.candidates = Vec::from_iter(previous);
        checks.validation = None;
        checks.is_raced = false;
        checks.responses = candidate.responses;
        if let Some(own_id) = candidate.own_id {
            self.replace_remote_id(shared, index, Some(own_id));
        }
        if let Some(sequence) = candidate.local_sequence {
            self.paths[index].local_sequence = sequence;
        }
        self.retire_paired_ids(shared, index, false);
        self.move_path(shared, index, link);
        self.validate_mtu(shared, index);
        true
    }

    /// Ends the validations that have timed out, and moves to a target that others have validated.
    pub(super) fn review_addresses(&mut self, shared: &mut Shared, index: usize) {
        let now = shared.now;
        self.move_to_validated_target(shared, index);
        self.retire_paired_ids(shared, index, true);
        self.validate_mtu(shared, index);
        let is_open = self.paths[index].state == PathState::Open;
        let Some(checks) = &mut self.paths[index].checks else {
            return;
        };
        checks.next_review = checks.find_first_activity().max(now) + REVIEW_INTERVAL;
        if checks.abandon_time > now {
            checks.next_review = checks.next_review.min(checks.abandon_time);
        }
        checks
            .validation
            .take_if(|validation| is_open && validation.deadline() <= now);
        if shared.side == Side::Server {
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
            // An address that `search_peer` has tried keeps its connection ID until one can be replaced.
            let is_reachable = self.paths[index].get_working_link(&shared.links).is_some();
            let is_stale = |candidate: &Candidate| {
                !candidate.is_target
                    && now - candidate.last_received > VALIDATION_TIMEOUT
                    && (is_reachable || candidate.packet_count > 0)
            };
            self.remove_candidates(shared, index, is_stale);
            self.revalidate_targets(shared, index);
            self.retire_paired_ids(shared, index, true);
        }
        self.paths[index].checks.take_if(|checks| checks.is_empty());
    }
}
