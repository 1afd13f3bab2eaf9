//! One thread of the load generator: a part of the fleet on real sockets.
//!
//! A NAT's external addresses are loopback addresses, which `IP_PKTINFO` selects for each datagram,
//! so the thread needs one socket for each external port and none for each vehicle. Every datagram
//! is a message of its own: the backend gets no GRO batch, as it would get none from a paced link.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use hdrhistogram::Histogram;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use trenza::io::{Addresses, DatagramIo, ReceiveBatch, SendBatch, SocketOptions, UdpIo};

use super::clock::Clock;
use crate::fleet::{Datagram, Fleet};
use crate::plan::Plan;
use crate::time::{MILLISECOND, Time};

/// The interval at which a thread serves its sockets. It never waits on them, because the backend
/// would pay for waking it.
const TICK: Time = MILLISECOND;
/// Bounds the work of one visit to a vehicle whose links are all slow.
pub const MAX_LOOKAHEAD: Time = 20 * MILLISECOND;
const RECEIVE_BATCH_SIZE: usize = 32;

pub struct Generator<'a> {
    pub fleet: Fleet<'a>,
    /// By external port, counted from [`Plan::FIRST_PORT`].
    sockets: Vec<UdpIo>,
    poll: Poll,
    /// How late each packet was sent, in microseconds.
    pub lag: Histogram<u64>,
}

impl<'a> Generator<'a> {
    pub fn new(fleet: Fleet<'a>) -> Result<Self> {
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
            fleet,
            sockets: sockets.context("cannot open the load generator's sockets")?,
            poll,
            lag: Histogram::new(3)?,
        })
    }

    pub fn list_ports(&self) -> impl Iterator<Item = u16> {
        self.sockets
            .iter()
            .map(|socket| socket.local_address().port())
    }

    /// Runs until `end`, or until another thread sets `is_aborted`.
    pub fn run(&mut self, clock: Clock, end: Time, is_aborted: &AtomicBool) -> Result<()> {
        let mut events = Events::with_capacity(self.sockets.len());
        let mut incoming = ReceiveBatch::new(RECEIVE_BATCH_SIZE);
        let (mut outgoing, mut output) = (SendBatch::default(), Vec::new());
        clock.sleep_until(0);
        while clock.now() < end && !is_aborted.load(Ordering::Relaxed) {
            let tick = clock.now();
            let next_tick = tick + TICK;
            output.extend(std::iter::from_fn(|| self.fleet.poll_arrival(tick)));
            self.send_datagrams(clock, &mut output, &mut outgoing)?;
            match self.poll.poll(&mut events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                self.receive_datagrams(clock, event.token().0, &mut incoming)?;
            }
            // Vehicles get a share of the time even when the sockets have used up the tick.
            let limit = next_tick.max(clock.now() + TICK / 2);
            self.fleet
                .visit_vehicles(clock.now().min(end - 1), || clock.now() >= limit);
            clock.sleep_until(next_tick);
        }
        Ok(())
    }

    fn receive_datagrams(
        &mut self,
        clock: Clock,
        index: usize,
        batch: &mut ReceiveBatch,
    ) -> Result<()> {
        loop {
            match self.sockets[index].receive(batch) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                result => result?,
            };
            let now = clock.now();
            for (addresses, bytes) in batch.datagrams() {
                let ip = addresses
                    .local_ip
                    .context("a datagram has no destination address")?;
                let destination = SocketAddr::new(ip, Plan::FIRST_PORT + index as u16);
                self.fleet.receive(
                    now,
                    Datagram {
                        source: addresses.remote,
                        destination,
                        payload: bytes.to_vec(),
                    },
                );
            }
            if !batch.is_full() {
                return Ok(());
            }
        }
    }

    /// Sends every datagram of `output`, each of which has the time at which it was due.
    fn send_datagrams(
        &mut self,
        clock: Clock,
        output: &mut Vec<(Time, Datagram)>,
        batch: &mut SendBatch,
    ) -> Result<()> {
        output.sort_by_key(|(_, datagram)| datagram.source.port());
        let port_runs =
            output.chunk_by(|(_, first), (_, second)| first.source.port() == second.source.port());
        for run in port_runs {
            let socket = &mut self.sockets[usize::from(run[0].1.source.port() - Plan::FIRST_PORT)];
            for (index, (_, datagram)) in run.iter().enumerate() {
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
        let now = clock.now();
        for (time, datagram) in output.drain(..) {
            self.fleet.recycle_buffer(datagram.payload);
            self.lag.record((now - time) / 1000)?;
        }
        Ok(())
    }
}
