//! `connector.toml`.

use std::net::SocketAddr;
use std::num::{NonZeroU8, NonZeroU16};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::Deserialize;
use trenza::Site;

use super::gateway::deserialize_site;
use super::{Config, DirectServiceConfig, ServiceConfig, TlsFiles, ensure_unique, resolve_paths};

/// The names of all services must fit in one message to a gateway.
const MAX_SERVICE_COUNT: usize = 1024;

/// A connector's configuration.
#[derive(Debug, Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
pub struct ConnectorConfig {
    pub listen: SocketAddr,
    #[serde(default, deserialize_with = "deserialize_site")]
    pub site: Option<Site>,
    /// The TCP port whose connections close with the process. By default, the kernel chooses it.
    pub liveness_port: Option<NonZeroU16>,
    pub state_directory: PathBuf,
    pub workers: Option<NonZeroU8>,
    pub metrics_listen: Option<SocketAddr>,
    pub qlog_directory: Option<PathBuf>,
    pub tls: TlsFiles,
    #[serde(default)]
    pub services: Vec<DirectServiceConfig>,
    pub tunnel: Option<super::ConnectorTunnel>,
}

impl Config for ConnectorConfig {
    fn resolve(&mut self, directory: &Path) -> Result<()> {
        let min_count = usize::from(self.tunnel.is_none());
        ensure!(
            (min_count..=MAX_SERVICE_COUNT).contains(&self.services.len()),
            "key services: there are {} services, expected {min_count} to {MAX_SERVICE_COUNT}",
            self.services.len()
        );
        ensure_unique(
            "services.name",
            self.services.iter().map(|service| &service.0.name),
        )?;
        super::ensure_unreserved("services.name", self.list_services().map(|each| &each.name))?;
        resolve_paths(
            directory,
            [
                ("state_directory", Some(&mut self.state_directory)),
                ("qlog_directory", self.qlog_directory.as_mut()),
            ],
        )?;
        super::service::resolve_socket_paths(
            directory,
            self.services.iter_mut().map(|each| &mut each.0),
        )?;
        self.tls.resolve(directory)
    }
}

impl ConnectorConfig {
    pub fn list_services(&self) -> impl Iterator<Item = &ServiceConfig> {
        self.services.iter().map(|service| &service.0)
    }
}
