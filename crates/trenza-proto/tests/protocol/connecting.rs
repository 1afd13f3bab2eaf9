//! Handshakes: racing, Retry, refusal and placement on workers.

use std::sync::Arc;
use std::time::Duration;

use trenza_emulator::Direction;
use trenza_proto::pki::{Authority, Role};
use trenza_proto::tls::build_client_tls;
use trenza_proto::{Class, ConnectionError, ConnectionEvent, ErrorCode, Event};

use crate::feed::{Feed, run_feeds};
use crate::network::{AUTHORITY, Setup, build_link, count_validated_paths, milliseconds};

#[test]
fn opens_a_path_on_every_link() {
    let mut network = Setup::new(
        [30, 60, 40, 650].map(|rtt| build_link(10_000, rtt, 0.0)),
        1,
        1,
    )
    .start();
    let pair = network.connect(Class::Standard);
    network.run_for(Duration::from_secs(3));
    assert_eq!(count_validated_paths(network.borrow_client(pair.client)), 4);
    assert_eq!(count_validated_paths(network.borrow_server(pair.server)), 4);
    assert_eq!(
        network
            .borrow_server(pair.server)
            .peer_identity()
            .unwrap()
            .name(),
        "ambulance-001"
    );
}

#[test]
fn a_dead_first_link_does_not_delay_a_connect() {
    let mut network = Setup::new([30, 60].map(|rtt| build_link(10_000, rtt, 0.0)), 1, 1).start();
    network.set_black_hole(0, true);
    network.connect(Class::Standard);
    assert!(network.now < milliseconds(3 * 60), "{:?}", network.now);
}

#[test]
fn a_dead_first_gateway_is_skipped() {
    let mut network = Setup::new([build_link(10_000, 30, 0.0)], 3, 1).start();
    network.nodes[0].workers.clear();
    assert_eq!(network.connect(Class::Standard).server.node, 1);
    let start = network.now;
    assert_eq!(network.connect(Class::Standard).server.node, 1);
    assert!(network.now - start < milliseconds(3 * 30));
}

#[test]
fn all_connections_of_a_vehicle_reach_one_worker_and_share_its_links() {
    let mut network = Setup::new([30, 60].map(|rtt| build_link(10_000, rtt, 2.0)), 1, 8).start();
    let pairs: Vec<_> = (0..20).map(|_| network.connect(Class::Realtime)).collect();
    let mut feeds: Vec<_> = pairs
        .iter()
        .map(|pair| Feed::start_monitor(&mut network, *pair, true))
        .collect();
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(3)) < milliseconds(100));
    assert!(
        pairs
            .iter()
            .all(|pair| pair.server.worker == pairs[0].server.worker)
    );
    let links: Vec<_> = network.nodes[0].workers[pairs[0].server.worker]
        .link_stats()
        .collect();
    assert_eq!(
        links.iter().map(|link| link.path_count).collect::<Vec<_>>(),
        [20, 20]
    );
}

#[test]
fn a_loaded_server_sends_retry_and_accepts_its_token() {
    let mut setup = Setup::new([build_link(10_000, 30, 0.0)], 1, 4);
    setup.servers[0].limits.retry_threshold = 0;
    let mut network = setup.start();
    let count_retries = |network: &crate::network::Network| {
        network.nodes[0]
            .workers
            .iter()
            .map(|worker| worker.stats().retries)
            .sum::<u64>()
    };
    network.connect(Class::Standard);
    assert_eq!(count_retries(&network), 1);
    // The first connection's NEW_TOKEN validates the second's address.
    network.connect(Class::Standard);
    assert_eq!(count_retries(&network), 1);
}

#[test]
fn connects_at_heavy_loss_on_every_seed() {
    for seed in 0..40 {
        let mut network = Setup {
            seed,
            ..Setup::new([build_link(2000, 30 + u64::from(seed) * 15, 20.0)], 1, 2)
        }
        .start();
        assert!(network.try_connect(Class::Standard).is_ok(), "seed {seed}");
    }
}

#[test]
fn a_certificate_of_another_authority_fails_the_dial_with_an_alert() {
    let mut setup = Setup::new([build_link(10_000, 30, 0.0)], 2, 1);
    let mut credentials = Authority::generate()
        .unwrap()
        .issue_credentials(Role::Vehicle, "stranger")
        .unwrap();
    credentials.authorities = vec![AUTHORITY.certificate().clone()];
    setup.client.tls = Arc::new(build_client_tls(&credentials).unwrap());
    let mut network = setup.start();
    let error = network.try_connect(Class::Standard).unwrap_err();
    assert!(
        matches!(&error, ConnectionError::PeerTransport(error) if error.code.is_alert()),
        "{error}"
    );
    assert!(network.now < Duration::from_secs(1) && network.server_events.is_empty());
}

#[test]
fn an_identity_over_its_limit_is_refused() {
    let mut setup = Setup::new([build_link(10_000, 30, 0.0)], 1, 2);
    setup.servers[0].limits.max_connections_per_identity = 1;
    let mut network = setup.start();
    let pair = network.connect(Class::Standard);
    let error = network.try_connect(Class::Standard).unwrap_err();
    assert!(
        matches!(&error, ConnectionError::PeerTransport(error) if error.code == ErrorCode::CONNECTION_REFUSED),
        "{error}"
    );
    assert_eq!(network.borrow_server(pair.server).close_reason(), None);
}

