//! Rate and reachability after long outages, idle periods and rebindings, and with late timers.

mod outages;

use std::sync::Arc;
use std::time::Duration;

use trenza_emulator::RebindMode;
use trenza_proto::{Class, Direction, LinkHealth, TransportConfig};

use crate::feed::{Feed, get_recovery_bound, measure_rate, run_feeds};
use crate::network::{Setup, build_link, count_validated_paths, milliseconds};

const SECOND: Duration = Duration::from_secs(1);

#[test]
fn link_that_was_silent_for_minutes_is_used_again() {
    for is_silent_at_connect in [true, false] {
        let mut network =
            Setup::new([30, 60].map(|rtt| build_link(10_000, rtt, 1.0)), 1, 1).start();
        network.set_black_hole(0, is_silent_at_connect);
        let pair = network.connect(Class::Realtime);
        let mut feeds =
            [true, false].map(|is_uplink| Feed::start_monitor(&mut network, pair, is_uplink));
        network.set_black_hole(0, true);
        run_feeds(&mut network, &mut feeds, 600 * SECOND);
        network.set_black_hole(0, false);
        network.set_black_hole(1, true);
        let age = run_feeds(&mut network, &mut feeds, 5 * SECOND);
        assert!(
            age < get_recovery_bound(30),
            "silent at connect {is_silent_at_connect}: {age:?}"
        );
    }
}

#[test]
fn burst_of_interface_events_leaks_no_link_or_path() {
    let mut network = Setup::new([30, 60].map(|rtt| build_link(10_000, rtt, 0.0)), 1, 1).start();
    let pair = network.connect(Class::Standard);
    for is_up in [false, true].repeat(1000) {
        network.set_link_up(0, is_up);
        network.run_for(milliseconds(1));
    }
    network.run_for(10 * SECOND);
    assert_eq!(network.client.link_stats().count(), 2);
    assert_eq!(network.nodes[0].workers[0].link_stats().count(), 2);
    assert_eq!(count_validated_paths(network.borrow_client(pair.client)), 2);
}

#[test]
fn idle_backup_link_keeps_its_mapping_and_notices_a_failure() {
    let mut setup = Setup::new([30, 650].map(|rtt| build_link(2000, rtt, 0.0)), 1, 1);
    setup.client.interfaces[1].backup = true;
    setup.links[1].nat_idle_timeout = 30 * SECOND;
    let mut network = setup.start();
    let pair = network.connect(Class::Realtime);
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    run_feeds(&mut network, &mut feeds, 900 * SECOND);
    assert_eq!(network.nodes[0].workers[0].stats().migrations, 0);
    assert_eq!(network.borrow_server(pair.server).paths().count(), 2);
    network.set_black_hole(1, true);
    run_feeds(&mut network, &mut feeds, 30 * SECOND);
    assert!(
        network
            .client
            .link_stats()
            .all(|link| (link.health == LinkHealth::Failed) == link.backup)
    );
}

#[test]
fn download_regains_its_rate_after_a_rebinding_with_a_full_window() {
    for mode in [RebindMode::Port, RebindMode::AddressAndPort] {
        let mut network = Setup::new([build_link(20_000, 60, 0.0)], 1, 2).start();
        let pair = network.connect(Class::Bulk);
        let mut feed = Feed::start_transfer(&mut network, pair, false);
        measure_rate(&mut network, &mut feed, 3 * SECOND);
        for _ in 0..5 {
            network.links[0].rebind(network.now, mode);
            measure_rate(&mut network, &mut feed, get_recovery_bound(60));
            let rate = measure_rate(&mut network, &mut feed, SECOND);
            assert!(rate > 17_000, "{mode:?}: {rate} kbit/s");
        }
    }
}

#[test]
fn links_with_different_delays_keep_their_own_estimates() {
    let mut network = Setup::new([30, 650].map(|rtt| build_link(2000, rtt, 0.0)), 1, 1).start();
    let pair = network.connect(Class::Realtime);
    let mut feeds =
        [true, false].map(|is_uplink| Feed::start_monitor(&mut network, pair, is_uplink));
    run_feeds(&mut network, &mut feeds, 20 * SECOND);
    for endpoint in [&network.client, &network.nodes[0].workers[0]] {
        let mut estimates: Vec<_> = endpoint
            .link_stats()
            .map(|link| (link.min_rtt.as_millis() / 10, link.failure_count))
            .collect();
        estimates.sort_unstable();
        assert_eq!(estimates, [(3, 0), (65, 0)]);
    }
}

