//! Sending `realtime` streams on a backup link, while the regular links are dead or too late.
//!
//! The regular links continue as if they were alone. The feed itself therefore tests them, and their
//! acknowledgments show when the backup can be released.

use tracing::debug;

use super::redundancy::has_room_for_repetition;
use super::{AGE_MARGIN, BackupDemand, BackupEstimate, Ranking, Scheduler};
use crate::context::EndpointContext;
use crate::link::{Link, LinkId, ProbeRole};
use crate::packet::Packet;
use crate::packet_space::SentFrame;
use crate::path::{Path, PathTable};
use crate::stream::SentStreamFrame;
use crate::{Class, ConnectionStats, Instant, PathId, RealtimeStatus};

/// Writes within this fraction of the backup's RTT share a packet. That saves metered bytes, and makes
/// it rarer that a packet and its repetition are both lost.
const PACKETS_PER_RTT: u32 = 16;

/// Its state is allocated by the first `realtime` write.
#[derive(Default)]
pub(crate) struct Mirror(Option<Box<MirrorState>>);

#[derive(Default)]
struct MirrorState {
    /// The backup path that mirrors the data now.
    path: Option<PathId>,
    demand: BackupDemand,
    next_packet_time: Instant,
    /// When the oldest byte passes the age limit, or the next packet is due.
    deadline: Instant,
}

impl Mirror {
    pub(crate) fn path(&self) -> Option<PathId> {
        self.0.as_ref()?.path
    }

    pub(crate) fn deadline(&self) -> Instant {
        self.0
            .as_ref()
            .map_or(Instant::NEVER, |state| state.deadline)
    }

    /// The status of a connection whose oldest unacknowledged `realtime` byte dates from `write_time`.
    pub(crate) fn get_status(
        &self,
        context: &EndpointContext,
        paths: &PathTable,
        write_time: Option<Instant>,
    ) -> RealtimeStatus {
        let now = context.now;
        let best = Ranking::for_data(now, paths, &context.links, Class::Realtime).best();
        let best_rtt = paths
            .iter()
            .filter(|path| path.policy().classes.contains(Class::Realtime))
            .filter_map(|path| Some(path.get_working_link(&context.links)?.rtt.min()))
            .min();
        RealtimeStatus {
            age: now - write_time.unwrap_or(now),
            bound: crate::compute_recovery_bound(best_rtt.unwrap_or_default()),
            uses_backup: self
                .0
                .as_ref()
                .is_some_and(|state| state.demand.is_active(now))
                || (best.and_then(|best| paths.get(best.path_index)))
                    .is_some_and(|path| path.policy().backup),
        }
    }
}

/// Client: follows an acknowledgment on the link `id`. When all regular links are late, the server is
/// about to mirror on a backup, and only a packet from us reveals that its NAT mapping has changed.
pub(crate) fn refresh_backup_mappings(context: &mut EndpointContext, id: LinkId) {
    let (now, links) = (context.now, &mut context.links);
    let is_prompt = |link: &Link| {
        let limit = link.rtt.min() + AGE_MARGIN + link.overload.get_queue_delay(now);
        link.is_working() && link.get_latest_delay() < limit
    };
    let Some(peer) = links
        .get(id)
        .filter(|link| !is_prompt(link))
        .map(Link::peer)
    else {
        return;
    };
    if links
        .list_peer_links(peer)
        .any(|link| !link.policy().backup && is_prompt(link))
    {
        return;
    }
    for id in links.list_peer_link_ids(peer) {
        if links.get(id).map(Link::probe_role) == Some(ProbeRole::Standby) {
            links.request_backup_probe(now, id);
        }
    }
}

