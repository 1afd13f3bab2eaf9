//! Sending PATH_CHALLENGE and PATH_RESPONSE, and everything else that an unvalidated address gets.

use std::time::Duration;

use rand::RngExt;

use super::lifecycle::MIGRATION_CHALLENGE_INTERVAL;
use super::packet::{Packet, SHORT_PACKET_OVERHEAD};
use super::receive::Arrival;
use super::{Connection, Shared};
use crate::link::BASE_MTU;
use crate::path::{Candidate, Path, SentChallenge, Validation};
use crate::wire::{ConnectionId, Frame};
use crate::{Instant, Route, Side, Transmit};

/// Credit for the smallest packet with a challenge and an observed address.
const MIN_CREDIT: u64 = SHORT_PACKET_OVERHEAD as u64 + 24;
const PADDED_LENGTH: usize = BASE_MTU as usize;
/// Congestion control for padded responses. A stalled queue releases a dozen challenges at once.
/// A faster link may spend a sixth of its rate.
const RESPONSES_PER_SECOND: u64 = 7;
/// With many connections, their rescues need the capacity that each padded response takes.
const CROWDED_SPACING: Duration = Duration::from_millis(150);

/// Least time between the challenges that arriving packets cause. Repeating within a round trip
/// keeps one lost packet from costing a satellite link most of a second.
pub(super) fn get_challenge_spacing(probe_timeout: Duration) -> Duration {
    (probe_timeout / 3).clamp(Duration::from_millis(20), Duration::from_millis(300))
}

fn get_candidate_id(path: &Path, candidate: &Candidate) -> Option<ConnectionId> {
    Some(
        if candidate.needs_own_id {
            candidate.own_id?
        } else {
            path.remote_id?
        }
        .id,
    )
}

fn get_send_time(validation: Option<&Validation>, has_other_frames: bool) -> Instant {
    if has_other_frames {
        Instant::ZERO
    } else {
        validation.map_or(Instant::NEVER, |validation| validation.next_send_time)
    }
}

fn get_candidate_send_time(path: &Path, candidate: &Candidate) -> Instant {
    if candidate.credit < MIN_CREDIT || get_candidate_id(path, candidate).is_none() {
        return Instant::NEVER;
    }
    // An acknowledgment never uses the credit that the next challenge needs.
    let has_ack = candidate.is_ack_due && candidate.credit >= 3 * MIN_CREDIT;
    get_send_time(
        candidate.validation.as_ref(),
        has_ack || !candidate.responses.is_empty(),
    )
}

