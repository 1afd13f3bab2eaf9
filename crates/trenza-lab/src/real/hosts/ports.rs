//! A second NAT behind the emulated ones: a host has one IP address, so each external address and
//! port of an emulated NAT becomes a port of the host.
//!
//! Invariant: to one node, a port of the host stands for one emulated address. The emulated NATs use
//! a new port for each node, so those of one IP address share a port, or a large cluster would exhaust them.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;
use slab::Slab;

use crate::fleet::Datagram;
use crate::plan::Plan;
use crate::real::generator::Sockets;
use crate::real::system::count_socket_drops;

const EVENT_CAPACITY: usize = 256;
const MAX_BIND_ATTEMPT_COUNT: usize = 1000;

pub struct Ports {
    host_ip: Ipv4Addr,
    /// Has an empty file for each port that any share on this host has used.
    port_directory: PathBuf,
    mappings: Slab<Mapping>,
    /// The index of the mapping for each emulated address and node.
    indices: FxHashMap<(SocketAddr, SocketAddr), usize>,
    /// The index of the newest mapping of each emulated IP address.
    newest_indices: FxHashMap<IpAddr, usize>,
    /// A socket is closed after one or two such periods without a packet in either direction.
    idle_timeout: Duration,
    last_sweep: Instant,
    poll: Poll,
    events: Events,
    buffer: Vec<u8>,
    /// Datagrams that the kernel did not accept, or that a socket dropped before it was closed.
    dropped_count: u64,
}

struct Mapping {
    socket: UdpSocket,
    /// The emulated address that it stands for, by node.
    emulated_addresses: FxHashMap<SocketAddr, SocketAddr>,
    /// Whether it has carried a packet since the last sweep.
    is_active: bool,
}

/// The longest time for which a NAT of `plan` keeps an unused mapping.
pub fn find_nat_timeout(plan: &Plan) -> Duration {
    let links = (0..plan.vehicles.len()).flat_map(|vehicle| plan.plan_links(vehicle));
    let states = links.flat_map(|link| link.states);
    let timeouts = states.map(|state| state.config.nat_idle_timeout);
    timeouts.max().unwrap_or_default()
}

impl Ports {
    pub fn new(host_ip: Ipv4Addr, idle_timeout: Duration, run_directory: &Path) -> Result<Self> {
        let port_directory = run_directory.join(format!("ports-{host_ip}"));
        fs::create_dir_all(&port_directory)?;
        Ok(Self {
            host_ip,
            port_directory,
            mappings: Slab::new(),
            indices: FxHashMap::default(),
            newest_indices: FxHashMap::default(),
            idle_timeout,
            last_sweep: Instant::now(),
            poll: Poll::new()?,
            events: Events::with_capacity(EVENT_CAPACITY),
            buffer: vec![0; usize::from(u16::MAX)],
            dropped_count: 0,
        })
    }

    fn send_datagram(&mut self, datagram: &Datagram) -> Result<()> {
        let (source, node) = (datagram.source, datagram.destination);
        let index = match self.indices.get(&(source, node)) {
            Some(index) => *index,
            None => self.assign_mapping(source, node).with_context(|| {
                format!(
                    "cannot open socket {} of a thread on {}",
                    self.mappings.len(),
                    self.host_ip
                )
            })?,
        };
        let mapping = &mut self.mappings[index];
        mapping.is_active = true;
        let result = (mapping.socket).send_to(&datagram.payload, datagram.destination);
        self.dropped_count += u64::from(result.is_err());
        Ok(())
    }

    fn assign_mapping(&mut self, source: SocketAddr, node: SocketAddr) -> Result<usize> {
        let newest = self.newest_indices.get(&source.ip()).copied();
        let is_free = |index: &usize| !self.mappings[*index].emulated_addresses.contains_key(&node);
        let index = match newest.filter(is_free) {
            Some(index) => index,
            None => self.open_socket()?,
        };
        self.mappings[index].emulated_addresses.insert(node, source);
        self.indices.insert((source, node), index);
        self.newest_indices.insert(source.ip(), index);
        Ok(index)
    }

    fn open_socket(&mut self) -> Result<usize> {
        let mut socket = self.bind_unused_port()?;
        let index = self.mappings.vacant_key();
        self.poll
            .registry()
            .register(&mut socket, Token(index), Interest::READABLE)?;
        self.mappings.insert(Mapping {
            socket,
            emulated_addresses: FxHashMap::default(),
            is_active: true,
        });
        Ok(index)
    }

    /// A node may probe an abandoned address for minutes. If another vehicle had its port by then, that
    /// would count as amplification.
    fn bind_unused_port(&self) -> Result<UdpSocket> {
        for _ in 0..MAX_BIND_ATTEMPT_COUNT {
            let socket = UdpSocket::bind((self.host_ip, 0).into())?;
            let name = socket.local_addr()?.port().to_string();
            match File::create_new(self.port_directory.join(name)) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                result => return Ok(result.map(|_| socket)?),
            }
        }
        bail!("the run has used all of this host's ephemeral ports; use more hosts")
    }

    /// Each rebinding leaves a socket behind, so a long run would use up the file descriptors.
    fn close_idle_sockets(&mut self) -> Result<()> {
        let mappings = self.mappings.iter().map(|(_, mapping)| mapping);
        self.dropped_count += count_mapping_drops(mappings.filter(|mapping| !mapping.is_active))?;
        // A child process holds a copy of each descriptor until its `exec`, which would keep it registered.
        for (_, mapping) in self.mappings.iter_mut().filter(|(_, each)| !each.is_active) {
            self.poll.registry().deregister(&mut mapping.socket)?;
        }
        (self.mappings).retain(|_, mapping| std::mem::take(&mut mapping.is_active));
        (self.indices).retain(|_, index| self.mappings.contains(*index));
        (self.newest_indices).retain(|_, index| self.mappings.contains(*index));
        self.last_sweep = Instant::now();
        Ok(())
    }
}

