//! Initial and Handshake packets (RFC 9000 sections 7 and 8.1, RFC 9002 section 6.2).
//!
//! A handshake is bound to one 4-tuple. The dialer races several of them instead of moving one.
//! It owns the two packet number spaces and their timers; the connection passes CRYPTO data to TLS.

mod crypto_stream;
mod link_share;
mod receive;
mod space;
#[cfg(test)]
mod tests;
mod timers;
mod transmit;

use std::time::Duration;

pub(crate) use crypto_stream::{reassemble_crypto, write_crypto_frame};
use space::Space;
use timers::SERVER_INITIAL_TIMEOUT;
pub(crate) use transmit::write_initial_close;

use crate::congestion::{RttEstimator, SentInfo};
use crate::crypto::{HandshakeKeys, Level};
use crate::link::{BASE_MTU, INITIAL_RTT};
use crate::path::AMPLIFICATION_FACTOR;
use crate::wire::ConnectionId;
use crate::{FourTuple, Instant, Side};

const DATAGRAM_SIZE: usize = BASE_MTU as usize;
/// Longer tokens would leave an Initial packet no room.
const MAX_TOKEN_LENGTH: usize = 900;

/// The connection IDs that the transport parameters authenticate (RFC 9000 section 7.3).
#[derive(Clone, Copy, Debug)]
pub(crate) struct HandshakeIds {
    pub(crate) local: ConnectionId,
    pub(crate) remote: ConnectionId,
    pub(crate) original_destination: ConnectionId,
    pub(crate) retry_source: Option<ConnectionId>,
}

impl HandshakeIds {
    /// The destination of the client's Initial packets, from which their keys derive.
    pub(crate) fn get_initial_destination(&self) -> ConnectionId {
        self.retry_source.unwrap_or(self.original_destination)
    }
}

pub(crate) struct Handshake {
    route: FourTuple,
    ids: HandshakeIds,
    rtt: RttEstimator,
    side: Side,
    /// Initial, then Handshake.
    spaces: [Option<Space>; 2],
    token: Vec<u8>,
    /// Bytes that the amplification limit still allows; `None` once the address is validated.
    amplification_budget: Option<u64>,
    start_time: Instant,
    /// When the last new packet was authenticated.
    last_progress: Option<Instant>,
    last_ack_eliciting: Instant,
    probe_count: u32,
    /// The least probe timeout while there is no RTT sample.
    min_initial_timeout: Duration,
    /// Client: the Handshake flight is sent once more, right after its last datagram.
    needs_flight_copy: bool,
    /// CRYPTO data waits for a turn in the link's queue.
    is_queued: bool,
    /// The datagrams that count against the link's congestion window.
    link_flight: Vec<SentInfo>,
    /// The first path's current connection ID, which takes precedence over `ids.remote`.
    replacement_id: Option<ConnectionId>,
}

impl Handshake {
    pub(crate) fn new(
        now: Instant,
        side: Side,
        route: FourTuple,
        ids: HandshakeIds,
        rtt: Option<Duration>,
    ) -> Self {
        Self {
            route,
            ids,
            rtt: RttEstimator::new(rtt.unwrap_or(INITIAL_RTT)),
            side,
            spaces: [
                Some(Space::new(HandshakeKeys::new_initial(
                    &ids.get_initial_destination(),
                    side,
                ))),
                None,
            ],
            amplification_budget: (side == Side::Server).then_some(0),
            token: Vec::new(),
            start_time: now,
            last_progress: None,
            last_ack_eliciting: now,
            probe_count: 0,
            min_initial_timeout: match side {
                Side::Client => Duration::ZERO,
                Side::Server => SERVER_INITIAL_TIMEOUT,
            },
            needs_flight_copy: false,
            is_queued: false,
            link_flight: Vec::new(),
            replacement_id: None,
        }
    }

    pub(crate) fn route(&self) -> FourTuple {
        self.route
    }

    pub(crate) fn ids(&self) -> &HandshakeIds {
        &self.ids
    }

    pub(crate) fn rtt(&self) -> &RttEstimator {
        &self.rtt
    }

    pub(crate) fn set_min_initial_timeout(&mut self, timeout: Duration) {
        self.min_initial_timeout = timeout;
    }

    /// Client: sends the last flight twice. The server drops every 1-RTT packet until it has that flight.
    pub(crate) fn request_flight_copy(&mut self) {
        self.needs_flight_copy = true;
    }

    pub(crate) fn set_replacement_id(&mut self, id: Option<ConnectionId>) {
        self.replacement_id = id;
    }

    /// Client: sets the token from an earlier connection.
    pub(crate) fn set_token(&mut self, token: Vec<u8>) {
        if token.len() <= MAX_TOKEN_LENGTH {
            self.token = token;
        }
    }

    /// Server: lifts the amplification limit.
    pub(crate) fn mark_address_validated(&mut self) {
        self.amplification_budget = None;
    }

    pub(crate) fn last_progress(&self) -> Option<Instant> {
        self.last_progress
    }

    pub(crate) fn install_keys(&mut self, keys: HandshakeKeys) {
        self.spaces[1] = Some(Space::new(keys));
    }

    fn get_space_mut(&mut self, level: Level) -> Option<&mut Space> {
        self.spaces[usize::from(!matches!(level, Level::Initial))].as_mut()
    }

    pub(crate) fn queue_crypto(&mut self, level: Level, data: &[u8]) {
        if let Some(space) = self.get_space_mut(level) {
            space.send.append(data);
        }
    }

    pub(crate) fn add_amplification_budget(&mut self, received_length: usize) {
        if let Some(amplification_budget) = &mut self.amplification_budget {
            *amplification_budget += AMPLIFICATION_FACTOR * received_length as u64;
        }
    }

    fn has_amplification_budget(&self) -> bool {
        self.amplification_budget
            .is_none_or(|amplification_budget| amplification_budget >= DATAGRAM_SIZE as u64)
    }

    fn has_space_with(&self, condition: impl Fn(&Space) -> bool) -> bool {
        self.spaces.iter().flatten().any(condition)
    }

    pub(crate) fn has_pending_crypto(&self) -> bool {
        self.has_space_with(|space| space.send.has_pending())
    }

    pub(crate) fn has_packets_in_flight(&self) -> bool {
        self.has_space_with(|space| !space.in_flight.is_empty())
    }

    pub(crate) fn is_probe_due(&self) -> bool {
        self.has_space_with(|space| space.needs_probe)
    }

    /// Whether the first datagram still waits for the link, so that no timer has started.
    fn is_unsent(&self) -> bool {
        self.last_progress.is_none() && !self.has_space_with(|space| space.next_number > 0)
    }
}
