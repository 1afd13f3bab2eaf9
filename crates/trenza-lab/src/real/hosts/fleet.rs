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
use trenza_proto::EndpointStats;

use super::agents::run_agents;
use super::ports::{Ports, find_nat_timeout};
use super::{RunDirectory, Settings};
use crate::fleet::Backend;
use crate::plan::Plan;
use crate::real::clock::Clock;
use crate::real::generator::{Generator, MAX_LOOKAHEAD, Sockets, summarize_generators};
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
    pub(super) directory: RunDirectory,
    /// The share, counted from 0.
    #[arg(long)]
    pub(super) index: usize,
    /// The address of this host that the vehicles' sockets bind.
    #[arg(long, default_value_t = Ipv4Addr::UNSPECIFIED)]
    pub(super) source_ip: Ipv4Addr,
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

impl FleetArguments {
    pub(super) fn count_threads(&self) -> Result<usize> {
        Ok(self
            .threads
            .map_or_else(std::thread::available_parallelism, Ok)?
            .get())
    }
}

impl ShareRecord {
    pub fn add_payload(&mut self, stats: EndpointStats) {
        self.stream_bytes += stats.payload.stream_bytes;
        self.retransmitted_bytes += stats.payload.retransmitted_bytes;
        self.redundant_bytes += stats.payload.redundant_bytes;
    }
}

pub fn run_share(arguments: FleetArguments) -> Result<()> {
    let (settings, plan) = arguments.directory.load_plan()?;
    let (index, share_count) = (arguments.index, settings.share_count);
    ensure!(
        index < share_count,
        "--index is {index}, expected less than {share_count}"
    );
    raise_file_limit()?;
    if settings.programs.is_enabled {
        return run_agents(&arguments, &settings, plan);
    }
    let thread_count = arguments.count_threads()?;
    let share = Share::new(
        &arguments,
        &settings,
        &plan,
        count_shards(thread_count),
        MAX_LOOKAHEAD,
    )?;
    let period = (Clock::new(settings.start), plan.duration);
    let nat_timeout = find_nat_timeout(&plan);
    let record = share.run(
        || Ports::new(arguments.source_ip, nat_timeout, &arguments.directory.path),
        |generators| run_generators(generators, thread_count, period, &AtomicBool::new(false)),
    )?;
    share.write_record(&record)
}

/// The vehicles of one process.
pub(super) struct Share<'a> {
    settings: &'a Settings,
    plan: &'a Plan,
    /// The vehicles of each generator.
    pub shards: Vec<Vec<usize>>,
    index: usize,
    thread_count: usize,
    max_lookahead: Time,
    file: File,
}

impl<'a> Share<'a> {
    pub fn new(
        arguments: &FleetArguments,
        settings: &'a Settings,
        plan: &'a Plan,
        shard_count: usize,
        max_lookahead: Time,
    ) -> Result<Self> {
        // Shards are filled round-robin, so a share has the same vehicles with any `shard_count`.
        let shards = plan.partition_vehicles(settings.share_count.saturating_mul(shard_count));
        let shards = shards
            .into_iter()
            .skip(arguments.index)
            .step_by(settings.share_count)
            .collect();
        let path = arguments.directory.locate_share_record(arguments.index);
        let file =
            File::create_new(&path).with_context(|| format!("cannot create {}", path.display()))?;
        Ok(Self {
            settings,
            plan,
            shards,
            index: arguments.index,
            thread_count: arguments.count_threads()?,
            max_lookahead,
            file,
        })
    }

    /// Creates a generator for each shard, lets `run_generators` drive them to the end of the plan,
    /// and returns what they observed.
    pub fn run<S: Sockets + Send>(
        &self,
        open_sockets: impl Fn() -> Result<S>,
        run_generators: impl FnOnce(&mut [Generator<S>]) -> Result<()>,
    ) -> Result<ShareRecord> {
        let plan = self.plan;
        let backend = Backend {
            addresses: self.settings.node_addresses.clone(),
            authority: &self.settings.load_authority()?,
        };
        let create_generator = |vehicles: &Vec<usize>| {
            Generator::new(
                plan,
                &backend,
                vehicles,
                self.max_lookahead,
                open_sockets()?,
            )
        };
        let mut generators: Vec<_> = self
            .shards
            .iter()
            .map(create_generator)
            .collect::<Result<_>>()?;
        prefault_heap(plan, &self.shards);
        let (clock, end) = (Clock::new(self.settings.start), plan.duration);
        ensure!(
            clock.now() == 0,
            "the run has already started; prepare one with a longer --start-delay-s"
        );
        let sampler = std::thread::spawn(move || sample_cpu_times(clock, end));
        run_generators(&mut generators)?;
        let cpu_times_s = sampler.join().expect("sampling does not panic")?;

        let stats = summarize_generators(&generators, self.thread_count)?;
        println!(
            "Share {}: lag p99.9 {:.1} ms",
            self.index, stats.lag_p999_ms
        );
        let recording = Mutex::new(Recording::new(plan));
        let mut lag_counts = Vec::new();
        for generator in generators {
            let buckets = generator.lag.iter_recorded();
            lag_counts.extend(
                buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())),
            );
            generator.fleet.finish(&recording);
        }
        let recording = recording.into_inner()?;
        let vehicles = self.shards.iter().flatten().copied();
        let mut record = ShareRecord {
            events: recording.events.into_iter().flatten().collect(),
            wires: vehicles
                .map(|vehicle| (vehicle, recording.wires[vehicle].clone()))
                .collect(),
            cpu_times_s,
            stats,
            lag_counts,
            ..ShareRecord::default()
        };
        record.add_payload(recording.vehicle_stats);
        Ok(record)
    }

    pub fn write_record(mut self, record: &ShareRecord) -> Result<()> {
        let mut bytes = Vec::new();
        postcard::to_extend(record, &mut bytes)?;
        Ok(self.file.write_all(&bytes)?)
    }
}

fn sample_cpu_times(clock: Clock, end: Time) -> Result<Vec<f64>> {
    let read_cpu_time = |time_s| {
        clock.sleep_until(time_s * SECOND);
        ProcessUsage::read(std::process::id()).map(|usage| usage.user + usage.kernel)
    };
    (0..=end / SECOND).map(read_cpu_time).collect()
}
