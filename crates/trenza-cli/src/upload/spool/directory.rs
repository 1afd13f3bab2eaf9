//! Access to an open directory in which other users can replace any entry with a symbolic link.

use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::Result;
use rustix::fs::{AtFlags, CWD, StatxFlags, fstatfs, statx};

use crate::upload::source::{Fingerprint, SourceFile, get_change_time};

/// Holds a saved file during its last check, where no producer can open or replace it.
pub const REMOVAL_DIRECTORY: &str = ".trenza-removing";

/// The time since the Unix epoch at which an inode was created, in seconds and nanoseconds.
pub type BirthTime = (u64, u32);

/// The metadata that tells the versions of a file apart.
#[derive(Clone, Copy, PartialEq)]
pub struct FileState {
    pub fingerprint: Fingerprint,
    /// `None` if the file system does not store it.
    pub birth_time: Option<BirthTime>,
    pub change_time: (i64, i64),
    pub is_regular: bool,
}

impl From<&Metadata> for FileState {
    fn from(metadata: &Metadata) -> Self {
        let birth_time =
            (metadata.created().ok()).and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Self {
            fingerprint: Fingerprint::from(metadata),
            birth_time: birth_time.map(|time| (time.as_secs(), time.subsec_nanos())),
            change_time: get_change_time(metadata),
            is_regular: metadata.is_file(),
        }
    }
}

/// A directory's entries. The state is `None` if `stat` fails, as for a damaged inode.
pub type Listing = Vec<(OsString, Option<FileState>)>;

/// Stays the same directory when another is mounted or renamed over its path.
pub struct Directory(File);

impl Directory {
    pub fn open(path: &Path) -> io::Result<Self> {
        open_with_flags(path, libc::O_DIRECTORY).map(Self)
    }

    /// Fails with `ENOTDIR` if `name` is a symbolic link.
    pub fn open_subdirectory(&self, name: &str) -> io::Result<Self> {
        open_with_flags(&self.join(name), libc::O_DIRECTORY | libc::O_NOFOLLOW).map(Self)
    }

    /// Opens the entry `name` for reading, without following a link or waiting for a FIFO's writer.
    pub fn open_file(&self, name: impl AsRef<Path>) -> io::Result<File> {
        let result = open_with_flags(&self.join(name), libc::O_NOFOLLOW | libc::O_NONBLOCK);
        result.map_err(|error| match error.raw_os_error() {
            Some(libc::ELOOP) => io::Error::other("symbolic links are not followed"),
            _ => error,
        })
    }

    /// Opens the entry `name` itself, even a symbolic link, for [`Self::locate_entry`].
    pub fn open_entry(&self, name: &str) -> io::Result<File> {
        open_with_flags(&self.join(name), libc::O_PATH | libc::O_NOFOLLOW)
    }

    /// Returns the directory and the name to which `entry` was last renamed. The caller must check
    /// the entry there, because it may have been deleted, or its path may have changed again.
    pub fn locate_entry(entry: &File) -> Option<(Self, OsString)> {
        let path = fs::read_link(format!("/proc/self/fd/{}", entry.as_raw_fd())).ok()?;
        Some((Self::open(path.parent()?).ok()?, path.file_name()?.into()))
    }

    pub fn open_source(&self, name: impl AsRef<Path>) -> Result<SourceFile> {
        SourceFile::from_file(self.open_file(&name)?, name.as_ref())
    }

    /// The path of the entry `name`. It is valid only while `self` exists.
    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        PathBuf::from(format!("/proc/self/fd/{}", self.0.as_raw_fd())).join(name)
    }

    pub fn get_file(&self) -> &File {
        &self.0
    }

    /// Whether `path` leads to this directory, through the same mount.
    pub fn is_at(&self, path: &Path) -> bool {
        let read_id = |path: &Path| {
            let mask = StatxFlags::INO | StatxFlags::MNT_ID;
            let status = statx(CWD, path, AtFlags::empty(), mask).ok()?;
            let device = (status.stx_dev_major, status.stx_dev_minor);
            Some((status.stx_mnt_id, device, status.stx_ino))
        };
        read_id(path).is_some_and(|id| Some(id) == read_id(&self.join(".")))
    }

    /// Whether a power loss removes every file, and so leaves no truncated one.
    pub fn is_in_memory(&self) -> bool {
        fstatfs(&self.0).is_ok_and(|status| status.f_type == libc::TMPFS_MAGIC)
    }

    pub fn read_state(&self, name: &str) -> Option<FileState> {
        Some(FileState::from(&self.join(name).symlink_metadata().ok()?))
    }

    pub fn list_entries(&self) -> io::Result<Listing> {
        let mut entries = Listing::new();
        for entry in fs::read_dir(self.join("."))? {
            let entry = entry?;
            match entry.metadata() {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => entries.push((entry.file_name(), result.as_ref().ok().map(Into::into))),
            }
        }
        Ok(entries)
    }
}

fn open_with_flags(path: &Path, flags: libc::c_int) -> io::Result<File> {
    File::options().read(true).custom_flags(flags).open(path)
}
