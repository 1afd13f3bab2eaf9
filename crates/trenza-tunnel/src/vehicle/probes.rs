//! Asks a device whether it has a TCP connection that the filter does not know, as after a restart.
//!
//! Invariant: until the device has answered, it gets no byte that the backend has chosen but the addresses, ports,
//! sequence numbers, window and timestamps. It gets none at all unless the filter asks for a probe.

use std::collections::VecDeque;
use std::time::Duration;

use trenza_proto::Instant;

use crate::counters::{Counters, DropReason};
use crate::flow::{Direction, FlowKey};
use crate::io::StreamKey;
use crate::packet::reset::build_probe;
use crate::packet::{OwnedPacket, Packet};

/// How long a segment waits for the device's answer.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// Only a probe below the device's window draws an ACK (RFC 9293 section 3.10.7.4), and connection tracking on the way
/// accepts none that is far below. The segment may follow lost ones, so its probes lie further and further before it.
pub(super) const PROBE_DISTANCES: [u32; 5] = [1, 1 << 14, 1 << 16, 1 << 19, 1 << 23];
const PROBE_INTERVAL: Duration = Duration::from_millis(40);
const MAX_HELD_BYTES: usize = 256 << 10;
const MAX_HELD_COUNT: usize = 256;

struct HeldSegment {
    flow: FlowKey,
    arrival_time: Instant,
    stream: StreamKey,
    packet: OwnedPacket,
    length: usize,
    has_data: bool,
    /// The index in [`PROBE_DISTANCES`] of the next probe, for the first segment of a flow that is not refused.
    probe_index: Option<usize>,
}

#[derive(Default)]
pub(super) struct Probes {
    /// Oldest first.
    held: VecDeque<HeldSegment>,
    held_bytes: usize,
}

impl Probes {
    /// Holds a `packet` that has arrived on `stream`. Returns the probe for the device, if it `needs_probe` and its flow has had none.
    pub fn hold_segment(
        &mut self,
        now: Instant,
        stream: StreamKey,
        (packet, needs_probe): (&Packet, bool),
        counters: &Counters,
    ) -> Option<OwnedPacket> {
        let (flow, length) = (packet.get_flow(Direction::Downlink), packet.bytes().len());
        let is_first = needs_probe && self.held.iter().all(|held| held.flow != flow);
        self.held_bytes += length;
        self.held.push_back(HeldSegment {
            flow,
            arrival_time: now,
            stream,
            packet: packet.to_owned(),
            length,
            has_data: packet.get_sequence().1 > 0,
            probe_index: is_first.then_some(1),
        });
        self.remove_old(now, counters);
        is_first.then(|| build_probe(packet, PROBE_DISTANCES[0]))?
    }

    /// The further probes that are due.
    pub fn take_probes(&mut self, now: Instant) -> Vec<OwnedPacket> {
        Vec::from_iter(self.held.iter_mut().filter_map(|held| {
            let is_due = |index: &usize| now >= held.arrival_time + PROBE_INTERVAL * *index as u32;
            let index = held.probe_index.filter(is_due)?;
            held.probe_index = Some(index + 1);
            build_probe(&held.packet.as_packet(), *PROBE_DISTANCES.get(index)?)
        }))
    }

    /// Returns the segments that have waited for this `packet` from the device.
    pub fn take_segments(&mut self, packet: &Packet) -> Vec<(StreamKey, OwnedPacket)> {
        let flow = packet.get_flow(Direction::Uplink);
        let is_answer =
            (packet.headers.get_tcp()).is_some_and(|tcp| !tcp.is_reset && !tcp.is_opening);
        if !is_answer {
            let refused = self.held.iter_mut().filter(|held| held.flow == flow);
            refused.for_each(|held| held.probe_index = None);
        }
        match is_answer {
            true => self.take_matching(|other| *other == flow),
            false => Vec::new(),
        }
    }

    /// Returns the segments whose flows `match`.
    pub fn take_matching(
        &mut self,
        matches: impl Fn(&FlowKey) -> bool,
    ) -> Vec<(StreamKey, OwnedPacket)> {
        if !self.held.iter().any(|held| matches(&held.flow)) {
            return Vec::new();
        }
        let (matching, others): (VecDeque<_>, _) =
            (self.held.drain(..)).partition(|held| matches(&held.flow));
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
