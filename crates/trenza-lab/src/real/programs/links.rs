//! Joins a vehicle's agent to the near end of its emulated links.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::{Arc, Mutex};

use anyhow::Result;
use rustix::event::{EventfdFlags, eventfd};
use tokio::sync::watch;
use trenza::io::{Addresses, DatagramIo, ReceiveBatch, SendBatch, SocketOptions, UdpIo};
use trenza::{CustomLink, LinkSource};

use crate::fleet::{Datagram, LinkDatagram};
use crate::real::clock::Clock;
use crate::real::system::count_socket_drops;
use crate::time::Time;

const FIRST_LINK_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 1, 1);
/// An agent process sends to these addresses in place of the gateways'.
const FIRST_GATEWAY_IP: Ipv4Addr = Ipv4Addr::new(127, 0, 2, 1);
const RECEIVE_BATCH_SIZE: usize = 32;
const LOCK_ERROR: &str = "a panic ends the process";

/// The source address of the link with `index`, on every vehicle.
pub fn get_link_address(index: usize) -> IpAddr {
    add_to_ip(FIRST_LINK_IP, index)
}

pub fn add_to_ip(first: Ipv4Addr, index: usize) -> IpAddr {
    Ipv4Addr::from_bits(first.to_bits() + index as u32).into()
}

fn find_index(first: Ipv4Addr, count: usize, ip: IpAddr) -> Option<usize> {
    (0..count).find(|index| add_to_ip(first, *index) == ip)
}

/// The datagrams that a shard's agents have sent since its last turn, with their times.
#[derive(Default)]
pub struct Outbox(Mutex<Vec<(Time, LinkDatagram)>>);

impl Outbox {
    pub fn drain_datagrams(&self, consume: impl FnMut((Time, LinkDatagram))) {
        self.0.lock().expect(LOCK_ERROR).drain(..).for_each(consume);
    }
}

/// One link of an agent in this process. Its datagrams pass through memory.
#[derive(Default)]
pub struct MemoryLink(Mutex<Inbox>);

#[derive(Default)]
struct Inbox {
    /// Each socket that the agent opens has the next port.
    port: u16,
    event: Option<Arc<OwnedFd>>,
    datagrams: VecDeque<Datagram>,
}

impl MemoryLink {
    /// The link at `(position, link)` of a shard, which is up while it has an `address`.
    pub fn create_source(
        self: Arc<Self>,
        (position, link): (usize, usize),
        address: watch::Receiver<Option<IpAddr>>,
        outbox: Arc<Outbox>,
        clock: Clock,
    ) -> LinkSource {
        LinkSource::Custom(CustomLink::new(address, move || {
            let event = Arc::new(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?);
            let mut inbox = self.0.lock().expect(LOCK_ERROR);
            let port = inbox.port.wrapping_add(1);
            *inbox = Inbox {
                port,
                event: Some(Arc::clone(&event)),
                datagrams: VecDeque::new(),
            };
            let source = (get_link_address(link), port).into();
            let (inbox, outbox) = (Arc::clone(&self), Arc::clone(&outbox));
            Ok(MemorySocket {
                position,
                link,
                source,
                event,
                inbox,
                outbox,
                clock,
            })
        }))
    }

    pub fn deliver_datagram(&self, datagram: Datagram) -> Result<()> {
        let inbox = &mut *self.0.lock().expect(LOCK_ERROR);
        let is_open = datagram.destination.port() == inbox.port;
        // The agent's socket holds the other reference.
        if let Some(event) = inbox
            .event
            .as_ref()
            .filter(|event| is_open && Arc::strong_count(event) > 1)
        {
            // The runtime is edge-triggered, so each write wakes the reader and the counter is never read.
            if inbox.datagrams.is_empty() {
                rustix::io::write(event, &1_u64.to_ne_bytes())?;
            }
            inbox.datagrams.push_back(datagram);
        }
        Ok(())
    }
}

struct MemorySocket {
    position: usize,
    link: usize,
    source: SocketAddr,
    event: Arc<OwnedFd>,
    inbox: Arc<MemoryLink>,
    outbox: Arc<Outbox>,
    clock: Clock,
}

