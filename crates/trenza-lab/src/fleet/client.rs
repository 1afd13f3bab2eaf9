//! A vehicle's process: it keeps its connections open and resumes their flows after an error.

use std::net::SocketAddr;
use std::ops::Range;

use rand::RngExt;
use trenza_proto::{
    Class, ClassSet, ClientConfig, ConnectionHandle, DialId, Endpoint, GatewayRecord, Instant,
    InterfaceConfig, rank_gateways,
};

use super::{Backend, GATEWAY_NAME, get_vehicle_name};
use crate::host::{Host, HostEvent, Session};
use crate::plan::{Concern, FlowId, LinkPlan, Plan};
use crate::recording::EventKind;
use crate::time::{MILLISECOND, NEVER, Time, Timers};
use crate::workload::{Context, Progress};

/// The wait after a failed dial, and the least time between two dials of one connection.
const REDIAL_DELAY: Time = 100 * MILLISECOND;

/// What a vehicle keeps on disk.
pub struct Settings {
    pub tls: rustls::ClientConfig,
    pub vehicle: usize,
    pub gateway_records: Vec<GatewayRecord>,
}

/// The secret of `vehicle`, which outlives its crashes.
pub fn draw_secret(plan: &Plan, vehicle: usize) -> [u8; 32] {
    plan.create_generator(Concern::VehicleEndpoint, [vehicle, 0])
        .random()
}

struct Connection {
    flows: Range<FlowId>,
    progress: Vec<Progress>,
    attempt: u32,
    /// The open connection. On a draining node it stays open until the dial succeeds.
    handle: Option<ConnectionHandle>,
    dial: Option<DialId>,
    last_dial: Time,
}

impl Connection {
    fn end_attempt(&mut self, progress: Vec<Progress>) {
        self.progress = progress;
        self.attempt += 1;
        self.handle = None;
    }
}

pub struct Client {
    pub host: Host,
    /// The node index of each gateway.
    ranking: Vec<usize>,
    connections: Vec<Connection>,
    dial_timers: Timers,
}

impl Client {
    /// Starts the process for one of the vehicle's uptimes, with all interfaces down.
    pub fn start<'a>(
        plan: &Plan,
        backend: &Backend,
        settings: &Settings,
        uptime: usize,
        links: impl Iterator<Item = &'a LinkPlan>,
    ) -> Self {
        let vehicle = settings.vehicle;
        let node_names: Vec<String> = (0..plan.nodes.len())
            .map(|node| format!("node-{node}"))
            .collect();
        let ranking = rank_gateways(&get_vehicle_name(vehicle), &node_names);
        let gateways: Vec<Vec<SocketAddr>> = ranking
            .iter()
            .map(|node| vec![backend.addresses[*node]])
            .collect();
        let interfaces = links.map(|link| InterfaceConfig {
            backup: link.is_backup,
            cost: 0,
            classes: if link.is_metered {
                ClassSet::from_iter([Class::Realtime])
            } else {
                ClassSet::ALL
            },
        });
        let server_name = GATEWAY_NAME
            .try_into()
            .expect("the gateway's name is a DNS name");
        let mut config = ClientConfig::new(
            settings.tls.clone().into(),
            server_name,
            gateways,
            interfaces.collect(),
            draw_secret(plan, vehicle),
        );
        config.transport = plan.build_transport_config().into();
        let seed = plan
            .create_generator(Concern::VehicleEndpoint, [vehicle, uptime + 1])
            .random();
        let mut endpoint = Endpoint::new_client(config, seed);
        endpoint.restore_gateway_records(settings.gateway_records.clone());
        let mut client = Self {
            host: Host::new(plan, endpoint, seed),
            ranking,
            connections: Vec::new(),
            dial_timers: Timers::default(),
        };
        for (index, flows) in plan
            .list_connections(vehicle, uptime)
            .into_iter()
            .enumerate()
        {
            let progress = vec![Progress::default(); flows.len()];
            client.connections.push(Connection {
                flows,
                progress,
                attempt: 0,
                handle: None,
                dial: None,
                last_dial: 0,
            });
            client
                .dial_timers
                .set(index, plan.vehicles[vehicle].uptimes[uptime].start);
        }
        client
    }

    pub fn next_timeout(&self) -> Time {
        self.host
            .next_timeout()
            .min(self.dial_timers.next_timeout())
    }

    /// Runs the applications, and dials what is not connected.
    pub fn poll(&mut self, context: &mut Context) {
        while let Some(notice) = self.host.poll(context) {
            match notice {
                HostEvent::Dialed(dial, handle) => self.finish_dial(context, dial, handle),
                HostEvent::Closed(index, progress) => {
                    let connection = &mut self.connections[index];
                    connection.end_attempt(progress);
                    self.dial_timers
                        .set(index, connection.last_dial + REDIAL_DELAY);
                }
                HostEvent::Draining(index) => self.dial_timers.set(index, context.now),
            }
        }
        while let Some(index) = self.dial_timers.pop_expired(context.now) {
            let connection = &mut self.connections[index];
            if connection.dial.is_some() {
                continue;
            }
            let classes = connection
                .flows
                .clone()
                .map(|flow| context.plan.get_flow(flow).transport_class());
            let class = classes.min().unwrap_or_default();
            connection.dial = Some(
                self.host
                    .endpoint
                    .connect(Instant::from_nanos(context.now), class),
            );
            connection.last_dial = context.now;
        }
    }

    fn finish_dial(
        &mut self,
        context: &mut Context,
        dial: DialId,
        handle: Option<ConnectionHandle>,
    ) {
        let Some(index) = self
            .connections
            .iter()
            .position(|connection| connection.dial == Some(dial))
        else {
            return;
        };
        self.connections[index].dial = None;
        self.dial_timers.set(index, NEVER);
        if handle.is_none_or(|handle| !self.open_session(context, index, handle)) {
            self.dial_timers.set(index, context.now + REDIAL_DELAY);
        }
    }

    /// Returns false if the connection has already failed.
    fn open_session(
        &mut self,
        context: &mut Context,
        index: usize,
        handle: ConnectionHandle,
    ) -> bool {
        let now = Instant::from_nanos(context.now);
        let connection = &mut self.connections[index];
        if let Some(previous) = connection.handle
            && let Some(progress) = self.host.retire_session(context, previous)
        {
            connection.end_attempt(progress);
        }
        let Some(mut transport) = self.host.endpoint.connection(now, handle) else {
            return false;
        };
        // Without an operator, a scenario counts every close that no crash explains, so only feeds may move.
        if context.plan.has_operator {
            transport.set_movable(true);
        } else if context.plan.scenario.movable_feeds == Some(true) {
            transport.allow_supersession();
        }
        let node = self.ranking[transport.gateway_index().unwrap_or(0)];
        let flows = connection
            .flows
            .clone()
            .zip(connection.progress.iter().cloned());
        let Ok(session) = Session::open(context.plan, &mut transport, connection.attempt, flows)
        else {
            self.host.endpoint.release_connection(now, handle);
            return false;
        };
        session.record_event(context, EventKind::Connected(node as u16));
        self.host.add_session(handle, index, session);
        self.host
            .feeds
            .add_session(context.plan, context.now, connection.flows.clone(), handle);
        connection.handle = Some(handle);
        true
    }
}
