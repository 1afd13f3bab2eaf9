//! Adding and removing a stream's attachments.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::attachment::Attachment;
use crate::resumable::backlog::Backlog;
use crate::resumable::receive_buffer::INITIAL_WINDOW;
use crate::resumable::route_table::Probe;
use crate::resumable::routing::Exposure;
use crate::resumable::{
    Attach, CODE_PEER_UNREACHABLE, DETACHED_TIMEOUT, Frame, PipeError, Pipes, Rejection, RouteId,
    Routes, StreamError,
};

/// Beyond this number the oldest attachment is closed. Those through a paused gateway accumulate.
const MAX_ATTACHMENTS: usize = 8;
/// Within this time of a client's restart, the gateways have closed its old connections.
const SUPERSEDED_PERIOD: Duration = Duration::from_secs(30);
/// In that period, a process that is still alive has this long to attach again.
const SUPERSEDED_TIMEOUT: Duration = Duration::from_secs(2);
/// That time ends this long after the restart, since the process has had it to answer a request.
const MAX_SUPERSEDED_SILENCE: Duration = Duration::from_secs(6);
/// A stream fails if relays cannot reach its peer for this long, so that a new one can go elsewhere.
pub(super) const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(15);
/// That timeout grows up to this one while further gateways are tried.
const MAX_UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(60);
/// The time for the handshake with the last of them, and for an attachment through it.
const LAST_GATEWAY_TIMEOUT: Duration = Duration::from_secs(3);
/// A longer gap between two such reports, as in an outage, starts that timeout again.
const MAX_UNREACHABLE_GAP: Duration = Duration::from_secs(6);
/// A relay may hold an attachment for this long before it knows that the peer is unreachable. That wait
/// counts towards a new stream's timeout. A longer one may have been an outage.
const MAX_REFUSAL_DELAY: Duration = Duration::from_secs(9);
/// After that timeout, the reset is offered this often.
const UNREACHABLE_RETRY_DELAY: Duration = Duration::from_secs(4);

impl<P> Stream<P> {
    /// Client: sets the connections to attach through. An attachment on any other connection is
    /// closed once its replacement works.
    pub fn set_routes(&mut self, routes: Routes) {
        if let Some(router) = &mut self.router {
            router.set_routes(routes);
        }
    }

    /// Accepting end: adds `pipe`, from which `attach` and nothing more has been read.
    pub fn attach(&mut self, now: Instant, pipes: &mut impl Pipes<P>, attach: &Attach, pipe: P) {
        let mut attachment = self.create_attachment(pipes, pipe, attach.sequence, 0);
        attachment.is_established = true;
        attachment.receive_offset = attach.send_offset;
        self.add_attachment(now, pipes, attachment);
        if self.phase == Phase::Open {
            let result = match attach.kind == self.kind {
                // Without that report, a sole attachment would first repeat what the client has.
                true => (self.receive.skip_to(attach.send_offset)).and_then(|()| {
                    let index = self.attachments.len() - 1;
                    self.handle_report(now, index, attach.received_offset, false, self.send_limit)
                }),
                false => Err(StreamError::ProtocolViolation("attachment of another kind")),
            };
            self.reset_on_violation(result);
        }
    }

    /// Accepting end: another process of the same owner has appeared, so this stream's client has
    /// probably crashed. The stream fails soon if it has no attachment, unless the client answers first.
    pub fn mark_superseded(&mut self, now: Instant) {
        self.superseded_time = Some(now);
        self.request_confirmation(now);
    }

    /// Fails the stream without telling the peer, which sees only the loss of the attachments.
    pub fn detach(&mut self) {
        self.fail(StreamError::Detached, Phase::Drained);
    }

    /// Client: fails the stream with `error` because no relay reaches its peer. That may only be
    /// paused, and must then learn of the failure.
    pub fn fail_unreachable(&mut self, error: StreamError) {
        // Only an application that decides knows whether the sender of a finished stream has left.
        let defers_failure = (self.router.as_ref()).is_some_and(|router| router.defers_failure);
        let holds_message = self.send.is_finished() && !defers_failure;
        if holds_message {
            self.strand_message();
        }
        // The last attachment's relay may take seconds to refuse it, which only a message waits for.
        if self.needs_session() || self.is_stranded() && holds_message {
            return;
        }
        match &mut self.router {
            Some(router) if router.defers_failure => router.deferred_error = Some(error),
            _ => self.fail(error, Phase::Ending(Frame::Reset(CODE_PEER_UNREACHABLE))),
        }
        (self.router.iter_mut())
            .for_each(|router| router.max_retry_delay = UNREACHABLE_RETRY_DELAY);
    }

