//! The peer's frames about paths, path IDs and connection IDs, and the source addresses of its packets.

use std::time::Duration;

use super::{PacketSource, PathManager, ValidatedAddress};
use crate::context::EndpointContext;
use crate::path::{Candidate, RemoteId};
use crate::wire::{Frame, reject_frame};
use crate::{ErrorCode, FourTuple, PathId, TransportError};

/// A path that the peer abandoned is replaced after this long, so that a refusal causes no busy loop.
pub(super) const REOPEN_DELAY: Duration = Duration::from_secs(1);

impl PathManager<'_> {
    /// Handles a frame that came on `route` and names a path ID. It is ignored if that ID has been released.
    pub(crate) fn handle_frame(
        &mut self,
        context: &mut EndpointContext,
        route: FourTuple,
        frame: Frame<'_>,
    ) -> Result<(), TransportError> {
        let path = match frame {
            Frame::PathsBlocked(limit) => PathId(u32::try_from(limit).unwrap_or(u32::MAX)),
            Frame::NewConnectionId { path, .. } | Frame::RetireConnectionId { path, .. } => {
                path.unwrap_or_default()
            }
            Frame::PathAbandon { path, .. }
            | Frame::PathStatus { path, .. }
            | Frame::PathCidsBlocked { path, .. }
            | Frame::PathClasses { path, .. } => path,
            _ => return Ok(()),
        };
        let first_id = self.paths.first().and_then(|path| path.remote_id);
        let (index, Some(slot)) = (
            self.paths.find_live_index(path),
            self.ids.find_for_frame(path)?,
        ) else {
            return Ok(());
        };
        match frame {
            Frame::PathAbandon { .. } => self.handle_abandon(context, path),
            _ if slot.is_abandoned() => {}
            Frame::NewConnectionId { .. }
                if first_id.is_some_and(|remote| remote.id.is_empty()) =>
            {
                return Err(reject_frame(&frame, "follows a zero-length connection ID"));
            }
            Frame::NewConnectionId {
                sequence,
                retire_prior_to,
                id,
                token,
                ..
            } => {
                let remote = RemoteId::new(sequence, id, Some(token));
                slot.add_remote(remote, retire_prior_to, self.queues.control)?;
                self.paths.request_update();
                if let Some(mut validator) = index.and_then(|index| self.borrow_validator(index)) {
                    validator.refresh_remote_ids(context);
                }
            }
            Frame::RetireConnectionId { sequence, .. } => {
                slot.retire_issued(sequence, self.queues.control)?;
                self.paths.needs_update |= slot.iter_pairs().next().is_some();
                self.ids.issue_ids(self.queues.control);
            }
            Frame::PathStatus {
                sequence, backup, ..
            } => {
                slot.is_status_obsolete = sequence + 1 < slot.next_status_sequence;
                if sequence >= slot.next_status_sequence {
                    slot.next_status_sequence = sequence + 1;
                    slot.is_peer_backup = backup;
                    self.apply_peer_policy(context, index, route);
                }
            }
            Frame::PathClasses { policy, .. } if !slot.is_status_obsolete => {
                (slot.peer_classes, slot.peer_cost) = (policy.classes(), policy.cost());
                self.apply_peer_policy(context, index, route);
            }
            Frame::PathCidsBlocked { next_sequence, .. } if next_sequence > slot.next_issued() => {
                return Err(ErrorCode::PROTOCOL_VIOLATION.with_reason(format!(
                    "PATH_CIDS_BLOCKED expects sequence number {next_sequence}, but the next is {}",
                    slot.next_issued()
                )));
            }
            _ => {}
        }
        Ok(())
    }

    /// A policy that came on a `route` to which the client is migrating describes that link. It takes
    /// effect when the path has moved, or the link that it is leaving would carry barred classes.
    fn apply_peer_policy(
        &mut self,
        context: &mut EndpointContext,
        index: Option<usize>,
        route: FourTuple,
    ) {
        let is_new_link =
            |candidate: &Candidate| candidate.route == route && candidate.needs_own_id;
        if let Some(index) = index
            && (self.paths.get(index))
                .is_some_and(|path| !path.candidates().iter().any(is_new_link))
        {
            self.refresh_policy(context, index);
        }
    }

    /// Multipath section 3.4.
    fn handle_abandon(&mut self, context: &mut EndpointContext, path: PathId) {
        let retention = 3 * self
            .paths
            .get_largest_probe_timeout(&context.links, self.owner.max_ack_delay);
        if self.ids.get(path).is_some_and(|slot| !slot.is_abandoned()) {
            self.abandon_path(context, path, ErrorCode::NO_ERROR.0);
            self.paths.reopen_time = context.now + REOPEN_DELAY;
        }
        self.ids.schedule_release(path, context.now + retention);
    }

    /// RFC 9000 section 8.2.3: a response on any path validates the address that was challenged.
    pub(crate) fn handle_response(&mut self, context: &mut EndpointContext, data: u64) {
        for index in 0..self.paths.len() {
            if let Some(mut validator) = self.borrow_validator(index)
                && let Some(address) = validator.handle_response(context, data)
            {
                if address == ValidatedAddress::Own && validator.path.membership.is_some() {
                    self.mark_path_open(context, index);
                }
                return;
            }
        }
    }

    /// Handles a packet's source address, on a path that has validations in progress.
    pub(crate) fn handle_peer_migration(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        source: PacketSource,
        is_newest: bool,
    ) {
        let is_new_target = self
            .borrow_validator(index)
            .is_some_and(|mut validator| validator.select_target(context, source, is_newest));
        if !self.move_to_validated_target(context, index)
            && is_new_target
            && let Some(mut validator) = self.borrow_validator(index)
        {
            validator.challenge_own_address(context);
        }
    }

    /// Returns whether the path had a validated target, and has moved to it.
    pub(super) fn move_to_validated_target(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
    ) -> bool {
        let validator = self.borrow_validator(index);
        let Some(link) =
            validator.and_then(|mut validator| validator.adopt_validated_target(context))
        else {
            return false;
        };
        self.move_path(context, index, link);
        if let Some(mut validator) = self.borrow_validator(index) {
            validator.validate_mtu(context);
        }
        true
    }
}
