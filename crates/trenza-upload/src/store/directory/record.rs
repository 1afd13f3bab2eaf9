//! The file in a gateway's state directory that pins its store.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use trenza_linux::state_file::replace_file_through;
use trenza_linux::trusted_path::{OFlags, open_path, read_file};

use super::root_directory::{DirectoryId, RootDirectory};
use super::{METADATA_DIRECTORY, ignore_not_found};
use crate::error::is_disk_full;
use crate::store::claim::{StoreClaim, StoreId};

pub const RECORD_NAME: &str = "upload-store";
/// Releases without an ID file keep an empty directory `<marker>` here for each gateway, and
/// c840116 also `<marker>.<generation>`.
const MARKER_DIRECTORY: &str = ".trenza/gateways";

/// The default is the record of a gateway that has used no store.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct StoreRecord {
    /// The result of [`normalize_path`].
    pub path: String,
    /// Absent in the record of an earlier release, which has only the next three fields.
    pub pin: Option<StoreClaim>,
    pub marker: String,
    directory_id: Option<DirectoryId>,
    #[serde(default)]
    generation: u64,
    /// The last claim of a peer or of `trenza store` that has excluded this gateway's directory.
    pub conflict: Option<StoreClaim>,
    /// The marker of the first pin. Each failed attempt at that would otherwise leave a file in the store.
    #[serde(skip)]
    new_marker: OnceCell<[u8; 16]>,
}

impl StoreRecord {
    pub fn read(state_directory: &Path) -> Result<Self> {
        let path = state_directory.join(RECORD_NAME);
        match ignore_not_found(read_file(&path))
            .with_context(|| format!("cannot read {}", path.display()))?
        {
            Some(content) => serde_json::from_slice(&content)
                .with_context(|| format!("{} is invalid", path.display())),
            None => Ok(Self::default()),
        }
    }

    /// Returns the record for `pin` in `root`, which is at the normalized `path`.
    pub fn with_pin(&self, path: &str, root: &RootDirectory, pin: StoreClaim) -> Self {
        Self {
            path: path.to_owned(),
            marker: hex::encode(pin.marker),
            pin: Some(pin),
            directory_id: Some(root.id),
            generation: 0,
            ..self.clone()
        }
    }

    /// Returns this gateway's claim to `store`, without a generation.
    pub fn build_claim(&self, store: StoreId) -> StoreClaim {
        StoreClaim {
            store,
            marker: (self.pin.as_ref())
                .map_or(*self.new_marker.get_or_init(rand::random), |pin| pin.marker),
            generation: 0,
        }
    }

    /// Takes over a later store that `trenza store` has pinned in the file, and returns whether there
    /// is one. This process may still see the original, through a bind mount or an earlier `upload_store`.
    pub fn load_adoption(&mut self, state_directory: &Path) -> bool {
        let record = Self::read(state_directory).unwrap_or_default();
        let is_later = |pin: &&StoreClaim| {
            (self.list_claims().iter()).all(|claim| claim.store.epoch < pin.store.epoch)
        };
        match record.pin.as_ref().filter(is_later) {
            None => return false,
            // A separated store is related to no earlier pin.
            Some(pin) if pin.store.ancestors.is_empty() && record.path == self.path => {
                *self = record
            }
            Some(pin) => self.conflict = Some(pin.clone()),
        }
        true
    }

    /// Whether the recorded directory was on the file system that holds `path`.
    pub fn is_on_file_system_of(&self, path: &Path) -> bool {
        (self.directory_id.zip(rustix::fs::statvfs(path).ok()))
            .is_some_and(|(id, status)| id.file_system_id == status.f_fsid)
    }

    pub fn list_claims(&self) -> Vec<StoreClaim> {
        self.pin.iter().chain(&self.conflict).cloned().collect()
    }

    /// Whether `root` is the directory that this gateway has last used, by an earlier release's evidence.
    pub fn matches_directory(&self, root: &RootDirectory) -> io::Result<bool> {
        let Some(id) = self.directory_id else {
            return Ok(false);
        };
        let (names, prefix) = (list_marker_entries(root)?, format!("{}.", self.marker));
        let stored_generation = (names.iter())
            .filter_map(|name| name.strip_prefix(&prefix)?.parse::<u64>().ok())
            .max();
        // XFS derives the file system's ID from the device number, which a reboot can change.
        Ok(id.inode_id.matches(&root.id.inode_id)
            && (id.file_system_id == root.id.file_system_id || names.contains(&self.marker))
            && stored_generation.is_none_or(|generation| generation >= self.generation))
    }

    /// Writes the record durably, and returns its file.
    pub fn write(&self, state_directory: &Path) -> Result<File> {
        let content = serde_json::to_string(self)? + "\n";
        match replace_record(state_directory, &content) {
            Err(error) if is_disk_full(&error) => {
                overwrite_record(state_directory, content.into()).or(Err(error))
            }
            result => result,
        }
        .with_context(|| format!("cannot write {RECORD_NAME} in state_directory"))
    }
}

/// The markers of earlier releases. A copy and its original have them in common.
pub fn list_markers(root: &RootDirectory) -> io::Result<BTreeSet<String>> {
    let mut names = list_marker_entries(root)?;
    names.retain(|name| !name.contains('.'));
    Ok(names)
}

pub fn remove_markers(root: &RootDirectory) -> io::Result<()> {
    let name = Path::new(MARKER_DIRECTORY).file_name().unwrap_or_default();
    let remove = || std::fs::remove_dir_all(root.open_subdirectory(METADATA_DIRECTORY)?.join(name));
    ignore_not_found(remove()).map(drop)
}

fn list_marker_entries(root: &RootDirectory) -> io::Result<BTreeSet<String>> {
    let Some(directory) = ignore_not_found(root.open_subdirectory(MARKER_DIRECTORY))? else {
        return Ok(BTreeSet::new());
    };
    (directory.join("").read_dir()?)
        .map(|entry| Ok(entry?.file_name().to_string_lossy().into()))
        .collect()
}

/// Makes `path` independent of the working directory. Symbolic links stay unresolved, because
/// their targets depend on what is mounted.
pub fn normalize_path(path: &Path) -> io::Result<String> {
    let mut normalized_path = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        match component {
            Component::ParentDir => drop(normalized_path.pop()),
            component => normalized_path.push(component),
        }
    }
    Ok(normalized_path.to_string_lossy().into())
}

/// Needs no new block. A power loss can leave the record invalid, which stops uploads but loses no file.
fn overwrite_record(state_directory: &Path, mut content: Vec<u8>) -> io::Result<File> {
    let mut file = open_path(&state_directory.join(RECORD_NAME), OFlags::WRONLY)?;
    content.resize(content.len().max(file.metadata()?.len() as usize), b' ');
    file.write_all(&content)?;
    file.sync_all().map(|()| file)
}

/// `trenza store` writes the record too, beside a running gateway.
fn replace_record(state_directory: &Path, content: &str) -> io::Result<File> {
    let path = state_directory.join(RECORD_NAME);
    let temporary_path = path.with_extension(format!("new-{:032x}", rand::random::<u128>()));
    replace_file_through(&path, &temporary_path, content.as_bytes()).map(Into::into)
}
