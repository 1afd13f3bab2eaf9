//! Defaults and checks that several topics share.

use trenza_emulator::Direction;
use trenza_testbed::{Feed, FeedRate, LinkSpec, Service, Testbed, TestbedConfig, wait_for};

pub const ALL_LINKS: [usize; 4] = [0, 1, 2, 3];
pub const PROGRAM: &str = env!("CARGO_BIN_EXE_trenza");

/// A testbed with one vehicle on four links, whose processes have not been started.
pub fn create_testbed(gateway_count: u8, loss_probability: f64) -> Testbed {
    let config = TestbedConfig {
        program: PROGRAM.into(),
        gateway_count,
        vehicle_count: 1,
        links: LinkSpec::list_vehicle_links(loss_probability),
        seed: 1,
    };
    Testbed::new(config).unwrap()
}

pub fn start_testbed(gateway_count: u8, loss_probability: f64) -> Testbed {
    let mut testbed = create_testbed(gateway_count, loss_probability);
    testbed.start().unwrap();
    testbed
}

/// A monitor feed in each direction and a video feed, each on a connection of its own.
pub fn start_feeds(testbed: &Testbed) -> Vec<Feed> {
    let [monitor, command, video] = [Service::Monitor, Service::Monitor, Service::Camera]
        .map(|service| testbed.connect(0, service).unwrap());
    let feeds = [
        Feed::start(&monitor.client, &monitor.server, FeedRate::MONITOR),
        Feed::start(&command.server, &command.client, FeedRate::MONITOR),
        Feed::start(&video.client, &video.server, FeedRate::VIDEO),
    ];
    feeds.into_iter().map(Result::unwrap).collect()
}

/// Ends the feeds, and asserts that each arrived complete and within the recovery bound.
#[track_caller]
pub fn finish_feeds(testbed: &Testbed, feeds: &[Feed]) {
    for feed in feeds {
        let has_started = || Ok((feed.get_report().verified_bytes > 0).then_some(()));
        wait_for("a feed's first bytes", has_started).unwrap();
        feed.stop();
    }
    for (index, feed) in feeds.iter().enumerate() {
        let result = feed.wait_for_end();
        let report = feed.get_report();
        println!(
            "feed {index}: {} bytes, longest gap {:.2?}",
            report.verified_bytes, report.max_gap
        );
        if let Err(error) = testbed.network.check_feed(0, &report).and(result) {
            panic!(
                "feed {index}: {error}; relay: {:?}",
                testbed.network.relay.stats()
            );
        }
    }
}

pub fn set_outages(testbed: &mut Testbed, links: &[usize], directions: &[Direction]) {
    for &link_index in links {
        testbed.network.set_outage(0, link_index, directions);
    }
}
