//! Packet sizes on links with different and changing MTUs.

use std::time::Duration;

use trenza_emulator::{LinkConfig, RebindMode};
use trenza_proto::{Class, SendDatagramError};

use crate::feed::{Feed, get_recovery_bound, measure_rate};
use crate::network::{Network, Setup, build_link, count_validated_paths};

const SECOND: Duration = Duration::from_secs(1);
/// The smallest IPv4 MTU that QUIC works on.
const MIN_LINK_MTU: u64 = 1228;

fn build_link_with_mtu(mtu: u64, loss_percent: f64) -> LinkConfig {
    build_link(10_000, 30, loss_percent).with_channels(|channel| channel.mtu = mtu)
}

fn start_upload(links: impl IntoIterator<Item = LinkConfig>) -> (Network, Feed) {
    let mut network = Setup::new(links, 1, 1).start();
    let pair = network.connect(Class::Bulk);
    let mut feed = Feed::start_transfer(&mut network, pair, true);
    measure_rate(&mut network, &mut feed, 5 * SECOND);
    (network, feed)
}

fn list_mtus(network: &Network) -> Vec<u16> {
    network.client.link_stats().map(|link| link.mtu).collect()
}

#[test]
fn each_link_finds_its_own_mtu_and_takes_over_larger_packets() {
    let (mut network, mut feed) =
        start_upload([1500, 1400, MIN_LINK_MTU].map(|mtu| build_link_with_mtu(mtu, 0.0)));
    assert!(
        matches!(list_mtus(&network)[..], [1472, 1356..=1372, 1200]),
        "{:?}",
        list_mtus(&network)
    );
    (0..2).for_each(|link| network.set_black_hole(link, true));
    measure_rate(&mut network, &mut feed, get_recovery_bound(30));
    assert!(measure_rate(&mut network, &mut feed, SECOND) > 8500);
}

#[test]
fn random_loss_does_not_lower_the_mtu() {
    let (mut network, mut feed) = start_upload([build_link_with_mtu(1500, 5.0)]);
    for _ in 0..1200 {
        measure_rate(&mut network, &mut feed, SECOND / 20);
        assert_eq!(list_mtus(&network), [1472]);
    }
}

#[test]
fn lost_probes_do_not_lower_the_rate() {
    let (mut network, mut feed) = start_upload([build_link_with_mtu(MIN_LINK_MTU, 0.0)]);
    assert!(
        network
            .client
            .link_stats()
            .all(|link| link.loss_rate == 0.0)
    );
    assert!(measure_rate(&mut network, &mut feed, SECOND) > 8800);
}

#[test]
fn transfer_resumes_within_the_bound_when_the_mtu_drops() {
    for (is_uplink, is_rebound) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut network = Setup::new([build_link_with_mtu(1500, 1.0)], 1, 1).start();
        let pair = network.connect(Class::Bulk);
        let mut feed = Feed::start_transfer(&mut network, pair, is_uplink);
        measure_rate(&mut network, &mut feed, 5 * SECOND);
        network.links[0].set_config(network.now, build_link_with_mtu(MIN_LINK_MTU, 1.0));
        if is_rebound {
            network.links[0].rebind(network.now, RebindMode::AddressAndPort);
        }
        measure_rate(&mut network, &mut feed, SECOND / 4);
        assert!(
            measure_rate(&mut network, &mut feed, SECOND * 3 / 4) > 0,
            "uplink {is_uplink}, rebound {is_rebound}"
        );
        let rate = measure_rate(&mut network, &mut feed, 3 * SECOND);
        assert!(
            rate > 8000,
            "uplink {is_uplink}, rebound {is_rebound}: {rate} kbit/s"
        );
    }
}

