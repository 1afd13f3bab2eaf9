//! The last line of defence for promise 3: no stream stands still while a link works.
//!
//! A stream can be held up by many things: higher classes on a slow link, a window full of lost
//! packets, repeated loss on a slow path, an MTU that has dropped. Whatever the cause, once its
//! acknowledged offset has stood still for too long, its next bytes are sent in a small packet on the
//! fastest link. Like a PTO probe (RFC 9002 section 7.5), that packet waits for no window or class.
//!
//! The peer's streams may be waiting for us too: for a control frame such as credit or a reset, or
//! for the announcement of a path. Those are rescued in the same way.

mod contents;

use std::time::Duration;

use smallvec::SmallVec;

use super::{Connection, Shared};
use crate::link::{BACKUP_PROBE_INTERVAL, ProbeRole, RescueRequest};
use crate::path::{Path, PathState};
use crate::recovery::SentFrame;
use crate::scheduler::Ranking;
use crate::{Class, Instant, PathId, StreamId};

/// How long a stream may stand still, plus one RTT if its next bytes are in flight.
/// It leaves the bound time for several attempts.
const STALL_TIMEOUT: Duration = Duration::from_millis(250);
const INITIAL_STALL_TIMEOUT: Duration = Duration::from_millis(20);
/// An upload's next bytes were sent a round trip before its last progress, and the RTT may have fallen since.
const MAX_BULK_ROUND_TRIP: Duration = Duration::from_millis(300);
/// Less the time that news of the stall takes on the regular links.
const BACKUP_STALL_TIMEOUT: Duration = Duration::from_millis(500);
/// A stall this long, plus one RTT, has used half of the bound. Longer ones count as equally urgent,
/// so that a stream whose peer never answers does not keep the others waiting.
const LATE_STALL: Duration = Duration::from_millis(500);
/// Frames that concern no stream, such as connection IDs, leave the link to the streams' rescues first.
const CONNECTION_CONTROL_DELAY: Duration = Duration::from_secs(2);
const SCAN_INTERVAL: Duration = Duration::from_millis(150);
/// With more streams or connections waiting, the link is overloaded, and small packets only waste it.
const MAX_FLOW_COUNT: usize = 256;
const OVERLOAD_RESCUE_COUNT: usize = 2;
const PACKET_SIZE: usize = 600;

/// What a rescue sends.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Subject {
    Stream(StreamId),
    /// The control frames that are pending or in flight.
    Control,
}

pub(super) struct Rescue {
    /// `NEVER` while nothing waits for an acknowledgment.
    pub(super) next_scan: Instant,
    /// No scan comes earlier, so that the latest rescue has time to work.
    earliest_scan: Instant,
    /// Since when control frames have been pending or in flight, with none acknowledged.
    pub(super) control_wait_start: Instant,
    pending: Vec<(PathId, Subject)>,
    /// When the connection first had a backlog.
    start_time: Instant,
    was_short: bool,
    /// The latest rescue sent bytes that the reader already had.
    has_missed: bool,
}

impl Default for Rescue {
    fn default() -> Self {
        Self {
            next_scan: Instant::NEVER,
            earliest_scan: Instant::ZERO,
            control_wait_start: Instant::NEVER,
            pending: Vec::new(),
            start_time: Instant::NEVER,
            was_short: true,
            has_missed: false,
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

    pub(super) fn on_miss(&mut self, now: Instant) {
        self.has_missed = true;
        self.next_scan = self.next_scan.min(now);
    }

    /// A link may have started to work.
    pub(super) fn scan_early(&mut self, now: Instant) {
        self.next_scan = self.next_scan.min(now.max(self.earliest_scan));
    }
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
        } else if self.rescue.next_scan <= now {
            self.rescue.next_scan = now + SCAN_INTERVAL;
            self.scan_streams(shared);
            self.repeat_announcement(shared);
        } else {
            let mut timeout = STALL_TIMEOUT;
            if self.streams.backlog(Class::Standard) > PACKET_SIZE as u64 {
                self.rescue.start_time = self.rescue.start_time.min(now);
                timeout = self.rescue.get_unsent_timeout(now);
            }
            self.rescue.next_scan = self
                .rescue
                .next_scan
                .min((now + timeout).max(self.rescue.earliest_scan));
        }
    }

