//! Confines a panic to the connection that was being processed.
//!
//! The connection's state may be inconsistent afterwards, so it is closed and its streams become
//! unreadable. `endpoint::isolation` then repairs the links that it shared with other connections.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};

use tracing::error;

use super::Connection;
use crate::context::EndpointContext;
use crate::link::LinkId;
use crate::{ConnectionError, ErrorCode};

impl Connection {
    /// Runs `operation`. Returns `None` if it panicked, in which case the connection is aborted.
    #[inline]
    pub(crate) fn run_isolated<T>(
        &mut self,
        context: &mut EndpointContext,
        operation: impl FnOnce(&mut Self, &mut EndpointContext) -> T,
    ) -> Option<T> {
        match catch_unwind(AssertUnwindSafe(|| operation(self, context))) {
            Ok(result) => Some(result),
            Err(panic) if !context.isolates_panics => resume_unwind(panic),
            Err(_) => {
                self.abort(context);
                None
            }
        }
    }

    /// Closes the connection with INTERNAL_ERROR. If closing panics too, its state is discarded,
    /// and the peer learns of that from a stateless reset.
    #[cold]
    pub(crate) fn abort(&mut self, context: &mut EndpointContext) {
        let remote = self.paths.first().map(|path| path.route().remote);
        error!(
            connection = self.handle.slot,
            ?remote,
            "closing a connection after an internal error"
        );
        context.stats.internal_errors += 1;
        if !self.is_drained() {
            let peer = self.registration.peer.map(|(peer, _)| peer);
            context.aborted.push((self.handle, peer));
        }
        let error = ConnectionError::from(
            ErrorCode::INTERNAL_ERROR.with_reason("panic while processing the connection"),
        );
        if self.close_reason().is_some()
            || catch_unwind(AssertUnwindSafe(|| {
                self.close_after_panic(context, error.clone())
            }))
            .is_err()
        {
            self.paths.clear(&mut context.links);
            context
                .reset_tokens
                .retain(|_, owner| *owner != self.handle);
            self.skip_closing_period(context, error);
        }
        self.registration.is_aborted = true;
    }

    /// The bytes that the connection has in the congestion window of `link`.
    pub(crate) fn count_bytes_in_flight(&self, context: &EndpointContext, link: LinkId) -> u64 {
        let paths = self
            .paths
            .iter()
            .filter(|path| path.link_id() == Some(link));
        let packets = paths
            .flat_map(|path| path.sent.iter())
            .filter(|packet| packet.is_in_flight);
        let handshake = self
            .handshake
            .iter()
            .filter(|_| self.find_handshake_link(context) == Some(link));
        handshake
            .flat_map(|handshake| handshake.link_flight())
            .chain(packets.map(|packet| &packet.info))
            .map(|info| u64::from(info.size))
            .sum()
    }
}
