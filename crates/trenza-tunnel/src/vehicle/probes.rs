//! Asks a device whether it has a TCP connection that the filter does not know, as after a restart.
//!
//! Invariant: until the device has answered, it gets no byte that the backend has chosen but the addresses, ports
//! and sequence numbers, and the backend learns only that a device has refused its data.

use std::collections::VecDeque;
use std::time::Duration;

use trenza_proto::Instant;

use crate::counters::{Counters, DropReason};
use crate::flow::{Direction, FlowKey};
use crate::io::StreamKey;
use crate::packet::reset::build_acknowledgment;
use crate::packet::{OwnedPacket, Packet};

/// How long a segment waits for the device's answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_HELD_BYTES: usize = 256 << 10;
const MAX_HELD_COUNT: usize = 256;

struct HeldSegment {
    flow: FlowKey,
    arrival_time: Instant,
    stream: StreamKey,
    packet: OwnedPacket,
    length: usize,
    has_data: bool,
}

#[derive(Default)]
pub(super) struct Probes {
    /// Oldest first.
    held: VecDeque<HeldSegment>,
    held_bytes: usize,
}

impl Probes {
    /// Holds a `packet` that has arrived on `stream`. Returns the probe for the device, unless its flow has had one.
    pub fn hold_segment(
        &mut self,
        now: Instant,
        stream: StreamKey,
        packet: &Packet,
        counters: &Counters,
    ) -> Option<OwnedPacket> {
        let (flow, length) = (packet.get_flow(Direction::Downlink), packet.bytes().len());
        let is_first = self.held.iter().all(|held| held.flow != flow);
        self.held_bytes += length;
        self.held.push_back(HeldSegment {
            flow,
            arrival_time: now,
            stream,
            packet: packet.to_owned(),
            length,
            has_data: packet.get_sequence().1 > 0,
        });
        self.remove_old(now, counters);
        // Like a keep-alive, it draws an ACK (RFC 9293 section 3.8.4), and connection tracking on the way accepts it.
        let numbers = (packet.headers.get_tcp()).map_or((0, 0), |tcp| {
            (
                tcp.sequence.wrapping_sub(1),
                tcp.acknowledgment.unwrap_or(0),
            )
        });
        is_first.then(|| build_acknowledgment(&flow, Direction::Downlink, numbers))?
    }

    /// Returns the segments that have waited for this `packet` from the device.
    pub fn take_segments(&mut self, packet: &Packet) -> Vec<(StreamKey, OwnedPacket)> {
        let flow = packet.get_flow(Direction::Uplink);
        let is_answer =
            (packet.headers.get_tcp()).is_some_and(|tcp| !tcp.is_reset && !tcp.is_opening);
        if !is_answer || self.held.iter().all(|held| held.flow != flow) {
            return Vec::new();
        }
        let (matching, others): (VecDeque<_>, _) =
            (self.held.drain(..)).partition(|held| held.flow == flow);
        self.held = others;
        self.held_bytes -= matching.iter().map(|held| held.length).sum::<usize>();
        Vec::from_iter(matching.into_iter().map(|held| (held.stream, held.packet)))
    }

    /// Whether the backend has written on the flow of this `packet` from the device, and would keep retransmitting.
    pub fn holds_data(&self, packet: &Packet) -> bool {
        let flow = packet.get_flow(Direction::Uplink);
        (self.held.iter()).any(|held| held.flow == flow && held.has_data)
    }

    /// Applies the limits on time and memory.
    pub fn remove_old(&mut self, now: Instant, counters: &Counters) {
        while let is_full = (self.held_bytes > MAX_HELD_BYTES || self.held.len() > MAX_HELD_COUNT)
            && let Some(held) =
                (self.held).pop_front_if(|held| is_full || now - held.arrival_time > ANSWER_TIMEOUT)
        {
            self.held_bytes -= held.length;
            counters.record_drop(DropReason::Filtered);
        }
    }
}