    /// Whether the server may have no path, until the announcement of our only working one arrives.
    fn is_announcing(&self, shared: &Shared) -> bool {
        self.has_single_link
            && self.paths.iter().any(|path| {
                path.announcement.is_unacknowledged
                    && !path.is_unresponsive()
                    && path
                        .get_working_link(&shared.links)
                        .is_some_and(|link| link.probe_role != ProbeRole::Standby)
            })
    }

    fn repeat_announcement(&mut self, shared: &mut Shared) {
        if self.is_announcing(shared) {
            let paths = self.paths.iter_mut();
            for path in paths.filter(|path| {
                path.link_id()
                    .is_some_and(|link| shared.links[link].probe_role != ProbeRole::Standby)
            }) {
                path.announcement.on_lost();
            }
        }
    }

    /// The peer cannot send on a path before it is announced, so a backlog must not hold that up.
    pub(super) fn rescue_announcement(&mut self, shared: &mut Shared, index: usize) {
        let stall = if self.has_single_link {
            // The peer's first rescue then starts where our reader waits.
            for path in &mut self.paths {
                let is_lost = |link| {
                    !shared.links[link].is_working()
                        && !shared.links[link]
                            .health
                            .has_delivered_since(path.received.last_ack_time())
                };
                if self.streams.default_class() != Class::Standard
                    && path.link_id().is_some_and(is_lost)
                {
                    path.received.rearm_repeats();
                }
            }
            Duration::MAX
        } else {
            Duration::ZERO
        };
        self.queue_rescue(shared, index, stall);
    }

    fn scan_streams(&mut self, shared: &mut Shared) {
        let now = shared.now;
        let mut streams = self
            .streams
            .list_stalled(now - self.rescue.get_unsent_timeout(now));
        streams.truncate(if streams.len() > MAX_FLOW_COUNT {
            OVERLOAD_RESCUE_COUNT
        } else {
            MAX_FLOW_COUNT
        });
        let control_wait_start = self.rescue.control_wait_start;
        let control = (control_wait_start <= now - STALL_TIMEOUT).then(|| {
            (
                control_wait_start,
                Subject::Control,
                self.get_control_class(),
            )
        });
        let stalled: Vec<_> = streams
            .into_iter()
            .map(|(since, id, class)| (since, Subject::Stream(id), class))
            .chain(control)
            .collect();
        if !stalled.is_empty() {
            self.search_peer(shared);
        }
        // Those that still wait from the last scan keep their turn.
        let is_waiting = |path: PathId| {
            self.paths
                .iter()
                .any(|other| other.id == path && other.is_rescue_queued)
        };
        self.rescue.pending.retain(|(path, subject)| {
            is_waiting(*path) && stalled.iter().any(|(_, other, _)| other == subject)
        });
        for (since, subject, class) in stalled {
            let stall = now - since;
            if stall >= STALL_TIMEOUT + SCAN_INTERVAL {
                self.probe_failed_backups(shared, class);
            }
            for index in self.select_rescue_paths(shared, subject, class, stall) {
                let entry = (self.paths[index].id, subject);
                if !self.rescue.pending.contains(&entry) {
                    self.rescue.pending.push(entry);
                }
                self.queue_rescue(shared, index, stall);
            }
        }
    }

    /// A backup on standby is probed so rarely that it may have returned long ago.
    fn probe_failed_backups(&self, shared: &mut Shared, class: Class) {
        let paths = self
            .paths
            .iter()
            .filter(|path| path.policy.classes.contains(class));
        for id in paths.filter_map(Path::sending_link_id) {
            let link = &mut shared.links[id];
            if link.probe_role == ProbeRole::Standby && !link.is_working() {
                link.health
                    .request_probe(shared.now - BACKUP_PROBE_INTERVAL);
                shared.links.mark_ready(id);
            }
        }
    }

