//! What an endpoint adds to a link's queue while it connects, and after the link has become slower.

use std::time::Duration;

use trenza_emulator::{Direction, LinkConfig};
use trenza_proto::{Class, Event};

use crate::feed::{Feed, run_feeds};
use crate::network::{Network, Setup, build_link, milliseconds};

fn build_deep_link(kbit_s: u64, rtt_ms: u64) -> LinkConfig {
    let mut link = build_link(kbit_s, rtt_ms, 0.0);
    (link.uplink.queue_bytes, link.downlink.queue_bytes) = (1 << 24, 1 << 24);
    link
}

/// Runs `feeds` for `duration_ms`, and returns the most bytes that the uplink of `link` has queued.
fn measure_peak_queue(
    network: &mut Network,
    feeds: &mut [Feed],
    link: usize,
    duration_ms: u64,
) -> u64 {
    let measure_queue = |_| {
        run_feeds(network, feeds, milliseconds(10));
        network.links[link].queued_bytes(Direction::Uplink)
    };
    (0..duration_ms / 10).map(measure_queue).max().unwrap()
}

/// Starts an upload that has measured every link.
fn start_upload(network: &mut Network) -> [Feed; 1] {
    let pair = network.connect(Class::Bulk);
    let mut feeds = [Feed::start_transfer(network, pair, true)];
    run_feeds(network, &mut feeds, Duration::from_secs(10));
    feeds
}

/// Starts a flow of `kbit_s` on links whose windows an earlier upload has opened.
fn start_limited_flow(network: &mut Network, kbit_s: u64) -> [Feed; 1] {
    start_upload(network);
    let pair = network.connect(Class::Standard);
    let mut feeds = [Feed::start(
        network,
        pair,
        true,
        kbit_s * 10 / 8,
        milliseconds(10),
    )];
    run_feeds(network, &mut feeds, Duration::from_secs(10));
    feeds
}

#[test]
fn handshakes_on_a_slow_link_wait_for_the_feed() {
    let mut network = Setup::new([build_deep_link(256, 650)], 1, 4).start();
    let pair = network.connect(Class::Realtime);
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(3));
    network.client_events.clear();
    for _ in 0..74 {
        let now = network.instant();
        network.client.connect(now, Class::Standard);
    }
    let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(15));
    assert!(age < milliseconds(325 + 200), "{age:?}");
    let events = network.client_events.iter();
    assert_eq!(
        events
            .filter(|event| matches!(event, Event::Connected { .. }))
            .count(),
        74
    );
}

#[test]
fn stalled_link_is_not_sent_the_unused_window() {
    let mut network = Setup::new([build_deep_link(8000, 400)], 1, 1).start();
    let mut feeds = start_limited_flow(&mut network, 800);
    network.links[0].set_stalled(network.now, true);
    // The flow sends 20 kB until the last acknowledgment arrives.
    let queued_bytes = measure_peak_queue(&mut network, &mut feeds, 0, 1500);
    assert!(queued_bytes < 40_000, "{queued_bytes}");
}

#[test]
fn rate_fall_on_both_links_leaves_the_second_a_short_queue() {
    let rtts = [30, 60];
    let mut network = Setup::new(rtts.map(|rtt| build_deep_link(10_000, rtt)), 1, 1).start();
    let mut feeds = start_limited_flow(&mut network, 6000);
    for (link, rtt) in network.links.iter_mut().zip(rtts) {
        link.set_config(network.now, build_deep_link(333, rtt));
    }
    let queued_bytes = measure_peak_queue(&mut network, &mut feeds, 1, 1000);
    assert!(queued_bytes < 35_000, "{queued_bytes}");
}

#[test]
fn rate_fall_in_both_directions_does_not_raise_the_window() {
    let mut network = Setup::new([build_deep_link(5000, 70)], 1, 1).start();
    let pair = network.connect(Class::Bulk);
    let mut feeds =
        [true, false].map(|is_uplink| Feed::start_transfer(&mut network, pair, is_uplink));
    run_feeds(&mut network, &mut feeds, Duration::from_secs(5));
    network.links[0].set_config(network.now, build_deep_link(500, 70));
    // 44 kB are sent in one round trip, and 16 kB during the acknowledgment delay.
    let queued_bytes = measure_peak_queue(&mut network, &mut feeds, 0, 3000);
    assert!(queued_bytes < 90_000, "{queued_bytes}");
}

#[test]
fn saturated_link_has_little_more_than_a_round_trip_in_flight() {
    let mut network = Setup::new([build_deep_link(10_000, 30)], 1, 1).start();
    let mut feeds = start_upload(&mut network);
    network.links[0].set_config(network.now, build_deep_link(500, 30));
    // A round trip is 38 kB, and the usual acknowledgment delay 31 kB.
    let queued_bytes = measure_peak_queue(&mut network, &mut feeds, 0, 1000);
    assert!(queued_bytes < 66_000, "{queued_bytes}");
}

#[test]
fn window_restarts_after_a_long_outage() {
    let mut network = Setup::new([build_deep_link(8000, 100)], 1, 1).start();
    let mut feeds = start_upload(&mut network);
    network.set_black_hole(0, true);
    run_feeds(&mut network, &mut feeds, Duration::from_secs(4));
    network.links[0].set_config(network.now, build_deep_link(256, 100));
    network.set_black_hole(0, false);
    let queued_bytes = measure_peak_queue(&mut network, &mut feeds, 0, 3000);
    assert!(queued_bytes < 18_000, "{queued_bytes}");
}

#[test]
fn long_stall_collects_few_handshakes_with_other_gateways() {
    let mut network = Setup::new([build_deep_link(2000, 100)], 3, 1).start();
    let mut feeds = start_upload(&mut network);
    network.links[0].set_stalled(network.now, true);
    network.capture = Some(Vec::new());
    run_feeds(&mut network, &mut feeds, Duration::from_secs(12));
    network.links[0].set_config(network.now, build_deep_link(512, 100));
    network.links[0].set_stalled(network.now, false);
    run_feeds(&mut network, &mut feeds, Duration::from_secs(5));
    let packets = network.capture.iter().flatten();
    let initial_count = packets
        .filter(|(direction, packet)| {
            *direction == Direction::Uplink && packet.payload[0] >> 4 == 0xc
        })
        .count();
    assert!((3..=10).contains(&initial_count), "{initial_count}");
}

#[test]
fn lost_command_is_repaired_on_its_own_link_beside_a_late_one() {
    let links = [build_deep_link(8000, 2000), build_link(8000, 60, 3.0)];
    let mut network = Setup::new(links, 1, 1).start();
    let pair = network.connect(Class::Realtime);
    network.run_for(Duration::from_secs(20));
    let interval = Duration::from_secs(1);
    let mut feeds = [Feed::start(&mut network, pair, false, 200, interval)];
    let ages = (0..500).map(|_| run_feeds(&mut network, &mut feeds, interval));
    // About 15 commands are lost once, and one is lost twice.
    let late_count = ages.filter(|age| *age > milliseconds(200)).count();
    assert!(late_count <= 3, "{late_count}");
}
