//! Vehicles with their emulated links, driven by a caller that supplies time and the backend.
//!
//! Nothing passes between a vehicle and the backend in less than its links' delay. A vehicle may
//! therefore run late or early by a lookahead within that delay, and handle all events of that period in
//! one visit, while its state is in the CPU cache. Its packets still arrive one by one at their own times.

mod addressee;
mod client;
mod edge;
mod external;
mod transit;
mod vehicle;
pub(crate) mod wire;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use rustc_hash::FxHashMap;
use trenza_emulator::{Cell, Packet};
use trenza_proto::pki::{Authority, Role};
use trenza_proto::tls::build_client_tls;

use self::addressee::Addressees;
use self::client::Settings;
pub use self::client::draw_secret;
use self::edge::Edge;
pub use self::external::LinkDatagram;
use self::transit::{Arrival, Transit};
use self::vehicle::Vehicle;
use crate::plan::{Plan, Swap, find_sink_owner};
use crate::recording::{Event, Recording};
use crate::time::{MILLISECOND, NEVER, Time, Timers, from_duration};
use crate::workload::{BUFFER_BYTES, Context};

/// The name in every node's certificate.
pub const GATEWAY_NAME: &str = "gateway.test";

/// A visit may begin this long after its deadline without delaying a packet.
const VISIT_MARGIN: Time = 4 * MILLISECOND;
const BATCH_EVENT_COUNT: usize = 1 << 14;

/// A UDP datagram between a NAT and a node.
pub type Datagram = Packet<Vec<u8>>;
/// A vehicle's index in the plan, and a link's index in the vehicle.
type LinkIndex = (usize, usize);

pub fn get_vehicle_name(vehicle: usize) -> String {
    format!("vehicle-{vehicle:06}")
}

/// What vehicles know of the backend.
pub struct Backend<'a> {
    /// The address of each node.
    pub addresses: Vec<SocketAddr>,
    /// Issues the vehicles' certificates.
    pub authority: &'a Authority,
}

/// A change that concerns more than one vehicle.
enum Action {
    Swap([LinkIndex; 2]),
    SetCellRate(Cell, u64),
}

/// A part of the fleet that one thread runs.
pub struct Fleet<'a> {
    plan: &'a Plan,
    backend: &'a Backend<'a>,
    vehicles: Vec<Vehicle>,
    /// In the order of `vehicles`.
    edges: Vec<Edge>,
    transit: Transit,
    /// Empty between calls of [`Fleet::deliver_arrivals`].
    arrivals: Vec<Arrival>,
    max_lookahead: Time,
    /// The position in `vehicles` by the index in the plan.
    positions: FxHashMap<usize, usize>,
    /// The deadline of each vehicle's next visit.
    timers: Timers,
    actions: VecDeque<(Time, Action)>,
    /// The link that holds each address pool now, by the link that started with it.
    holders: FxHashMap<LinkIndex, LinkIndex>,
    addressees: Addressees,
    events: Vec<Event>,
    /// Earlier events. One growing vector would stall the thread while it is copied.
    event_batches: Vec<Vec<Event>>,
    buffer: Vec<u8>,
}

