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
    if let Some(renewal) =
        (status.renewal.as_ref()).filter(|each| each.is_available || each.last_error.is_some())
    {
        lines.push(
            match (&renewal.last_error, u64::try_from(renewal.due_in_s)) {
                (Some(error), _) => format!("Renewal: failed: {}", error.escape_debug()),
                (None, Ok(due_in_s)) => format!("Renewal: in {}", format_duration(due_in_s)),
                (None, Err(_)) => "Renewal: due".into(),
            },
        );
    }
    if let Some(server) = &status.certificate_server {
        let answer = (server.answer_age_s).map_or("has not answered".into(), |age_s| {
            format!("answered {} ago", format_duration(age_s))
        });
        let error = server
            .last_error
            .as_ref()
            .map(|error| format!("; {}", error.escape_debug()));
        lines.push(format!(
            "Certificate server {}: {answer}{}",
            server.address,
            error.unwrap_or_default()
        ));
    }
    if status.revoked_count > 0 {
        lines.push(format!("Revoked certificates: {}", status.revoked_count));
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

fn format_duration(duration_s: u64) -> String {
    indicatif::HumanDuration(std::time::Duration::from_secs(duration_s)).to_string()
}

pub fn describe_expiry(expires_in_s: i64) -> String {
    let duration = format_duration(expires_in_s.unsigned_abs());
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
