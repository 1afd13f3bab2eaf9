//! What the state machines need from the code that does their I/O. None of these calls waits.

use trenza_proto::resumable::Expiry;
use trenza_proto::{Class, Instant};

use crate::packet::VIRTIO_HEADER_LENGTH;

/// The sending half of a resumable stream of datagrams. Dropping it resets the stream.
pub trait DatagramStream {
    /// Queues `datagram`, and returns the offset of its end, or `None` if the stream has not taken it.
    fn send(&mut self, now: Instant, datagram: &[u8]) -> Option<u64>;

    /// The other end has received the bytes before this offset, or knows that they have expired.
    fn confirmed_offset(&self) -> u64;

    /// The queued datagrams that have expired since the last call.
    fn take_expired_count(&mut self) -> u64;
}

/// A TUN device that has offloads enabled.
pub trait PacketWriter {
    /// Writes `packet` behind its `virtio_net_hdr`, and returns whether the device has taken it.
    fn write_packet(&mut self, header: &[u8; VIRTIO_HEADER_LENGTH], packet: &[u8]) -> bool;
}

/// Identifies the process of a hub.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct HubId(pub u64);

/// Identifies one of a vehicle's streams.
#[derive(Clone, Copy, Debug, Eq, Hash, PartialEq)]
pub struct StreamKey {
    /// The hub at its other end.
    pub hub: HubId,
    /// No two streams of a vehicle have the same number.
    pub number: u64,
}

/// Opens a vehicle's streams.
pub trait StreamOpener {
    /// Their sending half.
    type Stream: DatagramStream;

    /// Opens a stream without a round trip. Returns `None` if the hub has issued no session for `class`.
    fn open_stream(
        &mut self,
        now: Instant,
        key: StreamKey,
        class: Class,
        expiry: Expiry,
    ) -> Option<Self::Stream>;
}
