//! A client's migration to another link, when it has no path ID for it (RFC 9000 sections 9.1 and 9.2).
//!
//! Each address needs a connection ID of its own (section 9.5), and none is replaced during an outage.
//! The last ones are therefore kept for a link that answers a reachability probe.

use std::time::Duration;

use smallvec::SmallVec;

use super::PathManager;
use super::addresses::VALIDATION_TIMEOUT;
use super::challenges::is_needed_by_a_class;
use super::get_challenge_spacing;
use super::opening::is_healthy;
use crate::context::{EndpointContext, EndpointEvent};
use crate::link::{LinkId, REACHABILITY_PROBE_INTERVAL, Reachability};
use crate::path::{Candidate, Path, Validation};
use crate::{FourTuple, Instant, Side};

/// Half of a path ID's connection IDs, and at least this many, are reserved for links that have
/// answered a probe.
const MIN_RESERVED_IDS: usize = 3;
/// How long a link must have answered before it gets the last spare, and the one before that. One
/// that keeps restarting may answer each probe, but bring no new IDs. The shorter time is within the
/// recovery bound; the longer one prefers a stall to the loss of the connection.
const LAST_ID_DELAYS: [Duration; 2] = [Duration::from_secs(5), Duration::from_millis(800)];
/// Each spare fewer than this requires another `UPTIME_STEP` of a link. One that keeps restarting
/// therefore soon stops using up IDs.
const AMPLE_SPARE_COUNT: usize = 9;
const UPTIME_STEP: Duration = Duration::from_millis(70);
/// How long an answer shows that a link works.
const ANSWER_LIFETIME: Duration = Duration::from_millis(700);

