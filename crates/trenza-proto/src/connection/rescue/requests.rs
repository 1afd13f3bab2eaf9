//! The connection's requests in the rescue queues of its links.

use std::time::Duration;

use super::{Rescue, STALL_TIMEOUT, Subject, get_late_stall};
use crate::connection::{Connection, Shared};
use crate::link::{LinkId, RescueRequest};
use crate::{Class, Instant, PathId};

/// Deadlines that passed longer ago count as equal, so that the class decides after an outage.
const MAX_LATENESS: Duration = Duration::from_millis(500);
const REALTIME_PRECEDENCE: Duration = Duration::from_millis(100);
/// Video and bulk streams often need a second rescue, because their reader is past the acknowledged offset.
const BULK_PRECEDENCE: Duration = Duration::from_millis(50);
/// A repetition follows the first attempts after an outage, and precedes streams that have just turned late.
const REPEAT_PRECEDENCE: Duration = Duration::from_millis(250);
const MAX_ACK_WAIT: Duration = Duration::from_millis(300);

/// A subject that waits for the connection's turn on a path.
#[derive(Clone, Copy)]
pub(super) struct PendingRescue {
    pub(super) path: PathId,
    pub(super) subject: Subject,
    pub(super) stall_start: Instant,
    pub(super) deadline: Instant,
    pub(super) attempt: Attempt,
}

#[derive(Clone, Copy, Eq, PartialEq)]
pub(super) enum Attempt {
    First,
    /// The subject has made no progress since its latest rescue.
    Repetition,
    /// What did not fit into the previous packet.
    Remainder,
}

impl Rescue {
    pub(super) fn find_pending(&self, path: PathId) -> Option<usize> {
        self.pending.iter().position(|entry| entry.path == path)
    }

    pub(super) fn insert_pending(&mut self, entry: PendingRescue) {
        let position = self
            .pending
            .partition_point(|other| other.deadline <= entry.deadline);
        self.pending.insert(position, entry);
    }
}

impl Connection {
    /// Forgets the pending subjects that have made progress since their scan.
    pub(super) fn drop_obsolete_subjects(&mut self) {
        self.rescue.pending.retain(|entry| {
            let since = match entry.subject {
                Subject::Stream(id) => self.streams.get_progress_time(id),
                Subject::Control => Some(self.rescue.control_wait_start),
            };
            since.is_some_and(|since| {
                since <= entry.stall_start || entry.attempt == Attempt::Remainder
            })
        });
    }

    /// A subject that is pending already keeps its turn.
    pub(super) fn add_subject(
        &mut self,
        shared: &mut Shared,
        index: usize,
        subject: Subject,
        stall_start: Instant,
    ) {
        let path = self.paths[index].id;
        let is_same = |entry: &PendingRescue| (entry.path, entry.subject) == (path, subject);
        self.rescue
            .pending
            .retain(|entry| !(entry.attempt == Attempt::Remainder && is_same(entry)));
        let is_pending = self.rescue.pending.iter().any(is_same);
        let Some(link) = self.paths[index].link_id().filter(|_| !is_pending) else {
            return;
        };
        if !shared.links[link]
            .overload
            .permit_rescue(shared.now, shared.now - stall_start)
        {
            return;
        }
        let deadline = self.compute_deadline(shared, link, stall_start);
        self.rescue.insert_pending(PendingRescue {
            path,
            subject,
            stall_start,
            deadline,
            attempt: if self.get_repeat_time(subject) == Instant::ZERO {
                Attempt::First
            } else {
                Attempt::Repetition
            },
        });
        self.queue_rescue(shared, index, deadline);
    }

    pub(super) fn compute_deadline(
        &self,
        shared: &Shared,
        link: LinkId,
        stall_start: Instant,
    ) -> Instant {
        let late_stall = get_late_stall(&shared.links[link]);
        // All streams of a new connection may have been waiting.
        let late_stall = match self.rescue.get_unsent_timeout(shared.now) {
            timeout if timeout < STALL_TIMEOUT => timeout,
            _ => late_stall,
        };
        let deadline = (stall_start + late_stall)
            .max(self.rescue.repeat_time - REPEAT_PRECEDENCE)
            .max(shared.now - MAX_LATENESS);
        match self.streams.default_class() {
            Class::Realtime => deadline - REALTIME_PRECEDENCE,
            Class::Standard => deadline,
            _ => deadline - BULK_PRECEDENCE,
        }
    }

    /// Makes a due acknowledgment take its turn behind the late rescues, each of which needs about as much
    /// of the link. Returns false if it has to go now.
    pub(in crate::connection) fn queue_ack(&mut self, shared: &mut Shared, index: usize) -> bool {
        let (now, path) = (shared.now, &mut self.paths[index]);
        let latest_time = path.received.largest_time() + MAX_ACK_WAIT;
        let must_wait = path.link_id().is_some_and(|link| {
            let rescues = &mut shared.links[link].rescues;
            rescues.has_backlog()
                && latest_time > now
                && self.peer.fleet_extension
                && self.streams.default_class() != Class::Realtime
                && path.checks.is_none()
                && path.received.is_sparse()
                && !rescues.permit_prompt_ack(now)
        });
        if must_wait {
            path.received.postpone_ack(latest_time);
            self.queue_rescue(shared, index, now);
        }
        must_wait
    }

    /// Enters the connection in the rescue queue of the path's link, or moves it ahead.
    pub(super) fn queue_rescue(&mut self, shared: &mut Shared, index: usize, deadline: Instant) {
        let Some(link) = self.paths[index].link_id() else {
            return;
        };
        self.paths[index].is_rescue_queued = true;
        shared.links[link].rescues.push(RescueRequest {
            connection: self.handle,
            deadline,
        });
        shared.links.mark_ready(link);
    }

    pub(in crate::connection) fn dequeue_rescue(
        &mut self,
        shared: &mut Shared,
        index: usize,
    ) -> Option<RescueRequest> {
        let path = &mut self.paths[index];
        let link = std::mem::take(&mut path.is_rescue_queued).then(|| path.link_id())??;
        shared.links[link].rescues.remove(self.handle)
    }
}
