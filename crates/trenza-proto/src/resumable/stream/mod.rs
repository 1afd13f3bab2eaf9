//! One end of a resumable stream: its state, and the calls of its application.

mod attaching;
mod barred_class;
mod confirmation;
mod delayed_report;
mod duplicate_backlog;
mod hedges;
mod input;
mod node_drops;
mod output;
mod probing;
mod reopening;
mod report_attachment;
mod snapshot;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use bytes::Bytes;

pub use self::confirmation::MAX_ACCEPT_DELAY;
use self::hedges::Hedge;
use self::node_drops::DropPeriod;
use super::attachment::Attachment;
use super::backlog::Backlog;
use super::receive_buffer::{DATAGRAM_HEADER_LENGTH, INITIAL_WINDOW, ReceiveBuffer};
use super::route_table::Comparison;
use super::routing::Router;
use super::send_buffer::SendBuffer;
use super::write_times::WriteTimes;
use super::{
    Attach, Budget, Frame, Hedging, MAX_DATAGRAM_LENGTH, ResumableId, StreamError, StreamKind,
};
use crate::Instant;

/// One end of a resumable stream, attached through pipes of type `P`.
///
/// Call [`receive`](Self::receive) when a pipe has input. Call [`transmit`](Self::transmit) after
/// that, after any other change, when a pipe has room again, and at the time that it last returned.
/// Drop the stream once it [is drained](Self::is_drained) and read.
pub struct Stream<P> {
    id: ResumableId,
    kind: StreamKind,
    budget: Arc<Budget>,
    send: SendBuffer,
    /// The highest limit that the peer has reported.
    send_limit: u64,
    receive: ReceiveBuffer,
    /// Only for datagrams. This and `router` are boxed, so that a server's idle streams stay small.
    backlog: Option<Box<Backlog>>,
    attachments: Vec<Attachment<P>>,
    /// Only at the client.
    router: Option<Box<Router>>,
    hedging: Hedging,
    hedge: Hedge,
    /// Present while the primary is late, or its route has a fault.
    comparison: Option<Comparison>,
    /// Whether the client is on a metered link.
    is_metered: bool,
    /// Node of a distributed stream: the end offset of each unconfirmed write, and since when the
    /// client's window admits it.
    node_writes: VecDeque<(u64, Instant)>,
    /// Only at the client.
    write_times: WriteTimes,
    /// Since when no attachment is established.
    detached_since: Option<Instant>,
    /// Accepting end: when an attachment last failed whose relay did not report the client's end.
    last_pipe_failure: Option<Instant>,
    /// The first and the latest of the consecutive times at which a relay could not reach the peer.
    unreachable_period: Option<(Instant, Instant)>,
    /// Client of a distributed stream: the latest drops by its nodes.
    drop_period: Option<Box<DropPeriod>>,
    /// Node of a distributed stream: the application has dropped it, and its last report is in flight.
    is_abandoned: bool,
    /// When another process of the client's owner last appeared.
    superseded_time: Option<Instant>,
    /// When an unacknowledged reset discards the bytes that precede it in the pipes.
    discard_time: Option<Instant>,
    /// The peer had the stream open at this time or later.
    confirmation_time: Instant,
    /// The application waits until `confirmation_time` has reached this.
    required_confirmation_time: Instant,
    /// Returns the end of the process's last pause.
    find_pause_end: Option<Box<dyn Fn() -> Option<Instant> + Send + Sync>>,
    error: Option<StreamError>,
    phase: Phase,
}

#[derive(Clone, Debug, Eq, PartialEq)]
enum Phase {
    Open,
    /// Every attachment carries this reset or close, until the peer acknowledges it.
    Ending(Frame),
    /// The peer has ended the stream. The pipes stay open until this time for the acknowledgment.
    Lingering(Instant),
    Drained,
}

