//! What streams exchange with the application and with packet assembly.

use std::ops::Range;

use thiserror::Error;

use super::control::Control;
use crate::{Class, ConnectionError, ConnectionStats, Direction, StreamId};

/// A change in a connection's streams.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
#[non_exhaustive]
pub enum StreamEvent {
    /// The peer opened streams; call `accept_stream` until it returns `None`.
    Opened(Direction),
    /// The peer raised its stream limit; `open_stream` may succeed now.
    Available(Direction),
    /// Data or the end can be read, for the first time or after [`ReadError::Blocked`]; or the
    /// stream was reset.
    Readable(StreamId),
    /// A write may succeed after [`WriteError::Blocked`].
    Writable(StreamId),
    /// The acknowledged offset advanced. Reported once for each call of `watch_acknowledged`.
    Acknowledged(StreamId),
    /// The peer acknowledged all data and the end of the stream.
    Finished(StreamId),
    /// The peer stopped reading, with this error code, and the stream was reset.
    Stopped(StreamId, u64),
    /// The stream's deadline passed before it was acknowledged, and it was reset.
    Expired(StreamId),
}

/// Why a read returned no data.
#[derive(Clone, Debug, Eq, Error, PartialEq)]
#[non_exhaustive]
pub enum ReadError {
    /// The next byte has not arrived; [`StreamEvent::Readable`] follows.
    #[error("no stream data is available yet")]
    Blocked,
    /// The sender reset the stream with this error code.
    #[error("stream reset by the peer with code {0}")]
    Reset(u64),
    /// The stream is unknown, send-only, stopped, or its end was already read.
    #[error("the stream is not open for reading")]
    ClosedStream,
    /// The connection ended before the stream.
    #[error(transparent)]
    Connection(#[from] ConnectionError),
}

/// Why a write was refused.
///
/// `Stopped` and `Expired` become `ClosedStream` once the stream is closed in both directions.
#[derive(Clone, Debug, Eq, Error, PartialEq)]
#[non_exhaustive]
pub enum WriteError {
    /// Flow control or the send buffer has no room; [`StreamEvent::Writable`] follows.
    #[error("the stream cannot accept data yet")]
    Blocked,
    /// The peer stopped reading, with this error code.
    #[error("stream stopped by the peer with code {0}")]
    Stopped(u64),
    /// The stream's deadline passed.
    #[error("the stream's deadline passed")]
    Expired,
    /// The stream is unknown, receive-only, finished or reset.
    #[error("the stream is not open for writing")]
    ClosedStream,
    /// The connection has ended.
    #[error(transparent)]
    Connection(#[from] ConnectionError),
}

/// Whether a received frame was stored.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum Accepted {
    Yes,
    /// The frame repeats bytes that arrived long before, so the peer lacks their acknowledgment.
    Stale,
    /// The data had arrived before.
    Duplicate,
    /// The stream is too fragmented, or memory is short. The packet must not be acknowledged.
    No,
}

/// The part of a stalled stream to send, from its acknowledged offset.
#[derive(Clone, Copy, Debug)]
pub struct ProbeRange {
    /// The bytes to copy from the acknowledged offset.
    pub head_length: u64,
    /// If set, the probe also continues the previous one: by one byte, or up to this length beyond the
    /// acknowledged offset.
    pub continued_length: Option<u64>,
    /// The reader may need this many bytes before it delivers any.
    pub record_length: u64,
}

/// What is recorded of a frame until its packet is acknowledged or lost.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum SentStreamFrame {
    Data(Chunk),
    /// A control frame and the limit or final size that it carried.
    Control(Control, u64),
}

const _: () = assert!(size_of::<SentStreamFrame>() <= 32);

/// The extent of one STREAM frame.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Chunk {
    pub id: StreamId,
    pub offset: u64,
    pub length: u16,
    pub fin: bool,
    pub class: Class,
}

impl Chunk {
    /// The chunk's offsets in its send buffer, where the FIN has one too.
    pub(crate) fn range(self) -> Range<u64> {
        self.offset..self.offset + u64::from(self.length) + u64::from(self.fin)
    }
}

/// Which data to put in a STREAM frame.
#[derive(Clone, Copy, Debug)]
pub struct ChunkRequest {
    pub class: Class,
    /// The number of the class's first pending bytes to leave to faster paths.
    pub skip: u64,
    /// The number of preceding unacknowledged chunks to include again.
    pub repeat: u8,
    /// The bytes that are left of the connection's turn on the link.
    pub deficit: u64,
}

/// A STREAM frame that was written. Bytes that are neither new nor repeated are retransmitted.
#[derive(Clone, Copy, Debug)]
pub struct WrittenChunk {
    pub chunk: Chunk,
    pub new_bytes: u16,
    pub repeated_bytes: u16,
}

impl WrittenChunk {
    pub fn count_bytes(&self) -> ConnectionStats {
        ConnectionStats {
            unacknowledged_bytes: 0,
            stream_bytes: self.new_bytes.into(),
            retransmitted_bytes: (self.chunk.length - self.new_bytes - self.repeated_bytes).into(),
            redundant_bytes: self.repeated_bytes.into(),
        }
    }
}
