//! Access to an open directory in which other users can replace any entry with a symbolic link.

use std::ffi::OsString;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::Result;
use rustix::fs::fstatfs;
use trenza_linux::trusted_path::{OFlags, open_path};

use crate::error::UploadError;
use crate::mount_table::MountTable;
use crate::source::{Fingerprint, SourceFile, get_change_time};

const ENTRY_FLAGS: libc::c_int = libc::O_NOFOLLOW | libc::O_NONBLOCK;

/// The time since the Unix epoch at which an inode was created, in seconds and nanoseconds.
pub type BirthTime = (u64, u32);

/// The metadata that tells the versions of a file apart.
#[derive(Clone, Copy, PartialEq)]
pub struct FileState {
    pub fingerprint: Fingerprint,
    /// `None` if the file system does not store it.
    pub birth_time: Option<BirthTime>,
    pub change_time: (i64, i64),
    pub is_regular: bool,
}

impl From<&Metadata> for FileState {
    fn from(metadata: &Metadata) -> Self {
        let birth_time =
            (metadata.created().ok()).and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Self {
            fingerprint: Fingerprint::from(metadata),
            birth_time: birth_time.map(|time| (time.as_secs(), time.subsec_nanos())),
            change_time: get_change_time(metadata),
            is_regular: metadata.is_file(),
        }
    }
}

/// The state is `None` if `stat` fails, as for a damaged inode.
pub type ListedEntry = (OsString, Option<FileState>);
pub type Listing = Vec<ListedEntry>;

/// Stays the same directory when another is mounted or renamed over its path.
pub struct Directory {
    file: File,
    /// `None` for other file systems than overlayfs, and where the layer is out of reach, as in a container.
    upper_layer: Option<UpperLayer>,
}

/// Where an overlay stores the files that are written in one of its directories.
struct UpperLayer {
    root: PathBuf,
    /// It exists only once the directory has been changed.
    path: PathBuf,
}

impl UpperLayer {
    fn find(directory: &File) -> Option<Self> {
        let table = MountTable::read().ok()?;
        let path = get_descriptor_path(directory).read_link().ok()?;
        let (root, path) = table.find_upper_layer(read_mount_id(directory).ok()?, &path)?;
        root.join(".").is_dir().then(|| Self {
            root: root.to_owned(),
            path: root.join(path),
        })
    }
}

impl Directory {
    pub fn open(path: &Path) -> io::Result<Self> {
        let file = open_path(path, OFlags::DIRECTORY)?;
        // `is_at` would otherwise take this error for a new mount, at every scan.
        read_mount_id(&file)?;
        let upper_layer = UpperLayer::find(&file);
        Ok(Self { file, upper_layer })
    }

    /// Fails with `ENOTDIR` if `name` is a symbolic link.
    pub fn open_subdirectory(&self, name: impl AsRef<Path>) -> io::Result<Self> {
        Ok(Self {
            file: open_with_flags(&self.join(&name), libc::O_DIRECTORY | libc::O_NOFOLLOW)?,
            upper_layer: self.upper_layer.as_ref().map(|layer| UpperLayer {
                root: layer.root.clone(),
                path: layer.path.join(name),
            }),
        })
    }

