//! `trenza check`: validates a configuration and its credentials without starting anything.

use std::path::Path;

use anyhow::{Context, Result};
use rustls::pki_types::{ServerName, UnixTime};
use trenza::PeerIdentity;
use trenza::proto::tls::{PeerVerifier, build_client_tls};

use crate::config::{AnyConfig, TlsFiles};

/// What a process's certificate must be valid for.
#[derive(Clone, Copy, strum::Display)]
#[strum(serialize_all = "lowercase")]
pub enum Role {
    Gateway,
    Vehicle,
}

pub fn run(path: &Path) -> Result<()> {
    let result = match AnyConfig::load(path)? {
        AnyConfig::Agent(config) => check_credentials(&config.tls, Role::Vehicle),
        AnyConfig::Gateway(config) => (config.load_ticket_secret())
            .and_then(|_| check_credentials(&config.tls, Role::Gateway)),
    };
    result.with_context(|| path.display().to_string())?;
    println!("{} is valid", path.display());
    Ok(())
}

/// Only warns, because the cause may be a clock that is not set yet, or a file about to be renewed.
pub fn warn_about_credentials(files: &TlsFiles, role: Role) {
    if let Err(error) = check_credentials(files, role) {
        tracing::warn!(
            error = format!("{error:#}"),
            "peers may refuse this process"
        );
    }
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
