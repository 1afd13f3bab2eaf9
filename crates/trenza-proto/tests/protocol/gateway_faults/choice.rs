//! The choice of a gateway for each class, among all gateways.

use trenza_emulator::Direction;
use trenza_proto::{Class, ClassSet, ConnectionError};

use super::{FEED_LENGTHS, Fault, SECOND, apply_fault, assert_stalls, start_stream, start_testbed};
use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Network, Pair, Setup, build_link, milliseconds};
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
