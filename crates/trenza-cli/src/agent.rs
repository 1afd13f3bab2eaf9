//! `trenza agent`: the vehicle's end of the tunnel.

mod dialer;
mod failover;
mod forward;
mod report;
mod subscription;
mod tunnel;
mod upload;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{BoxFuture, join, join_all};
use tokio::net::UnixStream;
use tracing::info;
use trenza::{Class, ClientConfig, Endpoint, InterfaceStatus, LinkSource, LinkStats};
use trenza_upload::Spool;
use trenza_wire::protocol::AGENT_STOP_REASON;
use trenza_wire::status::{
    AgentLinkStatus, AgentStatus, ConnectedGateway, CredentialStatus, EventList, LinkState,
    LinkStatus, Status, TunnelStatus,
};
use trenza_wire::upload::Manifest;

use self::dialer::{Dialer, Dialers};
use self::forward::Forward;
use self::report::Reporter;
use self::tunnel::Tunnel;
use self::upload::UploadRelay;
use crate::certificates::Renewer;
use crate::check::monitor_credentials;
use crate::config::{AgentConfig, ClassName, Config, FixedKeys, LinkConfig, Role};
use crate::control::{ControlHandler, ControlListener, StatusSource};
use crate::daemon::{DaemonArguments, Signals, build_transport_config, notify_readiness};
use crate::routing::{StartFailure, set_gateways, start_agent_host};
use crate::status::http;

/// How long a stopping agent waits for its resets and last report to be confirmed: three satellite round trips.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

pub struct Agent {
    config: AgentConfig,
    pub endpoint: Endpoint,
    forwards: Vec<Arc<Forward>>,
    pub tunnel: Option<Tunnel>,
    tunnel_failure: Option<StartFailure>,
    uploads: Arc<UploadRelay>,
    spool: Option<Spool>,
    reporter: Reporter,
    renewer: Arc<Renewer>,
    /// For each link, whether it has failed and not answered since.
    link_failure_flags: Vec<AtomicBool>,
}

/// Runs the agent until SIGTERM or SIGINT.
pub async fn run(arguments: &DaemonArguments) -> Result<()> {
    let config = AgentConfig::load(&arguments.file.config)?;
    let fixed_keys = FixedKeys::read(&arguments.file.config, &["gateways"])?;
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
        let (endpoint, path) = (endpoint.clone(), arguments.file.config.clone());
        let host = agent.tunnel.as_ref().map(|tunnel| Arc::clone(&tunnel.host));
        move || {
            let credentials_result = endpoint.reload_credentials();
            let gateways = AgentConfig::load(&path)?.gateways;
            host.iter().for_each(|host| set_gateways(host, &gateways));
            endpoint.set_gateways(&gateways)?;
            fixed_keys.warn_about_changes()?;
            Ok(credentials_result?)
        }
    };
    signals.wait_for_termination(reload).await;
    info!("agent stopping");
    tokio::select! {
        _ = join_all(agent.forwards.iter().map(|forward| forward.drain())) => {}
        () = signals.wait_for_termination(|| Ok(())) => {}
    }
    let stop_forwards = join_all(agent.forwards.iter().map(|forward| forward.stop()));
    let stop_forwards = join(
        stop_forwards,
        join_all(agent.tunnel.iter().map(Tunnel::stop)),
    );
    let _ = tokio::time::timeout(STOP_TIMEOUT, join(stop_forwards, agent.send_last_report())).await;
    endpoint.shutdown(0, AGENT_STOP_REASON).await;
    agent.save_usage().await;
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
        let endpoint = Endpoint::client(client_config)?;
        monitor_credentials(
            &endpoint,
            &config.tls,
            &config.state_directory,
            Role::Vehicle,
        );
        let dialers = Dialers::new(&endpoint, &config);
        let mut forwards = Vec::new();
        for forward in &config.forwards {
            forwards.push(Forward::spawn(forward, &dialers, &config.state_directory)?);
        }
        let tunnel = (config.tunnel.as_ref().zip(device))
            .map(|(tunnel, device)| Tunnel::spawn(&config, tunnel, device, &endpoint, &dialers))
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
            reporter: Reporter::open(&config),
            link_failure_flags: Vec::from_iter(config.links.iter().map(|_| false.into())),
            config,
            endpoint,
            forwards,
            tunnel,
            tunnel_failure,
            uploads,
            spool,
        });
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

    fn describe_links(&self, link_stats: &[LinkStats]) -> Vec<AgentLinkStatus> {
        let interfaces = self.endpoint.interfaces().into_iter();
        let links = interfaces.zip(&self.config.links).enumerate();
        Vec::from_iter(links.map(|(index, (interface, config))| {
            let stats = link_stats.iter();
            let stats = stats.filter(|stats| usize::from(stats.route.interface.0) == index);
            describe_link(config, interface, stats, &self.link_failure_flags[index])
        }))
    }
}

