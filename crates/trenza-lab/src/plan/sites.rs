//! The sites of nodes and connectors, and their faults.
//!
//! Invariant: connectors go to the sites in turn, so as many connectors as sites give each site one.

use itertools::Itertools;

use super::{NodePlan, Plan};
use crate::scenario::FaultKind;
use crate::time::Period;

impl Plan {
    /// The distinct names in `node_sites`, in order.
    pub fn list_sites(&self) -> Vec<&str> {
        let sites = self.scenario.node_sites.iter().flatten();
        sites.map(String::as_str).unique().collect()
    }

    /// The site of the node at `index`.
    pub fn find_node_site(&self, index: usize) -> Option<&str> {
        Some(self.scenario.node_sites.as_ref()?.get(index)?)
    }

    /// The site of the connector at `index`.
    pub fn find_connector_site(&self, index: usize) -> Option<&str> {
        let sites = self.list_sites();
        Some(sites[index.checked_rem(sites.len())?])
    }

    /// The schedule of the connector at `index`.
    pub fn plan_connector(&self, index: usize) -> NodePlan {
        let site = self.find_connector_site(index);
        let observed = self.observed_connector_downtimes.get(&index).cloned();
        NodePlan {
            downtimes: observed
                .unwrap_or_else(|| self.list_periods(None, |kind| is_site_crash(kind, site))),
            pauses: Vec::new(),
            upgrades: Vec::new(),
        }
    }

    /// The periods in which no packet passes between two different `sites`.
    pub fn list_site_partitions(&self, sites: [&str; 2]) -> Vec<Period> {
        self.list_periods(None, |kind| {
            matches!(kind, FaultKind::SitePartition { site } if sites.contains(&site.as_str()))
        })
    }

    /// Whether the scenario delays or interrupts the traffic between sites.
    pub fn has_site_network(&self) -> bool {
        let mut kinds = self.scenario.faults.iter().map(|fault| &fault.kind);
        self.scenario.site_rtt_ms.is_some() || kinds.any(|kind| kind.get_site().is_some())
    }
}

/// Whether `kind` crashes the processes in `own_site`.
pub(super) fn is_site_crash(kind: &FaultKind, own_site: Option<&str>) -> bool {
    matches!(kind, FaultKind::SiteCrash { site } if own_site == Some(site))
}
