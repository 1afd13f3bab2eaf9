//! Replaces the forwards of a running agent.
//!
//! Invariant: a TCP connection lasts while a forward has its service and its address. If other keys of that
//! forward change, they apply to new connections, and its predecessor keeps the existing ones. An address
//! that stays keeps its socket.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{sleep, timeout};
use tracing::info;

use crate::agent::forward::Forward;
use crate::agent::listener::{Listener, WeakListener};
use crate::agent::{Agent, STOP_TIMEOUT};
use crate::config::{ForwardConfig, Protocol};

/// How often a predecessor is checked for connections.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct Entry {
    config: ForwardConfig,
    pub forward: Arc<Forward>,
    listener: WeakListener,
}

/// The forwards that carry traffic.
#[derive(Default)]
pub struct ForwardSet {
    /// In the configured order.
    pub listening: Vec<Entry>,
    /// Those without a listener, which have yet to be stopped.
    pub retired: Vec<Arc<Forward>>,
}

fn shares_port(first: &ForwardConfig, second: &ForwardConfig) -> bool {
    let port = first.listen.port();
    port != 0 && (first.protocol, port) == (second.protocol, second.listen.port())
}

fn is_successor(new: &ForwardConfig, old: &ForwardConfig) -> bool {
    let is_tcp = [new, old]
        .iter()
        .all(|config| config.protocol == Protocol::Tcp);
    is_tcp && (&new.service, new.listen) == (&old.service, old.listen)
}

/// Returns a listener for each of `configs`: that of an `obsolete` forward with its address, or a new
/// one. An error changes nothing.
fn acquire_listeners(
    configs: &[(usize, &ForwardConfig)],
    obsolete: &[Entry],
) -> Result<Vec<Listener>> {
    let mut unused = Vec::from_iter(
        (obsolete.iter()).filter_map(|old| Some((&old.config, old.listener.upgrade()?))),
    );
    let inherited = Vec::from_iter(configs.iter().map(|(_, config)| {
        let index = (unused.iter())
            .position(|(old, _)| shares_port(old, config) && old.listen == config.listen)?;
        Some(unused.remove(index).1)
    }));
    let listeners = configs.iter().zip(inherited);
    Result::from_iter(listeners.map(|((index, config), inherited)| {
        let replaced = unused.iter().filter(|(old, _)| shares_port(old, config));
        let replaced = Vec::from_iter(replaced.map(|(_, listener)| listener.clone()));
        (inherited.map_or_else(|| Listener::bind(config, &replaced), Ok))
            .with_context(|| format!("key forwards[{index}]"))
    }))
}

impl Agent {
    /// Every address is bound before any forward changes, so a refused one disturbs nothing.
    pub(in crate::agent) fn replace_forwards(
        self: &Arc<Self>,
        configs: &[ForwardConfig],
    ) -> Result<()> {
        let mut obsolete = self.forwards.lock().unwrap().listening.clone();
        let mut entries = Vec::from_iter(configs.iter().map(|config| {
            let index = obsolete.iter().position(|old| old.config == *config)?;
            Some(obsolete.remove(index))
        }));
        let added = configs.iter().enumerate();
        let added = Vec::from_iter(added.filter(|(index, _)| entries[*index].is_none()));
        let listeners = acquire_listeners(&added, &obsolete)?;
        let state_directory = &self.get_config().state_directory;
        for ((index, config), listener) in added.into_iter().zip(listeners) {
            entries[index] = Some(Entry {
                config: config.clone(),
                listener: listener.downgrade(),
                forward: Forward::spawn(config, listener, &self.dialers, state_directory)?,
            });
        }
        let set = &mut *self.forwards.lock().unwrap();
        set.listening = entries.into_iter().flatten().collect();
        for Entry {
            config, forward, ..
        } in obsolete
        {
            info!(service = config.service.as_str(), listen = %config.listen, "retiring a forward");
            set.retired.push(Arc::clone(&forward));
            tokio::spawn(Arc::clone(self).stop_retired_forward(config, forward));
        }
        Ok(())
    }

    /// Waits until the forward has no successor or no connection.
    async fn stop_retired_forward(self: Arc<Self>, config: ForwardConfig, forward: Arc<Forward>) {
        let has_successor = || {
            let set = self.forwards.lock().unwrap();
            (set.listening.iter()).any(|new| is_successor(&new.config, &config))
        };
        forward.drain().await;
        while has_successor() && forward.get_status().traffic.active_count > 0 {
            sleep(IDLE_CHECK_INTERVAL).await;
        }
        let _ = timeout(STOP_TIMEOUT, forward.stop()).await;
        forward.close();
        (self.forwards.lock().unwrap().retired).retain(|each| !Arc::ptr_eq(each, &forward));
    }
}
