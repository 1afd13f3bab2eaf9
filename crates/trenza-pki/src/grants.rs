//! What an operator has granted and the server has yet to issue: tokens, and the terms of renewals.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use ipnet::IpNet;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::files::{list_entries, read_text};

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
