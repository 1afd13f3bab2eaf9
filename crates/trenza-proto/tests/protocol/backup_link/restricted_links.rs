//! Links that may carry only some classes.

use std::time::Duration;

use trenza_emulator::{Direction, RebindMode};
use trenza_proto::{Class, ClassSet, LinkHealth};

use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Network, Pair, Setup, build_link, milliseconds};

const SETTLING_TIME: Duration = Duration::from_secs(5);

fn build_realtime_set() -> ClassSet {
    ClassSet::from_iter([Class::Realtime])
}

/// The worst age of one message in each of the directions `is_uplink`.
fn measure_message_age(network: &mut Network, pair: Pair, is_uplink: &[bool]) -> Duration {
    let start = |is_uplink: &bool| Feed::start(network, pair, *is_uplink, 200, 10 * SETTLING_TIME);
    let mut feeds = Vec::from_iter(is_uplink.iter().map(start));
    run_feeds(network, &mut feeds, SETTLING_TIME)
}

#[test]
fn backup_that_alone_carries_a_class_recovers_within_the_bound() {
    let mut setup = Setup::new([40, 60].map(|rtt| build_link(2000, rtt, 0.0)), 1, 1);
    setup.client.interfaces[0].classes = build_realtime_set();
    setup.client.interfaces[1].backup = true;
    let mut network = setup.start();
    let pair = network.connect(Class::Standard);
    network.run_for(SETTLING_TIME);
    network.links[1].rebind(network.now, RebindMode::AddressAndPort);
    let age = measure_message_age(&mut network, pair, &[false]);
    assert!(age < get_recovery_bound(60), "after a rebinding: {age:?}");

    network.set_black_hole(1, true);
    measure_message_age(&mut network, pair, &[true]);
    network.set_black_hole(1, false);
    let age = measure_message_age(&mut network, pair, &[false]);
    assert!(age < get_recovery_bound(60), "after an outage: {age:?}");
}

/// Uses up the path IDs, brings up a satellite link for `realtime` only, and a modem after `delay_ms`.
fn start_after_restarts(delay_ms: u64) -> (Network, Pair) {
    let mut setup = Setup::new([40, 650].map(|rtt| build_link(2000, rtt, 0.0)), 1, 1);
    setup.client.interfaces[1].backup = true;
    setup.client.interfaces[1].classes = build_realtime_set();
    let mut network = setup.start();
    let pair = network.connect(Class::Standard);
    network.run_for(SETTLING_TIME);
    (0..2).for_each(|link| network.set_black_hole(link, true));
    for is_up in [false, true].repeat(8).into_iter().chain([false]) {
        (0..2).for_each(|link| network.set_link_up(link, is_up));
        network.run_for(milliseconds(300));
    }
    (0..2).for_each(|link| network.set_black_hole(link, false));
    network.set_link_up(1, true);
    network.run_for(milliseconds(delay_ms));
    network.set_link_up(0, true);
    (network, pair)
}

#[test]
fn delayed_path_classes_frame_does_not_bar_a_class() {
    for delay_ms in (0..3000).step_by(100) {
        let (mut network, pair) = start_after_restarts(delay_ms);
        network.run_for(SETTLING_TIME);
        let age = measure_message_age(&mut network, pair, &[true, false]);
        assert!(age < get_recovery_bound(40), "{delay_ms} ms: {age:?}");
    }
}

#[test]
fn path_that_leaves_a_restricted_link_sends_no_barred_class_on_it() {
    for delay_ms in (0..3000).step_by(100) {
        let (mut network, pair) = start_after_restarts(delay_ms);
        let mut feed = [Feed::start(
            &mut network,
            pair,
            false,
            100_000,
            SETTLING_TIME,
        )];
        // The client's announcement arrives, but no response to the server's challenges of the modem.
        network.run_for(milliseconds(35));
        network.links[0].set_black_hole(network.now, Direction::Uplink, true);
        network.run_for(milliseconds(35));
        network.links[0].set_black_hole(network.now, Direction::Uplink, false);
        network.unreachable_address = network.links[0].list_external_addresses(network.now).last();
        run_feeds(&mut network, &mut feed, Duration::from_secs(2));
        assert_eq!(feed[0].read, 0, "{delay_ms} ms");
    }
}

#[test]
fn class_whose_only_working_link_has_no_path_id_gets_a_path() {
    const ID_COUNT: usize = 20;
    // The other links either fail, or work but are restricted.
    for restricted_count in [1, ID_COUNT] {
        let mut setup = Setup::new(
            [40; ID_COUNT + 1].map(|rtt| build_link(2000, rtt, 0.0)),
            1,
            1,
        );
        for interface in &mut setup.client.interfaces[..restricted_count] {
            interface.classes = build_realtime_set();
        }
        let mut network = setup.start();
        network.set_link_up(ID_COUNT, false);
        let pair = network.connect(Class::Realtime);
        (network.borrow_client(pair.client)).set_default_class(Class::Standard);
        network.run_for(SETTLING_TIME);
        network.set_link_up(ID_COUNT, true);
        (restricted_count..ID_COUNT).for_each(|link| network.set_black_hole(link, true));
        let age = measure_message_age(&mut network, pair, &[true]);
        assert!(age < get_recovery_bound(40), "{restricted_count}: {age:?}");
        let connection = network.borrow_client(pair.client);
        let healthy_count = (connection.paths())
            .filter(|path| path.link.health == LinkHealth::Healthy)
            .count();
        assert_eq!(healthy_count, (restricted_count + 1).min(ID_COUNT));
    }
}

#[test]
fn backup_leaves_standby_for_an_upload_that_it_alone_carries() {
    let mut setup = Setup::new([40, 650].map(|rtt| build_link(2000, rtt, 0.0)), 1, 1);
    setup.client.interfaces[0].classes.remove(Class::Bulk);
    setup.client.interfaces[1].backup = true;
    let mut network = setup.start();
    let pair = network.connect(Class::Bulk);
    network.run_for(SETTLING_TIME);
    network.set_black_hole(1, true);
    network.run_for(8 * SETTLING_TIME);
    network.set_black_hole(1, false);
    let age = measure_message_age(&mut network, pair, &[true]);
    assert!(age < get_recovery_bound(650), "after an outage: {age:?}");

    network.links[1].rebind(network.now, RebindMode::AddressAndPort);
    let age = measure_message_age(&mut network, pair, &[false]);
    assert!(age < get_recovery_bound(650), "after a rebinding: {age:?}");
}
