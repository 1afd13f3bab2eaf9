//! The addresses and ports that forwards reply from, and that gateways reach services on.

mod absent_peers;
mod host_outages;
mod local_services;
mod port_reuse;
mod rejected_connector;
mod silent_connector;
mod silent_services;

use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::MetadataExt;
use std::process::Command;
use std::time::Duration;

use socket2::SockRef;
use toml::toml;
use trenza_testbed::{PortTableGuard, Service, Testbed, WAIT_TIMEOUT};

use crate::gateway_choice::{spawn_with_hosts_file, write_hosts_file};
use crate::namespace::Namespace;
use crate::operations::*;
use crate::tcp_forwarding::read_to_end;
use crate::udp_forwarding::{add_udp_forward, bind_socket};

#[test]
fn a_wildcard_forward_replies_from_the_address_that_was_used() {
    let mut service = None;
    let testbed = start_direct_testbed(|testbed| {
        service = Some(bind_socket(add_udp_forward(testbed, 0, None)[1]));
        let forwards = toml! {
            forwards = [
                { service = "udp-0", udp_listen = "0.0.0.0:0" },
                { service = "udp-0", udp_listen = "[::]:0" },
            ]
        };
        testbed.agents[0].merge_config(forwards).unwrap();
    });
    let (service, status) = (service.unwrap(), get_status(&testbed.agents[0]));
    let clients = ["127.0.0.1:0", "[::1]:0"].map(|text| bind_socket(text.parse().unwrap()));
    for (index, ip) in [
        (5, "127.0.0.1"),
        (5, "127.0.0.2"),
        (6, "127.0.0.2"),
        (6, "::1"),
    ] {
        let listen = status["forwards"][index]["listen"].as_str().unwrap();
        let port = listen.parse::<SocketAddr>().unwrap().port();
        let forward = SocketAddr::new(ip.parse().unwrap(), port);
        let client = &clients[usize::from(forward.is_ipv6())];
        client.send_to(b"request", forward).unwrap();
        let (_, gateway) = retry_interrupted(|| service.recv_from(&mut [0; 8])).unwrap();
        service.send_to(b"reply", gateway).unwrap();
        assert_eq!(
            retry_interrupted(|| client.recv_from(&mut [0; 8])).unwrap(),
            (5, forward)
        );
    }
}

#[test]
fn a_datagram_that_leaves_no_room_for_the_proxy_header_is_counted_and_logged() {
    const HEADER_LENGTH: usize = 49 + "ambulance-001".len();
    let testbed = start_direct_testbed(|testbed| {
        let [forward, service] = [30000, 30001].map(|port| format!("{}:{port}", testbed.ip()));
        let forwards = toml! { forwards = [{ service = "extra", udp_listen = forward }] };
        testbed.agents[0].merge_config(forwards).unwrap();
        let services =
            toml! { services = [{ name = "extra", udp = service, proxy_protocol = true }] };
        testbed.gateways[0].merge_config(services).unwrap();
    });
    let [client, service] = [0, 30001].map(|port| bind_socket((testbed.ip(), port).into()));
    for length in [65_508, 65_507] {
        let payload = vec![0; length - HEADER_LENGTH];
        client.send_to(&payload, (testbed.ip(), 30000)).unwrap();
    }
    assert_eq!(
        retry_interrupted(|| service.recv(&mut vec![0; 1 << 16])).unwrap(),
        65_507
    );
    let gateway = &testbed.gateways[0];
    wait_for_status(gateway, "/services/4/dropped_datagram_count", 1);
    wait_until("a warning", || {
        gateway.read_log().contains("too long for UDP")
    });
}

/// Forwards `port` to `address`, in the `video` class.
pub fn add_service(testbed: &mut Testbed, protocol: &str, port: u16, address: &str) {
    let (name, ip) = (format!("{protocol}-{port}"), testbed.ip());
    let service = format!("services = [{{ name = '{name}', {protocol} = '{address}' }}]");
    testbed.gateways[0]
        .merge_config(service.parse().unwrap())
        .unwrap();
    let forward = format!(
        "forwards = [{{ service = '{name}', {protocol}_listen = '{ip}:{port}', class = 'video' }}]"
    );
    testbed.agents[0]
        .merge_config(forward.parse().unwrap())
        .unwrap();
}

