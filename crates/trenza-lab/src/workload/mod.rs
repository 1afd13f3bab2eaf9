//! The applications at both ends of a connection, the same in virtual and in real time.
//!
//! The vehicle opens one bidirectional control stream for each flow and writes a header on it. The
//! control stream carries a flow's messages one way and the library's receipts the other way. Each video
//! frame and each file has a unidirectional stream of its own, which also starts with a header.
//! The messages of a `realtime` flow, a *feed*, travel on the attachments of a resumable stream instead.

pub(crate) mod content;
mod feed;
mod feed_pipes;
mod feed_routes;
mod framing;
pub(crate) mod receipts;
mod receiver;
mod sender;
mod session;
mod transport;
mod vehicle_feeds;

use std::net::SocketAddr;

pub(crate) use framing::Header;
pub use session::Session;
pub use transport::{StreamError, Transport, compute_abort_code};
pub(crate) use vehicle_feeds::Feeds;

use self::framing::Output;
use self::receiver::Receiver;
use self::sender::{Sender, find_next_generation};
use crate::plan::{Flow, FlowId, Plan, find_sink_owner};
use crate::recording::{Event, EventKind};
use crate::time::{NEVER, Time, find_current_or_next};

/// The size of [`Context::buffer`].
pub const BUFFER_BYTES: usize = 64 << 10;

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
    /// The offset of the latest receipt, if the vehicle sends, or of its next one, if it receives.
    saved_offset: u64,
    /// The end of what an upload without a rate limit has written.
    written: u64,
}

enum Role<S, R> {
    Sender(Box<Sender<S>>),
    Receiver(Receiver<R>),
    /// The control stream only identifies the connection.
    Feed,
}

/// One end of a flow, with its control stream.
struct FlowEnd<S, R> {
    flow: Flow,
    output: Output<S>,
    input: R,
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
            Role::Feed => (Ok(()), self.output.flush(transport), NEVER),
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
                let read = receiver.read_payload(context, scope, transport, &mut self.input);
                let timeout = receiver.queue_receipts(context.now, &mut self.output);
                (read, self.output.flush(transport), timeout)
            }
        };
        for result in [read, written] {
            match result {
                Err(StreamError::Closed(reason)) => return Err(reason),
                Err(StreamError::Reset | StreamError::Aborted)
                    if !std::mem::replace(&mut self.has_failed, true) =>
                {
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
