//! The age of a feed through gateway faults, and what hedging costs.

use std::time::Duration;

use trenza_proto::resumable::{
    BudgetLimits, CODE_PEER_UNREACHABLE, Expiry, Hedging, StreamError, StreamKind,
};

use crate::application::Traffic;
use crate::network::{ACCEPTOR, CLIENT, Network};
use crate::testbed::{Fault, Testbed, VERDICT_DELAY};

const SECOND: Duration = Duration::from_secs(1);
const FEED_BYTES_PER_SECOND: u64 = 10_000;
const DATAGRAMS: StreamKind = StreamKind::Datagrams(Expiry {
    deadline: SECOND,
    max_extension: Duration::ZERO,
});
const CRASH: Fault = Fault::Crash(0, Duration::from_secs(30));

/// A message of `message_length` bytes every 20 ms in both directions, for 30 s.
fn start_feeds(
    network: Network,
    kind: StreamKind,
    hedging: Hedging,
    message_length: u64,
) -> Testbed {
    let interval = Duration::from_millis(20);
    let traffic = [1, 2].map(|content_seed| Traffic {
        start: network.now,
        interval,
        message_length,
        message_count: 1500,
        content_seed,
    });
    let mut testbed = Testbed::new(network, kind, hedging, traffic);
    testbed.run_for(5 * SECOND);
    testbed.network.sent_bytes = Default::default();
    testbed
        .stores
        .iter_mut()
        .for_each(|store| store.worst_age = Duration::ZERO);
    testbed
}

/// The worst age in ms of either direction, over the phases of `faults`, which are 5 s apart.
fn measure_worst_age(kind: StreamKind, hedging: Hedging, faults: &[Fault]) -> u128 {
    let ages = (0..300).step_by(13).flat_map(|phase_ms| {
        let mut testbed = start_feeds(Network::new(0), kind, hedging, 200);
        for (index, fault) in (0..).zip(faults) {
            testbed.schedule_fault(Duration::from_millis(phase_ms) + 5 * index * SECOND, *fault);
        }
        testbed.run_for(60 * SECOND);
        let expected_count = if kind == DATAGRAMS { 1500 } else { 1500 * 200 };
        assert!(
            testbed
                .stores
                .iter()
                .all(|store| store.read_count == expected_count && store.has_clean_end)
        );
        testbed.stores.map(|store| store.worst_age.as_millis())
    });
    ages.max().unwrap()
}

#[test]
fn feeds_stay_fresh_when_two_gateways_fail_in_a_row() {
    for kind in [StreamKind::Bytes, DATAGRAMS, StreamKind::Distributed] {
        let faults = [Fault::Pause(0, SECOND), CRASH, Fault::Pause(1, 6 * SECOND)];
        let age_ms = measure_worst_age(kind, Hedging::Delayed, &faults);
        assert!(age_ms <= 180, "{kind:?}: {age_ms} ms");
        assert_eq!(measure_worst_age(kind, Hedging::Permanent, &faults), 15);
        let age_ms = measure_worst_age(kind, Hedging::Off, &faults);
        assert!((300..500).contains(&age_ms), "{kind:?}: {age_ms} ms");
    }
}

#[test]
fn a_rolling_upgrade_adds_no_age() {
    assert_eq!(
        measure_worst_age(
            StreamKind::Bytes,
            Hedging::Delayed,
            &[0, 1, 2].map(Fault::Drain)
        ),
        15
    );
}

#[test]
fn reports_reveal_a_gateway_that_acknowledges_but_does_not_relay() {
    let age_ms = measure_worst_age(
        StreamKind::Bytes,
        Hedging::Delayed,
        &[Fault::LoseBackend(0, 10 * SECOND)],
    );
    assert!(age_ms <= 550, "{age_ms} ms");
}

#[test]
fn a_drained_gateway_loses_its_attachment_three_round_trips_after_the_move_delay() {
    for (hedging, delay_ms) in [(Hedging::Off, 0), (Hedging::Delayed, 300)] {
        let mut testbed = start_feeds(Network::new(0), StreamKind::Bytes, hedging, 200);
        testbed.apply_fault(Fault::Drain(0));
        testbed.run_for(6 * testbed.network.one_way_delay + Duration::from_millis(delay_ms));
        assert!(testbed.network.pipes.values().all(|pipe| pipe.gateway != 0));
    }
}

#[test]
fn neither_delayed_acknowledgments_nor_a_stopped_reader_cause_hedging() {
    for kind in [StreamKind::Bytes, StreamKind::Distributed] {
        let mut testbed = start_feeds(Network::new(0), kind, Hedging::Delayed, 200);
        [CLIENT, ACCEPTOR]
            .into_iter()
            .for_each(|side| testbed.apply_fault(Fault::StopReader(side, 20 * SECOND)));
        testbed.run_for(60 * SECOND);
        assert!(testbed.stores.iter().all(|store| store.has_clean_end));
        assert_eq!(
            testbed.client_counters.stats().hedged_bytes + testbed.table.stats().hedged_bytes,
            0
        );
    }
}

