//! One service's connectors, and the choice among them.
//!
//! Invariant: only a session request is given a choice. An attachment goes to the process that has its
//! stream, in whatever site and state.

use std::sync::{Arc, Weak};
use std::time::Duration;

use tokio::time::sleep;
use trenza_forward::relay::TrafficCounters;
use trenza_forward::service::Vehicle;
use trenza_proto::rank_gateways;
use trenza_wire::control::{ConnectorReport, ConnectorState};
use trenza_wire::protocol::{InstanceId, Refusal};

use super::connector::{Connector, Preference, describe_silence};
use super::process_indexes::{AddressState, group_addresses};
use super::resolver::ConnectorName;
use crate::config::ConnectorServiceConfig;

const REMOVED_CONNECTOR_CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub struct ConnectorService {
    pub config: ConnectorServiceConfig,
    pub names: Vec<Arc<ConnectorName>>,
    /// The connectors of earlier lists, which get attachments but no sessions.
    pub previous_connectors: Vec<Weak<Connector>>,
    pub counters: Arc<TrafficCounters>,
}

impl ConnectorService {
    fn list_connectors(&self) -> Vec<Arc<Connector>> {
        self.names
            .iter()
            .flat_map(|name| name.list_connectors())
            .collect()
    }

    /// Keeps the connectors that `config` no longer lists while they run, since they may hold streams.
    pub fn retain_removed_connectors(
        &self,
        config: &ConnectorServiceConfig,
    ) -> Vec<Weak<Connector>> {
        let mut connectors = self.previous_connectors.clone();
        connectors.retain(|connector| connector.strong_count() > 0);
        let names = self.config.connectors.iter().zip(&self.names);
        let removed = names.filter(|(address, _)| !config.connectors.contains(address));
        for connector in removed.flat_map(|(_, name)| name.list_connectors()) {
            connectors.push(Arc::downgrade(&connector));
            tokio::spawn(async move {
                while connector.is_starting() || connector.may_hold_streams() {
                    sleep(REMOVED_CONNECTOR_CHECK_INTERVAL).await;
                }
            });
        }
        connectors
    }

    /// Orders the connectors by rendezvous hashing, so that all gateways with the same list agree.
    fn rank_connectors(&self, vehicle_name: &str) -> Vec<Arc<Connector>> {
        let connectors = self.list_connectors();
        let addresses = Vec::from_iter(connectors.iter().map(|each| each.address().to_string()));
        let ranking = rank_gateways(vehicle_name, &addresses).into_iter();
        let mut ranked = Vec::from_iter(ranking.map(|index| Arc::clone(&connectors[index])));
        ranked.dedup_by_key(|connector| connector.address());
        ranked
    }

    /// Chooses the highest-ranked of the connectors that are in the best state. Fails during the
    /// first dial of one that could win, so that the order of the handshakes does not decide.
    pub fn select_connector(&self, vehicle: &Vehicle) -> Result<Arc<Connector>, Refusal> {
        let (ranked, name) = (self.rank_connectors(&vehicle.name), &self.config.name);
        let rate = |index: usize| Some((ranked[index].get_preference(name, Some(vehicle))?, index));
        // Of equal elements, `max_by_key` returns the last.
        let best =
            ((0..ranked.len()).rev().filter_map(rate)).max_by_key(|(preference, _)| *preference);
        let (preference, index) = best.ok_or(Refusal::ConnectorUnreachable)?;
        let rivals = if preference.is_local {
            &ranked[..index]
        } else {
            &ranked
        };
        match rivals.iter().any(|rival| rival.is_starting()) {
            true => Err(Refusal::ConnectorUnreachable),
            false => Ok(Arc::clone(&ranked[index])),
        }
    }

    /// The connector process at `index` in the ranking of `vehicle_name`.
    pub fn find_connector(&self, vehicle_name: &str, index: u8) -> Result<Arc<Connector>, Refusal> {
        (self.list_indexed_addresses(vehicle_name, index).into_iter())
            .min_by_key(|connector| connector.is_silent())
            .ok_or(Refusal::ConnectorUnreachable)
    }

