//! A spool with links, special files or a faulty disk, and files that cannot be uploaded.

use std::fs;
use std::io::Write;
use std::os::unix::fs::symlink;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::fs::{CWD, RenameFlags, renameat_with};
use toml::toml;
use trenza_testbed::{Node, Service, Testbed};

use super::{create_spool_testbed, read_saved_files};
use crate::operations::*;

/// Waits until the agent has uploaded and removed a new file.
pub fn assert_spool_works(testbed: &Testbed, spool: &Path) {
    fs::write(spool.join("probe"), "probe").unwrap();
    let paths = [testbed.get_upload_path(0, "probe"), spool.join("probe")];
    wait_until("the removal", || paths[0].exists() && !paths[1].exists());
}

pub fn assert_feed_works(testbed: &Testbed) {
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    assert_delivery(&connection.client, &connection.server);
}

pub fn assert_saved_as_truncated(testbed: &Testbed, name: &str) {
    let path = testbed.get_upload_path(0, &format!("{name}.possibly-truncated"));
    let unmarked_path = testbed.get_upload_path(0, name);
    wait_until("a receipt", || path.exists() || unmarked_path.exists());
    assert!(!unmarked_path.exists());
}

/// Starts `node` as the last arguments of `wrapper`.
pub fn start_wrapped(node: &mut Node, role: &str, wrapper: &mut Command) {
    let command = node.create_command(role);
    wrapper.arg(command.get_program()).args(command.get_args());
    node.process = Some(node.spawn_logged(wrapper).unwrap());
}

/// Waits until the control socket of `node` answers.
pub fn wait_for_start(node: &Node) {
    wait_until("the status", || {
        let output = node.create_command("status").output();
        output.unwrap().status.success()
    });
}

/// With `-D`, the traced program is this process's child, and the tracer ends with it.
pub fn create_injector(system_call: &str, fault: &str) -> Command {
    let mut strace = Command::new("strace");
    strace.args(["-Df", "--seccomp-bpf", "--trace", system_call]);
    strace.arg(format!("--inject={system_call}:{fault}"));
    strace
}

#[test]
fn a_file_whose_sync_has_failed_once_is_marked() {
    let (mut testbed, spool) = create_spool_testbed();
    fs::write(spool.join("scan"), "content").unwrap();
    let mut strace = create_injector("fsync", "error=EIO:when=1");
    strace.arg("--trace-path").arg(spool.join("scan"));
    start_wrapped(&mut testbed.agents[0], "agent", &mut strace);
    let log_path = spool.join(".trenza-synced");
    wait_until("a record", || {
        fs::read_to_string(&log_path).is_ok_and(|log| log.contains("scan"))
    });
    // The next agent's syncs would succeed.
    testbed.start().unwrap();
    assert_saved_as_truncated(&testbed, "scan");
}

#[test]
fn a_link_in_place_of_the_removal_directory_is_not_followed() {
    let (mut testbed, spool) = create_spool_testbed();
    let key_path = testbed.directory().join("private/key");
    fs::create_dir(key_path.parent().unwrap()).unwrap();
    fs::write(&key_path, "secret").unwrap();
    for name in [".trenza-removing", ".trenza-probe-0", ".trenza-sent"] {
        symlink("../private", spool.join(name)).unwrap();
    }
    testbed.start().unwrap();
    assert_spool_works(&testbed, &spool);
    assert_eq!(read_saved_files(&testbed), ["probe"]);
    assert!(key_path.exists());
}

