//! Whether a process can still write to a file.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;

use anyhow::{Context, Result};

/// Whether any process has `file` open for writing, or mapped from such a descriptor. On overlayfs, a
/// mapping holds only the upper layer's file, so the caller must ask about that too.
pub fn has_writer(file: &File) -> Result<bool> {
    is_read_lease_refused(file).context(
        "fcntl(F_SETLEASE) cannot tell whether the file is still being written: the agent must own \
         it or have CAP_LEASE, on a local file system",
    )
}

/// The kernel refuses a read lease on a file that is open for writing (fcntl(2)).
fn is_read_lease_refused(file: &File) -> io::Result<bool> {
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
    match run_fcntl(libc::F_SETLEASE, libc::F_RDLCK) {
        Ok(()) => run_fcntl(libc::F_SETLEASE, libc::F_UNLCK).map(|()| false),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(true),
        Err(error) => Err(error),
    }
}
