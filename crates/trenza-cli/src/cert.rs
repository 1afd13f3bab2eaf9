//! `trenza cert`: the command line of a certificate authority in a directory.

mod serve;

use std::io::{Write, stderr, stdout};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Subcommand};
use ipnet::IpNet;
use rustls::pki_types::UnixTime;
use serde::Serialize;
use signal_hook::consts::{SIGHUP, SIGINT, SIGQUIT, SIGTERM};
use time::OffsetDateTime;
use time::format_description::well_known::Rfc3339;
use trenza::{EXPIRY_WARNING_PERIOD, pki};
use trenza_pki::{
    AuthorityDirectory, Change, Error, IssueRequest, Record, RenewalRequest, TokenRequest,
    create_parent,
};

use crate::config::Role;
use crate::status::describe_expiry;

const DEFAULT_VALIDITY_DAYS: u16 = 825;

/// The command line of `cert`.
#[derive(Args)]
pub struct CertArguments {
    /// The authority's directory.
    #[arg(long, global = true, default_value = "pki")]
    directory: PathBuf,
    /// The root's private key, if it is kept outside the directory.
    #[arg(long, global = true, value_name = "FILE")]
    root_key: Option<PathBuf>,
    #[command(subcommand)]
    command: CertCommand,
}

#[derive(Subcommand)]
enum CertCommand {
    /// Create an authority: ca.pem, ca.key and the revocation list ca.crl.
    Init,
    /// Create NAME.pem and NAME.key.
    Issue(IssueArguments),
    /// Show each certificate's name, role, networks, expiry and revocation.
    List {
        /// Print JSON instead of a table.
        #[arg(long)]
        json: bool,
    },
    /// Add certificates to ca.crl.
    Revoke(RevokeArguments),
    /// Create an intermediate authority that signs from now on, so that ca.key can be taken offline.
    Intermediate {
        /// Days until it expires.
        #[arg(long, default_value_t = 3650, value_parser = clap::value_parser!(u16).range(1..))]
        validity_days: u16,
    },
    /// Enrol vehicles and renew their certificates over EST (RFC 7030).
    Serve(serve::ServeArguments),
    /// Print a single-use token for `trenza enroll`.
    Token(TokenArguments),
    /// Assign a vehicle other networks for its next renewal, or allow a late renewal.
    Renewal(RenewalArguments),
}

#[derive(Args)]
struct NetworkArguments {
    /// A network of the vehicle's IP tunnel, such as 10.64.0.16/28; repeatable. A renewal without it keeps the networks.
    #[arg(long = "network", value_name = "NETWORK", value_parser = trenza_pki::parse_network)]
    networks: Vec<IpNet>,
    /// Renew without the vehicle's networks.
    #[arg(long, conflicts_with = "networks")]
    no_networks: bool,
}

impl NetworkArguments {
    fn get_selection(&self) -> Option<Vec<IpNet>> {
        (self.no_networks || !self.networks.is_empty()).then(|| self.networks.clone())
    }
}

#[derive(Args)]
struct TokenArguments {
    /// The vehicle's name.
    #[arg(long)]
    name: String,
    #[command(flatten)]
    networks: NetworkArguments,
    /// Hours until the token expires.
    #[arg(long, default_value_t = 168, value_parser = clap::value_parser!(u16).range(1..))]
    lifetime_hours: u16,
}

#[derive(Args)]
struct RenewalArguments {
    /// The vehicle's name.
    #[arg(long)]
    name: String,
    #[command(flatten)]
    networks: NetworkArguments,
    /// Allow one renewal of a certificate that has already expired.
    #[arg(long, required_unless_present_any = ["networks", "no_networks"])]
    late: bool,
    /// Hours for which --late applies.
    #[arg(long, requires = "late", default_value_t = 168, value_parser = clap::value_parser!(u16).range(1..))]
    lifetime_hours: u16,
}

#[derive(Args)]
struct IssueArguments {
    /// What the certificate may be used for.
    #[arg(long)]
    role: Role,
    /// The agents' server_name for a gateway, or the name of the vehicle or connector.
    #[arg(long)]
    name: String,
    /// Days until the certificate expires.
    #[arg(long, default_value_t = DEFAULT_VALIDITY_DAYS, value_parser = clap::value_parser!(u16).range(1..))]
    validity_days: u16,
    #[command(flatten)]
    networks: NetworkArguments,
    /// Replace existing files. The replaced certificate stays valid until it is revoked.
    #[arg(long)]
    renew: bool,
}

#[derive(Args)]
struct RevokeArguments {
    /// Revoke every certificate that was issued for this name.
    #[arg(
        long,
        required_unless_present = "certificate",
        conflicts_with = "certificate"
    )]
    name: Option<String>,
    /// Accept a --name of which the directory has no record, as after a restore.
    #[arg(long, conflicts_with = "certificate")]
    unrecorded: bool,
    /// Revoke the certificate in this file, and those that were obtained with it.
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
}

