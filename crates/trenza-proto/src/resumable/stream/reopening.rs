//! Moves a client's stream to another session, if its accepting process has ended without seeing it.
//!
//! Invariant: a stream is reopened only if a relay has refused every one of its attachments, so no byte
//! reaches two processes. An attachment that ends in any other way may have been relayed.

use bytes::Bytes;

use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::routing::{Exposure, Router};
use crate::resumable::{
    CODE_PEER_UNREACHABLE, Frame, Hedging, PipeError, Pipes, ResumableId, StreamError, StreamKind,
};

impl<P> Stream<P> {
    /// Client: lets a stream that has not ended an attachment yet wait for [`reopen`](Self::reopen)
    /// instead of failing. Its relays must report [`PipeError::PeerGone`] and
    /// [`PipeError::PeerUnreachable`] only for an attachment of which they have relayed nothing.
    pub fn allow_reopening(&mut self) {
        if let Some(router) = &mut self.router
            && router.count_attachments() == self.attachments.len() as u64
        {
            router.exposure = Exposure::Unseen;
        }
    }

    /// Client: whether the stream waits for [`reopen`](Self::reopen).
    pub fn needs_session(&self) -> bool {
        self.is_stranded() && self.attachments.is_empty()
    }

    /// Client: gives a stream that [needs a session](Self::needs_session) a new identity, and returns
    /// whether it did. Set its routes and its route table again.
    pub fn reopen(&mut self, now: Instant, id: ResumableId, prefix: Bytes) -> bool {
        let needs_session = self.needs_session();
        if needs_session {
            let mut router = Router::new(now, prefix, self.hedging != Hedging::Off);
            router.defers_failure = self.router.as_ref().is_some_and(|each| each.defers_failure);
            (self.id, self.router, self.unreachable_period) = (id, Some(Box::new(router)), None);
            self.allow_reopening();
        }
        needs_session
    }

    /// Client: when no relay reaches its peer, the stream asks [for a decision](Self::needs_decision)
    /// instead of failing, and keeps trying meanwhile.
    pub fn defer_failures(&mut self) {
        (self.router.iter_mut()).for_each(|router| router.defers_failure = true);
    }

    /// Client: whether the stream waits for [`decide_failure`](Self::decide_failure).
    pub fn needs_decision(&self) -> bool {
        self.phase == Phase::Open
            && (self.router.as_ref()).is_some_and(|router| router.deferred_error.is_some())
    }

    /// Client: applies the deferred failure, unless `keeps_waiting`. A stream that waits asks again
    /// at each further refusal, and gives up its session if that process has not seen it.
    pub fn decide_failure(&mut self, keeps_waiting: bool) {
        let Some(router) = &mut self.router else {
            return;
        };
        match router.deferred_error.take() {
            Some(_) if keeps_waiting => self.strand_message(),
            Some(error) => self.fail(error, Phase::Ending(Frame::Reset(CODE_PEER_UNREACHABLE))),
            None => {}
        }
    }

    /// Accepting end: resets a stream of bytes of which none has been read. Returns the code with which
    /// this end has reset the stream, now or earlier.
    pub fn reset_if_unread(&mut self, code: u64) -> Option<u64> {
        if self.kind == StreamKind::Bytes && self.read_offset() == 0 {
            self.reset(code);
        }
        match self.error {
            Some(StreamError::LocallyReset(code)) => Some(code),
            _ => None,
        }
    }

    /// Closes an attachment that has ended in `error`. Only a refusal leaves the stream unseen.
    pub(super) fn close_failed_attachment(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        index: usize,
        error: PipeError,
    ) {
        let previous = (self.router.as_ref().map(|router| router.exposure))
            .filter(|_| !self.attachments[index].is_established);
        self.close_attachment(now, pipes, index);
        if let (Some(router), Some(previous)) = (&mut self.router, previous) {
            router.exposure = match (previous, error) {
                (Exposure::Unseen | Exposure::Stranded, PipeError::PeerGone) => Exposure::Stranded,
                (_, PipeError::PeerUnreachable) => previous,
                _ => Exposure::MayBeSeen,
            };
        }
    }

    pub(super) fn is_stranded(&self) -> bool {
        self.phase == Phase::Open
            && !self.is_attached()
            && (self.router.as_ref()).is_some_and(|each| each.exposure == Exposure::Stranded)
    }

    /// Gives up the session of an unseen stream that holds a whole message, whose sender may have left.
    pub(super) fn strand_message(&mut self) {
        if let Some(router) = &mut self.router
            && router.exposure == Exposure::Unseen
        {
            router.exposure = Exposure::Stranded;
        }
    }
}