    /// The bound follows the fastest working link, even if that is a backup. A late rescue also takes
    /// the next link, since the first may have failed unnoticed.
    fn select_rescue_paths(
        &self,
        shared: &Shared,
        subject: Subject,
        class: Class,
        stall: Duration,
    ) -> SmallVec<[usize; 2]> {
        let ranking = Ranking::for_rescue(shared.now, &self.paths, &shared.links, class);
        let is_sole = ranking
            .choices()
            .iter()
            .all(|choice| self.paths[choice.path_index].policy.backup);
        let is_in_flight = match subject {
            Subject::Stream(id) => !self.streams.is_head_pending(id),
            Subject::Control => !self.has_control_frames(),
        };
        // Many rescues spread over the regular links.
        let mut choices = SmallVec::<[_; 4]>::from_slice(ranking.choices());
        choices.sort_by_key(|choice| {
            let is_spare = self.paths[choice.path_index].policy.backup
                && choice.path_index != ranking.choices()[0].path_index;
            (
                is_spare,
                choice.arrival + shared.links[choice.link].rescues.predict_wait(),
            )
        });
        let mut due = choices.iter().filter(|choice| {
            let link = &shared.links[choice.link];
            let timeout = if self.paths[choice.path_index].policy.backup && !is_sole {
                BACKUP_STALL_TIMEOUT
                    .saturating_sub(self.window_rtt / 2)
                    .max(STALL_TIMEOUT)
            } else if is_in_flight {
                STALL_TIMEOUT
            } else {
                self.rescue.get_unsent_timeout(shared.now)
            };
            let round_trip = match class {
                _ if !is_in_flight => Duration::ZERO,
                Class::Bulk => link.get_stall_rtt().min(MAX_BULK_ROUND_TRIP),
                _ => link.get_stall_rtt(),
            };
            // Ordinary packets clear the backlog of many flows sooner, while the bound leaves them time.
            let allowance = if class != Class::Video
                && link.rescues.is_throttled()
                && shared.links.peers[link.peer].is_crowded()
            {
                link.get_stall_rtt()
            } else {
                Duration::ZERO
            };
            stall >= timeout + round_trip + allowance
                && link.queue.waiter_count(class) <= MAX_FLOW_COUNT
                && match subject {
                    Subject::Stream(id) => !self.is_rescue_redundant(shared, choice, id),
                    Subject::Control => true,
                }
        });
        let first = due.next();
        let second = due.find(|choice| {
            let link = &shared.links[choice.link];
            stall >= LATE_STALL + link.get_stall_rtt() && !link.rescues.has_late_crowd(shared.now)
        });
        // Waiting for the proof that a link has returned would cost a round trip, through full queues.
        let returning = self.paths.iter().position(|path| {
            path.state == PathState::Open
                && path.policy.classes.contains(class)
                && path
                    .sending_link_id()
                    .is_some_and(|link| shared.links[link].health.is_returning(shared.now))
        });
        first
            .into_iter()
            .chain(second)
            .map(|choice| choice.path_index)
            .chain(returning.filter(|_| stall >= LATE_STALL))
            .collect()
    }

    fn queue_rescue(&mut self, shared: &mut Shared, index: usize, stall: Duration) {
        let (now, path) = (shared.now, &mut self.paths[index]);
        let Some(link_id) = path
            .link_id()
            .filter(|_| !path.is_rescue_queued || self.rescue.has_missed)
        else {
            return;
        };
        if !shared.links[link_id].overload.permit_rescue(now, stall) {
            return;
        }
        path.is_rescue_queued = true;
        let link = &mut shared.links[link_id];
        let late_stall = LATE_STALL + link.get_stall_rtt();
        let is_first = std::mem::take(&mut self.rescue.has_missed) && stall >= late_stall
            || self.streams.default_class() == Class::Realtime && self.rescue.earliest_scan <= now;
        link.rescues.push(RescueRequest {
            connection: self.handle,
            stall_start: if is_first {
                Instant::ZERO
            } else {
                now - stall.min(late_stall)
            },
            late_time: if path.is_unresponsive() {
                Instant::NEVER
            } else {
                now + late_stall.saturating_sub(stall)
            },
        });
        shared.links.mark_ready(link_id);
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