impl PathManager<'_> {
    /// Probes the links of `targets` and no others. The first that answers gets a path.
    pub(super) fn set_migration_targets(
        &mut self,
        context: &mut EndpointContext,
        targets: &[LinkId],
    ) {
        let routes: SmallVec<[FourTuple; 4]> = targets
            .iter()
            .filter_map(|link| Some(context.links.get(*link)?.route()))
            .chain(self.paths.iter().flat_map(Path::iter_due_responses))
            .collect();
        self.cancel_migrations(context, |route| !routes.contains(&route));
        for link in targets {
            self.advance_migration(context, *link);
        }
    }

    /// Stops probing the routes that `is_obsolete` selects.
    pub(crate) fn cancel_migrations(
        &mut self,
        context: &mut EndpointContext,
        is_obsolete: impl Fn(FourTuple) -> bool,
    ) {
        self.visit_validators(|validator| {
            validator.remove_candidates(context, |candidate| is_obsolete(candidate.route))
        });
    }

    fn advance_migration(&mut self, context: &mut EndpointContext, link: LinkId) {
        let Some(target) = context.links.get(link) else {
            return;
        };
        let (now, route) = (context.now, target.route());
        let answer_time = target
            .last_answer_time()
            .filter(|time| now - *time < ANSWER_LIFETIME);
        for index in 0..self.paths.len() {
            let Some(candidate) = self
                .paths
                .get_mut(index)
                .and_then(|path| path.find_candidate_mut(route))
            else {
                continue;
            };
            let Some(validation) = &mut candidate.validation else {
                return;
            };
            // The challenges back off, so it is a probe that finds the end of an outage.
            if let Some(time) = answer_time {
                validation.on_packet_received(time, get_challenge_spacing(target.probe_timeout()));
            }
            if validation
                .get_age(now)
                .is_some_and(|age| age >= REACHABILITY_PROBE_INTERVAL)
                || target.reachability.has_only_echo_replies()
            {
                self.probe_reachability(context, index, link);
            }
            return;
        }
        let movable = self
            .paths
            .iter()
            .enumerate()
            .filter(|(_, path)| self.count_spare_ids(path) > 0);
        let Some((index, path)) = movable.max_by_key(|(_, path)| {
            (
                path.membership.is_none(),
                !is_healthy(context, path),
                self.is_redundant(context, path),
                self.count_spare_ids(path),
            )
        }) else {
            return;
        };
        let id_count = self
            .ids
            .get(path.id)
            .map_or(0, |slot| slot.max_remote_count);
        let reserved_count = MIN_RESERVED_IDS.max(usize::from(id_count) / 2);
        if answer_time.is_none() && self.count_spare_ids(path) <= reserved_count {
            return self.probe_reachability(context, index, link);
        }
        let stable_time = self.compute_stable_time(now, &target.reachability);
        if now < stable_time {
            self.probe_reachability(context, index, link);
            if let Some(checks) = self.paths.get_mut(index).map(Path::get_checks_mut) {
                checks.next_update_time = checks.next_update_time.min(stable_time);
            }
            return;
        }
        if let Some(slot) = self.ids.get_mut(path.id) {
            slot.is_migratory = true;
        }
        self.ids.issue_ids(self.queues.control);
        let candidate = Candidate {
            validation: Some(Validation::new(
                1,
                self.owner.get_standard_timeout(context, Some(link)),
                VALIDATION_TIMEOUT,
            )),
            amplification_budget: u64::MAX,
            is_target: true,
            ..Candidate::new(now, route, true)
        };
        if let Some(mut validator) = self.borrow_validator(index) {
            validator.add_candidate(candidate);
        }
    }

    /// When a link with `reachability` has been up for long enough to get one of the spares that failed
    /// attempts have left.
    fn compute_stable_time(&self, now: Instant, reachability: &Reachability) -> Instant {
        let spare_count: usize = self
            .paths
            .iter()
            .map(|path| self.count_spare_ids(path))
            .sum();
        let slots = self.paths.iter().filter_map(|path| self.ids.get(path.id));
        let max_spare_count: usize = slots
            .map(|slot| usize::from(slot.max_remote_count.saturating_sub(1)))
            .sum();
        // One missing spare causes no delay, because the previous migration may have used it.
        let lost_count = max_spare_count.saturating_sub(spare_count + 1);
        if lost_count > 0
            && let Some(delay) = LAST_ID_DELAYS.get(spare_count.saturating_sub(1))
        {
            return reachability.first_answer().unwrap_or(now) + *delay;
        }
        let mut step_count = AMPLE_SPARE_COUNT.saturating_sub(spare_count);
        // With our gateway's multipath, only the loss of all path IDs leads to a migration.
        if !(self.owner.has_fleet_extension && self.ids.is_multipath()) {
            step_count = step_count.min(lost_count);
        }
        reachability.get_earliest_answer_time() + UPTIME_STEP * step_count as u32
    }

    fn count_spare_ids(&self, path: &Path) -> usize {
        self.ids
            .get(path.id)
            .map_or(0, |slot| slot.count_spare_remotes())
    }

    /// One probe serves all connections. The path at `index` is updated when the next is due.
    fn probe_reachability(&mut self, context: &mut EndpointContext, index: usize, link: LinkId) {
        let needs_echo = self.owner.has_fleet_extension
            && (context.links.get(link))
                .is_some_and(|link| is_needed_by_a_class(&context.links, link));
        let Some(link) = context.links.get_mut(link) else {
            return;
        };
        if let Some(nonce) = link.reachability.start_probe(context.now, &mut context.rng) {
            context
                .endpoint_events
                .push_back((self.owner.handle, EndpointEvent::Probe(link.route(), nonce)));
            if needs_echo {
                let event = EndpointEvent::Echo(link.route(), nonce);
                context
                    .endpoint_events
                    .push_back((self.owner.handle, event));
            }
        }
        let time = link.reachability.next_probe_time();
        if let Some(checks) = self.paths.get_mut(index).map(Path::get_checks_mut)
            && (checks.next_update_time <= context.now || checks.next_update_time > time)
        {
            checks.next_update_time = time;
        }
    }

    /// Client: whether the path at `index` has lost its link, and only such paths have spare connection IDs.
    /// PATH_ABANDON would retire them, and a further restart of the interface would close the connection.
    /// Another implementation needs that frame at once, or it keeps sending on the path.
    pub(super) fn holds_last_ids(&self, context: &EndpointContext, index: usize) -> bool {
        let has_spare = |path: &Path| self.count_spare_ids(path) > 0;
        context.side == Side::Client
            && self.owner.has_fleet_extension
            && (self.paths.get(index)).is_some_and(has_spare)
            && (self.paths.iter()).all(|path| path.membership.is_none() || !has_spare(path))
            && !self.ids.iter_unused().any(|slot| slot.has_spare_remote())
    }

    /// Whether a path has an address, or a connection ID is left for a new one.
    pub(crate) fn has_viable_path(&self) -> bool {
        let is_viable = |path: &Path| {
            path.membership.is_some()
                || !path.candidates().is_empty()
                || self.count_spare_ids(path) > 0
        };
        self.paths.iter().any(is_viable)
            || self.ids.iter_unused().any(|slot| slot.has_spare_remote())
    }
}
