//! A directory store that is synced, full, shared or unmounted.

pub mod availability;
mod capacity;
mod faults;
pub mod identity;
mod links;
mod migration;
mod nfs;
mod nfs_model;
mod peers;
mod platform;
mod restores;
mod units;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use rustix::process::Signal;
use toml::toml;
use trenza_testbed::{Node, Service, Testbed, Upload};

use super::{find_upload_gateway, list_files, wait_for_parts};
use crate::operations::*;
use crate::support::PROGRAM;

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

/// Starts the gateway under strace, which applies `fault` to each `system_call`.
pub fn start_traced_gateway(
    testbed: &mut Testbed,
    system_call: &str,
    fault: &str,
    options: &[&str],
) {
    let mut strace = Command::new("strace");
    strace
        .args(["-Dfqq", "--seccomp-bpf", "--output=/dev/null"])
        .args(options);
    strace.args([
        format!("--trace={system_call}"),
        format!("--inject={system_call}:{fault}"),
    ]);
    start_wrapped_gateway(testbed, &mut strace);
}

fn create_store_command(gateway: &Node, subcommand: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    (command.args(["store", subcommand, "--config"])).arg(gateway.config_path());
    command
}

pub fn run_store_command(gateway: &Node, subcommand: &str) -> String {
    run_successfully(&mut create_store_command(gateway, subcommand))
}

fn run_shell(testbed: &Testbed, script: &str) {
    run_successfully(
        Command::new("sh")
            .args(["-c", script])
            .current_dir(testbed.directory()),
    );
}

/// Starts the gateway as the arguments of `script`.
fn start_in_mount_namespace(testbed: &mut Testbed, script: &str) {
    let mut unshare = Command::new("unshare");
    unshare.current_dir(testbed.directory());
    start_wrapped_gateway(testbed, unshare.args(["-Urm", "sh", "-c", script, "sh"]));
}

/// Starts the gateway with its store on a new tmpfs, after `script`, and returns the store's path.
fn start_with_small_store(testbed: &mut Testbed, size_mib: usize, script: &str) -> PathBuf {
    let script = format!(
        "mkdir uploads && mount -t tmpfs -o size={size_mib}m tmpfs uploads && {script} && exec \"$@\""
    );
    start_in_mount_namespace(testbed, &script);
    let process_id = testbed.gateways[0].process.as_ref().unwrap().0.id();
    format!("/proc/{process_id}/cwd/uploads").into()
}

#[test]
fn a_full_disk_fails_send_and_keeps_spooled_files_until_there_is_space() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.agents[0]
        .merge_config(toml! { spool_directory = "outbox" })
        .unwrap();
    let store = start_with_small_store(&mut testbed, 8, "fallocate -l 8M uploads/filler");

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
fn an_upload_waits_for_the_space_of_a_file_that_another_node_has_just_saved() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let script = "mkdir uploads/.trenza uploads/ambulance-001 && fallocate -l 7M uploads/ambulance-001/saved";
    let store = start_with_small_store(&mut testbed, 8, script);
    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 3 * MIB).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    fs::remove_file(store.join("ambulance-001/saved")).unwrap();
    assert!(upload.process.wait_for_exit().unwrap().success());
    assert!(!testbed.gateways[0].read_log().contains("upload failed"));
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
        "trace=fsync,linkat,write,pwrite64,pwritev",
        "-o",
    ]);
    start_wrapped_gateway(&mut testbed, strace.arg(&trace_path));
    for (name, size, work_name) in [("small", 100, "/staged-"), ("large", 2 * MIB, "/content-")] {
        let start = fs::read(&trace_path).unwrap().len();
        Upload::start(&testbed, 0, name, size)
            .unwrap()
            .verify()
            .unwrap();
        let trace = fs::read_to_string(&trace_path).unwrap();
        let lines: Vec<_> = trace[start..].lines().collect();
        let is_content_write = |line: &&str| line.contains(" pwrite") && line.contains(work_name);
        let mut calls = lines[lines.iter().rposition(is_content_write).unwrap()..].iter();
        for (call, argument) in [
            ("fsync(", work_name),
            ("linkat(", &format!("/uploads/ambulance-001>, \"{name}\"")),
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

/// Runs `script` in the gateway's mount namespace.
fn run_beside_gateway(testbed: &Testbed, script: &str) {
    let process_id = testbed.gateways[0].process.as_ref().unwrap().0.id();
    let mut nsenter = Command::new("nsenter");
    nsenter.args([
        "-t",
        &process_id.to_string(),
        "-U",
        "-m",
        "-w",
        "--preserve-credentials",
    ]);
    run_successfully(nsenter.args(["sh", "-c", script]));
}

#[test]
fn a_bare_mount_point_gives_no_receipt_after_a_restart_without_state() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    start_with_small_store(&mut testbed, 8, "true");
    run_beside_gateway(&testbed, "umount -l uploads");
    let mut command = create_send_command(&testbed, "report", b"content");
    assert_failure(&mut command, "is not the store");

    testbed.gateways[0].kill();
    fs::remove_dir_all(testbed.gateways[0].state_directory()).unwrap();
    testbed.start().unwrap();
    assert_failure(&mut command, "is not mounted");
    assert!(list_files(&testbed.directory().join("uploads")).is_empty());
}

#[test]
fn a_new_gateway_waits_for_a_mount_that_fstab_lists() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let config = toml! { upload_store = "data disk/uploads" };
    testbed.gateways[0].merge_config(config).unwrap();
    let script = r#"mkdir 'data disk' && mount -t tmpfs tmpfs /etc &&
        printf '%s\n' "tmpfs $PWD/data\\040disk/ tmpfs nofail" > /etc/fstab && exec "$@""#;
    start_in_mount_namespace(&mut testbed, script);
    testbed.connect(0, Service::Monitor).unwrap();
    let mut command = create_send_command(&testbed, "report", b"content");
    assert_failure(&mut command, "is not mounted");

    run_beside_gateway(&testbed, "mount -t tmpfs tmpfs 'data disk'");
    run_successfully(&mut command);
    run_beside_gateway(&testbed, "test -f 'data disk/uploads/ambulance-001/report'");
    assert!(!testbed.directory().join("data disk/uploads").exists());
}

