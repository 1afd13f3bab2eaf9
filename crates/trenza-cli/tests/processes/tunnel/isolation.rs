//! What a vehicle and the backend cannot do through the tunnel.

use std::time::{Duration, Instant};

use toml::{Table, toml};
use trenza_testbed::Node;

use super::network::{BACKEND, BACKEND_IPV6, DEVICE, DEVICE_IPV6, Host, Network, get_tunnel_count};
use super::traffic::RecordStream;
use crate::operations::wait_until;
use crate::resources::get_peak_memory_mib;

/// Excludes the ICMP errors with which the tunnel refuses a packet in its destination's name.
const IS_NO_REFUSAL: &str = "@th,0,8 != 3";

/// Runs `script`, which must fail, and waits until `node` has counted a packet as dropped for `reason`.
#[track_caller]
fn assert_dropped(host: &Host, script: &str, node: &Node, reason: &str) {
    let get_count = || get_tunnel_count(node, &format!("/dropped/{reason}"));
    let count = get_count();
    assert!(!host.try_run(script).status.success(), "{script}");
    wait_until(&format!("{reason} after {script}"), || get_count() > count);
}

fn build_ping(arguments: &str) -> String {
    format!("ping -n -c 1 -W 0.3 {arguments}")
}

#[test]
#[ignore = "needs root"]
fn a_vehicle_reaches_only_listed_networks_and_only_from_its_own_addresses() {
    // The agents route and accept more than the connector allows.
    let tunnel = toml! {
        routes = ["10.0.0.0/8", "fd00::/8"]
        inbound = [{}]
    };
    let mut network = Network::new(2, 1, 1, tunnel);
    network.start();
    let (connector, other) = (&network.hubs[0].connector, &network.vehicles[1].device);
    network
        .backend
        .add_counter("probes", "input", "meta length > 1000");
    network
        .device()
        .add_counter("probes", "input", "meta length > 1000");
    for destination in [
        "10.200.0.5",
        "fd00:200::5",
        DEVICE,
        DEVICE_IPV6,
        "10.64.0.17",
    ] {
        assert_dropped(
            other,
            &build_ping(&format!("-s 1000 {destination}")),
            connector,
            "forbidden_destination",
        );
    }
    for (source, destination) in [
        (DEVICE, BACKEND),
        (DEVICE_IPV6, BACKEND_IPV6),
        ("10.64.9.1", BACKEND),
        ("10.20.0.9", BACKEND),
    ] {
        other.run(&format!("ip address add {source} dev eth0"));
        assert_dropped(
            other,
            &build_ping(&format!("-s 1000 -I {source} {destination}")),
            connector,
            "forbidden_source",
        );
    }
    assert_eq!(
        [&network.backend, network.device()].map(|host| host.read_counter("probes")),
        [0, 0]
    );
    // The address's owner still gets its replies, and the counters see such packets.
    network
        .device()
        .run(&format!("ping -n -c 1 -w 20 -s 1000 {BACKEND}"));
    assert!(network.backend.read_counter("probes") > 0);
}

#[test]
#[ignore = "needs root"]
fn the_backend_opens_only_listed_flows() {
    let network = Network::start_small(
        toml! { inbound = [{ protocol = "tcp", local_port = 22, remote_address = (BACKEND) }] },
    );
    let (device, agent) = (network.device(), &network.vehicles[0].agent);
    device.add_counter("probes", "input", "ip saddr 10.20.0.0/24");
    device.add_counter("probes", "input", "ip6 saddr fd00:20::/64");
    let connect =
        |address: &str, port| format!("timeout 0.5 bash -c 'echo > /dev/tcp/{address}/{port}'");
    for (host, script) in [
        (&network.backend, connect(DEVICE, 23)),
        (&network.backend, connect(DEVICE_IPV6, 22)),
        (&network.hubs[0].host, connect(DEVICE, 22)),
        (&network.backend, build_ping(DEVICE)),
        (
            &network.backend,
            format!("echo > /dev/udp/{DEVICE}/22; false"),
        ),
        (
            &network.backend,
            format!("dd if=/dev/zero bs=8k count=1 > /dev/udp/{DEVICE_IPV6}/22; false"),
        ),
    ] {
        assert_dropped(host, &script, agent, "filtered");
    }
    assert_eq!(device.read_counter("probes"), 0);
    RecordStream::connect(&network.backend, device, DEVICE, 22);
}

