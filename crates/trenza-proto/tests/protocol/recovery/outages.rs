//! How soon a feed is current after an outage of all links, and what that costs.

use std::time::Duration;

use trenza_emulator::{Direction, LinkConfig, RebindMode};
use trenza_proto::Class;

use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Network, Setup, build_link, milliseconds};

const OUTAGE_DURATION: Duration = Duration::from_secs(20);
/// What a monitor writes in `OUTAGE_DURATION`.
const BACKLOG_LENGTH: u64 = 200_000;

#[derive(Clone, Copy, Debug)]
enum Outage {
    BlackHole,
    Rebinding(RebindMode),
    InterfaceDown,
}

const OUTAGES: [Outage; 4] = [
    Outage::BlackHole,
    Outage::Rebinding(RebindMode::Port),
    Outage::Rebinding(RebindMode::AddressAndPort),
    Outage::InterfaceDown,
];

fn build_deep_link(kbit_s: u64) -> LinkConfig {
    let mut link = build_link(kbit_s, 60, 0.0);
    (link.uplink.queue_bytes, link.downlink.queue_bytes) = (1 << 24, 1 << 24);
    link
}

fn start_monitor(is_uplink: bool) -> (Network, Vec<Feed>) {
    let mut network = Setup::new([build_deep_link(20_000)], 1, 1).start();
    let pair = network.connect(Class::Realtime);
    let feeds = vec![Feed::start_monitor(&mut network, pair, is_uplink)];
    (network, feeds)
}

/// Runs `feeds` for 10 s, and then until the end of `outage`.
fn run_through_outage(network: &mut Network, feeds: &mut [Feed], outage: Outage) {
    run_feeds(network, feeds, Duration::from_secs(10));
    for is_working in [false, true] {
        match outage {
            Outage::InterfaceDown => network.set_link_up(0, is_working),
            _ => network.set_black_hole(0, !is_working),
        }
        run_feeds(network, feeds, OUTAGE_DURATION * u32::from(!is_working));
    }
    if let Outage::Rebinding(mode) = outage {
        network.links[0].rebind(network.now, mode);
    }
}

/// The time until the first of `feeds` has delivered the backlog of the outage.
fn measure_catch_up(network: &mut Network, feeds: &mut [Feed]) -> Duration {
    let (start, end_offset) = (network.now, feeds[0].read + BACKLOG_LENGTH);
    while feeds[0].read < end_offset {
        run_feeds(network, feeds, milliseconds(5));
    }
    network.now - start
}

#[test]
fn feed_catches_up_without_slow_start_on_a_link_that_is_still_fast() {
    let cases = OUTAGES.map(|outage| (outage, true)).into_iter();
    for (outage, is_uplink) in cases.chain(OUTAGES[..3].iter().map(|outage| (*outage, false))) {
        let (mut network, mut feeds) = start_monitor(is_uplink);
        run_through_outage(&mut network, &mut feeds, outage);
        let duration = measure_catch_up(&mut network, &mut feeds);
        assert!(
            duration < milliseconds(420),
            "{outage:?}, is_uplink = {is_uplink}: {duration:?}"
        );
    }
}

#[test]
fn feed_does_not_flood_a_link_that_returns_slower() {
    for (outage, kbit_s) in OUTAGES
        .into_iter()
        .flat_map(|each| [(each, 256), (each, 1000)])
    {
        for direction in [Direction::Uplink, Direction::Downlink] {
            let (mut network, mut feeds) = start_monitor(direction == Direction::Uplink);
            run_through_outage(&mut network, &mut feeds, outage);
            network.links[0].set_config(network.now, build_deep_link(kbit_s));
            let queues = (0..300).map(|_| {
                run_feeds(&mut network, &mut feeds, milliseconds(10));
                network.links[0].queued_bytes(direction)
            });
            let queue_ms = queues.max().unwrap() * 8 / kbit_s;
            assert!(
                queue_ms < 500,
                "{outage:?}, {kbit_s} kbit/s, {direction:?}: {queue_ms} ms"
            );
        }
    }
}