impl<P> Stream<P> {
    /// The client's end of a new stream. Each of its attachments starts with `prefix`.
    pub fn open(
        now: Instant,
        id: ResumableId,
        kind: StreamKind,
        hedging: Hedging,
        prefix: Bytes,
        budget: Arc<Budget>,
    ) -> Self {
        // The client merges the bytes of all nodes, so a gap is an error there.
        let receive_kind = match kind {
            StreamKind::Distributed => StreamKind::Bytes,
            _ => kind,
        };
        let mut stream = Self::new(now, id, receive_kind, hedging, 0, budget);
        stream.kind = kind;
        stream.send.repeats_fin = kind == StreamKind::Distributed;
        stream.receive.has_many_senders = kind == StreamKind::Distributed;
        stream.confirmation_time = now;
        stream.router = Some(Box::new(Router::new(now, prefix, hedging != Hedging::Off)));
        stream.set_route_table(Arc::default());
        stream
    }

    /// The accepting end of the stream that `attach` names. Call [`attach`](Self::attach) next.
    pub fn accept(now: Instant, attach: &Attach, budget: Arc<Budget>) -> Self {
        let send_offset = match attach.kind {
            StreamKind::Distributed => attach.received_offset,
            _ => 0,
        };
        Self::new(
            now,
            attach.id,
            attach.kind,
            attach.hedging,
            send_offset,
            budget,
        )
    }

    fn new(
        now: Instant,
        id: ResumableId,
        kind: StreamKind,
        hedging: Hedging,
        send_offset: u64,
        budget: Arc<Budget>,
    ) -> Self {
        budget.counters.stream_count.fetch_add(1, Relaxed);
        Self {
            id,
            kind,
            send: SendBuffer::new(Arc::clone(&budget), send_offset),
            send_limit: INITIAL_WINDOW,
            receive: ReceiveBuffer::new(now, Arc::clone(&budget), kind),
            budget,
            backlog: match kind {
                StreamKind::Datagrams(expiry) => Some(Box::new(Backlog::new(now, expiry))),
                _ => None,
            },
            attachments: Vec::new(),
            router: None,
            hedging,
            hedge: Hedge::default(),
            comparison: None,
            is_metered: false,
            node_writes: VecDeque::new(),
            write_times: WriteTimes::default(),
            detached_since: Some(now),
            last_pipe_failure: None,
            unreachable_period: None,
            drop_period: None,
            is_abandoned: false,
            superseded_time: None,
            discard_time: None,
            confirmation_time: now - MAX_ACCEPT_DELAY,
            required_confirmation_time: Instant::ZERO,
            find_pause_end: None,
            error: None,
            phase: Phase::Open,
        }
    }

    /// The stream's identity.
    pub fn id(&self) -> ResumableId {
        self.id
    }

    /// Why the stream has failed, if it has.
    pub fn error(&self) -> Option<StreamError> {
        self.error
    }

    /// Whether the stream has ended and has closed its pipes. What it received stays readable.
    pub fn is_drained(&self) -> bool {
        self.phase == Phase::Drained && self.attachments.is_empty()
    }

    /// Buffers a prefix of `data`, and returns its length, which is 0 if there is no room.
    pub fn write(&mut self, now: Instant, data: &[u8]) -> Result<usize, StreamError> {
        self.check_writable(false)?;
        let length = data.len().min(self.send.get_capacity());
        self.send.append(&data[..length]);
        if length > 0 {
            self.record_write_time(now);
        }
        if self.is_node() && length > 0 && self.send.has_unconfirmed() {
            let is_admitted = self.send.end() <= self.send_limit;
            let time = if is_admitted { now } else { Instant::NEVER };
            self.node_writes.push_back((self.send.end(), time));
        }
        Ok(length)
    }

    /// Whether a write would accept a byte or fail.
    pub fn is_writable(&self) -> bool {
        self.error.is_some() || self.send.get_capacity() > 0
    }

