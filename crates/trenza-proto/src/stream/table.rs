//! Which streams exist (RFC 9000 sections 2.1 and 4.6).

use super::credit::{ReceiveCredit, SendCredit};
use super::map::StreamMap;
use super::receive_half::{ReceiveHalf, ReceiveState};
use super::send_half::{SendHalf, SendState};
use crate::range_set::RangeSet;
use crate::wire::TransportParameters;
use crate::{Class, Direction, Side, StreamId};

#[derive(Debug)]
pub(super) struct Stream {
    pub send: SendHalf,
    pub receive: ReceiveHalf,
}

impl Stream {
    pub fn is_closed(&self) -> bool {
        self.send.state == SendState::Closed && self.receive.state == ReceiveState::Closed
    }
}

/// The streams of one direction.
#[derive(Debug, Default)]
pub(super) struct StreamCounts {
    /// Streams that this endpoint opens.
    pub local: SendCredit,
    /// Streams that the peer opens.
    pub remote: ReceiveCredit,
    pub accepted_count: u64,
    /// Indices of the peer's open streams that have no state yet. Opening a stream opens all lower
    /// ones (RFC 9000 section 3.2), which must not allocate for each.
    pub unused: RangeSet,
}

/// A stream that was opened and is neither here nor unused is closed, so none leaves a record.
#[derive(Debug)]
pub(super) struct StreamTable {
    pub side: Side,
    pub default_class: Class,
    pub streams: StreamMap,
    /// Indexed by [`Direction`].
    pub counts: [StreamCounts; 2],
    receive_window: u64,
    /// The peer's initial limits on our bidirectional, our unidirectional and its own streams.
    send_limits: [u64; 3],
}

impl StreamTable {
    pub fn new(side: Side, default_class: Class, local: &TransportParameters) -> Self {
        let limits = [
            local.initial_max_streams_bidi,
            local.initial_max_streams_uni,
        ];
        Self {
            side,
            default_class,
            streams: StreamMap::default(),
            counts: limits.map(|limit| StreamCounts {
                remote: ReceiveCredit::new(limit),
                ..StreamCounts::default()
            }),
            receive_window: local.initial_max_stream_data_uni,
            send_limits: [0; 3],
        }
    }

    pub fn set_send_limits(&mut self, peer: &TransportParameters) {
        self.send_limits = [
            peer.initial_max_stream_data_bidi_remote,
            peer.initial_max_stream_data_uni,
            peer.initial_max_stream_data_bidi_local,
        ];
    }

    pub fn is_local(&self, id: StreamId) -> bool {
        id.initiator() == self.side
    }

    /// The stream's state, which is created if it is an unused stream of the peer.
    pub fn get_mut(&mut self, id: StreamId) -> Option<&mut Stream> {
        if self.is_unused(id) {
            let unused = &mut self.counts[id.direction() as usize].unused;
            unused.remove(id.index()..id.index() + 1);
            self.insert(id);
        }
        self.streams.get_mut(&id)
    }

    pub fn is_unused(&self, id: StreamId) -> bool {
        let unused = &self.counts[id.direction() as usize].unused;
        !unused.is_empty() && !self.is_local(id) && unused.contains(id.index())
    }

    /// The sending part of a stream, unless it is reset or closed.
    pub fn get_open_sender(&mut self, id: StreamId) -> Option<&mut SendHalf> {
        let half = &mut self.get_mut(id)?.send;
        half.is_open().then_some(half)
    }

    /// The peer's initial limit on the sending part of stream `id`.
    pub fn get_initial_send_limit(&self, id: StreamId) -> u64 {
        match (self.is_local(id), id.direction()) {
            (true, Direction::Bidirectional) => self.send_limits[0],
            (true, Direction::Unidirectional) => self.send_limits[1],
            (false, _) => self.send_limits[2],
        }
    }

    pub fn insert(&mut self, id: StreamId) {
        let create_sender = || SendHalf::new(self.default_class, self.get_initial_send_limit(id));
        let receiver = ReceiveHalf::new(self.receive_window);
        let (send, receive) = match (self.is_local(id), id.direction()) {
            (_, Direction::Bidirectional) => (create_sender(), receiver),
            (true, Direction::Unidirectional) => (create_sender(), ReceiveHalf::default()),
            (false, Direction::Unidirectional) => (SendHalf::default(), receiver),
        };
        self.streams.insert(id, Stream { send, receive });
    }
}

#[cfg(test)]
mod tests {
    /// The next size class costs 128 bytes for each stream (`journal/connection-memory.md`).
    #[test]
    fn a_stream_fits_its_size_class() {
        let size = size_of::<super::Stream>();
        assert!(size <= 512, "{size}");
    }
}
