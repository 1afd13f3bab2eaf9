//! The vehicles and nodes of a cluster, as one gateway knows them.

use std::cmp::Reverse;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use strum::VariantArray;

use super::{VehicleLinkStatus, VehicleReport};
use crate::control::ServiceState;

/// Fields that end with `_time_ms` are Unix times on the clock of the gateway that gives the status.
#[derive(Clone, Debug, Default, Deserialize, Serialize)]
#[serde(default)]
pub struct VehicleStatus {
    pub name: String,
    /// The node that has, or last had, the vehicle's feed.
    pub node_id: u16,
    pub state: VehicleState,
    /// Why the state is not `healthy`, most important first.
    pub reasons: Vec<String>,
    pub state_duration_s: u64,
    pub connection_count: usize,
    pub stall_count: u64,
    pub receive_bits_per_s: u64,
    pub send_bits_per_s: u64,
    pub links: Arc<[VehicleLinkStatus]>,
    /// `None` for a client that sends no reports, such as a program that uses the library.
    pub report: Option<Arc<VehicleReport>>,
    /// When the agent made the report.
    pub report_time_ms: Option<i64>,
    /// While the feed is late, the time from which its age counts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub feed_time_ms: Option<i64>,
    /// When the agent made its latest report or heartbeat.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub evidence_time_ms: Option<i64>,
    /// When the feed stopped, if the end of the agent's previous process has interrupted it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub interruption_time_ms: Option<i64>,
    pub state_time_ms: i64,
    /// When the node last received a packet from the vehicle.
    pub packet_time_ms: i64,
    /// When the node wrote this status.
    pub update_time_ms: i64,
    /// Whether this node's metrics include the vehicle, so that their sum over all nodes is the fleet.
    #[serde(skip)]
    pub is_counted: bool,
}

impl VehicleStatus {
    /// The feed's age, if the vehicle's latest report is current and has one.
    pub fn get_feed_age_ms(&self) -> Option<u64> {
        let report = self.report.as_ref().filter(|_| self.state.is_current())?;
        report.feed.age_ms
    }

    /// Whether the vehicle has an active feed, and nothing shows that its service reads it.
    pub fn is_unverified(&self) -> bool {
        let state = self
            .report
            .as_ref()
            .and_then(|each| each.feed.service_state);
        self.get_feed_age_ms().is_some() && state == Some(ServiceState::Unverified)
    }

    pub fn is_timely(&self) -> bool {
        matches!(self.state, VehicleState::Degraded | VehicleState::Healthy)
    }

    /// The start of the stall that lasted at the time of the report. It may have begun on another node.
    pub fn find_stall_start(&self) -> Option<i64> {
        let stall = self.report.as_ref()?.stalls.first();
        let ongoing = stall.filter(|stall| stall.age_ms == stall.duration_ms)?;
        Some(self.report_time_ms? - ongoing.age_ms.cast_signed())
    }

    /// For how long packets have arrived since the next report was due.
    pub fn compute_report_delay_ms(&self) -> i64 {
        let report = self.report.as_ref().zip(self.report_time_ms);
        report.map_or(0, |(report, time_ms)| {
            self.packet_time_ms - time_ms - i64::from(report.interval_s) * 1000
        })
    }
}

/// Worst first.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Deserialize,
    Eq,
    Ord,
    PartialEq,
    PartialOrd,
    Serialize,
    strum::Display,
    VariantArray,
)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum VehicleState {
    /// Nothing arrives from the vehicle.
    Stalled,
    /// Its feed is past the recovery bound, or cannot reach its service.
    Late,
    /// Its node does not answer, it has left its node, or its report is overdue.
    #[default]
    Unknown,
    /// Some link does not work or is slow, its report has a warning, or its certificate expires soon.
    Degraded,
    Healthy,
    /// Its agent has shut down cleanly.
    Offline,
}

impl VehicleState {
    /// Whether the vehicle's links and feed are known as they are now.
    pub fn is_current(self) -> bool {
        matches!(self, Self::Late | Self::Degraded | Self::Healthy)
    }
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct NodeStatus {
    /// `None` until the node has answered.
    pub node_id: Option<u16>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    pub address: String,
    pub answering: bool,
    /// The time since the node's latest answer.
    pub data_age_s: Option<u64>,
    /// Why the node does not answer.
    pub error: Option<String>,
}

/// Orders by state, then by longest silence, oldest late feed, fewest working links and most stalls.
/// RTT, loss and a timely feed's age are left out, because they would reorder the rows all the time.
pub fn sort_worst_first(vehicles: &mut [VehicleStatus]) {
    vehicles.sort_by_cached_key(|vehicle| {
        // Whole seconds alone would swap two silent vehicles between refreshes.
        let is_silent = vehicle.state == VehicleState::Stalled;
        let silence_start_ms = is_silent.then_some(vehicle.state_time_ms);
        let delay_s = match vehicle.state {
            VehicleState::Stalled => vehicle.state_duration_s,
            VehicleState::Late => vehicle.get_feed_age_ms().unwrap_or(u64::MAX) / 1000,
            _ => 0,
        };
        let links = vehicle.links.iter();
        (
            vehicle.state,
            Reverse(delay_s),
            silence_start_ms,
            links
                .filter(|link| link.is_working() && !link.backup)
                .count(),
            Reverse(vehicle.stall_count),
            vehicle.name.clone(),
        )
    });
}

/// The number of `vehicles` in each state, worst first.
pub fn count_vehicles<'a>(
    vehicles: impl Iterator<Item = &'a VehicleStatus> + Clone,
) -> impl Iterator<Item = (VehicleState, usize)> {
    let count = move |state| vehicles.clone().filter(|v| v.state == state).count();
    (VehicleState::VARIANTS.iter()).map(move |&state| (state, count(state)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn silences_of_the_same_second_keep_their_order() {
        let mut vehicles = [("a", 1600), ("b", 1400)].map(|(name, state_time_ms)| VehicleStatus {
            name: name.into(),
            state: VehicleState::Stalled,
            state_time_ms,
            ..VehicleStatus::default()
        });
        sort_worst_first(&mut vehicles);
        assert_eq!(vehicles.map(|vehicle| vehicle.name), ["b", "a"]);
    }
}
