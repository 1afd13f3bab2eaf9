//! The Ethernet destination of each datagram, from the kernel's routes and neighbours.

use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use super::frame::Mac;
use super::netlink::Netlink;

/// A changed route or neighbour takes effect after this time, within the recovery bound of 1 s.
const ENTRY_LIFETIME: Duration = Duration::from_millis(500);

pub struct NextHops {
    netlink: Netlink,
    interface_index: u32,
    /// By source and destination. `None` if the route does not use the interface.
    routes: HashMap<(IpAddr, IpAddr), Option<IpAddr>>,
    /// `None` while the kernel has not resolved it.
    neighbours: HashMap<IpAddr, Option<Mac>>,
    expiry: Instant,
}

impl NextHops {
    pub fn new(interface_index: u32) -> io::Result<Self> {
        Ok(Self {
            netlink: Netlink::open()?,
            interface_index,
            routes: HashMap::new(),
            neighbours: HashMap::new(),
            expiry: Instant::now(),
        })
    }

    pub fn expire_entries(&mut self, now: Instant) {
        if now >= self.expiry {
            self.routes.clear();
            self.neighbours.clear();
            self.expiry = now + ENTRY_LIFETIME;
        }
    }

    /// `None` means that the kernel must send the datagram.
    ///
    /// So it does the first one to each neighbour in an entry's lifetime, because the kernel resolves
    /// and probes only the neighbours that it sends to.
    pub fn find_mac(&mut self, source: IpAddr, destination: IpAddr) -> Option<Mac> {
        let (netlink, index) = (&mut self.netlink, self.interface_index);
        let route = self.routes.entry((source, destination));
        let next_hop =
            (*route.or_insert_with(|| netlink.find_next_hop(index, source, destination)))?;
        if let Some(mac) = self.neighbours.get(&next_hop) {
            return *mac;
        }
        self.neighbours
            .insert(next_hop, netlink.find_neighbour(index, next_hop));
        None
    }
}
