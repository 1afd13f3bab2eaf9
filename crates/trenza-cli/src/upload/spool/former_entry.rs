//! Finds a hidden process's mapping of a file on overlayfs before the upload, so that no unfinished
//! version takes the file's name (journal/unfinished-mapped-file-took-its-name.md).

use std::fs;
use std::sync::Arc;

use anyhow::Result;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;
use tracing::warn;

use super::directory::{Directory, REMOVAL_DIRECTORY};
use super::references::ReferenceWatch;
use super::removal::{
    WaitingDirectory, create_removal_directory, generate_tag, move_to_removal_directory,
    remove_file, restore_file,
};
use crate::upload::source::SourceFile;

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
            // A file that cannot be moved is still uploaded.
            let Ok(Some(directory)) = move_to_removal_directory(spool, source) else {
                return Ok(None);
            };
            let path = directory.join(name);
            let create_watch = || {
                // A producer may just have renamed another file over it.
                source.ensure_same_file(&path.symlink_metadata()?)?;
                anyhow::Ok(ReferenceWatch::create(&directory, source, &generate_tag())?)
            };
            let watch = create_watch();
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

    /// Waits until no process uses the entry. The file then returns to the spool, if it has left it,
    /// unless `saved_hash` has delivered the hash of its last content.
    pub async fn wait_for_release(self, saved_hash: oneshot::Receiver<[u8; 32]>) {
        let name = self.name.clone();
        if let Err(error) = self.remove_link(saved_hash.await.ok()).await {
            let error = format!("{error:#}");
            warn!(file = name, error, "file stays in {REMOVAL_DIRECTORY}");
        }
    }

    async fn remove_link(self, saved_hash: Option<[u8; 32]>) -> Result<()> {
        self.watch.wait_for_release().await?;
        let directory = &self.link_directory.directory;
        let is_saved = match (saved_hash, directory.open_source(&self.name)) {
            (Some(sha256), Ok(source)) => source.verify_content(&sha256, || ()).await.is_ok(),
            _ => false,
        };
        let path = directory.join(&self.name);
        let remove_or_restore = move || {
            match is_saved {
                true => remove_file(&path)?,
                false => restore_file(&self.spool, &path, self.name.as_ref())?,
            }
            self.link_directory.remove();
            Ok(())
        };
        spawn_blocking(remove_or_restore).await?
    }
}
