//! `trenza gateway`: one backend node.

mod closed_connections;
mod connection;
mod connectors;
mod fleet;

use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::future::BoxFuture;
use tokio::net::UnixStream;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, watch};
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;
use tracing::info;
use trenza::{CredentialSource, Credentials, Endpoint, PeerIdentity, PeerRoles, ServerConfig};
use trenza_forward::service::{MAX_STOP_DURATION, Services};
use trenza_linux::allocator::release_memory_periodically;
use trenza_upload::{UploadReceiver, start_store_query};
use trenza_wire::status::{CredentialStatus, EventList, GatewayStatus, ServiceStatus, Status};
use trenza_wire::upload::Manifest;

use self::closed_connections::ClosedConnections;
use self::connectors::{ConnectorServices, DialSettings, InstanceHistory};
use self::fleet::{Cluster, Fleet};
use crate::certificates::Relay;
use crate::check::monitor_credentials;
use crate::config::{
    Config, ConnectorServiceConfig, FixedKeys, GatewayConfig, GatewayServiceConfig, Name, Role,
};
use crate::control::{ControlHandler, ControlListener, StatusSource};
use crate::daemon::{
    DaemonArguments, Signals, build_transport_config, extend_stop_timeout, notify_readiness,
};
use crate::status::http;

/// Threads for status and metrics, which must not delay the endpoint's workers.
const BACKGROUND_THREAD_COUNT: usize = 4;
/// Bounds the wait at a stop for those threads, which may block in a name lookup.
const TASK_DROP_TIMEOUT: Duration = Duration::from_millis(500);
/// The last part of a drain, in which the streams that were opened just before it can finish.
const STOPPING_DURATION: Duration = Duration::from_secs(2);
const STOP_REASON: &str = "the gateway is stopping";

/// What all connections of a node share.
struct Node {
    id: u16,
    services: Arc<Services>,
    connector_services: ConnectorServices,
    fleet: Arc<Fleet>,
    cluster: Arc<Cluster>,
    uploads: UploadReceiver,
    certificates: Arc<Relay>,
    closed_connections: ClosedConnections,
    /// Signals each new list of services.
    reloads: watch::Sender<()>,
    /// Holds a token for each open connection.
    connections: TaskTracker,
    /// Holds a token for each stream that carries a user's data.
    flows: TaskTracker,
    /// Cancelled after the first quarter of a drain, so that a message which begins has the rest to complete.
    message_cutoff: CancellationToken,
    /// Becomes true in the last phase of a drain.
    is_stopping: watch::Sender<bool>,
    /// Cancelled after that phase. Each task with a token of `connections` then ends at once.
    stop: CancellationToken,
}

struct Gateway {
    config: GatewayConfig,
    listen: SocketAddr,
    endpoint: Endpoint,
    node: Arc<Node>,
    is_draining: AtomicBool,
}

/// Runs the gateway until SIGTERM or SIGINT, and then drains it.
pub fn run(arguments: &DaemonArguments) -> Result<()> {
    let path = &arguments.file.config;
    let config = GatewayConfig::load(path)?;
    arguments.prepare_process()?;
    let build_runtime = |thread_count| {
        Builder::new_multi_thread()
            .worker_threads(thread_count)
            .enable_all()
            .build()
    };
    // On several threads, each packet from another node would wake most of them.
    let (runtime, cluster_runtime) = (build_runtime(BACKGROUND_THREAD_COUNT)?, build_runtime(1)?);
    let result = runtime.block_on(serve(
        path,
        config,
        arguments.key_log,
        cluster_runtime.handle(),
    ));
    cluster_runtime.shutdown_background();
    // Dropping the tasks frees the state directory and the listeners. The exit would not, while a
    // thread blocks in a frozen store.
    runtime.shutdown_timeout(TASK_DROP_TIMEOUT);
    result
}

