//! `faults`.

use anyhow::{Result, bail, ensure};
use serde::{Deserialize, Serialize};

use super::link::MAX_RATE_KBIT_S;
use super::{FlowClass, Interface, LinkProfile, MAX_DURATION_S, Scenario, check_range};

/// One entry of the fault schedule.
// `FaultKind` rejects unknown keys, which serde cannot do beside a flattened field.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct Fault {
    /// Start of the first occurrence.
    pub at_s: f64,
    /// Length, after which the previous state returns; by default the rest of the run.
    pub duration_s: Option<f64>,
    /// Affected groups; by default all.
    pub groups: Option<Vec<String>>,
    /// Random share of those groups' vehicles; by default 1.
    pub vehicle_fraction: Option<f64>,
    /// Affected interfaces; by default all.
    pub links: Option<Vec<Interface>>,
    /// Each vehicle shifts the whole fault by one draw from 0 to this value.
    pub spread_s: Option<f64>,
    /// Total occurrences; by default 1.
    pub repeat_count: Option<u32>,
    /// Time between the starts of occurrences.
    pub repeat_interval_s: Option<f64>,
    /// What happens.
    #[serde(flatten)]
    pub kind: FaultKind,
}

/// The `kind` of a fault, with the fields that belong to it.
#[derive(
    Clone, Debug, Deserialize, PartialEq, Serialize, strum::IntoStaticStr, strum::VariantNames,
)]
#[strum(serialize_all = "snake_case")]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum FaultKind {
    /// Drops packets without notification.
    BlackHole {
        /// Which packets.
        #[serde(default)]
        direction: BlockedDirection,
        /// Adds an address and port rebind at the end.
        #[serde(default)]
        rebind_on_end: bool,
    },
    /// Takes the interface down and notifies the vehicle.
    LinkDown {},
    /// Brings the interface up with new addresses and notifies the vehicle.
    LinkUp {},
    /// Stops both queues from draining.
    LinkStall {},
    /// Overrides link fields.
    SetLink {
        /// The overrides.
        values: Box<LinkProfile>,
    },
    /// Overrides the capacity of a shared cell.
    SetCellRate {
        /// The profile whose vehicles share the cell.
        link_profile: String,
        /// The new capacity.
        shared_uplink_kbit_s: f64,
    },
    /// Changes all NAT mappings of the link.
    NatRebind {
        /// What changes.
        mode: RebindMode,
    },
    /// Copies uplink packets with the source address of a sink that never answers.
    SpoofedCopy {
        /// Share of packets that are copied.
        copy_percent: f64,
        /// Arrival of the copy after the original; negative is earlier.
        #[serde(default)]
        copy_offset_ms: f64,
        /// Inverts one bit of the copy's final byte.
        #[serde(default)]
        copy_corrupted: bool,
    },
    /// The backend application stops reading.
    ReaderPause {
        /// Affected flows; by default all.
        classes: Option<Vec<FlowClass>>,
    },
    /// Kills a vehicle and restarts it at the end.
    VehicleCrash {},
    /// Kills a node and restarts it at the end.
    NodeCrash {
        /// The node, counted from 0.
        node_index: u16,
    },
    /// Sends SIGTERM to a gateway, and starts it again when it has exited. The duration is its drain timeout.
    NodeUpgrade {
        /// The node, counted from 0.
        node_index: u16,
    },
    /// Drops the packets between a node and all vehicles.
    NodePartition {
        /// The node, counted from 0.
        node_index: u16,
        /// Which packets.
        #[serde(default)]
        direction: BlockedDirection,
    },
    /// Replaces a node's state directory, which takes effect at its next start.
    NodeStateChange {
        /// The node, counted from 0.
        node_index: u16,
        /// The new directory.
        state: NodeState,
    },
    /// Suspends a node and resumes it at the end.
    NodePause {
        /// The node, counted from 0.
        node_index: u16,
    },
    /// Limits a node's CPU time, or in a simulation the packets that it reads.
    NodeCapacity {
        /// The node, counted from 0; by default each.
        node_index: Option<u16>,
        /// Relative to the node's use in the 5 s before its first such fault.
        capacity_percent: f64,
    },
    /// Kills a site's nodes and connectors, and restarts them at the end.
    SiteCrash {
        /// A name in `node_sites`.
        site: String,
    },
    /// Drops the packets between a site and the other sites. Vehicles still reach all of them.
    SitePartition {
        /// A name in `node_sites`.
        site: String,
    },
}

