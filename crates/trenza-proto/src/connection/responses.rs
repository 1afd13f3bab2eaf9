//! Which challenges are accepted. Each accepted one gets its one response at once (RFC 9000 section
//! 8.2.2). A packet with any other is discarded unprocessed, so the peer sees a loss.

use super::Connection;
use super::receive::Arrival;
use crate::Side;
use crate::context::EndpointContext;
use crate::path::PathState;
use crate::wire::{Frame, Frames};

impl Connection {
    /// Returns false if `payload` has a challenge that would not be answered.
    pub(super) fn admit_challenges(
        &mut self,
        context: &EndpointContext,
        arrival: &Arrival,
        payload: &[u8],
    ) -> bool {
        let is_challenge = |frame| matches!(frame, Frame::PathChallenge(_));
        if self.can_respond(context, arrival)
            || !Frames::new(payload).map_while(Result::ok).any(is_challenge)
        {
            return true;
        }
        if let Some(candidate) = self.paths[arrival.path_index].find_candidate_mut(arrival.route) {
            // The candidate may be the genuine address, so its next challenge is accepted.
            candidate.is_suspected_copier = false;
        }
        false
    }

    fn can_respond(&self, context: &EndpointContext, arrival: &Arrival) -> bool {
        let path = &self.paths[arrival.path_index];
        if let Some(link) = path.link_id().filter(|_| path.route() == arrival.route) {
            return match path
                .checks
                .as_ref()
                .filter(|checks| !checks.responses.is_empty())
            {
                Some(checks) => !checks.responses.is_full(),
                None => {
                    context.side == Side::Server
                        || context.links[link].challenges.is_available(context.now)
                }
            };
        }
        match path
            .candidates()
            .iter()
            .find(|candidate| candidate.route == arrival.route)
        {
            Some(candidate) => !candidate.is_suspected_copier && !candidate.responses.is_full(),
            None => {
                context.side == Side::Server
                    && path.state() != PathState::Abandoned
                    && path.can_add_candidate()
            }
        }
    }

    /// The response goes to the address that the challenge came from.
    pub(super) fn queue_response(
        &mut self,
        context: &mut EndpointContext,
        arrival: &Arrival,
        data: u64,
    ) {
        let path = &mut self.paths[arrival.path_index];
        if let Some(link) = path.link_id().filter(|_| path.route() == arrival.route) {
            let checks = path.get_checks_mut();
            if let (Some(validation), Side::Client) = (&mut checks.validation, context.side) {
                // A new challenge replaces padding in the response's packet, in case the previous
                // challenge was lost.
                validation.request_challenge();
            }
            let responses = &mut checks.responses;
            // A stalled queue releases a dozen challenges at once, and our gateway needs one response
            // for all connections.
            if responses.is_empty() && context.side == Side::Client && self.peer.fleet_extension {
                context.links[link].reserve_validation_packet(context.now);
            }
            responses.push(data);
        } else if let Some(candidate) = path.find_candidate_mut(arrival.route) {
            candidate.responses.push(data);
        }
    }
}
