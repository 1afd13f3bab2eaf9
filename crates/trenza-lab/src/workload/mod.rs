//! The applications at both ends of a connection, the same in virtual and in real time.
//!
//! The vehicle opens one bidirectional control stream for each flow and writes a header on it. The
//! control stream carries a flow's messages one way and its receipts the other way. Each video
//! frame and each file has a unidirectional stream of its own, which also starts with a header.

pub(crate) mod content;
mod framing;
mod receiver;
mod sender;
mod transport;

use std::net::SocketAddr;

use rangemap::RangeSet;
use smallvec::SmallVec;

pub use transport::{StreamError, Transport};

use self::framing::{Header, Input, Output};
use self::receiver::Receiver;
use self::sender::{Sender, find_next_generation};
use crate::plan::{Flow, FlowId, Plan, find_sink_owner};
use crate::recording::{Event, EventKind};
use crate::time::{NEVER, Time, find_current_or_next};

/// The size of [`Context::buffer`].
pub const BUFFER_BYTES: usize = 64 << 10;
/// No run reaches this offset, so a header with a larger one is corrupt.
const MAX_OFFSET: u64 = 1 << 56;

/// What a session borrows while it runs.
pub struct Context<'a> {
    /// The current time.
    pub now: Time,
    /// The schedule.
    pub plan: &'a Plan,
    /// Where events go.
    pub events: &'a mut Vec<Event>,
    /// Scratch space of [`BUFFER_BYTES`].
    pub buffer: &'a mut [u8],
}

impl Context<'_> {
    /// Records that the transport reports `remote` as validated, if that is a sink's address.
    pub fn record_validation(&mut self, remote: SocketAddr) {
        if let Some(vehicle) = find_sink_owner(remote.ip()) {
            self.record_event(
                self.plan.vehicles[vehicle].first_flow,
                0,
                EventKind::SinkValidated,
            );
        }
    }

    fn record(&mut self, scope: Scope, kind: EventKind) {
        self.record_event(scope.flow.id, scope.attempt, kind);
    }

    fn record_event(&mut self, flow: FlowId, attempt: u32, kind: EventKind) {
        match kind {
            EventKind::Read(_) | EventKind::Wrote(_) | EventKind::Saved(_) => {
                tracing::trace!(flow, "{kind:?}")
            }
            _ => tracing::debug!(flow, attempt, "{kind:?}"),
        }
        self.events.push(Event {
            time: self.now,
            flow,
            attempt,
            kind,
        });
    }
}

/// A flow on one connection.
#[derive(Clone, Copy)]
struct Scope<'a> {
    flow: &'a Flow,
    attempt: u32,
}

/// What a vehicle remembers of a flow from one connection to the next.
#[derive(Clone, Default)]
pub struct Progress {
    /// The bytes that are saved, if the vehicle sends, or that it has read, if it receives.
    confirmed: RangeSet<u64>,
    /// The end of what an upload without a rate limit has written.
    written: u64,
}

impl Progress {
    fn find_resume_offset(&self) -> u64 {
        self.confirmed.get(&0).map_or(0, |prefix| prefix.end)
    }
}

enum Role<S, R> {
    Sender(Box<Sender<S>>),
    Receiver(Receiver<R>),
}

/// One end of a flow, with its control stream.
struct FlowEnd<S, R> {
    flow: Flow,
    output: Output<S>,
    input: Input<R>,
    role: Role<S, R>,
    /// A stream that must stay open has ended, which is reported once.
    has_failed: bool,
}

impl<S, R> FlowEnd<S, R> {
    fn poll(
        &mut self,
        context: &mut Context,
        attempt: u32,
        transport: &mut impl Transport<S, R>,
    ) -> Result<Time, Box<str>> {
        let scope = Scope {
            flow: &self.flow,
            attempt,
        };
        let (read, written, timeout) = match &mut self.role {
            Role::Sender(sender) => {
                let read = sender.read_receipts(context, scope, transport, &mut self.input);
                let flushed = self.output.flush(transport);
                let written = flushed.and_then(|()| {
                    sender.write_payload(context, scope, transport, &mut self.output)
                });
                (read, written, find_next_generation(&self.flow, context.now))
            }
            Role::Receiver(receiver) => {
                let pause = find_current_or_next(&self.flow.reader_pauses, context.now);
                if let Some(pause) = pause.filter(|pause| pause.start <= context.now) {
                    return Ok(pause.end);
                }
                let read = receiver.read_payload(context, scope, transport, &mut self.input.stream);
                let timeout = receiver.queue_receipts(context.now, &mut self.output);
                (read, self.output.flush(transport), timeout)
            }
        };
        for result in [read, written] {
            match result {
                Err(StreamError::Closed(reason)) => return Err(reason),
                Err(StreamError::Reset) if !std::mem::replace(&mut self.has_failed, true) => {
                    context.record(
                        scope,
                        EventKind::IntegrityError(
                            "end of a stream that no application ended".into(),
                        ),
                    );
                }
                _ => {}
            }
        }
        Ok(timeout)
    }
}

