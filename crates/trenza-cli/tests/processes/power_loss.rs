//! Uploads across a power loss of the store's or the spool's disk.

mod authority;
mod btrfs;
mod cloned_store;
mod false_marks;
mod frozen_store;
mod overlayfs;
mod spool_disk;
mod state_disk;
mod store_commands;

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;

use nix::sched::{CloneFlags, unshare};
use toml::toml;
use trenza_testbed::Testbed;

use crate::operations::*;

/// An image on a loop device, by default of ext4. The image holds only what has left the page cache,
/// so a copy of it is what a disk would hold after a power loss.
pub struct Mount {
    image: PathBuf,
    directory: PathBuf,
}

impl Mount {
    /// Creates `directory`, and mounts an empty image on it, for this thread and its children only.
    /// A mount namespace that a concurrent test creates would otherwise copy the mount, and keep
    /// the file system mounted after `umount`.
    pub fn create(directory: &Path) -> Self {
        Self::create_with_type(directory, "ext4")
    }

    fn create_with_type(directory: &Path, file_system_type: &str) -> Self {
        unshare(CloneFlags::CLONE_NEWNS).unwrap();
        run_successfully(Command::new("mount").args(["--make-rprivate", "/"]));
        let image = directory.with_extension("image");
        fs::create_dir(directory).unwrap();
        fs::File::create(&image)
            .unwrap()
            .set_len(256 << 20)
            .unwrap();
        run_successfully(Command::new(format!("mkfs.{file_system_type}")).arg(&image));
        Self::new(&image, directory)
    }

    fn new(image: &Path, directory: &Path) -> Self {
        // The long commit interval keeps ext4 from saving anything that was not synced.
        run_successfully(
            Command::new("mount")
                .args(["-o", "loop,commit=600"])
                .args([image, directory]),
        );
        Self {
            image: image.to_owned(),
            directory: directory.to_owned(),
        }
    }

    /// Discards the page cache, and mounts what the disk holds.
    fn cut_power(self) -> Self {
        let (image, directory) = (self.image.clone(), self.directory.clone());
        let copy = image.with_extension("copy");
        fs::write(directory.join(".unsynced"), "content").unwrap();
        run_successfully(Command::new("cp").args([&image, &copy]));
        drop(self);
        fs::rename(&copy, &image).unwrap();
        let mount = Self::new(&image, &directory);
        assert!(
            !directory.join(".unsynced").exists(),
            "the page cache survived"
        );
        mount
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount")
            .arg("--lazy")
            .arg(&self.directory)
            .status();
    }
}

#[test]
#[ignore = "needs root and a loop device"]
fn no_file_with_a_receipt_is_lost_when_the_store_loses_power() {
    let mut testbed = create_clean_testbed(1, 1, 100);
    testbed.agents[0]
        .merge_config(toml! { spool_directory = "outbox" })
        .unwrap();
    let spool = testbed.directory().join("outbox");
    fs::create_dir(&spool).unwrap();
    let mut mount = Mount::create(&testbed.directory().join("uploads"));
    let sizes = (0..300).map(|index| {
        if index % 20 == 0 {
            3 << 20
        } else {
            100 * index
        }
    });
    let files: Vec<_> = (sizes.enumerate())
        .map(|(index, size)| (index.to_string(), generate_bytes(size)))
        .collect();
    files
        .iter()
        .for_each(|(name, content)| fs::write(spool.join(name), content).unwrap());
    let count_pending = || {
        files
            .iter()
            .filter(|(name, _)| spool.join(name).exists())
            .count()
    };

    testbed.agents[0].start().unwrap();
    for pending_count in [250, 200, 150, 100, 50, 10, 5, 0] {
        testbed.gateways[0].start().unwrap();
        wait_until("receipts", || count_pending() <= pending_count);
        testbed.gateways[0].kill();
        mount = mount.cut_power();
        for (name, content) in &files {
            match fs::read(testbed.get_upload_path(0, name)) {
                Ok(stored) => assert!(stored == *content, "file {name} is damaged"),
                Err(_) => assert!(spool.join(name).exists(), "file {name} is lost"),
            }
        }
    }
}

