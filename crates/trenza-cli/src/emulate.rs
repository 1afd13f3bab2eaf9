//! `trenza emulate`: emulated links between any UDP client and server.

mod config;
mod script;

use std::io::{self, Write, stdout};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use signal_hook::consts::{SIGINT, SIGTERM};
use trenza_emulator::{Direction, Relay, RelayLink, RelayRoute, derive_seed};

use self::config::{EmulatorConfig, Parameter};
use self::script::Script;
use crate::config::Config;

const AFTER_HELP: &str = "\
Parameters: uplink_kbit_s, downlink_kbit_s, uplink_trace, rtt_ms, jitter_ms, random_loss_percent,
  burst_interval_s, burst_duration_ms, uplink_queue_bytes, downlink_queue_bytes, mtu_bytes,
  reorder_percent, reorder_delay_ms, duplicate_percent, corrupt_percent, uplink_policer_kbit_s,
  uplink_policer_bytes, nat_idle_timeout_s, nat_rebind_interval_s, nat_rebind_mode

Script lines (the link of --listen is named \"default\"):
  sleep SECONDS | black-hole LINK [uplink|downlink] | stall LINK | down LINK | restore LINK |
  rebind LINK [port|address_and_port] | set LINK KEY=VALUE... | stats

Example:
  trenza emulate --listen 127.0.0.1:5000 --target 127.0.0.1:4433 rtt_ms=60 random_loss_percent=3";

#[derive(clap::Args)]
#[command(after_help = AFTER_HELP)]
pub struct Arguments {
    /// A file with several routes and links.
    #[arg(long, short, value_name = "FILE", conflicts_with_all = ["listen", "target", "parameters"])]
    config: Option<PathBuf>,
    /// Where clients send.
    #[arg(long, value_name = "ADDRESS", required_unless_present = "config")]
    listen: Option<SocketAddr>,
    /// The server.
    #[arg(long, value_name = "ADDRESS", required_unless_present = "config")]
    target: Option<SocketAddr>,
    /// The link's parameters; by default 20 Mbit/s each way and an RTT of 40 ms.
    #[arg(value_name = "KEY=VALUE")]
    parameters: Vec<Parameter>,
    /// The source of all random choices.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Faults to apply, one on each line; "-" reads them from standard input as they arrive.
    #[arg(long, value_name = "FILE")]
    script: Option<PathBuf>,
    /// Stop after this time instead of at SIGINT or SIGTERM.
    #[arg(long, value_name = "SECONDS")]
    duration_s: Option<u32>,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let config = match (&arguments.config, arguments.listen.zip(arguments.target)) {
        (Some(path), _) => EmulatorConfig::load(path)?,
        (None, route) => {
            let (listen, target) = route.context("--listen and --target are required")?;
            EmulatorConfig::from_route(RelayRoute { listen, target }, &arguments.parameters)
        }
    };
    let links = config.links.iter().zip(0..).map(|(link, index)| {
        Ok(RelayLink {
            sources: link.sources.clone(),
            config: link.build_config()?,
            seed: derive_seed(arguments.seed, index),
        })
    });
    let links = links.collect::<Result<_>>()?;
    let script = arguments
        .script
        .map(|path| Script::open(&path, config.links.clone()))
        .transpose()?;

    let (stop_sender, stop_receiver) = mpsc::channel();
    let mut signals = signal_hook::iterator::Signals::new([SIGINT, SIGTERM])?;
    thread::spawn(move || stop_sender.send(signals.forever().next()));

    let relay = Arc::new(Relay::start(&config.routes, links)?);
    for RelayRoute { listen, target } in relay.routes() {
        writeln!(stdout(), "relaying {listen} to {target}")?;
    }
    if let Some(script) = script {
        let relay = relay.clone();
        thread::spawn(move || script.run(&relay));
    }
    let duration = arguments
        .duration_s
        .map_or(Duration::MAX, |seconds| Duration::from_secs(seconds.into()));
    // A signal and the timeout both end the run normally.
    let _ = stop_receiver.recv_timeout(duration);
    Ok(print_stats(&relay, &config.links)?)
}

fn print_stats(relay: &Relay, links: &[config::LinkTable]) -> io::Result<()> {
    for (index, link) in links.iter().enumerate() {
        for (direction, label) in Direction::BOTH.into_iter().zip(["uplink", "downlink"]) {
            let stats = relay.update_link(index, |link, _| link.stats(direction));
            writeln!(
                stdout(),
                "{} {label}: {} packets sent, {} delivered; dropped: {} congestion, {} loss, {} outage, {} MTU, {} NAT",
                link.name,
                stats.sent_packets,
                stats.delivered_packets,
                stats.congestion_drops,
                stats.loss_drops,
                stats.outage_drops,
                stats.mtu_drops,
                stats.nat_drops
            )?;
        }
    }
    let stats = relay.stats();
    writeln!(
        stdout(),
        "relay: {} packets forwarded, {} late (largest lag {:.2?}), {} from unlisted sources, {} failed",
        stats.forwarded_packets,
        stats.late_packets,
        stats.max_lag,
        stats.unmatched_packets,
        stats.failed_packets
    )
}
