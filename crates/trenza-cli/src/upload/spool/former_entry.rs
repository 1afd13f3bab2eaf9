//! Finds a hidden process's mapping of a file on overlayfs before the upload, so that no unfinished
//! version takes the file's name (journal/unfinished-mapped-file-took-its-name.md).

use std::collections::HashMap;
use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, symlink};
use std::path::Path;
use std::sync::{Arc, Mutex, Weak};

use anyhow::Result;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tracing::warn;

use super::directory::{Directory, REMOVAL_DIRECTORY};
use super::references::{PROBE_DIRECTORY_PREFIX, ReferenceWatch};
use super::removal::{
    WaitingDirectory, create_removal_directory, generate_tag, remove_file, restore_file,
};
use crate::upload::source::SourceFile;

/// The hash in the last receipt of one file, and the removals that its receipts have caused.
type SavedHash = Mutex<ReceiptState>;

#[derive(Clone, Copy, Default)]
pub struct ReceiptState {
    sha256: Option<[u8; 32]>,
    /// Those that are in progress or have succeeded.
    removal_count: usize,
}

impl ReceiptState {
    pub fn begin_removal(&mut self, sha256: [u8; 32]) {
        self.sha256 = Some(sha256);
        self.removal_count += 1;
    }

    pub fn cancel_removal(&mut self) {
        self.removal_count -= 1;
    }
}

/// Shares each inode's [`SavedHash`] among its uploads, since a [`FormerEntry`] can outlast its own.
#[derive(Default)]
pub struct SavedHashes(Mutex<HashMap<u64, Weak<SavedHash>>>);

impl SavedHashes {
    pub fn get_or_insert(&self, inode: u64) -> Arc<SavedHash> {
        let mut hashes = self.0.lock().unwrap();
        hashes.retain(|_, hash| hash.strong_count() > 0);
        let hash = hashes
            .get(&inode)
            .and_then(Weak::upgrade)
            .unwrap_or_default();
        hashes.insert(inode, Arc::downgrade(&hash));
        hash
    }
}

/// A deleted directory entry of a file, through which another process still uses it.
pub struct FormerEntry {
    spool: Arc<Directory>,
    name: String,
    watch: ReferenceWatch,
    /// Has a second link to the file, because no later probe, and no later agent, sees this entry.
    link_directory: WaitingDirectory,
}

impl FormerEntry {
    /// Gives `source` a new entry with the same name in `spool`. Returns `None` if nothing holds the
    /// former one, or this process cannot link the file.
    pub fn replace_entry(spool: &Arc<Directory>, source: &SourceFile) -> Result<Option<Self>> {
        let name = &source.name;
        let create_link = || {
            let parent = Arc::new(create_removal_directory(spool)?);
            WaitingDirectory::create(parent, |directory| {
                fs::hard_link(spool.join(name), directory.join(name))
            })
        };
        let Ok(link_directory) = create_link() else {
            return Ok(None);
        };
        let watch_references = || {
            let directory = &link_directory.parent;
            let (spool_path, path) = (spool.join(name), directory.join(name));
            // A symbolic link keeps the name in use, since its absence tells a producer of a receipt.
            let target = format!("{REMOVAL_DIRECTORY}/{}/{name}", link_directory.name);
            if symlink(&target, &path).is_err() {
                return Ok(None);
            }
            // A file that cannot be moved is still uploaded.
            let Some(placeholder) = (directory.open_entry(name).ok())
                .filter(|_| exchange_entries(&spool_path, &path).is_ok())
            else {
                return remove_file(&path).map(|()| None);
            };
            let create_watch = || {
                // A producer may just have renamed another file over it.
                source.ensure_same_file(&path.symlink_metadata()?)?;
                anyhow::Ok(ReferenceWatch::create(directory, source, &generate_tag())?)
            };
            let watch = create_watch();
            while exchange_placeholder(spool, &placeholder, target.as_ref(), &spool_path, &path)
                && is_placeholder(&path)
            {
                // Each name that a producer's `link` has given the symbolic link must get the file.
                let has_other_name = has_other_link(&path);
                remove_file(&path)?;
                if !has_other_name
                    || fs::hard_link(link_directory.directory.join(name), &path).is_err()
                {
                    return watch;
                }
            }
            // A producer has removed or replaced the symbolic link, or moved it out of reach.
            restore_file(spool, &path, name.as_ref()).and(watch)
        };
        match watch_references() {
            Ok(Some(watch)) if watch.has_reference().unwrap_or(true) => Ok(Some(Self {
                spool: Arc::clone(spool),
                name: name.clone(),
                watch,
                link_directory,
            })),
            result => {
                remove_file(&link_directory.directory.join(name))?;
                link_directory.remove();
                result.map(|_| None)
            }
        }
    }

