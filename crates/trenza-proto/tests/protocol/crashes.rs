//! A crashed peer is reported, and a paused one is not.

use std::sync::Arc;
use std::time::Duration;

use trenza_emulator::RebindMode;
use trenza_proto::{Class, ConnectionError, ConnectionEvent, Event, InterfaceConfig};

use crate::feed::{Feed, run_feeds};
use crate::network::{Network, Pair, Setup, build_link, get_node_address, milliseconds};

fn connect_to_cluster(node_count: u8) -> (Network, Pair) {
    let mut setup = Setup::new(
        [30, 60, 650].map(|rtt| build_link(10_000, rtt, 0.0)),
        node_count,
        2,
    );
    setup.client.interfaces[2] = InterfaceConfig {
        backup: true,
        ..InterfaceConfig::default()
    };
    let mut network = setup.start();
    let pair = network.connect(Class::Realtime);
    network.run_for(Duration::from_secs(5));
    (network, pair)
}

fn wait_for_client_error(
    network: &mut Network,
    pair: Pair,
    timeout: Duration,
) -> Option<ConnectionError> {
    network.run_until(timeout, |network| {
        network.borrow_client(pair.client).close_reason().is_some()
    });
    network.borrow_client(pair.client).close_reason().cloned()
}

#[test]
fn a_restarted_node_resets_its_old_connections() {
    let (mut network, pair) = connect_to_cluster(1);
    network.restart_node(0);
    assert_eq!(
        wait_for_client_error(&mut network, pair, milliseconds(500)),
        Some(ConnectionError::StatelessReset)
    );
}

#[test]
fn a_new_connection_to_a_restarted_node_fails_the_idle_ones_at_once() {
    let (mut network, _) = connect_to_cluster(1);
    let pair = network.connect(Class::Standard);
    network.run_for(Duration::from_secs(1));
    network.restart_node(0);
    // Its round trips keep the link healthy, so no probe asks about the old connections.
    network.connect(Class::Standard);
    assert_eq!(
        wait_for_client_error(&mut network, pair, milliseconds(100)),
        Some(ConnectionError::StatelessReset)
    );
}

#[test]
fn a_node_restarted_without_its_secret_fails_its_old_connections() {
    let (mut network, pair) = connect_to_cluster(1);
    Arc::make_mut(&mut network.nodes[0].config).secret = [9; 32];
    network.restart_node(0);
    assert_eq!(
        wait_for_client_error(&mut network, pair, Duration::from_secs(10)),
        Some(ConnectionError::GatewayFailed)
    );
    network.connect(Class::Realtime);
}

#[test]
fn a_long_pause_of_the_only_node_closes_nothing() {
    let (mut network, pair) = connect_to_cluster(1);
    for is_paused in [true, false] {
        network.nodes[0].is_paused = is_paused;
        assert_eq!(
            wait_for_client_error(&mut network, pair, Duration::from_secs(20)),
            None
        );
    }
    assert_eq!(network.client.connection_handles().count(), 1);
}

#[test]
fn a_dead_node_is_left_for_the_next() {
    let (mut network, pair) = connect_to_cluster(3);
    network.nodes[0].workers.clear();
    assert_eq!(
        wait_for_client_error(&mut network, pair, Duration::from_secs(3)),
        Some(ConnectionError::GatewayFailed)
    );
    let start = network.now;
    assert_eq!(network.connect(Class::Realtime).server.node, 1);
    // The standby connection is reused, so the server accepts it after half a round trip.
    assert!(network.now - start < milliseconds(30));
}

#[test]
fn each_connection_returns_to_the_first_node_once_it_is_movable() {
    let (mut network, pair) = connect_to_cluster(2);
    network.nodes[0].workers.clear();
    wait_for_client_error(&mut network, pair, Duration::from_secs(3));
    let pairs = [Class::Realtime, Class::Bulk].map(|class| network.connect(class));
    let count_draining_events = |network: &mut Network| {
        network.run_for(Duration::from_secs(90));
        let events = network.client_events.iter();
        events
            .filter(|event| matches!(event, Event::Connection(_, ConnectionEvent::Draining)))
            .count()
    };
    for pair in pairs {
        network.borrow_client(pair.client).set_movable(true);
    }
    assert_eq!(count_draining_events(&mut network), 0);
    network.restart_node(0);
    network.borrow_client(pairs[1].client).set_movable(false);
    assert_eq!(count_draining_events(&mut network), 1);
    network.borrow_client(pairs[1].client).set_movable(true);
    assert_eq!(count_draining_events(&mut network), 2);
    assert_eq!(network.connect(Class::Bulk).server.node, 0);
    for pair in pairs {
        assert_eq!(network.borrow_client(pair.client).close_reason(), None);
    }
}

