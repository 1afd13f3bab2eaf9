//! One direction of a link: admission, loss, and the packets in flight.

use std::{collections::VecDeque, iter::Peekable, time::Duration};

use rand::RngExt;

use crate::{
    BurstSchedule, ChannelConfig, Delivery, Direction, Packet, Payload, Spoofing,
    bottleneck::{Bottleneck, push_back_compact},
    policer::TokenBucket,
    schedule::{Concern, Generator, create_generator, derive_seed, draw_event},
};

/// The counters of one direction of a link. Bytes cover whole IP packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChannelStats {
    /// Packets offered to the link, including those that it dropped.
    pub sent_packets: u64,
    /// The size of those packets.
    pub sent_bytes: u64,
    /// Packets delivered, including duplicates but not spoofed copies.
    pub delivered_packets: u64,
    /// The size of those packets.
    pub delivered_bytes: u64,
    /// Packets dropped at a full queue or by the policer.
    pub congestion_drops: u64,
    /// Packets dropped by random loss or in a burst.
    pub loss_drops: u64,
    /// Packets dropped in a black hole or while the link was down.
    pub outage_drops: u64,
    /// Packets above the MTU.
    pub mtu_drops: u64,
    /// Packets for which the NAT had no mapping.
    pub nat_drops: u64,
}

#[derive(Debug)]
struct Generators {
    loss: Generator,
    jitter: Generator,
    reordering: Generator,
    duplication: Generator,
    corruption: Generator,
    spoofing: Generator,
}

/// When the delay falls by more than this, later packets pass the earlier ones. In order, they would keep
/// the old delay, and the link would not have the configured RTT for seconds.
const MAX_ORDER_WAIT: Duration = Duration::from_millis(500);

/// The state is evaluated lazily: `advance` must run before anything changes at a later time.
#[derive(Debug)]
pub(crate) struct Channel<P> {
    direction: Direction,
    pub bottleneck: Bottleneck<P>,
    /// Sorted by arrival time.
    in_flight: VecDeque<Delivery<P>>,
    /// The latest arrival time before reordering, which keeps jitter from changing the order.
    last_arrival: Duration,
    bucket: TokenBucket,
    generators: Generators,
    pub bursts: Peekable<BurstSchedule>,
    pub is_black_hole: bool,
    pub spoofing: Option<Box<Spoofing>>,
    pub stats: ChannelStats,
}

impl<P: Payload> Channel<P> {
    pub fn new(direction: Direction, link_seed: u64, bursts: BurstSchedule) -> Self {
        let concern = match direction {
            Direction::Uplink => Concern::Uplink,
            Direction::Downlink => Concern::Downlink,
        };
        let seed = derive_seed(link_seed, concern as u64);
        Self {
            direction,
            bottleneck: Bottleneck::new(),
            in_flight: VecDeque::new(),
            last_arrival: Duration::ZERO,
            bucket: TokenBucket::default(),
            generators: Generators {
                loss: create_generator(seed, Concern::Loss),
                jitter: create_generator(seed, Concern::Jitter),
                reordering: create_generator(seed, Concern::Reordering),
                duplication: create_generator(seed, Concern::Duplication),
                corruption: create_generator(seed, Concern::Corruption),
                spoofing: create_generator(seed, Concern::Spoofing),
            },
            bursts: bursts.peekable(),
            is_black_hole: false,
            spoofing: None,
            stats: ChannelStats::default(),
        }
    }

    pub fn admit(&mut self, now: Duration, config: &ChannelConfig, packet: Packet<P>) {
        self.advance(now, config);
        let size = packet.wire_size();
        if self.is_black_hole {
            self.stats.outage_drops += 1;
        } else if size > config.mtu {
            self.stats.mtu_drops += 1;
        } else {
            let conforms = config
                .policer
                .is_none_or(|policer| self.bucket.take_tokens(now, policer, size));
            if !(conforms && self.bottleneck.enqueue(now, config, packet)) {
                self.stats.congestion_drops += 1;
            }
        }
    }

