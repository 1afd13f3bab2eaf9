//! One end of a flow of `realtime` messages, on a distributed resumable stream.
//!
//! The library resumes the flow, and its reports are the receipts: a node confirms only what its
//! application has read.

use std::marker::PhantomData;
use std::sync::Arc;
use std::task::Poll;

use trenza_proto::resumable::{
    Budget, Decoder, Frame, HopStatus, PipeError, Pipes, ResumableId, SessionId, Stream, StreamKind,
};
use trenza_proto::{Class, Instant};

use super::content::{fill_content, find_mismatch};
use super::framing::Header;
use super::sender::{MAX_WRITE_BYTES, find_next_generation};
use super::{Context, StreamError, Transport};
use crate::plan::{Flow, Plan, Route};
use crate::recording::EventKind;
use crate::time::{NEVER, Time, find_current_or_next};

/// The attempt of an event that belongs to none of its flow's own connections.
pub const UNKNOWN_ATTEMPT: u32 = u32::MAX;

impl Flow {
    /// Whether a resumable stream of the library carries the flow.
    pub fn is_feed(&self) -> bool {
        self.route == Route::Library
            && self.has_messages()
            && self.transport_class() == Class::Realtime
    }
}

pub struct Feed<P> {
    pub flow: Flow,
    pub stream: Stream<P>,
    is_sender: bool,
    saved_offset: u64,
    has_error: bool,
}

impl<P> Feed<P> {
    /// The vehicle's end.
    pub fn open(plan: &Plan, now: Time, flow: Flow, budget: Arc<Budget>) -> Self {
        let stream = Stream::open(
            Instant::from_nanos(now),
            ResumableId {
                session: SessionId(u128::from(flow.seed).to_be_bytes()),
                number: 0,
            },
            StreamKind::Distributed,
            plan.scenario.hedging.map(Into::into).unwrap_or_default(),
            Header::for_attachment(flow.id)
                .encode()
                .to_be_bytes()
                .to_vec()
                .into(),
            budget,
        );
        let is_sender = flow.is_uplink();
        Self::new(flow, stream, is_sender)
    }

    fn new(flow: Flow, stream: Stream<P>, is_sender: bool) -> Self {
        Self {
            flow,
            stream,
            is_sender,
            saved_offset: 0,
            has_error: false,
        }
    }

    /// Does all that the pipes allow, and returns when to poll again at the latest.
    pub fn poll(&mut self, context: &mut Context, attempt: u32, pipes: &mut impl Pipes<P>) -> Time {
        (self.stream).receive(Instant::from_nanos(context.now), pipes, context.buffer);
        self.advance(context, attempt, pipes)
    }

    /// The part of [`poll`](Self::poll) that follows the reads.
    fn advance(&mut self, context: &mut Context, attempt: u32, pipes: &mut impl Pipes<P>) -> Time {
        let now = Instant::from_nanos(context.now);
        let timeout = match self.is_sender {
            true => self.write_messages(context, attempt),
            false => self.read_messages(context, attempt),
        };
        timeout.min(self.stream.transmit(now, pipes).as_nanos())
    }

    pub fn report_error(&mut self, context: &mut Context, attempt: u32, description: String) {
        if !std::mem::replace(&mut self.has_error, true) {
            context.record_event(
                self.flow.id,
                attempt,
                EventKind::IntegrityError(description.into()),
            );
        }
    }

    fn write_messages(&mut self, context: &mut Context, attempt: u32) -> Time {
        let (flow, stream) = (&self.flow, &mut self.stream);
        stream.skip_confirmed();
        let saved = self.saved_offset..stream.confirmed_offset();
        if !saved.is_empty() {
            self.saved_offset = saved.end;
            context.record_event(flow.id, attempt, EventKind::Saved(saved));
        }
        let limit = flow.get_offset(flow.count_units_before(context.now + 1));
        while let length @ 1.. = limit.saturating_sub(stream.written_offset()) {
            let data = &mut context.buffer[..length.min(MAX_WRITE_BYTES) as usize];
            fill_content(flow.seed, stream.written_offset(), data);
            if stream.write(Instant::from_nanos(context.now), data) != Ok(data.len()) {
                break;
            }
        }
        find_next_generation(flow, context.now)
    }

