//! The agent's IP tunnel: its sessions with the connectors, and what the feed's report needs of it.

mod rtt;
mod sessions;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use trenza::{Class, Endpoint};
use trenza_tunnel::host::Host;
use trenza_tunnel::{DeviceQueue, VehicleTunnel};
use trenza_wire::control::ServiceState;
use trenza_wire::status::TunnelStatus;

use self::sessions::Sessions;
use super::dialer::{Dialer, Dialers};
use super::forward::FeedSample;
use crate::config::{AgentConfig, AgentTunnel, ClassName};
use crate::routing::{describe_tunnel, follow_certificate};

pub struct Tunnel {
    pub host: Arc<Host>,
    dialers: Arc<Dialers>,
    data_path: Arc<VehicleTunnel>,
    sessions: Arc<Sessions>,
}

impl Tunnel {
    /// Starts reading the device, and asking for sessions.
    pub fn spawn(
        config: &AgentConfig,
        tunnel: &AgentTunnel,
        (host, mut queues): (Arc<Host>, Vec<DeviceQueue>),
        endpoint: &Endpoint,
        dialers: &Arc<Dialers>,
    ) -> Result<Self> {
        let queue = queues.pop().context("the tunnel's device has no queue")?;
        let data_path = Arc::new(VehicleTunnel::start(tunnel.options.clone(), queue));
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
        };
        running.dial_classes(config, tunnel);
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
        join_all(clients.iter().map(|client| client.deliver_resets())).await;
    }

    pub fn get_status(&self) -> TunnelStatus {
        TunnelStatus {
            connections: Vec::from_iter(self.list_dialers().iter().map(|each| each.get_status())),
            ..describe_tunnel(&self.host, self.data_path.get_stats(), self.is_up())
        }
    }

    /// Whether a connector has issued a session, and has not been silent for long.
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
        (status != Default::default()).then(|| FeedSample {
            age: status.age,
            sent_bytes: status.sent_bytes,
            is_connected,
            error: lacks_connector.then(|| "tunnel: no connector answers".into()),
            warning: None,
            // The flows' own TCP runs end to end, so the agent cannot see whether a service reads.
            service_state: ServiceState::Unverified,
            is_active: status.age > Duration::ZERO,
        })
    }
}
