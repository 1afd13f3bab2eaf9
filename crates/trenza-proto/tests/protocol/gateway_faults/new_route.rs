//! The time and the packets that a feed takes to find a route through a further gateway.

use std::ops::Range;
use std::time::Duration;

use trenza_emulator::Direction;
use trenza_proto::resumable::Hedging;
use trenza_proto::{Class, InputQueue, InputSample};

use super::testbed::Testbed;
use super::{FEED_LENGTHS, Fault, SECOND, apply_fault, start_stream};
use crate::feed::get_recovery_bound;
use crate::network::{Network, Setup, build_link, get_node_address, milliseconds};
use crate::standby::block_node;

const NODE_COUNT: usize = 24;
const MAX_AGE: Duration = milliseconds(400);
const ECHO_PREFIX: &[u8] = b"\x40\xfftrenza echo";

/// A feed in each direction on two modems with `loss_percent`. Node 0 is the primary, and node 1 the standby.
fn start_feeds(seed: u64, loss_percent: f64) -> Testbed {
    let links = [30, 60].map(|rtt_ms| build_link(10_000, rtt_ms, loss_percent));
    let setup = Setup {
        seed: seed as u8,
        ..Setup::new(links, NODE_COUNT as u8, 1)
    };
    let mut testbed = Testbed::new(setup.start(), Class::Realtime);
    testbed.run_for(5 * SECOND);
    start_stream(&mut testbed, seed, FEED_LENGTHS);
    testbed
}

fn crash_nodes(testbed: &mut Testbed, nodes: Range<usize>) {
    nodes.for_each(|node| apply_fault(testbed, node, Fault::Crash));
}

#[track_caller]
fn assert_feeds_stay_fresh(mut testbed: Testbed, case: impl std::fmt::Debug) {
    testbed.run_for(4 * SECOND);
    let ages = testbed.flows.map(|flow| flow.worst_age);
    assert!(ages.iter().all(|age| *age < MAX_AGE), "{case:?}: {ages:?}");
}

fn count_captured(
    network: &Network,
    direction: Direction,
    filter: impl Fn(&[u8]) -> bool,
) -> usize {
    let packets = network.capture.iter().flatten();
    (packets.filter(|(other, packet)| *other == direction && filter(&packet.payload))).count()
}

fn is_echo(datagram: &[u8]) -> bool {
    datagram.starts_with(ECHO_PREFIX)
}

#[test]
fn feeds_stay_fresh_when_the_best_gateways_crash_together() {
    // With 12, no gateway of the first round is alive.
    for (crash_count, seed) in [2, 8, 12]
        .into_iter()
        .flat_map(|count| (0..4).map(move |seed| (count, seed)))
    {
        let mut testbed = start_feeds(seed, 0.5);
        crash_nodes(&mut testbed, 0..crash_count);
        assert_feeds_stay_fresh(testbed, (crash_count, seed));
    }
}

#[test]
fn feeds_stay_fresh_when_both_gateways_crash_at_any_interval() {
    for (seed, interval_ms) in (0..).zip([30, 80, 150, 300, 600, 1200]) {
        for order in [[0, 1], [1, 0]] {
            let mut testbed = start_feeds(seed, 0.5);
            apply_fault(&mut testbed, order[0], Fault::Crash);
            testbed.run_for(milliseconds(interval_ms));
            apply_fault(&mut testbed, order[1], Fault::Crash);
            assert_feeds_stay_fresh(testbed, (interval_ms, order));
        }
    }
}

#[test]
fn feeds_stay_fresh_when_the_first_gateways_that_reply_crash_too() {
    for (seed, delay_ms) in (0..).zip([100, 115, 130]) {
        let mut testbed = start_feeds(seed, 0.0);
        crash_nodes(&mut testbed, 0..2);
        testbed.run_for(milliseconds(delay_ms));
        crash_nodes(&mut testbed, 2..4);
        assert_feeds_stay_fresh(testbed, delay_ms);
    }
}