impl Scheduler<'_> {
    /// Starts, moves or stops the mirror.
    pub(super) fn update_mirror(&mut self, context: &mut EndpointContext) {
        let write_time = self.streams.oldest_realtime_write();
        let Some(mut state) = self
            .mirror
            .0
            .take()
            .or_else(|| write_time.map(|_| Box::default()))
        else {
            return;
        };
        state.deadline = Instant::NEVER;
        if write_time.is_some() {
            context.realtime_slots.insert(self.handle.slot);
        }
        let index = write_time.and_then(|time| self.select_mirror_path(context, &mut state, time));
        let backup = index.and_then(|index| self.paths.get(index));
        let path = backup.map(Path::id);
        if state.next_packet_time > context.now && path.is_some() {
            state.deadline = state.deadline.min(state.next_packet_time);
        }
        if std::mem::replace(&mut self.mirror.0.insert(state).path, path) == path {
            return;
        }
        debug!(connection = self.handle.slot, side = ?context.side, ?path, "mirror changed");
        match backup {
            Some(backup) => self.streams.start_mirror(backup.sent.list_pending_chunks()),
            None => self.streams.stop_mirror(),
        }
    }

    /// The backup path that should mirror data whose oldest byte dates from `write_time`.
    fn select_mirror_path(
        &self,
        context: &mut EndpointContext,
        state: &mut MirrorState,
        write_time: Instant,
    ) -> Option<usize> {
        let now = context.now;
        if !self.paths.iter().any(|path| path.policy().backup) {
            return None;
        }
        let ranking = Ranking::for_data(now, self.paths, &context.links, Class::Realtime);
        if let Some(backup) = ranking.choices().iter().find(|choice| choice.is_backup) {
            if ranking.choices().len() > 1 {
                state.demand.extend(now);
            }
            return Some(backup.path_index);
        }
        let Some(backup) = ranking.spare_backup() else {
            if now - write_time > AGE_MARGIN {
                self.probe_spare_backups(context);
            }
            return None;
        };
        let regular = context.links.get(ranking.best()?.link)?;
        let backlog = self.streams.backlog(Class::Realtime);
        let estimate = BackupEstimate::new(now, regular, context.links.get(backup.link)?, backlog);
        let limit = estimate.compute_age_limit();
        if now - write_time > AGE_MARGIN && estimate.needs_backup_sample() {
            context.links.request_backup_probe(now, backup.link);
        }
        if now - write_time >= limit {
            state.demand.extend(now);
        } else {
            state.deadline = write_time + limit;
        }
        state.demand.is_active(now).then_some(backup.path_index)
    }

    /// A failed backup is probed so rarely that it may have returned long ago.
    fn probe_spare_backups(&self, context: &mut EndpointContext) {
        let backups = (self.paths.iter())
            .filter(|path| path.policy().backup && path.policy().classes.contains(Class::Realtime));
        for id in backups.filter_map(|path| path.sending_link_id()) {
            if !context.links.get(id).is_some_and(Link::is_working) {
                context.links.request_backup_probe(context.now, id);
            }
        }
    }

    /// Whether the path at `index` takes stream data of `class` only from the mirror.
    pub(super) fn is_mirror_path(&self, index: usize, class: Class) -> bool {
        class == Class::Realtime
            && self
                .mirror
                .0
                .as_ref()
                .zip(self.paths.get(index))
                .is_some_and(|(state, path)| state.path == Some(path.id()))
    }

    /// The index of the mirror's path, if it has a packet to send.
    pub(super) fn find_waiting_mirror(&mut self, now: Instant) -> Option<usize> {
        let state = self.mirror.0.as_ref()?;
        let index = self.paths.find_index(state.path?)?;
        (state.next_packet_time <= now && self.streams.has_mirror_backlog()).then_some(index)
    }

    pub(super) fn write_mirrored(
        &mut self,
        now: Instant,
        link: &Link,
        packet: &mut Packet<'_>,
    ) -> ConnectionStats {
        let mut stats = ConnectionStats::default();
        let may_repeat = has_room_for_repetition(link);
        self.streams
            .write_mirrored(&mut packet.writer, may_repeat, |written| {
                stats.add(written.count_bytes());
                let frame = SentStreamFrame::Data(written.chunk);
                packet.frames.push(SentFrame::Stream(frame));
            });
        if let Some(state) = &mut self.mirror.0
            && !self.streams.has_mirror_backlog()
        {
            state.next_packet_time = now + link.rtt.min() / PACKETS_PER_RTT;
        }
        stats
    }
}
