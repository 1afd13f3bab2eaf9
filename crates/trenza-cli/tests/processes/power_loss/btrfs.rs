//! The upgrade of a btrfs spool from 6fe6360, whose log identifies no mount.

use trenza_cli::testbed::Testbed;

use super::Mount;
use super::overlayfs::{assert_unmarked_after_upgrade, convert_to_released_log};
use super::spool_disk::run_script;
use crate::operations::*;
use crate::spool::faults::{assert_saved_as_truncated, assert_spool_works};

/// `script` runs in the new spool before the agent's first start.
fn start_btrfs_testbed(script: &str) -> (Testbed, Mount) {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let config = toml::toml! { spool_directory = "outbox" };
    testbed.agents[0].merge_config(config).unwrap();
    let mount = Mount::create_with_type(&testbed.directory().join("outbox"), "btrfs");
    run_script(&mount.directory, script);
    testbed.start().unwrap();
    assert_spool_works(&testbed, &mount.directory);
    (testbed, mount)
}

#[test]
#[ignore = "needs root, a loop device and btrfs"]
fn a_released_log_of_a_btrfs_spool_marks_no_file() {
    let (mut testbed, mount) = start_btrfs_testbed("true");
    assert_unmarked_after_upgrade(&mut testbed, &mount.directory);
}

/// Finishes the file `.recording` while the agent is stopped for its upgrade.
fn assert_recording_is_unmarked(testbed: &mut Testbed, mount: &Mount) {
    testbed.agents[0].kill();
    // Unlike `sed -i`, this keeps the log's inode.
    run_script(&mount.directory, "ln .trenza-synced .log");
    convert_to_released_log(testbed);
    let script = "cat .trenza-synced > .log; mv .log .trenza-synced; sync -f .
        echo end >> .recording; mv .recording recording";
    run_script(&mount.directory, script);
    testbed.agents[0].start().unwrap();
    wait_until("the removal", || {
        !mount.directory.join("recording").exists()
    });
    let path = testbed.get_upload_path(0, "recording");
    assert!(path.exists(), "the complete file is marked");
}

#[test]
#[ignore = "needs root, a loop device and btrfs"]
#[should_panic(expected = "the complete file is marked")]
fn a_released_log_of_this_mount_covers_an_older_file() {
    let (mut testbed, mount) = start_btrfs_testbed("echo start > .recording; sync -f .");
    assert_recording_is_unmarked(&mut testbed, &mount);
}

#[test]
#[ignore = "needs root, a loop device and btrfs"]
#[should_panic(expected = "the complete file is marked")]
fn a_released_log_marks_no_file_without_a_count_of_commits() {
    let script = "echo start > .recording; sync -f .
        path=/sys/fs/btrfs/$(blkid -p -s UUID -o value ../outbox.image)/commit_stats
        test ! -e $path || mount --bind /dev/null $path";
    let (mut testbed, mount) = start_btrfs_testbed(script);
    assert_recording_is_unmarked(&mut testbed, &mount);
}

#[test]
#[ignore = "needs root, a loop device and btrfs"]
#[should_panic(expected = "the complete file is marked")]
fn a_released_log_covers_a_file_of_an_earlier_cleanly_unmounted_mount() {
    let script = "touch .first; sync -f .; touch .second; sync -f .; echo start > .recording; cd ..
        umount outbox; mount -o loop outbox.image outbox
        touch outbox/.third; sync -f outbox";
    let (mut testbed, mount) = start_btrfs_testbed(script);
    assert_recording_is_unmarked(&mut testbed, &mount);
}

/// With `sync FILE`, the new mount replays the file in a transaction with the file's generation.
#[test]
#[ignore = "needs root, a loop device and btrfs"]
fn a_released_log_of_an_earlier_mount_marks_only_the_files_of_that_mount() {
    for sync_command in ["sync recording", "sync -f ."] {
        let (mut testbed, mount) = start_btrfs_testbed("true");
        testbed.agents[0].kill();
        convert_to_released_log(&testbed);
        let script = format!("sync .trenza-synced; echo start > recording; {sync_command}");
        run_script(&mount.directory, &script);
        let mount = mount.cut_power();
        run_script(
            &mount.directory,
            "touch .commit; sync -f .; echo content > report",
        );
        testbed.agents[0].start().unwrap();
        assert_saved_as_truncated(&testbed, "recording");
        wait_until("the later file", || {
            testbed.get_upload_path(0, "report").exists()
        });
    }
}

#[test]
#[ignore = "needs root, a loop device and btrfs"]
fn a_released_log_that_was_rewritten_after_a_power_loss_hides_no_truncated_file() {
    let (mut testbed, mount) = start_btrfs_testbed("true");
    testbed.agents[0].kill();
    run_script(&mount.directory, "echo start > recording; sync -f .");
    let mount = mount.cut_power();
    run_script(&mount.directory, "touch .commit; sync -f .");
    // Like a start of 6fe6360, this gives the log a new inode.
    convert_to_released_log(&testbed);
    testbed.agents[0].start().unwrap();
    assert_saved_as_truncated(&testbed, "recording");
}
