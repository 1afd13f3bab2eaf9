//! The link of a validated address, and when one connection's validation serves another.

use std::time::Duration;

use tracing::debug;

use super::PathValidator;
use crate::connection::EndpointContext;
use crate::link::{Link, LinkId, Links, MAX_FIRST_RTT};
use crate::path::{Candidate, ValidationResult};
use crate::{FourTuple, Side};

/// The peer has left a link on which it has sent nothing for this long.
pub(super) const SILENCE_THRESHOLD: Duration = Duration::from_secs(1);
/// A link that has been silent for longer is validated again before it gets a new path.
const VALIDATION_LIFETIME: Duration = Duration::from_secs(30);

/// Records that the peer answered on `link`, after `rtt` if that was measured.
pub(crate) fn confirm_link(context: &mut EndpointContext, link_id: LinkId, rtt: Option<Duration>) {
    let now = context.now;
    let link = &mut context.links[link_id];
    if let Some(rtt) = rtt.filter(|rtt| *rtt < MAX_FIRST_RTT) {
        link.rtt.update(now, rtt, Duration::ZERO);
        link.congestion.on_ack_end(now, &link.rtt, true);
    }
    let sent_time = now - rtt.unwrap_or(link.rtt.smoothed());
    link.validator = None;
    if !std::mem::replace(&mut link.is_validated, true) {
        context.links.mark_changed(link_id);
    }
    context
        .links
        .update_health(now, link_id, |health| health.on_round_trip(now, sent_time));
}

/// Follows the rebindings away from `link`, up to but not including the link at `end`.
fn find_last_successor<'a>(links: &'a Links, mut link: &'a Link, end: FourTuple) -> &'a Link {
    while let Some((_, remote)) = link
        .last_rebinding
        .filter(|(_, remote)| *remote != end.remote)
        && let Some(next) = links.find(
            link.peer,
            FourTuple {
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
        context: &EndpointContext,

        route: FourTuple,
        has_new_id: bool,
    ) -> Option<LinkId> {
        let link_id = context.links.find(self.owner.peer?, route)?;
        let link = &context.links[link_id];
        let is_allowed = match self.path.link_id() {
            _ if context.side == Side::Client => link.is_validated && link.is_working(),
            Some(current) if has_new_id => {
                link.is_working()
                    && context.now - context.links[current].health.last_received()
                        > SILENCE_THRESHOLD
            }
            Some(current) => link
                .rebinding_order
                .is_successor_of(context.links[current].rebinding_order),
            None => link.is_working(),
        };
        let last_evidence = link
            .health
            .last_received()
            .max(link.health.latest_round_trip());
        (is_allowed && context.now - last_evidence < VALIDATION_LIFETIME).then_some(link_id)
    }

    /// Whether another connection's validation lets the path move to `candidate`.
    pub(super) fn is_validated_by_another(
        &self,
        context: &EndpointContext,
        candidate: &Candidate,
    ) -> bool {
        (!candidate.needs_own_id || candidate.own_id.is_some())
            && self
                .find_validated_link(context, candidate.route, candidate.needs_own_id)
                .is_some()
    }

    /// The link at the address of `candidate`. A server creates it if the candidate was validated.
    pub(super) fn find_target_link(
        &self,
        context: &mut EndpointContext,

        candidate: &Candidate,
    ) -> Option<LinkId> {
        let (peer, now) = (self.owner.peer?, context.now);
        let existing = context.links.find(peer, candidate.route);
        let Some(ValidationResult { rtt, is_padded }) = candidate.result else {
            return existing;
        };
        let rebound = self
            .path
            .link_id()
            .filter(|_| !candidate.needs_own_id && context.side == Side::Server);
        let link = match (existing, rebound) {
            (Some(link), _) => link,
            _ if context.side == Side::Client => return None,
            (None, Some(old)) => context.links.insert(context.links[old].create_successor(
                now,
                candidate.route,
                context.config.congestion,
            )),
            (None, None) => context.links.insert(self.owner.create_server_link(
                context,
                peer,
                candidate.route,
            )),
        };
        confirm_link(context, link, Some(rtt));
        if is_padded || existing.is_none() {
            context.links[link].needs_padded_challenge = !is_padded;
        }
        if let Some(old) = rebound {
            debug!(from = %context.links[old].route.remote, to = %candidate.route.remote, "link rebound");
            // Other connections may be at a later address, which this one has skipped.
            let old_order =
                find_last_successor(&context.links, &context.links[old], candidate.route)
                    .rebinding_order;
            context.links[link].last_rebinding = Some((now, context.links[old].route.remote));
            context.links[old].last_rebinding = Some((now, candidate.route.remote));
            context.links[link].rebinding_order.succeed(old_order);
            context
                .links
                .update_health(now, old, |health| health.mark_failed(now));
            context.links.mark_changed(old);
        }
        Some(link)
    }
}
