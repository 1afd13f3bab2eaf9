//! A vehicle's links up to their NATs, and the process that uses them.
//!
//! A vehicle has a clock of its own, which differs from the fleet's by up to its lookahead. Each of its
//! events is handled at its exact time on that clock, so the time of a call changes nothing.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use trenza_emulator::{Delivery, Direction, Link, Packet};
use trenza_proto::prefetch::prefetch_value;
use trenza_proto::{EndpointStats, Families, FourTuple, Instant, InterfaceId};

use super::client::{Client, Settings};
use super::edge::Edge;
use super::transit::{Payload, Transit};
use super::wire::WireObserver;
use super::{Backend, Datagram, LinkDatagram};
use crate::plan::{LinkPlan, Plan};
use crate::time::{NEVER, Time, from_duration};
use crate::workload::Context;

/// More steps than this at one instant mean a timer that never moves.
const MAX_STEPS_AT_ONCE: usize = 100_000;

struct VehicleLink {
    model: Link<Payload>,
    plan: LinkPlan,
    next_state: usize,
    /// The address behind the NAT. It changes with each new socket.
    local_address: SocketAddr,
    /// The earlier of the downlink's timeout and the next state, which is costly to compute.
    timeout: Time,
    /// Whether the uplink may hold a packet.
    has_uplink_packets: bool,
}

impl VehicleLink {
    fn next_state_time(&self) -> Time {
        let state = self.plan.states.get(self.next_state);
        state.map_or(NEVER, |state| state.start)
    }

    fn update_timeout(&mut self) {
        self.timeout = self.next_state_time().min(
            self.model
                .next_downlink_timeout()
                .map_or(NEVER, from_duration),
        );
    }

    fn send(&mut self, now: Time, direction: Direction, packet: Packet<Payload>) {
        tracing::trace!(link = %self.plan.interface, source = %packet.source, destination = %packet.destination, length = packet.payload.bytes.len(), "{direction:?} sent");
        self.model
            .send(Duration::from_nanos(now), direction, packet);
        match direction {
            Direction::Uplink => self.has_uplink_packets = true,
            Direction::Downlink => self.update_timeout(),
        }
    }

    fn send_uplink(&mut self, plan: &Plan, now: Time, wire: &mut WireObserver, datagram: Datagram) {
        let payload = Payload {
            bytes: datagram.payload,
            sent_time: now,
            external_address: None,
        };
        let packet = Packet {
            source: datagram.source,
            destination: datagram.destination,
            payload,
        };
        wire.count_packet(plan, now, &packet, self.plan.is_metered);
        self.send(now, Direction::Uplink, packet);
    }

    /// Passes the packets that have left the uplink's queue to `depart`, and returns when the next will.
    fn drain_uplink(&mut self, now: Time, mut depart: impl FnMut(Delivery<Payload>)) -> Time {
        if !self.has_uplink_packets {
            return NEVER;
        }
        while let Some(delivery) = self.model.poll_departure(Duration::from_nanos(now)) {
            depart(delivery);
        }
        self.has_uplink_packets = self.model.queued_bytes(Direction::Uplink) > 0;
        self.model.next_departure().map_or(NEVER, from_duration)
    }

    /// Applies the next state if it is due, and returns whether the interface went up or down.
    fn apply_next_state(
        &mut self,
        now: Time,
        depart: impl FnMut(Delivery<Payload>),
    ) -> Option<bool> {
        self.plan
            .states
            .get(self.next_state)
            .filter(|state| state.start <= now)?;
        // The edge decides which of these packets an outage drops.
        self.drain_uplink(now, depart);
        let state = &self.plan.states[self.next_state];
        self.next_state += 1;
        tracing::debug!(link = %self.plan.interface, state.is_up, ?state.black_holes, state.is_stalled, ?state.rebind, is_spoofed = state.spoofing.is_some(), "link state");
        let (now, was_up) = (Duration::from_nanos(now), self.model.is_up());
        self.model.set_config(now, (*state.config).clone());
        self.model.set_up(now, state.is_up);
        self.model.set_stalled(now, state.is_stalled);
        self.model.set_spoofing(now, state.spoofing);
        for (direction, is_black_hole) in Direction::BOTH.into_iter().zip(state.black_holes) {
            self.model.set_black_hole(now, direction, is_black_hole);
        }
        Some(was_up != state.is_up)
    }

