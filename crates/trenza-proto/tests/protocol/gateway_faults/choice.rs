//! The choice of a gateway for each class, among all gateways.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trenza_emulator::Direction;
use trenza_proto::{
    Class, ClassSet, ConnectionError, ConnectionEvent, ConnectionHandle, DialId, Event,
};

use super::testbed::Testbed;
use super::{FEED_LENGTHS, Fault, SECOND, apply_fault, assert_stalls, start_stream, start_testbed};
use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Network, Pair, Setup, build_link, get_node_address, milliseconds};
use crate::standby::{SATELLITE, block_node, build_cluster, is_draining};

/// Two regular links that permit `classes`, with a `realtime` and a `standard` connection to node 0.
fn connect_two_classes(node_count: u8, classes: [ClassSet; 2]) -> (Network, [Pair; 2]) {
    let links = [40, 80].map(|rtt_ms| build_link(10_000, rtt_ms, 0.0));
    let mut setup = Setup::new(links, node_count, 1);
    for (interface, classes) in setup.client.interfaces.iter_mut().zip(classes) {
        interface.classes = classes;
    }
    let mut network = setup.start();
    let pairs = [Class::Realtime, Class::Standard].map(|class| network.connect(class));
    network.connect_standby();
    network.run_for(5 * SECOND);
    for pair in pairs {
        assert_eq!(pair.server.node, 0);
        network.borrow_client(pair.client).set_movable(true);
    }
    (network, pairs)
}

fn permit_only(class: Class) -> ClassSet {
    ClassSet::from_iter([class])
}

/// Dials a movable connection, and expects that it reaches `node` and is not asked to move again.
#[track_caller]
fn expect_lasting_connection(network: &mut Network, class: Class, node: usize) {
    let pair = network.connect(class);
    assert_eq!(pair.server.node, node);
    network.borrow_client(pair.client).set_movable(true);
    network.run_for(120 * SECOND);
    assert!(!is_draining(network, pair));
    assert_eq!(network.borrow_client(pair.client).close_reason(), None);
}

#[test]
fn vehicle_leaves_the_satellite_for_the_only_gateway_that_its_modems_reach() {
    for node_count in [3, 6] {
        let mut network = build_cluster(node_count).start();
        let (feed, _) = (network.connect(Class::Realtime), network.connect_standby());
        network.run_for(5 * SECOND);
        let last_node = usize::from(node_count) - 1;
        (0..SATELLITE).for_each(|link| network.set_black_hole(link, true));
        network.run_for(6 * SECOND);
        (0..last_node).for_each(|node| block_node(&mut network, node, &[0, 1], &Direction::BOTH));
        (0..SATELLITE).for_each(|link| network.set_black_hole(link, false));
        assert!(network.run_until(7 * SECOND, |network| is_draining(network, feed)));
        assert_eq!(network.borrow_client(feed.client).close_reason(), None);
        expect_lasting_connection(&mut network, Class::Standard, last_node);
    }
}

#[test]
fn class_leaves_gateways_that_only_a_restricted_link_reaches() {
    for node_count in [2, 3] {
        let classes = [ClassSet::ALL, permit_only(Class::Realtime)];
        let (mut network, [feed, commands]) = connect_two_classes(node_count, classes);
        let last_node = usize::from(node_count) - 1;
        (0..last_node).for_each(|node| block_node(&mut network, node, &[0], &Direction::BOTH));
        let mut feeds = [Feed::start_monitor(&mut network, feed, true)];
        assert!(run_feeds(&mut network, &mut feeds, 8 * SECOND) < get_recovery_bound(80));
        assert_eq!(
            network.borrow_client(commands.client).close_reason(),
            Some(&ConnectionError::GatewayFailed)
        );
        expect_lasting_connection(&mut network, Class::Standard, last_node);
        assert_eq!(network.borrow_client(feed.client).close_reason(), None);
    }
}

