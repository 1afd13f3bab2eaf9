//! `trenza connector`: holds a service's connections on its host, so that they outlive any gateway.

mod authorization;
mod backlogs;
mod connection;
mod drain;
mod errors;
mod listeners;
mod liveness;
mod node_id;
mod plain_receiver;
mod saturation;
mod snapshot;
mod stop_records;
mod streams;
mod tunnel;
mod upgrade;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use clap::Args;
use futures_util::future::OptionFuture;
use tokio::net::UnixStream;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::TaskTracker;
use tracing::{error, info};
use trenza::resumable::{Acceptor, AcceptorConfig};
use trenza::{Endpoint, EndpointError, ServerConfig};
use trenza_forward::service::{Services, Vehicle};
use trenza_linux::allocator::release_memory_periodically;
use trenza_linux::boot_id::read_boot_id;
use trenza_linux::exec::{Inheritance, Signal, SignalQueue};
use trenza_proto::tls::{PeerRoles, PeerVerifier};
use trenza_wire::connector::{CLOSE_CODE_STOPPING, adapt_transport};
use trenza_wire::protocol::InstanceId;
use trenza_wire::status::{ConnectorStatus, Status};
use trenza_wire::upload::Manifest;

use self::authorization::Authorizer;
use self::drain::{DrainStage, drain_streams};
use self::listeners::Listeners;
use self::node_id::derive_node_id;
use self::snapshot::{Snapshot, WaitingStreams};
use self::stop_records::StopRecords;
use self::streams::StreamTable;
use self::tunnel::Tunnel;
use self::upgrade::{CHECK_TIMEOUT, Upgrader, check_upgrade};
use crate::certificates::ListInbox;
use crate::check::monitor_credentials;
use crate::config::{Config, ConnectorConfig, FixedKeys, Role};
use crate::control::{ControlHandler, StatusSource};
use crate::daemon::{DaemonArguments, build_transport_config, notify_readiness, run_reload};
use crate::routing::StartFailure;
use crate::status::http;

const SIGNALS: [Signal; 4] = [
    Signal::SIGTERM,
    Signal::SIGINT,
    Signal::SIGHUP,
    Signal::SIGUSR2,
];

/// The command line of `connector`.
#[derive(Args)]
pub struct ConnectorArguments {
    #[command(flatten)]
    daemon: DaemonArguments,
    /// Only check that this program can replace the running connector, which passes its requirements.
    #[arg(long, hide = true)]
    check_upgrade: Option<String>,
}

/// What all connections of a connector share.
struct ConnectorContext {
    instance: InstanceId,
    liveness_port: Option<u16>,
    services: Arc<Services>,
    tunnel: Option<Arc<Tunnel>>,
    tunnel_failure: Option<StartFailure>,
    acceptor: Acceptor,
    authorizer: Arc<Authorizer>,
    revocations: ListInbox,
    /// Holds a token for each gateway that watches the announcements.
    gateways: TaskTracker,
    streams: Arc<StreamTable>,
    waiting_streams: WaitingStreams,
    stop_records: StopRecords,
    /// Set at SIGTERM.
    drain: watch::Sender<Option<DrainStage>>,
}

struct Connector {
    site: Option<String>,
    listen: SocketAddr,
    metrics_listen: Option<SocketAddr>,
    endpoint: Endpoint,
    context: Arc<ConnectorContext>,
}

