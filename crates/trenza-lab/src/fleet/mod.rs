//! Vehicles with their emulated links, driven by a caller that supplies time and the backend.

mod client;
mod vehicle;
pub(crate) mod wire;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::Result;
use rustc_hash::{FxHashMap, FxHashSet};
use trenza_emulator::{Cell, Packet};
use trenza_proto::pki::{Authority, Role};
use trenza_proto::tls::build_client_tls;

use self::client::Settings;
use self::vehicle::Vehicle;
use crate::plan::{Plan, Swap, find_sink_owner};
use crate::recording::{Event, Recording};
use crate::time::{NEVER, Time, Timers};
use crate::workload::{BUFFER_BYTES, Context};

/// The name in every node's certificate.
pub const GATEWAY_NAME: &str = "gateway.test";

/// A UDP datagram between a NAT and a node.
pub type Datagram = Packet<Vec<u8>>;
/// A vehicle's index in the plan, and a link's index in the vehicle.
type LinkIndex = (usize, usize);

fn get_vehicle_name(vehicle: usize) -> String {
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
    /// The position in `vehicles` by the index in the plan.
    positions: FxHashMap<usize, usize>,
    timers: Timers,
    actions: VecDeque<(Time, Action)>,
    /// The link that holds each address pool now, by the link that started with it.
    holders: FxHashMap<LinkIndex, LinkIndex>,
    swapping_vehicles: FxHashSet<usize>,
    /// For vehicles that swap addresses: who held the address when a connection ID first appeared.
    addressees: FxHashMap<u64, Option<usize>>,
    events: Vec<Event>,
    buffer: Vec<u8>,
}

impl<'a> Fleet<'a> {
    /// The vehicles with these `indices`, which include the partner of each that swaps addresses.
    pub fn new(plan: &'a Plan, backend: &'a Backend<'a>, indices: &[usize]) -> Result<Self> {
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
            positions,
            timers: Timers::default(),
            actions: actions.into(),
            holders: FxHashMap::default(),
            swapping_vehicles: swaps
                .iter()
                .flat_map(|swap| swap.links.map(|(vehicle, _)| vehicle))
                .collect(),
            addressees: FxHashMap::default(),
            events: Vec::new(),
            buffer: vec![0; BUFFER_BYTES],
        };
        for (position, vehicle) in indices.iter().copied().enumerate() {
            let tls = build_client_tls(
                &backend
                    .authority
                    .issue_credentials(Role::Vehicle, &get_vehicle_name(vehicle))?,
            )?;
            fleet
                .vehicles
                .push(Vehicle::new(plan, Settings { tls, vehicle }));
            fleet.timers.set(position, 0);
        }
        Ok(fleet)
    }

    /// When to call [`Fleet::advance`].
    pub fn next_timeout(&self) -> Time {
        let action = self.actions.front().map_or(NEVER, |(time, _)| *time);
        action.min(self.timers.next_timeout())
    }

    /// Runs the earliest action or vehicle that is due, and appends the datagrams that reach the
    /// backend to `output`.
    pub fn advance(&mut self, now: Time, output: &mut Vec<Datagram>) {
        let timeout = self.timers.next_timeout().min(now);
        if let Some((_, action)) = self.actions.pop_front_if(|(time, _)| *time <= timeout) {
            match action {
                Action::Swap(links) => self.swap_addresses(now, links),
                Action::SetCellRate(cell, rate) => cell.set_rate(rate),
            }
        } else if let Some(position) = self.timers.pop_expired(now) {
            let mut context = Context {
                now,
                plan: self.plan,
                events: &mut self.events,
                buffer: &mut self.buffer,
            };
            let vehicle = &mut self.vehicles[position];
            vehicle.advance(&mut context, self.backend, output);
            // A timeout in the past is due now, and is not lag of the caller.
            self.timers.set(position, vehicle.next_timeout().max(now));
        }
    }

    /// Takes a datagram that a node has sent.
    pub fn receive(&mut self, now: Time, datagram: Datagram) {
        let endpoints = (datagram.destination, datagram.source);
        if let Some(position) =
            find_sink_owner(datagram.destination.ip()).and_then(|owner| self.positions.get(&owner))
        {
            let wire = &mut self.vehicles[*position].wire;
            wire.count_packet(self.plan, now, datagram.wire_size(), false);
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
        let vehicle = &mut self.vehicles[position];
        let is_addressee = !self.swapping_vehicles.contains(&index) || {
            let sender = vehicle.wire.has_received(endpoints).then_some(index);
            let addressee = self
                .addressees
                .entry(read_connection_id(&datagram.payload))
                .or_insert(sender);
            *addressee == Some(index) && sender.is_some()
        };
        let timeout = vehicle.send_downlink(self.plan, now, link, datagram, is_addressee);
        self.timers.set_earlier(position, timeout);
    }

    /// Moves what the vehicles have observed into `recording`.
    pub fn finish(self, recording: &std::sync::Mutex<Recording>) {
        let mut recording = recording
            .lock()
            .expect("no thread panics while it holds the recording");
        recording.add_events(self.events);
        for vehicle in &self.vehicles {
            recording.wires[vehicle.settings.vehicle] = vehicle.wire.record.clone();
        }
    }

    fn swap_addresses(&mut self, now: Time, links: [LinkIndex; 2]) {
        let positions = links.map(|(vehicle, _)| self.positions[&vehicle]);
        let [first, second] = self
            .vehicles
            .get_disjoint_mut(positions)
            .expect("a pair has two vehicles");
        let models = [
            &mut first.links[links[0].1].model,
            &mut second.links[links[1].1].model,
        ];
        for (model, partner) in models.iter().zip([links[1], links[0]]) {
            let pool = model
                .address_pool()
                .and_then(|pool| self.plan.find_pool(pool.first_ipv4.into()));
            self.holders.extend(pool.map(|pool| (pool, partner)));
        }
        let [first, second] = models;
        first.swap_addresses(Duration::from_nanos(now), second);
    }
}

/// The first 8 bytes of the destination connection ID (RFC 8999 section 5).
fn read_connection_id(datagram: &[u8]) -> u64 {
    let has_long_header = datagram.first().is_some_and(|byte| byte & 0x80 != 0);
    let id = datagram
        .get(if has_long_header { 6 } else { 1 }..)
        .and_then(<[u8]>::first_chunk);
    id.map_or(0, |bytes| u64::from_be_bytes(*bytes))
}
