//! Services and devices that are not there.

use std::io::{ErrorKind, Read, Write};
use std::net::UdpSocket;
use std::time::Instant;

use super::*;
use crate::udp_forwarding::{assert_datagram_round_trip, receive_datagram};

/// An interface on whose network no other host answers.
const LAN_SCRIPT: &str = "ip link add eth0 type veth peer name eth1; \
    ip address add 192.0.2.1/24 dev eth0; ip link set eth0 up; ip link set eth1 up";

#[test]
#[ignore = "needs root"]
fn a_socket_to_a_stopped_service_never_keeps_the_services_port() {
    const SERVICE: &str = "127.0.0.1:20004";
    run_in_namespace("true", || {
        let testbed = start_direct_testbed(|testbed| {
            add_service(testbed, "tcp", 30000, SERVICE);
            add_service(testbed, "udp", 30000, SERVICE);
        });
        std::fs::write("/proc/sys/net/ipv4/ip_local_port_range", "20000 20009").unwrap();
        for _ in 0..100 {
            let result = TcpStream::connect((testbed.ip(), 30000)).and_then(|mut client| {
                client.set_read_timeout(Some(WAIT_TIMEOUT))?;
                client.write_all(b"request")?;
                retry_interrupted(|| client.read(&mut [0]))
            });
            assert_eq!(result.unwrap_err().kind(), ErrorKind::ConnectionReset);
        }
        bind_listener(SERVICE);

        let clients = Vec::from_iter((21000..21030).map(|port| {
            let client = bind_socket((testbed.ip(), port).into());
            client.send_to(b"request", (testbed.ip(), 30000)).unwrap();
            client
        }));
        wait_until("a flow for each source", || {
            get_status(&testbed.gateways[0])["services"][5]["opened_count"].as_u64() >= Some(30)
        });
        wait_until("the service's port", || UdpSocket::bind(SERVICE).is_ok());
        for client in clients {
            client.set_nonblocking(true).unwrap();
            assert!(client.recv(&mut [0; 8]).is_err());
        }
    });
}

#[test]
#[ignore = "needs root"]
fn a_one_way_flow_leaves_an_address_whose_host_is_down() {
    let script = format!(
        "{LAN_SCRIPT}; ip address add 192.0.2.2/24 dev eth0; ip address add 192.0.2.3/24 dev eth0"
    );
    run_in_namespace(&script, || {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let ips = [[192, 0, 2, 2].into(), [192, 0, 2, 3].into()];
        add_service(&mut testbed, "udp", 30000, "cluster.test:7000");
        let sources = toml! { services = [{ name = "udp-30000", udp = "cluster.test:7000", source_addresses = ["192.0.2.1"] }] };
        testbed.gateways[0].remove_config_key("services").unwrap();
        testbed.gateways[0].merge_config(sources).unwrap();
        write_hosts_file(&testbed, &ips);
        spawn_with_hosts_file(&mut testbed.gateways[0], "gateway");
        testbed.agents[0].start().unwrap();
        let mut instances = Vec::from(ips.map(|ip| bind_socket((ip, 7000).into())));
        let client = bind_socket((testbed.ip(), 0).into());
        wait_until("a datagram at each address", || {
            client.send_to(b"sample", (testbed.ip(), 30000)).unwrap();
            instances.retain(|instance| {
                instance.set_nonblocking(true).unwrap();
                let is_waiting = instance.recv(&mut [0; 8]).is_err();
                if !is_waiting {
                    let address = format!("{}/24", instance.local_addr().unwrap().ip());
                    let arguments = ["address", "delete", &address, "dev", "eth0"];
                    run_successfully(Command::new("ip").args(arguments));
                }
                is_waiting
            });
            instances.is_empty()
        });
    });
}

#[test]
#[ignore = "needs root"]
fn open_and_new_flows_leave_an_address_only_once_its_host_is_silent() {
    run_in_namespace("true", || {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let ips = [[127, 4, 0, 1].into(), [127, 4, 0, 2].into()];
        add_service(&mut testbed, "udp", 30000, "cluster.test:7000");
        write_hosts_file(&testbed, &ips);
        spawn_with_hosts_file(&mut testbed.gateways[0], "gateway");
        testbed.agents[0].start().unwrap();
        let instances = ips.map(|ip| bind_socket((ip, 7000).into()));
        let send_sample = |client: &UdpSocket, tag: u8| {
            client.send_to(&[tag], (testbed.ip(), 30000)).unwrap();
            std::thread::sleep(Duration::from_millis(100));
            instances.iter().position(|instance| {
                instance.set_nonblocking(true).unwrap();
                let mut payload = [0];
                let tags =
                    std::iter::from_fn(|| instance.recv(&mut payload).ok().map(|_| payload[0]));
                tags.last() == Some(tag)
            })
        };
        let find_instance = |client, tag| {
            trenza_testbed::wait_for("a datagram", || Ok(send_sample(client, tag))).unwrap()
        };
        let [open, new] = [(); 2].map(|()| bind_socket((testbed.ip(), 0).into()));
        let index = find_instance(&open, 0);
        for _ in 0..50 {
            assert_ne!(send_sample(&open, 0), Some(1 - index));
        }
        run_successfully(Command::new("nft").arg(format!(
            "add table ip silence; add chain ip silence input {{ type filter hook input priority 0; }}; \
             add rule ip silence input ip daddr {} drop",
            ips[index]
        )));
        assert_eq!(find_instance(&open, 1), 1 - index);
        assert_eq!(find_instance(&new, 2), 1 - index);
    });
}

