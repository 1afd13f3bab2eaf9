//! What an idle vehicle sends on its metered link.

use std::time::Duration;

use trenza_emulator::RebindMode;
use trenza_proto::{Class, Direction, InterfaceId};

use crate::feed::{Feed, get_recovery_bound, run_feeds};
use crate::network::{Network, Setup, build_link};

fn count_backup_bytes(network: &Network) -> u64 {
    (network.client.link_stats())
        .filter(|link| link.route.interface == InterfaceId(1))
        .map(|link| link.sent_bytes + link.received_bytes)
        .sum()
}

fn start_network(modem_rtt: u64, loss_percent: f64) -> Network {
    let links = [
        build_link(5000, modem_rtt, loss_percent),
        build_link(256, 650, 0.0),
    ];
    let mut setup = Setup::new(links, 2, 1);
    setup.client.interfaces[1].backup = true;
    setup.start()
}

fn measure_backup_bytes(modem_rtt: u64, loss_percent: f64) -> u64 {
    measure_idle_hour(&mut start_network(modem_rtt, loss_percent))
}

fn measure_idle_hour(network: &mut Network) -> u64 {
    network.connect(Class::Realtime);
    network.connect_standby();
    network.run_for(Duration::from_secs(30));
    let start_count = count_backup_bytes(network);
    network.run_for(Duration::from_secs(3600));
    count_backup_bytes(network) - start_count
}

#[test]
fn random_loss_on_a_slow_modem_adds_few_probes_on_the_satellite_link() {
    for (rtt, loss_percent) in [(130, 5.0), (150, 5.0), (250, 3.0)] {
        let [lossless, lossy] = [0.0, loss_percent].map(|loss| measure_backup_bytes(rtt, loss));
        // Without loss a vehicle uses 19 MB a month, of a budget of 30.
        assert!(
            2 * lossy < 3 * lossless,
            "RTT {rtt} ms: {lossy} bytes, against {lossless}"
        );
    }
}

#[test]
fn random_loss_on_a_modem_with_over_half_the_satellites_rtt_adds_few_probes() {
    for modem_rtt in [350, 500, 650] {
        let [lossless, lossy] = [0.0, 5.0].map(|loss| measure_backup_bytes(modem_rtt, loss));
        assert!(
            2 * lossy < 3 * lossless,
            "RTT {modem_rtt} ms: {lossy} bytes, against {lossless}"
        );
    }
}

#[test]
fn rebound_satellite_link_takes_over_from_an_idle_slow_modem_within_the_bound() {
    for (modem_rtt, phase) in (0..12).flat_map(|phase| [350, 500, 650].map(|rtt| (rtt, phase))) {
        let mut network = start_network(modem_rtt, 0.0);
        let (pair, _) = (network.connect(Class::Realtime), network.connect_standby());
        network.run_for(Duration::from_millis(35_000 + 50 * phase));
        network.links[1].rebind(network.now, RebindMode::AddressAndPort);
        network.set_black_hole(0, true);
        let duration = Duration::from_secs(5);
        let mut feeds = [Feed::start(&mut network, pair, false, 200, 2 * duration)];
        let age = run_feeds(&mut network, &mut feeds, duration);
        assert!(
            age < get_recovery_bound(650),
            "RTT {modem_rtt} ms, phase {phase}: {age:?}"
        );
    }
}

#[test]
fn unused_class_that_the_modem_bars_adds_no_probes_on_the_satellite_link() {
    let unrestricted = measure_backup_bytes(40, 0.0);
    for class in [Class::Bulk, Class::Video] {
        let mut setup = Setup::new([build_link(5000, 40, 0.0), build_link(256, 650, 0.0)], 2, 1);
        setup.client.interfaces[0].classes.remove(class);
        setup.client.interfaces[1].backup = true;
        let mut network = setup.start();
        // `connect` sends a datagram of its class, which would keep `bulk` in use.
        let pair = network.connect(Class::Realtime);
        let mut client = network.borrow_client(pair.client);
        client.set_default_class(Class::Bulk);
        let id = client.open_stream(Direction::Unidirectional).unwrap();
        client.write(id, b"upload").unwrap();
        client.finish(id).unwrap();
        let restricted = measure_idle_hour(&mut network);
        assert!(
            2 * restricted < 3 * unrestricted,
            "{class:?}: {restricted} bytes, against {unrestricted}"
        );
    }
}

#[test]
fn open_bulk_stream_adds_probes_on_the_satellite_link_unless_it_is_marked_idle() {
    let unrestricted = measure_backup_bytes(40, 0.0);
    for is_idle in [false, true] {
        let mut setup = Setup::new([build_link(5000, 40, 0.0), build_link(256, 650, 0.0)], 2, 1);
        setup.client.interfaces[0].classes.remove(Class::Bulk);
        setup.client.interfaces[1].backup = true;
        let mut network = setup.start();
        let pair = network.connect(Class::Realtime);
        let mut client = network.borrow_client(pair.client);
        client.set_default_class(Class::Bulk);
        let id = client.open_stream(Direction::Bidirectional).unwrap();
        client.write(id, b"session").unwrap();
        network.run_for(Duration::from_secs(5));
        if is_idle {
            network.borrow_client(pair.client).mark_stream_idle(id);
        }
        let restricted = measure_idle_hour(&mut network);
        assert_eq!(
            2 * restricted < 3 * unrestricted,
            is_idle,
            "{restricted} bytes, against {unrestricted}"
        );
    }
}
