//! Which of the peer's connection IDs each address of a path is sent (RFC 9000 sections 5.1.2 and 9.5).
//!
//! An ID has its reset token registered from its first packet until it is retired (section 10.3.1).

use super::PathValidator;
use crate::context::EndpointContext;
use crate::control::Control;
use crate::path::{Candidate, RemoteId};
use crate::{FourTuple, PathId};

impl PathValidator<'_> {
    fn take_id(&mut self, path: PathId, local_sequence: Option<u32>) -> Option<RemoteId> {
        let id = self
            .ids
            .get_mut(path)
            .and_then(|slot| slot.take_remote(local_sequence));
        if id.is_none() {
            self.control.push(Control::IdsBlocked(path));
        }
        id
    }

    /// Notes a packet to the candidate at `candidate_index`, or else to the path's own address.
    pub(crate) fn use_remote_id(
        &mut self,
        context: &mut EndpointContext,
        candidate_index: Option<usize>,
    ) {
        if let Some(id) = self.path.select_id_mut(candidate_index)
            && !std::mem::replace(&mut id.is_used, true)
            && let Some(token) = id.token
        {
            context
                .reset_tokens
                .entry(token)
                .or_insert(self.owner.handle);
        }
    }

    fn retire_id(&mut self, context: &mut EndpointContext, path: PathId, id: RemoteId) {
        if let Some(token) = id
            .token
            .filter(|token| context.reset_tokens.get(token) == Some(&self.owner.handle))
        {
            context.reset_tokens.remove(&token);
        }
        if let Some(slot) = self.ids.get_mut(path) {
            slot.retire_remote(id.sequence, self.control);
        }
    }

    pub(crate) fn take_remote_id(&mut self, context: &mut EndpointContext) {
        let spare = self.take_id(self.path.id, None);
        self.replace_remote_id(context, spare);
    }

    /// Replaces a client's handshake ID, which has no reset token (section 18.2), if there is a spare.
    pub(crate) fn take_id_with_reset_token(&mut self, context: &mut EndpointContext) {
        if self.path.remote_id.is_some_and(|id| id.token.is_none())
            && (self.ids.get(self.path.id)).is_some_and(|slot| slot.has_spare_remote())
        {
            self.take_remote_id(context);
        }
    }

    pub(crate) fn replace_remote_id(
        &mut self,
        context: &mut EndpointContext,
        new: Option<RemoteId>,
    ) {
        if let (Some(new), Some(slot)) = (new, self.ids.get_mut(self.path.id)) {
            slot.unpair_remote(new.sequence);
        }
        if let Some(old) = std::mem::replace(&mut self.path.remote_id, new) {
            self.retire_id(context, self.path.id, old);
        }
    }

    /// Replaces the IDs that the peer has retired, and supplies those that were missing.
    pub(crate) fn refresh_remote_ids(&mut self, context: &mut EndpointContext) {
        let id = self.path.id;
        if !self.is_id_active(id, self.path.remote_id) {
            self.take_remote_id(context);
        }
        for position in 0..self.path.candidates().len() {
            let candidate = &self.path.candidates()[position];
            if candidate.needs_own_id && !self.is_id_active(id, candidate.own_id) {
                if let Some(old) = candidate.own_id {
                    self.retire_id(context, id, old);
                }
                self.take_candidate_id(position);
            }
        }
    }

    /// Server: decides which address gets the peer's last ID, after a packet on `route`. The path's own
    /// address gives up only an ID that it has not used.
    ///
    /// Only the newest non-probing packet (`is_newest`) shows where the peer is. After another from a
    /// new address, the ID is reserved for a probe timeout, in which either address can claim it.
    pub(super) fn reassign_last_id(
        &mut self,
        context: &mut EndpointContext,
        route: FourTuple,
        is_newest: bool,
    ) {
        let path = &mut *self.path;
        let (path_id, local_sequence) = (path.id, path.local_sequence);
        if path.is_at(route) {
            // The target was a forged copy's address. It may share the ID, as after a NAT rebinding.
            if path.remote_id.is_none()
                && let Some(slot) = self.ids.get_mut(path_id)
                && let Some(id) = slot.take_remote(Some(local_sequence))
            {
                for candidate in &mut path.get_checks_mut().candidates {
                    let shared_id = candidate.own_id.take_if(|own| own.sequence == id.sequence);
                    candidate.needs_own_id &= shared_id.is_none();
                }
                self.replace_remote_id(context, Some(id));
                *self.needs_path_update = true;
            }
            return;
        }
        let lacks_id = |candidate: &Candidate| {
            candidate.route == route && candidate.needs_own_id && candidate.own_id.is_none()
        };
        let Some(position) = path.candidates().iter().position(lacks_id) else {
            return;
        };
        let Some(slot) = self.ids.get_mut(path_id) else {
            return;
        };
        if let Some(id) = path.remote_id.take_if(|id| !id.is_used) {
            slot.release_remote(id.sequence);
        }
        if !slot.has_spare_remote() {
            return;
        }
        if is_newest {
            self.take_candidate_id(position);
        } else {
            let end = context.now + path.get_probe_timeout(&context.links);
            path.get_checks_mut().id_reservation_end.get_or_insert(end);
        }
    }

    /// Gives a reserved ID that no address has claimed to the one that was heard last.
    pub(super) fn expire_id_reservation(&mut self, context: &mut EndpointContext) {
        let Some(checks) = &mut self.path.checks else {
            return;
        };
        if checks
            .id_reservation_end
            .take_if(|end| *end <= context.now)
            .is_none()
        {
            return;
        }
        let lacks_id = |candidate: &Candidate| {
            candidate.has_newest_packet && candidate.needs_own_id && candidate.own_id.is_none()
        };
        if let Some(position) = self.path.candidates().iter().position(lacks_id) {
            self.take_candidate_id(position);
        }
        self.refresh_remote_ids(context);
    }

    fn is_id_active(&self, path: PathId, id: Option<RemoteId>) -> bool {
        id.zip(self.ids.get(path))
            .is_some_and(|(id, slot)| slot.is_remote_active(id.sequence))
    }

    fn take_candidate_id(&mut self, position: usize) {
        let path = &*self.path;
        let candidate = &path.candidates()[position];
        let local_sequence = candidate
            .local_sequence
            .filter(|_| path.has_local_address_of(candidate.route));
        let id = self.take_id(path.id, local_sequence);
        self.path.get_checks_mut().candidates[position].own_id = id;
    }

    pub(super) fn add_candidate(&mut self, candidate: Candidate) {
        let candidates = &mut self.path.get_checks_mut().candidates;
        let (position, needs_own_id) = (candidates.len(), candidate.needs_own_id);
        candidates.push(candidate);
        if needs_own_id {
            self.take_candidate_id(position);
        }
    }

    pub(super) fn remove_candidate(&mut self, context: &mut EndpointContext, position: usize) {
        let path = &mut *self.path;
        let (path_id, candidate) = (path.id, path.get_checks_mut().candidates.remove(position));
        if let (Some(own_id), Some(slot)) = (candidate.own_id, self.ids.get(path_id))
            && slot
                .iter_pairs()
                .all(|(paired, _)| paired.sequence != own_id.sequence)
        {
            self.retire_id(context, path_id, own_id);
        }
    }

    /// Server: retires paired IDs that no address has. One stays if `keeps_active` and the client may
    /// still use its partner, unless a spare is needed: during an outage nothing would replace it.
    pub(super) fn retire_paired_ids(&mut self, context: &mut EndpointContext, keeps_active: bool) {
        let path = &*self.path;
        let (path_id, Some(slot)) = (path.id, self.ids.get(path.id)) else {
            return;
        };
        let is_needed = |id: RemoteId, partner: u32| {
            let held = path
                .candidates()
                .iter()
                .filter_map(|candidate| candidate.own_id);
            held.chain(path.remote_id)
                .any(|held| held.sequence == id.sequence)
                || (keeps_active && slot.is_issued(partner) && slot.has_spare_remote())
        };
        let obsolete: Vec<_> = slot
            .iter_pairs()
            .filter(|(id, partner)| !is_needed(*id, *partner))
            .collect();
        for (id, _) in obsolete {
            self.retire_id(context, path_id, id);
        }
    }

    pub(super) fn remove_candidates(
        &mut self,
        context: &mut EndpointContext,

        is_removed: impl Fn(&Candidate) -> bool,
    ) {
        while let Some(position) = self.path.candidates().iter().position(&is_removed) {
            self.remove_candidate(context, position);
        }
    }

    /// Ends all validations of the path.
    pub(crate) fn clear_checks(&mut self, context: &mut EndpointContext) {
        self.remove_candidates(context, |_| true);
        self.path.checks = None;
    }
}
