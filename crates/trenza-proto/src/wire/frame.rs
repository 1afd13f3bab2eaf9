//! Frames, which borrow their data from the packet.

use std::net::SocketAddr;

use super::PathPolicy;
use super::frame_type::*;
use super::{Ack, ConnectionId, ResetToken};
use crate::{Direction, ErrorCode, PathId, StreamId, TransportError};

/// A frame of RFC 9000 section 19 or of an extension. Fields are those of the specification.
///
/// A `path` of `None` selects the form of RFC 9000, which concerns path 0.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Frame<'a> {
    Padding,
    Ping,
    Ack(Ack<'a>),
    Crypto {
        offset: u64,
        data: &'a [u8],
    },
    NewToken(&'a [u8]),
    Stream(StreamFrame<'a>),
    Datagram(&'a [u8]),
    NewConnectionId {
        path: Option<PathId>,
        sequence: u64,
        retire_prior_to: u64,
        id: ConnectionId,
        token: ResetToken,
    },
    RetireConnectionId {
        path: Option<PathId>,
        sequence: u64,
    },
    PathChallenge(u64),
    PathResponse(u64),
    /// `frame_type` is `None` if the application closes the connection.
    Close {
        code: u64,
        frame_type: Option<u64>,
        reason: &'a [u8],
    },
    HandshakeDone,
    AckFrequency {
        sequence: u64,
        threshold: u64,
        max_delay_us: u64,
        reordering: u64,
    },
    ImmediateAck,
    PathAbandon {
        path: PathId,
        code: u64,
    },
    PathStatus {
        path: PathId,
        sequence: u64,
        backup: bool,
    },
    MaxPathId(u64),
    PathsBlocked(u64),
    PathCidsBlocked {
        path: PathId,
        next_sequence: u64,
    },
    ObservedAddress {
        sequence: u64,
        address: SocketAddr,
    },
    /// Fleet extension: the classes that the peer may send on `path`, and its cost.
    PathClasses {
        path: PathId,
        policy: PathPolicy,
    },
    /// Fleet extension: a number that tells the sender from a predecessor whose connections it
    /// cannot reset.
    Instance(u64),
    /// Fleet extension: the server is shutting down, and new connections should go elsewhere.
    Drain,
    /// Fleet extension: packets queue up at the server, so a delay is no sign of a failing link.
    Overload {
        queue_delay_ms: u64,
        /// The bytes per second of `bulk` data that the server has time for on each link.
        bulk_rate: u64,
    },
    /// Fleet extension: asks for `ResetCheckDone` with this token once the peer's present stream
    /// resets are acknowledged.
    ResetCheck(u32),
    ResetCheckDone(u32),
    /// Fleet extension: when the largest packet of the packet's next ACK frame arrived, in
    /// microseconds of the sender's clock, modulo 2^32.
    ReceiveTime(u32),
}

/// The frames that concern streams and their flow control.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum StreamFrame<'a> {
    Data {
        id: StreamId,
        offset: u64,
        data: &'a [u8],
        fin: bool,
    },
    Reset {
        id: StreamId,
        code: u64,
        final_size: u64,
    },
    StopSending {
        id: StreamId,
        code: u64,
    },
    MaxData(u64),
    MaxStreamData {
        id: StreamId,
        limit: u64,
    },
    MaxStreams {
        direction: Direction,
        limit: u64,
    },
    /// Fleet extension: every byte of the stream before `offset` has arrived.
    Received {
        id: StreamId,
        offset: u64,
    },
    DataBlocked(u64),
    StreamDataBlocked {
        id: StreamId,
        limit: u64,
    },
    StreamsBlocked {
        direction: Direction,
        limit: u64,
    },
}

impl Frame<'_> {
    /// RFC 9000 section 13.2.1.
    pub fn is_ack_eliciting(&self) -> bool {
        !matches!(
            self,
            Self::Padding
                | Self::Ack(_)
                | Self::ReceiveTime(_)
                | Self::Stream(StreamFrame::Received { .. })
                | Self::Overload { .. }
                | Self::Close { .. }
        )
    }

    /// Whether the frame alone does not move a path to a new address (RFC 9000 section 9.1).
    /// Address discovery makes OBSERVED_ADDRESS a probing frame too.
    pub fn is_probing(&self) -> bool {
        matches!(
            self,
            Self::Padding
                | Self::PathChallenge(_)
                | Self::PathResponse(_)
                | Self::NewConnectionId { .. }
                | Self::ObservedAddress { .. }
        )
    }

    /// Whether the multipath draft defines the frame, so that it needs that extension.
    pub fn is_multipath(&self) -> bool {
        matches!(
            self.frame_type(),
            PATH_ACK | PATH_ABANDON..=PATH_CIDS_BLOCKED
        )
    }

    /// The type with which [`Writer::put_frame`](super::Writer::put_frame) encodes the frame.
    pub fn frame_type(&self) -> u64 {
        match self {
            Self::Padding => PADDING,
            Self::Ping => PING,
            Self::Ack(Ack { path: None, .. }) => ACK,
            Self::Ack(_) => PATH_ACK,
            Self::Crypto { .. } => CRYPTO,
            Self::NewToken(_) => NEW_TOKEN,
            Self::Stream(frame) => frame.frame_type(),
            Self::Datagram(_) => DATAGRAM_WITH_LENGTH,
            Self::NewConnectionId { path: None, .. } => NEW_CONNECTION_ID,
            Self::NewConnectionId { .. } => PATH_NEW_CONNECTION_ID,
            Self::RetireConnectionId { path: None, .. } => RETIRE_CONNECTION_ID,
            Self::RetireConnectionId { .. } => PATH_RETIRE_CONNECTION_ID,
            Self::PathChallenge(_) => PATH_CHALLENGE,
            Self::PathResponse(_) => PATH_RESPONSE,
            Self::Close {
                frame_type: None, ..
            } => APPLICATION_CLOSE,
            Self::Close { .. } => TRANSPORT_CLOSE,
            Self::HandshakeDone => HANDSHAKE_DONE,
            Self::AckFrequency { .. } => ACK_FREQUENCY,
            Self::ImmediateAck => IMMEDIATE_ACK,
            Self::PathAbandon { .. } => PATH_ABANDON,
            Self::PathStatus { backup: true, .. } => PATH_STATUS_BACKUP,
            Self::PathStatus { .. } => PATH_STATUS_AVAILABLE,
            Self::MaxPathId(_) => MAX_PATH_ID,
            Self::PathsBlocked(_) => PATHS_BLOCKED,
            Self::PathCidsBlocked { .. } => PATH_CIDS_BLOCKED,
            Self::ObservedAddress { address, .. } if address.is_ipv4() => OBSERVED_IPV4_ADDRESS,
            Self::ObservedAddress { .. } => OBSERVED_IPV6_ADDRESS,
            Self::PathClasses { .. } => PATH_CLASSES,
            Self::Instance(_) => INSTANCE,
            Self::ReceiveTime(_) => RECEIVE_TIME,
            Self::Drain => DRAIN,
            Self::ResetCheck(_) => RESET_CHECK,
            Self::ResetCheckDone(_) => RESET_CHECK_DONE,
            Self::Overload { .. } => OVERLOAD,
        }
    }
}

impl StreamFrame<'_> {
    /// See [`Frame::frame_type`].
    pub fn frame_type(&self) -> u64 {
        match *self {
            Self::Data { offset, fin, .. } => compose_stream_type(offset, fin) | STREAM_LENGTH_BIT,
            Self::Reset { .. } => RESET_STREAM,
            Self::StopSending { .. } => STOP_SENDING,
            Self::MaxData(_) => MAX_DATA,
            Self::MaxStreamData { .. } => MAX_STREAM_DATA,
            Self::MaxStreams { direction, .. } => MAX_STREAMS_BIDI + direction as u64,
            Self::Received { .. } => STREAM_RECEIVED,
            Self::DataBlocked(_) => DATA_BLOCKED,
            Self::StreamDataBlocked { .. } => STREAM_DATA_BLOCKED,
            Self::StreamsBlocked { direction, .. } => STREAMS_BLOCKED_BIDI + direction as u64,
        }
    }
}

/// The type of a STREAM frame without a Length field (RFC 9000 section 19.8).
pub(super) fn compose_stream_type(offset: u64, fin: bool) -> u64 {
    STREAM | (u64::from(offset != 0) * STREAM_OFFSET_BIT) | (u64::from(fin) * STREAM_FIN_BIT)
}

/// A PROTOCOL_VIOLATION that names the type of `frame`.
pub(crate) fn reject_frame(frame: &Frame<'_>, reason: &str) -> TransportError {
    let frame_type = frame.frame_type();
    let reason = format!("frame type {frame_type:#x} {reason}");
    TransportError {
        frame_type,
        ..ErrorCode::PROTOCOL_VIOLATION.with_reason(reason)
    }
}
