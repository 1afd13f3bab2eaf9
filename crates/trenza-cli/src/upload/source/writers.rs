//! Whether a process can still write to a file.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;

use anyhow::{Context, Result};

use super::mappings::{MappedAccess, find_mapped_access};

/// Whether any process has `file` open for writing, or mapped from such a descriptor.
pub fn has_writer(file: &File) -> Result<bool> {
    let is_open = is_open_for_writing(file).context(
        "cannot tell whether the file is still being written: the agent must own it or have \
         CAP_LEASE, on a local file system",
    )?;
    Ok(is_open || (is_on_overlayfs(file)? && find_mapped_access(file)? == MappedAccess::Write))
}

/// Like [`has_writer`], but on overlayfs a mapping does not count.
pub fn is_open_for_writing(file: &File) -> io::Result<bool> {
    is_lease_refused(file, libc::F_RDLCK)
}

/// Whether the file is open other than as `file`. On overlayfs, a mapping does not count.
pub fn has_other_descriptor(file: &File) -> io::Result<bool> {
    is_lease_refused(file, libc::F_WRLCK)
}

/// On overlayfs, a mapping holds the upper layer's inode, which the lease does not cover.
pub fn is_on_overlayfs(file: &File) -> io::Result<bool> {
    Ok(rustix::fs::fstatfs(file)?.f_type == libc::OVERLAYFS_SUPER_MAGIC)
}

/// The kernel refuses a read lease on a file that is open for writing, and a write lease on one that has
/// any other descriptor (fcntl(2)). Fails unless this process owns the file or has `CAP_LEASE`.
fn is_lease_refused(file: &File, lease_type: libc::c_int) -> io::Result<bool> {
    /// From `<asm-generic/fcntl.h>`; the libc crate lacks it.
    const F_SETSIG: libc::c_int = 10;
    let run_fcntl = |command, argument: libc::c_int| {
        // SAFETY: the descriptor is open, and these commands take an integer argument.
        match unsafe { libc::fcntl(file.as_raw_fd(), command, argument) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    };
    // A writer that arrives during the lease raises a signal. The default, SIGIO, would
    // terminate the process, whereas SIGURG is ignored.
    run_fcntl(F_SETSIG, libc::SIGURG)?;
    match run_fcntl(libc::F_SETLEASE, lease_type) {
        Ok(()) => run_fcntl(libc::F_SETLEASE, libc::F_UNLCK).map(|()| false),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(true),
        Err(error) => Err(error),
    }
}
