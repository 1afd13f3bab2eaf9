//! A server with AF_XDP on a veth pair, in network namespaces that end with the test.
//! Needs root and the command `ip`.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use trenza::*;
use trenza_proto::pki::Authority;

use crate::namespace::Namespace;
use crate::support::*;

const PORT: u16 = 4433;
const GATEWAY_IPS: [&str; 2] = ["192.0.2.2", "2001:db8::2"];
const ROUTER_MAC: &str = "02:00:00:00:00:01";
const ECHO_LENGTH: usize = 4 << 20;

/// The vehicle reaches the gateway through a router, whose link to the gateway has three queues.
struct Network {
    vehicle: Namespace,
    router: Namespace,
    gateway: Namespace,
    authority: Authority,
}

impl Network {
    fn new() -> Self {
        let [vehicle, router, gateway] = [(); 3].map(|()| Namespace::new());
        let queues = "numrxqueues 3 numtxqueues 3";
        router.run_script(&format!(
            "ip link add wan address {ROUTER_MAC} {queues} type veth peer name eth0 {queues} netns {}
             ip link add cell type veth peer name wwan netns {}
             echo 1 > /proc/sys/net/ipv4/ip_forward; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding",
            gateway.path(),
            vehicle.path()
        ));
        let configure = |namespace: &Namespace, device, ipv4, ipv6| {
            namespace.run_script(&format!(
                "echo 0 > /proc/sys/net/ipv6/conf/{device}/accept_dad
                 ip address add {ipv4}/24 dev {device}; ip address add {ipv6}/64 dev {device} nodad
                 ip link set {device} up"
            ));
        };
        configure(&router, "wan", "192.0.2.1", "2001:db8::1");
        configure(&router, "cell", "198.51.100.1", "2001:db8:1::1");
        configure(&gateway, "eth0", GATEWAY_IPS[0], GATEWAY_IPS[1]);
        configure(&vehicle, "wwan", "198.51.100.2", "2001:db8:1::2");
        gateway
            .run_script("ip route add default via 192.0.2.1; ip route add default via 2001:db8::1");
        vehicle.run_script(
            "ip route add default via 198.51.100.1; ip route add default via 2001:db8:1::1",
        );
        Self {
            vehicle,
            router,
            gateway,
            authority: Authority::generate().unwrap(),
        }
    }

    fn start_server(
        &self,
        listen: &str,
        interface: &str,
        worker_count: usize,
    ) -> Result<Endpoint, EndpointError> {
        let config = ServerConfig {
            listen: SocketAddr::new(listen.parse().unwrap(), PORT),
            worker_count,
            xdp_interface: Some(interface.to_owned()),
            ..build_server_config(&self.authority)
        };
        self.gateway
            .enter(|| Endpoint::server_with_handler(config, serve_echo))
    }

    /// Runs `test` in the vehicle, with a connection of the client `name` to the address `ip`.
    fn run_client(
        &self,
        name: &str,
        ip: &str,
        server: &Endpoint,
        test: impl AsyncFnOnce(Connection) + Send,
    ) {
        let mut config = build_client_config(&self.authority, name, server);
        config.gateways = vec![SocketAddr::new(ip.parse().unwrap(), PORT).to_string()];
        config.links = vec![LinkConfig::new("default", LinkSource::Any)];
        self.vehicle.enter(|| {
            run_test(async {
                let client = Endpoint::client(config).unwrap();
                test(client.connect(Class::Standard).await.unwrap()).await;
            })
        });
    }

    /// The datagrams that the gateway's kernel has received and sent on UDP sockets.
    fn count_kernel_datagrams(&self) -> [u64; 2] {
        let read = |name| {
            self.gateway
                .enter(|| std::fs::read_to_string(format!("/proc/thread-self/net/{name}")).unwrap())
        };
        let (ipv4, ipv6) = (read("snmp"), read("snmp6"));
        let ipv4: Vec<&str> = ipv4
            .lines()
            .rfind(|line| line.starts_with("Udp: "))
            .unwrap()
            .split(' ')
            .collect();
        [(1, "Udp6InDatagrams"), (4, "Udp6OutDatagrams")].map(|(column, key)| {
            let ipv6 = ipv6
                .lines()
                .find_map(|line| line.strip_prefix(key))
                .unwrap();
            ipv4[column].parse::<u64>().unwrap() + ipv6.trim().parse::<u64>().unwrap()
        })
    }
}

