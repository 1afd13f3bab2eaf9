//! `trenza agent`: the vehicle's end of the tunnel.

mod dialer;
mod failover;
mod forward;
mod links;
mod listener;
mod overload;
mod rate;
mod reload;
mod report;
mod subscription;
mod tunnel;
mod upload;

use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{BoxFuture, join, join_all};
use tokio::net::UnixStream;
use tracing::info;
use trenza::{Class, ClientConfig, Endpoint};
use trenza_upload::Spool;
use trenza_wire::protocol::AGENT_STOP_REASON;
use trenza_wire::status::{
    AgentStatus, ConnectedGateway, CredentialStatus, EventList, ForwardStatus, ReloadStatus,
    Status, TunnelStatus,
};
use trenza_wire::upload::Manifest;

use self::dialer::{Dialer, Dialers};
use self::forward::Forward;
use self::links::{Links, build_transport_links};
use self::reload::{ForwardSet, RELOADED_KEYS};
use self::report::Reporter;
use self::tunnel::Tunnel;
use self::upload::UploadRelay;
use crate::certificates::Renewer;
use crate::check::monitor_credentials;
use crate::config::{AgentConfig, ClassName, Config, FixedKeys, Role};
use crate::control::{ControlHandler, ControlListener, StatusSource};
use crate::daemon::{DaemonArguments, Signals, build_transport_config, notify_readiness};
use crate::routing::{StartFailure, start_agent_host};
use crate::status::http;

/// How long a stopping agent waits for its resets and last report to be confirmed: three satellite round trips.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Agent {
    /// What is in effect, which a reload replaces.
    config: Mutex<Arc<AgentConfig>>,
    pub endpoint: Endpoint,
    links: Arc<Links>,
    dialers: Arc<Dialers>,
    forwards: Mutex<ForwardSet>,
    pub tunnel: Option<Tunnel>,
    tunnel_failure: Option<StartFailure>,
    uploads: Arc<UploadRelay>,
    spool: Option<Spool>,
    reporter: Reporter,
    renewer: Arc<Renewer>,
    reload_status: Mutex<ReloadStatus>,
}

/// Runs the agent until SIGTERM or SIGINT.
pub async fn run(arguments: &DaemonArguments) -> Result<()> {
    let config = AgentConfig::load(&arguments.file.config)?;
    let fixed_keys = FixedKeys::read(&arguments.file.config, RELOADED_KEYS)?;
    arguments.prepare_process()?;
    // The allocator's huge pages save CPU time on a gateway, but only cost an agent memory.
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        info!(%error, "prctl(PR_SET_THP_DISABLE) failed");
    }
    let mut signals = Signals::register()?;
    let agent = Agent::start(config, |client| client.key_log = arguments.key_log)?;
    let endpoint = &agent.endpoint;
    agent.wait_for_spool().await;
    info!("agent started");
    notify_readiness();

    let reload = {
        let agent = Arc::clone(&agent);
        move || agent.reload(&fixed_keys)
    };
    signals.wait_for_termination(reload).await;
    info!("agent stopping");
    let forwards = agent.list_forwards();
    tokio::select! {
        _ = join_all(forwards.iter().map(|forward| forward.drain())) => {}
        () = signals.wait_for_termination(|| Ok(())) => {}
    }
    let stop_forwards = join_all(forwards.iter().map(|forward| forward.stop()));
    let stop_forwards = join(
        stop_forwards,
        join_all(agent.tunnel.iter().map(Tunnel::stop)),
    );
    let _ = tokio::time::timeout(STOP_TIMEOUT, join(stop_forwards, agent.send_last_report())).await;
    endpoint.shutdown(0, AGENT_STOP_REASON).await;
    agent.links.save_usage().await;
    Ok(())
}

