//! A store that is moved, or restored from a backup.

use std::fs;

use rustix::process::Signal;
use trenza_testbed::Testbed;

use super::identity::{
    assert_upload_refused, assert_upload_saved, run_concurrently, wait_for_store_error,
};
use super::{create_store_command, run_shell, run_store_command, start_in_mount_namespace};
use crate::operations::*;

/// Returns a running gateway, and `backup` with the files `large` and `report`.
fn create_backup() -> Testbed {
    let testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "report");
    let script = "cp -a uploads backup && truncate -s 20M backup/ambulance-001/large";
    run_shell(&testbed, script);
    testbed
}

#[test]
fn no_incomplete_restore_gives_a_receipt_before_its_adoption() {
    const EMPTY: &str = "find uploads -mindepth 1 -delete";
    const REPLACE: &str = "mv uploads original && mkdir uploads";
    let extract = |names: &str| {
        format!("! tar -C backup --sort=name -c {names} | head -c 1M | tar -C uploads -x")
    };
    let rsync = "trap '' XFSZ; ulimit -f 1000; ! rsync -a backup/ uploads";
    let scripts = [
        format!("{REPLACE}; {rsync}"),
        format!("{EMPTY}; {rsync}"),
        format!("{REPLACE} && {} && chmod -R g+w uploads", extract(".")),
        format!("{EMPTY} && {}", extract(".")),
        format!("{EMPTY} && {}", extract("ambulance-001 .trenza")),
        format!(
            "{EMPTY} && {}",
            extract(".trenza/generations ambulance-001")
        ),
        // After a failed write, `tar` continues and sets every mtime.
        format!(
            "{REPLACE} && mkdir -p uploads/ambulance-001/report/entry &&
            ! tar -C backup -c . | tar -C uploads -x && rm -r uploads/ambulance-001/report"
        ),
    ];
    run_concurrently(scripts, |script| {
        let mut testbed = create_backup();
        run_shell(&testbed, &script);
        assert_upload_refused(&testbed, "trenza store adopt");
        testbed.gateways[0].start().unwrap();
        wait_for_store_error(&testbed.gateways[0], "is not the store");
        testbed.gateways[0].kill();
        run_shell(&testbed, "rm */upload-store");
        testbed.start().unwrap();
        wait_for_store_error(&testbed.gateways[0], "trenza store init");

        run_shell(&testbed, "cp -a backup/. uploads");
        run_store_command(&testbed.gateways[0], "adopt");
        let output = run_successfully(&mut create_send_command(&testbed, "report", b"22"));
        assert!(output.contains("report.785f3ec7eb32"), "{output}");
        assert_eq!(
            fs::read(testbed.get_upload_path(0, "report")).unwrap(),
            b"1"
        );
    });
}

#[test]
fn a_copy_is_the_store_only_after_its_adoption_and_the_original_only_before() {
    run_concurrently(["cp -a", "cp -r", "cp -al", "rsync -a"], |copy| {
        let mut testbed = start_clean_testbed(1, 1);
        assert_upload_saved(&testbed, "first");
        let exchange = "mv uploads former && mv other uploads && mv former other";
        run_shell(&testbed, &format!("{copy} uploads/ other && {exchange}"));
        assert_upload_refused(&testbed, "it is a copy");
        run_shell(&testbed, exchange);
        assert_upload_saved(&testbed, "second");

        run_shell(&testbed, exchange);
        let mut init = create_store_command(&testbed.gateways[0], "init");
        assert_failure(&mut init, "trenza store adopt");
        testbed.gateways[0].kill();
        run_store_command(&testbed.gateways[0], "adopt");
        run_shell(&testbed, exchange);
        testbed.start().unwrap();
        assert_upload_refused(&testbed, "of epoch 1 has replaced it");
        run_shell(&testbed, exchange);
        assert_upload_saved(&testbed, "third");

        run_shell(&testbed, exchange);
        assert!(run_store_command(&testbed.gateways[0], "adopt").contains("epoch 2"));
        assert_upload_saved(&testbed, "fourth");
    });
}