/// The application's end of one connection. `S` and `R` are the transport's stream halves.
pub struct Session<S, R> {
    is_backend: bool,
    attempt: u32,
    flows: SmallVec<[FlowEnd<S, R>; 1]>,
    /// Control streams that the backend has yet to accept; unknown until the first header.
    missing_control_count: usize,
    /// Control streams whose header is incomplete.
    new_controls: Vec<(S, Input<R>)>,
    /// Streams of frames or files whose header is incomplete, or whose flow is not known yet.
    new_items: Vec<(Input<R>, Option<Header>)>,
}

impl<S, R> Session<S, R> {
    /// The backend's end of a connection that it has accepted.
    pub fn accept() -> Self {
        Self {
            is_backend: true,
            attempt: 0,
            flows: SmallVec::new(),
            missing_control_count: 1,
            new_controls: Vec::new(),
            new_items: Vec::new(),
        }
    }

    /// The vehicle's end of a new connection, which resumes each flow from its progress.
    pub fn open(
        plan: &Plan,
        transport: &mut impl Transport<S, R>,
        attempt: u32,
        flows: impl IntoIterator<Item = (FlowId, Progress)>,
    ) -> Result<Self, StreamError> {
        let mut session = Self {
            is_backend: false,
            attempt,
            missing_control_count: 0,
            ..Self::accept()
        };
        for (flow, progress) in flows {
            let (send, receive) = transport.open_bidirectional()?;
            let header = Header {
                flow,
                attempt,
                offset: progress.find_resume_offset(),
            };
            let end = session.add_flow(
                plan,
                transport,
                header,
                (send, Input::new(receive)),
                progress,
            );
            end.output.queue_record(header.encode());
        }
        Ok(session)
    }

    fn add_flow(
        &mut self,
        plan: &Plan,
        transport: &mut impl Transport<S, R>,
        header: Header,
        (mut send, input): (S, Input<R>),
        progress: Progress,
    ) -> &mut FlowEnd<S, R> {
        let flow = plan.get_flow(header.flow);
        transport.set_class(&mut send, flow.transport_class());
        let role = match flow.is_uplink() == self.is_backend {
            true => Role::Receiver(Receiver::new(plan, &flow, header.offset, progress)),
            false => Role::Sender(Box::new(Sender::new(progress))),
        };
        let index = self.flows.len();
        self.flows.push(FlowEnd {
            flow,
            output: Output::new(send),
            input,
            role,
            has_failed: false,
        });
        &mut self.flows[index]
    }

    /// The progress of each flow, for the next connection.
    pub fn into_progress(self) -> Vec<Progress> {
        let take_progress = |end: FlowEnd<S, R>| match end.role {
            Role::Sender(sender) => sender.progress,
            Role::Receiver(receiver) => receiver.progress,
        };
        self.flows.into_iter().map(take_progress).collect()
    }

    /// Records an event of the whole connection, unless no header has identified it.
    pub fn record_event(&self, context: &mut Context, kind: EventKind) {
        if let Some(end) = self.flows.first() {
            context.record_event(end.flow.connection, self.attempt, kind);
        }
    }

    /// Does all that the transport allows. Returns the time at which to poll again at the latest,
    /// or `None` once the connection has ended.
    pub fn poll(
        &mut self,
        context: &mut Context,
        transport: &mut impl Transport<S, R>,
    ) -> Option<Time> {
        let reason = match self.poll_streams(context, transport) {
            Ok(timeout) => return Some(timeout),
            Err(reason) => reason,
        };
        let create_event = if self.is_backend {
            EventKind::ClosedAtBackend
        } else {
            EventKind::ClosedAtVehicle
        };
        self.record_event(context, create_event(reason));
        None
    }

