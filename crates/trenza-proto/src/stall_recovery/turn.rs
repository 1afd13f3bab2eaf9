//! A connection's turn in a probe queue: one packet with its announcement, acknowledgments and stalled streams.

use std::time::Duration;

use smallvec::SmallVec;

use super::StallRecovery;
use crate::link::{Link, LinkId};
use crate::path::PathState;
use crate::stall::PendingProbe;
use crate::stall::policy::{
    self, BACKLOG_LENGTH, BASE_RATE, FEW_STALLED_COUNT, HEADER_LENGTH, MIN_LENGTH, STALL_TIMEOUT,
    StreamContent,
};
use crate::stall::{Attempt, ProbeTarget};
use crate::stream::quantum::MIN_QUANTUM;
use crate::stream::{ProbeRange, WrittenChunk};
use crate::wire::Writer;
use crate::{Class, ClassSet, Instant, StreamId};

/// With more targets, the packet would cost far more than its acknowledgment.
const MAX_TARGETS_WITH_ACK: usize = 3;
/// About an initial congestion window, which any link's queue is expected to take.
const MAX_SAFE_BACKLOG: u64 = 14_000;
/// A link's rate is unknown for this long after it starts to work.
const RESUMPTION_PERIOD: Duration = Duration::from_secs(1);
const MAX_ACK_WAIT: Duration = Duration::from_millis(300);

/// The permission to send one probe packet.
pub(crate) struct ProbeTurn {
    pub(crate) path_index: usize,
    link: LinkId,
    /// The bytes that the budget allows for each stream.
    share: u64,
    /// The least length for the next stream that is at its start. Only one stream in a packet gets
    /// `HEADER_LENGTH`, since all streams of a new connection are at their start.
    header_length: u64,
    is_late: bool,
    /// Whether every request in the link's queue will be served before its deadline.
    has_slack: bool,
    /// The streams and announcements that share the link's budget.
    stalled_count: usize,
}

/// Starts the restart rate limiter if it is needed, and fits the budget to `stalled_count` streams.
pub(super) fn prepare_link(
    now: Instant,
    link: &mut Link,
    stalled_count: usize,
    has_late_backlog: bool,
) {
    let is_rate_unknown =
        !link.is_working() || now - link.working_since() < RESUMPTION_PERIOD || !link.is_measured();
    let rate = if is_rate_unknown {
        BASE_RATE
    } else {
        link.congestion.rate()
    };
    if stalled_count > FEW_STALLED_COUNT || (is_rate_unknown && has_late_backlog) {
        link.restart_limiter.start_or_extend(now, rate);
    }
    let link_rate = link.restart_limiter.rate().unwrap_or(rate);
    link.stall_probes
        .set_budget(policy::compute_budget(stalled_count, link_rate));
}

