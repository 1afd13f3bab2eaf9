//! A network belongs to a valid certificate, not to a vehicle's name.

use rustix::process::Signal;
use toml::toml;

use super::network::{BACKEND, DEVICE, Network};
use crate::operations::wait_until;

const OTHER_DEVICE: &str = "10.64.1.18";

fn copy_identity(network: &Network, source: &str, destination: &str) {
    network.internet.run(&format!(
        "for suffix in key pem; do cp {source}.$suffix new; mv new {destination}.$suffix; done"
    ));
}

/// The first router keeps its certificate, and also gives its device the second one's address.
fn create_network() -> Network {
    let mut network = Network::new(2, 1, 1, toml! { inbound = [{ protocol = "icmp" }] });
    copy_identity(&network, "pki/vehicle-0", "first");
    let files = toml! { tls = { certificate = "first.pem", private_key = "first.key" } };
    network.vehicles[0].agent.merge_config(files).unwrap();
    network
        .device()
        .run(&format!("ip address add {OTHER_DEVICE}/32 dev eth0"));
    network.vehicles[0]
        .router
        .run(&format!("ip route add {OTHER_DEVICE} dev lan0"));
    network
}

fn can_send_from(network: &Network, source: &str) -> bool {
    network.device().can_ping(&format!("-I {source} {BACKEND}"))
}

#[test]
#[ignore = "needs root"]
fn two_routers_with_one_name_each_use_only_their_own_networks() {
    let mut network = create_network();
    network.run_cert("revoke --name vehicle-1");
    network.run_cert("issue --role vehicle --name vehicle-0 --renew --network 10.64.1.16/28");
    copy_identity(&network, "pki/vehicle-0", "pki/vehicle-1");
    network.start();
    network
        .device()
        .add_counter("probes", "input", &format!("ip daddr {OTHER_DEVICE}"));
    wait_until("the first router's own network", || {
        can_send_from(&network, DEVICE)
    });
    wait_until("the second router's network", || {
        network.backend.can_ping(OTHER_DEVICE)
    });
    assert!(!can_send_from(&network, OTHER_DEVICE));
    assert_eq!(network.device().read_counter("probes"), 0);

    // The first router takes the later certificate, and then its own again.
    network.vehicles[1].agent.kill();
    copy_identity(&network, "first", "earlier");
    copy_identity(&network, "pki/vehicle-0", "first");
    wait_until("the later certificate", || {
        can_send_from(&network, OTHER_DEVICE)
    });
    assert!(!can_send_from(&network, DEVICE));
    copy_identity(&network, "earlier", "first");
    wait_until("the earlier certificate", || {
        can_send_from(&network, DEVICE)
    });
}

#[test]
#[ignore = "needs root"]
fn an_absent_vehicle_keeps_its_network_across_restarts_until_it_is_revoked() {
    let mut network = create_network();
    // Only a second authority assigns a network twice.
    network.internet.run(
        "sleep 2; trenza cert init --directory next
        trenza cert issue --directory next --role vehicle --name vehicle-1 --network 10.64.0.16/28 --network 10.64.1.16/28
        cat next/ca.pem >> pki/ca.pem; cp pki/ca.crl first.crl; cat next/ca.crl >> pki/ca.crl",
    );
    copy_identity(&network, "next/vehicle-1", "pki/vehicle-1");
    network.start();
    network.vehicles[1].agent.kill();
    let path = network.hubs[0]
        .connector
        .state_directory()
        .join("tunnel-claims.json");
    wait_until("the saved claim", || {
        std::fs::read_to_string(&path).is_ok_and(|text| text.contains("vehicle-1"))
    });
    for signal in [Signal::USR2, Signal::KILL] {
        let hub = &mut network.hubs[0];
        if signal == Signal::KILL {
            hub.connector.kill();
            hub.host.start_node(&mut hub.connector);
        } else {
            hub.connector.send_signal(signal).unwrap();
            wait_until("the upgrade", || {
                hub.connector.read_log().contains("connector upgraded")
            });
        }
        wait_until("the undisputed network", || {
            network.device().can_ping(super::network::BACKEND_IPV6)
        });
        assert!(!can_send_from(&network, DEVICE), "after {signal:?}");
    }
    network.internet.run(
        "trenza cert revoke --directory next --name vehicle-1; cat first.crl next/ca.crl > new; mv new pki/ca.crl",
    );
    wait_until("the network's return", || can_send_from(&network, DEVICE));
}

#[test]
#[ignore = "needs root"]
fn a_refused_certificate_does_not_change_the_address() {
    let mut network = create_network();
    network.run_cert("issue --role vehicle --name vehicle-0 --renew --network 10.64.9.1");
    copy_identity(&network, "pki/vehicle-0", "first");
    network.start_backend();
    network.vehicles[0].start_agent();
    network.run_cert("issue --role vehicle --name vehicle-0 --renew --network 10.64.9.2");
    let vehicle = &mut network.vehicles[0];
    // The key stays behind.
    vehicle.router.run("cp pki/vehicle-0.pem first.pem");
    wait_until("the refusal", || {
        vehicle
            .agent
            .read_log()
            .contains("the previous ones stay in use")
    });
    for _ in 0..2 {
        wait_until("the first address", || {
            vehicle.router.can_ping(&format!("-I 10.64.9.1 {BACKEND}"))
        });
        assert!(!vehicle.router.run("ip address").contains("10.64.9.2"));
        vehicle.agent.kill();
        vehicle.start_agent();
    }
}
