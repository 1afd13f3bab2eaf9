//! Follows what gateways say about a forward's service, and moves new connections when they ask.
//!
//! Invariant: a gateway's states count only while its control stream is open and its connection works.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::convert::Infallible;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use tokio::time::sleep;
use tracing::debug;
use trenza::Connection;
use trenza_wire::control::ServiceState;

use super::Forward;
use crate::agent::subscription::{Event, GatewayStates, Subscription, Target};

/// How often a diverted forward looks for traffic.
const TRAFFIC_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// By connection ID. A replaced connection stays while it has flows.
#[derive(Default)]
pub(super) struct ServiceStates(Mutex<HashMap<u64, (Connection, GatewayStates)>>);

impl Forward {
    /// The worst state of the open flows, or without any that of the instance for new connections.
    pub(super) fn get_service_state(&self) -> ServiceState {
        let current_id = (self.dialer.watch_connection().borrow().as_ref()).map(Connection::id);
        let entries = self.service_states.0.lock().unwrap();
        let mut working = (entries.values()).filter(|(connection, _)| !connection.is_stalled());
        let feed_states = working.clone().filter_map(|(_, states)| states.feed);
        let current = working.find(|(connection, _)| Some(connection.id()) == current_id);
        (feed_states.min())
            .or(current.and_then(|(_, states)| states.service))
            .unwrap_or_default()
    }

    /// Keeps a control stream on each of the dialer's connections.
    pub(super) async fn follow_service_states(self: Arc<Self>) {
        let mut connections = self.dialer.watch_connection();
        connections.mark_changed();
        while connections.changed().await.is_ok() {
            let Some(connection) = connections.borrow_and_update().clone() else {
                continue;
            };
            // The dialer may return to a connection.
            match self.service_states.0.lock().unwrap().entry(connection.id()) {
                Entry::Occupied(_) => continue,
                Entry::Vacant(entry) => {
                    entry.insert((connection.clone(), GatewayStates::default()))
                }
            };
            let forward = Arc::clone(&self);
            self.dialer.spawn_task(async move {
                let Err(error) = forward.follow_gateway(&connection).await;
                forward.dialer.report_serving(connection.id(), false);
                debug!(error = format!("{error:#}"), "control stream ended");
                (forward.service_states.0.lock().unwrap()).remove(&connection.id());
            });
        }
    }

    async fn follow_gateway(&self, connection: &Connection) -> Result<Infallible> {
        let mut subscription = Subscription::open(connection, &Target::from(&self.config)).await?;
        let mut states = GatewayStates::default();
        loop {
            let (previous, previous_traffic) = (states, self.counters.take_snapshot());
            tokio::select! {
                result = subscription.receive_event() => if let Event::States(latest) = result? {
                    states = latest;
                },
                () = sleep(TRAFFIC_CHECK_INTERVAL), if previous.diverts_connections() => {}
            }
            (self.dialer).report_serving(connection.id(), !states.is_stopping);
            let entry = (connection.clone(), states);
            (self.service_states.0.lock().unwrap()).insert(connection.id(), entry);
            // An idle forward adds no handshake to an overload, but leaves a failed service.
            let traffic = self.counters.take_snapshot();
            let has_traffic = traffic.active_count > 0
                || previous.diverts_connections()
                    && traffic.opened_count != previous_traffic.opened_count;
            let has_failed = states.service == Some(ServiceState::Unhealthy)
                && previous.service != states.service;
            if states.diverts_connections() && (has_traffic || has_failed) {
                self.dialer.report_diversion(connection.id());
            }
            let other = (self.dialer.watch_connection().borrow().clone())
                .filter(|other| other.id() != connection.id() && traffic.active_count > 0);
            subscription.report_alternative(other.as_ref()).await?;
        }
    }
}
