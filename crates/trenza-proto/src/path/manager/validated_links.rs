//! The link of a validated address, and when one connection's validation serves another.

use std::ops::Range;
use std::time::Duration;

use rand::RngExt;
use tracing::debug;

use super::PathValidator;
use super::challenges::may_drop_padding;
use crate::context::EndpointContext;
use crate::link::{Link, LinkId, Links};
use crate::path::{Candidate, ValidationResult};
use crate::{FourTuple, Instant, Side};

/// The peer has left a link on which it has sent nothing for this long.
pub(super) const SILENCE_THRESHOLD: Duration = Duration::from_secs(1);
/// A link that has been silent for longer is validated again before it gets a new path.
const VALIDATION_LIFETIME: Duration = Duration::from_secs(30);
/// No flow waits for the validation of an MTU, so those of a storm of rebindings are spread over this range.
/// RFC 9000 section 8.2.1 sets no time for it.
const MTU_VALIDATION_DELAYS: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(20);

/// Follows the rebindings away from `link`, up to but not including the link at `end`.
fn find_last_successor<'a>(links: &'a Links, mut link: &'a Link, end: FourTuple) -> &'a Link {
    while let Some((_, remote)) = link.rebindings.latest()
        && remote != end.remote
        && let route = (FourTuple {
            remote,
            ..link.route()
        })
        && let Some(next) = links.find(link.peer(), route).and_then(|id| links.get(id))
        && next.rebindings.is_successor_of(&link.rebindings)
    {
        link = next;
    }
    link
}

/// Records that a NAT has rebound the client from the link `old` to `new`, and fails `old`.
fn record_rebinding(links: &mut Links, now: Instant, old: LinkId, new: LinkId) -> Option<()> {
    let (old_link, target) = (links.get(old)?, links.get(new)?.route());
    let source = old_link.route().remote;
    debug!(from = %source, to = %target.remote, "link rebound");
    // Other connections may be at a later address, which this one has skipped.
    let predecessor = find_last_successor(links, old_link, target).rebindings;
    links
        .get_mut(new)?
        .rebindings
        .record_arrival(now, source, &predecessor);
    links
        .get_mut(old)?
        .rebindings
        .record_departure(now, target.remote);
    links.update_health(now, old, |health| health.mark_failed(now));
    links.mark_changed(old);
    Some(())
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
        let link = context.links.get(link_id)?;
        let is_allowed = match self.path.get_link(&context.links) {
            _ if context.side == Side::Client => {
                link.validation.is_validated() && link.is_working()
            }
            Some(current) if has_new_id => {
                link.is_working()
                    && context.now - current.health.last_received() > SILENCE_THRESHOLD
            }
            Some(current) => link.rebindings.is_successor_of(&current.rebindings),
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
        let Some(ValidationResult {
            rtt,
            delay,
            is_padded,
        }) = candidate.result
        else {
            return existing;
        };
        let rebound = self
            .path
            .link_id()
            .filter(|_| !candidate.needs_own_id && context.side == Side::Server);
        let link = match (existing, rebound) {
            (Some(link), _) => link,
            _ if context.side == Side::Client => return None,
            (None, Some(old)) => context
                .links
                .insert(context.links.get(old)?.create_successor(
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
        context.links.mark_validated(now, link, Some(rtt));
        if !is_padded && context.side == Side::Client {
            context.links.get_mut(link)?.mtu.mark_undersized(now);
        } else if is_padded || existing.is_none() {
            // A queue at the gateway explains a slow validation too, and small packets would lengthen it.
            let old = rebound.and_then(|old| context.links.get(old));
            let is_late = old.is_some_and(|old| {
                may_drop_padding(old, delay) && old.overload.get_queue_delay(now).is_zero()
            });
            let is_size_suspect = self.owner.has_fleet_extension
                && !is_padded
                && (is_late || candidate.responses.is_unpadded);
            let link = context.links.get_mut(link)?;
            link.set_mtu_validated(is_padded);
            if is_size_suspect {
                link.mtu.suspect_base_size(now);
            } else if !is_padded && context.overload.must_save_work(now) {
                let delay = context.rng.random_range(MTU_VALIDATION_DELAYS);
                link.validation.defer_mtu_validation(now + delay);
            }
        }
        if let Some(old) = rebound {
            record_rebinding(&mut context.links, now, old, link);
            context.overload.rebindings.record_rebinding(now);
        }
        Some(link)
    }
}
