//! One connection. It dispatches input to its components, and collects their frames into packets.
//! No component depends on this module; `components` lends each the parts that it needs.

mod acknowledgments;
mod api;
mod challenges;
mod close;
mod closing;
mod components;
mod control;
mod delivery;
mod establish;
mod frames;
mod handshake_pacing;
mod handshake_packets;
mod hop_status;
mod isolation;
mod key_update;
mod memory;
mod overload;
mod packet;
mod parameters;
mod prefetch;
mod receive;
mod registration;
mod reset_check;
mod schedule;
mod stall_probes;
mod timers;
mod transmit;
mod update;
mod urgent;

use std::sync::Arc;

pub use api::ConnectionRef;
pub(crate) use prefetch::{Access, PREFETCH_DEPTH};
pub(crate) use receive::Reception;
pub(crate) use registration::Registration;
pub(crate) use update::UpdateScope;

use crate::context::EndpointContext;
use crate::control::ControlQueue;
use crate::crypto::ApplicationKeys;
use crate::datagram::Datagrams;
use crate::handshake::Handshake;
use crate::liveness::Liveness;
use crate::path::{AddressReporter, IdTable, PathTable};
use crate::qlog::Trace;
use crate::recovery::AckFrequency;
use crate::scheduler::{Mirror, Redundancy};
use crate::stall::StallDetector;
use crate::stream::{ReceiveBuffer, SendBuffer, Streams};
use crate::tls::TlsSession;
use crate::{
    Class, ConnectionError, ConnectionEvent, ConnectionHandle, ConnectionStats, Instant,
    PeerIdentity,
};

use closing::Closing;
use parameters::PeerSettings;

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
    mirror: Mirror,
    stall_detector: StallDetector,
    liveness: Liveness,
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
            trace: Trace::start(
                context,
                &handshake.ids().original_destination,
                handshake.route(),
            ),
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
            mirror: Mirror::default(),
            stall_detector: StallDetector::default(),
            liveness: Liveness::new(context.now),
            is_instance_unacknowledged: false,
            stats: ConnectionStats::default(),
        }
    }

    pub(crate) fn is_established(&self) -> bool {
        matches!(self.phase, Phase::Established)
    }

    pub(crate) fn close_reason(&self) -> Option<&ConnectionError> {
        match &self.phase {
            Phase::Closed(closing) => Some(closing.error()),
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
