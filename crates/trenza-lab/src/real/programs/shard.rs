//! One thread of the load generator: it runs agents, their applications and their emulated links.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::task::JoinSet;
use trenza_proto::EndpointStats;

use super::application::Application;
use super::config::Installation;
use super::links::{MemoryLink, Outbox, ProcessLinks, add_to_ip};
use super::tunnel::get_service_address;
use super::vehicle::{Vehicle, list_flows};
use crate::fleet::LinkDatagram;
use crate::namespace::{Namespace, run_in};
use crate::plan::{Flow, Plan, Protocol, Route};
use crate::real::generator::{Generator, Sockets};

/// Each forward of a shard listens on the next address from this one.
const FIRST_FORWARD_IP: Ipv4Addr = Ipv4Addr::new(127, 16, 0, 1);
/// The runtime rounds this wait between two turns up to its tick of 1 ms.
const TURN_INTERVAL: Duration = Duration::from_micros(1);
/// Hashing a file must not take a core from a thread that has packets to send.
const BLOCKING_THREAD_NICENESS: i32 = 10;
const BLOCKING_THREAD_COUNT: usize = 2;

enum Links {
    Memory(Vec<Arc<MemoryLink>>),
    /// With the namespace of its socket.
    Process(Box<ProcessLinks>, Option<Arc<Namespace>>),
}

pub struct Shard {
    application: &'static Application,
    vehicles: Vec<Vehicle>,
    /// In the order of the generator's vehicles.
    links: Vec<Links>,
    /// While these are open, no other shard or run is given the ports that the forwards use.
    tcp_reservation: TcpListener,
    udp_reservation: UdpSocket,
    forward_count: usize,
}

/// Whether `vehicle` crashes, or is among the first `count` of its group.
fn needs_process(plan: &Plan, vehicle: usize, count: usize) -> bool {
    let own = &plan.vehicles[vehicle];
    let first_of_group = plan
        .vehicles
        .partition_point(|other| other.group < own.group);
    vehicle - first_of_group < count || own.uptimes.iter().any(|uptime| uptime.end < plan.duration)
}

impl Shard {
    /// Configures the agents of the vehicles with these `indices`, for the gateways at `nodes`.
    pub fn new(
        application: &'static Application,
        installation: &Installation,
        indices: &[usize],
        nodes: &[SocketAddr],
    ) -> Result<Self> {
        let mut shard = Self {
            application,
            vehicles: Vec::new(),
            links: Vec::new(),
            tcp_reservation: TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?,
            udp_reservation: UdpSocket::bind((Ipv4Addr::LOCALHOST, 0))?,
            forward_count: 0,
        };
        for &index in indices {
            (shard.add_vehicle(installation, index, nodes))
                .with_context(|| format!("cannot configure vehicle {index}"))?;
        }
        Ok(shard)
    }

    fn add_vehicle(
        &mut self,
        installation: &Installation,
        index: usize,
        nodes: &[SocketAddr],
    ) -> Result<()> {
        let (application, options) = (self.application, &installation.options);
        let plan = &application.plan;
        let link_count = plan.get_group(index).links.len();
        let mut gateways = nodes.to_vec();
        let namespace = plan
            .has_tunnel()
            .then(Namespace::create)
            .transpose()?
            .map(Arc::new);
        self.links
            .push(if needs_process(plan, index, options.agent_process_count) {
                let links = run_in(namespace.as_deref(), || {
                    ProcessLinks::bind(link_count, nodes)
                })?;
                gateways = links.list_gateways();
                Links::Process(Box::new(links), namespace.clone())
            } else {
                Links::Memory((0..link_count).map(|_| Arc::default()).collect())
            });
        let (mut forwards, mut destinations) = (Vec::<(SocketAddr, Flow)>::new(), Vec::new());
        for flow in list_flows(plan, index, 0) {
            let shared = (forwards.iter())
                .find(|(_, other)| !options.forward_per_flow && other.profile == flow.profile);
            destinations.push(match shared {
                _ if matches!(flow.route, Route::Tunnel(_)) => {
                    get_service_address(flow.profile.priority)
                }
                Some((address, _)) => *address,
                None => {
                    let address = self.allocate_address(&flow)?;
                    forwards.push((address, flow));
                    address
                }
            });
        }
        let agent = installation.configure_agent(plan, index, &gateways, &forwards)?;
        self.vehicles.push(Vehicle {
            application,
            index,
            agent,
            namespace,
            destinations,
        });
        Ok(())
    }

