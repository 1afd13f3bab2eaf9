//! `trenza send` with a local store: resumption, durability and failures.

pub mod changed_files;
mod cost;
pub mod directory_store;

use std::fs;
use std::io::{Read, Write};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use rustix::process::Signal;
use toml::toml;
use trenza_testbed::{Node, Process, Testbed, Upload};

use crate::operations::*;

/// Skips the files that identify a store.
fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file());
    let is_identity = |path: &Path| {
        path.ends_with(".trenza/store.json")
            || path.ends_with(".trenza/origin/keep")
            || path.with_file_name("").ends_with(".trenza/generations")
    };
    (files.map(walkdir::DirEntry::into_path))
        .filter(|path| !is_identity(path))
        .collect()
}

/// The most MiB that the checkpoint in the name of an unfinished file covers.
fn count_stored_parts(testbed: &Testbed) -> usize {
    let parse_offset = |path: &PathBuf| {
        path.file_name()?
            .to_str()?
            .split('-')
            .nth(1)?
            .parse::<usize>()
            .ok()
    };
    let paths = list_files(&testbed.directory().join("uploads/.trenza"));
    paths.iter().filter_map(parse_offset).max().unwrap_or(0) / MIB
}

pub fn wait_for_parts(testbed: &Testbed, part_count: usize) {
    wait_until("parts", || count_stored_parts(testbed) >= part_count);
}

/// The index of the one of two gateways that carries the uploads.
pub fn find_upload_gateway(testbed: &Testbed) -> usize {
    let status = get_status(&testbed.agents[0]);
    let second_address = testbed.network.relay.routes()[1].listen.to_string();
    usize::from(status["upload_connection"]["gateway"] == second_address)
}

/// Starts an upload on the agent's control socket, as `trenza send` does.
fn request_upload(agent: &Node, name: &str, size: usize, sha256: &[u8]) -> UnixStream {
    let mut socket = UnixStream::connect(agent.state_directory().join("control.sock")).unwrap();
    let sha256 = hex::encode(sha256);
    let request =
        serde_json::json!({"type": "upload", "name": name, "size": size, "sha256": sha256});
    let request = request.to_string();
    socket
        .write_all(&(request.len() as u32).to_be_bytes())
        .unwrap();
    socket.write_all(request.as_bytes()).unwrap();
    socket
}

/// Kills the one of two gateways that carries `upload`, waits for the receipt, and returns the
/// bytes that the other has received in the meantime.
pub fn finish_on_other_gateway(testbed: &mut Testbed, upload: &mut Upload) -> usize {
    let index = find_upload_gateway(testbed);
    let earlier_bytes = get_received_bytes(&testbed.gateways[1 - index]);
    testbed.gateways[index].kill();
    assert!(upload.process.wait_for_exit().unwrap().success());
    get_received_bytes(&testbed.gateways[1 - index]) - earlier_bytes
}

#[test]
fn files_of_every_size_are_saved_once_and_never_overwritten() {
    let testbed = start_clean_testbed(1, 1);
    for size in [0, 1, MIB, MIB + 1, 9 * MIB] {
        let name = format!("{size}.bin");
        let content = generate_bytes(size);
        let other = [&content[..], b"more"].concat();
        let [first, repeated, conflicting] = [&content, &content, &other].map(|content| {
            let output = run_successfully(&mut create_send_command(&testbed, &name, content));
            output.rsplit('"').nth(1).unwrap().to_owned()
        });
        assert_eq!([&first, &repeated], [&name; 2]);
        assert!(fs::read(testbed.get_upload_path(0, &name)).unwrap() == content);
        assert!(fs::read(testbed.get_upload_path(0, &conflicting)).unwrap() == other);
    }
    assert_eq!(list_files(&testbed.directory().join("uploads")).len(), 10);
}

#[test]
fn one_bad_file_fails_the_command_but_not_the_other_files() {
    let testbed = start_clean_testbed(1, 1);
    for (bad, expected) in [("absent", "No such file"), ("pki", "not a regular file")] {
        let name = format!("beside-{bad}");
        let mut command = create_send_command(&testbed, &name, b"content");
        assert_failure(command.arg(testbed.directory().join(bad)), expected);
        assert_eq!(
            fs::read(testbed.get_upload_path(0, &name)).unwrap(),
            b"content"
        );
    }
    let mut command = create_send_command(&testbed, "a\nb", b"content");
    assert_failure(&mut command, "no control character");

    testbed.gateways[0].send_signal(Signal::STOP).unwrap();
    let mut command = create_send_command(&testbed, "late", b"content");
    assert_failure(command.args(["--timeout-s", "1"]), "1 of 1 files not saved");
}

#[test]
fn an_upload_resumes_after_a_crash_of_the_agent_and_on_another_node() {
    let mut testbed = create_clean_testbed(2, 1, 50);
    testbed.start().unwrap();
    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 24 * MIB).unwrap();
    wait_for_parts(&testbed, 6);
    testbed.agents[0].start().unwrap();
    wait_for_parts(&testbed, 14);
    assert_eq!(
        list_files(upload.stored_path.parent().unwrap()),
        [] as [PathBuf; 0]
    );

    let received_bytes = finish_on_other_gateway(&mut testbed, &mut upload);
    upload.verify().unwrap();
    assert!(
        (MIB..14 * MIB).contains(&received_bytes),
        "{received_bytes} bytes were sent again"
    );
    assert_eq!(
        list_files(&testbed.directory().join("uploads")),
        [upload.stored_path]
    );
}