#[test]
#[ignore = "needs root"]
fn every_worker_serves_both_families_past_the_kernel() {
    // With four workers one has no queue, and with two one has two.
    for worker_count in [2, 4] {
        let network = Network::new();
        network.gateway.run_script(&format!(
            "for ip in 192.0.2.1 2001:db8::1; do ip neighbour replace $ip lladdr {ROUTER_MAC} dev eth0; done"
        ));
        let start = Instant::now();
        let server = network.start_server("::", "eth0", worker_count).unwrap();
        for (index, ip) in GATEWAY_IPS.iter().cycle().take(12).enumerate() {
            network.run_client(
                &format!("ambulance-{index}"),
                ip,
                &server,
                async |connection| check_echo(&connection, ECHO_LENGTH / 4).await,
            );
        }
        let [received, sent] = network.count_kernel_datagrams();
        assert_eq!(received, 0);
        // Each worker with a queue leaves two messages a second to the kernel, for each next hop.
        let max_sent = 2 * 2 * 2 * (start.elapsed().as_secs() + 1);
        assert!(worker_count == 4 || sent <= max_sent, "{sent}");
    }
}

#[test]
#[ignore = "needs root"]
fn other_traffic_reaches_the_kernel() {
    let network = Network::new();
    let server = network.start_server("::", "eth0", 2).unwrap();
    for (ip, wildcard) in GATEWAY_IPS.into_iter().zip(["0.0.0.0:0", "[::]:0"]) {
        let (listener, receiver) = network.gateway.enter(|| {
            (
                TcpListener::bind((ip, PORT)).unwrap(),
                UdpSocket::bind((ip, PORT + 1)).unwrap(),
            )
        });
        let (mut stream, sender) = network.vehicle.enter(|| {
            (
                TcpStream::connect((ip, PORT)).unwrap(),
                UdpSocket::bind(wildcard).unwrap(),
            )
        });
        let mut buffer = [0; 100];
        stream.write_all(&[1; 100]).unwrap();
        listener
            .accept()
            .unwrap()
            .0
            .read_exact(&mut buffer)
            .unwrap();
        assert_eq!(buffer, [1; 100]);
        sender.send_to(&[2; 100], (ip, PORT + 1)).unwrap();
        receiver
            .set_read_timeout(Some(Duration::from_secs(30)))
            .unwrap();
        receiver.recv(&mut buffer).unwrap();
        assert_eq!(buffer, [2; 100]);

        // The kernel reassembles fragments for the server's own socket.
        let expected = server.stats().received_bytes + 4000;
        sender.send_to(&[3; 4000], (ip, PORT)).unwrap();
        run_test(wait_until(|| server.stats().received_bytes == expected));
    }
    network
        .gateway
        .run_script("ip address add 192.0.2.3/24 dev eth0");
    let [before, _] = network.count_kernel_datagrams();
    network.run_client("ambulance-001", "192.0.2.3", &server, async |connection| {
        check_echo(&connection, ECHO_LENGTH).await
    });
    assert!(network.count_kernel_datagrams()[0] > before);
}

#[test]
#[ignore = "needs root"]
fn connection_follows_a_change_of_the_next_hop() {
    for ip in GATEWAY_IPS {
        let network = Network::new();
        let server = network.start_server(ip, "eth0", 1).unwrap();
        network.run_client("ambulance-001", ip, &server, async |connection| {
            check_echo(&connection, ECHO_LENGTH).await;
            // As after a failover between two routers, which announce themselves.
            network.router.run_script(
                "echo 1 > /proc/sys/net/ipv4/conf/wan/arp_notify; echo 1 > /proc/sys/net/ipv6/conf/wan/ndisc_notify
                 ip link set wan address 02:00:00:00:00:99",
            );
            check_echo(&connection, ECHO_LENGTH).await;
        });
    }
}

#[test]
#[ignore = "needs root"]
fn unusable_interface_is_an_error_and_a_stopped_server_detaches() {
    let network = Network::new();
    for (listen, interface, expected) in [
        ("::", "eth7", "No such device"),
        ("::", "lo", "not an Ethernet"),
        ("127.0.0.1", "eth0", "no address"),
    ] {
        network.gateway.run_script("ip link set lo up");
        let message = network
            .start_server(listen, interface, 1)
            .unwrap_err()
            .to_string();
        assert!(
            message.contains(interface) && message.contains(expected),
            "{message}"
        );
    }
    let server = network.start_server("::", "eth0", 2).unwrap();
    network
        .gateway
        .run_script("ip link show eth0 | grep -q xdp");
    run_test(server.shutdown(0, ""));
    // A process that another test is spawning holds a copy of every descriptor until its `exec`.
    network.gateway.run_script(
        "timeout 30 sh -c 'while ip link show eth0 | grep -q xdp; do sleep 0.01; done'",
    );
    let server = network.start_server("::", "eth0", 2).unwrap();
    network.run_client(
        "ambulance-001",
        GATEWAY_IPS[0],
        &server,
        async |connection| check_echo(&connection, 1000).await,
    );
}
