//! Streams that higher classes starve on a slow link.

use trenza_emulator::Capacity;
use trenza_proto::{Class, Direction};

use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Network, Pair, Setup, build_link, milliseconds};

/// A 256 kbit/s link that a `standard` transfer fills, and an idle `video` connection on it.
fn start_full_link(rtt_ms: u64) -> (Network, [Feed; 1], Pair) {
    let mut network = Setup::new([build_link(256, rtt_ms, 0.0)], 1, 1).start();
    let [busy, idle] = [Class::Standard, Class::Video].map(|class| network.connect(class));
    let mut feeds = [Feed::start_transfer(&mut network, busy, true)];
    run_feeds(&mut network, &mut feeds, milliseconds(10_000));
    (network, feeds, idle)
}

#[test]
fn starved_stream_delivers_a_whole_datagram_within_the_bound() {
    for rtt_ms in [30, 650] {
        let (mut network, mut feeds, pair) = start_full_link(rtt_ms);
        // The streams share the class's minimum share, which is about one packet a second.
        let ids = [(); 2].map(|()| {
            let mut client = network.borrow_client(pair.client);
            let id = client.open_stream(Direction::Unidirectional).unwrap();
            assert_eq!(client.write(id, &[0; 10_000]), Ok(10_000));
            id
        });
        run_feeds(&mut network, &mut feeds, get_recovery_bound(rtt_ms));
        for id in ids {
            let offset = network.borrow_client(pair.client).acknowledged_offset(id);
            assert!(offset >= Some(1500), "{rtt_ms} ms: {offset:?}");
        }
    }
}

#[test]
fn fin_without_data_is_delivered_within_the_bound() {
    let (mut network, [transfer], pair) = start_full_link(70);
    let backlog = network.connect(Class::Video);
    let mut feeds = [transfer, Feed::start_transfer(&mut network, backlog, true)];
    for _ in 0..5 {
        let mut client = network.borrow_client(pair.client);
        let id = client.open_stream(Direction::Unidirectional).unwrap();
        client.write(id, b"request").unwrap();
        run_feeds(&mut network, &mut feeds, milliseconds(2000));
        network.borrow_client(pair.client).finish(id).unwrap();
        run_feeds(&mut network, &mut feeds, get_recovery_bound(70) / 2);
        let offset = network.borrow_client(pair.client).acknowledged_offset(id);
        assert_eq!(offset, None, "the FIN is unacknowledged");
    }
}

/// The bytes that a stream repeats in the 5 s after its lossless link falls from 5 Mbit/s to 256 kbit/s.
fn count_probed_bytes_in_a_long_queue() -> u64 {
    let mut link = build_link(5000, 60, 0.0);
    let mut network = Setup::new([link.clone()], 1, 1).start();
    let [pair, upload] = [Class::Standard, Class::Bulk].map(|class| network.connect(class));
    let mut feeds = [
        Feed::start_monitor(&mut network, pair, true),
        Feed::start_transfer(&mut network, upload, true),
    ];
    run_feeds(&mut network, &mut feeds, milliseconds(5000));
    link.uplink.capacity = Capacity::Rate(256_000);
    network.links[0].set_config(network.now, link);
    run_feeds(&mut network, &mut feeds, milliseconds(5000));
    network.borrow_client(pair.client).stats().redundant_bytes
}

#[test]
fn window_limits_the_probes_of_bytes_in_a_long_queue() {
    // One window is 260 ms of 28,000 bytes per second.
    let byte_count = count_probed_bytes_in_a_long_queue();
    assert!(byte_count < 7280, "{byte_count} bytes were repeated");
}

#[test]
#[should_panic(expected = "bytes were repeated")]
fn known_issue_bytes_in_the_queue_of_a_lossless_link_are_not_probed() {
    let byte_count = count_probed_bytes_in_a_long_queue();
    assert!(byte_count < 1000, "{byte_count} bytes were repeated");
}
