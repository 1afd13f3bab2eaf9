//! Failing over to a slow backup link with more traffic than it can take at once.

mod idle_cost;
mod restricted_links;
mod several_backups;
mod spare_links;
mod weak_links;

use std::time::Duration;

use trenza_emulator::Direction;
use trenza_proto::{Class, Direction as StreamDirection};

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

/// How long RESET_STREAM and STOP_SENDING take once both regular links have lost their downlink, 7 s
/// after an outage of their uplinks. The idle connections repeat acknowledgments from that outage.
fn measure_reset_delay(seed: u8) -> Duration {
    let links = [(8000, 30), (5000, 80), (256, 650)];
    let mut setup = Setup::new(links.map(|(rate, rtt)| build_link(rate, rtt, 3.0)), 1, 1);
    setup.client.interfaces[2].backup = true;
    setup.seed = seed;
    let mut network = setup.start();
    let [pair, ..] = [Class::Standard; 9].map(|class| network.connect(class));
    let mut feeds = [true, false]
        .map(|is_uplink| Feed::start(&mut network, pair, is_uplink, 700, milliseconds(20)));
    let mut server = network.borrow_server(pair.server);
    let id = server.open_stream(StreamDirection::Bidirectional).unwrap();
    server.write(id, b"request").unwrap();
    run_feeds(&mut network, &mut feeds, milliseconds(3000));
    for (direction, is_black_hole, duration_ms) in [
        (Direction::Uplink, true, 7000),
        (Direction::Uplink, false, 7000),
        (Direction::Downlink, true, 100 * u64::from(seed % 16)),
    ] {
        for link in &mut network.links[..2] {
            link.set_black_hole(network.now, direction, is_black_hole);
        }
        run_feeds(&mut network, &mut feeds, milliseconds(duration_ms));
    }
    for link in network.nodes[0].workers[0].link_stats() {
        assert!(
            link.backup || link.rtt < milliseconds(250),
            "seed {seed}: {link:?}"
        );
    }
    network.borrow_server(pair.server).reset(id, 1);
    network.borrow_server(pair.server).stop(id, 2);
    let start = network.now;
    while network.now < start + milliseconds(20_000) {
        run_feeds(&mut network, &mut feeds, milliseconds(10));
        let client = network.borrow_client(pair.client);
        if client.check_receive(id).is_err() && client.check_send(id).is_err() {
            break;
        }
    }
    network.now - start
}

#[test]
fn stream_reset_arrives_within_the_bound_on_a_satellite_link() {
    for seed in 0..48 {
        let delay = measure_reset_delay(seed);
        assert!(delay <= get_recovery_bound(650), "seed {seed}: {delay:?}");
    }
}

#[test]
fn stream_reset_takes_a_fast_backup_before_the_slow_link_is_found_failed() {
    let mut setup = Setup::new([1200, 30].map(|rtt| build_link(2000, rtt, 0.0)), 1, 1);
    setup.client.interfaces[1].backup = true;
    let mut network = setup.start();
    let pair = network.connect(Class::Standard);
    let mut server = network.borrow_server(pair.server);
    let id = server.open_stream(StreamDirection::Unidirectional).unwrap();
    server.write(id, b"request").unwrap();
    network.run_for(milliseconds(10_000));
    network.set_black_hole(0, true);
    network.borrow_server(pair.server).reset(id, 1);
    network.run_for(get_recovery_bound(30));
    assert!(
        network
            .borrow_client(pair.client)
            .check_receive(id)
            .is_err()
    );
}

#[test]
fn fast_link_that_replaces_the_satellite_takes_over_its_flight() {
    for seed in 0..16 {
        let links = [(8000, 30), (1500, 650)];
        let mut setup = Setup::new(links.map(|(rate, rtt)| build_link(rate, rtt, 3.0)), 1, 1);
        setup.client.interfaces[1].backup = true;
        setup.seed = seed;
        let mut network = setup.start();
        let pair = network.connect(Class::Video);
        let upload = network.connect(Class::Bulk);
        let mut feeds = [
            Feed::start(&mut network, pair, seed % 2 == 0, 1400, milliseconds(40)),
            Feed::start_transfer(&mut network, upload, true),
        ];
        run_feeds(&mut network, &mut feeds, milliseconds(3000));
        network.set_black_hole(0, true);
        run_feeds(&mut network, &mut feeds, milliseconds(5000));
        network.set_black_hole(0, false);
        network.set_black_hole(1, true);
        // Less than the satellite link's round trip, so its last packets are not overdue yet.
        run_feeds(&mut network, &mut feeds, milliseconds(600));
        let read = feeds[0].read;
        assert!(read >= 8000 / 40 * 1400, "seed {seed}: {read} bytes");
    }
}

#[test]
fn header_of_a_stream_opened_in_an_outage_arrives_in_one_piece() {
    let mut network = Setup::new([build_link(1500, 650, 0.0)], 1, 1).start();
    let pair = network.connect(Class::Standard);
    let mut feeds =
        [(); 16].map(|()| Feed::start(&mut network, pair, true, 500, milliseconds(100)));
    run_feeds(&mut network, &mut feeds, milliseconds(5000));
    network.set_link_up(0, false);
    run_feeds(&mut network, &mut feeds, milliseconds(3000));
    let mut request = Feed::start(&mut network, pair, true, 120, milliseconds(60_000));
    run_feeds(
        &mut network,
        std::slice::from_mut(&mut request),
        milliseconds(2000),
    );
    network.set_link_up(0, true);
    network.run_until(get_recovery_bound(650), |network| {
        request.step(network);
        request.read > 0
    });
    assert_eq!(request.read, 120);
}
