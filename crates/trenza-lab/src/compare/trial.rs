//! One run of one stack on one case. It has a process of its own, with client, emulator and server.

use std::net::{IpAddr, Ipv4Addr};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::task::JoinSet;
use tokio::time::{sleep, sleep_until, timeout_at};
use trenza_emulator::{
    Capacity, Direction, LinkConfig, RebindMode, Relay, RelayLink, RelayRoute, Trace, derive_seed,
};
use trenza_proto::Class;

use super::case::{Case, Fault, LinkSpec, Transfer};
use super::workload::{self, Receiver, SAMPLE_INTERVAL, WARM_UP};
use crate::stack::{Client, ClientOptions, Connection, FRAME_DEADLINE, Pki, Stack, StreamHandler};

/// Time for handshakes and paths. The links lose nothing yet, so every stack starts with all paths.
const SETUP_TIME: Duration = Duration::from_secs(3);
/// A sample that arrives later than this after the end counts as never delivered.
pub const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug, Deserialize, Serialize)]
pub struct Trial {
    pub case: Case,
    pub stack: Stack,
    pub seed: u64,
    pub pki: Pki,
}

/// JSON has no infinity: `None` is a value that was never reached.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct Outcome {
    pub seed: u64,
    /// One for each of the case's checks; empty if the run did not complete.
    pub values: Vec<Option<f64>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sample_ages_ms: Vec<Option<f32>>,
    pub fault_time_s: Option<f64>,
    /// Share of packets that the emulator forwarded over 10 ms late, on a machine that was too busy.
    pub late_packet_percent: f64,
    pub integrity_error: Option<String>,
    /// The first error that the stack reported to the sending application, or why the run failed.
    pub error: Option<String>,
}

impl LinkSpec {
    fn build_setup_config(&self) -> LinkConfig {
        let rate = self.rate_mbit_s * 1_000_000;
        LinkConfig::new(rate, rate, Duration::from_millis(self.rtt_ms))
    }

    /// A trace starts at a position that depends on `seed` only, whatever the relay's `start_time`.
    fn build_config(&self, seed: u64, start_time: Duration) -> Result<LinkConfig> {
        let mut config = self.build_setup_config();
        if let Some(path) = &self.uplink_trace {
            let load_trace = || anyhow::Ok(std::fs::read_to_string(path)?.parse::<Trace>()?);
            let trace =
                Arc::new(load_trace().with_context(|| format!("cannot load {}", path.display()))?);
            let period = trace.period().as_millis() as u64;
            let offset = (seed % period + period - start_time.as_millis() as u64 % period) % period;
            config.uplink.capacity = Capacity::Trace {
                trace,
                offset: Duration::from_millis(offset),
                scale: 1.0,
            };
        }
        Ok(config.with_channels(|channel| {
            channel.loss_probability = self.loss_percent / 100.0;
            channel.queue_bytes = channel
                .capacity
                .count_bytes(Duration::from_millis(self.queue_ms));
        }))
    }
}

impl Case {
    /// The links of the run with `seed`, whose traffic starts at the relay's `start_time`.
    pub fn build_link_configs(&self, seed: u64, start_time: Duration) -> Result<Vec<LinkConfig>> {
        let links = self.links.iter().enumerate();
        links
            .map(|(index, link)| link.build_config(derive_seed(seed, index as u64), start_time))
            .collect()
    }
}

