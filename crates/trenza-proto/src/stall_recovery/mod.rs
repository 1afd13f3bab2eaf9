//! Finds a connection's stalled targets, and enters them in the probe queues of its links.

mod announcement;
mod paths;
mod resumption;
#[cfg(test)]
mod tests;
mod turn;

pub(crate) use turn::ProbeTurn;

use crate::link::{Link, Links, PeerId};
use crate::path::{Path, PathTable};
use crate::stall::policy::{
    FEW_STALLED_COUNT, MAX_FLOW_COUNT, PROBE_PACKET_SIZE, compute_late_stall,
};
use crate::stall::{Attempt, PendingProbe, ProbeTarget, StallDetector};
use crate::stream::Streams;
use crate::{Class, ConnectionHandle, Instant};

/// The targets that are still probed when more than `MAX_FLOW_COUNT` are stalled.
const OVERLOAD_PROBE_COUNT: usize = 2;

/// The parts of one connection that stall recovery reads or changes, borrowed for one operation.
pub(crate) struct StallRecovery<'a> {
    pub(crate) now: Instant,
    pub(crate) detector: &'a mut StallDetector,
    pub(crate) streams: &'a mut Streams,
    pub(crate) paths: &'a mut PathTable,
    pub(crate) links: &'a mut Links,
    pub(crate) connection: ConnectionHandle,
    pub(crate) peer: Option<PeerId>,
    /// Whether frames that concern no stream are unsent.
    pub(crate) has_connection_control: bool,
    pub(crate) control_class: Class,
    /// Whether overdue data has no other link to go to, short of a backup.
    pub(crate) has_single_link: bool,
}

