//! A store that is moved, or restored from a backup.

use std::fs;
use std::process::Command;
use std::time::Duration;

use trenza_cli::testbed::{Node, Process, Testbed, Upload};

use super::identity::{assert_stored_length, assert_upload_refused, assert_upload_saved};
use super::run_shell;
use crate::operations::*;
use crate::spool::faults::{create_injector, start_wrapped};

/// Returns a stopped gateway, and `backup` with the file `report` and a large one at `large_path`.
fn create_backup(large_path: &str) -> Testbed {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "report");
    testbed.gateways[0].kill();
    let script = format!(
        "cp -a uploads backup && cd backup && mkdir -p $(dirname {large_path}) &&
        truncate -s 20M {large_path} && (cd $(dirname {large_path}) && touch $(seq 300)) &&
        find . -exec touch -d yesterday {{}} +"
    );
    run_shell(&testbed, &script);
    testbed
}

/// Another `report` must survive the completion of the restore that `script` begins.
fn assert_restore_is_awaited(mut testbed: Testbed, script: &str) {
    run_shell(&testbed, script);
    // Longer than a complete copy must stay unchanged.
    std::thread::sleep(Duration::from_secs(6));
    testbed.start().unwrap();
    let mut upload = Upload::start(&testbed, 0, "report", 100).unwrap();
    wait_until("an attempt", || {
        testbed.gateways[0].read_log().contains("upload failed")
            || upload.stored_path.exists() && upload.stored_path.metadata().unwrap().len() == 100
    });
    run_shell(
        &testbed,
        "rsync -a --delete --filter='P /ambulance-001/report*' --filter='P gateways/*' backup/ uploads",
    );
    assert!(upload.process.wait_for_exit().unwrap().success());
    assert_stored_length(&testbed, 100);
}

/// A failed write ends `rsync` as a signal does: it removes its temporary file.
const FAILING_RSYNC: &str = "trap '' XFSZ; ulimit -f 1000; ! rsync -a backup/ uploads";

#[test]
fn a_copy_gives_no_receipt_after_an_interrupted_rsync() {
    let testbed = create_backup("ambulance-001/large");
    assert_restore_is_awaited(testbed, &format!("mv uploads original; {FAILING_RSYNC}"));
}

#[test]
fn a_copy_gives_no_receipt_after_an_rsync_was_interrupted_in_an_unfinished_upload() {
    let testbed = create_backup(".trenza/v1/ambulance-001/0/large");
    assert_restore_is_awaited(testbed, &format!("mv uploads original; {FAILING_RSYNC}"));
}

/// `rsync` writes the unfinished upload for 13 s, and `report` after it.
#[test]
fn a_copy_gives_no_receipt_while_rsync_restores_an_unfinished_upload() {
    let mut testbed = create_backup(".trenza/v1/ambulance-001/0/large");
    run_shell(&testbed, "mv uploads original");
    let mut command = Command::new("rsync");
    command.args(["-a", "--bwlimit=1.5M", "backup/", "uploads"]);
    let mut rsync = Process::spawn(command.current_dir(testbed.directory())).unwrap();
    let last_path = (testbed.directory()).join("uploads/.trenza/v1/ambulance-001/0/99");
    wait_until("the files before the large one", || last_path.exists());
    testbed.start().unwrap();
    let mut upload = Upload::start(&testbed, 0, "report", 100).unwrap();
    wait_until("an attempt", || {
        testbed.gateways[0].read_log().contains("upload failed") || upload.stored_path.exists()
    });
    assert!(rsync.0.wait().unwrap().success());
    assert!(upload.process.wait_for_exit().unwrap().success());
    assert_stored_length(&testbed, 100);
}

#[test]
fn the_emptied_store_gives_no_receipt_after_an_interrupted_restore() {
    let testbed = create_backup("ambulance-001/large");
    let script = format!("find uploads -mindepth 1 -delete; {FAILING_RSYNC}");
    assert_restore_is_awaited(testbed, &script);
}

