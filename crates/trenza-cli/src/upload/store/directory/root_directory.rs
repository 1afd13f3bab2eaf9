//! An open directory of a store, and its identity.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use rustix::fs::{AtFlags, StatxFlags, XattrFlags, fgetxattr, fsetxattr, statx};
use rustix::ioctl::{Getter, Opcode, ioctl, opcode};
use serde::{Deserialize, Serialize};

use crate::upload::mount_table::STATX_MNT_ID_UNIQUE;

const TAG_ATTRIBUTE: &str = "user.trenza.tag";
const TAG_LENGTH: usize = 16;

/// Identifies the store if its marker has been deleted with the rest of `.trenza`.
#[derive(Clone, Copy, Deserialize, PartialEq, Serialize)]
pub struct DirectoryId {
    file_system_id: u64,
    /// Unlike the ID, which XFS derives from the device number, it is the same after a reboot.
    file_system_uuid: Option<[u8; 16]>,
    inode: u64,
    birth_time: Option<Duration>,
}

impl DirectoryId {
    pub fn is_same_directory(&self, other: &Self) -> bool {
        let has_same_uuid =
            self.file_system_uuid.is_some() && self.file_system_uuid == other.file_system_uuid;
        (self.inode, self.birth_time) == (other.inode, other.birth_time)
            && (has_same_uuid || self.file_system_id == other.file_system_id)
    }

    /// Whether only the file system's ID differs, and `earlier_id` has no UUID that could decide.
    pub fn may_be_renumbered(&self, earlier_id: &Self) -> bool {
        (self.inode, self.birth_time) == (earlier_id.inode, earlier_id.birth_time)
            && earlier_id.file_system_uuid.is_none()
    }
}

/// Differs between a disk and its clone, which have one [`DirectoryId`]. A reboot invalidates it.
#[derive(Clone, Copy, PartialEq)]
pub struct MountId {
    device: u64,
    /// Linux reuses it before 6.8.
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
        let file = File::open(path)?;
        let metadata = file.metadata()?;
        let birth_time = metadata.created().ok();
        let id = DirectoryId {
            file_system_id: rustix::fs::fstatvfs(&file)?.f_fsid,
            file_system_uuid: read_file_system_uuid(&file),
            inode: metadata.ino(),
            birth_time: birth_time.and_then(|time| time.duration_since(UNIX_EPOCH).ok()),
        };
        let mask = StatxFlags::MNT_ID | StatxFlags::from_bits_retain(STATX_MNT_ID_UNIQUE);
        let status = statx(&file, "", AtFlags::EMPTY_PATH, mask).ok();
        let mount_id = MountId {
            device: metadata.dev(),
            mount: status.map(|status| status.stx_mnt_id),
        };
        Ok(Self { file, id, mount_id })
    }

    /// Finds the directory `id` beside `path`. It opens no other entry, since a mount there could block.
    pub fn find_sibling(path: &Path, id: &DirectoryId) -> Option<Self> {
        (path.parent()?.read_dir().ok()?.map_while(Result::ok))
            .filter(|entry| entry.ino() == id.inode)
            .filter(|entry| entry.file_type().is_ok_and(|file_type| file_type.is_dir()))
            .filter_map(|entry| Self::open(&entry.path()).ok())
            .find(|directory| directory.id.is_same_directory(id))
    }

    /// Whether both are one directory on one device, and not clones.
    pub fn is_same_instance(&self, other: &Self) -> bool {
        (self.id, self.mount_id.device) == (other.id, other.mount_id.device)
    }

    /// A random extended attribute, which stands in for the file system's UUID before Linux 6.9.
    pub fn read_tag(&self) -> Option<String> {
        let mut tag = [0; TAG_LENGTH];
        fgetxattr(&self.file, TAG_ATTRIBUTE, &mut tag).ok()?;
        Some(hex::encode(tag))
    }

    /// Keeps an existing tag. Returns `None` if the directory cannot have one.
    pub fn create_tag(&self) -> Option<String> {
        let tag: [u8; TAG_LENGTH] = rand::random();
        let _ = fsetxattr(&self.file, TAG_ATTRIBUTE, &tag, XattrFlags::CREATE);
        self.read_tag()
    }

    /// The result is valid until `self` is dropped.
    pub fn join(&self, relative_path: impl AsRef<Path>) -> PathBuf {
        Path::new(&format!("/proc/thread-self/fd/{}", self.file.as_raw_fd())).join(relative_path)
    }

    /// Syncs the directory at `relative_path` and its ancestors, up to the root.
    pub fn sync_directories(&self, relative_path: impl AsRef<Path>) -> io::Result<()> {
        (relative_path.as_ref().ancestors())
            .try_for_each(|path| File::open(self.join(path))?.sync_all())
    }

    /// Creates and syncs the missing directories of `relative_path`. A failure removes them again,
    /// because a second sync would succeed without writing their entries.
    pub fn create_directories(&self, relative_path: &Path) -> io::Result<()> {
        let Some(parent_path) = relative_path.parent() else {
            return Ok(());
        };
        let mut created_paths = Vec::new();
        let mut create_and_sync = || {
            let mut path = self.join("");
            for name in relative_path {
                path.push(name);
                match fs::create_dir(&path) {
                    Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                    result => result.map(|()| created_paths.push(path.clone()))?,
                }
            }
            self.sync_directories(parent_path)
        };
        create_and_sync().inspect_err(|_| {
            for path in created_paths.iter().rev() {
                let _ = fs::remove_dir(path);
            }
        })
    }

    /// Syncs the entries that lead to this directory within its file system, which its operator or a
    /// killed gateway may just have created.
    pub fn sync_ancestors(&self) -> io::Result<()> {
        let device = self.file.metadata()?.dev();
        for path in fs::canonicalize(self.join(""))?.ancestors() {
            match File::open(path) {
                Ok(ancestor) if ancestor.metadata()?.dev() != device => break,
                Ok(ancestor) => ancestor.sync_all()?,
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}

/// `None` before Linux 6.9, and for a file system without one.
fn read_file_system_uuid(file: &File) -> Option<[u8; 16]> {
    /// `struct fsuuid2` of linux/fs.h: a length, and the UUID.
    type Output = [u8; 17];
    const FS_IOC_GETFSUUID: Opcode = opcode::read::<Output>(0x15, 0);
    // SAFETY: the kernel writes a whole `struct fsuuid2` for this request.
    let result = unsafe { ioctl(file, Getter::<FS_IOC_GETFSUUID, Output>::new()) };
    let [_, uuid @ ..] = result.ok()?;
    (uuid != [0; 16]).then_some(uuid)
}
