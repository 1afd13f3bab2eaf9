//! A gateway as a client's configuration names it.

use std::net::SocketAddr;

/// One entry of [`ClientConfig::gateways`](crate::ClientConfig::gateways).
#[derive(Clone, Eq, PartialEq)]
pub(crate) struct GatewayEntry {
    pub index: usize,
    pub name: String,
    /// `None` for a host name.
    pub address: Option<SocketAddr>,
}
