//! Gives every fragment of a datagram the transport header of the first, without reassembling it.
//!
//! Invariant: a fragment is passed on only with the protocol, ports and flags of its first fragment, so
//! all of them get the same verdict and the same stream.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::time::Duration;

use hashlink::LinkedHashMap;
use trenza_proto::Instant;

use crate::counters::{Counters, DropReason};
use crate::packet::{Headers, OwnedPacket, Packet};

/// How long a first fragment is remembered. An outage of this length may lie between two fragments.
const FIRST_FRAGMENT_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a fragment waits for the first.
const EARLY_FRAGMENT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_DATAGRAM_COUNT: usize = 256;
/// Holds the longest datagram in fragments of 1,280 bytes.
const MAX_EARLY_BYTES: usize = 96 << 10;
/// What a waiting fragment costs besides its bytes.
const EARLY_OVERHEAD_BYTES: usize = size_of::<EarlyFragment>();

/// The source, the destination, the protocol and the identification.
type DatagramId = (IpAddr, IpAddr, u8, u32);

struct EarlyFragment {
    id: DatagramId,
    arrival_time: Instant,
    cost: usize,
    packet: OwnedPacket,
}

/// The fragments of one direction.
#[derive(Default)]
pub(crate) struct Fragments {
    first_headers: LinkedHashMap<DatagramId, (Instant, Headers)>,
    early: VecDeque<EarlyFragment>,
    early_bytes: usize,
}

impl Fragments {
    /// Calls `pass` with `packet` unless that must wait for its first fragment, and then with the
    /// fragments that have waited for it.
    pub fn resolve(
        &mut self,
        now: Instant,
        packet: Packet,
        counters: &Counters,
        mut pass: impl FnMut(Packet),
    ) {
        let Some(fragment) = packet.headers.fragment else {
            return pass(packet);
        };
        let (source, destination) = (packet.source(), packet.destination());
        let id = (source, destination, fragment.protocol, fragment.id);
        if fragment.is_first {
            let first = packet.headers;
            self.first_headers.insert(id, (now, first));
            pass(packet);
            for mut early in self.take_early(id) {
                pass(inherit_transport(early.as_packet(), &first));
            }
        } else if let Some((_, first)) = self.first_headers.get(&id) {
            pass(inherit_transport(packet, first));
        } else {
            let cost = packet.bytes().len() + EARLY_OVERHEAD_BYTES;
            self.early_bytes += cost;
            self.early.push_back(EarlyFragment {
                id,
                arrival_time: now,
                cost,
                packet: packet.to_owned(),
            });
        }
        self.remove_old(now, counters);
    }

    /// Applies the limits on time and memory.
    pub fn remove_old(&mut self, now: Instant, counters: &Counters) {
        while let Some((_, (time, _))) = self.first_headers.front()
            && (now - *time > FIRST_FRAGMENT_TIMEOUT
                || self.first_headers.len() > MAX_DATAGRAM_COUNT)
        {
            self.first_headers.pop_front();
        }
        while let Some(fragment) = self.early.pop_front_if(|fragment| {
            now - fragment.arrival_time > EARLY_FRAGMENT_TIMEOUT
                || self.early_bytes > MAX_EARLY_BYTES
        }) {
            self.early_bytes -= fragment.cost;
            counters.record_drop(DropReason::Malformed);
        }
    }

    fn take_early(&mut self, id: DatagramId) -> Vec<OwnedPacket> {
        let (matching, others): (VecDeque<_>, _) =
            (self.early.drain(..)).partition(|fragment| fragment.id == id);
        self.early = others;
        self.early_bytes -= matching.iter().map(|each| each.cost).sum::<usize>();
        matching.into_iter().map(|each| each.packet).collect()
    }
}

fn inherit_transport<'a>(mut packet: Packet<'a>, first: &Headers) -> Packet<'a> {
    let headers = &mut packet.headers;
    (headers.protocol, headers.ports) = (first.protocol, first.ports);
    headers.transport = first.transport;
    packet
}
