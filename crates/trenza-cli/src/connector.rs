//! `trenza connector`: holds a service's connections on its host, so that they outlive any gateway.

mod authorization;
mod connection;
mod node_id;
mod plain_receiver;
mod tunnel;

use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Result, bail};
use tokio::net::UnixStream;
use tokio_util::task::TaskTracker;
use tracing::info;
use trenza::resumable::{Acceptor, AcceptorConfig};
use trenza::{Endpoint, EndpointError, ServerConfig};
use trenza_forward::service::{Services, Vehicle};
use trenza_linux::boot_id::read_boot_id;
use trenza_proto::tls::{PeerRoles, PeerVerifier};
use trenza_wire::connector::{CLOSE_CODE_STOPPING, adapt_transport};
use trenza_wire::protocol::InstanceId;
use trenza_wire::status::{ConnectorStatus, Status};
use trenza_wire::upload::Manifest;

use self::authorization::Authorizer;
use self::node_id::derive_node_id;
use self::tunnel::Tunnel;
use crate::check::monitor_credentials;
use crate::config::{Config, ConnectorConfig, FixedKeys, Role};
use crate::control::{ControlHandler, ControlListener, StatusSource};
use crate::daemon::{DaemonArguments, Signals, build_transport_config, notify_readiness};
use crate::status::http;

/// What all connections of a connector share.
struct ConnectorContext {
    instance: InstanceId,
    services: Arc<Services>,
    tunnel: Option<Arc<Tunnel>>,
    acceptor: Acceptor,
    authorizer: Arc<Authorizer>,
    /// Holds a token for each gateway that watches the announcements.
    gateways: TaskTracker,
}

struct Connector {
    listen: SocketAddr,
    metrics_listen: Option<SocketAddr>,
    endpoint: Endpoint,
    context: Arc<ConnectorContext>,
}

/// Runs the connector until SIGTERM or SIGINT.
pub async fn run(arguments: &DaemonArguments) -> Result<()> {
    let path = &arguments.file.config;
    let mut config = ConnectorConfig::load(path)?;
    let fixed_keys = FixedKeys::read(path, &["services"])?;
    arguments.prepare_process()?;
    let mut signals = Signals::register()?;
    let control = ControlListener::bind(&config.state_directory)?;
    let http_listener = http::bind_listener(&mut config.metrics_listen)?;
    let files = config.tls.to_credential_files();
    let verifier = PeerVerifier::new(&files.load_with_state(&config.state_directory)?);
    let mut acceptor_config = AcceptorConfig::default();
    acceptor_config.max_streams = Vehicle::MAX_RESUMABLE_STREAM_COUNT;
    let server_config = build_server_config(&config, arguments.key_log)?;
    let context = Arc::new(ConnectorContext {
        instance: InstanceId(rand::random()),
        services: Services::new(&config.state_directory, config.listen.port()),
        tunnel: (config.tunnel.as_ref())
            .map(|tunnel| Tunnel::start(tunnel, server_config.worker_count, path))
            .transpose()?,
        acceptor: Acceptor::new(acceptor_config),
        authorizer: Authorizer::new(verifier.map_err(EndpointError::Credentials)?),
        gateways: TaskTracker::new(),
    });
    context.services.replace(config.list_services());
    let handler_shared = Arc::clone(&context);
    let endpoint = Endpoint::server_with_handler(server_config, move |connection| {
        connection::serve(Arc::clone(&handler_shared), connection)
    })?;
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
        listen: endpoint.local_address().unwrap_or(config.listen),
        metrics_listen: config.metrics_listen,
        endpoint: endpoint.clone(),
        context: Arc::clone(&context),
    });
    info!(listen = %connector.listen, "connector started");
    http::spawn_server(http_listener, connector.clone());
    tokio::spawn(control.serve(connector));
    notify_readiness();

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
    tokio::select! {
        () = signals.wait_for_termination(reload) => {}
        // The handler takes every connection, so this returns only if a worker has failed.
        _ = endpoint.accept() => bail!("a worker thread has stopped"),
    }
    info!("connector stopping");
    endpoint
        .shutdown(CLOSE_CODE_STOPPING, "the connector is stopping")
        .await;
    Ok(())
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
            listen: self.listen,
            metrics_listen: self.metrics_listen,
            gateway_count: self.context.gateways.len(),
            vehicle_count: self.context.authorizer.count_vehicles(),
            services: self.context.services.get_status(),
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