    /// Moves the packets that have left the queue by `now` into flight.
    pub fn advance(&mut self, now: Duration, config: &ChannelConfig) {
        while let Some((time, packet)) = self.bottleneck.dequeue(now, config) {
            let is_lost = draw_event(&mut self.generators.loss, config.loss_probability);
            if self.is_black_hole {
                self.stats.outage_drops += 1;
            } else if is_lost || self.is_in_burst(time) {
                self.stats.loss_drops += 1;
            } else {
                self.propagate_packet(time, config, packet);
            }
        }
    }

    pub fn next_arrival(&self) -> Option<Duration> {
        self.in_flight.front().map(|delivery| delivery.time)
    }

    pub fn pop_arrival(&mut self) -> Option<Delivery<P>> {
        self.in_flight.pop_front()
    }

    /// How long a departure has no effect outside the channel.
    pub fn get_hidden_delay(&self, config: &ChannelConfig) -> Duration {
        if config.cell.is_some() || self.spoofing.is_some() {
            Duration::ZERO
        } else {
            config.delay
        }
    }

    pub fn next_timeout(&self, config: &ChannelConfig) -> Option<Duration> {
        let delay = self.get_hidden_delay(config);
        let departure = self.bottleneck.departure_time().map(|time| time + delay);
        departure.into_iter().chain(self.next_arrival()).min()
    }

    pub fn drop_all_packets(&mut self) {
        self.stats.outage_drops += (self.bottleneck.clear() + self.in_flight.len()) as u64;
        self.in_flight = VecDeque::new();
    }

    fn is_in_burst(&mut self, time: Duration) -> bool {
        while self.bursts.peek().is_some_and(|burst| burst.end <= time) {
            self.bursts.next();
        }
        self.bursts.peek().is_some_and(|burst| burst.start <= time)
    }

    fn propagate_packet(
        &mut self,
        departure: Duration,
        config: &ChannelConfig,
        mut packet: Packet<P>,
    ) {
        let arrival = self.draw_arrival(departure, config);
        self.spoof_copy(departure, arrival, &packet);
        let bit_count = packet.payload.length() * 8;
        if draw_event(&mut self.generators.corruption, config.corrupt_probability) && bit_count > 0
        {
            let index = self.generators.corruption.random_range(0..bit_count);
            packet.payload.invert_bit(index);
        }
        if draw_event(
            &mut self.generators.duplication,
            config.duplicate_probability,
        ) {
            self.schedule_delivery(arrival, false, packet.clone());
        }
        self.schedule_delivery(arrival, false, packet);
    }

    fn draw_arrival(&mut self, departure: Duration, config: &ChannelConfig) -> Duration {
        let jitter =
            config.jitter.as_nanos() as u64 as f64 * self.generators.jitter.random::<f64>();
        let arrival = departure + config.delay + Duration::from_nanos(jitter as u64);
        if self.last_arrival > arrival + config.jitter + MAX_ORDER_WAIT {
            self.last_arrival = arrival;
        }
        self.last_arrival = self.last_arrival.max(arrival);
        if draw_event(&mut self.generators.reordering, config.reorder_probability) {
            return self.last_arrival + config.reorder_delay;
        }
        self.last_arrival
    }

    fn spoof_copy(&mut self, departure: Duration, arrival: Duration, original: &Packet<P>) {
        let Some(spoofing) = self.spoofing.as_deref().copied() else {
            return;
        };
        if !draw_event(&mut self.generators.spoofing, spoofing.probability) {
            return;
        }
        let mut copy = original.clone();
        copy.source = spoofing.source;
        if spoofing.corrupted
            && let Some(last_index) = copy.payload.length().checked_sub(1)
        {
            copy.payload.invert_bit(last_index * 8);
        }
        let time = Duration::try_from_secs_f64(arrival.as_secs_f64() + spoofing.offset_seconds);
        self.schedule_delivery(time.unwrap_or_default().max(departure), true, copy);
    }

    fn schedule_delivery(&mut self, time: Duration, spoofed: bool, packet: Packet<P>) {
        let delivery = Delivery {
            time,
            direction: self.direction,
            spoofed,
            packet,
        };
        if self.in_flight.back().is_none_or(|last| last.time <= time) {
            push_back_compact(&mut self.in_flight, delivery);
        } else {
            let index = self.in_flight.partition_point(|other| other.time <= time);
            self.in_flight.insert(index, delivery);
        }
    }
}
