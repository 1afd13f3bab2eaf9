//! What a second path adds, and what classes get of one link.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trenza_proto::{Class, TransportConfig};

use crate::feed::{Feed, run_feeds};
use crate::network::{Network, Setup, build_link, milliseconds};

/// Rate in kbit/s, RTT in ms and loss in percent.
type LinkParameters = (u64, u64, f64);

fn start_upload(network: &mut Network, class: Class) -> Feed {
    let pair = network.connect(class);
    Feed::start(network, pair, true, 1 << 40, Duration::from_secs(3600))
}

/// A network whose gateway has a stream receive window of `window` bytes. 0 tunes itself.
fn start_network(links: &[LinkParameters], window: u64, seed: u8) -> Network {
    let mut setup = Setup::new(
        links
            .iter()
            .map(|(kbit_s, rtt, loss)| build_link(*kbit_s, *rtt, *loss)),
        1,
        1,
    );
    if window > 0 {
        let config = TransportConfig {
            initial_stream_receive_window: window,
            max_stream_receive_window: window,
            ..TransportConfig::default()
        };
        setup.servers[0].transport = Arc::new(config);
    }
    setup.seed = seed;
    setup.start()
}

/// Bytes that one stream delivers in a fixed time after its start-up.
fn measure_upload(links: &[LinkParameters], window: u64, seed: u8) -> u64 {
    let mut network = start_network(links, window, seed);
    let mut feeds = [start_upload(&mut network, Class::Bulk)];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(15));
    let before = feeds[0].read;
    run_feeds(&mut network, &mut feeds, Duration::from_secs(60));
    feeds[0].read - before
}

/// Ratio, window and links of the `pairs` that give a stream under 97% of what their better link
/// gives, with each of `windows`, in the sum of `seed_count` runs. The lowest ratio is first.
fn list_slower_pairs(
    pairs: &[[LinkParameters; 2]],
    windows: &[u64],
    seed_count: u8,
) -> Vec<(f64, u64, [LinkParameters; 2])> {
    let compare = |window: u64| {
        let measure = |links: &[LinkParameters]| -> u64 {
            (0..seed_count)
                .map(|seed| measure_upload(links, window, seed))
                .sum()
        };
        let mut alone = BTreeMap::new();
        let mut measure_alone = |link: LinkParameters| {
            let entry = alone.entry((link.0, link.1, link.2.to_bits()));
            *entry.or_insert_with(|| measure(&[link]))
        };
        let ratios = pairs.iter().map(|pair| {
            let best = measure_alone(pair[0]).max(measure_alone(pair[1]));
            (measure(pair) as f64 / best as f64, window, *pair)
        });
        ratios.collect::<Vec<_>>()
    };
    let mut results: Vec<_> = std::thread::scope(|scope| {
        let threads = Vec::from_iter(
            windows
                .iter()
                .map(|window| scope.spawn(|| compare(*window))),
        );
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect()
    });
    results.sort_by(|first, second| first.0.total_cmp(&second.0));
    results.retain(|(ratio, ..)| *ratio < 0.97);
    results
}

#[test]
fn adding_a_path_never_lowers_a_streams_rate() {
    let firsts = [(6000, 30, 0.0), (6000, 30, 5.0), (6000, 120, 1.0)];
    let seconds = [
        (6000, 36, 5.0),
        (6000, 60, 0.0),
        (3000, 200, 3.0),
        (2000, 650, 0.0),
        (2000, 650, 5.0),
        (300, 30, 1.0),
    ];
    let pairs = firsts.map(|first| seconds.map(|second| [first, second]));
    let windows = [32 << 10, 64 << 10, 128 << 10, 256 << 10, 1 << 20, 0];
    assert_eq!(list_slower_pairs(pairs.as_flattened(), &windows, 1), []);
}

#[test]
fn a_slow_path_does_not_hold_up_a_window_limited_stream_on_a_lossy_one() {
    let pairs = [
        [(6000, 150, 5.0), (1000, 650, 0.0)],
        [(6000, 150, 2.0), (1000, 150, 0.0)],
        [(6000, 300, 5.0), (1000, 30, 2.0)],
    ];
    assert_eq!(list_slower_pairs(&pairs, &[64 << 10, 128 << 10], 1), []);
}

#[test]
fn a_fast_lossy_path_does_not_hold_up_a_window_limited_stream_on_a_lossless_one() {
    let pairs = [
        [(6000, 150, 0.0), (1000, 60, 5.0)],
        [(6000, 650, 0.0), (1000, 300, 5.0)],
    ];
    assert_eq!(list_slower_pairs(&pairs, &[128 << 10, 256 << 10], 1), []);
}

