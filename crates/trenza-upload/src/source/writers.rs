//! Whether a process can still write to a file.

use std::fs::File;

use anyhow::{Context, Result};
use trenza_linux::file::is_read_lease_refused;

/// Whether any process has `file` open for writing, or mapped from such a descriptor. On overlayfs, a
/// mapping holds only the upper layer's file, so the caller must ask about that too.
pub fn has_writer(file: &File) -> Result<bool> {
    is_read_lease_refused(file).context(
        "fcntl(F_SETLEASE) cannot tell whether the file is still being written: the agent must own \
         it or have CAP_LEASE, on a local file system",
    )
}
