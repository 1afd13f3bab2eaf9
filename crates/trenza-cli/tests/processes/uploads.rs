//! `trenza send` with a local store: resumption, durability and failures.

use std::fs;
use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::Signal;
use toml::toml;
use trenza_cli::testbed::{Process, Testbed, Upload};

use crate::operations::*;
use crate::support::PROGRAM;

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = walkdir::WalkDir::new(directory).into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file());
    files.map(walkdir::DirEntry::into_path).collect()
}

pub fn wait_for_parts(testbed: &Testbed, part_count: usize) {
    let work_directory = testbed.directory().join("uploads/.trenza");
    wait_until("parts", || list_files(&work_directory).len() >= part_count);
}

/// Kills the one of two gateways that carries `upload`, waits for the receipt, and returns the
/// bytes that the other has received in the meantime.
pub fn finish_on_other_gateway(testbed: &mut Testbed, upload: &mut Upload) -> usize {
    let status = get_status(&testbed.agents[0]);
    let second_address = testbed.network.relay.routes()[1].listen.to_string();
    let index = usize::from(status["upload_connection"]["gateway"] == second_address);
    let earlier_bytes = get_received_bytes(&testbed.gateways[1 - index]);
    testbed.gateways[index].kill();
    assert!(upload.process.wait_for_exit().unwrap().success());
    get_received_bytes(&testbed.gateways[1 - index]) - earlier_bytes
}

/// Starts the gateway as the last arguments of `wrapper`.
fn start_wrapped_gateway(testbed: &mut Testbed, wrapper: &mut Command) {
    let gateway = &mut testbed.gateways[0];
    wrapper
        .args([PROGRAM, "gateway", "--config"])
        .arg(gateway.config_path());
    gateway.process = Some(gateway.spawn_logged(wrapper).unwrap());
    testbed.agents[0].start().unwrap();
    wait_for_status(&testbed.agents[0], "/upload_connection/state", "connected");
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
    let mut socket =
        UnixStream::connect(testbed.agents[0].state_directory().join("control.sock")).unwrap();
    let request = serde_json::json!({"type": "upload", "name": "a", "size": 2 * MIB, "sha256": "0".repeat(64)}).to_string();
    socket
        .write_all(&(request.len() as u32).to_be_bytes())
        .unwrap();
    socket.write_all(request.as_bytes()).unwrap();
    // Closing with the rest of the reply unread is a reset instead of an end of file.
    socket.read_exact(&mut [0]).unwrap();
    drop(socket);
    for node in [&testbed.agents[0], &testbed.gateways[0]] {
        wait_for_status(node, "/uploads/failed_attempt_count", 1);
    }
}

#[test]
fn a_damaged_part_is_detected_and_sent_again() {
    let mut testbed = create_clean_testbed(1, 1, 50);
    testbed.start().unwrap();
    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 8 * MIB).unwrap();
    wait_for_parts(&testbed, 2);
    let parts = list_files(&testbed.directory().join("uploads/.trenza"));
    let part = parts.iter().find(|path| path.ends_with("00000")).unwrap();
    fs::write(part, vec![0; MIB]).unwrap();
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
fn a_full_disk_fails_send_and_keeps_spooled_files_until_there_is_space() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.agents[0]
        .merge_config(toml! { spool_directory = "outbox" })
        .unwrap();
    let script = "mkdir uploads && mount -t tmpfs -o size=8m tmpfs uploads && \
                  fallocate -l 8M uploads/filler && exec \"$@\"";
    let mut unshare = Command::new("unshare");
    unshare.current_dir(testbed.directory());
    start_wrapped_gateway(
        &mut testbed,
        unshare.args(["-Urm", "sh", "-c", script, "sh"]),
    );
    let process_id = testbed.gateways[0].process.as_ref().unwrap().0.id();
    let store = PathBuf::from(format!("/proc/{process_id}/cwd/uploads"));

    let content = generate_bytes(3 * MIB);
    let spooled = testbed.directory().join("outbox/spooled");
    fs::write(&spooled, &content).unwrap();
    assert_failure(
        &mut create_send_command(&testbed, "small", b"content"),
        "No space left",
    );
    wait_until("a failure", || {
        testbed.gateways[0].read_log().contains("spooled")
    });
    assert!(spooled.exists());
    assert_eq!(list_files(&store), [store.join("filler")]);

    fs::remove_file(store.join("filler")).unwrap();
    wait_until("the receipt", || !spooled.exists());
    assert!(fs::read(store.join("ambulance-001/spooled")).unwrap() == content);
}

