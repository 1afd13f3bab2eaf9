//! Identifies the lifetime of a directory's page cache.
//!
//! Invariant: two IDs are equal only if they rule out a power loss between them.
//!
//! A power loss is ruled out while the boot and the disk's mount are the same. Where sysfs does not identify the
//! disk, as for a container's overlay, that takes either the root file system of the same process 1, or
//! Linux 6.8 and the same mount namespace.

use std::fs::{File, read_to_string};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::Result;
use aws_lc_rs::digest::{SHA256, digest};
use procfs::process::Process;
use rustix::fs::{major, minor};
use serde::{Deserialize, Serialize};

use super::btrfs::find_sysfs_directory;
use super::directory::Directory;
use crate::mount_table::read_unique_mount_id;

/// A short form of a [`PowerCycleId`], for file names.
pub type CycleTag = [u8; 8];

/// Changes when the host restarts, the disk is attached again, or the file system is mounted again.
#[derive(Clone, Deserialize, PartialEq, Serialize)]
pub struct PowerCycleId {
    boot_id: String,
    /// `None` before Linux 5.15, and for a file system without a block device of its own.
    disk_sequence: Option<u64>,
    mount_sequence: Option<u64>,
    /// Only without those two. Its key dates from the release that wrote it for overlays alone.
    #[serde(rename = "overlay", skip_serializing_if = "Option::is_none")]
    mount: Option<MountId>,
}

/// Stands in for a disk that cannot be identified, since a mount cannot outlast its disk.
#[derive(Clone, Copy, Deserialize, Serialize)]
struct MountId {
    /// It also changes with the mount namespace.
    mount_id: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    root: Option<RootId>,
}

/// Either field suffices. Release 0.5 wrote no `root`.
impl PartialEq for MountId {
    fn eq(&self, other: &Self) -> bool {
        self.mount_id == other.mount_id || (self.root.is_some() && self.root == other.root)
    }
}

/// The root file system of process 1, which stays mounted for as long as that runs.
#[derive(Clone, Copy, Deserialize, PartialEq, Serialize)]
struct RootId {
    device: u64,
    /// That of process 1, in clock ticks since the boot. It tells one container from the next.
    start_time: u64,
}

impl RootId {
    /// Returns `None` if `directory` is on another file system.
    fn read(directory: &File) -> Option<Self> {
        let (device, process) = (directory.metadata().ok()?.dev(), Process::new(1).ok()?);
        let mounts = process.mountinfo().ok()?.into_iter();
        // A mount that covers the root is listed at "/" too, and can be unmounted.
        let root_mounts =
            Vec::from_iter(mounts.filter(|mount| mount.mount_point == Path::new("/")));
        let is_root = matches!(&root_mounts[..], [mount] if mount.majmin == format!("{}:{}", major(device), minor(device)));
        let start_time = process.stat().ok()?.starttime;
        is_root.then_some(Self { device, start_time })
    }
}

impl PowerCycleId {
    pub fn read(directory: &Directory) -> Result<Self> {
        let boot_id = procfs::sys::kernel::random::boot_id()?;
        // An overlay has no disk of its own.
        let upper_root = (directory.get_upper_root()).and_then(|path| File::open(path).ok());
        let file = upper_root.as_ref().unwrap_or(directory.get_file());
        let device = file.metadata()?.dev();
        let device = format!("/sys/dev/block/{}:{}", major(device), minor(device));
        // The parent of a partition is its disk.
        let disk_sequence = read_to_string(format!("{device}/diskseq"))
            .or_else(|_| read_to_string(format!("{device}/../diskseq")));
        let disk_sequence = disk_sequence.ok().and_then(|text| text.trim().parse().ok());
        let mount_sequence =
            find_mount_sequence(device.as_ref()).or_else(|| find_btrfs_mount_sequence(file));
        let needs_mount_id =
            disk_sequence.or(mount_sequence).is_none() && !directory.is_in_memory();
        // Without any evidence, a random ID makes each start a new power cycle.
        let read_mount_id =
            || read_unique_mount_id(&directory.join(".")).unwrap_or_else(rand::random);
        Ok(Self {
            boot_id: boot_id.trim().to_owned(),
            disk_sequence,
            mount_sequence,
            mount: needs_mount_id.then(|| MountId {
                mount_id: Some(read_mount_id()),
                root: RootId::read(directory.get_file()),
            }),
        })
    }

    /// Whether the disk is known to have been mounted again within the boot of `earlier`.
    pub fn is_remount_of(&self, earlier: &Self) -> bool {
        let differs =
            |left: Option<u64>, right| left.zip(right).is_some_and(|(left, right)| left != right);
        self.boot_id == earlier.boot_id
            && (differs(self.disk_sequence, earlier.disk_sequence)
                || differs(self.mount_sequence, earlier.mount_sequence))
    }

    pub fn to_tag(&self) -> CycleTag {
        let mut id = self.clone();
        if let Some(mount) = id.mount.as_mut().filter(|mount| mount.root.is_some()) {
            mount.mount_id = None;
        }
        let json = serde_json::to_vec(&id).expect("the ID has only strings and integers");
        let hash = digest(&SHA256, &json);
        std::array::from_fn(|index| hash.as_ref()[index])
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

/// btrfs reports no block device in `st_dev`, and creates `/sys/fs/btrfs/<UUID>` at each mount.
fn find_btrfs_mount_sequence(directory: &File) -> Option<u64> {
    Some(find_sysfs_directory(directory)?.metadata().ok()?.ino())
}
