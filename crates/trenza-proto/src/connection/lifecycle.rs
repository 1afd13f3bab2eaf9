//! Opening, moving and abandoning paths. A client keeps one path on each of its links.
//!
//! A link that fails silently keeps its paths: they cost nothing, and are usable one round trip after
//! it returns. Nothing is abandoned while no path works, because new path IDs could not be obtained.

use std::time::Duration;

use smallvec::SmallVec;
use tracing::debug;

use super::Connection;
use crate::context::EndpointContext;
use crate::control::Control;
use crate::link::{Link, LinkId, ProbeRole};
use crate::path::{
    IdState, Path, PathState, VALIDATION_TIMEOUT, Validation, get_challenge_spacing,
};
use crate::{ConnectionEvent, InterfaceConfig, PathEvent, PathId, Side};

/// PATH_ABANDON error codes (multipath section 4.2.1).
const APPLICATION_ABANDON_PATH: u64 = 0x3e;
pub(super) const PATH_UNSTABLE_OR_POOR: u64 = 0x3e76;
/// How long a new path may stay unvalidated. Small probes find out when its link starts to work, so
/// a longer time only saves path IDs and, on a metered link, 1,200 bytes for each challenge.
const OPENING_TIMEOUT: Duration = Duration::from_secs(10);
const BACKUP_OPENING_TIMEOUT: Duration = Duration::from_secs(120);
/// On a slower link an announcement is sent twice, since repeating it later would take too long.
const DOUBLE_ANNOUNCEMENT_RTT: Duration = Duration::from_millis(150);

fn get_announcement_count(context: &EndpointContext, link: &Link) -> u8 {
    1 + u8::from(
        !context.links.peers[link.peer()].has_many_connections()
            && link.rtt.min() > DOUBLE_ANNOUNCEMENT_RTT,
    )
}

impl Connection {
    pub(super) fn update_paths(&mut self, context: &mut EndpointContext) {
        for index in 0..self.paths.len() {
            if self.paths[index]
                .link_id()
                .is_some_and(|link| context.links[link].is_down())
            {
                self.detach_path(context, index);
                // Probes from other links go on.
                if let Some(checks) = &mut self.paths[index].checks {
                    checks.validation = None;
                    checks.responses = Default::default();
                }
            }
            self.check_broken_path(context, index);
            if context.side == Side::Client {
                self.advance_opening(context, index);
            }
            self.update_addresses(context, index);
            self.detect_losses(context, index);
            self.reinject_in_flight_data(context, index);
        }
        self.refresh_window_rtt(context);
        let regular = self.paths.iter().filter(|path| !path.policy().backup);
        self.has_single_link = regular
            .filter_map(|path| path.get_working_link(&context.links))
            .count()
            <= 1;
        if !self.is_established() {
            return;
        }
        self.repeat_lost_acks(context);
        let has_working_path = self
            .paths
            .iter()
            .any(|path| path.get_working_link(&context.links).is_some());
        for index in 0..self.paths.len() {
            self.abandon_if_useless(context, index, has_working_path);
        }
        if context.side == Side::Client {
            self.announce_rebound_paths(context);
            self.open_missing_paths(context, has_working_path);
        }
        if self.is_stalled == has_working_path {
            self.is_stalled = !has_working_path;
            self.emit_event(
                context,
                if has_working_path {
                    ConnectionEvent::Resumed
                } else {
                    ConnectionEvent::Stalled
                },
            );
        }
    }

    /// Client: opens the path once any connection or handshake has validated its link, and starts
    /// that validation if no other connection has.
    fn advance_opening(&mut self, context: &mut EndpointContext, index: usize) {
        let path = &self.paths[index];
        let Some(link) = path
            .link_id()
            .filter(|_| path.state() == PathState::Opening)
        else {
            return;
        };
        let probe_timeout = self.get_standard_timeout(context, Some(link));
        let (path, link) = (&mut self.paths[index], &mut context.links[link]);
        if link.validation.is_validated() {
            if let Some(checks) = &mut path.checks
                && checks.validation.take().is_some()
            {
                path.announce(1);
            }
            self.mark_path_open(context, index);
        } else if !link.validation.has_validator() {
            link.validation.acquire(self.handle);
            let timeout = if link.policy().backup {
                BACKUP_OPENING_TIMEOUT
            } else {
                OPENING_TIMEOUT
            };
            path.announce(0);
            path.get_checks_mut().validation = Some(Validation::new(1, probe_timeout, timeout));
        } else if link.is_working()
            && context.now - link.working_since() < VALIDATION_TIMEOUT
            && let Some(validation) = path
                .checks
                .as_mut()
                .and_then(|checks| checks.validation.as_mut())
        {
            // The answers to the link's probes may all go to other connections.
            validation.on_packet_received(
                link.health.last_received(),
                get_challenge_spacing(link.probe_timeout()),
            );
        }
    }