#[test]
fn content_and_directories_are_synced_before_the_receipt() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let trace_path = testbed.directory().join("trace");
    let mut strace = Command::new("strace");
    // With -D the gateway, and not the tracer, is the child process.
    strace.args([
        "-Dfy",
        "-s300",
        "--seccomp-bpf",
        "-e",
        "trace=fsync,linkat,write",
        "-o",
    ]);
    start_wrapped_gateway(&mut testbed, strace.arg(&trace_path));
    for (name, size) in [("small", 100), ("large", 2 * MIB)] {
        let start = fs::read(&trace_path).unwrap().len();
        Upload::start(&testbed, 0, name, size)
            .unwrap()
            .verify()
            .unwrap();
        let trace = fs::read_to_string(&trace_path).unwrap();
        let mut calls = trace[start..].lines();
        for (call, argument) in [
            ("fsync(", "/staged-"),
            ("linkat(", &format!("/ambulance-001/{name}")),
            ("fsync(", "/uploads/ambulance-001>"),
            ("fsync(", "/uploads>"),
            ("write(2", "upload saved"),
        ] {
            let is_found = calls.any(|line| line.contains(call) && line.contains(argument));
            assert!(is_found, "no {call}{argument} in order for {name}");
        }
    }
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

/// Inverts the byte at `offset`, and restores the file's mtime.
pub fn overwrite_byte(path: &Path, offset: usize) {
    let modified = path.metadata().unwrap().modified().unwrap();
    let byte = !fs::read(path).unwrap()[offset];
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[byte], offset as u64).unwrap();
    file.set_modified(modified).unwrap();
}

/// Sends `path`, and calls `change_file` after it is hashed and before its receipt.
fn assert_send_detects_change(testbed: &Testbed, path: &Path, change_file: impl FnOnce()) {
    let (agent, gateway) = (&testbed.agents[0], &testbed.gateways[0]);
    wait_for_status(agent, "/upload_connection/state", "connected");
    wait_for_status(agent, "/uploads/active_count", 0);
    let log_length = agent.read_log().len();
    gateway.send_signal(Signal::STOP).unwrap();
    let mut process = agent
        .spawn_logged(agent.create_command("send").arg(path))
        .unwrap();
    wait_for_status(agent, "/uploads/active_count", 1);
    change_file();
    gateway.send_signal(Signal::CONT).unwrap();
    assert_eq!(process.wait_for_exit().unwrap().code(), Some(1));
    assert!(agent.read_log()[log_length..].contains("changed during the upload"));
}

#[test]
fn send_fails_after_a_change_that_keeps_the_size_and_the_mtime() {
    let testbed = start_clean_testbed(1, 1);
    let path = testbed.directory().join("scan.dcm");
    for size in [100, 2 * MIB] {
        fs::write(&path, generate_bytes(size)).unwrap();
        assert_send_detects_change(&testbed, &path, || overwrite_byte(&path, 0));
        assert_send_detects_change(&testbed, &path, || {
            fs::write(path.with_extension("new"), generate_bytes(size)).unwrap();
            fs::rename(path.with_extension("new"), &path).unwrap();
        });
    }
}

#[test]
fn send_fails_after_a_write_through_a_memory_mapping() {
    let testbed = start_clean_testbed(1, 1);
    for size in [100, 2 * MIB] {
        let path = testbed.directory().join(size.to_string());
        let file = fs::File::create_new(&path).unwrap();
        file.set_len(size as u64).unwrap();
        let (address, descriptor) = (std::ptr::null_mut(), file.as_raw_fd());
        // SAFETY: the writes are to the first byte of a mapping of a file that is not empty.
        unsafe {
            let mapping = libc::mmap(
                address,
                1,
                libc::PROT_WRITE,
                libc::MAP_SHARED,
                descriptor,
                0,
            );
            assert_ne!(mapping, libc::MAP_FAILED);
            // Only the first write to a clean page changes the file's timestamps.
            mapping.cast::<u8>().write_volatile(1);
            assert_send_detects_change(&testbed, &path, || mapping.cast::<u8>().write_volatile(2));
            libc::munmap(mapping, 1);
        }
    }
}

#[test]
fn another_directory_at_the_path_of_the_store_gives_no_receipt() {
    let mut testbed = create_clean_testbed(1, 1, 50);
    testbed.start().unwrap();
    let [store, moved_store] = ["uploads", "moved"].map(|name| testbed.directory().join(name));
    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 16 * MIB).unwrap();
    wait_for_parts(&testbed, 2);
    fs::create_dir(&moved_store).unwrap();
    let exchange_directories =
        || renameat_with(CWD, &store, CWD, &moved_store, RenameFlags::EXCHANGE).unwrap();
    exchange_directories();
    assert_eq!(upload.process.wait_for_exit().unwrap().code(), Some(1));

    testbed.gateways[0].start().unwrap();
    let mut command = create_send_command(&testbed, "report", b"content");
    assert_failure(&mut command, "is not the store");
    assert_eq!(list_files(&store), [] as [PathBuf; 0]);

    exchange_directories();
    run_successfully(&mut command);
    assert!(testbed.get_upload_path(0, "report").exists());
}

#[test]
fn a_store_is_recognized_after_a_copy_and_after_the_removal_of_its_content() {
    let testbed = start_clean_testbed(1, 1);
    let copy = "cp -a uploads copy && rm -r uploads && mv copy uploads";
    let clear = "find uploads -mindepth 1 -delete";
    for script in [copy, clear, copy] {
        run_successfully(
            Command::new("sh")
                .args(["-c", script])
                .current_dir(testbed.directory()),
        );
        let name = rand::random::<u64>().to_string();
        Upload::start(&testbed, 0, &name, 100)
            .unwrap()
            .verify()
            .unwrap();
    }
}
