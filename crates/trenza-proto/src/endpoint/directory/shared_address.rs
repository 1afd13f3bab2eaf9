//! Detecting an address that several running nodes share, although no balancer can route their connections.
//!
//! A balancer that hashes source addresses sends a connection's other paths, and each new address, to a node
//! that does not know it. Only one that reads the connection ID (QUIC-LB) keeps a connection on its node.

use std::net::SocketAddr;
use std::time::Duration;

use crate::Instant;
use crate::wire::TransportParameters;

/// A detection is reported for this long, unless it is repeated.
const REPORT_DURATION: Duration = Duration::from_secs(3600);

/// An unsupported set-up: connections to `address` stall whenever a link's address changes.
#[derive(Clone, Copy, Debug, Eq, PartialEq, thiserror::Error)]
#[error(
    "unsupported load balancer: nodes {} and {} share {address}; list each node, or set load_balancer_key",
    node_ids[0], node_ids[1]
)]
pub struct SharedAddress {
    /// The address that the client has dialled.
    pub address: SocketAddr,
    /// Two nodes that were running at once, and have both answered there.
    pub node_ids: [u64; 2],
}

#[derive(Default)]
pub(super) struct SharingDetector {
    /// The node of the latest handshake, and that handshake's time.
    latest: Option<(u64, Instant)>,
    detection: Option<([u64; 2], Instant)>,
}

impl SharingDetector {
    /// A node that has started after the previous handshake may have replaced that one, which is no fault.
    pub(super) fn record_handshake(&mut self, now: Instant, parameters: &TransportParameters) {
        let stated = parameters.unbalanced_node_id.zip(parameters.uptime_ms);
        let previous = std::mem::replace(&mut self.latest, stated.map(|(id, _)| (id, now)));
        if let Some(((node_id, uptime_ms), (previous_id, time))) = stated.zip(previous)
            && node_id != previous_id
            && Duration::from_millis(uptime_ms) > now - time
        {
            self.detection = Some(([previous_id.min(node_id), previous_id.max(node_id)], now));
        }
    }

    pub(super) fn find_fault(&self, now: Instant, address: SocketAddr) -> Option<SharedAddress> {
        let (node_ids, _) = (self.detection).filter(|(_, time)| now - *time < REPORT_DURATION)?;
        Some(SharedAddress { address, node_ids })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_nodes_that_ran_at_once_without_a_key_share_an_address() {
        let address = SocketAddr::from(([192, 0, 2, 1], 4433));
        let get_time = |seconds| Instant::ZERO + Duration::from_secs(seconds);
        for (node_id, uptime_ms, expected) in [
            (Some(2), 11_000, Some([1, 2])),
            (Some(2), 9000, None),
            (Some(1), 11_000, None),
            (None, 11_000, None),
        ] {
            let mut detector = SharingDetector::default();
            for (time_s, unbalanced_node_id) in [(10, Some(1)), (20, node_id)] {
                let parameters = TransportParameters {
                    unbalanced_node_id,
                    uptime_ms: Some(uptime_ms),
                    ..TransportParameters::default()
                };
                detector.record_handshake(get_time(time_s), &parameters);
            }
            let fault = detector.find_fault(get_time(30), address);
            assert_eq!(fault.map(|fault| fault.node_ids), expected);
            assert_eq!(detector.find_fault(get_time(3620), address), None);
        }
    }
}
