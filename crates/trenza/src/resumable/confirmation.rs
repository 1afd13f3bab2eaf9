//! What a resumable stream does after a pause of its process (journal/gateway-pauses.md).
//!
//! Each attachment's gateway answers before the attachment is read, so that the reset of one with
//! expired datagrams arrives first. The other end answers before the application acts on any byte.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, ReadBuf};
use trenza_proto::Instant;
use trenza_proto::resumable::StreamError;

use super::driver::{Driver, State, convert_instant, read_clock};
use crate::{ConnectionError, RecvStream};

type Confirmation = Pin<Box<dyn Future<Output = Result<(), ConnectionError>> + Send>>;

/// A stream that is read only while its connection's peer is confirmed.
pub(super) struct ConfirmedStream {
    stream: RecvStream,
    confirmation: Option<Confirmation>,
}

impl ConfirmedStream {
    pub fn new(stream: RecvStream) -> Self {
        Self {
            stream,
            confirmation: None,
        }
    }
}

impl AsyncRead for ConfirmedStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if self.confirmation.is_none() && !self.stream.connection().is_peer_confirmed() {
            let connection = self.stream.connection().clone();
            self.confirmation = Some(Box::pin(async move { connection.confirm_peer().await }));
        }
        if let Some(confirmation) = &mut self.confirmation {
            let result = ready!(confirmation.as_mut().poll(context));
            self.confirmation = None;
            result.map_err(|error| io::Error::new(ErrorKind::ConnectionAborted, error))?;
        }
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl Driver {
    pub(crate) fn is_peer_confirmed(&self) -> bool {
        self.lock().is_peer_confirmed()
    }

    pub(crate) async fn confirm_peer(&self) -> Result<(), StreamError> {
        poll_fn(|context| self.lock().poll_confirmation(context)).await
    }

    /// Waits for a report that the other end sends after this call.
    pub(crate) async fn ping_peer(&self) -> Result<(), StreamError> {
        let time = self.update(|stream, now| {
            stream.request_confirmation(now);
            now
        });
        poll_fn(|context| {
            let mut state = self.lock();
            let poll = state.stream.poll_confirmation(time);
            if poll.is_pending() {
                state.add_end_waiter(context.waker());
                // The answer that a pause awaits wakes this task too.
                state.unconfirmed_pause_end.get_or_insert(time);
            }
            poll
        })
        .await
    }
}

impl State {
    pub fn poll_confirmation(&mut self, context: &Context) -> Poll<Result<(), StreamError>> {
        let pause_end = self.find_pause_end();
        let poll = self.stream.poll_confirmation(pause_end);
        if poll.is_pending() {
            self.add_end_waiter(context.waker());
            // A flush wakes the waiters of a half-closed stream, so one for each poll would spin.
            if self.unconfirmed_pause_end.replace(pause_end) != Some(pause_end) {
                self.stream.request_confirmation(pause_end);
                self.flush(read_clock());
            }
        }
        poll
    }

    pub fn is_peer_confirmed(&self) -> bool {
        self.stream.poll_confirmation(self.find_pause_end()) == Poll::Ready(Ok(()))
    }

    /// The end of the last pause, or `Instant::ZERO` without one.
    fn find_pause_end(&self) -> Instant {
        let pause_end = (self.worker.as_ref()).and_then(|worker| worker.find_pause_end());
        let timer_pause_end = (self.pause_timer.as_ref()).and_then(|timer| timer.find_pause_end());
        (pause_end.map(convert_instant).max(timer_pause_end))
            .map_or(self.inherited_pause_end, |end| {
                end.max(self.inherited_pause_end)
            })
    }
}
