//! What the agent and the gateway say on a stream before its payload.
//!
//! The ALPN protocol is `trenza/1`. The agent opens bidirectional streams, each of which begins with a
//! [`Request`]: a 32-bit big-endian length, and then that much JSON. Unknown fields are ignored.
//!
//! | Request | What follows |
//! | --- | --- |
//! | `tcp` | The connection's bytes, in both directions |
//! | `udp` | For each datagram, its 16-bit length, the 16-bit microseconds since the previous one, and its payload. Each direction numbers its datagrams from 0 |
//! | `session`, `attach` | The format of resumable streams. Each UDP payload follows its 16-bit interval |
//! | `upload` | The file's content, while the gateway sends [replies](crate::upload::Reply) |
//! | `report` | The report, of at most 24 KiB. The gateway answers with one byte, which asks for heartbeats |
//!
//! A stream is refused by a reset with the code of a [`Refusal`]. An empty unidirectional
//! stream from the gateway says that a service has a new connector, so its forward asks for a session again.

mod control;

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use trenza::resumable::{CODE_PEER_GONE, CODE_PEER_UNREACHABLE, ResumableId, StreamError};
use trenza::{ReadError, ReadExactError, RecvStream, SendStream, WriteError};

pub use self::control::ControlStream;
use crate::upload::Manifest;
pub use crate::values::InstanceId;
use crate::values::{ClassName, Name};

/// Longest message that is accepted from a peer, in bytes.
pub const MAX_MESSAGE_LENGTH: u32 = 4096;

/// The QUIC application error code of a stream whose oldest UDP datagram has expired.
pub const EXPIRY_CODE: u64 = 5;

/// Ends a stream whose sender's program has closed, and so cannot take the bytes that came for it.
/// Unlike after an abort, the receiver first delivers that program's bytes, which have all arrived.
pub const SENDER_CLOSED_CODE: u64 = 8;

/// The reason with which an agent that shuts down closes its connections.
pub const AGENT_STOP_REASON: &str = "the agent is stopping";

/// Whether `error` is the close of an agent that stops.
pub fn is_agent_stop(error: &trenza::ConnectionError) -> bool {
    matches!(error, trenza::ConnectionError::PeerApplication { reason, .. } if reason == AGENT_STOP_REASON)
}

/// The code with which a stopping gateway closes a connection whose record may prove one of the streams
/// that it has received undelivered. Otherwise the code is 0.
pub const CLOSE_CODE_UNDELIVERED: u64 = 1;

/// How long a new stream waits for the peer to allow it.
const OPEN_TIMEOUT: Duration = Duration::from_secs(5);

/// The first message of a bidirectional stream, which the agent opens.
#[derive(Debug, Deserialize, Serialize)]
#[serde(rename_all = "snake_case", tag = "type")]
pub enum Request {
    /// The stream carries one TCP connection.
    Tcp {
        service: Name,
        class: ClassName,
        /// Without it, a gateway or connector of release 0.5 sends no [`Refusal::ServiceNotConnected`].
        #[serde(default)]
        can_restart: bool,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        ticket: Option<OrderTicket>,
        /// Whether it is a whole message that is too short for a stop to cut it off.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        is_short: bool,
    },
    /// The stream carries the datagrams of one UDP source.
    Udp(UdpRequest),
    /// The stream asks a connector of the service for a session of resumable streams.
    Session {
        service: Name,
        class: ClassName,
        /// Selects a connector by its position in the vehicle's ranking of their addresses, whatever
        /// its state. The gateway holds the request while it reaches only others.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        index: Option<u8>,
    },
    /// The stream is an attachment of a resumable stream whose session `instance` has issued.
    Attach {
        service: Name,
        class: ClassName,
        instance: InstanceId,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        ticket: Option<OrderTicket>,
        /// For a TCP connection, false only if its client is open, or its whole message is short.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        is_long: Option<bool>,
    },
    /// Asks the successor of `instance` about `stream`. The answer is [`Refusal::ConnectorStopped`] if
    /// no service has got a byte of it, and [`Refusal::ConnectorGone`] if nobody knows.
    Outcome {
        service: Name,
        class: ClassName,
        instance: InstanceId,
        stream: ResumableId,
    },
    /// Says that the client of `stream` has closed, so that a stop of `instance` waits for its bytes.
    /// The answer is [`Refusal::OutcomePending`] if that process has taken the mark.
    Mark {
        service: Name,
        class: ClassName,
        instance: InstanceId,
        stream: ResumableId,
    },
    /// Like [`Request::Mark`], for a [`Request::Tcp`] stream of this connection.
    DirectMark { stream: u64 },
    /// Gives the connection a random name, which outlasts the gateway's process. The answer is an
    /// [`Identification`].
    Identify { token: u64 },
    /// Closes the connection `token`, and asks about one of its streams. The answer is
    /// [`Refusal::ServiceNotConnected`] if no service has got a byte of it, and
    /// [`Refusal::ServiceUnreachable`] if one may have, or if the node `node_id` has lost the record.
    DirectOutcome {
        token: u64,
        stream: u64,
        node_id: Option<u16>,
        /// Whether the answer may be [`Refusal::Delivered`], which release 0.5 does not know.
        #[serde(default)]
        accepts_delivered: bool,
    },
    /// Asks about a [`Request::Tcp`] stream of this connection. The gateway finishes its direction once the
    /// service's kernel has every byte, and resets it with [`SENDER_CLOSED_CODE`] if it never will.
    Receipt { stream: u64 },
    /// The stream is a [`ControlStream`]. Forwards that share a connection each open their own.
    Control { class: ClassName },
    /// The stream carries one file.
    Upload(Manifest),
    /// The next message is a [`VehicleReport`](crate::status::VehicleReport).
    Report,
    /// The feed was timely at this [`uptime_ms`](crate::status::VehicleReport::uptime_ms) of the
    /// agent `instance`.
    Heartbeat { instance: u32, uptime_ms: u64 },
    /// The gateway sends the revocation lists whose digests are not `known`, and every later one, in at most
    /// `class`. One without a certificate server aborts the stream.
    Revocations {
        known: Vec<String>,
        class: ClassName,
    },
    /// The stream carries the vehicle's TLS connection to the certificate server.
    Renewal { class: ClassName },
    /// The agent has finished with the connection. The gateway closes it once it has also passed
    /// on everything that it received, which an earlier close by the agent would discard.
    Retire,
}

