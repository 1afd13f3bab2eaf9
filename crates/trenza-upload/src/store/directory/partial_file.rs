//! The file of an unfinished upload, which one attempt at a time writes.
//!
//! The file's name is a [`Checkpoint`], and only the attempt that chose the name writes to it. An
//! attempt takes the file over by renaming it under `flock`. Each write takes that lock and checks
//! the name, so a gateway that was paused for any length of time changes nothing afterwards.
//!
//! A restore from a snapshot of hard links can give a saved file such a name again. A file with a
//! second link is therefore never truncated or rewritten.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use rustix::fs::{AtFlags, OFlags, renameat, statat, utimensat};
use tokio::task::block_in_place;

use super::checkpoint::Checkpoint;
use super::direct_io::{read_blocks, write_blocks_at};
use super::open_directory::{OpenDirectory, open_file};
use super::revalidation::{read_current_metadata, revalidate_directory};
use super::root::StoreRoot;
use super::root_directory::RootDirectory;
use super::space::{SpaceManager, get_reserved_bytes};
use super::{CURRENT_TIMESTAMPS, STAGED_NAME_PREFIX, ignore_not_found};
use crate::PART_LENGTH;
use crate::error::SaveError;
use crate::store::Upload;

/// A fast upload syncs this often instead of after each part.
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_millis(100);
/// A write that holds the lock for longer is that of a paused gateway.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// While a file is only read, its mtime is renewed this often, so that its upload does not look idle.
const ACTIVITY_INTERVAL: Duration = Duration::from_secs(2);

/// Holds no descriptor between writes, so that uploads use none up and do not prevent an unmount.
pub struct PartialFile<'a> {
    upload: &'a Upload,
    directory: PathBuf,
    name: String,
    /// Covers every byte that has been written, and so may be ahead of `name`.
    checkpoint: Checkpoint,
    checkpoint_time: Instant,
    activity_time: Mutex<Instant>,
}

