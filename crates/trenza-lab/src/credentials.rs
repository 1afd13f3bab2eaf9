//! Credentials as files, for the processes that a run starts.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use trenza::CredentialFiles;
use trenza_proto::pki::{Authority, Issued};

/// Where the credentials of `name` are in `directory`.
pub fn locate_credentials(directory: &Path, name: &str) -> CredentialFiles {
    CredentialFiles {
        ca: directory.join("ca.pem"),
        certificate: directory.join(format!("{name}.pem")),
        private_key: directory.join(format!("{name}.key")),
        revocation_list: None,
    }
}

/// Writes the certificate of `authority`, and the certificate and key in `issued`.
pub fn write_credentials(
    files: &CredentialFiles,
    authority: &Authority,
    issued: &Issued,
) -> io::Result<()> {
    fs::write(&files.ca, authority.certificate_pem())?;
    fs::write(&files.certificate, &issued.certificate_pem)?;
    let mut key_file = File::options()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(&files.private_key)?;
    key_file.write_all(issued.private_key_pem.as_bytes())
}
