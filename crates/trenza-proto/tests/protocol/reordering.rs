//! Links that deliver some packets far out of order.

use std::time::Duration;

use trenza_proto::Class;

use crate::feed::{Feed, measure_rate};
use crate::network::{Setup, build_link, milliseconds};

const RATE_KBIT_S: u64 = 24_000;

/// An upload's rate in percent of the link's, and the packets that the server dropped. The link delays
/// `percent` of the packets by the time of `distance` packets.
fn measure_upload(percent: u8, distance: u64) -> (u64, u64) {
    let mut link = build_link(RATE_KBIT_S, 40, 0.0);
    let mut network = Setup::new([link.clone()], 1, 1).start();
    let pair = network.connect(Class::Bulk);
    link.uplink.reorder_probability = f64::from(percent) / 100.0;
    link.uplink.reorder_delay = milliseconds(distance * 12_000 / RATE_KBIT_S);
    network.links[0].set_config(network.now, link);
    let mut upload = Feed::start_transfer(&mut network, pair, true);
    measure_rate(&mut network, &mut upload, Duration::from_secs(4));
    let dropped_before = network.nodes[0].workers[0].stats().dropped_packets;
    let rate = measure_rate(&mut network, &mut upload, Duration::from_secs(8));
    let dropped_count = network.nodes[0].workers[0].stats().dropped_packets - dropped_before;
    (rate * 100 / RATE_KBIT_S, dropped_count)
}

#[test]
fn late_packets_are_decrypted_and_keep_the_rate() {
    for percent in [1, 10, 30] {
        for distance in [20, 170, 1200] {
            let (rate_percent, dropped_count) = measure_upload(percent, distance);
            // Packets that are later than about two RTTs are sent again.
            assert!(
                rate_percent > 85 - u64::from(percent) && dropped_count == 0,
                "{percent}% by {distance} packets: {rate_percent}% of the rate, {dropped_count} dropped"
            );
        }
    }
}