async fn serve(
    path: &Path,
    mut config: GatewayConfig,
    key_log: bool,
    cluster_runtime: &Handle,
) -> Result<()> {
    let fixed_keys = FixedKeys::read(path, &["services", "peers", "tunnel"])?;
    let mut signals = Signals::register()?;
    let control = ControlListener::bind(&config.state_directory)?;
    let http_listener = http::bind_listener(&mut config.metrics_listen)?;
    let server_config = build_server_config(&config, key_log)?;
    let fleet = Arc::new(Fleet::open(config.node_id, &config.state_directory));
    let files = config.tls.to_credential_files();
    // Connectors and other nodes must stay reachable while the files are unusable.
    let (publisher, receiver) = watch::channel(files.load_with_state(&config.state_directory)?);
    let credentials = CredentialSource::Channel(receiver);
    let (expiring_peers, connector_channels) = mpsc::unbounded_channel();
    let services = Services::new(&config.state_directory, config.node_id);
    let store_claims = start_store_query(
        config.upload_store.as_ref(),
        config.list_peers(),
        credentials.clone(),
    );
    let certificates = Relay::new(config.certificate_server.clone());
    let node = Arc::new(Node {
        id: config.node_id,
        certificates: Arc::clone(&certificates),
        services: Arc::clone(&services),
        connector_services: ConnectorServices::new(
            DialSettings {
                credentials: credentials.clone(),
                transport: server_config.transport.clone(),
                site: config.site.clone(),
                key_log,
                expiring_peers,
                revocations: certificates.watch_lists(),
                notices: Arc::clone(&services.notices),
                history: InstanceHistory::open(&config.state_directory),
            },
            &server_config.limits,
        ),
        cluster: Cluster::new(
            &config,
            credentials,
            &fleet,
            &store_claims,
            &certificates,
            cluster_runtime.clone(),
        ),
        fleet: Arc::clone(&fleet),
        uploads: UploadReceiver::open(
            config.upload_store.as_ref(),
            &config.state_directory,
            &store_claims,
            server_config.limits.max_buffered_bytes,
        ),
        closed_connections: ClosedConnections::open(&config.state_directory),
        reloads: watch::Sender::default(),
        connections: TaskTracker::new(),
        flows: TaskTracker::new(),
        message_cutoff: CancellationToken::new(),
        is_stopping: watch::Sender::default(),
        stop: CancellationToken::new(),
    });
    node.replace_services(&config);
    let handler_node = Arc::clone(&node);
    let endpoint = Endpoint::server_with_handler(server_config, {
        move |connection| serve_connection(Arc::clone(&handler_node), connection)
    })?;
    tokio::spawn(publish_credentials(endpoint.watch_credentials(), publisher));
    tokio::spawn(monitor_connectors(endpoint.clone(), connector_channels));
    tokio::spawn(release_memory_periodically(endpoint.list_worker_runtimes()));
    node.cluster.start(&endpoint);
    (certificates.start(&endpoint, node.cluster.wait_for_first_polls())).await;
    monitor_credentials(
        &endpoint,
        &config.tls,
        &config.state_directory,
        Role::Gateway,
    );
    let gateway = Arc::new(Gateway {
        listen: endpoint.local_address().unwrap_or(config.listen),
        config,
        endpoint,
        node,
        is_draining: AtomicBool::new(false),
    });
    tokio::spawn(Arc::clone(&gateway).sample_fleet());
    tokio::spawn(Arc::clone(&fleet).save_periodically());
    gateway.node.services.wait_for_udp_ports().await;
    http::spawn_server(http_listener, gateway.clone());
    tokio::spawn(control.serve(Arc::clone(&gateway)));
    info!(listen = %gateway.listen, node_id = gateway.config.node_id, "gateway started");
    notify_readiness();

    let reload = {
        let (gateway, path) = (Arc::clone(&gateway), path.to_owned());
        move || {
            let credentials_result = gateway.reload_credentials();
            gateway.reload(&path)?;
            fixed_keys.warn_about_changes()?;
            credentials_result
        }
    };
    tokio::select! {
        () = signals.wait_for_termination(reload.clone()) => {}
        // The handler takes every connection, so this returns only if a worker has failed.
        _ = gateway.endpoint.accept() => bail!("a worker thread has stopped"),
    }
    tokio::select! {
        () = gateway.drain() => {}
        () = signals.wait_for_termination(reload) => {}
    }
    let connection_count = gateway.node.connections.len();
    info!(connection_count, "gateway stopping");
    gateway.node.close_connections().await;
    gateway.endpoint.shutdown(0, STOP_REASON).await;
    tokio::join!(
        fleet.save_table(),
        gateway.node.closed_connections.save_records()
    );
    Ok(())
}