#[test]
fn a_draining_gateway_keeps_its_connections_and_passes_on_new_ones() {
    let mut network = Setup::new([build_link(10_000, 30, 0.0)], 2, 1).start();
    let old = network.connect(Class::Standard);
    let now = network.instant();
    network.nodes[0].workers[0].start_draining(now);
    network.run_for(milliseconds(100));
    assert!(
        network
            .client_events
            .iter()
            .any(|event| matches!(event, Event::Connection(_, ConnectionEvent::Draining)))
    );
    assert_eq!(network.connect(Class::Standard).server.node, 1);
    let mut feeds = [Feed::start_monitor(&mut network, old, true)];
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(1)) < milliseconds(30));
}

#[test]
fn a_draining_gateway_notifies_one_client_after_another() {
    let mut network = Setup::new([build_link(10_000, 2, 0.0)], 1, 1).start();
    network.connect(Class::Standard);
    let credentials = AUTHORITY.issue_credentials(Role::Vehicle, "ambulance-002");
    let tls = build_client_tls(&credentials.unwrap()).unwrap();
    network.client_config.tls = tls.into();
    let other = trenza_proto::Endpoint::new_client(network.client_config.clone(), [1; 32]);
    let first = std::mem::replace(&mut network.client, other);
    network.restart_client();
    for _ in 0..50 {
        network.connect(Class::Standard);
    }
    network.client = first;

    // The other client's 50 connections have the first 10 ms.
    let now = network.instant();
    network.nodes[0].workers[0].start_draining(now);
    for (duration_ms, expected) in [(9, false), (5, true)] {
        network.run_for(milliseconds(duration_ms));
        let mut events = network.client_events.iter();
        let is_notified =
            events.any(|event| matches!(event, Event::Connection(_, ConnectionEvent::Draining)));
        assert_eq!(is_notified, expected);
    }
}

#[test]
fn closed_and_released_connections_leave_nothing() {
    let mut network = Setup::new([30, 60].map(|rtt| build_link(10_000, rtt, 0.0)), 1, 3).start();
    let pair = network.connect(Class::Standard);
    network.borrow_client(pair.client).close(7, "done");
    network.run_for(milliseconds(20));
    assert_eq!(
        network.borrow_server(pair.server).close_reason(),
        Some(&ConnectionError::PeerApplication {
            code: 7,
            reason: "done".into()
        })
    );
    network.run_for(Duration::from_secs(20));
    let now = network.instant();
    for endpoint in network.nodes[0]
        .workers
        .iter_mut()
        .chain([&mut network.client])
    {
        endpoint
            .connection_handles()
            .collect::<Vec<_>>()
            .into_iter()
            .for_each(|handle| endpoint.release_connection(now, handle));
    }
    network.run_for(Duration::from_secs(40));
    for endpoint in network.nodes[0].workers.iter().chain([&network.client]) {
        assert_eq!(
            (
                endpoint.stats().connection_count,
                endpoint.link_stats().count(),
                endpoint.next_timeout()
            ),
            (0, 0, None)
        );
    }
}

#[test]
fn server_stops_sending_to_a_client_that_is_silent_after_its_handshake() {
    let mut network = Setup::new([build_link(10_000, 100, 0.0)], 1, 1).start();
    network.client.connect(network.instant(), Class::Standard);
    // The client's Finished message is in flight, and all later packets are dropped.
    network.run_for(milliseconds(140));
    network.links[0].set_black_hole(network.now, Direction::Uplink, true);
    network.run_for(Duration::from_secs(6));
    assert!(matches!(network.client_events[0], Event::Connected { .. }));
    let datagram_count = network.server_datagrams.len();
    network.run_for(Duration::from_secs(60));
    assert_eq!(network.server_datagrams.len(), datagram_count);

    network.set_black_hole(0, false);
    assert!(network.run_until(milliseconds(1300), |network| {
        let mut events = network.server_events.iter();
        events.any(|(.., event)| matches!(event, Event::Connection(_, ConnectionEvent::Path(_))))
    }));
}

#[test]
fn dial_retries_a_gateway_that_refused_while_the_others_are_silent() {
    for (node_count, drain_ms, downtime_ms) in [(2, 4000, 0), (2, 3300, 2000), (8, 4000, 500)] {
        let mut network = Setup::new([build_link(10_000, 30, 0.0)], node_count, 1).start();
        (network.nodes[1..].iter_mut()).for_each(|node| node.workers.clear());
        network.connect(Class::Standard);
        let now = network.instant();
        network.nodes[0].workers[0].start_draining(now);
        let dial = network.client.connect(now, Class::Realtime);
        network.run_for(milliseconds(drain_ms));
        network.nodes[0].workers.clear();
        network.run_for(milliseconds(downtime_ms));
        network.restart_node(0);
        let start = network.now;
        network.wait_for_dial(dial, Class::Realtime).unwrap();
        let delay = network.now - start;
        assert!(delay < milliseconds(2500), "{node_count} nodes: {delay:?}");
    }
}

#[test]
fn dials_leave_a_gateway_that_answers_probes_but_no_handshake() {
    let mut network = Setup::new([build_link(10_000, 30, 0.0)], 3, 1).start();
    network.connect(Class::Standard);
    network.connect_standby();
    network.run_for(Duration::from_secs(5));
    network.nodes[0].max_datagram_size = 1172;
    for (class, max_delay_ms) in [(Class::Realtime, 4000), (Class::Bulk, 200)] {
        let start = network.now;
        network.connect(class);
        let delay = network.now - start;
        assert!(delay < milliseconds(max_delay_ms), "{class:?}: {delay:?}");
    }
}
