//! When an address gets a packet with PATH_CHALLENGE or PATH_RESPONSE, and how long that may be.

use std::time::Duration;

use rand::RngExt;
use smallvec::SmallVec;

use super::{PathValidator, get_challenge_spacing};
use crate::context::EndpointContext;
use crate::link::{BASE_MTU, Link, Links, REACHABILITY_PROBE_INTERVAL};
use crate::path::{
    Candidate, MIN_AMPLIFICATION_BUDGET, Path, PathState, SentChallenge, Validation,
};
use crate::wire::{Frame, Writer};
use crate::{FourTuple, Instant, Side};

const PADDED_LENGTH: usize = BASE_MTU as usize;
/// For a link that may drop padded packets. Any IPv4 path carries it (RFC 791).
pub(super) const UNPADDED_LENGTH: usize = 548;
/// A validation that has taken this many probe timeouts may be failing because of its padding.
const PADDED_TIMEOUT_COUNT: u32 = 3;
/// Beyond this RTT without any queue, the recovery bound has room for only one probe timeout.
const LONG_RTT: Duration = Duration::from_millis(300);
/// With many connections, their stall probes need the capacity that each padded response takes.
const CROWDED_SPACING: Duration = Duration::from_millis(150);

/// The validation frames and the limits of a packet that is due. The connection adds other frames.
pub(crate) struct ValidationPacket {
    pub(crate) route: FourTuple,
    /// `None` for the path's own address.
    pub(crate) candidate_index: Option<usize>,
    pub(crate) max_length: usize,
    /// Server: the peer may be at this candidate only, so it gets acknowledgments.
    pub(crate) is_for_target: bool,
    /// Whether stream data may replace the padding.
    pub(crate) may_carry_data: bool,
    responses: SmallVec<[u64; 2]>,
    challenge: Option<u64>,
}

impl ValidationPacket {
    pub(crate) fn has_challenge(&self) -> bool {
        self.challenge.is_some()
    }

    pub(crate) fn has_response(&self) -> bool {
        !self.responses.is_empty()
    }

    /// RFC 9000 sections 8.2.1 and 8.2.2: padded unless the amplification limit forbids it.
    pub(crate) fn needs_padding(&self) -> bool {
        self.max_length == PADDED_LENGTH && (self.has_response() || self.has_challenge())
    }

    pub(crate) fn write_frames(&self, writer: &mut Writer<'_>) {
        let responses = self.responses.iter().copied().map(Frame::PathResponse);
        for frame in responses.chain(self.challenge.map(Frame::PathChallenge)) {
            writer.put_frame(&frame);
        }
    }
}

fn get_send_time(validation: Option<&Validation>, has_other_frames: bool) -> Instant {
    if has_other_frames {
        Instant::ZERO
    } else {
        validation.map_or(Instant::NEVER, |validation| validation.next_send_time)
    }
}

/// Whether a validation that has taken `duration` on `link` continues without padding.
pub(super) fn may_drop_padding(link: &Link, duration: Duration) -> bool {
    let timeout_count = match (LONG_RTT..Duration::MAX).contains(&link.least_rtt()) {
        true => 1,
        false => PADDED_TIMEOUT_COUNT,
    };
    link.mtu.is_undersized() || duration > timeout_count * link.probe_timeout()
}

/// Client: whether the new `link` answers only small packets, and a class that it permits has no other.
/// Beside another link it stays unused, because it would drop large datagrams.
pub(super) fn needs_unpadded_validation(links: &Links, link: &Link) -> bool {
    link.is_working()
        && !link.validation.is_validated()
        && link.health.last_progress() - link.working_since() > link.probe_timeout()
        && is_needed_by_a_class(links, link)
}

/// Client: whether a class that `link` permits has no validated link that works.
pub(super) fn is_needed_by_a_class(links: &Links, link: &Link) -> bool {
    let has_validated_link = |class| {
        links.list_peer_links(link.peer()).any(|other| {
            other.is_working()
                && other.validation.is_validated()
                && other.policy().classes.contains(class)
        })
    };
    !link.policy().classes.iter().all(has_validated_link)
}

/// Like `needs_unpadded_validation`, for a path that migrates to `link` and has challenged it since
/// `first_challenge`.
fn needs_unpadded_migration(links: &Links, link: &Link, first_challenge: Instant) -> bool {
    link.reachability.is_padding_suspect(first_challenge) && is_needed_by_a_class(links, link)
}

