//! Invariant: a running process never reads half of a file, and no file changes before all of a request's
//! new contents are durable.

use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use tempfile::NamedTempFile;
use trenza::CredentialFiles;

use crate::Error;

pub(crate) const PRIVATE_MODE: u32 = 0o600;
pub(crate) const PUBLIC_MODE: u32 = 0o644;

/// New contents of files, under temporary names. Dropping it changes nothing.
#[derive(Default)]
#[must_use = "nothing changes until `commit`"]
pub struct Change(Vec<(PathBuf, NamedTempFile)>);

impl Change {
    pub(crate) fn stage_file(
        &mut self,
        path: PathBuf,
        content: &str,
        mode: u32,
    ) -> Result<(), Error> {
        let write = || {
            let mut file = NamedTempFile::new_in(get_directory(&path))?;
            file.write_all(content.as_bytes())?;
            file.as_file()
                .set_permissions(PermissionsExt::from_mode(mode))?;
            file.as_file().sync_all().map(|()| file)
        };
        let file = write().map_err(|error| Error::Write(path.clone(), error))?;
        self.0.push((path, file));
        Ok(())
    }

    /// Renames the files in order. The process should not end meanwhile, since that could leave a new key
    /// beside an old certificate.
    pub fn commit(self) -> Result<(), Error> {
        for (path, file) in self.0 {
            let replace = || {
                file.persist(&path)?;
                std::fs::File::open(get_directory(&path))?.sync_all()
            };
            replace().map_err(|error| Error::Write(path, error))?;
        }
        Ok(())
    }
}

fn get_directory(path: &Path) -> &Path {
    path.parent().unwrap_or(Path::new("."))
}

pub(crate) fn read_certificate(path: &Path) -> Result<CertificateDer<'static>, Error> {
    let text = fs_err::read_to_string(path)?;
    CertificateDer::from_pem_slice(text.trim_start_matches('\u{feff}').as_bytes())
        .map_err(|error| Error::InvalidPem(path.to_owned(), error))
}

pub(crate) fn read_lists(path: &Path) -> Result<Vec<CertificateRevocationListDer<'static>>, Error> {
    CredentialFiles::read_revocation_lists(path)
        .map_err(|error| Error::UnreadableList(path.to_owned(), error.into()))
}

/// The entries of `directory`, or none if it is absent.
pub(crate) fn list_entries(directory: &Path) -> Result<Vec<PathBuf>, Error> {
    if !fs_err::exists(directory)? {
        return Ok(Vec::new());
    }
    (fs_err::read_dir(directory)?.map(|entry| Ok(entry?.path()))).collect()
}