impl FaultKind {
    /// The site that the fault affects as a whole.
    pub fn get_site(&self) -> Option<&String> {
        match self {
            Self::SiteCrash { site } | Self::SitePartition { site } => Some(site),
            _ => None,
        }
    }
}

/// What a node's state directory is replaced with.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// An empty one, so that the node creates a new secret.
    Empty,
    /// A backup from the start of the run.
    Initial,
}

/// Which packets a black hole drops.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockedDirection {
    /// Those from the vehicle.
    Uplink,
    /// Those to the vehicle.
    Downlink,
    /// All.
    #[default]
    Both,
}

/// What a NAT rebind changes.
#[derive(Clone, Copy, Debug, Deserialize, Eq, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum RebindMode {
    /// The external port.
    Port,
    /// The external address and port.
    AddressAndPort,
    /// Pairs of vehicles swap their external addresses and ports.
    Reassign,
}

impl Fault {
    /// A fault of every vehicle and link that occurs once.
    pub fn new(at_s: f64, duration_s: Option<f64>, kind: FaultKind) -> Self {
        Self {
            at_s,
            duration_s,
            groups: None,
            vehicle_fraction: None,
            links: None,
            spread_s: None,
            repeat_count: None,
            repeat_interval_s: None,
            kind,
        }
    }

    pub(super) fn validate(&self, scenario: &Scenario) -> Result<()> {
        check_range("at_s", self.at_s, 0.0..=MAX_DURATION_S)?;
        check_range("duration_s", self.duration_s, 0.0..=MAX_DURATION_S)?;
        check_range("spread_s", self.spread_s, 0.0..=MAX_DURATION_S)?;
        check_range("vehicle_fraction", self.vehicle_fraction, 0.0..=1.0)?;
        check_range("repeat_count", self.repeat_count, 1..=100_000)?;
        check_range(
            "repeat_interval_s",
            self.repeat_interval_s,
            0.0..=MAX_DURATION_S,
        )?;
        ensure!(
            self.repeat_count.unwrap_or(1) == 1 || self.repeat_interval_s.is_some(),
            "repeat_interval_s is required when repeat_count is above 1"
        );
        scenario.check_group_names(&self.groups)?;
        if let Some(site) = self.kind.get_site() {
            let mut sites = scenario.node_sites.iter().flatten();
            ensure!(
                sites.any(|other| other == site),
                "site is {site:?}, expected a name in node_sites"
            );
        }
        match &self.kind {
            FaultKind::SetLink { values } => {
                ensure!(
                    values.metered.is_none() && values.backup.is_none(),
                    "values cannot hold metered or backup, which are the vehicle's configuration"
                );
                ensure!(
                    values.shared_uplink_kbit_s.is_none(),
                    "values cannot hold shared_uplink_kbit_s; use the kind set_cell_rate"
                );
                values.validate_overrides()
            }
            FaultKind::SetCellRate {
                link_profile,
                shared_uplink_kbit_s,
            } => {
                scenario.get_link_profile(link_profile)?;
                check_range(
                    "shared_uplink_kbit_s",
                    *shared_uplink_kbit_s,
                    0.0..=MAX_RATE_KBIT_S,
                )
            }
            FaultKind::SpoofedCopy {
                copy_percent,
                copy_offset_ms,
                ..
            } => {
                check_range("copy_percent", *copy_percent, 0.0..=100.0)?;
                check_range("copy_offset_ms", *copy_offset_ms, -600_000.0..=600_000.0)
            }
            FaultKind::NodeUpgrade { .. } if self.duration_s.is_none() => {
                bail!("node_upgrade needs duration_s, which is the drain timeout")
            }
            FaultKind::NodeCapacity {
                node_index,
                capacity_percent,
            } => {
                check_range(
                    "node_index",
                    *node_index,
                    0..=scenario.backend_node_count - 1,
                )?;
                check_range("capacity_percent", *capacity_percent, 1.0..=10_000.0)
            }
            FaultKind::NodeCrash { node_index }
            | FaultKind::NodeUpgrade { node_index }
            | FaultKind::NodePartition { node_index, .. }
            | FaultKind::NodeStateChange { node_index, .. }
            | FaultKind::NodePause { node_index } => check_range(
                "node_index",
                *node_index,
                0..=scenario.backend_node_count - 1,
            ),
            _ => Ok(()),
        }
    }
}
