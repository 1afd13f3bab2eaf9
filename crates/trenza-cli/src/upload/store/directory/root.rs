//! Distinguishes a directory store from any other directory at its path, such as the mount point
//! of a file system that is not mounted (journal/upload-store.md).

use std::fs::File;
use std::io::{self, ErrorKind, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::mounts::{check_mounts, find_mount_point, mark_if_unmounted};

/// The file in the state directory that holds the [`StoreRecord`].
const RECORD_NAME: &str = "upload-store";
/// Holds an empty directory for each gateway that has used the store.
const MARKER_DIRECTORY: &str = ".trenza/gateways";

/// Identifies the store if its marker has been deleted with the rest of `.trenza`.
#[derive(Clone, Copy, Deserialize, PartialEq, Serialize)]
struct DirectoryId {
    file_system_id: u64,
    inode: u64,
    birth_time: Option<Duration>,
}

#[derive(Clone, Deserialize, Serialize)]
struct StoreRecord {
    path: String,
    /// Identifies the store after it has been copied to another disk.
    marker: String,
    directory_id: DirectoryId,
    mount_point: Option<String>,
}

/// The configured path of the store, and the record of which directory is expected there.
pub struct StoreRoot {
    path: PathBuf,
    state_directory: PathBuf,
    /// `None` while a missing mount postpones the first use.
    record: Mutex<Option<StoreRecord>>,
}

/// An open directory. Paths from [`Self::join`] stay in it even if it is unmounted or renamed.
pub struct RootDirectory(File);

impl StoreRoot {
    /// At the first start with this `path`, the directory there becomes the store, as soon as no
    /// mount is known to be missing.
    pub fn load(path: &Path, state_directory: &Path) -> Result<Self> {
        let normalized_path = normalize_path(path)?;
        let record = match read_record(&state_directory.join(RECORD_NAME))? {
            Some(record) if record.path == normalized_path => Some(record),
            _ if check_mounts(path).is_err() => None,
            _ => Some(adopt_directory(path, state_directory)?),
        };
        let root = Self {
            path: path.to_owned(),
            state_directory: state_directory.to_owned(),
            record: Mutex::new(record),
        };
        // Feeds do not need the store, so the gateway starts without it.
        if let Err(error) = root.open() {
            warn!(%error, "uploads fail until upload_store is available");
        }
        Ok(root)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Fails unless the directory that is now at the path is the store.
    pub fn open(&self) -> Result<RootDirectory> {
        self.open_and_verify().map_err(|error| {
            anyhow!(
                "upload_store {} is unavailable: {error:#}. Mount the store; or, to begin a new \
                 one, remove {} and restart the gateway",
                self.path.display(),
                self.state_directory.join(RECORD_NAME).display()
            )
        })
    }

    fn open_and_verify(&self) -> Result<RootDirectory> {
        let record = match &mut *self.record.lock().unwrap() {
            Some(record) => record.clone(),
            record => {
                check_mounts(&self.path)?;
                record
                    .insert(adopt_directory(&self.path, &self.state_directory)?)
                    .clone()
            }
        };
        let mount_point = record.mount_point.clone();
        self.verify_directory(record).inspect_err(|_| {
            mount_point.inspect(|path| mark_if_unmounted(Path::new(path)));
        })
    }

    fn verify_directory(&self, mut record: StoreRecord) -> Result<RootDirectory> {
        let directory = RootDirectory(File::open(&self.path)?);
        let directory_id = directory.read_id()?;
        let marker_path = directory.join(MARKER_DIRECTORY).join(&record.marker);
        match (
            marker_path.try_exists()?,
            directory_id == record.directory_id,
        ) {
            (true, true) => {}
            (false, true) => directory.create_marker(&record.marker)?,
            (true, false) => {
                record.directory_id = directory_id;
                record.mount_point = find_mount_point(&self.path);
                write_record(&self.state_directory, &record)?;
                *self.record.lock().unwrap() = Some(record);
            }
            (false, false) => bail!("the directory is not the store that this gateway has used"),
        }
        Ok(directory)
    }
}

impl RootDirectory {
    fn create(path: &Path) -> io::Result<Self> {
        fs_err::create_dir_all(path)?;
        // An ancestor that this process cannot open is not one that it has created.
        for ancestor in fs_err::canonicalize(path)?.ancestors() {
            let _ = File::open(ancestor).and_then(|ancestor| ancestor.sync_all());
        }
        Ok(Self(fs_err::File::open(path)?.into()))
    }

    /// The result is valid until `self` is dropped.
    pub fn join(&self, relative_path: impl AsRef<Path>) -> PathBuf {
        Path::new(&format!("/proc/self/fd/{}", self.0.as_raw_fd())).join(relative_path)
    }

    /// Syncs the directory at `relative_path` and its ancestors, up to the root.
    pub fn sync_directories(&self, relative_path: impl AsRef<Path>) -> io::Result<()> {
        (relative_path.as_ref().ancestors())
            .try_for_each(|path| File::open(self.join(path))?.sync_all())
    }

    fn read_id(&self) -> io::Result<DirectoryId> {
        let metadata = self.0.metadata()?;
        let birth_time = metadata.created().ok();
        Ok(DirectoryId {
            file_system_id: rustix::fs::fstatvfs(&self.0)?.f_fsid,
            inode: metadata.ino(),
            birth_time: birth_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok()),
        })
    }

    fn create_marker(&self, marker: &str) -> io::Result<()> {
        std::fs::create_dir_all(self.join(MARKER_DIRECTORY).join(marker))?;
        self.sync_directories(MARKER_DIRECTORY)
    }
}

fn adopt_directory(path: &Path, state_directory: &Path) -> Result<StoreRecord> {
    let directory = RootDirectory::create(path)?;
    let record = StoreRecord {
        path: normalize_path(path)?,
        marker: format!("{:032x}", rand::random::<u128>()),
        directory_id: directory.read_id()?,
        mount_point: find_mount_point(path),
    };
    (directory.create_marker(&record.marker))
        .with_context(|| format!("cannot write to {}", path.display()))?;
    write_record(state_directory, &record)?;
    Ok(record)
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
    let mut file = tempfile::NamedTempFile::new_in(state_directory)?;
    writeln!(file, "{}", serde_json::to_string(record)?)?;
    file.as_file().sync_all()?;
    file.persist(state_directory.join(RECORD_NAME))?;
    Ok(fs_err::File::open(state_directory)?.sync_all()?)
}
