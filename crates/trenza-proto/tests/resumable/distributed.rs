//! Streams whose attachments end at different nodes.

use std::time::Duration;

use trenza_proto::resumable::{Hedging, StreamError, StreamKind};

use crate::application::Traffic;
use crate::network::{ACCEPTOR, CLIENT, Network, get_gateway};
use crate::testbed::{Fault, Testbed};

#[test]
fn a_slow_reader_of_a_distributed_stream_gets_no_duplicates() {
    let network = Network::new(0);
    let traffic = [10, 400].map(|message_length| Traffic {
        start: network.now,
        interval: Duration::from_millis(20),
        message_length,
        message_count: 1500,
        content_seed: message_length,
    });
    let mut testbed = Testbed::new(network, StreamKind::Distributed, Hedging::Delayed, traffic);
    testbed.run_for(Duration::from_secs(2));
    // From here on, only this test reads, at half the rate of the feed.
    testbed.apply_fault(Fault::StopReader(CLIENT, Duration::from_secs(60)));
    for _ in 0..1000 {
        testbed.run_for(Duration::from_millis(20));
        let stream = &mut testbed.applications[CLIENT][0].stream;
        assert!(stream.read(&mut [0; 200]).is_ready());
    }
    assert_eq!(testbed.client_counters.stats().duplicate_bytes, 0);
}

const SECOND: Duration = Duration::from_secs(1);

/// The client writes `message_count` messages, one each second, and the nodes write nothing.
fn create_upload(hedging: Hedging, message_count: u64) -> Testbed {
    let network = Network::new(0);
    let traffic =
        [(SECOND, message_count), (10_000 * SECOND, 1)].map(|(interval, count)| Traffic {
            start: network.now,
            interval,
            message_length: 1000,
            message_count: count,
            content_seed: 1,
        });
    Testbed::new(network, StreamKind::Distributed, hedging, traffic)
}

fn get_client_error(testbed: &Testbed) -> Option<StreamError> {
    testbed.applications[CLIENT][0].stream.error()
}

#[test]
fn a_stream_leaves_a_node_that_drops_it_for_a_healthy_one() {
    for hedging in [Hedging::Off, Hedging::Delayed] {
        for (gateway, delay_ms) in [(0, 40), (0, 7000), (1, 40)] {
            let mut testbed = create_upload(hedging, 200);
            testbed.drop_delays[gateway] = Some(Duration::from_millis(delay_ms));
            testbed.run_for(300 * SECOND);
            let case = format!("{hedging:?}, gateway = {gateway}, delay_ms = {delay_ms}");
            assert_eq!(get_client_error(&testbed), None, "{case}");
            assert!(testbed.stores[ACCEPTOR].has_clean_end, "{case}");
            assert!(testbed.created_count < 310, "{case}");
        }
    }
}

#[test]
fn a_stream_fails_once_every_node_has_dropped_it_for_15_seconds() {
    for hedging in [Hedging::Off, Hedging::Delayed] {
        for delays_ms in [[40, 40], [1000, 1300], [7000, 7000], [20_000, 20_000]] {
            let mut testbed = create_upload(hedging, 1);
            let [first, second] = delays_ms.map(Duration::from_millis);
            testbed.drop_delays = [Some(first), Some(second), None];
            testbed.run_for(15 * SECOND);
            assert_eq!(get_client_error(&testbed), None);
            testbed.run_for(2 * SECOND + 3 * second);
            let error = get_client_error(&testbed);
            let expected = Some(StreamError::Detached);
            assert_eq!(error, expected, "{hedging:?}, {delays_ms:?}");
        }
    }
}

#[test]
fn an_idle_stream_survives_crashes_in_quick_succession() {
    let mut testbed = create_upload(Hedging::Off, 0);
    for _ in 0..10 {
        testbed.run_for(3 * SECOND);
        let gateway = get_gateway(testbed.routes.primary.unwrap());
        testbed.apply_fault(Fault::Verdict(gateway));
    }
    testbed.run_for(SECOND);
    assert_eq!(get_client_error(&testbed), None);
}
