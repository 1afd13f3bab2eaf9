//! SIGHUP: applies `gateways`, `[[links]]`, `[[forwards]]` and the tunnel's lists to a running agent.
//!
//! Invariant: a file is applied whole or not at all, and only the traffic of a removed entry is reset.

mod forwards;

use std::sync::Arc;

use anyhow::{Context, Result};
use tokio::runtime::Handle;

pub use self::forwards::ForwardSet;
use super::Agent;
use crate::config::{AgentConfig, Config, FixedKeys};
use crate::routing::follow_agent_config;

/// The keys that need no restart.
pub const RELOADED_KEYS: &[&str] = &[
    "gateways",
    "links",
    "forwards",
    "tunnel.routes",
    "tunnel.rules",
    "tunnel.inbound",
];

impl Agent {
    /// Reads files, so it must run on a blocking thread of the agent's runtime.
    pub(super) fn reload(self: &Arc<Self>, fixed_keys: &FixedKeys) -> Result<()> {
        // A renewed certificate is needed even while the configuration is bad.
        let credentials_result = self.endpoint.reload_credentials();
        let result = AgentConfig::load(&self.get_config().path).and_then(|file| {
            let task = tokio::spawn(Arc::clone(self).apply_config(file));
            Handle::current().block_on(task)??;
            fixed_keys.warn_about_changes()
        });
        let mut status = self.reload_status.lock().unwrap();
        status.count += 1;
        let result = result.and_then(|restart_keys| {
            status.restart_keys = restart_keys;
            Ok(credentials_result?)
        });
        status.error = result.as_ref().err().map(|error| format!("{error:#}"));
        result
    }

    async fn apply_config(self: Arc<Self>, file: AgentConfig) -> Result<()> {
        let config = Arc::new(self.get_config().merge_reloaded_keys(file));
        // Of the values that a valid file can have, only a listener's address can be refused.
        let result = self.replace_forwards(&config.forwards);
        result.with_context(|| config.path.display().to_string())?;
        if let Some((tunnel, table)) = self.tunnel.as_ref().zip(config.tunnel.as_ref()) {
            // The routing rules come first, so that no packet of a new link enters the tunnel.
            follow_agent_config(&tunnel.host, &config);
            tunnel.set_options(&config, table);
        }
        *self.config.lock().unwrap() = Arc::clone(&config);
        self.links.set_links(&config.links)?;
        self.dialers.set_links(&config);
        self.renewer.set_links(&config);
        Ok(self.endpoint.set_gateways(&config.gateways)?)
    }
}