#[test]
fn uploads_that_together_exceed_the_store_complete_a_few_at_a_time() {
    let mut testbed = create_clean_testbed(1, 4, 100);
    let store = start_with_small_store(&mut testbed, 24, "true");
    testbed.agents[1..]
        .iter_mut()
        .for_each(|agent| agent.start().unwrap());
    let start_upload =
        |index: usize| Upload::start(&testbed, index % 4, &index.to_string(), 6 * MIB).unwrap();
    consume_uploads(&testbed, &store, (0..20).map(start_upload).collect());
    assert!(get_received_bytes(&testbed.gateways[0]) < 140 * MIB);
}

/// Verifies and removes each file when it appears in `store`, until all uploads have succeeded.
fn consume_uploads(testbed: &Testbed, store: &Path, mut uploads: Vec<Upload>) {
    let mut consumed_count = 0;
    wait_until("all files", || {
        for upload in &uploads {
            let key = upload
                .stored_path
                .strip_prefix(testbed.directory().join("uploads"));
            let path = store.join(key.unwrap());
            if let Ok(content) = fs::read(&path) {
                assert!(content == fs::read(&upload.source_path).unwrap());
                fs::remove_file(path).unwrap();
                consumed_count += 1;
            }
        }
        consumed_count == uploads.len()
    });
    for upload in &mut uploads {
        assert!(upload.process.wait_for_exit().unwrap().success());
    }
}

#[test]
fn a_paused_gateway_that_resumes_leaves_the_saved_file_intact() {
    let mut testbed = create_clean_testbed(2, 1, 50);
    testbed.start().unwrap();
    let mut upload = Upload::start(&testbed, 0, "scan.dcm", 16 * MIB).unwrap();
    wait_for_parts(&testbed, 6);
    let index = find_upload_gateway(&testbed);
    testbed.gateways[index].send_signal(Signal::STOP).unwrap();
    upload.verify().unwrap();
    assert!(get_received_bytes(&testbed.gateways[1 - index]) < 14 * MIB);
    testbed.gateways[index].send_signal(Signal::CONT).unwrap();
    wait_for_status(&testbed.gateways[index], "/uploads/active_count", 0);
    upload.verify().unwrap();
    assert_eq!(
        list_files(&testbed.directory().join("uploads")),
        [upload.stored_path]
    );
}

/// Given a thread's ID, kill(2) signals its process, and prefers that thread for the handler.
#[test]
fn sigterm_is_not_lost_on_a_thread_of_the_store() {
    let mut testbed = start_clean_testbed(1, 1);
    run_successfully(&mut create_send_command(&testbed, "report", b"1"));
    let process = testbed.gateways[0].process.as_mut().unwrap();
    let threads = fs::read_dir(format!("/proc/{}/task", process.0.id())).unwrap();
    let thread = threads.flatten().find(|thread| {
        fs::read(thread.path().join("comm")).is_ok_and(|name| name == b"upload-store\n")
    });
    let script = format!("kill -TERM {}", thread.unwrap().file_name().display());
    run_successfully(Command::new("sh").args(["-c", &script]));
    assert!(process.wait_for_exit().unwrap().success());
}
