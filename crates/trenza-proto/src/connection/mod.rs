//! One connection. Its state is declared here; each submodule handles one kind of input or output.

mod ack_frequency;
mod acknowledgments;
mod addresses;
mod api;
mod broken_paths;
mod challenges;
mod close;
mod control;
mod duplicates;
mod establish;
mod frames;
mod handshake_pacing;
mod hop_status;
mod isolation;
mod lifecycle;
mod loss;
mod memory;
mod mirror;
mod overload;
mod packet;
mod prefetch;
mod receive;
mod redundancy;
mod reinjection;
mod responses;
mod schedule;
mod stall_probes;
mod timers;
mod transmit;

use std::sync::Arc;
use std::time::Duration;

pub use api::ConnectionRef;
pub(crate) use prefetch::{Access, PREFETCH_DEPTH};
pub(crate) use receive::Reception;

use crate::context::EndpointContext;
use crate::control::ControlQueue;
use crate::crypto::{ApplicationKeys, TlsSession};
use crate::datagram::Datagrams;
use crate::handshake::Handshake;
use crate::link::PeerId;
use crate::path::{IdTable, Path, PathState};
use crate::qlog::Trace;
use crate::recovery::{AckPolicy, MAX_ACK_DELAY};
use crate::stall::StallDetector;
use crate::stream::{ReceiveBuffer, SendBuffer, Streams};
use crate::timer::TimerState;
use crate::wire::ConnectionId;
use crate::{
    Class, ConnectionError, ConnectionEvent, ConnectionHandle, ConnectionStats, Event, Instant,
    PathId, PeerIdentity,
};

use close::Closing;
use redundancy::Redundancy;

/// The lowest bit of INSTANCE marks a connection that the client's transport opened for itself.
/// The server's application is told of it only with its first stream or datagram.
const AUXILIARY_FLAG: u64 = 1;

enum Phase {
    Handshaking,
    /// TLS is complete. A client waits for HANDSHAKE_DONE; a server is being placed on its worker.
    Authenticated,
    Established,
    Closed(Box<Closing>),
}

/// The TLS session, and the CRYPTO stream that carries its tickets. Dropped soon after the handshake.
struct Tls {
    session: TlsSession,
    send: SendBuffer,
    receive: ReceiveBuffer,
    expiry: Instant,
}

/// What the peer's transport parameters and frames said.
#[derive(Debug)]
struct PeerSettings {
    multipath: bool,
    fleet_extension: bool,
    overload_frame: bool,
    ack_frequency: bool,
    requests_observed_address: bool,
    allows_migration: bool,
    is_draining: bool,
    /// Client: HANDSHAKE_DONE has arrived.
    has_confirmed: bool,
    ack_delay_exponent: u8,
    max_udp_payload: u16,
    max_datagram_frame: Option<u16>,
    max_ack_delay: Duration,
    idle_timeout: Duration,
    ack_policy: AckPolicy,
    next_ack_policy_sequence: u64,
}

impl Default for PeerSettings {
    fn default() -> Self {
        Self {
            multipath: false,
            fleet_extension: false,
            overload_frame: false,
            ack_frequency: false,
            requests_observed_address: false,
            allows_migration: true,
            is_draining: false,
            has_confirmed: false,
            ack_delay_exponent: 3,
            max_udp_payload: u16::MAX,
            max_datagram_frame: None,
            max_ack_delay: MAX_ACK_DELAY,
            idle_timeout: Duration::MAX,
            ack_policy: AckPolicy::DEFAULT,
            next_ack_policy_sequence: 0,
        }
    }
}

