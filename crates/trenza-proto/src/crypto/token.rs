//! Address validation tokens (RFC 9000 section 8.1).

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use rand::{Rng, RngExt};

use super::SealingKey;
use crate::wire::ConnectionId;

const RETRY_KIND: u8 = 0x52;
const ADDRESS_KIND: u8 = 0x41;
/// Covers several retransmissions of the Initial on a satellite link.
const RETRY_LIFETIME: Duration = Duration::from_secs(20);
const ADDRESS_LIFETIME: Duration = Duration::from_secs(24 * 60 * 60);

/// What the token of an Initial packet proves.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub enum TokenStatus {
    /// The client received our Retry at this address.
    Retry {
        /// The Destination Connection ID of the Initial that the Retry answered.
        original_destination: ConnectionId,
    },
    /// The client had this IP address in an earlier connection.
    Address,
    /// A Retry token that is expired, altered or from another address (section 8.1.2).
    InvalidRetry,
    /// Nothing: the client is treated as if it had sent no token (section 8.1.3).
    Unknown,
}

/// Issues and checks tokens. Times are durations since the Unix epoch.
#[derive(Debug)]
pub struct TokenKey(SealingKey);

impl TokenKey {
    /// The key of a node with this `secret`.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(SealingKey::derive(secret, b"address validation token"))
    }

    /// The token of a Retry packet with Source Connection ID `retry_source`.
    pub fn issue_retry_token(
        &self,
        rng: &mut impl Rng,
        time: Duration,
        remote: SocketAddr,
        original_destination: &ConnectionId,
        retry_source: &ConnectionId,
    ) -> Vec<u8> {
        let content = [&time.as_secs().to_be_bytes(), &**original_destination].concat();
        self.0.seal(
            &[RETRY_KIND],
            rng.random(),
            &build_retry_context(remote, retry_source),
            &content,
        )
    }

    /// The token of a NEW_TOKEN frame.
    pub fn issue_address_token(&self, rng: &mut impl Rng, time: Duration, ip: IpAddr) -> Vec<u8> {
        self.0.seal(
            &[ADDRESS_KIND],
            rng.random(),
            &build_context(ADDRESS_KIND, ip),
            &time.as_secs().to_be_bytes(),
        )
    }

    /// Checks the `token` of an Initial from `remote` with Destination Connection ID `destination`.
    pub fn check_token(
        &self,
        time: Duration,
        token: &[u8],
        remote: SocketAddr,
        destination: &ConnectionId,
    ) -> TokenStatus {
        match token.split_first() {
            Some((&RETRY_KIND, sealed)) => self
                .open_token(
                    time,
                    RETRY_LIFETIME,
                    &build_retry_context(remote, destination),
                    sealed,
                )
                .map_or(TokenStatus::InvalidRetry, |original_destination| {
                    TokenStatus::Retry {
                        original_destination,
                    }
                }),
            Some((&ADDRESS_KIND, sealed)) => self
                .open_token(
                    time,
                    ADDRESS_LIFETIME,
                    &build_context(ADDRESS_KIND, remote.ip()),
                    sealed,
                )
                .map_or(TokenStatus::Unknown, |_| TokenStatus::Address),
            _ => TokenStatus::Unknown,
        }
    }

    /// The connection ID in an authentic, unexpired token; empty in an address token.
    fn open_token(
        &self,
        time: Duration,
        lifetime: Duration,
        context: &[u8],
        sealed: &[u8],
    ) -> Option<ConnectionId> {
        let content = self.0.open(context, sealed)?;
        let (issued_at, id) = content.split_first_chunk()?;
        let age = time.as_secs().abs_diff(u64::from_be_bytes(*issued_at));
        ConnectionId::new(id).filter(|_| age <= lifetime.as_secs())
    }
}

fn build_context(kind: u8, ip: IpAddr) -> Vec<u8> {
    let ip = match ip {
        IpAddr::V4(ip) => ip.to_ipv6_mapped(),
        IpAddr::V6(ip) => ip,
    };
    [&[kind], &ip.octets()[..]].concat()
}

fn build_retry_context(remote: SocketAddr, retry_source: &[u8]) -> Vec<u8> {
    [
        &build_context(RETRY_KIND, remote.ip()),
        &remote.port().to_be_bytes()[..],
        retry_source,
    ]
    .concat()
}
