//! Two channels and a NAT, and the faults that can be applied to them.

use std::{net::SocketAddr, time::Duration};

use crate::{
    AddressPool, BurstSchedule, ChannelStats, Delivery, Direction, LinkConfig, Nat, Packet,
    Payload, RebindMode, Spoofing, channel::Channel,
};

/// One client's link, with the NAT at the server's end.
///
/// After any call that takes `now`, [`next_timeout`](Self::next_timeout) may have changed. At that
/// time, call [`poll`](Self::poll) until it returns `None`. An idle link needs no calls.
#[derive(Debug)]
pub struct Link<P = Vec<u8>> {
    config: LinkConfig,
    seed: u64,
    is_up: bool,
    /// Indexed by `Direction`.
    channels: [Channel<P>; 2],
    nat: Option<Nat>,
}

impl<P: Payload> Link<P> {
    /// A link that is up. Without a `pool` it has no NAT and leaves addresses unchanged.
    pub fn new(config: LinkConfig, pool: Option<AddressPool>, seed: u64) -> Self {
        let bursts = BurstSchedule::new(seed, config.bursts, Duration::ZERO);
        Self {
            nat: pool.map(|pool| Nat::new(&config, pool, seed)),
            config,
            seed,
            is_up: true,
            channels: Direction::BOTH
                .map(|direction| Channel::new(direction, seed, bursts.clone())),
        }
    }

    /// Offers a packet. An uplink packet has the client's own address as its source; a downlink
    /// packet has an external address of the NAT as its destination. `now` may lie in the past, if
    /// the caller learns of the packet late.
    pub fn send(&mut self, now: Duration, direction: Direction, mut packet: Packet<P>) {
        let channel = &mut self.channels[direction as usize];
        channel.stats.sent_packets += 1;
        channel.stats.sent_bytes += packet.wire_size();
        if !self.is_up {
            channel.stats.outage_drops += 1;
            return;
        }
        if direction == Direction::Downlink
            && let Some(nat) = &mut self.nat
        {
            let Some(internal) = nat.translate_downlink(now, packet.destination, packet.source)
            else {
                channel.stats.nat_drops += 1;
                return;
            };
            packet.destination = internal;
        }
        channel.admit(now, self.config.channel(direction), packet);
    }

    /// The next packet that has arrived by `now`, in either direction.
    pub fn poll(&mut self, now: Duration) -> Option<Delivery<P>> {
        self.advance_channels(now);
        loop {
            let arrived = self
                .channels
                .iter_mut()
                .filter(|channel| channel.next_arrival().is_some_and(|time| time <= now));
            let channel = arrived.min_by_key(|channel| channel.next_arrival())?;
            let delivery = channel.pop_arrival()?;
            if let Some(delivery) = self.deliver_packet(delivery) {
                return Some(delivery);
            }
        }
    }

    /// The next uplink packet that has left the queue by `now`, although it may arrive later. The
    /// caller holds it until [`Delivery::time`], and drops it if the link goes down before.
    ///
    /// # Panics
    /// If the link contains a NAT, whose state at the arrival is not known yet.
    pub fn poll_departure(&mut self, now: Duration) -> Option<Delivery<P>> {
        assert!(
            self.nat.is_none(),
            "poll_departure needs a link without a pool"
        );
        let channel = &mut self.channels[Direction::Uplink as usize];
        channel.advance(now, self.config.channel(Direction::Uplink));
        let delivery = channel.pop_arrival()?;
        self.deliver_packet(delivery)
    }

    /// When to call [`poll_departure`](Self::poll_departure) next.
    pub fn next_departure(&self) -> Option<Duration> {
        self.channels[Direction::Uplink as usize]
            .bottleneck
            .departure_time()
    }

    /// The next downlink packet that has arrived by `now`. With [`poll_departure`](Self::poll_departure)
    /// it replaces [`poll`](Self::poll). Unless the link is in a cell, later calls of [`send`](Self::send)
    /// may precede `now` by up to the downlink's delay.
    pub fn poll_downlink(&mut self, now: Duration) -> Option<Delivery<P>> {
        let channel = &mut self.channels[Direction::Downlink as usize];
        let config = self.config.channel(Direction::Downlink);
        channel.advance(now.saturating_sub(channel.get_hidden_delay(config)), config);
        channel.next_arrival().filter(|time| *time <= now)?;
        let delivery = channel.pop_arrival()?;
        self.deliver_packet(delivery)
    }

    /// When to call [`poll_downlink`](Self::poll_downlink) next.
    pub fn next_downlink_timeout(&self) -> Option<Duration> {
        self.channels[Direction::Downlink as usize]
            .next_timeout(self.config.channel(Direction::Downlink))
    }

