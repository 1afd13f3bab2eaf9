//! A store's disk is cloned by blocks while the gateway cannot write a generation.

use std::os::unix::fs::MetadataExt;

use trenza_testbed::Testbed;

use super::Mount;
use super::spool_disk::run_script;
use crate::operations::*;
use crate::uploads::directory_store::run_store_command;

/// Takes every free block of the working directory's file system.
const FILL_SCRIPT: &str = "fallocate -l 1G filler || true; sync -f .
    index=0; while mkdir filler-$index; do index=$((index + 1)); done";

/// Returns stopped nodes, and the mounts of the store and of the gateway's state directory.
fn create_disk_testbed() -> (Testbed, [Mount; 2]) {
    let testbed = create_clean_testbed(1, 1, 200);
    let store = Mount::create(&testbed.directory().join("uploads"));
    let state = Mount::create(&testbed.gateways[0].state_directory());
    (testbed, [store, state])
}

/// Stops the gateway, and starts it on the disk that `script` mounts as the store.
fn replace_disk(testbed: &mut Testbed, script: &str) {
    testbed.gateways[0].kill();
    run_script(testbed.directory(), &format!("umount uploads; {script}"));
    testbed.start().unwrap();
}

fn mount_clone(testbed: &mut Testbed) {
    replace_disk(testbed, "cp uploads.image clone; mount clone uploads");
}

/// The file is empty, so it needs no block.
fn gives_receipt(testbed: &Testbed, name: &str) -> bool {
    let output = create_send_command(testbed, name, b"").output();
    output.unwrap().status.success()
}

fn assert_original_refused(testbed: &mut Testbed) {
    replace_disk(testbed, "mount uploads.image uploads");
    run_script(testbed.directory(), "rm -rf uploads/filler*");
    let mut command = create_send_command(testbed, "refused", b"1");
    assert_failure(&mut command, "is not the store");
}

#[test]
#[ignore = "needs root and a loop device"]
fn the_original_of_a_full_clone_is_refused() {
    let (mut testbed, [store, _state]) = create_disk_testbed();
    testbed.start().unwrap();
    assert!(gives_receipt(&testbed, "first"));
    run_script(&store.directory, FILL_SCRIPT);
    mount_clone(&mut testbed);
    assert!(gives_receipt(&testbed, "second"));
    assert_original_refused(&mut testbed);
}

#[test]
#[ignore = "needs root and a loop device"]
fn an_original_that_was_too_full_for_any_generation_is_refused() {
    let (mut testbed, [store, state]) = create_disk_testbed();
    // Both directories are those of release 6558d14.
    let script = "{ echo trenza secret 1; head -c 32 /dev/urandom; } > endpoint-secret";
    run_script(&state.directory, script);
    run_script(
        &store.directory,
        "mkdir -p ambulance-001 .trenza/v1/ambulance-001",
    );
    run_script(&store.directory, FILL_SCRIPT);
    testbed.start().unwrap();
    mount_clone(&mut testbed);
    let mut command = create_send_command(&testbed, "first", b"");
    let output = command.args(["--timeout-s", "5"]).output().unwrap();
    assert!(!output.status.success(), "a receipt without a generation");
    run_script(&store.directory, "rm -r filler*");
    assert!(gives_receipt(&testbed, "first"));
    assert_original_refused(&mut testbed);
}