impl AsFd for MemorySocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.event.as_fd()
    }
}

impl AsRawFd for MemorySocket {
    fn as_raw_fd(&self) -> RawFd {
        self.event.as_raw_fd()
    }
}

impl DatagramIo for MemorySocket {
    fn receive(&mut self, batch: &mut ReceiveBatch) -> io::Result<usize> {
        batch.prepare_receive();
        let mut inbox = self.inbox.0.lock().expect(LOCK_ERROR);
        while let Some(datagram) = inbox.datagrams.pop_front_if(|_| !batch.is_full()) {
            batch.push(
                Addresses {
                    local_ip: None,
                    remote: datagram.source,
                },
                &datagram.payload,
            );
        }
        match batch.message_count() {
            0 => Err(ErrorKind::WouldBlock.into()),
            count => Ok(count),
        }
    }

    fn send(&mut self, batch: &mut SendBatch) -> io::Result<()> {
        if batch.is_empty() {
            return Ok(());
        }
        let now = self.clock.now();
        let datagrams = batch.datagrams().map(|(addresses, bytes)| {
            let datagram = Datagram {
                source: self.source,
                destination: addresses.remote,
                payload: bytes.to_vec(),
            };
            (
                now,
                LinkDatagram {
                    position: self.position,
                    link: self.link,
                    datagram,
                },
            )
        });
        self.outbox.0.lock().expect(LOCK_ERROR).extend(datagrams);
        batch.clear();
        Ok(())
    }
}

/// The links of a `trenza agent` process: one socket that stands for every gateway.
pub struct ProcessLinks {
    socket: UdpIo,
    link_count: usize,
    /// The gateways' real addresses.
    nodes: Vec<SocketAddr>,
    incoming: ReceiveBatch,
    outgoing: SendBatch,
}

impl ProcessLinks {
    pub fn bind(link_count: usize, nodes: &[SocketAddr]) -> Result<Self> {
        let options = SocketOptions {
            device: Some("lo".to_owned()),
            ..SocketOptions::default()
        };
        Ok(Self {
            socket: UdpIo::bind((Ipv4Addr::UNSPECIFIED, 0).into(), &options)?,
            link_count,
            nodes: nodes.to_vec(),
            incoming: ReceiveBatch::new(RECEIVE_BATCH_SIZE),
            outgoing: SendBatch::default(),
        })
    }

    /// The agent's `gateways`.
    pub fn list_gateways(&self) -> Vec<SocketAddr> {
        let port = self.socket.local_address().port();
        (0..self.nodes.len())
            .map(|node| (add_to_ip(FIRST_GATEWAY_IP, node), port).into())
            .collect()
    }

    /// The agent's datagrams that the socket dropped at a full buffer.
    pub fn count_drops(&self) -> Result<u64> {
        count_socket_drops(&[self.socket.local_address().port()])
    }

    /// Passes each datagram that the agent has sent to `consume`, with its link's index.
    pub fn receive_datagrams(&mut self, mut consume: impl FnMut(usize, Datagram)) -> Result<()> {
        loop {
            match self.socket.receive(&mut self.incoming) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            for (Addresses { local_ip, remote }, bytes) in self.incoming.datagrams() {
                let node =
                    local_ip.and_then(|ip| find_index(FIRST_GATEWAY_IP, self.nodes.len(), ip));
                if let Some((link, node)) =
                    find_index(FIRST_LINK_IP, self.link_count, remote.ip()).zip(node)
                {
                    consume(
                        link,
                        Datagram {
                            source: remote,
                            destination: self.nodes[node],
                            payload: bytes.to_vec(),
                        },
                    );
                }
            }
            if !self.incoming.is_full() {
                return Ok(());
            }
        }
    }

    pub fn deliver_datagram(&mut self, datagram: Datagram) -> Result<()> {
        if let Some(node) = self.nodes.iter().position(|node| *node == datagram.source) {
            let addresses = Addresses {
                local_ip: Some(add_to_ip(FIRST_GATEWAY_IP, node)),
                remote: datagram.destination,
            };
            self.outgoing.push(addresses, &datagram.payload);
            self.socket.send(&mut self.outgoing)?;
        }
        Ok(())
    }
}
