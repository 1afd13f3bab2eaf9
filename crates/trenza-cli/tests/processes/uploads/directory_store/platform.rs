//! A kernel that lacks a system call of the store.

use std::process::Command;

use trenza_testbed::{Service, Upload};

use super::identity::{assert_upload_refused, run_concurrently, wait_for_store_error};
use super::start_traced_gateway;
use crate::operations::*;
use crate::support::PROGRAM;

#[test]
fn a_missing_call_that_receipts_need_is_named_and_stops_no_feed() {
    run_concurrently(["sync_file_range", "linkat", "fstatfs"], |name| {
        let mut testbed = create_clean_testbed(1, 1, 200);
        start_traced_gateway(&mut testbed, name, "error=ENOSYS", &[]);
        testbed.connect(0, Service::Monitor).unwrap();
        let (gateway, reason) = (&testbed.gateways[0], format!("the system call {name}"));
        assert_upload_refused(&testbed, &reason);
        wait_for_store_error(gateway, &reason);
        assert!(gateway.read_log().contains(&reason));
        let mut check = Command::new("strace");
        check.args(["-fo/dev/null", &format!("--inject={name}:error=ENOSYS")]);
        check.args([PROGRAM, "check", "--config"]);
        assert_failure(check.arg(gateway.config_path()), &reason);
    });
}

#[test]
fn files_are_saved_without_the_calls_that_receipts_do_not_need() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let names = "fallocate,getpriority,getxattr,renameat2,sched_setscheduler,setpriority,statx,\
                 unshare,utimensat";
    start_traced_gateway(&mut testbed, names, "error=ENOSYS", &[]);
    for size in [100, 3 * MIB] {
        let mut upload = Upload::start(&testbed, 0, &size.to_string(), size).unwrap();
        upload.verify().unwrap();
    }
}

#[test]
fn a_filtered_call_is_named_unless_files_are_saved_without_it() {
    let names = "fadvise64 fallocate fdatasync fstatfs fsync ftruncate getdents64 getxattr linkat \
                 name_to_handle_at pwrite64 renameat2 statfs sync_file_range utimensat";
    // Newer architectures have only `renameat`. Without flock, mkdir or unlink, no gateway starts.
    let names = Vec::from_iter(names.split_whitespace().chain(["?rename,?renameat"]));
    for names in names.chunks(5) {
        run_concurrently(names, |name| {
            let mut testbed = create_clean_testbed(1, 1, 200);
            start_traced_gateway(&mut testbed, name, "error=EPERM", &[]);
            let call = name.trim_start_matches('?').split(',').next().unwrap();
            for size in [100, 2 * MIB] {
                let mut command =
                    create_send_command(&testbed, &size.to_string(), &generate_bytes(size));
                let output = command.output().unwrap();
                let error = String::from_utf8_lossy(&output.stderr);
                if !output.status.success() {
                    return assert!(
                        error.contains(&format!("system call {call}")),
                        "{name}: {error}"
                    );
                }
            }
        });
    }
}
