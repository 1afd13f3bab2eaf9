//! Which vehicle has which address.
//!
//! Invariant: an address belongs to the latest certificate that names a network around it, however long
//! that network's prefix is, and whether or not its vehicle is connected.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;

/// What a vehicle's verified certificate says.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Claim {
    /// The vehicle's name.
    pub name: Arc<str>,
    /// Its networks.
    pub networks: Vec<IpNet>,
    /// Orders certificates by the time of their issue. The greater name wins a tie, on every hub alike.
    pub issue_time: u64,
}

#[derive(Default)]
pub(super) struct AddressTable {
    claims: HashMap<Arc<str>, Claim>,
    /// The issue time and the name of each claim to a network.
    claimants: HashMap<IpNet, Vec<(u64, Arc<str>)>>,
    /// How many claimed networks have each address family (true for IPv6) and prefix length.
    length_counts: BTreeMap<(bool, u8), usize>,
}

impl AddressTable {
    pub fn get_claim(&self, name: &str) -> Option<&Claim> {
        self.claims.get(name)
    }

    pub fn list_names(&self) -> impl Iterator<Item = &Arc<str>> {
        self.claims.keys()
    }

    /// Replaces any claim with the same name.
    pub fn insert_claim(&mut self, claim: Claim) {
        self.remove_claim(&claim.name);
        for network in &claim.networks {
            let claimant = (claim.issue_time, Arc::clone(&claim.name));
            (self.claimants.entry(network.trunc()).or_default()).push(claimant);
            *self.length_counts.entry(get_length(network)).or_default() += 1;
        }
        self.claims.insert(Arc::clone(&claim.name), claim);
    }

    pub fn remove_claim(&mut self, name: &str) {
        let Some(claim) = self.claims.remove(name) else {
            return;
        };
        for network in &claim.networks {
            let claimants = self.claimants.entry(network.trunc()).or_default();
            claimants.retain(|(_, other)| *other != claim.name);
            if claimants.is_empty() {
                self.claimants.remove(&network.trunc());
            }
            *self.length_counts.entry(get_length(network)).or_default() -= 1;
        }
        self.length_counts.retain(|_, count| *count > 0);
    }

    pub fn find_owner(&self, address: IpAddr) -> Option<&Arc<str>> {
        let lengths = self.length_counts.keys();
        let networks = (lengths.filter(|(is_ipv6, _)| *is_ipv6 == address.is_ipv6()))
            .filter_map(|(_, length)| IpNet::new(address, *length).ok());
        let claimants = networks.filter_map(|network| self.claimants.get(&network.trunc()));
        Some(&claimants.flatten().max()?.1)
    }
}

fn get_length(network: &IpNet) -> (bool, u8) {
    (network.addr().is_ipv6(), network.prefix_len())
}
