//! `trenza check`: validates a configuration and its credentials without starting anything.

use std::io::{Write, stderr, stdout};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use rustls::pki_types::{ServerName, UnixTime};
use trenza::PeerIdentity;
use trenza_proto::tls::{PeerRoles, PeerVerifier, build_client_tls};

use crate::config::{AnyConfig, Name, Role, TlsFiles};
use crate::status::describe_expiry;

pub fn run(path: &Path) -> Result<()> {
    let describe = || path.display().to_string();
    let (files, role) = match AnyConfig::load(path)? {
        AnyConfig::Agent(config) => (config.tls, Role::Vehicle),
        AnyConfig::Connector(config) => (config.tls, Role::Connector),
        AnyConfig::Gateway(config) => {
            config.load_ticket_secret().with_context(describe)?;
            (config.tls, Role::Gateway)
        }
    };
    let identity = check_credentials(&files, role).with_context(describe)?;
    let now = UnixTime::now();
    if trenza::expires_soon(&identity, now) {
        let remaining_s = identity.not_after.as_secs().saturating_sub(now.as_secs());
        let (path, expiry) = (
            files.certificate.display(),
            describe_expiry(remaining_s.cast_signed()),
        );
        writeln!(stderr(), "warning: key tls.certificate: {path} {expiry}")?;
    }
    for warning in list_warnings(&files) {
        writeln!(stderr(), "warning: {warning}")?;
    }
    Ok(writeln!(stdout(), "{} is valid", path.display())?)
}

/// Only warns, because the cause may be a clock that is not set yet, or a file about to be renewed.
pub fn warn_about_credentials(files: &TlsFiles, role: Role) {
    if let Err(error) = check_credentials(files, role) {
        tracing::warn!(
            error = format!("{error:#}"),
            "peers may refuse this process"
        );
    }
    for warning in list_warnings(files) {
        tracing::warn!("{warning}");
    }
}

/// Settings that work but are unsafe.
fn list_warnings(files: &TlsFiles) -> Vec<String> {
    let mut warnings = Vec::new();
    let mode = (files.private_key.metadata()).map_or(0, |metadata| metadata.mode() & 0o777);
    if mode & 0o007 != 0 {
        let path = files.private_key.display();
        warnings.push(format!(
            "key tls.private_key: {path} has mode {mode:o}, which gives every user access"
        ));
    }
    if files.revocation_list.is_none() {
        warnings.push(format!(
            "key tls.revocation_list is not set and {} is absent, so revoked peers are accepted",
            files.get_default_revocation_list().display()
        ));
    }
    warnings
}

/// Verifies the process's own certificate as peers with the same `ca` will.
fn check_credentials(files: &TlsFiles, role: Role) -> Result<PeerIdentity> {
    let credentials = files.to_credential_files().load().context("key tls")?;
    let describe_lists = || {
        let path = files.revocation_list.as_deref().unwrap_or(Path::new(""));
        format!(
            "key tls.revocation_list: {} must hold version 2 lists, each with a CRL number and \
             signed by its issuer",
            path.display()
        )
    };
    let explain_error = |error: rustls::Error, other_context: String| {
        let context = match error {
            rustls::Error::InvalidCertRevocationList(_) => describe_lists(),
            _ => other_context,
        };
        anyhow::Error::new(error).context(context)
    };
    let verifier = PeerVerifier::new(&credentials)
        .map_err(|error| explain_error(error, format!("key tls.ca: {}", files.ca.display())))?;
    let describe_certificate = || {
        let path = files.certificate.display();
        format!("key tls.certificate: {path} is not valid for a {role}")
    };
    let identity = PeerIdentity::new(credentials.certificates.clone());
    let server_name = select_server_name(&identity, role).with_context(describe_certificate)?;
    let (chain, now) = (&identity.certificates, UnixTime::now());
    let result = match role {
        Role::Vehicle => verifier.verify_vehicle(chain, now),
        Role::Gateway => verifier.verify_gateway(chain, &server_name, now),
        Role::Connector => (verifier.with_roles(PeerRoles::GatewayToConnector)).verify_server(
            chain,
            &server_name,
            now,
        ),
    };
    result.map_err(|error| explain_error(error, describe_certificate()))?;
    if let Role::Vehicle = role {
        Name::from_vehicle(&identity).with_context(describe_certificate)?;
    }
    let key_path = files.private_key.display();
    build_client_tls(&credentials).with_context(|| format!("key tls.private_key: {key_path}"))?;
    Ok(identity)
}

/// A `server_name` with which peers would accept `identity`. Only a gateway's is ever compared.
fn select_server_name(identity: &PeerIdentity, role: Role) -> Result<ServerName<'static>> {
    match role {
        Role::Gateway => (identity.find_server_name())
            .context("it has no DNS name or IP address as a subject alternative name"),
        Role::Vehicle | Role::Connector => Ok(role.to_string().try_into()?),
    }
}