#[test]
#[ignore = "needs root"]
fn a_revocation_ends_a_vehicles_traffic_and_frees_its_network() {
    let mut network = Network::new(2, 1, 1, toml! { inbound = [{ protocol = "icmp" }] });
    // Only the connector learns of the revocation, so it must not rely on the gateway.
    std::fs::copy(
        network.directory().join("pki/ca.crl"),
        network.directory().join("old.crl"),
    )
    .unwrap();
    network.gateways[0]
        .merge_config(toml! { tls = { revocation_list = "old.crl" } })
        .unwrap();
    network.vehicles[0]
        .agent
        .merge_config(toml! { tls = { revocation_list = "old.crl" } })
        .unwrap();
    network.start();
    let stream = RecordStream::connect(network.device(), &network.backend, BACKEND, 2575);
    network.run_cert("revoke --name vehicle-0");
    wait_until("the end of the vehicle's streams", || {
        get_tunnel_count(&network.hubs[0].connector, "/peer_count") == 1
    });
    network.backend.add_counter(
        "probes",
        "input",
        &format!("ip saddr {DEVICE} {IS_NO_REFUSAL}"),
    );
    network.device().add_counter(
        "probes",
        "input",
        &format!("ip saddr {BACKEND} {IS_NO_REFUSAL}"),
    );
    assert!(!network.device().can_ping(BACKEND) && !network.backend.can_ping(DEVICE));
    assert_eq!(
        [&network.backend, network.device()].map(|host| host.read_counter("probes")),
        [0, 0]
    );
    drop(stream);

    // The other vehicle gets the network with a renewal, and without a restart.
    let other = &network.vehicles[1];
    other.device.run(&format!(
        "ping -n -c 1 -w 20 {BACKEND}; ip address add {DEVICE}/28 dev eth0"
    ));
    other.router.run("ip address add 10.64.0.17/28 dev lan0");
    network.run_cert("issue --role vehicle --name vehicle-1 --renew --network 10.64.0.16/28");
    wait_until("the new network", || {
        other.device.can_ping(&format!("-I {DEVICE} {BACKEND}"))
    });
    wait_until("the end of the old network", || {
        !other.device.can_ping(&format!("-I 10.64.1.18 {BACKEND}"))
    });
}

#[test]
#[ignore = "needs root"]
fn malformed_packets_are_counted_and_dropped() {
    let network = Network::start_small(toml! { inbound = [{}] });
    let stream = RecordStream::connect(network.device(), &network.backend, BACKEND, 2575);
    let (vehicle, hub) = (&network.vehicles[0], &network.hubs[0]);
    let (device, backend) = ("0a400012", "0a140005");
    for (host, node, addresses) in [
        (
            &vehicle.router,
            &vehicle.agent,
            format!("{device}{backend}"),
        ),
        (&hub.host, &hub.connector, format!("{backend}{device}")),
    ] {
        let packets = [
            // A truncated header, a header length of 4 bytes, and a total length past the end.
            "4500001c0000".to_owned(),
            format!("4100001c0000000040110000{addresses}0001000100080000"),
            format!("450005dc0000000040110000{addresses}0001000100080000"),
            // A truncated TCP header, an IP version of 5, and a truncated IPv6 header.
            format!("450000180000000040060000{addresses}00010001"),
            format!("5500001c0000000040110000{addresses}0001000100080000"),
            "6000000000081140fd00".to_owned(),
        ];
        let count = get_tunnel_count(node, "/dropped/malformed");
        host.run(&format!(
            "python3 -c 'import socket, sys\nfor packet in sys.argv[1:]:\n \
             socket.socket(socket.AF_PACKET, socket.SOCK_RAW).sendto(bytes.fromhex(packet), (\"trenza0\", 0x800))' {}",
            packets.join(" ")
        ));
        wait_until("the count", || {
            get_tunnel_count(node, "/dropped/malformed") == count + packets.len() as u64
        });
    }
    stream.wait_for_delivery();
}

#[test]
#[ignore = "needs root"]
fn a_scan_of_131070_ports_leaves_the_feed_and_the_memory_within_their_limits() {
    const MAX_GROWTH_MIB: u64 = 48;
    let mut tunnel: Table = toml! { rules = [{ remote_port = 2575, class = "realtime" }] };
    tunnel.extend(toml! { inbound = [{ local_address = "10.64.0.16/28" }] });
    let network = Network::start_small(tunnel);
    let nodes = [&network.vehicles[0].agent, &network.hubs[0].connector];
    let feed = RecordStream::connect(network.device(), &network.backend, BACKEND, 2575);
    let (start, initial_mib) = (Instant::now(), nodes.map(get_peak_memory_mib));
    let scan = "nmap -n -Pn -sS -p- --min-rate 20000 --max-rate 20000 --max-retries 0 --max-rtt-timeout 500ms";
    network.device().run(&format!("{scan} {BACKEND} 10.20.0.1"));
    network.backend.run(&format!("{scan} {DEVICE} 10.64.0.17"));
    let (gaps, peak_mib) = (feed.measure_gaps(start), nodes.map(get_peak_memory_mib));
    println!(
        "gaps {gaps:.0?}; the agent's and the connector's memory grew from {initial_mib:?} to {peak_mib:?} MiB"
    );
    assert!(get_tunnel_count(nodes[0], "/sent/packet_count") > 100_000);
    assert!(
        gaps.iter().all(|gap| *gap <= Duration::from_secs(1)),
        "{gaps:?}"
    );
    assert!((0..2).all(|index| peak_mib[index] - initial_mib[index] <= MAX_GROWTH_MIB));
    // New flows work at once.
    RecordStream::connect(network.device(), &network.backend, BACKEND, 443);
}