#[test]
fn no_change_by_a_consumer_delays_an_upload_after_a_restore() {
    let mut testbed = create_backup();
    run_shell(&testbed, "mv uploads original && rsync -a backup/ uploads");
    for (index, script) in [
        "touch uploads/ambulance-001/index && rm uploads/ambulance-001/large",
        "touch -d yesterday uploads/* uploads/*/* && gzip uploads/*/report &&
         cp -a uploads/ambulance-001 uploads/archive",
        "find uploads -mindepth 1 -empty -delete",
        "rm -rf uploads/* uploads/.trenza/v1",
    ]
    .into_iter()
    .enumerate()
    {
        run_shell(&testbed, script);
        if index == 0 {
            run_store_command(&testbed.gateways[0], "adopt");
        }
        assert_upload_saved(&testbed, &format!("before-restart-{index}"));
        testbed.start().unwrap();
        assert_upload_saved(&testbed, &format!("after-restart-{index}"));
    }
    assert!(!testbed.gateways[0].read_log().contains("upload failed"));
}

#[test]
fn an_emptied_store_is_used_again_after_init_or_adopt() {
    run_concurrently(["init", "adopt"], |subcommand| {
        let testbed = create_backup();
        run_shell(&testbed, "find uploads -mindepth 1 -delete");
        assert_upload_refused(&testbed, "has no .trenza/store.json");
        let output = run_store_command(&testbed.gateways[0], subcommand);
        assert_upload_saved(&testbed, "second");
        assert_eq!(run_store_command(&testbed.gateways[0], "init"), output);
    });
}

#[test]
fn the_removal_of_the_record_begins_a_new_store_at_the_same_path() {
    let mut testbed = create_backup();
    testbed.gateways[0].kill();
    run_shell(&testbed, "rm -r uploads */upload-store");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
}

#[test]
fn adopt_refuses_an_empty_mount_point() {
    let testbed = create_backup();
    run_shell(&testbed, "mv uploads original && mkdir uploads");
    let mut adopt = create_store_command(&testbed.gateways[0], "adopt");
    assert_failure(&mut adopt, "it is empty");
}

#[test]
fn adopt_repairs_a_damaged_id_file_record_or_generation() {
    let cases = [
        ("uploads/.trenza/store.json", "store.json is invalid"),
        ("*/upload-store", "upload-store is invalid"),
        ("uploads/.trenza/generations/*", "an earlier state"),
    ];
    run_concurrently(cases, |(path, reason)| {
        let mut testbed = create_backup();
        testbed.gateways[0].kill();
        run_shell(&testbed, &format!("truncate -s 9 {path}"));
        testbed.start().unwrap();
        assert_upload_refused(&testbed, reason);
        run_store_command(&testbed.gateways[0], "adopt");
        assert_upload_saved(&testbed, "second");
    });
}

/// A rollback of the disk keeps every inode, and returns the content of the generation's file.
#[test]
fn a_snapshot_from_before_a_receipt_is_refused_without_a_restart_in_between() {
    let testbed = start_clean_testbed(1, 1);
    let path = testbed.gateways[0].state_directory().join("upload-store");
    wait_until("the record", || path.exists());
    let first_record = fs::read(&path).unwrap();
    run_shell(&testbed, "cp -a uploads snapshot");
    assert_upload_saved(&testbed, "report");
    wait_until("a generation", || fs::read(&path).unwrap() != first_record);
    run_shell(&testbed, "rm -r uploads/* && cp -a snapshot/. uploads");
    wait_for_store_error(&testbed.gateways[0], "an earlier state");
    assert_upload_refused(&testbed, "an earlier state");
}

