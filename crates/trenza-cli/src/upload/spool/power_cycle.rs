//! Detects that the page cache of a directory may have been lost.

use std::fs::{Metadata, read_to_string};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use rustix::fs::{major, minor};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Changes when the host restarts, the disk is attached again, or the file system is mounted again.
#[derive(Deserialize, PartialEq, Serialize)]
pub struct PowerCycleId {
    boot_id: String,
    /// `None` before Linux 5.15, and for a file system without a block device of its own.
    disk_sequence: Option<u64>,
    mount_sequence: Option<u64>,
}

impl PowerCycleId {
    pub fn read(directory: &Path) -> Result<Self> {
        let boot_id = fs_err::read_to_string("/proc/sys/kernel/random/boot_id")?;
        let device = fs_err::metadata(directory)?.dev();
        let device = format!("/sys/dev/block/{}:{}", major(device), minor(device));
        // The parent of a partition is its disk.
        let disk_sequence = read_to_string(format!("{device}/diskseq"))
            .or_else(|_| read_to_string(format!("{device}/../diskseq")));
        Ok(Self {
            boot_id: boot_id.trim().to_owned(),
            disk_sequence: disk_sequence.ok().and_then(|text| text.trim().parse().ok()),
            mount_sequence: find_mount_sequence(device.as_ref()),
        })
    }

    /// The Unix time after which a file was certainly written in this cycle, if that is known.
    /// `previous_file` was last written in the cycle `previous`.
    pub fn find_start_time(&self, previous: &Self, previous_file: &Metadata) -> Option<i64> {
        // A clock without a battery resumes from a saved time, and repeats the last timestamps.
        let has_hardware_clock =
            read_to_string("/sys/class/rtc/rtc0/hctosys").is_ok_and(|text| text.trim() == "1");
        let boot_time =
            (clock_gettime(ClockId::Realtime) - clock_gettime(ClockId::Boottime)).tv_sec;
        let is_new_boot = self.boot_id != previous.boot_id && previous_file.ctime() < boot_time;
        (has_hardware_clock && is_new_boot).then_some(boot_time)
    }
}

/// ext4, XFS and F2FS create `/sys/fs/<type>/<device>` at each mount, with a new inode number. A mount
/// ID would also change with the mount namespace, which systemd renews at each start.
fn find_mount_sequence(device: &Path) -> Option<u64> {
    let device = device.read_link().ok()?;
    let name = device.file_name()?;
    let mut types = std::fs::read_dir("/sys/fs").ok()?.flatten();
    types.find_map(|entry| Some(entry.path().join(name).metadata().ok()?.ino()))
}