/// What the endpoint records about a connection.
#[derive(Default)]
pub(crate) struct Registration {
    pub(crate) timer: TimerState,
    pub(crate) is_dirty: bool,
    pub(crate) is_urgent: bool,
    /// An operation on the connection has panicked, so its buffers may be inconsistent.
    pub(crate) is_aborted: bool,
    /// The application knows the handle, so the slot is kept until it is released.
    pub(crate) is_held: bool,
    /// Client: the application replaces the connection when it is asked to.
    pub(crate) is_movable: bool,
    /// The client keeps the connection as its standby, or has opened it for itself.
    pub(crate) is_standby: bool,
    /// Client: a new connection would have a better gateway or certificate.
    pub(crate) should_move: bool,
    /// Client: a certificate has been renewed since the handshake.
    pub(crate) is_outdated: bool,
    /// Client: the application has ruled out other gateways for it.
    pub(crate) avoids_gateways: bool,
    /// Client: the node at the other end.
    pub(crate) gateway: Option<crate::GatewayId>,
    /// Server: established, but the client may still close it as the loser of a handshake race.
    pub(crate) is_tentative: bool,
    /// The peer, and the key in its member list.
    pub(crate) peer: Option<(PeerId, usize)>,
    /// What the connection has been charged in the memory budget.
    pub(crate) buffered_bytes: u64,
    /// Server: the client's process.
    pub(crate) instance: Option<u64>,
    /// Until the peer names it, `instance` is presumed from the peer's other connections.
    pub(crate) is_instance_named: bool,
    /// Server: the handshake's connection ID if it names another worker, which forwards packets
    /// while this reference lives.
    pub(crate) foreign_id: Option<Arc<ConnectionId>>,
}

impl Registration {
    /// Whether the application holds the connection, other than as a standby.
    pub(crate) fn is_in_service(&self) -> bool {
        self.is_held && !self.is_standby
    }
}

pub(crate) struct Connection {
    pub(crate) handle: ConnectionHandle,
    pub(crate) registration: Registration,
    phase: Phase,
    handshake: Option<Box<Handshake>>,
    tls: Option<Box<Tls>>,
    keys: Option<ApplicationKeys>,
    peer: PeerSettings,
    identity: Option<Arc<PeerIdentity>>,
    paths: Vec<Path>,
    ids: IdTable,
    control: ControlQueue,
    streams: Streams,
    datagrams: Datagrams,
    redundancy: Redundancy,
    /// Allocated by the first `realtime` write.
    mirror: Option<Box<mirror::MirrorState>>,
    stall_detector: StallDetector,
    /// The largest RTT of the links that carry data, which flow control windows have to cover.
    window_rtt: Duration,
    timers: timers::Timers,
    /// A link's health or address changed, or a path ID became usable.
    needs_path_update: bool,
    is_stalled: bool,
    /// At most one regular link works, so overdue data cannot move to another.
    has_single_link: bool,
    /// While set, every packet with stream data carries INSTANCE.
    is_instance_unacknowledged: bool,
    observation_sequence: u32,
    stats: ConnectionStats,
    trace: Trace,
}

impl Connection {
    pub(crate) fn new(
        context: &EndpointContext,
        handle: ConnectionHandle,
        session: TlsSession,
        handshake: Handshake,
        class: Class,
    ) -> Self {
        let tls = Tls {
            session,
            send: SendBuffer::default(),
            receive: ReceiveBuffer::default(),
            expiry: Instant::NEVER,
        };
        Self {
            handle,
            registration: Registration::default(),
            phase: Phase::Handshaking,
            trace: Trace::start(context, &handshake),
            handshake: Some(Box::new(handshake)),
            tls: Some(Box::new(tls)),
            keys: None,
            peer: PeerSettings::default(),
            identity: None,
            paths: Vec::new(),
            ids: IdTable::new(context.side),
            control: ControlQueue::default(),
            streams: Streams::new(context.side, &context.config, class),
            datagrams: Datagrams::default(),
            redundancy: Redundancy::default(),
            mirror: None,
            stall_detector: StallDetector::default(),
            window_rtt: Duration::ZERO,
            timers: timers::Timers::new(context.now),
            needs_path_update: false,
            is_stalled: false,
            has_single_link: true,
            is_instance_unacknowledged: false,
            observation_sequence: 0,
            stats: ConnectionStats::default(),
        }
    }

