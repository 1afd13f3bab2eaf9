//! The backend's end of a vehicle's links: the NATs and the wire observer, on the fleet's clock.

use std::collections::VecDeque;
use std::time::Duration;

use trenza_emulator::{Delivery, Direction, Nat, Packet, RebindMode};
use trenza_proto::prefetch::prefetch_value;

use super::Datagram;
use super::transit::Payload;
use super::wire::WireObserver;
use crate::plan::{LinkPlan, LinkState, Plan};
use crate::recording::Rebind;
use crate::scenario::Interface;
use crate::time::{NEVER, Time, from_duration};

struct EdgeLink {
    nat: Nat,
    interface: Interface,
    is_metered: bool,
    is_up: bool,
    /// When the link last went down, which dropped every packet on it.
    last_outage: Time,
    rtt: Time,
    /// The time of a fault's rebinding that no packet has followed yet.
    unused_rebind: Option<Time>,
    /// The states that have not begun, and the start of the first.
    states: VecDeque<LinkState>,
    next_state_time: Time,
}

impl EdgeLink {
    fn apply_states(&mut self, now: Time) {
        while self.next_state_time <= now
            && let Some(state) = self.states.pop_front()
        {
            let start = Duration::from_nanos(state.start);
            self.nat.set_config(start, &state.config);
            let delays = Direction::BOTH.map(|direction| state.config.channel(direction).delay);
            self.rtt = from_duration(delays.iter().sum());
            if std::mem::replace(&mut self.is_up, state.is_up) && !state.is_up {
                self.nat.rebind(start, RebindMode::AddressAndPort);
                self.last_outage = state.start;
            }
            if let Some(mode) = state.rebind {
                self.nat.rebind(start, mode);
                self.unused_rebind = Some(state.start);
            }
            self.next_state_time = self.states.front().map_or(NEVER, |state| state.start);
        }
    }
}

pub struct Edge {
    /// The vehicle's index in the plan.
    pub vehicle: usize,
    pub wire: WireObserver,
    /// The packets that have passed a NAT and wait for the vehicle's clock, with their link's index.
    pub downlink: VecDeque<(usize, Packet<Payload>)>,
    /// No packet crosses one of the links in less time.
    pub min_delay: Time,
    links: Vec<EdgeLink>,
}

/// The least time from a packet's departure to any effect of it outside the link.
fn find_min_delay(state: &LinkState) -> Time {
    let channels = Direction::BOTH.map(|direction| state.config.channel(direction));
    // A departure changes the other shares of a cell at once, and a copy can overtake its original.
    if state.spoofing.is_some() || channels.iter().any(|channel| channel.cell.is_some()) {
        return 0;
    }
    from_duration(channels[0].delay.min(channels[1].delay))
}

impl Edge {
    pub fn new(plan: &Plan, vehicle: usize, links: &[LinkPlan]) -> Self {
        let create_link = |(index, link): (usize, &LinkPlan)| EdgeLink {
            nat: Nat::new(
                &link.states[0].config,
                plan.get_address_pool(vehicle, index),
                link.seed,
            ),
            interface: link.interface,
            is_metered: link.is_metered,
            is_up: true,
            last_outage: 0,
            rtt: 0,
            unused_rebind: None,
            states: link.states.iter().cloned().collect(),
            next_state_time: 0,
        };
        let states = links.iter().flat_map(|link| &link.states);
        Self {
            vehicle,
            wire: WireObserver::new(plan),
            downlink: VecDeque::new(),
            min_delay: states.map(find_min_delay).min().unwrap_or(0),
            links: links.iter().enumerate().map(create_link).collect(),
        }
    }

    /// Starts loading what an uplink packet on the link with `index` needs.
    pub fn prefetch_link(&self, index: usize) {
        prefetch_value(&self.wire);
        prefetch_value(&self.links[index]);
    }

    /// The NAT of the link with `index`, whose addresses the caller changes at `now`.
    pub fn begin_rebind(&mut self, now: Time, index: usize) -> &mut Nat {
        self.links[index].apply_states(now);
        self.links[index].unused_rebind = Some(now);
        &mut self.links[index].nat
    }

    /// Takes a node's packet for the link with `index`.
    pub fn pass_downlink(
        &mut self,
        plan: &Plan,
        now: Time,
        index: usize,
        datagram: Datagram,
        is_addressee: bool,
    ) {
        self.wire
            .count_packet(plan, now, &datagram, self.links[index].is_metered);
        self.wire.get_counters(plan, now).backend_sent_packets += 1;
        let Packet {
            source,
            destination: external,
            payload: bytes,
        } = datagram;
        if is_addressee {
            self.wire
                .on_downlink_departure(plan, now, (external, source), bytes.len());
        }
        self.links[index].apply_states(now);
        let nat = &mut self.links[index].nat;
        let Some(destination) = nat.translate_downlink(Duration::from_nanos(now), external, source)
        else {
            tracing::trace!(%source, %external, "Downlink has no NAT mapping");
            return;
        };
        let payload = Payload {
            bytes,
            sent_time: now,
            external_address: is_addressee.then_some(external),
        };
        self.downlink.push_back((
            index,
            Packet {
                source,
                destination,
                payload,
            },
        ));
    }

    /// The datagram that the backend gets when `delivery` arrives on the link with `index`.
    pub fn pass_uplink(
        &mut self,
        plan: &Plan,
        index: usize,
        delivery: Delivery<Payload>,
    ) -> Option<Datagram> {
        let _span = tracing::info_span!("vehicle", index = self.vehicle).entered();
        let now = from_duration(delivery.time);
        let Packet {
            mut source,
            destination,
            payload,
        } = delivery.packet;
        let link = &mut self.links[index];
        link.apply_states(now);
        if payload.sent_time < link.last_outage {
            return None;
        }
        if delivery.spoofed {
            self.wire.on_copy_arrival(now);
        } else {
            source = link
                .nat
                .translate_uplink(delivery.time, source, destination)?;
            let rebind = link.unused_rebind.take().map(|time| Rebind {
                time,
                first_arrival: now,
                rtt: link.rtt,
            });
            self.wire.record.rebinds.extend(rebind);
            self.wire
                .on_crossing(link.interface, true, payload.sent_time..now);
        }
        payload.trace_arrival(now, link.interface, Direction::Uplink, source);
        self.wire.on_uplink_arrival(
            (source, destination),
            payload.bytes.len(),
            payload.sent_time,
        );
        self.wire.get_counters(plan, now).backend_received_packets += 1;
        Some(Packet {
            source,
            destination,
            payload: payload.bytes,
        })
    }
}
