//! Distinguishes a directory store from any other directory at its path, such as the mount point
//! of a file system that is not mounted (journal/receipts-from-a-bare-mount-point.md).

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use tracing::debug;

use super::generation::{
    StoreTime, has_lost_time_attribute, has_missed_generation, list_generations, read_birth_time,
    read_generation_birth_time, reset_generations, write_generation,
};
use super::mounts::{StoreMounts, mark_hidden_stores, split_existing_path};
use super::restore::{RestoreDetector, has_restored_entry, has_restored_marker};
use super::root_directory::{DirectoryId, MountId, RootDirectory};
use super::space::{check_free_space, is_out_of_space};
use crate::upload::Cause;
use crate::upload::mount_table::read_unique_mount_id;

/// The file in the state directory that holds the [`StoreRecord`].
const RECORD_NAME: &str = "upload-store";
/// Every release creates it, so it shows that a directory is a store.
pub const METADATA_DIRECTORY: &str = ".trenza";
/// Holds an empty directory for each gateway that has used the store.
pub const MARKER_DIRECTORY: &str = ".trenza/gateways";
/// While the recorded directory stays at the path, the mount tables are read at most this often.
const MOUNT_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const MAX_WATCH_DELAY: Duration = Duration::from_secs(60);

#[derive(Clone, Deserialize, Serialize)]
struct StoreRecord {
    path: String,
    /// Identifies the store after it has been copied to another disk.
    marker: String,
    /// Whether `marker` is newer than the last copy. Release 6fe6360 kept it, so the original has it too.
    #[serde(default)]
    is_marker_unique: bool,
    /// The marker of release 6fe6360, which copies from before the upgrade have.
    previous_marker: Option<String>,
    /// The birth time of `previous_marker`. It is earlier in the store's original, and later in its backups.
    previous_marker_time: Option<StoreTime>,
    directory_id: DirectoryId,
    /// See [`RootDirectory::read_tag`].
    directory_tag: Option<String>,
    mount_point: Option<String>,
    /// Whether `path` was a symbolic link when it last led to the recorded directory.
    is_symlink: Option<bool>,
    /// Increases at each start and each mount, also in the store.
    #[serde(default)]
    generation: u64,
    /// The first `generation` in this directory, if it has replaced one with the same `marker`.
    #[serde(default)]
    min_copy_generation: u64,
    /// When `generation` was written in the store.
    generation_time: Option<StoreTime>,
    /// The mount on which this process has written `generation`, once the record has it too.
    #[serde(skip)]
    generation_mount_id: Option<MountId>,
}

impl StoreRecord {
    /// Whether the gateway may have used a snapshot or a clone of `directory` in its place.
    fn supersedes(&self, directory: &RootDirectory) -> io::Result<bool> {
        let min_generation = match directory.id.is_same_directory(&self.directory_id) {
            true => self.generation,
            false => self.min_copy_generation,
        };
        // Release 6fe6360 wrote no generation. An emptied store has neither that nor a marker.
        let has_previous_marker = (self.previous_marker.as_ref())
            .is_some_and(|marker| directory.join(build_marker_path(marker)).exists());
        let generation = list_generations(directory, &self.marker)?.into_iter().max();
        Ok((generation.or(has_previous_marker.then_some(0)))
            .is_some_and(|generation| generation < min_generation))
    }

    /// Whether `directory` lacks a generation because it was cloned without one, and not because it
    /// has been emptied since.
    fn has_missed_generation(&self, directory: &RootDirectory) -> io::Result<bool> {
        match self.generation_time {
            Some(time) if list_generations(directory, &self.marker)?.is_empty() => {
                has_missed_generation(directory, time)
            }
            _ => Ok(false),
        }
    }

    /// Whether a backup's files have been restored into `directory` since the last generation.
    fn has_restored_generation(&self, directory: &RootDirectory) -> io::Result<bool> {
        if self.generation_time.is_none() {
            return Ok(false);
        }
        let generation = list_generations(directory, &self.marker)?.into_iter().max();
        let birth_time = match generation {
            Some(generation) if generation > self.generation => None,
            Some(generation) => read_generation_birth_time(directory, &self.marker, generation),
            None => match read_marker_time(directory, &self.previous_marker) {
                // Gateways are stopped for a restore, whereas consumers delete markers at any time.
                None if self.generation_mount_id == Some(directory.mount_id) => {
                    return Ok(has_restored_marker(directory));
                }
                // The backup can precede this gateway's first start.
                None => return Ok(has_restored_entry(directory, self.generation_time)),
                time => time,
            },
        };
        Ok(birth_time > self.generation_time)
    }

