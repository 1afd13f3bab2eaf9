//! Identifiers, options and errors of resumable streams.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use thiserror::Error;

/// A stream fails after this long without an attachment. It covers an outage of 5 minutes, and the
/// time that the backlog of all streams then takes.
pub const DETACHED_TIMEOUT: Duration = Duration::from_secs(360);
/// How long a pipe stays open after its last frame, because closing it may discard that frame.
pub const LINGER_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest datagram of a [`StreamKind::Datagrams`] stream.
pub const MAX_DATAGRAM_LENGTH: usize = 128 << 10;
/// A relay resets an attachment with this code if it knows that the process at its other end has ended.
pub const CODE_PEER_GONE: u64 = 0x7200;
/// An end that discards an attachment at its stream's reset aborts the pipe with the start of this
/// range plus the reset's code.
pub const STREAM_RESET_CODES: Range<u64> = 1 << 32..1 << 33;
/// An end resets its stream with this code if the peer violates the protocol.
pub const CODE_PROTOCOL_VIOLATION: u64 = 0x7201;
/// A relay resets an attachment with this code if it cannot reach the accepting process.
pub const CODE_PEER_UNREACHABLE: u64 = 0x7202;

/// A random value that one accepting process has issued to one owner.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct SessionId(pub [u8; 16]);

/// The identity of a resumable stream.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd, Deserialize, Serialize)]
pub struct ResumableId {
    /// The session in which the client opened the stream.
    pub session: SessionId,
    /// Counts the session's streams from 0.
    pub number: u64,
}

impl fmt::Display for ResumableId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let session = u128::from_be_bytes(self.session.0);
        write!(formatter, "{session:032x}/{}", self.number)
    }
}

/// What a stream carries, in both directions.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub enum StreamKind {
    /// Bytes, in order and exactly once.
    Bytes,
    /// Whole datagrams, in order and at most once.
    Datagrams(Expiry),
    /// Bytes between a client and an application on several nodes. Each attachment ends in a
    /// stream of its own, which reads a part of the bytes, and the parts may overlap.
    Distributed,
}

/// When a datagram that the peer has not confirmed is dropped. Both are sent in whole milliseconds.
#[derive(Clone, Copy, Debug, Eq, PartialEq, Deserialize, Serialize)]
pub struct Expiry {
    /// The age at which it expires if no stall has delayed it.
    pub deadline: Duration,
    /// The most that stalls add to `deadline`.
    pub max_extension: Duration,
}

/// When both ends of a stream use its attachment through the standby gateway.
#[derive(Clone, Copy, Debug, Default, Eq, PartialEq, Deserialize, Serialize)]
pub enum Hedging {
    /// Never: the stream has one attachment, which moves when its gateway is suspected, fails or drains.
    Off,
    /// While the primary gateway's acknowledgments or the peer's reports are overdue.
    #[default]
    Delayed,
    /// Always. This saves the 100 ms or so that it takes to suspect a gateway. It is not the default
    /// because it doubles a feed's packets on the radio and in the backend. Use it for a feed that
    /// must stay under 100 ms of age through a crash (journal/resumable-streams.md).
    Permanent,
}

/// Why the accepting process refuses an attachment or a session request.
#[derive(Clone, Copy, Debug, Eq, Error, PartialEq)]
#[non_exhaustive]
pub enum Rejection {
    /// This process has not issued the session to this owner. It may have restarted.
    #[error("the session is unknown to the accepting process")]
    UnknownSession = 0,
    /// The stream with this number has ended.
    #[error("the stream has already ended")]
    Ended = 1,
    /// The owner has too many streams or sessions.
    #[error("the owner's limit of streams or sessions is reached")]
    LimitReached = 2,
}

/// Why a call on a resumable stream failed.
#[derive(Clone, Copy, Debug, Eq, Error, PartialEq)]
#[non_exhaustive]
pub enum StreamError {
    /// The peer reset the stream with this code.
    #[error("the peer reset the stream with code {0}")]
    Reset(u64),
    /// This end reset the stream with this code.
    #[error("the stream was reset locally with code {0}")]
    LocallyReset(u64),
    /// The accepting process refused an attachment.
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The peer's process has ended, or no relay reaches it.
    #[error("the process at the other end of the stream has ended or is unreachable")]
    PeerGone,
    /// The stream had no attachment for [`DETACHED_TIMEOUT`], or a node lost its attachment of a
    /// distributed stream.
    #[error("the stream has lost its attachments")]
    Detached,
    /// The peer violated the protocol.
    #[error("the peer violated the resumable stream protocol: {0}")]
    ProtocolViolation(&'static str),
    /// A write followed `finish`. The stream continues.
    #[error("the sending direction is already finished")]
    Finished,
    /// The call is for another [`StreamKind`]. The stream continues.
    #[error("the call does not apply to a stream of kind {0:?}")]
    WrongKind(StreamKind),
    /// A datagram had this length. The stream continues.
    #[error("a datagram of {0} bytes exceeds the limit of {MAX_DATAGRAM_LENGTH}")]
    DatagramTooLong(usize),
}