#[test]
fn transfer_on_a_restricted_link_does_not_keep_another_class_open() {
    for is_uplink in [false, true] {
        let classes = [ClassSet::ALL, permit_only(Class::Standard)];
        let (mut network, [feed, commands]) = connect_two_classes(2, classes);
        let mut transfers = [Feed::start_transfer(&mut network, commands, is_uplink)];
        block_node(&mut network, 0, &[0], &Direction::BOTH);
        run_feeds(&mut network, &mut transfers, 8 * SECOND);
        assert_eq!(
            network.borrow_client(feed.client).close_reason(),
            Some(&ConnectionError::GatewayFailed)
        );
        assert_eq!(network.borrow_client(commands.client).close_reason(), None);
    }
}

/// A `realtime` connection to node 0 over the satellite link. Link 0, which permits `modem_classes`, is dead,
/// and link 1 carries only a `bulk` connection.
fn connect_over_backup(node_count: u8, modem_classes: ClassSet) -> (Network, Pair) {
    let mut setup = build_cluster(node_count);
    setup.client.interfaces[0].classes = modem_classes;
    setup.client.interfaces[1].classes = permit_only(Class::Bulk);
    let mut network = setup.start();
    let [_, pair] = [Class::Bulk, Class::Realtime].map(|class| network.connect(class));
    assert_eq!(pair.server.node, 0);
    network.connect_standby();
    network.run_for(5 * SECOND);
    network.set_black_hole(0, true);
    network.run_for(8 * SECOND);
    (network, pair)
}

/// Sends a message on `pair`, and expects a verdict on its gateway within 25 s.
#[track_caller]
fn expect_gateway_failure(network: &mut Network, pair: Pair) {
    Feed::start_monitor(network, pair, true).step(network);
    assert!(network.run_until(25 * SECOND, |network| {
        network.borrow_client(pair.client).close_reason() == Some(&ConnectionError::GatewayFailed)
    }));
}

#[test]
fn class_on_a_backup_link_changes_its_gateway_beside_a_restricted_link() {
    for node_count in [2, 3] {
        for modem_classes in [ClassSet::ALL, permit_only(Class::Bulk)] {
            let (mut network, pair) = connect_over_backup(node_count, modem_classes);
            let last_node = usize::from(node_count) - 1;
            for node in 0..last_node {
                block_node(&mut network, node, &[SATELLITE], &Direction::BOTH);
            }
            expect_gateway_failure(&mut network, pair);
            expect_lasting_connection(&mut network, Class::Realtime, last_node);
        }
    }
}

#[test]
fn class_on_a_backup_link_leaves_a_primary_that_another_class_needs() {
    let (mut network, pair) = connect_over_backup(2, ClassSet::ALL);
    block_node(&mut network, 0, &[SATELLITE], &Direction::BOTH);
    block_node(&mut network, 1, &[1], &Direction::BOTH);
    expect_gateway_failure(&mut network, pair);
    expect_lasting_connection(&mut network, Class::Realtime, 1);
}

#[test]
fn outage_of_a_backup_link_beside_a_restricted_link_closes_nothing() {
    let (mut network, pair) = connect_over_backup(3, ClassSet::ALL);
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    for duration_ms in [700, 3000, 10_000, 60_000] {
        for is_black_hole in [true, false] {
            network.set_black_hole(SATELLITE, is_black_hole);
            run_feeds(&mut network, &mut feeds, milliseconds(duration_ms));
        }
    }
    assert!(!is_draining(&network, pair));
    assert_eq!(network.borrow_client(pair.client).close_reason(), None);
}

#[test]
fn classes_use_different_gateways_if_none_serves_both() {
    let classes = [Class::Standard, Class::Realtime].map(permit_only);
    let (mut network, [feed, _]) = connect_two_classes(2, classes);
    (0..2).for_each(|index| block_node(&mut network, index, &[index], &Direction::BOTH));
    network.run_for(8 * SECOND);
    expect_lasting_connection(&mut network, Class::Standard, 1);
    expect_lasting_connection(&mut network, Class::Realtime, 0);
    assert!(!is_draining(&network, feed));
}

