//! Clients and servers on real sockets.

mod credentials;
mod lifecycle;
mod namespaces;
mod streams;
mod support;
mod workers;