/// Returns the data of a new challenge, if one is due.
fn start_challenge(
    context: &mut EndpointContext,
    validation: Option<&mut Validation>,
    is_padded: bool,
) -> Option<u64> {
    let validation = validation.filter(|validation| validation.next_send_time <= context.now)?;
    let data = context.rng.random();
    validation.on_challenge_sent(SentChallenge {
        data,
        time: context.now,
        is_padded,
    });
    Some(data)
}

impl Path {
    /// When the path next sends a validation packet.
    #[inline]
    pub(crate) fn next_validation_time(&self) -> Instant {
        let Some(checks) = &self.checks else {
            return Instant::NEVER;
        };
        let times = checks
            .candidates
            .iter()
            .map(|candidate| self.get_candidate_send_time(candidate));
        times.fold(self.get_own_send_time(), Instant::min)
    }

    /// Server: sends the due acknowledgment to the targets too. The peer may be at a new address only,
    /// and would stall without it. A worker that `must_save_work` does not repeat the one in a small challenge.
    pub(crate) fn request_target_acks(&mut self, must_save_work: bool) {
        for candidate in self
            .checks
            .iter_mut()
            .flat_map(|checks| &mut checks.candidates)
        {
            candidate.is_ack_due = candidate.is_target
                && candidate.validation.is_some()
                && (candidate.has_unacknowledged_packet || !must_save_work);
        }
    }

    fn get_candidate_send_time(&self, candidate: &Candidate) -> Instant {
        if !self.can_send_to(candidate) {
            return Instant::NEVER;
        }
        // An acknowledgment is sent only if `amplification_budget` also covers the next challenge.
        let has_ack =
            candidate.is_ack_due && candidate.amplification_budget >= 3 * MIN_AMPLIFICATION_BUDGET;
        get_send_time(
            candidate.validation.as_ref(),
            has_ack || !candidate.responses.is_empty(),
        )
    }

    fn get_own_send_time(&self) -> Instant {
        match (&self.checks, self.sending_link_id()) {
            (Some(checks), Some(_)) => {
                get_send_time(checks.validation.as_ref(), !checks.responses.is_empty())
            }
            _ => Instant::NEVER,
        }
    }
}

