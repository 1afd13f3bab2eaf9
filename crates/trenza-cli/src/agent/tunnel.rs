//! The agent's IP tunnel: its sessions with the connectors, and what the feed's report needs of it.

mod listeners;
mod rtt;
mod sessions;
mod stalls;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join, join_all};
use trenza::{Class, Endpoint};
use trenza_tunnel::host::Host;
use trenza_tunnel::{DeviceQueue, ServiceFault, VehicleTunnel};
use trenza_wire::control::ServiceState;
use trenza_wire::status::TunnelStatus;

use self::listeners::ListenerFile;
use self::sessions::Sessions;
use super::dialer::{Dialer, Dialers};
use super::forward::FeedSample;
use super::links::Links;
use crate::config::{AgentConfig, AgentTunnel, ClassName};
use crate::routing::{describe_tunnel, follow_certificate};

pub struct Tunnel {
    pub host: Arc<Host>,
    dialers: Arc<Dialers>,
    data_path: Arc<VehicleTunnel>,
    sessions: Arc<Sessions>,
    listener_file: Arc<ListenerFile>,
}

impl Tunnel {
    /// Starts reading the device, and asking for sessions.
    pub fn spawn(
        config: &AgentConfig,
        tunnel: &AgentTunnel,
        (host, mut queues): (Arc<Host>, Vec<DeviceQueue>),
        (endpoint, links): (&Endpoint, &Arc<Links>),
        dialers: &Arc<Dialers>,
    ) -> Result<Self> {
        let queue = queues.pop().context("the tunnel's device has no queue")?;
        let (listener_file, entries) = ListenerFile::open(&config.state_directory);
        let data_path = Arc::new(VehicleTunnel::start(
            tunnel.options.clone(),
            entries.as_deref(),
            queue,
        ));
        let listener_file = Arc::new(listener_file);
        tokio::spawn({
            let (file, data_path) = (Arc::clone(&listener_file), Arc::clone(&data_path));
            let is_empty = entries.is_none_or(|entries| entries.is_empty());
            async move { file.follow_tunnel(&data_path, is_empty).await }
        });
        tokio::spawn(rtt::follow_links(endpoint.clone(), Arc::clone(&data_path)));
        tokio::spawn(follow_certificate(
            Arc::downgrade(&host),
            endpoint.watch_credentials(),
        ));
        let running = Self {
            host,
            dialers: Arc::clone(dialers),
            sessions: Sessions::new(&data_path),
            data_path,
            listener_file,
        };
        running.dial_classes(config, tunnel);
        tokio::spawn(stalls::follow_classes(
            endpoint.clone(),
            Arc::clone(links),
            Arc::clone(&running.sessions),
            Arc::clone(&running.data_path),
        ));
        Ok(running)
    }

    /// Replaces the rules, the inbound list and the routes, and ends only the flows that are no longer allowed.
    /// It needs the agent's runtime. The interface, the routing table and the rule priority stay.
    pub fn set_options(&self, config: &AgentConfig, tunnel: &AgentTunnel) {
        self.dial_classes(config, tunnel);
        // The resets of a removed route's connections pass `rp_filter` only while the host has that route.
        self.data_path.set_options(tunnel.options.clone());
        let routes = tunnel.options.routes.clone();
        (self.host).update_options(|options| options.remote_networks = routes);
    }

    /// One for each class that a flow can have or could have, most urgent first.
    pub fn list_dialers(&self) -> Vec<Arc<Dialer>> {
        self.sessions.list_dialers()
    }

    fn dial_classes(&self, config: &AgentConfig, tunnel: &AgentTunnel) {
        let is_used = |name: &ClassName| {
            let mut classes = tunnel.options.rules.iter().map(|rule| rule.class);
            *name == ClassName::Standard || classes.any(|class| class == Class::from(*name))
        };
        let classes = ClassName::list_all().into_iter().filter(is_used);
        let classes = Vec::from_iter(classes.filter(|name| config.carries_class(*name)));
        let dial = |name: ClassName| self.dialers.create("tunnel", name.into(), None);
        self.sessions.add_classes(&classes, dial);
    }

    /// Resets the streams, and waits until the connectors know it.
    pub async fn stop(&self) {
        let clients = self.sessions.stop();
        let deliver_resets = join_all(clients.iter().map(|client| client.deliver_resets()));
        join(
            deliver_resets,
            self.listener_file.save_entries(&self.data_path),
        )
        .await;
    }

    pub fn get_status(&self) -> TunnelStatus {
        TunnelStatus {
            connections: Vec::from_iter(self.list_dialers().iter().map(|each| each.get_status())),
            ..describe_tunnel(&self.host, self.data_path.get_stats(), self.is_up())
        }
    }

    /// Whether a connector has issued a session, and neither it nor all links have been silent for long.
    pub fn is_up(&self) -> bool {
        self.data_path.is_up()
    }

    /// The state of the `realtime` flows, once there has been one.
    pub fn sample_feed(&self) -> Option<FeedSample> {
        let status = self.data_path.get_realtime_status();
        let connection = self
            .list_dialers()
            .first()?
            .watch_connection()
            .borrow()
            .clone();
        let is_connected = connection.is_some_and(|connection| !connection.is_stalled());
        let lacks_connector = is_connected && status.age > Duration::ZERO && !self.is_up();
        let (service_state, error) = match status.fault {
            _ if lacks_connector => (
                ServiceState::Unverified,
                Some("no connector answers".into()),
            ),
            Some((_, ServiceFault::Blocked)) => (ServiceState::Blocked, None),
            Some((service, ServiceFault::Refused)) => (
                ServiceState::Unverified,
                Some(format!("{service} refuses or resets the feed")),
            ),
            Some((service, ServiceFault::Silent)) => (
                ServiceState::Unverified,
                Some(format!("{service} does not acknowledge the feed")),
            ),
            // An acknowledgment shows only that the service's host has the bytes.
            None => (ServiceState::Unverified, None),
        };
        (status != Default::default()).then(|| FeedSample {
            age: status.age,
            sent_bytes: status.sent_bytes,
            is_connected,
            error: error.map(|error: String| format!("tunnel: {error}")),
            warning: None,
            service_state,
            is_active: status.age > Duration::ZERO,
        })
    }
}
