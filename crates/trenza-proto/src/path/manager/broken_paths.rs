//! Telling a multipath peer of another implementation that a path is broken (multipath section 3.3).
//!
//! Such a peer may send every acknowledgment on the broken path, so that all links seem to fail at
//! once, and it may ignore PATH_STATUS. A PATH_RESPONSE must return on the path that was challenged,
//! which separates the links that work; PATH_ABANDON then takes the peer off the others.

use std::time::Duration;

use super::lifecycle::PATH_UNSTABLE_OR_POOR;
use super::{PathManager, VALIDATION_TIMEOUT};
use crate::context::EndpointContext;
use crate::link::LinkHealth;
use crate::path::{Path, PathState, Validation};
use crate::{Instant, Side};

/// Added to two probe timeouts, so that several challenges are lost before a path is abandoned.
const EXTRA_TIMEOUT: Duration = Duration::from_millis(200);
/// A server cannot replace a path, so it keeps one through an outage of this length. With the challenges
/// that follow, a longer one would pass the recovery bound (journal/foreign-multipath-peers.md).
const MAX_TOLERATED_OUTAGE: Duration = Duration::from_millis(800);
/// With a shorter RTT, a path's own timeouts are short enough.
const MIN_SLOW_RTT: Duration = Duration::from_millis(200);
/// A round trip on another path counts as recent for the timeout plus this margin.
const ANSWER_MARGIN: Duration = Duration::from_millis(500);

impl PathManager<'_> {
    /// Challenges the path at `index` if its link has failed, and abandons it if only others answer.
    /// A slow one moves to an answering link instead, if it can.
    pub(super) fn check_broken_path(&mut self, context: &mut EndpointContext, index: usize) {
        if self.owner.has_fleet_extension || !self.ids.is_multipath() {
            return;
        }
        let others = self
            .paths
            .iter()
            .enumerate()
            .filter(|(other, _)| *other != index);
        let other_round_trip = others
            .filter_map(|(_, other)| {
                let time = other.get_link(&context.links)?.health.latest_round_trip();
                Some((time, other.link_id()?))
            })
            .max();
        let silence_start = self.detect_ack_silence(context, index);
        let (now, Some(path)) = (context.now, self.paths.get_mut(index)) else {
            return;
        };
        // The peer does not use a path on which it has sent nothing.
        let is_used = path.state == PathState::Open && path.received.next_expected() > 0;
        let Some(link) = path.get_link(&context.links).filter(|link| {
            is_used && (silence_start.is_some() || link.health.state() == LinkHealth::Failed)
        }) else {
            return;
        };
        let (id, probe_timeout) = (path.id, link.probe_timeout());
        let timeout = 2 * probe_timeout + EXTRA_TIMEOUT;
        let is_slow = link.rtt.min() >= MIN_SLOW_RTT;
        let answer = other_round_trip.filter(|&(time, _)| {
            time > silence_start.unwrap_or(link.health.unhealthy_since())
                && now - time < timeout + ANSWER_MARGIN
        });

        // A validation that fails is followed by another, while the link's probes go unanswered.
        let interval = self.owner.get_standard_timeout(context, path.link_id());
        let checks = path.get_checks_mut();
        let validation = checks.validation.get_or_insert_with(|| {
            Validation::new(3, interval, VALIDATION_TIMEOUT.max(3 * timeout))
        });
        let mut deadline =
            now + timeout.saturating_sub(validation.get_age(now).unwrap_or_default());
        if let Some(start) = silence_start {
            deadline = start + probe_timeout.max(MAX_TOLERATED_OUTAGE);
        } else if context.side == Side::Server {
            let outage_end = link.health.unhealthy_since() + MAX_TOLERATED_OUTAGE;
            deadline = deadline.max(validation.schedule_burst(now, outage_end, 3) + probe_timeout);
        }
        if now < deadline {
            checks.abandon_time = deadline;
            return;
        }
        let is_server = context.side == Side::Server;
        if is_server {
            self.record_former_address(context, index);
        }
        let Some((_, working_link)) = answer else {
            return self.challenge_former_addresses(now, index);
        };
        if is_slow && !is_server && self.migrate_broken_path(context, index, working_link) {
            return;
        }
        if is_slow
            && is_server
            && let Some(time) = self.challenge_working_address(context, index, working_link)
            && let Some(path) = self.paths.get_mut(index).filter(|_| now < time)
        {
            path.get_checks_mut().abandon_time = time;
        } else {
            self.abandon_path(context, id, PATH_UNSTABLE_OR_POOR);
            self.challenge_remaining_paths(context);
        }
    }

    /// If the peer acknowledges on the slow path at `index`, since when a much faster link has missed
    /// acknowledgments while nothing arrived. The slow link's own timeouts would exceed that link's bound.
    fn detect_ack_silence(&self, context: &mut EndpointContext, index: usize) -> Option<Instant> {
        let path = self.paths.get(index)?;
        let link = path.get_link(&context.links)?;
        let rtt = link.rtt.min();
        let links = (self.paths.iter()).filter_map(|other| other.get_link(&context.links));
        let last_ack = link.ack_arrivals.last_time;
        if rtt < MIN_SLOW_RTT || last_ack == Instant::ZERO {
            return None;
        }
        // The peer adds ACK frames to a packet on another path now and then.
        let is_latest = (links.clone()).all(|other| other.ack_arrivals.last_time <= last_ack);
        // The faster link's RTT samples may include the way back on the slow one.
        let failures = links
            .filter(|other| other.health.state() == LinkHealth::Failed)
            .filter(|other| other.rtt.min() < rtt * 3 / 4)
            .map(|other| other.health.unhealthy_since());
        // It recovers with each challenge, so its first failure is remembered.
        let start = failures
            .chain(link.ack_arrivals.silence_start)
            .filter(|start| *start > link.health.last_received())
            .filter(|start| is_latest || *start - last_ack < rtt)
            .min();
        path.get_link_mut(&mut context.links)?
            .ack_arrivals
            .silence_start = start;
        // If they do not, its timeout is too short for acknowledgments that are on their way.
        start.filter(|start| context.now - *start > rtt / 2 + EXTRA_TIMEOUT)
    }

    /// Server: probes the regular links for a while after stream data. More of it may be lost on a broken
    /// path, and the peer may send that again only once the path is abandoned.
    pub(crate) fn verify_foreign_paths(&self, context: &mut EndpointContext) {
        if context.side == Side::Client
            || (self.paths.len() < 2 && self.paths.former_addresses.is_none())
        {
            return;
        }
        let regular = self.paths.iter().filter(|path| !path.policy.backup);
        for link in regular.filter_map(Path::link_id) {
            context
                .links
                .modify(link, |link| link.health.on_peer_data(context.now));
        }
    }

    /// Causes validation packets, which carry copies of PATH_ABANDON, without waiting for these links
    /// to fail again.
    fn challenge_remaining_paths(&mut self, context: &EndpointContext) {
        for path in self.paths.iter_mut() {
            if path.state == PathState::Open && path.membership.is_some() {
                let interval = self.owner.get_standard_timeout(context, path.link_id());
                path.get_checks_mut()
                    .validation
                    .get_or_insert_with(|| Validation::new(2, interval, VALIDATION_TIMEOUT))
                    .request_challenge();
            }
        }
    }
}