    /// The addresses at which the process with `index` takes sessions.
    pub fn list_indexed_addresses(&self, vehicle_name: &str, index: u8) -> Vec<Arc<Connector>> {
        let ranked = self.rank_connectors(vehicle_name);
        let names = Vec::from_iter(self.names.iter().map(|name| name.list_connectors()));
        let states = Vec::from_iter(ranked.iter().map(|connector| {
            let is_same = |other: &Arc<Connector>| Arc::ptr_eq(other, connector);
            AddressState {
                name_index: (names.iter().position(|name| name.iter().any(is_same))).unwrap_or(0),
                is_ipv6: connector.address().is_ipv6(),
                instance: connector.find_running_instance(),
            }
        }));
        let group = group_addresses(&states).into_iter().nth(index.into());
        let connectors = group.into_iter().flatten().map(|index| &ranked[index]);
        let takes_sessions =
            |each: &&Arc<Connector>| each.get_preference(&self.config.name, None).is_some();
        connectors.filter(takes_sessions).cloned().collect()
    }

    /// Whether a session that was requested without an index stays on `current`.
    pub fn keeps_session(&self, vehicle: &Vehicle, current: &Arc<Connector>) -> bool {
        let (connectors, name) = (self.list_connectors(), &self.config.name);
        let preference = current.get_session_preference(name, vehicle);
        connectors.iter().any(|other| Arc::ptr_eq(other, current))
            && (connectors.iter())
                .all(|other| other.get_preference(name, Some(vehicle)) <= preference)
    }

    pub fn find_instance(&self, instance: InstanceId) -> Result<Arc<Connector>, Refusal> {
        let connector = (self.list_current_and_previous().into_iter())
            .filter(|connector| connector.find_running_instance() == Some(instance))
            .min_by_key(|connector| connector.is_silent());
        connector.ok_or_else(|| match self.get_state(instance) {
            ConnectorState::Ended => Refusal::ConnectorGone,
            _ => Refusal::ConnectorUnreachable,
        })
    }

    /// One address of each connected process but that of `selected`, whether it is still listed or not.
    pub fn list_other_processes(&self, selected: &Connector) -> Vec<Arc<Connector>> {
        let (mut connectors, mut instances) = (self.list_current_and_previous(), Vec::new());
        instances.extend(selected.find_running_instance());
        connectors.sort_by_key(|connector| connector.is_silent());
        connectors.retain(|connector| {
            let instance =
                (connector.find_running_instance()).filter(|each| !instances.contains(each));
            instances.extend(instance);
            instance.is_some()
        });
        connectors
    }

    /// The connector that has the stop record of `instance`. The error says whether one may still come.
    pub fn find_successor(&self, instance: InstanceId) -> Result<Arc<Connector>, Refusal> {
        let connectors = self.list_current_and_previous();
        let successor = connectors
            .iter()
            .find(|each| each.has_stop_record(instance));
        let is_awaited = connectors
            .iter()
            .any(|each| each.awaits_stop_record(instance));
        successor.cloned().ok_or(match self.get_state(instance) {
            ConnectorState::Ended if !is_awaited => Refusal::ConnectorGone,
            _ => Refusal::ConnectorUnreachable,
        })
    }

    pub fn create_report(&self, instance: InstanceId, is_answer: bool) -> ConnectorReport {
        let mut state = self.get_state(instance);
        let is_alternative = |connector: &Arc<Connector>| {
            (connector.get_preference(&self.config.name, None)).is_some_and(Preference::is_serving)
        };
        let recovery_time = (self.list_connectors().into_iter().filter(is_alternative))
            .map(|connector| connector.get_recovery_time())
            .min();
        // After an outage of the gateway's own network, it hears one connector before the others.
        if let (ConnectorState::Silent { .. }, Some(time)) = (state, recovery_time) {
            state = state.max(describe_silence(time, Duration::ZERO));
        }
        ConnectorReport {
            state,
            has_alternative: state != ConnectorState::Answering && recovery_time.is_some(),
            is_answer,
        }
    }

    /// A process with several addresses has the best of their states.
    fn get_state(&self, instance: InstanceId) -> ConnectorState {
        let connectors = self.list_current_and_previous();
        let states = (connectors.iter())
            .map(|connector| connector.get_state(instance, self.config.failover_timeout));
        let best = states.reduce(|left, right| match (left, right) {
            (ConnectorState::Silent { .. }, ConnectorState::Silent { .. }) => left.max(right),
            _ => left.min(right),
        });
        best.unwrap_or(ConnectorState::Unknown)
    }

    fn list_current_and_previous(&self) -> Vec<Arc<Connector>> {
        let mut connectors = self.list_connectors();
        connectors.extend(self.previous_connectors.iter().filter_map(Weak::upgrade));
        connectors
    }
}
