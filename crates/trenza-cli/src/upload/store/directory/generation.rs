//! A counter in the store, which distinguishes a snapshot or a disk's clone from its original once
//! the gateway has used either (journal/receipts-from-the-original-of-a-clone.md).

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::Result;

use super::ignore_not_found;
use super::root::MARKER_DIRECTORY;
use super::root_directory::RootDirectory;
use super::space::is_out_of_space;
use crate::upload::source::get_change_time;

/// Returns the generations that `store` has for `marker`. A crash can leave more than one.
pub fn list_generations(store: &RootDirectory, marker: &str) -> io::Result<Vec<u64>> {
    let entries = match store.join(MARKER_DIRECTORY).read_dir() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    let prefix = format!("{marker}.");
    let names = entries.iter().map(|entry| entry.file_name());
    Ok(names
        .filter_map(|name| name.to_str()?.strip_prefix(&prefix)?.parse().ok())
        .collect())
}

/// Creates and syncs `generation`, and then removes the earlier ones.
pub fn write_generation(store: &RootDirectory, marker: &str, generation: u64) -> Result<()> {
    let path = build_path(marker, generation);
    match store.create_directories(&path).map_err(Into::into) {
        // A rename needs no space. It is not the default, because it changes only the ctime, which
        // looks like the work of a restore on a file system without birth times.
        Err(error) if is_out_of_space(&error) => {
            let last_generation = list_generations(store, marker)?.into_iter().max();
            let last_path = build_path(marker, last_generation.ok_or(error)?);
            std::fs::rename(store.join(last_path), store.join(path))?;
            store.sync_directories(MARKER_DIRECTORY)?;
        }
        result => result?,
    }
    for earlier_generation in list_generations(store, marker)? {
        if earlier_generation < generation {
            let _ = std::fs::remove_dir(store.join(build_path(marker, earlier_generation)));
        }
    }
    Ok(())
}

/// The ctime of the directory that holds the generations, or of the nearest one above it that exists.
/// Any removal of a generation renews it.
pub fn read_change_time(store: &RootDirectory) -> io::Result<(i64, i64)> {
    for path in Path::new(MARKER_DIRECTORY).ancestors() {
        if let Some(metadata) = ignore_not_found(store.join(path).metadata())? {
            return Ok(get_change_time(&metadata));
        }
    }
    Err(ErrorKind::NotFound.into())
}

fn build_path(marker: &str, generation: u64) -> PathBuf {
    Path::new(MARKER_DIRECTORY).join(format!("{marker}.{generation}"))
}
