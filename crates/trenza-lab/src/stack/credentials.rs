//! Certificates for one run: P-256, from one authority, for mutual TLS.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use trenza::CredentialFiles;
use trenza_proto::pki::{Authority, Role};
use trenza_proto::tls::Credentials;

use crate::credentials::{locate_credentials, write_credentials};
pub use crate::fleet::GATEWAY_NAME as SERVER_NAME;

const VALIDITY: Duration = Duration::from_secs(86_400);

/// A directory of PEM files, which every process of a run reads.
#[derive(Clone, Debug, Deserialize, Serialize)]
pub struct Pki {
    /// The files are in its subdirectory `pki`.
    pub(super) directory: PathBuf,
}

impl Pki {
    /// Writes an authority, a server certificate and `vehicle_count` vehicle certificates.
    pub fn generate(directory: &Path, vehicle_count: usize) -> Result<Self> {
        let pki = Self {
            directory: directory.into(),
        };
        fs::create_dir(directory.join("pki"))?;
        let authority = Authority::generate()?;
        let vehicles =
            (0..vehicle_count).map(|index| (Role::Vehicle, Self::format_vehicle_name(index)));
        for (role, name) in vehicles.chain([(Role::Gateway, SERVER_NAME.into())]) {
            write_credentials(
                &pki.locate_files(&name),
                &authority,
                &authority.issue(role, &name, VALIDITY)?,
            )?;
        }
        Ok(pki)
    }

    pub(super) fn format_vehicle_name(index: usize) -> String {
        format!("vehicle-{index}")
    }

    pub(super) fn locate_files(&self, name: &str) -> CredentialFiles {
        locate_credentials(&self.directory.join("pki"), name)
    }

    pub(super) fn load_credentials(&self, name: &str) -> Result<Credentials> {
        Ok(self.locate_files(name).load()?)
    }
}
