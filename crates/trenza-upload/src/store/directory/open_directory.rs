//! A directory below a store's root, which its user can replace with a link at any time.
//!
//! Invariant: each change of the store names one entry of such a directory, and follows no link at that
//! entry. So a gateway that runs as root changes nothing outside the store (journal/links-in-a-store.md).

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::path::{Path, PathBuf};

use rustix::fs::{Mode, mkdirat, openat};
use rustix::io::Errno;
use trenza_linux::trusted_path::{OFlags, SEARCH_FLAGS, open_path, open_path_at};

use super::revalidation::revalidate_path_at;

/// An open with these follows no link. It has no `O_NONBLOCK`, which would fail at a file server's lease.
const FILE_FLAGS: OFlags = OFlags::NOFOLLOW.union(OFlags::CLOEXEC);

pub struct OpenDirectory(File);

impl OpenDirectory {
    /// Unlike the other constructors, it may use an outdated entry of an NFS client's cache.
    pub fn open(path: &Path) -> io::Result<Self> {
        open_path(path, SEARCH_FLAGS).map(Self)
    }

    pub fn open_at(parent: impl AsFd, relative_path: impl AsRef<Path>) -> io::Result<Self> {
        revalidate_path_at(&parent, relative_path.as_ref())?;
        open_path_at(parent, relative_path.as_ref(), SEARCH_FLAGS).map(Self)
    }

    /// Like [`Self::open_at`], and first creates the missing directories.
    pub fn create_at(parent: BorrowedFd, relative_path: impl AsRef<Path>) -> io::Result<Self> {
        match Self::open_at(parent, &relative_path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => return result,
        }
        let mut directory = Self::open_at(parent, ".")?;
        for name in relative_path.as_ref() {
            directory.create_subdirectory(name)?;
            directory = Self::open_at(&directory, name)?;
        }
        Ok(directory)
    }

    /// Returns false if `name` exists.
    pub fn create_subdirectory(&self, name: impl AsRef<Path>) -> io::Result<bool> {
        match mkdirat(self, name.as_ref(), Mode::from(0o777)) {
            Err(Errno::EXIST) => Ok(false),
            result => Ok(result.map(|()| true)?),
        }
    }

    pub fn open_file(&self, name: &str, flags: OFlags) -> io::Result<File> {
        Ok(openat(self, name, flags | FILE_FLAGS, Mode::empty())?.into())
    }

    /// For calls that follow no link at `name`. The result is valid until `self` is dropped.
    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        build_entry_path(self.as_fd(), name.as_ref())
    }
}

impl AsFd for OpenDirectory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

pub fn build_entry_path(directory: BorrowedFd, name: &Path) -> PathBuf {
    Path::new(&format!("/proc/thread-self/fd/{}", directory.as_raw_fd())).join(name)
}

/// Opens the file at a `path` from [`OpenDirectory::join`].
pub fn open_file(path: impl AsRef<Path>, flags: OFlags) -> io::Result<File> {
    Ok(rustix::fs::open(path.as_ref(), flags | FILE_FLAGS, Mode::empty())?.into())
}
