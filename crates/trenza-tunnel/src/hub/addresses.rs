//! Which vehicle has which address.
//!
//! Invariant: an address belongs to the vehicle of the latest valid certificate that names a network around it,
//! however long that network's prefix is, and whether or not the vehicle is connected. A stream may use the
//! address only if its own certificate names it too.

use std::collections::{BTreeMap, HashMap};
use std::net::IpAddr;
use std::sync::Arc;

use ipnet::IpNet;
use parking_lot::RwLock;

use crate::flow::is_within;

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

/// The networks of the certificate that the streams of one session use at present.
#[derive(Debug)]
pub struct SessionClaim {
    name: Arc<str>,
    networks: RwLock<Vec<IpNet>>,
}

impl SessionClaim {
    /// For a session whose first certificate says `claim`.
    pub fn new(claim: Claim) -> Arc<Self> {
        Arc::new(Self {
            name: claim.name,
            networks: RwLock::new(claim.networks),
        })
    }

    /// Applies the `networks` of the session's next certificate to its open streams.
    pub fn set_networks(&self, networks: Vec<IpNet>) {
        *self.networks.write() = networks;
    }

    pub(super) fn name(&self) -> &Arc<str> {
        &self.name
    }

    pub(super) fn has_address(&self, address: IpAddr) -> bool {
        is_within(&self.networks.read(), address)
    }
}

#[derive(Default)]
pub(super) struct AddressTable {
    /// The issue time and the name of each claim to a network. Equal claims are listed once each.
    claimants: HashMap<IpNet, Vec<(u64, Arc<str>)>>,
    /// How many claimed networks have each address family (true for IPv6) and prefix length.
    length_counts: BTreeMap<(bool, u8), usize>,
}

impl AddressTable {
    pub fn insert_claim(&mut self, claim: &Claim, network: IpNet) {
        let claimant = (claim.issue_time, Arc::clone(&claim.name));
        (self.claimants.entry(network.trunc()).or_default()).push(claimant);
        *self.length_counts.entry(get_length(&network)).or_default() += 1;
    }

    pub fn remove_claim(&mut self, claim: &Claim, network: IpNet) {
        let claimant = (claim.issue_time, Arc::clone(&claim.name));
        let Some(claimants) = self.claimants.get_mut(&network.trunc()) else {
            return;
        };
        if let Some(index) = claimants.iter().position(|other| *other == claimant) {
            claimants.swap_remove(index);
            *self.length_counts.entry(get_length(&network)).or_default() -= 1;
        }
        if claimants.is_empty() {
            self.claimants.remove(&network.trunc());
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
