//! Runs congestion controllers over one emulated uplink in virtual time.

pub mod cases;
mod flow;
mod source;

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::SmallRng};
use trenza_emulator::{Capacity, Direction, Link, LinkConfig, Packet};
use trenza_proto::{CongestionAlgorithm, Instant};

use flow::{Flow, Message};
use source::{FEED_INTERVAL, Traffic};

const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(Ipv4Addr::LOCALHOST), 1);

/// Something that happens during a run.
#[derive(Clone, Debug)]
pub enum Change {
    Link(Box<LinkConfig>),
    BlackHole(bool),
    Rebind { port_only: bool },
}

/// A link and its traffic.
#[derive(Clone, Debug)]
pub struct Case {
    pub link: LinkConfig,
    pub traffic: Traffic,
    /// Further flows in the same queue. Without an algorithm, one runs the first flow's.
    pub competitors: Vec<(Option<CongestionAlgorithm>, Traffic)>,
    /// Whether those flows send in the opposite direction, and so delay the first flow's ACKs.
    pub has_reverse_competitors: bool,
    /// In order of time.
    pub changes: Vec<(Duration, Change)>,
    /// The measurement starts at this time.
    pub warmup: Duration,
    pub duration: Duration,
    /// Each of the sender's timers fires late by up to this much.
    pub timer_delay: Duration,
    /// Whether the first flow's ACKs carry the receive time, as between two Trenza endpoints.
    pub has_timestamps: bool,
    /// Whether the first flow's controller is told that its link carries the feed.
    pub reports_feed: bool,
}

/// What the first flow achieved after the warm-up.
#[derive(Clone, Debug, Default)]
pub struct Outcome {
    /// Delivered bytes, as a share of what the link could deliver after random loss.
    pub utilization: f64,
    pub competitor_utilization: f64,
    /// The share of packets that a full queue or the policer dropped, in the whole run.
    pub congestion_loss: f64,
    /// Milliseconds that the feed's packets took beyond the propagation delay and their own
    /// transmission, sorted. On a link of constant rate it excludes jitter.
    pub feed_delays: Vec<f64>,
    /// The share of the feed's packets that were sent before the next one replaced them.
    pub feed_share: f64,
    pub longest_gap: Duration,
    /// The final `Congestion::rate` as a share of the link's mean rate.
    pub rate_ratio: f64,
}

impl Outcome {
    pub fn get_delay_quantile(&self, quantile: f64) -> f64 {
        let index = (self.feed_delays.len().saturating_sub(1) as f64 * quantile) as usize;
        self.feed_delays.get(index).copied().unwrap_or(f64::NAN)
    }
}

struct Simulation<'a> {
    case: &'a Case,
    link: Link<Message>,
    flows: Vec<Flow>,
    generator: SmallRng,
    delivered_bytes: [u64; 2],
    last_delivery: Duration,
    outcome: Outcome,
}

/// Runs `case` with the random loss, jitter and timer delays of `seed`.
pub fn run_case(case: &Case, algorithm: CongestionAlgorithm, seed: u64) -> Outcome {
    let mut flows = vec![Flow::new(0, algorithm, case.traffic.clone())];
    flows[0].has_timestamps = case.has_timestamps;
    flows[0].reports_feed = case.reports_feed;
    for (other, traffic) in case.competitors.clone() {
        flows.push(Flow::new(flows.len(), other.unwrap_or(algorithm), traffic));
    }
    let mut simulation = Simulation {
        case,
        link: Link::new(case.link.clone(), None, seed),
        flows,
        generator: SmallRng::seed_from_u64(seed),
        delivered_bytes: [0; 2],
        last_delivery: case.warmup,
        outcome: Outcome::default(),
    };
    let mut time = Duration::ZERO;
    for (change_time, change) in &case.changes {
        simulation.run_period(time, *change_time);
        time = *change_time;
        simulation.apply_change(time, change);
    }
    simulation.run_period(time, case.duration);
    simulation.finish()
}

