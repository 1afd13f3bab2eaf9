//! Passes address changes to the path manager, and moves the paths that it has validated.

use std::time::Duration;

use super::Connection;
use super::receive::Arrival;
use crate::context::EndpointContext;
use crate::link::LinkId;
use crate::path::{PathManager, PathOwner, PathValidator, ValidatedAddress};
use crate::{ErrorCode, Side};

impl Connection {
    pub(super) fn get_path_owner(&self) -> PathOwner {
        PathOwner {
            handle: self.handle,
            has_fleet_extension: self.peer.fleet_extension,
            peer: self.registration.peer.map(|(peer, _)| peer),
            max_ack_delay: self.peer.max_ack_delay,
        }
    }

    pub(crate) fn borrow_path_manager(&mut self) -> PathManager<'_> {
        PathManager::new(
            self.get_path_owner(),
            &mut self.paths,
            &mut self.ids,
            &mut self.control,
            &mut self.needs_path_update,
        )
    }

    pub(super) fn borrow_path_validator(&mut self, index: usize) -> PathValidator<'_> {
        self.borrow_path_manager().into_validator(index)
    }

    pub(super) fn get_standard_timeout(
        &self,
        context: &EndpointContext,
        link: Option<LinkId>,
    ) -> Duration {
        self.get_path_owner().get_standard_timeout(context, link)
    }

    /// Handles a packet's source address, on a path that has validations in progress.
    pub(super) fn handle_peer_migration(
        &mut self,
        context: &mut EndpointContext,
        arrival: &Arrival,
        is_newest: bool,
    ) {
        let index = arrival.path_index;
        let is_new_target =
            self.borrow_path_validator(index)
                .select_target(context, arrival.source(), is_newest);
        if !self.move_to_validated_target(context, index) && is_new_target {
            self.borrow_path_validator(index)
                .challenge_own_address(context);
        }
    }

    /// RFC 9000 section 8.2.3: a response on any path validates the address that was challenged.
    pub(super) fn handle_response(&mut self, context: &mut EndpointContext, data: u64) {
        for index in 0..self.paths.len() {
            if let Some(address) = self
                .borrow_path_validator(index)
                .handle_response(context, data)
            {
                if address == ValidatedAddress::Own && self.paths[index].membership.is_some() {
                    self.mark_path_open(context, index);
                }
                return;
            }
        }
    }

    /// Returns whether the path had a validated target, and has moved to it.
    fn move_to_validated_target(&mut self, context: &mut EndpointContext, index: usize) -> bool {
        let Some(link) = self
            .borrow_path_validator(index)
            .adopt_validated_target(context)
        else {
            return false;
        };
        self.move_path(context, index, link);
        self.borrow_path_validator(index).validate_mtu(context);
        true
    }

    /// Moves to a target that has been validated, and ends the validations that have timed out.
    pub(super) fn update_addresses(&mut self, context: &mut EndpointContext, index: usize) {
        self.move_to_validated_target(context, index);
        self.borrow_path_validator(index)
            .expire_validations(context);
    }

    /// Fails a connection that has neither an address nor an ID for a new one, so that the application
    /// need not wait for the idle timeout. Returns whether it did.
    pub(super) fn close_without_ids(&mut self, context: &mut EndpointContext) -> bool {
        let is_exhausted = context.side == Side::Client
            && self.is_established()
            && !self.borrow_path_manager().has_viable_path();
        if is_exhausted {
            let error =
                ErrorCode::NO_VIABLE_PATH.with_reason("no connection ID is left for a new address");
            self.close(context, error.into());
        }
        is_exhausted
    }
}
