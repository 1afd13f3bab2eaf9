//! Saved files in `.trenza-sent`.

use std::fs;
use std::io::Write;
use std::time::{Duration, Instant};

use super::late_writers::{open_removed_report, wait_for_later_receipt};
use super::{
    create_spool_testbed, list_retained_files, read_saved_files, set_retention,
    wait_for_saved_files,
};
use crate::operations::*;
use crate::uploads::changed_files::overwrite_byte;

#[test]
fn files_of_one_name_are_retained_across_a_restart_and_uploaded_once() {
    let (mut testbed, spool) = create_spool_testbed();
    testbed.start().unwrap();
    let paths = [spool.join("report"), spool.join("n".repeat(255))];
    for content in ["same", "same", "other"] {
        (paths.iter()).for_each(|path| fs::write(path, content).unwrap());
        wait_until("the receipts", || !paths.iter().any(|path| path.exists()));
    }
    testbed.agents[0].start().unwrap();
    wait_for_later_receipt(&testbed);
    wait_for_status(&testbed.agents[0], "/spool/retained_count", 7);
    assert_eq!(list_retained_files(&spool).len(), 7);
    assert_eq!(get_status(&testbed.agents[0])["uploads"]["saved_count"], 1);

    set_retention(&mut testbed, 0);
    testbed.agents[0].start().unwrap();
    wait_until("the deletions", || list_retained_files(&spool).is_empty());
}

#[test]
fn restarts_neither_shorten_nor_renew_the_retention() {
    let (mut testbed, spool) = create_spool_testbed();
    set_retention(&mut testbed, 5);
    testbed.agents[0].start().unwrap();
    fs::write(spool.join("report"), "content").unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 1);
    let start_time = Instant::now();
    testbed.gateways[0].start().unwrap();
    wait_until("the receipt", || !spool.join("report").exists());
    wait_until("the deletion", || {
        testbed.agents[0].start().unwrap();
        std::thread::sleep(Duration::from_millis(300));
        list_retained_files(&spool).is_empty()
    });
    assert!(start_time.elapsed() >= Duration::from_secs(5));
}

#[test]
fn an_expired_file_with_a_writer_is_not_deleted() {
    let (mut testbed, spool) = create_spool_testbed();
    testbed.start().unwrap();
    let mut writer = open_removed_report(&spool, "", || testbed.agents[0].kill());
    set_retention(&mut testbed, 0);
    testbed.agents[0].start().unwrap();
    wait_for_later_receipt(&testbed);
    writer.write_all(b"new").unwrap();
    drop(writer);
    wait_for_saved_files(&testbed, &["", "later", "new"]);
}

#[test]
fn an_expired_file_with_its_size_and_mtime_but_other_content_is_uploaded_again() {
    let (mut testbed, spool) = create_spool_testbed();
    testbed.start().unwrap();
    let name = "n".repeat(255);
    fs::write(spool.join(&name), [!b'x']).unwrap();
    wait_for_status(&testbed.agents[0], "/spool/retained_count", 1);
    testbed.agents[0].kill();
    fs::remove_file(testbed.get_upload_path(0, &name)).unwrap();
    overwrite_byte(&list_retained_files(&spool)[0].join(&name), 0);
    set_retention(&mut testbed, 0);
    testbed.agents[0].start().unwrap();
    wait_for_saved_files(&testbed, &["x"]);
    assert!(testbed.get_upload_path(0, &name).exists());
}

#[test]
fn unknown_entries_stay_and_a_removed_directory_is_created_again() {
    let (mut testbed, spool) = create_spool_testbed();
    let sent_directory = spool.join(".trenza-sent");
    fs::create_dir(&sent_directory).unwrap();
    fs::write(sent_directory.join("unknown"), "unknown").unwrap();
    set_retention(&mut testbed, 0);
    testbed.start().unwrap();
    wait_for_later_receipt(&testbed);
    wait_until("the deletion", || list_retained_files(&spool).len() == 1);
    assert!(sent_directory.join("unknown").exists());

    set_retention(&mut testbed, 300);
    testbed.agents[0].start().unwrap();
    wait_for_later_receipt(&testbed);
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
    fs::remove_dir_all(sent_directory).unwrap();
    wait_for_status(&testbed.agents[0], "/spool/retained_count", 0);
    wait_for_later_receipt(&testbed);
    assert_eq!(list_retained_files(&spool).len(), 1);
    assert_eq!(read_saved_files(&testbed), ["later"]);
}
