//! A vehicle with two modems behind a kernel NAT, in network namespaces that end with the test.
//! Needs root, and the commands `ip`, `nft` and `conntrack`.

mod lookups;
mod translation;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use trenza::*;
use trenza_proto::pki::Authority;

use crate::namespace::Namespace;
use crate::support::*;

/// Delivery resumes within 1 s plus 3 round trips, which take no time here.
const RECOVERY_BOUND: Duration = Duration::from_secs(1);

struct Network {
    vehicle: Namespace,
    carrier: Namespace,
    gateway: Namespace,
}

impl Network {
    fn new() -> Self {
        let [vehicle, carrier, gateway] = [(); 3].map(|()| Namespace::new());
        carrier.run_script(&format!(
            "ip link add wan type veth peer name eth0 netns {}
             ip address add 192.0.2.1/24 dev wan; ip link set wan up
             echo 1 > /proc/sys/net/ipv4/ip_forward
             nft 'table ip nat {{ chain out {{ type nat hook postrouting priority 100; oif wan masquerade random; }}; }}'",
            gateway.path()
        ));
        gateway.run_script("ip address add 192.0.2.2/24 dev eth0; ip link set eth0 up");
        vehicle.run_script("echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter");
        Self {
            vehicle,
            carrier,
            gateway,
        }
    }

    fn add_modem(&self, index: u8) {
        self.carrier.run_script(&format!(
            "ip link add cell{index} type veth peer name wwan{index} netns {}
             ip address add 10.{index}.0.1/24 dev cell{index}; ip link set cell{index} up",
            self.vehicle.path()
        ));
        self.set_modem_address(index, 2);
    }

    fn set_modem_address(&self, index: u8, host: u8) {
        self.vehicle.run_script(&format!(
            "ip -4 address flush dev wwan{index}; ip address add 10.{index}.0.{host}/24 dev wwan{index}
             ip link set wwan{index} up; ip route add default via 10.{index}.0.1 metric {index}"
        ));
    }

    /// Runs `test` in the vehicle, with a client that has `sources` as its links, and a server.
    fn run_endpoints(
        &self,
        sources: &[LinkSource],
        test: impl AsyncFnOnce(Endpoint, Endpoint) + Send,
    ) {
        let (config, server) = self.start_server(sources);
        self.vehicle
            .enter(|| run_test(async { test(Endpoint::client(config).unwrap(), server).await }));
    }

    /// Also returns the configuration of a client that has `sources` as its links.
    fn start_server(&self, sources: &[LinkSource]) -> (ClientConfig, Endpoint) {
        let authority = Authority::generate().unwrap();
        let config = ServerConfig {
            listen: "192.0.2.2:4433".parse().unwrap(),
            ..build_server_config(&authority)
        };
        let server = self.gateway.enter(|| Endpoint::server(config).unwrap());
        let mut config = build_client_config(&authority, "vehicle", &server);
        config.links = sources
            .iter()
            .map(|source| LinkConfig::new("modem", source.clone()))
            .collect();
        (config, server)
    }
}

fn name_interface(index: u8) -> LinkSource {
    LinkSource::Interface(format!("wwan{index}"))
}

/// Sends a byte from the server to the client, which has nothing of its own to send.
async fn expect_downlink_recovery(send: &mut SendStream, receive: &mut RecvStream) {
    let start = Instant::now();
    send.write_all(b"!").await.unwrap();
    receive.read_exact(&mut [0]).await.unwrap();
    assert!(
        start.elapsed() <= RECOVERY_BOUND,
        "delivery took {:?}",
        start.elapsed()
    );
}

#[test]
#[ignore = "needs root"]
fn links_follow_interfaces_as_they_come_and_go() {
    let network = Network::new();
    network.run_endpoints(&[name_interface(1), name_interface(2)], async |client, server| {
        assert!(client.interfaces()[0].error.as_ref().unwrap().contains("wwan1"));
        let (pair, ()) = tokio::join!(Pair::connect(&client, &server), async { network.add_modem(1) });
        tokio::spawn(serve_echo(pair.server));
        let mut events = pair.client.events();
        network.add_modem(2);
        let is_second = |event| matches!(event, ConnectionEvent::Path(PathEvent::Opened { route, .. }) if route.interface == InterfaceId(1));
        while !is_second(events.next().await.unwrap()) {}

        network.vehicle.run_script("ip link delete wwan1");
        check_echo(&pair.client, 1 << 20).await;
        network.set_modem_address(2, 77);
        check_echo(&pair.client, 1 << 20).await;
        let is_new = |address: &SocketAddr| address.ip().to_string() == "10.2.0.77";
wait_until(|| client.interfaces()[1].local_addresses.iter().any(is_new)).await;
check_echo(&pair.client, 1 << 20).await;

        network.carrier.run_script("ip link set cell2 down");
        wait_until(|| pair.client.is_stalled() && client.interfaces()[1].error.is_some()).await;
        network.add_modem(1);
        check_echo(&pair.client, 1 << 20).await;
        assert!(!pair.client.is_stalled());
    });
}

