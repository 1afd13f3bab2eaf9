//! Delivery while links fail, rebind and restart.

use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use trenza_emulator::{Direction, RebindMode};
use trenza_proto::{Class, ClassSet, InterfaceConfig, TransportConfig};

use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Network, Setup, build_link, count_validated_paths, milliseconds};

fn start_two_way_feed(network: &mut Network, class: Class) -> [Feed; 2] {
    let pair = network.connect(class);
    let mut feeds = [true, false].map(|is_uplink| Feed::start_monitor(network, pair, is_uplink));
    run_feeds(network, &mut feeds, Duration::from_secs(3));
    feeds
}

#[test]
fn a_realtime_feed_does_not_notice_a_silent_failure() {
    let mut network = Setup::new([30, 60].map(|rtt| build_link(10_000, rtt, 0.0)), 1, 1).start();
    let mut feeds = start_two_way_feed(&mut network, Class::Realtime);
    network.set_black_hole(0, true);
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(3)) < milliseconds(33));
    network.set_black_hole(0, false);
    run_feeds(&mut network, &mut feeds, Duration::from_secs(1));
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(1)) < milliseconds(18));
}

#[test]
fn other_classes_leave_a_link_that_fails_in_either_direction() {
    for direction in Direction::BOTH {
        let mut network =
            Setup::new([30, 60].map(|rtt| build_link(10_000, rtt, 0.0)), 1, 1).start();
        let mut feeds = start_two_way_feed(&mut network, Class::Standard);
        network.links[0].set_black_hole(network.now, direction, true);
        let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(1));
        assert!(age < milliseconds(150), "{direction:?}: {age:?}");
        let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(5));
        assert!(age < milliseconds(35), "{direction:?}: {age:?}");
    }
}

#[test]
fn a_metered_link_carries_only_realtime_and_only_when_it_is_the_last() {
    let mut setup = Setup::new(
        [build_link(10_000, 30, 1.0), build_link(256, 650, 1.0)],
        1,
        1,
    );
    setup.client.interfaces[1] = InterfaceConfig {
        backup: true,
        classes: ClassSet::from_iter([Class::Realtime]),
        cost: 0,
    };
    let mut network = setup.start();
    let [monitor, command] = start_two_way_feed(&mut network, Class::Realtime);
    let [upload, download] = start_two_way_feed(&mut network, Class::Bulk);
    let mut feeds = [monitor, command, upload, download];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(3));
    let count_metered = |network: &Network| {
        Direction::BOTH
            .map(|direction| network.links[1].stats(direction).sent_bytes)
            .iter()
            .sum::<u64>()
    };
    let before = count_metered(&network);
    run_feeds(&mut network, &mut feeds, Duration::from_secs(20));
    assert!(
        count_metered(&network) - before < 300,
        "{}",
        count_metered(&network) - before
    );
    network.set_black_hole(0, true);
    run_feeds(&mut network, &mut feeds, milliseconds(100));
    let bulk_read = [feeds[2].read, feeds[3].read];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(10));
    assert!(
        feeds[..2]
            .iter()
            .all(|feed| feed.worst_age < get_recovery_bound(650))
    );
    assert_eq!([feeds[2].read, feeds[3].read], bulk_read);
}

#[test]
fn idle_connections_receive_within_the_bound_after_a_rebinding() {
    for (seed, rtt) in (0..12).zip([30, 200, 650].into_iter().cycle()) {
        let mut network = Setup {
            seed,
            ..Setup::new([build_link(2000, rtt, 5.0)], 1, 2)
        }
        .start();
        let pairs: Vec<_> = (0..10).map(|_| network.connect(Class::Standard)).collect();
        network.run_for(Duration::from_secs(5));
        network.links[0].rebind(network.now, RebindMode::AddressAndPort);
        let mut feeds: Vec<_> = pairs
            .iter()
            .map(|pair| Feed::start(&mut network, *pair, false, 200, Duration::from_secs(60)))
            .collect();
        let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(5));
        assert!(
            age < get_recovery_bound(rtt),
            "seed {seed}, RTT {rtt} ms: {age:?}"
        );
    }
}

#[test]
fn two_minutes_without_coverage_close_nothing() {
    let mut network = Setup::new([30, 60].map(|rtt| build_link(10_000, rtt, 3.0)), 3, 1).start();
    let mut feeds = start_two_way_feed(&mut network, Class::Standard);
    (0..2).for_each(|link| network.set_black_hole(link, true));
    run_feeds(&mut network, &mut feeds, Duration::from_secs(125));
    let read = feeds.each_ref().map(|feed| feed.read);
    network.set_black_hole(1, false);
    run_feeds(&mut network, &mut feeds, get_recovery_bound(60));
    assert!(feeds.iter().zip(read).all(|(feed, read)| feed.read > read));
}

