//! Runs a plan in virtual time. The outcome depends on the plan alone.
//!
//! Vehicles that share no cell do not affect each other, so a large fleet runs as several shards,
//! each with its own instance of every node, as a real node has one endpoint for each worker.

mod credentials;
mod node;

use std::cell::Cell;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use rayon::prelude::*;
use rcgen::ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
use trenza_proto::tls::{Credentials, build_server_tls};

use self::credentials::Authority;
use self::node::Node;
use crate::fleet::{Backend, Fleet, GATEWAY_NAME};
use crate::plan::Plan;
use crate::recording::Recording;
use crate::time::{Time, to_seconds};
use crate::workload::{BUFFER_BYTES, Context};

const MIN_SHARD_VEHICLE_COUNT: usize = 8;
const MAX_SHARD_COUNT: usize = 32;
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
    let authority = Authority::generate()?;
    let gateway = authority.issue_credentials(GATEWAY_NAME, ServerAuth)?;
    let get_address =
        |node: usize| SocketAddr::from((Ipv4Addr::new(127, 0, 0, node as u8 + 1), 4433));
    let backend = Backend {
        addresses: (0..plan.nodes.len()).map(get_address).collect(),
        issue_credentials: &|name| authority.issue_credentials(name, ClientAuth),
    };
    let shard_count = match plan.cells.is_empty() {
        true => (plan.vehicles.len() / MIN_SHARD_VEHICLE_COUNT).clamp(1, MAX_SHARD_COUNT),
        false => 1,
    };
    let recording = Mutex::new(Recording::new(plan));
    let shards = plan.partition_vehicles(shard_count);
    shards
        .par_iter()
        .try_for_each(|vehicles| simulate_shard(plan, &backend, &gateway, vehicles, &recording))?;
    Ok(recording.into_inner()?)
}

fn simulate_shard(
    plan: &Plan,
    backend: &Backend,
    gateway: &Credentials,
    vehicles: &[usize],
    recording: &Mutex<Recording>,
) -> Result<()> {
    let mut fleet = Fleet::new(plan, backend, vehicles)?;
    let tls = Arc::new(build_server_tls(gateway, Some(rand::random()))?);
    let addresses = backend.addresses.iter().enumerate();
    let mut nodes: Vec<Node> = addresses
        .map(|(index, address)| Node::new(plan, index, *address, Arc::clone(&tls)))
        .collect();
    let (mut events, mut buffer, mut uplink) = (Vec::new(), vec![0; BUFFER_BYTES], Vec::new());
    let (mut now, mut step_count) = (0, 0);
    loop {
        let node = nodes
            .iter_mut()
            .min_by_key(|node| node.timeout)
            .expect("a scenario has a node");
        let timeout = node.timeout.min(fleet.next_timeout());
        if timeout >= plan.duration {
            break;
        }
        step_count = if timeout > now { 0 } else { step_count + 1 };
        now = now.max(timeout);
        VIRTUAL_TIME.set(now);
        let side = if node.timeout == timeout {
            "node"
        } else {
            "vehicle"
        };
        ensure!(
            step_count < MAX_STEPS_AT_ONCE + 4 * vehicles.len(),
            "the timeout of a {side} does not advance past {} s",
            to_seconds(now)
        );
        if node.timeout == timeout {
            let mut context = Context {
                now,
                plan,
                events: &mut events,
                buffer: &mut buffer,
            };
            node.advance(&mut context, |datagram| fleet.receive(now, datagram));
            continue;
        }
        fleet.advance(now, &mut uplink);
        for datagram in uplink.drain(..) {
            if let Some(node) = nodes
                .iter_mut()
                .find(|node| node.address == datagram.destination)
            {
                node.receive(now, datagram);
            }
        }
    }
    fleet.finish(recording);
    recording
        .lock()
        .expect("no thread panics while it holds the recording")
        .add_events(events);
    Ok(())
}