/// Starts an agent that has no coverage, with its spool on a loop device.
fn start_spool_testbed() -> (Testbed, Mount) {
    let mut testbed = create_clean_testbed(1, 1, 100);
    let mount = Mount::create(&testbed.directory().join("outbox"));
    let agent = &mut testbed.agents[0];
    agent
        .merge_config(toml! { spool_directory = "outbox" })
        .unwrap();
    agent.start().unwrap();
    (testbed, mount)
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_spooled_file_that_its_producer_did_not_sync_survives_without_coverage() {
    let (mut testbed, mount) = start_spool_testbed();
    fs::write(mount.directory.join("report"), "content").unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 1);
    testbed.agents[0].kill();
    let _mount = mount.cut_power();
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/saved_count", 1);
    assert_eq!(
        fs::read(testbed.get_upload_path(0, "report")).unwrap(),
        b"content"
    );
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_a_power_loss_truncated_is_not_saved_under_its_own_name() {
    let (mut testbed, mount) = start_spool_testbed();
    let spool = mount.directory.clone();
    let mut recording = fs::File::create(spool.join("recording")).unwrap();
    recording.write_all(b"first half").unwrap();
    recording.sync_all().unwrap();
    fs::write(spool.join("marker"), "").unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 1);
    testbed.agents[0].kill();
    fs::write(spool.join("report"), "content").unwrap();
    fs::File::open(&spool).unwrap().sync_all().unwrap();
    recording.write_all(b", second half").unwrap();
    drop(recording);
    let mount = mount.cut_power();

    // The marks outlast another power loss, and a file that arrives between two runs gets none.
    testbed.agents[0].start().unwrap();
    testbed.agents[0].kill();
    let _mount = mount.cut_power();
    testbed.agents[0].start().unwrap();
    testbed.agents[0].kill();
    fs::write(spool.join("later"), "complete").unwrap();
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/saved_count", 4);
    for (name, expected) in [
        ("later", "complete"),
        ("marker", ""),
        ("recording.possibly-truncated", "first half"),
        ("report.possibly-truncated", ""),
    ] {
        let content = fs::read_to_string(testbed.get_upload_path(0, name));
        assert_eq!(content.expect(name), expected);
    }
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_new_mount_of_a_disk_that_stayed_attached_counts_as_a_power_cycle() {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.agents[0].kill();
    fs::write(mount.directory.join("report"), "").unwrap();
    let device = run_successfully(
        Command::new("findmnt")
            .args(["-no", "SOURCE"])
            .arg(&mount.directory),
    );
    let _attachment = fs::File::open(device.trim()).unwrap();
    // A concurrent test's child process can hold the file open until its exec.
    wait_until("the unmount", || {
        Command::new("umount")
            .arg(&mount.directory)
            .status()
            .unwrap()
            .success()
    });
    run_successfully(
        Command::new("mount")
            .arg(device.trim())
            .arg(&mount.directory),
    );
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/saved_count", 1);
    assert!(
        testbed
            .get_upload_path(0, "report.possibly-truncated")
            .exists()
    );
}

#[test]
#[ignore = "needs root and a loop device"]
fn sync_spool_keeps_the_names_of_files_from_a_shutdown_and_a_boot() {
    let (mut testbed, mount) = start_spool_testbed();
    let spool = mount.directory.clone();
    testbed.agents[0].kill();
    // A descriptor of this process could stay open in a concurrent test's child, until its exec.
    run_successfully(
        Command::new("sh")
            .args(["-c", "printf content > shutdown"])
            .current_dir(&spool),
    );
    let mut open_file = fs::File::create(spool.join("open")).unwrap();
    open_file.write_all(b"content").unwrap();
    run_successfully(&mut testbed.agents[0].create_command("sync-spool"));
    drop(open_file);
    let _mount = mount.cut_power();
    run_successfully(&mut testbed.agents[0].create_command("sync-spool"));
    fs::write(spool.join("boot"), "content").unwrap();
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/saved_count", 3);
    for name in ["boot", "open.possibly-truncated", "shutdown"] {
        assert_eq!(
            fs::read(testbed.get_upload_path(0, name)).expect(name),
            b"content"
        );
    }
}
