//! What the host's configuration says about the store's path, for a gateway that may have no record.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use super::hidden_store::lacks_marked_mount;
use super::id_file::ID_FILE_PATH;
use super::origin::ORIGIN_PATH;
use super::record::StoreRecord;
use super::revalidation::revalidate_path;
use super::root_directory::RootDirectory;
use super::state_origin::is_from_earlier_release;
use super::{METADATA_DIRECTORY, ignore_not_found};
use crate::mount_table::{FSTAB_PATH, MountTable, read_listed_mount_points};

/// Fails if `/etc/fstab` lists a file system at `path` or above it that is not mounted.
pub fn ensure_mounted(path: &Path) -> Result<()> {
    let listed_paths = read_listed_mount_points().unwrap_or_default();
    if listed_paths.is_empty() {
        return Ok(());
    }
    let (table, mut related_paths) = (MountTable::read()?, Vec::new());
    for ancestor in std::path::absolute(path)?.ancestors() {
        related_paths.extend(resolve_links(ancestor)?.ancestors().map(PathBuf::from));
    }
    let is_related = |path: &Path| related_paths.iter().any(|other| other == path);
    for listed_path in listed_paths {
        // Resolving a path within an unrelated file system could block.
        if (listed_path.ancestors())
            .find(|path| table.has_mount_point(path))
            .is_none_or(is_related)
        {
            let mount_point = resolve_links(&listed_path).unwrap_or(listed_path.clone());
            ensure!(
                !is_related(&mount_point) || table.is_mounted(&mount_point),
                "{} is listed in {FSTAB_PATH}, but is not mounted",
                listed_path.display()
            );
        }
    }
    Ok(())
}

/// Opens or creates the directory at a `path` of which this gateway has no record. A bare mount
/// point looks like any new directory, so only these are accepted:
///
/// - a directory that contains an empty `.trenza`;
/// - the root of a mounted file system that has no directory but `lost+found` and hidden ones;
/// - a new directory directly below the root of a file system other than `/`;
/// - a new directory whose parent, unless it is `/`, holds the state directory.
pub fn open_first_store(
    path: &Path,
    state_directory: &Path,
    record: &StoreRecord,
) -> Result<RootDirectory> {
    revalidate_path(path)?;
    let (existing_path, missing_path) = split_existing_path(path)?;
    // Root must resolve the configured path itself, with its links.
    let unresolved_path = std::path::absolute(path)?;
    let unresolved_path = unresolved_path
        .ancestors()
        .nth(missing_path.components().count());
    let existing_directory = RootDirectory::open(unresolved_path.unwrap_or(path))?;
    let table = MountTable::read()?;
    let is_file_system_root = table.is_file_system_root(&existing_path);
    let is_store = match missing_path.components().count() {
        0 => is_file_system_root || existing_directory.join(METADATA_DIRECTORY).is_dir(),
        // Some mount points exist only while they are mounted, such as those of ZFS.
        1 if existing_path.parent().is_some() => {
            is_file_system_root
                || fs_err::canonicalize(state_directory)?.starts_with(&existing_path)
        }
        _ => false,
    };
    ensure!(
        is_store && !lacks_marked_mount(&existing_path, &table),
        "it or a directory above it may be a mount point whose file system is not mounted: mount \
         the store; or, to begin a new one, run `trenza store init`"
    );
    (existing_directory.create_directories(&missing_path))
        .with_context(|| format!("cannot create {}", path.display()))?;
    let root = existing_directory.open_subdirectory(missing_path)?;
    // In this order, because another node that begins the store creates its metadata first.
    ensure!(
        !has_vehicle_directory(&root)?
            || (root.has_entry(METADATA_DIRECTORY)? && root.join(METADATA_DIRECTORY).is_dir()),
        "it has directories but no {METADATA_DIRECTORY}, like an unfinished restore: run `trenza \
         store adopt` once it is complete; or, to begin a new store, run `trenza store init`"
    );
    // In this order, because another node that begins the store creates its ID file first.
    ensure!(
        !has_metadata_directory(&root)?
            || root.has_entry(ID_FILE_PATH)?
            || may_migrate_store(&root, state_directory, record)?,
        "it has metadata but no {ID_FILE_PATH}, like an unfinished restore: run `trenza store \
         adopt` once it is complete; or, if gateways of an earlier release use it, upgrade one of \
         them; or, to begin a new store, run `trenza store init`"
    );
    Ok(root)
}

/// Only a release without records can have used a directory that the record does not match.
fn may_migrate_store(
    root: &RootDirectory,
    state_directory: &Path,
    record: &StoreRecord,
) -> io::Result<bool> {
    Ok(is_from_earlier_release(state_directory)
        && record.pin.is_none()
        && (record.path.is_empty() || record.matches_directory(root)?))
}

/// Ignores the origin, which precedes the ID file.
fn has_metadata_directory(root: &RootDirectory) -> io::Result<bool> {
    let entries = ignore_not_found(root.join(METADATA_DIRECTORY).read_dir())?;
    let mut paths = (entries.into_iter().flatten().flatten()).map(|entry| entry.path());
    Ok(paths.any(|path| path.is_dir() && !path.ends_with(ORIGIN_PATH)))
}

/// Ignores the directories that file systems create, such as `.snapshot`.
fn has_vehicle_directory(root: &RootDirectory) -> io::Result<bool> {
    for entry in root.join("").read_dir()? {
        let entry = entry?;
        let name = entry.file_name();
        if name != "lost+found"
            && !name.as_encoded_bytes().starts_with(b".")
            && entry.file_type()?.is_dir()
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Splits `path` into the canonical form of its longest part that exists, and the rest.
fn split_existing_path(path: &Path) -> io::Result<(PathBuf, PathBuf)> {
    let path = std::path::absolute(path)?;
    for (index, ancestor) in path.ancestors().enumerate() {
        match fs_err::canonicalize(ancestor) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            existing_path => {
                let missing_path = path.components().skip(path.components().count() - index);
                return Ok((existing_path?, missing_path.collect()));
            }
        }
    }
    Err(ErrorKind::NotFound.into())
}

fn resolve_links(path: &Path) -> io::Result<PathBuf> {
    let (mut existing_path, missing_path) = split_existing_path(path)?;
    existing_path.extend(&missing_path);
    Ok(existing_path)
}
