//! One vehicle and its gateways, joined by emulated links.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use trenza_emulator::{AddressPool, Direction, Link, LinkConfig, Packet};
use trenza_proto::pki::{Authority, Role};
use trenza_proto::tls::{build_client_tls, build_server_tls};
use trenza_proto::wire::find_short_destination;
use trenza_proto::{
    Class, ClientConfig, ConnectionError, ConnectionEvent, ConnectionHandle, ConnectionRef, DialId,
    Endpoint, Event, Families, FourTuple, Instant, InterfaceConfig, InterfaceId, ServerConfig,
};

pub const SERVER_NAME: &str = "gateway.test";
pub const IPV4: Families = Families {
    ipv4: true,
    ipv6: false,
};
pub static AUTHORITY: LazyLock<Authority> =
    LazyLock::new(|| Authority::from_seed([0; 32]).unwrap());

pub const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub fn count_validated_paths(connection: ConnectionRef<'_>) -> usize {
    connection.paths().filter(|path| path.validated).count()
}

/// A symmetric link with 200 ms of queue.
pub fn build_link(kbit_s: u64, rtt_ms: u64, loss_percent: f64) -> LinkConfig {
    let mut config = LinkConfig::new(kbit_s * 1000, kbit_s * 1000, milliseconds(rtt_ms));
    config.uplink.loss_probability = loss_percent / 100.0;
    config.downlink.loss_probability = loss_percent / 100.0;
    config
}

/// What a [`Network`] is built from. Tests change the fields before calling [`Setup::start`].
pub struct Setup {
    pub links: Vec<LinkConfig>,
    pub client: ClientConfig,
    pub servers: Vec<ServerConfig>,
    pub seed: u8,
}

impl Setup {
    pub fn new(
        links: impl IntoIterator<Item = LinkConfig>,
        node_count: u8,
        worker_count: u16,
    ) -> Self {
        let links: Vec<_> = links.into_iter().collect();
        let client_tls = build_client_tls(
            &AUTHORITY
                .issue_credentials(Role::Vehicle, "ambulance-001")
                .unwrap(),
        )
        .unwrap();
        let server_tls = Arc::new(
            build_server_tls(
                &AUTHORITY
                    .issue_credentials(Role::Gateway, SERVER_NAME)
                    .unwrap(),
                None,
            )
            .unwrap(),
        );
        let gateways = (0..node_count)
            .map(|node| vec![get_node_address(node.into())])
            .collect();
        let interfaces = vec![InterfaceConfig::default(); links.len()];
        let client = ClientConfig::new(
            Arc::new(client_tls),
            SERVER_NAME.try_into().unwrap(),
            gateways,
            interfaces,
            [200; 32],
        );
        let servers = (0..node_count).map(|node| {
            ServerConfig::new(
                server_tls.clone(),
                node.into(),
                [node; 32],
                worker_count,
                Duration::from_secs(1 << 30),
            )
        });
        Self {
            links,
            client,
            servers: servers.collect(),
            seed: 0,
        }
    }

    pub fn start(self) -> Network {
        let build = |(index, config)| {
            let pool = AddressPool::new(Ipv4Addr::new(127, 64 + index as u8, 0, 1), 4096);
            Link::new(config, Some(pool), u64::from(self.seed) << 8 | index as u64)
        };
        let mut network = Network {
            now: Duration::ZERO,
            address_generations: vec![0; self.links.len()],
            id_sources: HashMap::new(),
            links: self.links.into_iter().enumerate().map(build).collect(),
            client: Endpoint::new_client(self.client.clone(), [0; 32]),
            client_config: self.client,
            nodes: self
                .servers
                .into_iter()
                .map(|config| Node {
                    config: Arc::new(config),
                    workers: Vec::new(),
                    is_paused: false,
                    max_datagram_size: usize::MAX,
                })
                .collect(),
            client_events: Vec::new(),
            server_events: Vec::new(),
            server_datagrams: Vec::new(),
            capture: None,
            blocked_routes: Vec::new(),
            unreachable_address: None,
            timer_delay: Duration::ZERO,
            next_seed: u64::from(self.seed) << 32,
        };
        (0..network.nodes.len()).for_each(|node| network.restart_node(node));
        network.restart_client();
        network
    }
}

