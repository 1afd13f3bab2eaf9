//! The spool directory.

pub mod faults;
pub mod late_writers;
mod platform;
mod recovery;
mod retention;
mod senders;
mod store_outage;

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::process::Signal;
use toml::toml;
use trenza_emulator::LinkConfig;
use trenza_testbed::Testbed;

use crate::operations::*;
use crate::uploads::changed_files::overwrite_byte;
use crate::uploads::wait_for_parts;

fn create_spool_testbed() -> (Testbed, PathBuf) {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.agents[0]
        .merge_config(toml! { spool_directory = "outbox" })
        .unwrap();
    let spool = testbed.directory().join("outbox");
    fs::create_dir(&spool).unwrap();
    (testbed, spool)
}

/// The content of every saved file, sorted.
pub fn read_saved_files(testbed: &Testbed) -> Vec<String> {
    let entries = fs::read_dir(testbed.get_upload_path(0, "")).unwrap();
    let mut contents: Vec<_> = entries
        .map(|entry| fs::read_to_string(entry.unwrap().path()).unwrap())
        .collect();
    contents.sort();
    contents
}

pub fn set_retention(testbed: &mut Testbed, retention_s: u32) {
    let config = toml! { spool_retention_s = retention_s };
    testbed.agents[0].merge_config(config).unwrap();
}

/// The entries of `.trenza-sent`.
pub fn list_retained_files(spool: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(spool.join(".trenza-sent")).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Waits until the store has exactly the sorted contents `expected`.
pub fn wait_for_saved_files(testbed: &Testbed, expected: &[&str]) {
    wait_until("the expected files in the store", || {
        testbed.get_upload_path(0, "").exists() && read_saved_files(testbed) == expected
    });
}

#[test]
fn no_file_is_lost_or_duplicated_when_both_sides_crash() {
    let (mut testbed, spool) = create_spool_testbed();
    let names: Vec<_> = (0..1000).map(|index| format!("{index:04}")).collect();
    names
        .iter()
        .for_each(|name| fs::write(spool.join(name), name).unwrap());
    let count_entries = || {
        let names = fs::read_dir(&spool)
            .unwrap()
            .map(|entry| entry.unwrap().file_name());
        names.filter(|name| name != ".trenza-synced").count()
    };
    testbed.start().unwrap();
    wait_until("some receipts", || count_entries() < 900);
    testbed.gateways[0].start().unwrap();
    wait_until("more receipts", || count_entries() < 600);
    testbed.agents[0].start().unwrap();
    wait_until("all receipts", || count_entries() == 1);
    assert_eq!(read_saved_files(&testbed), names);
}

#[test]
fn unfinished_and_unusable_files_stay() {
    let (mut testbed, spool) = create_spool_testbed();
    let mut open_file = fs::File::create(spool.join("open")).unwrap();
    open_file.write_all(b"first half, ").unwrap();
    let ignored = [".hidden", "a.part", "a.tmp", "bad\nname"];
    ignored
        .iter()
        .for_each(|name| fs::write(spool.join(name), "ignored").unwrap());
    std::os::unix::fs::symlink(testbed.agents[0].config_path(), spool.join("link")).unwrap();
    fs::create_dir(spool.join("directory")).unwrap();
    fs::write(spool.join("finished"), "finished").unwrap();
    testbed.start().unwrap();
    wait_until("a receipt", || !spool.join("finished").exists());
    wait_for_status(&testbed.agents[0], "/spool/failed_count", 3);
    assert_eq!(read_saved_files(&testbed), ["finished"]);

    open_file.write_all(b"second half").unwrap();
    drop(open_file);
    wait_until("a receipt", || !spool.join("open").exists());
    assert_eq!(
        read_saved_files(&testbed),
        ["finished", "first half, second half"]
    );
    assert!(ignored.iter().all(|name| spool.join(name).exists()));
}

#[test]
fn a_file_that_is_replaced_before_its_receipt_is_saved_too() {
    let (mut testbed, spool) = create_spool_testbed();
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/upload_connection/state", "connected");
    testbed.gateways[0].send_signal(Signal::STOP).unwrap();
    fs::write(spool.join("log"), "old").unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 1);
    fs::write(spool.join("log.tmp"), "new").unwrap();
    fs::rename(spool.join("log.tmp"), spool.join("log")).unwrap();
    testbed.gateways[0].send_signal(Signal::CONT).unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/saved_count", 2);
    assert_eq!(read_saved_files(&testbed), ["new", "old"]);
}

#[test]
fn a_file_that_a_crash_left_in_removal_is_uploaded_again() {
    let (mut testbed, spool) = create_spool_testbed();
    fs::create_dir(spool.join(".trenza-removing")).unwrap();
    fs::write(spool.join(".trenza-removing/log"), "old").unwrap();
    fs::write(spool.join("log"), "new").unwrap();
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/saved_count", 2);
    assert_eq!(read_saved_files(&testbed), ["new", "old"]);
}