#[test]
fn a_backup_from_before_a_restart_is_accepted_in_the_emptied_store() {
    let mut testbed = create_backup("ambulance-001/large");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
    testbed.gateways[0].kill();
    run_shell(
        &testbed,
        "find uploads -mindepth 1 -delete && cp -a backup/. uploads",
    );
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "third");
}

/// Another node may have given receipts from the copy meanwhile.
#[test]
fn an_idle_gateway_follows_a_move_and_then_refuses_the_original() {
    let testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    let read_record =
        || fs::read(testbed.gateways[0].state_directory().join("upload-store")).unwrap();
    let first_record = read_record();
    run_shell(&testbed, "mv uploads original && cp -a original uploads");
    wait_until("the adoption", || read_record() != first_record);
    run_shell(&testbed, "mv uploads copy && mv original uploads");
    assert_upload_refused(&testbed, "is not the store");
}

/// Gateway 0 follows a move to a copy, and both gateways are then stopped. The second has missed it.
fn move_store_beside_stopped_gateway(original_path: &str) -> Testbed {
    let mut testbed = start_clean_testbed(2, 1);
    for gateway in &testbed.gateways {
        wait_until("the record", || read_generation(gateway) == Some(1));
    }
    testbed.gateways[1].kill();
    assert_upload_saved(&testbed, "first");
    let script =
        format!("mkdir disk && mv uploads {original_path} && cp -a {original_path} uploads");
    run_shell(&testbed, &script);
    assert_upload_saved(&testbed, "second");
    testbed.gateways[0].kill();
    testbed
}

fn read_generation(gateway: &Node) -> Option<u64> {
    let record = fs::read(gateway.state_directory().join("upload-store")).ok()?;
    serde_json::from_slice::<serde_json::Value>(&record).ok()?["generation"].as_u64()
}

fn assert_stopped_gateway_refuses_original(original_path: &str) -> Testbed {
    let mut testbed = move_store_beside_stopped_gateway(original_path);
    run_shell(
        &testbed,
        &format!("mv uploads copy && mv {original_path} uploads"),
    );
    testbed.gateways[1].start().unwrap();
    let output = create_send_command(&testbed, "third", b"1")
        .output()
        .unwrap();
    assert!(!output.status.success(), "a receipt from the original");
    testbed
}

#[test]
fn a_gateway_that_was_stopped_throughout_a_move_refuses_the_original() {
    let mut testbed = assert_stopped_gateway_refuses_original("original");
    assert!(testbed.gateways[1].read_log().contains("an earlier state"));
    // The documented return to an original.
    testbed.gateways[1].kill();
    run_shell(&testbed, "rm */upload-store");
    testbed.gateways[1].start().unwrap();
    assert_upload_saved(&testbed, "fourth");
}

#[test]
fn a_gateway_that_was_stopped_throughout_a_move_accepts_the_copy() {
    let mut testbed = move_store_beside_stopped_gateway("original");
    testbed.gateways[1].start().unwrap();
    assert_upload_saved(&testbed, "third");
}

#[test]
#[should_panic(expected = "a receipt from the original")]
fn a_stopped_gateway_refuses_an_original_that_the_others_could_not_find() {
    assert_stopped_gateway_refuses_original("disk/original");
}

/// Other nodes, whose links are right, still use the store.
#[test]
fn a_link_to_a_backup_resets_no_generation_in_the_store() {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    testbed.gateways[0].kill();
    run_shell(&testbed, "mv uploads store && ln -s store uploads");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
    testbed.gateways[0].kill();
    run_shell(&testbed, "cp -a store backup && ln -sfn backup uploads");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "third");
    run_shell(&testbed, "! ls -d store/.trenza/gateways/*.0");
}