impl Trial {
    pub async fn run(self) -> Result<Outcome> {
        let Self {
            case,
            stack,
            seed,
            pki,
        } = &self;
        let start = Instant::now() + SETUP_TIME;
        let receiver = Receiver::new(start);
        let server = stack
            .start_server(pki, 1, self.build_handler(&receiver, start))
            .await?;
        let link_addresses = ClientOptions::list_link_addresses(case.links.len());
        let relay = self.start_relay(server.list_addresses()[0], &link_addresses)?;
        let options = ClientOptions {
            server: relay.routes()[0].listen,
            link_addresses,
            vehicle_index: 0,
        };
        let client = stack.start_client(pki, options).await?;
        let mut senders = JoinSet::new();
        let setup = self.start_senders(&*client, &mut senders, &receiver, start);
        let _connections = timeout_at(start.into(), setup)
            .await
            .context("no connection within the setup time")??;

        let start_time = relay.elapsed() + start.saturating_duration_since(Instant::now());
        let configs = case.build_link_configs(*seed, start_time)?;
        sleep_until(start.into()).await;
        for (index, config) in configs.into_iter().enumerate() {
            relay.update_link(index, |link, now| link.set_config(now, config));
        }

        let duration = Duration::from_secs_f64(case.duration_s);
        // The seed chooses the fault's phase relative to the feed and to the controller's cycle.
        let fault_time = duration.mul_f64(0.3 + (derive_seed(*seed, u64::MAX) % 1000) as f64 / 1e4);
        if let Some(fault) = case.fault {
            sleep_until((start + WARM_UP + fault_time).into()).await;
            inject_fault(&relay, fault);
        }
        let end = start + WARM_UP + duration;
        sleep_until((end + FRAME_DEADLINE).into()).await;
        while case.has_feed && !receiver.has_all_samples(duration) && end.elapsed() < DRAIN_TIMEOUT
        {
            sleep(SAMPLE_INTERVAL).await;
        }

        let stats = relay.stats();
        let mut outcome = Outcome {
            seed: *seed,
            fault_time_s: case.fault.map(|_| fault_time.as_secs_f64()),
            late_packet_percent: 100.0 * stats.late_packets as f64
                / stats.forwarded_packets.max(1) as f64,
            error: senders
                .try_join_next()
                .transpose()?
                .and_then(Result::err)
                .map(|error| format!("{error:#}")),
            ..Outcome::default()
        };
        match receiver.take_recording(duration, fault_time) {
            Ok(recording) => {
                outcome.values = case
                    .checks
                    .iter()
                    .map(|check| Some(check.metric.evaluate(case, &recording)))
                    .collect();
                let ages = recording.sample_ages.iter().filter(|_| case.has_feed);
                outcome.sample_ages_ms = ages.map(|&age| Some(age as f32)).collect();
            }
            Err(error) => outcome.integrity_error = Some(error.to_string()),
        }
        Ok(outcome)
    }

    fn build_handler(&self, receiver: &Arc<Receiver>, start: Instant) -> StreamHandler {
        let receiver = receiver.clone();
        match self.case.transfer {
            Some(Transfer::Download) => {
                Arc::new(move |stream| drop(tokio::spawn(workload::serve_download(stream, start))))
            }
            _ => {
                Arc::new(move |stream| drop(tokio::spawn(receiver.clone().receive_stream(stream))))
            }
        }
    }

    fn start_relay(
        &self,
        target: std::net::SocketAddr,
        link_addresses: &[IpAddr],
    ) -> Result<Relay> {
        let links = self
            .case
            .links
            .iter()
            .enumerate()
            .map(|(index, link)| RelayLink {
                sources: vec![link_addresses[index]],
                config: link.build_setup_config(),
                seed: derive_seed(self.seed, index as u64),
            });
        let route = RelayRoute {
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            target,
        };
        Ok(Relay::start(&[route], links.collect())?)
    }

    /// Opens the connections and streams, and starts the tasks that send from `start` on.
    async fn start_senders(
        &self,
        client: &dyn Client,
        senders: &mut JoinSet<Result<()>>,
        receiver: &Arc<Receiver>,
        start: Instant,
    ) -> Result<Vec<Arc<dyn Connection>>> {
        let case = &self.case;
        let classes = match case.idle_connection_count {
            0 if case.has_feed => vec![Class::Realtime],
            0 => vec![Class::Bulk],
            count => [
                vec![Class::Realtime],
                vec![Class::Standard; count],
                vec![Class::Bulk],
            ]
            .concat(),
        };
        let connections =
            try_join_all(classes.into_iter().map(|class| client.connect(class))).await?;
        let connections: Vec<Arc<dyn Connection>> =
            connections.into_iter().map(Arc::from).collect();
        let (first, last) = (&connections[0], &connections[connections.len() - 1]);
        // The agent learns of a program's connection only from its stream.
        for connection in connections.iter().skip(1).take(case.idle_connection_count) {
            let stream = connection.open_stream(Class::Standard).await?;
            senders.spawn(async move {
                let _stream = stream;
                std::future::pending().await
            });
        }
        if case.has_feed {
            senders.spawn(workload::send_feed(
                first.open_stream(Class::Realtime).await?,
                start,
            ));
        }
        if case.has_video {
            senders.spawn(workload::send_video(first.clone(), start));
        }
        if let Some(transfer) = case.transfer {
            let stream = last.open_stream(Class::Bulk).await?;
            match transfer {
                Transfer::Upload => senders.spawn(workload::send_transfer(stream, start)),
                Transfer::Download => {
                    senders.spawn(workload::request_download(stream, receiver.clone()))
                }
            };
        }
        Ok(connections)
    }
}

fn inject_fault(relay: &Relay, fault: Fault) {
    relay.update_link(0, |link, now| match fault {
        Fault::BlackHole => Direction::BOTH
            .into_iter()
            .for_each(|direction| link.set_black_hole(now, direction, true)),
        Fault::RebindAddress => link.rebind(now, RebindMode::AddressAndPort),
        Fault::RebindPort => link.rebind(now, RebindMode::Port),
    });
}