#[test]
fn a_file_that_is_exchanged_with_a_link_does_not_reveal_the_target() {
    let (mut testbed, spool) = create_spool_testbed();
    let key_path = testbed.directory().join("key");
    let names: Vec<_> = (0..300).map(|index| index.to_string()).collect();
    // The links have the size and the mtime of the files too, so that no scan sees a change.
    let write_file = |path: &Path| {
        let content = if path == key_path { "secret" } else { "public" };
        fs::write(path, content).unwrap();
    };
    write_file(&key_path);
    for name in &names {
        write_file(&spool.join(name));
        symlink("../key", spool.join(format!(".{name}"))).unwrap();
    }
    let script = "touch --no-dereference --date=@1 ../key * .[0-9]*";
    run_successfully(Command::new("sh").args(["-c", script]).current_dir(&spool));
    let is_done = AtomicBool::new(false);
    let deadline = std::time::Instant::now() + trenza_testbed::WAIT_TIMEOUT;
    let paths = Vec::from_iter(
        names
            .iter()
            .map(|name| [spool.join(name), spool.join(format!(".{name}"))]),
    );
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) && std::time::Instant::now() < deadline {
                for [first, second] in &paths {
                    let _ = renameat_with(CWD, first, CWD, second, RenameFlags::EXCHANGE);
                }
            }
        });
        testbed.start().unwrap();
        wait_until("failures or receipts", || {
            let status = get_status(&testbed.agents[0]);
            let counts = [
                &status["spool"]["failed_count"],
                &status["uploads"]["saved_count"],
            ];
            counts
                .iter()
                .filter_map(|count| count.as_u64())
                .sum::<u64>()
                > 150
        });
        is_done.store(true, Relaxed);
    });
    assert_spool_works(&testbed, &spool);
    assert!(!read_saved_files(&testbed).contains(&"secret".into()));
}

#[test]
fn a_fifo_in_place_of_the_log_stops_neither_feeds_nor_uploads() {
    let (mut testbed, spool) = create_spool_testbed();
    run_successfully(Command::new("mkfifo").arg(spool.join(".trenza-synced")));
    testbed.start().unwrap();
    assert_feed_works(&testbed);
    assert_spool_works(&testbed, &spool);
}

#[test]
fn the_agent_starts_without_its_spool_and_opens_it_later() {
    let (mut testbed, spool) = create_spool_testbed();
    fs::remove_dir(&spool).unwrap();
    fs::write(&spool, "not a directory").unwrap();
    testbed.start().unwrap();
    assert_feed_works(&testbed);
    wait_for_status(&testbed.agents[0], "/spool/failed_count", 1);
    fs::remove_file(&spool).unwrap();
    wait_for_status(&testbed.agents[0], "/spool/failed_count", 0);
    assert_spool_works(&testbed, &spool);
}

#[test]
fn a_spool_that_holds_the_target_of_a_linked_configuration_is_refused() {
    let (testbed, spool) = create_spool_testbed();
    let agent = &testbed.agents[0];
    fs::rename(agent.config_path(), spool.join("agent.toml")).unwrap();
    symlink(spool.join("agent.toml"), agent.config_path()).unwrap();
    assert_failure(&mut agent.create_command("check"), "holds this file");
}

#[test]
fn a_spool_that_later_leads_to_the_agents_own_files_is_not_uploaded() {
    let (mut testbed, spool) = create_spool_testbed();
    testbed.start().unwrap();
    fs::rename(&spool, spool.with_extension("old")).unwrap();
    symlink("pki", &spool).unwrap();
    let agent = &testbed.agents[0];
    wait_until("the refusal", || {
        agent.read_log().contains("holds a [tls] file")
    });
    assert!(spool.join("ca.pem").exists());
}

/// Nothing shows that a producer will reopen a file, but no byte is lost if it does.
#[test]
fn both_parts_of_a_file_that_is_reopened_after_its_upload_are_saved() {
    let (mut testbed, spool) = create_spool_testbed();
    testbed.start().unwrap();
    for part in ["first", "second"] {
        let mut options = fs::File::options();
        let file = options.create(true).append(true).open(spool.join("log"));
        file.unwrap().write_all(part.as_bytes()).unwrap();
        wait_until("the removal", || !spool.join("log").exists());
    }
    assert_eq!(read_saved_files(&testbed), ["first", "second"]);
}

#[test]
fn the_spool_works_while_the_control_socket_is_unreachable() {
    let (mut testbed, spool) = create_spool_testbed();
    testbed.start().unwrap();
    let agent = &testbed.agents[0];
    let state_directory = agent.state_directory();
    fs::rename(&state_directory, state_directory.with_extension("old")).unwrap();
    assert_spool_works(&testbed, &spool);
}

