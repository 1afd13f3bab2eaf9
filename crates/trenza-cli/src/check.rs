//! `trenza check`: validates a configuration and its credentials without starting anything.

use std::io::{Write, stderr, stdout};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result};
use rustls::pki_types::{ServerName, UnixTime};
use trenza::PeerIdentity;
use trenza::proto::tls::{PeerVerifier, build_client_tls};

use crate::config::{AnyConfig, Role, TlsFiles};

pub fn run(path: &Path) -> Result<()> {
    let describe = || path.display().to_string();
    let (files, role) = match AnyConfig::load(path)? {
        AnyConfig::Agent(config) => (config.tls, Role::Vehicle),
        AnyConfig::Gateway(config) => {
            config.load_ticket_secret().with_context(describe)?;
            (config.tls, Role::Gateway)
        }
    };
    check_credentials(&files, role).with_context(describe)?;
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
            files.ca.with_extension("crl").display()
        ));
    }
    warnings
}

/// Verifies the process's own certificate as peers with the same `ca` will.
fn check_credentials(files: &TlsFiles, role: Role) -> Result<()> {
    let credentials = files.to_credential_files().load().context("key tls")?;
    let key_path = files.private_key.display();
    build_client_tls(&credentials).with_context(|| format!("key tls.private_key: {key_path}"))?;
    let verifier = PeerVerifier::new(&credentials).context("key tls.ca")?;
    let (chain, now) = (&credentials.certificates, UnixTime::now());
    let verify = || {
        let result = match role {
            Role::Vehicle => verifier.verify_vehicle(chain, now),
            Role::Gateway => {
                let identity = PeerIdentity::new(chain.clone());
                verifier.verify_gateway(chain, &ServerName::try_from(identity.name())?, now)
            }
        };
        anyhow::Ok(result?)
    };
    let path = files.certificate.display();
    verify().with_context(|| format!("key tls.certificate: {path} is not valid for a {role}"))
}