impl PathValidator<'_> {
    /// The next packet that is due. Candidates precede the path's own address.
    pub(crate) fn poll_packet(
        &mut self,
        context: &mut EndpointContext,
    ) -> Option<ValidationPacket> {
        let candidate_count = self.path.checks.as_ref()?.candidates.len();
        // A migration is deferred while PATH_RESPONSE frames are due, so it is retried after this packet.
        *self.needs_path_update |=
            candidate_count > 0 && self.path.iter_due_responses().next().is_some();
        (0..candidate_count)
            .find_map(|index| self.poll_candidate_packet(context, index))
            .or_else(|| self.poll_own_packet(context))
    }

    /// Charges the `length` of the packet that `poll_packet` has returned.
    pub(crate) fn on_packet_sent(
        &mut self,
        context: &mut EndpointContext,
        packet: &ValidationPacket,
        length: usize,
    ) {
        let now = context.now;
        if let Some(index) = packet.candidate_index {
            if let Some(candidate) = self.path.get_checks_mut().candidates.get_mut(index) {
                candidate.amplification_budget -= length as u64;
            }
        } else if let Some((id, link)) = self
            .path
            .link_id()
            .zip(self.path.get_link_mut(&mut context.links))
        {
            link.on_packet_sent(now, length, false);
            if packet.has_response() {
                link.health
                    .start_verification(now, self.owner.has_spare_route);
                context.links.mark_ready(id);
            }
        }
    }

    fn poll_own_packet(&mut self, context: &mut EndpointContext) -> Option<ValidationPacket> {
        let (now, path) = (context.now, &mut *self.path);
        let (route, link) = (path.route, path.sending_link_id()?);
        if path.get_own_send_time() > now {
            return None;
        }
        let checks = path.checks.as_mut()?;
        let is_unpadded = match context.side {
            Side::Client => {
                self.owner.has_fleet_extension
                    && needs_unpadded_validation(&context.links, context.links.get(link)?)
            }
            Side::Server => checks.responses.is_unpadded && !checks.responses.is_empty(),
        };
        // A server's challenge tests the MTU, so it waits for the next packet.
        let validation =
            (checks.validation.as_mut()).filter(|_| !is_unpadded || context.side == Side::Client);
        let challenge = start_challenge(context, validation, !is_unpadded);
        if let Some(age) = challenge.and_then(|_| checks.validation.as_ref()?.get_age(now)) {
            context
                .links
                .get_mut(link)?
                .challenges
                .record_recheck(now - age);
        }
        let mut max_length = match is_unpadded {
            true => UNPADDED_LENGTH,
            false => PADDED_LENGTH,
        };
        // Our gateway follows a rebinding only after a response, so that must pass an undersized link.
        // While the client validates the link itself, its packets test the MTU.
        if context.side == Side::Client
            && self.owner.has_fleet_extension
            && checks.validation.is_none()
        {
            let link = context.links.get_mut(link)?;
            let duration = link.challenges.record_response(now);
            if may_drop_padding(link, duration) {
                max_length = UNPADDED_LENGTH;
            }
        }
        Some(ValidationPacket {
            route,
            candidate_index: None,
            max_length,
            is_for_target: false,
            may_carry_data: false,
            responses: checks.responses.take(max_length),
            challenge,
        })
    }

    fn poll_candidate_packet(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
    ) -> Option<ValidationPacket> {
        let retry_time = self.check_shared_challenge(context, self.path.candidates().get(index)?);
        let path = &mut *self.path;
        if let Some(time) = retry_time
            && let Some(validation) =
                &mut path.checks.as_mut()?.candidates.get_mut(index)?.validation
        {
            validation.next_send_time = time;
        }
        if path.get_candidate_send_time(path.candidates().get(index)?) > context.now {
            return None;
        }
        let link = path.get_link(&context.links);
        let candidate = path.checks.as_mut()?.candidates.get_mut(index)?;
        // After a rebinding of our client's link, `validate_mtu` sends the padded challenges later.
        let is_rebinding = context.side == Side::Server
            && self.owner.has_fleet_extension
            && candidate.is_target
            && !candidate.needs_own_id;
        let age =
            (candidate.validation.as_ref()).and_then(|validation| validation.get_age(context.now));
        let first_challenge = context.now - age.unwrap_or_default();
        let is_unpadded_migration = context.side == Side::Client
            && self.owner.has_fleet_extension
            && (self.owner.peer)
                .and_then(|peer| {
                    context
                        .links
                        .get(context.links.find(peer, candidate.route)?)
                })
                .is_some_and(|target| {
                    needs_unpadded_migration(&context.links, target, first_challenge)
                });
        let limit = match link.filter(|_| is_rebinding) {
            Some(link) if may_drop_padding(link, age.unwrap_or_default()) => UNPADDED_LENGTH,
            _ if candidate.responses.is_unpadded || is_unpadded_migration => UNPADDED_LENGTH,
            _ => PADDED_LENGTH,
        };
        let max_length = candidate.amplification_budget.min(limit as u64) as usize;
        let is_padded = max_length == PADDED_LENGTH;
        let challenge = start_challenge(context, candidate.validation.as_mut(), is_padded);
        candidate.is_ack_due = false;
        candidate.has_unacknowledged_packet &= is_padded || !candidate.is_target;
        Some(ValidationPacket {
            route: candidate.route,
            candidate_index: Some(index),
            max_length,
            is_for_target: context.side == Side::Server && candidate.is_target,
            // Multipath section 3.1: a new path gets no data before its validation.
            may_carry_data: is_padded && challenge.is_some() && path.state == PathState::Open,
            responses: candidate.responses.take(max_length),
            challenge,
        })
    }

    /// Takes a permit for the due challenge of `candidate`. Returns when to try again if other
    /// connections have just challenged the same address.
    fn check_shared_challenge(
        &self,
        context: &mut EndpointContext,
        candidate: &Candidate,
    ) -> Option<Instant> {
        let is_due = candidate.validation.as_ref()?.next_send_time <= context.now;
        // The challenge of a previous address is mandatory and already paced, so it is not deferred.
        if !is_due || !self.path.can_send_to(candidate) || candidate.is_previous_address() {
            return None;
        }
        let mut spacing = get_challenge_spacing(self.path.get_probe_timeout(&context.links));
        let peer = context.links.peers.get_mut(self.owner.peer?)?;
        if peer.has_many_connections() {
            spacing = spacing.max(match context.side {
                Side::Server => CROWDED_SPACING,
                Side::Client => REACHABILITY_PROBE_INTERVAL,
            });
        }
        peer.permit_challenge(context.now, candidate.route, spacing)
            .err()
    }
}
