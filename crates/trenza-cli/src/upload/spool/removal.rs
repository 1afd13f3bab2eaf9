//! Removes a saved file without losing one that a producer has just put in its place.

use std::ffi::OsStr;
use std::fs;
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result};
use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::io::Errno;
use tokio::task::spawn_blocking;
use tracing::{info, warn};

use super::SCAN_INTERVAL;
use super::directory::{Directory, Listing, REMOVAL_DIRECTORY};
use super::references::{PROBE_DIRECTORY_PREFIX, ReferenceWatch};
use super::restored_name::{move_to_restored_name, remove_name_record};
use crate::upload::source::{SourceFile, is_on_overlayfs};

/// Precedes the tag in the name of a saved file that leaves a full disk.
const RENAMED_FILE_PREFIX: &str = ".trenza-x";

/// Removes the file from `spool` only if it is still `source`, and has the saved hash `sha256`.
/// `on_wait` is called before a wait of unknown length for another process. Its argument says
/// whether a later file with the same name can be removed meanwhile.
pub async fn remove_saved_file(
    spool: &Arc<Directory>,
    source: &SourceFile,
    sha256: &[u8; 32],
    on_wait: impl FnOnce(bool),
) -> Result<()> {
    // A file that is known to have changed never leaves the spool, even briefly.
    if source.has_new_change_time()? {
        source.verify_content(sha256, || ()).await?;
    }
    let (spool, source) = (Arc::clone(spool), source.clone());
    let removal_directory = spawn_blocking({
        let (spool, source) = (Arc::clone(&spool), source.clone());
        move || move_to_removal_directory(&spool, &source)
    });
    let removal_directory = removal_directory.await??.map(Arc::new);
    let mut waiting_directory = None;
    let mut path = (removal_directory.as_ref().unwrap_or(&spool)).join(&source.name);
    let verify_file = async {
        ensure_removable(&source, &path)?;
        let mut watch = None;
        if let Some(directory) = removal_directory.clone()
            && source.is_on_overlayfs()?
        {
            let source = source.clone();
            let create_watch = move || ReferenceWatch::create(&directory, &source, &generate_tag());
            watch = spawn_blocking(create_watch).await??;
        }
        source.wait_for_writer_detection().await?;
        if let Some(watch) = &watch
            && let Some(parent) = removal_directory.clone()
            && watch.has_reference()?
        {
            info!(
                file = source.name,
                "a saved file waits in {REMOVAL_DIRECTORY} until no process uses it"
            );
            let name = source.name.clone();
            let move_file = move || WaitingDirectory::create_with_file(parent, &name);
            if let Ok(waiting) = spawn_blocking(move_file).await? {
                path = waiting_directory
                    .insert(waiting)
                    .directory
                    .join(&source.name);
            }
            on_wait(waiting_directory.is_some());
            watch.wait_for_release().await?;
            source.wait_for_writer_detection().await?;
        } else if watch.is_none() && source.has_mapped_reader()? {
            // Only the file's pages show a hidden writer, once no reader shares them.
            info!(
                file = source.name,
                "a saved file waits until no process has it mapped"
            );
            on_wait(false);
            while source.has_mapped_reader()? {
                tokio::time::sleep(SCAN_INTERVAL).await;
            }
        }
        // Before the hash, which must cover every write of a writer that ends later.
        source.ensure_finished()?;
        source.verify_content(sha256, || ()).await
    };
    let verification = verify_file.await;
    let remove_or_restore = move || {
        let verification = verification.and_then(|()| ensure_removable(&source, &path));
        let result = match (verification, &removal_directory) {
            (Ok(()), Some(_)) => remove_file(&path),
            (Ok(()), None) => remove_from_full_disk(&spool, &source),
            (Err(error), Some(_)) => {
                restore_file(&spool, &path, source.name.as_ref()).and(Err(error))
            }
            (Err(error), None) => Err(error),
        };
        if let Some(directory) = waiting_directory {
            directory.remove();
        }
        result.inspect(|()| remove_name_record(&spool, &source.name))
    };
    spawn_blocking(remove_or_restore).await?
}

/// Holds one file that a process still uses, so that its name is free in the removal directory.
pub struct WaitingDirectory {
    pub parent: Arc<Directory>,
    pub name: String,
    pub directory: Directory,
}

impl WaitingDirectory {
    fn create_with_file(parent: Arc<Directory>, file_name: &str) -> io::Result<Self> {
        let path = parent.join(file_name);
        Self::create(parent, |directory| {
            fs::rename(path, directory.join(file_name))
        })
    }