#[test]
fn largest_datagram_passes_the_smallest_link() {
    let mut network = Setup::new([build_link_with_mtu(MIN_LINK_MTU, 0.0)], 1, 1).start();
    let pair = network.connect(Class::Video);
    let mut client = network.borrow_client(pair.client);
    let limit = client.max_datagram_size().unwrap();
    let mut send = |length| client.send_datagram(vec![0; length].into(), Class::Video, None);
    assert_eq!(
        send(limit + 1),
        Err(SendDatagramError::TooLarge {
            length: limit + 1,
            limit
        })
    );
    (0..100).for_each(|_| send(limit).unwrap());
    network.run_for(SECOND);
    let mut server = network.borrow_server(pair.server);
    assert_eq!(
        std::iter::from_fn(|| server.receive_datagram()).count(),
        100
    );
}

/// The receiver can decrypt a segment only if the batch was cut at the packet's boundaries.
#[test]
fn batches_of_mixed_packets_are_cut_at_packet_boundaries() {
    let mut network =
        Setup::new([1500, 1300].map(|mtu| build_link_with_mtu(mtu, 1.0)), 1, 1).start();
    network.timer_delay = Duration::from_millis(2);
    let pair = network.connect(Class::Bulk);
    let mut feeds = [true, false]
        .map(|is_uplink| Feed::start(&mut network, pair, is_uplink, 7777, SECOND / 100));
    crate::feed::run_feeds(&mut network, &mut feeds, SECOND);
    let count_dropped = |network: &Network| {
        [&network.client, &network.nodes[0].workers[0]]
            .map(|endpoint| endpoint.stats().dropped_packets)
    };
    let before = count_dropped(&network);
    for round in 0..20 {
        network.links[round % 2].rebind(network.now, RebindMode::Port);
        crate::feed::run_feeds(&mut network, &mut feeds, SECOND / 2);
    }
    assert_eq!(count_dropped(&network), before);
}

#[test]
fn search_starts_once_a_message_needs_a_second_packet() {
    for (message_length, expected_mtu) in [(1000, 1200), (1180, 1472)] {
        let mut network = Setup::new([build_link_with_mtu(1500, 0.0)], 1, 1).start();
        let pair = network.connect(Class::Standard);
        let feed = Feed::start(&mut network, pair, true, message_length, SECOND / 5);
        crate::feed::run_feeds(&mut network, &mut [feed], 2 * SECOND);
        assert_eq!(list_mtus(&network), [expected_mtu], "{message_length}");
    }
}

fn list_undersized(network: &Network) -> Vec<bool> {
    network
        .client
        .link_stats()
        .map(|link| link.undersized)
        .collect()
}

fn start_with_backup(regular_mtu: u64) -> Network {
    let mut setup = Setup::new(
        [
            build_link_with_mtu(regular_mtu, 1.0),
            build_link(2000, 300, 0.0),
        ],
        1,
        1,
    );
    setup.client.interfaces[1].backup = true;
    setup.start()
}

#[test]
fn transfer_uses_the_backup_while_the_regular_link_passes_only_small_packets() {
    for is_uplink in [true, false] {
        let mut network = start_with_backup(1500);
        let pair = network.connect(Class::Bulk);
        let mut feed = Feed::start_transfer(&mut network, pair, is_uplink);
        for (mtu, expected_rate) in [
            (1500, 8000..10_000),
            (1200, 1500..2000),
            (1500, 8000..10_000),
        ] {
            network.links[0].set_config(network.now, build_link_with_mtu(mtu, 1.0));
            measure_rate(&mut network, &mut feed, 7 * SECOND);
            let rate = measure_rate(&mut network, &mut feed, 3 * SECOND);
            assert!(
                expected_rate.contains(&rate),
                "uplink {is_uplink}, MTU {mtu}: {rate} kbit/s"
            );
            let sender = if is_uplink {
                &network.client
            } else {
                &network.nodes[0].workers[0]
            };
            assert_eq!(sender.link_stats().any(|link| link.undersized), mtu == 1200);
        }
    }
}

#[test]
fn link_that_never_passed_full_packets_is_reported() {
    let mut network = start_with_backup(1200);
    let pair = network.connect(Class::Bulk);
    let mut feed = Feed::start_transfer(&mut network, pair, true);
    for _ in 0..4 {
        assert!(measure_rate(&mut network, &mut feed, 8 * SECOND) > 1300);
        assert_eq!(list_undersized(&network), [true, false]);
    }
}

