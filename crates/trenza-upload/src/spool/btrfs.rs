//! Finds a btrfs file system in sysfs.

use std::fs::File;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};

/// Returns `/sys/fs/btrfs/<UUID>`, or `None` if `directory` is on another file system.
pub fn find_sysfs_directory(directory: &File) -> Option<PathBuf> {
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
    Some(Path::new("/sys/fs/btrfs").join(uuid.join("-")))
}
