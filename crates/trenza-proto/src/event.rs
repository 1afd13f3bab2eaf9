//! What an endpoint tells its application.

use crate::{ConnectionError, ConnectionHandle, DialId, FourTuple, PathId, StreamEvent};

/// An event of an endpoint.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub enum Event {
    /// A client completed its handshake. Of the handshakes that one dial races, only the winner counts.
    Accepted(ConnectionHandle),
    /// A dial succeeded.
    Connected {
        /// What `connect` returned.
        dial: DialId,
        /// The new connection.
        connection: ConnectionHandle,
    },
    /// A dial failed on every gateway.
    ConnectFailed {
        /// What `connect` returned.
        dial: DialId,
        /// The last gateway's error.
        error: ConnectionError,
    },
    /// Something happened on a connection.
    Connection(ConnectionHandle, ConnectionEvent),
}

/// An event of one connection.
#[derive(Clone, Debug, PartialEq)]
#[non_exhaustive]
pub enum ConnectionEvent {
    /// A stream changed.
    Stream(StreamEvent),
    /// The datagram queue is no longer empty.
    DatagramReceived,
    /// The peer acknowledged the [`send_ping`](crate::ConnectionRef::send_ping) with this token.
    PingAcknowledged(u32),
    /// A path changed.
    Path(PathEvent),
    /// No link works. The connection waits for one until its idle timeout.
    Stalled,
    /// A link works again.
    Resumed,
    /// New connections go to another gateway: this one is about to stop, or this connection is movable and
    /// a better-ranked gateway has returned.
    Draining,
    /// A new connection would have a better gateway or certificate, although this one keeps working.
    /// It occurs only after [`allow_supersession`](crate::ConnectionRef::allow_supersession).
    Superseded,
    /// The connection ended. No event follows.
    Closed(ConnectionError),
}

/// A change of a connection's paths.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
#[non_exhaustive]
pub enum PathEvent {
    /// A path's address was validated, and it can carry data.
    Opened {
        /// The path.
        path: PathId,
        /// Its address.
        route: FourTuple,
    },
    /// A path moved to another validated address.
    Migrated {
        /// The path.
        path: PathId,
        /// Its new address.
        route: FourTuple,
    },
    /// An opened path was abandoned.
    Closed {
        /// The path.
        path: PathId,
        /// Its last address.
        route: FourTuple,
    },
}
