//! The configuration files of the agent, the gateway and the connector.

mod agent;
mod connector;
mod fixed_keys;
mod gateway;
mod service;
#[cfg(test)]
mod tests;
mod tunnel;

use std::collections::HashSet;
use std::fmt::Display;
use std::hash::Hash;
use std::path::{Path, PathBuf};

pub use agent::*;
use anyhow::{Context, Result, anyhow, ensure};
pub use connector::*;
pub use gateway::*;
use serde::Deserialize;
use serde::de::DeserializeOwned;
pub use service::*;
use trenza::CredentialFiles;
pub use trenza_forward::service::ServiceConfig;
pub use trenza_upload::StoreLocation;
pub use trenza_wire::values::{ClassName, HostPort, Name, Protocol};
pub use tunnel::{AgentTunnel, ConnectorTunnel, GatewayTunnel, InterfaceName};

pub use self::fixed_keys::FixedKeys;

/// The option that names a configuration file.
#[derive(clap::Args)]
pub struct ConfigArgument {
    /// The configuration file.
    #[arg(long, short, value_name = "FILE")]
    pub config: PathBuf,
}

/// What a certificate is valid for.
#[derive(Clone, Copy, Debug, clap::ValueEnum, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Role {
    Gateway,
    Vehicle,
    Connector,
}

/// A configuration file's contents.
pub trait Config: DeserializeOwned {
    /// Checks the rules that involve several keys, and makes paths relative to `directory`.
    fn resolve(&mut self, directory: &Path) -> Result<()>;

    /// Reads and validates the file at `path`.
    fn load(path: &Path) -> Result<Self> {
        let directory = path.parent().unwrap_or(Path::new(""));
        let mut config: Self = read_toml(path)?;
        config
            .resolve(directory)
            .with_context(|| path.display().to_string())?;
        Ok(config)
    }
}

/// The configuration of any role, for commands that accept all.
#[derive(Debug)]
pub enum AnyConfig {
    Agent(AgentConfig),
    Gateway(GatewayConfig),
    Connector(ConnectorConfig),
}

impl AnyConfig {
    pub fn get_state_directory(&self) -> &Path {
        match self {
            Self::Agent(config) => &config.state_directory,
            Self::Gateway(config) => &config.state_directory,
            Self::Connector(config) => &config.state_directory,
        }
    }

    /// Reads the file at `path` as the role that its keys indicate.
    pub fn load(path: &Path) -> Result<Self> {
        let table: toml::Table = read_toml(path)?;
        if cfg!(feature = "vehicle-only") {
            AgentConfig::load(path).map(Self::Agent)
        } else if table.contains_key("node_id") {
            GatewayConfig::load(path).map(Self::Gateway)
        } else if table.contains_key("listen") {
            let config = ConnectorConfig::load(path).map(Self::Connector);
            config.context("a file with listen and without node_id is a connector's")
        } else if table.contains_key("gateways") || table.contains_key("server_name") {
            AgentConfig::load(path).map(Self::Agent)
        } else {
            let path = path.display();
            Err(anyhow!(
                "{path}: expected the key gateways of an agent, or listen of a gateway or connector"
            ))
        }
    }
}

fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T> {
    let text = fs_err::read_to_string(path)?;
    let document =
        toml::Deserializer::parse(&text).map_err(|error| anyhow!("{}: {error}", path.display()))?;
    // The TOML error quotes the line, and so the value; the key path covers multi-line values.
    serde_path_to_error::deserialize(document).map_err(|error| {
        let key = match error.path().iter().next() {
            Some(_) => format!("key {}: ", error.path()),
            None => String::new(),
        };
        anyhow!("{}: {key}{}", path.display(), error.inner())
    })
}

/// The `[tls]` table.
#[derive(Clone, Debug, Deserialize, PartialEq)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    pub ca: PathBuf,
    pub certificate: PathBuf,
    pub private_key: PathBuf,
    /// Defaults to the list that `trenza cert` keeps beside `ca`, if it is there.
    pub revocation_list: Option<PathBuf>,
}

impl TlsFiles {
    pub fn to_credential_files(&self) -> CredentialFiles {
        CredentialFiles {
            ca: self.ca.clone(),
            certificate: self.certificate.clone(),
            private_key: self.private_key.clone(),
            revocation_list: self.revocation_list.clone(),
        }
    }

    pub fn get_default_revocation_list(&self) -> PathBuf {
        self.ca.with_extension("crl")
    }

    fn resolve(&mut self, directory: &Path) -> Result<()> {
        resolve_paths(
            directory,
            [
                ("tls.ca", Some(&mut self.ca)),
                ("tls.certificate", Some(&mut self.certificate)),
                ("tls.private_key", Some(&mut self.private_key)),
                ("tls.revocation_list", self.revocation_list.as_mut()),
            ],
        )?;
        if self.revocation_list.is_none() {
            self.revocation_list =
                Some(self.get_default_revocation_list()).filter(|path| path.exists());
        }
        Ok(())
    }
}

/// Makes the path of each key that is set relative to `directory`.
fn resolve_paths<const N: usize>(
    directory: &Path,
    paths: [(&str, Option<&mut PathBuf>); N],
) -> Result<()> {
    for (key, path) in paths {
        let Some(path) = path else { continue };
        ensure!(
            !path.as_os_str().is_empty(),
            "key {key}: \"\" is not a path"
        );
        *path = directory.join(&path);
    }
    Ok(())
}

/// Returns whichever of a table's two alternative address keys is set.
fn select_protocol<T>(tcp: Option<T>, udp: Option<T>, keys: &str) -> Result<(Protocol, T)> {
    match (tcp, udp) {
        (Some(address), None) => Ok((Protocol::Tcp, address)),
        (None, Some(address)) => Ok((Protocol::Udp, address)),
        _ => Err(anyhow!("exactly one of {keys} must be set")),
    }
}

/// Fails if one of `names` is that of the service which carries the IP tunnel.
fn ensure_unreserved<'a>(key: &str, names: impl IntoIterator<Item = &'a Name>) -> Result<()> {
    let name = Name::tunnel();
    let is_used = names.into_iter().any(|other| *other == name);
    ensure!(
        !is_used,
        "key {key}: \"{name}\" is reserved for the IP tunnel"
    );
    Ok(())
}

pub fn ensure_unique<T>(key: &str, values: impl IntoIterator<Item = T>) -> Result<()>
where
    T: Display + Eq + Hash,
{
    let mut seen = HashSet::new();
    for value in values {
        ensure!(!seen.contains(&value), "key {key}: \"{value}\" is repeated");
        seen.insert(value);
    }
    Ok(())
}
