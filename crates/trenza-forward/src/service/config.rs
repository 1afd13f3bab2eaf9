//! The options of one service.

use std::net::IpAddr;
use std::time::Duration;

use reqwest::Url;
use trenza_wire::values::{Name, Protocol};

use crate::relay::dialer::ServiceAddress;

/// A service to which this process connects itself.
#[derive(Clone, Debug, PartialEq)]
pub struct ServiceConfig {
    pub name: Name,
    /// `Tcp` for a Unix socket, which serves the same forwards.
    pub protocol: Protocol,
    pub address: ServiceAddress,
    /// The time within which a UDP service answers. Flows leave an address that does not.
    pub reply_timeout: Option<Duration>,
    /// Whether the service receives a PROXY protocol v2 header with the vehicle's name.
    pub proxy_protocol: bool,
    /// The local addresses from which to connect. Each has its own range of ports.
    pub source_addresses: Vec<IpAddr>,
    pub health_check: Option<Url>,
}
