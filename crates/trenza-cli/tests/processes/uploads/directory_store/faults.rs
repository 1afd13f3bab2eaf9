//! A store that is absent, blocks, or fails a sync.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use toml::toml;
use trenza_testbed::{Service, Testbed, Upload};

use super::{run_shell, run_store_command, start_traced_gateway};
use crate::operations::*;
use crate::uploads::{find_upload_gateway, list_files};

/// Starts a gateway whose store is a link to `healthy`. Each sync of `failing_path` fails.
fn start_with_failing_sync(failing_path: &str) -> Testbed {
    let mut testbed = create_clean_testbed(1, 1, 200);
    run_shell(
        &testbed,
        "mkdir -p healthy/.trenza && ln -s healthy uploads",
    );
    let path = testbed.directory().join(failing_path);
    let path_option = format!("--trace-path={}", path.display());
    start_traced_gateway(&mut testbed, "fsync", "error=EIO", &[&path_option]);
    testbed
}

fn rename_store(testbed: &Testbed, old_name: &str, new_name: &str) {
    run_shell(
        testbed,
        &format!("mv {old_name} {new_name} && ln -sfn {new_name} uploads"),
    );
}

#[test]
fn an_entry_whose_sync_has_failed_is_written_again_before_a_receipt() {
    for size in [100, 2 * MIB] {
        let mut testbed = start_with_failing_sync("failing/ambulance-001");
        rename_store(&testbed, "healthy", "failing");
        let content = generate_bytes(size);
        let mut command = create_send_command(&testbed, "scan.dcm", &content);
        assert_failure(&mut command, "Input/output error");
        let path = testbed.get_upload_path(0, "scan.dcm");
        let unsynced_file = fs::File::open(&path).unwrap();

        rename_store(&testbed, "failing", "healthy");
        testbed.gateways[0].start().unwrap();
        run_successfully(&mut command);
        let metadata = path.metadata().unwrap();
        assert_ne!(metadata.ino(), unsynced_file.metadata().unwrap().ino());
        assert!(fs::read(&path).unwrap() == content);
        assert_eq!(list_files(&testbed.directory().join("uploads")), [path]);
    }
}

#[test]
fn a_vehicle_directory_whose_sync_has_failed_is_created_again() {
    let testbed = start_with_failing_sync("failing");
    rename_store(&testbed, "healthy", "failing");
    let mut command = create_send_command(&testbed, "report", b"content");
    assert_failure(&mut command, "Input/output error");
    assert!(!testbed.get_upload_path(0, "").exists());
    rename_store(&testbed, "failing", "healthy");
    run_successfully(&mut command);
}

#[test]
fn a_consumer_that_takes_the_vehicles_directory_before_the_receipt_gets_the_file_once() {
    for script in [
        "mv uploads/ambulance-001 consumed",
        "mkdir consumed && mv uploads/ambulance-001/* consumed && rmdir uploads/ambulance-001",
    ] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let directory = testbed.directory().join("uploads/ambulance-001");
        let path_option = format!("--trace-path={}", directory.display());
        start_traced_gateway(&mut testbed, "fsync", "delay_enter=3s", &[&path_option]);
        let mut command = create_send_command(&testbed, "ecg", b"content");
        let sender = std::thread::spawn(move || run_successfully(&mut command));
        wait_until("the file", || directory.join("ecg").exists());
        run_shell(&testbed, script);
        sender.join().unwrap();
        let content = fs::read(testbed.directory().join("consumed/ecg")).unwrap();
        assert_eq!(content, b"content");
        assert!(!directory.join("ecg").exists(), "{script}");
    }
}

/// A file system with checksums reports damage as EIO.
#[test]
fn an_unfinished_file_that_cannot_be_read_is_deleted() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    // The dynamic loader of the program reads too, so the first two reads of a thread succeed.
    start_traced_gateway(&mut testbed, "pread64", "error=EIO:when=3+", &[]);
    let mut command = create_send_command(&testbed, "scan.dcm", &generate_bytes(2 * MIB));
    assert_failure(&mut command, "Input/output error");
    assert!(list_files(&testbed.directory().join("uploads")).is_empty());
}

#[test]
fn a_gateway_carries_feeds_in_any_state_of_its_store() {
    for script in [
        "rm -r uploads */upload-store && ln -s absent/uploads uploads",
        "rm -r uploads */upload-store && touch uploads",
        "for path in */upload-store; do echo damaged > $path; done",
        // Opening it blocks.
        "rm -r uploads && mkfifo uploads",
    ] {
        let mut testbed = start_clean_testbed(1, 1);
        run_successfully(&mut create_send_command(&testbed, "report", b"content"));
        testbed.gateways[0].kill();
        run_shell(&testbed, script);
        testbed.start().unwrap();
        testbed.connect(0, Service::Monitor).unwrap();
    }
}

#[test]
fn uploads_leave_a_gateway_whose_store_blocks() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    run_shell(
        &testbed,
        "mkdir -p uploads/.trenza && ln -s uploads mount-0 && ln -s uploads mount-1",
    );
    for (index, gateway) in testbed.gateways.iter_mut().enumerate() {
        let config = toml! { upload_store = (format!("mount-{index}")) };
        gateway.merge_config(config).unwrap();
    }
    testbed.start().unwrap();
    run_successfully(&mut create_send_command(&testbed, "first", b"content"));
    let index = find_upload_gateway(&testbed);
    run_shell(
        &testbed,
        &format!("mkfifo fifo && ln -sfn fifo mount-{index}"),
    );
    let mut command = create_send_command(&testbed, "second", b"content");
    run_successfully(command.args(["--timeout-s", "90"]));
    assert!(
        testbed.gateways[index]
            .read_log()
            .contains("has not answered")
    );
}

