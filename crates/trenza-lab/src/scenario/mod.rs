//! The scenario file format. `scenarios/README.md` describes every field.

mod check;
mod fault;
mod link;
#[cfg(test)]
mod tests;
mod traffic;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use trenza_proto::Site;
use trenza_proto::resumable::Hedging;

pub use check::{Check, Level, Metric};
pub use fault::{BlockedDirection, Fault, FaultKind, NodeState, RebindMode};
pub use link::{Interface, LinkProfile};
pub use traffic::{FlowClass, FlowDirection, Messages, Pattern, TrafficProfile, Upload, Video};

/// The number of flows up to which `status` traffic fills a vehicle.
pub const FULL_FLOW_COUNT: u32 = 75;
/// Most vehicles in one run.
pub const MAX_VEHICLE_COUNT: u32 = 200_000;
/// Longest run, and the bound of every other time: 30 days.
const MAX_DURATION_S: f64 = 30.0 * 86_400.0;

/// A fleet, its links and traffic, a fault schedule, and the checks on the outcome.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    /// Format version; always 1.
    pub schema_version: u32,
    /// Identifier in the report.
    pub name: String,
    /// Summary.
    #[serde(default)]
    pub description: String,
    /// Source of all random choices.
    pub seed: u64,
    /// Total length, including warm-up and drain.
    pub duration_s: f64,
    /// Vehicles start in the first half of this period.
    #[serde(default)]
    pub warmup_s: f64,
    /// Final period in which no payload is generated.
    #[serde(default)]
    pub drain_s: f64,
    /// Fixed stream receive window at both ends.
    pub stream_receive_window_bytes: Option<u64>,
    /// Share of the packets that issue or retire connection IDs that is dropped. Only in a simulation.
    pub connection_id_loss_percent: Option<f64>,
    /// Limits the input of each node. Only in a simulation.
    pub node_limit: Option<NodeLimit>,
    /// Replaces the library's default for `realtime` messages.
    pub hedging: Option<HedgingName>,
    /// Whether the library's feeds leave a superseded connection and replace their routes, as the agent's do.
    pub movable_feeds: Option<bool>,
    /// Number of backend nodes.
    pub backend_node_count: u16,
    /// The site of each node, in order. Vehicles are not told.
    pub node_sites: Option<Vec<String>>,
    /// The RTT between the programs of two sites.
    pub site_rtt_ms: Option<f64>,
    /// Link profiles by name.
    pub link_profiles: BTreeMap<String, LinkProfile>,
    /// Traffic profiles by name.
    #[serde(default)]
    pub traffic_profiles: BTreeMap<String, TrafficProfile>,
    /// The fleet.
    pub vehicle_groups: Vec<VehicleGroup>,
    /// The fault schedule.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<Fault>,
    /// Bounds on metrics.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub checks: Vec<Check>,
}

/// The values of `hedging`.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HedgingName {
    /// See [`Hedging::Off`].
    Off,
    /// See [`Hedging::Delayed`].
    Delayed,
    /// See [`Hedging::Permanent`].
    Permanent,
}

impl From<HedgingName> for Hedging {
    fn from(name: HedgingName) -> Self {
        match name {
            HedgingName::Off => Self::Off,
            HedgingName::Delayed => Self::Delayed,
            HedgingName::Permanent => Self::Permanent,
        }
    }
}

/// A queue in front of a node that counts datagrams instead of bytes.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct NodeLimit {
    /// Service rate.
    pub packets_per_s: u32,
    /// A datagram that would wait longer is dropped.
    pub queue_ms: u32,
    /// The queue is in the network, where the node can neither measure it nor serve feeds first.
    #[serde(default)]
    pub upstream: bool,
}

