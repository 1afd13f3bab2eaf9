//! Links that answer, but too slowly or too late.

use std::time::Duration;

use trenza_emulator::RebindMode;
use trenza_proto::{Class, Direction};

use crate::feed::{Feed, measure_rate, run_feeds};
use crate::network::{Network, Pair, Setup, build_link, milliseconds};

fn connect_with_satellite(rate_kbit_s: u64, rtt_ms: u64) -> (Network, Pair) {
    let links = [
        build_link(rate_kbit_s, rtt_ms, 0.0),
        build_link(256, 650, 0.0),
    ];
    let mut setup = Setup::new(links, 1, 1);
    setup.client.interfaces[1].backup = true;
    let mut network = setup.start();
    let pair = network.connect(Class::Realtime);
    network.run_for(milliseconds(5000));
    (network, pair)
}

fn count_backup_bytes(network: &Network) -> u64 {
    let backups = network.client.link_stats().filter(|link| link.backup);
    backups
        .map(|link| link.sent_bytes + link.received_bytes)
        .sum()
}

/// The modem keeps its queue.
fn throttle_regular_link(network: &mut Network) {
    let config = build_link(48, 30, 0.0).with_channels(|channel| channel.queue_bytes = 100_000);
    network.links[0].set_config(network.now, config);
}

#[test]
fn backup_carries_the_feed_only_while_the_regular_link_is_too_slow() {
    for is_uplink in [true, false] {
        let (mut network, pair) = connect_with_satellite(10_000, 30);
        let mut feeds = [Feed::start_monitor(&mut network, pair, is_uplink)];
        run_feeds(&mut network, &mut feeds, milliseconds(2000));
        throttle_regular_link(&mut network);
        let age = run_feeds(&mut network, &mut feeds, milliseconds(30_000));
        assert!(age < milliseconds(700), "uplink {is_uplink}: {age:?}");

        network.links[0].set_config(network.now, build_link(10_000, 30, 0.0));
        run_feeds(&mut network, &mut feeds, milliseconds(4000));
        let previous_bytes = count_backup_bytes(&network);
        run_feeds(&mut network, &mut feeds, milliseconds(10_000));
        assert!(count_backup_bytes(&network) - previous_bytes < 200);
    }
}

#[test]
fn downlink_feed_finds_a_backup_that_was_rebound_while_idle() {
    let (mut network, pair) = connect_with_satellite(10_000, 30);
    let mut feeds = [Feed::start_monitor(&mut network, pair, false)];
    run_feeds(&mut network, &mut feeds, milliseconds(2000));
    network.links[1].rebind(network.now, RebindMode::AddressAndPort);
    throttle_regular_link(&mut network);
    run_feeds(&mut network, &mut feeds, milliseconds(6000));
    let age = run_feeds(&mut network, &mut feeds, milliseconds(5000));
    assert!(age < milliseconds(700), "{age:?}");
}

#[test]
fn backup_stays_idle_if_it_would_deliver_no_sooner() {
    for (rtt_ms, is_upload) in [(500, false), (30, true)] {
        let (mut network, pair) = connect_with_satellite(1000, rtt_ms);
        let previous_bytes = count_backup_bytes(&network);
        let start_feed = if is_upload {
            Feed::start_transfer
        } else {
            Feed::start_monitor
        };
        let mut feeds = [start_feed(&mut network, pair, true)];
        run_feeds(&mut network, &mut feeds, milliseconds(10_000));
        assert!(
            count_backup_bytes(&network) - previous_bytes < 500,
            "{rtt_ms} ms"
        );
    }
}

#[test]
fn age_is_that_of_the_oldest_unacknowledged_realtime_write() {
    let (mut network, pair) = connect_with_satellite(10_000, 30);
    (0..2).for_each(|link| network.set_black_hole(link, true));
    let [_, first, _] = [
        (Class::Bulk, 100),
        (Class::Realtime, 2400),
        (Class::Realtime, 800),
    ]
    .map(|(class, wait_ms)| {
        let mut client = network.borrow_client(pair.client);
        let id = client.open_stream(Direction::Unidirectional).unwrap();
        client.set_stream_class(id, class);
        client.write(id, b"sample").unwrap();
        network.run_for(milliseconds(wait_ms));
        id
    });
    let get_status = |network: &mut Network| {
        let status = network.borrow_client(pair.client).realtime_status();
        (status.age, status.is_late())
    };
    assert_eq!(get_status(&mut network), (milliseconds(3200), true));
    network.borrow_client(pair.client).reset(first, 0);
    assert_eq!(get_status(&mut network), (milliseconds(800), false));
    network.set_black_hole(0, false);
    network.run_for(milliseconds(1000));
    assert_eq!(get_status(&mut network), (Duration::ZERO, false));
}

#[test]
fn path_opens_on_a_link_with_seconds_of_delay() {
    let mut network = Setup::new([build_link(1000, 30, 0.0)], 1, 1).start();
    let pair = network.connect(Class::Bulk);
    network.run_for(milliseconds(1000));
    network.set_link_up(0, false);
    network.links[0].set_config(network.now, build_link(1000, 4500, 0.0));
    network.set_link_up(0, true);
    let mut feed = Feed::start_transfer(&mut network, pair, false);
    measure_rate(
        &mut network,
        &mut feed,
        crate::feed::get_recovery_bound(4500),
    );
    assert!(feed.read > 1200, "{} bytes", feed.read);
}
