//! Bypasses the caches of an NFS client (journal/cached-lookups-on-nfs.md).
//!
//! The client keeps the result of each lookup, also a negative one, until it next reads the attributes of
//! the parent directory, which takes up to a minute (nfs(5), "Directory entry caching").
//!
//! Invariant: a lookup on which a decision rests follows a revalidation of its parent directory, and so
//! sees every change that another host had made before.

use std::ffi::OsStr;
use std::fs::Metadata;
use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags, open, openat, readlinkat, statx};
use rustix::io::Errno;
use trenza_linux::trusted_path::SEARCH_FLAGS;

use super::open_directory::build_entry_path;

/// `MAXSYMLINKS` of Linux (path_resolution(7)).
const MAX_LINK_COUNT: usize = 40;
const FORCE_FLAGS: AtFlags = AtFlags::STATX_FORCE_SYNC
    .union(AtFlags::EMPTY_PATH)
    .union(AtFlags::SYMLINK_NOFOLLOW);

/// Costs one request to the server. A local file system ignores `AT_STATX_FORCE_SYNC`.
pub fn revalidate_directory(directory: impl AsFd) -> io::Result<()> {
    match statx(&directory, "", FORCE_FLAGS, StatxFlags::MTIME) {
        // Without statx(2), an open for reading does the same, unless the mount has `nocto`.
        Err(Errno::NOSYS | Errno::PERM) => {
            let path = build_entry_path(directory.as_fd(), "".as_ref());
            let _ = open(path, OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty());
            Ok(())
        }
        result => Ok(result.map(drop)?),
    }
}

/// Revalidates each directory that the resolution of `path` passes or ends in. It stops without an
/// error at an entry that cannot be opened, which the caller's own lookup then reports.
pub fn revalidate_path(path: &Path) -> io::Result<()> {
    revalidate_path_at(CWD, &std::path::absolute(path)?)
}

/// Like [`revalidate_path`], for a `path` that is relative to `directory`.
pub fn revalidate_path_at(directory: impl AsFd, path: &Path) -> io::Result<()> {
    if path.is_relative() {
        revalidate_directory(&directory)?;
    }
    revalidate_components(directory.as_fd(), path, &mut 0).map(drop)
}

/// Returns the directory at `path`, if there is one. It changes nothing, so it may follow any link.
fn revalidate_components(
    directory: BorrowedFd,
    path: &Path,
    link_count: &mut usize,
) -> io::Result<Option<OwnedFd>> {
    let flags = SEARCH_FLAGS | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    let mut current: Option<OwnedFd> = None;
    for name in path {
        let parent = current.as_ref().map_or(directory, OwnedFd::as_fd);
        current = match openat(parent, name, flags, Mode::empty()) {
            Ok(child) => revalidate_directory(&child).map(|()| Some(child))?,
            Err(Errno::NOTDIR | Errno::LOOP) if *link_count < MAX_LINK_COUNT => {
                let Ok(target) = readlinkat(parent, name, Vec::new()) else {
                    return Ok(None);
                };
                *link_count += 1;
                let target = Path::new(OsStr::from_bytes(target.as_bytes()));
                revalidate_components(parent, target, link_count)?
            }
            Err(Errno::NOENT | Errno::ACCESS | Errno::NOTDIR | Errno::LOOP) => None,
            // The caller's lookup could succeed from the cache.
            Err(error) => return Err(error.into()),
        };
        if current.is_none() {
            break;
        }
    }
    Ok(current)
}

/// Like [`Path::symlink_metadata`], with the present size and mtime of a file that another host writes.
pub fn read_current_metadata(path: &Path) -> io::Result<Metadata> {
    let _ = statx(CWD, path, FORCE_FLAGS, StatxFlags::BASIC_STATS);
    path.symlink_metadata()
}
