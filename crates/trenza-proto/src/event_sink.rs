//! Where a connection's components report events.

use crate::context::EndpointContext;
use crate::qlog::Trace;
use crate::{ConnectionEvent, ConnectionHandle, Event};

pub(crate) struct EventSink<'a> {
    /// `None` while the application does not hold the connection.
    connection: Option<ConnectionHandle>,
    trace: &'a mut Trace,
}

impl<'a> EventSink<'a> {
    pub(crate) fn new(connection: ConnectionHandle, is_held: bool, trace: &'a mut Trace) -> Self {
        Self {
            connection: is_held.then_some(connection),
            trace,
        }
    }

    pub(crate) fn trace_mut(&mut self) -> &mut Trace {
        self.trace
    }

    /// Writes `event` to the qlog trace, and queues it for the application.
    pub(crate) fn emit(&mut self, context: &mut EndpointContext, event: ConnectionEvent) {
        self.trace.record_event(context.now, &event);
        self.queue(context, event);
    }

    /// Queues `event` for the application only.
    pub(crate) fn queue(&self, context: &mut EndpointContext, event: ConnectionEvent) {
        if let Some(connection) = self.connection {
            context
                .events
                .push_back(Event::Connection(connection, event));
        }
    }
}