#[test]
fn a_gateway_without_a_record_waits_for_a_copy_that_keeps_no_mtimes() {
    let mut testbed = create_backup("ambulance-001/large");
    let script = "rm -r uploads */upload-store && mkdir -p uploads/ambulance-001 &&
        cp -r backup/.trenza uploads";
    run_shell(&testbed, script);
    let write_file =
        |testbed: &Testbed| fs::write(testbed.get_upload_path(0, "large"), "1").unwrap();
    write_file(&testbed);
    testbed.start().unwrap();
    let mut upload = Upload::start(&testbed, 0, "report", 100).unwrap();
    wait_until("an attempt", || {
        write_file(&testbed);
        testbed.gateways[0].read_log().contains("being written") || upload.stored_path.exists()
    });
    run_shell(&testbed, "cp -r backup/ambulance-001 uploads");
    assert!(upload.process.wait_for_exit().unwrap().success());
    assert_stored_length(&testbed, 100);
}

#[test]
fn a_copy_gives_no_receipt_after_tar_has_failed_in_an_unfinished_upload() {
    let testbed = create_backup(".trenza/v1/ambulance-001/0/large");
    let script = "mv uploads original && mkdir uploads &&
        ! tar -C backup --sort=name -c . | head -c 1M | tar -C uploads -x";
    assert_restore_is_awaited(testbed, script);
}

/// The file `large` is extracted before `.trenza`.
const FAILING_TAR: &str = "find uploads -mindepth 1 -delete &&
    ! tar -C backup --sort=name -c ambulance-001 .trenza | head -c 1M | tar -C uploads -x";

#[test]
fn the_emptied_store_gives_no_receipt_after_tar_has_failed_before_the_markers() {
    assert_restore_is_awaited(create_backup("ambulance-001/large"), FAILING_TAR);
}

#[test]
fn the_emptied_store_gives_no_receipt_after_tar_has_failed_in_an_unfinished_upload() {
    let testbed = create_backup(".trenza/v1/ambulance-001/0/large");
    let script = FAILING_TAR.replace("ambulance-001", ".trenza/v1");
    assert_restore_is_awaited(testbed, &script);
}

#[test]
fn a_new_store_gives_no_receipt_after_tar_has_failed_before_the_markers() {
    let script = format!("{FAILING_TAR} && mkdir uploads/.trenza && rm */upload-store");
    assert_restore_is_awaited(create_backup("ambulance-001/large"), &script);
}

#[test]
fn a_backup_without_the_markers_is_accepted_in_the_emptied_store() {
    let mut testbed = create_backup("ambulance-001/large");
    let script =
        "find uploads -mindepth 1 -delete && tar -C backup -c ambulance-001 | tar -C uploads -x";
    run_shell(&testbed, script);
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
}

/// Deletes the markers and the work directories.
const CLEANUP_COMMAND: &str = "find uploads -mindepth 1 -type d -empty -delete";

#[test]
fn a_consumer_may_compress_a_file_and_delete_the_markers() {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    let script = "cd uploads/ambulance-001 && touch -d yesterday first && gzip first";
    run_shell(&testbed, &format!("({script}) && {CLEANUP_COMMAND}"));
    assert_upload_saved(&testbed, "second");
    testbed.gateways[0].kill();
    let script = script.replace("first", "second");
    run_shell(&testbed, &format!("({script}) && {CLEANUP_COMMAND}"));
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "third");
}

fn copy_directory_within_store(testbed: &Testbed) {
    let script = format!(
        "touch -d yesterday uploads/ambulance-001 && cp -a uploads/ambulance-001 uploads/archive &&
        touch uploads/ambulance-001/index && {CLEANUP_COMMAND}"
    );
    run_shell(testbed, &script);
}

#[test]
fn a_consumer_may_copy_a_directory_and_delete_the_markers() {
    let testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    copy_directory_within_store(&testbed);
    assert_upload_saved(&testbed, "second");
}

