//! What the spool needs from the kernel.
//!
//! Invariant: without any of it, the spool touches no file, and its error names what is missing.

use std::io;

use anyhow::{Context, Result, bail, ensure};

/// The calls that the rest of the agent does not need. Each takes a descriptor as its first argument.
const SYSTEM_CALLS: [(&str, libc::c_long); 5] = [
    ("fdatasync", libc::SYS_fdatasync),
    ("fstatfs", libc::SYS_fstatfs),
    ("fsync", libc::SYS_fsync),
    ("getdents64", libc::SYS_getdents64),
    ("syncfs", libc::SYS_syncfs),
];
/// Absent without `CONFIG_FILE_LOCKING`.
const LEASE_SETTING_PATH: &str = "/proc/sys/fs/leases-enable";

/// Fails if the kernel, or a seccomp filter, denies something that the spool needs. It accesses no disk.
pub fn ensure_spool_support() -> Result<()> {
    const INVALID_DESCRIPTOR: libc::c_int = -1;
    for (name, number) in SYSTEM_CALLS {
        // SAFETY: the call fails with EBADF before it uses another argument.
        unsafe { libc::syscall(number, INVALID_DESCRIPTOR, 0usize, 0usize) };
        ensure_call_exists(name)?;
    }
    // SAFETY: the call takes no pointer. Its number depends on the architecture.
    unsafe { libc::sync_file_range(INVALID_DESCRIPTOR, 0, 0, 0) };
    ensure_call_exists("sync_file_range")?;
    // SAFETY: this command takes an integer argument.
    unsafe { libc::fcntl(INVALID_DESCRIPTOR, libc::F_SETLEASE, libc::F_RDLCK) };
    ensure_call_exists("F_SETLEASE of fcntl")?;
    std::os::unix::net::UnixStream::pair().context("the spool needs socketpair(2)")?;
    let setting = fs_err::read_to_string(LEASE_SETTING_PATH)
        .context("the spool needs procfs and fcntl(F_SETLEASE)")?;
    ensure!(
        setting.trim() != "0",
        "the spool needs fcntl(F_SETLEASE), but {LEASE_SETTING_PATH} is 0"
    );
    Ok(())
}

/// Judges the `errno` of the call `name`, which has just been given an invalid descriptor.
fn ensure_call_exists(name: &str) -> Result<()> {
    let error = io::Error::last_os_error();
    if let Some(libc::ENOSYS | libc::EPERM | libc::EACCES | libc::EOPNOTSUPP) = error.raw_os_error()
    {
        bail!("the spool needs {name}(2): {error}");
    }
    Ok(())
}