/// Restarts the agent with a saved file in the removal directory, and a later one at its `name`.
fn assert_restored_file_is_stored_once(name: &str) {
    let (mut testbed, spool) = create_spool_testbed();
    fs::write(spool.join(name), "old").unwrap();
    testbed.start().unwrap();
    wait_until("the removal", || {
        testbed.get_upload_path(0, name).exists() && !spool.join(name).exists()
    });
    testbed.agents[0].kill();
    fs::create_dir(spool.join(".trenza-removing")).unwrap();
    fs::write(spool.join(".trenza-removing").join(name), "old").unwrap();
    fs::write(spool.join(name), "new").unwrap();
    testbed.agents[0].start().unwrap();
    wait_until("the receipts", || {
        let status = get_status(&testbed.agents[0]);
        status["uploads"]["saved_count"].as_u64() >= Some(2)
            && status["spool"]["pending_count"] == 0
    });
    assert_eq!(read_saved_files(&testbed), ["new", "old"], "a second copy");
    let mut entries = spool.read_dir().unwrap().flatten();
    assert!(
        !entries.any(|entry| entry.path().is_symlink()),
        "a name's record is left"
    );
}

#[test]
fn a_saved_file_whose_name_is_reused_during_a_restart_is_stored_once() {
    assert_restored_file_is_stored_once("recording.ts");
}

#[test]
fn a_saved_file_whose_long_name_is_reused_during_a_restart_is_stored_once() {
    for length in [226, 227, 255] {
        assert_restored_file_is_stored_once(&"n".repeat(length));
    }
}

#[test]
fn a_backlog_of_large_files_delays_neither_small_files_nor_send() {
    let (mut testbed, spool) = create_spool_testbed();
    for index in 0..70 {
        let file = fs::File::create(spool.join(index.to_string())).unwrap();
        file.set_len(100 * MIB as u64).unwrap();
    }
    let config = LinkConfig::new(20_000_000, 20_000_000, Duration::from_millis(5));
    testbed
        .network
        .update_link(0, 0, |link, now| link.set_config(now, config));
    testbed.start().unwrap();
    wait_until("the backlog's upload", || {
        get_received_bytes(&testbed.gateways[0]) > MIB
    });
    fs::write(spool.join("report"), "report").unwrap();
    let scan = "x".repeat(MIB + 1);
    run_successfully(create_send_command(&testbed, "scan", scan.as_bytes()).arg("--timeout-s=30"));
    wait_until("a receipt", || !spool.join("report").exists());
    assert!(read_saved_files(&testbed) == ["report", &scan]);
}

#[test]
fn a_file_that_is_overwritten_with_its_mtime_restored_is_saved_with_its_new_content() {
    let (mut testbed, spool) = create_spool_testbed();
    testbed.start().unwrap();
    for (name, offset) in [("sent", 0), ("unsent", 32 * MIB - 1)] {
        let _ = fs::remove_dir_all(testbed.directory().join("uploads/.trenza/v1"));
        let (path, mut content) = (spool.join(name), generate_bytes(32 * MIB));
        fs::write(&path, &content).unwrap();
        wait_for_parts(&testbed, 2);
        // The agent must not see the mtime before it is restored.
        testbed.agents[0].send_signal(Signal::STOP).unwrap();
        overwrite_byte(&path, offset);
        content[offset] ^= 0xff;
        testbed.agents[0].send_signal(Signal::CONT).unwrap();
        wait_until("the removal", || !path.exists());
        assert!(fs::read(testbed.get_upload_path(0, name)).unwrap() == content);
    }
}

#[test]
fn a_file_that_is_overwritten_after_its_last_byte_was_sent_is_saved_again() {
    let (mut testbed, spool) = create_spool_testbed();
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/upload_connection/state", "connected");
    testbed.gateways[0].send_signal(Signal::STOP).unwrap();
    let write_file = |content: &str| {
        let mut file = fs::File::create(spool.join("log")).unwrap();
        file.write_all(content.as_bytes()).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
    };
    write_file("old");
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 1);
    write_file("new");
    testbed.gateways[0].send_signal(Signal::CONT).unwrap();
    wait_until("the removal", || !spool.join("log").exists());
    assert_eq!(read_saved_files(&testbed)[0], "new");
}

#[test]
fn files_with_temporary_names_stay_until_they_are_renamed() {
    let (mut testbed, spool) = create_spool_testbed();
    let patterns = toml! { spool_ignore_patterns = ["*.recording"] };
    testbed.agents[0].merge_config(patterns).unwrap();
    let names = ["A.TMP", "B.crdownload", "C.Recording"];
    for name in names.iter().chain(&["finished"]) {
        fs::write(spool.join(name), "head").unwrap();
    }
    testbed.start().unwrap();
    wait_until("a receipt", || !spool.join("finished").exists());
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
    for path in names.map(|name| spool.join(name)) {
        let mut file = fs::File::options().append(true).open(&path).unwrap();
        file.write_all(b", tail").unwrap();
        fs::rename(&path, path.with_extension("bin")).unwrap();
    }
    wait_for_status(&testbed.agents[0], "/uploads/saved_count", 4);
    assert_eq!(read_saved_files(&testbed)[1..], ["head, tail"; 3]);
}