    /// Client: opens missing attachments, chooses the primary, and closes those that it replaces.
    pub(super) fn update_attachments(&mut self, now: Instant, pipes: &mut impl Pipes<P>) {
        self.close_unused_report_attachment(pipes);
        self.close_backlogged_standby(now, pipes);
        while let Some((_, route)) = self.find_missing_route().filter(|(time, _)| *time <= now) {
            self.open_attachment(now, pipes, route);
        }
        self.check_barred_class(now, pipes);
        self.check_delayed_report(now, pipes);
        if self.router.as_mut().is_some_and(|router| {
            router.update_primary(
                now,
                pipes,
                &mut self.attachments,
                self.send.confirmed_position(),
            )
        }) {
            self.budget.counters.move_count.fetch_add(1, Relaxed);
        }
        while let Some(index) = self
            .router
            .as_ref()
            .and_then(|router| router.find_obsolete(&self.attachments))
        {
            // The route has not failed, so it can be used again at once.
            self.attachments[index].is_established = true;
            self.close_attachment(now, pipes, index);
        }
        self.close_unused_report_attachment(pipes);
        self.open_report_attachment(now, pipes);
    }

    pub(super) fn find_missing_route(&self) -> Option<(Instant, RouteId)> {
        let needs_peer =
            matches!(self.phase, Phase::Open | Phase::Ending(_)) && !self.is_stranded();
        self.router
            .as_ref()
            .filter(|_| needs_peer)?
            .find_missing_route(&self.attachments)
    }

    pub(super) fn close_attachment(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        index: usize,
    ) {
        pipes.close(self.remove_attachment(now, index));
    }

    /// Returns the attachment's pipe, which the caller closes.
    pub(super) fn remove_attachment(&mut self, now: Instant, index: usize) -> P {
        let attachment = self.attachments.remove(index);
        (self.router.iter_mut()).for_each(|router| router.exposure = Exposure::MayBeSeen);
        if let (Some(router), Some(route)) = (&mut self.router, attachment.route)
            && !attachment.is_report_only
        {
            router.record_loss(now, route, attachment.is_established);
        }
        attachment.pipe
    }

    pub(super) fn handle_pipe_error(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        index: usize,
        error: PipeError,
    ) {
        let dropping_route = self.find_dropping_route(pipes, index);
        self.close_failed_attachment(now, pipes, index, error);
        if let PipeError::StreamReset(code) = error {
            // The peer waits for an answer on another attachment.
            return self.fail(StreamError::Reset(code), Phase::Ending(Frame::Reset(code)));
        }
        if self.router.is_none() && error != PipeError::PeerGone {
            self.last_pipe_failure = Some(now);
        }
        if let (Some(route), PipeError::Closed | PipeError::Refused(_)) = (dropping_route, error) {
            return self.handle_node_drop(now, pipes, route);
        }
        // A relay's error code is ignored while another attachment works.
        if self.is_attached() || self.is_stranded() {
            return;
        }
        // A further gateway may still reach the peer.
        if error == PipeError::PeerUnreachable
            && self.phase == Phase::Open
            && let Some(router) = &mut self.router
            && router.has_only_failing_routes()
            && pipes.replace_refusing_standby()
        {
            router.search_time = Some(now);
        }
        match error {
            // The client may have left this relay long ago, and still have used the other until then.
            PipeError::PeerGone if self.last_pipe_failure.is_some() => {
                self.detached_since = self.last_pipe_failure;
            }
            PipeError::PeerGone => self.fail(StreamError::PeerGone, Phase::Drained),
            PipeError::PeerUnreachable => self.record_refusal(now, StreamError::PeerGone),
            PipeError::Refused(code) if self.is_new() => {
                self.record_refusal(now, StreamError::Reset(code))
            }
            _ => {}
        }
    }

    /// Client: whether the peer has never answered.
    pub(super) fn is_new(&self) -> bool {
        !self.is_attached() && (self.router.as_ref()).is_some_and(|router| !router.has_reached_peer)
    }

    /// Fails the stream with `error` once its attachments have been refused for `UNREACHABLE_TIMEOUT`.
    fn record_refusal(&mut self, now: Instant, error: StreamError) {
        let search_time = self.router.as_ref().and_then(|router| router.search_time);
        let is_searching = search_time.is_some_and(|time| now - time < LAST_GATEWAY_TIMEOUT);
        let timeout = match is_searching && !self.is_new() {
            true => MAX_UNREACHABLE_TIMEOUT,
            false => UNREACHABLE_TIMEOUT,
        };
        if self.is_new()
            && let Some(router) = &self.router
            && now - router.open_time <= MAX_REFUSAL_DELAY
        {
            self.unreachable_period = Some((router.open_time, now));
        }
        let duration = self.record_unreachable(now);
        if duration >= timeout {
            self.fail_unreachable(error);
        } else if let Some(router) = &mut self.router {
            router.limit_retry_time(now + (timeout - duration));
        }
    }

