//! Multipath QUIC for tokio: connections that survive the failure of any link.
//!
//! A client names its links, and the library opens, probes, abandons and reopens a path on each. A
//! server runs a worker on each core. Both ends authenticate with certificates. Linux only.
//!
//! # A server
//!
//! ```no_run
#![doc = include_str!("../examples/server.rs")]
//! ```
//!
//! # A client
//!
//! ```no_run
#![doc = include_str!("../examples/client.rs")]
//! ```
//!
#![doc = include_str!("operation.md")]
#![deny(unsafe_code)]

mod config;
mod credentials;
mod custom_link;
mod endpoint;
mod error;
mod events;
mod file_thread;
mod gateway_entry;
mod gateway_records;
mod installation;
pub mod io;
mod network;
mod pause_guard;
mod process_record;
mod sink;
// Its items are documented at the crate's root.
#[doc(hidden)]
pub mod qlog;
pub mod receipt;
pub mod resumable;
mod secret;
mod stream;
mod worker;

pub use config::{ClientConfig, LinkConfig, LinkSource, ServerConfig};
pub use credentials::{
    CLOSE_CODE_UNAUTHORIZED, CredentialFiles, CredentialSource, CredentialStatus, IdentityCheck,
    IdentityTrial, create_verifier,
};
pub use custom_link::CustomLink;
pub use endpoint::Endpoint;
pub use error::EndpointError;
pub use events::{ConnectionEvent, Events};
#[doc(hidden)]
pub use file_thread::run_with_disk_timeout;
pub use network::{InterfaceStatus, ensure_interface_support};
pub use pause_guard::{ConfirmationError, PauseGuard};
#[doc(inline)]
pub use qlog::{QlogDirectory, QlogLimits};
pub use receipt::ReceiptError;
pub use secret::is_disk_fault;
pub use sink::StreamSink;
pub use stream::{
    ReadExactError, ReadToEndError, ReceiptReader, ReceiptSender, RecvStream, SendStream,
};
#[cfg(feature = "pki")]
pub use trenza_proto::pki;
pub use trenza_proto::tls::{Credentials, PeerRoles, PeerVerifier};
pub use trenza_proto::{
    Class, ClassCapacity, ClassSet, CongestionAlgorithm, ConnectionError, ConnectionStats,
    EndpointStats, ErrorCode, FourTuple, GatewayId, InterfaceId, InterfaceTraffic, InvalidSite,
    LinkHealth, LinkStats, PathEvent, PathId, PathStats, PeerIdentity, QlogSink, ReadError,
    RealtimeStatus, SendDatagramError, ServerLimits, SharedAddress, Site, StreamId,
    TransportConfig, TransportError, WriteError,
};
pub use worker::Connection;
pub use worker::{Suspension, SuspensionError};
#[doc(hidden)]
pub use worker::{count_idle_periods, schedule_by_class};

// For `trenza check`, which has no endpoint to ask for its `CredentialStatus`.
#[doc(hidden)]
pub use credentials::{EXPIRY_WARNING_PERIOD, expires_soon};
// For the daemons, which also resolve the names of connectors and services.
#[doc(hidden)]
pub use network::resolve_host;
// The state machine is not part of this crate's API: depend on `trenza-proto` to use it.
#[doc(hidden)]
pub use trenza_proto as proto;

/// Runs the manual's program as a test.
#[cfg(doctest)]
#[doc = include_str!("../../../docs/library.md")]
struct LibraryManual;
