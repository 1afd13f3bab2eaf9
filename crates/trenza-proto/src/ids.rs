//! Identifiers.

use std::fmt;

/// Which end of a connection an endpoint is.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub enum Side {
    /// The end that opens connections and paths.
    Client,
    /// The end that accepts them.
    Server,
}

/// Whether both ends of a stream can send, or only its initiator.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub enum Direction {
    /// Both ends send.
    Bidirectional,
    /// Only the initiator sends.
    Unidirectional,
}

/// A stream's number within its connection (RFC 9000 section 2.1).
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct StreamId(pub u64);

impl StreamId {
    /// The ID of the stream with this `index` among those of one initiator and direction.
    pub const fn new(initiator: Side, direction: Direction, index: u64) -> Self {
        Self(index << 2 | (direction as u64) << 1 | initiator as u64)
    }

    /// The end that opened the stream.
    pub const fn initiator(self) -> Side {
        if self.0 & 1 == 0 {
            Side::Client
        } else {
            Side::Server
        }
    }

    /// The stream's direction.
    pub const fn direction(self) -> Direction {
        if self.0 & 2 == 0 {
            Direction::Bidirectional
        } else {
            Direction::Unidirectional
        }
    }

    /// Position among the streams of the same initiator and direction.
    pub const fn index(self) -> u64 {
        self.0 >> 2
    }
}

impl fmt::Display for StreamId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A path's number within its connection. The handshake uses path 0; numbers are never reused.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct PathId(pub u32);

impl fmt::Display for PathId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A local socket: one for each of a client's interfaces, numbered in the order of configuration.
#[derive(Clone, Copy, Debug, Default, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct InterfaceId(pub u16);

/// Names one connection of an endpoint. A handle of a released connection never names another.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct ConnectionHandle {
    pub(crate) slot: u32,
    pub(crate) serial: u64,
}

impl ConnectionHandle {
    /// A small index, unique among the endpoint's live connections, for tables beside it.
    pub const fn index(self) -> usize {
        self.slot as usize
    }

    /// Tells the connection from earlier ones with its index.
    pub const fn serial(self) -> u64 {
        self.serial
    }
}

/// Names one request to connect, which may race several handshakes.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct DialId(pub(crate) u64);

/// A node that a client connects to. Addresses that have proved to be one node have the same ID.
#[derive(Clone, Copy, Debug, Eq, Hash, Ord, PartialEq, PartialOrd)]
pub struct GatewayId(pub(crate) std::num::NonZeroU32);

/// A link's slot in its endpoint's table.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
pub(crate) struct LinkId(pub(crate) u32);

impl LinkId {
    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }
}
