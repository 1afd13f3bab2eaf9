//! Faults that must not use up a stream's timeouts.

use std::time::Duration;

use trenza_proto::Instant;
use trenza_proto::resumable::{
    DETACHED_TIMEOUT, Hedging, HopStatus, PipeError, Pipes, Rejection, Stream, StreamError,
    StreamKind,
};

use crate::application::Traffic;
use crate::network::{ACCEPTOR, CLIENT, GATEWAY_COUNT, Network};
use crate::sessions::{build_attach, get_id};
use crate::testbed::{Fault, Testbed};

const SECOND: Duration = Duration::from_secs(1);

/// A message each second in both directions, for 10 minutes.
fn create_testbed() -> Testbed {
    let network = Network::new(0);
    let traffic = Traffic {
        start: network.now,
        interval: SECOND,
        message_length: 200,
        message_count: 600,
        content_seed: 1,
    };
    Testbed::new(network, StreamKind::Bytes, Hedging::Off, [traffic; 2])
}

#[track_caller]
fn assert_clean_ends(mut testbed: Testbed) {
    testbed.run_for(700 * SECOND);
    assert!(testbed.stores.iter().all(|store| store.has_clean_end));
}

#[test]
fn an_outage_between_two_refusals_does_not_count_as_an_unreachable_acceptor() {
    let mut testbed = create_testbed();
    testbed.run_for(5 * SECOND);
    testbed.network.is_acceptor_unreachable = true;
    testbed.run_for(10 * SECOND);
    let routes = std::mem::take(&mut testbed.routes);
    testbed.run_for(20 * SECOND);
    testbed.routes = routes;
    testbed.run_for(10 * SECOND);
    testbed.network.is_acceptor_unreachable = false;
    assert_clean_ends(testbed);
}

#[test]
fn a_new_stream_survives_an_outage_of_five_minutes_and_the_backlog_after_it() {
    let mut testbed = create_testbed();
    testbed.network.pause_ends = [testbed.network.now + 325 * SECOND; GATEWAY_COUNT];
    assert_clean_ends(testbed);
}

#[test]
fn a_client_that_answers_after_another_process_has_appeared_survives_a_loss_of_its_gateways() {
    let mut testbed = create_testbed();
    testbed.run_for(5 * SECOND);
    (testbed.applications[ACCEPTOR][0].stream).mark_superseded(testbed.network.now);
    testbed.run_for(SECOND / 2);
    let routes = std::mem::take(&mut testbed.routes);
    testbed.apply_fault(Fault::LoseBackend(0, Duration::ZERO));
    testbed.run_for(10 * SECOND);
    testbed.routes = routes;
    assert_clean_ends(testbed);
}

#[test]
fn a_stream_whose_class_has_no_link_survives_the_loss_of_its_attachments() {
    for fault in [Fault::Upgrade, Fault::Verdict(0)] {
        let mut testbed = create_testbed();
        testbed.run_for(5 * SECOND);
        testbed.network.is_class_barred = true;
        let read_counts = testbed.stores.each_ref().map(|store| store.read_count);
        for _ in 0..3 {
            testbed.schedule_fault(10 * SECOND, fault);
            testbed.run_for(2 * DETACHED_TIMEOUT);
        }
        let counts = testbed.stores.each_ref().map(|store| store.read_count);
        assert_eq!(counts, read_counts, "data has left in another class");
        testbed.network.is_class_barred = false;
        assert_clean_ends(testbed);
    }
}

fn get_error(testbed: &Testbed, side: usize) -> Option<StreamError> {
    testbed.applications[side][0].stream.error()
}

#[test]
fn only_a_new_stream_fails_after_15_seconds_beyond_a_limit() {
    for (refusal, error) in [
        (Some(PipeError::Refused(4)), StreamError::Reset(4)),
        (None, Rejection::LimitReached.into()),
    ] {
        for is_new in [true, false] {
            let mut testbed = create_testbed();
            testbed.run_for(u32::from(!is_new) * SECOND);
            testbed.apply_fault(Fault::LoseBackend(0, Duration::ZERO));
            testbed.network.refusals = [refusal; GATEWAY_COUNT];
            testbed.network.is_at_pipe_limit = refusal.is_none();
            testbed.run_for(14 * SECOND);
            assert_eq!(get_error(&testbed, CLIENT), None);
            testbed.run_for(3 * SECOND);
            assert_eq!(get_error(&testbed, CLIENT), is_new.then_some(error));
        }
    }
}

#[test]
fn the_wait_for_the_first_refusal_counts_towards_the_15_seconds_unless_it_was_an_outage() {
    for (delay_ms, timeout_ms) in [
        (0, 15_000),
        (3500, 15_000),
        (7700, 15_000),
        (14_000, 29_000),
    ] {
        let mut testbed = create_testbed();
        let delay = Duration::from_millis(delay_ms);
        testbed.network.pause_ends = [Instant::NEVER; GATEWAY_COUNT];
        testbed.run_for(delay);
        testbed.network.is_acceptor_unreachable = true;
        for gateway in 0..GATEWAY_COUNT {
            testbed.apply_fault(Fault::LoseBackend(gateway, Duration::ZERO));
        }
        testbed.run_for(Duration::from_millis(timeout_ms - 100) - delay);
        assert_eq!(get_error(&testbed, CLIENT), None, "{delay:?}");
        testbed.run_for(SECOND / 5);
        let error = get_error(&testbed, CLIENT);
        assert_eq!(error, Some(StreamError::PeerGone), "{delay:?}");
    }
}

#[test]
fn a_crashed_clients_stream_fails_with_its_last_attachment_if_that_ends_late() {
    let mut testbed = create_testbed();
    testbed.run_for(5 * SECOND);
    testbed.applications[CLIENT].clear();
    testbed.apply_fault(Fault::LoseBackend(0, 6 * SECOND));
    (testbed.applications[ACCEPTOR][0].stream).mark_superseded(testbed.network.now);
    testbed.run_for(6 * SECOND + SECOND / 10);
    assert_eq!(get_error(&testbed, ACCEPTOR), Some(StreamError::PeerGone));
}

/// Each pipe is the error that it ends in. Those that equal the field have ended.
struct FailingPipes(PipeError);

impl Pipes<PipeError> for FailingPipes {
    fn read(&mut self, pipe: &mut PipeError, _: &mut [u8]) -> Result<usize, PipeError> {
        if *pipe == self.0 { Err(*pipe) } else { Ok(0) }
    }

    fn write(&mut self, _: &mut PipeError, data: &[u8]) -> Result<usize, PipeError> {
        Ok(data.len())
    }

    fn close(&mut self, _: PipeError) {}

    fn get_hop_status(&mut self, _: &PipeError) -> Option<HopStatus> {
        None
    }
}

#[test]
fn a_relay_that_reports_the_client_as_gone_leaves_the_timeout_of_another_attachment() {
    let (start, attach) = (Instant::ZERO, build_attach(get_id(0, 0), StreamKind::Bytes));
    let mut stream = Stream::accept(start, &attach, Default::default());
    let errors = [PipeError::Closed, PipeError::PeerGone];
    for error in errors {
        stream.attach(start, &mut FailingPipes(error), &attach, error);
    }
    let timeouts = [1, 2].map(|step| {
        let (now, pipes) = (
            start + 100 * step * SECOND,
            &mut FailingPipes(errors[step as usize - 1]),
        );
        stream.receive(now, pipes, &mut [0]);
        stream.transmit(now, pipes)
    });
    assert_eq!(stream.error(), None);
    assert_eq!(timeouts[1], start + 100 * SECOND + DETACHED_TIMEOUT);
}
