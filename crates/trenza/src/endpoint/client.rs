//! Starting a client.

use std::sync::Arc;
use std::time::Instant;

use rustls::pki_types::ServerName;
use tokio::sync::watch;
use tokio::task::JoinSet;
use trenza_proto as proto;

use super::{Endpoint, EndpointState, Role};
use crate::config::check_transport;
use crate::credentials::{CredentialMonitor, CredentialReloader, TlsSettings};
use crate::gateway_records::load_gateway_records;
use crate::installation::register_process;
use crate::network::saved_addresses::load_saved_addresses;
use crate::network::{Monitor, Resolver, parse_gateways, replace_links};
use crate::secret::load_secret;
use crate::worker::{Driver, Worker, create_inbox};
use crate::{ClientConfig, EndpointError, LinkConfig, LinkSource, PeerIdentity};

const MAX_LINK_COUNT: usize = 16;

/// `ALTIFNAMSIZ` without the terminator.
const MAX_INTERFACE_NAME_LENGTH: usize = 127;

impl Endpoint {
    /// Starts a client on the current tokio runtime. A current-thread runtime is the fastest.
    ///
    /// A link that is down, or a host name that does not resolve, is no error: both are retried.
    ///
    /// # Panics
    /// Outside a runtime with I/O and time enabled.
    pub fn client(config: ClientConfig) -> Result<Self, EndpointError> {
        let server_name = check_config(&config)?;
        let credentials = config.credentials.load(config.state_directory.as_deref())?;
        let gateways = parse_gateways(&config.gateways)?;
        let identity = PeerIdentity::new(credentials.certificates.clone());
        let settings = TlsSettings {
            server_name: Some(server_name.clone()),
            ticket_secret: None.into(),
            roles: config.roles,
            alpn_protocol: config.alpn_protocol,
            monitor: CredentialMonitor::new(&identity, config.state_directory.as_deref()),
            key_log: config.key_log,
        };
        let secret = load_secret(config.state_directory.as_deref())?;
        let mut proto_config = proto::ClientConfig::new(
            settings.build_client(&credentials)?,
            server_name,
            Vec::new(),
            Vec::new(),
            secret,
        );
        proto_config.transport = Arc::new(config.transport);
        proto_config.connect_timeout = config.connect_timeout;
        let mut endpoint = proto::Endpoint::new_client(proto_config, rand::random());
        endpoint.bind_stateless_resets(identity.name());
        if let Some(directory) = &config.state_directory {
            register_process(&mut endpoint, directory, &secret);
        }
        let worker = Worker::new(endpoint, Instant::now());
        let mut links = Vec::new();
        worker
            .update(|state, now| replace_links(&mut links, config.links, &mut state.endpoint, now));
        let workers = vec![worker.clone()];
        let reloader = CredentialReloader::new(
            settings,
            config.credentials,
            credentials,
            &workers,
            config.state_directory.as_deref(),
        )?;

        let (inbox, commands) = create_inbox();
        let driver = Driver::new(worker.clone(), links.len(), commands);
        let addresses = watch::Sender::default();
        let resolver = Resolver {
            worker: worker.clone(),
            ranking_key: config.rank_gateways.then(|| identity.name().to_owned()),
            addresses: addresses.clone(),
            list_changes: Arc::default(),
            links: watch::Sender::new(links),
        };
        resolver.set_list(gateways);
        let monitor =
            Monitor::new(resolver.links.subscribe(), addresses, inbox).map_err(|error| {
                EndpointError::System {
                    component: "the interface monitor",
                    error,
                }
            })?;
        let role = Role::Client {
            statuses: monitor.statuses.subscribe(),
            resolver: resolver.clone(),
            standby: Default::default(),
        };

        // Dropping the set ends its tasks.
        let mut tasks = JoinSet::new();
        if let Some(directory) = config.state_directory {
            tasks.spawn(load_saved_addresses(resolver.clone(), directory.clone()));
            tasks.spawn(load_gateway_records(worker.clone(), directory)?);
        }
        tasks.spawn(monitor.run(worker));
        tasks.spawn(reloader.clone().run());
        tasks.spawn(resolver.run());
        let (running_sender, running) = watch::channel(());
        tokio::spawn(async move {
            driver.run().await;
            drop((tasks, running_sender));
        });
        Ok(Self(Arc::new(EndpointState {
            workers,
            reloader,
            running,
            role,
        })))
    }
}

fn check_config(config: &ClientConfig) -> Result<ServerName<'static>, EndpointError> {
    check_transport(&config.transport)?;
    check_links(&config.links)?;
    let name = &config.server_name;
    name.clone().try_into().map_err(|_| {
        EndpointError::Config(format!(
            "server_name {name:?} is not a DNS name or an IP address"
        ))
    })
}

pub(super) fn check_links(links: &[LinkConfig]) -> Result<(), EndpointError> {
    let fail = |message: String| Err(EndpointError::Config(message));
    if !(1..=MAX_LINK_COUNT).contains(&links.len()) {
        return fail(format!(
            "links has {} entries; expected 1 to {MAX_LINK_COUNT}",
            links.len()
        ));
    }
    for link in links {
        if let LinkSource::Interface(name) = &link.source
            && !(1..=MAX_INTERFACE_NAME_LENGTH).contains(&name.len())
        {
            return fail(format!(
                "link {:?}: interface name {name:?} must have 1 to {MAX_INTERFACE_NAME_LENGTH} bytes",
                link.name
            ));
        }
    }
    Ok(())
}