#[test]
fn silent_standby_is_replaced_before_its_verdict() {
    let mut testbed = start_feeds(0, 0.0);
    apply_fault(&mut testbed, 1, Fault::Crash);
    let is_probed = |network: &Network| {
        let mut packets = network.capture.iter().flatten();
        packets.any(|(_, packet)| packet.destination == get_node_address(1))
    };
    testbed.network().capture = Some(Vec::new());
    while !is_probed(testbed.network()) {
        testbed.run_for(milliseconds(10));
    }
    testbed.run_for(milliseconds(1500));
    assert_eq!(testbed.find_node(1), 2);
}

#[test]
fn lost_packets_cause_no_handshake_and_the_loss_of_one_gateway_only_those_of_its_replacements() {
    let mut testbed = start_feeds(0, 2.0);
    let count_handshakes = |testbed: &mut Testbed| testbed.network().client.stats().handshakes;
    let previous_count = count_handshakes(&mut testbed);
    testbed.run_for(20 * SECOND);
    assert_eq!(count_handshakes(&mut testbed), previous_count);
    apply_fault(&mut testbed, 0, Fault::Crash);
    testbed.run_for(milliseconds(380));
    assert_eq!(count_handshakes(&mut testbed), previous_count);
    testbed.run_for(milliseconds(620));
    assert!(count_handshakes(&mut testbed) <= previous_count + 1);
    testbed.run_for(9 * SECOND);
    assert_eq!(count_handshakes(&mut testbed), previous_count + 2);
    assert_eq!([0, 1].map(|index| testbed.find_node(index)), [1, 2]);
}

/// A feed in each direction on one lossless link with `rtt_ms`, and four gateways.
fn start_feeds_on_long_link(seed: u64, rtt_ms: u32) -> Testbed {
    let setup = Setup {
        seed: seed as u8,
        ..Setup::new([build_link(2000, rtt_ms as _, 0.0)], 4, 1)
    };
    let mut testbed = Testbed::new(setup.start(), Class::Realtime);
    testbed.run_for(10 * SECOND);
    start_stream(&mut testbed, seed, FEED_LENGTHS);
    testbed
}

#[track_caller]
fn assert_feeds_keep_the_bound(mut testbed: Testbed, rtt_ms: u32, case: impl std::fmt::Debug) {
    testbed.run_for(8 * SECOND);
    let stalls = testbed.flows.map(|flow| flow.worst_stall);
    let bound = get_recovery_bound(rtt_ms as _);
    assert!(
        stalls.iter().all(|stall| *stall < bound),
        "{case:?}: {stalls:?}"
    );
}

#[test]
fn feeds_on_a_long_link_keep_the_bound_when_both_gateways_crash_together() {
    for (seed, rtt_ms) in (0..).zip([200, 350, 500, 650]) {
        let mut testbed = start_feeds_on_long_link(seed, rtt_ms);
        crash_nodes(&mut testbed, 0..2);
        assert_feeds_keep_the_bound(testbed, rtt_ms, rtt_ms);
    }
}

#[test]
fn feeds_on_a_long_link_keep_the_bound_when_the_standby_crashes_before_the_primarys_verdict() {
    for (seed, interval_ms) in (0..).zip([2500, 3000, 3500, 4000, 4500]) {
        let mut testbed = start_feeds_on_long_link(seed, 650);
        apply_fault(&mut testbed, 0, Fault::Crash);
        testbed.run_for(milliseconds(interval_ms));
        testbed.reset_measurements();
        apply_fault(&mut testbed, 1, Fault::Crash);
        assert_feeds_keep_the_bound(testbed, 650, interval_ms);
    }
}

#[test]
fn stream_that_opens_during_an_outage_of_the_links_stays_with_the_primary() {
    let links = [30, 60].map(|rtt_ms| build_link(10_000, rtt_ms, 0.0));
    let mut testbed = Testbed::new(Setup::new(links, 3, 1).start(), Class::Standard);
    testbed.run_for(5 * SECOND);
    (0..2).for_each(|link| testbed.network().set_black_hole(link, true));
    testbed.run_for(SECOND);
    testbed.open_stream(Hedging::Off);
    testbed.start_flows([200, 0], SECOND);
    testbed.run_for(milliseconds(100));
    assert_eq!(testbed.counters.stats().move_count, 0);
}

fn count_connections(network: &Network, node: usize) -> u64 {
    network.nodes[node].workers[0].stats().connection_count as u64
}

