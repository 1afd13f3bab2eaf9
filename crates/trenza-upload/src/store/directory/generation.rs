//! Each gateway's counter in the store. A snapshot or a disk's clone has a valid ID file, and only
//! these counters distinguish it from its original (journal/receipts-from-the-original-of-a-clone.md).
//!
//! Invariant: a generation is durable in the store before its gateway records or announces it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use super::ignore_not_found;
use super::root_directory::RootDirectory;

pub const GENERATION_DIRECTORY: &str = ".trenza/generations";

/// Returns 0 if `root` has no readable generation for `marker`.
pub fn read_generation(root: &RootDirectory, marker: &[u8]) -> io::Result<u64> {
    let bytes = ignore_not_found(fs::read(build_path(root, marker)))?.unwrap_or_default();
    Ok(String::from_utf8_lossy(&bytes).trim().parse().unwrap_or(0))
}

/// Overwrites a fixed number of digits, which is atomic and needs no free block.
pub fn write_generation(root: &RootDirectory, marker: &[u8], generation: u64) -> io::Result<()> {
    root.create_directories(GENERATION_DIRECTORY.as_ref())?;
    let mut options = File::options();
    let mut file = (options.write(true).create(true)).open(build_path(root, marker))?;
    file.write_all(format!("{generation:020}\n").as_bytes())?;
    file.sync_all()?;
    File::open(root.join(GENERATION_DIRECTORY))?.sync_all()
}

fn build_path(root: &RootDirectory, marker: &[u8]) -> PathBuf {
    root.join(GENERATION_DIRECTORY).join(hex::encode(marker))
}