fn count_mapping_drops<'a>(mappings: impl Iterator<Item = &'a Mapping>) -> Result<u64> {
    let ports = mappings.filter_map(|mapping| Some(mapping.socket.local_addr().ok()?.port()));
    match Vec::from_iter(ports).as_slice() {
        // Reading the kernel's table takes milliseconds, in which the thread sends nothing.
        [] => Ok(0),
        ports => count_socket_drops(ports),
    }
}

impl Sockets for Ports {
    fn count_drops(shards: &[&Self]) -> Result<u64> {
        let mappings = shards.iter().flat_map(|shard| &shard.mappings);
        let dropped_count: u64 = shards.iter().map(|shard| shard.dropped_count).sum();
        Ok(dropped_count + count_mapping_drops(mappings.map(|(_, mapping)| mapping))?)
    }

    fn send_datagrams(&mut self, datagrams: &mut [Datagram]) -> Result<()> {
        if self.last_sweep.elapsed() > self.idle_timeout {
            self.close_idle_sockets()?;
        }
        datagrams
            .iter()
            .try_for_each(|datagram| self.send_datagram(datagram))
    }

    fn receive_datagrams(&mut self, mut deliver: impl FnMut(Datagram)) -> Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for event in &self.events {
            let mapping = &mut self.mappings[event.token().0];
            mapping.is_active = true;
            loop {
                let (length, source) = match mapping.socket.recv_from(&mut self.buffer) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    result => result?,
                };
                let Some(&destination) = mapping.emulated_addresses.get(&source) else {
                    continue;
                };
                deliver(Datagram {
                    source,
                    destination,
                    payload: self.buffer[..length].to_vec(),
                });
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;

    #[test]
    fn shares_of_one_host_never_reuse_a_port() {
        let directory = tempfile::tempdir().unwrap();
        let shares = [(); 2]
            .map(|()| Ports::new(Ipv4Addr::LOCALHOST, Duration::MAX, directory.path()).unwrap());
        let bind_and_close =
            |share: &Ports| share.bind_unused_port().unwrap().local_addr().unwrap();
        assert!(
            shares
                .iter()
                .cycle()
                .take(1500)
                .map(bind_and_close)
                .all_unique()
        );
    }

    #[test]
    fn addresses_for_different_nodes_share_a_port_and_get_their_own_replies() {
        let nodes = [(); 3].map(|()| std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap());
        let directory = tempfile::tempdir().unwrap();
        let mut ports = Ports::new(Ipv4Addr::LOCALHOST, Duration::MAX, directory.path()).unwrap();
        // The last address is a rebinding, which the first node must see as a new port.
        let senders = Vec::from_iter((1..=4).zip(nodes.iter().cycle()));
        let (mut host_addresses, mut expected, mut replies) = (Vec::new(), Vec::new(), Vec::new());
        for (port, node) in senders {
            let datagram = Datagram {
                source: (Ipv4Addr::new(127, 8, 0, 1), port).into(),
                destination: node.local_addr().unwrap(),
                payload: vec![0],
            };
            expected.push((datagram.source, datagram.destination));
            ports.send_datagrams(&mut [datagram]).unwrap();
            let host_address = node.recv_from(&mut [0]).unwrap().1;
            node.send_to(&[0], host_address).unwrap();
            host_addresses.push(host_address);
        }
        assert!(host_addresses[..3].iter().all_equal());
        assert_ne!(host_addresses[3], host_addresses[0]);
        let deadline = Instant::now() + Duration::from_secs(10);
        while replies.len() < expected.len() && Instant::now() < deadline {
            let add_reply = |reply: Datagram| replies.push((reply.destination, reply.source));
            ports.receive_datagrams(add_reply).unwrap();
        }
        replies.sort();
        assert_eq!(replies, expected);
    }

    #[test]
    fn sockets_of_abandoned_mappings_are_closed_and_an_active_one_keeps_its_port() {
        let node = std::net::UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let mut ports = Ports::new(Ipv4Addr::LOCALHOST, Duration::MAX, directory.path()).unwrap();
        let send_from = |ports: &mut Ports, port| {
            let datagram = Datagram {
                source: (Ipv4Addr::new(127, 8, 0, 1), port).into(),
                destination: node.local_addr().unwrap(),
                payload: vec![0],
            };
            ports.send_datagrams(&mut [datagram]).unwrap();
            node.recv_from(&mut [0]).unwrap().1
        };
        let expected = send_from(&mut ports, 1);
        for abandoned_port in 2..10 {
            send_from(&mut ports, abandoned_port);
            ports.close_idle_sockets().unwrap();
            assert_eq!(send_from(&mut ports, 1), expected);
            assert_eq!([ports.mappings.len(), ports.indices.len()], [2, 2]);
        }
    }
}