#[test]
fn a_snapshot_from_before_a_receipt_is_refused_after_an_immediate_stop() {
    let mut testbed = create_backup();
    assert_upload_saved(&testbed, "second");
    for node in [&mut testbed.agents[0], &mut testbed.gateways[0]] {
        node.send_signal(Signal::TERM).unwrap();
        node.process.as_mut().unwrap().wait_for_exit().unwrap();
    }
    run_shell(&testbed, "rm -r uploads/* && cp -a backup/. uploads");
    testbed.start().unwrap();
    assert_upload_refused(&testbed, "an earlier state");
}

/// Starts a gateway without state on a new disk, where a restore has created only `path` so far.
fn start_during_restore(path: &str) -> Testbed {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let script = format!(
        r#"mkdir uploads && mount -t tmpfs tmpfs uploads && mkdir -p uploads/{path} && exec "$@""#
    );
    start_in_mount_namespace(&mut testbed, &script);
    testbed
}

#[test]
fn a_new_gateway_begins_no_store_on_a_disk_with_a_vehicles_directory() {
    assert_upload_refused(&start_during_restore("ambulance-001"), "unfinished restore");
    assert_upload_saved(&start_during_restore("lost+found"), "report");
}

/// A store of an earlier release has the same entries.
#[test]
fn a_new_gateway_begins_no_store_in_restored_metadata_without_an_id_file() {
    for path in [".trenza/v1/ambulance-001", ".trenza/gateways/00"] {
        assert_upload_refused(&start_during_restore(path), "unfinished restore");
    }
}

#[test]
fn a_new_gateway_refuses_restored_metadata_after_its_restart_too() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    run_shell(&testbed, "mkdir -p uploads/.trenza/v1");
    testbed.start().unwrap();
    testbed.gateways[0].start().unwrap();
    assert_upload_refused(&testbed, "unfinished restore");
    run_store_command(&testbed.gateways[0], "adopt");
    assert_upload_saved(&testbed, "report");
}

#[test]
fn a_running_gateway_refuses_the_original_after_an_adoption_at_another_path() {
    let mut testbed = create_backup();
    (testbed.gateways[0].merge_config(toml::toml! { upload_store = "backup" })).unwrap();
    run_store_command(&testbed.gateways[0], "adopt");
    // A gateway follows an adoption within this time.
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert_upload_refused(&testbed, "has replaced it");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
    run_shell(&testbed, "test -f backup/ambulance-001/second");
}

#[test]
fn a_snapshot_from_before_a_receipt_is_refused_after_an_immediate_crash() {
    let mut testbed = create_backup();
    assert_upload_saved(&testbed, "second");
    testbed.gateways[0].kill();
    run_shell(&testbed, "rm -r uploads/* && cp -a backup/. uploads");
    testbed.start().unwrap();
    assert_upload_refused(&testbed, "an earlier state");
}

#[test]
fn a_gateway_can_change_to_a_store_of_a_lower_epoch() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    run_store_command(&testbed.gateways[0], "init");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "first");
    (testbed.gateways[0].merge_config(toml::toml! { upload_store = "other" })).unwrap();
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "second");
    run_shell(&testbed, "test -f other/ambulance-001/second");
}

#[test]
fn a_replaced_original_stays_refused_after_the_use_of_another_store() {
    let mut testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    run_shell(&testbed, "cp -a uploads copy");
    for path in ["copy", "other", "uploads"] {
        (testbed.gateways[0].merge_config(toml::toml! { upload_store = path })).unwrap();
        if path == "copy" {
            run_store_command(&testbed.gateways[0], "adopt");
        }
        testbed.start().unwrap();
        match path {
            "uploads" => assert_upload_refused(&testbed, "has replaced it"),
            _ => assert_upload_saved(&testbed, &format!("{path}.txt")),
        }
    }
    run_store_command(&testbed.gateways[0], "adopt");
    testbed.start().unwrap();
    assert_upload_saved(&testbed, "last");
}