#[test]
#[ignore = "needs root"]
fn link_waits_for_its_source_address() {
    let network = Network::new();
    network.add_modem(1);
    network.run_endpoints(
        &[LinkSource::Address([10, 1, 0, 9].into())],
        async |client, server| {
            assert!(
                client.interfaces()[0]
                    .error
                    .as_ref()
                    .unwrap()
                    .contains("10.1.0.9")
            );
            network.set_modem_address(1, 9);
            Pair::connect(&client, &server).await.open_stream().await;
        },
    );
}

#[test]
#[ignore = "needs root"]
fn idle_client_is_reachable_after_its_nat_mapping_expires() {
    let network = Network::new();
    network.add_modem(1);
    network.run_endpoints(&[name_interface(1)], async |client, server| {
        let pair = Pair::connect(&client, &server).await;
        let ((_send, mut receive), (mut send, _receive)) = pair.open_stream().await;
        let mut events = pair.server.events();
        for _ in 0..5 {
            tokio::time::sleep(Duration::from_millis(200)).await;
            network.carrier.run_script("conntrack --flush");
            expect_downlink_recovery(&mut send, &mut receive).await;
        }
        while !matches!(
            events.next().await.unwrap(),
            ConnectionEvent::Path(PathEvent::Migrated { .. })
        ) {}
    });
}

#[test]
#[ignore = "needs root"]
fn send_errors_on_one_link_leave_the_other_working() {
    let network = Network::new();
    network.add_modem(1);
    network.add_modem(2);
    // Larger datagrams fail with EMSGSIZE.
    network.vehicle.run_script("ip link set wwan2 mtu 1300");
    network.run_endpoints(&[name_interface(1), name_interface(2)], async |client, server| {
        let pair = Pair::connect(&client, &server).await;
        let ((_send, mut receive), (mut send, _receive)) = pair.open_stream().await;
        wait_until(|| count_validated_paths(&pair.client) == 2).await;
        // Every send on wwan1 now fails with EPERM, and netlink reports no change.
        network.vehicle.run_script("nft 'table ip filter { chain out { type filter hook output priority 0; oif wwan1 drop; }; }'");
        expect_downlink_recovery(&mut send, &mut receive).await;
        tokio::spawn(serve_echo(pair.server));
        check_echo(&pair.client, 4 << 20).await;
        assert!(client.stats().sent_datagrams < 20_000, "{:?}", client.stats());
    });
}

#[test]
#[ignore = "needs root"]
fn link_may_name_an_interface_by_an_alternative_name() {
    for name in ["modem-a", "wwp0s20f0u1u2u3i12"] {
        // The workers of a previous server may still hold its port.
        let network = Network::new();
        network.add_modem(1);
        network
            .vehicle
            .run_script(&format!("ip link property add dev wwan1 altname {name}"));
        network.run_endpoints(
            &[LinkSource::Interface(name.into())],
            async |client, server| {
                assert_eq!(client.interfaces()[0].error, None);
                Pair::connect(&client, &server).await.open_stream().await;
            },
        );
    }
}

#[test]
#[ignore = "needs root"]
fn a_link_keeps_its_socket_while_no_port_is_free() {
    let network = Network::new();
    network.add_modem(1);
    (network.vehicle).run_script("echo 40000 40019 > /proc/sys/net/ipv4/ip_local_port_range");
    network.run_endpoints(&[name_interface(1)], async |client, server| {
        let pair = Pair::connect(&client, &server).await;
        tokio::spawn(serve_echo(pair.server));
        let interfaces = client.interfaces();
        let bind_port = |port| std::net::UdpSocket::bind(("0.0.0.0", port)).ok();
        let _sockets = Vec::from_iter((40000..40020).map(bind_port));
        (network.vehicle).run_script("ip address add 198.51.100.1/32 dev lo");
        tokio::time::sleep(Duration::from_millis(200)).await;
        assert_eq!(client.interfaces(), interfaces);
        check_echo(&pair.client, 10).await;
    });
}
