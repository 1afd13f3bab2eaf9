//! What a TCP segment says about its sender's state, from which the tunnel can send an ACK in that sender's name.

use std::collections::VecDeque;
use std::time::Duration;

use etherparse::{TcpHeaderSlice, TcpOptionElement};
use serde::{Deserialize, Serialize};
use trenza_proto::Instant;

use super::reset::build_segment;
use super::{OwnedPacket, Packet};
use crate::flow::{Direction, FlowKey};
use crate::options::MTU;

pub(crate) const MAX_EARLIER_COUNT: usize = 16;
/// Exceeds the round trip of a satellite link.
const MAX_EARLIER_AGE: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub(crate) struct Acknowledgment {
    /// The sequence number that follows the segment.
    pub sequence: u32,
    /// The acknowledgment number.
    pub number: u32,
    window: u16,
    /// A receiver may drop a segment without its connection's timestamps (RFC 7323 section 3.2).
    pub timestamps: Option<[u32; 2]>,
    /// It can decide the flow's class.
    pub dscp: u8,
}

impl Acknowledgment {
    /// `None` unless `packet` is a TCP segment with ACK, and without RST and SYN. A probe could pass for the end of a
    /// handshake at a server that uses SYN cookies.
    pub fn from_packet(packet: &Packet) -> Option<Self> {
        let tcp = packet
            .headers
            .get_tcp()
            .filter(|tcp| !tcp.is_reset && !tcp.is_syn)?;
        let header = &packet.bytes()[packet.headers.transport_offset..];
        Some(Self {
            sequence: tcp.sequence.wrapping_add(packet.get_sequence().1),
            number: tcp.acknowledgment?,
            window: TcpHeaderSlice::from_slice(header).ok()?.window_size(),
            timestamps: packet.find_timestamps(),
            dscp: packet.headers.dscp(),
        })
    }

    pub fn without_timestamps(self) -> Self {
        Self {
            timestamps: None,
            ..self
        }
    }

    /// An empty ACK in `direction` with these values, but with `sequence` as its sequence number.
    pub fn build_packet(
        &self,
        flow: &FlowKey,
        direction: Direction,
        sequence: u32,
    ) -> Option<OwnedPacket> {
        use TcpOptionElement::{Noop, Timestamp};
        let options = (self.timestamps).map(|[value, echo]| [Noop, Noop, Timestamp(value, echo)]);
        let mut packet = build_segment(flow, direction, (sequence, self.window), |builder| {
            let options = options.as_ref().map_or(&[][..], |each| each);
            builder.ack(self.number).options(options).ok()
        })?;
        packet.as_packet().set_dscp(self.dscp);
        Some(packet)
    }
}

/// The acknowledgment numbers that a receiver has sent shortly before its latest. If the last ACKs are lost, one of
/// these is the start of the sender's retransmission.
#[derive(Default)]
pub(crate) struct EarlierNumbers {
    /// Oldest first, each with the time of the ACK that has replaced it.
    numbers: VecDeque<(u32, Instant)>,
}

impl EarlierNumbers {
    /// Keeps only those within one segment of `latest`. For any other, `latest` covers the whole retransmission.
    pub fn record_numbers(&mut self, now: Instant, previous: u32, latest: u32) {
        if !is_after(latest, previous) {
            return;
        }
        let is_near = |number: u32| latest.wrapping_sub(number) < MTU.into();
        (self.numbers).retain(|(number, time)| is_near(*number) && now - *time <= MAX_EARLIER_AGE);
        if self.numbers.len() == MAX_EARLIER_COUNT {
            self.numbers.pop_front();
        }
        self.numbers
            .extend(is_near(previous).then_some((previous, now)));
    }

    pub fn take_snapshot(&self, now: Instant) -> Vec<(u32, Duration)> {
        Vec::from_iter(
            self.numbers
                .iter()
                .map(|(number, time)| (*number, now - *time)),
        )
    }

    pub fn restore(snapshot_time: Instant, snapshot: Vec<(u32, Duration)>) -> Self {
        let numbers = snapshot.into_iter().take(MAX_EARLIER_COUNT);
        Self {
            numbers: numbers
                .map(|(number, age)| (number, snapshot_time - age))
                .collect(),
        }
    }

    /// When the latest number was sent, if there is an earlier one.
    pub fn get_latest_time(&self) -> Option<Instant> {
        Some(self.numbers.back()?.1)
    }

    /// Those that were replaced within `period` of the last of them.
    pub fn list_numbers(&self, period: Duration) -> impl Iterator<Item = u32> {
        let latest_time = self.get_latest_time().unwrap_or(Instant::ZERO);
        let recent = (self.numbers.iter()).filter(move |(_, time)| latest_time - *time <= period);
        recent.map(|(number, _)| *number)
    }
}

/// Whether the sequence number `left` follows `right` (RFC 9293 section 3.4).
pub(crate) fn is_after(left: u32, right: u32) -> bool {
    left.wrapping_sub(right).cast_signed() > 0
}