pub fn run(arguments: &CertArguments) -> Result<()> {
    let path = &arguments.directory;
    // It may be a pipe, so it is read once, and before the lock is taken.
    let root_key = arguments.root_key.as_ref().map(fs_err::read_to_string);
    let root_key = root_key.transpose().context("--root-key")?;
    let directory = match arguments.command {
        CertCommand::Init => {
            create_parent(&path.join("ca.pem")).and_then(|()| AuthorityDirectory::open(path))
        }
        CertCommand::List { .. } | CertCommand::Serve(_) => AuthorityDirectory::open_unlocked(path),
        _ => AuthorityDirectory::open(path),
    };
    let mut directory = directory.context("run `trenza cert init` first")?;
    if let Some(pem) = root_key {
        directory.set_root_key(pem);
    }
    let mut output = Output::default();
    let result = match &arguments.command {
        CertCommand::Init => write_pair(&directory, directory.init()?, None, &mut output),
        CertCommand::Issue(arguments) => issue_certificate(&directory, arguments, &mut output),
        CertCommand::List { json } => list_certificates(&directory, *json, &mut output),
        CertCommand::Revoke(arguments) => revoke_certificates(&directory, arguments, &mut output),
        CertCommand::Intermediate { validity_days } => {
            create_intermediate(&directory, *validity_days, &mut output)
        }
        CertCommand::Token(arguments) => create_token(&directory, arguments, &mut output),
        CertCommand::Renewal(arguments) => grant_renewal(&directory, arguments, &mut output),
        CertCommand::Serve(options) => {
            ensure!(
                arguments.root_key.is_none(),
                "--root-key does not apply to `cert serve`; create an intermediate authority"
            );
            return serve::run(path, options);
        }
    };
    let expiry = directory.find_issuer_expiry().ok();
    drop(directory);
    let remaining = expiry.map(|time| time.duration_since(SystemTime::now()).unwrap_or_default());
    if let Some(remaining) = remaining.filter(|each| *each <= EXPIRY_WARNING_PERIOD) {
        writeln!(
            output.warnings,
            "warning: the signing authority {}, with all its certificates; run `trenza cert intermediate`, \
             and renew them",
            describe_expiry(remaining.as_secs().cast_signed())
        )?;
    }
    stdout().write_all(&output.text)?;
    stderr().write_all(&output.warnings)?;
    result
}

/// What a command prints once it has released the directory's lock, since a pager or a terminal may block.
#[derive(Default)]
struct Output {
    text: Vec<u8>,
    warnings: Vec<u8>,
}

fn create_intermediate(
    directory: &AuthorityDirectory,
    validity_days: u16,
    output: &mut Output,
) -> Result<()> {
    let (change, path) =
        directory.create_intermediate(Duration::from_hours(24 * u64::from(validity_days)))?;
    commit_change(change)?;
    Ok(writeln!(
        output.text,
        "wrote {}; keep the root's key offline",
        path.display()
    )?)
}

fn create_token(
    directory: &AuthorityDirectory,
    arguments: &TokenArguments,
    output: &mut Output,
) -> Result<()> {
    let request = TokenRequest {
        name: arguments.name.clone(),
        networks: arguments.networks.get_selection(),
        lifetime: Duration::from_hours(arguments.lifetime_hours.into()),
    };
    let (change, token) = directory.create_token(&request).map_err(name_option)?;
    commit_change(change)?;
    Ok(writeln!(output.text, "{token}")?)
}

fn grant_renewal(
    directory: &AuthorityDirectory,
    arguments: &RenewalArguments,
    output: &mut Output,
) -> Result<()> {
    let request = RenewalRequest {
        name: arguments.name.clone(),
        networks: arguments.networks.get_selection(),
        late_period: (arguments.late)
            .then(|| Duration::from_hours(arguments.lifetime_hours.into())),
    };
    let (change, networks) = directory.grant_renewal(&request).map_err(name_option)?;
    commit_change(change)?;
    if arguments.late {
        writeln!(
            output.text,
            "allowed one late renewal within {} hours",
            arguments.lifetime_hours
        )?;
    }
    Ok(writeln!(
        output.text,
        "networks from the next renewal: [{}]",
        join_networks(&networks)
    )?)
}

fn issue_certificate(
    directory: &AuthorityDirectory,
    arguments: &IssueArguments,
    output: &mut Output,
) -> Result<()> {
    let request = IssueRequest {
        role: match arguments.role {
            Role::Gateway => pki::Role::Gateway,
            Role::Vehicle => pki::Role::Vehicle,
            Role::Connector => pki::Role::Connector,
        },
        name: arguments.name.clone(),
        validity: Duration::from_hours(24 * u64::from(arguments.validity_days)),
        networks: arguments.networks.get_selection(),
        is_renewal: arguments.renew,
    };
    let (change, networks) = directory.issue(&request).map_err(name_option)?;
    write_pair(directory, change, Some(&request.name), output)?;
    if !networks.is_empty() {
        writeln!(output.text, "networks: {}", join_networks(&networks))?;
    }
    Ok(())
}

