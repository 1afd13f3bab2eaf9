//! Rescues: probe retransmissions that keep every stream moving while a link works (promise 3).
//!
//! A stream can be held up by many things: higher classes on a slow link, a window full of lost
//! packets, repeated loss on a slow path, an MTU that has dropped. Whatever the cause, once its
//! acknowledged offset has stood still for too long, its next bytes are sent in a small packet on the
//! fastest link. Like a PTO probe (RFC 9002 section 7.5), that packet waits for no window or class.
//!
//! The peer's streams may be waiting for us too: for a control frame such as credit or a reset, or
//! for the announcement of a path. Those are rescued in the same way.
//!
//! This module finds what is stalled. `journal/stall-rescue.md` derives the constants.

mod announcement;
mod contents;
mod paths;
mod requests;
mod transmit;

use std::time::Duration;

use super::{Connection, Shared};
use crate::link::Link;
use crate::path::Path;
use crate::recovery::SentFrame;
use crate::{Class, Instant, StreamId};
use requests::PendingRescue;

/// How long a stream may stand still while its next bytes wait to be sent.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);
const INITIAL_STALL_TIMEOUT: Duration = Duration::from_millis(20);
/// After a stall this long, plus one RTT, a rescue is late: it also resends bytes that are in flight.
const LATE_STALL: Duration = Duration::from_millis(400);
/// Frames that concern no stream, such as connection IDs, leave the link to the streams' rescues first.
const CONNECTION_CONTROL_DELAY: Duration = Duration::from_secs(2);
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(50);
/// With more streams or connections waiting, the link is overloaded, and small packets only waste it.
const MAX_FLOW_COUNT: usize = 256;
const OVERLOAD_RESCUE_COUNT: usize = 2;
/// Bytes of a stream in the smallest rescue. More would lengthen a round of 75 streams noticeably.
const MIN_LENGTH: u64 = 24;
const PACKET_SIZE: usize = 600;

/// What a rescue sends.
#[derive(Clone, Copy, Debug, Eq, Ord, PartialEq, PartialOrd)]
enum Subject {
    Stream(StreamId),
    /// The control frames that are pending or in flight.
    Control,
}

pub(super) struct Rescue {
    /// `NEVER` while nothing waits for an acknowledgment.
    pub(super) next_scan: Instant,
    /// Nothing is rescued again before this time, so that the latest rescue has time to work.
    repeat_time: Instant,
    /// Since when control frames have been pending or in flight, with none acknowledged.
    pub(super) control_wait_start: Instant,
    /// Earliest deadline first.
    pending: Vec<PendingRescue>,
    /// When the connection first had a backlog.
    start_time: Instant,
    /// This connection's part of `Peer::stalled_count`.
    stalled_count: u16,
}

impl Default for Rescue {
    fn default() -> Self {
        Self {
            next_scan: Instant::NEVER,
            repeat_time: Instant::ZERO,
            control_wait_start: Instant::NEVER,
            pending: Vec::new(),
            start_time: Instant::NEVER,
            stalled_count: 0,
        }
    }
}

impl Rescue {
    /// How long a stream's next bytes may stay unsent. A new connection often replaces a failed one,
    /// so its streams have all been waiting, and the first would fill the queue of an unmeasured link.
    fn get_unsent_timeout(&self, now: Instant) -> Duration {
        if self.start_time == Instant::NEVER {
            return STALL_TIMEOUT;
        }
        ((now - self.start_time) / 2).clamp(INITIAL_STALL_TIMEOUT, STALL_TIMEOUT)
    }

    fn schedule_scan(&mut self, time: Instant) {
        self.next_scan = self.next_scan.min(time.max(self.repeat_time));
    }

    /// The rescues so far could not have worked, so the next one need not wait.
    pub(super) fn restart_attempts(&mut self, now: Instant) {
        self.repeat_time = Instant::ZERO;
        self.schedule_scan(now);
    }
}

/// On a long path the bound leaves time for a second round trip, and fewer rescues are then needless.
fn get_late_stall(link: &Link) -> Duration {
    let rtt = link.get_stall_rtt();
    rtt + LATE_STALL.max(rtt)
}

