//! Brings everything that is derived from a connection's state up to date after any input: its paths,
//! its entries in the links' queues, and the application's events.

use super::Connection;
use crate::context::EndpointContext;
use crate::{Class, ErrorCode, Side};

/// How much of a connection an operation has left to update.
#[derive(Clone, Copy, Eq, PartialEq)]
pub(crate) enum UpdateScope {
    /// Only stream data was received, read or acknowledged, and no deadline has moved earlier.
    Receiver,
    Connection,
}

impl Connection {
    pub(crate) fn update(&mut self, context: &mut EndpointContext) {
        if self.close_reason().is_some() {
            return;
        }
        if self.paths.take_update_request() {
            self.update_paths(context);
            // Failing now saves the application from waiting for the idle timeout.
            if context.side == Side::Client
                && self.is_established()
                && !self.borrow_path_manager().has_viable_path()
            {
                let reason = "no connection ID is left for a new address";
                return self.close(
                    context,
                    ErrorCode::NO_VIABLE_PATH.with_reason(reason).into(),
                );
            }
            self.borrow_stall_recovery(context).on_paths_changed();
        }
        if self.get_path_owner().is_batching(context) && self.is_established() {
            self.ack_frequency.request_long_delay(&mut self.control);
        }
        if self.borrow_stall_recovery(context).detect_stalls() {
            self.borrow_path_manager()
                .visit_validators(|validator| validator.challenge_peer_address(context));
        }
        self.schedule(context);
        self.update_receiver(context);
    }

    /// The last step of `update`, which suffices for [`UpdateScope::Receiver`].
    pub(crate) fn update_receiver(&mut self, context: &mut EndpointContext) {
        self.account_memory(context);
        if self.is_established() && !self.defers_events(context) {
            self.flush_stream_events(context);
        }
    }

    /// Whether a change of the receiver's state needs all of `update`.
    pub(crate) fn needs_scheduling(&self) -> bool {
        self.streams.has_queued_controls() || !self.is_established()
    }

    fn update_paths(&mut self, context: &mut EndpointContext) {
        for index in 0..self.paths.len() {
            self.borrow_path_manager().update_path(context, index);
            let mut recovery = self.borrow_loss_recovery();
            recovery.detect_losses(context, index);
            if let Some(path) = recovery.reinject_in_flight_data(context, index) {
                // A copy on the slow link would replace the retransmission on the fast one.
                self.redundancy.remove_copies(path);
            }
        }
        self.paths.refresh_window_rtt(&context.links);
        self.paths.refresh_link_count(&context.links);
        if self.is_established() && self.handshake.is_none() {
            self.borrow_acknowledger().repeat_lost_acks(context);
            self.borrow_path_manager().update_path_set(context);
        }
    }

    /// Whether stream events wait for the pending acknowledgment. That bounds their delay and saves a
    /// cache miss.
    fn defers_events(&self, context: &EndpointContext) -> bool {
        self.get_path_owner().is_batching(context)
            && self.streams.default_class() != Class::Realtime
            && self.streams.can_defer_events()
            && self.paths.iter().any(|path| path.received.is_pending())
    }
}