    /// Whether `name` is certainly absent or not a directory.
    pub fn lacks_subdirectory(&self, name: &str) -> bool {
        (self.open_subdirectory(name)).is_err_and(|error| {
            matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory)
        })
    }

    /// Opens the entry `name` for reading, without following a link or waiting for a FIFO's writer.
    pub fn open_file(&self, name: impl AsRef<Path>) -> io::Result<File> {
        let result = open_with_flags(&self.join(name), ENTRY_FLAGS);
        result.map_err(|error| match error.raw_os_error() {
            Some(libc::ELOOP) => io::Error::other("symbolic links are not followed"),
            _ => error,
        })
    }

    /// Fails with [`UploadError::FileChanged`] if a producer has a write lease, as a file server does while it writes.
    pub fn open_source(&self, name: impl AsRef<Path>) -> Result<SourceFile, UploadError> {
        let name = name.as_ref();
        let open_files = || io::Result::Ok((self.open_file(name)?, self.open_upper_file(name)?));
        let (file, upper_file) = match open_files() {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                return Err(UploadError::FileChanged);
            }
            result => result?,
        };
        Ok(SourceFile::from_file(file, name)?.with_upper_file(upper_file, self.hides_mappings()))
    }

    /// A file that is only in a lower layer has never been opened for writing.
    fn open_upper_file(&self, name: &Path) -> io::Result<Option<File>> {
        let path = self.upper_layer.as_ref().map(|layer| layer.path.join(name));
        match (path.map(|path| open_with_flags(&path, ENTRY_FLAGS))).transpose() {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::NotFound | ErrorKind::PermissionDenied
                ) =>
            {
                Ok(None)
            }
            result => result,
        }
    }

    /// The path of the entry `name`. It is valid only while `self` exists.
    pub fn join(&self, name: impl AsRef<Path>) -> PathBuf {
        get_descriptor_path(&self.file).join(name)
    }

    pub fn get_file(&self) -> &File {
        &self.file
    }

    /// The `upperdir` of the overlay that holds this directory, if it is in reach.
    pub fn get_upper_root(&self) -> Option<&Path> {
        Some(&self.upper_layer.as_ref()?.root)
    }

    /// Whether a lease here cannot show a mapping whose descriptor is closed.
    pub fn hides_mappings(&self) -> bool {
        self.upper_layer.is_none()
            && fstatfs(&self.file).is_ok_and(|status| status.f_type == libc::OVERLAYFS_SUPER_MAGIC)
    }

    /// Whether `path` leads to this directory, through the same mount.
    pub fn is_at(&self, path: &Path) -> bool {
        let read_id = |file: &File| {
            let metadata = file.metadata()?;
            io::Result::Ok((read_mount_id(file)?, metadata.dev(), metadata.ino()))
        };
        let compare_ids =
            || Ok(read_id(&open_with_flags(path, libc::O_PATH)?)? == read_id(&self.file)?);
        // A lack of descriptors says nothing about the path, and must not end the uploads.
        compare_ids().unwrap_or_else(|error| is_out_of_descriptors(&error))
    }

    /// Whether a power loss removes every file, and so leaves no truncated one.
    pub fn is_in_memory(&self) -> bool {
        let status = match self.get_upper_root() {
            Some(path) => rustix::fs::statfs(path),
            None => fstatfs(&self.file),
        };
        status.is_ok_and(|status| status.f_type == libc::TMPFS_MAGIC)
    }

    pub fn read_state(&self, name: &str) -> Option<FileState> {
        Some(FileState::from(&self.join(name).symlink_metadata().ok()?))
    }

    pub fn list_entries(&self) -> io::Result<Listing> {
        self.read_entries()?.collect()
    }

    /// Like [`Self::list_entries`], but in constant memory.
    pub fn read_entries(&self) -> io::Result<impl Iterator<Item = io::Result<ListedEntry>>> {
        let read_entry = |entry: fs::DirEntry| match entry.metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            result => Some((entry.file_name(), result.as_ref().ok().map(Into::into))),
        };
        Ok(
            fs::read_dir(self.join("."))?
                .filter_map(move |entry| entry.map(read_entry).transpose()),
        )
    }
}

fn open_with_flags(path: &Path, flags: libc::c_int) -> io::Result<File> {
    File::options().read(true).custom_flags(flags).open(path)
}

pub fn is_out_of_descriptors(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE))
}

fn get_descriptor_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

/// Reads `mnt_id` of proc_pid_fdinfo(5). statx(2) has it only since Linux 5.8, and some seccomp profiles deny that call.
fn read_mount_id(file: &File) -> io::Result<u64> {
    let path = format!("/proc/self/fdinfo/{}", file.as_raw_fd());
    (fs_err::read_to_string(&path)?.lines())
        .find_map(|line| line.strip_prefix("mnt_id:")?.trim().parse().ok())
        .ok_or_else(|| io::Error::other("/proc/self/fdinfo has no mnt_id"))
}
