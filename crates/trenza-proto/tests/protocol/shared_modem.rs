//! Connections to different gateways pass through the same modem queue.

use std::time::Duration;

use trenza_proto::Class;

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
    network.run_for(Duration::from_secs(2));
    (network, [first, second])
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
