//! The present mount of a btrfs file system (journal/upgrade-hid-a-power-loss.md).

use std::fs::{File, read_to_string};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use super::directory::Directory;

/// The lowest transaction ID that no inode of an earlier mount can have as its generation.
#[derive(Clone, Copy)]
pub struct MountGeneration(u32);

impl MountGeneration {
    /// Returns `None` for other file systems, and before Linux 6.0, which counts a mount's commits.
    pub fn read(directory: &Directory) -> Option<Self> {
        // Before the transaction's ID, so that a commit between the two can only raise the result.
        let path = find_sysfs_directory(directory.get_file())?.join("commit_stats");
        let statistics = read_to_string(path).ok()?;
        let commit_count: u32 =
            (statistics.lines()).find_map(|line| line.strip_prefix("commits ")?.parse().ok())?;
        let mut options = File::options();
        options.write(true).custom_flags(libc::O_TMPFILE);
        let transaction_id = read_generation(&options.open(directory.join(".")).ok()?)?;
        // The first commit may have replayed the previous mount's last transaction, which had the same ID.
        (transaction_id.checked_sub(commit_count.saturating_sub(1))).map(Self)
    }

    /// Whether `file` was certainly created since the mount, so that no power loss has affected it.
    pub fn precedes_file(self, file: &File) -> bool {
        read_generation(file).is_some_and(|generation| generation >= self.0)
    }
}

/// On btrfs, the ID of the transaction that created the inode.
fn read_generation(file: &File) -> Option<u32> {
    // The request encodes the size of a `long`, but the kernel writes an `int`.
    let mut buffer = [0u32; 2];
    // SAFETY: the descriptor is open, and the buffer has room for either.
    let result = unsafe {
        libc::ioctl(
            file.as_raw_fd(),
            libc::FS_IOC_GETVERSION,
            buffer.as_mut_ptr(),
        )
    };
    (result == 0).then_some(buffer[0])
}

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
