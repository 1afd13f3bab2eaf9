//! A vehicle with one kind of traffic, two gateways and a connector, and the faults of each part.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use rustix::process::Signal;
use toml::toml;
use trenza_testbed::{Node, wait_for};

use crate::fleet::alert_rules::{Scrape, parse_scrape};
use crate::fleet::measured_feed::Task;
use crate::operations::{generate_bytes, get_status};
use crate::tunnel::network::{BACKEND, GATEWAY_PORTS, Host, Network};

const SERVICE_PORT: u16 = 2575;
const METRICS_PORT: u16 = 9464;
const INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Traffic {
    /// A TCP forward to a service behind the connector.
    Forward,
    /// The same to a service of the gateways.
    DirectForward,
    Tunnel,
    Upload,
}

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    LinkOutage,
    CoverageLoss,
    SlowLinks,
    /// Of the gateway in use.
    GatewayPause,
    AllGatewaysCrash,
    ConnectorPause,
    ServiceHang,
    ServiceStop,
    AgentPause,
    AgentCrash,
    StoreFailure,
    /// A symbolic link, which cannot be uploaded.
    LinkInSpool,
}

pub struct Deployment {
    source: Option<Task>,
    service: Option<Task>,
    pub network: Network,
    traffic: Traffic,
    is_service_hung: Arc<AtomicBool>,
    /// The gateway that no fault of one gateway affects.
    spare_index: usize,
}

impl Deployment {
    pub fn start(traffic: Traffic) -> Self {
        let rules = toml! { rules = [{ remote_port = SERVICE_PORT, class = "realtime" }] };
        let mut network = Network::new(1, 2, 1, rules);
        let address = format!("127.0.0.1:{SERVICE_PORT}");
        let service = toml! { services = [{ name = "feed", tcp = (address.as_str()) }] };
        let relay = toml! { services = [{ name = "feed", connectors = ["10.20.0.1:4434"] }] };
        for (gateway, port) in network.gateways.iter_mut().zip(GATEWAY_PORTS) {
            let config = toml! {
                metrics_listen = (format!("127.0.0.1:{port}"))
                peers = (Vec::from_iter(GATEWAY_PORTS.map(|port| format!("192.0.2.1:{port}"))))
                upload_store = "uploads"
            };
            gateway.merge_config(config).unwrap();
            let is_direct = traffic == Traffic::DirectForward;
            (gateway.merge_config(if is_direct { &service } else { &relay }.clone())).unwrap();
        }
        network.hubs[0].connector.merge_config(service).unwrap();
        let config = toml! {
            spool_directory = "outbox"
            forwards = [{ service = "feed", tcp_listen = address, class = "realtime" }]
        };
        network.vehicles[0].agent.merge_config(config).unwrap();
        fs::create_dir(network.directory().join("outbox")).unwrap();
        network.start();
        let mut deployment = Self {
            source: None,
            service: None,
            network,
            traffic,
            is_service_hung: Arc::default(),
            spare_index: 0,
        };
        deployment.start_service();
        deployment.source = Some(deployment.start_source());
        deployment
    }

    pub fn get_spare_gateway(&self) -> &Node {
        &self.network.gateways[self.spare_index]
    }

    /// The hosts of the feed's source and service, and the address that both use.
    fn get_route(&self) -> (&Host, &Host, SocketAddr) {
        let (network, router) = (&self.network, &self.network.vehicles[0].router);
        let (source, service, ip) = match self.traffic {
            Traffic::Tunnel => (network.device(), &network.backend, BACKEND),
            Traffic::DirectForward => (router, &network.internet, "127.0.0.1"),
            _ => (router, &network.hubs[0].host, "127.0.0.1"),
        };
        (
            source,
            service,
            SocketAddr::new(ip.parse().unwrap(), SERVICE_PORT),
        )
    }

    /// A monitor that reconnects after each reset, or a recorder that adds a file each second.
    fn start_source(&self) -> Task {
        let (host, _, address) = self.get_route();
        if self.traffic == Traffic::Upload {
            let (spool, mut index) = (self.network.directory().join("outbox"), 0);
            return Task::spawn(20 * INTERVAL, move || {
                index += 1;
                fs::write(spool.join(index.to_string()), generate_bytes(2000)).unwrap();
            });
        }
        let connect = move || {
            let socket = TcpStream::connect_timeout(&address, Duration::from_secs(1)).ok()?;
            socket.set_nodelay(true).ok()?;
            socket.set_write_timeout(Some(INTERVAL)).ok()?;
            Some(socket)
        };
        let mut socket = None;
        // A new thread inherits the namespace.
        host.namespace.enter(|| {
            Task::spawn(INTERVAL, move || {
                socket = socket.take().or_else(connect);
                socket.take_if(|socket| {
                    (socket.write(&[0; 400])).is_err_and(|error| !is_timeout(&error))
                });
            })
        })
    }

