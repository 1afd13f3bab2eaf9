//! Streams that continue through the crash, pause or upgrade of a gateway.
//!
//! A vehicle opens them with a [`Client`]. They end in one process with an [`Acceptor`], to which the
//! gateways relay them, or on the gateways themselves with [`accept_distributed`].
//!
#![doc = include_str!("usage.md")]

mod acceptor;
mod client;
mod confirmation;
mod driver;
mod halves;
mod pause_timer;
mod pipe;
mod reopening;
mod session;
mod snapshot;
mod wake_filter;

pub use acceptor::{AcceptError, Accepted, Acceptor, accept_distributed};
pub use client::{Client, ClientConfig};
pub(crate) use driver::Driver;
pub use halves::{Receiver, Sender};
pub use reopening::Reopener;
pub use session::{Session, SessionError};
pub use snapshot::{RestoredStream, SavedStream, StreamHandle};
pub use trenza_proto::resumable::{
    BudgetLimits, CODE_PEER_GONE, CODE_PEER_UNREACHABLE, CODE_PROTOCOL_VIOLATION, DETACHED_TIMEOUT,
    Expiry, Hedging, InvalidSnapshot, MAX_DATAGRAM_LENGTH, MAX_LABEL_LENGTH, Rejection,
    ResumableId, SessionId, SessionLimits as AcceptorConfig, SessionSnapshot, Stats, StreamError,
    StreamKind, StreamSnapshot,
};
