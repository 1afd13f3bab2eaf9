//! The addresses other than its own that a path keeps, and the connection ID of each.

use super::{Candidate, MAX_CANDIDATES, MIN_AMPLIFICATION_BUDGET, Path, RemoteId};
use crate::FourTuple;

impl Path {
    /// Server: whether a packet on `route` with our connection ID `sequence` has to be answered with
    /// another of the peer's IDs. Only a NAT rebinding keeps the ID (RFC 9000 section 9.5).
    pub(super) fn needs_other_id(&self, route: FourTuple, sequence: u32) -> bool {
        let is_rebinding = sequence == self.local_sequence && self.has_local_address_of(route);
        let has_empty_id = self.remote_id.is_some_and(|remote| remote.id.is_empty());
        route != self.route && !is_rebinding && !has_empty_id
    }

    pub(super) fn has_local_address_of(&self, route: FourTuple) -> bool {
        (route.interface, route.local_ip) == (self.route.interface, self.route.local_ip)
    }

    pub(super) fn candidates(&self) -> &[Candidate] {
        self.checks
            .as_ref()
            .map_or(&[], |checks| &checks.candidates)
    }

    pub(super) fn find_candidate_mut(&mut self, route: FourTuple) -> Option<&mut Candidate> {
        self.checks
            .as_mut()?
            .candidates
            .iter_mut()
            .find(|candidate| candidate.route == route)
    }

    /// Whether `candidate` has the credit and the connection ID for a packet.
    pub(super) fn can_send_to(&self, candidate: &Candidate) -> bool {
        let has_id =
            candidate.own_id.is_some() || (!candidate.needs_own_id && self.remote_id.is_some());
        has_id && candidate.amplification_budget >= MIN_AMPLIFICATION_BUDGET
    }

    /// The connection ID for packets to the candidate at `candidate_index`, or else to the path's own address.
    pub(crate) fn select_id_mut(
        &mut self,
        candidate_index: Option<usize>,
    ) -> Option<&mut RemoteId> {
        let candidate =
            candidate_index.and_then(|index| self.checks.as_mut()?.candidates.get_mut(index));
        match candidate {
            Some(candidate) if candidate.needs_own_id => candidate.own_id.as_mut(),
            _ => self.remote_id.as_mut(),
        }
    }

    fn is_response_due(&self, candidate: &Candidate) -> bool {
        !candidate.responses.is_empty() && self.can_send_to(candidate)
    }

    /// The addresses to which the next packets carry responses.
    pub(super) fn iter_due_responses(&self) -> impl Iterator<Item = FourTuple> {
        let is_own_due = self.sending_link_id().is_some()
            && self
                .checks
                .as_ref()
                .is_some_and(|checks| !checks.responses.is_empty());
        let candidates = self.candidates().iter();
        candidates
            .filter_map(|candidate| self.is_response_due(candidate).then_some(candidate.route))
            .chain(is_own_due.then_some(self.route))
    }

    pub(super) fn can_add_candidate(&self) -> bool {
        self.candidates().len() < MAX_CANDIDATES || self.select_eviction(false).is_some()
    }

    /// The candidate to give up before another is added. Forged sources that change with each
    /// packet displace one another, not the address that keeps sending. So do replays. Those that
    /// change more slowly are the least recently heard.
    pub(super) fn select_eviction(&self, is_for_duplicate: bool) -> Option<usize> {
        let candidates = self.candidates().iter().enumerate();
        let removable = candidates.filter(|(_, candidate)| !self.is_response_due(candidate));
        let weakest = removable.min_by_key(|(_, candidate)| {
            (
                candidate.is_target && candidate.result.is_some(),
                is_for_duplicate && candidate.has_newest_packet,
                candidate.packet_count > 1,
                candidate.last_received,
            )
        });
        weakest
            .map(|(index, _)| index)
            .filter(|_| self.candidates().len() >= MAX_CANDIDATES)
    }

    /// Whether the path is about to move to another address.
    pub(crate) fn has_target(&self) -> bool {
        self.candidates()
            .iter()
            .any(|candidate| candidate.is_target)
    }

    /// Whether the path has a target, and neither a packet nor its duplicate has come from the own address since.
    pub(crate) fn has_left_own_address(&self) -> bool {
        let checks = self.checks.as_ref().filter(|_| self.has_target());
        checks.is_some_and(|checks| !checks.is_own_address_alive && !checks.is_raced)
    }

    /// Client: whether `route` leads to the path's server, or is being probed.
    pub(crate) fn is_known_source(&self, route: FourTuple) -> bool {
        self.route.remote == route.remote
            || self
                .candidates()
                .iter()
                .any(|candidate| candidate.route == route)
    }

    /// The path's own route, and those of its candidates.
    pub(crate) fn list_routes(&self) -> impl Iterator<Item = FourTuple> {
        self.candidates()
            .iter()
            .map(|candidate| candidate.route)
            .chain([self.route])
    }

    /// Whether packets from `source` may be forwarded copies that have overtaken their originals.
    pub(crate) fn is_raced_from(&self, source: FourTuple) -> bool {
        self.checks
            .as_ref()
            .is_some_and(|checks| checks.is_raced && checks.find_candidate(source).is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::ConnectionId;
    use crate::{InterfaceId, PathId};

    #[test]
    fn peer_with_a_zero_length_id_migrates_without_another() {
        let [old, new] = [1, 2].map(|port| FourTuple {
            interface: InterfaceId(0),
            local_ip: None,
            remote: ([127, 0, 0, 1], port).into(),
        });
        for length in [0, 8] {
            let mut path = Path::new(PathId(0), old);
            path.remote_id = Some(RemoteId::new(
                0,
                ConnectionId::new(&vec![0; length]).unwrap(),
                None,
            ));
            assert_eq!(path.needs_other_id(new, 1), length > 0);
        }
    }
}