impl Simulation<'_> {
    fn run_period(&mut self, mut time: Duration, end: Duration) {
        let mut wake_time = time;
        while time < end {
            if self.deliver_packets(time) || time >= wake_time {
                let delay = self.case.timer_delay.mul_f64(self.generator.random());
                wake_time = self.send_packets(time) + delay - Instant::ZERO;
            }
            let ack_times = self.flows.iter().map(|flow| flow.ack_time - Instant::ZERO);
            time = ack_times
                .chain(self.link.next_timeout())
                .fold(wake_time, Duration::min);
        }
    }

    fn apply_change(&mut self, time: Duration, change: &Change) {
        match change {
            Change::Link(config) => self.link.set_config(time, (**config).clone()),
            Change::BlackHole(is_on) => self.link.set_black_hole(time, Direction::Uplink, *is_on),
            Change::Rebind { port_only } => self.flows[0].rebind(Instant::ZERO + time, *port_only),
        }
    }

    /// Returns whether a sender received an ACK.
    fn deliver_packets(&mut self, time: Duration) -> bool {
        let now = Instant::ZERO + time;
        let mut has_ack = false;
        while let Some(delivery) = self.link.poll(time) {
            let message = delivery.packet.payload;
            if !self.case.has_timestamps {
                let received_bytes = self.link.stats(Direction::Downlink).delivered_bytes;
                self.flows[0].congestion.on_untimed_ack(now, received_bytes);
            }
            if delivery.direction == self.get_directions(message)[0] {
                self.flows[message.flow_index].handle_packet(now, message);
                self.record_delivery(time, &delivery.packet);
            } else {
                self.flows[message.flow_index].handle_ack(now, message);
                has_ack = true;
            }
        }
        for index in 0..self.flows.len() {
            if let Some(ack) = self.flows[index].poll_ack(now) {
                self.link
                    .send(time, self.get_directions(ack)[1], wrap_message(ack));
            }
        }
        has_ack
    }

    /// The directions of the data and of the ACKs of the flow to which `message` belongs.
    fn get_directions(&self, message: Message) -> [Direction; 2] {
        if self.case.has_reverse_competitors && message.flow_index > 0 {
            [Direction::Downlink, Direction::Uplink]
        } else {
            [Direction::Uplink, Direction::Downlink]
        }
    }

    /// Returns the time of the senders' next timer.
    fn send_packets(&mut self, time: Duration) -> Instant {
        let mut wake_time = Instant::NEVER;
        for index in 0..self.flows.len() {
            wake_time = wake_time.min(loop {
                match self.flows[index].poll_packet(Instant::ZERO + time) {
                    Ok(message) => self.send_packet(time, message),
                    Err(next_time) => break next_time,
                }
            });
        }
        wake_time
    }

    fn send_packet(&mut self, time: Duration, message: Message) {
        if let Capacity::Rate(rate) = self.link.config().uplink.capacity {
            // The packet in transmission counts in full, so this is an upper bound.
            let queue = self.link.queued_bytes(Direction::Uplink) as f64 * 8.0 / rate as f64;
            self.record_feed_delay(time, message, queue);
        }
        self.link
            .send(time, self.get_directions(message)[0], wrap_message(message));
    }

    fn record_delivery(&mut self, time: Duration, packet: &Packet<Message>) {
        if time < self.case.warmup {
            return;
        }
        self.delivered_bytes[packet.payload.flow_index.min(1)] += packet.wire_size();
        if packet.payload.flow_index == 0 && packet.payload.feed_time.is_none() {
            self.outcome.longest_gap = self.outcome.longest_gap.max(time - self.last_delivery);
            self.last_delivery = time;
        }
        let uplink = &self.link.config().uplink;
        if let Capacity::Trace { .. } = uplink.capacity {
            self.record_feed_delay(time, packet.payload, -uplink.delay.as_secs_f64());
        }
    }

    fn record_feed_delay(&mut self, time: Duration, message: Message, added_seconds: f64) {
        let is_measured = message.flow_index == 0 && time >= self.case.warmup;
        if let Some(feed_time) = message.feed_time.filter(|_| is_measured) {
            let delay = (Instant::ZERO + time - feed_time).as_secs_f64() + added_seconds;
            self.outcome.feed_delays.push(delay * 1e3);
        }
    }

    fn finish(mut self) -> Outcome {
        let uplink = &self.link.config().uplink;
        let period = self.case.warmup..self.case.duration;
        let capacity = uplink.policer.map(|policer| Capacity::Rate(policer.rate));
        let capacity = capacity.as_ref().unwrap_or(&uplink.capacity);
        let capacity_bytes = match capacity {
            Capacity::Trace { trace, .. } => trace.count_bytes(period),
            Capacity::Rate(_) => capacity.count_bytes(period.end - period.start),
        };
        let deliverable_bytes = capacity_bytes as f64 * (1.0 - uplink.loss_probability);
        let [utilization, competitor_utilization] = self
            .delivered_bytes
            .map(|bytes| bytes as f64 / deliverable_bytes);
        let stats = self.link.stats(Direction::Uplink);
        self.outcome.feed_delays.sort_by(f64::total_cmp);
        Outcome {
            utilization,
            competitor_utilization,
            feed_share: self.outcome.feed_delays.len() as f64
                * FEED_INTERVAL.div_duration_f64(self.case.duration - self.case.warmup),
            congestion_loss: stats.congestion_drops as f64 / stats.sent_packets as f64,
            rate_ratio: self.flows[0].congestion.rate() as f64 * 8.0 / capacity.mean_rate() as f64,
            ..self.outcome
        }
    }
}

fn wrap_message(payload: Message) -> Packet<Message> {
    Packet {
        source: ADDRESS,
        destination: ADDRESS,
        payload,
    }
}
