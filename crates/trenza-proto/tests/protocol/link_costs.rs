//! What a more expensive link carries while the cheapest is lossy, has a queue or fails.

use std::time::Duration;

use trenza_emulator::LinkConfig;
use trenza_proto::{Class, InterfaceId};

use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Network, Setup, build_link, milliseconds};

const DEAR_RTT_MS: u64 = 50;

fn start_network(cheap_link: LinkConfig, is_backup: bool, seed: u8) -> Network {
    let mut setup = Setup::new([cheap_link, build_link(20_000, DEAR_RTT_MS, 0.0)], 1, 1);
    setup.client.interfaces[1].cost = 1;
    setup.client.interfaces[1].backup = is_backup;
    setup.seed = seed;
    setup.start()
}

/// The share of the bytes that the second link carries while `feeds` run for `duration_s`.
fn measure_dear_share(network: &mut Network, feeds: &mut [Feed], duration_s: u64) -> f64 {
    let count_bytes = |network: &Network, index| -> u64 {
        (network.client.link_stats())
            .filter(|link| link.route.interface == InterfaceId(index))
            .map(|link| link.sent_bytes + link.received_bytes)
            .sum()
    };
    let start_counts = [0, 1].map(|index| count_bytes(network, index));
    run_feeds(network, feeds, Duration::from_secs(duration_s));
    let [cheap, dear] =
        [0, 1].map(|index| count_bytes(network, index) - start_counts[usize::from(index)]);
    dear as f64 / (cheap + dear) as f64
}

#[test]
fn bulk_stays_on_a_lossy_cheapest_link() {
    for (rtt_ms, loss_percent) in [(150, 3.0), (150, 5.0), (300, 5.0), (650, 3.0)] {
        for (seed, (is_backup, is_uplink)) in
            (0..).zip([(false, true), (false, false), (true, true), (true, false)])
        {
            let mut network =
                start_network(build_link(1000, rtt_ms, loss_percent), is_backup, seed);
            let pair = network.connect(Class::Bulk);
            let mut feeds = [Feed::start_transfer(&mut network, pair, is_uplink)];
            run_feeds(&mut network, &mut feeds, Duration::from_secs(8));
            let share = measure_dear_share(&mut network, &mut feeds, 60);
            assert!(
                share < 0.03,
                "RTT {rtt_ms} ms, {loss_percent}% loss, seed {seed}: {share}"
            );
        }
    }
}

#[test]
fn bulk_leaves_a_failed_cheapest_link_within_the_bound() {
    for rtt_ms in [150, 300, 650] {
        for seed in 0..8 {
            let (is_backup, is_uplink) = (seed % 2 == 0, seed % 4 < 2);
            let mut network = start_network(build_link(1000, rtt_ms, 1.0), is_backup, seed);
            let pair = network.connect(Class::Bulk);
            let mut feeds = [Feed::start_transfer(&mut network, pair, is_uplink)];
            run_feeds(&mut network, &mut feeds, Duration::from_secs(8));
            network.set_black_hole(0, true);
            let start_offset = feeds[0].read;
            run_feeds(&mut network, &mut feeds, milliseconds(2500));
            let (gap, byte_count) = (feeds[0].worst_gap, feeds[0].read - start_offset);
            assert!(
                gap < get_recovery_bound(DEAR_RTT_MS) && byte_count > 300_000,
                "RTT {rtt_ms} ms, seed {seed}: a gap of {gap:?}, {byte_count} bytes"
            );
        }
    }
}

/// Messages of `standard` beside a cheapest link whose uplink takes `delay_ms` from the start, or from 3 s later.
/// Returns their worst age and the second link's share, once the minimum RTT has followed.
fn measure_messages(delay_ms: u64, is_delayed_at_start: bool) -> (Duration, f64) {
    let (link, mut delayed_link) = (build_link(2000, 15, 0.0), build_link(2000, 15, 0.0));
    delayed_link.uplink.delay = milliseconds(delay_ms);
    let mut network = start_network(
        if is_delayed_at_start {
            delayed_link.clone()
        } else {
            link
        },
        false,
        0,
    );
    let pair = network.connect(Class::Standard);
    let mut feeds = [Feed::start(
        &mut network,
        pair,
        true,
        1500,
        milliseconds(100),
    )];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(3));
    network.links[0].set_config(network.now, delayed_link);
    run_feeds(&mut network, &mut feeds, Duration::from_secs(30));
    let share = measure_dear_share(&mut network, &mut feeds, 30);
    (feeds[0].worst_age, share)
}

#[test]
fn standard_leaves_the_cheapest_link_for_as_long_as_that_has_a_long_queue() {
    for (delay_ms, is_delayed_at_start) in
        [(700, false), (1000, false), (2000, false), (1500, true)]
    {
        let (age, _) = measure_messages(delay_ms, is_delayed_at_start);
        assert!(age < milliseconds(350), "a delay of {delay_ms} ms: {age:?}");
    }
}

#[test]
fn standard_stays_on_a_cheapest_link_with_a_long_route() {
    for (delay_ms, is_delayed_at_start) in [(650, true), (200, false)] {
        let (_, share) = measure_messages(delay_ms, is_delayed_at_start);
        assert!(share < 0.05, "a delay of {delay_ms} ms: {share}");
    }
}
