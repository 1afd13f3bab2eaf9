//! Failing over to a slow backup link with more traffic than it can take at once.

use std::time::Duration;

use trenza_emulator::Direction;
use trenza_proto::Class;

use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Setup, build_link, milliseconds};

/// The longest gap between reads of any flow after both cellular links have failed.
fn measure_longest_gap(seed: u8) -> Duration {
    let links = [(8000, 50), (5000, 80), (3000, 650)];
    let mut setup = Setup::new(links.map(|(rate, rtt)| build_link(rate, rtt, 3.0)), 3, 1);
    setup.client.interfaces[2].backup = true;
    setup.seed = seed;
    let mut network = setup.start();
    let [monitor, video, first, second] = [Class::Realtime, Class::Video, Class::Bulk, Class::Bulk]
        .map(|class| network.connect(class));
    let mut feeds = [
        Feed::start_monitor(&mut network, monitor, true),
        Feed::start_monitor(&mut network, monitor, false),
        Feed::start(&mut network, video, true, 5000, milliseconds(40)),
        Feed::start_transfer(&mut network, first, true),
        Feed::start_transfer(&mut network, second, true),
    ];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(4));
    for link in &mut network.links[..2] {
        for direction in Direction::BOTH {
            link.set_black_hole(network.now, direction, true);
        }
    }
    let mut progress = feeds.each_ref().map(|feed| (feed.read, network.now));
    let mut longest_gap = Duration::ZERO;
    for _ in 0..600 {
        run_feeds(&mut network, &mut feeds, milliseconds(10));
        for (feed, (read, time)) in feeds.iter().zip(&mut progress) {
            longest_gap = longest_gap.max(network.now - *time);
            if feed.read > *read {
                (*read, *time) = (feed.read, network.now);
            }
        }
    }
    longest_gap
}

#[test]
fn every_class_resumes_within_the_bound_on_a_satellite_link() {
    for seed in 0..16 {
        let gap = measure_longest_gap(seed);
        assert!(gap <= get_recovery_bound(650), "seed {seed}: {gap:?}");
    }
}
