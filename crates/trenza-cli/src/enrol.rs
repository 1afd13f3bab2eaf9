//! `trenza enroll`: makes a vehicle's key, and obtains its certificate with a token.
//!
//! Invariant: the command can be repeated after any failure, because the key is durable before the token is
//! used; and it replaces a working identity only with `--replace`.

use std::io::{ErrorKind, Write, stdout};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use reqwest::Url;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use trenza::{CredentialFiles, PeerIdentity};
use trenza_linux::trusted_path::{OFlags, SEARCH_FLAGS, open_path};
use trenza_pki::est::{Client, Enrolment, VehicleKey};
use trenza_pki::{Change, PRIVATE_MODE, PUBLIC_MODE, Token, create_parent, read_text, sync_parent};
use trenza_proto::tls::{RevocationBundle, encode_pem_sections, encode_revocation_lists};

use crate::check::check_credentials;
use crate::config::{AgentConfig, Config, ConfigArgument, Role, TlsFiles};

const ENROLMENT_TIMEOUT: Duration = Duration::from_secs(60);

/// The command line of `enroll`.
#[derive(Args)]
pub struct EnrolArguments {
    #[command(flatten)]
    file: ConfigArgument,
    /// The certificate server, as https://HOST:PORT.
    #[arg(long)]
    url: Url,
    /// A file with the output of `trenza cert token`, or /dev/stdin.
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// Replace a key and a certificate that seem to work, as after a revocation.
    #[arg(long)]
    replace: bool,
}

pub async fn run(arguments: &EnrolArguments) -> Result<()> {
    let config = AgentConfig::load(&arguments.file.config)?;
    let (files, url) = (&config.tls, &arguments.url);
    let address = (url.host_str().zip(url.port_or_known_default()))
        .filter(|_| {
            url.scheme() == "https"
                && matches!(url.path().trim_end_matches('/'), "" | "/.well-known/est")
        })
        .map(|(host, port)| format!("{host}:{port}"))
        .with_context(|| format!("--url {url}: expected https://HOST:PORT"))?;
    let token: Token = (decode_text(&fs_err::read(&arguments.token_file)?).parse())
        .with_context(|| format!("--token-file {}", arguments.token_file.display()))?;
    // Explanatory text (RFC 7468 section 5.2), by which a second run recognizes the first one's result.
    let header = format!("Enrolled-With: {}\n", token.compute_id());
    let certificate_path = files.certificate.display();
    let pending_path = files.private_key.with_added_extension("pending");
    let paths = [&files.ca, &files.certificate, &files.private_key];
    for path in paths.into_iter().chain(&files.revocation_list) {
        // Among these errors is a link that root must not follow.
        if let Err(error) = read_text(path)
            && error.kind() == ErrorKind::PermissionDenied
        {
            return Err(error).context("key tls");
        }
    }
    if let Ok((identity, _)) = check_credentials(files, &config.state_directory, Role::Vehicle) {
        // An earlier run may have ended just after it wrote the certificate.
        if let Ok(pending) = read_text(&pending_path)
            && !pending.is_empty()
            && read_text(&files.private_key)?.contains(&pending)
        {
            finish_enrolment(&config, &pending_path, &pending)?;
        }
        if read_text(&files.certificate).is_ok_and(|text| text.starts_with(&header)) {
            return Ok(writeln!(
                stdout(),
                "already enrolled as {}",
                identity.name()
            )?);
        } else if !arguments.replace {
            bail!(
                "{certificate_path} is a working certificate of {:?}; pass --replace to replace it",
                identity.name()
            );
        }
    }
    paths.into_iter().try_for_each(|path| create_parent(path))?;
    let key = VehicleKey::load_or_create(&pending_path, "")?;
    let known = read_known_lists(&config);
    let enrol = async {
        let socket = crate::routing::connect_for_enrolment(&config, &address).await?;
        socket.set_nodelay(true)?;
        anyhow::Ok(Client::enrol(socket, &token, known, &key).await?)
    };
    let result = tokio::time::timeout(ENROLMENT_TIMEOUT, enrol)
        .await
        .context("no answer")
        .flatten();
    let enrolment =
        result.with_context(|| format!("cannot enrol at {url} under the token's authority"))?;
    let change = stage_files(files, &token, &enrolment, &key, header)?;
    crate::cert::commit_change(change)?;
    finish_enrolment(&config, &pending_path, &key.to_pem())?;
    let name = PeerIdentity::new(enrolment.certificates).name().to_owned();
    Ok(writeln!(
        stdout(),
        "enrolled as {name}; wrote {certificate_path} and {}",
        files.private_key.display()
    )?)
}