    /// Whether the store was copied from `directory` under release 6fe6360.
    fn is_copy_of(&self, directory: &RootDirectory) -> bool {
        let marker_time = read_marker_time(directory, &self.previous_marker);
        marker_time.is_some() && marker_time < self.previous_marker_time
    }

    /// Whether `path` was a symbolic link or a mount point. Other nodes may then use the recorded
    /// directory under its own name.
    fn is_path_alias(&self) -> bool {
        let path = Path::new(&self.path);
        self.is_symlink.unwrap_or_else(|| path.is_symlink())
            || (path.canonicalize().ok().zip(self.mount_point.as_ref()))
                .is_some_and(|(path, mount_point)| path == Path::new(mount_point))
    }
}

/// The configured path of the store, and the record of which directory is expected there.
pub struct StoreRoot {
    path: PathBuf,
    state_directory: PathBuf,
    /// The record and the time of its last complete verification.
    verified_record: Mutex<Option<(StoreRecord, Instant)>>,
    restore_detector: Mutex<RestoreDetector>,
}

impl StoreRoot {
    /// Does not access `path`.
    pub fn new(path: &Path, state_directory: &Path) -> Self {
        Self {
            path: path.to_owned(),
            state_directory: state_directory.to_owned(),
            verified_record: Mutex::default(),
            restore_detector: Mutex::default(),
        }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Whether this gateway has adopted any store. Does not access the store.
    pub fn has_record(&self) -> bool {
        self.state_directory.join(RECORD_NAME).exists()
    }

    /// Fails unless the directory that is now at the path is the store.
    pub fn open(&self) -> Result<RootDirectory> {
        self.open_and_verify().map_err(|error| {
            let path = self.path.display();
            let description = |error| anyhow!("upload_store {path} is unavailable: {error}");
            match error.is::<Cause>() {
                true => description(error.root_cause().to_string()).context(Cause::StoreBusy),
                false => description(format!("{error:#}")),
            }
        })
    }

    /// Follows a move of the store while this node has no upload. It would otherwise accept the original
    /// later, although other nodes have given receipts from the copy.
    pub async fn watch_path(&self) {
        let (mut verified_id, mut interval) = (None, MOUNT_CHECK_INTERVAL);
        loop {
            tokio::time::sleep(interval).await;
            let start_time = Instant::now();
            // An open directory would make `umount` fail.
            let id = (self.path.metadata().ok()).map(|metadata| {
                let mount_id = read_unique_mount_id(&self.path);
                (
                    metadata.dev(),
                    metadata.ino(),
                    metadata.created().ok(),
                    mount_id,
                )
            });
            if id != verified_id && self.has_record() && self.open().is_ok() {
                verified_id = id;
            }
            // The search for a restore can list the whole store.
            interval = MOUNT_CHECK_INTERVAL + start_time.elapsed().min(MAX_WATCH_DELAY);
        }
    }

    /// Call it after [`Self::open`]. Hosts delete old files in `/var/tmp`, usually after 30 days.
    pub fn renew_mount_mark(&self) {
        let verified_record = self.verified_record.lock().unwrap().clone();
        if let Ok(mounts) = StoreMounts::read(&self.path)
            && verified_record.is_some_and(|(record, _)| record.mount_point == mounts.mount_point)
        {
            mounts.update_parent_attributes(&self.state_directory);
        }
    }

    /// Fails like a full disk if `directory` had no space for a generation. It may then give no receipt,
    /// because nothing would distinguish it from a disk of which it is a clone.
    pub fn ensure_generation(&self, directory: &RootDirectory) -> io::Result<()> {
        match &*self.verified_record.lock().unwrap() {
            Some((record, _)) if record.generation_mount_id == Some(directory.mount_id) => Ok(()),
            _ => Err(Errno::NOSPC.into()),
        }
    }

    fn open_and_verify(&self) -> Result<RootDirectory> {
        let verified_record = self.verified_record.lock().unwrap().clone();
        if let Some((record, time)) = verified_record
            && time.elapsed() < MOUNT_CHECK_INTERVAL
            && let Ok(directory) = RootDirectory::open(&self.path)
            && directory.id.is_same_directory(&record.directory_id)
            && record.generation_mount_id == Some(directory.mount_id)
            && directory.join(build_marker_path(&record.marker)).exists()
        {
            return Ok(directory);
        }
        let mut verified_record = self.verified_record.lock().unwrap();
        let record = match &*verified_record {
            Some((record, _)) => Some(record.clone()),
            None => read_record(&self.state_directory.join(RECORD_NAME))?,
        };
        let (path, mounts) = (normalize_path(&self.path)?, StoreMounts::read(&self.path)?);
        let (directory, mut record) = match record.filter(|record| record.path == path) {
            Some(record) => self.verify_directory(&record, &mounts).inspect_err(|_| {
                (record.mount_point).inspect(|path| mounts.mark_if_unmounted(Path::new(path)));
            })?,
            None => {
                let directory = self.open_or_create(&mounts)?;
                if has_restored_entry(&directory, None) || has_lost_time_attribute(&directory) {
                    (self.restore_detector.lock().unwrap()).ensure_complete(&directory)?;
                }
                self.adopt_directory(directory, &mounts, false)?
            }
        };
        let previous_id = verified_record
            .as_ref()
            .map(|(record, _)| record.directory_id);
        if previous_id != Some(record.directory_id) {
            mounts.update_parent_attributes(&self.state_directory);
            if let Err(error) = mark_hidden_stores(&self.path) {
                debug!(%error, "cannot mark the mount points that hide an earlier store");
            }
        }
        let result = create_marker(&directory, &record.marker)
            .and_then(|()| self.update_generation(&directory, &mut record));
        *verified_record = Some((record, Instant::now()));
        result.map(|()| directory)
    }

    /// Begins a generation, unless this process has one on this mount.
    fn update_generation(&self, directory: &RootDirectory, record: &mut StoreRecord) -> Result<()> {
        let stored_generation = list_generations(directory, &record.marker)?
            .into_iter()
            .max();
        if stored_generation.is_some() && record.generation_mount_id == Some(directory.mount_id) {
            return Ok(());
        }
        let generation = record
            .generation
            .max(stored_generation.unwrap_or(0))
            .saturating_add(1);
        record.generation_mount_id = None;
        let time = match write_generation(directory, &record.marker, generation) {
            // A full store must open, as in `create_marker`. The next access tries again.
            Err(error) if is_out_of_space(&error) => return Ok(()),
            result => result?,
        };
        (record.generation, record.generation_time) = (generation, Some(time));
        write_record(&self.state_directory, record)
            .with_context(|| format!("cannot write {RECORD_NAME} in state_directory"))?;
        record.generation_mount_id = Some(directory.mount_id);
        Ok(())
    }

    /// Accepts the recorded directory, or a copy of it.
    fn verify_directory(
        &self,
        record: &StoreRecord,
        mounts: &StoreMounts,
    ) -> Result<(RootDirectory, StoreRecord)> {
        mounts.check_related_fstab_entries()?;
        let record_path = self.state_directory.join(RECORD_NAME);
        let advice = format!(
            "mount the store; or, to begin a new one, remove {} and restart the gateway",
            record_path.display()
        );
        let directory =
            RootDirectory::open(&self.path).map_err(|error| anyhow!("{error}: {advice}"))?;
        let tag = directory.read_tag();
        let has_same_tag = tag.is_some() && tag == record.directory_tag;
        let has_recorded_id = directory.id.is_same_directory(&record.directory_id)
            || (has_same_tag && directory.id.may_be_renumbered(&record.directory_id));
        let is_restored = has_recorded_id && record.has_restored_generation(&directory)?;
        let is_backup = is_restored && directory.id.is_same_directory(&record.directory_id);
        let is_earlier_state = (!is_backup && record.supersedes(&directory)?)
            || (has_recorded_id && record.has_missed_generation(&directory)?);
        ensure!(
            !is_earlier_state,
            "the directory is not the store that this gateway has used, but an earlier state of it: {advice}"
        );
        if has_recorded_id {
            let mut record = record.clone();
            if is_restored {
                (self.restore_detector.lock().unwrap()).ensure_complete(&directory)?;
                record.generation_mount_id = None;
            }
            if !directory.id.is_same_directory(&record.directory_id) {
                record.min_copy_generation = record.generation.saturating_add(1);
                (record.directory_id, record.generation_mount_id) = (directory.id, None);
                // A read-only snapshot must not replace the original in the record.
                self.update_generation(&directory, &mut record)?;
            }
            let tag = tag.or_else(|| directory.create_tag());
            let is_symlink = Some(Path::new(&record.path).is_symlink());
            if record.mount_point != mounts.mount_point
                || record.is_symlink != is_symlink
                || record.directory_id != directory.id
                || record.directory_tag != tag
            {
                (record.directory_id, record.directory_tag) = (directory.id, tag);
                record.mount_point.clone_from(&mounts.mount_point);
                record.is_symlink = is_symlink;
                // A new mount gets a generation next, which requires the write.
                let _ = write_record(&self.state_directory, &record);
            }
            if !record.is_marker_unique {
                let previous_marker = Some(record.marker.clone());
                record = (self.record_directory(&directory, mounts, previous_marker, false))
                    .unwrap_or(record);
            }
            return Ok((directory, record));
        }
        let has_marker = |marker: &String| directory.join(build_marker_path(marker)).try_exists();
        let may_be_original =
            (record.mount_point.as_ref()).is_some_and(|path| mounts.is_unmounted(path.as_ref()));
        let is_copy = match has_marker(&record.marker)? {
            true => record.is_marker_unique || !may_be_original,
            false => {
                !may_be_original
                    && !record.is_copy_of(&directory)
                    && (record.previous_marker.as_ref()).map_or(Ok(false), has_marker)?
            }
        };
        ensure!(
            is_copy,
            "the directory is not the store that this gateway has used: {advice}"
        );
        // The marker can fit on a disk where no upload does.
        check_free_space(&directory.join("")).context("the copy of the store is full")?;
        (self.restore_detector.lock().unwrap()).ensure_complete(&directory)?;
        let (directory, new_record) = self.adopt_directory(directory, mounts, true)?;
        // A gateway that is stopped now can learn of the move only from the original.
        if !record.is_path_alias()
            && let Some(original) = RootDirectory::find_sibling(record.path.as_ref(), &record.directory_id)
            // Both may share their markers, through a symbolic link.
            && !original.join(build_marker_path(&new_record.marker)).exists()
            && let Err(error) = reset_generations(&original)
        {
            debug!(%error, "cannot reset the generations in the original of upload_store");
        }
        Ok((directory, new_record))
    }

    /// Opens a store that this gateway has no record of. A bare mount point looks like any new
    /// directory, so this needs evidence that the path is not one, and is not below one.
    fn open_or_create(&self, mounts: &StoreMounts) -> Result<RootDirectory> {
        mounts.check_fstab()?;
        mounts.check_attributes()?;
        let (existing_path, missing_path) = split_existing_path(&self.path)?;
        let existing_directory = RootDirectory::open(&existing_path)?;
        let is_file_system_root = mounts.is_file_system_root(&existing_path);
        let is_store = match missing_path.components().count() {
            0 => is_file_system_root || existing_directory.join(METADATA_DIRECTORY).is_dir(),
            // Some mount points exist only while they are mounted, such as those of ZFS.
            1 if existing_path.parent().is_some() => {
                is_file_system_root
                    || fs_err::canonicalize(&self.state_directory)?.starts_with(&existing_path)
            }
            _ => false,
        };
        let metadata_path = self.path.join(METADATA_DIRECTORY);
        ensure!(
            is_store,
            "it or a directory above it may be a mount point whose file system is not mounted: mount \
             the store; or, to begin a new one, create the directory {} for the gateway's user",
            metadata_path.display()
        );
        if !metadata_path.is_dir() {
            (existing_directory.create_directories(&missing_path.join(METADATA_DIRECTORY)))
                .with_context(|| format!("cannot create {}", metadata_path.display()))?;
        }
        Ok(RootDirectory::open(&existing_directory.join(missing_path))?)
    }

    fn adopt_directory(
        &self,
        directory: RootDirectory,
        mounts: &StoreMounts,
        is_copy: bool,
    ) -> Result<(RootDirectory, StoreRecord)> {
        directory.sync_ancestors()?;
        let record = self.record_directory(&directory, mounts, None, is_copy)?;
        Ok((directory, record))
    }

    /// Records `directory` with a new marker, which the original of a copy does not have.
    fn record_directory(
        &self,
        directory: &RootDirectory,
        mounts: &StoreMounts,
        previous_marker: Option<String>,
        is_copy: bool,
    ) -> Result<StoreRecord> {
        let path = normalize_path(&self.path)?;
        let record = StoreRecord {
            is_symlink: Some(Path::new(&path).is_symlink()),
            path,
            marker: format!("{:032x}", rand::random::<u128>()),
            is_marker_unique: true,
            previous_marker_time: read_marker_time(directory, &previous_marker),
            previous_marker,
            directory_id: directory.id,
            directory_tag: directory.create_tag(),
            mount_point: mounts.mount_point.clone(),
            generation: 0,
            min_copy_generation: 0,
            generation_time: None,
            generation_mount_id: None,
        };
        match is_copy {
            // A read-only or full copy must not replace the original in the record.
            true => directory.create_directories(&build_marker_path(&record.marker))?,
            false => create_marker(directory, &record.marker)?,
        }
        write_record(&self.state_directory, &record).inspect_err(|_| {
            let _ = std::fs::remove_dir(directory.join(build_marker_path(&record.marker)));
        })?;
        Ok(record)
    }
}

fn read_marker_time(directory: &RootDirectory, marker: &Option<String>) -> Option<StoreTime> {
    read_birth_time(&directory.join(build_marker_path(marker.as_ref()?)))
}

fn build_marker_path(marker: &str) -> PathBuf {
    Path::new(MARKER_DIRECTORY).join(marker)
}

/// Succeeds in a full store, which must open so that its idle uploads can be deleted. Its ID
/// identifies it until the marker fits.
fn create_marker(directory: &RootDirectory, marker: &str) -> Result<()> {
    let path = build_marker_path(marker);
    if directory.join(&path).try_exists()? {
        return Ok(());
    }
    match directory.create_directories(&path).map_err(Into::into) {
        Err(error) if is_out_of_space(&error) => Ok(()),
        result => result,
    }
}

/// Makes `path` independent of the working directory. Symbolic links stay unresolved, because
/// their targets depend on what is mounted.
fn normalize_path(path: &Path) -> io::Result<String> {
    let mut normalized_path = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        match component {
            Component::ParentDir => drop(normalized_path.pop()),
            component => normalized_path.push(component),
        }
    }
    Ok(normalized_path.to_string_lossy().into())
}

