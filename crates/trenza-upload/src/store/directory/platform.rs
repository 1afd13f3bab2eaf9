//! The system calls without which a directory store can give no receipt.

use std::fs::File;
use std::io;

use anyhow::{Context, Result, bail};
use trenza_linux::file::check_write_errors;

/// Fails with the name of a call that the kernel or a sandbox does not offer. It does not access the
/// store, which may block.
pub fn ensure_system_calls() -> Result<()> {
    const PATH: &str = "/proc/thread-self/fd";
    let file = File::open(PATH).with_context(|| format!("a directory store needs {PATH}"))?;
    let statistics = rustix::fs::fstatvfs(&file);
    for (name, result) in [
        ("flock", file.unlock()),
        ("fstatfs", statistics.map(drop).map_err(io::Error::from)),
        ("fsync", file.sync_all()),
        ("linkat", std::fs::hard_link("", "")),
        ("sync_file_range", check_write_errors(&file)),
    ] {
        // Any other error is about the arguments, and so shows that the call exists.
        if let Err(error) = result
            && matches!(error.raw_os_error(), Some(libc::ENOSYS | libc::EPERM))
        {
            bail!("a directory store needs the system call {name}, which fails: {error}");
        }
    }
    Ok(())
}