#[test]
fn a_draining_node_drops_the_standby_of_a_client_that_is_gone() {
    let (mut network, _) = connect_to_cluster(2);
    network.nodes[0].workers.clear();
    network.run_for(milliseconds(1500));
    (0..3).for_each(|link| network.set_black_hole(link, true));
    let count_connections = |network: &Network| -> usize {
        let workers = network.nodes[1].workers.iter();
        workers.map(|worker| worker.stats().connection_count).sum()
    };
    network.run_for(Duration::from_secs(20));
    assert_eq!(count_connections(&network), 1);
    let now = network.instant();
    for worker in &mut network.nodes[1].workers {
        worker.start_draining(now);
    }
    network.run_for(Duration::from_secs(9));
    assert_eq!(count_connections(&network), 0);
}

#[test]
fn the_only_live_node_of_a_large_cluster_is_found_at_any_rank() {
    for survivor in 1..12 {
        let (mut network, pair) = connect_to_cluster(12);
        for index in (0..12).filter(|index| *index != survivor) {
            network.nodes[index].workers.clear();
        }
        let timeout_ms = if survivor <= 7 {
            3500
        } else {
            3000 + 2500 * survivor as u64
        };
        assert_eq!(
            wait_for_client_error(&mut network, pair, milliseconds(timeout_ms)),
            Some(ConnectionError::GatewayFailed),
            "survivor {survivor}"
        );
        assert_eq!(network.connect(Class::Realtime).server.node, survivor);
    }
}

#[test]
fn a_dead_last_node_ends_in_the_idle_timeout() {
    let (mut network, pair) = connect_to_cluster(1);
    network.nodes[0].workers.clear();
    assert_eq!(
        wait_for_client_error(&mut network, pair, Duration::from_secs(295)),
        None
    );
    assert_eq!(
        wait_for_client_error(&mut network, pair, Duration::from_secs(110)),
        Some(ConnectionError::IdleTimeout)
    );
}

#[test]
fn a_paused_node_keeps_its_connections() {
    let (mut network, pair) = connect_to_cluster(3);
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    for is_paused in [true, false].repeat(3) {
        network.nodes[0].is_paused = is_paused;
        run_feeds(&mut network, &mut feeds, milliseconds(1500));
    }
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(5)) < milliseconds(20));
}

#[test]
fn an_idle_connection_outlives_its_idle_timeout() {
    let (mut network, pair) = connect_to_cluster(1);
    assert_eq!(
        wait_for_client_error(&mut network, pair, Duration::from_secs(1000)),
        None
    );
    assert_eq!(network.borrow_server(pair.server).close_reason(), None);
}

#[test]
fn a_restarted_vehicle_fails_its_old_connections_without_its_secret_or_address() {
    let (mut network, old) = connect_to_cluster(1);
    network.client_config.secret = [1; 32];
    network.restart_client();
    (0..3).for_each(|link| network.links[link].rebind(network.now, RebindMode::AddressAndPort));
    let new = network.connect(Class::Realtime);
    network.run_for(Duration::from_secs(6));
    assert_eq!(
        network.borrow_server(old.server).close_reason(),
        Some(&ConnectionError::ClientRestarted)
    );
    assert_eq!(network.borrow_server(new.server).close_reason(), None);
}

#[test]
fn a_draining_node_finds_a_connection_whose_close_was_lost() {
    let (mut network, pair) = connect_to_cluster(1);
    let now = network.instant();
    network.nodes[0].workers[pair.server.worker].start_draining(now);
    network.run_for(milliseconds(500));
    network
        .client
        .release_connection(network.instant(), pair.client);
    network.nodes[0].is_paused = true;
    network.run_for(milliseconds(500));
    network.nodes[0].is_paused = false;
    assert_eq!(network.borrow_server(pair.server).close_reason(), None);
    network.run_for(Duration::from_secs(3));
    assert!(network.borrow_server(pair.server).close_reason().is_some());
}

#[test]
fn a_draining_node_drops_a_connection_that_no_client_has_used() {
    let mut network = Setup::new([build_link(10_000, 30, 0.0)], 1, 1).start();
    network.client.connect(network.instant(), Class::Standard);
    let get_stats = |network: &Network| network.nodes[0].workers[0].stats();
    assert!(network.run_until(
        Duration::from_secs(1),
        |network| get_stats(network).handshakes == 1
    ));
    network.restart_client();
    network.run_for(Duration::from_secs(10));
    assert_eq!(get_stats(&network).connection_count, 1);
    let now = network.instant();
    network.nodes[0].workers[0].start_draining(now);
    network.run_for(Duration::from_secs(6));
    assert_eq!(get_stats(&network).connection_count, 0);
}

#[test]
fn stateless_resets_reach_their_worker_during_a_flood() {
    let mut network = Setup::new([build_link(10_000, 30, 0.0)], 1, 8).start();
    let pairs: Vec<_> = (0..8).map(|_| network.connect(Class::Standard)).collect();
    network.run_for(Duration::from_secs(1));
    // The handshake's path has no reset token of the client.
    network.set_link_up(0, true);
    network.run_for(Duration::from_secs(1));
    network.restart_client();
    for pair in &pairs {
        let mut connection = network.borrow_server(pair.server);
        connection
            .send_datagram(vec![0; 100].into(), Class::Standard, None)
            .unwrap();
    }
    let source = ([127, 9, 9, 9], 1).into();
    network.run_until(milliseconds(90), |network| {
        for byte in 0..=u8::MAX {
            let mut datagram = [byte; 50];
            datagram[0] = 0x40;
            network.deliver_to_node(source, get_node_address(0), &mut datagram);
        }
        false
    });
    for pair in pairs {
        assert_eq!(
            network.borrow_server(pair.server).close_reason(),
            Some(&ConnectionError::StatelessReset)
        );
    }
}