pub fn bind_listener(address: &str) -> TcpListener {
    let listener = TcpListener::bind(address).unwrap();
    SockRef::from(&listener).listen(8192).unwrap();
    SockRef::from(&listener)
        .set_read_timeout(Some(WAIT_TIMEOUT))
        .unwrap();
    listener
}

/// `field` is `sport` or `dport`.
fn drop_tcp_packets(field: &str, port: u16) {
    run_successfully(Command::new("nft").arg(format!(
        "add table inet test; add chain inet test input {{ type filter hook input priority 0; }}; \
         add rule inet test input tcp {field} {port} drop"
    )));
}

pub fn run_in_namespace(script: &str, test: impl FnOnce() + Send) {
    let namespace = Namespace::new();
    // Linux reuses the inode numbers of namespaces.
    let _port_tables = PortTableGuard::new(std::fs::metadata(namespace.path()).unwrap().ino());
    namespace.run_script(&format!("ip link set lo up; {script}"));
    namespace.enter(test);
}

#[test]
#[ignore = "needs root"]
fn connections_to_a_service_outnumber_the_ephemeral_ports_and_those_in_time_wait() {
    // 100 ephemeral ports, and 300 others that are not reserved.
    let script = "cd /proc/sys/net/ipv4; echo 40000 40099 > ip_local_port_range; \
        echo 10000-39999,40400-65535 > ip_local_reserved_ports; echo 0 > tcp_tw_reuse; \
        ip address add 192.0.2.1/32 dev lo";
    run_in_namespace(script, || {
        let services = [(30000, "127.0.0.1:7000"), (30001, "192.0.2.1:7000")];
        let testbed = start_direct_testbed(|testbed| {
            for (port, address) in services {
                add_service(testbed, "tcp", port, address);
            }
        });
        let mut client_ports = 10_000..;
        for (port, address) in services {
            let listener = bind_listener(address);
            let mut connect = |_| {
                let client =
                    socket2::Socket::new(socket2::Domain::IPV4, socket2::Type::STREAM, None)
                        .unwrap();
                let [source, forward] = [client_ports.next().unwrap(), port]
                    .map(|port| SocketAddr::from((testbed.ip(), port)).into());
                client
                    .bind(&source)
                    .and_then(|()| client.connect(&forward))
                    .unwrap();
                let (server, gateway) = listener.accept().unwrap();
                assert!((40000..40400).contains(&gateway.port()), "{gateway}");
                (TcpStream::from(client), server)
            };
            for _ in 0..3 {
                for (client, server) in Vec::from_iter((0..250).map(&mut connect)) {
                    assert_delivery(&client, &server);
                    // The gateway ends first, which leaves its port in TIME_WAIT.
                    client.shutdown(Shutdown::Write).unwrap();
                    assert_eq!(read_to_end(&server), b"");
                }
            }
        }
    });
}

#[test]
#[ignore = "needs root"]
fn every_address_of_a_services_name_is_tried() {
    // Packets to 192.0.2.2 get no answer.
    let script = "ip link add eth0 type veth peer name eth1; ip address add 192.0.2.1/24 dev eth0; \
        ip link set eth0 up; ip link set eth1 up; ip address add 198.51.100.1/32 dev lo; \
        ip neighbour add 192.0.2.2 lladdr 02:00:00:00:00:01 dev eth0";
    run_in_namespace(script, || {
        let mut testbed = create_clean_testbed(1, 1, 200);
        add_service(&mut testbed, "tcp", 30000, "tcp.test:7000");
        add_service(&mut testbed, "udp", 30000, "udp.test:7000");
        let hosts_path = testbed.directory().join("hosts");
        let hosts = "::1 tcp.test udp.test\n192.0.2.2 tcp.test\n198.51.100.1 tcp.test udp.test\n";
        std::fs::write(&hosts_path, hosts).unwrap();
        let gateway = testbed.gateways[0].create_command("gateway");
        let mut command = Command::new("unshare");
        command.args([
            "--mount",
            "sh",
            "-c",
            r#"mount --bind "$0" /etc/hosts && exec "$@""#,
        ]);
        command
            .arg(hosts_path)
            .arg(gateway.get_program())
            .args(gateway.get_args());
        let _gateway = testbed.gateways[0]
            .spawn_logged(command.env("RESOLV_MULTI", "on"))
            .unwrap();
        testbed.agents[0].start().unwrap();

        let listener = bind_listener("198.51.100.1:7000");
        let client = TcpStream::connect((testbed.ip(), 30000)).unwrap();
        assert_delivery(&client, &listener.accept().unwrap().0);
        let [client, service] =
            ["127.0.0.1:0", "198.51.100.1:7000"].map(|text| bind_socket(text.parse().unwrap()));
        service
            .set_read_timeout(Some(Duration::from_millis(50)))
            .unwrap();
        wait_until("a datagram at the second address", || {
            client.send_to(b"sample", (testbed.ip(), 30000)).unwrap();
            service.recv(&mut [0; 8]).is_ok()
        });
    });
}

