//! A producer whose `open` finds a file before its removal, and completes after it.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use rustix::process::Signal;
use trenza_testbed::Testbed;

use super::{create_spool_testbed, read_saved_files, wait_for_saved_files};
use crate::operations::*;

fn open_after_removal() -> (Testbed, File) {
    let (mut testbed, spool) = create_spool_testbed();
    testbed.start().unwrap();
    let writer = open_removed_report(&spool, "old", || ());
    (testbed, writer)
}

/// Returns a writer of a file that has left the spool. Like an unfinished `open`, `O_PATH` holds only the entry.
pub fn open_removed_report(spool: &Path, content: &str, before_open: impl FnOnce()) -> File {
    fs::write(spool.join(".report"), content).unwrap();
    let mut options = File::options();
    options.read(true).custom_flags(libc::O_PATH);
    let entry = options.open(spool.join(".report")).unwrap();
    fs::rename(spool.join(".report"), spool.join("report")).unwrap();
    wait_until("the removal", || !spool.join("report").exists());
    before_open();
    File::create(format!("/proc/self/fd/{}", entry.as_raw_fd())).unwrap()
}

/// Spools the file "later" and waits for its receipt, which takes the agent at least two scans.
pub fn wait_for_later_receipt(testbed: &Testbed) {
    let path = testbed.directory().join("outbox/later");
    fs::write(&path, "later").unwrap();
    wait_until("the receipt", || !path.exists());
}

#[test]
fn a_write_whose_open_began_before_the_removal_is_saved() {
    let (testbed, mut writer) = open_after_removal();
    writer.write_all(b"new ").unwrap();
    wait_for_later_receipt(&testbed);
    writer.write_all(b"version").unwrap();
    drop(writer);
    wait_for_status(&testbed.agents[0], "/uploads/saved_count", 3);
    assert_eq!(read_saved_files(&testbed), ["later", "new version", "old"]);
}

#[test]
fn a_write_after_the_removal_survives_a_stop_just_after_its_close() {
    let (mut testbed, mut writer) = open_after_removal();
    writer.write_all(b"new").unwrap();
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
    drop(writer);
    testbed.agents[0].send_signal(Signal::TERM).unwrap();
    assert_successful_exit(&mut testbed.agents[0]);
    testbed.agents[0].start().unwrap();
    wait_for_later_receipt(&testbed);
    wait_for_saved_files(&testbed, &["later", "new", "old"]);
}

#[test]
fn a_write_whose_open_began_before_the_removal_survives_a_restart() {
    let (mut testbed, mut writer) = open_after_removal();
    testbed.agents[0].kill();
    testbed.agents[0].start().unwrap();
    writer.write_all(b"new").unwrap();
    drop(writer);
    wait_for_later_receipt(&testbed);
    wait_for_saved_files(&testbed, &["later", "new", "old"]);
}

#[test]
fn a_write_through_another_link_returns_no_removed_file() {
    let (mut testbed, spool) = create_spool_testbed();
    let path = testbed.directory().join("report");
    fs::write(&path, "old").unwrap();
    fs::hard_link(&path, spool.join("report")).unwrap();
    testbed.start().unwrap();
    wait_until("the removal", || path.metadata().unwrap().nlink() == 1);
    fs::write(&path, "new").unwrap();
    wait_for_later_receipt(&testbed);
    assert_eq!(read_saved_files(&testbed), ["later", "old"]);
}
