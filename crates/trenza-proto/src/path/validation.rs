//! Address validation (RFC 9000 section 8.2), and the addresses that a path may move to (section 9.3).

use std::time::Duration;

use smallvec::SmallVec;

use super::RemoteId;
use crate::{FourTuple, Instant};

/// RFC 9000 section 8.
pub(crate) const AMPLIFICATION_FACTOR: u64 = 3;
/// Credit for the largest header and tag (41 bytes), a challenge and an observed address.
pub(crate) const MIN_AMPLIFICATION_BUDGET: u64 = 65;
/// Challenges whose responses are still accepted: more than one round trip's worth.
const MAX_OUTSTANDING_CHALLENGES: usize = 12;
const MAX_GROWN_SPACING: Duration = Duration::from_millis(200);
/// With this many waiting, no further packet with a challenge is accepted.
const MAX_QUEUED_RESPONSES: usize = 16;
const RESPONSE_LENGTH: usize = 9;
pub(super) const MAX_CANDIDATES: usize = 4;

#[derive(Clone, Copy, Debug)]
pub(crate) struct SentChallenge {
    pub(super) data: u64,
    pub(super) time: Instant,
    /// Only a challenge of 1,200 bytes validates the MTU too.
    pub(super) is_padded: bool,
}

/// The challenge that was answered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ValidationResult {
    pub(super) rtt: Duration,
    /// The time from the first challenge to the answered one.
    pub(super) delay: Duration,
    pub(super) is_padded: bool,
}

/// One attempt to validate an address. Each PATH_CHALLENGE carries new data.
#[derive(Debug)]
pub(crate) struct Validation {
    outstanding: SmallVec<[SentChallenge; 2]>,
    /// Challenges that go out at once, before the timer takes over.
    burst_count: u8,
    /// The probe timeout, doubled by each expiry (RFC 9000 section 9.4).
    interval: Duration,
    pub(super) next_send_time: Instant,
    timeout: Duration,
    /// Runs from the first challenge, which may have to wait for a connection ID or for credit.
    deadline: Instant,
}

impl Validation {
    pub(super) fn new(burst_count: u8, probe_timeout: Duration, timeout: Duration) -> Self {
        Self {
            outstanding: SmallVec::new(),
            burst_count,
            interval: probe_timeout,
            next_send_time: Instant::ZERO,
            timeout,
            deadline: Instant::NEVER,
        }
    }

    pub(super) fn with_start_time(self, time: Instant) -> Self {
        Self {
            next_send_time: time,
            ..self
        }
    }

    pub(super) fn deadline(&self) -> Instant {
        self.deadline
    }

    pub(super) fn extend_deadline(&mut self, now: Instant) {
        self.deadline = now + self.timeout;
    }

    pub(super) fn on_challenge_sent(&mut self, challenge: SentChallenge) {
        if self.outstanding.len() == MAX_OUTSTANDING_CHALLENGES {
            // The oldest challenges are kept, because only they are answered in time if the RTT is several
            // seconds.
            self.outstanding.remove(MAX_OUTSTANDING_CHALLENGES / 3);
        }
        self.outstanding.push(challenge);
        self.deadline = self.deadline.min(challenge.time + self.timeout);
        if self.burst_count == 0 {
            self.interval *= 2;
        }
        self.burst_count = self.burst_count.saturating_sub(1);
        if self.burst_count == 0 {
            self.next_send_time = challenge.time + self.interval;
        }
    }

    /// The time since the first challenge that is still accepted.
    pub(super) fn get_age(&self, now: Instant) -> Option<Duration> {
        self.outstanding.first().map(|first| now - first.time)
    }

    /// A packet from the address at `time` shows that a challenge could succeed. It causes one if the
    /// last was `min_age` old, and leaves the backoff as it is. The spacing grows, or on a path whose
    /// RTT has risen each challenge would be forgotten before its response.
    pub(super) fn on_packet_received(&mut self, time: Instant, min_age: Duration) {
        let elapsed = self.get_age(time).unwrap_or_default();
        let min_age = min_age.max((elapsed / 3).min(MAX_GROWN_SPACING));
        if self
            .outstanding
            .last()
            .is_none_or(|last| time >= last.time + min_age)
        {
            self.request_challenge();
        }
    }

    /// Makes `count` challenges due at `time`, unless one has been sent since. Returns when the first
    /// challenge from `time` on was or will be sent.
    pub(super) fn schedule_burst(&mut self, now: Instant, time: Instant, count: u8) -> Instant {
        if let Some(sent) = self.outstanding.iter().find(|sent| sent.time >= time) {
            return sent.time;
        }
        if self.next_send_time >= time {
            (self.next_send_time, self.burst_count) = (time, count);
        }
        time.max(now)
    }

    /// Makes a challenge due, without an expiry of the timer.
    pub(super) fn request_challenge(&mut self) {
        self.burst_count = self.burst_count.max(1);
        self.next_send_time = Instant::ZERO;
    }

