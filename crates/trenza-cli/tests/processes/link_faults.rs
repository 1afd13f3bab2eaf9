//! Forwarded connections and uploads while links fail, rebind and stall.

use std::thread::sleep;
use std::time::Duration;

use trenza_emulator::{Direction, RebindMode};
use trenza_testbed::{Feed, FeedRate, Service, Testbed, Upload};

use crate::support::{ALL_LINKS, finish_feeds, set_outages, start_feeds, start_testbed};

const WIFI: usize = 0;
const CELLULAR_A: usize = 1;
const CELLULAR_B: usize = 2;
const SATELLITE: usize = 3;

/// Twice the recovery bound of a terrestrial link, so that a late recovery cannot pass.
const PHASE_DURATION: Duration = Duration::from_millis(2500);

fn rebind_links(testbed: &Testbed, mode: RebindMode) {
    for link_index in ALL_LINKS {
        testbed
            .network
            .update_link(0, link_index, |link, now| link.rebind(now, mode));
    }
}

#[test]
fn feeds_and_an_upload_survive_a_failure_a_rebinding_and_satellite_alone() {
    let mut testbed = start_testbed(3, 0.03);
    let mut feeds = start_feeds(&testbed);
    let bulk = testbed.connect(0, Service::Archive).unwrap();
    feeds.push(Feed::start(&bulk.client, &bulk.server, FeedRate::UNLIMITED).unwrap());
    // The links cannot carry this file before the satellite phase has ended.
    let mut upload = Upload::start(&testbed, 0, "record.bin", 20_000_000).unwrap();
    sleep(PHASE_DURATION);

    set_outages(&mut testbed, &[WIFI], &Direction::BOTH);
    sleep(PHASE_DURATION);
    rebind_links(&testbed, RebindMode::AddressAndPort);
    sleep(PHASE_DURATION);
    set_outages(&mut testbed, &[CELLULAR_A, CELLULAR_B], &Direction::BOTH);
    sleep(2 * testbed.network.links[SATELLITE].recovery_bound());
    assert!(!upload.stored_path.exists());
    set_outages(&mut testbed, &[WIFI, CELLULAR_A, CELLULAR_B], &[]);

    finish_feeds(&testbed, &feeds);
    upload.verify().unwrap();
}

#[test]
fn feeds_survive_one_way_outages_and_rebinding_of_the_last_link() {
    let mut testbed = start_testbed(1, 0.03);
    let feeds = start_feeds(&testbed);
    sleep(PHASE_DURATION);
    set_outages(&mut testbed, &[WIFI, SATELLITE], &[Direction::Downlink]);
    set_outages(&mut testbed, &[CELLULAR_A], &[Direction::Uplink]);
    for mode in [RebindMode::Port, RebindMode::AddressAndPort] {
        sleep(PHASE_DURATION);
        rebind_links(&testbed, mode);
    }
    sleep(PHASE_DURATION);
    finish_feeds(&testbed, &feeds);
}

#[test]
fn a_vehicle_that_only_receives_survives_rebinding_of_every_link() {
    let testbed = start_testbed(1, 0.03);
    let connection = testbed.connect(0, Service::Records).unwrap();
    sleep(PHASE_DURATION);
    rebind_links(&testbed, RebindMode::AddressAndPort);
    let feed = Feed::start(&connection.server, &connection.client, FeedRate::MONITOR).unwrap();
    sleep(PHASE_DURATION);
    rebind_links(&testbed, RebindMode::AddressAndPort);
    sleep(PHASE_DURATION);
    finish_feeds(&testbed, &[feed]);
}

fn check_coverage_loss(duration: Duration) {
    let mut testbed = start_testbed(3, 0.03);
    let feeds = start_feeds(&testbed);
    let idle = testbed.connect(0, Service::Records).unwrap();
    set_outages(&mut testbed, &ALL_LINKS, &Direction::BOTH);
    sleep(duration);
    rebind_links(&testbed, RebindMode::AddressAndPort);
    set_outages(&mut testbed, &[CELLULAR_A], &[]);
    let downlink_feed = Feed::start(&idle.server, &idle.client, FeedRate::MONITOR).unwrap();
    sleep(PHASE_DURATION);
    set_outages(&mut testbed, &ALL_LINKS, &[]);
    finish_feeds(&testbed, &feeds);
    finish_feeds(&testbed, &[downlink_feed]);
}

#[test]
fn ten_seconds_without_coverage_close_nothing() {
    check_coverage_loss(Duration::from_secs(10));
}

#[test]
#[ignore = "takes over two minutes"]
fn two_minutes_without_coverage_close_nothing() {
    check_coverage_loss(Duration::from_secs(120));
}