    pub(crate) fn is_established(&self) -> bool {
        matches!(self.phase, Phase::Established)
    }

    pub(crate) fn close_reason(&self) -> Option<&ConnectionError> {
        match &self.phase {
            Phase::Closed(closing) => Some(&closing.error),
            _ => None,
        }
    }

    pub(crate) fn handshake(&self) -> Option<&Handshake> {
        self.handshake.as_deref()
    }

    /// Client: opens no further paths.
    pub(crate) fn keep_single_path(&mut self) {
        self.peer.allows_migration = false;
    }

    pub(crate) fn request_path_update(&mut self) {
        self.needs_path_update = true;
    }

    /// Brings everything derived from the connection's state up to date after any input: its paths,
    /// its entries in the links' queues, and the application's events.
    pub(crate) fn update(&mut self, context: &mut EndpointContext) {
        if self.close_reason().is_some() {
            return;
        }
        if std::mem::take(&mut self.needs_path_update) {
            self.update_paths(context);
            if self.close_without_ids(context) {
                return;
            }
            self.borrow_stall_recovery(context).on_paths_changed();
        }
        if self.is_batching(context) && self.is_established() {
            self.request_long_ack_delay();
        }
        if self.borrow_stall_recovery(context).detect_stalls() {
            for index in 0..self.paths.len() {
                self.borrow_path_validator(index)
                    .challenge_peer_address(context);
            }
        }
        self.schedule(context);
        self.update_receiver(context);
    }

    /// The part of `update` that receiving, reading or acknowledging stream data always needs.
    pub(crate) fn update_receiver(&mut self, context: &mut EndpointContext) {
        self.account_memory(context);
        if self.is_established() && !self.defers_events(context) {
            self.flush_stream_events(context);
        }
    }

    /// Whether these need the rest of `update` too. They move no deadline earlier.
    pub(crate) fn needs_scheduling(&self) -> bool {
        self.streams.has_queued_controls() || !self.is_established()
    }

    /// Whether acknowledgments and reader events are batched. That requires a Trenza client, because
    /// other implementations may not tolerate the delay (`journal/worker-batching.md`).
    fn is_batching(&self, context: &EndpointContext) -> bool {
        context.load.is_busy() && self.peer.fleet_extension
    }

    /// Whether stream events wait for the pending acknowledgment. That bounds their delay and saves a
    /// cache miss.
    fn defers_events(&self, context: &EndpointContext) -> bool {
        self.is_batching(context)
            && self.streams.default_class() != Class::Realtime
            && self.streams.can_defer_events()
            && self.paths.iter().any(|path| path.received.is_pending())
    }

    fn flush_stream_events(&mut self, context: &mut EndpointContext) {
        while let Some(event) = self.streams.poll_event() {
            self.emit_event(context, ConnectionEvent::Stream(event));
        }
    }

    fn emit_event(&mut self, context: &mut EndpointContext, event: ConnectionEvent) {
        self.trace.record_event(context.now, &event);
        self.queue_event(context, event);
    }

    fn queue_event(&self, context: &mut EndpointContext, event: ConnectionEvent) {
        if self.registration.is_held {
            context
                .events
                .push_back(Event::Connection(self.handle, event));
        }
    }

    fn find_path(&self, id: PathId) -> Option<usize> {
        self.paths.iter().position(|path| path.id() == id)
    }

    fn find_live_path(&self, id: PathId) -> Option<usize> {
        self.find_path(id)
            .filter(|index| self.paths[*index].state() != PathState::Abandoned)
    }

    /// The path ID as frames carry it: without multipath, only their RFC 9000 forms exist.
    fn encode_path_id(&self, id: PathId) -> Option<PathId> {
        self.peer.multipath.then_some(id)
    }
}