impl Request {
    /// The service that the request is for, and the class of its forward.
    pub fn get_target(&self) -> Option<(&Name, ClassName)> {
        match self {
            Self::Tcp { service, class, .. }
            | Self::Udp(UdpRequest { service, class, .. })
            | Self::Session { service, class, .. }
            | Self::Outcome { service, class, .. }
            | Self::Mark { service, class, .. }
            | Self::Attach { service, class, .. } => Some((service, *class)),
            _ => None,
        }
    }

    pub fn is_resumable(&self) -> bool {
        matches!(
            self,
            Self::Session { .. } | Self::Attach { .. } | Self::Outcome { .. } | Self::Mark { .. }
        )
    }

    pub fn get_ticket(&self) -> Option<OrderTicket> {
        match self {
            Self::Tcp { ticket, .. } | Self::Attach { ticket, .. } => *ticket,
            _ => None,
        }
    }
}

/// The position of a connection in a backlog, whose order the node restores before it connects to the service.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub struct OrderTicket {
    /// A random value that the connections of one backlog to one node share.
    pub chain: u32,
    /// Counts those connections from 0.
    pub index: u64,
}

/// The answer to [`Request::Identify`].
#[derive(Clone, Copy, Debug, Deserialize, Serialize)]
pub struct Identification {
    pub node_id: u16,
}

/// The parameters of [`Request::Udp`].
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct UdpRequest {
    pub service: Name,
    pub class: ClassName,
    /// Streams of one connection with the same ID use the same source port at the gateway.
    pub flow_id: u64,
    pub deadline_ms: u32,
    /// The most that stalls add to `deadline_ms`.
    #[serde(default)]
    pub max_extension_ms: u32,
    /// Without it, the stream carries both directions, and repeats no datagram of an earlier one.
    pub resume: Option<ResumePoint>,
}

impl UdpRequest {
    pub fn carries_uplink(&self) -> bool {
        self.resume.is_none_or(|point| point.first_index.is_some())
    }

    pub fn carries_replies(&self) -> bool {
        self.resume
            .is_none_or(|point| point.reply_count.or(point.previous_stream).is_some())
    }
}

/// Where each direction of a UDP flow continues on a new stream. A direction without a value stays
/// on its own stream.
#[derive(Clone, Copy, Debug, Default, Deserialize, Serialize)]
pub struct ResumePoint {
    /// The index of the agent's first datagram on the stream.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub first_index: Option<u64>,
    /// Replies that the agent has delivered in the whole flow.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reply_count: Option<u64>,
    /// Replies move here when the stream with this ID expires, which then costs no round trip. They
    /// follow the index of the first, a 64-bit big-endian integer.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub previous_stream: Option<u64>,
}