#[test]
#[should_panic(expected = "the store is taken for a restore")]
fn a_gateway_starts_after_a_consumer_has_copied_a_directory_and_deleted_the_markers() {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    testbed.gateways[0].kill();
    copy_directory_within_store(&testbed);
    assert_store_is_accepted(testbed);
}

#[test]
#[should_panic(expected = "the store is taken for a restore")]
fn a_complete_restore_is_accepted_after_the_deletion_of_its_markers() {
    let testbed = create_backup(".trenza/v1/ambulance-002/0/large");
    let script = "find uploads -mindepth 1 -delete && cp -a backup/. uploads && sleep 2";
    run_shell(&testbed, &format!("{script} && {CLEANUP_COMMAND}"));
    assert_store_is_accepted(testbed);
}

fn assert_store_is_accepted(mut testbed: Testbed) {
    // Longer than a complete copy must stay unchanged.
    std::thread::sleep(Duration::from_secs(6));
    testbed.start().unwrap();
    let upload = Upload::start(&testbed, 0, "second", 100).unwrap();
    wait_until("an attempt", || {
        testbed.gateways[0].read_log().contains("being written") || upload.stored_path.exists()
    });
    assert!(
        upload.stored_path.exists(),
        "the store is taken for a restore"
    );
}

#[test]
fn a_new_store_is_accepted_with_copies_of_earlier_files() {
    let mut testbed = create_backup("ambulance-001/large");
    let script = "rm -r uploads */upload-store && mkdir uploads && cp -a backup/* uploads &&
        mkdir uploads/.trenza";
    run_shell(&testbed, script);
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
}

/// A killed `tar` does not set the mtime of its last directory.
#[test]
#[should_panic(expected = "the saved file is lost")]
fn the_emptied_store_gives_no_receipt_after_tar_was_killed_in_its_first_directory() {
    let script = format!("{FAILING_TAR} && touch uploads/ambulance-001");
    assert_restore_is_awaited(create_backup("ambulance-001/large"), &script);
}

/// After a failed write, as on a full disk, `tar` continues and sets every mtime.
#[test]
#[should_panic(expected = "the saved file is lost")]
fn a_copy_gives_no_receipt_after_tar_has_continued_past_an_error() {
    let script = "mv uploads original && mkdir -p uploads/ambulance-001/report/entry &&
        ! tar -C backup -c . | tar -C uploads -x && rm -r uploads/ambulance-001/report &&
        touch -r backup/ambulance-001 uploads/ambulance-001";
    assert_restore_is_awaited(create_backup("ambulance-001/large"), script);
}

/// The new ctime makes the last file's mtime look restored.
#[test]
#[should_panic(expected = "the saved file is lost")]
fn a_copy_gives_no_receipt_after_a_failed_tar_and_chmod() {
    let script = "mv uploads original && mkdir uploads &&
        ! tar -C backup --sort=name -c . | head -c 1M | tar -C uploads -x &&
        sleep 0.1 && chmod -R g+w uploads";
    assert_restore_is_awaited(create_backup("ambulance-001/large"), script);
}

#[test]
fn a_complete_rsync_to_a_new_file_system_is_accepted() {
    let mut testbed = create_backup("ambulance-001/large");
    let script = "mv uploads original && mkdir -p uploads/lost+found && sleep 0.1 &&
        rsync -a backup/ uploads";
    run_shell(&testbed, script);
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
}

/// Release 6fe6360 adds no marker to a copy, and publishes a file as a link to its staged one.
#[test]
fn a_new_node_accepts_a_copy_in_which_release_6fe6360_has_saved_a_file() {
    let mut testbed = create_backup("ambulance-001/large");
    let script =
        "rm -r uploads */upload-store && cp -a backup uploads && sleep 0.1 && cd uploads &&
        staged=.trenza/v1/ambulance-001/staged && echo content > $staged && sleep 0.1 &&
        ln $staged ambulance-001/scan && rm $staged";
    run_shell(&testbed, script);
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
}