    /// Buffers a datagram, or counts it as dropped if the budget is used up.
    pub fn send_datagram(&mut self, now: Instant, datagram: &[u8]) -> Result<(), StreamError> {
        self.check_writable(true)?;
        if datagram.len() > MAX_DATAGRAM_LENGTH {
            return Err(StreamError::DatagramTooLong(datagram.len()));
        }
        let header = &datagram.len().to_be_bytes()[size_of::<usize>() - DATAGRAM_HEADER_LENGTH..];
        let backlog = self
            .backlog
            .as_mut()
            .ok_or(StreamError::WrongKind(self.kind))?;
        if !self
            .send
            .has_datagram_capacity(header.len() + datagram.len())
        {
            backlog.dropped_count += 1;
        } else {
            self.send.append(header);
            self.send.append(datagram);
            backlog.push(now, self.send.end());
            self.record_write_time(now);
        }
        Ok(())
    }

    /// The datagrams that expired or exceeded the budget since the last call.
    pub fn take_dropped_count(&mut self) -> u64 {
        self.backlog
            .as_mut()
            .map_or(0, |backlog| std::mem::take(&mut backlog.dropped_count))
    }

    /// Ends the sending direction after the bytes written so far.
    pub fn finish(&mut self) -> Result<(), StreamError> {
        self.error.map_or(Ok(()), Err)?;
        self.send.finish();
        Ok(())
    }

    /// Ready once the peer has confirmed the end of the sending direction, or the stream has failed.
    pub fn poll_finished(&self) -> Poll<Result<(), StreamError>> {
        match self.error {
            _ if self.send.is_complete() => Poll::Ready(Ok(())),
            Some(error) => Poll::Ready(Err(error)),
            None => Poll::Pending,
        }
    }

    /// The offset of the next byte to write.
    pub fn written_offset(&self) -> u64 {
        self.send.end()
    }

    /// The peer has received every byte before this offset. If the peer is the nodes of a
    /// distributed stream, their application has read them.
    pub fn confirmed_offset(&self) -> u64 {
        self.send.confirmed_position().min(self.send.end())
    }

    /// Client: the time since the write of the oldest byte that is not confirmed. An expired datagram
    /// counts until the peer has confirmed the gap. It is zero once the stream has failed.
    pub fn unconfirmed_age(&self, now: Instant) -> std::time::Duration {
        let offset = self
            .error
            .map_or(self.confirmed_offset(), |_| self.send.end());
        self.write_times.compute_age(now, offset)
    }

    /// Node of a distributed stream: advances the written offset past the bytes that the client has
    /// from other nodes.
    pub fn skip_confirmed(&mut self) {
        self.send.skip_confirmed();
    }

    /// Copies the next bytes to `buffer`, and returns their number, or `None` at the clean end.
    pub fn read(&mut self, buffer: &mut [u8]) -> Poll<Result<Option<usize>, StreamError>> {
        self.check_kind(false)?;
        self.poll_readable().map_ok(|_| self.receive.read(buffer))
    }

    /// If bytes are readable, offers the next ones to `take`, which returns how many it has read.
    pub fn offer_bytes(&mut self, take: impl FnOnce(&[u8]) -> usize) {
        if self.check_kind(false).is_ok() && self.poll_readable() == Poll::Ready(Ok(true)) {
            self.receive.offer_bytes(take);
        }
    }

    /// The next datagram, or `None` at the clean end.
    pub fn read_datagram(&mut self) -> Poll<Result<Option<Vec<u8>>, StreamError>> {
        self.check_kind(true)?;
        self.poll_readable()
            .map_ok(|_| self.receive.read_datagram())
    }

    /// The bytes that have arrived without a gap, and have not been read.
    pub fn count_unread_bytes(&self) -> u64 {
        self.receive.received_offset() - self.receive.read_offset()
    }

    /// Whether all of the peer's direction has arrived, including its end.
    pub fn has_received_end(&self) -> bool {
        self.receive.has_fin()
    }

    /// The datagrams that have arrived whole, and have not been read. 0 on a stream of bytes.
    pub fn count_unread_datagrams(&self) -> usize {
        (self.check_kind(true)).map_or(0, |()| self.receive.count_unread_datagrams())
    }