#[test]
fn a_hundred_interface_restarts_do_not_exhaust_path_ids() {
    let mut network = Setup::new([30, 60].map(|rtt| build_link(10_000, rtt, 3.0)), 1, 1).start();
    let mut feeds = start_two_way_feed(&mut network, Class::Standard);
    for round in 0..200 {
        for is_up in [false, true] {
            network.set_link_up(round % 2, is_up);
            let age = run_feeds(&mut network, &mut feeds, milliseconds(500));
            assert!(age < get_recovery_bound(60), "round {round}: {age:?}");
        }
    }
}

#[test]
fn the_only_interface_may_restart_many_times_during_an_outage() {
    let mut network = Setup::new([build_link(10_000, 30, 0.0)], 1, 1).start();
    let mut feeds = start_two_way_feed(&mut network, Class::Standard);
    network.set_black_hole(0, true);
    for is_up in [false, true].repeat(60) {
        network.set_link_up(0, is_up);
        run_feeds(&mut network, &mut feeds, Duration::from_secs(1));
    }
    network.set_black_hole(0, false);
    run_feeds(&mut network, &mut feeds, Duration::from_secs(3));
    assert!(run_feeds(&mut network, &mut feeds, Duration::from_secs(3)) < milliseconds(20));
}

/// Restarts the only interface after each of `uptimes_ms`. Tells whether data then arrives within `timeout`.
fn is_delivered_after_restarts(
    mut network: Network,
    timeout: Duration,
    uptimes_ms: impl IntoIterator<Item = u64>,
) -> bool {
    let pair = network.connect(Class::Standard);
    for uptime_ms in uptimes_ms {
        network.set_link_up(0, false);
        network.set_link_up(0, true);
        network.run_for(milliseconds(uptime_ms));
    }
    network.set_link_up(0, true);
    let mut connection = network.borrow_server(pair.server);
    let id = connection
        .open_stream(trenza_proto::Direction::Unidirectional)
        .unwrap();
    connection.write(id, b"data").unwrap();
    network.run_until(timeout, |network| {
        network.borrow_client(pair.client).read(id, &mut [0; 4]) == Ok(Some(4))
    })
}

#[test]
fn the_only_interface_may_restart_faster_than_ids_are_replaced() {
    for (index, rtt) in (0..32).flat_map(|index| [30, 200, 650].map(|rtt| (index, rtt))) {
        let (multipath, uptime_ms) = (index % 2 == 0, rtt * (4 + index / 2) / 5);
        let mut setup = Setup::new([build_link(10_000, rtt, 0.0)], 1, 2);
        setup.servers[0].transport = Arc::new(TransportConfig {
            multipath,
            ..TransportConfig::default()
        });
        assert!(
            is_delivered_after_restarts(setup.start(), get_recovery_bound(rtt), [uptime_ms; 60]),
            "multipath {multipath}, RTT {rtt} ms, uptime {uptime_ms} ms"
        );
    }
}

#[test]
fn the_only_interface_may_restart_at_random_on_a_lossy_link() {
    expect_delivery_after_random_restarts(30, 100);
}

/// An open bug: the longest uptime that the bound lets a link prove is too short to replace a connection ID.
#[test]
#[should_panic(expected = "seeds are past the bound")]
fn known_issue_the_only_interface_may_restart_at_random_on_a_long_link() {
    expect_delivery_after_random_restarts(650, 5);
}

#[test]
fn abandoned_paths_do_not_take_the_last_connection_ids() {
    for seed in 0..30 {
        let timeout = Duration::from_secs(15);
        assert!(
            is_delivered_after_random_restarts(650, seed, timeout),
            "seed {seed}"
        );
    }
}

fn is_delivered_after_random_restarts(rtt: u64, seed: u64, timeout: Duration) -> bool {
    let mut rng = StdRng::seed_from_u64(seed);
    let setup = Setup::new([build_link(10_000, rtt, 5.0)], 1, 2);
    let uptimes_ms = (0..60).map(|_| rng.random_range(rtt / 2..3 * rtt));
    is_delivered_after_restarts(setup.start(), timeout, uptimes_ms)
}

fn expect_delivery_after_random_restarts(rtt: u64, seed_count: u64) {
    let late_seeds = (0..seed_count)
        .filter(|seed| !is_delivered_after_random_restarts(rtt, *seed, get_recovery_bound(rtt)));
    let late_count = late_seeds.count();
    assert!(late_count == 0, "{late_count} seeds are past the bound");
}

