//! The link of a validated address, and when one connection's validation serves another.

use std::time::Duration;

use tracing::debug;

use super::PathValidator;
use crate::connection::Shared;
use crate::link::{Link, LinkId, Links, MAX_FIRST_RTT};
use crate::path::{Candidate, ValidationResult};
use crate::{Route, Side};

/// The peer has left a link on which it has sent nothing for this long.
pub(super) const SILENCE_THRESHOLD: Duration = Duration::from_secs(1);
/// A link that has been silent for longer is validated again before it gets a new path.
const VALIDATION_LIFETIME: Duration = Duration::from_secs(30);

/// Records that the peer answered on `link`, after `rtt` if that was measured.
pub(crate) fn confirm_link(shared: &mut Shared, link_id: LinkId, rtt: Option<Duration>) {
    let now = shared.now;
    let link = &mut shared.links[link_id];
    if let Some(rtt) = rtt.filter(|rtt| *rtt < MAX_FIRST_RTT) {
        link.rtt.update(now, rtt, Duration::ZERO);
        link.congestion.on_ack_end(now, &link.rtt, true);
    }
    let sent_time = now - rtt.unwrap_or(link.rtt.smoothed());
    link.validator = None;
    if !std::mem::replace(&mut link.is_validated, true) {
        shared.links.mark_changed(link_id);
    }
    shared
        .links
        .update_health(now, link_id, |health| health.on_round_trip(now, sent_time));
}

/// Follows the rebindings away from `link`, up to but not including the link at `end`.
fn find_last_successor<'a>(links: &'a Links, mut link: &'a Link, end: Route) -> &'a Link {
    while let Some((_, remote)) = link
        .last_rebinding
        .filter(|(_, remote)| *remote != end.remote)
        && let Some(next) = links.find(
            link.peer,
            Route {
                remote,
                ..link.route
            },
        )
        && links[next]
            .rebinding_order
            .is_successor_of(link.rebinding_order)
    {
        link = &links[next];
    }
    link
}

impl PathValidator<'_> {
    /// A link at `route` that the path may join without a challenge of its own. A new path may join
    /// any working link of the same identity (multipath section 3.1), and so may one that leaves a
    /// silent link with a new connection ID. Any other may only follow a rebinding that another
    /// connection on its link has validated.
    pub(crate) fn find_validated_link(
        &self,
        shared: &Shared,

        route: Route,
        has_new_id: bool,
    ) -> Option<LinkId> {
        let link_id = shared.links.find(self.owner.peer?, route)?;
        let link = &shared.links[link_id];
        let is_allowed = match self.path.link_id() {
            _ if shared.side == Side::Client => link.is_validated && link.is_working(),
            Some(current) if has_new_id => {
                link.is_working()
                    && shared.now - shared.links[current].health.last_received() > SILENCE_THRESHOLD
            }
            Some(current) => link
                .rebinding_order
                .is_successor_of(shared.links[current].rebinding_order),
            None => link.is_working(),
        };
        let last_evidence = link
            .health
            .last_received()
            .max(link.health.latest_round_trip());
        (is_allowed && shared.now - last_evidence < VALIDATION_LIFETIME).then_some(link_id)
    }

    /// Whether another connection's validation lets the path move to `candidate`.
    pub(super) fn is_validated_by_another(&self, shared: &Shared, candidate: &Candidate) -> bool {
        (!candidate.needs_own_id || candidate.own_id.is_some())
            && self
                .find_validated_link(shared, candidate.route, candidate.needs_own_id)
                .is_some()
    }

    /// The link at the address of `candidate`. A server creates it if the candidate was validated.
    pub(super) fn find_target_link(
        &self,
        shared: &mut Shared,

        candidate: &Candidate,
    ) -> Option<LinkId> {
        let (peer, now) = (self.owner.peer?, shared.now);
        let existing = shared.links.find(peer, candidate.route);
        let Some(ValidationResult { rtt, is_padded }) = candidate.result else {
            return existing;
        };
        let rebound = self
            .path
            .link_id()
            .filter(|_| !candidate.needs_own_id && shared.side == Side::Server);
        let link = match (existing, rebound) {
            (Some(link), _) => link,
            _ if shared.side == Side::Client => return None,
            (None, Some(old)) => shared.links.insert(shared.links[old].create_successor(
                now,
                candidate.route,
                shared.config.congestion,
            )),
            (None, None) => {
                shared
                    .links
                    .insert(self.owner.create_server_link(shared, peer, candidate.route))
            }
        };
        confirm_link(shared, link, Some(rtt));
        if is_padded || existing.is_none() {
            shared.links[link].needs_padded_challenge = !is_padded;
        }
        if let Some(old) = rebound {
            debug!(from = %shared.links[old].route.remote, to = %candidate.route.remote, "link rebound");
            // Other connections may be at a later address, which this one has skipped.
            let old_order = find_last_successor(&shared.links, &shared.links[old], candidate.route)
                .rebinding_order;
            shared.links[link].last_rebinding = Some((now, shared.links[old].route.remote));
            shared.links[old].last_rebinding = Some((now, candidate.route.remote));
            shared.links[link].rebinding_order.succeed(old_order);
            shared
                .links
                .update_health(now, old, |health| health.mark_failed(now));
            shared.links.mark_changed(old);
        }
        Some(link)
    }
}
