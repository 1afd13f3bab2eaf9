//! The identity of a directory store, and what gateways tell each other about it.
//!
//! Invariant: among directories with a common ancestor, a claim admits only the claimed one and
//! those of a later epoch. It says nothing about unrelated stores, which other nodes may have.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use serde::{Deserialize, Serialize};
use tokio::sync::SetOnce;

#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct StoreId {
    pub id: String,
    /// 0 if a gateway has created the ID. Each `trenza store` command assigns a higher one.
    pub epoch: u64,
    /// The IDs that this one replaces, and the markers of releases that had no ID.
    pub ancestors: BTreeSet<String>,
}

impl StoreId {
    pub fn generate(epoch: u64, ancestors: BTreeSet<String>) -> Self {
        Self {
            id: hex::encode(rand::random::<[u8; 16]>()),
            epoch,
            ancestors,
        }
    }

    /// The ID and its ancestors.
    pub fn list_lineage(&self) -> impl Iterator<Item = &String> {
        self.ancestors.iter().chain([&self.id])
    }

    pub fn is_related_to(&self, other: &Self) -> bool {
        (self.list_lineage()).any(|id| *id == other.id || other.ancestors.contains(id))
    }
}

/// States that the gateway with `marker` uses `store`, and has written `generation` there.
#[derive(Clone, Debug, Deserialize, PartialEq, Serialize)]
pub struct StoreClaim {
    pub store: StoreId,
    #[serde(with = "hex")]
    pub marker: [u8; 16],
    pub generation: u64,
}

/// Why a directory with a valid ID file is not the store.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Conflict {
    #[error("store {id:?} of epoch {epoch} has replaced it")]
    Successor { id: String, epoch: u64 },
    #[error("another copy, store {id:?}, has the same epoch {epoch}")]
    Rival { id: String, epoch: u64 },
    #[error(
        "it is an earlier state of the store, such as a disk's clone, with generation {stored} \
         instead of {expected}"
    )]
    EarlierState { stored: u64, expected: u64 },
}

impl StoreClaim {
    /// Judges a directory that has the ID `candidate`, and `stored_generation` for this claim's marker.
    pub fn find_conflict(&self, candidate: &StoreId, stored_generation: u64) -> Option<Conflict> {
        let (id, epoch) = (self.store.id.clone(), self.store.epoch);
        if candidate.id == id {
            (stored_generation < self.generation).then_some(Conflict::EarlierState {
                stored: stored_generation,
                expected: self.generation,
            })
        } else if candidate.epoch > epoch || !candidate.is_related_to(&self.store) {
            None
        } else if candidate.epoch == epoch {
            // At epoch 0, the ancestors are the gateways that have used a directory. A copy of what
            // only one has used is no move of a shared store, but the start of another node's own.
            let common_count = candidate
                .ancestors
                .intersection(&self.store.ancestors)
                .count();
            (epoch > 0 || common_count > 1).then_some(Conflict::Rival { id, epoch })
        } else {
            Some(Conflict::Successor { id, epoch })
        }
    }
}

/// The claims of a node and of its peers. No method accesses a disk.
#[derive(Default)]
pub struct StoreClaims {
    own_claims: Mutex<Vec<StoreClaim>>,
    /// The latest claims of each source, by its description. They stay valid while that peer is down.
    peer_claims: Mutex<BTreeMap<String, Vec<StoreClaim>>>,
    first_query_end: SetOnce<()>,
}

impl StoreClaims {
    pub fn list_own_claims(&self) -> Vec<StoreClaim> {
        self.own_claims.lock().unwrap().clone()
    }

    pub(super) fn set_own_claims(&self, claims: Vec<StoreClaim>) {
        *self.own_claims.lock().unwrap() = claims;
    }

    pub fn record_answer(&self, address: &str, claims: Vec<StoreClaim>) {
        if !claims.is_empty() {
            (self.peer_claims.lock().unwrap()).insert(format!("the node at {address}"), claims);
        }
    }

    /// Records what `trenza store` announces from another node, whose gateway may be stopped.
    pub fn record_adoption(&self, store: StoreId) {
        let source = format!("the `trenza store` command for {:?}", store.id);
        let (marker, generation) = Default::default();
        let claim = StoreClaim {
            store,
            marker,
            generation,
        };
        self.peer_claims.lock().unwrap().insert(source, vec![claim]);
    }

    pub(super) fn list_peer_claims(&self) -> BTreeMap<String, Vec<StoreClaim>> {
        self.peer_claims.lock().unwrap().clone()
    }

    /// Call it once every peer has answered or timed out. No receipt precedes that.
    pub fn end_first_query(&self) {
        let _ = self.first_query_end.set(());
    }

    pub(super) fn has_first_query_ended(&self) -> bool {
        self.first_query_end.initialized()
    }

    pub(super) async fn wait_for_first_query(&self) {
        self.first_query_end.wait().await;
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn admits(store: &StoreId, candidate: &StoreId) -> bool {
        let claim = StoreClaim {
            store: store.clone(),
            marker: [0; 16],
            generation: 0,
        };
        claim.find_conflict(candidate, 0).is_none()
    }

    #[test]
    fn no_two_copies_of_one_store_admit_each_other_after_any_adoptions() {
        for seed in 0..200 {
            let mut random = StdRng::seed_from_u64(seed);
            let create_origin = |origin| (origin, StoreId::generate(0, BTreeSet::new()));
            let mut stores = Vec::from([0, 1].map(create_origin));
            for _ in 0..12 {
                let (origin, parent) = stores[random.random_range(0..stores.len())].clone();
                let epoch = parent.epoch + random.random_range(1..3);
                let child = StoreId::generate(epoch, parent.list_lineage().cloned().collect());
                assert!(admits(&parent, &child), "seed {seed}");
                stores.push((origin, child));
            }
            for (left_origin, left) in &stores {
                for (right_origin, right) in &stores {
                    assert_eq!(
                        admits(left, right) && admits(right, left),
                        left == right || left_origin != right_origin,
                        "seed {seed}"
                    );
                }
            }
        }
    }
}
