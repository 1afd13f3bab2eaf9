//! The routes and links of `trenza emulate`.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Deserialize;
use toml::{Table, Value, toml};
use trenza_emulator::{LinkConfig, LinkProfile, RelayRoute, Trace};

use crate::config::{Config, Name, ensure_unique};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmulatorConfig {
    pub routes: Vec<RelayRoute>,
    pub links: Vec<LinkTable>,
}

impl EmulatorConfig {
    /// One link for every client of `route`.
    pub fn from_route(route: RelayRoute, parameters: &[Parameter]) -> Self {
        let defaults = toml! {
            name = "default"
            uplink_kbit_s = 20_000
            downlink_kbit_s = 20_000
            rtt_ms = 40
        };
        let link: LinkTable = defaults.try_into().expect("the defaults are valid");
        Self {
            routes: vec![route],
            links: vec![link.with_parameters(parameters)],
        }
    }
}

impl Config for EmulatorConfig {
    fn resolve(&mut self, directory: &Path) -> Result<()> {
        ensure!(
            !self.routes.is_empty(),
            "key routes: [] must have at least one route"
        );
        ensure!(
            !self.links.is_empty(),
            "key links: [] must have at least one link"
        );
        ensure_unique("links.name", self.links.iter().map(|link| &link.name))?;
        for link in &mut self.links {
            link.directory = directory.to_owned();
            link.build_config()?;
        }
        Ok(())
    }
}

/// A `[[links]]` table.
#[derive(Clone, Deserialize)]
pub struct LinkTable {
    pub name: Name,
    #[serde(default)]
    pub sources: Vec<IpAddr>,
    /// The keys of a [`LinkProfile`], kept as a table so that a script can replace some.
    #[serde(flatten)]
    parameters: Table,
    /// The base of a relative `uplink_trace`.
    #[serde(skip)]
    directory: PathBuf,
}

impl LinkTable {
    pub fn with_parameters(&self, parameters: &[Parameter]) -> Self {
        let mut link = self.clone();
        for Parameter { key, value } in parameters.iter().cloned() {
            if key == "uplink_kbit_s" {
                link.parameters.remove("uplink_trace");
            }
            link.parameters.insert(key, value);
        }
        link
    }

    pub fn build_config(&self) -> Result<LinkConfig> {
        let build = || {
            let profile: LinkProfile = self.parameters.clone().try_into()?;
            let path = profile
                .uplink_trace
                .as_ref()
                .map(|path| self.directory.join(path));
            let trace = path.map(|path| read_trace(&path)).transpose()?;
            anyhow::Ok(profile.build_config(trace.map(|trace| (trace, Duration::ZERO)), 1.0)?)
        };
        build().with_context(|| format!("link \"{}\"", self.name))
    }
}

fn read_trace(path: &Path) -> Result<Arc<Trace>> {
    let trace = fs_err::read_to_string(path)?.parse();
    trace
        .map(Arc::new)
        .with_context(|| path.display().to_string())
}

/// `KEY=VALUE`, where the value is a number or else a string.
#[derive(Clone)]
pub struct Parameter {
    key: String,
    value: Value,
}

impl FromStr for Parameter {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (key, value) = text
            .split_once('=')
            .ok_or_else(|| anyhow!("expected KEY=VALUE, found {text:?}"))?;
        Ok(Self {
            key: key.to_owned(),
            value: value.parse().unwrap_or_else(|_| value.into()),
        })
    }
}