    /// Translates and counts a packet that leaves the link, unless the NAT drops it.
    fn deliver_packet(&mut self, mut delivery: Delivery<P>) -> Option<Delivery<P>> {
        if delivery.spoofed {
            return Some(delivery);
        }
        let stats = &mut self.channels[delivery.direction as usize].stats;
        let packet = &mut delivery.packet;
        if delivery.direction == Direction::Uplink
            && let Some(nat) = &mut self.nat
        {
            let Some(external) =
                nat.translate_uplink(delivery.time, packet.source, packet.destination)
            else {
                stats.nat_drops += 1;
                return None;
            };
            packet.source = external;
        }
        stats.delivered_packets += 1;
        stats.delivered_bytes += packet.wire_size();
        Some(delivery)
    }

    /// When to poll next. No packet arrives earlier, but the poll may return none.
    pub fn next_timeout(&self) -> Option<Duration> {
        Direction::BOTH
            .into_iter()
            .filter_map(|direction| {
                self.channels[direction as usize].next_timeout(self.config.channel(direction))
            })
            .min()
    }

    /// The current parameters.
    pub fn config(&self) -> &LinkConfig {
        &self.config
    }

    /// Changes the parameters. Queued packets stay, and packets in flight keep their arrival times.
    /// A changed `bursts` or `rebinding` parameter starts a new schedule at `now`.
    pub fn set_config(&mut self, now: Duration, config: LinkConfig) {
        self.advance_channels(now);
        for (channel, direction) in self.channels.iter_mut().zip(Direction::BOTH) {
            if config.bursts != self.config.bursts {
                channel.bursts = BurstSchedule::new(self.seed, config.bursts, now).peekable();
            }
            if config.channel(direction).capacity != self.config.channel(direction).capacity {
                channel
                    .bottleneck
                    .restart_transmission(now, config.channel(direction));
            }
        }
        if let Some(nat) = &mut self.nat {
            nat.set_config(now, &config);
        }
        self.config = config;
    }

    /// Starts or ends an outage that drops the packets entering or leaving one direction's queue.
    pub fn set_black_hole(&mut self, now: Duration, direction: Direction, is_black_hole: bool) {
        self.advance_channels(now);
        self.channels[direction as usize].is_black_hole = is_black_hole;
    }

    /// Stops or resumes the draining of both queues.
    pub fn set_stalled(&mut self, now: Duration, is_stalled: bool) {
        self.advance_channels(now);
        for (channel, direction) in self.channels.iter_mut().zip(Direction::BOTH) {
            channel
                .bottleneck
                .set_stalled(now, self.config.channel(direction), is_stalled);
        }
    }

    /// Whether the interface is up.
    pub fn is_up(&self) -> bool {
        self.is_up
    }

    /// Changes the interface state. Going down drops every packet on the link, and the link comes
    /// up with a new external address. The client's own address is the caller's to change.
    pub fn set_up(&mut self, now: Duration, is_up: bool) {
        if self.is_up && !is_up {
            self.rebind(now, RebindMode::AddressAndPort);
            self.channels.iter_mut().for_each(Channel::drop_all_packets);
        }
        self.is_up = is_up;
    }

    /// Starts or ends the copying of uplink packets.
    pub fn set_spoofing(&mut self, now: Duration, spoofing: Option<Spoofing>) {
        self.advance_channels(now);
        self.channels[Direction::Uplink as usize].spoofing = spoofing.map(Box::new);
    }

    /// Removes every NAT mapping, so that the next uplink packets get new external addresses.
    pub fn rebind(&mut self, now: Duration, mode: RebindMode) {
        self.advance_channels(now);
        if let Some(nat) = &mut self.nat {
            nat.rebind(now, mode);
        }
    }

    /// See [`Nat::swap_addresses`].
    pub fn swap_addresses(&mut self, now: Duration, other: &mut Self) {
        if let (Some(first), Some(second)) = (&mut self.nat, &mut other.nat) {
            first.swap_addresses(now, second);
        }
    }

    /// The pool that the NAT holds now.
    pub fn address_pool(&self) -> Option<&AddressPool> {
        self.nat.as_ref().map(Nat::pool)
    }

    /// The external addresses of the mappings that exist at `now`.
    pub fn list_external_addresses(&mut self, now: Duration) -> impl Iterator<Item = SocketAddr> {
        self.nat
            .iter_mut()
            .flat_map(move |nat| nat.list_external_addresses(now))
    }

    /// The bytes in one direction's queue, as of the last call that took `now`.
    pub fn queued_bytes(&self, direction: Direction) -> u64 {
        self.channels[direction as usize].bottleneck.queued_bytes()
    }

    /// The counters of one direction.
    pub fn stats(&self, direction: Direction) -> ChannelStats {
        self.channels[direction as usize].stats
    }

    fn advance_channels(&mut self, now: Duration) {
        for (channel, direction) in self.channels.iter_mut().zip(Direction::BOTH) {
            channel.advance(now, self.config.channel(direction));
        }
    }
}
