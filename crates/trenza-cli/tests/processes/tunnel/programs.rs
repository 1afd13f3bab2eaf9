//! Unmodified programs on a LAN behind the agent.

use std::net::UdpSocket;

use toml::{Table, toml};
use trenza_testbed::WAIT_TIMEOUT;

use super::call::Call;
use super::network::{BACKEND, BACKEND_IPV6, DEVICE, DEVICE_IPV6, Host, Network};
use crate::operations::{generate_bytes, wait_until};

/// The addresses of the hops that `traceroute ARGUMENTS` prints.
fn trace_route(host: &Host, arguments: &str) -> Vec<String> {
    let output = host.run(&format!(
        "traceroute -n -q 1 -N 1 -w 10,0,0 -m 4 {arguments}"
    ));
    let hops = output
        .lines()
        .skip(1)
        .map(|line| line.split_whitespace().nth(1).unwrap().to_owned());
    hops.collect()
}

#[test]
#[ignore = "needs root"]
fn ping_and_traceroute_work_in_both_families_and_directions() {
    let network = Network::start_small(toml! { inbound = [{ protocol = "icmp" }] });
    let (device, router) = (network.device(), &network.vehicles[0].router);
    for (backend, own, size, hops) in [
        (BACKEND, DEVICE, 1472, ["10.64.0.17", "10.20.0.1", BACKEND]),
        (
            BACKEND_IPV6,
            DEVICE_IPV6,
            1452,
            ["fd00:64:1::1", "fd00:20::1", BACKEND_IPV6],
        ),
    ] {
        // Packets of 1,500 bytes pass unfragmented.
        let ping = format!("ping -n -c 3 -i 0.05 -w 20 -M do -s {size}");
        device.run(&format!("{ping} {backend}"));
        router.run(&format!("{ping} {backend}"));
        network.backend.run(&format!("{ping} {own}"));
        network.hubs[0].host.run(&format!("{ping} {own}"));
        assert_eq!(trace_route(device, backend), hops);
        assert_eq!(
            trace_route(&network.backend, &format!("-I {own}")),
            [hops[1], hops[0], own]
        );
    }
    network.assert_no_leaks();
}

#[test]
#[ignore = "needs root"]
fn a_browser_resolves_a_name_and_downloads_over_https() {
    let network = Network::start_small(Table::new());
    let backend = &network.backend;
    network.run_cert("issue --role gateway --name records.fleet.test");
    std::fs::write(
        network.directory().join("scan.dcm"),
        generate_bytes(8 << 20),
    )
    .unwrap();
    let record = format!("--host-record=records.fleet.test,{BACKEND},{BACKEND_IPV6}");
    let _dns = backend.spawn_server(
        "dns",
        53,
        &format!("dnsmasq -d -C /dev/null --no-resolv --no-hosts {record}"),
    );
    let keys = "-cert pki/records.fleet.test.pem -key pki/records.fleet.test.key";
    let _web = backend.spawn_server(
        "web",
        443,
        &format!("openssl s_server -WWW -accept 443 {keys}"),
    );
    for (server, family) in [(BACKEND, 4), (BACKEND_IPV6, 6)] {
        network.device().run(&format!(
            "echo nameserver {server} > resolv.conf; mount --bind resolv.conf /etc/resolv.conf
            curl -{family} -sSf -m 60 --noproxy '*' --cacert pki/ca.pem https://records.fleet.test/scan.dcm | cmp - scan.dcm"
        ));
    }
    network.assert_no_leaks();
}

#[test]
#[ignore = "needs root"]
fn a_sip_call_has_audio_both_ways_without_any_rule() {
    let network = Network::start_small(Table::new());
    Call::dial(&network).assert_audio();
    network.assert_no_leaks();
}

#[test]
#[ignore = "needs root"]
fn the_backend_logs_in_to_a_device_with_ssh() {
    let network = Network::start_small(toml! { inbound = [{ protocol = "tcp", local_port = 22 }] });
    std::fs::write(
        network.directory().join("firmware"),
        generate_bytes(4 << 20),
    )
    .unwrap();
    let _server = network.device().spawn_server(
        "sshd",
        22,
        "mkdir -m 700 home home/.ssh; ssh-keygen -q -t ed25519 -N '' -f key; cp key.pub home/.ssh/authorized_keys
        echo root:x:0:0::$PWD/home:/bin/sh > passwd; mount --bind passwd /etc/passwd
        dropbearkey -t ed25519 -f host-key; dropbear -F -E -s -r host-key -P dropbear.pid",
    );
    for (address, source) in [(DEVICE, BACKEND), (DEVICE_IPV6, BACKEND_IPV6)] {
        let ssh = format!(
            "ssh -F none -i key -o BatchMode=yes -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null root@{address}"
        );
        let output = network.backend.run(&format!(
            "{ssh} cat < firmware | cmp - firmware; {ssh} 'echo $SSH_CLIENT'"
        ));
        assert!(output.starts_with(source), "{output}");
    }
}