#[test]
fn uploads_leave_a_gateway_without_a_store() {
    let mut testbed = start_clean_testbed(2, 1);
    wait_for_status(&testbed.agents[0], "/upload_connection/state", "connected");
    let index = find_upload_gateway(&testbed);
    testbed.gateways[index]
        .remove_config_key("upload_store")
        .unwrap();
    testbed.start().unwrap();
    Upload::start(&testbed, 0, "report", 100)
        .unwrap()
        .verify()
        .unwrap();
}

/// The comparisons take all 32 threads of the store for longer than the timeout of a silent one.
#[test]
fn uploads_wait_for_a_store_that_is_busy_with_reads() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    // Each file takes two reads.
    let content = generate_bytes(260 << 10);
    run_shell(&testbed, "mkdir -p uploads/.trenza uploads/ambulance-001");
    let (mut command, mut options) = (create_send_command(&testbed, "0", &content), Vec::new());
    for index in 1..=40 {
        let name = index.to_string();
        let (path, saved_path) = (
            testbed.directory().join(&name),
            testbed.get_upload_path(0, &name),
        );
        fs::write(&path, &content).unwrap();
        fs::write(&saved_path, &content).unwrap();
        command.arg(path);
        options.push(format!("--trace-path={}", saved_path.display()));
    }
    let options: Vec<_> = options.iter().map(String::as_str).collect();
    start_traced_gateway(
        &mut testbed,
        "pread64",
        "delay_enter=18s:when=1..2",
        &options,
    );
    run_successfully(&mut command);
    assert!(!testbed.gateways[0].read_log().contains("not answer"));
}

#[test]
fn a_file_whose_name_an_unreadable_one_has_gets_its_other_name() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let script = r#"mkdir -p uploads/.trenza uploads/ambulance-001 &&
        printf old > uploads/ambulance-001/ecg && chmod 0 uploads/ambulance-001/ecg &&
        exec setpriv --bounding-set=-all --inh-caps=-all "$@""#;
    super::start_in_mount_namespace(&mut testbed, script);
    let output = run_successfully(&mut create_send_command(&testbed, "ecg", b"abc"));
    assert!(output.contains("ecg.ba7816bf8f01"), "{output}");
}

const COPY_SCRIPT: &str = "mv uploads original && cp -a original uploads";

/// After `change_store`, a gateway without state must save a file while a consumer calls `consume_file`.
fn assert_saved_beside_consumer(
    change_store: impl Fn(&mut Testbed),
    consume_file: fn(&Path) -> std::io::Result<()>,
) {
    let mut testbed = start_clean_testbed(1, 1);
    run_successfully(&mut create_send_command(&testbed, "first", b"1"));
    testbed.gateways[0].kill();
    let script = "mkdir uploads/other && cd uploads/other && touch -d yesterday $(seq 60)";
    run_shell(&testbed, script);
    change_store(&mut testbed);
    testbed.gateways[0].kill();
    run_shell(&testbed, "rm */upload-store");
    testbed.start().unwrap();
    let upload = Upload::start(&testbed, 0, "report", 100).unwrap();
    let is_saved = (1..=60).any(|index| {
        consume_file(&testbed.directory().join(format!("uploads/other/{index}"))).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(500));
        upload.stored_path.exists()
    });
    assert!(is_saved, "the consumer is taken for a restore");
}

fn copy_and_adopt(testbed: &Testbed, script: &str) {
    run_shell(testbed, script);
    run_store_command(&testbed.gateways[0], "adopt");
}

fn rename_file(path: &Path) -> std::io::Result<()> {
    fs::rename(path, path.with_extension("done"))
}

#[test]
fn a_copy_is_adopted_while_a_consumer_removes_files() {
    assert_saved_beside_consumer(
        |testbed| copy_and_adopt(testbed, COPY_SCRIPT),
        |path| fs::remove_file(path),
    );
}

#[test]
fn a_new_node_accepts_a_store_whose_mode_was_changed() {
    let script = "chmod -R g+w uploads && touch uploads/other/index";
    assert_saved_beside_consumer(|testbed| run_shell(testbed, script), rename_file);
}

#[test]
fn a_new_node_accepts_a_copy_that_another_has_adopted() {
    let adopt_copy = |testbed: &mut Testbed| {
        copy_and_adopt(testbed, COPY_SCRIPT);
        testbed.start().unwrap();
        run_successfully(&mut create_send_command(testbed, "second", b"1"));
        run_shell(testbed, "touch uploads/other/index");
    };
    assert_saved_beside_consumer(adopt_copy, rename_file);
}

#[test]
fn a_copy_is_adopted_while_a_consumer_renames_files() {
    assert_saved_beside_consumer(|testbed| copy_and_adopt(testbed, COPY_SCRIPT), rename_file);
}

#[test]
fn a_copy_by_rsync_is_adopted_while_a_consumer_removes_files() {
    // `rsync` sets no mtime that is right to the second already.
    let script = "mv uploads original && find original -exec touch -d yesterday {} + &&
        rsync -a original/ uploads";
    assert_saved_beside_consumer(
        |testbed| copy_and_adopt(testbed, script),
        |path| fs::remove_file(path),
    );
}

#[test]
fn a_copy_is_adopted_while_a_consumer_adds_files() {
    assert_saved_beside_consumer(
        |testbed| copy_and_adopt(testbed, COPY_SCRIPT),
        |path| fs::write(path.with_extension("done"), "1"),
    );
}