/// Vehicles with the same links and traffic.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
#[serde(deny_unknown_fields)]
pub struct VehicleGroup {
    /// Identifier in faults and checks.
    pub name: String,
    /// Size at scale 1.
    pub vehicle_count: u32,
    /// How flows map to connections.
    pub connection_layout: ConnectionLayout,
    /// Resulting connections for each vehicle; checked against the traffic.
    pub connection_count: Option<u32>,
    /// Link profile of each interface.
    pub links: BTreeMap<Interface, String>,
    /// Interfaces that are down at the start.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub initially_down: Vec<Interface>,
    /// Traffic profiles that each vehicle runs.
    pub traffic: Vec<String>,
}

/// How a vehicle's flows map to connections.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ConnectionLayout {
    /// One connection for each flow.
    PerFlow,
    /// All flows are streams of one connection.
    Shared,
}

impl Scenario {
    /// Reads and validates a scenario file.
    pub fn load(path: &Path) -> Result<Self> {
        std::fs::read_to_string(path)
            .map_err(anyhow::Error::from)
            .and_then(|text| Self::parse(&text))
            .with_context(|| format!("cannot load scenario {}", path.display()))
    }

    /// Parses and validates the text of a scenario file.
    pub fn parse(text: &str) -> Result<Self> {
        let scenario: Self = toml::from_str(text)?;
        scenario.validate()?;
        Ok(scenario)
    }