#[test]
fn an_uplink_feed_needs_four_reports_a_second() {
    let mut testbed = start_feeds(Network::new(0), StreamKind::Bytes, Hedging::Delayed, 200);
    testbed.traffic[ACCEPTOR].message_count = 300;
    testbed.run_for(5 * SECOND);
    testbed.network.write_counts = [0; 2];
    testbed.run_for(10 * SECOND);
    let [sample_count, report_count] = testbed.network.write_counts;
    assert!(
        sample_count == 500 && report_count <= 40,
        "{sample_count} and {report_count} writes"
    );
}

#[test]
fn the_standby_gets_at_most_the_hedge_budget_from_an_overloaded_gateway() {
    let mut testbed = start_feeds(Network::new(0), StreamKind::Bytes, Hedging::Delayed, 10_000);
    (0..10).for_each(|index| {
        testbed.schedule_fault(index * SECOND, Fault::Pause(0, SECOND.mul_f32(0.9)))
    });
    testbed.run_for(10 * SECOND);
    let budget = BudgetLimits::default().hedged_bytes_per_second;
    for byte_count in testbed.network.sent_bytes[1] {
        assert!(
            (5 * budget..11 * budget).contains(&byte_count),
            "{byte_count} of 5,000,000 bytes"
        );
    }
    testbed.run_for(60 * SECOND);
    assert!(testbed.stores.iter().all(|store| store.has_clean_end));
}

#[test]
fn hedging_ends_when_the_primary_recovers() {
    let mut testbed = start_feeds(Network::new(0), StreamKind::Bytes, Hedging::Delayed, 200);
    testbed.apply_fault(Fault::Pause(0, SECOND));
    testbed.run_for(2 * SECOND);
    testbed.network.sent_bytes = Default::default();
    testbed.run_for(10 * SECOND);
    assert_eq!(testbed.network.sent_bytes[1], [0, 0]);
    assert_eq!(
        [
            testbed.client_counters.stats().hedge_count,
            testbed.table.stats().hedge_count
        ],
        [1, 1]
    );
}

#[test]
fn a_loss_of_coverage_builds_only_one_backlog() {
    let mut testbed = start_feeds(Network::new(0), StreamKind::Bytes, Hedging::Delayed, 200);
    testbed
        .network
        .pause_ends
        .fill(testbed.network.now + 5 * SECOND);
    testbed.run_for(10 * SECOND);
    let byte_counts = testbed.network.sent_bytes[1];
    assert!(
        byte_counts
            .iter()
            .all(|count| *count < FEED_BYTES_PER_SECOND),
        "{byte_counts:?}"
    );
}

#[test]
fn a_metered_link_carries_new_bytes_to_one_gateway() {
    for hedging in [Hedging::Delayed, Hedging::Permanent] {
        let mut network = Network::new(0);
        (network.one_way_delay, network.is_metered) = (Duration::from_millis(325), true);
        let mut testbed = start_feeds(network, StreamKind::Bytes, hedging, 200);
        testbed.run_for(5 * SECOND);
        assert_eq!(testbed.network.sent_bytes[1], [0, 0]);
        testbed.network.sent_bytes = Default::default();
        testbed.network.pause_ends[0] = testbed.network.now + 10 * SECOND;
        testbed.run_for(10 * SECOND);
        for side in [CLIENT, ACCEPTOR] {
            let byte_count = testbed.network.sent_bytes[0][side];
            assert!(byte_count < 3 * FEED_BYTES_PER_SECOND, "{byte_count} bytes");
            let age = testbed.stores[side].worst_age;
            assert!(age < SECOND + 6 * testbed.network.one_way_delay, "{age:?}");
        }
    }
}

#[test]
fn expired_datagrams_are_not_resent_after_a_move() {
    let mut testbed = start_feeds(Network::new(0), DATAGRAMS, Hedging::Off, 200);
    // The standby's pause makes the move wait for longer than the deadline.
    testbed.apply_fault(Fault::Pause(1, VERDICT_DELAY));
    testbed.apply_fault(CRASH);
    testbed.run_for(60 * SECOND);
    for store in &testbed.stores {
        assert!(
            store.worst_age <= SECOND + testbed.network.one_way_delay
                && (1400..1500).contains(&store.read_count),
            "{store:?}"
        );
    }
}

#[test]
fn datagrams_expire_while_no_gateway_works() {
    let mut testbed = start_feeds(Network::new(0), DATAGRAMS, Hedging::Off, 200);
    let end = testbed.network.now + 5 * SECOND;
    testbed.network.pause_ends.fill(end);
    testbed.run_for(4 * SECOND);
    for applications in &mut testbed.applications {
        let count = applications[0].dropped_count + applications[0].stream.take_dropped_count();
        assert!((140..=200).contains(&count), "{count} of 200");
    }
}

