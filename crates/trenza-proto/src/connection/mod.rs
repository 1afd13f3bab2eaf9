//! One connection. It dispatches input to its components, and collects their frames into packets.
//! No component depends on this module; `components` lends each the parts that it needs.

mod acknowledgments;
mod api;
mod challenges;
mod close;
mod components;
mod control;
mod delivery;
mod establish;
mod frames;
mod handshake_pacing;
mod hop_status;
mod isolation;
mod key_update;
mod memory;
mod mirror;
mod overload;
mod packet;
mod prefetch;
mod receive;
mod redundancy;
mod schedule;
mod stall_probes;
mod timers;
mod transmit;
mod update;

use std::sync::Arc;
use std::time::Duration;

pub use api::ConnectionRef;
pub(crate) use prefetch::{Access, PREFETCH_DEPTH};
pub(crate) use receive::Reception;
pub(crate) use update::UpdateScope;

use crate::context::EndpointContext;
use crate::control::ControlQueue;
use crate::crypto::{ApplicationKeys, TlsSession};
use crate::datagram::Datagrams;
use crate::handshake::Handshake;
use crate::link::PeerId;
use crate::path::{AddressReporter, IdTable, PathTable};
use crate::qlog::Trace;
use crate::recovery::AckFrequency;
use crate::stall::StallDetector;
use crate::stream::{ReceiveBuffer, SendBuffer, Streams};
use crate::timer::TimerState;
use crate::wire::ConnectionId;
use crate::{
    Class, ConnectionError, ConnectionEvent, ConnectionHandle, ConnectionStats, Instant,
    PeerIdentity,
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
    fleet_extension: bool,
    overload_frame: bool,
    is_draining: bool,
    /// Client: HANDSHAKE_DONE has arrived.
    has_confirmed: bool,
    ack_delay_exponent: u8,
    max_udp_payload: u16,
    max_datagram_frame: Option<u16>,
    idle_timeout: Duration,
}

impl Default for PeerSettings {
    fn default() -> Self {
        Self {
            fleet_extension: false,
            overload_frame: false,
            is_draining: false,
            has_confirmed: false,
            ack_delay_exponent: 3,
            max_udp_payload: u16::MAX,
            max_datagram_frame: None,
            idle_timeout: Duration::MAX,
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
    paths: PathTable,
    address_reporter: AddressReporter,
    ack_frequency: AckFrequency,
    ids: IdTable,
    control: ControlQueue,
    streams: Streams,
    datagrams: Datagrams,
    redundancy: Redundancy,
    /// Allocated by the first `realtime` write.
    mirror: Option<Box<mirror::MirrorState>>,
    stall_detector: StallDetector,
    timers: timers::Timers,
    /// While set, every packet with stream data carries INSTANCE.
    is_instance_unacknowledged: bool,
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
            paths: PathTable::default(),
            address_reporter: AddressReporter::default(),
            ack_frequency: AckFrequency::default(),
            ids: IdTable::new(context.side),
            control: ControlQueue::default(),
            streams: Streams::new(context.side, &context.config, class),
            datagrams: Datagrams::default(),
            redundancy: Redundancy::default(),
            mirror: None,
            stall_detector: StallDetector::default(),
            timers: timers::Timers::new(context.now),
            is_instance_unacknowledged: false,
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
        self.paths.set_migration_allowed(false);
    }

    pub(crate) fn request_path_update(&mut self) {
        self.paths.request_update();
    }

    fn flush_stream_events(&mut self, context: &mut EndpointContext) {
        while let Some(event) = self.streams.poll_event() {
            self.borrow_events()
                .emit(context, ConnectionEvent::Stream(event));
        }
    }
}