    /// Waits until `upload_end` is closed and no process uses the entry. Unless `saved_hash` is that of
    /// its last content, the file then returns to the spool if the agent has removed it, or has delayed
    /// its upload (`is_delayed`) until it had no other link.
    pub async fn wait_for_release(
        self,
        upload_end: oneshot::Receiver<()>,
        saved_hash: Arc<SavedHash>,
        is_delayed: bool,
    ) {
        let _ = upload_end.await;
        let name = self.name.clone();
        if let Err(error) = self.remove_link(&saved_hash, is_delayed).await {
            let error = format!("{error:#}");
            warn!(file = name, error, "file stays in {REMOVAL_DIRECTORY}");
        }
    }

    async fn remove_link(self, saved_hash: &SavedHash, is_delayed: bool) -> Result<()> {
        self.watch.wait_for_release().await?;
        // The last hash of a removal that begins later covers every write through this entry.
        let state = *saved_hash.lock().unwrap();
        let directory = &self.link_directory.directory;
        let is_saved = match (state.sha256, directory.open_source(&self.name)) {
            (Some(sha256), Ok(source)) => source.verify_content(&sha256, || ()).await.is_ok(),
            _ => false,
        };
        let path = directory.join(&self.name);
        let remove_or_restore = move || {
            let needs_receipt = state.removal_count > 0 || (is_delayed && !has_other_link(&path));
            match is_saved || !needs_receipt {
                true => remove_file(&path)?,
                false => restore_file(&self.spool, &path, self.name.as_ref())?,
            }
            self.link_directory.remove();
            Ok(())
        };
        spawn_blocking(remove_or_restore).await?
    }
}

fn has_other_link(path: &Path) -> bool {
    (path.symlink_metadata()).is_ok_and(|file| file.nlink() > 1)
}

fn exchange_entries(path: &Path, other_path: &Path) -> rustix::io::Result<()> {
    renameat_with(CWD, path, CWD, other_path, RenameFlags::EXCHANGE)
}

/// Exchanges `path` for `placeholder`, the symbolic link to `target`, which is at `spool_path` unless
/// a producer has renamed it, or linked it elsewhere in `spool`. Returns whether it succeeded.
fn exchange_placeholder(
    spool: &Directory,
    placeholder: &File,
    target: &Path,
    spool_path: &Path,
    path: &Path,
) -> bool {
    let try_exchange = |link_path: &Path| {
        link_path.read_link().is_ok_and(|link| link == target)
            && exchange_entries(link_path, path).is_ok()
    };
    try_exchange(spool_path)
        || Directory::locate_entry(placeholder)
            .is_some_and(|(directory, name)| try_exchange(&directory.join(name)))
        || (spool.list_entries().unwrap_or_default().iter())
            .any(|(name, _)| try_exchange(&spool.join(name)))
}

/// Whether `path` is a symbolic link of [`FormerEntry::replace_entry`].
fn is_placeholder(path: &Path) -> bool {
    let prefix = format!("{REMOVAL_DIRECTORY}/{PROBE_DIRECTORY_PREFIX}");
    (path.read_link()).is_ok_and(|target| target.to_string_lossy().starts_with(&prefix))
}

/// Frees the names of the files that a crash has left in the removal directory.
pub fn remove_placeholders(spool: &Directory) {
    let removal_directory = spool.open_subdirectory(REMOVAL_DIRECTORY);
    for directory in removal_directory.iter().chain([spool]) {
        for (name, _) in directory.list_entries().unwrap_or_default() {
            if is_placeholder(&directory.join(&name)) {
                let _ = fs::remove_file(directory.join(name));
            }
        }
    }
}
