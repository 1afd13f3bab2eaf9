//! The part of an endpoint that its connections read and write.

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::connection_id::IdCodec;
use crate::crypto::{TokenKey, derive_key};
use crate::keyed_map::{HashKey, KeyedMap};
use crate::link::{LinkId, Links, PeerId, ProbeNonce};
use crate::memory_budget::MemoryBudget;
use crate::overload::{Load, OverloadController, RttSample};
use crate::packet_space::{AckGroups, SentPacket};
use crate::wire::ResetToken;
use crate::{
    ConnectionHandle, EndpointStats, Event, FourTuple, Instant, InterfaceId, Side, TransportConfig,
};

/// A timer that is this late shows that the process was not running.
const MIN_PAUSE: Duration = Duration::from_millis(200);

/// Something about one connection that concerns the endpoint or its other connections.
pub(crate) enum EndpointEvent {
    /// Client: TLS has authenticated the server, or the server has confirmed the handshake.
    Confirmed,
    Closed,
    /// Client: the gateway is draining or full, so dials should go elsewhere.
    Draining,
    /// Client: the gateway has begun to report an overload.
    Overloaded,
    /// Client: a token for later connections over this interface.
    Token(InterfaceId, Vec<u8>),
    /// Client: the gateway has acknowledged the INSTANCE frame.
    InstanceAcknowledged,
    /// Client: a reachability probe is due on this route.
    Probe(FourTuple, ProbeNonce),
    /// Client: an echo request follows that probe, in case the link drops packets of its size.
    Echo(FourTuple, ProbeNonce),
    /// The peer has sent its process identifier in an INSTANCE frame.
    Instance(u64),
}

pub(crate) struct EndpointContext {
    pub(crate) now: Instant,
    /// When the process last resumed after being suspended. Packets sent before then give no RTT
    /// sample.
    pub(crate) last_pause_end: Instant,
    /// The next timer deadline. A call that comes `MIN_PAUSE` later shows that the process was
    /// suspended.
    pub(crate) expected_call: Instant,
    pub(crate) side: Side,
    pub(crate) config: Arc<TransportConfig>,
    pub(crate) links: Links,
    pub(crate) ack_groups: AckGroups,
    pub(crate) memory: MemoryBudget,
    pub(crate) load: Load,
    pub(crate) overload: OverloadController,
    pub(crate) rng: StdRng,
    pub(crate) codec: IdCodec,
    /// Server: whether the worker reads a separate queue for `realtime` connections.
    pub(crate) has_feed_queue: bool,
    /// Server: the key of address validation tokens, and the wall time at `Instant::ZERO`.
    pub(crate) token_issuer: Option<(TokenKey, Duration)>,
    /// Tells this endpoint from a predecessor: random on a client, from the secret on a server.
    pub(crate) instance: u64,
    /// The tokens of the peers' connection IDs that are in use (RFC 9000 section 10.3.1).
    pub(crate) reset_tokens: KeyedMap<ResetToken, ConnectionHandle>,
    pub(crate) events: VecDeque<Event>,
    pub(crate) endpoint_events: VecDeque<(ConnectionHandle, EndpointEvent)>,
    pub(crate) stats: EndpointStats,
    /// See [`Endpoint::enable_panic_isolation`](crate::Endpoint::enable_panic_isolation).
    pub(crate) isolates_panics: bool,
    /// See [`Endpoint::enable_reset_checks`](crate::Endpoint::enable_reset_checks).
    pub(crate) has_reset_checks: bool,
    /// Connections that have panicked, each with the peer whose links have to be repaired.
    pub(crate) aborted: Vec<(ConnectionHandle, Option<PeerId>)>,
    /// The connections that may have unacknowledged `realtime` bytes, so that a query need not visit all.
    pub(crate) realtime_slots: BTreeSet<u32>,
    /// A scratch buffer for the packets of one ACK frame, which saves an allocation.
    pub(crate) acknowledged: Vec<SentPacket>,
}

impl EndpointContext {
    pub(crate) fn new(
        side: Side,
        config: Arc<TransportConfig>,
        codec: IdCodec,
        seed: [u8; 32],
    ) -> Self {
        let mut rng = StdRng::from_seed(seed);
        let hash_key = HashKey(derive_key(&seed, b"hash"));
        Self {
            now: Instant::ZERO,
            last_pause_end: Instant::ZERO,
            expected_call: Instant::NEVER,
            side,
            config,
            links: Links::new(hash_key),
            ack_groups: AckGroups::default(),
            memory: MemoryBudget::new(Default::default(), u64::MAX, u64::MAX),
            load: Load::default(),
            overload: OverloadController::default(),
            instance: rng.random(),
            rng,
            codec,
            has_feed_queue: false,
            token_issuer: None,
            reset_tokens: KeyedMap::with_hasher(hash_key),
            events: VecDeque::new(),
            endpoint_events: VecDeque::new(),
            stats: EndpointStats::default(),
            isolates_panics: false,
            has_reset_checks: false,
            aborted: Vec::new(),
            realtime_slots: BTreeSet::new(),
            acknowledged: Vec::new(),
        }
    }

    /// Time never moves backwards, even if two threads read the clock and then take the lock in the other order.
    pub(crate) fn advance_time(&mut self, now: Instant) {
        if now - self.now.max(self.expected_call) > MIN_PAUSE {
            self.last_pause_end = now;
            self.overload.on_pause_ended(now, now - self.now);
        }
        self.now = self.now.max(now);
    }

    /// Passes a link's latest RTT sample to the worker's measurement, with the `outbound_delay` of `RttSample`.
    pub(crate) fn record_overload_sample(&mut self, link: LinkId, outbound_delay: Option<u32>) {
        if self.side == Side::Server
            && let Some(link) = self.links.get_mut(link)
            && !link.policy().backup
        {
            let sample = RttSample {
                rtt: link.rtt.latest(),
                outbound_delay,
            };
            let total_bytes = link.sent_bytes() + link.received_bytes();
            (self.overload).record_rtt(self.now, &mut link.meter, sample, total_bytes);
            self.update_overload_limits();
        }
    }

    pub(crate) fn update_overload_limits(&mut self) {
        (self.overload).update_limits(self.now, self.links.peers.len());
    }

    pub(crate) fn issue_address_token(&mut self, ip: IpAddr) -> Option<Vec<u8>> {
        let (key, epoch) = self.token_issuer.as_ref()?;
        Some(key.issue_address_token(&mut self.rng, *epoch + (self.now - Instant::ZERO), ip))
    }
}
