//! Runs a plan in virtual time. The outcome depends on the plan alone.
//!
//! Vehicles that share no queue do not affect each other, so a large fleet runs as several shards,
//! each with its own instance of every node, as a real node has one endpoint for each worker.

mod bottleneck;
mod heap;
mod node;

use std::cell::Cell;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use rayon::prelude::*;
use rustls::pki_types::UnixTime;
use rustls::time_provider::TimeProvider;
use trenza_proto::pki::{Authority, Role};
use trenza_proto::tls::{Credentials, build_server_with_clock};

use self::heap::measure_heap_change;
use self::node::Node;
use crate::fleet::{Backend, Fleet, GATEWAY_NAME};
use crate::plan::Plan;
use crate::recording::{Event, Recording, ResourceSample};
use crate::time::{Time, to_seconds};
use crate::workload::{BUFFER_BYTES, Context};

const MIN_SHARD_VEHICLE_COUNT: usize = 8;
const MAX_SHARD_COUNT: usize = 32;
/// How often the nodes' memory is sampled in a run.
const SAMPLE_COUNT: u64 = 2000;
/// Hides the few hundred bytes that libraries allocate once, in whichever shard comes first.
const MEMORY_RESOLUTION: u64 = 64 << 10;
/// More steps than this at one instant, beyond a few for each vehicle, mean a timer that never moves.
const MAX_STEPS_AT_ONCE: usize = 100_000;

thread_local! {
    static VIRTUAL_TIME: Cell<Time> = const { Cell::new(0) };
}

/// The time of the simulation that runs on this thread, for the time stamps of a trace.
pub fn get_virtual_time() -> Time {
    VIRTUAL_TIME.get()
}

/// Runs `plan` and returns what the applications and the links observed.
pub fn simulate(plan: &Plan) -> Result<Recording> {
    simulate_with_lookahead(plan, 0)
}

/// Lets vehicles run up to `max_lookahead` late or early, as in real time. That changes only the order of a trace.
pub fn simulate_with_lookahead(plan: &Plan, max_lookahead: Time) -> Result<Recording> {
    let authority = Authority::from_seed([0; 32])?;
    let gateway = authority.issue_credentials(Role::Gateway, GATEWAY_NAME)?;
    let get_address =
        |node: usize| SocketAddr::from((Ipv4Addr::new(127, 0, 0, node as u8 + 1), 4433));
    let backend = Backend {
        addresses: (0..plan.nodes.len()).map(get_address).collect(),
        authority: &authority,
    };
    let has_node_limit = plan.scenario.node_limit.is_some() || plan.has_capacity_faults();
    let shard_count = match plan.cells.is_empty() && !has_node_limit {
        true => (plan.vehicles.len() / MIN_SHARD_VEHICLE_COUNT).clamp(1, MAX_SHARD_COUNT),
        false => 1,
    };
    let mut sample_times: Vec<Time> = (0..SAMPLE_COUNT)
        .map(|index| plan.duration / SAMPLE_COUNT * index)
        .collect();
    sample_times.extend(&plan.window_boundaries);
    sample_times.sort_unstable();
    let resources = sample_times.iter().map(|time| ResourceSample {
        time: *time,
        ..ResourceSample::default()
    });
    let recording = Mutex::new(Recording {
        resources: resources.collect(),
        ..Recording::new(plan)
    });
    let shards = plan.partition_vehicles(shard_count);
    shards.par_iter().try_for_each(|vehicles| {
        Shard::new(plan, &backend, &gateway, vehicles, max_lookahead)?
            .run(&sample_times, &recording)
    })?;
    let mut recording = recording.into_inner()?;
    for sample in &mut recording.resources {
        sample.memory_bytes = sample.memory_bytes.next_multiple_of(MEMORY_RESOLUTION);
    }
    Ok(recording)
}

/// Keeps real time from expiring the nodes' TLS caches, which would change their heap size.
#[derive(Debug)]
struct FixedClock(UnixTime);

impl TimeProvider for FixedClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(self.0)
    }
}

/// Some vehicles, and an instance of every node that serves only them.
struct Shard<'a> {
    plan: &'a Plan,
    fleet: Fleet<'a>,
    nodes: Vec<Node>,
    node_events: Vec<Event>,
    /// What the nodes hold on the heap.
    heap_bytes: isize,
}

impl<'a> Shard<'a> {
    fn new(
        plan: &'a Plan,
        backend: &'a Backend,
        gateway: &Credentials,
        vehicles: &[usize],
        max_lookahead: Time,
    ) -> Result<Self> {
        let clock = Arc::new(FixedClock(UnixTime::now()));
        let tls = Arc::new(build_server_with_clock(gateway, Some([0; 32]), clock)?);
        let addresses = backend.addresses.iter().enumerate();
        let nodes =
            addresses.map(|(index, address)| Node::new(plan, index, *address, Arc::clone(&tls)));
        Ok(Self {
            plan,
            fleet: Fleet::new(plan, backend, vehicles, max_lookahead)?,
            nodes: nodes.collect(),
            node_events: Vec::new(),
            heap_bytes: 0,
        })
    }

    fn run(mut self, sample_times: &[Time], recording: &Mutex<Recording>) -> Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        let mut heap_samples = Vec::new();
        VIRTUAL_TIME.set(0);
        for time in sample_times {
            self.run_until(*time, &mut buffer)?;
            let log_bytes = self.node_events.capacity() * size_of::<Event>();
            heap_samples.push((self.heap_bytes - log_bytes as isize).max(0) as u64);
        }
        self.fleet.finish(recording);
        let mut recording = recording
            .lock()
            .expect("no thread panics while it holds the recording");
        recording.add_events(self.node_events);
        for (sample, bytes) in recording.resources.iter_mut().zip(heap_samples) {
            sample.memory_bytes += bytes;
        }
        Ok(())
    }

    fn run_until(&mut self, end: Time, buffer: &mut [u8]) -> Result<()> {
        let mut step_count = 0;
        loop {
            let node = self
                .nodes
                .iter_mut()
                .min_by_key(|node| node.timeout)
                .expect("a scenario has a node");
            let timeout = node.timeout.min(self.fleet.next_timeout());
            if timeout >= end {
                return Ok(());
            }
            step_count = if timeout > get_virtual_time() {
                0
            } else {
                step_count + 1
            };
            let now = get_virtual_time().max(timeout);
            VIRTUAL_TIME.set(now);
            let is_node_due = node.timeout == timeout;
            ensure!(
                step_count < MAX_STEPS_AT_ONCE + 4 * self.plan.vehicles.len(),
                "the timeout of a {} does not advance past {} s",
                if is_node_due { "node" } else { "vehicle" },
                to_seconds(now)
            );
            if is_node_due {
                let mut context = Context {
                    now,
                    plan: self.plan,
                    events: &mut self.node_events,
                    buffer,
                };
                let send = |datagram| self.fleet.receive(now, datagram);
                self.heap_bytes += measure_heap_change(|| node.advance(&mut context, send));
                continue;
            }
            self.fleet.visit_vehicles(now, || false);
            self.fleet.deliver_arrivals(now, |_, datagram| {
                if let Some(node) = self
                    .nodes
                    .iter_mut()
                    .find(|node| node.address == datagram.destination)
                {
                    node.receive(now, datagram);
                }
            });
        }
    }
}