    /// Tells the process the interface's state. Each time it is up, it has a new local address.
    fn notify_client(&mut self, now: Time, index: usize, client: &mut Client) {
        self.local_address
            .set_port(self.local_address.port().wrapping_add(1));
        let families = self.model.is_up().then_some(Families {
            ipv4: true,
            ipv6: false,
        });
        client.host.endpoint.set_interface(
            Instant::from_nanos(now),
            InterfaceId(index as u16),
            families,
        );
    }
}

pub struct Vehicle {
    pub settings: Settings,
    links: Vec<VehicleLink>,
    client: Option<Client>,
    /// Index of the current or next uptime.
    uptime: usize,
    /// When the process next starts or crashes.
    next_transition: Time,
    /// The vehicle's clock.
    now: Time,
    /// The counters of the processes that have ended.
    past_stats: EndpointStats,
}

impl Vehicle {
    pub fn new(plan: &Plan, settings: Settings, links: Vec<LinkPlan>) -> Self {
        let links = links
            .into_iter()
            .enumerate()
            .map(|(index, link)| VehicleLink {
                model: Link::new((*link.states[0].config).clone(), None, link.seed),
                plan: link,
                next_state: 0,
                local_address: (Ipv4Addr::new(10, 0, index as u8, 2), 0).into(),
                timeout: 0,
                has_uplink_packets: false,
            });
        Self {
            links: links.collect(),
            now: 0,
            past_stats: EndpointStats::default(),
            client: None,
            uptime: 0,
            next_transition: plan.vehicles[settings.vehicle]
                .uptimes
                .first()
                .map_or(NEVER, |uptime| uptime.start),
            settings,
        }
    }

    /// Leaves the links to an external process.
    pub fn disable_process(&mut self) {
        self.next_transition = NEVER;
    }

    /// Sends an external process's datagram on the link with `index`.
    pub fn send_external(
        &mut self,
        plan: &Plan,
        now: Time,
        index: usize,
        wire: &mut WireObserver,
        datagram: Datagram,
    ) {
        self.links[index].send_uplink(plan, now, wire, datagram);
    }

    /// The counters of all the vehicle's processes.
    pub fn sum_stats(&self) -> EndpointStats {
        let mut stats = self.past_stats;
        if let Some(client) = &self.client {
            stats += client.host.stats();
        }
        stats
    }

    /// When one of the links next changes its state.
    pub fn next_state_time(&self) -> Time {
        let times = self.links.iter().map(VehicleLink::next_state_time);
        times.fold(NEVER, Time::min)
    }

    /// The time of the next event other than an uplink packet's departure.
    fn next_event_time(&self) -> Time {
        let links = self.links.iter().map(|link| link.timeout);
        let client = self.client.as_ref().map_or(NEVER, Client::next_timeout);
        links
            .fold(self.next_transition.min(client), Time::min)
            .max(self.now)
    }

    /// Handles the events up to `context.now` or until `should_yield`, and puts the packets that leave the uplink queues
    /// into `transit` under `position`. Returns the time of the next event.
    pub fn advance(
        &mut self,
        context: &mut Context,
        backend: &Backend,
        edge: &mut Edge,
        (transit, position): (&mut Transit, usize),
        should_yield: impl Fn() -> bool,
    ) -> Time {
        let _span = tracing::info_span!("vehicle", index = self.settings.vehicle).entered();
        prefetch_value(self);
        prefetch_value(&self.links[..]);
        let mut end = context.now;
        let (mut timeout, mut step_count) = (self.next_event_time(), 0);
        loop {
            let is_next =
                |(_, packet): &mut (usize, Packet<Payload>)| packet.payload.sent_time <= timeout;
            if let Some((index, packet)) = edge.downlink.pop_front_if(is_next) {
                let link = &mut self.links[index];
                link.send(packet.payload.sent_time, Direction::Downlink, packet);
                timeout = timeout.min(link.timeout);
            } else if timeout <= end {
                step_count = if timeout > self.now {
                    0
                } else {
                    step_count + 1
                };
                assert!(
                    step_count < MAX_STEPS_AT_ONCE,
                    "the timeout of a vehicle does not advance past {timeout} ns"
                );
                (self.now, context.now) = (timeout, timeout);
                self.handle_events(context, backend, &mut edge.wire, (transit, position));
                timeout = self.next_event_time();
                if should_yield() {
                    end = self.now;
                }
            } else {
                break;
            }
        }
        for (index, link) in self.links.iter_mut().enumerate() {
            let depart = |delivery| transit.push((position, index), delivery);
            timeout = timeout.min(link.drain_uplink(end, depart));
        }
        timeout
    }

