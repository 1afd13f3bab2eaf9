//! The text report's lines about certificates.

use trenza_wire::status::{CredentialStatus, ExpiringPeer, RefusedPeer};

/// The lines for the text report.
pub fn format_credentials(status: &CredentialStatus) -> String {
    if status.is_absent() {
        return String::new();
    }
    let warning = if status.expires_soon {
        "; renew it"
    } else {
        ""
    };
    let mut lines = vec![format!(
        "Certificate: {}{warning}",
        describe_expiry(status.expires_in_s)
    )];
    if status.ignores_system_clock {
        lines.push("The system clock is implausible, and is ignored for certificates; their expiry is unverified".into());
    }
    for ExpiringPeer { name, expires_in_s } in &status.expiring_peers {
        lines.push(format!(
            "Certificate of {name:?}: {}",
            describe_expiry(*expires_in_s)
        ));
    }
    for RefusedPeer { name, error } in &status.refused_peers {
        lines.push(format!("Refused {name:?}: {}", error.escape_debug()));
    }
    lines.join("\n")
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
        assert_eq!(format_credentials(&status), "");
        status.expires_soon = true;
        assert!(format_credentials(&status).contains("expires in 0 seconds"));
    }
}
