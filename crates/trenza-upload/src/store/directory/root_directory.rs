//! An open directory of a store, and its identity.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, StatxFlags, statx};
use serde::{Deserialize, Serialize};
use trenza_linux::trusted_path::{OFlags, open_path, open_path_at};
use walkdir::WalkDir;

use super::id_file::InodeId;
use super::ignore_not_found;
use super::open_directory::{OpenDirectory, build_entry_path};
use super::revalidation::{revalidate_path, revalidate_path_at};
use crate::mount_table::STATX_MNT_ID_UNIQUE;
use crate::store::WORK_PREFIX;

#[derive(Clone, Copy, Deserialize, PartialEq, Serialize)]
pub struct DirectoryId {
    pub file_system_id: u64,
    #[serde(flatten)]
    pub inode_id: InodeId,
}

/// Differs between a disk and its clone, which have one [`DirectoryId`]. A reboot invalidates it.
#[derive(Clone, Copy, PartialEq)]
pub struct MountId {
    device: u64,
    /// Linux reports none before 5.8, and reuses it before 6.8. That only delays a generation.
    mount: Option<u64>,
}

/// Paths from [`Self::join`] stay in this directory even if it is unmounted or renamed.
pub struct RootDirectory {
    file: File,
    pub id: DirectoryId,
    pub mount_id: MountId,
}

impl RootDirectory {
    pub fn open(path: &Path) -> io::Result<Self> {
        revalidate_path(path)?;
        Self::from_file(open_path(path, OFlags::RDONLY)?)
    }

    pub fn open_subdirectory(&self, relative_path: impl AsRef<Path>) -> io::Result<Self> {
        Self::from_file(self.open_entry(relative_path, OFlags::DIRECTORY)?)
    }

    /// Unlike a path from [`Self::join`], this follows no link that could mislead root, and uses no outdated
    /// entry of an NFS client's cache.
    pub fn open_entry(&self, relative_path: impl AsRef<Path>, flags: OFlags) -> io::Result<File> {
        revalidate_path_at(self, relative_path.as_ref())?;
        let path = Path::new(".").join(relative_path);
        open_path_at(&self.file, &path, flags | OFlags::NONBLOCK)
    }

    pub fn has_entry(&self, relative_path: impl AsRef<Path>) -> io::Result<bool> {
        revalidate_path_at(self, relative_path.as_ref())?;
        self.join(relative_path).try_exists()
    }

    pub fn get_file(&self) -> &File {
        &self.file
    }

    pub fn from_file(file: File) -> io::Result<Self> {
        let metadata = file.metadata()?;
        let id = DirectoryId {
            file_system_id: rustix::fs::fstatvfs(&file)?.f_fsid,
            inode_id: InodeId::new(&metadata),
        };
        let mask = StatxFlags::MNT_ID | StatxFlags::from_bits_retain(STATX_MNT_ID_UNIQUE);
        let status = statx(&file, "", AtFlags::EMPTY_PATH, mask).ok();
        let mount_id = MountId {
            device: metadata.dev(),
            mount: status.map(|status| status.stx_mnt_id),
        };
        Ok(Self { file, id, mount_id })
    }

    /// Whether this is the directory `id` on the device of `mount_id`, and not a clone.
    pub fn is_instance(&self, id: DirectoryId, mount_id: MountId) -> bool {
        (self.id, self.mount_id.device) == (id, mount_id.device)
    }

    /// The result is valid until `self` is dropped. It may pass links, so a change needs an [`OpenDirectory`].
    pub fn join(&self, relative_path: impl AsRef<Path>) -> PathBuf {
        build_entry_path(self.as_fd(), relative_path.as_ref())
    }

    /// Returns the directory for the staged files of `vehicle`.
    pub fn create_staging_directory(&self, vehicle: &str) -> io::Result<OpenDirectory> {
        OpenDirectory::create_at(self.as_fd(), Path::new(WORK_PREFIX).join(vehicle))
    }

    /// Syncs the directory at `relative_path` and its ancestors, up to the root.
    pub fn sync_directories(&self, relative_path: impl AsRef<Path>) -> io::Result<()> {
        (relative_path.as_ref().ancestors())
            .try_for_each(|path| self.open_entry(path, OFlags::DIRECTORY)?.sync_all())
    }

    /// Creates and syncs the missing directories of `relative_path`. A failure removes them again,
    /// because a second sync would succeed without writing their entries.
    pub fn create_directories(&self, relative_path: &Path) -> io::Result<()> {
        let Some(parent_path) = relative_path.parent() else {
            return Ok(());
        };
        let mut created_entries = Vec::new();
        let mut create_and_sync = || {
            let mut path = PathBuf::from(".");
            for name in relative_path {
                let parent = OpenDirectory::open_at(self, &path)?;
                if parent.create_subdirectory(name)? {
                    created_entries.push((parent, name));
                }
                path.push(name);
            }
            self.sync_directories(parent_path)
        };
        create_and_sync().inspect_err(|_| {
            for (parent, name) in created_entries.iter().rev() {
                let _ = fs::remove_dir(parent.join(name));
            }
        })
    }

    /// Makes every file below this directory durable, whichever program has written it.
    pub fn sync_tree(&self) -> io::Result<()> {
        rustix::fs::syncfs(&self.file)
            .map_err(|error| io::Error::new(error.kind(), format!("syncfs(2): {error}")))?;
        // The kernel passes fsync(2) to a FUSE server, but not syncfs(2).
        if !is_on_fuse(&self.file)? {
            return Ok(());
        }
        let root_path = self.join("");
        for entry in WalkDir::new(&root_path) {
            let entry = entry?;
            if entry.file_type().is_file() || entry.file_type().is_dir() {
                let path = entry
                    .path()
                    .strip_prefix(&root_path)
                    .unwrap_or(entry.path());
                let file = self.open_entry(path, OFlags::NOFOLLOW);
                ignore_not_found(file)?.map_or(Ok(()), |file| file.sync_all())?;
            }
        }
        Ok(())
    }

    /// Syncs the entries that lead to this directory within its file system, which its operator or a
    /// killed gateway may just have created.
    pub fn sync_ancestors(&self) -> io::Result<()> {
        let device = self.file.metadata()?.dev();
        for path in fs::canonicalize(self.join(""))?.ancestors() {
            match open_path(path, OFlags::DIRECTORY) {
                Ok(ancestor) if ancestor.metadata()?.dev() != device => break,
                Ok(ancestor) => ancestor.sync_all()?,
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

impl AsFd for RootDirectory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

fn is_on_fuse(file: &File) -> io::Result<bool> {
    Ok(rustix::fs::fstatfs(file)?.f_type == libc::FUSE_SUPER_MAGIC)
}
