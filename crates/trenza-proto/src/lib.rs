//! Multipath QUIC as a state machine: no I/O, no clock and no `unsafe`.

#![forbid(unsafe_code)]

mod class;
mod config;
#[doc(hidden)]
pub mod congestion;
mod connection;
#[doc(hidden)]
pub mod connection_id;
mod context;
mod control;
#[doc(hidden)]
pub mod crypto;
mod datagram;
mod endpoint;
mod error;
mod event;
mod event_sink;
#[cfg(test)]
mod fixture;
mod gateway_ranking;
mod handshake;
mod identity;
mod ids;
mod keyed_map;
mod link;
mod liveness;
mod memory_budget;
mod overload;
mod packet;
mod packet_space;
mod path;
#[cfg(feature = "pki")]
pub mod pki;
#[doc(hidden)]
pub mod prefetch;
mod qlog;
mod range_set;
mod rate_limit;
mod recovery;
pub mod resumable;
mod route;
mod scheduler;
mod shared_counter;
mod site;
mod stall;
mod stall_recovery;
mod stats;
mod stream;
mod time;
mod timer;
pub mod tls;
#[doc(hidden)]
pub mod wire;

pub use class::{Class, ClassSet};
pub use config::{CongestionAlgorithm, InterfaceConfig, QlogSink, TransportConfig};
pub use connection::ConnectionRef;
pub use connection_id::{FilterInstruction, Steering};
pub use datagram::SendDatagramError;
pub use endpoint::{
    ClassCapacity, ClientConfig, Endpoint, GatewayRecord, InterfaceTraffic, NodeUsage,
    ServerConfig, ServerLimits, SharedAddress, WorkerMessage,
};
pub use error::{ConnectionError, ErrorCode, TransportError};
pub use event::{ConnectionEvent, Event, PathEvent};
pub use gateway_ranking::rank_gateways;
pub use identity::PeerIdentity;
pub use ids::{
    ConnectionHandle, DialId, Direction, GatewayId, InterfaceId, PathId, Side, StreamId,
};
pub use overload::{InputQueue, InputSample};
pub use route::{Families, FourTuple, Transmit};
pub use site::{InvalidSite, Site};
pub use stall::compute_recovery_bound;
pub use stats::{ConnectionStats, EndpointStats, LinkHealth, LinkStats, PathStats, RealtimeStatus};
pub use stream::{ReadError, StreamEvent, WriteError};
pub use time::Instant;
