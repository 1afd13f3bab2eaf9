//! Spool files whose records have no checksum at a power loss.

use std::fs;
use std::os::unix::fs::FileExt;

use super::{run_script, start_spool_testbed, wait_for_log_line};
use crate::operations::*;
use crate::spool::faults::{
    assert_saved_as_truncated, create_injector, start_wrapped, wait_for_start,
};

#[test]
#[ignore = "needs root and a loop device"]
fn a_new_recording_gets_its_checksum_before_a_backlog_and_a_larger_recording() {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.agents[0].kill();
    run_script(&mount.directory, "truncate -s 400M .backlog");
    run_successfully(&mut testbed.agents[0].create_command("sync-spool"));
    let mount = mount.cut_power();
    // Each of the two large files then takes two minutes to read.
    let mut strace = create_injector("pread64", "delay_enter=20ms");
    start_wrapped(&mut testbed.agents[0], "agent", strace.arg("-o/dev/null"));
    wait_for_start(&testbed.agents[0]);
    run_script(&mount.directory, "truncate -s 400M larger");
    wait_for_log_line(&mount.directory, "\"larger\"");
    run_script(&mount.directory, "head -c 2M /dev/urandom > recording");
    wait_until("the checksum", || {
        let log = fs::read_to_string(mount.directory.join(".trenza-synced")).unwrap();
        (log.lines()).any(|line| line.contains("\"recording\"") && line.contains("crc32"))
    });
}

/// Overwrites half of a file that release 0.4 has recorded. `script` follows the power loss.
fn assert_overwritten_file_marked(script: &str) {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.agents[0].kill();
    run_script(&mount.directory, "printf oooo > scan");
    run_successfully(&mut testbed.agents[0].create_command("sync-spool"));
    let remove_checksums = r#"sed -i 's/,"checksum":{[^}]*}//' .trenza-synced; sync -f ."#;
    run_script(&mount.directory, remove_checksums);
    // The new data reaches the disk, and the new mtime does not.
    let file = fs::File::options()
        .write(true)
        .open(mount.directory.join("scan"))
        .unwrap();
    let time = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(b"nn", 0).unwrap();
    file.set_modified(time)
        .and_then(|()| file.sync_all())
        .unwrap();
    drop(file);
    let mount = mount.cut_power();
    run_script(&mount.directory, script);
    testbed.start().unwrap();
    assert_saved_as_truncated(&testbed, "scan");
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_release_0_4_recorded_is_marked_after_a_power_loss_of_its_disk() {
    assert_overwritten_file_marked("true");
}

/// An open bug: this disk equals that of an unchanged file after the reboot that ends an upgrade.
#[test]
#[ignore = "needs root and a loop device"]
#[should_panic(expected = "!unmarked_path.exists()")]
fn known_issue_a_file_that_release_0_4_recorded_is_marked_after_a_power_loss_of_its_host() {
    assert_overwritten_file_marked(r#"sed -i 's/"boot_id":"/&0/' .trenza-synced"#);
}
