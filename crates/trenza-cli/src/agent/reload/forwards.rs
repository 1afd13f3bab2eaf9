//! Replaces the forwards of a running agent.
//!
//! Invariant: a TCP forward's queue lasts while a forward has its service, and its open connections while
//! that forward also has its port. Changed keys apply to new connections, and the predecessor keeps the
//! existing ones. No reload drops a message. An address that stays keeps its socket.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::time::{sleep, timeout};
use tracing::info;
use trenza_wire::status::RemovedForward;

use crate::agent::forward::{Forward, HeldCount, MessageQueue, take_held_counts};
use crate::agent::listener::{Listener, WeakListener};
use crate::agent::{Agent, STOP_TIMEOUT};
use crate::config::{ForwardConfig, Name, Protocol};

/// How often a predecessor checks that a reload has not removed its successor.
const SUCCESSOR_CHECK_INTERVAL: Duration = Duration::from_secs(1);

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
    /// The queues of removed TCP forwards, with their service and address, whose counters last.
    removed_queues: Vec<(Name, SocketAddr, Arc<MessageQueue>)>,
    /// By service, the messages that the previous process has held at its end, until a forward counts them.
    inherited_counts: Option<HashMap<String, u64>>,
}

impl ForwardSet {
    pub fn list_removed_forwards(&mut self) -> Vec<RemovedForward> {
        (self.removed_queues)
            .retain(|(.., queue)| Arc::strong_count(queue) > 1 || queue.get_dropped_count() > 0);
        let removed = self.removed_queues.iter().filter(|(service, listen, _)| {
            let labels = (service, *listen, Protocol::Tcp);
            let mut listening = self.listening.iter().map(|entry| &entry.config);
            listening.all(|each| (&each.service, each.listen, each.protocol) != labels)
        });
        Vec::from_iter(removed.map(|(service, listen, queue)| RemovedForward {
            service: service.clone(),
            listen: *listen,
            dropped_message_count: queue.get_dropped_count(),
        }))
    }
}

fn shares_port(first: &ForwardConfig, second: &ForwardConfig) -> bool {
    let port = first.listen.port();
    port != 0 && (first.protocol, port) == (second.protocol, second.listen.port())
}

/// Removes from `unmatched` the forward that `new` succeeds, unless `others` has one with that address.
fn take_predecessor<'a>(
    new: &ForwardConfig,
    others: &[ForwardConfig],
    unmatched: &mut Vec<&'a Entry>,
) -> Option<&'a Entry> {
    let has_service = |first: &ForwardConfig, second: &ForwardConfig| {
        first.service == second.service && [first.protocol, second.protocol] == [Protocol::Tcp; 2]
    };
    let has_address = |old: &Entry, new: &ForwardConfig| {
        has_service(&old.config, new) && old.config.listen == new.listen
    };
    let has_moved = |old: &&Entry| {
        has_service(&old.config, new) && !others.iter().any(|other| has_address(old, other))
    };
    let index = (unmatched.iter().position(|old| has_address(old, new)))
        .or_else(|| unmatched.iter().position(has_moved))?;
    Some(unmatched.remove(index))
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
        let mut unmatched = Vec::from_iter(&obsolete);
        for ((index, config), listener) in added.into_iter().zip(listeners) {
            let messages = match take_predecessor(config, configs, &mut unmatched) {
                Some(old) => Arc::clone(&old.forward.messages),
                None => self.create_queue(config, state_directory),
            };
            let weak_listener = listener.downgrade();
            let forward =
                Forward::spawn(config, listener, &self.dialers, state_directory, messages);
            entries[index] = Some(Entry {
                config: config.clone(),
                listener: weak_listener,
                forward: forward?,
            });
        }
        let set = &mut *self.forwards.lock().unwrap();
        set.listening = entries.into_iter().flatten().collect();
        for Entry {
            config, forward, ..
        } in obsolete
        {
            info!(service = config.service.as_str(), listen = %config.listen, "retiring a forward");
            (set.listening.iter()).for_each(|entry| entry.forward.inherit_counts(&forward));
            let has_queue = |entry: &Entry| Arc::ptr_eq(&entry.forward.messages, &forward.messages);
            if config.protocol == Protocol::Tcp && !set.listening.iter().any(has_queue) {
                let (service, listen) = (config.service.clone(), forward.get_status().listen);
                (set.removed_queues).retain(|old| (&old.0, old.1) != (&service, listen));
                (set.removed_queues).push((service, listen, Arc::clone(&forward.messages)));
            }
            set.retired.push(Arc::clone(&forward));
            tokio::spawn(Arc::clone(self).stop_retired_forward(config, forward));
        }
        Ok(())
    }

    fn create_queue(&self, config: &ForwardConfig, state_directory: &Path) -> Arc<MessageQueue> {
        let set = &mut *self.forwards.lock().unwrap();
        if config.protocol == Protocol::Tcp
            && let Some(index) = (set.removed_queues.iter())
                .position(|old| (&old.0, old.1) == (&config.service, config.listen))
        {
            return set.removed_queues.remove(index).2;
        }
        let counts =
            (set.inherited_counts).get_or_insert_with(|| take_held_counts(state_directory));
        let dropped_count = (config.protocol == Protocol::Tcp)
            .then(|| counts.remove(config.service.as_str()))
            .flatten();
        let held_count = HeldCount::spawn(state_directory, &config.service);
        MessageQueue::new(held_count, dropped_count.unwrap_or(0))
    }

    /// Waits until the forward has no TCP connection.
    async fn stop_retired_forward(self: Arc<Self>, config: ForwardConfig, forward: Arc<Forward>) {
        let has_successor = || {
            let set = self.forwards.lock().unwrap();
            (set.listening.iter()).any(|new| {
                Arc::ptr_eq(&new.forward.messages, &forward.messages)
                    && new.config.listen.port() == config.listen.port()
            })
        };
        let follow_successor = async {
            while has_successor() {
                sleep(SUCCESSOR_CHECK_INTERVAL).await;
            }
            forward.reset_open_clients().await;
        };
        forward.close_listener().await;
        tokio::select! {
            () = forward.wait_for_connections() => {}
            () = follow_successor => forward.wait_for_connections().await,
        }
        let _ = timeout(STOP_TIMEOUT, forward.stop()).await;
        forward.close();
        (self.forwards.lock().unwrap().retired).retain(|each| !Arc::ptr_eq(each, &forward));
    }
}
