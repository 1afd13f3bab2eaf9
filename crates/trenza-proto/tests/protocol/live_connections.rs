//! Faults that must not close or stall a connection whose peer is alive and reachable.

use std::collections::VecDeque;
use std::time::Duration;

use trenza_emulator::Direction;
use trenza_proto::{Class, ConnectionError, Families, FourTuple, InterfaceId};

use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{
    Network, Setup, build_link, get_node_address, get_node_ipv6_address, milliseconds,
};
use crate::standby::block_node;

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn path_that_began_to_open_before_a_long_outage_is_usable_after_it() {
    let mut network = Setup::new([40, 60].map(|rtt| build_link(10_000, rtt, 0.0)), 1, 1).start();
    let pair = network.connect(Class::Realtime);
    network.run_for(5 * SECOND);
    network.set_link_up(1, false);
    network.run_for(5 * SECOND);
    network.set_black_hole(0, true);
    network.run_for(5 * SECOND);
    block_node(&mut network, 0, &[1], &[Direction::Downlink]);
    network.set_link_up(1, true);
    network.run_for(milliseconds(100));
    network.set_black_hole(1, true);
    network.blocked_routes.clear();
    network.run_for(130 * SECOND);
    network.set_black_hole(1, false);
    let mut feeds =
        [true, false].map(|is_uplink| Feed::start_monitor(&mut network, pair, is_uplink));
    let age = run_feeds(&mut network, &mut feeds, 5 * SECOND);
    assert!(age < get_recovery_bound(60), "{age:?}");
}

/// The queue holds only the primary gateway's packets, as a bottleneck with a queue for each flow does.
#[test]
fn gateway_whose_data_arrives_from_a_deep_queue_is_not_declared_failed() {
    let mut network = Setup::new([build_link(20_000, 150, 0.0)], 2, 1).start();
    let (pair, _) = (network.connect(Class::Bulk), network.connect_standby());
    let mut feeds = [Feed::start_transfer(&mut network, pair, false)];
    run_feeds(&mut network, &mut feeds, 5 * SECOND);
    let mut queue = VecDeque::new();
    block_node(&mut network, 0, &[0], &[Direction::Downlink]);
    // One packet leaves in each round, which is about 290 kbit/s.
    for _ in 0..500 {
        network.capture = Some(Vec::new());
        run_feeds(&mut network, &mut feeds, milliseconds(40));
        let packets = network.capture.take().into_iter().flatten();
        queue.extend(packets.filter(|(_, packet)| packet.source == get_node_address(0)));
        if let Some((_, mut packet)) = queue.pop_front() {
            let route = FourTuple {
                interface: InterfaceId(0),
                local_ip: None,
                remote: packet.source,
            };
            let now = network.instant();
            (network.client).handle_datagram(now, route, &mut packet.payload);
        }
    }
    assert_eq!(network.borrow_client(pair.client).close_reason(), None);
}

/// Two nodes, each listed with an IPv4 and an IPv6 address, on one link.
fn start_dual_stack_cluster() -> Network {
    let mut setup = Setup::new([build_link(10_000, 60, 0.0)], 2, 1);
    for (node, addresses) in setup.client.gateways.iter_mut().enumerate() {
        addresses.push(get_node_ipv6_address(node));
    }
    let mut network = setup.start();
    let families = Families {
        ipv4: true,
        ipv6: true,
    };
    (network.client).set_interface(network.instant(), InterfaceId(0), Some(families));
    network
}

#[test]
fn link_changes_to_the_gateways_other_address_while_the_standby_answers() {
    let mut network = start_dual_stack_cluster();
    let (pair, _) = (network.connect(Class::Realtime), network.connect_standby());
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    run_feeds(&mut network, &mut feeds, 10 * SECOND);
    block_node(&mut network, 0, &[0], &Direction::BOTH);
    let age = run_feeds(&mut network, &mut feeds, 10 * SECOND);
    assert!(age < get_recovery_bound(60), "{age:?}");
}

/// An open bug: the other address is dialled only once the link has failed and the standby has answered.
#[test]
#[should_panic(expected = "past the bound")]
fn known_issue_long_link_that_only_receives_changes_to_the_gateways_other_address() {
    for phase in 0..4 {
        let mut network = start_dual_stack_cluster();
        network.links[0].set_config(network.now, build_link(10_000, 300, 0.0));
        let (pair, _) = (network.connect(Class::Realtime), network.connect_standby());
        let mut feeds = [Feed::start_monitor(&mut network, pair, false)];
        run_feeds(&mut network, &mut feeds, 10 * SECOND + phase * SECOND / 6);
        block_node(&mut network, 0, &[0], &Direction::BOTH);
        let age = run_feeds(&mut network, &mut feeds, 10 * SECOND);
        assert!(age < get_recovery_bound(300), "{age:?} is past the bound");
    }
}

#[test]
fn link_returns_to_the_gateways_first_address_when_the_second_fails() {
    let mut network = start_dual_stack_cluster();
    let (pair, _) = (network.connect(Class::Realtime), network.connect_standby());
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    run_feeds(&mut network, &mut feeds, 10 * SECOND);
    for address in [get_node_address(0), get_node_ipv6_address(0)].repeat(2) {
        network.blocked_routes = Vec::from(Direction::BOTH.map(|each| (0, address, each)));
        let age = run_feeds(&mut network, &mut feeds, 10 * SECOND);
        assert!(age < get_recovery_bound(60), "{address}: {age:?}");
    }
}

#[test]
fn returning_address_of_a_gateway_closes_no_connection_to_its_other_address() {
    let mut network = start_dual_stack_cluster();
    let ipv6_route = (0, get_node_ipv6_address(0), Direction::Uplink);
    network.blocked_routes.push(ipv6_route);
    let (abandoned, _) = (network.connect(Class::Realtime), network.connect_standby());
    network.run_for(5 * SECOND);
    block_node(&mut network, 0, &[0], &Direction::BOTH);
    network.run_for(10 * SECOND);
    assert_eq!(
        network.borrow_client(abandoned.client).close_reason(),
        Some(&ConnectionError::GatewayFailed)
    );
    network.blocked_routes.remove(0);
    network.nodes[1].workers.clear();
    network.run_for(10 * SECOND);
    let pair = network.connect(Class::Realtime);
    network.run_for(5 * SECOND);

    // An outage follows the notification's handshake and INSTANCE frame.
    network.blocked_routes.clear();
    let count_handshakes = |network: &Network| network.nodes[0].workers[0].stats().handshakes;
    let handshake_count = count_handshakes(&network);
    assert!(network.run_until(30 * SECOND, |network| {
        count_handshakes(network) > handshake_count
    }));
    network.run_for(milliseconds(70));
    network.set_black_hole(0, true);
    network.run_for(5 * SECOND);
    network.set_black_hole(0, false);
    network.run_for(5 * SECOND);
    assert_eq!(network.borrow_server(pair.server).close_reason(), None);
}
