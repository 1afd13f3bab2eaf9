//! A stream whose one direction is faster than its link.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use trenza_proto::resumable::{Attach, Expiry, Hedging, RouteId, RouteTable, Stream, StreamKind};

use crate::application::Traffic;
use crate::network::{ACCEPTOR, CLIENT, Network};
use crate::sessions::{build_attach, get_id};
use crate::testbed::{Fault, OWNER, Testbed};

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

/// `side` must get the answer to its ping within three round trips, while `sending_side` has a backlog.
#[track_caller]
fn assert_prompt_answer(hedging: Hedging, sending_side: usize, side: usize) {
    let mut testbed = create_testbed(StreamKind::Bytes, hedging, sending_side, SILENCE_MS);
    testbed.routes.standby = None;
    testbed.run_for(Duration::from_secs(20));
    let time = testbed.network.now;
    (testbed.applications[side][0].stream).request_confirmation(time);
    testbed.run_for(6 * testbed.network.one_way_delay);
    let poll = testbed.applications[side][0].stream.poll_confirmation(time);
    assert!(poll.is_ready(), "late answer: {hedging:?}, side = {side}");
}

#[test]
fn a_request_does_not_wait_behind_its_senders_backlog() {
    for side in [CLIENT, ACCEPTOR] {
        for hedging in [Hedging::Off, Hedging::Delayed] {
            assert_prompt_answer(hedging, side, side);
        }
    }
}

/// An open bug: the acceptor would copy every byte to an attachment for reports.
#[test]
#[should_panic(expected = "late answer")]
fn known_issue_permanent_hedging_with_one_gateway_answers_beside_a_backlog() {
    assert_prompt_answer(Hedging::Permanent, ACCEPTOR, CLIENT);
}

/// A node must confirm its client within the recovery bound, while the pipe holds `capacity` bytes of an
/// upload.
#[track_caller]
fn assert_node_confirms_client(capacity: u64) {
    let mut testbed = create_testbed(StreamKind::Distributed, Hedging::Off, CLIENT, SILENCE_MS);
    testbed.network.capacity = capacity;
    testbed.run_for(Duration::from_secs(20));
    let time = testbed.network.now;
    (testbed.applications[ACCEPTOR][0].stream).request_confirmation(time);
    testbed.run_for(Duration::from_millis(1090));
    let node = testbed.applications[ACCEPTOR].last().unwrap();
    let poll = node.stream.poll_confirmation(time);
    assert_eq!(poll, Poll::Ready(Ok(())), "late answer");
}

#[test]
fn a_node_gets_its_answer_beside_an_upload_that_was_buffered_for_a_faster_link() {
    assert_node_confirms_client(256 << 10);
}

#[test]
fn a_client_gets_its_answer_beside_a_distributed_download_that_was_buffered_for_a_faster_link() {
    let mut testbed = create_testbed(StreamKind::Distributed, Hedging::Off, ACCEPTOR, SILENCE_MS);
    testbed.run_for(Duration::from_secs(20));
    let time = testbed.network.now;
    (testbed.applications[CLIENT][0].stream).request_confirmation(time);
    testbed.run_for(Duration::from_millis(1090));
    let poll = testbed.applications[CLIENT][0]
        .stream
        .poll_confirmation(time);
    assert_eq!(poll, Poll::Ready(Ok(())));
}

/// An open bug: a distributed stream has no attachment for reports, and keeps a pipe with a short backlog.
#[test]
#[should_panic(expected = "late answer")]
fn known_issue_node_gets_its_answer_beside_a_short_backlog() {
    assert_node_confirms_client(100 << 10);
}

#[test]
fn the_sender_of_a_backlog_sees_steady_progress() {
    for kind in [StreamKind::Bytes, StreamKind::Distributed] {
        for side in [CLIENT, ACCEPTOR] {
            let mut testbed = create_testbed(kind, Hedging::Off, side, SILENCE_MS);
            testbed.run_for(Duration::from_secs(20));
            for _ in 0..100 {
                let read_count = testbed.stores[1 - side].read_count;
                testbed.run_for(Duration::from_millis(600));
                let offset = testbed.applications[side][0].stream.confirmed_offset();
                assert!(offset >= read_count, "{kind:?}, side = {side}");
            }
        }
    }
}

#[test]
fn a_new_attachment_does_not_repeat_what_the_client_has() {
    let mut network = Network::new(0);
    let (now, attach) = (network.now, build_attach(get_id(0, 0), StreamKind::Bytes));
    let mut stream = Stream::accept(now, &attach, Arc::default());
    stream.write(now, &[0; 10_000]).unwrap();
    for (gateway, received_offset) in [(0, 0), (1, 9000)] {
        let pipe = network.add_pipe(gateway, OWNER);
        let attach = Attach {
            sequence: gateway as u64,
            received_offset,
            ..attach
        };
        stream.attach(now, &mut network.get_end(ACCEPTOR), &attach, pipe);
        stream.transmit(now, &mut network.get_end(ACCEPTOR));
    }
    let length = network.sent_bytes[1][ACCEPTOR];
    assert!((1000..1100).contains(&length), "length = {length}");
}

/// The gateway loses the acceptor, and still delivers the download that it has buffered.
#[track_caller]
fn assert_download_leaves_gateway(is_reported: bool) {
    let mut testbed = create_testbed(StreamKind::Bytes, Hedging::Off, ACCEPTOR, SILENCE_MS);
    let table = Arc::<RouteTable>::default();
    (testbed.applications[CLIENT][0].stream).set_route_table(Arc::clone(&table));
    testbed.run_for(Duration::from_secs(20));
    for pipe in testbed.network.pipes.values_mut() {
        pipe.buffered_length = pipe.directions[CLIENT].written_length;
    }
    testbed.apply_fault(Fault::LoseBackend(0, Duration::from_secs(5)));
    testbed.run_for(Duration::from_millis(500));
    if is_reported {
        table.report_silence(RouteId(0));
    }
    testbed.run_for(Duration::from_millis(590));
    let length = testbed.network.sent_bytes[1][ACCEPTOR];
    assert!(length > 1000, "the download has not moved");
}

#[test]
fn buffered_bytes_do_not_refute_a_gateways_report_of_silence() {
    assert_download_leaves_gateway(true);
}

/// An open bug: without the gateway's report, its buffered bytes postpone the deadline of each probe.
#[test]
#[should_panic(expected = "has not moved")]
fn known_issue_download_leaves_a_gateway_that_reports_no_silence() {
    assert_download_leaves_gateway(false);
}
