//! `trenza cert serve`.

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use rustix::process::{Resource, getrlimit};
use tracing::info;
use trenza_linux::listener::{bind_tcp_listener, create_tcp_socket};
use trenza_pki::est::{Server, ServerOptions};

use crate::daemon::{LogArguments, Signals, notify_readiness, raise_descriptor_limit};

const MAX_CONNECTION_COUNT: u64 = 4096;

#[derive(Args)]
pub struct ServeArguments {
    /// The TCP address to listen on.
    #[arg(long, value_name = "ADDRESS:PORT")]
    listen: SocketAddr,
    /// A further DNS name or IP address by which EST clients such as curl reach the server; repeatable.
    #[arg(long = "host", value_name = "HOST")]
    hosts: Vec<String>,
    /// Days until an enrolled or renewed certificate expires.
    #[arg(long, default_value_t = super::DEFAULT_VALIDITY_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
    validity_days: u16,
    #[command(flatten)]
    logging: LogArguments,
}

/// Runs the server until SIGTERM or SIGINT.
pub fn run(directory: &Path, arguments: &ServeArguments) -> Result<()> {
    arguments.logging.start_logging()?;
    raise_descriptor_limit();
    let own_name = rustix::system::uname()
        .nodename()
        .to_string_lossy()
        .into_owned();
    let is_valid = |host: &&str| rustls::pki_types::ServerName::try_from(*host).is_ok();
    let mut hosts = Vec::from_iter(
        ["localhost", &own_name]
            .into_iter()
            .filter(is_valid)
            .map(str::to_owned),
    );
    for host in &arguments.hosts {
        anyhow::ensure!(
            is_valid(&host.as_str()),
            "--host {host:?} is not a DNS name or an IP address"
        );
        hosts.push(host.clone());
    }
    let server = Server::new(ServerOptions {
        directory: directory.to_owned(),
        validity: Duration::from_hours(24 * u64::from(arguments.validity_days)),
        hosts,
        // The requests need descriptors too.
        max_connection_count: (getrlimit(Resource::Nofile).current)
            .map_or(MAX_CONNECTION_COUNT, |limit| {
                MAX_CONNECTION_COUNT.min(limit / 2)
            }) as usize,
    })?;
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(async {
        let (mut signals, address) = (Signals::register()?, arguments.listen);
        let listener =
            create_tcp_socket(address).and_then(|socket| bind_tcp_listener(socket, address));
        let listener = listener.with_context(|| format!("cannot bind --listen {address}"))?;
        info!(listen = %listener.local_addr()?, "certificate server started");
        notify_readiness();
        tokio::select! {
            never = server.serve(listener) => match never {},
            () = signals.wait_for_termination(|| Ok(())) => Ok(()),
        }
    });
    // A request may be waiting for the directory's lock, and can end at any point.
    runtime.shutdown_background();
    result
}
