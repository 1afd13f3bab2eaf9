//! The address that a path has left at an apparent NAT rebinding.
//!
//! An observer that races copies and forwards the challenge looks like a NAT (RFC 9000 section 9.3.3).
//! After a real rebinding, however, the old address neither sends nor answers. If it does both, one of
//! the two is an observer, and their packets do not show which. The path then returns only to an address
//! that is closer to its first one, because a NAT takes its addresses from its own network.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use super::Path;
use crate::{FourTuple, Instant};

/// The address is forgotten after this silence. A client probes a link that does not answer far more often.
const MAX_SILENCE: Duration = Duration::from_secs(30);
/// A shorter common prefix does not suggest one operator's network.
const MIN_IPV4_PREFIX_LENGTH: u32 = 16;
const MIN_IPV6_PREFIX_LENGTH: u32 = 32;

pub(super) struct Displacement {
    /// The path's address before its first apparent rebinding.
    origin: SocketAddr,
    address: Option<DisplacedAddress>,
}

#[derive(Clone, Copy)]
struct DisplacedAddress {
    route: FourTuple,
    deadline: Instant,
    /// Whether a duplicate has come from it since the path left.
    is_sending: bool,
}

/// The length of the common prefix, plus one if the ports are equal too. Zero for different networks.
fn compute_proximity(origin: SocketAddr, address: SocketAddr) -> u32 {
    let (length, min_length) = match (origin.ip().to_canonical(), address.ip().to_canonical()) {
        (IpAddr::V4(first), IpAddr::V4(second)) => (
            (first.to_bits() ^ second.to_bits()).leading_zeros(),
            MIN_IPV4_PREFIX_LENGTH,
        ),
        (IpAddr::V6(first), IpAddr::V6(second)) => (
            (first.to_bits() ^ second.to_bits()).leading_zeros(),
            MIN_IPV6_PREFIX_LENGTH,
        ),
        _ => return 0,
    };
    match length >= min_length {
        true => length + u32::from(origin == address),
        false => 0,
    }
}

impl Path {
    /// The path is about to move to `target`.
    pub(super) fn record_displacement(
        &mut self,
        now: Instant,
        target: FourTuple,
        is_rebinding: bool,
    ) {
        if !is_rebinding {
            self.displacement = None;
            return;
        }
        let displacement = self.displacement.get_or_insert_with(|| {
            Box::new(Displacement {
                origin: self.route.remote,
                address: None,
            })
        });
        let earlier = displacement
            .address
            .filter(|earlier| now < earlier.deadline);
        let current = DisplacedAddress {
            route: self.route,
            deadline: now + MAX_SILENCE,
            is_sending: false,
        };
        let get_proximity = |route: FourTuple| compute_proximity(displacement.origin, route.remote);
        // An observer may change its own address, so an earlier one stays eligible.
        let addresses = [
            earlier.filter(|earlier| earlier.is_sending),
            Some(current),
            earlier,
        ];
        displacement.address = (addresses.into_iter().flatten())
            .find(|address| get_proximity(address.route) > get_proximity(target));
    }

    /// Records a duplicate from `source`. Returns whether that is the displaced address.
    pub(super) fn record_displaced_packet(&mut self, now: Instant, source: FourTuple) -> bool {
        let Some(displacement) = &mut self.displacement else {
            return false;
        };
        let address = &mut displacement.address;
        address.take_if(|address| address.deadline <= now);
        let Some(address) = address.as_mut().filter(|address| address.route == source) else {
            return false;
        };
        (address.deadline, address.is_sending) = (now + MAX_SILENCE, true);
        true
    }

    /// The index of the displaced address's candidate, if it has sent and has answered a challenge.
    pub(super) fn find_returned_candidate(&self) -> Option<usize> {
        let displaced =
            (self.displacement.as_ref()?.address).filter(|address| address.is_sending)?;
        (self.candidates().iter())
            .position(|candidate| candidate.route == displaced.route && candidate.result.is_some())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn proximity_is_the_common_prefix_within_one_network() {
        for (origin, address, expected) in [
            ("192.0.2.1:1", "192.0.2.1:1", 33),
            ("192.0.2.1:1", "192.0.2.1:2", 32),
            ("[::ffff:192.0.2.1]:1", "[::ffff:192.0.2.129]:1", 24),
            ("[::ffff:192.0.2.1]:1", "[::ffff:198.51.100.1]:1", 0),
            ("[2001:db8::1]:1", "[2001:db8:8000::1]:1", 32),
            ("[2001:db8::1]:1", "[3fff::1]:1", 0),
            ("[2001:db8::1]:1", "192.0.2.1:1", 0),
        ] {
            let proximity = compute_proximity(origin.parse().unwrap(), address.parse().unwrap());
            assert_eq!(proximity, expected, "{origin}, {address}");
        }
    }
}
