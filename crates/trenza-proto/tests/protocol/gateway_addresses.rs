//! Nodes with several addresses, names with several nodes, and lists that change.

use std::time::Duration;

use trenza_emulator::Direction;
use trenza_proto::{Class, Families, InterfaceId};

use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{
    Network, Pair, Setup, build_link, get_node_address, get_node_ipv6_address, milliseconds,
};
use crate::standby::{build_cluster, is_draining};

/// Each node is listed twice, with an IPv4 and an IPv6 address. The last link has `families`.
fn start_dual_stack_cluster(node_count: u8, link_count: u16, families: Families) -> Network {
    let links = (0..link_count).map(|_| build_link(10_000, 40, 0.0));
    let mut setup = Setup::new(links, node_count, 2);
    let addresses = (0..node_count.into()).map(|node| vec![get_node_ipv6_address(node)]);
    setup.client.gateways.extend(addresses);
    let mut network = setup.start();
    (network.client).set_interface(
        network.instant(),
        InterfaceId(link_count - 1),
        Some(families),
    );
    network
}

#[test]
fn links_of_different_families_reach_one_node() {
    for (node_count, outage_s) in [(1, 0), (3, 0), (3, 40)] {
        let families = Families {
            ipv4: false,
            ipv6: true,
        };
        let mut network = start_dual_stack_cluster(node_count, 2, families);
        // The second round has to recognize the addresses of the restarted node anew.
        for _ in 0..2 {
            network.set_black_hole(1, true);
            network.set_black_hole(0, false);
            network.run_for(Duration::from_secs(10));
            let pair = network.connect(Class::Realtime);
            network.run_for(Duration::from_secs(outage_s));
            network.set_black_hole(1, false);
            network.run_for(Duration::from_secs(3 + outage_s));
            network.set_black_hole(0, true);
            let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
            let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(10));
            assert!(
                age < get_recovery_bound(40),
                "{node_count} nodes, {outage_s} s: {age:?}"
            );
            network.restart_node(pair.server.node);
        }
    }
}

#[test]
fn only_link_changes_to_the_node_s_other_address() {
    let mut network = start_dual_stack_cluster(
        1,
        1,
        Families {
            ipv4: true,
            ipv6: true,
        },
    );
    let pair = network.connect(Class::Realtime);
    network.run_for(Duration::from_secs(10));
    network
        .blocked_routes
        .push((0, get_node_address(0), Direction::Uplink));
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(10)) < get_recovery_bound(40));
}

#[test]
fn every_address_of_one_name_is_a_candidate() {
    let mut setup = build_cluster(3);
    setup.client.gateways = vec![setup.client.gateways.concat()];
    let mut network = setup.start();
    for node in 0..3 {
        let pair = network.connect(Class::Realtime);
        assert_eq!(pair.server.node, node);
        assert_eq!(network.borrow_client(pair.client).gateway_index(), Some(0));
        network.run_for(Duration::from_secs(2));
        network.nodes[node].workers.clear();
        network.run_for(Duration::from_secs(3));
        assert_eq!(
            network.borrow_client(pair.client).close_reason().is_some(),
            node < 2
        );
    }
}

#[test]
fn wrong_dns_answer_disturbs_neither_old_nor_new_connections() {
    let mut network = build_cluster(1).start();
    let pair = network.connect(Class::Realtime);
    network.run_for(Duration::from_secs(2));
    (network.client).set_gateway_addresses(network.instant(), 0, vec![get_node_address(9)]);
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(70)) < milliseconds(20));
    network.restart_node(0);
    network.run_for(Duration::from_secs(10));
    (network.client).set_gateway_addresses(network.instant(), 0, vec![get_node_address(8)]);
    let start = network.now;
    network.connect(Class::Realtime);
    assert!(network.now - start < milliseconds(100));
}

#[test]
fn movable_connections_spread_to_an_added_gateway_and_leave_a_removed_one() {
    let mut setup = build_cluster(3);
    let all = setup.client.gateways.clone();
    setup.client.gateways.remove(0);
    let mut network = setup.start();
    let [pinned, mut movable] = [Class::Realtime; 2].map(|class| network.connect(class));
    for (gateways, expected_node) in [(&all[..], 0), (&all[2..], 2)] {
        network.borrow_client(movable.client).set_movable(true);
        network
            .client
            .set_gateways(network.instant(), gateways.to_vec());
        assert!(
            network.run_until(Duration::from_secs(14), |network| is_draining(
                network, movable
            ))
        );
        network
            .client
            .release_connection(network.instant(), movable.client);
        movable = network.connect(Class::Realtime);
        assert_eq!(movable.server.node, expected_node);
    }
    assert!(!is_draining(&network, pinned));
    let mut feeds = [Feed::start_monitor(&mut network, pinned, true)];
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(2)) < milliseconds(20));
}

/// Each address of a node fails in turn under a downlink feed, at 20 different times.
fn expect_receiver_to_change_addresses(rtt_ms: u64, loss_percent: f64, max_age: Duration) {
    let ages = Vec::from_iter((0..20).flat_map(|index| {
        let mut setup = Setup::new([build_link(10_000, rtt_ms, loss_percent)], 2, 1);
        for (node, addresses) in setup.client.gateways.iter_mut().enumerate() {
            addresses.push(get_node_ipv6_address(node));
        }
        let mut network = setup.start();
        let families = Families {
            ipv4: true,
            ipv6: true,
        };
        (network.client).set_interface(network.instant(), InterfaceId(0), Some(families));
        let (pair, _) = (network.connect(Class::Realtime), network.connect_standby());
        let mut feeds = [Feed::start_monitor(&mut network, pair, false)];
        run_feeds(&mut network, &mut feeds, milliseconds(10_000 + 137 * index));
        [get_node_address(0), get_node_ipv6_address(0)].map(|address| {
            network.blocked_routes = Vec::from(Direction::BOTH.map(|each| (0, address, each)));
            run_feeds(&mut network, &mut feeds, milliseconds(10_000 + 137 * index))
        })
    }));
    assert!(ages.iter().all(|age| *age < max_age), "ages: {ages:?}");
}