pub fn get_node_address(node: usize) -> SocketAddr {
    (Ipv4Addr::new(127, 0, 0, 1 + node as u8), 4433).into()
}

pub fn get_node_ipv6_address(node: usize) -> SocketAddr {
    (
        Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1 + node as u16),
        4433,
    )
        .into()
}

pub struct Node {
    pub config: Arc<ServerConfig>,
    /// Empty while the node is down.
    pub workers: Vec<Endpoint>,
    /// A paused node loses the datagrams that arrive.
    pub is_paused: bool,
    /// Larger datagrams to the node are lost.
    pub max_datagram_size: usize,
}

/// A connection at a server.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct ServerHandle {
    pub node: usize,
    pub worker: usize,
    pub handle: ConnectionHandle,
}

/// Both ends of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Pair {
    pub client: ConnectionHandle,
    pub server: ServerHandle,
}

pub struct Network {
    pub now: Duration,
    pub links: Vec<Link>,
    pub client: Endpoint,
    pub client_config: ClientConfig,
    pub nodes: Vec<Node>,
    pub client_events: Vec<Event>,
    /// Each with its node and worker.
    pub server_events: Vec<(usize, usize, Event)>,
    /// The destination and length of everything that the servers sent.
    pub server_datagrams: Vec<(SocketAddr, usize)>,
    /// While it is `Some`, every datagram that reaches or leaves a node is appended.
    pub capture: Option<Vec<(Direction, Packet<Vec<u8>>)>>,
    /// Packets are dropped between these links and node addresses.
    pub blocked_routes: Vec<(usize, SocketAddr, Direction)>,
    /// The nodes' packets to this external address are dropped.
    pub unreachable_address: Option<SocketAddr>,
    /// How late the endpoints' timers fire, unless a packet arrives first.
    pub timer_delay: Duration,
    /// How often each link's local address has changed.
    address_generations: Vec<u32>,
    /// The link and address generation from which the client has used each connection ID.
    id_sources: HashMap<[u8; 18], (usize, u32)>,
    next_seed: u64,
}

impl Network {
    pub fn instant(&self) -> Instant {
        Instant::ZERO + self.now
    }

    fn create_seed(&mut self) -> [u8; 32] {
        self.next_seed += 1;
        let mut seed = [0; 32];
        seed[..8].copy_from_slice(&self.next_seed.to_le_bytes());
        seed
    }

    /// Restarts the node, with its configuration but no connections.
    pub fn restart_node(&mut self, node: usize) {
        Arc::make_mut(&mut self.nodes[node].config).unix_time_at_epoch += Duration::from_nanos(1);
        let config = self.nodes[node].config.clone();
        self.nodes[node].workers = (0..config.worker_count)
            .map(|worker| Endpoint::new_server(config.clone(), worker, self.create_seed()))
            .collect();
    }

    pub fn restart_client(&mut self) {
        self.client = Endpoint::new_client(self.client_config.clone(), self.create_seed());
        self.client_events.clear();
        (0..self.links.len()).for_each(|link| {
            self.client
                .set_interface(self.instant(), InterfaceId(link as u16), Some(IPV4))
        });
    }

    /// Changes an interface's state, and tells the client.
    pub fn set_link_up(&mut self, link: usize, is_up: bool) {
        self.address_generations[link] += 1;
        self.links[link].set_up(self.now, is_up);
        self.client.set_interface(
            self.instant(),
            InterfaceId(link as u16),
            is_up.then_some(IPV4),
        );
    }

    /// Starts or ends a silent failure in both directions.
    pub fn set_black_hole(&mut self, link: usize, is_black_hole: bool) {
        Direction::BOTH.into_iter().for_each(|direction| {
            self.links[link].set_black_hole(self.now, direction, is_black_hole)
        });
    }