/// Runs the connector until SIGTERM or SIGINT.
pub async fn run(arguments: &ConnectorArguments) -> Result<()> {
    let (requirements, arguments) = (&arguments.check_upgrade, &arguments.daemon);
    let path = &arguments.file.config;
    if let Some(requirements) = requirements {
        return check_upgrade(path, requirements);
    }
    let signals = SignalQueue::block_signals(&SIGNALS)?;
    let mut predecessor = read_predecessor().context("cannot read the previous program's state")?;
    let mut config = ConnectorConfig::load(path)?;
    let fixed_keys = FixedKeys::read(path, &["services"])?;
    arguments.prepare_process()?;
    let mut upgrader = Upgrader::new(path)?;
    let listeners = match &mut predecessor {
        Some((inheritance, snapshot)) => {
            Listeners::inherit(inheritance, &snapshot.listeners, &mut config)?
        }
        None => Listeners::bind(&mut config)?,
    };
    listeners.retain_descriptors(&mut upgrader)?;
    let files = config.tls.to_credential_files();
    let verifier = PeerVerifier::new(&files.load_with_state(&config.state_directory)?);
    let mut acceptor_config = AcceptorConfig::default();
    acceptor_config.max_streams = Vehicle::MAX_RESUMABLE_STREAM_COUNT;
    let server_config = ServerConfig {
        inherited_sockets: listeners.quic_sockets,
        ..build_server_config(&config, arguments.key_log)?
    };
    let services = Services::new(&config.state_directory, config.listen.port());
    let new_instance = InstanceId::from_random_bytes(rand::random()).0;
    let instance = (predecessor.as_ref()).map_or(new_instance, |(_, each)| each.instance);
    let inherited_queues = (predecessor.as_mut())
        .map(|(inheritance, snapshot)| snapshot.take_tunnel_queues(inheritance));
    let (tunnel, tunnel_failure) = StartFailure::catch(
        config.tunnel.as_ref().map(|tunnel| &tunnel.interface),
        !config.services.is_empty(),
        (config.tunnel.as_ref()).map(|tunnel| {
            Tunnel::start(
                tunnel,
                server_config.worker_count,
                inherited_queues,
                &config.state_directory,
                path,
            )
        }),
    )?;
    let (revocations, start_list_delivery) = ListInbox::new();
    let context = Arc::new(ConnectorContext {
        revocations,
        instance: InstanceId(instance),
        liveness_port: liveness::spawn_listener(&config, InstanceId(instance)),
        streams: StreamTable::new(&services),
        waiting_streams: WaitingStreams::default(),
        stop_records: StopRecords::open(&config.state_directory),
        drain: watch::Sender::default(),
        services,
        tunnel,
        tunnel_failure,
        acceptor: Acceptor::new(acceptor_config),
        authorizer: Authorizer::new(verifier.map_err(EndpointError::Credentials)?),
        gateways: TaskTracker::new(),
    });
    context.services.replace(config.list_services());
    let inherited_stream_count = predecessor.map(|(mut inheritance, snapshot)| {
        let stream_count = snapshot.streams.count_streams();
        snapshot.restore(&context, &mut inheritance);
        stream_count
    });
    if inherited_stream_count.is_none() {
        context.services.require_verdicts();
    }
    let handler_shared = Arc::clone(&context);
    let endpoint = Endpoint::server_with_handler(server_config, move |connection| {
        connection::serve(Arc::clone(&handler_shared), connection)
    })?;
    start_list_delivery(endpoint.clone());
    tokio::spawn(release_memory_periodically(endpoint.list_worker_runtimes()));
    monitor_credentials(
        &endpoint,
        &config.tls,
        &config.state_directory,
        Role::Connector,
    );
    tokio::spawn(Arc::clone(&context.authorizer).run(endpoint.watch_verifier()));
    if let Some(tunnel) = context.tunnel.clone() {
        tokio::spawn(tunnel.follow_verifier(endpoint.watch_verifier()));
    }
    let connector = Arc::new(Connector {
        site: config.site.as_ref().map(ToString::to_string),
        listen: endpoint.local_address().unwrap_or(config.listen),
        metrics_listen: config.metrics_listen,
        endpoint: endpoint.clone(),
        context: Arc::clone(&context),
    });
    match inherited_stream_count {
        Some(stream_count) => {
            info!(listen = %connector.listen, stream_count, "connector upgraded")
        }
        None => {
            context.services.wait_for_udp_ports().await;
            info!(listen = %connector.listen, "connector started")
        }
    }
    http::spawn_server(listeners.metrics, connector.clone());
    tokio::spawn(listeners.control.serve(connector));
    notify_readiness();
    let workers = endpoint.list_worker_runtimes();
    for worker in &workers {
        let capacity = Arc::clone(&context.services.capacity);
        worker.spawn(saturation::monitor_worker(capacity));
    }
    (context
        .waiting_streams
        .start_remaining_streams(&context, &workers))
    .await;

    let reload = {
        let (endpoint, context, path) = (endpoint.clone(), Arc::clone(&context), path.to_owned());
        move || {
            let credentials_result = endpoint.reload_credentials();
            context
                .services
                .replace(ConnectorConfig::load(&path)?.list_services());
            fixed_keys.warn_about_changes()?;
            Ok(credentials_result?)
        }
    };
    let handle_signals = async {
        // A reload that waits for a disk must not delay the stop.
        let mut pending_reload = None;
        loop {
            match signals.receive_signal().await? {
                Signal::SIGHUP => {
                    let (previous, reload) = (pending_reload.take(), reload.clone());
                    pending_reload = Some(tokio::spawn(async move {
                        OptionFuture::from(previous).await;
                        run_reload(reload).await;
                    }));
                }
                Signal::SIGUSR2 => {
                    // The `execve` would end an earlier reload before its result is logged.
                    let reload = OptionFuture::from(pending_reload.as_mut());
                    if timeout(CHECK_TIMEOUT, reload).await.is_ok() {
                        pending_reload = None;
                    }
                    let Err(error) = upgrader.replace_program(&context, &endpoint).await;
                    error!(
                        error = format!("{error:#}"),
                        "upgrade failed; this program keeps running"
                    );
                }
                _ => return anyhow::Ok(()),
            }
        }
    };
    tokio::select! {
        result = handle_signals => result?,
        // The handler takes every connection, so this returns only if a worker has failed.
        _ = endpoint.accept() => bail!("a worker thread has stopped"),
    }
    info!("connector stopping");
    let wait_for_second_signal = async {
        while let Ok(Signal::SIGHUP | Signal::SIGUSR2) = signals.receive_signal().await {}
    };
    tokio::select! {
        () = drain_streams(&context) => {}
        () = wait_for_second_signal => {}
    }
    (context.stop_records)
        .record_stop(context.instance, &context.acceptor)
        .await;
    endpoint
        .shutdown(CLOSE_CODE_STOPPING, "the connector is stopping")
        .await;
    Ok(())
}