#[test]
fn outage_of_the_only_link_of_a_class_moves_and_closes_nothing() {
    let classes = [ClassSet::ALL, permit_only(Class::Realtime)];
    let (mut network, pairs) = connect_two_classes(3, classes);
    for duration_ms in [700, 3000, 60_000] {
        for is_black_hole in [true, false] {
            network.set_black_hole(0, is_black_hole);
            network.run_for(milliseconds(duration_ms));
        }
    }
    for pair in pairs {
        assert!(!is_draining(&network, pair));
        assert_eq!(network.borrow_client(pair.client).close_reason(), None);
    }
}

#[test]
fn class_leaves_a_gateway_that_receives_only_small_packets_unless_all_do() {
    for (max_size, limited_count) in [(540, 1), (700, 1), (700, 2), (700, 3)] {
        let (mut network, [_, commands]) = connect_two_classes(3, [ClassSet::ALL; 2]);
        for node in &mut network.nodes[..limited_count] {
            node.max_datagram_size = max_size;
        }
        let mut feeds = [Feed::start(&mut network, commands, true, 20_000, SECOND)];
        run_feeds(&mut network, &mut feeds, 15 * SECOND);
        assert_eq!(
            is_draining(&network, commands),
            limited_count < 3,
            "{max_size} bytes, {limited_count} nodes"
        );
        if limited_count < 3 {
            expect_lasting_connection(&mut network, Class::Standard, limited_count);
        }
    }
}

#[test]
fn dial_does_not_wait_for_classes_that_its_link_bars() {
    let mut setup = Setup::new([60, 30].map(|rtt_ms| build_link(10_000, rtt_ms, 0.0)), 3, 1);
    setup.client.interfaces[1].classes = permit_only(Class::Bulk);
    let mut network = setup.start();
    network.set_black_hole(0, true);
    for class in [Class::Realtime, Class::Video, Class::Standard] {
        network.client.connect(network.instant(), class);
    }
    network.connect(Class::Bulk);
    assert!(network.now < get_recovery_bound(30), "{:?}", network.now);
}

#[test]
fn feeds_move_to_a_third_gateway_that_already_has_a_connection() {
    assert_stalls(8, get_recovery_bound(30), |seed| {
        let mut testbed = start_testbed(seed, Class::Realtime);
        let nodes = [0, 1].map(|index| testbed.find_node(index));
        testbed.connect_to_further_gateway();
        start_stream(&mut testbed, seed, FEED_LENGTHS);
        for (node, delay) in nodes.into_iter().rev().zip([SECOND, 6 * SECOND]) {
            apply_fault(&mut testbed, node, Fault::Crash);
            testbed.run_for(delay);
        }
        testbed.flows
    });
}

/// Opens a stream, whose accepting end the first `refusing_count` gateways then lose.
pub(super) fn start_refused_stream(setup: Setup, class: Class, refusing_count: u8) -> Testbed {
    let mut testbed = Testbed::new(setup.start(), class);
    testbed.run_for(5 * SECOND);
    start_stream(&mut testbed, 0, FEED_LENGTHS);
    let refusing_nodes = Vec::from_iter(0..usize::from(refusing_count));
    testbed.pipes.isolated_nodes.clone_from(&refusing_nodes);
    testbed.pipes.refusing_nodes = refusing_nodes;
    testbed
}

/// Only the last of `node_count` gateways reaches the accepting end.
fn expect_stream_on_last_gateway(node_count: u8, class: Class) {
    let mut testbed = start_refused_stream(build_cluster(node_count), class, node_count - 1);
    testbed.run_for(15 * SECOND);
    testbed.reset_measurements();
    testbed.run_for(120 * SECOND);
    let stalls = testbed.flows.map(|flow| flow.worst_stall);
    assert!(
        stalls.iter().all(|stall| *stall < get_recovery_bound(30)),
        "{node_count} nodes, {class:?}: {stalls:?}"
    );
}

