//! A counter in the store, which distinguishes a snapshot or a disk's clone from its original once
//! the gateway has used either (journal/receipts-from-the-original-of-a-clone.md).

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::root::MARKER_DIRECTORY;
use super::root_directory::RootDirectory;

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
pub fn write_generation(store: &RootDirectory, marker: &str, generation: u64) -> io::Result<()> {
    // A rename would change only the ctime, which looks like the work of a restore.
    store.create_directories(&build_path(marker, generation))?;
    for earlier_generation in list_generations(store, marker)? {
        if earlier_generation < generation {
            let _ = std::fs::remove_dir(store.join(build_path(marker, earlier_generation)));
        }
    }
    Ok(())
}

fn build_path(marker: &str, generation: u64) -> PathBuf {
    Path::new(MARKER_DIRECTORY).join(format!("{marker}.{generation}"))
}
