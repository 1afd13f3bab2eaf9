//! Changes of a connection that an application may follow.

use tokio::sync::broadcast::{Receiver, error::RecvError};

use crate::PathEvent;

pub(crate) const EVENT_CAPACITY: usize = 64;

/// A change of a connection.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
#[non_exhaustive]
pub enum ConnectionEvent {
    /// A path opened, moved or closed.
    Path(PathEvent),
    /// No link works. The connection waits for one until its idle timeout.
    Stalled,
    /// A link works again.
    Resumed,
    /// New connections go to another gateway: this one is about to stop, or this connection is movable and
    /// a better-ranked gateway has returned.
    Draining,
}

/// A connection's events. A reader that falls more than 64 events behind misses the oldest.
#[derive(Debug)]
pub struct Events(pub(crate) Option<Receiver<ConnectionEvent>>);

impl Events {
    /// The next event, or `None` once the connection has ended. Cancel-safe.
    pub async fn next(&mut self) -> Option<ConnectionEvent> {
        loop {
            match self.0.as_mut()?.recv().await {
                Err(RecvError::Lagged(_)) => {}
                result => return result.ok(),
            }
        }
    }
}