#[test]
fn transfer_continues_in_small_packets_without_another_link() {
    let (mut network, mut feed) = start_upload([build_link_with_mtu(1500, 1.0)]);
    network.links[0].set_config(network.now, build_link_with_mtu(1200, 1.0));
    measure_rate(&mut network, &mut feed, 7 * SECOND);
    assert_eq!(list_undersized(&network), [true]);
    assert!(measure_rate(&mut network, &mut feed, 3 * SECOND) > 6000);
}

#[test]
fn feeds_continue_after_a_rebinding_of_an_undersized_link() {
    for (message_length, mtus) in [100, 1000]
        .into_iter()
        .flat_map(|length| [[1200, 1200], [1200, 1500], [1500, 1200]].map(|mtus| (length, mtus)))
    {
        let mut network = Setup::new([build_link_with_mtu(1500, 0.0)], 1, 1).start();
        let pair = network.connect(Class::Realtime);
        let mut feeds = [true, false].map(|is_uplink| {
            Feed::start(&mut network, pair, is_uplink, message_length, SECOND / 10)
        });
        let mut config = build_link_with_mtu(1500, 0.0);
        [config.uplink.mtu, config.downlink.mtu] = mtus;
        network.links[0].set_config(network.now, config);
        crate::feed::run_feeds(&mut network, &mut feeds, 10 * SECOND);
        for round in 0..3 {
            network.links[0].rebind(network.now, RebindMode::AddressAndPort);
            let age = crate::feed::run_feeds(&mut network, &mut feeds, 10 * SECOND);
            assert!(
                age < get_recovery_bound(30),
                "{message_length} bytes, MTUs {mtus:?}, round {round}: {age:?}"
            );
        }
    }
}

#[test]
fn small_messages_resume_in_time_after_a_rebinding_of_a_long_undersized_link() {
    let config = build_link(1000, 650, 0.0);
    let mut network = Setup::new([config.clone()], 1, 1).start();
    let pair = network.connect(Class::Realtime);
    let mut feeds =
        [true, false].map(|is_uplink| Feed::start(&mut network, pair, is_uplink, 100, SECOND / 10));
    crate::feed::run_feeds(&mut network, &mut feeds, 10 * SECOND);
    let config = config.with_channels(|channel| channel.mtu = 1200);
    network.links[0].set_config(network.now, config);
    network.links[0].rebind(network.now, RebindMode::AddressAndPort);
    let age = crate::feed::run_feeds(&mut network, &mut feeds, 10 * SECOND);
    assert!(age < get_recovery_bound(650), "{age:?}");
}

#[test]
fn backlog_stays_in_small_packets_after_a_rebinding_of_a_long_undersized_link() {
    for (mtu, length, interval) in [(576, 200, SECOND / 5), (1200, 200, SECOND / 50)] {
        for mode in [RebindMode::Port, RebindMode::AddressAndPort] {
            let config = build_link(1000, 650, 0.0);
            let mut network = Setup::new([config.clone()], 1, 1).start();
            let pair = network.connect(Class::Realtime);
            let mut feeds = [true, false]
                .map(|is_uplink| Feed::start(&mut network, pair, is_uplink, length, interval));
            crate::feed::run_feeds(&mut network, &mut feeds, 10 * SECOND);
            let config = config.with_channels(|channel| channel.mtu = mtu);
            network.links[0].set_config(network.now, config);
            network.links[0].rebind(network.now, mode);
            let age = crate::feed::run_feeds(&mut network, &mut feeds, 10 * SECOND);
            assert!(age < get_recovery_bound(650), "{mtu}, {mode:?}: {age:?}");
            let mut links = network.nodes[0].workers[0].link_stats();
            assert!(links.all(|link| link.undersized), "{mtu}, {mode:?}");
        }
    }
}