#[test]
fn refused_stream_finds_the_only_gateway_that_reaches_its_peer_and_stays_there() {
    expect_stream_on_last_gateway(3, Class::Realtime);
    expect_stream_on_last_gateway(3, Class::Standard);
    expect_stream_on_last_gateway(6, Class::Standard);
    expect_stream_on_last_gateway(24, Class::Standard);
}

#[test]
fn refused_stream_tries_every_gateway_over_a_long_or_a_backup_link() {
    for (node_count, is_backup) in [(3, true), (24, false), (24, true)] {
        let mut setup = Setup::new([build_link(1000, 650, 0.0)], node_count, 1);
        setup.client.interfaces[0].backup = is_backup;
        let mut testbed = start_refused_stream(setup, Class::Realtime, node_count - 1);
        testbed.run_for(60 * SECOND);
        testbed.reset_measurements();
        testbed.run_for(20 * SECOND);
        assert_stalls(1, get_recovery_bound(650), |_| testbed.flows);
    }
}

#[test]
fn stream_that_every_live_gateway_refuses_fails_after_15_s() {
    for (node_count, live_count) in [(3, 3), (6, 4), (24, 24)] {
        let setup = build_cluster(node_count);
        let mut testbed = start_refused_stream(setup, Class::Standard, node_count);
        for node in live_count..node_count.into() {
            apply_fault(&mut testbed, node, Fault::Crash);
        }
        testbed.run_for(14 * SECOND);
        let panic = catch_unwind(AssertUnwindSafe(|| testbed.run_for(2 * SECOND))).unwrap_err();
        assert!(panic.downcast::<String>().unwrap().contains("PeerGone"));
    }
}

/// Keeps one movable connection for each of [`CLASSES`], as the agent does.
struct Dialers {
    network: Network,
    /// The dial or the connection of each class, and last of the standby.
    states: [Result<ConnectionHandle, DialId>; 4],
    connection_count: usize,
}

const CLASSES: [Class; 3] = [Class::Realtime, Class::Standard, Class::Bulk];

impl Dialers {
    fn new(mut network: Network) -> Self {
        Self {
            states: [0, 1, 2, 3].map(|index| Err(Self::start_dial(&mut network, index))),
            network,
            connection_count: 0,
        }
    }

    fn start_dial(network: &mut Network, index: usize) -> DialId {
        match CLASSES.get(index) {
            Some(class) => network.client.connect(network.instant(), *class),
            None => network.client.connect_standby(network.instant()),
        }
    }

    fn run_for(&mut self, duration: Duration) {
        self.network.run_until(duration, |network| {
            for event in std::mem::take(&mut network.client_events) {
                let (state, connection) = match event {
                    Event::Connected { dial, connection } => (Err(dial), Some(connection)),
                    Event::ConnectFailed { dial, .. } => (Err(dial), None),
                    Event::Connection(
                        handle,
                        ConnectionEvent::Draining | ConnectionEvent::Closed(_),
                    ) => (Ok(handle), None),
                    _ => continue,
                };
                let Some(index) = self.states.iter().position(|other| *other == state) else {
                    continue;
                };
                if let Ok(handle) = state {
                    network.client.release_connection(network.instant(), handle);
                }
                self.states[index] = connection.ok_or_else(|| Self::start_dial(network, index));
                if let Some(handle) = connection.filter(|_| index < CLASSES.len()) {
                    network.borrow_client(handle).set_movable(true);
                    self.connection_count += 1;
                }
            }
            false
        });
    }
}

