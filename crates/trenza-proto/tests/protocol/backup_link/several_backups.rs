//! Of several backup links, only the one that suffices carries the feed.

use trenza_emulator::RebindMode;
use trenza_proto::{Class, InterfaceId};

use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Network, Setup, build_link, milliseconds};

/// Two modems and a satellite link, all of which are backups.
fn start_feed(satellite_rtt: u64, is_uplink: bool, seed: u8) -> (Network, [Feed; 1]) {
    let links = [
        (10_000, 30, 1.0),
        (8000, 60, 1.0),
        (256, satellite_rtt, 0.0),
    ];
    let mut setup = Setup::new(
        links.map(|(rate, rtt, loss)| build_link(rate, rtt, loss)),
        2,
        1,
    );
    (setup.client.interfaces.iter_mut()).for_each(|interface| interface.backup = true);
    setup.seed = seed;
    let mut network = setup.start();
    let (pair, _) = (network.connect(Class::Realtime), network.connect_standby());
    let mut feeds = [Feed::start_monitor(&mut network, pair, is_uplink)];
    run_feeds(&mut network, &mut feeds, milliseconds(10_000));
    (network, feeds)
}

fn count_interface_bytes(network: &Network, index: u16) -> u64 {
    (network.client.link_stats())
        .filter(|link| link.route.interface == InterfaceId(index))
        .map(|link| link.sent_bytes + link.received_bytes)
        .sum()
}

#[test]
fn satellite_stays_idle_while_a_backup_modem_suffices() {
    for (satellite_rtt, failed_index) in [(650, 0), (650, 1), (100, 0), (100, 1)] {
        for is_uplink in [true, false] {
            let (mut network, mut feeds) = start_feed(satellite_rtt, is_uplink, 0);
            let start_bytes = count_interface_bytes(&network, 2);
            network.set_black_hole(failed_index, true);
            let age = run_feeds(&mut network, &mut feeds, milliseconds(60_000));
            let bytes = count_interface_bytes(&network, 2) - start_bytes;
            // The feed has 600 kB in this time.
            assert!(
                bytes < 6000 && age < milliseconds(300),
                "RTT {satellite_rtt} ms, link {failed_index}, uplink {is_uplink}: {bytes} bytes, {age:?}"
            );
        }
    }
}

#[test]
fn rebound_satellite_takes_over_from_both_backup_modems_within_the_bound() {
    for (seed, is_uplink) in (0..8).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (mut network, mut feeds) = start_feed(650, is_uplink, seed);
        network.links[2].rebind(network.now, RebindMode::AddressAndPort);
        network.set_black_hole(0, true);
        network.set_black_hole(1, true);
        let age = run_feeds(&mut network, &mut feeds, milliseconds(10_000));
        assert!(
            age < get_recovery_bound(650),
            "seed {seed}, uplink {is_uplink}: {age:?}"
        );
    }
}

#[test]
fn rebound_backup_modem_takes_over_from_the_faster_one_within_the_bound() {
    for (seed, is_uplink) in (0..8).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (mut network, mut feeds) = start_feed(650, is_uplink, seed);
        network.links[1].rebind(network.now, RebindMode::AddressAndPort);
        network.set_black_hole(0, true);
        let age = run_feeds(&mut network, &mut feeds, milliseconds(10_000));
        assert!(
            age < get_recovery_bound(60),
            "seed {seed}, uplink {is_uplink}: {age:?}"
        );
    }
}

#[test]
fn satellite_takes_over_from_a_backup_modem_that_is_too_slow() {
    for is_uplink in [true, false] {
        let (mut network, mut feeds) = start_feed(650, is_uplink, 0);
        network.set_black_hole(0, true);
        run_feeds(&mut network, &mut feeds, milliseconds(5000));
        let config = build_link(48, 60, 0.0).with_channels(|channel| channel.queue_bytes = 100_000);
        network.links[1].set_config(network.now, config);
        let age = run_feeds(&mut network, &mut feeds, milliseconds(30_000));
        assert!(age < milliseconds(800), "uplink {is_uplink}: {age:?}");
    }
}
