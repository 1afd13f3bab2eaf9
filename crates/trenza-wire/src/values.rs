//! Values that configuration files and messages share. Each is validated as it is read.

use std::fmt::{self, Display};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use trenza::Class;
use trenza_linux::descriptors::Priority;

/// Longest name of a service or a link, in bytes.
const MAX_NAME_LENGTH: usize = 64;

/// The name of a service or a link. It is safe in logs, metric labels and terminals.
#[derive(Clone, Debug, Deserialize, Eq, Hash, Ord, PartialEq, PartialOrd, Serialize)]
#[serde(try_from = "String")]
pub struct Name(String);

impl Name {
    /// The service whose streams carry the IP tunnel.
    pub fn tunnel() -> Self {
        Self(".tunnel".into())
    }

    /// The name in a vehicle's certificate, if it is also safe as the name of a directory.
    pub fn from_vehicle(identity: &trenza::PeerIdentity) -> Result<Self> {
        let name = identity.name();
        ensure!(
            name.is_ascii() && !name.starts_with('.'),
            "name {name:?} must be ASCII, and must not start with '.'"
        );
        name.to_owned().try_into()
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for Name {
    type Error = anyhow::Error;

    fn try_from(name: String) -> Result<Self> {
        let is_allowed = |character: char| character.is_alphanumeric() || "-_.".contains(character);
        ensure!(
            (1..=MAX_NAME_LENGTH).contains(&name.len()) && name.chars().all(is_allowed),
            "name {name:?} must have 1 to {MAX_NAME_LENGTH} bytes of letters, digits, '-', '_' or '.'"
        );
        Ok(Self(name))
    }
}

impl Display for Name {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// A random value that identifies one connector process, whatever address it is reached at.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize)]
pub struct InstanceId(#[serde(with = "hex")] pub [u8; 8]);

impl InstanceId {
    /// Begins the ID of a connector that confirms a stream's end only once its service has every byte.
    const RECEIPT_PREFIX: [u8; 3] = [0x9d, 0x41, 0xe7];

    pub fn from_random_bytes(mut bytes: [u8; 8]) -> Self {
        bytes[..Self::RECEIPT_PREFIX.len()].copy_from_slice(&Self::RECEIPT_PREFIX);
        Self(bytes)
    }

    /// A connector of release 0.5 confirms what is still in its buffers.
    pub fn gives_receipts(self) -> bool {
        self.0.starts_with(&Self::RECEIPT_PREFIX)
    }
}

/// A `host:port` pair whose host is an IP address or a DNS name.
#[derive(Clone, Debug, Deserialize, Eq, Hash, PartialEq)]
#[serde(try_from = "String")]
pub struct HostPort(String);

impl HostPort {
    pub fn parse_port(&self) -> Option<u16> {
        self.0.rsplit_once(':')?.1.parse().ok()
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<String> for HostPort {
    type Error = anyhow::Error;

    fn try_from(text: String) -> Result<Self> {
        let is_valid = match text.parse::<std::net::SocketAddr>() {
            Ok(address) => address.port() != 0,
            Err(_) => text.rsplit_once(':').is_some_and(|(host, port)| {
                rustls::pki_types::DnsName::try_from(host).is_ok()
                    && port.parse::<std::num::NonZeroU16>().is_ok()
            }),
        };
        ensure!(
            is_valid,
            "{text:?} must be HOST:PORT, such as \"192.0.2.1:4433\", \"[2001:db8::1]:4433\" or \
             \"gateway.example:4433\", with a port from 1 to 65535"
        );
        Ok(Self(text))
    }
}

impl Display for HostPort {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&self.0)
    }
}

/// The transport protocol of a forward or a service.
#[derive(Clone, Copy, Debug, Deserialize, Eq, Hash, PartialEq, Serialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum Protocol {
    Tcp,
    Udp,
}

/// A traffic class as configuration files and status reports spell it.
#[derive(Clone, Copy, Debug, Default, Deserialize, Eq, PartialEq, Serialize, strum::Display)]
#[serde(rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum ClassName {
    Realtime,
    #[default]
    Standard,
    Video,
    Bulk,
}

impl ClassName {
    pub fn list_all() -> Vec<Self> {
        vec![Self::Realtime, Self::Standard, Self::Video, Self::Bulk]
    }
}

impl From<ClassName> for Class {
    fn from(name: ClassName) -> Self {
        match name {
            ClassName::Realtime => Self::Realtime,
            ClassName::Standard => Self::Standard,
            ClassName::Video => Self::Video,
            ClassName::Bulk => Self::Bulk,
        }
    }
}

impl From<ClassName> for Priority {
    fn from(class: ClassName) -> Self {
        match class {
            ClassName::Realtime => Self::Realtime,
            _ => Self::Standard,
        }
    }
}

/// What has been measured at a service, worst first.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    Deserialize,
    Eq,
    Ord,
    PartialEq,
    PartialOrd,
    Serialize,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
)]
#[serde(from = "String", rename_all = "lowercase")]
#[strum(serialize_all = "lowercase")]
pub enum ServiceState {
    /// Its `health_check` fails, or its host is silent.
    Unhealthy,
    /// It has left the feed's bytes unread.
    Blocked,
    /// Connections arrive faster than it accepts them.
    Overloaded,
    /// Nothing shows whether it reads. A state of a later release is decoded as this one.
    #[default]
    Unverified,
    /// Its socket is on the measuring host, and has been read.
    Reading,
    /// Its `health_check` passes.
    Healthy,
}

impl ServiceState {
    /// Whether new connections should go to another instance of the service, if there is one.
    pub fn diverts_connections(self) -> bool {
        matches!(self, Self::Unhealthy | Self::Overloaded)
    }
}

impl From<String> for ServiceState {
    fn from(name: String) -> Self {
        name.parse().unwrap_or_default()
    }
}