#[test]
fn a_killed_sender_frees_its_upload_and_another_resumes_it() {
    let mut testbed = create_clean_testbed(1, 1, 50);
    testbed.start().unwrap();
    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 16 * MIB).unwrap();
    wait_for_parts(&testbed, 6);
    upload.process.send_signal(Signal::KILL).unwrap();
    for node in [&testbed.agents[0], &testbed.gateways[0]] {
        wait_for_status(node, "/uploads/active_count", 0);
    }

    let earlier_bytes = get_received_bytes(&testbed.gateways[0]);
    let mut command = testbed.agents[0].create_command("send");
    upload.process = Process::spawn(command.arg(&upload.source_path)).unwrap();
    upload.verify().unwrap();
    assert!(get_received_bytes(&testbed.gateways[0]) - earlier_bytes < 14 * MIB);
}

#[test]
fn a_sender_that_resets_its_connection_frees_its_upload() {
    let testbed = start_clean_testbed(1, 1);
    let mut socket = request_upload(&testbed.agents[0], "a", 2 * MIB, &[0; 32]);
    // Closing with the rest of the reply unread is a reset instead of an end of file.
    socket.read_exact(&mut [0]).unwrap();
    drop(socket);
    for node in [&testbed.agents[0], &testbed.gateways[0]] {
        wait_for_status(node, "/uploads/failed_attempt_count", 1);
    }
}

#[test]
fn uploads_leave_a_gateway_that_has_lost_its_store() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    let mounts = ["mount-0", "mount-1"].map(|name| testbed.directory().join(name));
    fs::create_dir_all(testbed.directory().join("uploads/.trenza")).unwrap();
    for (gateway, mount) in testbed.gateways.iter_mut().zip(&mounts) {
        std::os::unix::fs::symlink("uploads", mount).unwrap();
        let config = toml! { upload_store = (mount.to_str().unwrap()) };
        gateway.merge_config(config).unwrap();
    }
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/upload_connection/state", "connected");
    let index = find_upload_gateway(&testbed);
    fs::remove_file(&mounts[index]).unwrap();
    Upload::start(&testbed, 0, "scan.dcm", 2 * MIB)
        .unwrap()
        .verify()
        .unwrap();
    assert!(testbed.gateways[index].read_log().contains("upload failed"));
}

#[test]
fn a_damaged_part_is_detected_and_sent_again() {
    let mut testbed = create_clean_testbed(1, 1, 50);
    testbed.start().unwrap();
    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 8 * MIB).unwrap();
    wait_for_parts(&testbed, 2);
    // Each checkpoint renames the file.
    wait_until("the damage", || {
        let paths = list_files(&testbed.directory().join("uploads/.trenza"));
        let file = paths
            .iter()
            .find_map(|path| fs::File::options().write(true).open(path).ok());
        file.is_some_and(|file| file.write_all_at(&[0; 16], 0).is_ok())
    });
    upload.verify().unwrap();
    assert!(
        testbed.gateways[0]
            .read_log()
            .contains("does not match its SHA-256 hash")
    );
}

#[test]
fn a_file_that_grows_during_its_upload_is_not_saved() {
    let mut testbed = create_clean_testbed(1, 1, 20);
    testbed.start().unwrap();
    let mut upload = Upload::start(&testbed, 0, "growing", 32 * MIB).unwrap();
    wait_for_parts(&testbed, 1);
    let mut file = fs::File::options()
        .append(true)
        .open(&upload.source_path)
        .unwrap();
    file.write_all(b"more").unwrap();
    assert_eq!(upload.process.wait_for_exit().unwrap().code(), Some(1));
    assert!(
        testbed.agents[0]
            .read_log()
            .contains("changed during the upload")
    );
    assert!(!upload.stored_path.exists());
}

#[test]
fn a_metered_link_carries_no_upload() {
    let testbed = start_direct_testbed(|testbed| {
        let links =
            toml! { links = [{ name = "metered", address = "127.9.0.1", classes = ["realtime"] }] };
        testbed.agents[0].merge_config(links).unwrap();
    });
    wait_for_status(&testbed.agents[0], "/links/1/state", "healthy");
    Upload::start(&testbed, 0, "scan.dcm", 32 * MIB)
        .unwrap()
        .verify()
        .unwrap();
    let sent_bytes = get_status(&testbed.agents[0])["links"][1]["sent_bytes"].as_u64();
    assert!(sent_bytes.unwrap() < 100_000, "{sent_bytes:?}");
}

#[test]
fn concurrent_senders_of_one_file_send_it_once() {
    let mut testbed = create_clean_testbed(1, 1, 20);
    testbed.start().unwrap();
    let mut command = create_send_command(&testbed, "scan.dcm", &generate_bytes(4 * MIB));
    run_successfully(command.args([&testbed.directory().join("scan.dcm"); 2]));
    assert!(get_received_bytes(&testbed.gateways[0]) < 5 * MIB);
}
