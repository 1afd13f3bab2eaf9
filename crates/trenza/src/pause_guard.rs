//! Keeps a process that was paused from acting on what its peer has abandoned in the meantime
//! (journal/gateway-pauses.md).

use std::pin::Pin;
use std::sync::Arc;
use std::time::Instant;
use std::{fmt, io};

use parking_lot::Mutex;
use thiserror::Error;
use trenza_proto::resumable::MAX_ACCEPT_DELAY;

use crate::resumable::{Driver, Receiver, StreamError};
use crate::{Connection, ConnectionError};

/// Waits, after a pause of over 1 s, until a stream's peer has answered.
///
/// What arrived before or during a pause stays readable, although the peer may have reported a
/// failure and repeated its request elsewhere. Use the guard between a read and its side effect.
#[derive(Clone)]
pub struct PauseGuard(GuardedPeer);

#[derive(Clone)]
enum GuardedPeer {
    Connection(Connection),
    Resumable(Driver),
    Relayed(Arc<RelayedPeer>),
}

type RelayRequest = Pin<Box<dyn Future<Output = io::Result<()>> + Send>>;

/// A stream's sender behind the relay that is the peer of `connection`.
struct RelayedPeer {
    connection: Connection,
    request_confirmation: Box<dyn Fn() -> RelayRequest + Send + Sync>,
    creation_time: Instant,
    /// The end of the latest pause after which the sender has answered.
    confirmed_pause_end: Mutex<Option<Instant>>,
}

impl RelayedPeer {
    fn find_unconfirmed_pause_end(&self) -> Option<Instant> {
        let pause_end = self.connection.0.worker.find_pause_end()?;
        let is_confirmed = pause_end + MAX_ACCEPT_DELAY < self.creation_time
            || *self.confirmed_pause_end.lock() >= Some(pause_end);
        (!is_confirmed).then_some(pause_end)
    }

    async fn ping_sender(&self) -> Result<(), ConfirmationError> {
        let result = (self.request_confirmation)().await;
        result.map_err(|error| ConfirmationError::Relay(Arc::new(error)))
    }

    async fn confirm_sender(&self) -> Result<(), ConfirmationError> {
        while let Some(pause_end) = self.find_unconfirmed_pause_end() {
            self.ping_sender().await?;
            *self.confirmed_pause_end.lock() = Some(pause_end);
        }
        Ok(())
    }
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
    /// The request of a [relayed](PauseGuard::for_relayed_stream) guard has failed.
    #[error("the relay did not confirm the stream's sender: {0}")]
    Relay(Arc<io::Error>),
}

impl PauseGuard {
    /// A guard for a stream whose sender is behind a relay, the peer of `connection`. After a pause it
    /// awaits `request_confirmation`, which makes the relay [ping](Connection::ping_peer)
    /// that sender. A stream's sink does not wait for it.
    pub fn for_relayed_stream<F: Future<Output = io::Result<()>> + Send + 'static>(
        connection: &Connection,
        request_confirmation: impl Fn() -> F + Send + Sync + 'static,
    ) -> Self {
        Self(GuardedPeer::Relayed(Arc::new(RelayedPeer {
            connection: connection.clone(),
            request_confirmation: Box::new(move || Box::pin(request_confirmation())),
            creation_time: Instant::now(),
            confirmed_pause_end: Mutex::default(),
        })))
    }

    /// Whether [`confirm_peer`](Self::confirm_peer) would succeed without waiting.
    pub fn is_peer_confirmed(&self) -> bool {
        match &self.0 {
            GuardedPeer::Connection(connection) => connection.is_peer_confirmed(),
            GuardedPeer::Resumable(driver) => driver.is_peer_confirmed(),
            GuardedPeer::Relayed(peer) => peer.find_unconfirmed_pause_end().is_none(),
        }
    }

    /// Waits until the peer has answered since the last pause. Cancel-safe.
    pub async fn confirm_peer(&self) -> Result<(), ConfirmationError> {
        match &self.0 {
            _ if self.is_peer_confirmed() => {}
            // Boxed so that the task of each stream keeps no room for it.
            GuardedPeer::Connection(connection) => Box::pin(connection.confirm_peer()).await?,
            GuardedPeer::Resumable(driver) => driver.confirm_peer().await?,
            GuardedPeer::Relayed(peer) => peer.confirm_sender().await?,
        }
        Ok(())
    }

    /// Waits for an answer that the peer sends after this call, also without a pause. On a resumable
    /// stream, it updates [`confirmed_offset`](crate::resumable::Sender::confirmed_offset). Cancel-safe.
    pub async fn ping_peer(&self) -> Result<(), ConfirmationError> {
        match &self.0 {
            GuardedPeer::Connection(connection) => Ok(connection.ping_peer().await?),
            GuardedPeer::Resumable(driver) => Ok(driver.ping_peer().await?),
            GuardedPeer::Relayed(peer) => peer.ping_sender().await,
        }
    }
}

impl Connection {
    /// A guard that calls [`confirm_peer`](Self::confirm_peer).
    pub fn create_pause_guard(&self) -> PauseGuard {
        PauseGuard(GuardedPeer::Connection(self.clone()))
    }
}

impl Receiver {
    /// A guard that waits for the stream's other end, not for a gateway.
    pub fn create_pause_guard(&self) -> PauseGuard {
        PauseGuard(GuardedPeer::Resumable(self.driver.clone()))
    }
}

impl fmt::Debug for PauseGuard {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PauseGuard").finish_non_exhaustive()
    }
}