#[test]
fn a_services_address_stays_until_the_next_one_of_its_name_accepts() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    // The other testbed reserves a second address.
    let other = create_clean_testbed(1, 1, 200);
    add_service(&mut testbed, "tcp", 30000, "cluster.test:30001");
    write_hosts_file(&testbed, &[testbed.ip()]);
    spawn_with_hosts_file(&mut testbed.gateways[0], "gateway");
    testbed.agents[0].start().unwrap();
    let assert_connection = |listener: &TcpListener| {
        let client = TcpStream::connect((testbed.ip(), 30000)).unwrap();
        assert_delivery(&client, &listener.accept().unwrap().0);
    };
    let old = bind_listener(&format!("{}:30001", testbed.ip()));
    assert_connection(&old);
    write_hosts_file(&testbed, &[other.ip()]);
    for _ in 0..2 {
        // A lookup's result is used for 1 s.
        std::thread::sleep(Duration::from_millis(1100));
        assert_connection(&old);
    }
    assert_connection(&bind_listener(&format!("{}:30001", other.ip())));
}

#[test]
#[ignore = "needs root"]
fn a_feed_leaves_a_gateway_that_has_lost_its_route_to_the_service() {
    run_in_namespace("true", || {
        let testbed = start_clean_testbed(2, 1);
        let old = testbed.connect(0, Service::Monitor).unwrap();
        let port = old.server.local_addr().unwrap().port();
        drop_tcp_packets("dport", port);
        std::io::Write::write_all(&mut &old.client, b"sample").unwrap();
        // The service's packets still arrive, and each repeats its last acknowledgment.
        let keepalive = socket2::TcpKeepalive::new()
            .with_time(Duration::from_secs(1))
            .with_interval(Duration::from_secs(1))
            .with_retries(100);
        SockRef::from(&old.server)
            .set_tcp_keepalive(&keepalive)
            .unwrap();
        assert_read_reset(&old.client);
        wait_until("a move", || {
            testbed.find_gateway(0, Service::Monitor).unwrap() != old.gateway_index
        });
        testbed.connect(0, Service::Monitor).unwrap();
    });
}

fn assert_bursts_keep_their_boundaries() {
    let testbed = start_direct_testbed(|testbed| {
        add_service(testbed, "udp", 30000, &format!("{}:30001", testbed.ip()));
    });
    let [client, service] = [0, 30001].map(|port| bind_socket((testbed.ip(), port).into()));
    let mixed = [
        1316, 1316, 700, 700, 1316, 0, 0, 1, 5000, 5000, 100, 1316, 1316,
    ];
    for lengths in [&mixed[..], &[10; 150], &[30_000; 3]] {
        let burst = Vec::from_iter(lengths.iter().copied().map(generate_bytes));
        for payload in &burst {
            client.send_to(payload, (testbed.ip(), 30000)).unwrap();
        }
        let mut buffer = vec![0; 1 << 16];
        for (index, expected) in burst.iter().enumerate() {
            let length = retry_interrupted(|| service.recv(&mut buffer)).unwrap();
            assert!(
                buffer[..length] == *expected,
                "datagram {index} of {lengths:?}"
            );
        }
    }
}

#[test]
fn bursts_of_datagrams_keep_their_boundaries() {
    assert_bursts_keep_their_boundaries();
}

#[test]
#[ignore = "needs root"]
fn bursts_of_datagrams_above_the_mtu_keep_their_boundaries() {
    run_in_namespace(
        "ip link set lo mtu 1500",
        assert_bursts_keep_their_boundaries,
    );
}
