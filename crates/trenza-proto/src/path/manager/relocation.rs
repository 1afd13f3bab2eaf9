//! Moving a foreign peer's broken path to another link, where abandonment would not be enough.
//!
//! noq retransmits an abandoned path's flight only after three of that path's probe timeouts, and its
//! client opens no replacement. But its server follows a path that migrates, and its client moves a
//! path to the address at which a challenge arrives (`journal/foreign-multipath-peers.md`).

use std::time::Duration;

use super::{PathManager, PathValidator, VALIDATION_TIMEOUT};
use crate::context::EndpointContext;
use crate::link::{BASE_MTU, LinkId};
use crate::path::{Candidate, MAX_CANDIDATES, PathState, Validation};
use crate::{ErrorCode, FourTuple, Instant};

const CHALLENGE_INTERVAL: Duration = Duration::from_millis(500);
/// A burst of two challenges, and the two repetitions within `VALIDATION_TIMEOUT`.
const VALIDATION_BYTES: u64 = 4 * BASE_MTU as u64;
/// Added to two RTTs, this is how long a client has to answer at another address.
const RESPONSE_MARGIN: Duration = Duration::from_millis(100);

impl PathManager<'_> {
    /// Client: migrates the path at `index` to `link`, beside the path that is there. Returns false if it
    /// has no spare connection ID, or its present link would get no new path ID.
    pub(super) fn migrate_broken_path(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        link: LinkId,
    ) -> bool {
        let slot = self.paths.get(index).and_then(|path| self.ids.get(path.id));
        if !slot.is_some_and(|slot| slot.has_spare_remote())
            || self.ids.iter_unused().next().is_none()
        {
            return false;
        }
        self.abandon_duplicate_path(context);
        if let Some(mut validator) = self.borrow_validator(index) {
            validator.clear_checks(context);
            validator.take_remote_id(context);
        }
        self.move_path(context, index, link);
        true
    }

    /// Frees the path ID that the previous migration has kept in use.
    fn abandon_duplicate_path(&mut self, context: &mut EndpointContext) {
        let duplicate = self.paths.iter().enumerate().find(|(index, path)| {
            let mut earlier = self.paths.iter().take(*index);
            path.link_id().is_some() && earlier.any(|other| other.link_id() == path.link_id())
        });
        if let Some((_, path)) = duplicate {
            self.abandon_path(context, path.id, ErrorCode::NO_ERROR.0);
        }
    }

    /// Server: challenges the address of `link` on the path at `index`. Returns when the answer is overdue.
    pub(super) fn challenge_working_address(
        &mut self,
        context: &EndpointContext,
        index: usize,
        link: LinkId,
    ) -> Option<Instant> {
        let (link, mut validator) = (context.links.get(link)?, self.borrow_validator(index)?);
        if validator.path.find_candidate_mut(link.route()).is_none() {
            validator.start_challenges(context.now, link.route());
        }
        let candidate = (validator.path.find_candidate_mut(link.route()))
            .filter(|candidate| candidate.own_id.is_some())?;
        Some(candidate.last_received + 2 * link.rtt.min() + RESPONSE_MARGIN)
    }

    /// Server: keeps the address of the broken path at `index` for `challenge_former_addresses`.
    pub(super) fn record_former_address(&mut self, context: &EndpointContext, index: usize) {
        let links = &context.links;
        if let Some(link) = self.paths.get(index).and_then(|path| path.get_link(links)) {
            let connection_count = links.peers.get_members(link.peer()).len().max(1);
            let received_bytes = link.received_bytes() / connection_count as u64;
            (self.paths.former_addresses.get_or_insert_default())
                .insert(link.route(), received_bytes);
        }
    }

    /// Server: challenges the former addresses that have no path, if the one at `index` is the first open one.
    pub(super) fn challenge_former_addresses(&mut self, now: Instant, index: usize) {
        if (self.paths.iter()).position(|path| path.state == PathState::Open) != Some(index) {
            return;
        }
        let mut addresses = self.paths.former_addresses.take();
        for address in addresses.iter_mut().flat_map(|list| list.iter_mut()) {
            let has_path = (self.paths.iter())
                .any(|path| path.state == PathState::Open && path.route == address.route);
            if !has_path
                && address.amplification_budget >= VALIDATION_BYTES
                && let Some(mut validator) = self.borrow_validator(index)
                && validator.start_challenges(now, address.route)
            {
                address.amplification_budget -= VALIDATION_BYTES;
            }
        }
        self.paths.former_addresses = addresses;
    }
}

impl PathValidator<'_> {
    /// Returns false if `route` is being validated already, or the path has no room for a candidate.
    fn start_challenges(&mut self, now: Instant, route: FourTuple) -> bool {
        if self.path.find_candidate_mut(route).is_none()
            && self.path.candidates().len() < MAX_CANDIDATES
        {
            self.add_candidate(Candidate::new(now, route, true));
        }
        let candidate = self.path.find_candidate_mut(route);
        let Some(candidate) = candidate.filter(|candidate| candidate.validation.is_none()) else {
            return false;
        };
        candidate.validation = Some(Validation::new(2, CHALLENGE_INTERVAL, VALIDATION_TIMEOUT));
        candidate.amplification_budget = candidate.amplification_budget.max(VALIDATION_BYTES);
        candidate.last_received = now;
        true
    }
}
