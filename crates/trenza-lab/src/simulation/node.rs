//! A backend node in virtual time.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::RngExt;
use trenza_proto::tls::ServerTls;
use trenza_proto::{Endpoint, FourTuple, Instant, InterfaceId, ServerConfig, Steering};

use super::bottleneck::Bottleneck;
use super::heap::exclude_from_heap;
use crate::fleet::Datagram;
use crate::host::Host;
use crate::plan::{Concern, NodeTransition, Plan};
use crate::scenario::BlockedDirection;
use crate::time::{NEVER, Period, Time};
use crate::workload::Context;

/// The datagrams that the socket of a paused node holds.
const SOCKET_BUFFER_DATAGRAMS: usize = 2048;
/// Any date serves; only differences matter to tokens.
const UNIX_TIME_AT_START: Duration = Duration::from_secs(1_800_000_000);

pub struct Node {
    index: usize,
    pub address: SocketAddr,
    config: Arc<ServerConfig>,
    transitions: VecDeque<(Time, NodeTransition)>,
    /// Each lasts from the start of a drain to its timeout.
    upgrades: VecDeque<Period>,
    drain_timeout: Time,
    host: Option<Host>,
    is_paused: bool,
    uplink_partitions: Vec<Period>,
    downlink_partitions: Vec<Period>,
    bottleneck: Bottleneck,
    steering: Steering,
    /// When [`Node::advance`] is due.
    pub timeout: Time,
}

/// The secret in the state directory that node `index` has at `time`.
fn draw_secret(plan: &Plan, index: usize, time: Time) -> [u8; 32] {
    // The complement keeps the label apart from those of the node's starts.
    let label = plan
        .find_state_creation(index, time)
        .map_or(0, |time| !time as usize);
    plan.create_generator(Concern::NodeEndpoint, [index, label])
        .random()
}

impl Node {
    pub fn new(plan: &Plan, index: usize, address: SocketAddr, tls: Arc<ServerTls>) -> Self {
        let secret = draw_secret(plan, index, 0);
        let mut config = ServerConfig::new(tls, index as u16, secret, 1, UNIX_TIME_AT_START);
        config.site = plan.scenario.get_node_site(index);
        config.transport = plan.build_transport_config().into();
        Self {
            index,
            address,
            steering: config.steering(),
            config: config.into(),
            transitions: plan.nodes[index].list_transitions().into(),
            upgrades: plan.nodes[index].upgrades.clone().into(),
            drain_timeout: NEVER,
            host: None,
            is_paused: false,
            uplink_partitions: plan.list_partitions(index, BlockedDirection::Uplink),
            downlink_partitions: plan.list_partitions(index, BlockedDirection::Downlink),
            bottleneck: Bottleneck::new(plan, index),
            timeout: 0,
        }
    }

    pub fn receive(&mut self, now: Time, datagram: Datagram) {
        if self.host.is_none()
            || self
                .uplink_partitions
                .iter()
                .any(|period| period.contains(&now))
            || self.is_paused && self.bottleneck.count_datagrams() >= SOCKET_BUFFER_DATAGRAMS
        {
            return;
        }
        let queue = self.steering.select_queue(&datagram.payload);
        self.bottleneck.enqueue_input(now, queue, datagram);
        if !self.is_paused {
            self.timeout = self.timeout.min(self.bottleneck.next_input_time());
        }
    }

    /// Does everything that is due, and passes what the node sends to `send`.
    pub fn advance(&mut self, context: &mut Context, mut send: impl FnMut(Datagram)) {
        let _span = tracing::info_span!("node", index = self.index).entered();
        while let Some((_, transition)) = self
            .transitions
            .pop_front_if(|(time, _)| *time <= context.now)
        {
            self.apply_transition(context, transition);
        }
        self.timeout = self.transitions.front().map_or(NEVER, |(time, _)| *time);
        let Some(host) = self.host.as_mut().filter(|_| !self.is_paused) else {
            return;
        };
        if let Some(upgrade) = self
            .upgrades
            .pop_front_if(|upgrade| upgrade.start <= context.now)
        {
            host.endpoint
                .start_draining(Instant::from_nanos(context.now));
            self.drain_timeout = upgrade.end;
        }
        exclude_from_heap(|| self.bottleneck.serve_queues(context.now));
        while let Some((mut datagram, queue, sample)) = self.bottleneck.pop_input(context.now) {
            (host.endpoint).record_input(Instant::from_nanos(context.now), queue, sample);
            let route = FourTuple {
                interface: InterfaceId(0),
                local_ip: Some(self.address.ip()),
                remote: datagram.source,
            };
            host.endpoint.handle_datagram(
                Instant::from_nanos(context.now),
                route,
                &mut datagram.payload,
            );
            exclude_from_heap(|| drop(datagram));
        }
        let is_partitioned = self
            .downlink_partitions
            .iter()
            .any(|period| period.contains(&context.now));
        let mut send = |route: FourTuple, bytes: &[u8]| {
            if is_partitioned {
                return;
            }
            exclude_from_heap(|| {
                send(Datagram {
                    source: self.address,
                    destination: route.remote,
                    payload: bytes.to_vec(),
                })
            })
        };
        while host.poll(context).is_some() || host.transmit(context, &mut send) {}
        let arrival = self.bottleneck.next_input_time();
        self.timeout = self.timeout.min(host.next_timeout()).min(arrival);
        if self.drain_timeout <= context.now || self.drain_timeout != NEVER && !host.has_sessions()
        {
            self.apply_transition(context, NodeTransition::Start);
        }
        let next_upgrade = self.upgrades.front().map_or(NEVER, |upgrade| upgrade.start);
        self.timeout = self.timeout.min(next_upgrade).min(self.drain_timeout);
    }

    fn apply_transition(&mut self, context: &Context, transition: NodeTransition) {
        tracing::info!("{transition:?}");
        self.is_paused = transition == NodeTransition::Pause;
        match transition {
            NodeTransition::Start => {
                self.drain_timeout = NEVER;
                let labels = [self.index, self.transitions.len() + self.upgrades.len() + 1];
                let seed = context
                    .plan
                    .create_generator(Concern::NodeEndpoint, labels)
                    .random();
                // Virtual time does not restart with the node, so this value has to distinguish its starts.
                let config = Arc::make_mut(&mut self.config);
                config.unix_time_at_epoch += Duration::from_nanos(1);
                config.secret = draw_secret(context.plan, self.index, context.now);
                self.steering = config.steering();
                let mut endpoint = Endpoint::new_server(Arc::clone(&self.config), 0, seed);
                if self.bottleneck.has_socket_queues() {
                    endpoint.enable_feed_queue();
                }
                self.host = Some(Host::new(context.plan, endpoint, seed));
            }
            NodeTransition::Crash => {
                self.host = None;
                exclude_from_heap(|| self.bottleneck.clear());
            }
            NodeTransition::Pause | NodeTransition::Resume => {}
        }
    }
}