    /// Does everything that is due at `context.now`.
    fn handle_events(
        &mut self,
        context: &mut Context,
        backend: &Backend,
        wire: &mut WireObserver,
        (transit, position): (&mut Transit, usize),
    ) {
        let mut has_input = false;
        for index in 0..self.links.len() {
            if self.links[index].timeout <= context.now {
                has_input |= self.advance_link(context.now, index, wire, (transit, position));
            }
        }
        while self.next_transition <= context.now {
            self.start_or_crash(context, backend);
        }
        let Some(client) = self
            .client
            .as_mut()
            .filter(|client| has_input || client.next_timeout() <= context.now)
        else {
            return;
        };
        let (plan, now) = (context.plan, context.now);
        let mut send = |route: FourTuple, bytes: &[u8]| {
            let link = &mut self.links[usize::from(route.interface.0)];
            let datagram = Datagram {
                source: link.local_address,
                destination: route.remote,
                payload: transit.copy_to_buffer(bytes),
            };
            link.send_uplink(plan, now, wire, datagram);
        };
        client.poll(context);
        while client.host.transmit(context, &mut send) {
            client.poll(context);
        }
    }

    /// Returns whether the process had any input.
    fn advance_link(
        &mut self,
        now: Time,
        index: usize,
        wire: &mut WireObserver,
        (transit, position): (&mut Transit, usize),
    ) -> bool {
        let mut depart = |delivery| transit.push((position, index), delivery);
        let mut has_input = false;
        while let Some(has_changed) = self.links[index].apply_next_state(now, &mut depart) {
            if let Some(client) = self.client.as_mut().filter(|_| has_changed) {
                self.links[index].notify_client(now, index, client);
                has_input = true;
            }
        }
        while let Some(delivery) = self.links[index]
            .model
            .poll_downlink(Duration::from_nanos(now))
        {
            let external = transit.external_downlink.as_mut();
            let Some(mut datagram) =
                self.receive_downlink(now, index, wire, delivery.packet, external.is_some())
            else {
                continue;
            };
            if let Some(datagrams) = external {
                datagrams.push(LinkDatagram {
                    position,
                    link: index,
                    datagram,
                });
            } else if let Some(client) = &mut self.client {
                let route = FourTuple {
                    interface: InterfaceId(index as u16),
                    local_ip: None,
                    remote: datagram.source,
                };
                (client.host.endpoint).handle_datagram(
                    Instant::from_nanos(now),
                    route,
                    &mut datagram.payload,
                );
                has_input = true;
            }
        }
        self.links[index].update_timeout();
        has_input
    }

    /// Records the arrival of `packet`, and returns its datagram unless no socket can take it.
    fn receive_downlink(
        &self,
        now: Time,
        index: usize,
        wire: &mut WireObserver,
        packet: Packet<Payload>,
        is_external: bool,
    ) -> Option<Datagram> {
        packet.payload.trace_arrival(
            now,
            self.links[index].plan.interface,
            Direction::Downlink,
            packet.source,
        );
        wire.on_crossing(
            self.links[index].plan.interface,
            false,
            packet.payload.sent_time..now,
        );
        let has_socket = packet.destination == self.links[index].local_address;
        if !(is_external || has_socket && self.client.is_some()) {
            return None;
        }
        if let Some(address) = packet.payload.external_address {
            wire.on_downlink_arrival(now, (address, packet.source));
        }
        Some(Datagram {
            source: packet.source,
            destination: packet.destination,
            payload: packet.payload.bytes,
        })
    }

    fn start_or_crash(&mut self, context: &Context, backend: &Backend) {
        let uptimes = &context.plan.vehicles[self.settings.vehicle].uptimes;
        if let Some(client) = self.client.take() {
            self.past_stats += client.host.stats();
            self.settings.gateway_records = client.host.endpoint.list_gateway_records();
            tracing::info!("crashed");
            self.uptime += 1;
            self.next_transition = uptimes
                .get(self.uptime)
                .map_or(NEVER, |uptime| uptime.start);
            return;
        }
        tracing::info!("started");
        let plans = self.links.iter().map(|link| &link.plan);
        let client = self.client.insert(Client::start(
            context.plan,
            backend,
            &self.settings,
            self.uptime,
            plans,
        ));
        for (index, link) in self.links.iter_mut().enumerate() {
            link.notify_client(context.now, index, client);
        }
        self.next_transition = uptimes[self.uptime].end;
    }
}
