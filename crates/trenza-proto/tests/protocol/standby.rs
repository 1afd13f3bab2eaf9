//! The standby connection, and failover under sequences of gateway faults.

use std::sync::Arc;
use std::time::Duration;

use trenza_emulator::{Direction, RebindMode};
use trenza_proto::{
    Class, ClassSet, ConnectionError, ConnectionEvent, Event, InterfaceConfig, InterfaceId,
};

use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Network, Pair, Setup, build_link, get_node_address, milliseconds};

pub const SATELLITE: usize = 2;

/// Two modems and a metered satellite link.
pub fn build_cluster(node_count: u8) -> Setup {
    let links = [30, 60, 650].map(|rtt| build_link(10_000, rtt, 0.0));
    let mut setup = Setup::new(links, node_count, 2);
    setup.client.interfaces[SATELLITE] = InterfaceConfig {
        backup: true,
        classes: ClassSet::from_iter([Class::Realtime]),
        cost: 0,
    };
    setup
}

/// A `realtime` connection to node 0, and the standby connection to node 1.
fn connect_with_standby(node_count: u8) -> (Network, Pair, Pair) {
    let mut network = build_cluster(node_count).start();
    let (primary, standby) = (network.connect(Class::Realtime), network.connect_standby());
    assert_eq!([primary.server.node, standby.server.node], [0, 1]);
    network.run_for(Duration::from_secs(5));
    (network, primary, standby)
}

pub fn is_draining(network: &Network, pair: Pair) -> bool {
    network.client_events.iter().any(|event| {
        matches!(event, Event::Connection(handle, ConnectionEvent::Draining) if *handle == pair.client)
    })
}

#[track_caller]
fn expect_gateway_failure(network: &mut Network, pair: Pair, timeout_ms: u64) {
    network.run_until(milliseconds(timeout_ms), |network| {
        network.borrow_client(pair.client).close_reason().is_some()
    });
    assert_eq!(
        network.borrow_client(pair.client).close_reason(),
        Some(&ConnectionError::GatewayFailed)
    );
}

pub fn block_node(network: &mut Network, node: usize, links: &[usize], directions: &[Direction]) {
    for (link, direction) in links
        .iter()
        .flat_map(|link| directions.iter().map(move |direction| (*link, *direction)))
    {
        network
            .blocked_routes
            .push((link, get_node_address(node), direction));
    }
}

#[test]
fn standby_has_a_path_on_every_link_and_its_gateway_knows_its_role() {
    let (mut network, primary, standby) = connect_with_standby(3);
    for (pair, expected) in [(primary, false), (standby, true)] {
        assert_eq!(network.borrow_client(pair.client).is_standby(), expected);
        assert_eq!(network.borrow_server(pair.server).is_standby(), expected);
        let worker = &network.nodes[pair.server.node].workers[pair.server.worker];
        assert_eq!(
            Vec::from_iter(worker.link_stats().map(|link| link.standby)),
            [expected; 3]
        );
    }
}

#[test]
fn client_that_asks_for_no_standby_keeps_none_and_still_fails_over() {
    let mut network = build_cluster(2).start();
    let pair = network.connect(Class::Realtime);
    network.run_for(Duration::from_secs(10));
    assert!(
        network.nodes[1]
            .workers
            .iter()
            .all(|worker| worker.stats().connection_count == 0)
    );
    network.nodes[0].workers.clear();
    expect_gateway_failure(&mut network, pair, 3200);
}

#[test]
fn held_standby_stays_open_when_its_gateway_becomes_the_primary() {
    let (mut network, primary, standby) = connect_with_standby(3);
    network.nodes[0].workers.clear();
    let mut feeds = [Feed::start_monitor(&mut network, standby, true)];
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(3)) < milliseconds(20));
    expect_gateway_failure(&mut network, primary, 0);
    assert!(is_draining(&network, standby));
    assert_eq!(network.connect(Class::Realtime).server.node, 1);
    assert_eq!(network.connect_standby().server.node, 2);
    assert!(!network.borrow_server(standby.server).is_standby());
}

