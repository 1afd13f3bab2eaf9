//! What the spool needs from the kernel.
//!
//! Invariant: without any of it, the spool touches no file, and its error names what is missing.

use anyhow::{Context, Result, anyhow, ensure};
use trenza_linux::file::probe_file_calls;

/// Absent without `CONFIG_FILE_LOCKING`.
const LEASE_SETTING_PATH: &str = "/proc/sys/fs/leases-enable";

/// Fails if the kernel, or a seccomp filter, denies something that the spool needs. It accesses no disk.
pub fn ensure_spool_support() -> Result<()> {
    probe_file_calls().map_err(|(name, error)| anyhow!("the spool needs {name}(2): {error}"))?;
    std::os::unix::net::UnixStream::pair().context("the spool needs socketpair(2)")?;
    let setting = fs_err::read_to_string(LEASE_SETTING_PATH)
        .context("the spool needs procfs and fcntl(F_SETLEASE)")?;
    ensure!(
        setting.trim() != "0",
        "the spool needs fcntl(F_SETLEASE), but {LEASE_SETTING_PATH} is 0"
    );
    Ok(())
}
