//! Following a peer to a new address without letting a forged one divert anything (RFC 9000 section 9.3).
//!
//! The source of the newest non-probing packet becomes the target. Data keeps going to the last
//! validated address, or to other paths, until the target has answered a challenge.

use std::time::Duration;

use tracing::debug;

use super::receive::Arrival;
use super::{Connection, Shared};
use crate::congestion::RttEstimator;
use crate::link::{INITIAL_RTT, LinkHealth, LinkId, MAX_FIRST_RTT, compute_standard_timeout};
use crate::path::{AMPLIFICATION_FACTOR, Candidate, PathState, Validation};
use crate::{Route, Side};

/// RFC 9000 section 8.2.4: three times the initial PTO.
pub(super) const VALIDATION_TIMEOUT: Duration = Duration::from_secs(3);
/// How often a candidate checks whether another connection has validated its address.
const REVIEW_INTERVAL: Duration = Duration::from_millis(200);
/// The peer has left a link on which it has sent nothing for this long.
pub(super) const SILENCE_THRESHOLD: Duration = Duration::from_secs(1);
/// A link that has been silent for longer is validated again before it gets a new path.
const VALIDATION_LIFETIME: Duration = Duration::from_secs(30);

/// Records that the peer answered on `link`, after `rtt` if that was measured.
pub(super) fn confirm_link(shared: &mut Shared, link_id: LinkId, rtt: Option<Duration>) {
    let now = shared.now;
    let link = &mut shared.links[link_id];
    if let Some(rtt) = rtt.filter(|rtt| *rtt < MAX_FIRST_RTT) {
        link.rtt.update(now, rtt, Duration::ZERO);
        link.congestion.on_ack_end(now, &link.rtt, true);
    }
    let sent_time = now - rtt.unwrap_or(link.rtt.smoothed());
    link.validator = None;
    if !std::mem::replace(&mut link.is_validated, true) {
        shared.links.mark_changed(link_id);
    }
    shared
        .links
        .update_health(now, link_id, |health| health.on_round_trip(now, sent_time));
}

/// Whether the link is healthy, and the latest challenge of its address is not overdue.
fn is_answering(shared: &Shared, link_id: LinkId) -> bool {
    let link = &shared.links[link_id];
    link.health.state() == LinkHealth::Healthy
        && link.last_recheck.is_some_and(|time| {
            link.health.has_delivered_since(time) || shared.now - time < link.probe_timeout()
        })
}

