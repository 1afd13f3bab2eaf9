//! What an accepting process passes to its successor (docs/upgrades.md).
//!
//! Invariant: a record holds only what the peer or the application already relies on: offsets, the
//! bytes that no other party has, and how the stream has ended. Attachments, RTTs and windows are not
//! recorded, because the successor learns them again.
//!
//! Programs of different releases exchange these records, so each change of a field or a variant
//! needs a new version of the format that embeds them.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use thiserror::Error;

use super::receive_buffer::DATAGRAM_HEADER_LENGTH;
use super::{Hedging, ResumableId, SessionId, StreamKind};

/// No frame can carry a higher offset (RFC 9000 section 16).
const MAX_OFFSET: u64 = (1 << 62) - 1;

/// One session that a [`SessionTable`](super::SessionTable) has issued.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct SessionSnapshot {
    pub(super) owner: String,
    pub(super) id: SessionId,
    pub(super) process: u64,
    pub(super) used_numbers: Vec<Range<u64>>,
}

impl SessionSnapshot {
    /// The session's identity.
    pub fn id(&self) -> SessionId {
        self.id
    }

    /// The numbers with which streams have been accepted or rejected.
    pub fn used_numbers(&self) -> &[Range<u64>] {
        &self.used_numbers
    }
}

/// The accepting end of one stream.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct StreamSnapshot {
    pub(super) id: ResumableId,
    pub(super) kind: StreamKind,
    pub(super) hedging: Hedging,
    /// Its bytes are the unconfirmed ones, and its limit is the peer's.
    pub(super) send: DirectionSnapshot,
    pub(super) confirmed_position: u64,
    /// The end offset and the age of each unconfirmed datagram, oldest first.
    pub(super) datagram_ages: Vec<(u64, Duration)>,
    /// Its bytes are the unread ones, and its limit is the one granted to the peer.
    pub(super) receive: DirectionSnapshot,
    /// `None` while the stream is open.
    pub(super) end: Option<EndSnapshot>,
    /// For how long the stream has had no attachment.
    pub(super) detached_duration: Duration,
    /// The time since another process of the owner appeared, unless the client has answered since.
    pub(super) superseded_age: Option<Duration>,
}

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub(super) struct DirectionSnapshot {
    /// They end at `end_offset`.
    pub bytes: Bytes,
    pub end_offset: u64,
    pub has_fin: bool,
    /// The flow control limit.
    pub limit: u64,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub(super) struct EndSnapshot {
    pub cause: EndCause,
    /// Whether the peer may not know of the end yet.
    pub needs_delivery: bool,
}

#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
pub(super) enum EndCause {
    Close,
    LocalReset(u64),
    PeerReset(u64),
    PeerLoss,
}

/// A snapshot whose values contradict each other.
#[derive(Clone, Copy, Debug, Eq, Error, PartialEq)]
#[error("invalid snapshot of a resumable stream: {0}")]
pub struct InvalidSnapshot(pub(super) &'static str);

impl StreamSnapshot {
    /// The stream's identity.
    pub fn id(&self) -> ResumableId {
        self.id
    }

    /// What the stream carries.
    pub fn kind(&self) -> StreamKind {
        self.kind
    }

    /// The offset of the next byte to write, unless the stream has ended.
    pub fn find_written_offset(&self) -> Option<u64> {
        self.end.is_none().then_some(self.send.end_offset)
    }

    /// The offsets and the bytes of the sending and the receiving direction.
    pub fn list_buffers(&self) -> [(Range<u64>, &[u8]); 2] {
        [&self.send, &self.receive].map(|each| (each.start_offset()..each.end_offset, &*each.bytes))
    }

    /// Completes a [partial snapshot](super::Stream::take_partial_snapshot) with the bytes that it has
    /// omitted in each direction, and the offset at which they end.
    pub fn insert_omitted_bytes(
        &mut self,
        omitted: [(u64, Vec<u8>); 2],
    ) -> Result<(), InvalidSnapshot> {
        for (direction, (end_offset, mut bytes)) in
            [&mut self.send, &mut self.receive].into_iter().zip(omitted)
        {
            // Bytes that were put back since then precede the omitted ones.
            let index = (direction.end_offset.checked_sub(end_offset))
                .and_then(|tail_length| (direction.bytes.len() as u64).checked_sub(tail_length))
                .ok_or(InvalidSnapshot("the omitted bytes end outside the buffer"))?;
            let (head, tail) = direction.bytes.split_at(index as usize);
            bytes.splice(..0, head.iter().copied());
            bytes.extend_from_slice(tail);
            direction.bytes = bytes.into();
        }
        Ok(())
    }

    /// Makes the restored stream return `bytes` again, which must be the last ones that were read.
    pub fn unread_bytes(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.receive.bytes = [bytes, &self.receive.bytes].concat().into();
        }
    }

    /// Like [`unread_bytes`](Self::unread_bytes), for the last datagrams that were read, oldest first.
    pub fn unread_datagrams<'a>(&mut self, datagrams: impl IntoIterator<Item = &'a [u8]>) {
        let mut bytes = Vec::new();
        for datagram in datagrams {
            let length = datagram.len().to_be_bytes();
            bytes.extend_from_slice(&length[length.len() - DATAGRAM_HEADER_LENGTH..]);
            bytes.extend_from_slice(datagram);
        }
        self.unread_bytes(&bytes);
    }

    /// Completes a write of `bytes` that was waiting for room.
    pub fn append_bytes(&mut self, bytes: &[u8]) {
        if !bytes.is_empty() {
            self.send.bytes = [&self.send.bytes, bytes].concat().into();
            self.send.end_offset += bytes.len() as u64;
        }
    }

    pub(super) fn validate(&self) -> Result<(), InvalidSnapshot> {
        let require = |condition: bool, text| condition.then_some(()).ok_or(InvalidSnapshot(text));
        for direction in [&self.send, &self.receive] {
            require(
                direction.bytes.len() as u64 <= direction.end_offset
                    && direction.end_offset.max(direction.limit) <= MAX_OFFSET,
                "an offset is below the number of bytes, or above 2^62",
            )?;
        }
        require(
            self.confirmed_position <= self.send.end_offset + u64::from(self.send.has_fin),
            "confirmed_position is past the end",
        )?;
        require(
            self.datagram_ages.is_sorted_by_key(|(end, _)| *end),
            "datagram_ages is not sorted",
        )?;
        require(
            self.kind != StreamKind::Distributed,
            "a distributed stream has no single accepting end",
        )
    }
}

impl DirectionSnapshot {
    pub fn start_offset(&self) -> u64 {
        self.end_offset - self.bytes.len() as u64
    }
}
