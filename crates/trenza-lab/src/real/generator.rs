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

/// A thread with nothing due sleeps until this long after it last woke. It never waits on its
/// sockets, because the backend would pay for waking it.
const TICK: Time = MILLISECOND / 2;
/// Vehicles run for this long at most before the sockets are served.
const MAX_BUSY_TIME: Time = MILLISECOND / 4;
const RECEIVE_BATCH_SIZE: usize = 32;

pub struct Generator<'a> {
    pub fleet: Fleet<'a>,
    /// By external port, counted from [`Plan::FIRST_PORT`].
    sockets: Vec<UdpIo>,
    poll: Poll,
    /// How late each timer ran, in microseconds.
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
        let mut wake_time = 0;
        while clock.now() < end && !is_aborted.load(Ordering::Relaxed) {
            let pass_start = clock.now();
            match self.poll.poll(&mut events, Some(Duration::ZERO)) {
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                result => result?,
            }
            for event in &events {
                self.receive_datagrams(clock, event.token().0, &mut incoming)?;
            }
            self.advance_vehicles(clock, end, &mut output)?;
            self.send_datagrams(&mut output, &mut outgoing);
            if self.fleet.next_timeout() > pass_start {
                clock.sleep_until(wake_time + TICK);
                wake_time = clock.now();
            }
        }
        Ok(())
    }

    fn advance_vehicles(
        &mut self,
        clock: Clock,
        end: Time,
        output: &mut Vec<Datagram>,
    ) -> Result<()> {
        let mut now = clock.now();
        let limit = end.min(now + MAX_BUSY_TIME);
        while now < limit && self.fleet.next_timeout() <= now {
            self.lag.record((now - self.fleet.next_timeout()) / 1000)?;
            self.fleet.advance(now, output);
            now = clock.now();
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

    fn send_datagrams(&mut self, output: &mut Vec<Datagram>, batch: &mut SendBatch) {
        output.sort_by_key(|datagram| datagram.source.port());
        let mut datagrams = output.drain(..).peekable();
        while let Some(Datagram {
            source,
            destination,
            payload,
        }) = datagrams.next()
        {
            batch.push(
                Addresses {
                    local_ip: Some(source.ip()),
                    remote: destination,
                },
                &payload,
            );
            if batch.is_full()
                || datagrams
                    .peek()
                    .is_none_or(|next| next.source.port() != source.port())
            {
                let socket = &mut self.sockets[usize::from(source.port() - Plan::FIRST_PORT)];
                // The only error is a full send buffer, which loopback empties at once.
                while socket.send(batch).is_err() {
                    std::thread::yield_now();
                }
            }
        }
    }
}