#[test]
fn slow_validation_of_a_full_size_link_limits_its_packets_only_briefly() {
    let mut network = Setup::new([build_link(1000, 650, 0.0)], 1, 1).start();
    let pair = network.connect(Class::Realtime);
    let mut feeds =
        [true, false].map(|is_uplink| Feed::start_monitor(&mut network, pair, is_uplink));
    crate::feed::run_feeds(&mut network, &mut feeds, 10 * SECOND);
    network.links[0].rebind(network.now, RebindMode::AddressAndPort);
    for (is_black_hole, duration) in [(true, 2 * SECOND), (false, 3 * SECOND)] {
        network.links[0].set_black_hole(
            network.now,
            trenza_emulator::Direction::Downlink,
            is_black_hole,
        );
        crate::feed::run_feeds(&mut network, &mut feeds, duration);
    }
    let mut links = network.nodes[0].workers[0].link_stats();
    assert!(links.all(|link| !link.undersized && link.mtu >= 1200));
}

#[test]
fn feeds_continue_after_the_interface_of_an_undersized_link_restarts() {
    for mtus in [[1200, 1200], [576, 576], [1200, 1500], [1500, 1200]] {
        for (rtt_ms, message_length) in [(30, 100), (30, 1000), (200, 100), (650, 100)] {
            let mut config = build_link(10_000, rtt_ms, 0.0);
            let mut network = Setup::new([config.clone()], 1, 1).start();
            let pairs = [Class::Realtime, Class::Standard].map(|class| network.connect(class));
            let mut feeds =
                [(0, true), (0, false), (1, true), (1, false)].map(|(index, is_uplink)| {
                    Feed::start(
                        &mut network,
                        pairs[index],
                        is_uplink,
                        message_length,
                        SECOND / 10,
                    )
                });
            [config.uplink.mtu, config.downlink.mtu] = mtus;
            network.links[0].set_config(network.now, config);
            crate::feed::run_feeds(&mut network, &mut feeds, 10 * SECOND);
            for round in 0..12 {
                network.set_link_up(0, true);
                if round % 3 > 0 {
                    network.links[0].rebind(network.now, RebindMode::AddressAndPort);
                }
                let age = crate::feed::run_feeds(&mut network, &mut feeds, 10 * SECOND);
                assert!(
                    age < get_recovery_bound(rtt_ms),
                    "{message_length} bytes, {rtt_ms} ms, MTUs {mtus:?}, round {round}: {age:?}"
                );
            }
        }
    }
}

#[test]
fn link_that_never_passed_full_packets_is_used_only_once_the_other_fails() {
    expect_undersized_takeover(&[[1200, 1200], [1200, 1500]], get_recovery_bound(10));
    // The next test holds this case to the recovery bound.
    expect_undersized_takeover(&[[1500, 1200]], 3 * SECOND / 2);
}

/// An open bug: the gateway's padded challenges use up its amplification budget, so it answers few probes.
#[test]
#[should_panic(expected = "late takeover")]
fn known_issue_link_with_an_undersized_downlink_takes_over_within_the_bound() {
    expect_undersized_takeover(&[[1500, 1200]], get_recovery_bound(10));
}

/// Each of `mtu_pairs` has the uplink's and the downlink's MTU of the link that remains.
fn expect_undersized_takeover(mtu_pairs: &[[u64; 2]], max_age: Duration) {
    for &mtus in mtu_pairs {
        for delay_s in [2, 9, 11, 15, 40, 100] {
            let mut configs = [10, 70].map(|rtt_ms| build_link(10_000, rtt_ms, 0.0));
            [configs[0].uplink.mtu, configs[0].downlink.mtu] = mtus;
            let mut network = Setup::new(configs, 1, 1).start();
            let pair = network.connect(Class::Realtime);
            let mut feeds =
                [true, false].map(|is_uplink| Feed::start_monitor(&mut network, pair, is_uplink));
            crate::feed::run_feeds(&mut network, &mut feeds, delay_s * SECOND);
            assert_eq!(count_validated_paths(network.borrow_client(pair.client)), 1);
            network.set_black_hole(1, true);
            let age = crate::feed::run_feeds(&mut network, &mut feeds, 10 * SECOND);
            assert!(
                age < max_age,
                "late takeover: MTUs {mtus:?}, {delay_s} s: {age:?}"
            );
            network.links[0].set_config(network.now, build_link(10_000, 10, 0.0));
            crate::feed::run_feeds(&mut network, &mut feeds, 10 * SECOND);
            assert_eq!(list_undersized(&network), [false, false]);
        }
    }
}