#[test]
fn each_process_of_a_crash_loop_loses_its_connection() {
    let (mut network, first) = connect_to_cluster(1);
    let mut pairs = vec![first];
    for index in 0..30 {
        network.client_config.secret = [index; 32];
        network.restart_client();
        (0..3).for_each(|link| network.links[link].rebind(network.now, RebindMode::AddressAndPort));
        pairs.push(network.connect(Class::Realtime));
    }
    network.run_for(Duration::from_secs(6));
    let is_open = |pair: &Pair| network.borrow_server(pair.server).close_reason().is_none();
    let open_flags = Vec::from_iter(pairs.iter().map(is_open));
    assert_eq!(open_flags.iter().position(|is_open| *is_open), Some(30));
}

#[test]
fn a_draining_node_finds_lost_closes_of_connections_with_one_path() {
    let mut network = Setup::new([build_link(10_000, 30, 0.0)], 1, 2).start();
    let pairs = Class::ALL.map(|class| network.connect(class));
    network.run_for(Duration::from_secs(5));
    let now = network.instant();
    (network.nodes[0].workers.iter_mut()).for_each(|worker| worker.start_draining(now));
    network.run_for(milliseconds(500));
    network.set_black_hole(0, true);
    for pair in pairs {
        (network.client).release_connection(network.instant(), pair.client);
    }
    network.run_for(milliseconds(500));
    network.set_black_hole(0, false);
    network.run_for(Duration::from_secs(7));
    for pair in pairs {
        assert!(network.borrow_server(pair.server).close_reason().is_some());
    }
}

#[test]
fn a_node_with_a_new_node_id_resets_only_the_connections_of_its_predecessor() {
    for (previous_node_id, earlier_serial, expected) in [
        (0, 1000, Some(ConnectionError::StatelessReset)),
        (1, 1000, None),
        (0, 2000, None),
    ] {
        let mut network = Setup::new([build_link(10_000, 30, 0.0)], 1, 2).start();
        for worker in &mut network.nodes[0].workers {
            worker.limit_stateless_resets(1000, &[]);
        }
        let pair = network.connect(Class::Realtime);
        network.run_for(Duration::from_secs(5));
        Arc::make_mut(&mut network.nodes[0].config).node_id = 7;
        network.restart_node(0);
        for worker in &mut network.nodes[0].workers {
            worker.limit_stateless_resets(3000, &[earlier_serial]);
            worker.set_previous_node_id(previous_node_id);
        }
        let error = wait_for_client_error(&mut network, pair, milliseconds(1090));
        assert_eq!(error, expected);
    }
}

fn start_feed_beside_standby() -> (Network, Pair, [Feed; 1]) {
    let (mut network, pair) = connect_to_cluster(3);
    network.connect_standby();
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(5));
    (network, pair, feeds)
}

#[test]
fn the_verdict_counts_from_the_first_timeout() {
    let (mut network, pair, mut feeds) = start_feed_beside_standby();
    network.nodes[0].is_paused = true;
    run_feeds(&mut network, &mut feeds, Duration::from_secs(2));
    assert_eq!(
        wait_for_client_error(&mut network, pair, milliseconds(175)),
        Some(ConnectionError::GatewayFailed)
    );
}

#[test]
fn a_pause_that_begins_in_an_outage_keeps_its_margin() {
    for outage_ms in [0, 50, 100, 150, 200, 300, 500, 1000] {
        let (mut network, pair, mut feeds) = start_feed_beside_standby();
        (0..3).for_each(|link| network.set_black_hole(link, true));
        run_feeds(&mut network, &mut feeds, milliseconds(outage_ms));
        (0..3).for_each(|link| network.set_black_hole(link, false));
        for is_paused in [true, false] {
            network.nodes[0].is_paused = is_paused;
            run_feeds(&mut network, &mut feeds, milliseconds(1900));
        }
        let connection = network.borrow_client(pair.client);
        assert_eq!(connection.close_reason(), None, "{outage_ms} ms");
    }
}

#[test]
fn a_gateway_is_silent_only_while_another_answers() {
    let (mut network, pair, mut feeds) = start_feed_beside_standby();
    for is_paused in [true, false] {
        network.nodes[0].is_paused = is_paused;
        run_feeds(&mut network, &mut feeds, milliseconds(500));
        let connection = network.borrow_client(pair.client);
        assert_eq!(connection.is_gateway_silent(), is_paused);
    }
    for is_black_hole in [true, false] {
        (0..3).for_each(|link| network.set_black_hole(link, is_black_hole));
        for _ in 0..200 {
            run_feeds(&mut network, &mut feeds, milliseconds(20));
            assert!(!network.borrow_client(pair.client).is_gateway_silent());
        }
    }
}
