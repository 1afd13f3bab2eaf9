//! Multipath QUIC as a state machine: no I/O, no clock and no `unsafe`.

#![forbid(unsafe_code)]

mod class;
mod config;
#[doc(hidden)]
pub mod congestion;
#[doc(hidden)]
pub mod connection_id;
#[doc(hidden)]
pub mod crypto;
mod datagram;
mod error;
mod gateway_ranking;
mod identity;
mod ids;
#[cfg(feature = "pki")]
pub mod pki;
mod range_set;
mod stream;
mod time;
pub mod tls;
#[doc(hidden)]
pub mod wire;

pub use class::{Class, ClassSet};
pub use config::{CongestionAlgorithm, TransportConfig};
pub use connection_id::{FilterInstruction, Steering};
pub use datagram::SendDatagramError;
pub use error::{ConnectionError, ErrorCode, TransportError};
pub use gateway_ranking::rank_gateways;
pub use identity::PeerIdentity;
pub use ids::{ConnectionHandle, DialId, Direction, InterfaceId, PathId, Side, StreamId};
pub use stream::{ReadError, StreamEvent, WriteError};
pub use time::Instant;
