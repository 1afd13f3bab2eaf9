//! Each gateway's counter in the store. A snapshot or a disk's clone has a valid ID file, and only
//! these counters distinguish it from its original (journal/receipts-from-the-original-of-a-clone.md).
//!
//! Invariant: a generation is durable in the store before its gateway records or announces it.

use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use rustix::fs::OFlags;

use super::ignore_not_found;
use super::root_directory::RootDirectory;

pub const GENERATION_DIRECTORY: &str = ".trenza/generations";
/// Bounds the memory for a damaged file.
const MAX_LENGTH: u64 = 64;

/// Returns 0 if `root` has no readable generation for `marker`.
pub fn read_generation(root: &RootDirectory, marker: &[u8]) -> io::Result<u64> {
    let mut bytes = Vec::new();
    if let Some(file) = ignore_not_found(root.open_entry(build_path(marker), OFlags::RDONLY))? {
        file.take(MAX_LENGTH).read_to_end(&mut bytes)?;
    }
    Ok(String::from_utf8_lossy(&bytes).trim().parse().unwrap_or(0))
}

/// Overwrites a fixed number of digits, which is atomic and needs no free block.
pub fn write_generation(root: &RootDirectory, marker: &[u8], generation: u64) -> io::Result<()> {
    root.create_directories(GENERATION_DIRECTORY.as_ref())?;
    let mut file = root.open_entry(build_path(marker), OFlags::WRONLY | OFlags::CREATE)?;
    file.write_all(format!("{generation:020}\n").as_bytes())?;
    file.sync_all()?;
    root.open_entry(GENERATION_DIRECTORY, OFlags::DIRECTORY)?
        .sync_all()
}

fn build_path(marker: &[u8]) -> PathBuf {
    Path::new(GENERATION_DIRECTORY).join(hex::encode(marker))
}
