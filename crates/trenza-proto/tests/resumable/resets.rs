//! What a reset does to the bytes that wait in a stream's pipes.

use std::time::Duration;

use trenza_proto::resumable::{Hedging, StreamError, StreamKind};

use crate::application::Traffic;
use crate::network::{ACCEPTOR, CLIENT, Network};
use crate::testbed::{Fault, Testbed, VERDICT_DELAY};

#[test]
fn no_byte_that_waits_for_a_slow_link_is_delivered_after_a_reset() {
    for side in [CLIENT, ACCEPTOR] {
        let mut network = Network::new(0);
        network.byte_durations[side] = Duration::from_micros(200);
        let traffic = Traffic {
            start: network.now,
            interval: Duration::from_millis(20),
            message_length: 200,
            message_count: 1500,
            content_seed: 1,
        };
        let mut testbed = Testbed::new(network, StreamKind::Bytes, Hedging::Off, [traffic; 2]);
        testbed.run_for(Duration::from_secs(5));
        testbed.applications[side][0].stream.reset(0);
        testbed.run_for(2 * testbed.network.one_way_delay);
        let read_count = testbed.stores[1 - side].read_count;
        testbed.run_for(Duration::from_secs(5));
        assert_eq!(testbed.stores[1 - side].read_count, read_count);
        let error = testbed.applications[1 - side][0].stream.error();
        assert_eq!(error, Some(StreamError::Reset(0)));
    }
}

#[test]
fn reset_after_a_gateways_crash_reaches_the_peer_before_the_verdict() {
    // With one message the attachment is idle at the reset, and otherwise it is replaced.
    for message_count in [1, 1500] {
        let network = Network::new(0);
        let traffic = [message_count, 1500].map(|message_count| Traffic {
            start: network.now,
            interval: Duration::from_millis(20),
            message_length: 200,
            message_count,
            content_seed: 1,
        });
        let mut testbed = Testbed::new(network, StreamKind::Bytes, Hedging::Off, traffic);
        testbed.run_for(Duration::from_secs(8));
        testbed.apply_fault(Fault::Crash(0, Duration::from_secs(30)));
        testbed.run_for(Duration::from_millis(100));
        testbed.applications[CLIENT][0].stream.reset(0);
        testbed.run_for(VERDICT_DELAY / 2);
        let mut acceptors = testbed.applications[ACCEPTOR].iter();
        assert!(acceptors.all(|each| each.stream.error() == Some(StreamError::Reset(0))));
    }
}
