//! Moves packets between the sockets and the links.

use std::{
    collections::{HashMap, HashSet},
    io,
    net::{IpAddr, Ipv4Addr},
    sync::Arc,
    time::{Duration, Instant},
};

use super::{
    Relay, RelayError, RelayLink, RelayRoute, RelayStats,
    registry::{Poller, Sockets},
    socket::Role,
};
use crate::{AddressPool, Delivery, Direction, Link, Packet};

/// Packets read from one socket before the others and the timers get their turn.
const RECEIVE_BATCH_SIZE: usize = 64;
/// How long a socket outlives its mapping, so that the server gets no ICMP error for late packets
/// and the kernel does not give the same port to the next mapping.
const SOCKET_RETENTION: Duration = Duration::from_secs(30);
/// Bounds the sockets that the live mappings of one link hold.
const MAX_MAPPING_COUNT: u16 = 4096;

#[derive(Debug)]
pub(super) struct Forwarder {
    /// The index of a route is also the key of its listening socket.
    pub routes: Vec<RelayRoute>,
    pub links: Vec<Link>,
    pub stats: RelayStats,
    pub is_stopped: bool,
    /// The key `None` holds the link for unlisted sources.
    link_indexes: HashMap<Option<IpAddr>, usize>,
    sockets: Sockets,
    next_cleanup_time: Duration,
}

impl Forwarder {
    pub fn new(
        poller: Arc<Poller>,
        routes: &[RelayRoute],
        links: Vec<RelayLink>,
    ) -> Result<Self, RelayError> {
        if links.len() > Relay::MAX_LINK_COUNT {
            return Err(RelayError::TooManyLinks(links.len()));
        }
        let link_indexes = index_sources(&links)?;
        let mut sockets = Sockets::new(poller);
        let routes = routes.iter().map(|&RelayRoute { listen, target }| {
            let bound = sockets.bind(listen, Role::Listener { target });
            let (_, listen) = bound.map_err(|error| RelayError::Listen(listen, error))?;
            Ok(RelayRoute { listen, target })
        });
        Ok(Self {
            routes: routes.collect::<Result<_, RelayError>>()?,
            links: links
                .into_iter()
                .zip(0..)
                .map(|(link, index)| Link::new(link.config, Some(create_pool(index)), link.seed))
                .collect(),
            stats: RelayStats::default(),
            is_stopped: false,
            link_indexes,
            sockets,
            next_cleanup_time: SOCKET_RETENTION,
        })
    }

    pub fn receive_packets(&mut self, start: Instant, key: usize, buffer: &mut [u8]) {
        let Some(socket) = self.sockets.get_mut(key) else {
            return;
        };
        for _ in 0..RECEIVE_BATCH_SIZE {
            let Some(received) = socket.receive(buffer) else {
                return;
            };
            self.stats.failed_packets += u64::from(received.overflow_count);
            let source = received.source;
            let (direction, destination, index) = match socket.role {
                Role::Listener { target } => {
                    let mut candidates = [Some(source.ip()), None].into_iter();
                    let index = candidates.find_map(|ip| self.link_indexes.get(&ip).copied());
                    self.stats.unmatched_packets += u64::from(index.is_none());
                    (Direction::Uplink, target, index)
                }
                Role::External { address, .. } => {
                    let is_holder = |link: &Link| {
                        link.address_pool()
                            .is_some_and(|pool| pool.contains(address.ip()))
                    };
                    (
                        Direction::Downlink,
                        address,
                        self.links.iter().position(is_holder),
                    )
                }
            };
            if let Some(index) = index {
                let payload = buffer[..received.length].to_vec();
                let packet = Packet {
                    source,
                    destination,
                    payload,
                };
                // The relay's own lag then uses up the link's delay instead of adding to it.
                let arrival = start.elapsed().saturating_sub(received.wait);
                self.links[index].send(arrival, direction, packet);
            }
        }
    }

    /// Sends the packets that have crossed their links, and returns the time of the next one.
    pub fn deliver_packets(&mut self, start: Instant) -> Option<Duration> {
        let now = start.elapsed();
        for index in 0..self.links.len() {
            while let Some(delivery) = self.links[index].poll(now) {
                if self.send_packet(&delivery).is_err() {
                    self.stats.failed_packets += 1;
                    continue;
                }
                let lag = start.elapsed().saturating_sub(delivery.time);
                self.stats.forwarded_packets += 1;
                self.stats.late_packets += u64::from(lag > RelayStats::LATE_THRESHOLD);
                self.stats.max_lag = self.stats.max_lag.max(lag);
            }
        }
        if now >= self.next_cleanup_time {
            self.close_unused_sockets(now);
        }
        self.links.iter().filter_map(Link::next_timeout).min()
    }

    fn send_packet(&mut self, delivery: &Delivery<Vec<u8>>) -> io::Result<usize> {
        let Packet {
            source,
            destination,
            ref payload,
        } = delivery.packet;
        let socket = match delivery.direction {
            Direction::Uplink => self
                .sockets
                .open_external(delivery.time, source, destination)?,
            Direction::Downlink => {
                let key = self.routes.iter().position(|route| {
                    route.target == source && route.listen.is_ipv4() == destination.is_ipv4()
                });
                let entry = key.and_then(|key| self.sockets.get_mut(key));
                &entry.ok_or(io::ErrorKind::AddrNotAvailable)?.udp
            }
        };
        socket.send_to(payload, destination)
    }

    fn close_unused_sockets(&mut self, now: Duration) {
        let links = self.links.iter_mut();
        let mapped: HashSet<_> = links
            .flat_map(|link| link.list_external_addresses(now))
            .collect();
        self.sockets.retain_external(|address, last_send_time| {
            mapped.contains(&address) || now < last_send_time + SOCKET_RETENTION
        });
        self.next_cleanup_time = now + Duration::from_secs(1);
    }
}

fn index_sources(links: &[RelayLink]) -> Result<HashMap<Option<IpAddr>, usize>, RelayError> {
    let mut indexes = HashMap::new();
    for (index, link) in links.iter().enumerate() {
        let wildcard = link.sources.is_empty().then_some(None);
        for source in link.sources.iter().copied().map(Some).chain(wildcard) {
            if indexes.insert(source, index).is_some() {
                return Err(RelayError::DuplicateSource(source));
            }
        }
    }
    Ok(indexes)
}

/// Hosts 1 to 254 of one /24 for each link.
fn create_pool(link_index: u32) -> AddressPool {
    let first_address = Ipv4Addr::new(127, 128, 0, 1).to_bits() + (link_index << 8);
    AddressPool {
        ports: 1..=MAX_MAPPING_COUNT,
        ..AddressPool::new(Ipv4Addr::from_bits(first_address), 254)
    }
}
