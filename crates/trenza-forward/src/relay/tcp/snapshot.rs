//! What the kernel does not keep of a connection to a service. A change needs a new version of its format.
//!
//! Invariant: the restored relay writes no byte and no FIN twice, and judges a reset as this one has.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Instant;

use serde::{Deserialize, Serialize};
use trenza::resumable::StreamSnapshot;

use super::inbound::Inbound;
use super::outbound::{Reset, State};
use super::{ProgramSocket, Transport};
use crate::relay::TrafficCounters;

/// Stands for the address of a socket that has been reset, for which Linux reports none, or of a Unix socket.
const UNKNOWN_ADDRESS: (Ipv4Addr, u16) = (Ipv4Addr::UNSPECIFIED, 1);

#[derive(Debug, Deserialize, Serialize)]
pub struct TcpSnapshot {
    pub address: SocketAddr,
    pub read_length: u64,
    /// See `InputCheck::read_segment_count`.
    read_segment_count: Option<u32>,
    has_forwarded_fin: bool,
    inbound: InboundSnapshot,
    /// `None` until the relay has seen a reset.
    reset: Option<ResetCause>,
}

/// The variants of [`Inbound`], which may then change without a new format.
#[derive(Debug, Deserialize, Serialize)]
enum InboundSnapshot {
    Unconfirmed,
    Confirming,
    Open,
    ShutDown,
    Closed,
    Truncated,
}

#[derive(Debug, Deserialize, PartialEq, Serialize)]
enum ResetCause {
    Close,
    CloseWithUnreadInput,
    Abort,
    /// A close with unread input whose bytes have no deadline.
    Response,
}

impl ProgramSocket {
    /// Also moves the bytes that the relay holds into `stream`.
    pub fn take_snapshot(&self, stream: &mut StreamSnapshot) -> TcpSnapshot {
        self.inspect(|each| {
            stream.unread_bytes(&each.unwritten_bytes);
            stream.append_bytes(&each.unsent_bytes);
            TcpSnapshot {
                address: self.stream.peer_addr().unwrap_or(UNKNOWN_ADDRESS.into()),
                read_length: each.read_length,
                read_segment_count: (each.input_check.as_ref())
                    .and_then(|check| check.read_segment_count),
                has_forwarded_fin: each.has_forwarded_fin,
                inbound: match each.inbound {
                    Inbound::Unconfirmed => InboundSnapshot::Unconfirmed,
                    Inbound::Confirming => InboundSnapshot::Confirming,
                    Inbound::Open => InboundSnapshot::Open,
                    Inbound::ShutDown => InboundSnapshot::ShutDown,
                    Inbound::Closed => InboundSnapshot::Closed,
                    Inbound::Truncated => InboundSnapshot::Truncated,
                },
                reset: match each.outbound.state() {
                    State::Open => None,
                    State::Closed => Some(ResetCause::Close),
                    State::Flushing { deadline: None, .. } => Some(ResetCause::Response),
                    State::Flushing { .. } => Some(ResetCause::CloseWithUnreadInput),
                    State::Holding { .. } | State::Aborted => Some(ResetCause::Abort),
                },
            }
        })
    }

    /// Registers an inherited connection to a service with the current runtime.
    pub fn restore(
        descriptor: OwnedFd,
        snapshot: &TcpSnapshot,
        counters: &Arc<TrafficCounters>,
    ) -> io::Result<Arc<Self>> {
        let socket = Self::for_service(Transport::register(descriptor.into())?, counters);
        socket.update(|each| {
            each.read_length = snapshot.read_length;
            if let Some(check) = &mut each.input_check {
                check.read_segment_count = snapshot.read_segment_count;
            }
            each.has_forwarded_fin = snapshot.has_forwarded_fin;
            each.inbound = match snapshot.inbound {
                InboundSnapshot::Unconfirmed => Inbound::Unconfirmed,
                InboundSnapshot::Confirming => Inbound::Confirming,
                InboundSnapshot::Open => Inbound::Open,
                InboundSnapshot::ShutDown => Inbound::ShutDown,
                InboundSnapshot::Closed => Inbound::Closed,
                InboundSnapshot::Truncated => Inbound::Truncated,
            };
        });
        if let Some(cause) = &snapshot.reset {
            let reset = Reset {
                has_fin: *cause == ResetCause::Close || socket.has_fin(),
                has_segment_in_flight: *cause == ResetCause::Close,
                has_exchanged_data: matches!(
                    cause,
                    ResetCause::CloseWithUnreadInput | ResetCause::Response
                ),
                may_have_unread_input: *cause == ResetCause::Response,
                ..Reset::default()
            };
            socket.update(|each| each.outbound.handle_reset(Instant::now(), &reset));
        }
        Ok(socket)
    }

    /// The service's address, while its kernel has not acknowledged a first segment.
    pub fn find_unconfirmed_peer(&self) -> Option<SocketAddr> {
        let is_confirmed = self.inspect(|each| each.inbound.is_confirmed());
        self.stream.peer_addr().ok().filter(|_| !is_confirmed)
    }
}
