//! What a duplicate's source says (RFC 9000 section 9.3.3). Its frames are never read (section 12.3).

use super::Connection;
use super::receive::Arrival;
use crate::Side;
use crate::context::EndpointContext;
use crate::link::LinkHealth;
use crate::path::{Candidate, UPDATE_INTERVAL};

impl Connection {
    /// When a forged copy wins the race, the genuine packet is the duplicate. Its source still shows
    /// where the peer is, which matters if every packet is raced.
    pub(super) fn handle_duplicate(
        &mut self,
        context: &mut EndpointContext,
        arrival: &Arrival,
        length: usize,
    ) {
        if context.side == Side::Client {
            return;
        }
        let path = &mut self.paths[arrival.path_index];
        let is_own_address = path.is_at(arrival.route);
        // The path may have moved to an observer that still forwards the peer's packets, but not ours.
        let is_unanswered = path
            .link_id()
            .is_some_and(|link| context.links[link].health.state() != LinkHealth::Healthy);
        if let Some(link) = path.link_id().filter(|_| is_own_address && is_unanswered) {
            context.links[link]
                .health
                .request_probe(context.now - UPDATE_INTERVAL / 2);
            context.links.mark_ready(link);
        }
        let is_other_source = |candidate: &Candidate| {
            (candidate.is_target || is_own_address) && candidate.route != arrival.route
        };
        let racing_checks = path
            .checks
            .as_mut()
            .filter(|checks| checks.candidates.iter().any(is_other_source));
        match racing_checks {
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
                self.borrow_path_validator(arrival.path_index)
                    .record_candidate_packet(context, arrival.source(), length);
                self.handle_peer_migration(context, arrival, true);
            }
        }
        for candidate in &mut self.paths[arrival.path_index].get_checks_mut().candidates {
            candidate.is_suspected_copier =
                candidate.route != arrival.route && (is_own_address || candidate.result.is_none());
        }
    }
}
