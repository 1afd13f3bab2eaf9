//! Connections to different gateways pass through the same modem queue.

use std::time::Duration;

use trenza_proto::{Class, Direction};

use crate::feed::{Feed, run_feeds};
use crate::network::{Network, Pair, Setup, build_link, milliseconds};

/// A modem with a 3 s queue, and a connection of each class. The first goes to node 0, and the second to `node`.
fn connect_pair(kbit_s: u64, classes: [Class; 2], node: usize) -> (Network, [Pair; 2]) {
    let mut link = build_link(kbit_s, 40, 0.0);
    link.uplink.queue_bytes = (3 * 125 * kbit_s) as _;
    let mut network = Setup::new([link], 2, 1).start();
    let first = network.connect(classes[0]);
    let avoided = Vec::from_iter(
        network
            .borrow_client(first.client)
            .gateway()
            .filter(|_| node == 1),
    );
    let dial = (network.client).connect_avoiding(network.instant(), classes[1], &avoided);
    let second = network.wait_for_dial(dial, classes[1]).unwrap();
    // The second link searches for its MTU now. Later, the probe would delay one video frame.
    let mut connection = network.borrow_client(second.client);
    let stream = connection.open_stream(Direction::Bidirectional).unwrap();
    connection.write(stream, &[0; 2000]).unwrap();
    network.run_for(Duration::from_secs(2));
    (network, [first, second])
}

/// The worst ages of a monitor and of a second flow, beside an upload, and the rate at which the modem is used.
fn measure_flows(kbit_s: u64, class: Class, node: usize) -> (Duration, Duration, u64) {
    let (mut network, [upload, other]) = connect_pair(kbit_s, [Class::Bulk, class], node);
    let monitor = network.connect(Class::Realtime);
    let mut feeds = vec![Feed::start_transfer(&mut network, upload, true)];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(5));
    feeds.push(Feed::start_monitor(&mut network, monitor, true));
    feeds.push(match class {
        Class::Bulk => Feed::start_transfer(&mut network, other, true),
        Class::Realtime => Feed::start_monitor(&mut network, other, true),
        // This is 64% of the rate that the monitor leaves.
        _ => Feed::start(
            &mut network,
            other,
            true,
            (kbit_s - 150) * 16 / 5,
            milliseconds(40),
        ),
    });
    run_feeds(&mut network, &mut feeds, Duration::from_secs(3));
    let count_bytes = |network: &Network| {
        network
            .client
            .link_stats()
            .map(|link| link.sent_bytes)
            .sum::<u64>()
    };
    let before = count_bytes(&network);
    run_feeds(&mut network, &mut feeds, Duration::from_secs(20));
    (
        feeds[1].worst_age,
        feeds[2].worst_age,
        (count_bytes(&network) - before) / 125 / 20,
    )
}

#[test]
fn flows_to_two_gateways_fare_like_flows_to_one() {
    for kbit_s in [500, 2000, 6000] {
        for class in [Class::Realtime, Class::Video, Class::Bulk] {
            let [one, two] = [0, 1].map(|node| measure_flows(kbit_s, class, node));
            let description =
                format!("{kbit_s} kbit/s, {class:?}: {one:?} on one gateway, {two:?} on two");
            println!("{description}");
            assert!(two.0 < one.0 + milliseconds(5), "{description}");
            assert!(two.1 < one.1 + milliseconds(40), "{description}");
            assert!(two.2 > one.2 * 95 / 100, "{description}");
        }
    }
}

#[test]
fn standby_sends_at_once_when_the_primary_dies_under_an_upload() {
    let (mut network, [upload, _]) = connect_pair(2000, [Class::Bulk, Class::Realtime], 0);
    let standby = network.connect_standby();
    let mut feeds = [Feed::start_transfer(&mut network, upload, true)];
    run_feeds(&mut network, &mut feeds, Duration::from_secs(30));
    network.nodes[0].workers.clear();
    network.run_for(milliseconds(100));
    let mut feeds = [Feed::start_monitor(&mut network, standby, true)];
    let age = run_feeds(&mut network, &mut feeds, Duration::from_secs(4));
    assert!(age < milliseconds(45), "{age:?}");
}
