//! Gives a complete file its name in a vehicle's directory, durably.
//!
//! A failed sync of a directory leaves its entries in the page cache as if they were written, so the
//! next sync succeeds without writing them (journal/receipt-after-a-failed-directory-sync.md).

use std::collections::HashMap;
use std::fs::{self, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::fd::AsFd;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Result, anyhow, ensure};
use rustix::fs::{AtFlags, CWD, OFlags, RenameFlags, linkat, renameat_with};
use rustix::io::Errno;
use sha2::{Digest, Sha256};
use trenza_linux::file::check_write_errors;

use super::direct_io::read_blocks;
use super::open_directory::{build_entry_path, open_file};
use super::partial_file::{classify_error, is_damage};
use super::root_directory::RootDirectory;
use super::{create_staged_file, ignore_not_found};
use crate::error::{NameConflict, SaveError};
use crate::store::{KeyContent, Upload};

/// Set on a file whose directory entry may be only in the page cache. The sticky bit has no other
/// meaning for a file, needs no space, and reaches every process that can see that entry.
const UNSYNCED_MODE: u32 = libc::S_ISVTX;

#[derive(Default)]
pub struct Publisher {
    vehicles: Mutex<HashMap<String, Arc<VehicleState>>>,
}

#[derive(Default)]
struct VehicleState {
    /// Keeps files out of a new directory until its own entry is synced.
    creation_lock: tokio::sync::Mutex<()>,
    /// Locked during a sync.
    sync_times: tokio::sync::Mutex<SyncTimes>,
}

#[derive(Default)]
struct SyncTimes {
    /// The start of the last sync that succeeded.
    success_time: Option<Instant>,
    /// The end of the last sync that failed.
    failure_time: Option<Instant>,
}

/// One attempt's access to the directory of its vehicle.
pub struct VehicleDirectory<'a> {
    root: &'a RootDirectory,
    upload: &'a Upload,
    state: Arc<VehicleState>,
    /// Open since before the attempt's link, so it sees each later write error.
    file: File,
    open_time: Instant,
}

impl Publisher {
    /// Creates the directory of the upload's vehicle if it is absent.
    pub async fn open_directory<'a>(
        &self,
        root: &'a RootDirectory,
        upload: &'a Upload,
    ) -> Result<VehicleDirectory<'a>, SaveError> {
        let (vehicle, open_time) = (&upload.vehicle, Instant::now());
        let state = Arc::clone((self.vehicles.lock().unwrap().entry(vehicle.clone())).or_default());
        let creation_guard = state.creation_lock.lock().await;
        if !root.has_entry(vehicle)? {
            root.create_directories(vehicle.as_ref())?;
        }
        drop(creation_guard);
        verify_directory_name(root, vehicle)?;
        Ok(VehicleDirectory {
            root,
            upload,
            state,
            file: root
                .open_entry(vehicle, OFlags::DIRECTORY)
                .map_err(classify_error)?,
            open_time,
        })
    }
}