#[test]
fn a_slow_answer_of_the_standby_adds_little_more_than_its_own_delay() {
    let mut testbed = start_feeds(Network::new(0), StreamKind::Bytes, Hedging::Delayed, 200);
    testbed.apply_fault(CRASH);
    testbed.apply_fault(Fault::Pause(1, SECOND / 4));
    testbed.run_for(5 * SECOND);
    let ages = testbed.stores.map(|store| store.worst_age.as_millis());
    assert!(ages.iter().all(|age_ms| *age_ms <= 350), "{ages:?}");
}

#[test]
fn the_window_grows_to_the_rate_of_a_fast_sender() {
    let mut network = Network::new(0);
    (network.one_way_delay, network.capacity) = (Duration::from_millis(50), 4 << 20);
    let mut testbed = start_feeds(network, StreamKind::Bytes, Hedging::Off, 100_000);
    testbed.run_for(5 * SECOND);
    assert!(
        testbed
            .stores
            .iter()
            .all(|store| store.worst_age == testbed.network.one_way_delay),
        "{:?}",
        testbed.stores
    );
}

#[test]
fn an_acceptor_that_was_unreachable_learns_that_the_stream_has_failed() {
    let mut testbed = start_feeds(Network::new(0), StreamKind::Bytes, Hedging::Delayed, 200);
    testbed.network.is_acceptor_unreachable = true;
    testbed.run_for(28 * SECOND);
    assert_eq!(
        testbed.applications[CLIENT][0].stream.error(),
        Some(StreamError::PeerGone)
    );
    testbed.network.is_acceptor_unreachable = false;
    testbed.run_for(5 * SECOND);
    assert_eq!(
        testbed.applications[ACCEPTOR][0].stream.error(),
        Some(StreamError::Reset(CODE_PEER_UNREACHABLE))
    );
}

#[test]
fn an_overloaded_standby_gets_a_hedge_only_for_a_failed_gateway() {
    let run_fault = |is_overloaded, fault| {
        let mut testbed = start_feeds(Network::new(0), StreamKind::Bytes, Hedging::Delayed, 200);
        testbed.network.is_overloaded = is_overloaded;
        testbed.apply_fault(fault);
        testbed.run_for(60 * SECOND);
        let hedged_bytes = testbed.client_counters.stats().hedged_bytes;
        (hedged_bytes, testbed.stores[ACCEPTOR].worst_age)
    };
    let delay = Fault::Pause(0, SECOND / 2);
    assert!(run_fault(false, delay).0 > 0);
    assert_eq!(run_fault(true, delay).0, 0);
    let (_, age) = run_fault(true, CRASH);
    assert!(age < SECOND, "{age:?}");
}

#[test]
fn a_standby_whose_queue_has_ended_gets_a_hedge_only_for_a_stalled_feed() {
    let run_fault = |fault| {
        let mut testbed = start_feeds(Network::new(0), StreamKind::Bytes, Hedging::Delayed, 200);
        (
            testbed.network.is_overloaded,
            testbed.network.has_queue_ended,
        ) = (true, true);
        testbed.apply_fault(fault);
        testbed.run_for(60 * SECOND);
        let hedged_bytes = testbed.client_counters.stats().hedged_bytes;
        (hedged_bytes, testbed.stores[ACCEPTOR].worst_age)
    };
    assert_eq!(run_fault(Fault::Pause(0, Duration::from_millis(150))).0, 0);
    let (_, age) = run_fault(CRASH);
    assert!(age < Duration::from_millis(300), "{age:?}");
}

#[test]
fn a_stream_that_only_receives_leaves_a_crashed_gateway_in_any_phase() {
    for (interval_ms, phase_ms) in [100, 200, 240].into_iter().flat_map(|interval_ms| {
        (0..1000)
            .step_by(17)
            .map(move |phase_ms| (interval_ms, phase_ms))
    }) {
        let network = Network::new(0);
        let traffic = [100_000, interval_ms].map(|interval_ms| Traffic {
            start: network.now,
            interval: Duration::from_millis(interval_ms),
            message_length: 200,
            message_count: 1500,
            content_seed: 1,
        });
        let mut testbed = Testbed::new(network, StreamKind::Bytes, Hedging::Off, traffic);
        testbed.schedule_fault(5 * SECOND + Duration::from_millis(phase_ms), CRASH);
        testbed.run_for(12 * SECOND);
        let age = testbed.stores[CLIENT].worst_age;
        assert!(
            age < SECOND + 6 * testbed.network.one_way_delay,
            "interval {interval_ms} ms, phase {phase_ms} ms: {age:?}"
        );
    }
}
