//! A vehicle's links, and the process that uses them.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use trenza_emulator::{Delivery, Direction, Link, Packet};
use trenza_proto::{Families, Instant, InterfaceId, Route};

use super::client::{Client, Settings};
use super::wire::WireObserver;
use super::{Backend, Datagram};
use crate::plan::{LinkPlan, Plan};
use crate::time::{NEVER, Time, from_duration};
use crate::workload::Context;

/// A UDP payload with what the wire observer needs when it arrives.
#[derive(Clone)]
pub struct Payload {
    bytes: Vec<u8>,
    sent_time: Time,
    /// Where a downlink packet was sent, unless it was meant for the address's previous holder.
    external_address: Option<SocketAddr>,
}

impl AsRef<[u8]> for Payload {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl AsMut<[u8]> for Payload {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.bytes
    }
}

pub struct VehicleLink {
    pub model: Link<Payload>,
    plan: LinkPlan,
    next_state: usize,
    /// The address behind the NAT. It changes with each new socket.
    local_address: SocketAddr,
    /// The earlier of the model's timeout and the next state, which is costly to compute.
    timeout: Time,
}

impl VehicleLink {
    fn update_timeout(&mut self) {
        let state = self
            .plan
            .states
            .get(self.next_state)
            .map_or(NEVER, |state| state.start);
        self.timeout = state.min(self.model.next_timeout().map_or(NEVER, from_duration));
    }

    fn send(&mut self, now: Time, direction: Direction, packet: Packet<Payload>) {
        tracing::trace!(link = %self.plan.interface, source = %packet.source, destination = %packet.destination, length = packet.payload.bytes.len(), "{direction:?} sent");
        self.model
            .send(Duration::from_nanos(now), direction, packet);
        self.update_timeout();
    }

