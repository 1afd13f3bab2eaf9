//! Video as datagrams through a UDP forward or the tunnel. Each has a header and a part of one frame.

use std::io::ErrorKind;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use anyhow::Result;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Token};
use nix::sys::socket::{setsockopt, sockopt};
use rustc_hash::FxHashMap;
use tokio::net::UdpSocket;
use trenza::io::{DatagramIo, ReceiveBatch, UdpIo};

use super::application::Application;
use crate::namespace::{Namespace, run_in};
use crate::plan::{Flow, FlowId, Route};
use crate::recording::{Event, EventKind};
use crate::time::{MILLISECOND, Time};
use crate::workload::Header;
use crate::workload::content::fill_content;

/// The size of seven MPEG transport stream packets, which video programs put in one datagram.
const DATAGRAM_BYTES: usize = 1316;
const PAYLOAD_BYTES: u64 = (DATAGRAM_BYTES - Header::LENGTH) as u64;
/// As many datagrams as one segmented message can hold.
const MAX_MESSAGE_BYTES: usize = 49 * DATAGRAM_BYTES;
const RECEIVE_BATCH_SIZE: usize = 64;
/// Consecutive datagrams of a frame are logged as one read, unless they span this long.
const MAX_READ_INTERVAL: Time = 50 * MILLISECOND;

/// Sends each frame of `flow` from the vehicle's `namespace` to `address`, all its datagrams at once.
pub async fn send_frames(
    application: &Application,
    flow: Flow,
    address: SocketAddr,
    namespace: Option<Arc<Namespace>>,
) -> Result<()> {
    let ip = match flow.route {
        Route::Tunnel(_) => Ipv4Addr::UNSPECIFIED,
        _ => Ipv4Addr::LOCALHOST,
    };
    let socket = run_in(namespace.as_deref(), || {
        Ok(std::net::UdpSocket::bind((ip, 0))?)
    })?;
    socket.set_nonblocking(true)?;
    let socket = UdpSocket::from_std(socket)?;
    setsockopt(&socket, sockopt::UdpGsoSegment, &(DATAGRAM_BYTES as i32))?;
    let mut offset = 0;
    loop {
        application.wait_for_data(&flow, offset, 0).await;
        let frame_end = flow.find_stream_end(offset);
        let mut message = Vec::with_capacity(MAX_MESSAGE_BYTES);
        while offset < frame_end && message.len() < MAX_MESSAGE_BYTES {
            message.extend(
                Header {
                    flow: flow.id,
                    attempt: 0,
                    offset,
                }
                .encode()
                .to_be_bytes(),
            );
            let (start, length) = (message.len(), PAYLOAD_BYTES.min(frame_end - offset));
            message.resize(start + length as usize, 0);
            fill_content(flow.seed, offset, &mut message[start..]);
            offset += length;
        }
        socket.send_to(&message, address).await?;
    }
}

/// The datagrams of one flow from one source port, within which the programs keep their order.
struct Source {
    flow: Flow,
    /// The bytes that were read and are not yet logged. The next datagram must not start before their end.
    unlogged: Range<u64>,
    last_read: Time,
    last_logged_read: Time,
}

impl Source {
    fn log_reads(&mut self, application: &Application) {
        if !self.unlogged.is_empty() {
            let kind = EventKind::Read(self.unlogged.clone());
            application.append_event(&Event {
                time: self.last_read,
                flow: self.flow.id,
                attempt: 0,
                kind,
            });
            self.unlogged.start = self.unlogged.end;
            self.last_logged_read = self.last_read;
        }
    }

    fn read_payload(&mut self, application: &Application, now: Time, offset: u64, payload: &[u8]) {
        if offset < self.unlogged.end {
            let description = format!("repeated or reordered datagram at offset {offset}");
            return application.record_integrity_error(self.flow.id, description);
        }
        if !application.verify_content(&self.flow, offset, payload) {
            return;
        }
        let frame_end = self.flow.find_stream_end(offset);
        if payload.len() as u64 != PAYLOAD_BYTES.min(frame_end - offset) {
            let description = format!(
                "the datagram at offset {offset} has {} bytes",
                payload.len()
            );
            return application.record_integrity_error(self.flow.id, description);
        }
        if offset > self.unlogged.end || now >= self.last_read + MAX_READ_INTERVAL {
            self.log_reads(application);
            self.unlogged.start = offset;
        }
        (self.unlogged.end, self.last_read) = (offset + payload.len() as u64, now);
        if self.unlogged.end == frame_end || now >= self.last_logged_read + MAX_READ_INTERVAL {
            self.log_reads(application);
        }
    }
}

/// Verifies the datagrams that reach a service's `socket`. It returns only with an error.
pub fn receive_frames(application: &Application, mut socket: UdpIo) -> Result<()> {
    let (mut poll, mut events) = (Poll::new()?, Events::with_capacity(1));
    let registry = poll.registry();
    registry.register(
        &mut SourceFd(&socket.as_raw_fd()),
        Token(0),
        Interest::READABLE,
    )?;
    let mut batch = ReceiveBatch::new(RECEIVE_BATCH_SIZE);
    let mut sources = FxHashMap::<(FlowId, SocketAddr), Option<Source>>::default();
    loop {
        match socket.receive(&mut batch) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            result => drop(result?),
        }
        let now = application.clock.now();
        for (addresses, datagram) in batch.datagrams() {
            let Some((header, payload)) = datagram.split_first_chunk() else {
                let description = format!("a service got a datagram of {} bytes", datagram.len());
                application.record_integrity_error(0, description);
                continue;
            };
            let header = Header::decode(u128::from_be_bytes(*header));
            let create_source = || {
                let flow = application.find_flow(header.flow)?;
                Some(Source {
                    flow,
                    unlogged: 0..0,
                    last_read: 0,
                    last_logged_read: 0,
                })
            };
            if let Some(source) = sources
                .entry((header.flow, addresses.remote))
                .or_insert_with(create_source)
            {
                source.read_payload(application, now, header.offset, payload);
            }
        }
        if !batch.is_full() {
            match poll.poll(&mut events, None) {
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                result => result?,
            }
        }
    }
}