#[test]
fn only_a_backlog_raises_the_rate_of_probes_on_one_of_several_links_for_a_limited_time() {
    let count_probes = |link_count: usize, has_feed: bool, silence_s: u64| {
        let mut network = Setup::new(vec![build_deep_link(20_000); link_count], 1, 1).start();
        let pair = network.connect(Class::Realtime);
        let mut feeds = vec![Feed::start_monitor(&mut network, pair, true)];
        run_feeds(&mut network, &mut feeds, Duration::from_secs(10));
        network.run_for(Duration::from_secs(1));
        feeds.truncate(has_feed.into());
        (0..link_count).for_each(|link| network.set_black_hole(link, true));
        run_feeds(&mut network, &mut feeds, Duration::from_secs(silence_s));
        let count_sent = |network: &Network| network.client.stats().sent_datagrams;
        let previous_count = count_sent(&network);
        run_feeds(&mut network, &mut feeds, Duration::from_secs(6));
        (count_sent(&network) - previous_count) / 6
    };
    for (link_count, silence_s, expected) in [(2, 5, 15..=18), (2, 60, 0..=1), (1, 5, 0..=1)] {
        let [idle_count, count] =
            [false, true].map(|has_feed| count_probes(link_count, has_feed, silence_s));
        assert!(
            idle_count <= 12 * link_count as u64 && expected.contains(&count.abs_diff(idle_count)),
            "link_count = {link_count}, silence_s = {silence_s}: {idle_count}, {count}"
        );
    }
}

#[test]
fn upload_pauses_while_the_feeds_of_a_fleet_may_be_catching_up() {
    let (mut network, mut feeds) = start_monitor(true);
    network.links[0].set_config(network.now, build_link(20_000, 20, 0.0));
    let pair = network.connect(Class::Bulk);
    feeds.insert(0, Feed::start_transfer(&mut network, pair, true));
    run_through_outage(&mut network, &mut feeds, Outage::BlackHole);
    let [early_bytes, later_bytes] = [400, 600].map(|duration_ms| {
        let previous = feeds[0].read;
        run_feeds(&mut network, &mut feeds, milliseconds(duration_ms));
        feeds[0].read - previous
    });
    assert!(early_bytes < 40_000, "{early_bytes}");
    assert!(later_bytes > 800_000, "{later_bytes}");
}

#[test]
fn many_streams_are_probed_after_an_outage_only_if_the_link_has_become_slow() {
    for kbit_s in [20_000, 256] {
        let (mut network, mut feeds) = start_monitor(true);
        let pair = network.connect(Class::Standard);
        let interval = Duration::from_secs(4);
        feeds.extend((0..70).map(|_| Feed::start(&mut network, pair, true, 200, interval)));
        run_through_outage(&mut network, &mut feeds, Outage::BlackHole);
        network.links[0].set_config(network.now, build_deep_link(kbit_s));
        let offsets = Vec::from_iter(feeds.iter().map(|feed| feed.read));
        let mut first_lengths = vec![0; feeds.len()];
        for _ in 0..get_recovery_bound(60).as_millis() {
            run_feeds(&mut network, &mut feeds, milliseconds(1));
            for ((length, feed), offset) in first_lengths.iter_mut().zip(&feeds).zip(&offsets) {
                *length = if *length == 0 {
                    feed.read - offset
                } else {
                    *length
                };
            }
        }
        let split_count = first_lengths.iter().filter(|length| **length <= 16).count();
        assert!(
            !first_lengths.contains(&0),
            "{kbit_s} kbit/s: {first_lengths:?}"
        );
        assert_eq!(split_count > 35, kbit_s == 256, "{first_lengths:?}");
    }
}

#[test]
fn backlog_of_a_feed_leaves_the_other_classes_no_minimum_share() {
    let (mut network, mut feeds) = start_monitor(true);
    network.links[0].set_config(network.now, build_link(20_000, 20, 0.0));
    let pair = network.connect(Class::Standard);
    feeds.push(Feed::start(
        &mut network,
        pair,
        true,
        2000,
        milliseconds(20),
    ));
    run_through_outage(&mut network, &mut feeds, Outage::BlackHole);
    let [feed_offset, other_offset] = [0, 1].map(|index| feeds[index].read);
    while feeds[0].read < feed_offset + BACKLOG_LENGTH * 9 / 10 {
        run_feeds(&mut network, &mut feeds, milliseconds(1));
    }
    let other_bytes = feeds[1].read - other_offset;
    assert!(other_bytes < 4000, "{other_bytes}");
}