    /// Applies the next state if it is due, and returns whether the interface went up or down.
    fn apply_next_state(&mut self, now: Time) -> Option<bool> {
        let state = self
            .plan
            .states
            .get(self.next_state)
            .filter(|state| state.start <= now)?;
        self.next_state += 1;
        tracing::debug!(link = %self.plan.interface, state.is_up, ?state.black_holes, state.is_stalled, ?state.rebind, is_spoofed = state.spoofing.is_some(), "link state");
        let (now, was_up) = (Duration::from_nanos(now), self.model.is_up());
        // The burst schedule depends on the exact time of the change, which a late call would move.
        self.model
            .set_config(Duration::from_nanos(state.start), (*state.config).clone());
        self.model.set_up(now, state.is_up);
        self.model.set_stalled(now, state.is_stalled);
        self.model.set_spoofing(now, state.spoofing);
        for (direction, is_black_hole) in Direction::BOTH.into_iter().zip(state.black_holes) {
            self.model.set_black_hole(now, direction, is_black_hole);
        }
        if let Some(mode) = state.rebind {
            self.model.rebind(now, mode);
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
    pub links: Vec<VehicleLink>,
    pub wire: WireObserver,
    client: Option<Client>,
    /// Index of the current or next uptime.
    uptime: usize,
    /// When the process next starts or crashes.
    next_transition: Time,
}

impl Vehicle {
    pub fn new(plan: &Plan, settings: Settings) -> Self {
        let links = plan.plan_links(settings.vehicle).into_iter().enumerate();
        let links = links.map(|(index, link)| {
            let pool = plan.get_address_pool(settings.vehicle, index);
            VehicleLink {
                model: Link::new((*link.states[0].config).clone(), Some(pool), link.seed),
                plan: link,
                next_state: 0,
                local_address: (Ipv4Addr::new(10, 0, index as u8, 2), 0).into(),
                timeout: 0,
            }
        });
        Self {
            links: links.collect(),
            wire: WireObserver::new(plan),
            client: None,
            uptime: 0,
            next_transition: plan.vehicles[settings.vehicle]
                .uptimes
                .first()
                .map_or(NEVER, |uptime| uptime.start),
            settings,
        }
    }

    pub fn next_timeout(&self) -> Time {
        let links = self.links.iter().map(|link| link.timeout);
        let client = self.client.as_ref().map_or(NEVER, Client::next_timeout);
        links.fold(self.next_transition.min(client), Time::min)
    }

    /// Puts a node's packet on a link, and returns the link's timeout.
    pub fn send_downlink(
        &mut self,
        plan: &Plan,
        now: Time,
        index: usize,
        datagram: Datagram,
        is_addressee: bool,
    ) -> Time {
        let link = &mut self.links[index];
        self.wire
            .count_packet(plan, now, datagram.wire_size(), link.plan.is_metered);
        self.wire.get_counters(plan, now).backend_sent_packets += 1;
        let Packet {
            source,
            destination,
            payload: bytes,
        } = datagram;
        if is_addressee {
            self.wire
                .on_downlink_departure(plan, now, (destination, source), bytes.len());
        }
        let payload = Payload {
            bytes,
            sent_time: now,
            external_address: is_addressee.then_some(destination),
        };
        link.send(
            now,
            Direction::Downlink,
            Packet {
                source,
                destination,
                payload,
            },
        );
        link.timeout
    }

    /// Does everything that is due, and appends the packets that reach the backend to `output`.
    pub fn advance(
        &mut self,
        context: &mut Context,
        backend: &Backend,
        output: &mut Vec<Datagram>,
    ) {
        let _span = tracing::info_span!("vehicle", index = self.settings.vehicle).entered();
        let mut has_input = false;
        for index in 0..self.links.len() {
            if self.links[index].timeout <= context.now {
                has_input |= self.advance_link(context, index, output);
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
        let mut send = |route: Route, bytes: &[u8]| {
            let link = &mut self.links[usize::from(route.interface.0)];
            let payload = Payload {
                bytes: bytes.to_vec(),
                sent_time: now,
                external_address: None,
            };
            let packet = Packet {
                source: link.local_address,
                destination: route.remote,
                payload,
            };
            self.wire
                .count_packet(plan, now, packet.wire_size(), link.plan.is_metered);
            link.send(now, Direction::Uplink, packet);
        };
        client.poll(context);
        while client.host.transmit(context, &mut send) {
            client.poll(context);
        }
    }

    /// Returns whether the process had any input.
    fn advance_link(
        &mut self,
        context: &Context,
        index: usize,
        output: &mut Vec<Datagram>,
    ) -> bool {
        let mut has_input = false;
        while let Some(has_changed) = self.links[index].apply_next_state(context.now) {
            if let Some(client) = self.client.as_mut().filter(|_| has_changed) {
                self.links[index].notify_client(context.now, index, client);
                has_input = true;
            }
        }
        while let Some(delivery) = self.links[index]
            .model
            .poll(Duration::from_nanos(context.now))
        {
            let packet = &delivery.packet;
            tracing::trace!(link = %self.links[index].plan.interface, source = %packet.source, length = packet.payload.bytes.len(), age = ?Duration::from_nanos(context.now - packet.payload.sent_time), "{:?} arrived", delivery.direction);
            match delivery.direction {
                Direction::Uplink => output.push(self.deliver_uplink(context, delivery)),
                Direction::Downlink => {
                    has_input |= self.deliver_downlink(context.now, index, delivery.packet)
                }
            }
        }
        self.links[index].update_timeout();
        has_input
    }

    fn deliver_uplink(&mut self, context: &Context, delivery: Delivery<Payload>) -> Datagram {
        let Packet {
            source,
            destination,
            payload,
        } = delivery.packet;
        self.wire.on_uplink_arrival(
            (source, destination),
            payload.bytes.len(),
            payload.sent_time,
        );
        if delivery.spoofed {
            self.wire.on_copy_arrival(context.now);
        }
        self.wire
            .get_counters(context.plan, context.now)
            .backend_received_packets += 1;
        Packet {
            source,
            destination,
            payload: payload.bytes,
        }
    }

    fn deliver_downlink(&mut self, now: Time, index: usize, mut packet: Packet<Payload>) -> bool {
        let has_socket = packet.destination == self.links[index].local_address;
        let Some(client) = self.client.as_mut().filter(|_| has_socket) else {
            return false;
        };
        if let Some(address) = packet.payload.external_address {
            self.wire.on_downlink_arrival(now, (address, packet.source));
        }
        let route = Route {
            interface: InterfaceId(index as u16),
            local_ip: None,
            remote: packet.source,
        };
        client.host.endpoint.handle_datagram(
            Instant::from_nanos(now),
            route,
            &mut packet.payload.bytes,
        );
        true
    }

    fn start_or_crash(&mut self, context: &Context, backend: &Backend) {
        let uptimes = &context.plan.vehicles[self.settings.vehicle].uptimes;
        if self.client.take().is_some() {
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
