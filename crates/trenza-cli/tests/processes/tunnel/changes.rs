//! Changes that a running tunnel follows.

use toml::{Table, toml};

use super::network::{BACKEND, Network};
use crate::certificate_time::FAKETIME_LIBRARY;
use crate::operations::wait_until;

#[test]
#[ignore = "needs root"]
fn a_renewal_gives_the_running_tunnel_other_networks() {
    let mut network = Network::new(1, 1, 1, Table::new());
    // With its backdating, this certificate is past two thirds of its validity.
    network.internet.run(&format!(
        "LD_PRELOAD='{FAKETIME_LIBRARY}' FAKETIME=-20h \\
            trenza cert issue --role vehicle --name due --validity-days 1 --network 10.64.9.1
        for suffix in pem key; do cp pki/due.$suffix pki/vehicle-0.$suffix; done
        trenza cert renewal --name due --network 10.64.9.2"
    ));
    let config = toml! { certificate_server = "127.0.0.1:30443" };
    network.gateways[0].merge_config(config).unwrap();
    network.start_backend();
    network.vehicles[0].start_agent();
    let router = &network.vehicles[0].router;
    let can_ping_from = |source: &str| router.can_ping(&format!("-I {source} {BACKEND}"));
    wait_until("the first address", || can_ping_from("10.64.9.1"));

    let script = "trenza cert serve --listen 127.0.0.1:30443";
    let _server = network.internet.spawn_server("server", 30443, script);
    wait_until("the renewed address", || can_ping_from("10.64.9.2"));
    assert!(!router.run("ip address").contains("10.64.9.1"));
    // The connector no longer accepts the first address either.
    router.run("ip address add 10.64.9.1/32 dev lo");
    assert!(!can_ping_from("10.64.9.1"));
    network.assert_no_leaks();
}