fn get_own_send_time(path: &Path) -> Instant {
    match (&path.checks, path.sending_link_id()) {
        (Some(checks), Some(_)) => {
            let challenge_time = get_send_time(checks.validation.as_ref(), false);
            if checks.responses.is_empty() {
                challenge_time
            } else {
                challenge_time.min(checks.response_time)
            }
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
    /// RFC 9000 section 8.2.2: the response goes to the address that the challenge came from.
    pub(super) fn queue_response(&mut self, arrival: &Arrival, data: u64) {
        let path = &mut self.paths[arrival.path_index];
        if path.is_at(arrival.route) {
            path.get_checks_mut().responses.push(data);
        } else if let Some(candidate) = path.find_candidate_mut(arrival.route) {
            candidate.responses.push(data);
        }
    }

    /// These packets are not in flight: they have their own timer, and their loss is no congestion.
    pub(super) fn write_validation_packet(
        &mut self,
        shared: &mut Shared,
        index: usize,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let candidate_count = self.paths[index].checks.as_ref()?.candidates.len();
        (0..candidate_count)
            .find_map(|position| self.write_to_candidate(shared, index, position, buffer))
            .or_else(|| self.write_to_own_address(shared, index, buffer))
    }

    fn write_to_own_address(
        &mut self,
        shared: &mut Shared,
        index: usize,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let (now, path) = (shared.now, &mut self.paths[index]);
        let (route, link, id) = (path.route, path.sending_link_id()?, path.remote_id?.id);
        if get_own_send_time(path) > now {
            return None;
        }
        let checks = path.get_checks_mut();
        let challenge = start_challenge(shared, checks.validation.as_mut(), true);
        if shared.side == Side::Client && self.peer.fleet_extension && challenge.is_none() {
            let rate = RESPONSES_PER_SECOND
                .max(shared.links[link].congestion.rate() / (6 * PADDED_LENGTH as u64));
            let limit = &mut shared.links[link].response_limit;
            let has_waited = std::mem::take(&mut checks.response_time) > Instant::ZERO;
            if !limit.is_available(now) {
                // Responses wait for one turn only, or old ones would hold up the one that is needed.
                if has_waited {
                    checks.responses = Default::default();
                } else {
                    checks.response_time = limit.available_time();
                }
                return None;
            }
            limit.spend(now, 1, rate);
        }
        let mut responses = std::mem::take(&mut checks.responses);
        let response = responses.pop();
        let length = self
            .write_packet(
                shared,
                index,
                id,
                &mut buffer[..PADDED_LENGTH],
                |connection, shared, packet| {
                    write_validation_frames(packet, response, challenge);
                    while let Some(earlier) = responses.pop() {
                        packet.writer.put_frame(&Frame::PathResponse(earlier));
                    }
                    connection.write_announcement(shared, index, packet);
                    // RFC 9000 section 9.3.3: a non-probing frame moves the path back from a forged address.
                    if response.is_some() && !connection.write_own_ack(shared, index, packet) {
                        packet.writer.put_frame(&Frame::Ping);
                    }
                    packet.pad();
                },
            )?
            .length;
        if response.is_some() {
            shared.links.mark_ready(link);
        }
        let link = &mut shared.links[link];
        link.on_packet_sent(now, length);
        if response.is_some() {
            link.health.on_response_sent(now, link.probe_timeout());
        }
        Some(Transmit::from_datagram(route, length))
    }

    fn write_to_candidate(
        &mut self,
        shared: &mut Shared,
        index: usize,
        position: usize,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let now = shared.now;
        self.defer_shared_challenge(shared, index, position);
        let path = &self.paths[index];
        let candidate = &path.checks.as_ref()?.candidates[position];
        let id = get_candidate_id(path, candidate)
            .filter(|_| get_candidate_send_time(path, candidate) <= now)?;
        let path_id = path.id;
        let candidate = &mut self.paths[index].get_checks_mut().candidates[position];
        let (route, limit) = (
            candidate.route,
            candidate.credit.min(PADDED_LENGTH as u64) as usize,
        );
        let has_ack = shared.side == Side::Server && candidate.is_target;
        candidate.is_ack_due = false;
        let response = candidate.responses.pop();
        let challenge = start_challenge(
            shared,
            candidate.validation.as_mut(),
            limit == PADDED_LENGTH,
        );
        let length = self
            .write_packet(
                shared,
                index,
                id,
                &mut buffer[..limit],
                |connection, shared, packet| {
                    write_validation_frames(packet, response, challenge);
                    if challenge.is_some() {
                        connection.write_observation(shared, route, packet);
                    }
                    if has_ack {
                        connection.paths[index].received.write_copy(
                            now,
                            connection.encode_path_id(path_id),
                            true,
                            &mut packet.writer,
                        );
                        connection.streams.write_report_copies(&mut packet.writer);
                        if limit == PADDED_LENGTH && challenge.is_some() {
                            connection.write_rescue_copies(shared, index, packet);
                        }
                    } else if shared.side == Side::Client {
                        connection.write_missing_id(shared, path_id, packet);
                    }
                    // RFC 9000 sections 8.2.1 and 8.2.2: padded unless the amplification limit forbids it.
                    if limit == PADDED_LENGTH && response.or(challenge).is_some() {
                        packet.pad();
                    }
                },
            )?
            .length;
        self.paths[index].get_checks_mut().candidates[position].credit -= length as u64;
        Some(Transmit::from_datagram(route, length))
    }

    /// Postpones a due challenge if other connections have just challenged the same address.
    fn defer_shared_challenge(&mut self, shared: &mut Shared, index: usize, position: usize) {
        let Some((peer, _)) = self.registration.peer else {
            return;
        };
        let mut spacing = get_challenge_spacing(self.get_path_probe_timeout(shared, index));
        if shared.links.peers[peer].is_crowded() {
            spacing = spacing.max(match shared.side {
                Side::Server => CROWDED_SPACING,
                Side::Client => MIGRATION_CHALLENGE_INTERVAL,
            });
        }
        let candidate = &mut self.paths[index].get_checks_mut().candidates[position];
        if candidate.credit >= MIN_CREDIT
            && let Some(validation) = candidate
                .validation
                .as_mut()
                .filter(|validation| validation.next_send_time <= shared.now)
            && let Err(retry_time) =
                shared.links.peers[peer].permit_challenge(shared.now, candidate.route, spacing)
        {
            validation.next_send_time = retry_time;
        }
    }

    /// Server: tells the client its address (QUIC address discovery). Returns whether it did.
    pub(super) fn write_observation(
        &mut self,
        shared: &Shared,
        route: Route,
        packet: &mut Packet<'_>,
    ) -> bool {
        let is_written = shared.side == Side::Server
            && self.peer.wants_observed_address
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
    shared: &mut Shared,
    validation: Option<&mut Validation>,
    is_padded: bool,
) -> Option<u64> {
    let validation = validation.filter(|validation| validation.next_send_time <= shared.now)?;
    let data = shared.rng.random();
    validation.on_challenge_sent(SentChallenge {
        data,
        time: shared.now,
        is_padded,
    });
    Some(data)
}

fn write_validation_frames(packet: &mut Packet<'_>, response: Option<u64>, challenge: Option<u64>) {
    for frame in response
        .map(Frame::PathResponse)
        .into_iter()
        .chain(challenge.map(Frame::PathChallenge))
    {
        packet.writer.put_frame(&frame);
    }
}
