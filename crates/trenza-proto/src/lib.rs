//! Multipath QUIC as a state machine: no I/O, no clock and no `unsafe`.

#![forbid(unsafe_code)]

mod class;
mod config;
#[doc(hidden)]
pub mod congestion;
mod error;
mod ids;
mod time;
#[doc(hidden)]
pub mod wire;

pub use class::{Class, ClassSet};
pub use config::{CongestionAlgorithm, TransportConfig};
pub use error::{ConnectionError, ErrorCode, TransportError};
pub use ids::{ConnectionHandle, DialId, Direction, InterfaceId, PathId, Side, StreamId};
pub use time::Instant;