impl VehicleDirectory<'_> {
    /// The other methods take the result as their `path`.
    pub fn build_path(&self, name: &str) -> PathBuf {
        build_entry_path(self.file.as_fd(), name.as_ref())
    }

    /// Links the synced file at `source_path` to `path` unless that exists, and reports what `path`
    /// then holds. `on_read` is called for each block of a file that is read.
    pub async fn link_file(
        &self,
        source_path: &Path,
        path: &Path,
        on_read: &impl Fn(),
    ) -> Result<KeyContent, SaveError> {
        // A consumer that has taken the whole directory may not look into it again.
        if self.is_displaced()? {
            return Err(anyhow!("the vehicle's directory was moved during the upload").into());
        }
        let name = path.file_name().unwrap_or_default();
        match linkat(CWD, source_path, &self.file, name, AtFlags::empty()).map_err(io::Error::from)
        {
            Ok(()) => self.sync_entry(path).await.map(|()| KeyContent::Same),
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {
                self.confirm_file(path, on_read).await
            }
            Err(error) => Err(classify_error(error)),
        }
    }

    /// Reports what `path` holds, and makes it durable if that is the upload. It may be the work of a
    /// concurrent attempt, of a process that was killed before it synced, or of a copy of the store.
    pub async fn confirm_file(
        &self,
        path: &Path,
        on_read: &impl Fn(),
    ) -> Result<KeyContent, SaveError> {
        let Some(metadata) = ignore_not_found(path.symlink_metadata())? else {
            return Ok(KeyContent::Absent);
        };
        if !metadata.is_file() || metadata.len() != self.upload.manifest.size {
            return Ok(KeyContent::Different);
        }
        let file = match open_file(path, OFlags::RDONLY) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(KeyContent::Absent),
            // A consumer has taken the file over.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                return Ok(KeyContent::Unreadable);
            }
            result => result?,
        };
        file.sync_all()?;
        let mut content = self.compare_file(&file, on_read)?;
        if content == KeyContent::Same && is_unsynced(&file.metadata()?) {
            content = self.rewrite_entry(&file, path, on_read)?;
        }
        if content == KeyContent::Same {
            self.sync_entry(path).await?;
        }
        Ok(content)
    }

    fn compare_file(&self, file: &File, on_read: &impl Fn()) -> Result<KeyContent, SaveError> {
        let mut hash = Sha256::new();
        let result = read_blocks(file, |block| {
            hash.update(block);
            on_read();
            Ok(())
        });
        match result {
            Err(error) if is_damage(&error) => Ok(KeyContent::Different),
            result => Ok(result.map(|()| self.upload.compare_hash(hash))?),
        }
    }

    /// Exchanges `file`, which is at `path`, for a copy, so that the entry is written again. Removing
    /// it instead could lose a file for which another gateway has given a receipt.
    fn rewrite_entry(
        &self,
        file: &File,
        path: &Path,
        on_read: &impl Fn(),
    ) -> Result<KeyContent, SaveError> {
        let directory = self.root.create_staging_directory(&self.upload.vehicle)?;
        let mut copy = create_staged_file(&directory.join(""))?;
        read_blocks(file, |block| {
            on_read();
            io::Write::write_all(copy.as_file_mut(), block)
        })?;
        copy.as_file().sync_all()?;
        if self.compare_file(copy.as_file(), on_read)? != KeyContent::Same {
            return Err(anyhow!("the copy of a file whose sync had failed is damaged").into());
        }
        let exchange = || renameat_with(CWD, copy.path(), CWD, path, RenameFlags::EXCHANGE);
        match exchange() {
            Ok(()) if copy.path().metadata()?.ino() == file.metadata()?.ino() => {
                Ok(KeyContent::Same)
            }
            // A consumer has removed the file, and another has taken its name.
            Ok(()) => {
                let result = exchange().map_err(Into::into);
                let result = result.and_then(|()| self.root.sync_directories(&self.upload.vehicle));
                copy.disable_cleanup(result.is_err());
                Ok(result.map(|()| KeyContent::Different)?)
            }
            Err(Errno::NOENT) => Ok(KeyContent::Absent),
            // The file system or a filter forbids the exchange, so the upload's other name gets a new entry.
            Err(Errno::INVAL | Errno::NOSYS | Errno::PERM) => Ok(KeyContent::Different),
            Err(error) => Err(io::Error::from(error).into()),
        }
    }

    /// Whether a consumer has removed or moved this directory.
    fn is_displaced(&self) -> io::Result<bool> {
        let entry = (self.root).open_entry(&self.upload.vehicle, OFlags::DIRECTORY);
        match ignore_not_found(entry)? {
            Some(present) => Ok(present.metadata()?.ino() != self.file.metadata()?.ino()),
            None => Ok(true),
        }
    }

    /// Syncs the entry at `path`, and marks its file if that fails.
    async fn sync_entry(&self, path: &Path) -> Result<(), SaveError> {
        let request_time = Instant::now();
        let mut times = self.state.sync_times.lock().await;
        let mut sync = || {
            // Concurrent uploads share any sync that has started since their links were created.
            if times.success_time <= Some(request_time) {
                let start_time = Instant::now();
                let result = ignore_not_found(self.root.sync_directories(&self.upload.vehicle))
                    .inspect_err(|_| times.failure_time = Some(Instant::now()))?;
                match result {
                    Some(()) => times.success_time = Some(start_time),
                    // The directory may be back before the next check.
                    None => self.file.sync_all()?,
                }
            }
            if times.failure_time >= Some(self.open_time) {
                return Err(io::Error::other("a sync of the vehicle's directory failed"));
            }
            // A consumer may have moved the directory away, and the entry with it.
            if self.is_displaced()? {
                self.file.sync_all()?;
                self.root.sync_directories("")?;
            }
            check_write_errors(&self.file)
        };
        if let Err(error) = sync() {
            if let Some(file) = ignore_not_found(open_file(path, OFlags::RDONLY))? {
                let mode = file.metadata()?.mode() | UNSYNCED_MODE;
                let _ = file.set_permissions(Permissions::from_mode(mode));
            }
            return Err(error.into());
        }
        Ok(())
    }
}

fn is_unsynced(metadata: &Metadata) -> bool {
    metadata.mode() & UNSYNCED_MODE != 0
}

/// Fails if `vehicle` leads to another vehicle's directory, because the file system ignores letter
/// case or final dots.
fn verify_directory_name(root: &RootDirectory, vehicle: &str) -> Result<()> {
    let other_spellings = [vehicle.to_ascii_lowercase(), vehicle.to_ascii_uppercase()];
    let may_be_alias = vehicle.ends_with('.')
        || (other_spellings.iter()).any(|name| name != vehicle && root.join(name).exists());
    if may_be_alias {
        let mut entries = fs::read_dir(root.join(""))?.flatten();
        ensure!(
            entries.any(|entry| entry.file_name() == vehicle),
            NameConflict(format!(
                "upload_store does not distinguish the vehicle name {vehicle:?} from another"
            ))
        );
    }
    Ok(())
}
