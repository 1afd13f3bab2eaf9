//! The outcome of an agent's latest SIGHUP.

use serde::{Deserialize, Serialize};

/// How the running configuration differs from its file.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct ReloadStatus {
    /// The reloads that have ended, with or without an error.
    pub count: u64,
    /// Why the latest one failed.
    pub error: Option<String>,
    /// The keys whose changes take effect only at a restart.
    pub restart_keys: Vec<String>,
}

impl ReloadStatus {
    /// One line for each.
    pub fn list_problems(&self) -> Vec<String> {
        let keys = (!self.restart_keys.is_empty())
            .then(|| format!("Restart needed for: {}", self.restart_keys.join(", ")));
        let error = (self.error.as_ref()).map(|error| format!("Reload failed: {error}"));
        error.into_iter().chain(keys).collect()
    }
}
