//! Each gateway's counter in the store. A snapshot or a disk's clone has a valid ID file, and only
//! these counters distinguish it from its original (journal/receipts-from-the-original-of-a-clone.md).
//!
//! Invariant: a generation is durable in the store before its gateway records or announces it, and each
//! receipt follows a recorded generation that began after its file was durable.

use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};

use rustix::fs::{Advice, OFlags, fadvise};
use trenza_linux::trusted_path::open_path_at;

use super::ignore_not_found;
use super::open_directory::OpenDirectory;
use super::root_directory::RootDirectory;
use crate::store::claim::StoreClaim;

pub const GENERATION_DIRECTORY: &str = ".trenza/generations";
/// Bounds the memory for a damaged file.
const MAX_LENGTH: usize = 64;

/// Reads every generation that was durable before its creation, so create it after listing the claims.
pub struct GenerationReader(Option<OpenDirectory>);

impl GenerationReader {
    pub fn open(root: &RootDirectory) -> io::Result<Self> {
        ignore_not_found(OpenDirectory::open_at(root, GENERATION_DIRECTORY)).map(Self)
    }

    /// Returns 0 if there is no readable generation for the marker of `claim`.
    pub fn read_generation(&self, claim: &StoreClaim) -> io::Result<u64> {
        let Some(directory) = &self.0 else {
            return Ok(0);
        };
        let (name, flags) = (hex::encode(claim.marker), OFlags::RDONLY | OFlags::NONBLOCK);
        let Some(file) = ignore_not_found(open_path_at(directory, name.as_ref(), flags))? else {
            return Ok(0);
        };
        let read_number = || {
            let mut bytes = [0; MAX_LENGTH];
            let length = (&file).read(&mut bytes)?;
            io::Result::Ok(
                String::from_utf8_lossy(&bytes[..length])
                    .trim()
                    .parse()
                    .unwrap_or(0),
            )
        };
        match read_number()? {
            // A read can overlap a write, and the cache of an NFS client can miss one within a clock tick.
            generation if generation < claim.generation => {
                let _ = fadvise(&file, 0, None, Advice::DontNeed);
                (&file).rewind().and_then(|()| read_number())
            }
            generation => Ok(generation),
        }
    }
}

/// Overwrites a fixed number of digits, which needs no free block. Without `is_entry_synced`, it also
/// creates and syncs the file's directories.
pub fn write_generation(
    root: &RootDirectory,
    claim: &StoreClaim,
    is_entry_synced: bool,
) -> io::Result<()> {
    if !is_entry_synced {
        root.create_directories(GENERATION_DIRECTORY.as_ref())?;
    }
    let mut file = root.open_entry(build_path(&claim.marker), OFlags::WRONLY | OFlags::CREATE)?;
    file.write_all(format!("{:020}\n", claim.generation).as_bytes())?;
    if is_entry_synced {
        return file.sync_data();
    }
    file.sync_all()?;
    (root.open_entry(GENERATION_DIRECTORY, OFlags::DIRECTORY)?).sync_all()
}

fn build_path(marker: &[u8]) -> PathBuf {
    Path::new(GENERATION_DIRECTORY).join(hex::encode(marker))
}
