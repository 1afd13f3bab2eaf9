//! Vehicles with a LAN and two links, gateways, connectors and a backend. No host has a route to anything else.
//!
//! ```text
//! device ─ router ═ gateways (192.0.2.1) ─┬─ backend (10.20.0.5, and 10.200.0.5, which is not listed)
//!                                         └─ hubs (10.20.0.1, 10.20.0.2), each with a connector
//! ```

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use serde_json::Value;
use tempfile::TempDir;
use toml::{Table, toml};
use trenza_testbed::{Node, Process};

use crate::namespace::Namespace;
use crate::operations::{get_status, run_successfully, wait_until};
use crate::support::PROGRAM;

pub const BACKEND: &str = "10.20.0.5";
pub const BACKEND_IPV6: &str = "fd00:20::5";
/// The device on the first vehicle's LAN.
pub const DEVICE: &str = "10.64.0.18";
pub const DEVICE_IPV6: &str = "fd00:64:1::2";
pub const GATEWAY_PORTS: [u16; 2] = [4433, 4435];

const ENABLE_FORWARDING: &str =
    "echo 1 > /proc/sys/net/ipv4/ip_forward; echo 1 > /proc/sys/net/ipv6/conf/all/forwarding";

/// A namespace whose commands run in the test's directory.
pub struct Host {
    pub namespace: Namespace,
    directory: PathBuf,
}

impl Host {
    fn new(directory: &Path) -> Self {
        let host = Self {
            namespace: Namespace::new(),
            directory: directory.to_owned(),
        };
        // New namespaces inherit the IPv4 settings of the machine's.
        host.run(
            "ip link set lo up; cd /proc/sys/net; echo 0 > ipv4/ip_forward
            for name in all default; do echo 0 > ipv4/conf/$name/rp_filter; echo 0 > ipv6/conf/$name/accept_dad; done",
        );
        host
    }

    /// The script has its own mounts, and every process that it starts ends with it.
    fn create_command(&self, script: &str) -> Command {
        let program_directory = Path::new(PROGRAM).parent().unwrap().display();
        let mut command = Command::new("unshare");
        command.args([
            "--mount",
            "--pid",
            "--kill-child",
            "timeout",
            "600",
            "bash",
            "-ec",
        ]);
        command.arg(format!("PATH={program_directory}:$PATH:/usr/sbin; unset ${{!http_*}} ${{!https_*}} ${{!HTTP*}}\n{script}"));
        command.current_dir(&self.directory);
        command
    }

    pub fn try_run(&self, script: &str) -> Output {
        self.namespace
            .enter(|| self.create_command(script).output().unwrap())
    }

    /// Returns the standard output of a script that must succeed.
    #[track_caller]
    pub fn run(&self, script: &str) -> String {
        let output = self.try_run(script);
        let [text, errors] = [output.stdout, output.stderr]
            .map(|bytes| String::from_utf8_lossy(&bytes).into_owned());
        assert!(output.status.success(), "{script}: {text}{errors}");
        text
    }

    /// Runs `script` in the background, with its output in `NAME.log`.
    pub fn spawn(&self, name: &str, script: &str) -> Process {
        let log = File::create(self.directory.join(format!("{name}.log"))).unwrap();
        let mut command = self.create_command(script);
        command.stdout(log.try_clone().unwrap()).stderr(log);
        self.namespace
            .enter(|| Process::spawn(&mut command).unwrap())
    }

    /// Like [`spawn`](Self::spawn), and waits until a TCP or UDP socket listens on `port`.
    pub fn spawn_server(&self, name: &str, port: u16, script: &str) -> Process {
        let mut process = self.spawn(name, script);
        wait_until(name, || {
            assert!(
                process.poll_exit().unwrap().is_none(),
                "{script}: {}",
                self.read_log(name)
            );
            !self.run(&format!("ss -Hltun sport {port}")).is_empty()
        });
        process
    }

    pub fn read_log(&self, name: &str) -> String {
        let bytes = std::fs::read(self.directory.join(format!("{name}.log"))).unwrap();
        String::from_utf8_lossy(&bytes).into_owned()
    }

    pub fn start_node(&self, node: &mut Node) {
        self.namespace.enter(|| node.start().unwrap());
    }

    pub fn can_ping(&self, arguments: &str) -> bool {
        self.try_run(&format!("ping -n -c 1 -W 1 {arguments}"))
            .status
            .success()
    }

    /// Counts the packets at the nftables `hook` that match `expression`.
    pub fn add_counter(&self, name: &str, hook: &str, expression: &str) {
        self.add_rule(name, hook, &format!("{expression} counter"));
    }

    pub fn read_counter(&self, name: &str) -> u64 {
        let table = self.run(&format!("nft list table inet {name}"));
        let counts = table.split("packets ").skip(1);
        counts
            .map(|text| text.split(' ').next().unwrap().parse::<u64>().unwrap())
            .sum()
    }

