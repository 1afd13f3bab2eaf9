//! The flows of one connection, and the streams that have not named their flow yet.

use smallvec::SmallVec;
use trenza_proto::Class;

use super::feed::{NodeFeed, UNKNOWN_ATTEMPT};
use super::framing::{Header, Input, Output};
use super::receiver::Receiver;
use super::sender::Sender;
use super::{Context, FlowEnd, Progress, Role, StreamError, Transport};
use crate::plan::{FlowId, Plan};
use crate::recording::EventKind;
use crate::time::{NEVER, Time};

/// No run reaches this offset, so a header with a larger one is corrupt.
const MAX_OFFSET: u64 = 1 << 56;

/// The application's end of one connection. `S` and `R` are the transport's stream halves.
pub struct Session<S, R> {
    is_backend: bool,
    attempt: u32,
    flows: SmallVec<[FlowEnd<S, R>; 1]>,
    /// Whether a control stream or an attachment may still arrive. The wait for one also shows the
    /// connection's error, which a feed does not.
    expects_streams: bool,
    /// The backend's attachments of feeds.
    feeds: Vec<NodeFeed<S, R>>,
    /// Control streams whose header is incomplete.
    new_controls: Vec<(S, Input<R>)>,
    /// Streams of frames or files whose header is incomplete, or whose flow is not known yet.
    new_items: Vec<(Input<R>, Option<Header>)>,
    /// The streams that were reset before their header. A video's control stream may arrive after them.
    frame_reset_count: u32,
}

impl<S, R> Session<S, R> {
    /// The backend's end of a connection that it has accepted.
    pub fn accept() -> Self {
        Self {
            is_backend: true,
            attempt: UNKNOWN_ATTEMPT,
            flows: SmallVec::new(),
            expects_streams: true,
            feeds: Vec::new(),
            new_controls: Vec::new(),
            new_items: Vec::new(),
            frame_reset_count: 0,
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
            ..Self::accept()
        };
        for (flow, progress) in flows {
            let (send, receive) = transport.open_bidirectional()?;
            let header = Header {
                flow,
                attempt,
                offset: progress.saved_offset,
            };
            let end = session.add_flow(plan, transport, header, (send, receive), progress);
            end.output.queue_header(header);
        }
        Ok(session)
    }

    fn add_flow(
        &mut self,
        plan: &Plan,
        transport: &mut impl Transport<S, R>,
        header: Header,
        (mut send, input): (S, R),
        progress: Progress,
    ) -> &mut FlowEnd<S, R> {
        let flow = plan.get_flow(header.flow);
        // A sender of files waits for receipts, so they must not queue behind bulk data.
        let lowest_class = if flow.has_messages() {
            Class::Bulk
        } else {
            Class::Standard
        };
        transport.set_class(&mut send, flow.transport_class().min(lowest_class));
        let role = match flow.is_uplink() == self.is_backend {
            _ if flow.is_feed() => Role::Feed,
            true => Role::Receiver(Receiver::new(plan, &flow, header.offset)),
            false => Role::Sender(Box::new(Sender::new(progress))),
        };
        let (index, flow_count) = (
            self.flows.len(),
            plan.count_connection_flows(flow.vehicle as usize),
        );
        self.flows.push(FlowEnd {
            flow,
            output: Output::new(send),
            input,
            role,
            has_failed: false,
        });
        self.flows
            .reserve_exact(flow_count.saturating_sub(index + 1));
        self.expects_streams =
            index + 1 < flow_count || self.flows.iter().any(|end| end.flow.is_feed());
        &mut self.flows[index]
    }

    /// The progress of each flow, for the next connection.
    pub fn into_progress(self) -> Vec<Progress> {
        let take_progress = |end: FlowEnd<S, R>| match end.role {
            Role::Sender(sender) => sender.progress,
            Role::Receiver(receiver) => Progress {
                saved_offset: receiver.saved_offset,
                written: 0,
            },
            Role::Feed => Progress::default(),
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
        let accepted = self.accept_controls(context, transport);
        let mut feed_timeout = NEVER;
        self.feeds.retain_mut(|feed| {
            let timeout = feed.poll(context, self.attempt, transport);
            feed_timeout = feed_timeout.min(timeout.unwrap_or(NEVER));
            timeout.is_some()
        });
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
        let feed_result = match accepted {
            Err(StreamError::Closed(reason)) => Err(reason),
            _ => Ok(feed_timeout),
        };
        results
            .chain([feed_result])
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
                if !self.expects_streams {
                    self.new_controls.shrink_to_fit();
                    return Ok(());
                }
                let (send, receive) = transport.accept_bidirectional()?;
                self.new_controls.push((send, Input::new(receive)));
                continue;
            };
            match read_header(context, transport, input) {
                Ok(Some(header)) if header.is_attachment() => {
                    let (mut send, input) = self.new_controls.remove(index);
                    transport.set_class(&mut send, Class::Realtime);
                    transport.set_default_class(Class::Realtime);
                    self.feeds.reserve_exact(1);
                    self.feeds.push(NodeFeed::new(
                        context.plan.get_flow(header.flow),
                        send,
                        input.stream,
                    ));
                }
                Ok(Some(header)) => {
                    let (send, input) = self.new_controls.remove(index);
                    self.attach_flow(context, transport, header, (send, input.stream));
                }
                // A feed that moves may abort an attachment before its header arrives.
                Err(StreamError::Aborted) => drop(self.new_controls.remove(index)),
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
        streams: (S, R),
    ) {
        let mut progress = Progress::default();
        let is_uplink = context.plan.get_flow(header.flow).is_uplink();
        if !is_uplink && header.offset > 0 {
            // The header of a downlink flow is a receipt for all that came on earlier connections.
            progress.saved_offset = header.offset;
            progress.written = header.offset;
            context.record_event(
                header.flow,
                header.attempt,
                EventKind::Saved(0..header.offset),
            );
        }
        let end = self.add_flow(context.plan, transport, header, streams, progress);
        if receives_video(end) {
            for _ in 0..self.frame_reset_count {
                context.record_event(header.flow, header.attempt, EventKind::FrameReset);
            }
        }
        if self.flows.len() == 1 {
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
                (Ok(Some(_)), None) | (Err(StreamError::Blocked | StreamError::Closed(_)), _) => {
                    index += 1
                }
                (result, _) => {
                    self.new_items.remove(index);
                    match result {
                        Ok(_) | Err(StreamError::Aborted) => self.report_invalid_header(context),
                        Err(StreamError::Reset) => self.record_frame_reset(context),
                        Err(_) => {}
                    }
                }
            }
        }
        for end in &mut self.flows {
            if let Role::Receiver(receiver) = &mut end.role {
                receiver.awaits_header = !self.new_items.is_empty();
            }
        }
    }

    /// Only a frame's stream may be reset, so this is an error on a connection without video.
    fn record_frame_reset(&mut self, context: &mut Context) {
        self.frame_reset_count = self.frame_reset_count.saturating_add(1);
        let mut ends = self
            .flows
            .iter()
            .filter(|end| receives_video(end))
            .peekable();
        let has_all_flows = self.flows.first().is_some_and(|end| {
            self.flows.len()
                == context
                    .plan
                    .count_connection_flows(end.flow.vehicle as usize)
        });
        if has_all_flows && ends.peek().is_none() {
            self.report_invalid_header(context);
        }
        ends.for_each(|end| context.record_event(end.flow.id, self.attempt, EventKind::FrameReset));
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

fn receives_video<S, R>(end: &FlowEnd<S, R>) -> bool {
    matches!(end.role, Role::Receiver(_)) && end.flow.deadline().is_some()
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