    fn abandon_if_useless(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        has_working_path: bool,
    ) {
        let (now, path) = (context.now, &mut self.paths[index]);
        let can_abandon = has_working_path && self.peer.multipath;
        let checks = path.checks.as_deref_mut();
        let code = match (context.side, path.state, checks) {
            (_, PathState::Abandoned, _) => return,
            (Side::Client, ..) if path.membership.is_none() => APPLICATION_ABANDON_PATH,
            (Side::Client, PathState::Opening, Some(checks)) => {
                let Some(validation) = checks
                    .validation
                    .as_mut()
                    .filter(|validation| validation.deadline() <= now)
                else {
                    return;
                };
                validation.extend_deadline(now);
                PATH_UNSTABLE_OR_POOR
            }
            // The client normally abandons an unvalidated path. The server does so only after the
            // client's longest timeout.
            (Side::Server, PathState::Opening, Some(checks))
                if checks
                    .candidates
                    .iter()
                    .all(|candidate| now - candidate.last_received > BACKUP_OPENING_TIMEOUT) =>
            {
                PATH_UNSTABLE_OR_POOR
            }
            _ => return,
        };
        if can_abandon {
            let id = path.id();
            self.abandon_path(context, id, code);
        }
    }

    /// A standby link's paths wait until it is needed, which saves metered bytes. The server may need
    /// that of a `realtime` connection without our knowing.
    fn announce_rebound_paths(&mut self, context: &EndpointContext) {
        for path in &mut self.paths {
            let Some(link) = path.link_id().map(|link| &context.links[link]) else {
                continue;
            };
            if path.announcement.epoch != link.observed_address.epoch()
                && (link.probe_role() != ProbeRole::Standby
                    || self.streams.default_class() == crate::Class::Realtime)
            {
                path.announcement.epoch = link.observed_address.epoch();
                path.announce(get_announcement_count(context, link));
            }
        }
    }

    /// Opens a path on each link that has none. Without a path ID for that, an existing path migrates.
    fn open_missing_paths(&mut self, context: &mut EndpointContext, has_working_path: bool) {
        let Some((peer, _)) = self
            .registration
            .peer
            .filter(|_| self.peer.allows_migration)
        else {
            return;
        };
        // A slow link that is silent does not count as healthy, because its failure detection exceeds
        // the recovery bound of a fast link.
        let has_healthy_path = self
            .paths
            .iter()
            .filter_map(|path| path.get_working_link(&context.links))
            .any(|link| !link.is_slow_and_silent(context.now));
        let mut migration_targets = SmallVec::<[LinkId; 4]>::new();
        for link_id in context.links.peers[peer].links.clone() {
            let link = &context.links[link_id];
            let is_covered = self
                .paths
                .iter()
                .any(|path| path.link_id() == Some(link_id));
            // An announcement is no data, so it need not wait for the validation (multipath section 3.1).
            if is_covered
                || (link.validation.has_validator() && !link.is_working())
                || (has_working_path && self.timers.is_path_opening_delayed(context.now))
            {
                continue;
            }
            let is_improvement = !link.policy().backup
                && self
                    .paths
                    .iter()
                    .all(|path| path.policy().backup || path.membership.is_none());
            if !self.open_path(context, link_id) && (!has_healthy_path || is_improvement) {
                migration_targets.push(link_id);
            }
        }
        self.borrow_path_manager()
            .set_migration_targets(context, &migration_targets);
    }

    fn open_path(&mut self, context: &mut EndpointContext, link_id: LinkId) -> bool {
        let Some(id) = self
            .ids
            .iter_unused()
            .find(|slot| slot.has_spare_remote())
            .map(|slot| slot.path)
        else {
            let blocked = self
                .ids
                .iter_unused()
                .next()
                .map_or(Control::PathsBlocked(self.ids.peer_max()), |slot| {
                    Control::IdsBlocked(slot.path)
                });
            let is_peer_limit = blocked != Control::PathsBlocked(self.ids.peer_max())
                || self.ids.peer_max() <= self.ids.local_max();
            if self.peer.multipath && is_peer_limit && self.control.mark_reported(blocked) {
                self.control.push(blocked);
            }
            return false;
        };
        let index = self.add_path(context, Path::new(id, context.links[link_id].route()));
        self.attach_path(context, index, link_id);
        self.paths[index].announce(get_announcement_count(context, &context.links[link_id]));
        self.advance_opening(context, index);
        true
    }