impl Connection {
    /// A link at `route` that the path may join without a challenge of its own. A new path may join
    /// any working link of the same identity (multipath section 3.1), and so may one that leaves a
    /// silent link with a new connection ID. Any other may only follow a rebinding that another
    /// connection on its link has validated.
    pub(super) fn find_validated_link(
        &self,
        shared: &Shared,
        index: usize,
        route: Route,
        has_new_id: bool,
    ) -> Option<LinkId> {
        let link_id = shared.links.find(self.registration.peer?.0, route)?;
        let link = &shared.links[link_id];
        let is_allowed = match self.paths[index].link_id() {
            _ if shared.side == Side::Client => link.is_validated && link.is_working(),
            Some(current) if has_new_id => {
                link.is_working()
                    && shared.now - shared.links[current].health.last_received() > SILENCE_THRESHOLD
            }
            Some(current) => link.lineage.is_successor_of(shared.links[current].lineage),
            None => link.is_working(),
        };
        let last_evidence = link
            .health
            .last_received()
            .max(link.health.latest_round_trip());
        (is_allowed && shared.now - last_evidence < VALIDATION_LIFETIME).then_some(link_id)
    }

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
        if candidate.proof.is_none() {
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
            if !self.settle_candidates(shared, index) && is_new_target {
                self.challenge_own_address(shared, index);
            }
        } else {
            self.settle_candidates(shared, index);
        }
    }

    /// When a forged copy wins the race, the genuine packet is the duplicate. Its source still shows
    /// where the peer is, which matters if every packet is raced.
    pub(super) fn handle_duplicate(
        &mut self,
        shared: &mut Shared,
        arrival: &Arrival,
        length: usize,
    ) {
        if shared.side == Side::Client {
            return;
        }
        let path = &mut self.paths[arrival.path_index];
        let is_own_address = path.is_at(arrival.route);
        // The path may have moved to an observer that still forwards the peer's packets, but not ours.
        let is_unanswered = path
            .link_id()
            .is_some_and(|link| shared.links[link].health.state() != LinkHealth::Healthy);
        if let Some(link) = path.link_id().filter(|_| is_own_address && is_unanswered) {
            shared.links[link]
                .health
                .request_probe(shared.now - REVIEW_INTERVAL / 2);
            shared.links.mark_ready(link);
        }
        let is_rival = |candidate: &Candidate| {
            (candidate.is_target || is_own_address) && candidate.route != arrival.route
        };
        let contested = path
            .checks
            .as_mut()
            .filter(|checks| checks.candidates.iter().any(is_rival));
        match contested {
            Some(checks) if is_own_address => {
                checks.is_own_address_alive = true;
                checks.is_raced = true;
                checks
                    .candidates
                    .iter_mut()
                    .for_each(|candidate| candidate.is_target = false);
            }
            None if is_own_address || !is_unanswered => return,
            Some(checks) if checks.is_own_address_alive && !is_unanswered => return,
            _ => {
                self.credit_candidate(shared, arrival, length);
                self.follow_source(shared, arrival, true);
            }
        }
        for candidate in &mut self.paths[arrival.path_index].get_checks_mut().candidates {
            candidate.is_suspected_copier =
                candidate.route != arrival.route && (is_own_address || candidate.proof.is_none());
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
                    candidate.proof = Some((shared.now - challenge.time, challenge.is_padded));
                    // The rest of the packet may have a challenge for one of the candidates.
                    self.needs_path_review = true;
                    return;
                }
            }
        }
    }

    /// Whether another connection's validation lets the path at `index` move to `candidate`.
    fn is_validated_by_another(
        &self,
        shared: &Shared,
        index: usize,
        candidate: &Candidate,
    ) -> bool {
        (!candidate.needs_own_id || candidate.own_id.is_some())
            && self
                .find_validated_link(shared, index, candidate.route, candidate.needs_own_id)
                .is_some()
    }

    /// Moves the path to a target whose address is validated. Returns whether it moved.
    fn settle_candidates(&mut self, shared: &mut Shared, index: usize) -> bool {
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
                && (candidate.proof.is_some()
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

    fn find_target_link(
        &self,
        shared: &mut Shared,
        index: usize,
        candidate: &Candidate,
    ) -> Option<LinkId> {
        let (peer, now) = (self.registration.peer?.0, shared.now);
        let existing = shared.links.find(peer, candidate.route);
        let Some((rtt, is_padded)) = candidate.proof else {
            return existing;
        };
        let rebound = self.paths[index]
            .link_id()
            .filter(|_| !candidate.needs_own_id && shared.side == Side::Server);
        let link = match (existing, rebound) {
            (Some(link), _) => link,
            _ if shared.side == Side::Client => return None,
            (None, Some(old)) => shared.links.insert(shared.links[old].create_successor(
                now,
                candidate.route,
                shared.config.congestion,
            )),
            (None, None) => {
                shared
                    .links
                    .insert(self.create_server_link(shared, peer, candidate.route))
            }
        };
        confirm_link(shared, link, Some(rtt));
        if is_padded || existing.is_none() {
            shared.links[link].needs_padded_challenge = !is_padded;
        }
        if let Some(old) = rebound {
            debug!(from = %shared.links[old].route.remote, to = %candidate.route.remote, "link rebound");
            shared.links[link].last_rebinding = Some((now, shared.links[old].route.remote));
            shared.links[old].last_rebinding = Some((now, candidate.route.remote));
            let old_lineage = shared.links[old].lineage;
            shared.links[link].lineage.succeed(old_lineage);
            shared
                .links
                .update_health(now, old, |health| health.mark_failed(now));
            shared.links.mark_changed(old);
        }
        Some(link)
    }

    /// Ends the validations that have timed out, and settles the candidates that others have validated.
    pub(super) fn review_addresses(&mut self, shared: &mut Shared, index: usize) {
        let now = shared.now;
        self.settle_candidates(shared, index);
        self.retire_paired_ids(shared, index, true);
        self.validate_mtu(shared, index);
        let is_open = self.paths[index].state == PathState::Open;
        let Some(checks) = &mut self.paths[index].checks else {
            return;
        };
        checks.next_review = checks.find_first_activity().max(now) + REVIEW_INTERVAL;
        checks
            .validation
            .take_if(|validation| is_open && validation.deadline() <= now);
        if shared.side == Side::Server {
            for candidate in &mut checks.candidates {
                // A first challenge that had to wait for a connection ID is not sent to a silent address.
                let silence = now - candidate.last_received;
                if candidate
                    .validation
                    .take_if(|validation| {
                        validation.deadline() <= now || silence > 2 * VALIDATION_TIMEOUT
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
            self.revive_targets(shared, index);
            self.retire_paired_ids(shared, index, true);
        }
        self.paths[index].checks.take_if(|checks| checks.is_empty());
    }
}
