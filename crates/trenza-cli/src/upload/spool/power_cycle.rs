//! Detects that the page cache of a directory may have been lost.

use std::fs::{File, read_to_string};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use rustix::fs::{major, minor};
use serde::{Deserialize, Serialize};

use crate::upload::mount_table::MountTable;

/// Changes when the host restarts, the disk is attached again, or the file system is mounted again.
#[derive(Clone, Deserialize, PartialEq, Serialize)]
pub struct PowerCycleId {
    boot_id: String,
    /// `None` before Linux 5.15, and for a file system without a block device of its own.
    disk_sequence: Option<u64>,
    mount_sequence: Option<u64>,
}

impl PowerCycleId {
    /// Whether nothing shows a power loss since `earlier_id`. If its writer could not identify the
    /// disk, only the boot is comparable.
    pub fn is_same_cycle(&self, earlier_id: &Self) -> bool {
        match (earlier_id.disk_sequence, earlier_id.mount_sequence) {
            (None, None) => self.boot_id == earlier_id.boot_id,
            _ => self == earlier_id,
        }
    }

    pub fn read(directory: &File) -> Result<Self> {
        let boot_id = fs_err::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let upper_directory = open_upper_directory(directory);
        let directory = upper_directory.as_ref().unwrap_or(directory);
        let device = directory.metadata()?.dev();
        let device = format!("/sys/dev/block/{}:{}", major(device), minor(device));
        // The parent of a partition is its disk.
        let disk_sequence = read_to_string(format!("{device}/diskseq"))
            .or_else(|_| read_to_string(format!("{device}/../diskseq")));
        Ok(Self {
            boot_id: boot_id.trim().to_owned(),
            disk_sequence: disk_sequence.ok().and_then(|text| text.trim().parse().ok()),
            mount_sequence: find_mount_sequence(device.as_ref())
                .or_else(|| find_btrfs_mount_sequence(directory)),
        })
    }
}

/// An overlay has no disk of its own. Returns `None` for other file systems, and where the overlay's
/// `upperdir` is out of reach, as in a container.
fn open_upper_directory(directory: &File) -> Option<File> {
    let path = format!("/proc/self/fd/{}", directory.as_raw_fd());
    let table = MountTable::read().ok()?;
    File::open(table.find_upper_directory(path.as_ref())?).ok()
}

/// ext4, XFS and F2FS create `/sys/fs/<type>/<device>` at each mount, with a new inode number. A mount
/// ID would also change with the mount namespace, which systemd renews at each start.
fn find_mount_sequence(device: &Path) -> Option<u64> {
    let device = device.read_link().ok()?;
    let name = device.file_name()?;
    let mut types = std::fs::read_dir("/sys/fs").ok()?.flatten();
    types.find_map(|entry| Some(entry.path().join(name).metadata().ok()?.ino()))
}

/// btrfs reports no block device in `st_dev`, and creates `/sys/fs/btrfs/<UUID>` at each mount.
fn find_btrfs_mount_sequence(directory: &File) -> Option<u64> {
    /// `struct btrfs_ioctl_fs_info_args` of `<linux/btrfs.h>`, with `fsid` at this range.
    type FsInfo = [u8; 1024];
    const FSID_RANGE: Range<usize> = 16..32;
    const BTRFS_IOC_FS_INFO: libc::Ioctl = libc::_IOR::<FsInfo>(0x94, 31);
    let mut info: FsInfo = [0; _];
    // SAFETY: the descriptor is open, and the buffer has the size that the request encodes.
    if unsafe { libc::ioctl(directory.as_raw_fd(), BTRFS_IOC_FS_INFO, info.as_mut_ptr()) } != 0 {
        return None;
    }
    let digits = hex::encode(&info[FSID_RANGE]);
    let uuid = [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]);
    let path = Path::new("/sys/fs/btrfs").join(uuid.join("-"));
    Some(path.metadata().ok()?.ino())
}
