//! The sockets of a load generator shard whose backend is on the same machine.
//!
//! A NAT's external addresses are loopback addresses, which `IP_PKTINFO` selects for each datagram,
//! so the shard needs one socket for each external port and none for each vehicle. Every datagram
//! is a message of its own: the backend gets no GRO batch, as it would get none from a paced link.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::time::Duration;

use anyhow::{Context, Result};
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use trenza::io::{Addresses, DatagramIo, ReceiveBatch, SendBatch, SocketOptions, UdpIo};

use super::generator::Sockets;
use super::system::count_socket_drops;
use crate::fleet::Datagram;
use crate::plan::Plan;

const RECEIVE_BATCH_SIZE: usize = 32;

pub struct LoopbackSockets {
    /// By external port, counted from [`Plan::FIRST_PORT`].
    sockets: Vec<UdpIo>,
    poll: Poll,
    events: Events,
    incoming: ReceiveBatch,
    outgoing: SendBatch,
}

impl LoopbackSockets {
    pub fn bind() -> Result<Self> {
        let poll = Poll::new()?;
        let options = SocketOptions {
            device: Some("lo".to_owned()),
            ..SocketOptions::default()
        };
        let bind_socket = |index| {
            let socket = UdpIo::bind((Ipv4Addr::UNSPECIFIED, 0).into(), &options)?;
            poll.registry().register(
                &mut SourceFd(&socket.as_raw_fd()),
                Token(index),
                Interest::READABLE,
            )?;
            anyhow::Ok(socket)
        };
        let sockets: Result<_> = (0..usize::from(Plan::PORT_COUNT))
            .map(bind_socket)
            .collect();
        Ok(Self {
            sockets: sockets.context("cannot open the load generator's sockets")?,
            poll,
            events: Events::with_capacity(usize::from(Plan::PORT_COUNT)),
            incoming: ReceiveBatch::new(RECEIVE_BATCH_SIZE),
            outgoing: SendBatch::default(),
        })
    }
}

impl Sockets for LoopbackSockets {
    fn count_drops(shards: &[&Self]) -> Result<u64> {
        let sockets = shards.iter().flat_map(|shard| &shard.sockets);
        count_socket_drops(&Vec::from_iter(
            sockets.map(|socket| socket.local_address().port()),
        ))
    }

    fn send_datagrams(&mut self, datagrams: &mut [Datagram]) -> Result<()> {
        let batch = &mut self.outgoing;
        datagrams.sort_by_cached_key(|datagram| datagram.source.port());
        for run in datagrams.chunk_by(|first, second| first.source.port() == second.source.port()) {
            let socket = &mut self.sockets[usize::from(run[0].source.port() - Plan::FIRST_PORT)];
            for (index, datagram) in run.iter().enumerate() {
                let addresses = Addresses {
                    local_ip: Some(datagram.source.ip()),
                    remote: datagram.destination,
                };
                batch.push(addresses, &datagram.payload);
                // The only error is a full send buffer, which loopback empties at once.
                while (batch.is_full() || index + 1 == run.len()) && socket.send(batch).is_err() {
                    std::thread::yield_now();
                }
            }
        }
        Ok(())
    }

    fn receive_datagrams(&mut self, mut deliver: impl FnMut(Datagram)) -> Result<()> {
        match self.poll.poll(&mut self.events, Some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        for Token(index) in self.events.iter().map(|event| event.token()) {
            loop {
                match self.sockets[index].receive(&mut self.incoming) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                    result => result?,
                };
                for (addresses, bytes) in self.incoming.datagrams() {
                    let ip = addresses
                        .local_ip
                        .context("a datagram has no destination address")?;
                    deliver(Datagram {
                        source: addresses.remote,
                        destination: SocketAddr::new(ip, Plan::FIRST_PORT + index as u16),
                        payload: bytes.to_vec(),
                    });
                }
                if !self.incoming.is_full() {
                    break;
                }
            }
        }
        Ok(())
    }
}