fn read_record(path: &Path) -> Result<Option<StoreRecord>> {
    match fs_err::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        content => serde_json::from_slice(&content?)
            .with_context(|| format!("{} is invalid", path.display())),
    }
}

fn write_record(state_directory: &Path, record: &StoreRecord) -> Result<()> {
    let content = serde_json::to_string(record)? + "\n";
    match replace_record(state_directory, &content) {
        Err(error) if is_out_of_space(&error) => {
            overwrite_record(state_directory, content.into()).or(Err(error))
        }
        result => result,
    }
}

/// Needs no new block. A power loss can leave the record invalid, which stops uploads but loses no file.
fn overwrite_record(state_directory: &Path, mut content: Vec<u8>) -> io::Result<()> {
    let mut file = File::options()
        .write(true)
        .open(state_directory.join(RECORD_NAME))?;
    content.resize(content.len().max(file.metadata()?.len() as usize), b' ');
    file.write_all(&content)?;
    file.sync_all()
}

fn replace_record(state_directory: &Path, content: &str) -> Result<()> {
    let mut file = tempfile::NamedTempFile::new_in(state_directory)?;
    file.write_all(content.as_bytes())?;
    file.as_file().sync_all()?;
    (file.persist(state_directory.join(RECORD_NAME))).map_err(io::Error::from)?;
    Ok(fs_err::File::open(state_directory)?.sync_all()?)
}