#[test]
#[ignore = "needs root"]
fn the_backend_plays_a_cameras_rtsp_stream() {
    let network = Network::start_small(toml! {
        inbound = [{ protocol = "tcp", local_port = 554, remote_address = "10.20.0.0/24" }]
        rules = [{ protocol = "udp", class = "video" }]
    });
    let device = network.device();
    let script = "perl -MAnyEvent -MRTSP::Server -e '$server = RTSP::Server->new; $server->listen; AnyEvent->condvar->recv'";
    let _server = device.spawn_server("rtsp", 554, script);
    let _camera = device.spawn(
        "camera",
        "ffmpeg -nostdin -re -f lavfi -i testsrc=s=320x240:r=25 -c:v mpeg4 -g 5 -f rtsp rtsp://127.0.0.1:5545/camera",
    );
    wait_until("the camera", || {
        device.read_log("camera").contains("frame=")
    });
    let frames = network.backend.run(&format!(
        "timeout 60 ffmpeg -nostdin -v error -rtsp_transport udp -i rtsp://{DEVICE}/camera -frames:v 25 -f framecrc -"
    ));
    let checksums = frames
        .lines()
        .filter(|line| !line.starts_with('#'))
        .map(|line| line.rsplit(' ').next());
    // The picture changes in every frame. Those before the first key frame may be equal.
    assert!(
        std::collections::HashSet::<_>::from_iter(checksums).len() >= 20,
        "{frames}"
    );
}

#[test]
#[ignore = "needs root"]
fn a_fragmented_datagram_passes_the_filter_both_ways() {
    let network = Network::start_small(toml! {
        inbound = [{ protocol = "udp", local_port = 7000 }]
        rules = [{ protocol = "udp", local_port = 7000, class = "realtime" }]
    });
    // The second pass has short fragments.
    for mtu in [1500, 1280] {
        network.device().run(&format!("ip link set eth0 mtu {mtu}"));
        network.vehicles[0]
            .router
            .run(&format!("ip link set lan0 mtu {mtu}"));
        network.backend.run(&format!("ip link set lan mtu {mtu}"));
        for addresses in [[BACKEND, DEVICE], [BACKEND_IPV6, DEVICE_IPV6]] {
            let hosts = [&network.backend, network.device()];
            let sockets = [0, 1].map(|index| {
                hosts[index]
                    .namespace
                    .enter(|| UdpSocket::bind((addresses[index], 7000)).unwrap())
            });
            for (sender, receiver) in [(&sockets[0], &sockets[1]), (&sockets[1], &sockets[0])] {
                let (datagram, mut buffer) = (generate_bytes(8192), [0; 9000]);
                sender
                    .send_to(&datagram, receiver.local_addr().unwrap())
                    .unwrap();
                receiver.set_read_timeout(Some(WAIT_TIMEOUT)).unwrap();
                let length = receiver
                    .recv(&mut buffer)
                    .unwrap_or_else(|error| panic!("{receiver:?}, MTU {mtu}: {error}"));
                assert!(buffer[..length] == datagram);
            }
        }
    }
}

#[test]
#[ignore = "needs root"]
fn tcp_between_hosts_with_jumbo_frames_needs_no_icmp() {
    let network = Network::start_small(Table::new());
    let (device, backend) = (network.device(), &network.backend);
    device.run("ip link set eth0 mtu 9000");
    network.vehicles[0].router.run("ip link set lan0 mtu 9000");
    network.hubs[0].host.run("ip link set eth0 mtu 9000");
    backend.run("ip link set port1 mtu 9000; ip link set lan mtu 9000");
    let output = device.try_run(&format!("ping -n -c 1 -W 10 -M do -s 4000 {BACKEND}"));
    assert!(
        String::from_utf8_lossy(&output.stdout).contains("mtu = 1500"),
        "{output:?}"
    );
    device.run("ip route flush cache");
    for host in [device, backend] {
        host.add_rule(
            "firewall",
            "input",
            "icmp type destination-unreachable drop",
        );
        host.add_rule("firewall", "input", "icmpv6 type packet-too-big drop");
    }
    std::fs::write(network.directory().join("data"), generate_bytes(1 << 20)).unwrap();
    let _server = backend.spawn_server(
        "echo",
        7,
        "socat -t 30 TCP6-LISTEN:7,fork,ipv6only=0 EXEC:cat",
    );
    for address in [BACKEND, &format!("[{BACKEND_IPV6}]")] {
        device.run(&format!(
            "timeout 30 socat -t 30 - TCP:{address}:7 < data | cmp - data"
        ));
    }
}