#[test]
fn a_connection_without_multipath_migrates_between_links() {
    let mut setup = Setup::new([30, 60].map(|rtt| build_link(10_000, rtt, 1.0)), 1, 1);
    setup.servers[0].transport = Arc::new(TransportConfig {
        multipath: false,
        ..TransportConfig::default()
    });
    let mut network = setup.start();
    let mut feeds = start_two_way_feed(&mut network, Class::Standard);
    for round in 0..10 {
        network.set_black_hole(round % 2, true);
        network.set_black_hole(1 - round % 2, false);
        let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(3));
        assert!(age < get_recovery_bound(30), "round {round}: {age:?}");
    }
}

#[test]
fn one_stream_uses_two_lossy_links() {
    let mut network = Setup::new([30, 60].map(|rtt| build_link(20_000, rtt, 3.0)), 1, 1).start();
    let pair = network.connect(Class::Bulk);
    let mut feeds = [Feed::start(
        &mut network,
        pair,
        true,
        1 << 30,
        Duration::from_secs(60),
    )];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(3));
    let before = feeds[0].read;
    network.borrow_client(pair.client).update_keys();
    run_feeds(&mut network, &mut feeds, Duration::from_secs(5));
    let kbit_s = (feeds[0].read - before) * 8 / 5000;
    assert!(kbit_s > 34_000, "{kbit_s} kbit/s");
}

/// Changes one link at random, in a way that may use up path IDs or connection IDs.
fn inject_random_fault(network: &mut Network, rng: &mut StdRng) {
    let (link, now) = (rng.random_range(0..network.links.len()), network.now);
    match rng.random_range(0..6) {
        0 | 1 => network.set_link_up(link, rng.random_bool(0.7)),
        2 => network.links[link].rebind(now, RebindMode::AddressAndPort),
        _ => {
            let direction = Direction::BOTH[rng.random_range(0..2)];
            network.links[link].set_black_hole(now, direction, rng.random_bool(0.75));
        }
    }
}

#[test]
fn any_one_link_resumes_delivery_after_random_faults() {
    for seed in (0..120).chain([869]) {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut setup = Setup::new([30, 40, 60].map(|rtt| build_link(10_000, rtt, 0.0)), 1, 1);
        setup.servers[0].transport = Arc::new(TransportConfig {
            multipath: seed % 2 == 0,
            ..TransportConfig::default()
        });
        let mut network = setup.start();
        let pair = network.connect(Class::Standard);
        // In two of three runs, one direction of every link stays dead, so that no ID is replaced.
        let dead_direction = Direction::BOTH.get(seed as usize % 3);
        for _ in 0..rng.random_range(10..200) {
            inject_random_fault(&mut network, &mut rng);
            for (link, direction) in network
                .links
                .iter_mut()
                .zip(dead_direction.into_iter().cycle())
            {
                link.set_black_hole(network.now, *direction, true);
            }
            network.run_for(milliseconds(rng.random_range(0..800)));
        }
        let link = rng.random_range(0..3);
        network.set_link_up(link, true);
        network.run_for(milliseconds(rng.random_range(0..2000)));
        network.set_black_hole(link, false);
        let mut connection = network.borrow_server(pair.server);
        let id = connection
            .open_stream(trenza_proto::Direction::Unidirectional)
            .unwrap();
        connection.write(id, b"data").unwrap();
        let is_delivered = network.run_until(get_recovery_bound(60), |network| {
            network.borrow_server(pair.server).acknowledged_offset(id) == Some(4)
        });
        assert!(is_delivered, "seed {seed}");
    }
}

#[test]
fn each_of_sixteen_links_gets_a_path_although_the_first_are_dead_or_the_last_is_late() {
    for (dead_count, late_count) in [(0, 0), (8, 0), (0, 8), (7, 1)] {
        let links = (0..16).map(|index| build_link(10_000, 30 + index, 0.0));
        let (mut network, late_links) = (Setup::new(links, 1, 1).start(), 16 - late_count..16);
        (0..dead_count).for_each(|link| network.set_black_hole(link, true));
        (late_links.clone()).for_each(|link| network.set_link_up(link, false));
        let pair = network.connect(Class::Realtime);
        network.run_for(Duration::from_secs(2));
        late_links.for_each(|link| network.set_link_up(link, true));
        network.run_for(Duration::from_secs(2));
        let counts = [
            count_validated_paths(network.borrow_client(pair.client)),
            count_validated_paths(network.borrow_server(pair.server)),
        ];
        assert_eq!(counts, [16 - dead_count; 2], "{dead_count}, {late_count}");
    }
}