    pub(super) fn find_challenge(&self, response: u64) -> Option<SentChallenge> {
        self.outstanding
            .iter()
            .find(|challenge| challenge.data == response)
            .copied()
    }
}

/// The challenges that wait for their one response each.
#[derive(Debug, Default)]
pub(crate) struct Responses {
    pending: SmallVec<[u64; 2]>,
    /// Server: our client's latest challenge had no padding, so it takes the link for undersized.
    pub(super) is_unpadded: bool,
}

impl Responses {
    pub(super) fn push(&mut self, data: u64) {
        self.pending.push(data);
    }

    /// Removes the responses that fill a quarter of a packet of `packet_length` bytes, or all.
    pub(super) fn take(&mut self, packet_length: usize) -> SmallVec<[u64; 2]> {
        let count = self
            .pending
            .len()
            .min(packet_length / (4 * RESPONSE_LENGTH));
        self.pending.drain(..count).collect()
    }

    pub(super) fn is_full(&self) -> bool {
        self.pending.len() >= MAX_QUEUED_RESPONSES
    }

    pub(super) fn is_empty(&self) -> bool {
        self.pending.is_empty()
    }
}

/// An address other than the path's own. It gets challenges, responses, acknowledgments and copies of stalled bytes.
#[derive(Debug)]
pub(crate) struct Candidate {
    pub(super) route: FourTuple,
    /// `None` once it has succeeded or timed out.
    pub(super) validation: Option<Validation>,
    pub(super) result: Option<ValidationResult>,
    pub(super) responses: Responses,
    /// Bytes that the amplification limit still allows.
    pub(super) amplification_budget: u64,
    /// The path moves here once the address is validated.
    pub(super) is_target: bool,
    /// An endpoint that changes its address on purpose changes connection IDs, and so must the other
    /// (RFC 9000 section 9.5). After a NAT rebinding the path's own ID stays in use.
    pub(super) needs_own_id: bool,
    pub(super) own_id: Option<RemoteId>,
    /// Sequence number of our connection ID in the latest packet from the address.
    pub(super) local_sequence: Option<u32>,
    pub(super) is_ack_due: bool,
    /// Whether a packet has come from the address since the latest acknowledgment to it.
    pub(super) has_unacknowledged_packet: bool,
    pub(super) last_received: Instant,
    pub(super) packet_count: u32,
    /// Whether this is the last candidate from which anything but a duplicate came.
    pub(super) has_newest_packet: bool,
    /// A packet from this candidate has arrived again from another address, so this candidate's next
    /// challenge is discarded.
    pub(super) is_suspected_copier: bool,
    /// A packet that made this candidate the target has arrived again from the path's own address.
    pub(super) has_raced: bool,
}

impl Candidate {
    /// Whether the path has left this address, and nothing has come from it since.
    pub(super) fn is_previous_address(&self) -> bool {
        self.packet_count == 0 && self.local_sequence.is_some()
    }

    pub(super) fn new(now: Instant, route: FourTuple, needs_own_id: bool) -> Self {
        Self {
            route,
            validation: None,
            result: None,
            responses: Responses::default(),
            amplification_budget: 0,
            is_target: false,
            needs_own_id,
            own_id: None,
            local_sequence: None,
            is_ack_due: false,
            has_unacknowledged_packet: false,
            last_received: now,
            packet_count: 0,
            has_newest_packet: false,
            is_suspected_copier: false,
            has_raced: false,
        }
    }
}

/// The validations of one path. A path at a stable address has none, and does not allocate this.
#[derive(Debug, Default)]
pub(crate) struct AddressChecks {
    /// Of the path's own address.
    pub(super) validation: Option<Validation>,
    /// The responses to challenges that came from the path's own address.
    pub(super) responses: Responses,
    pub(super) candidates: Vec<Candidate>,
    /// Whether anything, a duplicate included, came from the path's own address after the last
    /// packet that made a candidate the target.
    pub(super) is_own_address_alive: bool,
    /// Whether a packet from a candidate arrived again from the path's own address.
    pub(super) is_raced: bool,
    pub(super) next_update_time: Instant,
    /// When a broken path is abandoned if its own address has not answered.
    pub(super) abandon_time: Instant,
    /// Until when the peer's last connection ID is kept from every address.
    pub(crate) id_reservation_end: Option<Instant>,
}

impl AddressChecks {
    pub(super) fn is_empty(&self) -> bool {
        self.validation.is_none() && self.responses.is_empty() && self.candidates.is_empty()
    }

    /// The earliest challenge or packet of any validation. It is in the future if all wait for their first
    /// challenge.
    pub(super) fn find_first_activity(&self) -> Instant {
        let own = self.validation.as_ref().map(|validation| {
            validation
                .outstanding
                .first()
                .map_or(validation.next_send_time, |first| first.time)
        });
        let candidates = self
            .candidates
            .iter()
            .map(|candidate| candidate.last_received);
        candidates.chain(own).min().unwrap_or_default()
    }

    pub(super) fn find_candidate(&self, route: FourTuple) -> Option<usize> {
        self.candidates
            .iter()
            .position(|candidate| candidate.route == route)
    }
}
