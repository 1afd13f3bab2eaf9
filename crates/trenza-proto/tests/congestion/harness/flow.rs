//! A sender and a receiver with QUIC's acknowledgment and loss rules, and nothing else of QUIC.

use std::collections::VecDeque;
use std::time::Duration;

use trenza_emulator::Payload;
use trenza_proto::congestion::{Congestion, RttEstimator, SentInfo, encode_timestamp};
use trenza_proto::{CongestionAlgorithm, Instant};

use super::source::{Source, Traffic};

const MAX_ACK_DELAY: Duration = Duration::from_millis(25);
const ACK_THRESHOLD: u32 = 10;
const ACK_SIZE: u16 = 50;
const PROBE_SIZE: u16 = 40;
/// RFC 9002 section 6.1.1.
const PACKET_THRESHOLD: usize = 3;

/// A data packet, or in the other direction an ACK of every received packet up to `number`.
#[derive(Clone, Copy)]
pub struct Message {
    pub flow_index: usize,
    pub number: usize,
    pub size: u16,
    pub ack_delay: Duration,
    pub receive_time: Option<u32>,
    /// When the source generated the payload of a feed packet.
    pub feed_time: Option<Instant>,
}

impl Payload for Message {
    fn length(&self) -> usize {
        self.size.into()
    }

    fn invert_bit(&mut self, _index: usize) {}
}

pub struct Flow {
    index: usize,
    pub congestion: Congestion,
    pub has_timestamps: bool,
    pub reports_feed: bool,
    source: Source,
    rtt: RttEstimator,
    in_flight: VecDeque<(usize, SentInfo)>,
    last_send_time: Instant,
    probe_count: u32,
    /// Indexed by packet number.
    is_received: Vec<bool>,
    largest_received: Option<(usize, Instant)>,
    unacknowledged_count: u32,
    pub ack_time: Instant,
}

impl Flow {
    pub fn new(index: usize, algorithm: CongestionAlgorithm, traffic: Traffic) -> Self {
        Self {
            index,
            congestion: Congestion::new(algorithm, Instant::ZERO),
            has_timestamps: true,
            reports_feed: true,
            source: Source::new(traffic),
            rtt: RttEstimator::new(Duration::from_millis(333)),
            in_flight: VecDeque::new(),
            last_send_time: Instant::ZERO,
            probe_count: 0,
            is_received: Vec::new(),
            largest_received: None,
            unacknowledged_count: 0,
            ack_time: Instant::NEVER,
        }
    }

    /// The next packet, or the time at which to ask again.
    pub fn poll_packet(&mut self, now: Instant) -> Result<Message, Instant> {
        self.source.generate(now);
        if self.is_received.is_empty() || now >= self.compute_probe_time() {
            self.probe_count += u32::from(!self.is_received.is_empty());
            return Ok(self.send_packet(now, PROBE_SIZE, None));
        }
        // A real link has an RTT sample from its handshake or path validation before any data.
        if !self.rtt.has_sample() {
            return Err(self.compute_probe_time());
        }
        let send_time = self.congestion.next_send_time(now, self.source.get_class());
        let wake_time = self.compute_probe_time().min(self.source.next_time());
        if send_time > now {
            self.congestion.on_waiting(send_time, self.reports_feed);
            return Err(wake_time.min(send_time));
        }
        let Some((size, feed_time)) = self.source.take_packet() else {
            self.congestion.on_app_limited();
            return Err(wake_time);
        };
        Ok(self.send_packet(now, size, feed_time))
    }

    pub fn handle_packet(&mut self, now: Instant, message: Message) {
        self.is_received[message.number] = true;
        let expected = self.largest_received.map_or(0, |(number, _)| number + 1);
        self.largest_received = Some((message.number, now));
        self.unacknowledged_count += 1;
        let is_immediate = message.number != expected
            || message.size == PROBE_SIZE
            || self.unacknowledged_count >= ACK_THRESHOLD;
        let deadline = if is_immediate {
            now
        } else {
            now + MAX_ACK_DELAY
        };
        self.ack_time = self.ack_time.min(deadline);
    }

    pub fn poll_ack(&mut self, now: Instant) -> Option<Message> {
        let (number, time) = self.largest_received.filter(|_| now >= self.ack_time)?;
        self.ack_time = Instant::NEVER;
        self.unacknowledged_count = 0;
        Some(Message {
            flow_index: self.index,
            number,
            size: ACK_SIZE,
            ack_delay: now - time,
            receive_time: self.has_timestamps.then(|| encode_timestamp(time)),
            feed_time: None,
        })
    }

    pub fn handle_ack(&mut self, now: Instant, ack: Message) {
        let is_outage_end = std::mem::take(&mut self.probe_count) >= 2;
        if is_outage_end {
            self.congestion.on_outage_end(now);
        }
        let mut has_rtt_sample = false;
        let loss_delay = self.rtt.smoothed().max(self.rtt.latest()) * 9 / 8;
        let covered_count = self.in_flight.partition_point(|sent| sent.0 <= ack.number);
        let covered: Vec<_> = self.in_flight.drain(..covered_count).collect();
        let mut undecided = Vec::new();
        for (number, packet) in covered {
            if number == ack.number {
                self.rtt.update(now, now - packet.time, ack.ack_delay);
                if let Some(time) = ack.receive_time {
                    self.rtt.add_receive_time(now, packet.time, time);
                }
                has_rtt_sample = true;
            }
            if self.is_received[number] {
                self.congestion.on_acknowledged(now, packet);
            } else if is_outage_end {
                self.congestion.on_discarded(packet);
            } else if number + PACKET_THRESHOLD <= ack.number || now - packet.time > loss_delay {
                self.congestion.on_lost(now, packet);
            } else {
                undecided.push((number, packet));
            }
        }
        for sent in undecided.into_iter().rev() {
            self.in_flight.push_front(sent);
        }
        self.congestion.on_ack_end(now, &self.rtt, has_rtt_sample);
    }

    /// Continues at a new address, for which the packets in flight do not count.
    pub fn rebind(&mut self, now: Instant, port_only: bool) {
        self.in_flight.clear();
        self.probe_count = 0;
        self.congestion = self.congestion.inherit(now, port_only);
    }

    fn compute_probe_time(&self) -> Instant {
        if self.in_flight.is_empty() {
            return Instant::NEVER;
        }
        let timeout = self.rtt.smoothed() + self.rtt.variation() * 4 + MAX_ACK_DELAY;
        self.last_send_time + timeout * (1 << self.probe_count.min(1))
    }

    fn send_packet(&mut self, now: Instant, size: u16, feed_time: Option<Instant>) -> Message {
        let number = self.is_received.len();
        self.is_received.push(false);
        self.last_send_time = now;
        let state = self.congestion.on_sent(now, size);
        let time = now;
        self.in_flight
            .push_back((number, SentInfo { time, size, state }));
        Message {
            flow_index: self.index,
            number,
            size,
            ack_delay: Duration::ZERO,
            receive_time: None,
            feed_time,
        }
    }
}