/// The lists that an operator has installed or that gateways have sent. A new vehicle has none.
fn read_known_lists(config: &AgentConfig) -> RevocationBundle {
    let mut known = CredentialFiles::read_received_revocations(&config.state_directory);
    let installed = config.tls.revocation_list.iter();
    (known.lists).extend(
        installed
            .flat_map(|path| CredentialFiles::read_revocation_lists(path))
            .flatten(),
    );
    known
}

/// Gives the installed key to the agent's user, and then removes the sign of an unfinished run.
fn finish_enrolment(config: &AgentConfig, pending_path: &Path, key_pem: &str) -> Result<()> {
    let path = &config.tls.private_key;
    // The agent's user owns its state directory, and must be able to read the key.
    if let (Ok(directory), true) = (
        open_path(&config.state_directory, SEARCH_FLAGS),
        rustix::process::geteuid().is_root(),
    ) {
        let give_key = || {
            let file = open_path(path, OFlags::RDONLY | OFlags::NONBLOCK)?;
            // Whoever can write to its directory may have put another file in its place.
            let is_own =
                key_pem.contains("-----END") && std::io::read_to_string(&file)?.contains(key_pem);
            ensure!(is_own, "it does not hold the new key");
            fchown(&file, Some(directory.metadata()?.uid()), None)?;
            Ok(file.sync_all()?)
        };
        give_key()
            .with_context(|| format!("cannot give {} to the agent's user", path.display()))?;
    }
    sync_parent(&config.tls.certificate)?;
    let mut change = Change::default();
    change.stage_removal(pending_path.to_owned());
    Ok(change.commit()?)
}

/// UTF-8, or UTF-16 after a byte order mark, which is what Windows PowerShell's `>` writes.
fn decode_text(bytes: &[u8]) -> String {
    let decode_unit = match bytes {
        [0xff, 0xfe, ..] => u16::from_le_bytes,
        [0xfe, 0xff, ..] => u16::from_be_bytes,
        _ => return String::from_utf8_lossy(bytes).into_owned(),
    };
    let units = bytes.as_chunks().0.iter().copied().map(decode_unit);
    String::from_utf16_lossy(&Vec::from_iter(units))
}

fn stage_files(
    files: &TlsFiles,
    token: &Token,
    enrolment: &Enrolment,
    key: &VehicleKey,
    header: String,
) -> Result<Change> {
    let mut change = Change::default();
    ensure!(
        enrolment.authorities.iter().any(|each| token.pins(each)),
        "the server does not list the token's authority"
    );
    // An installed file may have further authorities, and be read-only.
    let installed = CertificateDer::pem_file_iter(&files.ca)
        .into_iter()
        .flatten()
        .flatten();
    let has_authority = installed
        .into_iter()
        .any(|certificate| token.pins(&certificate));
    if !has_authority {
        change.stage_file(
            files.ca.clone(),
            &encode_pem_sections("CERTIFICATE", &enrolment.authorities),
            PUBLIC_MODE,
        )?;
    }
    let list_path =
        (files.revocation_list.clone()).unwrap_or_else(|| files.get_default_revocation_list());
    if !has_authority || !list_path.exists() {
        change.stage_file(
            list_path,
            &encode_revocation_lists(&enrolment.revocations.lists),
            PUBLIC_MODE,
        )?;
    }
    let chain = header + &encode_pem_sections("CERTIFICATE", &enrolment.certificates);
    if files.certificate == files.private_key {
        change.stage_file(
            files.private_key.clone(),
            &(chain + &key.to_pem()),
            PRIVATE_MODE,
        )?;
    } else {
        change.stage_file(files.private_key.clone(), &key.to_pem(), PRIVATE_MODE)?;
        change.stage_file(files.certificate.clone(), &chain, PUBLIC_MODE)?;
    }
    Ok(change)
}
