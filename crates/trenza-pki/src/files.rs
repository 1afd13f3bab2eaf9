//! Invariants: a running process never reads half of a file; no file changes before all of a request's new
//! contents are durable; and root follows no link that the directory's owner has placed.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{AtFlags, Dir, Mode, mkdirat, openat, renameat, unlinkat};
use rustix::io::Errno;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer};
use serde::Serialize;
use trenza::CredentialFiles;
use trenza_linux::trusted_path::{self, OFlags};

use crate::Error;

/// The permissions of a file with a secret.
pub const PRIVATE_MODE: u32 = 0o600;
/// The permissions of any other file.
pub const PUBLIC_MODE: u32 = 0o644;

/// New contents of files, under temporary names. Dropping it changes nothing.
#[derive(Default)]
#[must_use = "nothing changes until `commit`"]
pub struct Change(Vec<(PathBuf, Option<StagedFile>)>);

/// Dropping it removes the file, unless that was renamed.
struct StagedFile {
    directory: File,
    name: OsString,
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        let _ = unlinkat(&self.directory, &self.name, AtFlags::empty());
    }
}

impl Change {
    /// Writes `content` durably, under a temporary name beside `path`.
    pub fn stage_file(&mut self, path: PathBuf, content: &str, mode: u32) -> Result<(), Error> {
        self.stage_content(path, |_| Ok(content), mode)
    }

    /// Like [`Self::stage_file`], for content that depends on the new file.
    pub(crate) fn stage_content<T: AsRef<str>>(
        &mut self,
        path: PathBuf,
        build_content: impl FnOnce(&File) -> io::Result<T>,
        mode: u32,
    ) -> Result<(), Error> {
        let write = || {
            let staged = StagedFile {
                directory: open_directory(get_directory(&path))?,
                name: format!(".tmp{:016x}", rand::random::<u64>()).into(),
            };
            let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
            let mut file = File::from(openat(
                &staged.directory,
                &staged.name,
                flags,
                Mode::from(PRIVATE_MODE),
            )?);
            inherit_owner(&file, &staged.directory)?;
            file.write_all(build_content(&file)?.as_ref().as_bytes())?;
            file.set_permissions(PermissionsExt::from_mode(mode))?;
            file.sync_all().map(|()| staged)
        };
        let staged = write().map_err(|error| Error::Write(path.clone(), error))?;
        self.0.push((path, Some(staged)));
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
        for (path, staged) in self.0 {
            let replace = || match &staged {
                Some(StagedFile { directory, name }) => {
                    renameat(directory, name, directory, get_name(&path))?;
                    directory.sync_all()
                }
                None => {
                    let directory = open_directory(get_directory(&path))?;
                    unlinkat(&directory, get_name(&path), AtFlags::empty())?;
                    directory.sync_all()
                }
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

fn get_name(path: &Path) -> &OsStr {
    path.file_name().unwrap_or_default()
}

fn describe_error(action: &str, path: &Path, error: io::Error) -> io::Error {
    io::Error::new(
        error.kind(),
        format!("cannot {action} {}: {error}", path.display()),
    )
}

pub(crate) fn open_directory(path: &Path) -> io::Result<File> {
    trusted_path::open_path(path, OFlags::RDONLY | OFlags::DIRECTORY)
        .map_err(|error| describe_error("open", path, error))
}

/// The file's text. Bytes that are not UTF-8 are replaced.
pub fn read_text(path: &Path) -> io::Result<String> {
    let content =
        trusted_path::read_file(path).map_err(|error| describe_error("read", path, error))?;
    Ok(String::from_utf8_lossy(&content).into_owned())
}

/// Since the Unix epoch. `None` if the file system has no birth times.
pub(crate) fn read_birth_time(file: &File) -> Option<Duration> {
    let time = file.metadata().ok()?.created().ok()?;
    time.duration_since(UNIX_EPOCH).ok()
}

/// Gives what root has just created to the owner of its directory, as whom the certificate server runs.
fn inherit_owner(file: &File, directory: &File) -> io::Result<()> {
    let owner = directory.metadata()?.uid();
    if owner != 0 && file.metadata()?.uid() == 0 {
        fchown(file, Some(owner), None)?;
    }
    Ok(())
}

/// Makes the name `path` durable.
pub fn sync_parent(path: &Path) -> io::Result<()> {
    open_directory(get_directory(path))?.sync_all()
}

/// Creates the directory of `path` and its ancestors durably, unless they exist.
pub fn create_parent(path: &Path) -> Result<(), Error> {
    let directory = get_directory(path);
    if !directory.is_dir() {
        create_parent(directory)?;
        trusted_path::create_directories(directory)
            .map_err(|error| Error::Write(directory.to_owned(), error))?;
        sync_parent(directory)?;
    }
    Ok(())
}

/// Makes sure that the directory exists durably, inside one that exists.
pub(crate) fn create_directory(path: &Path) -> Result<(), Error> {
    let create = || {
        let parent = open_directory(get_directory(path))?;
        match mkdirat(&parent, get_name(path), Mode::from(0o777)) {
            // Whoever has created it may have ended before the sync.
            Err(Errno::EXIST) => {}
            result => {
                result?;
                let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::NOFOLLOW;
                let created = trusted_path::open_path_at(&parent, get_name(path).as_ref(), flags)?;
                inherit_owner(&created, &parent)?;
            }
        }
        parent.sync_all()
    };
    create().map_err(|error| Error::Write(path.to_owned(), error))
}

pub(crate) fn is_pem_file(path: &Path) -> bool {
    path.extension() == Some("pem".as_ref())
}

/// There is at least one.
pub(crate) fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let text = read_text(path)?;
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
    CredentialFiles::parse_revocation_lists(path, trusted_path::read_file(path))
        .map_err(|error| Error::UnreadableList(path.to_owned(), error.into()))
}

/// The entries of `directory`, or none if it is absent.
pub(crate) fn list_entries(directory: &Path) -> Result<Vec<PathBuf>, Error> {
    let entries = match open_directory(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        result => Dir::new(result?),
    };
    let entries = entries.and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let entries = entries.map_err(|error| describe_error("list", directory, error.into()))?;
    let names = (entries.iter()).map(|entry| OsStr::from_bytes(entry.file_name().to_bytes()));
    let names = names.filter(|name| *name != "." && *name != "..");
    Ok(names.map(|name| directory.join(name)).collect())
}
