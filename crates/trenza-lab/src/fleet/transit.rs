//! The packets on the links, and the uplink packets that wait for their arrival time.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::net::SocketAddr;
use std::time::Duration;

use slab::Slab;
use smallvec::SmallVec;
use trenza_emulator::{Delivery, Direction};
use trenza_proto::prefetch::prefetch_value;

use super::LinkDatagram;
use crate::scenario::Interface;
use crate::time::{NEVER, Time, from_duration};

/// A UDP payload with what the wire observer needs when it arrives.
#[derive(Clone)]
pub struct Payload {
    pub bytes: Vec<u8>,
    pub sent_time: Time,
    /// Where a downlink packet was sent, unless it was meant for the address's previous holder.
    pub external_address: Option<SocketAddr>,
}

impl Payload {
    pub fn trace_arrival(
        &self,
        now: Time,
        link: Interface,
        direction: Direction,
        source: SocketAddr,
    ) {
        tracing::trace!(%link, %source, length = self.bytes.len(), age = ?Duration::from_nanos(now - self.sent_time), "{direction:?} arrived");
    }
}

impl AsRef<[u8]> for Payload {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl AsMut<[u8]> for Payload {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}

/// A vehicle's position in its fleet, and a link's index in the vehicle.
type Origin = (usize, usize);
pub type Arrival = (Origin, Delivery<Payload>);

/// The uplink packets between their queue and their NAT.
#[derive(Default)]
pub struct Transit {
    /// Arrival time, a sequence number that keeps equal times in order, and the key in `packets`.
    arrivals: BinaryHeap<Reverse<(Time, u64, usize)>>,
    packets: Slab<Arrival>,
    sequence: u64,
    /// Buffers of packets that have been sent. The last is likely to be in the CPU cache.
    pub spare_buffers: Vec<Vec<u8>>,
    /// What the downlinks have delivered, if the vehicles' processes are external.
    pub external_downlink: Option<Vec<LinkDatagram>>,
}

impl Transit {
    pub fn copy_to_buffer(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut buffer = self.spare_buffers.pop().unwrap_or_default();
        buffer.clear();
        buffer.reserve_exact(bytes.len());
        buffer.extend_from_slice(bytes);
        buffer
    }

    pub fn push(&mut self, origin: Origin, delivery: Delivery<Payload>) {
        let time = from_duration(delivery.time);
        let key = self.packets.insert((origin, delivery));
        self.sequence += 1;
        self.arrivals.push(Reverse((time, self.sequence, key)));
    }

    pub fn next_arrival(&self) -> Time {
        self.arrivals
            .peek()
            .map_or(NEVER, |Reverse((time, ..))| *time)
    }

    /// Moves the packets that have arrived by `now` to `output`, earliest first.
    pub fn pop_arrivals(&mut self, now: Time, output: &mut Vec<Arrival>) {
        let mut keys = SmallVec::<[usize; 256]>::new();
        while self.next_arrival() <= now
            && let Some(Reverse((.., key))) = self.arrivals.pop()
        {
            keys.push(key);
        }
        keys.iter()
            .for_each(|key| prefetch_value(&self.packets[*key]));
        output.extend(keys.iter().map(|key| self.packets.remove(*key)));
    }
}
