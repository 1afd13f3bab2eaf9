//! The file in a gateway's state directory that pins its store.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Component, Path, PathBuf};
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use trenza_linux::state_file::replace_file_through;
use trenza_linux::trusted_path::{OFlags, open_path, read_file};

use super::file_handle::FileHandle;
use super::id_file::read_id_file_handle;
use super::origin::OriginTime;
use super::root_directory::{DirectoryId, RootDirectory};
use super::{METADATA_DIRECTORY, ignore_not_found};
use crate::error::is_disk_full;
use crate::store::claim::{StoreClaim, StoreId};

pub const RECORD_NAME: &str = "upload-store";
/// Releases without an ID file keep an empty directory `<marker>` here for each gateway, and
/// c840116 also `<marker>.<generation>`.
const MARKER_DIRECTORY: &str = ".trenza/gateways";
const MAX_FORMER_PIN_COUNT: usize = 8;
const GENERATION_PREFIX: &[u8] = br#"{"pin_generation":""#;

/// The default is the record of a gateway that has used no store.
#[derive(Clone, Default, Deserialize, Serialize)]
pub struct StoreRecord {
    /// That of `pin`, as 20 digits at the start of the file, so that a receipt can overwrite them.
    #[serde(default)]
    pin_generation: String,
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
    /// The last pins of the unrelated stores that this gateway has left, newest first. No peer learns of them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub former_pins: Vec<StoreClaim>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    id_file_handle: Option<FileHandle>,
    /// Only without that handle. It covers the ID files of release 0.5, which have no origin time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin_time: Option<OriginTime>,
    /// The marker of the first pin. Each failed attempt at that would otherwise leave a file in the store.
    #[serde(skip)]
    new_marker: OnceLock<[u8; 16]>,
}

impl StoreRecord {
    pub fn read(state_directory: &Path) -> Result<Self> {
        let path = state_directory.join(RECORD_NAME);
        match ignore_not_found(read_file(&path))
            .with_context(|| format!("cannot read {}", path.display()))?
        {
            Some(content) => {
                Self::parse(&content).with_context(|| format!("{} is invalid", path.display()))
            }
            None => Ok(Self::default()),
        }
    }

    fn parse(content: &[u8]) -> serde_json::Result<Self> {
        let mut record: Self = serde_json::from_slice(content)?;
        if let (Some(pin), Ok(generation)) = (&mut record.pin, record.pin_generation.parse()) {
            pin.generation = generation;
        }
        Ok(record)
    }

    /// Returns the record for `pin` in `root`, which is at the normalized `path`.
    pub fn with_pin(&self, path: &str, root: &RootDirectory, pin: StoreClaim) -> Self {
        let former_pins = (self.pin.iter().chain(&self.former_pins))
            .filter(|former| !former.store.is_related_to(&pin.store));
        let id_file_handle = read_id_file_handle(root);
        let origin_time = match id_file_handle {
            Some(_) => None,
            None => (self.get_origin_time(&pin.store))
                .or_else(|| OriginTime::read_or_create(root).ok()?),
        };
        Self {
            former_pins: former_pins.take(MAX_FORMER_PIN_COUNT).cloned().collect(),
            path: path.to_owned(),
            marker: hex::encode(pin.marker),
            pin_generation: format!("{:020}", pin.generation),
            pin: Some(pin),
            id_file_handle,
            origin_time,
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
        let is_related = |pin: &StoreClaim| !pin.store.ancestors.is_disjoint(&self.list_lineage());
        match record.pin.as_ref().filter(|pin| self.precedes(pin)) {
            None => return false,
            // A separated or joined store is related to no earlier pin.
            Some(pin) if !is_related(pin) && record.path == self.path => *self = record,
            Some(pin) => self.conflict = Some(pin.clone()),
        }
        true
    }

    fn precedes(&self, pin: &StoreClaim) -> bool {
        (self.list_claims().iter()).all(|claim| claim.store.epoch < pin.store.epoch)
    }

    /// The IDs and markers by which other directories are related to the recorded one.
    pub fn list_lineage(&self) -> BTreeSet<String> {
        match &self.pin {
            Some(pin) => pin.store.list_lineage().cloned().collect(),
            None => BTreeSet::from_iter(Some(self.marker.clone()).filter(|id| !id.is_empty())),
        }
    }

    pub fn get_id_file_handle(&self, store: &StoreId) -> Option<&FileHandle> {
        let pin = self.pin.as_ref()?;
        (self.id_file_handle.as_ref()).filter(|_| pin.store.id == store.id)
    }

    pub fn get_origin_time(&self, store: &StoreId) -> Option<OriginTime> {
        let pin = self.pin.as_ref()?;
        self.origin_time.filter(|_| pin.store.id == store.id)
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

    /// Like [`Self::write`], for a gateway: it replaces no pin that `trenza store` has written since `previous`.
    /// A change of the generation alone takes one sync.
    pub fn update(&self, previous: &Self, state_directory: &Path) -> Result<()> {
        let mut content = Vec::new();
        if let Ok(mut file) = open_path(&state_directory.join(RECORD_NAME), OFlags::RDWR)
            && file.read_to_end(&mut content).is_ok()
            && let Ok(mut stored) = Self::parse(&content)
            && let (Some(stored_pin), Some(pin)) = (&mut stored.pin, &self.pin)
        {
            ensure!(
                !previous.precedes(stored_pin),
                "`trenza store` has just replaced the store"
            );
            stored_pin.generation = pin.generation;
            let old_digits =
                std::mem::replace(&mut stored.pin_generation, self.pin_generation.clone());
            let (digits, offset) = (
                self.pin_generation.as_bytes(),
                GENERATION_PREFIX.len() as u64,
            );
            if content.starts_with(GENERATION_PREFIX)
                && old_digits.len() == digits.len()
                && serde_json::to_vec(&stored)? == serde_json::to_vec(self)?
                && (file.write_all_at(digits, offset))
                    .and_then(|()| file.sync_data())
                    .is_ok()
            {
                return Ok(());
            }
        }
        self.write(state_directory).map(drop)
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