impl<'a> Fleet<'a> {
    /// The vehicles with these `indices`, which include the partner of each that swaps addresses.
    /// With a `max_lookahead` of zero, all events happen in order of time.
    pub fn new(
        plan: &'a Plan,
        backend: &'a Backend<'a>,
        indices: &[usize],
        max_lookahead: Time,
    ) -> Result<Self> {
        let positions: FxHashMap<usize, usize> = indices.iter().copied().zip(0..).collect();
        let mut swaps = plan.list_swaps();
        swaps.retain(|swap| positions.contains_key(&swap.links[0].0));
        let mut actions: Vec<_> = swaps
            .iter()
            .map(|Swap { time, links }| (*time, Action::Swap(*links)))
            .collect();
        for cell in plan.cells.values().filter(|_| positions.contains_key(&0)) {
            actions.extend(
                cell.rates
                    .iter()
                    .map(|(time, rate)| (*time, Action::SetCellRate(cell.cell.clone(), *rate))),
            );
        }
        actions.sort_by_key(|(time, _)| *time);
        let mut fleet = Self {
            plan,
            backend,
            vehicles: Vec::with_capacity(indices.len()),
            edges: Vec::with_capacity(indices.len()),
            transit: Transit::default(),
            arrivals: Vec::new(),
            max_lookahead,
            positions,
            timers: Timers::default(),
            actions: actions.into(),
            holders: FxHashMap::default(),
            addressees: Addressees::default(),
            events: Vec::new(),
            event_batches: Vec::new(),
            buffer: vec![0; BUFFER_BYTES],
        };
        for (position, vehicle) in indices.iter().copied().enumerate() {
            let tls = build_client_tls(
                &backend
                    .authority
                    .issue_credentials(Role::Vehicle, &get_vehicle_name(vehicle))?,
            )?;
            let links = plan.plan_links(vehicle);
            fleet.edges.push(Edge::new(plan, vehicle, &links));
            fleet.vehicles.push(Vehicle::new(
                plan,
                Settings {
                    tls,
                    vehicle,
                    gateway_records: Vec::new(),
                },
                links,
            ));
            fleet.timers.set(position, 0);
        }
        Ok(fleet)
    }

    /// When to call [`Fleet::visit_vehicles`] or [`Fleet::deliver_arrivals`].
    pub fn next_timeout(&self) -> Time {
        let action = self.actions.front().map_or(NEVER, |(time, _)| *time);
        action
            .min(self.timers.next_timeout())
            .min(self.transit.next_arrival())
    }

    /// Runs the vehicles whose deadline has passed up to `now`, earliest first, until `should_yield`
    /// returns true. It is asked after each event, since one visit may hold many handshakes.
    pub fn visit_vehicles(&mut self, now: Time, should_yield: impl Fn() -> bool) {
        while let Some(position) = self.timers.pop_expired(now) {
            self.visit_vehicle(now, position, &should_yield);
            if should_yield() {
                return;
            }
        }
    }

    /// Takes back the payload of a datagram that has been sent.
    pub fn recycle_buffer(&mut self, buffer: Vec<u8>) {
        // External processes allocate their own.
        if self.transit.external_downlink.is_none() {
            self.transit.spare_buffers.push(buffer);
        }
    }

    fn visit_vehicle(&mut self, now: Time, position: usize, should_yield: impl Fn() -> bool) {
        let lookahead = self.edges[position].min_delay.min(self.max_lookahead);
        // A link's next state must wait for the downlink packets that are sent before it.
        let limit = self.vehicles[position]
            .next_state_time()
            .min(self.plan.duration);
        let mut context = Context {
            now: (now + lookahead).min(limit.saturating_sub(1)).max(now),
            plan: self.plan,
            events: &mut self.events,
            buffer: &mut self.buffer,
        };
        let event_time = self.vehicles[position].advance(
            &mut context,
            self.backend,
            &mut self.edges[position],
            (&mut self.transit, position),
            should_yield,
        );
        if self.events.len() >= BATCH_EVENT_COUNT {
            self.event_batches.push(self.events.drain(..).collect());
        }
        self.timers
            .set(position, self.find_deadline(position, event_time));
    }

    /// When to visit the vehicle at `position` for its event at `event_time`.
    fn find_deadline(&self, position: usize, event_time: Time) -> Time {
        let lookahead = self.edges[position].min_delay.saturating_sub(VISIT_MARGIN);
        event_time.saturating_add(lookahead.min(self.max_lookahead))
    }

