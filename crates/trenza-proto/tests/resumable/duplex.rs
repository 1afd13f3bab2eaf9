//! Much data in both directions of one stream.

use std::time::Duration;

use trenza_proto::resumable::{Hedging, StreamKind};

use crate::application::Traffic;
use crate::network::{ACCEPTOR, CLIENT, Network};
use crate::testbed::{Fault, Testbed};

#[test]
fn the_backlog_of_a_slow_direction_does_not_stall_the_other() {
    for (slow_side, is_moved) in [(CLIENT, false), (ACCEPTOR, false), (CLIENT, true)] {
        let network = Network::new(0);
        let traffic = [0, 1].map(|content_seed| Traffic {
            start: network.now,
            interval: Duration::from_millis(100),
            message_length: 100_000,
            message_count: 200,
            content_seed,
        });
        let mut testbed = Testbed::new(network, StreamKind::Bytes, Hedging::Off, traffic);
        if is_moved {
            testbed.schedule_fault(Duration::from_secs(1), Fault::Drain(0));
        }
        testbed.run_for(Duration::from_secs(2));
        // This is 80 kbit/s.
        testbed.network.byte_durations[slow_side] = Duration::from_micros(100);
        testbed.run_for(Duration::from_secs(19));
        let store = &testbed.stores[slow_side];
        assert!(store.has_clean_end, "slow_side = {slow_side}");
        assert!(
            store.worst_age < Duration::from_millis(200),
            "{:?}",
            store.worst_age
        );
        assert_eq!(testbed.network.pipes.len(), 2);
    }
}