    /// Ready with `true` if there is something to read, and with `false` at the clean end.
    pub fn poll_readable(&self) -> Poll<Result<bool, StreamError>> {
        match self.get_read_error() {
            Some(error) => Poll::Ready(Err(error)),
            None if self.receive.has_readable_bytes() => Poll::Ready(Ok(true)),
            None if self.receive.has_fin() => Poll::Ready(Ok(false)),
            None => Poll::Pending,
        }
    }

    /// The error of reads. A direction that arrived whole before the stream failed stays readable.
    pub fn get_read_error(&self) -> Option<StreamError> {
        (self.error).filter(|_| self.is_abandoned || !self.receive.has_fin())
    }

    /// The offset of the next byte to read. On a node of a distributed stream,
    /// [`receive`](Self::receive) advances it past the bytes that other nodes have read.
    pub fn read_offset(&self) -> u64 {
        self.receive.read_offset()
    }

    /// Ends both directions in an error with `code`, unless the stream has ended.
    pub fn reset(&mut self, code: u64) {
        self.fail(
            StreamError::LocallyReset(code),
            Phase::Ending(Frame::Reset(code)),
        );
    }

    /// The application has dropped the stream. That resets it with code 0, except on a node of a
    /// distributed stream, which other nodes can continue.
    pub fn abandon(&mut self) {
        match self.phase {
            Phase::Open if self.is_node() => {
                (self.is_abandoned, self.error) = (true, Some(StreamError::Detached));
                // Closing the pipe would discard the report of what was read, so the client answers first.
                for attachment in &mut self.attachments {
                    (attachment.report_time, attachment.needs_probe) = (Instant::ZERO, true);
                }
            }
            _ => self.reset(0),
        }
    }

    /// The application reads no more. Before the clean end, that [abandons](Self::abandon) the stream.
    pub fn stop_reading(&mut self) {
        if self.receive.read(&mut []).is_some() {
            self.abandon();
        }
    }

    fn record_write_time(&mut self, now: Instant) {
        if self.router.is_some() {
            let confirmed_offset = self.confirmed_offset();
            (self.write_times).record_write(now, confirmed_offset, self.send.end());
        }
    }

    fn check_kind(&self, expects_datagrams: bool) -> Result<(), StreamError> {
        match self.backlog.is_some() == expects_datagrams {
            true => Ok(()),
            false => Err(StreamError::WrongKind(self.kind)),
        }
    }

    fn check_writable(&self, is_datagram: bool) -> Result<(), StreamError> {
        self.check_kind(is_datagram)?;
        self.error.map_or(Ok(()), Err)?;
        if self.send.is_finished() {
            return Err(StreamError::Finished);
        }

        Ok(())
    }

    /// Whether this is one node's end of a distributed stream.
    fn is_node(&self) -> bool {
        self.kind == StreamKind::Distributed && self.router.is_none()
    }

    /// Whether each attachment ends at a receiver of its own.
    fn is_peer_distributed(&self) -> bool {
        self.kind == StreamKind::Distributed && self.router.is_some()
    }

    /// Enters `phase`, with `error` as the result if the stream is still open.
    fn fail(&mut self, error: StreamError, phase: Phase) {
        if self.phase == Phase::Open {
            self.error = Some(error);
            self.send.discard_before(u64::MAX);
            if !self.receive.has_fin() || matches!(error, StreamError::LocallyReset(_)) {
                self.receive.discard_unread();
            }
        }
        self.enter_phase(phase);
    }

    /// Phases only advance.
    fn enter_phase(&mut self, phase: Phase) {
        match (&self.phase, &phase) {
            (Phase::Open, _) | (Phase::Ending(_), Phase::Lingering(_)) | (_, Phase::Drained) => {
                self.phase = phase
            }
            _ => return,
        }
        if let Phase::Ending(frame) = &self.phase {
            self.attachments
                .iter_mut()
                .for_each(|attachment| attachment.queue_frame(frame));
        }
    }
}

impl<P> Drop for Stream<P> {
    fn drop(&mut self) {
        self.budget.counters.stream_count.fetch_sub(1, Relaxed);
    }
}