    pub fn borrow_client(&mut self, handle: ConnectionHandle) -> ConnectionRef<'_> {
        self.client
            .connection(self.instant(), handle)
            .expect("the client holds the connection")
    }

    pub fn borrow_server(&mut self, server: ServerHandle) -> ConnectionRef<'_> {
        let now = self.instant();
        self.nodes[server.node].workers[server.worker]
            .connection(now, server.handle)
            .expect("the server holds the connection")
    }

    /// Dials, and runs until the dial has a result.
    pub fn try_connect(&mut self, class: Class) -> Result<Pair, ConnectionError> {
        let id = self.client.connect(self.instant(), class);
        self.wait_for_dial(id, class)
    }

    pub fn connect_standby(&mut self) -> Pair {
        let id = self.client.connect_standby(self.instant());
        self.wait_for_dial(id, Class::Realtime).unwrap()
    }

    pub fn wait_for_dial(&mut self, id: DialId, class: Class) -> Result<Pair, ConnectionError> {
        let (client_start, server_start) = (self.client_events.len(), self.server_events.len());
        let find_result = |network: &Self| {
            network.client_events[client_start..]
                .iter()
                .find_map(|event| match event {
                    Event::Connected { dial, connection } if *dial == id => Some(Ok(*connection)),
                    Event::ConnectFailed { dial, error } if *dial == id => Some(Err(error.clone())),
                    _ => None,
                })
        };
        assert!(
            self.run_until(Duration::from_secs(60), |network| find_result(network)
                .is_some()),
            "the dial has no result"
        );
        let client = find_result(self).unwrap()?;
        // Several racing handshakes may have been accepted; a datagram shows which one won.
        self.borrow_client(client)
            .send_datagram(Vec::new().into(), class, None)
            .unwrap();
        let find_server = |network: &Self| {
            network.server_events[server_start..]
                .iter()
                .find_map(|(node, worker, event)| match event {
                    Event::Connection(handle, ConnectionEvent::DatagramReceived) => {
                        Some(ServerHandle {
                            node: *node,
                            worker: *worker,
                            handle: *handle,
                        })
                    }
                    _ => None,
                })
        };
        while !self.run_until(Duration::from_secs(1), |network| {
            find_server(network).is_some()
        }) {
            self.borrow_client(client)
                .send_datagram(Vec::new().into(), class, None)
                .unwrap();
        }
        let server = find_server(self).unwrap();
        self.borrow_server(server).set_default_class(class);
        while self.borrow_server(server).receive_datagram().is_some() {}
        Ok(Pair { client, server })
    }

    pub fn connect(&mut self, class: Class) -> Pair {
        self.try_connect(class).expect("the dial succeeds")
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Calls `step` after every change, until it returns true or `timeout` has passed. Returns which.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut step: impl FnMut(&mut Self) -> bool,
    ) -> bool {
        let end = self.now + timeout;
        loop {
            self.process_input();
            self.flush_output();
            let is_done = step(self);
            self.flush_output();
            if is_done || self.now == end {
                return is_done;
            }
            let running = self
                .nodes
                .iter()
                .filter(|node| !node.is_paused)
                .flat_map(|node| &node.workers);
            let timers = running
                .chain([&self.client])
                .filter_map(Endpoint::next_timeout)
                .map(|time| time - Instant::ZERO + self.timer_delay);
            let next = timers
                .chain(self.links.iter().filter_map(Link::next_timeout))
                .fold(end, Duration::min);
            self.now = self.now.max(next);
        }
    }

    /// Hands a datagram to the worker that the socket filter would select.
    pub fn deliver_to_node(
        &mut self,
        source: SocketAddr,
        destination: SocketAddr,
        datagram: &mut [u8],
    ) {
        let now = self.instant();
        if let Some(capture) = &mut self.capture {
            capture.push((
                Direction::Uplink,
                Packet {
                    source,
                    destination,
                    payload: datagram.to_vec(),
                },
            ));
        }
        let node = (0..self.nodes.len())
            .find(|node| {
                [get_node_address(*node), get_node_ipv6_address(*node)].contains(&destination)
            })
            .map(|node| &mut self.nodes[node])
            .filter(|node| datagram.len() <= node.max_datagram_size);
        if let Some(node) = node.filter(|node| !node.is_paused && !node.workers.is_empty()) {
            let worker = node.config.steering().select_worker(datagram).unwrap_or(0);
            let route = FourTuple {
                interface: InterfaceId(0),
                local_ip: Some(destination.ip()),
                remote: source,
            };
            node.workers[usize::from(worker)].handle_datagram(now, route, datagram);
        }
    }

    fn process_input(&mut self) {
        let now = self.instant();
        for index in 0..self.links.len() {
            while let Some(delivery) = self.links[index].poll(self.now) {
                let Packet {
                    source,
                    destination,
                    mut payload,
                } = delivery.packet;
                let is_blocked = |address| {
                    self.blocked_routes
                        .contains(&(index, address, delivery.direction))
                };
                match delivery.direction {
                    _ if is_blocked(source) || is_blocked(destination) => {}
                    Direction::Uplink => self.deliver_to_node(source, destination, &mut payload),
                    Direction::Downlink => {
                        self.client.handle_datagram(
                            now,
                            FourTuple {
                                interface: InterfaceId(index as u16),
                                local_ip: None,
                                remote: source,
                            },
                            &mut payload,
                        );
                    }
                }
            }
        }
        let running = self
            .nodes
            .iter_mut()
            .filter(|node| !node.is_paused)
            .flat_map(|node| &mut node.workers);
        running
            .chain([&mut self.client])
            .for_each(|endpoint| endpoint.handle_timeout(now));
    }

    fn flush_output(&mut self) {
        let now = self.instant();
        let mut buffer = [0; 4 * 1500];
        while let Some(transmit) = self.client.poll_transmit(now, &mut buffer, 4) {
            let link = usize::from(transmit.route.interface.0);
            let source = SocketAddr::new(IpAddr::from([10, 0, link as u8, 2]), 5000);
            for segment in buffer[..transmit.length].chunks(transmit.segment_size) {
                if let Some(id) = find_short_destination(segment) {
                    let source = (link, self.address_generations[link]);
                    let first_source = *self.id_sources.entry(*id).or_insert(source);
                    assert_eq!(
                        source, first_source,
                        "a connection ID is used from two addresses"
                    );
                }
                self.links[link].send(
                    self.now,
                    Direction::Uplink,
                    Packet {
                        source,
                        destination: transmit.route.remote,
                        payload: segment.to_vec(),
                    },
                );
            }
        }
        self.client_events
            .extend(std::iter::from_fn(|| self.client.poll_event()));
        for (index, node) in self
            .nodes
            .iter_mut()
            .enumerate()
            .filter(|(_, node)| !node.is_paused)
        {
            while let Some((target, message)) =
                node.workers.iter_mut().find_map(Endpoint::poll_handover)
            {
                node.workers[usize::from(target)].accept_handover(now, message);
            }
            for (worker_index, worker) in node.workers.iter_mut().enumerate() {
                while let Some(transmit) = worker.poll_transmit(now, &mut buffer, 4) {
                    let destination = transmit.route.remote;
                    let mut link = self.links.iter_mut().find(|link| {
                        link.address_pool()
                            .is_some_and(|pool| pool.contains(destination.ip()))
                    });
                    for segment in buffer[..transmit.length].chunks(transmit.segment_size) {
                        self.server_datagrams.push((destination, segment.len()));
                        let packet = Packet {
                            source: SocketAddr::new(transmit.route.local_ip.unwrap(), 4433),
                            destination,
                            payload: segment.to_vec(),
                        };
                        if let Some(capture) = &mut self.capture {
                            capture.push((Direction::Downlink, packet.clone()));
                        }
                        if let Some(link) = &mut link
                            && self.unreachable_address != Some(destination)
                        {
                            link.send(self.now, Direction::Downlink, packet);
                        }
                    }
                }
                self.server_events.extend(
                    std::iter::from_fn(|| worker.poll_event())
                        .map(|event| (index, worker_index, event)),
                );
            }
        }
    }
}
