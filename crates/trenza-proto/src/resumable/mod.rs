//! Streams that outlive connections and gateways.
//!
//! A [`Stream`] is one end. It is *attached* to the other end by one or more reliable byte pipes,
//! which the caller provides through [`Pipes`]. A [`SessionTable`] tells the accepting process which
//! stream a new pipe belongs to.
//!
#![doc = include_str!("design.md")]

mod attachment;
mod backlog;
mod budget;
mod deadline;
mod frame;
mod pipes;
mod receive_buffer;
mod route_table;
mod routing;
mod send_buffer;
mod sessions;
mod snapshot;
mod stream;
mod types;
mod write_times;

pub use budget::{Budget, BudgetLimits, Counters, Stats};
pub use deadline::Deadline;
pub use frame::{Attach, Decoder, Frame, MAX_LABEL_LENGTH, MalformedFrame};
pub use pipes::{HopStatus, PipeError, Pipes, RouteId, Routes};
pub use route_table::RouteTable;
pub use sessions::{Admission, SessionLimits, SessionTable};
pub use snapshot::{InvalidSnapshot, SessionSnapshot, StreamSnapshot};
pub use stream::{MAX_ACCEPT_DELAY, Stream};
pub use types::{
    CODE_PEER_GONE, CODE_PEER_UNREACHABLE, CODE_PROTOCOL_VIOLATION, DETACHED_TIMEOUT, Expiry,
    Hedging, LINGER_TIMEOUT, MAX_DATAGRAM_LENGTH, Rejection, ResumableId, STREAM_RESET_CODES,
    SessionId, StreamError, StreamKind,
};
