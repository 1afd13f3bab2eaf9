//! A worker with so many connections that it acknowledges in batches.

use std::time::Duration;

use trenza_emulator::RebindMode;
use trenza_proto::{Class, Direction, InputQueue, InputSample};

use crate::feed::{Feed, measure_rate, run_feeds};
use crate::network::{Network, Setup, build_link, milliseconds};

const BUSY_CONNECTION_COUNT: usize = 512;

fn start_network(idle_count: usize) -> Network {
    let links = [build_link(10_000, 30, 0.0), build_link(10_000, 60, 0.0)];
    let mut network = Setup::new(links, 1, 1).start();
    for _ in 0..idle_count {
        network.connect(Class::Standard);
    }
    network.run_for(Duration::from_secs(3));
    network
}

fn count_sent(network: &Network) -> u64 {
    network.nodes[0].workers[0].stats().sent_datagrams
}

#[test]
fn upload_keeps_its_rate_with_fewer_acknowledgments() {
    let [(idle_rate, idle_count), (busy_rate, busy_count)] =
        [1, BUSY_CONNECTION_COUNT].map(|idle_count| {
            let mut network = start_network(idle_count);
            let pair = network.connect(Class::Bulk);
            let mut feed = Feed::start_transfer(&mut network, pair, true);
            measure_rate(&mut network, &mut feed, Duration::from_secs(3));
            let before = count_sent(&network);
            let rate = measure_rate(&mut network, &mut feed, Duration::from_secs(10));
            (rate, count_sent(&network) - before)
        });
    assert!(
        busy_rate > idle_rate * 95 / 100,
        "{busy_rate} of {idle_rate} kbit/s"
    );
    assert!(
        busy_count < idle_count * 3 / 4,
        "{busy_count} of {idle_count} datagrams"
    );
}

#[test]
fn feed_causes_fewer_acknowledgments() {
    let [idle_count, busy_count] = [1, BUSY_CONNECTION_COUNT].map(|idle_count| {
        let mut network = start_network(idle_count);
        let pair = network.connect(Class::Realtime);
        let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
        run_feeds(&mut network, &mut feeds, Duration::from_secs(1));
        let before = count_sent(&network);
        run_feeds(&mut network, &mut feeds, Duration::from_secs(5));
        count_sent(&network) - before
    });
    assert!(
        busy_count < idle_count * 2 / 3,
        "{busy_count} of {idle_count} datagrams"
    );
}

#[test]
fn upload_leaves_a_failed_link_without_the_long_acknowledgment_delay() {
    let mut network = start_network(BUSY_CONNECTION_COUNT);
    let pair = network.connect(Class::Bulk);
    let mut feeds = [Feed::start_transfer(&mut network, pair, true)];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(3));
    network.set_black_hole(0, true);
    run_feeds(&mut network, &mut feeds, Duration::from_secs(2));
    let gap = feeds[0].worst_gap;
    assert!(gap < milliseconds(100), "{gap:?}");
}

#[test]
fn feed_survives_the_failure_of_its_faster_link() {
    let mut network = start_network(BUSY_CONNECTION_COUNT);
    let pair = network.connect(Class::Realtime);
    let mut feeds = [Feed::start_monitor(&mut network, pair, true)];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(3));
    network.set_black_hole(0, true);
    let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(3));
    assert!(age < milliseconds(65), "{age:?}");
}

#[test]
fn grouped_acknowledgments_are_sent_within_the_delay() {
    let mut network = start_network(BUSY_CONNECTION_COUNT);
    let pairs = [(); 40].map(|()| network.connect(Class::Standard));
    network.run_for(Duration::from_secs(3));
    // The faster link's RTT, the negotiated acknowledgment delay, and the time to serialize the packets.
    let bound = milliseconds(30 + 75 + 3);
    let mut writes = Vec::new();
    for step in 0..3 * pairs.len() {
        if let Some(pair) = pairs.get(step) {
            let mut connection = network.borrow_client(pair.client);
            let id = connection.open_stream(Direction::Unidirectional).unwrap();
            assert_eq!(connection.write(id, &[7; 200]), Ok(200));
            writes.push((network.now, pair.client, id));
        }
        network.run_for(milliseconds(2));
        for &(time, handle, id) in &writes {
            if network.now >= time + bound {
                assert_eq!(
                    network.borrow_client(handle).acknowledged_offset(id),
                    Some(200)
                );
            }
        }
    }
    for pair in pairs {
        assert_eq!(
            network
                .borrow_client(pair.client)
                .stats()
                .retransmitted_bytes,
            0
        );
    }
}

#[test]
fn sparse_feed_needs_no_idle_probe_while_its_acknowledgment_is_delayed() {
    let mut network = start_network(BUSY_CONNECTION_COUNT);
    let pair = network.connect(Class::Realtime);
    let mut feeds = [Feed::start(
        &mut network,
        pair,
        true,
        200,
        milliseconds(350),
    )];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(3));
    let count_received = |network: &Network| network.nodes[0].workers[0].stats().received_datagrams;
    let before = count_received(&network);
    run_feeds(&mut network, &mut feeds, 40 * milliseconds(350));
    // Each of the 40 samples takes both links.
    let count = count_received(&network) - before;
    assert!(count < 110, "{count} datagrams");
}

#[test]
fn mtu_of_a_rebound_link_is_validated_later_while_feeds_wait() {
    for (delay_ms, expected_counts) in [(0, [1, 0]), (100, [0, 1])] {
        let mut network = Setup::new([build_link(10_000, 30, 0.0)], 1, 1).start();
        let pair = network.connect(Class::Realtime);
        network.run_for(Duration::from_secs(6));
        for step in (0..400).rev() {
            let sample = InputSample {
                delay: milliseconds(delay_ms),
                drop_count: 0,
                has_backlog: step > 0,
            };
            let now = network.instant();
            network.nodes[0].workers[0].record_input(now, InputQueue::Feed, sample);
            network.run_for(milliseconds(1));
        }
        let old_address = network.server_datagrams.last().unwrap().0;
        network.links[0].rebind(network.now, RebindMode::AddressAndPort);
        let mut feeds = [Feed::start(&mut network, pair, true, 20, milliseconds(500))];
        let counts = [3, 20].map(|duration_s| {
            network.server_datagrams.clear();
            let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(duration_s));
            assert!(age < milliseconds(20), "{age:?}");
            (network.server_datagrams.iter())
                .filter(|(address, length)| *address != old_address && *length >= 1200)
                .count()
        });
        assert_eq!(counts, expected_counts, "delay_ms = {delay_ms}");
    }
}
