//! Which challenges are accepted. Each accepted one gets its one response at once (RFC 9000 section
//! 8.2.2). A packet with any other is discarded unprocessed, so the peer sees a loss.

use super::challenges::UNPADDED_LENGTH;
use super::{PacketSource, PathValidator};
use crate::context::EndpointContext;
use crate::path::PathState;
use crate::wire::{Frame, Frames};
use crate::{FourTuple, Side};

impl PathValidator<'_> {
    /// Returns false if `payload`, which came on `route`, has a challenge that would not be answered.
    #[inline]
    pub(crate) fn admit_challenges(
        &mut self,
        context: &EndpointContext,
        route: FourTuple,
        payload: &[u8],
    ) -> bool {
        let is_challenge = |frame| matches!(frame, Frame::PathChallenge(_));
        if self.can_respond(context, route)
            || !Frames::new(payload).map_while(Result::ok).any(is_challenge)
        {
            return true;
        }
        if let Some(candidate) = self.path.find_candidate_mut(route) {
            // The candidate may be the genuine address, so its next challenge is accepted.
            candidate.is_suspected_copier = false;
        }
        false
    }

    /// Records the source of the admitted packet `number`. Returns whether that is the path's own address.
    #[inline]
    pub(crate) fn record_source(
        &mut self,
        context: &mut EndpointContext,
        source: PacketSource,
        number: u64,
        length: usize,
    ) -> bool {
        let path = &mut *self.path;
        let is_own_address = path.is_at(source.route);
        if number >= path.received.next_expected() {
            path.is_latest_raced = !is_own_address
                && path
                    .get_link(&context.links)
                    .is_some_and(|link| link.health.is_receiving(context.now));
        }
        if is_own_address {
            path.local_sequence = source.local_sequence;
        } else if context.side == Side::Server && path.state != PathState::Abandoned {
            self.record_candidate_packet(context, source, length);
        }
        is_own_address
    }

    #[inline]
    fn can_respond(&self, context: &EndpointContext, route: FourTuple) -> bool {
        let (path, is_server) = (&*self.path, context.side == Side::Server);
        if path.is_at(route) {
            return match path
                .checks
                .as_ref()
                .filter(|checks| !checks.responses.is_empty())
            {
                Some(checks) => !checks.responses.is_full(),
                None => {
                    is_server
                        || path
                            .get_link(&context.links)
                            .is_some_and(|link| link.challenges.is_available(context.now))
                }
            };
        }
        match path
            .candidates()
            .iter()
            .find(|candidate| candidate.route == route)
        {
            Some(candidate) => !candidate.is_suspected_copier && !candidate.responses.is_full(),
            None => is_server && path.state != PathState::Abandoned && path.can_add_candidate(),
        }
    }

    /// Queues the response to a challenge that came on `route`, for that address.
    pub(crate) fn queue_response(
        &mut self,
        context: &mut EndpointContext,
        route: FourTuple,
        data: u64,
        packet_length: usize,
    ) {
        let is_unpadded = context.side == Side::Server
            && self.owner.has_fleet_extension
            && packet_length <= UNPADDED_LENGTH;
        let path = &mut *self.path;
        if path.route == route
            && let Some(link) = path.get_link_mut(&mut context.links)
        {
            let checks = path.get_checks_mut();
            if let (Some(validation), Side::Client) = (&mut checks.validation, context.side) {
                // A new challenge replaces padding in the response's packet, in case the previous
                // challenge was lost.
                validation.request_challenge();
            }
            let responses = &mut checks.responses;
            // A stalled queue releases a dozen challenges at once, and our gateway needs one response
            // for all connections.
            if responses.is_empty()
                && context.side == Side::Client
                && self.owner.has_fleet_extension
            {
                link.reserve_validation_packet(context.now);
            }
            responses.push(data);
            responses.is_unpadded = is_unpadded;
            if is_unpadded {
                link.mtu.mark_undersized(context.now);
            }
        } else if let Some(candidate) = path.find_candidate_mut(route) {
            candidate.responses.push(data);
            candidate.responses.is_unpadded = is_unpadded;
        }
    }
}