#[test]
fn transfers_in_both_directions_share_a_link() {
    let mut network = Setup::new([build_link(5000, 60, 1.0)], 1, 1).start();
    let pair = network.connect(Class::Bulk);
    let mut feeds =
        [true, false].map(|is_uplink| Feed::start_transfer(&mut network, pair, is_uplink));
    run_feeds(&mut network, &mut feeds, 10 * SECOND);
    let rates = feeds.map(|feed| feed.read * 8 / 10_000);
    assert!(rates.iter().all(|rate| *rate > 3500), "{rates:?} kbit/s");
}

#[test]
fn late_timers_do_not_cap_the_rate() {
    let mut network = Setup::new([30, 60].map(|rtt| build_link(50_000, rtt, 0.0)), 1, 1).start();
    network.timer_delay = milliseconds(2);
    let pair = network.connect(Class::Bulk);
    let mut feed = Feed::start_transfer(&mut network, pair, true);
    measure_rate(&mut network, &mut feed, 2 * SECOND);
    let rate = measure_rate(&mut network, &mut feed, 2 * SECOND);
    assert!(rate > 85_000, "{rate} kbit/s");
}

#[test]
fn receive_window_grows_on_a_long_link() {
    let mut network = Setup::new([build_link(30_000, 650, 0.0)], 1, 1).start();
    let pair = network.connect(Class::Bulk);
    let mut feed = Feed::start_transfer(&mut network, pair, true);
    measure_rate(&mut network, &mut feed, 12 * SECOND);
    let rate = measure_rate(&mut network, &mut feed, 20 * SECOND);
    let initial_window_rate = TransportConfig::default().initial_stream_receive_window * 8 / 650;
    assert!(rate > 3 * initial_window_rate, "{rate} kbit/s");
}

#[test]
fn read_on_a_quiet_connection_wakes_the_blocked_sender_despite_loss() {
    let mut setup = Setup::new([build_link(2000, 30, 20.0)], 1, 1);
    setup.servers[0].transport = Arc::new(TransportConfig {
        initial_stream_receive_window: 1000,
        max_stream_receive_window: 1000,
        ..TransportConfig::default()
    });
    let mut network = setup.start();
    let pair = network.connect(Class::Standard);
    let id = network
        .borrow_client(pair.client)
        .open_stream(Direction::Unidirectional)
        .unwrap();
    for _ in 0..50 {
        assert_eq!(
            network.borrow_client(pair.client).write(id, &[0; 2000]),
            Ok(1000)
        );
        network.run_for(5 * SECOND);
        assert_eq!(
            network.borrow_server(pair.server).read(id, &mut [0; 2000]),
            Ok(Some(1000))
        );
        network.run_for(2 * SECOND);
    }
}

/// Milliseconds from a rebinding to the first read after which the next 1, 2, 3 and 4 RTTs each have
/// 90% of the earlier rate.
fn measure_rate_recovery(rtt: u64, mode: RebindMode, seed: u8) -> usize {
    let mut network = Setup {
        seed,
        ..Setup::new([build_link(20_000, rtt, 0.0)], 1, 1)
    }
    .start();
    let pair = network.connect(Class::Bulk);
    let mut feeds = [Feed::start_transfer(&mut network, pair, false)];
    run_feeds(
        &mut network,
        &mut feeds,
        milliseconds(2000 + 20 * rtt + 137 * u64::from(seed)),
    );
    let bytes_per_ms = measure_rate(&mut network, &mut feeds[0], SECOND) / 8;
    network.links[0].rebind(network.now, mode);
    let rtt = rtt as usize;
    let reads: Vec<_> = (0..2000 + 20 * rtt)
        .map(|_| {
            run_feeds(&mut network, &mut feeds, milliseconds(1));
            feeds[0].read
        })
        .collect();
    let has_recovered = |reads: &[u64]| {
        reads[1] > reads[0]
            && (1..=4).all(|count| {
                (reads[count * rtt] - reads[0]) * 10 >= 9 * bytes_per_ms * (count * rtt) as u64
            })
    };
    reads
        .windows(4 * rtt + 1)
        .position(has_recovered)
        .unwrap_or(usize::MAX)
}

#[test]
fn download_regains_its_rate_within_three_round_trips_of_a_rebinding() {
    for (rtt, seed) in [(30, 0), (60, 1), (120, 2)] {
        for mode in [RebindMode::Port, RebindMode::AddressAndPort] {
            let duration_ms = measure_rate_recovery(rtt, mode, seed) as u64;
            assert!(
                duration_ms <= 3 * rtt,
                "RTT {rtt} ms, {mode:?}: {duration_ms} ms"
            );
        }
    }
}
