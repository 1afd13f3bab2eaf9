//! Which gateway a client prefers.

use std::cmp::Reverse;

use crate::crypto::MacKey;

/// The indices of `gateways`, best first for `client_name`, by rendezvous hashing.
///
/// The order of two gateways depends only on their names and the client's, so adding or removing
/// one moves only the clients that rank it first, and spreads them evenly over the others.
pub fn rank_gateways<T: AsRef<str>>(client_name: &str, gateways: &[T]) -> Vec<usize> {
    let key = MacKey::new(client_name.as_bytes());
    let mut indices: Vec<usize> = (0..gateways.len()).collect();
    indices.sort_by_cached_key(|index| {
        Reverse(key.compute_mac::<8>(gateways[*index].as_ref().as_bytes()))
    });
    indices
}

#[cfg(test)]
mod tests {
    use super::*;

    const GATEWAYS: [&str; 3] = ["10.0.0.1:4433", "10.0.0.2:4433", "10.0.0.3:4433"];

    fn rank_names<'a>(vehicle: usize, gateways: &[&'a str]) -> Vec<&'a str> {
        let ranking = rank_gateways(&format!("ambulance-{vehicle:04}"), gateways);
        ranking.into_iter().map(|index| gateways[index]).collect()
    }

    #[test]
    fn every_order_is_equally_common() {
        let mut counts = std::collections::HashMap::new();
        for vehicle in 0..2400 {
            *counts.entry(rank_names(vehicle, &GATEWAYS)).or_insert(0) += 1;
        }
        assert_eq!(counts.len(), 6);
        assert!(
            counts.values().all(|count| (330..470).contains(count)),
            "{counts:?}"
        );
    }

    #[test]
    fn removing_or_reordering_gateways_keeps_the_ranking_of_the_others() {
        for vehicle in 0..100 {
            let mut expected = rank_names(vehicle, &GATEWAYS);
            expected.retain(|gateway| *gateway != GATEWAYS[1]);
            assert_eq!(rank_names(vehicle, &[GATEWAYS[2], GATEWAYS[0]]), expected);
        }
    }
}