    /// Passes the datagrams that have reached the backend by `now` to `deliver`, with the times at which they were due.
    pub fn deliver_arrivals(&mut self, now: Time, mut deliver: impl FnMut(Time, Datagram)) {
        let mut arrivals = std::mem::take(&mut self.arrivals);
        self.transit.pop_arrivals(now, &mut arrivals);
        for ((position, link), _) in &arrivals {
            self.edges[*position].prefetch_link(*link);
        }
        for ((position, link), delivery) in arrivals.drain(..) {
            let time = from_duration(delivery.time);
            self.apply_actions(time);
            if let Some(datagram) = self.edges[position].pass_uplink(self.plan, link, delivery) {
                deliver(time, datagram);
            }
        }
        self.arrivals = arrivals;
        self.apply_actions(now);
    }

    fn apply_actions(&mut self, now: Time) {
        while let Some((time, action)) = self.actions.pop_front_if(|(time, _)| *time <= now) {
            match action {
                Action::Swap(links) => self.swap_addresses(time, links),
                Action::SetCellRate(cell, rate) => cell.set_rate(rate),
            }
        }
    }

    /// Takes a datagram that a node has sent.
    pub fn receive(&mut self, now: Time, datagram: Datagram) {
        let endpoints = (datagram.destination, datagram.source);
        if let Some(position) =
            find_sink_owner(datagram.destination.ip()).and_then(|owner| self.positions.get(&owner))
        {
            let wire = &mut self.edges[*position].wire;
            wire.count_packet(self.plan, now, &datagram, false);
            wire.on_sink_packet(self.plan, now, endpoints, datagram.payload.len());
            return;
        }
        let pool = self.plan.find_pool(datagram.destination.ip());
        let holder = pool.map(|pool| self.holders.get(&pool).copied().unwrap_or(pool));
        let Some((index, link, position)) =
            holder.and_then(|(index, link)| Some((index, link, *self.positions.get(&index)?)))
        else {
            return;
        };
        // A packet that names no vehicle counts against the bytes from its address, whoever held it.
        // The present holder is charged with all that exceeds the previous holders' credit.
        let is_answer = |holders: &[usize]| {
            let mut others = holders.iter().filter(|holder| **holder != index);
            !others.any(|holder| {
                self.edges[self.positions[holder]]
                    .wire
                    .take_credit(endpoints, datagram.payload.len())
            })
        };
        let is_addressee = self
            .addressees
            .is_addressee(index, &datagram.payload, is_answer);
        let edge = &mut self.edges[position];
        edge.pass_downlink(self.plan, now, link, datagram, is_addressee);
        let earliest_arrival = now + edge.min_delay;
        self.timers
            .set_earlier(position, self.find_deadline(position, earliest_arrival));
    }

    /// Runs every vehicle to the end of the plan, and moves what they have observed into `recording`.
    pub fn finish(mut self, recording: &std::sync::Mutex<Recording>) {
        for position in 0..self.vehicles.len() {
            self.visit_vehicle(self.plan.duration - 1, position, || false);
        }
        let mut recording = recording
            .lock()
            .expect("no thread panics while it holds the recording");
        recording.add_events(self.event_batches.into_iter().flatten().chain(self.events));
        for (vehicle, edge) in self.vehicles.iter().zip(self.edges) {
            recording.vehicle_stats += vehicle.sum_stats();
            recording.wires[edge.vehicle] = edge.wire.record;
        }
    }

    fn swap_addresses(&mut self, now: Time, links: [LinkIndex; 2]) {
        self.addressees
            .record_swap(self.plan, links.map(|(vehicle, _)| vehicle));
        let positions = links.map(|(vehicle, _)| self.positions[&vehicle]);
        let [first, second] = self
            .edges
            .get_disjoint_mut(positions)
            .expect("a pair has two vehicles");
        let nats = [
            first.begin_rebind(now, links[0].1),
            second.begin_rebind(now, links[1].1),
        ];
        for (nat, partner) in nats.iter().zip([links[1], links[0]]) {
            let pool = self.plan.find_pool(nat.pool().first_ipv4.into());
            self.holders.extend(pool.map(|pool| (pool, partner)));
        }
        let [first, second] = nats;
        first.swap_addresses(Duration::from_nanos(now), second);
    }
}
