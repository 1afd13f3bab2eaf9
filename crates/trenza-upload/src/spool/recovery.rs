//! Returns the files whose removal was interrupted to the spool (docs/stored-formats.md).
//!
//! Invariant: no such file is deleted, since its receipt is unknown. The gateway stores no second copy
//! of one that it has saved. Only earlier releases have written the directories that this reads.

use std::ffi::OsStr;
use std::path::Path;
use std::{fs, io};

use anyhow::Result;
use tracing::warn;

use super::directory::{Directory, Listing, is_out_of_descriptors};
use super::restored_name::move_to_restored_name;

/// Precedes the tag in the name of a saved file that leaves a full disk.
pub const RENAMED_FILE_PREFIX: &str = ".trenza-x";
const REMOVAL_DIRECTORY: &str = ".trenza-removing";
/// Such directories are in the spool, in the removal directory, and in each other.
const PROBE_DIRECTORY_PREFIX: &str = ".trenza-probe-";
/// The unfinished copy of a deleted file.
const TEMPORARY_COPY_NAME: &str = ".trenza-copy.tmp";

fn is_removal_directory_name(name: &OsStr) -> bool {
    name == REMOVAL_DIRECTORY || name.to_string_lossy().starts_with(PROBE_DIRECTORY_PREFIX)
}

/// Lists the files in those of `entries` of `directory` that are removal directories, at any depth.
pub fn list_removed_files(directory: &Directory, entries: &Listing) -> io::Result<Listing> {
    let mut files = Listing::new();
    for (name, _) in entries
        .iter()
        .filter(|(name, _)| is_removal_directory_name(name))
    {
        let result = directory.open_subdirectory(name).and_then(|directory| {
            let entries = directory.list_entries()?;
            files.extend(list_removed_files(&directory, &entries)?);
            files.extend(entries);
            Ok(())
        });
        // Unlike this one, a lasting error also keeps the files from being restored.
        if let Err(error) = result
            && is_out_of_descriptors(&error)
        {
            return Err(error);
        }
    }
    Ok(files)
}

/// The sync log must already have the marks of these files. A file that cannot be moved is logged.
pub fn restore_removed_files(spool: &Directory) -> io::Result<()> {
    let _ = fs::remove_file(spool.join(TEMPORARY_COPY_NAME));
    for entry in fs::read_dir(spool.join("."))? {
        let entry = entry?;
        let name = entry.file_name();
        let kind = entry.file_type().ok();
        if name.to_string_lossy().starts_with(RENAMED_FILE_PREFIX)
            || (kind.is_some_and(|kind| kind.is_dir()) && is_removal_directory_name(&name))
            || (kind.is_some_and(|kind| kind.is_symlink()) && is_placeholder(&entry.path()))
        {
            restore_entry(spool, spool, &name);
        }
    }
    Ok(())
}

fn restore_entry(spool: &Directory, directory: &Directory, name: &OsStr) {
    let path = directory.join(name);
    let try_restore = || -> Result<()> {
        if is_placeholder(&path) {
            return Ok(fs::remove_file(&path)?);
        }
        if is_removal_directory_name(name) {
            let directory = directory.open_subdirectory(name)?;
            for (name, _) in directory.list_entries()? {
                restore_entry(spool, &directory, &name);
            }
            return Ok(fs::remove_dir(&path)?);
        }
        let name = name.to_string_lossy();
        move_to_restored_name(spool, &path, name.trim_start_matches(RENAMED_FILE_PREFIX))
    };
    if let Err(error) = try_restore() {
        warn!(file = ?name, error = format!("{error:#}"), "an entry stays hidden in the spool");
    }
}

/// Whether `path` is a symbolic link that stood in for a file in a probe directory.
fn is_placeholder(path: &Path) -> bool {
    let prefix = format!("{REMOVAL_DIRECTORY}/{PROBE_DIRECTORY_PREFIX}");
    (path.read_link()).is_ok_and(|target| target.to_string_lossy().starts_with(&prefix))
}
