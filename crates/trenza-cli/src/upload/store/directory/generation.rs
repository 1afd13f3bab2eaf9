//! A counter in the store, which distinguishes a snapshot or a disk's clone from its original once
//! the gateway has used either (journal/receipts-from-the-original-of-a-clone.md).

use std::fs::Metadata;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::Result;
use rustix::fs::{AtFlags, CWD, XattrFlags, getxattr, setxattr, utimensat};
use rustix::io::Errno;

use super::root::MARKER_DIRECTORY;
use super::root_directory::RootDirectory;
use super::space::is_out_of_space;
use super::{CURRENT_TIMESTAMPS, ignore_not_found};
use crate::upload::source::get_change_time;

/// Holds the time of the last generation of any gateway. It stays when the store is emptied.
const TIME_ATTRIBUTE: &str = "user.trenza.generation_time";

/// Seconds and nanoseconds since 1970, by the clock of the store's file system.
pub type StoreTime = (i64, i64);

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

/// Creates and syncs `generation`, and then removes the earlier ones. Returns the time of that.
pub fn write_generation(store: &RootDirectory, marker: &str, generation: u64) -> Result<StoreTime> {
    let path = build_path(marker, generation);
    match store.create_directories(&path).map_err(Into::into) {
        // A rename needs no space. It is not the default, because it changes only the ctime, which
        // looks like the work of a restore on a file system without birth times.
        Err(error) if is_out_of_space(&error) => {
            let last_generation = list_generations(store, marker)?.into_iter().max();
            let last_path = build_path(marker, last_generation.ok_or(error)?);
            std::fs::rename(store.join(last_path), store.join(&path))?;
            store.sync_directories(MARKER_DIRECTORY)?;
        }
        result => result?,
    }
    for earlier_generation in list_generations(store, marker)? {
        if earlier_generation < generation {
            let _ = std::fs::remove_dir(store.join(build_path(marker, earlier_generation)));
        }
    }
    // A file server's cached ctime of the directory can precede the birth of its entry.
    let time = read_change_time(store)?.max(read_birth_time(&store.join(path)).unwrap_or_default());
    let _ = write_time_attribute(store, time);
    Ok(time)
}

/// Sets the generation of every gateway to 0, so that each takes `original` for an earlier state of its store.
pub fn reset_generations(original: &RootDirectory) -> io::Result<()> {
    let entries = original.join(MARKER_DIRECTORY).read_dir()?;
    for entry in entries.collect::<io::Result<Vec<_>>>()? {
        let (path, new_path) = (entry.path(), entry.path().with_extension("0"));
        // A new birth time would look like the work of a restore, and so would a new ctime alone.
        if path.extension().is_some()
            && ignore_not_found(std::fs::rename(path, &new_path))?.is_some()
        {
            let _ = utimensat(
                CWD,
                &new_path,
                &CURRENT_TIMESTAMPS,
                AtFlags::SYMLINK_NOFOLLOW,
            );
        }
    }
    original.sync_directories(MARKER_DIRECTORY)
}

/// Repeats the write if another gateway has begun a generation, because it may have replaced a later time.
fn write_time_attribute(store: &RootDirectory, mut time: StoreTime) -> Result<()> {
    loop {
        let value = serde_json::to_vec(&time)?;
        setxattr(store.join(""), TIME_ATTRIBUTE, &value, XattrFlags::empty())?;
        // Not the root's ctime in an emptied store, since the write itself renews that.
        match get_change_time(&store.join(MARKER_DIRECTORY).metadata()?) {
            change_time if change_time > time => time = change_time,
            _ => return Ok(()),
        }
    }
}

/// Whether `store`, which has no generation, never had the one of `generation_time`. Otherwise it has
/// been emptied since.
pub fn has_missed_generation(
    store: &RootDirectory,
    generation_time: StoreTime,
) -> io::Result<bool> {
    let mut value = [0; 64];
    let length = getxattr(store.join(""), TIME_ATTRIBUTE, &mut value).unwrap_or(0);
    let last_time = serde_json::from_slice::<StoreTime>(&value[..length]);
    Ok(last_time.is_ok_and(|time| time < generation_time)
        || read_change_time(store)? < generation_time)
}

/// Whether `store` has a generation of any gateway but not [`TIME_ATTRIBUTE`], as after `cp -r`.
pub fn has_lost_time_attribute(store: &RootDirectory) -> bool {
    let mut entries = store
        .join(MARKER_DIRECTORY)
        .read_dir()
        .into_iter()
        .flatten()
        .flatten();
    getxattr(store.join(""), TIME_ATTRIBUTE, &mut [0; 1]) == Err(Errno::NODATA)
        && entries.any(|entry| entry.path().extension().is_some())
}

/// A restore of files renews this time, and a clone keeps it.
pub fn read_generation_birth_time(
    store: &RootDirectory,
    marker: &str,
    generation: u64,
) -> Option<StoreTime> {
    read_birth_time(&store.join(build_path(marker, generation)))
}

pub fn read_birth_time(path: &Path) -> Option<StoreTime> {
    get_birth_time(&path.metadata().ok()?)
}

pub fn get_birth_time(metadata: &Metadata) -> Option<StoreTime> {
    let time = metadata.created().ok()?;
    let time = time.duration_since(UNIX_EPOCH).ok()?;
    Some((time.as_secs().try_into().ok()?, time.subsec_nanos().into()))
}

/// The ctime of the directory that holds the generations, or of the nearest one above it that exists.
/// Any removal of a generation renews it.
fn read_change_time(store: &RootDirectory) -> io::Result<StoreTime> {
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