#[test]
fn the_markers_may_be_deleted_after_two_gateways_have_started_concurrently() {
    let mut testbed = start_clean_testbed(2, 1);
    let wait_for_generation = |testbed: &Testbed, generation| {
        wait_until("the records", || {
            (testbed.gateways.iter()).all(|gateway| read_generation(gateway) == Some(generation))
        });
    };
    wait_for_generation(&testbed, 1);
    testbed.gateways[0].kill();
    let mut strace = create_injector("setxattr", "delay_enter=3s");
    start_wrapped(&mut testbed.gateways[0], "gateway", &mut strace);
    wait_until("the write of the time", || {
        testbed.gateways[0]
            .read_log()
            .contains("user.trenza.generation_time")
    });
    testbed.gateways[1].start().unwrap();
    wait_for_generation(&testbed, 2);
    testbed.gateways[0].kill();
    run_shell(&testbed, "rm -r uploads/.trenza/gateways");
    assert_upload_saved(&testbed, "report");
}

#[test]
fn the_store_may_be_emptied_while_a_gateway_begins_a_generation() {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    testbed.gateways[0].kill();
    let mut strace = create_injector("setxattr", "delay_enter=3s");
    start_wrapped(&mut testbed.gateways[0], "gateway", &mut strace);
    wait_until("the write of the time", || {
        (testbed.gateways[0].read_log()).contains("user.trenza.generation_time")
    });
    run_shell(&testbed, "find uploads -mindepth 1 -delete");
    assert_upload_saved(&testbed, "report");
}

#[test]
#[should_panic(expected = "a receipt from the original")]
fn a_gateway_that_was_stopped_under_release_6fe6360_refuses_the_renamed_original() {
    let mut testbed = move_store_beside_stopped_gateway("original");
    // That release records no generation.
    let path = testbed.gateways[1].state_directory().join("upload-store");
    let mut record: serde_json::Map<_, _> =
        serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    record.retain(|key, _| !key.contains("generation"));
    fs::write(path, serde_json::to_vec(&record).unwrap()).unwrap();
    run_shell(&testbed, "mv uploads copy && mv original uploads");
    testbed.gateways[1].start().unwrap();
    let output = create_send_command(&testbed, "third", b"1").output();
    assert!(
        !output.unwrap().status.success(),
        "a receipt from the original"
    );
}

/// That `tar` has finished a vehicle's directory, and has set no mtime in `.trenza`.
#[test]
fn the_emptied_store_gives_no_receipt_after_tar_was_killed_in_an_unfinished_upload() {
    let script = "find uploads -mindepth 1 -delete && cp -a backup/ambulance-002 uploads &&
        mkdir -p uploads/.trenza/v1/ambulance-002/0 && echo 1 > uploads/.trenza/v1/ambulance-002/0/large";
    assert_restore_is_awaited(create_backup("ambulance-002/large"), script);
}

#[test]
fn a_gateway_restarts_after_a_move_and_the_deletion_of_the_markers() {
    let mut testbed = create_backup("ambulance-002/large");
    run_shell(&testbed, "mv uploads original && cp -a backup uploads");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
    testbed.gateways[0].kill();
    run_shell(&testbed, CLEANUP_COMMAND);
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "third");
}

#[test]
fn a_link_in_place_of_the_renamed_original_resets_its_generations() {
    let mut testbed = create_backup("ambulance-001/large");
    run_shell(&testbed, "mv uploads original && ln -s backup uploads");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
    run_shell(&testbed, "ls -d original/.trenza/gateways/*.0");
}

#[test]
fn a_backup_in_place_of_a_link_resets_no_generation_in_the_store() {
    let mut testbed = create_backup("ambulance-001/large");
    run_shell(&testbed, "mv uploads store && ln -s store uploads");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
    testbed.gateways[0].kill();
    run_shell(&testbed, "rm uploads && cp -a store uploads");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "third");
    run_shell(&testbed, "! ls -d store/.trenza/gateways/*.0");
}
