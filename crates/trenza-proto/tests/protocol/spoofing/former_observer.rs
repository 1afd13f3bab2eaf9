//! Which of a path's earlier addresses can get it back.

use std::time::Duration;

use trenza_emulator::{Direction, RebindMode};

use super::{measure_diversion, start_raced_feeds, start_spoofing};
use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Network, milliseconds};

const PHASE: Duration = Duration::from_secs(5);

fn count_migrations(network: &Network) -> u64 {
    network.nodes[0].workers[0].stats().migrations
}

/// Makes the vehicle's address unreachable until the observer has had the path for `duration`.
fn divert_path(network: &mut Network, feeds: &mut [Feed], duration: Duration) {
    network.unreachable_address = network.links[0].list_external_addresses(network.now).last();
    let count = count_migrations(network);
    measure_diversion(network, feeds, duration);
    assert_eq!(count_migrations(network), count + 1);
    network.unreachable_address = None;
}

#[test]
fn former_observer_does_not_take_the_path_from_the_vehicles_next_address() {
    for mode in [RebindMode::Port, RebindMode::AddressAndPort] {
        // The observer either stops, or keeps sending late copies without forwarding.
        for (outage_s, probability) in [(5, 0.0), (5, 1.0), (90, 0.0)] {
            let (mut network, mut feeds) = start_raced_feeds(0, 0.0);
            // The first address falls silent, and the second gets no answer.
            network.links[0].rebind(network.now, mode);
            network.links[0].set_black_hole(network.now, Direction::Downlink, true);
            run_feeds(&mut network, &mut feeds, milliseconds(100));
            network.links[0].set_black_hole(network.now, Direction::Downlink, false);
            divert_path(&mut network, &mut feeds, Duration::from_secs(outage_s));
            start_spoofing(&mut network, probability, 0.02, false);
            network.links[0].rebind(network.now, mode);
            run_feeds(&mut network, &mut feeds, PHASE);
            assert_eq!(count_migrations(&network), 2);
            for offset_s in [0.02, -0.01] {
                start_spoofing(&mut network, 1.0, offset_s, false);
                measure_diversion(&mut network, &mut feeds, PHASE);
                let case = format!("{mode:?}, {outage_s} s, {probability}, {offset_s} s");
                assert_eq!(count_migrations(&network), 2, "{case}");
            }
        }
    }
}

#[test]
fn path_returns_from_an_observer_to_an_address_that_followed_a_rebinding() {
    for mode in [RebindMode::Port, RebindMode::AddressAndPort] {
        let (mut network, mut feeds) = start_raced_feeds(0, 0.0);
        start_spoofing(&mut network, 0.0, 0.0, false);
        network.links[0].rebind(network.now, mode);
        run_feeds(&mut network, &mut feeds, PHASE);
        start_spoofing(&mut network, 1.0, -0.01, false);
        divert_path(&mut network, &mut feeds, PHASE);
        measure_diversion(&mut network, &mut feeds, get_recovery_bound(60));
        assert_eq!(count_migrations(&network), 3, "{mode:?}");
    }
}
