//! The system calls without which a directory store can give no receipt.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result, bail};
use rustix::fs::AtFlags;
use trenza_linux::file::check_write_errors;

/// Fails with the name of a call that the kernel or a sandbox does not offer. It does not access the
/// store, which may block.
pub fn ensure_system_calls() -> Result<()> {
    const PATH: &str = "/proc/thread-self/fd";
    let file = File::open(PATH).with_context(|| format!("a directory store needs {PATH}"))?;
    // The empty path and the directory make each call fail, or do nothing. Each entry uses the function
    // that the store does, since the call behind it depends on the architecture.
    for (name, result) in [
        (
            "fcntl",
            rustix::fs::fcntl_getfl(&file)
                .map(drop)
                .map_err(io::Error::from),
        ),
        ("fdatasync", file.sync_data()),
        ("flock", file.unlock()),
        (
            "fstatfs",
            rustix::fs::fstatvfs(&file)
                .map(drop)
                .map_err(io::Error::from),
        ),
        ("fsync", file.sync_all()),
        (
            "getdents64",
            fs::read_dir(PATH)
                .and_then(|mut entries| entries.next().transpose())
                .map(drop),
        ),
        ("linkat", fs::hard_link("", "")),
        ("mkdir or mkdirat", fs::create_dir("")),
        ("pread64", file.read_at(&mut [0], 0).map(drop)),
        ("pwrite64", file.write_at(&[0], 0).map(drop)),
        ("readlink or readlinkat", fs::read_link("").map(drop)),
        ("rename or renameat", fs::rename("", "")),
        (
            "renameat",
            rustix::fs::renameat(&file, "", &file, "").map_err(io::Error::from),
        ),
        (
            "statfs",
            rustix::fs::statvfs("").map(drop).map_err(io::Error::from),
        ),
        ("sync_file_range", check_write_errors(&file)),
        ("unlink or unlinkat", fs::remove_file("")),
        (
            "unlinkat",
            rustix::fs::unlinkat(&file, "", AtFlags::empty()).map_err(io::Error::from),
        ),
    ] {
        // Any other error is about the arguments, and so shows that the call exists.
        if let Err(error) = result
            && matches!(
                error.raw_os_error(),
                Some(libc::ENOSYS | libc::EPERM | libc::EACCES)
            )
        {
            bail!("a directory store needs the system call {name}, which fails: {error}");
        }
    }
    Ok(())
}