#[test]
fn files_that_the_store_refuses_give_their_slots_to_a_newer_one() {
    let (mut testbed, spool) = create_spool_testbed();
    for (index, size_mib) in [20, 20, 20, 2].into_iter().enumerate() {
        let file = fs::File::create(spool.join(index.to_string())).unwrap();
        file.set_len((size_mib * MIB) as u64).unwrap();
    }
    let script = "mount -t tmpfs -o size=16m tmpfs store && exec \"$@\"";
    let directory = testbed.directory().to_owned();
    fs::create_dir(directory.join("store")).unwrap();
    let gateway = &mut testbed.gateways[0];
    (gateway.merge_config(toml! { upload_store = "store/uploads" })).unwrap();
    let mut wrapper = Command::new("unshare");
    (wrapper.current_dir(directory)).args(["-Urm", "sh", "-c", script, "sh"]);
    start_wrapped(gateway, "gateway", &mut wrapper);
    testbed.agents[0].start().unwrap();
    wait_until("a refusal", || {
        testbed.gateways[0].read_log().contains("upload failed")
    });
    wait_until("the receipt", || !spool.join("3").exists());
}

#[test]
fn a_replaced_control_socket_is_bound_again() {
    let (mut testbed, spool) = create_spool_testbed();
    testbed.start().unwrap();
    let path = testbed.agents[0].state_directory().join("control.sock");
    fs::write(path.with_extension("backup"), "").unwrap();
    fs::rename(path.with_extension("backup"), path).unwrap();
    assert_spool_works(&testbed, &spool);
    wait_for_start(&testbed.agents[0]);
}

/// FUSE file systems such as ntfs-3g answer `RENAME_NOREPLACE` with `EINVAL`.
#[test]
fn files_are_restored_and_removed_without_rename_flags() {
    let (mut testbed, spool) = create_spool_testbed();
    fs::create_dir(spool.join(".trenza-removing")).unwrap();
    for name in [".trenza-removing/a", ".trenza-removing/b", "b"] {
        fs::write(spool.join(name), name).unwrap();
    }
    testbed.gateways[0].start().unwrap();
    let mut strace = create_injector("renameat2", "error=EINVAL");
    start_wrapped(&mut testbed.agents[0], "agent", &mut strace);
    let saved_directory = testbed.get_upload_path(0, "");
    let count_entries = |path: &Path| fs::read_dir(path).map_or(0, Iterator::count);
    wait_until("the removals", || {
        count_entries(&saved_directory) == 3 && count_entries(&spool) == 2
    });
    let expected = [".trenza-removing/a", ".trenza-removing/b", "b"];
    assert_eq!(read_saved_files(&testbed), expected);
    assert!(saved_directory.join("a").exists());
}

/// A full XFS creates no inode, even after the removal of the earlier socket.
#[test]
fn the_agent_starts_and_empties_its_spool_without_space_for_the_control_socket() {
    let (mut testbed, spool) = create_spool_testbed();
    fs::write(spool.join("video"), "content").unwrap();
    testbed.gateways[0].start().unwrap();
    // The control socket is the first that the agent binds.
    let mut strace = create_injector("bind", "error=ENOSPC:when=1");
    start_wrapped(&mut testbed.agents[0], "agent", &mut strace);
    wait_until("the removal", || !spool.join("video").exists());
    let agent = &testbed.agents[0];
    wait_until("the socket", || agent.read_log().contains("bound again"));
    wait_for_status(agent, "/uploads/saved_count", 1);
}

#[test]
fn a_file_that_a_crash_has_left_under_its_last_name_is_uploaded() {
    let (mut testbed, spool) = create_spool_testbed();
    fs::write(spool.join(".trenza-x0123456789ab"), "content").unwrap();
    testbed.start().unwrap();
    let path = testbed.get_upload_path(0, "0123456789ab");
    wait_until("the receipt", || path.exists());
}

#[test]
fn a_spool_whose_disk_blocks_counts_as_a_failed_file() {
    let (mut testbed, spool) = create_spool_testbed();
    fs::write(spool.join("scan"), "content").unwrap();
    let mut strace = create_injector("fsync", "delay_enter=32000000");
    strace.arg("--trace-path").arg(spool.join("scan"));
    start_wrapped(&mut testbed.agents[0], "agent", &mut strace);
    wait_for_start(&testbed.agents[0]);
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 1);
    wait_for_status(&testbed.agents[0], "/spool/failed_count", 1);
}

#[test]
fn lost_and_found_is_no_failed_file() {
    let (mut testbed, spool) = create_spool_testbed();
    fs::create_dir(spool.join("lost+found")).unwrap();
    testbed.start().unwrap();
    assert_spool_works(&testbed, &spool);
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);
}
