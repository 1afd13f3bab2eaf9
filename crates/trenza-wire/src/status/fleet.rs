//! The vehicles and nodes of a cluster, as one gateway knows them.

use std::cmp::Reverse;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use strum::VariantArray;

use super::{PARKED_DURATION_MS, VehicleLinkStatus, VehicleReport};
use crate::values::ServiceState;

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
    /// The time since the last data of a feed whose source has fallen silent.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub source_silence_s: Option<u64>,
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

    /// Whether the feed is late, or the vehicle was last heard with a feed, and too recently to be parked.
    pub fn has_interrupted_feed(&self) -> bool {
        let feed = self.report.as_ref().map(|report| &report.feed);
        match self.state {
            VehicleState::Late => true,
            VehicleState::Stalled | VehicleState::Unknown => {
                feed.is_some_and(|feed| feed.age_ms.is_some() || feed.error.is_some())
                    && self.state_duration_s < PARKED_DURATION_MS.cast_unsigned() / 1000
            }
            _ => false,
        }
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
    /// The `HOST:PORT` of its fleet page, if it has one that other hosts may reach.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub page_address: Option<String>,
    pub answering: bool,
    /// The time since the node's latest answer.
    pub data_age_s: Option<u64>,
    /// Why the node does not answer.
    pub error: Option<String>,
}

/// Orders the interrupted feeds first, then those whose source has just stopped, and then the rest. Within
/// each group, it orders by state, newest silence, oldest late feed, fewest working links and most stalls.
/// RTT, loss and a timely feed's age are left out, because they would reorder the rows all the time.
pub fn sort_worst_first(vehicles: &mut [VehicleStatus]) {
    vehicles.sort_by_cached_key(|vehicle| {
        let delay = match vehicle.state {
            VehicleState::Stalled => vehicle.state_time_ms.max(0).cast_unsigned(),
            VehicleState::Late => vehicle.get_feed_age_ms().unwrap_or(u64::MAX) / 1000,
            _ => 0,
        };
        let has_source_stopped = (vehicle.source_silence_s)
            .is_some_and(|silence_s| silence_s < PARKED_DURATION_MS.cast_unsigned() / 1000);
        let links = vehicle.links.iter();
        (
            !vehicle.has_interrupted_feed(),
            !vehicle.has_interrupted_feed() && !has_source_stopped,
            vehicle.state,
            Reverse(delay),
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
    fn a_feed_that_has_just_stopped_ranks_above_parked_vehicles() {
        use VehicleState::{Healthy, Late, Stalled};
        let rows = [
            (Stalled, Some(100), 4, None),
            (Stalled, Some(100), 60, None),
            (Late, Some(9000), 9, None),
            (Healthy, None, 900, Some(20)),
            (Stalled, None, 5, None),
            (Stalled, Some(100), 3600, None),
            (Healthy, None, 900, Some(700)),
        ];
        let mut vehicles = rows.map(|(state, age_ms, state_duration_s, source_silence_s)| {
            let mut report = VehicleReport::default();
            report.feed.age_ms = age_ms;
            VehicleStatus {
                state,
                state_duration_s,
                source_silence_s,
                state_time_ms: 10_000_000 - 1000 * state_duration_s.cast_signed(),
                report: Some(report.into()),
                ..VehicleStatus::default()
            }
        });
        vehicles.reverse();
        sort_worst_first(&mut vehicles);
        let order = vehicles.map(|vehicle| (vehicle.state_duration_s, vehicle.source_silence_s));
        assert_eq!(order, rows.map(|row| (row.2, row.3)));
    }
}