impl<'a> PartialFile<'a> {
    /// Takes over or creates the upload's file, and reserves the space for all of it.
    pub async fn acquire(
        root: &StoreRoot,
        space: &SpaceManager,
        upload: &'a Upload,
    ) -> Result<Self, SaveError> {
        let (prefix, size) = (upload.build_work_prefix(), upload.manifest.size);
        let root_directory = root.open()?;
        let directory = ignore_not_found(OpenDirectory::open_at(&root_directory, &prefix))?;
        let checkpoints = directory.as_ref().map(list_checkpoints).transpose()?;
        let latest = (checkpoints.into_iter().flatten())
            .filter(|(_, checkpoint)| checkpoint.size == size)
            .max_by_key(|(_, checkpoint)| checkpoint.offset);
        let (old_path, checkpoint) = latest.unzip();
        directory.iter().try_for_each(remove_staged_files)?;
        let checkpoint = checkpoint.unwrap_or(Checkpoint {
            size,
            ..Checkpoint::default()
        });
        let name = checkpoint.generate_name();
        match directory.as_ref().zip(old_path) {
            Some((directory, old_path)) => {
                let paths = (&*old_path, &*directory.join(&name));
                (take_over_file(space, upload, &root_directory, paths, &checkpoint).await)
                    .map_err(classify_read_error)?;
            }
            None => {
                let (directory, file) = space.create_reserved_file(&root_directory, upload)?;
                (file.persist(directory.join(&name))).map_err(io::Error::from)?;
            }
        }
        Ok(Self {
            upload,
            directory: root.path().join(prefix),
            name,
            checkpoint,
            checkpoint_time: Instant::now(),
            activity_time: Mutex::new(Instant::now()),
        })
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    /// The number of bytes that have been written.
    pub fn offset(&self) -> u64 {
        self.checkpoint.offset
    }

    /// After an error the attempt must end, because the checkpoint is ahead of the file.
    pub fn append(&mut self, blocks: &[impl AsRef<[u8]>]) -> Result<(), SaveError> {
        let offset = self.checkpoint.offset;
        for block in blocks {
            self.checkpoint.advance(block.as_ref());
        }
        (self.write_under_lock(blocks, offset)).map_err(classify_error)?;
        self.upload.heartbeat.record_io();
        Ok(())
    }

    fn write_under_lock(&self, blocks: &[impl AsRef<[u8]>], offset: u64) -> io::Result<()> {
        let (directory, file) = self.open_file(OFlags::RDWR)?;
        file.try_lock()?;
        revalidate_directory(&directory)?;
        // This fails if the file was taken over between the open and the lock.
        let status = statat(&directory, &self.name, AtFlags::SYMLINK_NOFOLLOW)?;
        if status.st_nlink > 1 && status.st_size as u64 >= self.checkpoint.size {
            return Err(ErrorKind::NotFound.into());
        }
        write_blocks_at(&file, blocks, offset)?;
        file.unlock()
    }

    pub fn is_checkpoint_due(&self) -> bool {
        self.checkpoint.is_complete()
            || (self.checkpoint.is_at_part_end()
                && self.checkpoint_time.elapsed() >= MIN_CHECKPOINT_INTERVAL)
    }

    /// Syncs the written bytes, which must end a part, and then records them in the name. A power loss can
    /// restore an earlier name, which is a valid checkpoint too. The last checkpoint verifies the hash.
    pub fn save_checkpoint(&mut self) -> Result<(), SaveError> {
        if self.checkpoint.is_complete() {
            self.upload.verify_hash(self.checkpoint.hash.clone())?;
        }
        self.sync_and_rename().map_err(classify_error)
    }

    fn sync_and_rename(&mut self) -> io::Result<()> {
        let (directory, file) = self.open_file(OFlags::RDWR)?;
        file.sync_all()?;
        let new_name = self.checkpoint.generate_name();
        renameat(&directory, &self.name, &directory, &new_name)?;
        (self.name, self.checkpoint_time) = (new_name, Instant::now());
        Ok(())
    }

    /// Reads the complete file back, because no metadata shows every change of its content.
    pub fn verify_content(&self) -> Result<(), SaveError> {
        let (_, file) = self.open_file(OFlags::RDONLY).map_err(classify_error)?;
        let mut crc = crc32fast::Hasher::new();
        read_blocks(&file, |block| {
            crc.update(block);
            self.record_activity();
            Ok(())
        })
        .map_err(classify_read_error)?;
        if crc.finalize() != self.checkpoint.crc.clone().finalize() {
            return Err(SaveError::Damaged(None));
        }
        Ok(())
    }

    /// Shows this node and the others that the upload progresses, although nothing is written.
    pub fn record_activity(&self) {
        self.upload.heartbeat.record_io();
        let mut activity_time = self.activity_time.lock().unwrap();
        if activity_time.elapsed() >= ACTIVITY_INTERVAL {
            *activity_time = Instant::now();
            // If the file was taken over or removed, its publication fails.
            if let Ok(directory) = OpenDirectory::open(&self.directory) {
                let flags = AtFlags::SYMLINK_NOFOLLOW;
                let _ = utimensat(directory, &self.name, &CURRENT_TIMESTAMPS, flags);
            }
        }
    }

    fn open_file(&self, flags: OFlags) -> io::Result<(OpenDirectory, File)> {
        let directory = OpenDirectory::open(&self.directory)?;
        let file = directory.open_file(&self.name, flags)?;
        Ok((directory, file))
    }
}

/// Moves the content that `checkpoint` describes to `new_path`, where no other attempt writes.
async fn take_over_file(
    space: &SpaceManager,
    upload: &Upload,
    root: &RootDirectory,
    (old_path, new_path): (&Path, &Path),
    checkpoint: &Checkpoint,
) -> io::Result<()> {
    if checkpoint.is_complete() {
        // It may be published already, and nothing writes to it.
        return fs::rename(old_path, new_path);
    }
    let file = open_for_writing(old_path)?;
    let deadline = Instant::now() + LOCK_TIMEOUT;
    let has_one_link = file.metadata()?.nlink() == 1;
    while has_one_link && Instant::now() < deadline {
        match file.try_lock() {
            Ok(()) => {
                space.reserve_space(root, &file, checkpoint.size)?;
                fs::rename(old_path, new_path)?;
                return file.unlock();
            }
            Err(TryLockError::WouldBlock) => tokio::time::sleep(LOCK_POLL_INTERVAL).await,
            Err(TryLockError::Error(error)) => return Err(error),
        }
    }
    // A paused gateway will finish its write when it resumes, so this attempt continues in a copy.
    let (_directory, copy) = space.create_reserved_file(root, upload)?;
    block_in_place(|| {
        let mut content = file.take(checkpoint.offset);
        while io::copy(&mut content.by_ref().take(PART_LENGTH), &mut copy.as_file())? > 0 {
            upload.heartbeat.record_io();
        }
        copy.as_file().sync_all()
    })?;
    copy.persist(new_path)?;
    ignore_not_found(fs::remove_file(old_path)).map(drop)
}

/// Frees the space past the checkpoint of each file in `directory`. This ends any attempt that owns
/// one, and the next attempt reserves the space again.
pub fn release_reservations(directory: &OpenDirectory) -> io::Result<()> {
    for (path, checkpoint) in list_checkpoints(directory)? {
        let metadata = read_current_metadata(&path)?;
        let has_reservation = get_reserved_bytes(&metadata) >= checkpoint.size;
        if !checkpoint.is_complete() && has_reservation && metadata.nlink() == 1 {
            let file = open_for_writing(&path)?;
            file.try_lock()?;
            fs::rename(path, directory.join(checkpoint.generate_name()))?;
            file.set_len(checkpoint.offset)?;
            // The mtime tells for how long the upload has been idle.
            file.set_modified(metadata.modified()?)?;
            file.unlock()?;
        }
    }
    Ok(())
}

/// Removes the copies that crashed attempts have left. Each can be as large as the upload, and
/// leave no space to complete it.
fn remove_staged_files(directory: &OpenDirectory) -> io::Result<()> {
    for entry in ignore_not_found(fs::read_dir(directory.join("")))?
        .into_iter()
        .flatten()
    {
        let entry = entry?;
        if entry
            .file_name()
            .as_encoded_bytes()
            .starts_with(STAGED_NAME_PREFIX.as_bytes())
        {
            ignore_not_found(fs::remove_file(entry.path()))?;
        }
    }
    Ok(())
}

fn list_checkpoints(directory: &OpenDirectory) -> io::Result<Vec<(PathBuf, Checkpoint)>> {
    let mut checkpoints = Vec::new();
    for entry in ignore_not_found(fs::read_dir(directory.join("")))?
        .into_iter()
        .flatten()
    {
        let entry = entry?;
        let checkpoint = Checkpoint::parse_name(&entry.file_name().to_string_lossy());
        checkpoints.extend(checkpoint.map(|checkpoint| (entry.path(), checkpoint)));
    }
    Ok(checkpoints)
}

fn open_for_writing(path: &Path) -> io::Result<File> {
    open_file(path, OFlags::RDWR)
}

/// Whether the disk, or a file system with checksums, has found stored bytes unreadable.
pub fn is_damage(error: &io::Error) -> bool {
    matches!(
        error.raw_os_error(),
        Some(libc::EIO | libc::EBADMSG | libc::EUCLEAN)
    )
}

/// Unreadable bytes count as wrong ones, so that the upload is deleted and sent again.
pub fn classify_read_error(error: io::Error) -> SaveError {
    match is_damage(&error) {
        true => SaveError::Damaged(Some(error)),
        false => classify_error(error),
    }
}

/// The loss of the file to another attempt is no failure of the store, so the sender resumes.
pub fn classify_error(error: io::Error) -> SaveError {
    match error.kind() {
        ErrorKind::NotFound | ErrorKind::WouldBlock | ErrorKind::StaleNetworkFileHandle => {
            SaveError::Interrupted(anyhow!("the unfinished upload was taken over or removed"))
        }
        _ => error.into(),
    }
}
