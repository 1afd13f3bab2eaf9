//! Which of the peer's connection IDs each address of a path is sent (RFC 9000 sections 5.1.2 and 9.5).
//!
//! An ID that is taken for an address has its reset token registered, until the ID is retired.

use std::time::Duration;

use super::{Connection, Control, Shared};
use crate::path::{Candidate, RemoteId};
use crate::{PathId, Route};

/// After this silence on the working links, a server stops waiting for a spare connection ID.
const SPARE_ID_TIMEOUT: Duration = Duration::from_millis(300);

impl Connection {
    fn take_spare_id(&mut self, shared: &mut Shared, path: PathId) -> Option<RemoteId> {
        let Some(spare) = self.ids.get_mut(path).and_then(|slot| slot.take_remote()) else {
            self.control.push(Control::IdsBlocked(path));
            return None;
        };
        if let Some(token) = spare.token {
            shared.reset_tokens.entry(token).or_insert(self.handle);
        }
        Some(spare)
    }

    fn retire_id(&mut self, shared: &mut Shared, path: PathId, id: RemoteId) {
        if let Some(token) = id
            .token
            .filter(|token| shared.reset_tokens.get(token) == Some(&self.handle))
        {
            shared.reset_tokens.remove(&token);
        }
        if let Some(slot) = self.ids.get_mut(path) {
            slot.retire_remote(id.sequence, &mut self.control);
        }
    }

    pub(super) fn take_remote_id(&mut self, shared: &mut Shared, index: usize) {
        let spare = self.take_spare_id(shared, self.paths[index].id);
        self.replace_remote_id(shared, index, spare);
    }

    pub(super) fn replace_remote_id(
        &mut self,
        shared: &mut Shared,
        index: usize,
        new: Option<RemoteId>,
    ) {
        if let Some(old) = std::mem::replace(&mut self.paths[index].remote_id, new) {
            self.retire_id(shared, self.paths[index].id, old);
        }
    }

    /// Replaces the IDs that the peer has retired, and supplies those that were missing.
    pub(super) fn refresh_remote_ids(&mut self, shared: &mut Shared, id: PathId) {
        self.needs_path_review = true;
        let Some(index) = self.find_live_path(id) else {
            return;
        };
        if !self.is_id_active(id, self.paths[index].remote_id) {
            self.take_remote_id(shared, index);
        }
        for position in 0..self.paths[index].candidates().len() {
            let candidate = &self.paths[index].candidates()[position];
            if candidate.needs_own_id && !self.is_id_active(id, candidate.own_id) {
                if let Some(old) = candidate.own_id {
                    self.retire_id(shared, id, old);
                }
                let spare = self.take_spare_id(shared, id);
                self.paths[index].get_checks_mut().candidates[position].own_id = spare;
            }
        }
    }

    fn is_id_active(&self, path: PathId, id: Option<RemoteId>) -> bool {
        id.zip(self.ids.get(path))
            .is_some_and(|(id, slot)| slot.is_remote_active(id.sequence))
    }

    pub(super) fn add_candidate(
        &mut self,
        shared: &mut Shared,
        index: usize,
        mut candidate: Candidate,
    ) {
        if candidate.needs_own_id {
            candidate.own_id = self.take_spare_id(shared, self.paths[index].id);
        }
        self.paths[index]
            .get_checks_mut()
            .candidates
            .push(candidate);
    }

    pub(super) fn remove_candidate(&mut self, shared: &mut Shared, index: usize, position: usize) {
        let path = &mut self.paths[index];
        let (path_id, candidate) = (path.id, path.get_checks_mut().candidates.remove(position));
        if let Some(own_id) = candidate.own_id {
            self.retire_id(shared, path_id, own_id);
        }
    }

    pub(super) fn remove_candidates(
        &mut self,
        shared: &mut Shared,
        index: usize,
        is_removed: impl Fn(&Candidate) -> bool,
    ) {
        while let Some(position) = self.paths[index].candidates().iter().position(&is_removed) {
            self.remove_candidate(shared, index, position);
        }
    }

    /// Ends all validations of the path.
    pub(super) fn clear_checks(&mut self, shared: &mut Shared, index: usize) {
        self.remove_candidates(shared, index, |_| true);
        self.paths[index].checks = None;
    }

    /// Client: stops probing the routes that `is_obsolete` selects.
    pub(crate) fn cancel_migrations(
        &mut self,
        shared: &mut Shared,
        is_obsolete: impl Fn(Route) -> bool,
    ) {
        for index in 0..self.paths.len() {
            self.remove_candidates(shared, index, |candidate| is_obsolete(candidate.route));
        }
    }

    /// Server: a spare ID can only be requested over a path that works. Without one, a candidate gets
    /// the path's own ID, which RFC 9000 section 9.5 forbids; the alternative is to lose the connection.
    pub(super) fn share_id_when_unreachable(&mut self, shared: &Shared, index: usize) {
        let paths = self.paths.iter();
        let links = paths.filter_map(|path| path.get_working_link(&shared.links));
        let last_received = links.map(|link| link.health.last_received()).max();
        for candidate in &mut self.paths[index].get_checks_mut().candidates {
            let is_reachable = last_received
                .is_some_and(|time| shared.now - time.max(candidate.start_time) < SPARE_ID_TIMEOUT);
            candidate.needs_own_id &= candidate.own_id.is_some() || is_reachable;
        }
    }
}