    pub fn create(
        parent: Arc<Directory>,
        add_file: impl FnOnce(&Directory) -> io::Result<()>,
    ) -> io::Result<Self> {
        let name = format!("{PROBE_DIRECTORY_PREFIX}{}", generate_tag());
        fs::create_dir(parent.join(&name))?;
        let directory = (parent.open_subdirectory(&name))
            .and_then(|directory| add_file(&directory).map(|()| directory))
            .inspect_err(|_| drop(fs::remove_dir(parent.join(&name))))?;
        Ok(Self {
            parent,
            name,
            directory,
        })
    }

    /// Does nothing while the file is still in it.
    pub fn remove(self) {
        let _ = fs::remove_dir(self.parent.join(self.name));
    }
}

pub fn remove_file(path: &Path) -> Result<()> {
    fs::remove_file(path).context("cannot remove the file")
}

fn is_disk_full(error: &io::Error) -> bool {
    [ErrorKind::StorageFull, ErrorKind::QuotaExceeded].contains(&error.kind())
}

/// A short name in the same directory, which no producer knows, seldom needs space.
fn remove_from_full_disk(spool: &Directory, source: &SourceFile) -> Result<()> {
    let old_path = spool.join(&source.name);
    let path = spool.join(format!("{RENAMED_FILE_PREFIX}{}", generate_tag()));
    match fs::rename(&old_path, &path) {
        // Nothing else frees the disk.
        Err(error) if is_disk_full(&error) => {
            ensure_removable(source, &old_path)?;
            return remove_file(&old_path);
        }
        result => result.context("cannot rename the file")?,
    }
    match ensure_removable(source, &path) {
        Ok(()) => remove_file(&path),
        error => restore_file(spool, &path, source.name.as_ref()).and(error),
    }
}

/// Returns `None` if the disk has no space for the move.
fn move_to_removal_directory(spool: &Directory, source: &SourceFile) -> Result<Option<Directory>> {
    let old_path = spool.join(&source.name);
    ensure_removable(source, &old_path)?;
    let move_file = || {
        let directory = create_removal_directory(spool)?;
        let path = directory.join(&source.name);
        // Only the agent creates entries there, and FUSE file systems lack RENAME_NOREPLACE.
        if path.symlink_metadata().is_ok() {
            restore_file(spool, &path, source.name.as_ref()).map_err(io::Error::other)?;
        }
        fs::rename(&old_path, path).map(|()| directory)
    };
    match move_file() {
        Err(error) if is_disk_full(&error) => Ok(None),
        result => (result.map(Some))
            .with_context(|| format!("cannot move the file to {REMOVAL_DIRECTORY}")),
    }
}

/// Opens the directory, which it creates if that is missing, or if another entry has its name.
pub fn create_removal_directory(spool: &Directory) -> io::Result<Directory> {
    let path = spool.join(REMOVAL_DIRECTORY);
    match spool.open_subdirectory(REMOVAL_DIRECTORY) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        Err(error) if error.kind() == ErrorKind::NotADirectory => {
            let new_name = format!("{REMOVAL_DIRECTORY}.invalid-{}", generate_tag());
            warn!(
                new_name,
                "{REMOVAL_DIRECTORY} is not a directory, and is renamed"
            );
            fs::rename(&path, spool.join(new_name))?;
        }
        result => return result,
    }
    match fs::create_dir(path) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => spool.open_subdirectory(REMOVAL_DIRECTORY),
    }
}

fn ensure_removable(source: &SourceFile, path: &Path) -> Result<()> {
    source.ensure_finished()?;
    source.ensure_same_file(&path.symlink_metadata()?)
}

/// Returns the files that a crash left during their removal to the spool, and logs failures.
pub fn restore_removed_files(spool: &Arc<Directory>) -> Result<()> {
    for (name, _) in spool.list_entries()? {
        if open_probe(spool, &name).is_some() {
            restore_entry(spool, spool, &name);
        }
        if let Some(tag) = name
            .to_str()
            .and_then(|name| name.strip_prefix(RENAMED_FILE_PREFIX))
            && let Err(error) = restore_file(spool, &spool.join(&name), tag.as_ref())
        {
            warn!(file = ?name, error = format!("{error:#}"), "file stays hidden in the spool");
        }
    }
    let directory = create_removal_directory(spool)?;
    let probe_name = format!("{PROBE_DIRECTORY_PREFIX}{}", generate_tag());
    if directory.list_entries()?.is_empty()
        || !is_on_overlayfs(&directory.open_file(".")?)?
        || fs::rename(spool.join(REMOVAL_DIRECTORY), spool.join(&probe_name)).is_err()
    {
        return restore_directory(spool, &directory);
    }
    drop(directory);
    restore_when_unused(spool, &probe_name).or_else(|_| {
        if spool.join(&probe_name).exists() {
            restore_entry(spool, spool, probe_name.as_ref());
        }
        restore_directory(spool, &create_removal_directory(spool)?)
    })
}

