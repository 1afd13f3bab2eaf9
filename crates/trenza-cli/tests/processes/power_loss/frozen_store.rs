//! A gateway whose store is frozen.

use std::fs;
use std::process::{Child, Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use trenza_testbed::{Service, Testbed, Upload};

use super::Mount;
use crate::operations::*;
use crate::spool::faults::{assert_feed_works, start_wrapped, wait_for_start};

fn list_thread_states(process_id: u32) -> Vec<String> {
    let threads = fs::read_dir(format!("/proc/{process_id}/task"));
    (threads.into_iter().flatten().flatten())
        .filter_map(|thread| fs::read_to_string(thread.path().join("stat")).ok())
        .collect()
}

fn is_blocked(thread_state: &str) -> bool {
    thread_state.contains("(upload-store) D")
}

/// Returns a process that thaws the store when its input closes, also if this process is killed.
fn block_upload(testbed: &Testbed, gateway_id: u32) -> (Child, Upload) {
    let script = "fsfreeze -f uploads; touch frozen; cat; fsfreeze -u uploads";
    let mut command = Command::new("sh");
    (command.args(["-c", script])).current_dir(testbed.directory());
    let freezer = command.stdin(Stdio::piped()).spawn().unwrap();
    wait_until("the freeze", || testbed.directory().join("frozen").exists());
    let upload = Upload::start(testbed, 0, "second", 100).unwrap();
    wait_until("a blocked thread", || {
        (list_thread_states(gateway_id).iter()).any(|state| is_blocked(state))
    });
    (freezer, upload)
}

/// Starts the gateway with the packaged unit's environment, and returns the ID of the parent's child.
fn start_with_parent(testbed: &mut Testbed) -> u32 {
    let unit = include_str!("../../../packaging/trenza-gateway.service");
    let variables = unit
        .lines()
        .filter_map(|line| line.strip_prefix("Environment="));
    let gateway = &mut testbed.gateways[0];
    start_wrapped(gateway, "gateway", Command::new("env").args(variables));
    wait_for_start(gateway);
    let parent_id = gateway.process.as_ref().unwrap().0.id();
    let mut command = Command::new("pgrep");
    let output = run_successfully(command.args(["--parent", &parent_id.to_string()]));
    output.trim().parse().unwrap()
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_gateway_that_is_killed_during_a_blocked_upload_can_start_again() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let _mount = Mount::create(&testbed.directory().join("uploads"));
    testbed.start().unwrap();
    run_successfully(&mut create_send_command(&testbed, "first", b"1"));
    // Its drop waits for the blocked thread, and so must follow the thaw.
    let old_process = testbed.gateways[0].process.take().unwrap();
    let (mut freezer, mut upload) = block_upload(&testbed, old_process.0.id());
    old_process.send_signal(Signal::KILL).unwrap();
    wait_until("the exit of the other threads", || {
        (list_thread_states(old_process.0.id()).iter())
            .all(|state| is_blocked(state) || state.contains(") Z"))
    });
    testbed.gateways[0].start().unwrap();
    // The agent's earlier connections are reset.
    testbed.agents[0].kill();
    testbed.agents[0].start().unwrap();
    assert_feed_works(&testbed);
    freezer.wait().unwrap();
    upload.verify().unwrap();
}

#[test]
#[ignore = "needs root and a loop device"]
fn the_parent_of_a_gateway_that_ends_during_a_blocked_upload_exits() {
    for (is_sent_to_parent, signal) in [
        (false, Signal::KILL),
        (true, Signal::KILL),
        (true, Signal::TERM),
    ] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let config = toml::toml! { drain_timeout_s = 1 };
        testbed.gateways[0].merge_config(config).unwrap();
        let _mount = Mount::create(&testbed.directory().join("uploads"));
        let gateway_id = start_with_parent(&mut testbed);
        testbed.agents[0].start().unwrap();
        run_successfully(&mut create_send_command(&testbed, "first", b"1"));
        let (mut freezer, mut upload) = block_upload(&testbed, gateway_id);
        let mut parent = testbed.gateways[0].process.take().unwrap();
        let target_id = if is_sent_to_parent {
            parent.0.id()
        } else {
            gateway_id
        };
        kill_process(Pid::from_raw(target_id as i32).unwrap(), signal).unwrap();
        assert!(!parent.wait_for_exit().unwrap().success());
        wait_until("the exit of the other threads", || {
            (list_thread_states(gateway_id).iter())
                .all(|state| is_blocked(state) || state.contains(") Z"))
        });
        start_with_parent(&mut testbed);
        testbed.agents[0].kill();
        testbed.agents[0].start().unwrap();
        assert_feed_works(&testbed);
        freezer.wait().unwrap();
        upload.verify().unwrap();
    }
}

#[test]
fn the_parent_forwards_a_reload_and_a_stop_and_has_the_gateways_exit_code() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let config = toml::toml! { drain_timeout_s = 600 };
    testbed.gateways[0].merge_config(config).unwrap();
    start_with_parent(&mut testbed);
    testbed.agents[0].start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    let gateway = &mut testbed.gateways[0];
    let mut second_gateway = gateway.create_command("gateway");
    assert_failure(second_gateway.env("TRENZA_USE_PARENT", "1"), "error: ");
    for (signal, log_text) in [(Signal::HUP, "reloaded"), (Signal::TERM, "draining")] {
        gateway.send_signal(signal).unwrap();
        wait_until(log_text, || gateway.read_log().contains(log_text));
    }
    assert_delivery(&connection.client, &connection.server);
    drop(connection);
    assert_complete_drain(gateway);
}

#[test]
fn a_signal_to_both_processes_begins_the_drain_and_a_second_one_ends_it() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let config = toml::toml! { drain_timeout_s = 600 };
    testbed.gateways[0].merge_config(config).unwrap();
    let gateway_id = Pid::from_raw(start_with_parent(&mut testbed) as i32).unwrap();
    testbed.agents[0].start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    let gateway = &mut testbed.gateways[0];
    kill_process(gateway_id, Signal::TERM).unwrap();
    wait_until("the drain", || gateway.read_log().contains("draining"));
    gateway.send_signal(Signal::TERM).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    assert!(!gateway.read_log().contains("gateway stopping"));
    assert_delivery(&connection.client, &connection.server);
    gateway.send_signal(Signal::TERM).unwrap();
    assert_successful_exit(gateway);
}