/// Why a gateway or connector refuses a stream. The discriminant is the QUIC application error code.
#[derive(Clone, Copy, Debug, PartialEq, strum::FromRepr, thiserror::Error)]
#[repr(u64)]
pub enum Refusal {
    #[error("the gateway does not understand the request")]
    InvalidRequest = 1,
    #[error("the gateway or connector has no service with this name and protocol")]
    UnknownService = 2,
    #[error("the gateway or connector cannot connect to the service")]
    ServiceUnreachable = 3,
    #[error("the vehicle has reached its limit of sockets on the gateway or connector")]
    SocketLimit = 4,
    #[error("the gateway has no connector for the service")]
    NoConnector = 6,
    #[error("the connector does not accept the vehicle's certificate")]
    Unauthorized = 7,
    /// Unlike [`Self::ServiceUnreachable`], it never follows a byte to the service.
    #[error("the gateway or connector cannot connect to the service")]
    ServiceNotConnected = 9,
    #[error("the connector has stopped before the service got a byte")]
    ConnectorStopped = 10,
    #[error("the gateway has no record of the connection, which another node may have")]
    UnknownConnection = 11,
    #[error("the gateway still serves the stream")]
    OutcomePending = 12,
    #[error("the service has got every byte of the stream")]
    Delivered = 13,
    #[error("the connector that had the stream has ended")]
    ConnectorGone = CODE_PEER_GONE,
    #[error("the gateway cannot reach the connector")]
    ConnectorUnreachable = CODE_PEER_UNREACHABLE,
}

impl Refusal {
    /// Whether a TCP connection's stream gets this code only before its service has got a byte.
    pub fn precedes_delivery(self) -> bool {
        !matches!(
            self,
            Self::ServiceUnreachable | Self::Unauthorized | Self::ConnectorGone | Self::Delivered
        )
    }

    /// Makes `error` say that its stream has had no connection to the service.
    pub fn mark_unconnected(mut error: anyhow::Error) -> anyhow::Error {
        if let Some(refusal @ Self::ServiceUnreachable) = error.downcast_mut() {
            *refusal = Self::ServiceNotConnected;
        }
        error
    }

    /// Replaces a stream error that carries a refusal's code with that refusal.
    pub fn decode(error: anyhow::Error) -> anyhow::Error {
        Self::find(&error).map_or(error, anyhow::Error::new)
    }

    /// The refusal whose code a stream error carries.
    pub fn find(error: &anyhow::Error) -> Option<Self> {
        find_error_code(error).and_then(Self::from_repr)
    }
}

/// The code with which the peer has aborted a stream, if that is the cause of `error`.
pub fn find_error_code(error: &anyhow::Error) -> Option<u64> {
    if let Some(StreamError::Reset(code)) = error.downcast_ref() {
        return Some(*code);
    }
    match (
        error.downcast_ref(),
        error.downcast_ref(),
        error.downcast_ref(),
    ) {
        (Some(ReadError::Reset(code)), _, _)
        | (_, Some(ReadExactError::Read(ReadError::Reset(code))), _)
        | (_, _, Some(WriteError::Stopped(code))) => Some(*code),
        _ => None,
    }
}

/// The credit group of the streams for `service`.
pub fn compute_credit_group(service: &Name) -> u16 {
    let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(service.as_str());
    (hash as u16).max(1)
}

/// Both halves of a bidirectional stream. Dropping it aborts the unfinished halves.
pub struct Stream {
    pub send: SendStream,
    pub receive: RecvStream,
}

impl Stream {
    /// Opens a stream and writes `request`. The payload follows without waiting for an answer.
    pub async fn open(connection: &trenza::Connection, request: &impl Serialize) -> Result<Self> {
        let (mut send, receive) = tokio::time::timeout(OPEN_TIMEOUT, connection.open_bi())
            .await
            .context("the connection has reached its limit of open streams")??;
        write_message(&mut send, request).await?;
        Ok(Self { send, receive })
    }

    /// Gives the bytes for `service` their own credit and their own share of the connection's rate.
    pub fn assign_credit(&mut self, service: &Name) {
        self.send.set_credit_group(compute_credit_group(service));
    }

    /// Aborts both halves with the code of `refusal`.
    pub fn refuse(&mut self, refusal: Refusal) {
        self.abort(refusal as u64);
    }

    pub fn abort(&mut self, code: u64) {
        self.send.reset(code);
        self.receive.stop(code);
    }
}

/// Encodes `message` as JSON after its length, a 32-bit big-endian integer.
pub fn encode_message(message: &impl Serialize) -> Result<Vec<u8>> {
    let json = serde_json::to_vec(message)?;
    Ok([&u32::try_from(json.len())?.to_be_bytes(), &json[..]].concat())
}

pub async fn write_message(
    writer: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> Result<()> {
    Ok(writer.write_all(&encode_message(message)?).await?)
}

/// Reads a message of at most `max_length` bytes, and nothing after it.
pub async fn read_message<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
    max_length: u32,
) -> Result<T> {
    let length = reader.read_u32().await?;
    ensure!(
        length <= max_length,
        "message length {length} exceeds the limit of {max_length} bytes"
    );
    let mut json = vec![0; length as usize];
    reader.read_exact(&mut json).await?;
    serde_json::from_slice(&json).context("invalid message")
}
