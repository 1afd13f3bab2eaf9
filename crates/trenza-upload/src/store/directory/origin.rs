//! Distinguishes a store from its copy where neither a birth time nor a file handle does, as on FUSE
//! (journal/copy-without-birth-times.md).
//!
//! Invariant: no gateway changes the directory [`ORIGIN_PATH`] once it has its file, and no program can
//! set a ctime. Unlike a file's ctime, a directory's outlasts a backup that consists of hard links.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;

use serde::{Deserialize, Serialize};
use trenza_linux::trusted_path::{OFlags, SEARCH_FLAGS};

use super::ignore_not_found;
use super::root_directory::RootDirectory;

pub const ORIGIN_PATH: &str = ".trenza/origin";
/// Keeps the directory from a cleanup job that deletes empty ones.
pub const ORIGIN_FILE_NAME: &str = "keep";

/// The ctime of [`ORIGIN_PATH`], as seconds and nanoseconds. Part of the stored format.
#[derive(Clone, Copy, Deserialize, Serialize)]
pub struct OriginTime(i64, i64);

impl OriginTime {
    /// Returns `None` if the directory is absent.
    pub fn read(root: &RootDirectory) -> io::Result<Option<Self>> {
        let Some(directory) = ignore_not_found(root.open_entry(ORIGIN_PATH, SEARCH_FLAGS))? else {
            return Ok(None);
        };
        let metadata = directory.metadata()?;
        Ok(Some(Self(metadata.ctime(), metadata.ctime_nsec())))
    }

    /// Like [`Self::read`], and first creates the directory and its file if they are absent.
    pub fn read_or_create(root: &RootDirectory) -> io::Result<Option<Self>> {
        create_origin(root)?;
        Self::read(root)
    }

    /// A file system may cache nanoseconds that it does not store.
    pub fn matches(self, other: Self) -> bool {
        self.0 == other.0 && (self.1 == other.1 || self.1 == 0 || other.1 == 0)
    }
}

/// Returns the directory's file if this call has created it.
pub fn create_origin(root: &RootDirectory) -> io::Result<Option<File>> {
    let path = format!("{ORIGIN_PATH}/{ORIGIN_FILE_NAME}");
    if root.has_entry(&path)? {
        return Ok(None);
    }
    root.create_directories(ORIGIN_PATH.as_ref())?;
    let file = match root.open_entry(path, OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => None,
        file => Some(file?),
    };
    root.sync_directories(ORIGIN_PATH).map(|()| file)
}