fn build_client_config(config: &AgentConfig) -> Result<ClientConfig> {
    let credentials = config.tls.to_credential_files();
    let mut transport = build_transport_config(config.qlog_directory.as_deref())?;
    if config.compete_with_tcp {
        transport.congestion = trenza::CongestionAlgorithm::Competitive;
    }
    Ok(ClientConfig {
        links: config.links.iter().map(build_link_config).collect(),
        state_directory: Some(config.state_directory.clone()),
        transport,
        ..ClientConfig::new(&config.gateways, &config.server_name, credentials)
    })
}

fn build_link_config(link: &LinkConfig) -> trenza::LinkConfig {
    let source = (link.address.map(LinkSource::Address))
        .or(link.interface.clone().map(LinkSource::Interface))
        .unwrap_or(LinkSource::Any);
    trenza::LinkConfig {
        backup: link.backup,
        classes: link.classes.iter().copied().map(Class::from).collect(),
        ..trenza::LinkConfig::new(link.name.as_str(), source)
    }
}

impl StatusSource for Agent {
    fn list_events(&self, _: Option<String>) -> BoxFuture<'_, Result<EventList>> {
        Box::pin(async { Ok(self.reporter.recorder.list_events().await) })
    }

    fn get_status(&self) -> Status {
        let link_stats = self.endpoint.link_stats();
        Status::Agent(AgentStatus {
            metrics_listen: self.config.metrics_listen,
            links: self.describe_links(&link_stats),
            gateways: ConnectedGateway::list_from_links(&link_stats),
            usage: self.reporter.get_usage(),
            forwards: self.forwards.iter().map(|f| f.get_status()).collect(),
            tunnel: self.get_tunnel_status(),
            upload_connection: self.uploads.get_dialer().map(Dialer::get_status),
            uploads: self.uploads.get_status(),
            spool: self.spool.as_ref().map(Spool::get_status),
            event_store_error: self.reporter.recorder.get_store_error(),
            realtime: self.get_realtime_status(),
            credentials: CredentialStatus {
                renewal: Some(self.renewer.get_status()),
                ..self.endpoint.credential_status().into()
            },
            transport: self.endpoint.stats().into(),
        })
    }
}

/// An interface has `stats` for each gateway that it has reached; the best in use describes it.
fn describe_link<'a>(
    config: &LinkConfig,
    interface: InterfaceStatus,
    stats: impl Iterator<Item = &'a LinkStats> + Clone,
    failure_flag: &AtomicBool,
) -> AgentLinkStatus {
    let has_failed = failure_flag.load(Relaxed)
        || (stats.clone()).any(|stats| stats.health == trenza::LinkHealth::Failed);
    let mut link = stats
        .max_by_key(|stats| {
            (
                stats.path_count > 0,
                !stats.standby,
                LinkState::from(stats.health),
            )
        })
        .map_or_else(LinkStatus::default, LinkStatus::from);
    link.backup = config.backup;
    if interface.local_addresses.is_empty() {
        link.state = LinkState::Down;
    }
    // The transport's state starts anew for each gateway, but a move repairs no link.
    if link.state == LinkState::Unproven && has_failed {
        link.state = LinkState::Failed;
    }
    if link.state != LinkState::Idle {
        failure_flag.store(link.state == LinkState::Failed, Relaxed);
    }
    AgentLinkStatus {
        name: config.name.clone(),
        local_addresses: interface.local_addresses,
        error: interface.error,
        link,
    }
}

impl ControlHandler for Agent {
    async fn handle_upload(&self, manifest: Manifest, client: UnixStream) -> Result<()> {
        self.uploads.relay(manifest, client).await
    }
}
