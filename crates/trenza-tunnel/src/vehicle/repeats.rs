//! Repeats the last segment of each TCP flow that has lost its stream or gets no answers.
//!
//! The vehicle cannot see when the backend stops routing to a failed hub. A repeated segment draws an ACK
//! as soon as one can arrive, instead of at the sender's backed-off timeout.
//!
//! Invariant: a flow has at most one repetition in the tunnel, so a queue never causes more of them.

use std::collections::HashMap;
use std::time::Duration;

use trenza_proto::Instant;

use crate::flow::{Direction, FlowKey};
use crate::packet::{OwnedPacket, Packet};
use crate::queue::MAX_LAST_PACKET_AGE;

const REPEAT_INTERVAL: Duration = Duration::from_millis(250);
/// With this, the segment's age and its stream's deadline, it still arrives within two minutes.
const REPEAT_TIMEOUT: Duration = Duration::from_secs(12);
const MAX_FLOW_COUNT: usize = 256;

struct Repeat {
    packet: OwnedPacket,
    next_time: Instant,
    end_time: Instant,
}

#[derive(Default)]
pub(super) struct Repeats {
    segments: HashMap<FlowKey, Repeat>,
    /// Lost ACKs and RSTs, with the time of their loss. Nothing answers them, so each is sent once.
    unanswerable: Vec<(OwnedPacket, Instant)>,
}

impl Repeats {
    /// Repeats `packet` from `start_time` on, unless its flow gets an answer.
    pub fn record_segment(&mut self, now: Instant, packet: &Packet, start_time: Instant) {
        let flow = packet.get_flow(Direction::Uplink);
        let next_time = self
            .segments
            .remove(&flow)
            .map_or(start_time, |each| each.next_time);
        self.insert_repeat(now, packet.to_owned(), next_time);
    }

    /// Repeats `packets` at once. One that is itself a repetition keeps its end time.
    pub fn record_losses(&mut self, now: Instant, packets: impl IntoIterator<Item = OwnedPacket>) {
        for mut packet in packets {
            let lost = packet.as_packet();
            let is_answerable = lost.headers.get_tcp().is_some_and(|tcp| {
                !tcp.is_reset && (tcp.is_syn || tcp.is_fin || lost.headers.payload_length > 0)
            });
            if !is_answerable {
                if self.unanswerable.len() < MAX_FLOW_COUNT {
                    self.unanswerable.push((packet, now));
                }
            } else if let Some(repeat) = self.segments.get_mut(&lost.get_flow(Direction::Uplink)) {
                repeat.next_time = repeat.next_time.min(now + REPEAT_INTERVAL);
            } else {
                self.insert_repeat(now, packet, now);
            }
        }
    }

    pub fn take_unanswerable(&mut self, now: Instant) -> Vec<OwnedPacket> {
        let packets = self.unanswerable.drain(..);
        Vec::from_iter(
            packets.filter_map(|(packet, time)| (now - time < REPEAT_TIMEOUT).then_some(packet)),
        )
    }

    pub fn remove_flow(&mut self, flow: &FlowKey) {
        self.segments.remove(flow);
    }

    /// Offers each due packet to `send`, which returns whether it has sent it.
    pub fn send_due(&mut self, now: Instant, mut send: impl FnMut(Packet) -> bool) {
        self.segments.retain(|_, repeat| {
            let packet = repeat.packet.as_packet();
            let is_sent = (repeat.next_time..repeat.end_time).contains(&now) && send(packet);
            if is_sent {
                repeat.next_time = now + REPEAT_INTERVAL;
            }
            // The entry stays while its last repetition could come back as a loss.
            now <= repeat.end_time + MAX_LAST_PACKET_AGE
        });
    }

    fn insert_repeat(&mut self, now: Instant, mut packet: OwnedPacket, next_time: Instant) {
        if self.segments.len() < MAX_FLOW_COUNT {
            let (flow, end_time) = (
                packet.as_packet().get_flow(Direction::Uplink),
                now + REPEAT_TIMEOUT,
            );
            self.segments.entry(flow).or_insert(Repeat {
                packet,
                next_time,
                end_time,
            });
        }
    }
}
