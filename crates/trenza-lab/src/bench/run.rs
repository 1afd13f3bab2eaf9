//! One run of one stack on one benchmark.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use procfs::Current;
use tokio::time::sleep;

use super::catalog::{Benchmark, Load};
use super::load::{Vehicle, start_vehicle};
use super::server::{ServerParameters, ServerProcess};
use super::usage::{Measurement, Usage};
use crate::stack::{ClientOptions, Pki, Stack};

/// Vehicles that connect at the same time.
const SETUP_CONCURRENCY: usize = 32;
const MAX_CLIENT_THREADS: usize = 12;
const WARM_UP: Duration = Duration::from_secs(2);

impl Benchmark {
    pub fn count_vehicles(&self) -> usize {
        self.connection_count.div_ceil(self.connections_per_vehicle)
    }

    /// Has its own runtime, so that nothing is left for the next run.
    pub fn measure(&self, stack: Stack, pki: &Pki, duration: Duration) -> Result<Measurement> {
        let thread_count = self
            .count_vehicles()
            .min(MAX_CLIENT_THREADS)
            .min(std::thread::available_parallelism()?.get());
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(thread_count)
            .enable_all()
            .build()?;
        runtime.block_on(async {
            let parameters = ServerParameters {
                stack,
                pki: pki.clone(),
                worker_count: self.worker_count,
            };
            let mut server = ServerProcess::start(&parameters)?;
            let measurement = self.apply_load(&mut server, stack, pki, duration).await;
            server.stop().await?;
            measurement
        })
    }

    async fn apply_load(
        &self,
        server: &mut ServerProcess,
        stack: Stack,
        pki: &Pki,
        duration: Duration,
    ) -> Result<Measurement> {
        let empty = server.take_snapshot().await?;
        let starts = stream::iter(0..self.count_vehicles()).map(async |vehicle_index| {
            let options = ClientOptions {
                server: empty.addresses[vehicle_index % empty.addresses.len()],
                link_addresses: ClientOptions::list_link_addresses(self.link_count),
                vehicle_index,
            };
            let remaining = self.connection_count - vehicle_index * self.connections_per_vehicle;
            let connection_count = remaining.min(self.connections_per_vehicle);
            tokio::spawn(start_vehicle(
                stack,
                pki.clone(),
                options,
                self.load,
                connection_count,
            ))
            .await?
        });
        let mut vehicles: Vec<Vehicle> = starts
            .buffer_unordered(SETUP_CONCURRENCY)
            .try_collect()
            .await?;
        sleep(WARM_UP).await;

        let agent_id = vehicles[0].client.process_id();
        let (first, first_agent) = (server.take_snapshot().await?, Usage::read(agent_id)?);
        let start = Instant::now();
        sleep(duration).await;
        let (last, last_agent) = (server.take_snapshot().await?, Usage::read(agent_id)?);
        let seconds = start.elapsed().as_secs_f64();

        for result in vehicles
            .iter_mut()
            .filter_map(|vehicle| vehicle.senders.try_join_next())
        {
            result?.context("a sender failed")?;
        }
        ensure!(
            self.load == Load::Idle || last.bytes > first.bytes,
            "the server received no data"
        );
        Ok(Measurement {
            seconds,
            connections: last
                .counts
                .connection_count
                .map_or(self.connection_count, |count| {
                    count.min(self.connection_count)
                }) as f64,
            messages: (last.messages - first.messages) as f64,
            bytes: (last.bytes - first.bytes) as f64,
            datagrams: last
                .counts
                .received_datagrams
                .saturating_sub(first.counts.received_datagrams) as f64,
            server: Usage {
                cpu_seconds: last.usage.cpu_seconds - first.usage.cpu_seconds,
                resident_bytes: last.usage.resident_bytes - empty.usage.resident_bytes,
            },
            agent: Usage {
                cpu_seconds: last_agent.cpu_seconds - first_agent.cpu_seconds,
                ..last_agent
            },
            load_average: procfs::LoadAverage::current()?.one,
        })
    }
}