    fn poll_streams(
        &mut self,
        context: &mut Context,
        transport: &mut impl Transport<S, R>,
    ) -> Result<Time, Box<str>> {
        if let Err(StreamError::Closed(reason)) = self.accept_controls(context, transport) {
            return Err(reason);
        }
        let expects_items =
            |end: &FlowEnd<S, R>| matches!(end.role, Role::Receiver(_)) && !end.flow.has_messages();
        if self.flows.iter().any(expects_items) {
            self.accept_items(context, transport);
        }
        // Every flow reads what has arrived, even after another has seen the connection's error.
        let results = self
            .flows
            .iter_mut()
            .map(|end| end.poll(context, self.attempt, transport));
        results
            .reduce(|first, second| Ok(first?.min(second?)))
            .unwrap_or(Ok(NEVER))
    }

    fn accept_controls(
        &mut self,
        context: &mut Context,
        transport: &mut impl Transport<S, R>,
    ) -> Result<(), StreamError> {
        let mut index = 0;
        loop {
            let Some((_, input)) = self.new_controls.get_mut(index) else {
                if self.missing_control_count == 0 {
                    self.new_controls.shrink_to_fit();
                    return Ok(());
                }
                let (send, receive) = transport.accept_bidirectional()?;
                self.missing_control_count -= 1;
                self.new_controls.push((send, Input::new(receive)));
                continue;
            };
            match read_header(context, transport, input) {
                Ok(Some(header)) => {
                    let streams = self.new_controls.remove(index);
                    self.attach_flow(context, transport, header, streams);
                }
                Ok(None) | Err(StreamError::Reset) => {
                    self.new_controls.remove(index);
                    self.report_invalid_header(context);
                }
                Err(StreamError::Blocked) => index += 1,
                Err(error) => return Err(error),
            }
        }
    }

    fn attach_flow(
        &mut self,
        context: &mut Context,
        transport: &mut impl Transport<S, R>,
        header: Header,
        streams: (S, Input<R>),
    ) {
        let mut progress = Progress::default();
        let is_uplink = context.plan.get_flow(header.flow).is_uplink();
        if !is_uplink && header.offset > 0 {
            // The header of a downlink flow is a receipt for all that came on earlier connections.
            progress.confirmed.insert(0..header.offset);
            progress.written = header.offset;
            context.record_event(
                header.flow,
                header.attempt,
                EventKind::Saved(0..header.offset),
            );
        }
        let vehicle = self
            .add_flow(context.plan, transport, header, streams, progress)
            .flow
            .vehicle;
        if self.flows.len() == 1 {
            let flow_count = context.plan.count_connection_flows(vehicle as usize);
            self.flows.reserve_exact(flow_count - 1);
            self.missing_control_count = flow_count - 1;
            self.attempt = header.attempt;
            self.record_event(context, EventKind::Accepted);
        }
        let classes = self.flows.iter().map(|end| end.flow.transport_class());
        transport.set_default_class(classes.min().unwrap_or_default());
    }

    /// Hands each new stream to its flow. A connection error shows on the control streams.
    fn accept_items(&mut self, context: &mut Context, transport: &mut impl Transport<S, R>) {
        while let Ok(stream) = transport.accept_unidirectional() {
            self.new_items.push((Input::new(stream), None));
        }
        let mut index = 0;
        while let Some((input, header)) = self.new_items.get_mut(index) {
            let result = header.map_or_else(
                || read_header(context, transport, input),
                |header| Ok(Some(header)),
            );
            *header = result.clone().ok().flatten();
            let end = header
                .and_then(|header| self.flows.iter_mut().find(|end| end.flow.id == header.flow));
            match (result, end) {
                (
                    Ok(Some(header)),
                    Some(FlowEnd {
                        flow,
                        role: Role::Receiver(receiver),
                        ..
                    }),
                ) => {
                    receiver.add_item(flow, self.new_items.remove(index).0.stream, header.offset);
                }
                (Ok(Some(_)), None) | (Err(StreamError::Blocked), _) => index += 1,
                (result, _) => {
                    self.new_items.remove(index);
                    if result.is_ok() {
                        self.report_invalid_header(context);
                    }
                }
            }
        }
    }

    /// Before the first valid header the flow is unknown, and the error counts for flow 0.
    fn report_invalid_header(&self, context: &mut Context) {
        let flow = self.flows.first().map_or(0, |end| end.flow.id);
        context.record_event(
            flow,
            self.attempt,
            EventKind::IntegrityError("invalid stream header".into()),
        );
    }
}

/// The stream's header, or `None` if it is truncated or invalid.
fn read_header<S, R>(
    context: &Context,
    transport: &mut impl Transport<S, R>,
    input: &mut Input<R>,
) -> Result<Option<Header>, StreamError> {
    let header = input.read_record(transport)?.map(Header::decode);
    Ok(header.filter(|header| header.flow < context.plan.flow_count && header.offset < MAX_OFFSET))
}
