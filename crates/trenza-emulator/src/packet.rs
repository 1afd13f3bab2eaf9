//! What a link carries.

use std::{net::SocketAddr, time::Duration};

/// A direction of travel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Direction {
    /// From the client to the server.
    Uplink,
    /// From the server to the client.
    Downlink,
}

impl Direction {
    /// Both directions.
    pub const BOTH: [Self; 2] = [Self::Uplink, Self::Downlink];
}

/// A UDP payload. It is cloned only for duplicates and spoofed copies.
pub trait Payload: Clone {
    /// The length in bytes.
    fn length(&self) -> usize;

    /// Inverts bit `index % 8` of byte `index / 8`, which is less than the length.
    fn invert_bit(&mut self, index: usize);
}

impl<T: AsRef<[u8]> + AsMut<[u8]> + Clone> Payload for T {
    fn length(&self) -> usize {
        self.as_ref().len()
    }

    fn invert_bit(&mut self, index: usize) {
        self.as_mut()[index / 8] ^= 1 << (index % 8);
    }
}

/// A UDP datagram.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packet<P> {
    /// The sender's address.
    pub source: SocketAddr,
    /// The receiver's address.
    pub destination: SocketAddr,
    /// The UDP payload.
    pub payload: P,
}

impl<P: Payload> Packet<P> {
    /// The size of the IP packet, which rates, queues and the MTU count.
    pub fn wire_size(&self) -> u64 {
        let header_size = if self.destination.is_ipv4() { 28 } else { 48 };
        self.payload.length() as u64 + header_size
    }
}

/// A packet that has crossed a link.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery<P> {
    /// The scheduled arrival time. The time of the poll minus this is the caller's lag.
    pub time: Duration,
    /// The direction of travel.
    pub direction: Direction,
    /// Whether this is a copy made by [`Spoofing`](crate::Spoofing).
    pub spoofed: bool,
    /// The packet, with the addresses that its receiver sees.
    pub packet: Packet<P>,
}