#[test]
fn link_that_only_receives_changes_to_the_node_s_other_address() {
    expect_receiver_to_change_addresses(100, 0.0, get_recovery_bound(100));
}

#[test]
fn change_to_the_other_address_on_a_lossy_link_closes_no_connection() {
    expect_receiver_to_change_addresses(300, 5.0, Duration::from_secs(6));
}

fn start_with_both_families(mut setup: Setup) -> Network {
    for (node, addresses) in setup.client.gateways.iter_mut().enumerate() {
        addresses.push(get_node_ipv6_address(node));
    }
    let mut network = setup.start();
    let families = Families {
        ipv4: true,
        ipv6: true,
    };
    for link in 0..network.links.len() as u16 {
        (network.client).set_interface(network.instant(), InterfaceId(link), Some(families));
    }
    network
}

/// Two dual-stack nodes. The returned connection has stayed on node 1 while node 0 became the primary again.
fn connect_to_former_primary(setup: Setup) -> (Network, Pair) {
    let mut network = start_with_both_families(setup);
    network.nodes[0].workers.clear();
    let [pair, movable] = [Class::Realtime; 2].map(|class| network.connect(class));
    network.borrow_client(movable.client).set_movable(true);
    network.restart_node(0);
    network.connect_standby();
    network.run_for(Duration::from_secs(50));
    (network.client).release_connection(network.instant(), movable.client);
    assert_eq!(pair.server.node, 1);
    assert_eq!(network.connect(Class::Standard).server.node, 0);
    (network, pair)
}

#[test]
fn link_to_a_former_primary_changes_to_the_node_s_other_address() {
    for blocked_nodes in [1..2, 0..2] {
        let setup = Setup::new([build_link(10_000, 40, 0.0)], 2, 1);
        let (mut network, pair) = connect_to_former_primary(setup);
        let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
        for get_address in [get_node_address, get_node_ipv6_address].repeat(2) {
            network.blocked_routes.clear();
            run_feeds(&mut network, &mut feeds, Duration::from_secs(5));
            network.blocked_routes = (blocked_nodes.clone())
                .flat_map(|node| Direction::BOTH.map(|each| (0, get_address(node), each)))
                .collect();
            let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(12));
            assert!(age < get_recovery_bound(40), "{blocked_nodes:?}: {age:?}");
        }
    }
}

#[test]
fn backup_link_to_a_former_primary_finds_the_node_s_other_address() {
    let links = [40, 650].map(|rtt_ms| build_link(10_000, rtt_ms, 0.0));
    let mut setup = Setup::new(links, 2, 1);
    setup.client.interfaces[1].backup = true;
    let (mut network, pair) = connect_to_former_primary(setup);
    (network.blocked_routes)
        .extend([0, 1].map(|node| (1, get_node_address(node), Direction::Uplink)));
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(120));
    network.set_black_hole(0, true);
    let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(20));
    assert!(age < get_recovery_bound(650), "{age:?}");
}

#[test]
fn backup_link_changes_to_the_node_s_other_address_before_a_verdict() {
    for backup_rtt_ms in [70, 650] {
        let links = [40, backup_rtt_ms].map(|rtt_ms| build_link(10_000, rtt_ms, 0.0));
        let mut setup = Setup::new(links, 2, 1);
        setup.client.interfaces[1].backup = true;
        let mut network = start_with_both_families(setup);
        network.set_link_up(0, true);
        let (pair, _) = (network.connect(Class::Realtime), network.connect_standby());
        let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
        run_feeds(&mut network, &mut feeds, Duration::from_secs(10));
        // Link 0 has only IPv4.
        (network.blocked_routes)
            .extend([0, 1].map(|link| (link, get_node_address(0), Direction::Uplink)));
        let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(20));
        assert!(
            age < get_recovery_bound(backup_rtt_ms),
            "{backup_rtt_ms} ms: {age:?}"
        );
    }
}

#[test]
fn connections_to_both_addresses_of_a_node_survive_the_failure_of_either() {
    for node_count in [1, 2] {
        let mut network =
            start_with_both_families(Setup::new([build_link(10_000, 40, 0.0)], node_count, 1));
        let gateways = network.client.list_gateway_addresses();
        let addresses = [get_node_address(0), get_node_ipv6_address(0)];
        let pairs = addresses.map(|address| {
            (network.client).set_gateways(network.instant(), vec![vec![address]]);
            network.connect(Class::Realtime)
        });
        network.client.set_gateways(network.instant(), gateways);
        network.client.connect_standby(network.instant());
        let mut feeds = pairs.map(|pair| Feed::start_monitor(&mut network, pair, true));
        assert!(addresses.iter().all(|address| {
            network
                .client
                .link_stats()
                .any(|link| link.route.remote == *address)
        }));
        for address in addresses.repeat(2) {
            network.blocked_routes.clear();
            run_feeds(&mut network, &mut feeds, Duration::from_secs(5));
            network.blocked_routes = Vec::from(Direction::BOTH.map(|each| (0, address, each)));
            let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(12));
            assert!(
                age < get_recovery_bound(40),
                "{node_count} nodes, {address}: {age:?}"
            );
        }
    }
}