impl StallRecovery<'_> {
    /// Arms the scan timer, and scans if it has expired. Returns whether that scan found a stall.
    pub(crate) fn detect_stalls(&mut self) -> bool {
        let now = self.now;
        if self.detector.control_wait_start() > now && self.has_control_frames() {
            self.detector
                .on_control_pending(now, self.streams.has_awaited_control());
        }
        if !self.streams.has_unacknowledged_data()
            && self.detector.control_wait_start() == Instant::NEVER
            && !self.is_announcing()
        {
            self.detector.cancel_scan();
            self.set_stalled_count(0);
            return false;
        }
        if !self.detector.has_had_backlog()
            && self.streams.backlog(Class::Standard) > PROBE_PACKET_SIZE as u64
        {
            self.detector.on_first_backlog(now);
            // The restart rate limiter has to start before the initial window is sent.
            let count = self.list_targets().count();
            for path in self.paths.iter() {
                if let Some(link) = path.get_link_mut(self.links) {
                    turn::prepare_link(now, link, count, false);
                }
            }
        }
        self.detector.watch_targets(now);
        if self.detector.next_scan() > now {
            return false;
        }
        let is_stalled = self.scan_targets();
        self.repeat_announcements();
        is_stalled
    }

    /// Scans again after a change of the paths or their links.
    pub(crate) fn on_paths_changed(&mut self) {
        if self
            .list_working_links()
            .any(|link| link.working_since() == self.now)
        {
            self.detector.restart_attempts(self.now);
        }
        self.detector.schedule_scan(self.now);
    }

    pub(crate) fn set_stalled_count(&mut self, count: u16) {
        let previous = self.detector.replace_stalled_count(count);
        if let Some(peer) = self.peer.filter(|_| previous != count)
            && let Some(peer) = self.links.peers.get_mut(peer)
        {
            let total = &mut peer.stalled_count;
            *total = *total + usize::from(count) - usize::from(previous);
        }
    }

    fn list_working_links(&self) -> impl Iterator<Item = &Link> {
        self.paths.list_working_links(self.links)
    }

    fn has_control_frames(&self) -> bool {
        self.has_connection_control || self.streams.has_control_frames()
    }

    /// What waits for an acknowledgment, and since when.
    fn list_targets(&self) -> impl Iterator<Item = (Instant, ProbeTarget, Class)> {
        let control = (
            self.detector.control_wait_start(),
            ProbeTarget::Control,
            self.control_class,
        );
        let streams = self.streams.list_waiting();
        streams
            .map(|(since, id, class)| (since, ProbeTarget::Stream(id), class))
            .chain((control.0 != Instant::NEVER).then_some(control))
    }

    fn scan_targets(&mut self) -> bool {
        let now = self.now;
        let timeout = self.detector.get_unsent_timeout(now);
        let (mut stalled, mut earliest) = (Vec::new(), now);
        for entry @ (since, ..) in self.list_targets() {
            earliest = earliest.min(since);
            stalled.extend((now - since >= timeout).then_some(entry));
        }
        let spacings = self
            .list_working_links()
            .map(|link| link.get_probe_spacing(now));
        self.detector.on_scanned(now, earliest, spacings.min());
        stalled.sort_unstable();
        if stalled.len() > MAX_FLOW_COUNT {
            stalled.truncate(OVERLOAD_PROBE_COUNT);
        }
        let rtt = self.list_working_links().map(Link::get_stall_rtt).min();
        let late_stall = rtt.map(compute_late_stall).unwrap_or_default();
        let due = stalled
            .iter()
            .filter(|(since, target, _)| now - *since >= late_stall || !self.is_in_flight(*target));
        self.set_stalled_count(due.count() as u16);
        self.detector.retain_pending(|probe| {
            let mut paths = self.paths.iter();
            paths.any(|path| path.id() == probe.path && path.is_probe_queued())
        });
        self.drop_obsolete_probes();
        let is_postponed = stalled.len() > FEW_STALLED_COUNT && self.is_resuming_on_fast_link();
        for &(since, target, class) in &stalled {
            if is_postponed && class != Class::Realtime
                || self.is_in_flight(target) && self.get_repeat_time(target) > now
            {
                continue;
            }
            for index in self.select_paths(target, class, now - since) {
                self.add_probe(index, target, since);
            }
        }
        !stalled.is_empty()
    }

    /// `ZERO` if the target has not been probed since its last progress.
    fn get_repeat_time(&self, target: ProbeTarget) -> Instant {
        match target {
            ProbeTarget::Stream(id) => self.streams.get_repeat_time(id),
            ProbeTarget::Control => self.detector.repeat_time(),
        }
    }

    fn is_in_flight(&self, target: ProbeTarget) -> bool {
        match target {
            ProbeTarget::Stream(id) => {
                !self.streams.is_head_pending(id)
                    || self.streams.get_repeat_time(id) != Instant::ZERO
            }
            ProbeTarget::Control => !self.has_control_frames(),
        }
    }

    /// Drops the pending probes whose targets have made progress since their scan.
    fn drop_obsolete_probes(&mut self) {
        let control_wait_start = self.detector.control_wait_start();
        self.detector.retain_pending(|probe| {
            let since = match probe.target {
                ProbeTarget::Stream(id) => self.streams.get_progress_time(id),
                ProbeTarget::Control => Some(control_wait_start),
            };
            since.is_some_and(|since| {
                since <= probe.stall_start || probe.attempt == Attempt::Remainder
            })
        });
    }

    /// A target that is pending on the path at `index` already keeps its position.
    fn add_probe(&mut self, index: usize, target: ProbeTarget, stall_start: Instant) {
        let Some(path) = self.paths.get(index).map(Path::id) else {
            return;
        };
        let is_same = |probe: &PendingProbe| (probe.path, probe.target) == (path, target);
        self.detector
            .retain_pending(|probe| !(probe.attempt == Attempt::Remainder && is_same(probe)));
        if self.detector.list_pending().any(is_same) {
            return;
        }
        if let Some(deadline) = self.request_turn(index, stall_start) {
            let attempt = match self.get_repeat_time(target) {
                Instant::ZERO => Attempt::First,
                _ => Attempt::Repetition,
            };
            self.detector.insert_pending(PendingProbe {
                path,
                target,
                stall_start,
                deadline,
                attempt,
            });
        }
    }

    /// Queues for the link of the path at `index` and returns the deadline, unless the peer is overloaded.
    fn request_turn(&mut self, index: usize, stall_start: Instant) -> Option<Instant> {
        let (now, path) = (self.now, self.paths.get_mut(index)?);
        let link = path.get_link_mut(self.links)?;
        if link.must_shed_copies(now) || link.overload.explains_stall(now, now - stall_start) {
            return None;
        }
        let deadline = self
            .detector
            .compute_deadline(now, stall_start, link.get_stall_rtt());
        path.enqueue_probe(self.links, self.connection, deadline);
        Some(deadline)
    }
}
