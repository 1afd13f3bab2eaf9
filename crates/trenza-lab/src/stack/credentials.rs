//! Certificates for one run: P-256, from one authority, for mutual TLS.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use trenza::CredentialFiles;
use trenza_proto::pki::{Authority, Role};
use trenza_proto::tls::Credentials;

pub const SERVER_NAME: &str = "gateway.test";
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
        fs::write(
            pki.locate_files(SERVER_NAME).ca,
            authority.certificate_pem(),
        )?;
        let vehicles =
            (0..vehicle_count).map(|index| (Role::Vehicle, Self::format_vehicle_name(index)));
        for (role, name) in vehicles.chain([(Role::Gateway, SERVER_NAME.into())]) {
            let (issued, files) = (
                authority.issue(role, &name, VALIDITY)?,
                pki.locate_files(&name),
            );
            fs::write(files.certificate, issued.certificate_pem)?;
            let mut key_file = File::options()
                .write(true)
                .create_new(true)
                .mode(0o600)
                .open(files.private_key)?;
            key_file.write_all(issued.private_key_pem.as_bytes())?;
        }
        Ok(pki)
    }

    pub(super) fn format_vehicle_name(index: usize) -> String {
        format!("vehicle-{index}")
    }

    pub(super) fn locate_files(&self, name: &str) -> CredentialFiles {
        CredentialFiles {
            ca: self.directory.join("pki/ca.pem"),
            certificate: self.directory.join(format!("pki/{name}.pem")),
            private_key: self.directory.join(format!("pki/{name}.key")),
            revocation_list: None,
        }
    }

    pub(super) fn load_credentials(&self, name: &str) -> Result<Credentials> {
        Ok(self.locate_files(name).load()?)
    }
}
