//! Finds a btrfs file system in sysfs.

use std::fs::File;
use std::path::{Path, PathBuf};

use trenza_linux::file::read_btrfs_uuid;

/// Returns `/sys/fs/btrfs/<UUID>`, or `None` if `directory` is on another file system.
pub fn find_sysfs_directory(directory: &File) -> Option<PathBuf> {
    let digits = hex::encode(read_btrfs_uuid(directory)?);
    let uuid = [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]);
    Some(Path::new("/sys/fs/btrfs").join(uuid.join("-")))
}
