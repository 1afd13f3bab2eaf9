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
            refused_peers: refused_peers
                .map(|(name, error)| RefusedPeer { name, error })
                .collect(),
        }
    }
}

impl CredentialStatus {
    /// Whether this is the default, which stands for a report without `credentials`.
    pub(super) fn is_absent(&self) -> bool {
        self.expires_in_s == 0 && !self.expires_soon
    }

    /// The lines for the text report.
    pub(super) fn format_text(&self) -> String {
        if self.is_absent() {
            return String::new();
        }
        let warning = if self.expires_soon { "; renew it" } else { "" };
        let mut lines = vec![format!(
            "Certificate: {}{warning}",
            describe_expiry(self.expires_in_s)
        )];
        if self.ignores_system_clock {
            lines.push("The system clock is implausible, and is ignored for certificates; their expiry is unverified".into());
        }
        for ExpiringPeer { name, expires_in_s } in &self.expiring_peers {
            lines.push(format!(
                "Certificate of {name:?}: {}",
                describe_expiry(*expires_in_s)
            ));
        }
        for RefusedPeer { name, error } in &self.refused_peers {
            lines.push(format!("Refused {name:?}: {}", error.escape_debug()));
        }
        lines.join("\n")
    }
}

pub fn describe_expiry(expires_in_s: i64) -> String {
    let duration =
        indicatif::HumanDuration(std::time::Duration::from_secs(expires_in_s.unsigned_abs()));
    match expires_in_s {
        0.. => format!("expires in {duration}"),
        _ => format!("expired {duration} ago"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_reported_certificate_is_described() {
        let mut status = CredentialStatus::default();
        assert_eq!(status.format_text(), "");
        status.expires_soon = true;
        assert!(status.format_text().contains("expires in 0 seconds"));
    }
}
