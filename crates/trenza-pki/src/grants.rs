//! What an operator has granted and the server has yet to issue: tokens, and the terms of renewals.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ipnet::IpNet;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trenza_linux::trusted_path::{OFlags, open_path};

use crate::Error;
use crate::files::{list_entries, read_birth_time, read_text};

/// Holds a [`TokenGrant`] in `<token ID>.json` for each token.
pub(crate) const TOKEN_DIRECTORY: &str = "tokens";
/// Holds a [`RenewalGrant`] in `<name>.json` for each vehicle that has one.
pub(crate) const RENEWAL_DIRECTORY: &str = "renewals";

/// Networks that are reserved for a vehicle.
#[derive(Clone, Default, Deserialize, Serialize)]
pub(crate) struct Assignment {
    pub networks: Vec<IpNet>,
    /// When the validity of the latest other certificate with one of the addresses began.
    pub predecessor_start_s: u64,
}

#[derive(Deserialize, Serialize)]
pub(crate) struct TokenGrant {
    pub name: String,
    pub expiry_s: u64,
    pub assignment: Assignment,
    /// That of the certificate's [`Lineage`](trenza_proto::tls::Lineage). Release 0.5 wrote none.
    pub generation: Option<u64>,
    /// That of the file that `trenza cert token` wrote. No copy has it, and a copy may lack the token's use.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub birth_time: Option<Duration>,
}

impl TokenGrant {
    /// Whether `path`, from which this was read, is known to be another file than the original.
    pub fn is_copy(&self, path: &Path) -> std::io::Result<bool> {
        let birth_time = read_birth_time(&open_path(path, OFlags::RDONLY | OFlags::NONBLOCK)?);
        Ok((self.birth_time.zip(birth_time)).is_some_and(|(left, right)| left != right))
    }
}

#[derive(Default, Deserialize, Serialize)]
#[serde(default)]
pub(crate) struct RenewalGrant {
    /// Replaces the networks of the certificate that is renewed.
    pub assignment: Option<Assignment>,
    pub late: Option<LateRenewal>,
    /// Certificates whose revocation waits for their authority's key.
    pub barred_serial_numbers: Vec<String>,
}

/// Allows one renewal, until `expiry_s`, of a certificate that expired before `start_s`.
#[derive(Deserialize, Serialize)]
pub(crate) struct LateRenewal {
    pub record_id: String,
    pub start_s: u64,
    pub expiry_s: u64,
}

/// `None` if the file is absent.
pub(crate) fn read_grant<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, Error> {
    match read_text(path) {
        Ok(json) => {
            serde_json::from_str(&json).map_err(|error| Error::InvalidGrant(path.to_owned(), error))
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// A file of a directory of grants.
pub(crate) struct Entry<T> {
    pub path: PathBuf,
    pub stem: String,
    pub grant: T,
}

/// The grants in `directory`, with an error for each damaged one.
pub(crate) fn list_grants<T: DeserializeOwned>(
    directory: &Path,
) -> Result<impl Iterator<Item = Result<Entry<T>, Error>> + use<T>, Error> {
    Ok(list_entries(directory)?.into_iter().filter_map(|path| {
        let stem = path
            .file_name()?
            .to_str()?
            .strip_suffix(".json")?
            .to_owned();
        let grant = read_grant(&path).transpose()?;
        Some(grant.map(|grant| Entry { path, stem, grant }))
    }))
}