impl StallRecovery<'_> {
    /// The streams and announcements that share the budget of `link`; at least one.
    fn count_stalled(&self, link: &Link) -> usize {
        (self.links.peers.get(link.peer()))
            .map_or(0, |peer| peer.stalled_count)
            .max(link.stall_probes.len() + 1)
    }

    fn create_turn(&self, path_index: usize, is_late: bool) -> Option<ProbeTurn> {
        let link = self.paths.get(path_index)?.link_id()?;
        Some(ProbeTurn {
            path_index,
            link,
            share: 0,
            header_length: HEADER_LENGTH,
            is_late,
            has_slack: false,
            stalled_count: self.count_stalled(self.links.get(link)?),
        })
    }

    /// The connection has reached the front of the probe queue of `link_id`.
    pub(crate) fn take_turn(&mut self, link_id: LinkId, is_late: bool) -> Option<ProbeTurn> {
        let index = self
            .paths
            .iter_mut()
            .position(|path| path.take_probe_turn(link_id))?;
        let (mut turn, link) = (self.create_turn(index, is_late)?, self.links.get(link_id)?);
        if link.is_reserved(self.now) {
            return Some(turn);
        }
        turn.has_slack = !is_late && link.stall_probes.has_slack(self.now);
        if link.stall_probes.has_long_budget(self.now) {
            turn.share = policy::compute_share(
                link.stall_probes.budget(),
                link.get_stall_rtt(),
                turn.stalled_count,
            );
        }
        Some(turn)
    }

    /// While many streams are stalled, the smallest probe is added to an acknowledgment on the path at
    /// `index`. That makes the packet a third longer, and saves a separate one.
    pub(crate) fn take_turn_with_ack(&mut self, index: usize) -> Option<ProbeTurn> {
        let (now, path) = (self.now, self.paths.get(index)?);
        let has_targets = self.detector.next_scan() != Instant::NEVER;
        let link = self.links.get(path.link_id().filter(|_| has_targets)?)?;
        if link.is_reserved(now)
            || self.count_stalled(link) <= FEW_STALLED_COUNT
            || self.list_targets().nth(MAX_TARGETS_WITH_ACK).is_some()
        {
            return None;
        }
        if path.state() == PathState::Open && self.detector.repeat_time() <= now {
            let late_stall = policy::compute_late_stall(link.get_stall_rtt());
            // Without this delay, two peers with a backlog would answer each other's probes indefinitely.
            let may_add_unsent = self.detector.repeat_time() + late_stall <= now;
            let targets = self.list_targets().filter(|(since, target, class)| {
                let is_unsent = *since <= now && !self.is_in_flight(*target);
                path.policy().classes.contains(*class)
                    && (now - *since >= late_stall || may_add_unsent && is_unsent)
            });
            for (since, target, _) in targets.collect::<Vec<_>>() {
                self.add_probe(index, target, since);
            }
        }
        let was_queued = self
            .paths
            .get_mut(index)?
            .dequeue_probe(self.links, self.connection);
        self.create_turn(index, true).filter(|_| was_queued)
    }

    /// Queues the due acknowledgment of the path at `index` behind the late probes, each of which needs
    /// about as much of the link. Returns false if it has to be sent now.
    pub(crate) fn queue_ack(&mut self, index: usize) -> bool {
        let (now, Some(path)) = (self.now, self.paths.get_mut(index)) else {
            return false;
        };
        let latest_time = path.received.largest_time() + MAX_ACK_WAIT;
        let must_wait = path.get_link_mut(self.links).is_some_and(|link| {
            let probes = &mut link.stall_probes;
            probes.has_backlog()
                && latest_time > now
                && self.streams.default_class() != Class::Realtime
                && !path.is_validating()
                && path.received.is_sparse()
                && !probes.permit_prompt_ack(now)
        });
        if must_wait {
            path.received.postpone_ack(latest_time);
            path.enqueue_probe(self.links, self.connection, now);
        }
        must_wait
    }

    /// Whether the turn resends control frames. The caller then makes those in flight unsent again.
    pub(crate) fn needs_control_frames(&mut self) -> bool {
        self.drop_obsolete_probes();
        self.detector.list_pending().any(is_control)
    }

    /// Returns false if `turn` has nothing to send.
    pub(crate) fn start_packet(&mut self, turn: &ProbeTurn) -> bool {
        let ProbeTurn {
            stalled_count,
            is_late,
            ..
        } = *turn;
        // Frames that concern no stream are probed only if the link has capacity for them.
        if self.detector.list_pending().any(is_control)
            && !self.streams.has_awaited_control()
            && (stalled_count > FEW_STALLED_COUNT || !self.has_control_frames())
        {
            self.detector.end_control_wait();
            self.detector.retain_pending(|probe| !is_control(probe));
        }
        let (now, Some(path), Some(link)) = (
            self.now,
            self.paths.get(turn.path_index),
            self.links.get_mut(turn.link),
        ) else {
            return false;
        };
        let must_announce = path.announcement.is_due();
        let is_needed = must_announce || self.detector.find_pending(path.id()).is_some();
        if !is_needed || !link.is_working() {
            return false;
        }
        let has_late_backlog = is_late
            && self.detector.has_stalled_targets()
            && self.streams.unacknowledged_bytes() > MAX_SAFE_BACKLOG;
        prepare_link(now, link, stalled_count, has_late_backlog);
        let repeat_time = now
            + policy::compute_repeat_interval(
                link.get_stall_rtt(),
                link.probe_timeout(),
                stalled_count,
            )
            .max(link.get_copy_interval(now));
        self.detector.on_probe_sent(now, repeat_time);
        true
    }

    /// Writes the next bytes of the stream `id` of `probe`, and passes each frame to `record`.
    pub(crate) fn write_stream(
        &mut self,
        turn: &mut ProbeTurn,
        probe: PendingProbe,
        id: StreamId,
        writer: &mut Writer<'_>,
        mut record: impl FnMut(WrittenChunk),
    ) {
        let min_length = match self.streams.acknowledged_offset(id) {
            Some(0) => std::mem::replace(&mut turn.header_length, MIN_LENGTH),
            _ => MIN_LENGTH,
        };
        let content = match self.streams.get_class(id) {
            _ if self.streams.is_short_lived(id) => StreamContent::Unstructured,
            Some(Class::Bulk) => StreamContent::Unstructured,
            Some(Class::Video) => StreamContent::Datagrams,
            _ => StreamContent::Messages,
        };
        let may_finish =
            turn.has_slack && probe.deadline > self.now && !self.streams.has_long_backlog(id);
        let share = match content {
            StreamContent::Messages if may_finish => turn.share.max(BACKLOG_LENGTH),
            _ => turn.share,
        };
        // An overloaded gateway pays for each frame, however short, and its link is not the bottleneck.
        let is_overloaded = |link: &Link| link.overload.is_severe(self.now);
        let min_length = match content {
            StreamContent::Messages if self.links.get(turn.link).is_some_and(is_overloaded) => {
                MIN_QUANTUM
            }
            _ => min_length,
        };
        let range = policy::select_range(content, probe.attempt, share, min_length);
        self.streams
            .set_repeat_time(id, self.detector.repeat_time());
        let mut chunks = SmallVec::<[_; 3]>::new();
        let is_complete = self
            .streams
            .write_stall_probe(id, range, writer, |written| {
                chunks.push(written.chunk);
                record(written);
            });
        // No other link could deliver the bytes sooner, so the probe replaces their transmission.
        if self.list_working_links().count() == 1 {
            chunks
                .into_iter()
                .for_each(|chunk| self.streams.cancel_retransmission(chunk));
        }
        if !is_complete && content == StreamContent::Datagrams {
            self.detector.insert_pending(PendingProbe {
                deadline: probe.deadline.max(self.now + STALL_TIMEOUT),
                attempt: Attempt::Remainder,
                ..probe
            });
        }
    }

    /// Charges a packet of `length` bytes. Other connections' first attempts come next on every link.
    pub(crate) fn finish_packet(&mut self, turn: &ProbeTurn, length: usize) {
        let Some(link) = self.links.get_mut(turn.link) else {
            return;
        };
        link.charge_bypass_packet(self.now);
        let probes = &mut link.stall_probes;
        probes.on_probe_sent(self.now, length);
        if turn.share > MIN_LENGTH {
            probes.on_long_probe_sent(self.now, length);
        }
        for (index, path) in self.paths.iter_mut().enumerate() {
            match self.detector.find_pending(path.id()) {
                Some(probe) if index == turn.path_index => {
                    path.enqueue_probe(self.links, self.connection, probe.deadline.max(self.now))
                }
                // The next update queues the announcement again, with the deadline of a repetition.
                None if path.announcement.is_due() => {
                    path.dequeue_probe(self.links, self.connection);
                }
                _ => {}
            }
        }
    }

    /// Writes a few bytes of each stalled stream of `classes` into a packet that is not tracked, and
    /// returns the frames.
    pub(crate) fn write_untracked_copies(
        &mut self,
        classes: ClassSet,
        writer: &mut Writer<'_>,
    ) -> Vec<WrittenChunk> {
        let waiting = self.streams.list_waiting();
        let stalled: Vec<_> = waiting
            .filter(|(since, ..)| self.now - *since >= STALL_TIMEOUT)
            .collect();
        let length =
            (writer.remaining() as u64 / (2 * stalled.len() as u64 + 1)).clamp(1, MIN_LENGTH);
        let range = ProbeRange {
            head_length: length,
            continued_length: None,
            record_length: 0,
        };
        let mut chunks = Vec::new();
        for (_, id, class) in stalled {
            if classes.contains(class) {
                self.streams
                    .write_stall_probe(id, range, writer, |written| chunks.push(written));
            }
        }
        chunks
    }
}

fn is_control(probe: &PendingProbe) -> bool {
    probe.target == ProbeTarget::Control
}