#[test]
#[ignore = "needs root"]
fn replies_to_a_device_that_has_left_do_not_block_other_sources() {
    // The datagrams for the device then wait for longer than the test. They take more than a
    // default send buffer of 208 KiB, and less than the twice that which any process can request.
    let script = format!(
        "{LAN_SCRIPT}; ip address add 192.0.2.2/24 dev eth0; cd /proc/sys/net/ipv4/neigh/eth0; \
         echo 100 > mcast_solicit; echo 300000 > unres_qlen_bytes"
    );
    run_in_namespace(&script, || assert_replies_beside_absent_device(400, 1200));
}

/// Sends `count` datagrams of `length` bytes to a device that has left.
fn assert_replies_beside_absent_device(count: usize, length: usize) {
    let mut service = None;
    let _testbed = start_direct_testbed(|testbed| {
        service = Some(bind_socket(add_udp_forward(testbed, 0, None)[1]));
        let forwards = toml! { forwards = [{ service = "udp-0", udp_listen = "192.0.2.1:7000" }] };
        testbed.agents[0].merge_config(forwards).unwrap();
    });
    let (service, forward) = (service.unwrap(), "192.0.2.1:7000".parse().unwrap());
    let [device, client] =
        ["192.0.2.2:0", "192.0.2.1:0"].map(|text| bind_socket(text.parse().unwrap()));
    device.send_to(b"subscribe", forward).unwrap();
    let (_, device_flow) = receive_datagram(&service);
    run_successfully(Command::new("ip").args("address delete 192.0.2.2/24 dev eth0".split(' ')));
    for _ in 0..count {
        service.send_to(&vec![0; length], device_flow).unwrap();
        assert_datagram_round_trip(&client, forward, &service, 8);
    }
}

#[test]
#[ignore = "needs root"]
fn lost_ipv6_fragments_do_not_restart_a_flow() {
    // The service's host reports each loss with "time exceeded", 1 s later.
    let script = "ip link set lo mtu 1500; echo 1 > /proc/sys/net/ipv6/ip6frag_time; \
        nft 'add table ip6 loss; \
        add chain ip6 loss prerouting { type filter hook prerouting priority -450; }; \
        add rule ip6 loss prerouting frag more-fragments 0 drop'";
    run_in_namespace(script, || {
        let service = bind_socket("[::1]:7000".parse().unwrap());
        let testbed =
            start_direct_testbed(|testbed| add_service(testbed, "udp", 30000, "[::1]:7000"));
        let client = bind_socket((testbed.ip(), 0).into());
        client.connect((testbed.ip(), 30000)).unwrap();
        client.send(b"sample").unwrap();
        let first = receive_datagram(&service);
        for _ in 0..60 {
            client.send(&[0; 2000]).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        client.send(b"sample").unwrap();
        assert_eq!(receive_datagram(&service), first);
    });
}

#[test]
#[ignore = "needs root"]
fn a_standard_connection_is_reset_when_its_services_host_falls_silent() {
    run_in_namespace("true", || {
        let testbed = start_clean_testbed(1, 1);
        let [mut silent, mut paused] =
            [0; 2].map(|_| testbed.connect(0, Service::Records).unwrap());
        let port = silent.server.peer_addr().unwrap().port();
        drop_tcp_packets("sport", port);
        silent.client.write_all(b"request").unwrap();
        paused.client.set_nonblocking(true).unwrap();
        silent.client.set_nonblocking(true).unwrap();
        let deadline = Instant::now() + 3 * WAIT_TIMEOUT;
        while silent.client.peek(&mut [0]).unwrap_err().kind() == ErrorKind::WouldBlock {
            assert!(Instant::now() < deadline, "no reset");
            if let Err(error) = paused.client.write(&[0; 65_536]) {
                assert_eq!(error.kind(), ErrorKind::WouldBlock);
                std::thread::sleep(Duration::from_millis(100));
            }
        }
        paused.client.set_nonblocking(false).unwrap();
        assert_delivery(&paused.server, &paused.client);
    });
}

#[test]
#[ignore = "needs root"]
fn replies_to_devices_that_have_left_never_fill_the_forwards_socket() {
    // One device's queue may then exceed any send buffer, as the queues of many do together.
    let script = format!(
        "{LAN_SCRIPT}; ip address add 192.0.2.2/24 dev eth0; cd /proc/sys/net/ipv4/neigh/eth0; \
         echo 200 > mcast_solicit; echo 100000000 > unres_qlen_bytes"
    );
    run_in_namespace(&script, || assert_replies_beside_absent_device(400, 50_000));
}

#[test]
#[ignore = "needs root"]
fn a_feed_is_late_while_its_program_gives_up_on_a_silent_host() {
    run_in_namespace("true", || {
        let testbed = start_clean_testbed(1, 1);
        let service = testbed.connect(0, Service::Monitor).unwrap().server;
        drop_tcp_packets("dport", service.local_addr().unwrap().port());
        wait_until("an age of 5 s", || {
            let mut client = testbed.dial(0, Service::Monitor).unwrap();
            SockRef::from(&client)
                .set_linger(Some(Duration::ZERO))
                .unwrap();
            client.write_all(b"request").unwrap();
            std::thread::sleep(Duration::from_secs(1));
            get_status(&testbed.agents[0])["realtime"]["age_ms"].as_f64() > Some(5000.0)
        });
    });
}
