//! `trenza check`: validates a configuration and its credentials without starting anything.

use std::io::{Write, stderr, stdout};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use rustix::thread::CapabilitySet;
use rustls::CertificateError;
use rustls::pki_types::UnixTime;
use trenza::{Endpoint, PeerIdentity};
use trenza_proto::Side;
use trenza_proto::tls::{PeerRoles, build_client_tls};
use trenza_tunnel::host::{self, HostOptions};

use crate::config::{AnyConfig, Name, Role, TlsFiles};
use crate::routing;
use crate::status::describe_expiry;

pub fn run(path: &Path) -> Result<()> {
    let describe = || path.display().to_string();
    let config = AnyConfig::load(path)?;
    let tunnel = routing::build_options(&config);
    let server_warning = crate::certificates::find_warning(&config);
    let socket_warnings = config.list_socket_warnings();
    let (files, state_directory, role) = match config {
        AnyConfig::Agent(config) => {
            if config.spool_directory.is_some() {
                (trenza_upload::ensure_spool_support().context("key spool_directory"))
                    .with_context(describe)?;
            }
            if config.links.iter().any(|link| link.interface.is_some()) {
                (trenza::ensure_interface_support().context("key links.interface"))
                    .with_context(describe)?;
            }
            (config.tls, config.state_directory, Role::Vehicle)
        }
        AnyConfig::Connector(config) => (config.tls, config.state_directory, Role::Connector),
        AnyConfig::Gateway(config) => {
            config.load_ticket_secret().with_context(describe)?;
            config.ensure_features().with_context(describe)?;
            // The condition keeps the S3 client out of the vehicle's program.
            if !cfg!(feature = "vehicle-only") {
                (config.upload_store.iter())
                    .try_for_each(trenza_upload::ensure_store_support)
                    .with_context(describe)?;
            }
            (config.tls, config.state_directory, Role::Gateway)
        }
    };
    let (identity, now) =
        check_credentials(&files, &state_directory, role).with_context(describe)?;
    if trenza::expires_soon(&identity, now) {
        let remaining_s = identity.not_after.as_secs().saturating_sub(now.as_secs());
        let (path, expiry) = (
            files.certificate.display(),
            describe_expiry(remaining_s.cast_signed()),
        );
        writeln!(stderr(), "warning: key tls.certificate: {path} {expiry}")?;
    }
    for warning in list_warnings(&files, &state_directory)
        .into_iter()
        .chain(server_warning)
        .chain(socket_warnings)
    {
        writeln!(stderr(), "warning: {warning}")?;
    }
    if let Some(options) = tunnel {
        check_tunnel(&options, &files, &state_directory, role).with_context(describe)?;
    }
    Ok(writeln!(stdout(), "{} is valid", path.display())?)
}

/// What depends on the host is only a warning, since the file may be meant for another host or another user.
fn check_tunnel(
    options: &HostOptions,
    files: &TlsFiles,
    state_directory: &Path,
    role: Role,
) -> Result<()> {
    let mut warnings = host::list_warnings(options)?;
    let capabilities = rustix::thread::capabilities(None)?.effective;
    if !capabilities.contains(CapabilitySet::NET_ADMIN) {
        warnings.push(
            "this user lacks CAP_NET_ADMIN, which the tunnel needs; the packaged units have it"
                .into(),
        );
    }
    if !Path::new("/dev/net/tun").exists() {
        warnings.push("/dev/net/tun is missing; load the kernel module tun".into());
    }
    for warning in warnings {
        writeln!(stderr(), "warning: key tunnel: {warning}")?;
    }
    if let Role::Vehicle = role {
        let describe = || format!("key tls.certificate: {}", files.certificate.display());
        routing::read_networks(&files.to_credential_files(), state_directory)
            .with_context(describe)?;
        if let Some(error) = routing::find_missing_network(options) {
            bail!("{}: {error}", describe());
        }
    }
    Ok(())
}

/// Makes `endpoint` judge changed `files` as `trenza check` does. The present ones only cause warnings, because
/// the cause may be a clock that is not set yet, or a file about to be renewed.
pub fn monitor_credentials(
    endpoint: &Endpoint,
    files: &TlsFiles,
    state_directory: &Path,
    role: Role,
) {
    endpoint.expect_revocation_list(files.get_default_revocation_list());
    if let Role::Vehicle = role {
        endpoint.set_identity_check(|identity| {
            (Name::from_vehicle(identity).map(drop)).map_err(|error| error.to_string())
        });
    }
    if let Err(error) = check_credentials(files, state_directory, role) {
        tracing::warn!(
            error = format!("{error:#}"),
            "peers may refuse this process"
        );
    }
    for warning in list_warnings(files, state_directory) {
        tracing::warn!("{warning}");
    }
}

