//! Replaces the forwards of a running agent.
//!
//! Invariant: a TCP connection lasts while a forward has its service and its address. If other keys of that
//! forward change, they apply to new connections, and its predecessor keeps the existing ones.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use tokio::time::{Instant, sleep, timeout};
use tracing::{error, info};

use crate::agent::forward::Forward;
use crate::agent::{Agent, STOP_TIMEOUT};
use crate::config::{ForwardConfig, Protocol};

/// How often a new forward tries to bind the address that its predecessor's tasks are closing.
const BIND_INTERVAL: Duration = Duration::from_millis(10);
/// How often a predecessor is checked for connections.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_secs(1);

type Entry = (ForwardConfig, Arc<Forward>);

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

/// A UDP forward's socket also carries its flows, which end with it.
fn close_listener(entry: &Entry) {
    let (config, forward) = entry.clone();
    info!(service = config.service.as_str(), listen = %config.listen, "closing a forward's listener");
    tokio::spawn(async move {
        match config.protocol {
            Protocol::Tcp => forward.drain().await,
            Protocol::Udp => drop(timeout(STOP_TIMEOUT, forward.stop()).await),
        }
    });
}

impl Agent {
    /// An error leaves the same forwards configured, with their TCP connections.
    pub(super) async fn replace_forwards(
        self: &Arc<Self>,
        configs: &[ForwardConfig],
    ) -> Result<()> {
        let previous = self.forwards.lock().unwrap().listening.clone();
        let mut obsolete = previous.clone();
        let mut forwards = Vec::from_iter(configs.iter().map(|config| {
            let index = obsolete.iter().position(|(old, _)| old == config)?;
            Some(obsolete.remove(index).1)
        }));
        // Free ports come first, because their failure disturbs nothing.
        let mut added =
            Vec::from_iter((0..configs.len()).filter(|index| forwards[*index].is_none()));
        added.sort_by_key(|index| {
            obsolete
                .iter()
                .any(|(old, _)| shares_port(old, &configs[*index]))
        });
        let (mut closed, mut started) = (Vec::new(), Vec::new());
        for index in added {
            let config = &configs[index];
            for entry in obsolete.extract_if(.., |(old, _)| shares_port(old, config)) {
                close_listener(&entry);
                closed.push(entry);
            }
            let awaits_port = closed.iter().any(|(old, _)| shares_port(old, config));
            match self.start_forward(config, awaits_port).await {
                Ok(forward) => {
                    forwards[index] = Some(Arc::clone(&forward));
                    started.push((config.clone(), forward));
                }
                Err(error) => {
                    started.iter().for_each(close_listener);
                    let restored = self.restore_forwards(previous, &closed).await;
                    self.publish_forwards(restored, [closed, started].concat());
                    return Err(error.context(format!("key forwards[{index}]")));
                }
            }
        }
        obsolete.iter().for_each(close_listener);
        let entries = configs.iter().cloned().zip(forwards.into_iter().flatten());
        self.publish_forwards(entries.collect(), [closed, obsolete].concat());
        Ok(())
    }

    /// Returns `entries` with a new forward for each of `closed`.
    async fn restore_forwards(&self, entries: Vec<Entry>, closed: &[Entry]) -> Vec<Entry> {
        let mut restored = Vec::new();
        for (config, forward) in entries {
            let result = match closed.iter().any(|(_, each)| Arc::ptr_eq(each, &forward)) {
                true => self.start_forward(&config, true).await,
                false => Ok(forward),
            };
            match result {
                Ok(forward) => restored.push((config, forward)),
                Err(error) => error!(error = format!("{error:#}"), "cannot restore a forward"),
            }
        }
        restored
    }

    async fn start_forward(
        &self,
        config: &ForwardConfig,
        awaits_port: bool,
    ) -> Result<Arc<Forward>> {
        let deadline = Instant::now() + STOP_TIMEOUT;
        loop {
            match self.spawn_forward(config) {
                Err(_) if awaits_port && Instant::now() < deadline => sleep(BIND_INTERVAL).await,
                result => return result,
            }
        }
    }

    /// Makes `entries` the listening forwards, and stops each of `retired` in due time.
    fn publish_forwards(self: &Arc<Self>, entries: Vec<Entry>, retired: Vec<Entry>) {
        let set = &mut *self.forwards.lock().unwrap();
        set.listening = entries;
        for entry in retired {
            set.retired.push(Arc::clone(&entry.1));
            tokio::spawn(Arc::clone(self).stop_retired_forward(entry));
        }
    }

    /// Waits until the forward has no successor or no connection.
    async fn stop_retired_forward(self: Arc<Self>, (config, forward): Entry) {
        let has_successor = || {
            let set = self.forwards.lock().unwrap();
            (set.listening.iter()).any(|(new, _)| is_successor(new, &config))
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
