//! Connections and a call through the loss of each part of the tunnel.

use std::time::{Duration, Instant, SystemTime};

use rustix::process::Signal;
use toml::{Table, toml};

use super::call::Call;
use super::network::{BACKEND, BACKEND_IPV6, GATEWAY_PORTS, Network};
use super::traffic::RecordStream;
use crate::operations::{assert_successful_exit, get_status, wait_until};

/// Promise 3's bound, for links without delay.
const RECOVERY_BOUND: Duration = Duration::from_secs(1);

fn create_rules() -> Table {
    toml! {
        rules = [{ remote_port = 2575, class = "realtime" }, { remote_port = "10000-20000", protocol = "udp", class = "realtime" }]
    }
}

/// A `realtime` and a `standard` connection.
fn connect_streams(network: &Network) -> [RecordStream; 2] {
    [(BACKEND, 2575), (BACKEND_IPV6, 443)].map(|(address, port)| {
        RecordStream::connect(network.device(), &network.backend, address, port)
    })
}

/// Fails one of two parts, in a network of its own for each, since either may be the one in use. The bound
/// counts from the return of `fail_part`.
fn assert_recovery(hub_count: usize, fail_part: impl Fn(&Network, usize)) {
    for index in 0..2 {
        let mut network = Network::new(1, 2, hub_count, create_rules());
        network.start();
        let (streams, call) = (connect_streams(&network), Call::dial(&network));
        let is_connected =
            |gateway| get_status(gateway)["transport"]["connection_count"].as_u64() > Some(0);
        wait_until("a connection to each gateway", || {
            network.gateways.iter().all(is_connected)
        });

        fail_part(&network, index);
        let (start, start_time) = (Instant::now(), SystemTime::now());
        std::thread::sleep(3 * RECOVERY_BOUND);
        streams.iter().for_each(RecordStream::wait_for_delivery);
        call.assert_audio();
        let gaps = [
            streams[0].measure_gaps(start),
            streams[1].measure_gaps(start),
            call.measure_gaps(start_time),
        ];
        println!(
            "part {index}: the gaps of realtime TCP, standard TCP and the call are {gaps:.0?}"
        );
        assert!(
            gaps.as_flattened().iter().all(|gap| *gap <= RECOVERY_BOUND),
            "part {index}: {gaps:?}"
        );
        network.assert_no_leaks();
    }
}

/// Silently drops what the first vehicle's links `pattern` carry.
fn cut_links(network: &Network, pattern: &str) {
    network.internet.add_rule(
        "outage",
        "input",
        &format!("iifname \"wan0{pattern}\" drop"),
    );
    network.vehicles[0].router.add_rule(
        "outage",
        "input",
        &format!("iifname \"wwan{pattern}\" drop"),
    );
}

#[test]
#[ignore = "needs root"]
fn connections_and_a_call_survive_the_loss_of_a_link() {
    assert_recovery(1, |network, index| cut_links(network, &index.to_string()));
}

#[test]
#[ignore = "needs root"]
fn connections_and_a_call_survive_the_loss_of_a_gateway() {
    assert_recovery(1, |network, index| {
        // As after a power loss, no ICMP error tells the vehicle.
        network.internet.add_rule(
            "outage",
            "input",
            &format!("udp dport {} drop", GATEWAY_PORTS[index]),
        );
        network.gateways[index].send_signal(Signal::KILL).unwrap();
    });
}

#[test]
#[ignore = "needs root"]
fn connections_and_a_call_survive_the_loss_of_a_connector() {
    assert_recovery(2, |network, index| {
        network.route_to_hub(index);
        std::thread::sleep(RECOVERY_BOUND / 2);
        network
            .backend
            .run(&format!("ip link set port{} nomaster", index + 1));
        network.hubs[index]
            .connector
            .send_signal(Signal::KILL)
            .unwrap();
        network.route_to_hub(1 - index);
    });
}

/// Such a gateway has yet to be upgraded or configured. Either one may be the vehicle's primary.
#[test]
#[ignore = "needs root"]
fn every_class_leaves_a_gateway_without_a_tunnel() {
    for index in 0..2 {
        let mut network = Network::new(1, 2, 1, create_rules());
        let gateway = &mut network.gateways[index];
        gateway.remove_config_key("tunnel").unwrap();
        let config = toml! { services = [{ name = "other", tcp = "127.0.0.1:9" }] };
        gateway.merge_config(config).unwrap();
        network.start();
        connect_streams(&network);
    }
}

#[test]
#[ignore = "needs root"]
fn connections_survive_restarts_of_the_agent_and_of_the_only_connector() {
    let mut network = Network::start_small(create_rules());
    let streams = connect_streams(&network);
    for signal in [Signal::KILL, Signal::TERM] {
        let vehicle = &mut network.vehicles[0];
        vehicle.agent.send_signal(signal).unwrap();
        if signal == Signal::TERM {
            assert_successful_exit(&mut vehicle.agent);
        }
        std::thread::sleep(RECOVERY_BOUND);
        vehicle.start_agent();
        streams.iter().for_each(RecordStream::wait_for_delivery);
    }
    let hub = &mut network.hubs[0];
    hub.host.start_node(&mut hub.connector);
    streams.iter().for_each(RecordStream::wait_for_delivery);
    network.assert_no_leaks();
}

#[test]
#[ignore = "needs root"]
fn a_connectors_upgrade_in_place_keeps_its_device_and_the_connections() {
    let network = Network::start_small(create_rules());
    let (streams, hub) = (connect_streams(&network), &network.hubs[0]);
    let read_index = || {
        hub.host
            .run("ip -oneline link show trenza0 | cut -d : -f 1")
    };
    let index = read_index();
    hub.connector.send_signal(Signal::USR2).unwrap();
    wait_until("the upgrade", || {
        hub.connector.read_log().contains("connector upgraded")
    });
    streams.iter().for_each(RecordStream::wait_for_delivery);
    assert_eq!(read_index(), index);
}

#[test]
#[ignore = "needs root; takes two minutes"]
fn connections_survive_two_minutes_without_coverage() {
    let network = Network::start_small(create_rules());
    let streams = connect_streams(&network);
    cut_links(&network, "*");
    std::thread::sleep(Duration::from_mins(2));
    network.internet.run("nft delete table inet outage");
    network.vehicles[0]
        .router
        .run("nft delete table inet outage");
    // TCP's own next retransmission would come over a minute later, which is past this wait's timeout.
    let start = Instant::now();
    streams.iter().for_each(RecordStream::wait_for_delivery);
    println!("delivery resumed after {:.0?}", start.elapsed());
    network.assert_no_leaks();
}