#[test]
fn acknowledgments_that_overtake_each_other_cause_no_spurious_loss() {
    for other in [(1000, 30, 0.0), (1000, 650, 5.0)] {
        let mut network = start_network(&[(6000, 300, 5.0), other], 0, 0);
        let mut feeds = [start_upload(&mut network, Class::Bulk)];
        for _ in 0..600 {
            run_feeds(&mut network, &mut feeds, milliseconds(100));
            for link in network.client.link_stats() {
                assert!(link.loss_rate < 0.12, "{other:?}: {link:?}");
            }
        }
    }
}

#[test]
#[ignore = "a measurement that takes five cores for about ten minutes"]
fn adding_a_path_never_lowers_a_streams_rate_at_any_rtt_or_loss() {
    let list_links = |rates: &[u64]| {
        let mut links = Vec::new();
        for rtt in [30, 60, 150, 300, 650] {
            for loss in [0.0, 2.0, 5.0] {
                links.extend(rates.iter().map(|rate| (*rate, rtt, loss)));
            }
        }
        links
    };
    let seconds = list_links(&[1000, 6000]);
    let pairs = list_links(&[6000])
        .into_iter()
        .flat_map(|first| seconds.iter().map(move |second| [first, *second]));
    let windows = [64 << 10, 128 << 10, 256 << 10, 1 << 20, 0];
    let slower_with_one_seed = list_slower_pairs(&Vec::from_iter(pairs), &windows, 1);
    println!("under 97% with one seed: {slower_with_one_seed:.3?}");
    // Random loss moves the rate of a single window-limited run by up to 5%.
    let slower = slower_with_one_seed
        .into_iter()
        .flat_map(|(_, window, pair)| list_slower_pairs(&[pair], &[window], 16));
    assert_eq!(Vec::from_iter(slower), []);
}

#[test]
fn every_waiting_class_gets_a_twentieth_of_a_link() {
    let mut network = Setup::new([build_link(4000, 40, 0.0)], 1, 1).start();
    let mut feeds = Class::ALL.map(|class| start_upload(&mut network, class));
    run_feeds(&mut network, &mut feeds, Duration::from_secs(20));
    let total: u64 = feeds.iter().map(|feed| feed.read).sum();
    let percents = feeds.map(|feed| feed.read * 100 / total);
    assert!(
        percents[0] >= 75 && percents.iter().all(|percent| *percent >= 5),
        "{percents:?}"
    );
}

#[test]
fn uploads_on_other_connections_do_not_delay_a_feed() {
    let mut link = build_link(4000, 30, 0.0);
    link.uplink.queue_bytes = 1_000_000;
    let mut network = Setup::new([link], 1, 1).start();
    let pair = network.connect(Class::Realtime);
    let mut feeds: Vec<_> = (0..8)
        .map(|_| start_upload(&mut network, Class::Bulk))
        .collect();
    feeds.push(Feed::start_monitor(&mut network, pair, true));
    run_feeds(&mut network, &mut feeds, Duration::from_secs(3));
    run_feeds(&mut network, &mut feeds, Duration::from_secs(10));
    assert!(
        feeds[8].worst_age < milliseconds(40),
        "{:?}",
        feeds[8].worst_age
    );
}

#[test]
fn a_link_that_returns_carries_the_samples_still_in_flight_on_a_slow_one() {
    let links = [build_link(2000, 30, 0.0), build_link(2000, 1600, 0.0)];
    let mut network = Setup::new(links, 1, 1).start();
    let pair = network.connect(Class::Realtime);
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(10));
    network.set_black_hole(0, true);
    run_feeds(&mut network, &mut feeds, Duration::from_secs(10));
    network.set_black_hole(0, false);
    // One probe interval and a few round trips.
    run_feeds(&mut network, &mut feeds, milliseconds(350));
    let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(2));
    assert!(age < milliseconds(60), "{age:?}");
}

#[test]
fn the_last_link_repairs_a_loss_in_one_round_trip() {
    let links = [build_link(10_000, 30, 1.0), build_link(10_000, 60, 1.0)];
    let mut network = Setup::new(links, 1, 1).start();
    let mut feeds = [start_upload(&mut network, Class::Bulk)];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(5));
    network.set_black_hole(0, true);
    run_feeds(&mut network, &mut feeds, Duration::from_secs(1));
    // About five retransmissions a minute are lost, which takes 135 ms to repair without a second one.
    let mut last_read = network.instant();
    let mut long_gap_count = 0;
    for _ in 0..180_000 / 5 {
        let before = feeds[0].read;
        run_feeds(&mut network, &mut feeds, milliseconds(5));
        if feeds[0].read > before {
            long_gap_count += u32::from(network.instant() - last_read > milliseconds(125));
            last_read = network.instant();
        }
    }
    assert!(long_gap_count <= 4, "{long_gap_count}");
}