    fn read_messages(&mut self, context: &mut Context, attempt: u32) -> Time {
        let pause = find_current_or_next(&self.flow.reader_pauses, context.now);
        if let Some(pause) = pause.filter(|pause| pause.start <= context.now) {
            return pause.end;
        }
        let start = self.stream.read_offset();
        let mut end = start;
        while let Poll::Ready(Ok(length)) = self.stream.read(context.buffer) {
            let Some(length) = length else {
                self.report_error(context, attempt, format!("normal end at offset {end}"));
                break;
            };
            if let Some(offset) = find_mismatch(self.flow.seed, end, &context.buffer[..length]) {
                self.report_error(
                    context,
                    attempt,
                    format!("unexpected byte at offset {offset}"),
                );
            }
            end += length as u64;
        }
        if end > start {
            context.record_event(self.flow.id, attempt, EventKind::Read(start..end));
        }
        NEVER
    }
}

type FeedStart<S, R> = (Flow, (S, R), Decoder);

/// A node's attachment of a feed, whose header has been read.
pub struct NodeFeed<S, R> {
    /// Until the attachment's first frame has arrived.
    start: Option<Box<FeedStart<S, R>>>,
    feed: Option<Feed<(S, R)>>,
    timeout: Time,
    /// Whether the latest poll has left bytes unwritten.
    is_blocked: bool,
}

impl<S, R> NodeFeed<S, R> {
    pub fn new(flow: Flow, send: S, receive: R) -> Self {
        Self {
            start: Some(Box::new((flow, (send, receive), Decoder::default()))),
            feed: None,
            timeout: 0,
            is_blocked: false,
        }
    }

    /// Returns when to poll again at the latest, or `None` once the stream has left this node.
    pub fn poll(
        &mut self,
        context: &mut Context,
        attempt: u32,
        transport: &mut impl Transport<S, R>,
    ) -> Option<Time> {
        let pipes = &mut ConnectionPipes {
            transport,
            has_input: false,
            is_blocked: false,
            marker: PhantomData,
        };
        while let Some((flow, mut pipe, mut decoder)) = self.start.take().map(|start| *start) {
            let mut byte = [0];
            let Ok(length) = pipes.read(&mut pipe, &mut byte) else {
                pipes.close(pipe);
                return None;
            };
            match decoder.take_frame(&mut &byte[..length]) {
                Ok(None) => self.start = Some(Box::new((flow, pipe, decoder))),
                Ok(Some(Frame::Attach(attach))) => {
                    let now = Instant::from_nanos(context.now);
                    let mut stream = Stream::accept(now, &attach, Arc::default());
                    stream.attach(now, pipes, &attach, pipe);
                    let is_sender = !flow.is_uplink();
                    self.feed = Some(Feed::new(flow, stream, is_sender));
                }
                _ => context.record_event(
                    flow.id,
                    attempt,
                    EventKind::IntegrityError("invalid first frame".into()),
                ),
            }
            if length == 0 {
                return Some(NEVER);
            }
        }
        let feed = self.feed.as_mut()?;
        (feed.stream).receive(Instant::from_nanos(context.now), pipes, context.buffer);
        // A connection's feeds share one task, which each event of any of them wakes.
        if pipes.has_input || self.is_blocked || self.timeout <= context.now {
            self.timeout = feed.advance(context, attempt, pipes);
            self.is_blocked = pipes.is_blocked;
            return (!feed.stream.is_drained()).then_some(self.timeout);
        }
        Some(self.timeout)
    }
}

/// The pipes of a node's feed during one poll.
struct ConnectionPipes<'a, T, P> {
    transport: &'a mut T,
    /// Whether a read has returned bytes or an error.
    has_input: bool,
    /// Whether a write has taken nothing.
    is_blocked: bool,
    marker: PhantomData<P>,
}

impl<S, R, T: Transport<S, R>> Pipes<(S, R)> for ConnectionPipes<'_, T, (S, R)> {
    fn read(&mut self, (_, receive): &mut (S, R), buffer: &mut [u8]) -> Result<usize, PipeError> {
        let result = convert_result(self.transport.read(receive, buffer));
        self.has_input |= result != Ok(0);
        result
    }

    fn write(&mut self, (send, _): &mut (S, R), data: &[u8]) -> Result<usize, PipeError> {
        let result = convert_result(self.transport.write(send, data).map(Some));
        self.is_blocked |= result == Ok(0);
        result
    }

    fn close(&mut self, (send, receive): (S, R)) {
        self.transport.abort(send, receive);
    }

    fn get_hop_status(&mut self, _: &(S, R)) -> Option<HopStatus> {
        None
    }
}

/// The result of a call on a pipe. `None` is the end of its stream.
pub fn convert_result(result: Result<Option<usize>, StreamError>) -> Result<usize, PipeError> {
    match result {
        Ok(Some(length)) => Ok(length),
        Err(StreamError::Blocked) => Ok(0),
        _ => Err(PipeError::Closed),
    }
}