impl Agent {
    /// Starts the agent's tasks on the current runtime. It changes nothing that belongs to the whole
    /// process, so that a load generator can run many agents.
    pub fn start(
        mut config: AgentConfig,
        configure_client: impl FnOnce(&mut ClientConfig),
    ) -> Result<Arc<Self>> {
        let control = ControlListener::bind(&config.state_directory)?;
        let http_listener = http::bind_listener(&mut config.metrics_listen)?;
        let mut client_config = build_client_config(&config)?;
        configure_client(&mut client_config);
        // The endpoint's first packets and lookups must find the rules that keep them out of the tunnel.
        let (device, tunnel_failure) = StartFailure::catch(
            config.tunnel.as_ref().map(|tunnel| &tunnel.interface),
            !config.forwards.is_empty() || config.spool_directory.is_some(),
            (config.tunnel.as_ref()).map(|tunnel| start_agent_host(&config, tunnel)),
        )?;
        let transport_links = client_config.links.clone();
        let endpoint = Endpoint::client(client_config)?;
        monitor_credentials(
            &endpoint,
            &config.tls,
            &config.state_directory,
            Role::Vehicle,
        );
        let links = Links::spawn(&config, transport_links, &endpoint)?;
        let dialers = Dialers::new(&endpoint, &config);
        let tunnel = (config.tunnel.as_ref().zip(device))
            .map(|(tunnel, device)| {
                Tunnel::spawn(&config, tunnel, device, (&endpoint, &links), &dialers)
            })
            .transpose()?;
        let carries_bulk = config.carries_class(ClassName::Bulk);
        let uploads = Arc::new(UploadRelay::new(
            carries_bulk.then(|| dialers.create("uploads", Class::Bulk, None)),
        ));
        let spool = (config.spool_directory.as_deref())
            .map(|directory| {
                Spool::spawn(
                    config.build_spool_options(directory),
                    uploads.create_local_relay(),
                )
            })
            .transpose()?;

        let agent = Arc::new(Agent {
            renewer: Renewer::spawn(&endpoint, &config),
            reporter: Reporter::open(&config, &endpoint),
            config: Mutex::new(Arc::new(config)),
            dialers,
            endpoint,
            links,
            forwards: Mutex::default(),
            reload_status: Mutex::default(),
            tunnel,
            tunnel_failure,
            uploads,
            spool,
        });
        agent.replace_forwards(&agent.get_config().forwards)?;
        agent.spawn_reporter();
        http::spawn_server(http_listener, agent.clone());
        let handler = agent.clone();
        tokio::spawn(async move {
            handler.wait_for_spool().await;
            control.serve(handler).await
        });
        Ok(agent)
    }

    /// Delays the signs of readiness, after which producers start. The forwards already run.
    async fn wait_for_spool(&self) {
        if let Some(spool) = &self.spool {
            spool.wait_for_start().await;
        }
    }

    fn get_tunnel_status(&self) -> Option<TunnelStatus> {
        (self.tunnel.as_ref().map(Tunnel::get_status))
            .or_else(|| self.tunnel_failure.as_ref().map(StartFailure::describe))
    }

    fn get_config(&self) -> Arc<AgentConfig> {
        Arc::clone(&self.config.lock().unwrap())
    }

    /// The configured forwards in their order, and then those that only keep earlier connections.
    fn list_forwards(&self) -> Vec<Arc<Forward>> {
        let set = self.forwards.lock().unwrap();
        let listening = set.listening.iter().map(|entry| &entry.forward);
        listening.chain(&set.retired).cloned().collect()
    }

    fn list_forward_statuses(&self) -> Vec<ForwardStatus> {
        let set = self.forwards.lock().unwrap();
        Vec::from_iter(set.listening.iter().map(|entry| entry.forward.get_status()))
    }

    /// What the fleet view should show about the configuration's effects.
    fn list_config_warnings(&self) -> Vec<String> {
        let links = self.links.list_limited_links().into_iter();
        let limits =
            links.map(|name| format!("{name}: monthly_limit reached; it carries only realtime"));
        limits
            .chain(self.reload_status.lock().unwrap().list_problems())
            .collect()
    }
}

fn build_client_config(config: &AgentConfig) -> Result<ClientConfig> {
    let credentials = config.tls.to_credential_files();
    let mut transport = build_transport_config(config.qlog_directory.as_deref())?;
    if config.compete_with_tcp {
        transport.congestion = trenza::CongestionAlgorithm::Competitive;
    }
    Ok(ClientConfig {
        links: build_transport_links(&config.links),
        state_directory: Some(config.state_directory.clone()),
        transport,
        ..ClientConfig::new(&config.gateways, &config.server_name, credentials)
    })
}

impl StatusSource for Agent {
    fn list_events(&self, vehicle: Option<String>) -> BoxFuture<'_, Result<EventList>> {
        Box::pin(self.reporter.recorder.list_requested_events(vehicle))
    }

    fn get_status(&self) -> Status {
        let link_stats = self.links.list_stats();
        let removed_forwards = self.forwards.lock().unwrap().list_removed_forwards();
        Status::Agent(AgentStatus {
            metrics_listen: self.get_config().metrics_listen,
            links: self.links.describe(&link_stats),
            gateways: ConnectedGateway::list_from_links(&link_stats),
            usage: self.links.get_usage(),
            limited_classes: self.links.list_limited_classes(),
            forwards: self.list_forward_statuses(),
            removed_forwards,
            tunnel: self.get_tunnel_status(),
            upload_connection: self.uploads.get_dialer().map(Dialer::get_status),
            uploads: self.uploads.get_status(),
            spool: self.spool.as_ref().map(Spool::get_status),
            event_store_error: self.reporter.recorder.get_store_error(),
            realtime: self.get_realtime_status(),
            reload: self.reload_status.lock().unwrap().clone(),
            credentials: CredentialStatus {
                renewal: Some(self.renewer.get_status()),
                ..self.endpoint.credential_status().into()
            },
            transport: self.endpoint.stats().into(),
        })
    }

    fn create_role_router(&self) -> axum::Router {
        rate::create_router(&self.endpoint)
    }
}

impl ControlHandler for Agent {
    async fn handle_upload(&self, manifest: Manifest, client: UnixStream) -> Result<()> {
        self.uploads.relay(manifest, client).await
    }
}
