//! A kernel that lacks a system call, and producers that hold leases.

use std::fs;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::Path;

use super::faults::{
    assert_feed_works, assert_spool_works, create_injector, start_wrapped, wait_for_start,
};
use super::late_writers::wait_for_later_receipt;
use super::{create_spool_testbed, read_saved_files, wait_for_saved_files};
use crate::operations::*;

#[test]
fn the_spool_needs_none_of_the_optional_calls() {
    for fault in ["error=EPERM", "error=ENOSYS"] {
        let (mut testbed, spool) = create_spool_testbed();
        testbed.start().unwrap();
        testbed.agents[0].kill();
        let mut strace = create_injector("statx,renameat2,linkat,inotify_init1", fault);
        start_wrapped(&mut testbed.agents[0], "agent", &mut strace);
        wait_for_start(&testbed.agents[0]);
        assert_spool_works(&testbed, &spool);
    }
}

#[test]
fn a_missing_call_is_named_and_stops_only_the_spool() {
    for call in ["fdatasync", "fstatfs", "syncfs", "sync_file_range"] {
        let (mut testbed, spool) = create_spool_testbed();
        fs::write(spool.join("report"), "content").unwrap();
        let expected = format!("the spool needs {call}(2)");
        let create_strace = || create_injector(call, "error=ENOSYS");
        let check = testbed.agents[0].create_command("check");
        assert_failure(
            create_strace()
                .arg(check.get_program())
                .args(check.get_args()),
            &expected,
        );

        testbed.gateways[0].start().unwrap();
        start_wrapped(&mut testbed.agents[0], "agent", &mut create_strace());
        let agent = &testbed.agents[0];
        wait_for_start(agent);
        assert_feed_works(&testbed);
        assert!(run_successfully(&mut agent.create_command("status")).contains(&expected));
        assert_eq!(get_status(agent)["spool"]["failed_count"], 1);
        assert!(agent.read_log().contains(&expected));
        assert_eq!(spool.read_dir().unwrap().count(), 1);
    }
}

/// Like a file server with kernel oplocks, this takes a write lease on the file that it writes.
fn create_leased_file(path: &Path) -> fs::File {
    const F_SETSIG: libc::c_int = 10;
    let mut file = fs::File::create(path).unwrap();
    file.write_all(b"leased").unwrap();
    // The default signal of a lease's break would terminate the test process.
    for (command, argument) in [(F_SETSIG, libc::SIGURG), (libc::F_SETLEASE, libc::F_WRLCK)] {
        // SAFETY: the descriptor is open, and these commands take an integer argument.
        assert_eq!(
            unsafe { libc::fcntl(file.as_raw_fd(), command, argument) },
            0
        );
    }
    file
}

#[test]
fn a_file_with_a_write_lease_waits_for_its_close() {
    let (mut testbed, spool) = create_spool_testbed();
    let file = create_leased_file(&spool.join("scan"));
    testbed.start().unwrap();
    wait_for_later_receipt(&testbed);
    assert_eq!(get_status(&testbed.agents[0])["spool"]["failed_count"], 0);
    drop(file);
    wait_for_saved_files(&testbed, &["later", "leased"]);
}

#[test]
fn send_waits_for_the_end_of_a_write_lease() {
    let (mut testbed, _) = create_spool_testbed();
    testbed.start().unwrap();
    let path = testbed.directory().join("scan");
    let file = create_leased_file(&path);
    let mut command = testbed.agents[0].create_command("send");
    let sender = std::thread::spawn(move || run_successfully(command.arg(path)));
    // SAFETY: the descriptor is open. During a break, the call returns the lease's next type.
    let read_lease = || unsafe { libc::fcntl(file.as_raw_fd(), libc::F_GETLEASE) };
    wait_until("the lease's break", || read_lease() != libc::F_WRLCK);
    drop(file);
    sender.join().unwrap();
    assert_eq!(read_saved_files(&testbed), ["leased"]);
}