#[test]
fn each_class_settles_on_a_gateway_that_serves_it_under_random_routes() {
    for seed in 0..100 {
        let mut rng = StdRng::seed_from_u64(seed);
        let node_count = rng.random_range(2..=4);
        let mut setup = build_cluster(node_count);
        for interface in &mut setup.client.interfaces {
            interface.classes = ClassSet::from_bits(rng.random_range(1..32).min(15));
        }
        let interfaces = setup.client.interfaces.clone();
        let mut dialers = Dialers::new(setup.start());
        for step in 0..3 {
            let routes =
                (0..node_count.into()).flat_map(|node| (0..3).map(move |link| (node, link)));
            let (open, blocked): (Vec<_>, Vec<_>) = routes.partition(|_| rng.random_bool(0.5));
            dialers.network.blocked_routes.clear();
            for (node, link) in blocked {
                block_node(&mut dialers.network, node, &[link], &Direction::BOTH);
            }
            let is_served = |dialers: &mut Dialers| {
                (CLASSES.into_iter().zip(dialers.states)).all(|(class, state)| {
                    let serving = open.iter().filter(|(_, link)| {
                        *link != SATELLITE && interfaces[*link].classes.contains(class)
                    });
                    let nodes = Vec::from_iter(serving.map(|(node, _)| *node));
                    let node = (state.ok())
                        .and_then(|handle| dialers.network.borrow_client(handle).gateway_index());
                    nodes.is_empty() || node.is_some_and(|node| nodes.contains(&node))
                })
            };
            let has_settled = (0..20).any(|_| {
                dialers.run_for(SECOND);
                is_served(&mut dialers)
            });
            dialers.run_for(120 * SECOND);
            let count = dialers.connection_count;
            dialers.run_for(80 * SECOND);
            let result = (
                has_settled,
                is_served(&mut dialers),
                dialers.connection_count - count,
            );
            assert_eq!(result, (true, true, 0), "seed {seed}, step {step}");
        }
    }
}

/// Crashes, partitions, isolates and restores three gateways at random, until one works after at least six changes.
/// Returns the worst stall after the last change.
fn run_overlapping_faults(seed: u64, class: Class) -> Duration {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut testbed = Testbed::new(build_cluster(3).start(), class);
    testbed.run_for(5 * SECOND);
    start_stream(&mut testbed, seed, FEED_LENGTHS);
    let mut is_working = [true; 3];
    for step in 0.. {
        if step >= 6 && is_working.contains(&true) {
            break;
        }
        testbed.run_for(milliseconds(rng.random_range(0..4000)));
        let node = rng.random_range(0..3);
        is_working[node] ^= true;
        match rng.random_range(0..3) {
            _ if is_working[node] => {
                testbed.pipes.isolated_nodes.retain(|other| *other != node);
                let network = testbed.network();
                (network.blocked_routes).retain(|route| route.1 != get_node_address(node));
                if network.nodes[node].workers.is_empty() {
                    network.restart_node(node);
                }
            }
            0 => apply_fault(&mut testbed, node, Fault::Crash),
            1 => apply_fault(&mut testbed, node, Fault::Isolation),
            _ => block_node(
                testbed.network(),
                node,
                &[0, 1, SATELLITE],
                &Direction::BOTH,
            ),
        }
    }
    testbed.reset_measurements();
    testbed.run_for(20 * SECOND);
    testbed.flows[0]
        .worst_stall
        .max(testbed.flows[1].worst_stall)
}

#[test]
fn feeds_continue_within_2_s_after_overlapping_faults_of_gateways() {
    for seed in 0..200 {
        let stall = run_overlapping_faults(seed, Class::Realtime);
        assert!(stall < 2 * SECOND, "seed {seed}: {stall:?}");
    }
}

#[test]
#[should_panic = "exceeds the bound"]
fn known_issue_streams_continue_within_the_bound_after_overlapping_faults_of_gateways() {
    for seed in 0..200 {
        for class in [Class::Realtime, Class::Standard] {
            let stall = run_overlapping_faults(seed, class);
            assert!(
                stall < get_recovery_bound(30),
                "seed {seed}, {class:?}: {stall:?} exceeds the bound"
            );
        }
    }
}
