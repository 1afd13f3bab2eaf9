//! Adding, moving and abandoning paths.
//!
//! A link that fails silently keeps its paths: they cost nothing, and are usable one round trip after
//! it returns. Nothing is abandoned while no path works, because new path IDs could not be obtained.

use std::time::Duration;

use tracing::debug;

use super::opening::BACKUP_OPENING_TIMEOUT;
use super::{PacketSource, PathManager};
use crate::context::EndpointContext;
use crate::link::{Link, LinkId};
use crate::path::{IdState, Path, PathRecovery, PathState};
use crate::{ClassSet, ConnectionEvent, FourTuple, InterfaceConfig, PathEvent, PathId, Side};

/// PATH_ABANDON error codes (multipath section 4.2.1).
const APPLICATION_ABANDON_PATH: u64 = 0x3e;
pub(super) const PATH_UNSTABLE_OR_POOR: u64 = 0x3e76;

impl PathManager<'_> {
    /// Adds path 0, without a link yet.
    pub(crate) fn add_first_path(&mut self, route: FourTuple) {
        self.paths.entries.reserve_exact(1);
        self.paths.entries.push(Path::new(PathId(0), route));
    }

    /// Puts path 0 on the link of `route`, which the handshake has validated, and measured as `rtt`.
    pub(crate) fn attach_first_path(
        &mut self,
        context: &mut EndpointContext,
        route: FourTuple,
        rtt: Option<Duration>,
    ) {
        let Some(peer) = self.owner.peer else {
            return;
        };
        let link = match (context.links.find(peer, route), context.side) {
            (Some(link), _) => link,
            (None, Side::Server) => context
                .links
                .insert(self.owner.create_server_link(context, peer, route)),
            (None, Side::Client) => return,
        };
        // A handshake's RTT includes signing and verifying, so it only seeds a link without samples.
        let has_sample = context
            .links
            .get(link)
            .is_some_and(|link| link.rtt.has_sample());
        context
            .links
            .mark_validated(context.now, link, rtt.filter(|_| !has_sample));
        if let Some(mut validator) = self.borrow_validator(0) {
            validator.take_remote_id(context);
            validator.use_remote_id(context, None);
            validator.path.state = PathState::Open;
        }
        self.attach_path(context, 0, link);
    }

    /// Server: the first authenticated packet with the unused path ID `id` opens that path. Returns its index.
    pub(crate) fn accept_path(
        &mut self,
        context: &mut EndpointContext,
        id: PathId,
        source: PacketSource,
    ) -> usize {
        let path = Path {
            local_sequence: source.local_sequence,
            ..Path::new(id, source.route)
        };
        let index = self.add_path(context, path);
        if let Some(validator) = self.borrow_validator(index)
            && let Some(link) = validator.find_validated_link(context, source.route, false)
        {
            self.move_path(context, index, link);
        }
        index
    }

    /// Applies the changes of its link and the expired timers to the path at `index`.
    pub(crate) fn update_path(&mut self, context: &mut EndpointContext, index: usize) {
        if let Some(path) = self.paths.get_mut(index)
            && path.get_link(&context.links).is_some_and(Link::is_down)
        {
            // The validations of candidates on other links continue.
            if let Some(checks) = &mut path.checks {
                checks.validation = None;
                checks.responses = Default::default();
            }
            self.detach_path(context, index);
        }
        self.check_broken_path(context, index);
        if context.side == Side::Client {
            self.advance_opening(context, index);
        }
        self.move_to_validated_target(context, index);
        if let Some(mut validator) = self.borrow_validator(index) {
            validator.expire_validations(context);
        }
    }

    /// Abandons and opens paths of an established connection, and reports whether any path works.
    pub(crate) fn update_path_set(&mut self, context: &mut EndpointContext) {
        let has_working_path = self
            .paths
            .list_working_links(&context.links)
            .next()
            .is_some();
        for index in 0..self.paths.len() {
            if let Some(path) = self.paths.get_mut(index)
                && let Some(code) = check_abandonment(context, path, self.owner.has_fleet_extension)
                && has_working_path
                && self.ids.is_multipath()
            {
                let id = path.id;
                if !self.holds_last_ids(context, index) {
                    self.abandon_path(context, id, code);
                }
            }
        }
        if context.side == Side::Client {
            self.announce_rebound_paths(context);
            self.open_missing_paths(context, has_working_path);
            self.announce_policy_changes(context);
        }
        if std::mem::replace(&mut self.paths.is_stalled, !has_working_path) == has_working_path {
            let event = match has_working_path {
                true => ConnectionEvent::Resumed,
                false => ConnectionEvent::Stalled,
            };
            self.events.emit(context, event);
        }
    }

    pub(super) fn add_path(&mut self, context: &mut EndpointContext, path: Path) -> usize {
        let index = self.paths.len();
        if let Some(slot) = self.ids.get_mut(path.id) {
            slot.state = IdState::Used;
        }
        // A vehicle with a third link usually has a fourth.
        self.paths
            .entries
            .reserve_exact(if index == 2 { 2 } else { 1 });
        self.paths.entries.push(path);
        if let Some(mut validator) = self.borrow_validator(index) {
            validator.take_remote_id(context);
        }
        index
    }

    pub(super) fn attach_path(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        link: LinkId,
    ) {
        let Some(path) = self.paths.get_mut(index) else {
            return;
        };
        path.membership = context.links.join(link, self.owner.handle);
        path.reset_timeouts();
        if let Some(link) = path.get_link(&context.links) {
            path.route = link.route();
            path.announcement.epoch = link.observed_address.epoch();
            if context.side == Side::Client {
                path.announcement.on_link_changed(link.policy());
            }
        }
        self.refresh_policy(context, index);
    }

    /// Takes the path off its link. What it had in flight is sent again, and is no sign of congestion.
    pub(crate) fn detach_path(&mut self, context: &mut EndpointContext, index: usize) {
        let Some(path) = self.paths.get_mut(index) else {
            return;
        };
        if let Some(mut recovery) = PathRecovery::new(self.owner, path, self.events.trace_mut()) {
            recovery.discard_flight(context, &mut self.queues);
        }
        path.dequeue_probe(&mut context.links, self.owner.handle);
        path.received.rearm_repeats();
        path.first_indirect_ack = None;
        path.queued = ClassSet::EMPTY;
        if let Some(membership) = path.membership.take() {
            context.links.leave(membership);
        }
    }

    /// Puts the path on a link whose address is validated.
    pub(super) fn move_path(&mut self, context: &mut EndpointContext, index: usize, link: LinkId) {
        self.detach_path(context, index);
        self.attach_path(context, index, link);
        let Some(path) = self.paths.get_mut(index) else {
            return;
        };
        if context.side == Side::Client {
            path.announcement.start(2);
        }
        if path.state == PathState::Open {
            context.stats.migrations += 1;
            let (path, route) = (path.id, path.route);
            self.emit_path_event(context, PathEvent::Migrated { path, route });
        }
        self.mark_path_open(context, index);
    }

    pub(super) fn mark_path_open(&mut self, context: &mut EndpointContext, index: usize) {
        self.paths.request_update();
        self.stall_detector.restart_attempts(context.now);
        if let Some(path) = self.paths.get_mut(index)
            && path.state == PathState::Opening
        {
            path.state = PathState::Open;
            let (path, route) = (path.id, path.route);
            self.emit_path_event(context, PathEvent::Opened { path, route });
        }
    }

    /// Multipath section 3.4. The path ID need not have been used.
    pub(super) fn abandon_path(&mut self, context: &mut EndpointContext, id: PathId, code: u64) {
        if let Some(slot) = self.ids.get_mut(id) {
            slot.abandon(code, self.queues.control);
        }
        self.paths.request_update();
        let Some(index) = self.paths.find_index(id) else {
            return;
        };
        self.detach_path(context, index);
        let Some(mut validator) = self.borrow_validator(index) else {
            return;
        };
        validator.replace_remote_id(context, None);
        validator.clear_checks(context);
        if std::mem::replace(&mut validator.path.state, PathState::Abandoned) == PathState::Open {
            let route = validator.path.route;
            self.emit_path_event(context, PathEvent::Closed { path: id, route });
        }
    }

    pub(crate) fn release_abandoned_paths(&mut self, context: &EndpointContext) {
        while let Some(id) = self.ids.release_next(context.now, self.queues.control) {
            self.paths.entries.retain(|path| path.id != id);
            self.paths.request_update();
        }
    }

    /// Takes all paths off their links. They keep their connection IDs for the CONNECTION_CLOSE frame.
    pub(crate) fn close_paths(&mut self, context: &mut EndpointContext) {
        for index in 0..self.paths.len() {
            self.detach_path(context, index);
            if let Some(mut validator) = self.borrow_validator(index) {
                validator.clear_checks(context);
            }
        }
    }

    /// Drops all paths and their stateless reset tokens at the end of the closing period.
    pub(crate) fn remove_paths(&mut self, context: &mut EndpointContext) {
        self.visit_validators(|validator| validator.replace_remote_id(context, None));
        self.paths.clear(&mut context.links);
    }

    /// Combines the link's policy with the one that the peer has sent for the path at `index`.
    pub(super) fn refresh_policy(&mut self, context: &mut EndpointContext, index: usize) {
        let Some(path) = self.paths.get_mut(index) else {
            return;
        };
        let (Some(link), Some(slot)) =
            (path.get_link_mut(&mut context.links), self.ids.get(path.id))
        else {
            return;
        };
        path.policy = match context.side {
            Side::Client => InterfaceConfig {
                backup: link.policy().backup || slot.is_peer_backup,
                ..link.policy()
            },
            Side::Server => InterfaceConfig {
                backup: slot.is_peer_backup,
                classes: slot.peer_classes,
                cost: slot.peer_cost,
            },
        };
        if context.side == Side::Server && slot.next_status_sequence > 0 {
            link.set_policy(path.policy);
        }
    }

    fn emit_path_event(&mut self, context: &mut EndpointContext, event: PathEvent) {
        debug!(connection = self.owner.handle.slot, side = ?context.side, ?event, "path changed");
        self.events.emit(context, ConnectionEvent::Path(event));
    }
}

