//! What every process reports about its certificate and those of its peers.

use serde::{Deserialize, Serialize};

/// Bounds the list of expiring peers, since a fleet's certificates may all expire together.
const MAX_LISTED_COUNT: usize = 32;

#[derive(Debug, Default, Deserialize, Serialize)]
pub struct CredentialStatus {
    /// Negative once the process's own certificate has expired.
    pub expires_in_s: i64,
    pub expires_soon: bool,
    /// Whether the system clock is implausible, and certificates are verified against the last known time.
    pub ignores_system_clock: bool,
    pub expiring_peer_count: usize,
    /// The first of those peers, earliest expiry first.
    pub expiring_peers: Vec<ExpiringPeer>,
    /// Handshakes in which a client's certificate was refused.
    pub refusal_count: u64,
    /// The latest of those clients, newest first.
    pub refused_peers: Vec<RefusedPeer>,
    /// Certificates in the revocation lists in force.
    #[serde(default)]
    pub revoked_count: usize,
    /// The time since a known authority signed the latest of those lists.
    pub revocation_list_age_s: Option<u64>,
    /// Only an agent has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub renewal: Option<RenewalStatus>,
    /// Only a gateway with `certificate_server` has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub certificate_server: Option<CertificateServerStatus>,
}

#[derive(Clone, Debug, Default, Deserialize, Serialize)]
pub struct RenewalStatus {
    /// Negative once two thirds of the validity have passed.
    pub due_in_s: i64,
    /// Whether a connected gateway has a certificate server.
    pub is_available: bool,
    pub renewal_count: u64,
    pub failure_count: u64,
    /// Why the latest attempt failed, until a certificate is no longer due.
    pub last_error: Option<String>,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct CertificateServerStatus {
    pub address: String,
    /// The time since it last answered a poll.
    pub answer_age_s: Option<u64>,
    /// Why the latest poll failed.
    pub last_error: Option<String>,
    /// Vehicles' connections that were relayed to it.
    pub relayed_count: u64,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct ExpiringPeer {
    pub name: String,
    pub expires_in_s: i64,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct RefusedPeer {
    /// As the refused certificate has it, and therefore unauthenticated.
    pub name: String,
    pub error: String,
}

impl From<trenza::CredentialStatus> for CredentialStatus {
    fn from(status: trenza::CredentialStatus) -> Self {
        let subtract_time =
            |expiry_s: u64| expiry_s.cast_signed() - status.time.as_secs().cast_signed();
        let expiring_peers = status.expiring_peers.iter().map(|peer| ExpiringPeer {
            name: peer.name().to_owned(),
            expires_in_s: subtract_time(peer.not_after.as_secs()),
        });
        let refused_peers = status.refused_peers.into_iter();
        Self {
            expires_in_s: subtract_time(status.not_after.as_secs()),
            expires_soon: status.expires_soon,
            ignores_system_clock: status.ignores_system_clock,
            expiring_peer_count: expiring_peers.len(),
            expiring_peers: expiring_peers.take(MAX_LISTED_COUNT).collect(),
            refusal_count: status.refusal_count,
            revoked_count: status.revocation_count,
            revocation_list_age_s: (status.revocation_list_time)
                .map(|time| status.time.as_secs().saturating_sub(time.as_secs())),
            renewal: None,
            certificate_server: None,
            refused_peers: refused_peers
                .map(|(name, error)| RefusedPeer { name, error })
                .collect(),
        }
    }
}

impl CredentialStatus {
    /// Whether this is the default, which stands for a report without `credentials`.
    pub fn is_absent(&self) -> bool {
        self.expires_in_s == 0 && !self.expires_soon
    }
}