async fn serve_connection(node: Arc<Node>, connection: trenza::Connection) {
    // Nodes that start together must answer each other.
    let is_peer = (connection.peer_identity()).is_some_and(|each| node.cluster.is_peer(&each));
    if is_peer || Box::pin(node.certificates.admit_vehicle(&connection)).await {
        connection::serve(node, connection).await;
    }
}

async fn publish_credentials(
    mut current: watch::Receiver<Credentials>,
    publisher: watch::Sender<Credentials>,
) {
    current.mark_changed();
    while current.changed().await.is_ok() {
        publisher.send_replace(current.borrow_and_update().clone());
    }
}

/// Makes `endpoint` report the expiry of the connectors' certificates with that of its own peers.
async fn monitor_connectors(
    endpoint: Endpoint,
    mut new_channels: mpsc::UnboundedReceiver<watch::Receiver<Vec<Arc<PeerIdentity>>>>,
) {
    let mut channels = Vec::new();
    loop {
        channels.extend(std::iter::from_fn(|| new_channels.try_recv().ok()));
        channels.retain(|channel| channel.has_changed().is_ok());
        let peers = channels.iter().flat_map(|channel| channel.borrow().clone());
        endpoint.monitor_other_peers(peers.collect());
        tokio::time::sleep(fleet::SAMPLE_INTERVAL).await;
    }
}

fn build_server_config(config: &GatewayConfig, key_log: bool) -> Result<ServerConfig> {
    let defaults = ServerConfig::new(config.listen, config.tls.to_credential_files());
    Ok(ServerConfig {
        node_id: config.node_id,
        site: config.site.clone(),
        roles: PeerRoles::Cluster,
        state_directory: Some(config.state_directory.clone()),
        worker_count: (config.workers).map_or(defaults.worker_count, |count| count.get().into()),
        limits: config.limits,
        key_log,
        transport: build_transport_config(config.qlog_directory.as_deref())?,
        ticket_secret: config.load_ticket_secret()?,
        load_balancer_key: config.load_balancer_key.map(|key| key.0),
        xdp_interface: config.xdp_interface.clone(),
        ..defaults
    })
}

impl Node {
    /// Lets each connection choose the code of its close.
    async fn close_connections(&self) {
        self.is_stopping.send_replace(true);
        self.stop.cancel();
        self.connections.close();
        self.connections.wait().await;
    }

    fn replace_services(&self, config: &GatewayConfig) {
        let (mut direct, mut behind_connectors) = (Vec::new(), Vec::new());
        let tunnel = config
            .tunnel
            .as_ref()
            .map(|tunnel| ConnectorServiceConfig::new(Name::tunnel(), tunnel.connectors.clone()));
        behind_connectors.extend(&tunnel);
        for config in &config.services {
            match config {
                GatewayServiceConfig::Direct(config) => direct.push(config),
                GatewayServiceConfig::BehindConnectors(config) => behind_connectors.push(config),
            }
        }
        self.services.replace(direct);
        self.connector_services
            .replace(behind_connectors.into_iter());
        self.reloads.send_replace(());
    }

    fn get_service_status(&self) -> Vec<ServiceStatus> {
        let mut services = self.services.get_status();
        services.extend(self.connector_services.get_service_status());
        services
    }
}

impl Gateway {
    async fn sample_fleet(self: Arc<Self>) {
        loop {
            self.node.fleet.sample(&self.endpoint.link_stats());
            tokio::time::sleep(fleet::SAMPLE_INTERVAL).await;
        }
    }

