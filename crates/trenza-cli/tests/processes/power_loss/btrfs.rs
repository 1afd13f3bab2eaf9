//! The upgrade of a btrfs spool from 6fe6360, whose log identifies no mount and so rules out no power loss.

use trenza_testbed::Testbed;

use super::Mount;
use super::overlayfs::{assert_only_unlogged_file_is_marked, convert_to_released_log};
use super::spool_disk::run_script;
use crate::operations::*;
use crate::spool::faults::{assert_saved_as_truncated, assert_spool_works};

fn start_btrfs_testbed() -> (Testbed, Mount) {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let config = toml::toml! { spool_directory = "outbox" };
    testbed.agents[0].merge_config(config).unwrap();
    let mount = Mount::create_with_type(&testbed.directory().join("outbox"), "btrfs");
    testbed.start().unwrap();
    assert_spool_works(&testbed, &mount.directory);
    (testbed, mount)
}

#[test]
#[ignore = "needs root, a loop device and btrfs"]
fn a_released_log_of_a_btrfs_spool_marks_only_unlogged_files() {
    let (mut testbed, mount) = start_btrfs_testbed();
    assert_only_unlogged_file_is_marked(&mut testbed, &mount.directory);
}

#[test]
#[ignore = "needs root, a loop device and btrfs"]
fn a_released_log_of_an_earlier_mount_hides_no_power_loss() {
    for sync_command in ["sync recording", "sync -f ."] {
        let (mut testbed, mount) = start_btrfs_testbed();
        testbed.agents[0].kill();
        convert_to_released_log(&testbed);
        let script = format!("sync .trenza-synced; echo start > recording; {sync_command}");
        run_script(&mount.directory, &script);
        let _mount = mount.cut_power();
        testbed.agents[0].start().unwrap();
        assert_saved_as_truncated(&testbed, "recording");
    }
}

#[test]
#[ignore = "needs root, a loop device and btrfs"]
fn a_released_log_that_was_rewritten_after_a_power_loss_hides_no_truncated_file() {
    let (mut testbed, mount) = start_btrfs_testbed();
    testbed.agents[0].kill();
    run_script(&mount.directory, "echo start > recording; sync -f .");
    let mount = mount.cut_power();
    run_script(&mount.directory, "touch .commit; sync -f .");
    // Like a start of 6fe6360, this gives the log a new inode.
    convert_to_released_log(&testbed);
    testbed.agents[0].start().unwrap();
    assert_saved_as_truncated(&testbed, "recording");
}

#[test]
#[ignore = "needs root, a loop device and btrfs"]
fn a_restart_on_the_same_mount_marks_no_file() {
    let (mut testbed, mount) = start_btrfs_testbed();
    testbed.agents[0].kill();
    run_script(&mount.directory, "echo content > report");
    testbed.agents[0].start().unwrap();
    wait_until("the receipt", || {
        testbed.get_upload_path(0, "report").exists()
    });
}