    /// Returns for how long the peer is known to have been unreachable.
    fn record_unreachable(&mut self, now: Instant) -> Duration {
        let start = match self.unreachable_period {
            Some((start, latest)) if now - latest <= MAX_UNREACHABLE_GAP => start,
            _ => now,
        };
        self.unreachable_period = Some((start, now));
        now - start
    }

    /// Drains the stream if it has waited long enough for its peer. Returns when to call again.
    pub(super) fn update_lifetime(&mut self, now: Instant) -> Instant {
        let is_answered = |each: &Attachment<P>| !each.needs_probe && !each.probe.has_request();
        if self.is_abandoned
            && self.phase == Phase::Open
            && self.attachments.iter().all(is_answered)
        {
            self.detach();
        }
        let is_attached = self.is_attached();
        self.unreachable_period.take_if(|_| is_attached);
        self.detached_since = (!is_attached).then(|| self.detached_since.unwrap_or(now));
        let (deadline, error) = match (&self.phase, self.detached_since, self.superseded_time) {
            (Phase::Lingering(end), None, _) => (*end, StreamError::Detached),
            (_, None, _) => return Instant::NEVER,
            (Phase::Lingering(_), ..) => (now, StreamError::Detached),
            _ if self.is_node() => (now, StreamError::Detached),
            (_, Some(since), Some(time)) if since < time + SUPERSEDED_PERIOD => {
                let deadline = since.max(time) + SUPERSEDED_TIMEOUT;
                (
                    deadline.min(time + MAX_SUPERSEDED_SILENCE),
                    StreamError::PeerGone,
                )
            }
            (_, Some(since), _) => (since + DETACHED_TIMEOUT, StreamError::Detached),
        };
        if now >= deadline {
            self.fail(error, Phase::Drained);
        }
        deadline
    }

    pub(super) fn is_attached(&self) -> bool {
        self.attachments
            .iter()
            .any(|attachment| attachment.is_established)
    }

    pub(super) fn open_attachment(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        route: RouteId,
    ) {
        let Some(router) = &mut self.router else {
            return;
        };
        // Datagrams wait here until a link works, where the late ones can still be dropped.
        if self.backlog.as_deref().is_some_and(Backlog::is_suspended) && pipes.is_stalled(route) {
            return router.postpone_route(now, route);
        }
        let Some(pipe) = pipes.open(route) else {
            router.record_loss(now, route, false);
            if self.attachments.is_empty() && self.is_new() && !pipes.is_stalled(route) {
                self.record_refusal(now, Rejection::LimitReached.into());
            }
            return;
        };
        let (sequence, prefix) = (router.take_sequence(), router.prefix.clone());
        let send_offset = self.send.start();
        let mut attachment = self.create_attachment(pipes, pipe, sequence, send_offset);
        attachment.route = Some(route);
        attachment.queue_prefix(&prefix);
        attachment.queue_frame(&Frame::Attach(Attach {
            id: self.id,
            kind: self.kind,
            hedging: self.hedging,
            sequence,
            // A failed stream has discarded its bytes, which the peer must not take for a gap.
            send_offset: if self.error.is_some() { 0 } else { send_offset },
            received_offset: self.receive.received_offset(),
        }));
        self.send.record_sent(send_offset);
        self.add_attachment(now, pipes, attachment);
    }

    /// Client: replaces the attachment at `index` by one on the same route, whose data waits for the peer's
    /// first frames.
    pub(super) fn replace_attachment(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        index: usize,
    ) -> Option<&mut Attachment<P>> {
        let route = self.attachments[index].route?;
        self.close_attachment(now, pipes, index);
        let new_index = self.attachments.len();
        self.open_attachment(now, pipes, route);
        let attachment = self.attachments.get_mut(new_index)?;
        attachment.awaits_peer = true;
        Some(attachment)
    }

    fn create_attachment(
        &self,
        pipes: &mut impl Pipes<P>,
        pipe: P,
        sequence: u64,
        send_offset: u64,
    ) -> Attachment<P> {
        let probe = Probe::new(pipes.get_hop_status(&pipe));
        let mut attachment =
            Attachment::new(pipe, probe, sequence, send_offset, &self.budget.counters);
        attachment.send_limit = match self.is_peer_distributed() {
            true => send_offset + INITIAL_WINDOW,
            false => self.send_limit,
        };
        attachment
    }

    fn add_attachment(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
        mut attachment: Attachment<P>,
    ) {
        if let Phase::Ending(frame) = &self.phase {
            attachment.queue_frame(frame);
        }
        let rank = |index: &usize| self.attachments[*index].sequence;
        if self.attachments.len() == MAX_ATTACHMENTS
            && let Some(oldest) = (0..MAX_ATTACHMENTS).min_by_key(rank)
        {
            self.close_attachment(now, pipes, oldest);
        }
        self.attachments.reserve_exact(1);
        self.attachments.push(attachment);
    }
}