#[test]
fn dead_standby_is_replaced_and_the_primary_stays() {
    let (mut network, primary, standby) = connect_with_standby(3);
    network.nodes[1].workers.clear();
    expect_gateway_failure(&mut network, standby, 5000);
    assert_eq!(network.connect_standby().server.node, 2);
    assert_eq!(network.borrow_client(primary.client).close_reason(), None);
}

#[test]
fn standby_leaves_a_draining_gateway_and_returns_after_its_restart() {
    let (mut network, primary, standby) = connect_with_standby(3);
    let now = network.instant();
    for worker in &mut network.nodes[1].workers {
        worker.start_draining(now);
    }
    let next = network.connect_standby();
    assert!(is_draining(&network, standby) && network.instant() - now < milliseconds(200));
    assert_eq!(next.server.node, 2);
    network
        .client
        .release_connection(network.instant(), standby.client);
    network.restart_node(1);
    assert_eq!(network.connect_standby().server.node, 1);
    assert!(is_draining(&network, next) && !is_draining(&network, primary));
}

#[test]
fn failover_ends_when_both_gateways_lose_their_secrets_at_any_interval() {
    for (node_count, delay_ms) in [2, 3]
        .into_iter()
        .flat_map(|count| (0..3000).step_by(350).map(move |delay| (count, delay)))
    {
        let (mut network, primary, standby) = connect_with_standby(node_count);
        for node in [0, 1] {
            Arc::make_mut(&mut network.nodes[node].config).secret = [9 + node as u8; 32];
            network.restart_node(node);
            network.run_for(milliseconds(delay_ms));
        }
        expect_gateway_failure(&mut network, primary, 10_000);
        expect_gateway_failure(&mut network, standby, 5000);
        assert_ne!(
            network.connect(Class::Realtime).server.node,
            network.connect_standby().server.node
        );
    }
}

#[test]
fn gateway_that_sends_but_does_not_receive_is_left() {
    let (mut network, primary, _) = connect_with_standby(2);
    block_node(&mut network, 0, &[0, 1, SATELLITE], &[Direction::Uplink]);
    for _ in 0..50 {
        let mut server = network.borrow_server(primary.server);
        server
            .send_datagram(vec![0].into(), Class::Realtime, None)
            .unwrap();
        network.run_for(milliseconds(100));
    }
    expect_gateway_failure(&mut network, primary, 0);
    assert_eq!(network.connect(Class::Realtime).server.node, 1);
}

#[test]
fn gateway_that_only_the_satellite_reaches_is_left_without_closing_what_it_carries() {
    let (mut network, primary, _) = connect_with_standby(2);
    let upload = network.connect(Class::Bulk);
    block_node(&mut network, 0, &[0, 1], &Direction::BOTH);
    let mut feeds = [Feed::start_monitor(&mut network, primary, true)];
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(5)) < get_recovery_bound(650));
    assert!(is_draining(&network, primary));
    expect_gateway_failure(&mut network, upload, 0);
    assert_eq!(network.connect(Class::Bulk).server.node, 1);
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(60)) < get_recovery_bound(650));
}

#[test]
fn standby_works_within_the_recovery_bound_with_only_the_satellite() {
    let (mut network, primary, standby) = connect_with_standby(2);
    network.run_for(Duration::from_secs(300));
    (0..SATELLITE).for_each(|link| network.set_black_hole(link, true));
    network.run_for(Duration::from_secs(60));
    assert!(!is_draining(&network, primary) && !is_draining(&network, standby));
    network.nodes[0].workers.clear();
    let mut feeds =
        [true, false].map(|is_uplink| Feed::start_monitor(&mut network, standby, is_uplink));
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(8)) < get_recovery_bound(650));
    expect_gateway_failure(&mut network, primary, 0);
}