impl Connection {
    pub(super) fn watch_streams(&mut self, shared: &mut Shared) {
        let now = shared.now;
        if self.rescue.control_wait_start > now && self.has_control_frames() {
            let delay = if self.streams.has_awaited_control() {
                Duration::ZERO
            } else {
                CONNECTION_CONTROL_DELAY
            };
            self.rescue.control_wait_start = self.rescue.control_wait_start.min(now + delay);
        }
        if !self.streams.has_unacknowledged_data()
            && self.rescue.control_wait_start == Instant::NEVER
            && !self.is_announcing(shared)
        {
            self.rescue.next_scan = Instant::NEVER;
            self.set_stalled_count(shared, 0);
            return;
        }
        if self.rescue.start_time == Instant::NEVER
            && self.streams.backlog(Class::Standard) > PACKET_SIZE as u64
        {
            self.rescue.start_time = now;
            // The throttle has to start before the initial window is sent.
            let count = self.list_subjects().count();
            for link in self.paths.iter().filter_map(Path::link_id) {
                shared.links[link].prepare_rescue(now, count, false);
            }
        }
        self.rescue
            .schedule_scan(now + self.rescue.get_unsent_timeout(now));
        if self.rescue.next_scan <= now {
            self.scan_streams(shared);
            self.repeat_announcement(shared);
        }
    }

    /// After a change of the paths or their links.
    pub(super) fn review_rescues(&mut self, shared: &Shared) {
        let mut links = self
            .paths
            .iter()
            .filter_map(|path| path.get_working_link(&shared.links));
        if links.any(|link| link.working_since == shared.now) {
            self.rescue.repeat_time = Instant::ZERO;
        }
        self.rescue.schedule_scan(shared.now);
    }

    pub(crate) fn set_stalled_count(&mut self, shared: &mut Shared, count: u16) {
        let previous = std::mem::replace(&mut self.rescue.stalled_count, count);
        if let Some((peer, _)) = self.registration.peer.filter(|_| previous != count) {
            let total = &mut shared.links.peers[peer].stalled_count;
            *total = *total + usize::from(count) - usize::from(previous);
        }
    }

    /// What waits for an acknowledgment, and since when.
    fn list_subjects(&self) -> impl Iterator<Item = (Instant, Subject, Class)> {
        let control = (
            self.rescue.control_wait_start,
            Subject::Control,
            self.get_control_class(),
        );
        let streams = self.streams.list_waiting();
        streams
            .map(|(since, id, class)| (since, Subject::Stream(id), class))
            .chain((control.0 != Instant::NEVER).then_some(control))
    }

    fn scan_streams(&mut self, shared: &mut Shared) {
        let now = shared.now;
        let timeout = self.rescue.get_unsent_timeout(now);
        let (mut stalled, mut earliest) = (Vec::new(), now);
        for entry @ (since, ..) in self.list_subjects() {
            earliest = earliest.min(since);
            stalled.extend((now - since >= timeout).then_some(entry));
        }
        self.rescue.next_scan = (earliest + timeout).max(now + MIN_SCAN_INTERVAL);
        if !stalled.is_empty() {
            self.search_peer(shared);
        }
        stalled.sort_unstable();
        if stalled.len() > MAX_FLOW_COUNT {
            stalled.truncate(OVERLOAD_RESCUE_COUNT);
        }
        let links = self
            .paths
            .iter()
            .filter_map(|path| path.get_working_link(&shared.links));
        let late_stall = links.map(get_late_stall).min().unwrap_or_default();
        let due = stalled.iter().filter(|(since, subject, _)| {
            now - *since >= late_stall || !self.is_in_flight(*subject)
        });
        self.set_stalled_count(shared, due.count() as u16);
        let paths = &self.paths;
        self.rescue.pending.retain(|entry| {
            paths
                .iter()
                .any(|path| path.id == entry.path && path.is_rescue_queued)
        });
        self.drop_obsolete_subjects();
        for (since, subject, class) in stalled {
            if now - since >= LATE_STALL {
                self.probe_failed_backups(shared, class);
            }
            if self.is_in_flight(subject) && self.get_repeat_time(subject) > now {
                continue;
            }
            for index in self.select_rescue_paths(shared, subject, class, now - since) {
                self.add_subject(shared, index, subject, since);
            }
        }
    }

    /// `ZERO` if the subject has not been rescued since its last progress.
    fn get_repeat_time(&self, subject: Subject) -> Instant {
        match subject {
            Subject::Stream(id) => self.streams.get_repeat_time(id),
            Subject::Control => self.rescue.repeat_time,
        }
    }

    fn is_in_flight(&self, subject: Subject) -> bool {
        match subject {
            Subject::Stream(id) => !self.streams.is_head_pending(id),
            Subject::Control => !self.has_control_frames(),
        }
    }
}

/// Whether `frame` is a control frame that the peer may wait for.
pub(super) fn is_awaited_control(frame: &SentFrame) -> bool {
    match frame {
        SentFrame::Stream(frame) => frame.is_awaited_control(),
        SentFrame::Control(_) | SentFrame::Crypto { .. } => true,
        SentFrame::Announcement(_) => false,
    }
}
