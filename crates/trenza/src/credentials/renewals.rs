//! Certificates that peers have renewed while their connections were open.
//!
//! TLS cannot change a connection's certificate. A connection therefore outlives its certificate if
//! the same process has presented a later one, with the same name, in another handshake.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustls::pki_types::UnixTime;

use crate::PeerIdentity;

#[derive(Default)]
pub(super) struct Renewals {
    /// By name: the latest identity of each process that also has connections with an earlier one.
    identities: HashMap<String, Vec<(Arc<PeerIdentity>, u64)>>,
    /// Client: when it last asked its gateways for their certificates.
    last_query: Option<Instant>,
}

impl Renewals {
    /// Keeps those of the identities `presented` that expire after one of `peers` with their name,
    /// and their process if that is given.
    /// Returns whether any is new.
    pub fn update(
        &mut self,
        peers: &[(Arc<PeerIdentity>, Option<u64>)],
        presented: Vec<(Arc<PeerIdentity>, u64)>,
    ) -> bool {
        let mut first_expiries = HashMap::new();
        for (peer, process) in peers {
            let expiry = first_expiries
                .entry((peer.name().to_owned(), *process))
                .or_insert(peer.not_after);
            *expiry = peer.not_after.min(*expiry);
        }
        let is_renewal = |(identity, process): &(Arc<PeerIdentity>, u64)| {
            [Some(*process), None]
                .into_iter()
                .filter_map(|process| first_expiries.get(&(identity.name().to_owned(), process)))
                .any(|first| *first < identity.not_after)
        };
        self.identities.retain(|_, known| {
            known.retain(is_renewal);
            !known.is_empty()
        });
        let mut has_new = false;
        for (identity, process) in presented.into_iter().filter(is_renewal) {
            let known = self
                .identities
                .entry(identity.name().to_owned())
                .or_default();
            known.retain(|(old, other)| *other != process || old.not_after >= identity.not_after);
            if known.iter().all(|(_, other)| *other != process) {
                known.push((identity, process));
                has_new = true;
            }
        }
        has_new
    }

    /// The latest identity of each process that has renewed its certificate.
    pub fn list_identities(&self) -> impl Iterator<Item = &Arc<PeerIdentity>> {
        (self.identities.values().flatten()).map(|(identity, _)| identity)
    }

    /// Whether `process` has presented a later identity than `peer`.
    pub fn is_renewed(&self, peer: &PeerIdentity, process: Option<u64>) -> bool {
        let mut known = self.identities.get(peer.name()).into_iter().flatten();
        known.any(|(new, other)| Some(*other) == process && new.not_after > peer.not_after)
    }

    /// The processes that have presented a renewed identity named `name`, which `is_valid` accepts.
    pub fn list_processes(
        &self,
        name: &str,
        mut is_valid: impl FnMut(&PeerIdentity) -> bool,
    ) -> Vec<u64> {
        let known = self.identities.get(name).into_iter().flatten();
        known
            .filter_map(|(identity, process)| is_valid(identity).then_some(*process))
            .collect()
    }

    /// Client: returns true whenever the time until the first of `gateways` expires has halved.
    pub fn start_query(
        &mut self,
        now: UnixTime,
        gateways: &[(Arc<PeerIdentity>, Option<u64>)],
    ) -> bool {
        let renewed = self.list_identities();
        let remaining_s = (gateways.iter().map(|(identity, _)| identity).chain(renewed))
            .filter_map(|gateway| gateway.not_after.as_secs().checked_sub(now.as_secs()))
            .min();
        let last_query = self.last_query.get_or_insert_with(Instant::now);
        let is_due = remaining_s
            .is_some_and(|seconds| last_query.elapsed() >= Duration::from_secs(seconds.max(1)));
        if is_due {
            *last_query = Instant::now();
        }
        is_due
    }
}