fn revoke_certificates(
    directory: &AuthorityDirectory,
    arguments: &RevokeArguments,
    output: &mut Output,
) -> Result<()> {
    let revocation = match &arguments.certificate {
        Some(path) => directory.revoke_file(path),
        None => directory.revoke_name(
            arguments.name.as_deref().unwrap_or_default(),
            arguments.unrecorded,
        ),
    };
    let revocation = revocation.map_err(|error| match error {
        Error::UnknownName(_) => anyhow!(
            "{}; if a restore has lost its record, add --unrecorded",
            name_option(error)
        ),
        _ => name_option(error),
    })?;
    let needs_root_key = revocation.needs_root_key();
    commit_change(revocation.change)?;
    let (count, path) = (revocation.certificate_count, directory.get_list_path());
    writeln!(
        output.text,
        "revoked {count} certificate(s); without a certificate server, copy {} to every gateway, connector and vehicle",
        path.display()
    )?;
    if revocation.token_count > 0 {
        writeln!(output.text, "withdrew {} token(s)", revocation.token_count)?;
    }
    match revocation.warning {
        Some(error) if needs_root_key => {
            Err(anyhow!("{error}; repeat the command with --root-key FILE"))
        }
        Some(error)
            if count + revocation.token_count == 0
                && !matches!(error, Error::OtherAuthority(_)) =>
        {
            Err(error.into())
        }
        Some(warning) => Ok(writeln!(output.warnings, "warning: {warning}")?),
        None => Ok(()),
    }
}

/// Words `error` with the option that caused it or that avoids it.
fn name_option(error: Error) -> anyhow::Error {
    match error {
        Error::CertificateExists(_) => anyhow!("{error}; pass --renew to replace it"),
        Error::ReservedName(_) => anyhow!("--{error}"),
        Error::UnknownName(name) => anyhow!("no certificate was issued for --name {name:?}"),
        Error::OwnCertificate => anyhow!("--certificate: {error}"),
        _ => error.into(),
    }
}

/// An element of `trenza cert list --json`.
#[derive(Serialize)]
struct ListEntry {
    name: String,
    role: Option<String>,
    networks: Vec<IpNet>,
    /// In the format of RFC 3339.
    expiry: String,
    expired: bool,
    revoked: bool,
    serial_number: String,
    file: String,
}

impl ListEntry {
    fn new(record: Record) -> Result<Self> {
        let expiry = OffsetDateTime::from_unix_timestamp(record.not_after.as_secs().cast_signed())?;
        Ok(Self {
            name: record.name,
            role: record.role.map(|role| format!("{role:?}").to_lowercase()),
            networks: record.networks,
            expiry: expiry.format(&Rfc3339)?,
            expired: record.not_after < UnixTime::now(),
            revoked: record.is_revoked,
            serial_number: record.serial_number,
            file: record.path.display().to_string(),
        })
    }

    fn format_row(&self) -> [String; 6] {
        let state = match (self.revoked, self.expired) {
            (true, _) => "revoked",
            (false, true) => "expired",
            (false, false) => "valid",
        };
        [
            self.name.escape_debug().to_string(),
            self.role.as_deref().unwrap_or("unknown").to_owned(),
            join_networks(&self.networks),
            self.expiry.clone(),
            state.to_owned(),
            self.file.escape_debug().to_string(),
        ]
    }
}

fn list_certificates(
    directory: &AuthorityDirectory,
    is_json: bool,
    output: &mut Output,
) -> Result<()> {
    let [authority, _] = directory.get_pair_paths(None);
    fs_err::metadata(authority).context("run `trenza cert init` first")?;
    let (mut entries, mut damaged_count) = (Vec::new(), 0);
    for record in directory.list()? {
        match record {
            Ok(record) => entries.push(ListEntry::new(record)?),
            Err(error) => {
                damaged_count += 1;
                writeln!(output.warnings, "warning: {:#}", anyhow::Error::from(error))?;
            }
        }
    }
    let text = match is_json {
        true => serde_json::to_string_pretty(&entries)?,
        false => comfy_table::Table::new()
            .load_style(comfy_table::presets::NOTHING)
            .set_header(["Name", "Role", "Networks", "Expiry", "State", "File"])
            .add_rows(entries.iter().map(ListEntry::format_row))
            .trim_fmt(),
    };
    writeln!(output.text, "{text}")?;
    ensure!(
        damaged_count == 0,
        "the list lacks {damaged_count} damaged record(s)"
    );
    Ok(())
}

fn join_networks(networks: &[IpNet]) -> String {
    Vec::from_iter(networks.iter().map(IpNet::to_string)).join(", ")
}

fn write_pair(
    directory: &AuthorityDirectory,
    change: Change,
    name: Option<&str>,
    output: &mut Output,
) -> Result<()> {
    commit_change(change)?;
    let [certificate, key] = directory.get_pair_paths(name);
    let (certificate, key) = (certificate.display(), key.display());
    Ok(writeln!(output.text, "wrote {certificate} and {key}")?)
}

/// From here on the command ignores termination signals, which would leave a new key beside an old certificate.
pub fn commit_change(change: Change) -> Result<()> {
    for signal in [SIGHUP, SIGINT, SIGQUIT, SIGTERM] {
        signal_hook::flag::register(signal, Arc::default())?;
    }
    Ok(change.commit()?)
}