    /// Adds `rule` to the table `name`, whose chain is at `hook`.
    pub fn add_rule(&self, name: &str, hook: &str, rule: &str) {
        self.run(&format!(
            "nft 'add table inet {name}; add chain inet {name} {hook} {{ type filter hook {hook} priority 0; }}; \
             add rule inet {name} {hook} {rule}'"
        ));
    }

    /// Creates `name` here and `peer_name` on `peer`, and sets both up.
    fn connect(&self, name: &str, peer: &Self, peer_name: &str) {
        let script = format!(
            "ip link add {name} up type veth peer {peer_name} netns {}",
            peer.namespace.path()
        );
        self.namespace.run_script(&script);
        peer.run(&format!("ip link set {peer_name} up"));
    }
}

pub struct Vehicle {
    pub agent: Node,
    pub router: Host,
    pub device: Host,
}

pub struct Hub {
    pub connector: Node,
    pub host: Host,
}

pub struct Network {
    pub vehicles: Vec<Vehicle>,
    pub gateways: Vec<Node>,
    pub hubs: Vec<Hub>,
    /// The host of the gateways, where the vehicles' links end as `wan<vehicle><link>`.
    pub internet: Host,
    pub backend: Host,
    directory: TempDir,
}

impl Network {
    /// Hosts with addresses, and nothing that the tunnel needs. Vehicle `N` has the LAN 10.64.N.16/28.
    pub fn create_hosts(vehicle_count: usize, hub_count: usize) -> Self {
        let directory = TempDir::new().unwrap();
        let create_host = || Host::new(directory.path());
        let create_node = |role, name: String| {
            Node::new(
                PROGRAM.as_ref(),
                directory.path(),
                role,
                name.clone(),
                &name,
            )
        };
        let (internet, backend) = (create_host(), create_host());
        // A bridge without an address of its own changes it with its ports, and forgets its neighbours. A segment
        // then waits 3 s for a failed hub's ARP reply, and TCP retransmits nothing that is still in its host.
        backend.run(
            "ip link add lan up address 02:00:00:00:00:05 type bridge
            ip address add 10.20.0.5/24 dev lan; ip address add fd00:20::5/64 dev lan
            ip address add 10.200.0.5/32 dev lo",
        );
        let join_backend = |host: &Host, number: usize| {
            backend.connect(&format!("port{number}"), host, "eth0");
            backend.run(&format!("ip link set port{number} master lan"));
            host.run(&format!("ip address add 10.20.0.{number}/24 dev eth0; ip address add fd00:20::{number}/64 dev eth0"));
        };
        join_backend(&internet, 3);
        internet.run("ip address add 192.0.2.1/32 dev lo");
        let hubs = Vec::from_iter((0..hub_count).map(|index| {
            let host = create_host();
            join_backend(&host, index + 1);
            host.run("ip route add 10.200.0.5 via 10.20.0.5");
            Hub {
                connector: create_node("connector", format!("connector-{index}")),
                host,
            }
        }));
        let vehicles = Vec::from_iter((0..vehicle_count).map(|index| {
            let (router, device) = (create_host(), create_host());
            let prefix = format!("fd00:64:{}:", index + 1);
            router.connect("lan0", &device, "eth0");
            router.run(&format!("ip address add 10.64.{index}.17/28 dev lan0; ip address add {prefix}:1/64 dev lan0"));
            device.run(&format!(
                "ip address add 10.64.{index}.18/28 dev eth0; ip route add default via 10.64.{index}.17
                ip address add {prefix}:2/64 dev eth0; ip route add default via {prefix}:1"
            ));
            for link in 0..2 {
                let (name, subnet) = (format!("wwan{link}"), format!("100.{}.{link}", 64 + index));
                router.connect(&name, &internet, &format!("wan{index}{link}"));
                internet.run(&format!("ip address add {subnet}.1/24 dev wan{index}{link}"));
                router.run(&format!(
                    "ip address add {subnet}.2/24 dev {name}; ip route add default via {subnet}.1 metric 10{link}
                    ip route add default via {subnet}.1 table 10{link}; ip rule add from {subnet}.2 table 10{link}
                    ip address add 2001:db8:{index}:{link}::2/64 dev {name}
                    ip -6 route add default dev {name} metric 10{link}"
                ));
            }
            // Only the tunnel's own packets may use a link.
            router.add_counter("leaks", "postrouting", "oifname \"wwan*\" ip daddr != { 192.0.2.1, 100.64.0.0/10 }");
            router.add_counter("leaks", "postrouting", "oifname \"wwan*\" ip6 daddr fd00::/8");
            Vehicle { agent: create_node("agent", format!("vehicle-{index}")), router, device }
        }));
        Self {
            vehicles,
            gateways: Vec::new(),
            hubs,
            internet,
            backend,
            directory,
        }
    }

