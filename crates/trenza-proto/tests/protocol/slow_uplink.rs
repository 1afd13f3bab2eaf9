//! The acknowledgments of downloads beside a feed, on an uplink of 256 kbit/s.

use std::time::Duration;

use trenza_emulator::LinkConfig;
use trenza_proto::Class;

use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Network, Pair, Setup, milliseconds};

const MEASUREMENT_S: u64 = 25;

/// Starts a feed and `count` downloads. Returns the feed's worst age after the start, and their total rate in kbit/s.
fn measure_downloads(
    downlink_kbit_s: u64,
    count: usize,
    start_download: impl Fn(&mut Network, Pair) -> Feed,
) -> (Duration, u64) {
    let mut link = LinkConfig::new(256_000, downlink_kbit_s * 1000, milliseconds(60));
    link.uplink.queue_bytes = 400_000;
    let mut network = Setup::new([link], 1, 1).start();
    let feed_pair = network.connect(Class::Realtime);
    let pairs = Vec::from_iter((0..count).map(|_| network.connect(Class::Bulk)));
    let mut feeds = vec![Feed::start_monitor(&mut network, feed_pair, true)];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(2));
    feeds.extend(
        pairs
            .into_iter()
            .map(|pair| start_download(&mut network, pair)),
    );
    run_feeds(&mut network, &mut feeds, Duration::from_secs(5));
    let count_bytes = |feeds: &[Feed]| feeds[1..].iter().map(|feed| feed.read).sum::<u64>();
    let start_count = count_bytes(&feeds);
    run_feeds(&mut network, &mut feeds, Duration::from_secs(MEASUREMENT_S));
    for download in &feeds[1..] {
        assert!(
            download.worst_gap < get_recovery_bound(60),
            "{count} downloads: a gap of {:?}",
            download.worst_gap
        );
    }
    (
        feeds[0].worst_age,
        (count_bytes(&feeds) - start_count) / 125 / MEASUREMENT_S,
    )
}

#[test]
fn downloads_on_many_connections_fill_the_downlink_and_leave_the_uplink_to_a_feed() {
    for count in [8, 24] {
        let (age, rate_kbit_s) = measure_downloads(10_000, count, |network, pair| {
            Feed::start_transfer(network, pair, false)
        });
        assert!(
            age < milliseconds(250) && rate_kbit_s > 8500,
            "{count} downloads: {age:?}, {rate_kbit_s} kbit/s"
        );
    }
}

#[test]
fn downloads_from_slow_sources_keep_their_rate_and_leave_the_uplink_to_a_feed() {
    let (age, rate_kbit_s) = measure_downloads(50_000, 12, |network, pair| {
        Feed::start(network, pair, false, 1250, milliseconds(20))
    });
    assert!(
        age < milliseconds(250) && rate_kbit_s > 5900,
        "{age:?}, {rate_kbit_s} kbit/s"
    );
}