/// What the previous program of this process has left, after an upgrade in place.
fn read_predecessor() -> Result<Option<(Inheritance, Snapshot)>> {
    let decode = |(inheritance, state): (_, Vec<u8>)| Ok((inheritance, Snapshot::decode(&state)?));
    Inheritance::take()?.map(decode).transpose()
}

fn build_server_config(config: &ConnectorConfig, key_log: bool) -> Result<ServerConfig> {
    let defaults = ServerConfig::new(config.listen, config.tls.to_credential_files());
    Ok(ServerConfig {
        node_id: derive_node_id(&config.state_directory, &read_boot_id()),
        site: config.site.clone(),
        roles: PeerRoles::GatewayToConnector,
        state_directory: Some(config.state_directory.clone()),
        worker_count: (config.workers).map_or(defaults.worker_count, |count| count.get().into()),
        transport: adapt_transport(build_transport_config(config.qlog_directory.as_deref())?),
        key_log,
        ..defaults
    })
}

impl StatusSource for Connector {
    fn get_status(&self) -> Status {
        Status::Connector(ConnectorStatus {
            site: self.site.clone(),
            listen: self.listen,
            metrics_listen: self.metrics_listen,
            gateway_count: self.context.gateways.len(),
            vehicle_count: self.context.authorizer.count_vehicles(),
            services: self.context.services.get_status(),
            tunnel: (self.context.tunnel.as_deref().map(Tunnel::get_status))
                .or_else(|| (self.context.tunnel_failure.as_ref()).map(StartFailure::describe)),
            resumable: self.context.acceptor.stats().into(),
            credentials: self.endpoint.credential_status().into(),
            transport: self.endpoint.stats().into(),
        })
    }
}

impl ControlHandler for Connector {
    async fn handle_upload(&self, _: Manifest, _: UnixStream) -> Result<()> {
        bail!("uploads go through an agent, and this process is a connector")
    }
}