/// Continues the previous process's wait for its files. A process that uses one of them holds the
/// former removal directory, which is now `probe_name` in `spool`.
fn restore_when_unused(spool: &Arc<Directory>, probe_name: &str) -> Result<()> {
    let directory = create_removal_directory(spool)?;
    // That process then holds the new directory too, for the next restart.
    fs::rename(spool.join(probe_name), directory.join(probe_name))?;
    let probe = directory.open_subdirectory(probe_name)?;
    let watch = ReferenceWatch::watch_deletion(&probe)?;
    let waiting_name = format!("{PROBE_DIRECTORY_PREFIX}{}", generate_tag());
    fs::create_dir(directory.join(&waiting_name))?;
    for (name, _) in probe.list_entries()? {
        fs::rename(probe.join(&name), directory.join(&waiting_name).join(name))?;
    }
    drop(probe);
    fs::remove_dir(directory.join(probe_name))?;
    let spool = Arc::clone(spool);
    let restore_files = move || restore_entry(&spool, &directory, waiting_name.as_ref());
    if !watch.has_reference()? {
        restore_files();
        return Ok(());
    }
    std::thread::Builder::new().spawn(move || {
        while watch.has_reference().unwrap_or(false) {
            std::thread::sleep(SCAN_INTERVAL);
        }
        restore_files();
    })?;
    Ok(())
}

fn restore_directory(spool: &Directory, directory: &Directory) -> Result<()> {
    for (name, _) in directory.list_entries()? {
        restore_entry(spool, directory, &name);
    }
    Ok(())
}

/// Lists the removal directory, and each of its probe directories.
pub fn list_removed_files(directory: &Directory) -> io::Result<Listing> {
    let mut files = Listing::new();
    for (name, state) in directory.list_entries()? {
        match open_probe(directory, &name) {
            Some(probe) => files.extend(list_removed_files(&probe)?),
            None => files.push((name, state)),
        }
    }
    Ok(files)
}

fn open_probe(directory: &Directory, name: &OsStr) -> Option<Directory> {
    (name.to_str())
        .filter(|name| name.starts_with(PROBE_DIRECTORY_PREFIX))
        .and_then(|name| directory.open_subdirectory(name).ok())
}

fn restore_entry(spool: &Directory, directory: &Directory, name: &OsStr) {
    let path = directory.join(name);
    let result = match open_probe(directory, name) {
        Some(probe) => restore_directory(spool, &probe).and_then(|()| Ok(fs::remove_dir(path)?)),
        None => restore_file(spool, &path, name),
    };
    if let Err(error) = result {
        warn!(file = ?name, error = format!("{error:#}"), "file stays in {REMOVAL_DIRECTORY}");
    }
}

/// Moves `path` back to `name` in `spool`, or to a new name if a producer may have reused that.
pub fn restore_file(spool: &Directory, path: &Path, name: &OsStr) -> Result<()> {
    let new_path = spool.join(name);
    let read_id = |path: &Path| {
        path.symlink_metadata()
            .ok()
            .map(|file| (file.dev(), file.ino()))
    };
    let is_restored = || read_id(path).is_some_and(|id| Some(id) == read_id(&new_path));
    match renameat_with(CWD, path, CWD, &new_path, RenameFlags::NOREPLACE) {
        // A crash in `ReferenceWatch::create` leaves two links to one file.
        Err(Errno::EXIST) if is_restored() => fs::remove_file(path),
        // The file system lacks the flag. A hard link replaces nothing either.
        Err(Errno::INVAL) if fs::hard_link(path, &new_path).is_ok() => fs::remove_file(path),
        Err(Errno::EXIST | Errno::INVAL) => {
            move_to_restored_name(spool, path, &name.to_string_lossy(), &generate_tag())
        }
        result => result.map_err(Into::into),
    }
    .context("cannot move the file back to its name in the spool")
}

pub fn generate_tag() -> String {
    format!("{:012x}", rand::random::<u64>() >> 16)
}
