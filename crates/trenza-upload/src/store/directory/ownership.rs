//! Finds entries of a store that the gateway's user cannot write to, as after a restore by root
//! (journal/adopted-restore-belonged-to-root.md). It changes nothing.

use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{Access, access};
use rustix::io::Errno;
use walkdir::os::unix::MetadataExt;
use walkdir::{DirEntry, WalkDir};

use super::generation::GENERATION_DIRECTORY;
use super::root_directory::RootDirectory;
use super::{METADATA_DIRECTORY, ignore_not_found};
use crate::store::WORK_PREFIX;

/// Returns the relative path of an entry that gateways write to, and that only root may write to.
pub fn find_entry_of_root(root: &RootDirectory) -> io::Result<Option<PathBuf>> {
    let root_path = root.join("");
    // With generations, their owner shows such a restore, and a directory of root may be a consumer's.
    let has_generations = root.has_entry(GENERATION_DIRECTORY)?;
    let is_vehicle_directory = |entry: &DirEntry| {
        let name = entry.file_name().as_encoded_bytes();
        entry.file_type().is_dir() && name != b"lost+found" && !name.starts_with(b".")
    };
    let vehicle_directories = (WalkDir::new(&root_path).min_depth(1).max_depth(1))
        .into_iter()
        .filter_entry(|entry| !has_generations && is_vehicle_directory(entry));
    let metadata_entries = [GENERATION_DIRECTORY, WORK_PREFIX]
        .map(|path| WalkDir::new(root.join(path)).follow_root_links(false));
    for entry in vehicle_directories.chain(metadata_entries.into_iter().flatten()) {
        let result = entry.and_then(|entry| Ok((entry.metadata()?, entry)));
        let Some((metadata, entry)) = ignore_not_found(result.map_err(io::Error::from))? else {
            continue;
        };
        // Such a file may be outside the store too, so the remedy leaves it to root.
        let has_other_link = !metadata.is_dir() && metadata.nlink() > 1;
        // The group's bits also bound what an ACL grants.
        if metadata.uid() == 0 && metadata.mode() & 0o022 == 0 && !has_other_link {
            return Ok(entry.path().strip_prefix(&root_path).ok().map(Into::into));
        }
    }
    Ok(None)
}

/// Describes the directory that every upload writes to, if its permissions exclude this process.
pub fn describe_denied_access(store_path: &Path) -> Option<String> {
    let (name, result) = [WORK_PREFIX, METADATA_DIRECTORY]
        .into_iter()
        .map(|name| (name, access(store_path.join(name), Access::WRITE_OK)))
        .find(|(_, result)| *result != Err(Errno::NOENT))?;
    (result == Err(Errno::ACCESS)).then(|| {
        format!("is not writable: permission to {name} is denied; give the store to this user")
    })
}