#[test]
fn reserve_connection_is_closed_when_the_primary_answers_again() {
    let mut testbed = start_feeds(0, 0.0);
    let handshake_count = testbed.network().client.stats().handshakes;
    block_node(testbed.network(), 0, &[0, 1], &Direction::BOTH);
    testbed.run_for(milliseconds(1500));
    let network = testbed.network();
    assert_eq!(network.client.stats().handshakes, handshake_count + 1);
    network.blocked_routes.clear();
    testbed.run_for(10 * SECOND);
    assert_eq!([0, 1].map(|index| testbed.find_node(index)), [0, 1]);
    assert_eq!(count_connections(testbed.network(), 2), 0);
}

/// An open bug: on a single link, one lost packet of the standby lets the reserve replace it.
#[test]
#[should_panic(expected = "needless handshakes")]
fn known_issue_a_crash_on_a_lossy_link_costs_only_the_handshakes_of_its_replacements() {
    for seed in 0..40 {
        let setup = Setup {
            seed: seed as u8,
            ..Setup::new([build_link(10_000, 30, 3.0)], 4, 1)
        };
        let mut testbed = Testbed::new(setup.start(), Class::Realtime);
        testbed.run_for(5 * SECOND);
        testbed.open_stream(Hedging::Off);
        testbed.start_flows([200, 0], milliseconds(200));
        testbed.run_for(2 * SECOND);
        let previous_count = testbed.network().client.stats().handshakes;
        apply_fault(&mut testbed, 0, Fault::Crash);
        testbed.run_for(5 * SECOND);
        let count = testbed.network().client.stats().handshakes - previous_count;
        assert!(count <= 2, "needless handshakes: {count} with seed {seed}");
    }
}

#[test]
fn draining_gateway_gets_one_standby_dial_a_second() {
    let setup = Setup::new([build_link(10_000, 30, 0.0)], 2, 1);
    let mut testbed = Testbed::new(setup.start(), Class::Realtime);
    testbed.run_for(10 * SECOND);
    let network = testbed.network();
    let now = network.instant();
    network.nodes[1].workers[0].start_draining(now);
    network.capture = Some(Vec::new());
    testbed.run_for(5 * SECOND);
    let is_initial = |datagram: &[u8]| datagram.len() >= 1200 && datagram[0] & 0xb0 == 0x80;
    let count = count_captured(testbed.network(), Direction::Uplink, is_initial);
    assert!((4..=6).contains(&count), "count = {count}");
}

#[test]
fn echo_requests_stay_within_their_budget_while_no_gateway_answers() {
    const DURATION_S: usize = 20;
    // On each of two interfaces: three rounds, one request in 150 ms, and five a second to the connected gateways.
    const MAX_COUNT: usize = 2 * (24 + DURATION_S * 1000 / 150 + DURATION_S * 5);
    let mut testbed = start_feeds(0, 0.0);
    crash_nodes(&mut testbed, 0..NODE_COUNT);
    testbed.network().capture = Some(Vec::new());
    testbed.run_for(DURATION_S as u32 * SECOND);
    let count = count_captured(testbed.network(), Direction::Uplink, is_echo);
    assert!(
        (MAX_COUNT / 2..=MAX_COUNT).contains(&count),
        "count = {count}"
    );
}

#[test]
fn echo_reply_waits_as_long_as_a_feed_would() {
    let mut network = Setup::new([build_link(10_000, 30, 0.0)], 1, 1).start();
    let sample = InputSample {
        delay: milliseconds(200),
        drop_count: 0,
        has_backlog: true,
    };
    for _ in 0..60 {
        network.run_for(milliseconds(10));
        let now = network.instant();
        network.nodes[0].workers[0].record_input(now, InputQueue::Feed, sample);
    }
    let mut request = [ECHO_PREFIX, &[7; 8], &[0]].concat();
    network.deliver_to_node(
        ([127, 9, 9, 9], 9).into(),
        get_node_address(0),
        &mut request,
    );
    for (duration_ms, expected_count) in [(190, 0), (20, 1)] {
        network.run_for(milliseconds(duration_ms));
        assert_eq!(network.server_datagrams.len(), expected_count);
    }
}
