//! Names the vehicles whose certificates have networks that a connector does not carry.

use std::collections::BTreeMap;
use std::sync::Mutex;

use tracing::warn;
use trenza_pki::NetworkClaim;
use trenza_tunnel::IpNet;

/// One wrong key can affect a whole fleet.
const MAX_LISTED_COUNT: usize = 8;

pub struct ClaimWarnings {
    vehicle_networks: Vec<IpNet>,
    /// By the vehicle's name.
    warnings: Mutex<BTreeMap<String, String>>,
}

impl ClaimWarnings {
    pub fn new(vehicle_networks: Vec<IpNet>) -> Self {
        Self {
            vehicle_networks,
            warnings: Mutex::default(),
        }
    }

    /// Replaces the warning about the vehicle's earlier certificate.
    pub fn record_claim(&self, claim: &NetworkClaim) {
        let is_outside = |network: &&IpNet| {
            !self
                .vehicle_networks
                .iter()
                .any(|outer| outer.contains(*network))
        };
        let (name, networks) = (claim.name(), claim.networks());
        let warning = match networks.iter().find(is_outside) {
            Some(network) => {
                format!("network {network} of vehicle {name:?} is outside tunnel.vehicle_networks")
            }
            None if networks.is_empty() => {
                format!("the certificate of vehicle {name:?} has no network")
            }
            None => return self.remove_vehicle(name),
        };
        let previous = (self.warnings.lock().unwrap()).insert(name.to_owned(), warning.clone());
        if previous.as_ref() != Some(&warning) {
            warn!("{warning}");
        }
    }

    pub fn remove_vehicle(&self, name: &str) {
        self.warnings.lock().unwrap().remove(name);
    }

    pub fn list_warnings(&self) -> Vec<String> {
        let warnings = self.warnings.lock().unwrap();
        warnings.values().take(MAX_LISTED_COUNT).cloned().collect()
    }
}