#[test]
fn abandoned_gateway_closes_the_old_connections_soon_after_a_partition() {
    for (duration_ms, restarts_interfaces) in [
        (60_000, false),
        (61_500, false),
        (200_000, false),
        (60_000, true),
    ] {
        let (mut network, primary, _) = connect_with_standby(3);
        let idle = network.connect(Class::Bulk);
        block_node(&mut network, 0, &[0, 1, SATELLITE], &Direction::BOTH);
        expect_gateway_failure(&mut network, primary, 3000);
        network.connect(Class::Realtime);
        for link in 0..3 {
            network.links[link].rebind(network.now, RebindMode::AddressAndPort);
            if restarts_interfaces {
                network.set_link_up(link, true);
            }
        }
        network.run_for(milliseconds(duration_ms));
        assert_eq!(network.borrow_server(idle.server).close_reason(), None);
        network.blocked_routes.clear();
        network.run_for(Duration::from_secs(5));
        for pair in [primary, idle] {
            assert!(
                network.borrow_server(pair.server).close_reason().is_some(),
                "{duration_ms} ms, {restarts_interfaces}"
            );
        }
    }
}

#[test]
fn heavy_loss_and_outages_fail_no_live_gateway() {
    for seed in 0..8 {
        let links = [build_link(2000, 40 + 20 * u64::from(seed), 50.0)];
        let mut network = Setup {
            seed,
            ..Setup::new(links, 3, 1)
        }
        .start();
        let pair = (0..5)
            .find_map(|_| network.try_connect(Class::Realtime).ok())
            .unwrap();
        network.client.connect_standby(network.instant());
        for duration_s in [100, 20, 100, 3, 100] {
            network.set_black_hole(0, duration_s < 100);
            network.run_for(Duration::from_secs(duration_s));
        }
        assert_eq!(
            network.borrow_client(pair.client).close_reason(),
            None,
            "seed {seed}"
        );
    }
}

#[test]
fn dial_that_avoids_nodes_moves_no_other_connection() {
    let (mut network, primary, standby) = connect_with_standby(2);
    let nodes =
        [primary, standby].map(|pair| network.borrow_client(pair.client).gateway().unwrap());
    let dial = (network.client).connect_avoiding(network.instant(), Class::Standard, &nodes[..1]);
    let moved = network.wait_for_dial(dial, Class::Standard).unwrap();
    assert_eq!(moved.server.node, 1);
    for pair in [primary, moved] {
        network.borrow_client(pair.client).set_movable(true);
    }
    network.run_for(Duration::from_secs(100));
    assert!(!is_draining(&network, primary) && !is_draining(&network, moved));
    assert_eq!(network.connect(Class::Standard).server.node, 0);

    let start = network.now;
    let dial = (network.client).connect_avoiding(network.instant(), Class::Standard, &nodes);
    assert!(network.wait_for_dial(dial, Class::Standard).is_err() && network.now == start);
}

#[test]
fn renewal_replaces_the_standby_and_each_connection_once_it_is_movable() {
    let (mut network, primary, standby) = connect_with_standby(2);
    network.client.renew_connections(network.instant());
    let new = [network.connect_standby(), network.connect(Class::Realtime)];
    assert!(is_draining(&network, standby) && !is_draining(&network, primary));
    for pair in [primary, new[1]] {
        network.borrow_client(pair.client).set_movable(true);
    }
    network.run_for(milliseconds(1));
    assert!(is_draining(&network, primary));
    assert!(new.iter().all(|pair| !is_draining(&network, *pair)));
}

fn count_supersessions(network: &Network, pair: Pair) -> usize {
    let expected = |event: &&Event| matches!(event, Event::Connection(handle, ConnectionEvent::Superseded) if *handle == pair.client);
    network.client_events.iter().filter(expected).count()
}

