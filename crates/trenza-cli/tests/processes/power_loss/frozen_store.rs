//! A gateway whose store is frozen.

use std::fs;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use trenza_testbed::Upload;

use super::Mount;
use crate::operations::*;
use crate::spool::faults::assert_feed_works;

#[test]
#[ignore = "needs root and a loop device"]
fn a_gateway_that_is_killed_during_a_blocked_upload_can_start_again() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let _mount = Mount::create(&testbed.directory().join("uploads"));
    testbed.start().unwrap();
    run_successfully(&mut create_send_command(&testbed, "first", b"1"));
    // Its drop waits for the blocked thread, and so must follow the thaw.
    let old_process = testbed.gateways[0].process.take().unwrap();
    // The script thaws the disk when its input closes, also if this process is killed.
    let script = "fsfreeze -f uploads; touch frozen; cat; fsfreeze -u uploads";
    let mut command = Command::new("sh");
    (command.args(["-c", script])).current_dir(testbed.directory());
    let mut freezer = command.stdin(Stdio::piped()).spawn().unwrap();
    wait_until("the freeze", || testbed.directory().join("frozen").exists());
    let mut upload = Upload::start(&testbed, 0, "second", 100).unwrap();
    let list_thread_states = || {
        let threads = fs::read_dir(format!("/proc/{}/task", old_process.0.id())).unwrap();
        (threads.flatten())
            .filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok())
            .collect::<Vec<_>>()
    };
    let is_blocked = |state: &String| state.contains("(upload-store) D");
    wait_until("a blocked thread", || {
        list_thread_states().iter().any(is_blocked)
    });
    old_process.send_signal(Signal::KILL).unwrap();
    wait_until("the exit of the other threads", || {
        (list_thread_states().iter()).all(|state| is_blocked(state) || state.contains(") Z"))
    });
    testbed.gateways[0].start().unwrap();
    // The agent's earlier connections are reset.
    testbed.agents[0].kill();
    testbed.agents[0].start().unwrap();
    assert_feed_works(&testbed);
    freezer.wait().unwrap();
    upload.verify().unwrap();
}