    fn allocate_address(&mut self, flow: &Flow) -> Result<SocketAddr> {
        let reserved = match flow.route.protocol() {
            Some(Protocol::Udp) => self.udp_reservation.local_addr()?,
            _ => self.tcp_reservation.local_addr()?,
        };
        self.forward_count += 1;
        Ok((
            add_to_ip(FIRST_FORWARD_IP, self.forward_count - 1),
            reserved.port(),
        )
            .into())
    }

    /// The datagrams of agent processes that were dropped before they reached a link.
    pub fn count_drops(&self) -> Result<u64> {
        let count_drops = |links: &Links| match links {
            Links::Memory(_) => Ok(0),
            Links::Process(links, namespace) => {
                run_in(namespace.as_deref(), || links.count_drops())
            }
        };
        self.links.iter().map(count_drops).sum()
    }

    /// Runs to the end of the plan, and returns the summed counters of the agents in this process.
    pub fn run(&mut self, generator: &mut Generator<impl Sockets>) -> Result<EndpointStats> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .max_blocking_threads(BLOCKING_THREAD_COUNT)
            // A thread may always lower its own priority.
            .on_thread_start(|| _ = rustix::process::nice(BLOCKING_THREAD_NICENESS))
            .build()?;
        generator.fleet.use_external_processes();
        runtime.block_on(async {
            let (outbox, mut tasks) = (Arc::<Outbox>::default(), JoinSet::new());
            let (endpoint_sender, endpoints) = mpsc::channel();
            for (position, (vehicle, links)) in self.vehicles.drain(..).zip(&self.links).enumerate()
            {
                let sender = endpoint_sender.clone();
                let on_start = move |endpoint| drop(sender.send(endpoint));
                match links {
                    Links::Memory(links) => tasks.spawn(vehicle.run_embedded(
                        position,
                        links.clone(),
                        Arc::clone(&outbox),
                        on_start,
                    )),
                    Links::Process(..) => tasks.spawn(vehicle.run_processes()),
                };
            }
            self.application.sleep_until(0).await;
            while self.application.clock.now() < self.application.plan.duration {
                let next_turn = tokio::time::sleep(TURN_INTERVAL);
                self.run_turn(generator, &outbox)?;
                tasks.try_join_next().map_or(Ok(()), |result| result?)?;
                // The agents must run even if the next turn is already due.
                tokio::join!(next_turn, tokio::task::yield_now());
            }
            let mut stats = EndpointStats::default();
            endpoints
                .try_iter()
                .for_each(|endpoint| stats += endpoint.stats());
            Ok(stats)
        })
    }

    fn run_turn(&mut self, generator: &mut Generator<impl Sockets>, outbox: &Outbox) -> Result<()> {
        let (clock, end) = (self.application.clock, self.application.plan.duration);
        let fleet = &mut generator.fleet;
        outbox.drain_datagrams(|(time, datagram)| fleet.send_uplink(time, datagram));
        for (position, links) in self.links.iter_mut().enumerate() {
            if let Links::Process(links, _) = links {
                links.receive_datagrams(|link, datagram| {
                    fleet.send_uplink(
                        clock.now(),
                        LinkDatagram {
                            position,
                            link,
                            datagram,
                        },
                    )
                })?;
            }
        }
        generator.run_turn(clock, end, end)?;
        for LinkDatagram {
            position,
            link,
            datagram,
        } in generator.fleet.drain_downlink()
        {
            match &mut self.links[position] {
                Links::Memory(links) => links[link].deliver_datagram(datagram)?,
                Links::Process(links, _) => links.deliver_datagram(datagram)?,
            }
        }
        Ok(())
    }
}
