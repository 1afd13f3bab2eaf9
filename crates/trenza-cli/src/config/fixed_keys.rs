//! Names the changes that a reload does not apply.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Result;
use toml::Table;

use super::read_toml;

/// The values with which a process started, of the keys that need a restart.
#[derive(Clone)]
pub struct FixedKeys {
    path: PathBuf,
    initial: Table,
    reloaded_keys: &'static [&'static str],
}

impl FixedKeys {
    pub fn read(path: &Path, reloaded_keys: &'static [&'static str]) -> Result<Self> {
        Ok(Self {
            path: path.to_owned(),
            initial: read_toml(path)?,
            reloaded_keys,
        })
    }

    pub fn warn_about_changes(&self) -> Result<()> {
        let current: Table = read_toml(&self.path)?;
        let keys = self.initial.keys().chain(current.keys()).filter(|key| {
            !self.reloaded_keys.contains(&key.as_str())
                && self.initial.get(*key) != current.get(*key)
        });
        let keys = BTreeSet::from_iter(keys);
        if !keys.is_empty() {
            tracing::warn!(?keys, "changed keys take effect only at a restart");
        }
        Ok(())
    }
}
