//! One process of the load generator, with a share of the vehicles.

use std::fs::File;
use std::io::Write;
use std::net::Ipv4Addr;
use std::num::NonZeroUsize;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;

use anyhow::{Context, Result, ensure};
use clap::Args;
use serde::{Deserialize, Serialize};
use trenza_proto::pki::Authority;

use super::RunDirectory;
use super::ports::Ports;
use crate::fleet::{Backend, Fleet};
use crate::real::clock::Clock;
use crate::real::generator::{Generator, MAX_LOOKAHEAD, summarize_generators};
use crate::real::join_threads;
use crate::real::pool::{count_shards, run_generators};
use crate::real::prefault::prefault_heap;
use crate::real::system::{ProcessUsage, raise_file_limit};
use crate::recording::{Event, Recording, WireRecord};
use crate::report::GeneratorStats;
use crate::time::{SECOND, Time};

/// The arguments of `hosts fleet`.
#[derive(Args)]
pub struct FleetArguments {
    #[command(flatten)]
    directory: RunDirectory,
    /// The share, counted from 0.
    #[arg(long)]
    index: usize,
    /// The address of this host that the vehicles' sockets bind.
    #[arg(long, default_value_t = Ipv4Addr::UNSPECIFIED)]
    source_ip: Ipv4Addr,
    /// Threads [default: one for each core].
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

/// What one share observed.
#[derive(Default, Deserialize, Serialize)]
pub struct ShareRecord {
    pub events: Vec<Event>,
    /// With the index of each vehicle in the plan.
    pub wires: Vec<(usize, WireRecord)>,
    /// The process's CPU time at each full second.
    pub cpu_times_s: Vec<f64>,
    pub stats: GeneratorStats,
    /// Each lag in microseconds, with its number of packets.
    pub lag_counts: Vec<(u64, u64)>,
    /// The stream payload that the vehicles sent.
    pub stream_bytes: u64,
    pub retransmitted_bytes: u64,
    pub redundant_bytes: u64,
}

pub fn run_share(arguments: FleetArguments) -> Result<()> {
    let (settings, plan) = arguments.directory.load_plan()?;
    let (index, share_count) = (arguments.index, settings.share_count);
    ensure!(
        index < share_count,
        "--index is {index}, expected less than {share_count}"
    );
    raise_file_limit()?;
    let backend = Backend {
        addresses: settings.node_addresses,
        authority: &Authority::from_pem(
            &settings.authority_certificate_pem,
            &settings.authority_key_pem,
        )?,
    };
    let thread_count = arguments
        .threads
        .map_or_else(std::thread::available_parallelism, Ok)?
        .get();
    // Shards are filled round-robin, so a share has the same vehicles with any `thread_count`.
    let shards = plan.partition_vehicles(share_count.saturating_mul(count_shards(thread_count)));
    let shards: Vec<_> = shards
        .into_iter()
        .skip(index)
        .step_by(share_count)
        .collect();
    let create_generator = |vehicles: &Vec<usize>| {
        Generator::new(
            Fleet::new(&plan, &backend, vehicles, MAX_LOOKAHEAD)?,
            Ports::new(arguments.source_ip)?,
        )
    };
    let mut generators: Vec<_> = shards.iter().map(create_generator).collect::<Result<_>>()?;
    prefault_heap(&plan, &shards);
    let clock = Clock::new(settings.start);
    ensure!(
        clock.now() == 0,
        "the run has already started; prepare one with a longer --start-delay-s"
    );
    let path = arguments.directory.locate_share_record(index);
    let mut file =
        File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;

    let cpu_times_s = std::thread::scope(|scope| {
        let pool = scope.spawn(|| {
            run_generators(
                &mut generators,
                thread_count,
                (clock, plan.duration),
                &AtomicBool::new(false),
            )
        });
        let cpu_times_s = sample_cpu_times(clock, plan.duration);
        join_threads(vec![pool]).and(cpu_times_s)
    })?;

    let mut stats = summarize_generators(&generators, thread_count)?;
    println!("Share {index}: lag p99.9 {:.1} ms", stats.lag_p999_ms);
    let recording = Mutex::new(Recording::new(&plan));
    let mut lag_counts = Vec::new();
    for generator in generators {
        let buckets = generator.lag.iter_recorded();
        lag_counts
            .extend(buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())));
        stats.dropped_packets += generator.sockets.failed_send_count;
        generator.fleet.finish(&recording);
    }
    let recording = recording.into_inner()?;
    let vehicles = shards.into_iter().flatten();
    let payload = recording.vehicle_stats.payload;
    let record = ShareRecord {
        events: recording.events.into_iter().flatten().collect(),
        wires: vehicles
            .map(|vehicle| (vehicle, recording.wires[vehicle].clone()))
            .collect(),
        cpu_times_s,
        stats,
        lag_counts,
        stream_bytes: payload.stream_bytes,
        retransmitted_bytes: payload.retransmitted_bytes,
        redundant_bytes: payload.redundant_bytes,
    };
    let mut bytes = Vec::new();
    postcard::to_extend(&record, &mut bytes)?;
    Ok(file.write_all(&bytes)?)
}

fn sample_cpu_times(clock: Clock, end: Time) -> Result<Vec<f64>> {
    let read_cpu_time = |time_s| {
        clock.sleep_until(time_s * SECOND);
        ProcessUsage::read(std::process::id()).map(|usage| usage.user + usage.kernel)
    };
    (0..=end / SECOND).map(read_cpu_time).collect()
}
