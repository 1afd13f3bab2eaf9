//! What an idle vehicle sends on its metered link.

use std::time::Duration;

use trenza_proto::{Class, InterfaceId};

use crate::network::{Network, Setup, build_link};

fn count_backup_bytes(network: &Network) -> u64 {
    (network.client.link_stats())
        .filter(|link| link.route.interface == InterfaceId(1))
        .map(|link| link.sent_bytes + link.received_bytes)
        .sum()
}

fn measure_backup_bytes(modem_rtt: u64, loss_percent: f64) -> u64 {
    let links = [
        build_link(5000, modem_rtt, loss_percent),
        build_link(256, 650, 0.0),
    ];
    let mut setup = Setup::new(links, 2, 1);
    setup.client.interfaces[1].backup = true;
    let mut network = setup.start();
    network.connect(Class::Realtime);
    network.connect_standby();
    network.run_for(Duration::from_secs(30));
    let start_count = count_backup_bytes(&network);
    network.run_for(Duration::from_secs(3600));
    count_backup_bytes(&network) - start_count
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
