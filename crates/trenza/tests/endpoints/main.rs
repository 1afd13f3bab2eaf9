//! Clients and servers on real sockets.

mod credentials;
mod isolation;
mod lifecycle;
mod namespace;
mod namespaces;
mod resumable;
mod sinks;
mod streams;
mod support;
mod workers;
#[cfg(feature = "xdp")]
mod xdp;
