//! Complete spool files must keep their names.

use std::fs;
use std::path::Path;

use trenza_testbed::Testbed;

use super::spool_disk::{run_script, wait_for_log_line};
use super::{Mount, start_spool_testbed};
use crate::operations::*;
use crate::spool::faults::assert_saved_as_truncated;

fn assert_saved_under_its_name(testbed: &Testbed, spool: &Path, name: &str) {
    wait_until("the removal", || !spool.join(name).exists());
    assert!(testbed.get_upload_path(0, name).exists());
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_waiting_file_is_logged_again_after_a_change_of_its_mode_or_links() {
    let (mut testbed, mount) = start_spool_testbed();
    run_script(
        &mount.directory,
        "echo content > .source; ln .source report",
    );
    wait_for_log_line(&mount.directory, "complete");
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 1);
    let count_records = || {
        let log = fs::read_to_string(mount.directory.join(".trenza-synced")).unwrap();
        log.matches("complete").count()
    };
    for script in ["chmod 600 report", "rm .source"] {
        let record_count = count_records();
        run_script(&mount.directory, script);
        wait_until("a new record", || count_records() > record_count);
    }
    // The record is written before it is synced.
    run_script(&mount.directory, "sync .trenza-synced");
    testbed.agents[0].kill();
    let mount = mount.cut_power();
    testbed.start().unwrap();
    assert_saved_under_its_name(&testbed, &mount.directory, "report");
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_on_a_new_tmpfs_keeps_its_name() {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.agents[0].kill();
    let script = "mount -t tmpfs tmpfs outbox; echo content > outbox/report";
    run_script(testbed.directory(), script);
    let _tmpfs = Mount {
        image: mount.image.clone(),
        directory: mount.directory.clone(),
    };
    testbed.start().unwrap();
    assert_saved_under_its_name(&testbed, &mount.directory, "report");
}

#[test]
#[ignore = "needs root and a loop device"]
fn the_mark_of_a_removed_file_does_not_outlast_it() {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.agents[0].kill();
    run_script(&mount.directory, "echo content > recording; sync -f .");
    let mount = mount.cut_power();
    testbed.start().unwrap();
    assert_saved_as_truncated(&testbed, "recording");
    let summary_path = testbed.agents[0].state_directory().join("spool.json");
    wait_until("a summary without marks", || {
        fs::read_to_string(&summary_path)
            .unwrap()
            .contains("absent")
    });
    testbed.agents[0].kill();
    run_script(&mount.directory, "rm .trenza-synced; echo content > report");
    testbed.start().unwrap();
    assert_saved_under_its_name(&testbed, &mount.directory, "report");
}
