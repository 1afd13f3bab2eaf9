//! A spool whose disk is mounted late, full, damaged, frozen or of an unusual type.

mod checksums;

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Command;

use rustix::process::Signal;
use trenza_testbed::Testbed;

use super::{Mount, start_spool_testbed};
use crate::operations::*;
use crate::spool::faults::{
    assert_feed_works, assert_saved_as_truncated, assert_spool_works, create_injector,
    start_wrapped,
};
use crate::spool::late_writers::{open_removed_report, wait_for_later_receipt};
use crate::spool::{list_retained_files, read_saved_files, wait_for_saved_files};

pub fn run_script(directory: &Path, script: &str) {
    run_successfully(
        Command::new("sh")
            .args(["-ec", script])
            .current_dir(directory),
    );
}

pub fn wait_for_log_line(spool: &Path, integrity: &str) {
    wait_until(integrity, || {
        fs::read_to_string(spool.join(".trenza-synced")).is_ok_and(|log| log.contains(integrity))
    });
}

fn assert_marked_after_start(testbed: &mut Testbed, name: &str) {
    testbed.start().unwrap();
    assert_saved_as_truncated(testbed, name);
}

/// Returns the file, which is open and has unsynced content.
fn start_recording(spool: &Path) -> fs::File {
    let mut options = fs::File::options();
    let path = spool.join("recording");
    let mut recording = options.create(true).append(true).open(path).unwrap();
    recording.sync_all().unwrap();
    recording.write_all(b"unsynced").unwrap();
    recording
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_disk_that_is_replaced_under_a_running_agent_has_its_files_marked() {
    let (mut testbed, mount) = start_spool_testbed();
    let _recording = start_recording(&mount.directory);
    let _mount = mount.cut_power();
    testbed.gateways[0].start().unwrap();
    assert_saved_as_truncated(&testbed, "recording");
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_logged_file_that_is_reopened_before_a_power_loss_is_marked() {
    let (mut testbed, mount) = start_spool_testbed();
    run_script(&mount.directory, "printf header > recording");
    wait_for_log_line(&mount.directory, "complete");
    let recording = start_recording(&mount.directory);
    wait_for_log_line(&mount.directory, "withdrawn");
    testbed.agents[0].kill();
    drop(recording);
    let _mount = mount.cut_power();
    assert_marked_after_start(&mut testbed, "recording");
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_truncated_file_is_marked_without_the_log_and_after_a_rename() {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.agents[0].kill();
    fs::remove_file(mount.directory.join(".trenza-synced")).unwrap();
    drop(start_recording(&mount.directory));
    let mount = mount.cut_power();
    run_successfully(&mut testbed.agents[0].create_command("sync-spool"));
    run_script(&mount.directory, "mv recording rotated");
    assert_marked_after_start(&mut testbed, "rotated");
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_damaged_inode_stops_neither_the_agent_nor_other_files() {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.agents[0].kill();
    run_script(&mount.directory, "echo content > damaged; sync -f .");
    let mount = mount.cut_power();
    let (image, spool) = (mount.image.clone(), mount.directory.clone());
    drop(mount);
    let script = "cp outbox.image copy; debugfs -w -R 'clri damaged' copy; mv copy outbox.image";
    run_script(testbed.directory(), script);
    let _mount = Mount::new(&image, &spool);
    assert!(spool.join("damaged").metadata().is_err());
    testbed.start().unwrap();
    assert_spool_works(&testbed, &spool);
    wait_until("the failure", || {
        testbed.agents[0].read_log().contains("\"damaged\"")
    });
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_full_disk_without_the_agents_own_files_is_emptied() {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.agents[0].kill();
    fs::remove_file(testbed.agents[0].state_directory().join("spool.json")).ok();
    let script = "mount -t tmpfs -o size=64k,nr_inodes=2 tmpfs outbox
        head -c 64k /dev/zero > outbox/video";
    run_script(testbed.directory(), script);
    let _tmpfs = Mount {
        image: mount.image.clone(),
        directory: mount.directory.clone(),
    };
    testbed.start().unwrap();
    wait_until("the removal", || !mount.directory.join("video").exists());
    assert!(testbed.get_upload_path(0, "video").exists());
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_frozen_disk_delays_neither_a_feed_nor_a_reload() {
    let (mut testbed, mount) = start_spool_testbed();
    for index in 0..8 {
        fs::write(mount.directory.join(index.to_string()), "content").unwrap();
    }
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 8);
    // The script thaws the disk when its input closes, also if this process is killed.
    let script = "fsfreeze -f outbox; touch frozen; cat; fsfreeze -u outbox";
    let mut command = Command::new("sh");
    command
        .args(["-c", script])
        .current_dir(testbed.directory());
    let mut freezer = command.stdin(std::process::Stdio::piped()).spawn().unwrap();
    wait_until("the freeze", || testbed.directory().join("frozen").exists());
    testbed.gateways[0].start().unwrap();
    let agent = &testbed.agents[0];
    wait_until("blocked removals", || {
        agent.read_log().matches("file saved").count() >= 4
    });
    assert_feed_works(&testbed);
    // A reload of the configuration needs the same threads as that of a revocation list.
    let config = fs::read_to_string(agent.config_path()).unwrap();
    fs::write(agent.config_path(), format!("unknown_key = 1\n{config}")).unwrap();
    agent.send_signal(Signal::HUP).unwrap();
    wait_until("the reload", || agent.read_log().contains("unknown_key"));
    freezer.wait().unwrap();
}

#[test]
#[ignore = "needs root and a loop device"]
fn the_agent_carries_feeds_while_its_spool_does_not_answer() {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.agents[0].kill();
    // Every access to a FUSE file system without a server blocks.
    let device = fs::File::options().read(true).write(true).open("/dev/fuse");
    let mut command = Command::new("mount");
    let options = "fd=0,rootmode=40000,user_id=0,group_id=0";
    command.args(["-i", "-n", "-c", "-t", "fuse", "-o", options, "silent"]);
    run_successfully(
        command
            .arg(&mount.directory)
            .stdin(device.as_ref().unwrap().try_clone().unwrap()),
    );
    let _fuse = Mount {
        image: mount.image.clone(),
        directory: mount.directory.clone(),
    };
    // Dropped first, which ends the blocked calls.
    let _device = device;
    testbed.start().unwrap();
    assert_feed_works(&testbed);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_replaces_a_saved_one_on_a_full_disk_is_not_removed() {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.agents[0].kill();
    let script = "mount -t tmpfs -o nr_inodes=3 tmpfs outbox
        cd outbox; echo first > report; echo second > report.tmp";
    run_script(testbed.directory(), script);
    let tmpfs = Mount {
        image: mount.image.clone(),
        directory: mount.directory.clone(),
    };
    testbed.gateways[0].start().unwrap();
    let mut strace = create_injector("/^unlink", "delay_enter=1s");
    start_wrapped(&mut testbed.agents[0], "agent", &mut strace);
    wait_until("the start of the unlink", || {
        let log = testbed.agents[0].read_log();
        log.contains("/report\"") || log.contains("/.trenza-x")
    });
    run_script(&tmpfs.directory, "mv report.tmp report");
    wait_for_status(&testbed.agents[0], "/uploads/saved_count", 2);
}

/// Leaves about 24 MiB free.
fn reduce_free_space(spool: &Path) {
    let script = "fallocate -l $(($(df --output=avail -BM . | tr -dc 0-9) - 24))M .filler";
    run_script(spool, script);
}

#[test]
#[ignore = "needs root and a loop device"]
fn the_space_of_a_large_file_is_free_after_its_removal() {
    let (mut testbed, mount) = start_spool_testbed();
    reduce_free_space(&mount.directory);
    fs::write(mount.directory.join("video"), generate_bytes(8 << 20)).unwrap();
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 1);
    testbed.gateways[0].start().unwrap();
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
    run_script(&mount.directory, "sync -f .");
    let status = rustix::fs::statvfs(&mount.directory).unwrap();
    let free_bytes = status.f_bavail * status.f_frsize;
    assert!(free_bytes > 20 << 20, "only {free_bytes} bytes are free");
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_write_after_the_removal_is_saved_without_space_for_a_copy() {
    let (mut testbed, mount) = start_spool_testbed();
    reduce_free_space(&mount.directory);
    testbed.gateways[0].start().unwrap();
    let wait_for_check = || wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
    let mut writer = open_removed_report(&mount.directory, "old", wait_for_check);
    testbed.gateways[0].kill();
    let content = "x".repeat(22 << 20);
    writer.write_all(content.as_bytes()).unwrap();
    drop(writer);
    wait_for_status(&testbed.agents[0], "/spool/pending_bytes", content.len());
    testbed.gateways[0].start().unwrap();
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
    assert!(read_saved_files(&testbed) == ["old", &content]);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_write_after_the_removal_of_a_large_file_is_saved() {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.gateways[0].start().unwrap();
    let wait_for_check = || wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
    let mut writer = open_removed_report(&mount.directory, &"x".repeat(2 << 20), wait_for_check);
    writer.write_all(b"new").unwrap();
    drop(writer);
    wait_for_later_receipt(&testbed);
    wait_until("the second version", || {
        read_saved_files(&testbed).contains(&"new".to_owned())
    });
}

/// Stops the agent with `signal` after a late write has left no space for a copy, and `before_stop` has run in the spool.
fn assert_uncopied_write_survives(signal: Signal, before_stop: impl FnOnce(&Testbed, &Path)) {
    let (mut testbed, mount) = start_spool_testbed();
    reduce_free_space(&mount.directory);
    testbed.gateways[0].start().unwrap();
    let wait_for_check = || wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
    let mut writer = open_removed_report(&mount.directory, "old", wait_for_check);
    testbed.gateways[0].kill();
    run_script(&mount.directory, "fallocate -l 16M .second-filler");
    let content = "x".repeat(4 << 20);
    writer.write_all(content.as_bytes()).unwrap();
    drop(writer);
    wait_for_status(&testbed.agents[0], "/spool/pending_bytes", content.len());
    before_stop(&testbed, &mount.directory);
    if signal == Signal::TERM {
        testbed.agents[0].send_signal(signal).unwrap();
        assert_successful_exit(&mut testbed.agents[0]);
    }
    testbed.agents[0].kill();
    testbed.start().unwrap();
    wait_for_later_receipt(&testbed);
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
    assert!(
        read_saved_files(&testbed) == ["later", "old", &content],
        "the write is lost"
    );
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_write_after_the_removal_survives_a_restart_after_a_briefly_full_disk() {
    let free_space = |_: &Testbed, spool: &Path| run_script(spool, "rm .second-filler; sync -f .");
    assert_uncopied_write_survives(Signal::TERM, free_space);
    assert_uncopied_write_survives(Signal::KILL, |testbed, spool| {
        free_space(testbed, spool);
        wait_until("the return", || {
            testbed.agents[0]
                .read_log()
                .contains("has returned to the spool")
        });
    });
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_write_after_the_removal_survives_a_restart_on_a_full_disk() {
    assert_uncopied_write_survives(Signal::TERM, |_, _| ());
}

#[test]
#[ignore = "needs root and a loop device"]
fn retained_files_give_their_space_to_a_producer_oldest_first() {
    let (mut testbed, mount) = start_spool_testbed();
    let spool = &mount.directory;
    testbed.gateways[0].start().unwrap();
    for name in ["first", "second", "third"] {
        fs::write(spool.join(name), generate_bytes(5 << 20)).unwrap();
        wait_until("the receipt", || !spool.join(name).exists());
    }
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
    assert_eq!(list_retained_files(spool).len(), 3);
    reduce_free_space(spool);
    wait_for_status(&testbed.agents[0], "/spool/retained_count", 1);
    assert!(
        list_retained_files(spool)[0]
            .to_string_lossy()
            .ends_with("-third")
    );
}

#[test]
#[ignore = "needs root and a loop device"]
fn retained_files_leave_room_for_a_producers_reservation() {
    let (mut testbed, mount) = start_spool_testbed();
    let spool = &mount.directory;
    testbed.gateways[0].start().unwrap();
    let status = rustix::fs::statvfs(spool).unwrap();
    let free_bytes = status.f_bavail * status.f_frsize;
    for index in 0..19 {
        let path = spool.join(index.to_string());
        fs::write(&path, generate_bytes(free_bytes as usize / 100)).unwrap();
        wait_until("the receipt", || !path.exists());
    }
    wait_until("the deletions", || list_retained_files(spool).len() < 10);
    run_script(
        spool,
        &format!("fallocate -l {} video.tmp", free_bytes * 85 / 100),
    );
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_power_loss_marks_a_retained_file_only_if_it_was_written() {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.gateways[0].start().unwrap();
    assert_spool_works(&testbed, &mount.directory);
    let mut writer = open_removed_report(&mount.directory, "old", || testbed.agents[0].kill());
    writer.write_all(b"first half").unwrap();
    run_script(&mount.directory, "sync -f .");
    drop(writer);
    let _mount = mount.cut_power();
    testbed.start().unwrap();
    wait_until("the marked version", || {
        testbed
            .get_upload_path(0, "report.possibly-truncated")
            .exists()
    });
    wait_for_later_receipt(&testbed);
    assert_eq!(
        read_saved_files(&testbed),
        ["first half", "later", "old", "probe"]
    );
    assert_eq!(get_status(&testbed.agents[0])["uploads"]["saved_count"], 2);
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_marked_file_that_is_written_during_its_retention_keeps_its_mark() {
    let (mut testbed, mount) = start_spool_testbed();
    testbed.agents[0].kill();
    run_script(&mount.directory, "printf head > recording; sync -f .");
    let mount = mount.cut_power();
    assert_marked_after_start(&mut testbed, "recording");
    wait_for_later_receipt(&testbed);
    run_script(
        &mount.directory,
        "printf tail | tee -a .trenza-sent/*-recording",
    );
    wait_for_saved_files(&testbed, &["head", "headtail", "later"]);
    assert!(!testbed.get_upload_path(0, "recording").exists());
}

/// Without the sync, the disk is the same as if the file had never been reopened.
#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_is_reopened_without_the_agent_is_marked_or_whole() {
    for (sync_command, name, expected) in [
        ("true", "recording", "closed"),
        ("sync -f .", "recording.possibly-truncated", "closed, more"),
    ] {
        let (mut testbed, mount) = start_spool_testbed();
        run_script(&mount.directory, "printf closed > recording");
        wait_for_status(&testbed.agents[0], "/uploads/active_count", 1);
        testbed.agents[0].kill();
        let script = format!("printf ', more' >> recording; {sync_command}");
        run_script(&mount.directory, &script);
        let _mount = mount.cut_power();
        testbed.start().unwrap();
        wait_for_saved_files(&testbed, &[expected]);
        assert!(testbed.get_upload_path(0, name).exists());
    }
}

/// `fdatasync` writes the data, but not the new mtime.
#[test]
#[ignore = "needs root and a loop device"]
fn a_file_that_is_overwritten_without_the_agent_is_marked() {
    let (mut testbed, mount) = start_spool_testbed();
    run_script(&mount.directory, "printf closed > recording");
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 1);
    testbed.agents[0].kill();
    let script = "printf CLO | dd of=recording conv=notrunc,fdatasync";
    run_script(&mount.directory, script);
    let _mount = mount.cut_power();
    testbed.start().unwrap();
    wait_for_saved_files(&testbed, &["CLOsed"]);
    assert!(
        testbed
            .get_upload_path(0, "recording.possibly-truncated")
            .exists()
    );
}