/// Whether a feed resumes after an outage of an undersized link with `restart_count` restarts of its interface.
fn is_resumed_after_undersized_outage(restart_count: usize) -> bool {
    let mut config = build_link(10_000, 30, 0.0);
    let mut network = Setup::new([config.clone()], 1, 1).start();
    let pair = network.connect(Class::Realtime);
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    [config.uplink.mtu, config.downlink.mtu] = [1200; 2];
    network.links[0].set_config(network.now, config);
    crate::feed::run_feeds(&mut network, &mut feeds, 10 * SECOND);
    network.set_black_hole(0, true);
    for _ in 0..restart_count {
        network.set_link_up(0, true);
        crate::feed::run_feeds(&mut network, &mut feeds, SECOND);
    }
    network.set_black_hole(0, false);
    let byte_count = feeds[0].read;
    crate::feed::run_feeds(&mut network, &mut feeds, get_recovery_bound(30));
    feeds[0].read > byte_count
}

#[test]
fn connection_with_a_path_id_moves_to_an_undersized_link() {
    assert!(is_resumed_after_undersized_outage(7));
}

#[test]
fn connection_without_a_path_id_moves_to_an_undersized_link() {
    assert!(
        is_resumed_after_undersized_outage(8),
        "the feed has not resumed"
    );
}

/// Asserts that feeds in both directions resume within `max_delay` of an outage that has used all path IDs.
fn expect_undersized_migration(mtus: [u64; 2], rtt_ms: u64, max_delay: Duration) {
    for (connection_count, restart_count) in [(1, 8), (3, 12), (3, 30)] {
        let mut config = build_link(10_000, rtt_ms, 0.0);
        let mut network = Setup::new([config.clone()], 1, 1).start();
        let mut feeds = Vec::new();
        for _ in 0..connection_count {
            let pair = network.connect(Class::Realtime);
            feeds.extend(
                [true, false].map(|is_uplink| Feed::start_monitor(&mut network, pair, is_uplink)),
            );
        }
        [config.uplink.mtu, config.downlink.mtu] = mtus;
        network.links[0].set_config(network.now, config);
        crate::feed::run_feeds(&mut network, &mut feeds, 10 * SECOND);
        network.set_black_hole(0, true);
        for _ in 0..restart_count {
            network.set_link_up(0, true);
            crate::feed::run_feeds(&mut network, &mut feeds, SECOND);
        }
        network.set_black_hole(0, false);
        let byte_counts = Vec::from_iter(feeds.iter().map(|feed| feed.read));
        crate::feed::run_feeds(&mut network, &mut feeds, max_delay);
        assert!(
            (feeds.iter().zip(byte_counts)).all(|(feed, count)| feed.read > count),
            "late migration: MTUs {mtus:?}, {rtt_ms} ms, {restart_count} restarts"
        );
    }
}

#[test]
fn connections_without_a_path_id_move_whichever_direction_is_undersized() {
    for mtus in [[1200, 1200], [1200, 1500], [1500, 1200]] {
        for rtt_ms in [30, 200, 650] {
            // The next test holds the slower cases to the recovery bound.
            let factor = 1 + u32::from(mtus[0] == 1500 || rtt_ms > 30);
            expect_undersized_migration(mtus, rtt_ms, factor * get_recovery_bound(rtt_ms));
        }
    }
}

/// An open bug: challenges keep their padding until two probes or 700 ms have ruled out a loss.
#[test]
#[should_panic(expected = "late migration")]
fn known_issue_migration_to_an_undersized_link_is_within_the_bound() {
    for mtus in [[1500, 1200], [1200, 1500], [1200, 1200]] {
        for rtt_ms in [30, 200, 650] {
            expect_undersized_migration(mtus, rtt_ms, get_recovery_bound(rtt_ms));
        }
    }
}
