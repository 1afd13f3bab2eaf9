//! A client keeps one path on each of its links, and announces each to the server.

use std::time::Duration;

use smallvec::SmallVec;

use super::challenges::needs_unpadded_validation;
use super::{PathManager, VALIDATION_TIMEOUT, get_challenge_spacing};
use crate::context::EndpointContext;
use crate::link::{Link, LinkId, ProbeRole};
use crate::path::{Path, PathState, Validation};
use crate::{Class, ClassSet, Instant, PathId};

/// How long a new path may stay unvalidated. Small probes find out when its link starts to work, so
/// a longer time only saves path IDs and, on a metered link, 1,200 bytes for each challenge.
const OPENING_TIMEOUT: Duration = Duration::from_secs(10);
pub(super) const BACKUP_OPENING_TIMEOUT: Duration = Duration::from_secs(120);
/// On a slower link an announcement is sent twice, since repeating it later would take too long.
const DOUBLE_ANNOUNCEMENT_RTT: Duration = Duration::from_millis(150);

fn get_announcement_count(context: &EndpointContext, link: &Link) -> u8 {
    1 + u8::from(
        (context.links.peers.get(link.peer())).is_none_or(|peer| !peer.has_many_connections())
            && link.rtt.min() > DOUBLE_ANNOUNCEMENT_RTT,
    )
}

/// A slow link that is silent does not count as healthy, because its failure detection exceeds the
/// recovery bound of a fast link.
pub(super) fn is_healthy(context: &EndpointContext, path: &Path) -> bool {
    (path.get_working_link(&context.links))
        .is_some_and(|link| !link.is_slow_and_silent(context.now))
}

impl PathManager<'_> {
    /// Opens a path on each link that has none. Without a path ID for that, an existing path migrates.
    pub(super) fn open_missing_paths(
        &mut self,
        context: &mut EndpointContext,
        has_working_path: bool,
    ) {
        let Some(peer) = self.owner.peer.filter(|_| self.paths.allows_migration) else {
            return;
        };
        let (now, reopen_time) = (context.now, self.paths.reopen_time);
        let is_delayed = has_working_path && reopen_time != Instant::NEVER && now < reopen_time;
        let has_healthy_path = self.paths.iter().any(|path| is_healthy(context, path));
        let mut migration_targets = SmallVec::<[LinkId; 4]>::new();
        let link_ids = context.links.list_peer_link_ids(peer);
        (self.ids).reserve_for_links(link_ids.len(), self.queues.control);
        for link_id in link_ids {
            let Some(link) = context.links.get(link_id) else {
                continue;
            };
            let has_path = self
                .paths
                .iter()
                .any(|path| path.link_id() == Some(link_id));
            // An announcement is no data, so it need not wait for the validation (multipath section 3.1).
            if has_path || is_delayed || (link.validation.has_validator() && !link.is_working()) {
                continue;
            }
            let is_improvement = !link.policy().backup
                && self
                    .paths
                    .iter()
                    .all(|path| path.policy.backup || path.membership.is_none());
            let classes = link.policy().classes;
            if !self.open_path(context, link_id)
                && (!has_healthy_path
                    || is_improvement
                    || (!self.has_paths_for(context, classes, None)
                        && (self.paths.iter()).any(|path| self.is_redundant(context, path))))
            {
                migration_targets.push(link_id);
            }
        }
        self.set_migration_targets(context, &migration_targets);
    }

    /// Whether each of `classes` has a healthy path other than `excluded`.
    fn has_paths_for(
        &self,
        context: &EndpointContext,
        classes: ClassSet,
        excluded: Option<PathId>,
    ) -> bool {
        classes.iter().all(|class| {
            self.paths.iter().any(|path| {
                Some(path.id) != excluded
                    && path.policy.classes.contains(class)
                    && is_healthy(context, path)
            })
        })
    }

    /// Whether every class that has a healthy path keeps one if `path` migrates.
    pub(super) fn is_redundant(&self, context: &EndpointContext, path: &Path) -> bool {
        match path.state {
            PathState::Abandoned => false,
            _ if !is_healthy(context, path) => true,
            _ => self.has_paths_for(context, path.policy.classes, Some(path.id)),
        }
    }

    /// Returns false if no path ID is usable.
    fn open_path(&mut self, context: &mut EndpointContext, link_id: LinkId) -> bool {
        let (Some(link), Some(id)) = (
            context.links.get(link_id),
            self.ids.select_unused(self.queues.control),
        ) else {
            return false;
        };
        let packet_count = get_announcement_count(context, link);
        let index = self.add_path(context, Path::new(id, link.route()));
        self.attach_path(context, index, link_id);
        if let Some(path) = self.paths.get_mut(index) {
            path.announcement.start(packet_count);
        }
        self.advance_opening(context, index);
        true
    }

    /// Opens the path once any connection or handshake has validated its link, and starts that
    /// validation if no other connection has.
    pub(super) fn advance_opening(&mut self, context: &mut EndpointContext, index: usize) {
        let Some(path) = self
            .paths
            .get_mut(index)
            .filter(|path| path.state == PathState::Opening)
        else {
            return;
        };
        let probe_timeout = self.owner.get_standard_timeout(context, path.link_id());
        let is_unpadded = self.owner.has_fleet_extension
            && (path.get_link(&context.links))
                .is_some_and(|link| needs_unpadded_validation(&context.links, link));
        let Some(link) = path.get_link_mut(&mut context.links) else {
            return;
        };
        if link.validation.is_validated() {
            if let Some(checks) = &mut path.checks
                && checks.validation.take().is_some()
            {
                path.announcement.start(1);
            }
            self.mark_path_open(context, index);
        } else if !link.validation.has_validator() {
            link.validation.acquire(self.owner.handle);
            let timeout = match link.policy().backup {
                true => BACKUP_OPENING_TIMEOUT,
                false => OPENING_TIMEOUT,
            };
            path.announcement.start(0);
            path.get_checks_mut().validation = Some(Validation::new(1, probe_timeout, timeout));
        } else if (is_unpadded
            || link.is_working() && context.now - link.working_since() < VALIDATION_TIMEOUT)
            && let Some(checks) = &mut path.checks
            && let Some(validation) = &mut checks.validation
        {
            // The answers to the link's probes may all go to other connections.
            validation.on_packet_received(
                link.health.last_received(),
                get_challenge_spacing(link.probe_timeout()),
            );
        }
    }

    /// The paths of an unused backup link wait until it is needed, which saves metered bytes. Those of
    /// `realtime` connections do not, because the server may start to mirror on them at any time.
    pub(super) fn announce_rebound_paths(&mut self, context: &EndpointContext) {
        let is_realtime = self.queues.streams.default_class() == Class::Realtime;
        for path in self.paths.iter_mut() {
            if let Some(link) = path.get_link(&context.links)
                && path.announcement.epoch != link.observed_address.epoch()
                && (link.probe_role() != ProbeRole::Standby || is_realtime)
            {
                path.announcement.epoch = link.observed_address.epoch();
                path.announcement
                    .start(get_announcement_count(context, link));
            }
        }
    }
}