/// The PATH_ABANDON code, if `path` has lost its link or its validation has timed out. That timer
/// restarts, since the caller may have to keep the path.
fn check_abandonment(
    context: &EndpointContext,
    path: &mut Path,
    has_fleet_extension: bool,
) -> Option<u64> {
    let now = context.now;
    match (context.side, path.state) {
        (_, PathState::Abandoned) => None,
        (Side::Client, _) if path.membership.is_none() => Some(APPLICATION_ABANDON_PATH),
        (_, PathState::Open) => None,
        (Side::Client, PathState::Opening) => {
            let validation = path.checks.as_mut()?.validation.as_mut()?;
            (validation.deadline() <= now).then(|| {
                validation.extend_deadline(now);
                PATH_UNSTABLE_OR_POOR
            })
        }
        // Our client abandons an unvalidated path itself. A server's idle links stay healthy through an
        // outage, so its PATH_ABANDON may be lost, and the client would keep a path that gets no answer.
        (Side::Server, PathState::Opening) if has_fleet_extension => None,
        (Side::Server, PathState::Opening) => {
            let mut candidates = path.checks.as_ref()?.candidates.iter();
            candidates
                .all(|candidate| now - candidate.last_received > BACKUP_OPENING_TIMEOUT)
                .then_some(PATH_UNSTABLE_OR_POOR)
        }
    }
}
