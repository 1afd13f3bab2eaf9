//! A share of the fleet whose vehicles are agents.

use std::fs;

use anyhow::{Result, ensure};
use trenza_proto::EndpointStats;

use super::Settings;
use super::fleet::{FleetArguments, Share};
use super::ports::{Ports, find_nat_timeout};
use crate::plan::Plan;
use crate::real::clock::Clock;
use crate::real::event_log::read_events;
use crate::real::generator::{Generator, Sockets};
use crate::real::join_threads;
use crate::real::loopback::LoopbackSockets;
use crate::real::programs::{Application, Shard, count_descriptors};
use crate::real::system::{abort_on_panic, get_file_limit};

/// The sockets of one vehicle's current and recently abandoned NAT mappings.
const NAT_SOCKET_COUNT: usize = 20;

pub fn run_agents(arguments: &FleetArguments, settings: &Settings, plan: Plan) -> Result<()> {
    abort_on_panic();
    let nat_timeout = find_nat_timeout(&plan);
    match settings.is_local {
        true => run_on_sockets(arguments, settings, plan, LoopbackSockets::bind),
        false => run_on_sockets(arguments, settings, plan, || {
            Ports::new(arguments.source_ip, nat_timeout, &arguments.directory.path)
        }),
    }
}

fn run_on_sockets<S: Sockets + Send>(
    arguments: &FleetArguments,
    settings: &Settings,
    plan: Plan,
    open_sockets: impl Fn() -> Result<S>,
) -> Result<()> {
    let name = format!("share-{}", arguments.index);
    let installation = arguments.directory.create_installation(settings, &name)?;
    fs::create_dir_all(&installation.directory)?;
    let events_path = installation.directory.join("events");
    let application = Application::new(plan, Clock::new(settings.start), &events_path)?;
    let plan = &application.plan;
    // An agent's tasks stay on their runtime, so each thread has one shard. It runs on the real
    // clock, so it cannot be visited early or late.
    let share = Share::new(arguments, settings, plan, arguments.count_threads()?, 0)?;
    let count_descriptors = |vehicle: &usize| {
        count_descriptors(plan, *vehicle, settings.programs.forward_per_flow)
            + usize::from(!settings.is_local) * NAT_SOCKET_COUNT
    };
    let descriptor_count: usize = share.shards.iter().flatten().map(count_descriptors).sum();
    let limit = get_file_limit()?;
    ensure!(
        descriptor_count < limit,
        "the share needs {descriptor_count} file descriptors, but the limit is {limit}; use a larger --share-count"
    );
    let create_shard = |vehicles: &Vec<usize>| {
        Shard::new(
            application,
            &installation,
            vehicles,
            &settings.node_addresses,
        )
    };
    let mut shards: Vec<Shard> = share
        .shards
        .iter()
        .map(create_shard)
        .collect::<Result<_>>()?;
    let mut stats = EndpointStats::default();
    let run_shards = |generators: &mut [Generator<S>]| {
        std::thread::scope(|scope| {
            let spawn_thread =
                |(shard, generator)| scope.spawn(move || Shard::run(shard, generator));
            let threads = shards.iter_mut().zip(generators).map(spawn_thread);
            join_threads(threads.collect())?
                .into_iter()
                .for_each(|shard_stats| stats += shard_stats);
            Ok(())
        })
    };
    let mut record = share.run(open_sockets, run_shards)?;
    record.add_payload(stats);
    for shard in shards {
        record.stats.dropped_packets += shard.count_drops()?;
    }
    read_events(&events_path, |event| {
        record
            .events
            .extend((event.time < plan.duration).then_some(event))
    })?;
    share.write_record(&record)
}
