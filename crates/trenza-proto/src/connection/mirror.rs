//! Sending `realtime` data on a backup link too, while the regular links answer but are too late.
//!
//! The regular links continue as if they were alone. The feed itself therefore tests them, and their
//! acknowledgments show when the backup can be released.

use std::time::Duration;

use tracing::debug;

use super::packet::Packet;
use super::{Connection, Shared};
use crate::link::{BACKUP_PROBE_INTERVAL, Link};
use crate::recovery::SentFrame;
use crate::scheduler::{AGE_MARGIN, BackupDemand, BackupEstimate, Ranking};
use crate::stream::SentStreamFrame;
use crate::{Class, ConnectionStats, Instant, PathId, RealtimeStatus};

/// An older RTT sample says nothing about the backup's present queue.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(2);

pub(super) struct MirrorState {
    /// The backup path that mirrors the data now.
    path: Option<PathId>,
    demand: BackupDemand,
    /// When the oldest byte passes the age limit.
    deadline: Instant,
}

impl Default for MirrorState {
    fn default() -> Self {
        Self {
            path: None,
            demand: BackupDemand::default(),
            deadline: Instant::NEVER,
        }
    }
}

impl MirrorState {
    pub(super) fn deadline(&self) -> Instant {
        self.deadline
    }

    pub(super) fn is_on_path(&self, id: PathId) -> bool {
        self.path == Some(id)
    }
}

fn estimate_backup(now: Instant, regular: &Link, backup: &Link, backlog: u64) -> BackupEstimate {
    let mut queue_delay = regular.overload.get_queue_allowance(now);
    if now - backup.health.last_progress() < SAMPLE_LIFETIME {
        queue_delay = queue_delay.max(backup.rtt.latest().saturating_sub(backup.rtt.min()));
    }
    BackupEstimate {
        best_rtt: regular.rtt.min().min(backup.rtt.min()),
        delay: backup.rtt.min() / 2,
        drain_time: Duration::from_secs_f32(backlog as f32 / backup.congestion.rate() as f32),
        queue_delay,
    }
}

impl Connection {
    /// Starts, moves or stops the mirror.
    pub(super) fn update_mirror(&mut self, shared: &mut Shared) {
        self.mirror.deadline = Instant::NEVER;
        let index = (self.streams.oldest_realtime_write())
            .and_then(|write_time| self.select_mirror_path(shared, write_time));
        let path = index.map(|index| self.paths[index].id);
        let previous = std::mem::replace(&mut self.mirror.path, path);
        if previous == path {
            return;
        }
        debug!(connection = self.handle.slot, side = ?shared.side, ?path, "mirror changed");
        match index {
            Some(index) => self
                .streams
                .start_mirror(self.paths[index].sent.list_pending_chunks()),
            None => self.stop_mirror(shared, previous.and_then(|id| self.find_path(id))),
        }
    }

    /// The backup path that should mirror data whose oldest byte dates from `write_time`.
    fn select_mirror_path(&mut self, shared: &mut Shared, write_time: Instant) -> Option<usize> {
        let now = shared.now;
        if !self.paths.iter().any(|path| path.policy.backup) {
            return None;
        }
        let ranking = Ranking::for_data(now, &self.paths, &shared.links, Class::Realtime);
        let Some(backup) = ranking.spare_backup() else {
            if now - write_time > AGE_MARGIN {
                self.probe_spare_backups(shared);
            }
            return None;
        };
        let regular = &shared.links[ranking.best()?.link];
        let backlog = self.streams.backlog(Class::Realtime);
        let limit =
            estimate_backup(now, regular, &shared.links[backup.link], backlog).compute_age_limit();
        // A message need not reach the limit first if the link's RTT shows that it will.
        let predicted_age = regular.rtt.smoothed().min(regular.rtt.latest());
        if (now - write_time).max(predicted_age) >= limit {
            self.mirror.demand.extend(now);
        } else {
            self.mirror.deadline = write_time + limit;
        }
        self.mirror
            .demand
            .is_active(now)
            .then_some(backup.path_index)
    }

    /// A failed backup is probed so rarely that it may have returned long ago.
    fn probe_spare_backups(&self, shared: &mut Shared) {
        let backups = (self.paths.iter())
            .filter(|path| path.policy.backup && path.policy.classes.contains(Class::Realtime));
        for id in backups.filter_map(|path| path.sending_link_id()) {
            let link = &mut shared.links[id];
            if !link.is_working() && shared.now - link.health.last_probe() > BACKUP_PROBE_INTERVAL {
                link.health.request_probe(shared.now);
                shared.links.mark_ready(id);
            }
        }
    }

    /// A backup that becomes the best path must not send again what it has mirrored.
    fn stop_mirror(&mut self, shared: &Shared, index: Option<usize>) {
        self.streams.stop_mirror();
        let best =
            Ranking::for_data(shared.now, &self.paths, &shared.links, Class::Realtime).best();
        if let Some(best) = best.filter(|best| Some(best.path_index) == index) {
            for chunk in self.paths[best.path_index].sent.list_pending_chunks() {
                self.streams.cancel_retransmission(chunk);
            }
        }
    }

    /// The index of the mirror's path, if it has anything to send.
    pub(super) fn find_waiting_mirror(&mut self) -> Option<usize> {
        let index = self.find_path(self.mirror.path?)?;
        self.streams.has_mirror_backlog().then_some(index)
    }

    pub(super) fn write_mirrored(&mut self, packet: &mut Packet<'_>) -> ConnectionStats {
        let mut stats = ConnectionStats::default();
        while let Some(written) = self.streams.write_mirrored(&mut packet.writer) {
            stats.add(written.count_bytes());
            let frame = SentStreamFrame::Data(written.chunk);
            packet.frames.push(SentFrame::Stream(frame));
        }
        stats
    }

    pub(super) fn get_realtime_status(&self, shared: &Shared) -> RealtimeStatus {
        let now = shared.now;
        let best = Ranking::for_data(now, &self.paths, &shared.links, Class::Realtime).best();
        let best_rtt = (self.paths.iter())
            .filter(|path| path.policy.classes.contains(Class::Realtime))
            .filter_map(|path| Some(path.get_working_link(&shared.links)?.rtt.min()))
            .min();
        RealtimeStatus {
            age: now - self.streams.oldest_realtime_write().unwrap_or(now),
            bound: Duration::from_secs(1) + 3 * best_rtt.unwrap_or_default(),
            uses_backup: self.mirror.demand.is_active(now)
                || best.is_some_and(|best| self.paths[best.path_index].policy.backup),
        }
    }
}