    fn start_service(&mut self) {
        let (_, host, address) = self.get_route();
        let bind_listener = || Ok(host.namespace.enter(|| TcpListener::bind(address).ok()));
        let listener = wait_for("a free port", bind_listener).unwrap();
        listener.set_nonblocking(true).unwrap();
        // The tunnel sees a hang only once the service's window has closed.
        rustix::net::sockopt::set_socket_recv_buffer_size(&listener, 4096).unwrap();
        let (is_hung, mut sockets) = (Arc::clone(&self.is_service_hung), Vec::new());
        self.service = Some(Task::spawn(INTERVAL / 5, move || {
            sockets.extend(listener.accept().map(|(socket, _)| socket));
            for socket in sockets.iter_mut().filter(|_| !is_hung.load(Relaxed)) {
                socket.set_nonblocking(true).unwrap();
                while socket.read(&mut [0; 4096]).is_ok_and(|length| length > 0) {}
            }
        }));
    }

    /// Begins `fault` if `is_set`, and otherwise ends it.
    pub fn set_fault(&mut self, fault: Fault, is_set: bool) {
        let signal = if is_set { Signal::STOP } else { Signal::CONT };
        let network = &mut self.network;
        let filter_links = |pattern: &str, limit: &str| {
            let ends = [
                (&network.internet, "wan0"),
                (&network.vehicles[0].router, "wwan"),
            ];
            for (host, prefix) in ends {
                let rule = format!("iifname \"{prefix}{pattern}\" {limit} drop");
                match is_set {
                    true => host.add_rule("fault", "input", &rule),
                    false => drop(host.run("nft delete table inet fault")),
                }
            }
        };
        match fault {
            Fault::LinkOutage => filter_links("0", ""),
            Fault::CoverageLoss => filter_links("*", ""),
            Fault::SlowLinks => filter_links("*", "limit rate over 4 kbytes/second"),
            Fault::GatewayPause => {
                if is_set {
                    let status = get_status(&network.vehicles[0].agent);
                    let gateway = status["forwards"][0]["gateway"].as_str().unwrap();
                    self.spare_index = gateway.ends_with(&GATEWAY_PORTS[0].to_string()).into();
                }
                (network.gateways[1 - self.spare_index].send_signal(signal)).unwrap();
            }
            Fault::AllGatewaysCrash if is_set => network.gateways.iter_mut().for_each(Node::kill),
            Fault::AllGatewaysCrash => {
                (network.gateways.iter_mut()).for_each(|node| network.internet.start_node(node));
            }
            Fault::ConnectorPause => network.hubs[0].connector.send_signal(signal).unwrap(),
            Fault::ServiceHang => self.is_service_hung.store(is_set, Relaxed),
            Fault::ServiceStop if is_set => self.service = None,
            Fault::ServiceStop => self.start_service(),
            Fault::AgentPause => network.vehicles[0].agent.send_signal(signal).unwrap(),
            Fault::AgentCrash if is_set => network.vehicles[0].agent.kill(),
            Fault::AgentCrash => network.vehicles[0].start_agent(),
            Fault::LinkInSpool => {
                let path = network.directory().join("outbox/link");
                match is_set {
                    true => std::os::unix::fs::symlink("absent", path).unwrap(),
                    false => fs::remove_file(path).unwrap(),
                }
            }
            Fault::StoreFailure => {
                let [store, moved] =
                    ["uploads", "moved"].map(|name| network.directory().join(name));
                if is_set {
                    fs::rename(&store, moved).unwrap();
                    fs::write(store, "").unwrap();
                } else {
                    fs::remove_file(&store).unwrap();
                    fs::rename(moved, store).unwrap();
                }
            }
        }
    }

    /// The metrics of the gateways, the connector and the agent.
    pub fn scrape_processes(&self) -> [Scrape; 4] {
        let network = &self.network;
        let targets = [
            (&network.internet, GATEWAY_PORTS[0]),
            (&network.internet, GATEWAY_PORTS[1]),
            (&network.hubs[0].host, METRICS_PORT),
            (&network.vehicles[0].router, METRICS_PORT),
        ];
        targets.map(|(host, port)| {
            let output = host.try_run(&format!("curl -sf -m 2 http://127.0.0.1:{port}/metrics"));
            match output.status.success() {
                true => parse_scrape(&String::from_utf8_lossy(&output.stdout)),
                false => Scrape::new(),
            }
        })
    }
}

fn is_timeout(error: &std::io::Error) -> bool {
    use std::io::ErrorKind::{Interrupted, WouldBlock};
    matches!(error.kind(), Interrupted | WouldBlock)
}