    /// The traffic profile of each flow of a vehicle in `group`.
    pub fn list_flows<'a>(&'a self, group: &VehicleGroup) -> Vec<&'a TrafficProfile> {
        let profiles = || {
            group
                .traffic
                .iter()
                .map(|name| &self.traffic_profiles[name])
        };
        let explicit_count: u32 = profiles().filter_map(|profile| profile.flow_count).sum();
        let mut fill_count = FULL_FLOW_COUNT.saturating_sub(explicit_count);
        profiles()
            .flat_map(|profile| {
                let count = profile.flow_count;
                let count = count.unwrap_or_else(|| std::mem::take(&mut fill_count));
                std::iter::repeat_n(profile, count as usize)
            })
            .collect()
    }

    /// The site of the node at `index`.
    pub fn get_node_site(&self, index: usize) -> Option<Site> {
        self.node_sites.as_ref()?.get(index)?.parse().ok()
    }

    /// Replaces `backend_node_count`. Each site keeps its share of the nodes.
    pub fn set_node_count(&mut self, count: u16) {
        self.backend_node_count = count;
        if let Some(sites) = self.node_sites.as_mut().filter(|sites| !sites.is_empty()) {
            let count = usize::from(count);
            let indices = (0..count).map(|index| index * sites.len() / count);
            *sites = indices.map(|index| sites[index].clone()).collect();
        }
    }

    /// Checks every range and every reference by name.
    pub fn validate(&self) -> Result<()> {
        check_range("schema_version", self.schema_version, 1..=1)?;
        check_range("duration_s", self.duration_s, 0.001..=MAX_DURATION_S)?;
        check_range("warmup_s", self.warmup_s, 0.0..=self.duration_s)?;
        let remaining_s = self.duration_s - self.warmup_s;
        check_range("drain_s", self.drain_s, 0.0..=remaining_s)?;
        check_range("backend_node_count", self.backend_node_count, 1..=64)?;
        if let Some(sites) = &self.node_sites {
            ensure!(
                sites.len() == usize::from(self.backend_node_count),
                "node_sites has {} entries, expected backend_node_count = {}",
                sites.len(),
                self.backend_node_count
            );
            for site in sites {
                site.parse::<Site>().context("in node_sites")?;
            }
        }
        check_range("site_rtt_ms", self.site_rtt_ms, 0.0..=10_000.0)?;
        ensure!(
            self.site_rtt_ms.is_none() || self.node_sites.is_some(),
            "site_rtt_ms needs node_sites"
        );
        let packet_rate = self.node_limit.map(|limit| limit.packets_per_s);
        check_range("node_limit.packets_per_s", packet_rate, 1..=1 << 29)?;
        let window = self.stream_receive_window_bytes;
        check_range("stream_receive_window_bytes", window, 1..=1 << 32)?;
        check_range(
            "connection_id_loss_percent",
            self.connection_id_loss_percent,
            0.0..=100.0,
        )?;
        for (name, profile) in &self.link_profiles {
            let result = profile.validate();
            result.with_context(|| format!("in link_profiles.{name}"))?;
        }
        for (name, profile) in &self.traffic_profiles {
            let result = profile.validate();
            result.with_context(|| format!("in traffic_profiles.{name}"))?;
        }
        ensure!(!self.vehicle_groups.is_empty(), "vehicle_groups is empty");
        for group in &self.vehicle_groups {
            let result = self.validate_group(group);
            result.with_context(|| format!("in vehicle group {:?}", group.name))?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            let result = fault.validate(self);
            result.with_context(|| format!("in faults[{index}]"))?;
        }
        for (index, check) in self.checks.iter().enumerate() {
            let result = check.validate(self);
            result.with_context(|| format!("in checks[{index}]"))?;
        }
        Ok(())
    }

    fn validate_group(&self, group: &VehicleGroup) -> Result<()> {
        let same_name = |other: &&VehicleGroup| other.name == group.name;
        let name_count = self.vehicle_groups.iter().filter(same_name).count();
        ensure!(name_count == 1, "{name_count} groups have this name");
        check_range("vehicle_count", group.vehicle_count, 0..=MAX_VEHICLE_COUNT)?;
        ensure!(!group.links.is_empty(), "links is empty");
        for name in group.links.values() {
            self.get_link_profile(name)?;
        }
        for interface in &group.initially_down {
            let exists = group.links.contains_key(interface);
            ensure!(
                exists,
                "initially_down names {interface}, which is not in links"
            );
        }
        for name in &group.traffic {
            let exists = self.traffic_profiles.contains_key(name);
            ensure!(
                exists,
                "traffic names {name:?}, which is not in traffic_profiles"
            );
        }
        let flow_count = self.list_flows(group).len();
        check_range("the number of flows", flow_count, 1..=1000)?;
        let connection_count = match group.connection_layout {
            ConnectionLayout::PerFlow => flow_count as u32,
            ConnectionLayout::Shared => 1,
        };
        let stated_count = group.connection_count.unwrap_or(connection_count);
        ensure!(
            stated_count == connection_count,
            "connection_count is {stated_count}, but traffic and connection_layout give {connection_count}"
        );
        Ok(())
    }

    fn get_link_profile(&self, name: &str) -> Result<&LinkProfile> {
        let profile = self.link_profiles.get(name);
        profile.with_context(|| format!("link profile {name:?} is not in link_profiles"))
    }

    fn check_group_names(&self, names: &Option<Vec<String>>) -> Result<()> {
        for name in names.iter().flatten() {
            let exists = self.vehicle_groups.iter().any(|group| group.name == *name);
            ensure!(
                exists,
                "groups names {name:?}, which is not in vehicle_groups"
            );
        }
        Ok(())
    }
}

/// Whether an optional selection, which defaults to everything, contains `item`.
pub fn is_selected<T: PartialEq>(selection: &Option<Vec<T>>, item: &T) -> bool {
    selection.as_ref().is_none_or(|items| items.contains(item))
}

/// Fails if `value` is present and outside `range`, or is NaN.
fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: impl Into<Option<T>>,
    range: RangeInclusive<T>,
) -> Result<()> {
    if let Some(value) = value.into() {
        let (start, end) = (range.start(), range.end());
        ensure!(
            range.contains(&value),
            "{key} is {value}, expected {start} to {end}"
        );
    }
    Ok(())
}

fn check_period(key: &str, [start, end]: [f64; 2]) -> Result<()> {
    check_range(&format!("the start of {key}"), start, 0.0..=MAX_DURATION_S)?;
    check_range(&format!("the end of {key}"), end, start..=MAX_DURATION_S)
}
