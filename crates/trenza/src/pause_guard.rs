//! Keeps a process that was paused from acting on what its peer has abandoned in the meantime
//! (journal/gateway-pauses.md).

use std::fmt;

use thiserror::Error;

use crate::resumable::{Driver, StreamError};
use crate::{Connection, ConnectionError};

/// Waits, after a pause of over 1 s, until a stream's peer has answered.
///
/// What arrived before or during a pause stays readable, although the peer may have reported a
/// failure and repeated its request elsewhere. Use the guard between a read and its side effect.
#[derive(Clone)]
pub struct PauseGuard(pub(crate) GuardedPeer);

#[derive(Clone)]
pub(crate) enum GuardedPeer {
    Connection(Connection),
    Resumable(Driver),
}

/// Why a peer did not answer after a pause.
#[derive(Clone, Debug, Error)]
#[non_exhaustive]
pub enum ConfirmationError {
    /// The connection has ended.
    #[error(transparent)]
    Connection(#[from] ConnectionError),
    /// The resumable stream has failed.
    #[error(transparent)]
    Resumable(#[from] StreamError),
}

impl PauseGuard {
    /// Whether [`confirm_peer`](Self::confirm_peer) would succeed without waiting.
    pub fn is_peer_confirmed(&self) -> bool {
        match &self.0 {
            GuardedPeer::Connection(connection) => connection.is_peer_confirmed(),
            GuardedPeer::Resumable(driver) => driver.is_peer_confirmed(),
        }
    }

    /// Waits until the peer has answered since the last pause. Cancel-safe.
    pub async fn confirm_peer(&self) -> Result<(), ConfirmationError> {
        match &self.0 {
            _ if self.is_peer_confirmed() => {}
            // Boxed so that the task of each stream keeps no room for it.
            GuardedPeer::Connection(connection) => Box::pin(connection.confirm_peer()).await?,
            GuardedPeer::Resumable(driver) => driver.confirm_peer().await?,
        }
        Ok(())
    }
}

impl fmt::Debug for PauseGuard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PauseGuard").finish_non_exhaustive()
    }
}
