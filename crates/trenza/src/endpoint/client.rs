//! Starting a client.

use std::sync::Arc;
use std::time::Instant;

use rustls::pki_types::ServerName;
use tokio::sync::watch;
use tokio::task::JoinSet;
use trenza_proto::{self as proto, InterfaceConfig};

use super::{Endpoint, Role, Shared};
use crate::credentials::{Guard, TlsSettings};
use crate::network::{Monitor, follow_host_name, parse_gateway};
use crate::secret::load_secret;
use crate::worker::{Driver, Worker, create_inbox};
use crate::{ClientConfig, Credentials, EndpointError, LinkSource, PeerIdentity};

const MAX_LINK_COUNT: usize = 16;

impl Endpoint {
    /// Starts a client on the current tokio runtime. A current-thread runtime is the fastest.
    ///
    /// A link that is down, or a host name that does not resolve, is no error: both are retried.
    ///
    /// # Panics
    /// Outside a runtime with I/O and time enabled.
    pub fn client(config: ClientConfig) -> Result<Self, EndpointError> {
        let server_name = check_config(&config)?;
        let credentials = config.credentials.load()?;
        let order = order_gateways(&config, &credentials);
        let literals = order
            .iter()
            .map(|&index| parse_gateway(&config.gateways[index]));
        let addresses = literals
            .map(|address| address.map(Vec::from_iter))
            .collect::<Result<Vec<_>, _>>()?;
        let settings = TlsSettings {
            server_name: Some(server_name.clone()),
            ticket_secret: None,
            roles: config.roles,
            key_log: config.key_log,
        };
        let interfaces = config.links.iter().map(|link| InterfaceConfig {
            backup: link.backup,
            classes: link.classes,
        });
        let mut proto_config = proto::ClientConfig::new(
            settings.build_client(&credentials)?,
            server_name,
            addresses.clone(),
            interfaces.collect(),
            load_secret(config.state_directory.as_deref())?,
        );
        proto_config.transport = Arc::new(config.transport);
        proto_config.connect_timeout = config.connect_timeout;
        let endpoint = proto::Endpoint::new_client(proto_config, rand::random());
        let worker = Worker::new(endpoint, Instant::now(), order.clone());
        let workers = vec![worker.clone()];
        let guard = Guard::new(settings, config.credentials, credentials, &workers)?;

        let (inbox, commands) = create_inbox();
        let driver = Driver::new(worker.clone(), config.links.len(), commands);
        let gateways = Arc::new(watch::Sender::new(addresses.clone()));
        let monitor = Monitor::new(config.links, gateways.clone(), inbox).map_err(|error| {
            EndpointError::System {
                component: "the interface monitor",
                error,
            }
        })?;
        let role = Role::Client {
            statuses: monitor.statuses.subscribe(),
        };

        // Dropping the set ends its tasks.
        let mut tasks = JoinSet::new();
        tasks.spawn(monitor.run());
        tasks.spawn(guard.clone().run());
        for rank in (0..order.len()).filter(|&rank| addresses[rank].is_empty()) {
            let name = config.gateways[order[rank]].clone();
            tasks.spawn(follow_host_name(
                name,
                rank,
                worker.clone(),
                gateways.clone(),
            ));
        }
        let (running_sender, running) = watch::channel(());
        tokio::spawn(async move {
            driver.run().await;
            drop((tasks, running_sender));
        });
        Ok(Self(Arc::new(Shared {
            workers,
            guard,
            running,
            role,
        })))
    }
}

fn check_config(config: &ClientConfig) -> Result<ServerName<'static>, EndpointError> {
    let fail = |message: String| Err(EndpointError::Config(message));
    if config.gateways.is_empty() {
        return fail("gateways is empty".to_owned());
    }
    if !(1..=MAX_LINK_COUNT).contains(&config.links.len()) {
        return fail(format!(
            "links has {} entries; expected 1 to {MAX_LINK_COUNT}",
            config.links.len()
        ));
    }
    for link in &config.links {
        if let LinkSource::Interface(name) = &link.source
            && !(1..libc::IFNAMSIZ).contains(&name.len())
        {
            return fail(format!(
                "link {:?}: interface name {name:?} must have 1 to 15 bytes",
                link.name
            ));
        }
    }
    let name = &config.server_name;
    name.clone().try_into().or_else(|_| {
        fail(format!(
            "server_name {name:?} is not a DNS name or an IP address"
        ))
    })
}

/// The indexes of the gateways, best first.
fn order_gateways(config: &ClientConfig, credentials: &Credentials) -> Vec<usize> {
    if config.rank_gateways {
        proto::rank_gateways(
            PeerIdentity::new(credentials.certificates.clone()).name(),
            &config.gateways,
        )
    } else {
        (0..config.gateways.len()).collect()
    }
}
