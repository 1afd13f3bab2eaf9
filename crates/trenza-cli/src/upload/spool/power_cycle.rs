//! Detects that the page cache of a directory may have been lost.

use std::fs::{File, read_to_string};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::SystemTime;

use anyhow::Result;
use rustix::fs::{major, minor};
use serde::{Deserialize, Serialize};

use super::btrfs::find_sysfs_directory;
use crate::upload::mount_table::{MountTable, read_unique_mount_id};
use crate::upload::source::is_on_overlayfs;

/// Changes when the host restarts, the disk is attached again, or the file system is mounted again.
#[derive(Clone, Deserialize, PartialEq, Serialize)]
pub struct PowerCycleId {
    boot_id: String,
    /// `None` before Linux 5.15, and for a file system without a block device of its own.
    disk_sequence: Option<u64>,
    mount_sequence: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    overlay: Option<OverlayId>,
}

/// Stands in for the disk of an overlay whose `upperdir` is out of reach. An overlay cannot outlast the
/// mount of its disk, but Linux has no ID for it that is the same in every mount namespace.
#[derive(Clone, Deserialize, PartialEq, Serialize)]
struct OverlayId {
    /// Of process 1, in clock ticks since the boot. It changes with each start of a container.
    init_start_time: Option<u64>,
    /// Identifies the mount namespace, which systemd renews at each start of the agent.
    root_mount_id: Option<u64>,
    mount_id: Option<u64>,
}

impl OverlayId {
    fn read(path: &Path) -> Self {
        Self {
            init_start_time: read_init_start_time(),
            root_mount_id: read_unique_mount_id("/".as_ref()),
            mount_id: read_unique_mount_id(path),
        }
    }

    fn is_new_mount(&self, earlier_id: &Self) -> bool {
        let is_new_container = (self.init_start_time.zip(earlier_id.init_start_time))
            .is_some_and(|(time, earlier_time)| time != earlier_time);
        let is_same_namespace = self.root_mount_id == earlier_id.root_mount_id;
        is_new_container || (is_same_namespace && self.mount_id != earlier_id.mount_id)
    }
}

impl PowerCycleId {
    /// Whether nothing shows a power loss since `earlier_id`. If its writer could not identify the
    /// disk, only the boot and the overlay are comparable.
    pub fn is_same_cycle(&self, earlier_id: &Self) -> bool {
        match (earlier_id.disk_sequence, earlier_id.mount_sequence) {
            (None, None) => {
                let overlay_ids = self.overlay.as_ref().zip(earlier_id.overlay.as_ref());
                self.boot_id == earlier_id.boot_id
                    && !overlay_ids.is_some_and(|(id, earlier_id)| id.is_new_mount(earlier_id))
            }
            _ => self == earlier_id,
        }
    }

    /// Like [`Self::is_same_cycle`], for a log that was written at `write_time` in the directory `path`.
    /// If only this ID identifies the disk, the log must be newer than the present mount. A `write_time`
    /// in the future shows that the clock was set back, so that the two times are not comparable.
    pub fn is_cycle_of_log(&self, logged_id: &Self, write_time: SystemTime, path: &Path) -> bool {
        let has_disk = |id: &Self| id.disk_sequence.or(id.mount_sequence).is_some();
        self.is_same_cycle(logged_id)
            && (has_disk(self) == has_disk(logged_id)
                || read_overlay_mount_time(path)
                    .is_some_and(|time| time < write_time && write_time <= SystemTime::now()))
    }

    pub fn read(directory: &File) -> Result<Self> {
        let boot_id = fs_err::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let path = format!("/proc/self/fd/{}", directory.as_raw_fd());
        let upper_directory = open_upper_directory(path.as_ref());
        let overlay = (upper_directory.is_none() && is_on_overlayfs(directory)?)
            .then(|| OverlayId::read(path.as_ref()));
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
            overlay,
        })
    }
}

/// An overlay has no disk of its own. Returns `None` for other file systems, and where the overlay's
/// `upperdir` is out of reach, as in a container.
fn open_upper_directory(path: &Path) -> Option<File> {
    let table = MountTable::read().ok()?;
    File::open(table.find_upper_directory(path)?).ok()
}

/// Each mount of an overlay creates `work` in its `workdir` again.
fn read_overlay_mount_time(path: &Path) -> Option<SystemTime> {
    let table = MountTable::read().ok()?;
    let metadata = table.find_work_directory(path)?.join("work").metadata();
    metadata.ok()?.created().ok()
}

/// Field 22 of proc_pid_stat(5). Field 2, the name in parentheses, can contain spaces.
fn read_init_start_time() -> Option<u64> {
    let status = read_to_string("/proc/1/stat").ok()?;
    let (_, fields) = status.rsplit_once(')')?;
    fields.split_whitespace().nth(22 - 3)?.parse().ok()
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
    Some(find_sysfs_directory(directory)?.metadata().ok()?.ino())
}