    pub(super) fn add_path(&mut self, context: &mut EndpointContext, path: Path) -> usize {
        let (id, index) = (path.id(), self.paths.len());
        if let Some(slot) = self.ids.get_mut(id) {
            slot.state = IdState::Used;
        }
        self.paths.reserve_exact(1);
        self.paths.push(path);
        self.borrow_path_validator(index).take_remote_id(context);
        index
    }

    pub(super) fn attach_path(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        link_id: LinkId,
    ) {
        let path = &mut self.paths[index];
        path.membership = context.links.join(link_id, self.handle);
        path.timeout_count = 0;
        let link = &context.links[link_id];
        path.route = link.route();
        path.announcement.epoch = link.observed_address.epoch();
        if context.side == Side::Client
            && (link.policy() != InterfaceConfig::default()
                || path.announcement.status_sequence > 0)
        {
            path.announcement.status_sequence += 1;
            path.announce(1);
        }
        let id = path.id();
        self.refresh_policy(context, id);
    }

    /// Takes the path off its link. What it had in flight is sent again, and is no sign of congestion.
    pub(super) fn detach_path(&mut self, context: &mut EndpointContext, index: usize) {
        self.discard_flight(context, index);

        let path = &mut self.paths[index];
        path.dequeue_probe(&mut context.links, self.handle);
        path.received.rearm_repeats();
        path.first_overtaken = None;
        path.queued = crate::ClassSet::EMPTY;
        if let Some(membership) = path.membership.take() {
            context.links.leave(membership);
        }
    }

    /// Puts the path on a link whose address is validated.
    pub(super) fn move_path(&mut self, context: &mut EndpointContext, index: usize, link: LinkId) {
        self.detach_path(context, index);
        self.attach_path(context, index, link);
        let path = &mut self.paths[index];
        if context.side == Side::Client {
            path.announce(2);
        }
        if path.state() == PathState::Open {
            context.stats.migrations += 1;
            let event = PathEvent::Migrated {
                path: path.id(),
                route: path.route(),
            };
            self.emit_path_event(context, event);
        }
        self.mark_path_open(context, index);
    }

    pub(super) fn mark_path_open(&mut self, context: &mut EndpointContext, index: usize) {
        let path = &mut self.paths[index];
        self.needs_path_update = true;
        self.stall_detector.restart_attempts(context.now);
        if path.state() == PathState::Opening {
            path.state = PathState::Open;
            let event = PathEvent::Opened {
                path: path.id(),
                route: path.route(),
            };
            self.emit_path_event(context, event);
        }
    }

    /// Multipath section 3.4. The path ID need not have been used.
    pub(super) fn abandon_path(&mut self, context: &mut EndpointContext, id: PathId, code: u64) {
        if let Some(slot) = self.ids.get_mut(id) {
            slot.abandon(code, &mut self.control);
        }
        self.needs_path_update = true;
        let Some(index) = self.find_path(id) else {
            return;
        };
        self.detach_path(context, index);
        self.borrow_path_validator(index)
            .replace_remote_id(context, None);
        self.borrow_path_validator(index).clear_checks(context);
        let path = &mut self.paths[index];
        if std::mem::replace(&mut path.state, PathState::Abandoned) == PathState::Open {
            let event = PathEvent::Closed {
                path: id,
                route: path.route(),
            };
            self.emit_path_event(context, event);
        }
    }

    pub(super) fn release_abandoned_paths(&mut self, context: &EndpointContext) {
        while let Some(id) = self.ids.release_next(context.now, &mut self.control) {
            self.paths.retain(|path| path.id() != id);
            self.needs_path_update = true;
        }
        self.timers.path_release = self.ids.next_release_time();
    }

    pub(super) fn refresh_policy(&mut self, context: &mut EndpointContext, id: PathId) {
        let (Some(index), Some(slot)) = (self.find_live_path(id), self.ids.get(id)) else {
            return;
        };
        let path = &mut self.paths[index];
        let Some(link) = path.link_id().map(|link| &mut context.links[link]) else {
            return;
        };
        let is_peer_backup = slot.is_peer_backup;
        path.policy = match context.side {
            Side::Client => InterfaceConfig {
                backup: link.policy().backup || is_peer_backup,
                ..link.policy()
            },
            Side::Server => InterfaceConfig {
                backup: is_peer_backup,
                classes: slot.peer_classes,
            },
        };
        if context.side == Side::Server && slot.next_status_sequence > 0 {
            link.set_policy(path.policy());
        }
    }

    pub(super) fn emit_path_event(&mut self, context: &mut EndpointContext, event: PathEvent) {
        debug!(connection = self.handle.slot, side = ?context.side, ?event, "path changed");
        self.emit_event(context, ConnectionEvent::Path(event));
    }
}
