//! A stream whose one direction is faster than its link.

use std::task::Poll;
use std::time::Duration;

use trenza_proto::resumable::{Expiry, Hedging, StreamKind};

use crate::application::Traffic;
use crate::network::{ACCEPTOR, CLIENT, Network};
use crate::testbed::{Fault, Testbed};

const DATAGRAMS: StreamKind = StreamKind::Datagrams(Expiry {
    deadline: Duration::from_secs(3),
    max_extension: Duration::from_secs(7),
});
const SILENCE_MS: u64 = 100_000;

/// `sending_side` writes 100 kB/s into a link of 50 kB/s, and the other side 1 kB each `interval_ms`.
fn create_testbed(
    kind: StreamKind,
    hedging: Hedging,
    sending_side: usize,
    interval_ms: u64,
) -> Testbed {
    let mut network = Network::new(0);
    network.byte_durations[sending_side] = Duration::from_micros(20);
    network.max_write_length = 1200;
    let traffic = [CLIENT, ACCEPTOR].map(|side| Traffic {
        start: network.now,
        interval: Duration::from_millis(if side == sending_side {
            10
        } else {
            interval_ms
        }),
        message_length: 1000,
        message_count: 10_000,
        content_seed: 1,
    });
    Testbed::new(network, kind, hedging, traffic)
}

#[test]
fn the_confirmation_after_a_pause_does_not_wait_behind_the_backlog() {
    let cases = [CLIENT, ACCEPTOR].map(|side| [(side, Hedging::Off), (side, Hedging::Delayed)]);
    for (paused_side, hedging) in cases.concat() {
        let mut testbed = create_testbed(StreamKind::Bytes, hedging, 1 - paused_side, SILENCE_MS);
        (testbed.routes.standby).take_if(|_| hedging == Hedging::Delayed);
        testbed.run_for(Duration::from_secs(20));
        let pause_end = testbed.network.now;
        (testbed.applications[paused_side][0].stream).request_confirmation(pause_end);
        testbed.run_for(6 * testbed.network.one_way_delay);
        let poll = (testbed.applications[paused_side][0].stream).poll_confirmation(pause_end);
        assert_eq!(
            poll,
            Poll::Ready(Ok(())),
            "paused_side = {paused_side}, {hedging:?}"
        );
    }
}

#[test]
fn excess_datagrams_on_a_slow_link_do_not_extend_their_deadline() {
    for sending_side in [CLIENT, ACCEPTOR] {
        let mut testbed = create_testbed(DATAGRAMS, Hedging::Off, sending_side, SILENCE_MS);
        testbed.run_for(Duration::from_secs(60));
        let worst_age = testbed.stores[1 - sending_side].worst_age;
        assert!(worst_age < Duration::from_secs(4), "{worst_age:?}");
    }
}

#[test]
fn the_backlog_of_one_direction_does_not_delay_the_confirmation_of_the_other() {
    for hedging in [Hedging::Off, Hedging::Delayed] {
        let mut testbed = create_testbed(DATAGRAMS, hedging, ACCEPTOR, 80);
        testbed.run_for(Duration::from_secs(3));
        let stream = &testbed.applications[CLIENT][0].stream;
        let age = stream.unconfirmed_age(testbed.network.now);
        assert!(age < Duration::from_millis(400), "{hedging:?}: {age:?}");
    }
}

#[test]
fn reports_still_pass_the_backlog_of_a_hedged_flow_after_its_expiries() {
    let mut testbed = create_testbed(DATAGRAMS, Hedging::Delayed, ACCEPTOR, 80);
    let ages = (0..600).map(|_| {
        testbed.run_for(Duration::from_millis(100));
        (testbed.applications[CLIENT][0].stream).unconfirmed_age(testbed.network.now)
    });
    let worst_age = ages.max().unwrap();
    assert!(worst_age < Duration::from_millis(1090), "{worst_age:?}");
}

#[test]
fn a_planned_move_does_not_pause_a_feed_behind_its_replies() {
    let mut testbed = create_testbed(DATAGRAMS, Hedging::Delayed, ACCEPTOR, 80);
    testbed.network.queue_delay = Duration::from_millis(20);
    testbed.run_for(Duration::from_secs(60));
    let age = testbed.stores[ACCEPTOR].worst_age;
    assert!(age < Duration::from_millis(500), "{age:?}");
}

#[test]
fn a_stream_with_a_backlog_leaves_a_drained_gateway() {
    for sending_side in [CLIENT, ACCEPTOR] {
        for hedging in [Hedging::Off, Hedging::Delayed] {
            let mut testbed = create_testbed(StreamKind::Bytes, hedging, sending_side, 100);
            testbed.run_for(Duration::from_secs(20));
            testbed.apply_fault(Fault::Drain(0));
            testbed.run_for(Duration::from_secs(1));
            let mut pipes = testbed.network.pipes.values();
            assert!(
                pipes.all(|pipe| pipe.gateway != 0),
                "{sending_side}, {hedging:?}"
            );
        }
    }
}

#[test]
fn an_upload_with_a_backlog_leaves_a_gateway_that_has_lost_the_acceptor() {
    let mut testbed = create_testbed(StreamKind::Bytes, Hedging::Off, CLIENT, SILENCE_MS);
    testbed.run_for(Duration::from_secs(20));
    testbed.apply_fault(Fault::LoseBackend(0, Duration::from_secs(5)));
    let read_count = testbed.stores[ACCEPTOR].read_count;
    testbed.run_for(Duration::from_secs(3));
    assert!(
        testbed.stores[ACCEPTOR].read_count > read_count,
        "the upload has not moved"
    );
}

#[test]
fn a_flow_leaves_a_crashed_gateway_while_its_standby_has_a_backlog_of_replies() {
    for crash_ms in (3000..12_000).step_by(100) {
        let mut testbed = create_testbed(DATAGRAMS, Hedging::Delayed, ACCEPTOR, 80);
        testbed.run_for(Duration::from_millis(crash_ms));
        testbed.apply_fault(Fault::Crash(0, Duration::from_secs(5)));
        testbed.run_for(Duration::from_secs(6));
        let age = testbed.stores[ACCEPTOR].worst_age;
        assert!(
            age < Duration::from_millis(1090),
            "crash at {crash_ms} ms: {age:?}"
        );
    }
}