#[test]
fn a_better_gateway_or_certificate_supersedes_a_connection_once_and_drains_none() {
    let mut network = build_cluster(2).start();
    network.nodes[0].workers.clear();
    let old = network.connect(Class::Standard);
    network.borrow_client(old.client).allow_supersession();
    network.restart_node(0);
    network.run_for(Duration::from_secs(60));
    assert_eq!(count_supersessions(&network, old), 1);

    let new = network.connect(Class::Standard);
    network.borrow_client(new.client).allow_supersession();
    network.run_for(Duration::from_secs(60));
    assert_eq!(
        [new.server.node, count_supersessions(&network, new)],
        [0, 0]
    );
    network.client.renew_connections(network.instant());
    network.run_for(milliseconds(1));
    for pair in [old, new] {
        assert_eq!(count_supersessions(&network, pair), 1);
        assert!(!is_draining(&network, pair));
        assert_eq!(network.borrow_client(pair.client).close_reason(), None);
    }
}

#[test]
fn a_demotion_drains_a_realtime_connection_and_supersedes_another() {
    let (mut network, realtime, _) = connect_with_standby(2);
    let bulk = network.connect(Class::Bulk);
    for pair in [realtime, bulk] {
        network.borrow_client(pair.client).allow_supersession();
    }
    (network.client).demote_gateway(network.instant(), realtime.client);
    network.run_for(milliseconds(1));
    assert!(is_draining(&network, realtime) && !is_draining(&network, bulk));
    assert_eq!(count_supersessions(&network, bulk), 1);
}

#[test]
fn an_interface_that_is_added_in_an_outage_shows_that_the_gateway_has_failed() {
    let mut setup = Setup::new([30, 60].map(|rtt| build_link(10_000, rtt, 0.0)), 2, 2);
    let added = setup.client.interfaces.pop().unwrap();
    let mut network = setup.start();
    let (primary, _standby) = (network.connect(Class::Realtime), network.connect_standby());
    network.set_black_hole(0, true);
    network.nodes[0].workers.clear();
    network.run_for(Duration::from_secs(10));
    (network.client).set_interface_config(network.instant(), InterfaceId(1), added);
    network.set_link_up(1, true);
    expect_gateway_failure(&mut network, primary, 4000);
}

/// Runs `network` for `duration`, and returns the datagrams that nodes 0 and 1 have received in it.
fn count_datagrams(network: &mut Network, duration: Duration) -> [u64; 2] {
    let get_total = |network: &Network, node: usize| -> u64 {
        let workers = network.nodes[node].workers.iter();
        workers
            .map(|worker| worker.stats().received_datagrams)
            .sum()
    };
    let before = [0, 1].map(|node| get_total(network, node));
    network.run_for(duration);
    [0, 1].map(|node| get_total(network, node) - before[node])
}

/// The datagrams of 20 rebindings of the fastest link, each within `duration`.
fn count_rebinding_datagrams(duration: Duration) -> [u64; 2] {
    let (mut network, ..) = connect_with_standby(2);
    (0..20).fold([0; 2], |totals, index| {
        network.run_for(milliseconds(5000 + 110 * index));
        network.links[0].rebind(network.now, RebindMode::AddressAndPort);
        let counts = count_datagrams(&mut network, duration);
        [0, 1].map(|node| totals[node] + counts[node])
    })
}

#[test]
fn rebinding_costs_the_primary_few_probes() {
    let [count, _] = count_rebinding_datagrams(Duration::from_secs(2));
    assert!(count < 240, "{count} datagrams");
}

#[test]
fn standby_validates_a_rebinding_later_than_the_primary() {
    let [_, count] = count_rebinding_datagrams(milliseconds(700));
    assert!(count < 35, "{count} datagrams");
}

#[test]
fn routine_report_to_the_standby_has_no_copy() {
    let (mut network, _, standby) = connect_with_standby(2);
    let mut connection = network.borrow_client(standby.client);
    let id = connection
        .open_stream(trenza_proto::Direction::Bidirectional)
        .unwrap();
    let counts = (0..50).map(|_| {
        network
            .borrow_client(standby.client)
            .write(id, &[0; 8])
            .unwrap();
        count_datagrams(&mut network, Duration::from_secs(1))[1]
    });
    let count: u64 = counts.sum();
    assert!(count < 85, "{count} datagrams for 50 reports");
}

