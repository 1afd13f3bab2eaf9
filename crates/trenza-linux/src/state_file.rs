//! Versioned JSON files in a state directory, whose loss must never stop the traffic.
//!
//! Invariant: no save replaces a file that a later mount has brought, and that this process has never read.

use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use rustix::fs::{AtFlags, CWD, StatxFlags, renameat, statx, unlinkat};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::trusted_path::{OFlags, open_path, open_path_at, read_file};

const VERSION: u32 = 1;

#[derive(Deserialize, Serialize)]
struct Envelope<T> {
    version: u32,
    content: T,
}

/// The lock orders the writers of the path.
pub struct StateFile(Arc<Mutex<KnownFile>>);

/// The file as this process has last read or written it.
struct KnownFile {
    path: PathBuf,
    mount_id: Option<MountId>,
    content_hash: Option<u64>,
    /// What it has left on earlier mounts, which may return.
    former_hashes: Vec<u64>,
}

/// The device's numbers, and the mount's ID, which Linux reports from 5.8 on.
type MountId = (u32, u32, u64);

/// That of the directory of `path`, or of its nearest ancestor that exists.
fn read_mount_id(path: &Path) -> Option<MountId> {
    let read_status = |path| statx(CWD, path, AtFlags::EMPTY_PATH, StatxFlags::MNT_ID).ok();
    let status = path.ancestors().skip(1).find_map(read_status)?;
    Some((
        status.stx_dev_major,
        status.stx_dev_minor,
        status.stx_mnt_id,
    ))
}

fn hash_content(bytes: &[u8]) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(bytes)
}

impl KnownFile {
    fn replace_content(&mut self, bytes: &[u8]) -> Result<()> {
        let mount_id = read_mount_id(&self.path);
        if mount_id != self.mount_id {
            let content_hash = match read_file(&self.path) {
                Err(error) if error.kind() == ErrorKind::NotFound => None,
                content => Some(hash_content(&content?)),
            };
            ensure!(
                content_hash.is_none_or(|hash| {
                    Some(hash) == self.content_hash || self.former_hashes.contains(&hash)
                }),
                "{} was mounted after the start; restart this process to use it",
                self.path.display()
            );
        }
        replace_file(&self.path, bytes)?;
        if mount_id != self.mount_id {
            self.former_hashes.extend(self.content_hash);
        }
        (self.mount_id, self.content_hash) = (mount_id, Some(hash_content(bytes)));
        Ok(())
    }
}

impl StateFile {
    /// Returns the file with its content. An unreadable file is renamed, so that no save replaces it.
    pub fn open<T: Default + DeserializeOwned>(path: PathBuf) -> (Self, T) {
        let (mount_id, bytes) = (read_mount_id(&path), read_file(&path));
        let content_hash = bytes.as_deref().ok().map(hash_content);
        let read_content = || -> Result<T> {
            let envelope: Envelope<T> = match bytes {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(T::default()),
                bytes => serde_json::from_slice(&bytes?)?,
            };
            let version = envelope.version;
            ensure!(version == VERSION, "version {version}, expected {VERSION}");
            Ok(envelope.content)
        };
        let content = read_content().unwrap_or_else(|error| {
            let new_path = path.with_extension(format!("invalid-{:08x}", rand::random::<u32>()));
            let is_renamed = (open_parent(&path)).is_ok_and(|parent| {
                renameat(&parent, get_name(&path), &parent, get_name(&new_path)).is_ok()
            });
            warn!(?path, ?new_path, is_renamed, %error, "ignoring an unreadable state file");
            T::default()
        });
        let file = KnownFile {
            path,
            mount_id,
            content_hash,
            former_hashes: Vec::new(),
        };
        (Self(Arc::new(Mutex::new(file))), content)
    }

    /// Replaces the content atomically, and logs a failure.
    pub async fn save(&self, content: impl Serialize + Send + 'static) {
        if let Err(error) = self.try_save(content).await {
            warn!(%error, "cannot save a state file");
        }
    }

    /// Replaces the content atomically and durably, for a caller that acknowledges it.
    pub async fn try_save(&self, content: impl Serialize + Send + 'static) -> Result<()> {
        let file = Arc::clone(&self.0);
        let write_content = move || -> Result<()> {
            let version = VERSION;
            let bytes = serde_json::to_vec(&Envelope { version, content })?;
            file.lock().unwrap().replace_content(&bytes)
        };
        tokio::task::spawn_blocking(write_content).await?
    }
}

/// Replaces the file at `path` atomically and durably, and returns it open at its end. The caller
/// orders the writers of `path`, because they share one temporary name, so that crashes leave no
/// more than one stale file.
pub fn replace_file(path: &Path, content: &[u8]) -> io::Result<fs_err::File> {
    replace_file_through(path, &path.with_extension("new"), content)
}

/// Like [`replace_file`], for a file that several processes write, each with its own
/// `temporary_path` in the same directory.
pub fn replace_file_through(
    path: &Path,
    temporary_path: &Path,
    content: &[u8],
) -> io::Result<fs_err::File> {
    let (name, temporary_name) = (get_name(path), get_name(temporary_path));
    let write_and_rename = || {
        let parent = open_parent(path)?;
        let remove_temporary_file = || _ = unlinkat(&parent, temporary_name, AtFlags::empty());
        // The owner of the directory may have placed a link there.
        remove_temporary_file();
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL;
        let mut file = open_path_at(&parent, temporary_name, flags)?;
        (file.write_all(content))
            .and_then(|()| file.sync_all())
            .and_then(|()| Ok(renameat(&parent, temporary_name, &parent, name)?))
            .inspect_err(|_| remove_temporary_file())?;
        parent.sync_all().map(|()| file)
    };
    match write_and_rename() {
        Ok(file) => Ok(fs_err::File::from_parts(file, path)),
        Err(error) => {
            let message = format!("cannot replace {}: {error}", path.display());
            Err(io::Error::new(error.kind(), message))
        }
    }
}

fn open_parent(path: &Path) -> io::Result<File> {
    open_path(&path.with_file_name("."), OFlags::DIRECTORY)
}

fn get_name(path: &Path) -> &Path {
    path.file_name().unwrap_or_default().as_ref()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_at_the_temporary_name_is_not_followed() {
        let directory = tempfile::tempdir().unwrap();
        let [path, target] = ["state.json", "target"].map(|name| directory.path().join(name));
        std::fs::write(&target, "original").unwrap();
        for create_link in [std::os::unix::fs::symlink, std::fs::hard_link] {
            create_link(target.clone(), path.with_extension("new")).unwrap();
            replace_file(&path, b"state").unwrap();
            assert_eq!(std::fs::read(&path).unwrap(), b"state");
            assert_eq!(std::fs::read(&target).unwrap(), b"original");
        }
    }

    #[tokio::test]
    async fn an_unreadable_file_is_kept_under_another_name() {
        for text in ["{", r#"{"version":2,"content":5}"#] {
            let directory = tempfile::tempdir().unwrap();
            let path = directory.path().join("state.json");
            std::fs::write(&path, text).unwrap();
            let (file, content) = StateFile::open::<u32>(path.clone());
            assert_eq!(content, 0);
            let renamed = directory.path().read_dir().unwrap().next().unwrap();
            file.save(7).await;
            assert_eq!(StateFile::open::<u32>(path).1, 7);
            assert_eq!(
                std::fs::read_to_string(renamed.unwrap().path()).unwrap(),
                text
            );
        }
    }
}
