//! Repeats the segments that have lost their stream, and the last one of each TCP flow that gets no answers.
//!
//! The vehicle cannot see when the backend stops routing to a failed hub. A repeated segment draws an ACK
//! as soon as one can arrive, instead of at the sender's backed-off timeout.
//!
//! Invariant: a flow has at most one repetition for a missing answer in the tunnel, so a queue never causes more of them.

use std::collections::HashMap;
use std::time::Duration;

use trenza_proto::Instant;

use crate::flow::{Direction, FlowKey};
use crate::packet::{OwnedPacket, Packet};
use crate::segments::{MAX_SEGMENT_AGE, Retention, SegmentState, Segments};

const REPEAT_INTERVAL: Duration = Duration::from_millis(250);
const REPEAT_TIMEOUT: Duration = Duration::from_secs(12);
const MAX_FLOW_COUNT: usize = 256;
const MAX_LOST_BYTES: usize = 512 << 10;

struct Repeat {
    packet: OwnedPacket,
    next_time: Instant,
    end_time: Instant,
}

#[derive(Default)]
pub(super) struct Repeats {
    segments: HashMap<FlowKey, Repeat>,
    /// The packets that wait for a stream.
    lost: Segments,
    /// When they may next be offered, since each new stream to a failed hub returns them.
    pub lost_retry_time: Instant,
}

impl Repeats {
    /// Repeats `packet` from `start_time` on, unless its flow gets an answer.
    pub fn record_segment(&mut self, now: Instant, packet: &Packet, start_time: Instant) {
        let flow = packet.get_flow(Direction::Uplink);
        let next_time = self
            .segments
            .remove(&flow)
            .map_or(start_time, |each| each.next_time);
        self.insert_repeat(now, packet, next_time);
    }

    /// Keeps `packet` for [`send_lost`](Self::send_lost), if it is TCP.
    pub fn record_loss(&mut self, now: Instant, packet: &Packet) {
        self.lost.insert_waiting(now, packet, MAX_LOST_BYTES);
    }

    /// Like [`record_loss`](Self::record_loss), but it also keeps the earlier segments of that flow.
    pub fn record_feed_loss(&mut self, now: Instant, packet: &Packet) {
        let limits = (Retention::All, MAX_LOST_BYTES);
        (self.lost).insert_packet(now, packet, (SegmentState::Held, 0), limits);
    }

    pub fn record_losses(&mut self, now: Instant, packets: Vec<OwnedPacket>) {
        (packets.into_iter()).for_each(|mut packet| self.record_loss(now, &packet.as_packet()));
    }

    /// Forgets the flow of this RST or SYN from the device.
    pub fn remove_ended(&mut self, packet: &Packet) {
        self.lost.remove_ended(packet);
        self.remove_flow(&packet.get_flow(Direction::Uplink));
    }

    pub fn has_lost_data(&self, flow: &FlowKey) -> bool {
        self.lost.has_data(flow)
    }

    pub fn remove_flow(&mut self, flow: &FlowKey) {
        self.segments.remove(flow);
    }

    /// Offers each lost packet to `send`, which returns whether it has sent it. The repetitions follow.
    pub fn send_lost(&mut self, now: Instant, mut send: impl FnMut(Packet) -> bool) {
        if self.lost.is_empty() || now < self.lost_retry_time {
            return;
        }
        self.lost_retry_time = now + REPEAT_INTERVAL;
        for mut packet in self.lost.take_all(now) {
            let is_sent = send(packet.as_packet());
            let packet = packet.as_packet();
            if !is_sent {
                self.record_loss(now, &packet);
            } else if packet.get_sequence().1 > 0 {
                self.insert_repeat(now, &packet, now + REPEAT_INTERVAL);
            }
        }
    }

    /// Offers each due repetition to `send`, which returns whether it has sent it.
    pub fn send_due(&mut self, now: Instant, mut send: impl FnMut(Packet) -> bool) {
        self.segments.retain(|_, repeat| {
            let packet = repeat.packet.as_packet();
            let is_sent = (repeat.next_time..repeat.end_time).contains(&now) && send(packet);
            if is_sent {
                repeat.next_time = now + REPEAT_INTERVAL;
            }
            now < repeat.end_time
        });
    }

    fn insert_repeat(&mut self, now: Instant, packet: &Packet, next_time: Instant) {
        let flow = packet.get_flow(Direction::Uplink);
        if self.segments.len() < MAX_FLOW_COUNT || self.segments.contains_key(&flow) {
            let mut packet = packet.to_owned();
            let entry_time = *packet.entry_time.get_or_insert(now);
            let repeat = Repeat {
                packet,
                next_time,
                end_time: (now + REPEAT_TIMEOUT).min(entry_time + MAX_SEGMENT_AGE),
            };
            self.segments.insert(flow, repeat);
        }
    }
}
