//! Sending PATH_CHALLENGE and PATH_RESPONSE, and everything else that an unvalidated address gets.

use std::time::Duration;

use rand::RngExt;

use super::Connection;
use super::packet::Packet;
use crate::context::EndpointContext;
use crate::link::{BASE_MTU, REACHABILITY_PROBE_INTERVAL};
use crate::path::{
    Candidate, MIN_AMPLIFICATION_BUDGET, Path, PathState, SentChallenge, Validation,
    get_challenge_spacing,
};
use crate::wire::Frame;
use crate::{FourTuple, Instant, Side, Transmit};

const PADDED_LENGTH: usize = BASE_MTU as usize;
/// With many connections, their stall probes need the capacity that each padded response takes.
const CROWDED_SPACING: Duration = Duration::from_millis(150);

fn get_send_time(validation: Option<&Validation>, has_other_frames: bool) -> Instant {
    if has_other_frames {
        Instant::ZERO
    } else {
        validation.map_or(Instant::NEVER, |validation| validation.next_send_time)
    }
}

fn get_candidate_send_time(path: &Path, candidate: &Candidate) -> Instant {
    if !path.can_send_to(candidate) {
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

fn get_own_send_time(path: &Path) -> Instant {
    match (&path.checks, path.sending_link_id()) {
        (Some(checks), Some(_)) => {
            get_send_time(checks.validation.as_ref(), !checks.responses.is_empty())
        }
        _ => Instant::NEVER,
    }
}

/// When `path` next sends a validation packet.
pub(super) fn get_validation_send_time(path: &Path) -> Instant {
    let Some(checks) = &path.checks else {
        return Instant::NEVER;
    };
    let times = checks
        .candidates
        .iter()
        .map(|candidate| get_candidate_send_time(path, candidate));
    times.fold(get_own_send_time(path), Instant::min)
}

impl Connection {
    /// These packets are not in flight: they have their own timer, and their loss is no congestion.
    pub(super) fn write_validation_packet(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let candidate_count = self.paths[index].checks.as_ref()?.candidates.len();
        // A migration is deferred while PATH_RESPONSE frames are due, so it is retried after this
        // packet.
        self.needs_path_update |=
            candidate_count > 0 && self.paths[index].iter_due_responses().next().is_some();
        (0..candidate_count)
            .find_map(|position| self.write_to_candidate(context, index, position, buffer))
            .or_else(|| self.write_to_own_address(context, index, buffer))
    }

    fn write_to_own_address(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let (now, path) = (context.now, &mut self.paths[index]);
        let (route, link) = (path.route(), path.sending_link_id()?);
        if get_own_send_time(path) > now {
            return None;
        }
        let checks = path.get_checks_mut();
        let challenge = start_challenge(context, checks.validation.as_mut(), true);
        if let Some(age) = challenge.and_then(|_| checks.validation.as_ref()?.get_age(now)) {
            context.links[link].challenges.record_recheck(now - age);
        }
        let responses = checks.responses.take(PADDED_LENGTH);
        let has_response = !responses.is_empty();
        let length = self
            .write_packet(
                context,
                index,
                None,
                &mut buffer[..PADDED_LENGTH],
                |connection, context, packet| {
                    write_validation_frames(packet, &responses, challenge);
                    connection.write_announcement(context, index, packet);
                    connection.write_abandon_copies(context, packet);
                    // RFC 9000 section 9.3.3: a non-probing frame moves the path back from a forged address.
                    if has_response && !connection.write_own_ack(context, index, packet) {
                        packet.writer.put_frame(&Frame::Ping);
                    }
                    packet.pad();
                },
            )?
            .length;
        if has_response {
            context.links.mark_ready(link);
        }
        let link = &mut context.links[link];
        link.on_packet_sent(now, length, false);
        if has_response {
            link.health.start_verification(now);
        }
        Some(Transmit::from_datagram(route, length))
    }

    fn write_to_candidate(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        position: usize,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let now = context.now;
        self.defer_shared_challenge(context, index, position);
        let path = &self.paths[index];
        let candidate = &path.checks.as_ref()?.candidates[position];
        if get_candidate_send_time(path, candidate) > now {
            return None;
        }
        let path_id = path.id();
        let candidate = &mut self.paths[index].get_checks_mut().candidates[position];
        let (route, limit) = (
            candidate.route,
            candidate.amplification_budget.min(PADDED_LENGTH as u64) as usize,
        );
        let has_ack = context.side == Side::Server && candidate.is_target;
        candidate.is_ack_due = false;
        let responses = candidate.responses.take(limit);
        let has_response = !responses.is_empty();
        let challenge = start_challenge(
            context,
            candidate.validation.as_mut(),
            limit == PADDED_LENGTH,
        );
        let length = self
            .write_packet(
                context,
                index,
                Some(position),
                &mut buffer[..limit],
                |connection, context, packet| {
                    write_validation_frames(packet, &responses, challenge);
                    if challenge.is_some() {
                        connection.write_observation(context, route, packet);
                    }
                    if has_ack {
                        connection.paths[index].received.write_copy(
                            now,
                            connection.encode_path_id(path_id),
                            true,
                            &mut packet.writer,
                        );
                        connection.streams.write_report_copies(&mut packet.writer);
                        // Multipath section 3.1: a new path gets no data before its validation.
                        if limit == PADDED_LENGTH
                            && challenge.is_some()
                            && connection.paths[index].state() == PathState::Open
                        {
                            connection.write_stalled_copies(context, index, packet);
                        }
                    } else if context.side == Side::Client {
                        connection.write_issued_ids(context, path_id, packet);
                    }
                    // RFC 9000 sections 8.2.1 and 8.2.2: padded unless the amplification limit forbids it.
                    if limit == PADDED_LENGTH && (has_response || challenge.is_some()) {
                        packet.pad();
                    }
                },
            )?
            .length;
        self.paths[index].get_checks_mut().candidates[position].amplification_budget -=
            length as u64;
        Some(Transmit::from_datagram(route, length))
    }

    /// Postpones a due challenge if other connections have just challenged the same address.
    fn defer_shared_challenge(
        &mut self,
        context: &mut EndpointContext,
        index: usize,
        position: usize,
    ) {
        let Some((peer, _)) = self.registration.peer else {
            return;
        };
        let mut spacing =
            get_challenge_spacing(self.paths[index].get_probe_timeout(&context.links));
        if context.links.peers[peer].has_many_connections() {
            spacing = spacing.max(match context.side {
                Side::Server => CROWDED_SPACING,
                Side::Client => REACHABILITY_PROBE_INTERVAL,
            });
        }
        let path = &mut self.paths[index];
        let can_send = path.can_send_to(&path.candidates()[position]);
        let candidate = &mut path.get_checks_mut().candidates[position];
        // The challenge of a previous address is mandatory and already paced, so it is not deferred.
        if can_send
            && !candidate.is_previous_address()
            && let Some(validation) = candidate
                .validation
                .as_mut()
                .filter(|validation| validation.next_send_time <= context.now)
            && let Err(retry_time) =
                context.links.peers[peer].permit_challenge(context.now, candidate.route, spacing)
        {
            validation.next_send_time = retry_time;
        }
    }

    /// Server: tells the client its address (QUIC address discovery). Returns whether it did.
    pub(super) fn write_observation(
        &mut self,
        context: &EndpointContext,
        route: FourTuple,
        packet: &mut Packet<'_>,
    ) -> bool {
        let is_written = context.side == Side::Server
            && self.peer.requests_observed_address
            && packet.writer.put_frame(&Frame::ObservedAddress {
                sequence: self.observation_sequence.into(),
                address: route.remote,
            });
        self.observation_sequence = self.observation_sequence.saturating_add(is_written.into());
        is_written
    }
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

fn write_validation_frames(packet: &mut Packet<'_>, responses: &[u64], challenge: Option<u64>) {
    let responses = responses.iter().copied().map(Frame::PathResponse);
    for frame in responses.chain(challenge.map(Frame::PathChallenge)) {
        packet.writer.put_frame(&frame);
    }
}
