//! A second NAT behind the emulated ones: a host has one IP address, so each external address and
//! port of an emulated NAT becomes one port of the host.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use anyhow::{Context, Result};
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token};
use rustc_hash::FxHashMap;

use crate::fleet::Datagram;
use crate::real::generator::Sockets;
use crate::real::system::count_socket_drops;

const EVENT_CAPACITY: usize = 256;

pub struct Ports {
    host_ip: Ipv4Addr,
    /// Each socket with the emulated address that it stands for. None is closed, so a node's packet
    /// to an expired mapping is still counted.
    sockets: Vec<(UdpSocket, SocketAddr)>,
    indices: FxHashMap<SocketAddr, usize>,
    poll: Poll,
    events: Events,
    buffer: Vec<u8>,
    /// Datagrams that the kernel did not accept.
    failed_send_count: u64,
}

impl Ports {
    pub fn new(host_ip: Ipv4Addr) -> Result<Self> {
        Ok(Self {
            host_ip,
            sockets: Vec::new(),
            indices: FxHashMap::default(),
            poll: Poll::new()?,
            events: Events::with_capacity(EVENT_CAPACITY),
            buffer: vec![0; usize::from(u16::MAX)],
            failed_send_count: 0,
        })
    }

    fn send_datagram(&mut self, datagram: &Datagram) -> Result<()> {
        let index = match self.indices.get(&datagram.source) {
            Some(index) => *index,
            None => self.open_socket(datagram.source).with_context(|| {
                format!(
                    "cannot open socket {} of a thread on {}",
                    self.sockets.len(),
                    self.host_ip
                )
            })?,
        };
        let result = self.sockets[index]
            .0
            .send_to(&datagram.payload, datagram.destination);
        self.failed_send_count += u64::from(result.is_err());
        Ok(())
    }

    fn open_socket(&mut self, emulated_address: SocketAddr) -> Result<usize> {
        let (mut socket, index) = (
            UdpSocket::bind((self.host_ip, 0).into())?,
            self.sockets.len(),
        );
        self.poll
            .registry()
            .register(&mut socket, Token(index), Interest::READABLE)?;
        self.sockets.push((socket, emulated_address));
        self.indices.insert(emulated_address, index);
        Ok(index)
    }
}

impl Sockets for Ports {
    fn count_drops(shards: &[&Self]) -> Result<u64> {
        let sockets = shards.iter().flat_map(|shard| &shard.sockets);
        let ports = sockets.filter_map(|(socket, _)| Some(socket.local_addr().ok()?.port()));
        let failed_send_count: u64 = shards.iter().map(|shard| shard.failed_send_count).sum();
        Ok(failed_send_count + count_socket_drops(&Vec::from_iter(ports))?)
    }

    fn send_datagrams(&mut self, datagrams: &mut [Datagram]) -> Result<()> {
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
            let (socket, destination) = &self.sockets[event.token().0];
            loop {
                let (length, source) = match socket.recv_from(&mut self.buffer) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    result => result?,
                };
                deliver(Datagram {
                    source,
                    destination: *destination,
                    payload: self.buffer[..length].to_vec(),
                });
            }
        }
        Ok(())
    }
}