#[test]
#[ignore = "needs root and a loop device"]
fn the_original_is_refused_although_the_state_directory_is_full() {
    let (mut testbed, [_store, state]) = create_disk_testbed();
    testbed.start().unwrap();
    assert!(gives_receipt(&testbed, "first"));
    testbed.gateways[0].kill();
    run_script(&state.directory, FILL_SCRIPT);
    mount_clone(&mut testbed);
    assert!(gives_receipt(&testbed, "second"));
    assert_original_refused(&mut testbed);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_clone_gives_no_receipt_while_the_record_cannot_be_written() {
    let (mut testbed, [_store, state]) = create_disk_testbed();
    testbed.start().unwrap();
    assert!(gives_receipt(&testbed, "first"));
    run_script(&state.directory, "chattr +i upload-store");
    mount_clone(&mut testbed);
    let mut command = create_send_command(&testbed, "second", b"1");
    assert_failure(&mut command, "cannot write upload-store");
    run_script(&state.directory, "chattr -i upload-store");
    run_successfully(&mut command);
    assert_original_refused(&mut testbed);
}

#[test]
#[ignore = "needs root and a loop device"]
fn an_original_that_was_emptied_after_the_move_is_refused() {
    let (mut testbed, [store, _state]) = create_disk_testbed();
    testbed.start().unwrap();
    assert!(gives_receipt(&testbed, "first"));
    mount_clone(&mut testbed);
    assert!(gives_receipt(&testbed, "second"));
    run_script(&store.directory, "find . -mindepth 1 -delete");
    run_store_command(&testbed.gateways[0], "adopt");
    assert!(gives_receipt(&testbed, "third"));
    let script = "mkdir original; mount uploads.image original
        find original -mindepth 1 -delete; umount original";
    run_script(testbed.directory(), script);
    assert_original_refused(&mut testbed);
}

/// Inodes of 128 bytes have no birth time, and a restore gets the numbers of the deleted files.
#[test]
#[ignore = "needs root and a loop device"]
fn a_copy_with_the_same_inode_numbers_is_refused_without_birth_times() {
    // Release 0.5 wrote no handle into the ID file, and a new node has no record.
    for script in [
        r#"sed -i 's/,"handle":{[^}]*}//' backup/.trenza/store.json"#,
        "rm */upload-store",
    ] {
        let (mut testbed, [_store, _state]) = create_disk_testbed();
        let format_disk = |name| {
            format!("truncate -s 64M {name}; mkfs.ext4 -q -I 128 {name}; mount {name} uploads")
        };
        let script_start = format!("umount uploads; {}", format_disk("old"));
        run_script(testbed.directory(), &script_start);
        run_store_command(&testbed.gateways[0], "init");
        testbed.start().unwrap();
        assert!(gives_receipt(&testbed, "first"));
        run_script(
            testbed.directory(),
            &format!("cp -a uploads backup; {script}"),
        );
        let id_path = testbed.directory().join("uploads/.trenza/store.json");
        let inode = id_path.metadata().unwrap().ino();
        let restore = "mkdir uploads/.trenza; cp -a backup/.trenza/origin uploads/.trenza
            cp backup/.trenza/store.json uploads/.trenza
            cp -a backup/.trenza/generations uploads/.trenza";
        replace_disk(&mut testbed, &format!("{}; {restore}", format_disk("new")));
        assert_eq!(id_path.metadata().unwrap().ino(), inode);
        assert_failure(
            &mut create_send_command(&testbed, "second", b"1"),
            "it is a copy",
        );
        run_store_command(&testbed.gateways[0], "adopt");
        assert!(gives_receipt(&testbed, "second"));
    }
}

#[test]
#[ignore = "needs root and a loop device"]
fn the_generation_of_a_receipt_survives_a_power_loss_of_both_disks() {
    let (mut testbed, mounts) = create_disk_testbed();
    testbed.start().unwrap();
    assert!(gives_receipt(&testbed, "first"));
    run_script(testbed.directory(), "cp uploads.image snapshot");
    assert!(gives_receipt(&testbed, "second"));
    testbed.gateways[0].kill();
    let _mounts = mounts.map(Mount::cut_power);
    replace_disk(&mut testbed, "mount snapshot uploads");
    assert_failure(
        &mut create_send_command(&testbed, "third", b"1"),
        "an earlier state",
    );
    replace_disk(&mut testbed, "mount uploads.image uploads");
    assert!(gives_receipt(&testbed, "third"));
}