    /// A configured network whose processes have yet to start. `tunnel` extends each agent's `[tunnel]`.
    pub fn new(
        vehicle_count: usize,
        gateway_count: usize,
        hub_count: usize,
        tunnel: Table,
    ) -> Self {
        let mut network = Self::create_hosts(vehicle_count, hub_count);
        network.run_cert("init");
        network.run_cert("issue --role gateway --name gateway.test");
        let connectors =
            Vec::from_iter((1..=hub_count).map(|number| format!("10.20.0.{number}:4434")));
        let addresses = Vec::from_iter(
            GATEWAY_PORTS[..gateway_count]
                .iter()
                .map(|port| format!("192.0.2.1:{port}")),
        );
        for (index, address) in addresses.iter().enumerate() {
            let mut gateway = Node::new(
                PROGRAM.as_ref(),
                network.directory(),
                "gateway",
                format!("gateway-{index}"),
                "gateway.test",
            );
            let config = toml! {
                listen = (address.as_str())
                node_id = (index as u32 + 1)
                workers = 1
                peers = []
                tunnel = { connectors = (connectors.clone()) }
            };
            gateway.merge_config(config).unwrap();
            network.gateways.push(gateway);
        }
        for (index, address) in connectors.into_iter().enumerate() {
            network.run_cert(&format!("issue --role connector --name connector-{index}"));
            let hub = &mut network.hubs[index];
            hub.host.run(ENABLE_FORWARDING);
            let config = toml! {
                listen = (address)
                workers = 2
                metrics_listen = "127.0.0.1:9464"
                tunnel = { routes = ["10.0.0.0/9", "fd00:20::/64"], vehicle_networks = ["10.64.0.0/10", "fd00:64::/32"] }
            };
            hub.connector.merge_config(config).unwrap();
        }
        for index in 0..vehicle_count {
            let networks = format!(
                "--network 10.64.{index}.16/28 --network fd00:64:{}::/64",
                index + 1
            );
            network.run_cert(&format!(
                "issue --role vehicle --name vehicle-{index} {networks}"
            ));
            let vehicle = &mut network.vehicles[index];
            vehicle.router.run(ENABLE_FORWARDING);
            let config = toml! {
                gateways = (addresses.clone())
                server_name = "gateway.test"
                metrics_listen = "127.0.0.1:9464"
                links = [{ name = "a", interface = "wwan0" }, { name = "b", interface = "wwan1" }]
                tunnel = { routes = ["10.20.0.0/24", "fd00:20::/64"] }
            };
            vehicle.agent.merge_config(config).unwrap();
            vehicle.configure_tunnel(tunnel.clone());
        }
        network.route_to_hub(0);
        network
    }

    /// A running network with one vehicle, one gateway and one connector.
    pub fn start_small(tunnel: Table) -> Self {
        let mut network = Self::new(1, 1, 1, tunnel);
        network.start();
        network
    }

    pub fn start_backend(&mut self) {
        for hub in &mut self.hubs {
            hub.host.start_node(&mut hub.connector);
        }
        for gateway in &mut self.gateways {
            self.internet.start_node(gateway);
        }
    }

    /// Returns when every vehicle has a session with every connector, and its device reaches the backend.
    pub fn start(&mut self) {
        self.start_backend();
        for vehicle in &mut self.vehicles {
            vehicle.start_agent();
            let hub_count = self.hubs.len() as u64;
            wait_until("the sessions", || {
                get_tunnel_count(&vehicle.agent, "/peer_count") == hub_count
            });
            wait_until("the first ping", || vehicle.device.can_ping(BACKEND));
        }
    }

    pub fn route_to_hub(&self, index: usize) {
        let number = index + 1;
        self.backend.run(&format!(
            "ip route replace 10.64.0.0/10 via 10.20.0.{number}; ip route replace fd00:64::/32 via fd00:20::{number}"
        ));
    }

    pub fn run_cert(&self, arguments: &str) -> String {
        run_successfully(
            Command::new(PROGRAM)
                .current_dir(self.directory())
                .arg("cert")
                .args(arguments.split(' ')),
        )
    }

    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    /// The device on the first vehicle's LAN.
    pub fn device(&self) -> &Host {
        &self.vehicles[0].device
    }

    #[track_caller]
    pub fn assert_no_leaks(&self) {
        for vehicle in &self.vehicles {
            assert_eq!(
                vehicle.router.read_counter("leaks"),
                0,
                "unencrypted packets on a link"
            );
        }
    }
}

impl Vehicle {
    pub fn configure_tunnel(&mut self, tunnel: Table) {
        self.agent
            .merge_config(Table::from_iter([("tunnel".into(), tunnel.into())]))
            .unwrap();
    }

    pub fn start_agent(&mut self) {
        self.router.start_node(&mut self.agent);
    }
}

pub fn get_tunnel_status(node: &Node) -> Value {
    get_status(node)["tunnel"].take()
}

/// The number at `pointer` in the status's `tunnel`.
pub fn get_tunnel_count(node: &Node, pointer: &str) -> u64 {
    let status = get_tunnel_status(node);
    (status.pointer(pointer).and_then(Value::as_u64))
        .unwrap_or_else(|| panic!("no {pointer} in {status}"))
}