#[test]
fn idle_standby_sends_few_packets_and_follows_a_rebinding() {
    let (mut network, _, standby) = connect_with_standby(2);
    let [_, count] = count_datagrams(&mut network, Duration::from_secs(100));
    assert!(count < 70, "{count} datagrams in 100 s");

    network.links[1].rebind(network.now, RebindMode::AddressAndPort);
    network.run_for(Duration::from_secs(3));
    network.set_black_hole(0, true);
    let mut feeds = [Feed::start_monitor(&mut network, standby, false)];
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(1)) < milliseconds(150));
}

#[test]
fn gateway_that_is_partitioned_while_a_vehicle_restarts_is_notified_afterwards() {
    let (mut network, old, _) = connect_with_standby(2);
    block_node(&mut network, 0, &[0, 1, SATELLITE], &Direction::BOTH);
    network.restart_client();
    network.connect(Class::Realtime);
    network.run_for(Duration::from_secs(60));
    network.blocked_routes.clear();
    network.run_for(Duration::from_secs(25));
    assert!(network.borrow_server(old.server).close_reason().is_some());
}

#[test]
fn redial_gets_no_spare_connection_of_a_gateway_that_has_restarted() {
    let mut network = build_cluster(2).start();
    let old = network.connect(Class::Realtime);
    network.run_for(Duration::from_secs(5));
    network.nodes[0].workers.clear();
    expect_gateway_failure(&mut network, old, 3200);
    Arc::make_mut(&mut network.nodes[1].config).secret = [9; 32];
    network.restart_node(1);
    network.connect(Class::Standard);
    let new = network.connect(Class::Realtime);
    network.run_for(Duration::from_secs(6));
    assert_eq!(network.borrow_client(new.client).close_reason(), None);
}

#[test]
fn redial_leaves_a_gateway_that_dies_again_right_after_its_reset() {
    let (mut network, old, _) = connect_with_standby(2);
    network.restart_node(0);
    let mut connection = network.borrow_client(old.client);
    connection
        .send_datagram(vec![0; 50].into(), Class::Realtime, None)
        .unwrap();
    network.run_for(milliseconds(20));
    network.nodes[0].workers.clear();
    // This dial's handshake keeps the gateway's links after the reset has arrived.
    let start = network.now;
    assert_eq!(network.connect(Class::Realtime).server.node, 1);
    assert!(network.now - start < Duration::from_secs(2));
}

#[test]
fn rebalancing_does_not_promote_a_standby_that_has_crashed() {
    // Returns when the vehicle is asked to return to node 0, if it is.
    let find_move_time = |crash_time: Duration| {
        let mut network = build_cluster(2).start();
        network.nodes[0].workers.clear();
        let pair = network.connect(Class::Realtime);
        network.borrow_client(pair.client).set_movable(true);
        network.restart_node(0);
        network.connect_standby();
        if !network.run_until(crash_time - network.now, |network| {
            is_draining(network, pair)
        }) {
            network.nodes[0].workers.clear();
            network.run_for(Duration::from_secs(10));
        }
        is_draining(&network, pair).then_some(network.now)
    };
    let move_time = find_move_time(Duration::from_secs(60)).unwrap();
    for lead_ms in [2500, 1500, 800, 400] {
        assert_eq!(
            find_move_time(move_time - milliseconds(lead_ms)),
            None,
            "{lead_ms} ms"
        );
    }
}

#[test]
fn standby_that_is_replaced_during_a_partition_is_closed_at_its_gateway_afterwards() {
    let (mut network, _, standby) = connect_with_standby(3);
    block_node(&mut network, 1, &[0, 1, SATELLITE], &Direction::BOTH);
    network.run_until(Duration::from_secs(30), |network| {
        is_draining(network, standby)
    });
    assert_eq!(network.borrow_client(standby.client).close_reason(), None);
    let now = network.instant();
    network.client.release_connection(now, standby.client);
    network.run_for(Duration::from_secs(8));
    network.blocked_routes.clear();
    network.run_for(Duration::from_secs(8));
    assert!(
        network
            .borrow_server(standby.server)
            .close_reason()
            .is_some()
    );
}