    fn reload_credentials(&self) -> Result<()> {
        let files_result = self.endpoint.reload_credentials();
        if let Some(secret) = self.config.load_ticket_secret()? {
            self.endpoint.set_ticket_secret(secret)?;
        }
        Ok(files_result?)
    }

    /// Applies `peers` and `[[services]]` again; other keys need a restart.
    fn reload(&self, path: &Path) -> Result<()> {
        let config = GatewayConfig::load(path)?;
        self.node.replace_services(&config);
        self.node.cluster.set_peers(&config);
        Ok(())
    }

    /// Returns once the agents have left or `drain_timeout_s` has passed, and the begun messages are complete.
    async fn drain(&self) {
        let timeout_s = self.config.drain_timeout_s;
        info!(timeout_s, "gateway draining");
        self.is_draining.store(true, Relaxed);
        self.endpoint.start_draining();
        self.node.connections.close();
        let timeout = Duration::from_secs(timeout_s.into());
        // An idle drain ends before the next sample, and the saved view would lack the latest vehicles.
        self.node.fleet.sample(&self.endpoint.link_stats());
        let start = tokio::time::Instant::now();
        let (mut deadline, messages) = (start + timeout, &self.node.services.begun_messages);
        // This starts their timeouts.
        messages.count_progressing();
        self.node.flows.close();
        let flow_timeout = timeout.saturating_sub(STOPPING_DURATION);
        let wait_for_flows = async {
            let _ = tokio::time::timeout(timeout / 4, self.node.flows.wait()).await;
            self.node.message_cutoff.cancel();
            self.node.flows.wait().await;
        };
        let _ = tokio::time::timeout(flow_timeout, wait_for_flows).await;
        if let count @ 1.. = messages.count_progressing() {
            self.node.message_cutoff.cancel();
            info!(
                count,
                "waiting for the messages that services have begun to get"
            );
            extend_stop_timeout(deadline.max(start + MAX_STOP_DURATION));
            messages
                .wait_for_completion(start + MAX_STOP_DURATION)
                .await;
            deadline = deadline.max(tokio::time::Instant::now() + STOPPING_DURATION);
        }
        self.node.is_stopping.send_replace(true);
        let _ = tokio::time::timeout_at(deadline, self.node.connections.wait()).await;
    }
}

impl StatusSource for Gateway {
    fn list_events(&self, vehicle: Option<String>) -> BoxFuture<'_, Result<EventList>> {
        let nodes = self.node.cluster.list_nodes(self.listen);
        Box::pin(async move {
            self.node
                .fleet
                .list_events(vehicle.as_deref(), &nodes)
                .await
        })
    }

    fn get_status(&self) -> Status {
        let nodes = self.node.cluster.list_nodes(self.listen);
        Status::Gateway(GatewayStatus {
            node_id: self.config.node_id,
            site: self.config.site.as_ref().map(ToString::to_string),
            listen: self.listen,
            metrics_listen: self.config.metrics_listen,
            draining: self.is_draining.load(Relaxed),
            vehicles: self.node.fleet.list_vehicles(&nodes),
            uploads: self.node.uploads.get_status(&nodes),
            nodes,
            time_ms: fleet::read_system_time_ms(),
            stall_count: self.node.fleet.get_stall_count(),
            event_store_error: self.node.fleet.events.history.get_store_error(),
            services: self.node.get_service_status(),
            connectors: self.node.connector_services.get_connector_status(),
            realtime: self.endpoint.realtime_status().into(),
            credentials: CredentialStatus {
                certificate_server: self.node.certificates.get_status(),
                ..self.endpoint.credential_status().into()
            },
            transport: self.endpoint.stats().into(),
        })
    }
}

impl ControlHandler for Gateway {
    async fn forget_vehicle(&self, vehicle: &str) -> Result<()> {
        let nodes = self.node.cluster.list_nodes(self.listen);
        self.node.fleet.forget_vehicle(vehicle, &nodes).await
    }

    async fn handle_upload(&self, _: Manifest, _: UnixStream) -> Result<()> {
        bail!("uploads go through an agent, and this process is a gateway")
    }
}