/// Settings that work but are unsafe.
fn list_warnings(files: &TlsFiles, state_directory: &Path) -> Vec<String> {
    let mut warnings = Vec::new();
    let mode = (files.private_key.metadata()).map_or(0, |metadata| metadata.mode() & 0o777);
    if mode & 0o007 != 0 {
        let path = files.private_key.display();
        warnings.push(format!(
            "key tls.private_key: {path} has mode {mode:o}, which gives every user access"
        ));
    }
    let credential_files = files.to_credential_files();
    let [own_count, total_count] = [
        (files.revocation_list.as_deref()).map_or(
            Ok(Vec::new()),
            trenza::CredentialFiles::read_revocation_lists,
        ),
        (credential_files.load_with_state(state_directory))
            .map(|credentials| credentials.revocation_lists),
    ]
    .map(|lists| lists.map_or(0, |lists| lists.len()));
    let received = trenza::CredentialFiles::read_received_revocations(state_directory);
    let default_path = files.get_default_revocation_list();
    // With a certificate server, the file is expected to be out of date.
    if !received.lists.is_empty() {
        return warnings;
    } else if total_count > own_count {
        warnings.push(format!(
            "key tls.revocation_list: {} does not replace {} list(s) saved in {}, which stay in force",
            files.revocation_list.as_ref().unwrap_or(&default_path).display(),
            total_count - own_count,
            state_directory.display()
        ));
    } else if files.revocation_list.is_none() {
        warnings.push(format!(
            "key tls.revocation_list is not set and {} is absent, so revoked peers are accepted",
            default_path.display()
        ));
    }
    warnings
}

/// Verifies the process's own certificate as peers with the same `ca` will. Returns its owner, and the time used.
pub fn check_credentials(
    files: &TlsFiles,
    state_directory: &Path,
    role: Role,
) -> Result<(PeerIdentity, UnixTime)> {
    let describe_lists = || {
        let path = files.revocation_list.as_deref().unwrap_or(Path::new(""));
        format!(
            "key tls.revocation_list: {} must hold version 2 lists, each signed by its issuer",
            path.display()
        )
    };
    let explain_error = |error: rustls::Error, other_context: String| {
        let context = match error {
            rustls::Error::InvalidCertRevocationList(_) => describe_lists(),
            rustls::Error::InvalidCertificate(CertificateError::InvalidPurpose) => format!(
                "{other_context}: its extended key usage must have this role's and no other role's \
                 (clientAuth for a vehicle, serverAuth for a gateway)"
            ),
            _ => other_context,
        };
        anyhow::Error::new(error).context(context)
    };
    let credential_files = files.to_credential_files();
    // A process may start despite an unusable file, which is still an error.
    let mut credentials = credential_files
        .select_renewed_identity(state_directory)
        .load()
        .context("key tls")?;
    (credentials.retain_revocations(&[]))
        .map_err(|error| explain_error(error, "key tls".into()))?;
    let with_state = credential_files.load_with_state(state_directory);
    let with_state = with_state.context("key tls")?;
    credentials.revocation_lists = with_state.revocation_lists;
    let verifier = trenza::create_verifier(&credentials, state_directory)
        .map_err(|error| explain_error(error, format!("key tls.ca: {}", files.ca.display())))?;
    let describe_certificate = || {
        let path = files.certificate.display();
        format!("key tls.certificate: {path} is not valid for a {role}")
    };
    let identity = PeerIdentity::new(credentials.certificates.clone());
    if let Role::Gateway = role {
        (identity.find_server_name())
            .context("it has no DNS name or IP address as a subject alternative name")
            .with_context(describe_certificate)?;
    }
    let (roles, side) = match role {
        Role::Vehicle => (PeerRoles::VehicleToGateway, Side::Client),
        Role::Gateway => (PeerRoles::VehicleToGateway, Side::Server),
        Role::Connector => (PeerRoles::GatewayToConnector, Side::Server),
    };
    let now = verifier.current_time()?;
    let result = (verifier.with_roles(roles)).verify_owner(&identity.certificates, side, now);
    result.map_err(|error| explain_error(error, describe_certificate()))?;
    anyhow::ensure!(
        with_state.authorities == credentials.authorities,
        "key tls.ca: {} holds a damaged copy of an authority that is in use",
        files.ca.display()
    );
    if let Role::Vehicle = role {
        let expected =
            "expected one common name, or exactly one of several at an end of the subject";
        ensure!(
            !identity.name().is_empty(),
            "{}: {expected}",
            describe_certificate()
        );
        Name::from_vehicle(&identity).with_context(describe_certificate)?;
    }
    let key_path = files.private_key.display();
    build_client_tls(&credentials).with_context(|| format!("key tls.private_key: {key_path}"))?;
    Ok((identity, now))
}
