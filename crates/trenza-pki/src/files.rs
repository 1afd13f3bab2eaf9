//! Invariant: a running process never reads half of a file, and no file changes before all of a request's
//! new contents are durable.

use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, lchown};
use std::path::{Path, PathBuf};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use serde::Serialize;
use tempfile::NamedTempFile;
use trenza::CredentialFiles;

use crate::Error;

/// The permissions of a file with a secret.
pub const PRIVATE_MODE: u32 = 0o600;
/// The permissions of any other file.
pub const PUBLIC_MODE: u32 = 0o644;

/// New contents of files, under temporary names. Dropping it changes nothing.
#[derive(Default)]
#[must_use = "nothing changes until `commit`"]
pub struct Change(Vec<(PathBuf, Option<NamedTempFile>)>);

impl Change {
    /// Writes `content` durably, under a temporary name beside `path`.
    pub fn stage_file(&mut self, path: PathBuf, content: &str, mode: u32) -> Result<(), Error> {
        let write = || {
            let mut file = NamedTempFile::new_in(get_directory(&path))?;
            inherit_owner(file.path())?;
            file.write_all(content.as_bytes())?;
            file.as_file()
                .set_permissions(PermissionsExt::from_mode(mode))?;
            file.as_file().sync_all().map(|()| file)
        };
        let file = write().map_err(|error| Error::Write(path.clone(), error))?;
        self.0.push((path, Some(file)));
        Ok(())
    }

    pub(crate) fn stage_json(
        &mut self,
        path: PathBuf,
        value: &impl Serialize,
        mode: u32,
    ) -> Result<(), Error> {
        let json = serde_json::to_string(value).map_err(io::Error::other)?;
        self.stage_file(path, &(json + "\n"), mode)
    }

    /// Makes the commit remove the existing file at `path`.
    pub fn stage_removal(&mut self, path: PathBuf) {
        self.0.push((path, None));
    }

    /// Renames the files in order. The process should not end meanwhile, since that could leave a new key
    /// beside an old certificate.
    pub fn commit(self) -> Result<(), Error> {
        for (path, file) in self.0 {
            let replace = || {
                match file {
                    Some(file) => drop(file.persist(&path)?),
                    None => std::fs::remove_file(&path)?,
                }
                sync_parent(&path)
            };
            replace().map_err(|error| Error::Write(path, error))?;
        }
        Ok(())
    }
}

fn get_directory(path: &Path) -> &Path {
    (path
        .parent()
        .filter(|parent| !parent.as_os_str().is_empty()))
    .unwrap_or(Path::new("."))
}

/// Gives what root has just created to the owner of its directory, as whom the certificate server runs.
fn inherit_owner(path: &Path) -> io::Result<()> {
    let owner = get_directory(path).metadata()?.uid();
    if owner != 0 && path.symlink_metadata()?.uid() == 0 {
        lchown(path, Some(owner), None)?;
    }
    Ok(())
}

pub(crate) fn sync_parent(path: &Path) -> io::Result<()> {
    std::fs::File::open(get_directory(path))?.sync_all()
}

/// Creates the directory durably, unless it exists.
pub fn create_directory(path: &Path) -> Result<(), Error> {
    if !path.is_dir() {
        create_directory(get_directory(path))?;
        fs_err::create_dir_all(path)?;
        inherit_owner(path)?;
        sync_parent(path)?;
    }
    Ok(())
}

pub(crate) fn is_pem_file(path: &Path) -> bool {
    path.extension() == Some("pem".as_ref())
}

/// There is at least one.
pub(crate) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let text = fs_err::read_to_string(path)?;
    let certificates =
        CertificateDer::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes());
    match certificates.collect::<Result<Vec<_>, _>>() {
        Ok(certificates) if certificates.is_empty() => {
            Err(rustls::pki_types::pem::Error::NoItemsFound)
        }
        result => result,
    }
    .map_err(|error| Error::InvalidPem(path.to_owned(), error))
}

pub(crate) fn read_certificate(path: &Path) -> Result<CertificateDer<'static>, Error> {
    Ok(read_certificates(path)?.remove(0))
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
