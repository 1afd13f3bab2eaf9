//! Names the changes that a reload does not apply.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::Result;
use toml::{Table, Value};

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

    /// Returns the changed keys that it has logged.
    pub fn warn_about_changes(&self) -> Result<Vec<String>> {
        let keys = self.list_changes("", &self.initial, &read_toml(&self.path)?);
        if !keys.is_empty() {
            tracing::warn!(keys = ?BTreeSet::from_iter(&keys), "changed keys take effect only at a restart");
        }
        Ok(keys)
    }

    /// Names the keys inside a table only if some of them are reloaded, such as `tunnel.rules`.
    fn list_changes(&self, prefix: &str, initial: &Table, current: &Table) -> Vec<String> {
        let mut changes = Vec::new();
        for key in BTreeSet::from_iter(initial.keys().chain(current.keys())) {
            let (name, inner_prefix) = (format!("{prefix}{key}"), format!("{prefix}{key}."));
            let is_split = (self.reloaded_keys.iter()).any(|each| each.starts_with(&inner_prefix));
            match (initial.get(key), current.get(key)) {
                (old, new) if old == new || self.reloaded_keys.contains(&name.as_str()) => {}
                (Some(Value::Table(old)), Some(Value::Table(new))) if is_split => {
                    changes.extend(self.list_changes(&inner_prefix, old, new));
                }
                _ => changes.push(name),
            }
        }
        changes
    }
}
