//! `trenza send` with files that change, and beside other senders.

use std::fs;
use std::io::Write;
use std::os::unix::net::UnixListener;
use std::time::Duration;

use rustix::process::Signal;
use trenza_emulator::LinkConfig;
use trenza_testbed::{Process, Testbed, wait_for};

use crate::operations::*;

/// Starts one command with `count` files of 24 MiB.
fn send_large_files(testbed: &Testbed, prefix: usize, count: usize) -> Process {
    let mut command = testbed.agents[0].create_command("send");
    for index in 0..count {
        let path = testbed.directory().join(format!("video-{prefix}-{index}"));
        let file = fs::File::create(&path).unwrap();
        file.set_len(24 * MIB as u64).unwrap();
        command.arg(path);
    }
    testbed.agents[0].spawn_logged(&mut command).unwrap()
}

#[test]
fn a_file_that_grows_while_the_agent_buffers_it_is_not_saved() {
    let mut testbed = start_clean_testbed(1, 1);
    wait_for_status(&testbed.agents[0], "/upload_connection/state", "connected");
    (testbed.network).set_outage(0, 0, &trenza_emulator::Direction::BOTH);
    let agent = &testbed.agents[0];
    let mut command = create_send_command(&testbed, "vitals", &generate_bytes(300_000));
    let mut process = agent.spawn_logged(&mut command).unwrap();
    wait_for_status(agent, "/uploads/active_count", 1);
    // The test also passes if the sender has not yet handed the whole file to the agent.
    std::thread::sleep(Duration::from_millis(500));
    let path = testbed.directory().join("vitals");
    let file = fs::File::options().append(true).open(path);
    file.unwrap().write_all(b"more").unwrap();
    assert_eq!(process.wait_for_exit().unwrap().code(), Some(1));
    wait_for_status(agent, "/uploads/active_count", 0);
    testbed.network.set_outage(0, 0, &[]);
    run_successfully(&mut create_send_command(
        &testbed,
        "later",
        &generate_bytes(MIB),
    ));
    assert!(!testbed.get_upload_path(0, "vitals").exists());
}

#[test]
fn a_file_that_is_longer_than_its_reported_size_fails() {
    let testbed = start_clean_testbed(1, 1);
    let mut command = testbed.agents[0].create_command("send");
    assert_failure(command.arg("/proc/version"), "reported size of 0 bytes");
    assert!(!testbed.get_upload_path(0, "version").exists());
}

#[test]
fn the_large_files_of_several_commands_do_not_delay_a_report() {
    let mut testbed = create_clean_testbed(1, 1, 8);
    testbed.start().unwrap();
    let _commands = [0, 1, 2].map(|prefix| send_large_files(&testbed, prefix, 3));
    wait_for_status(&testbed.gateways[0], "/uploads/active_count", 8);
    run_successfully(create_send_command(&testbed, "report", b"report").arg("--timeout-s=25"));
}

#[test]
fn a_suspended_command_frees_its_budget_and_resumes_later() {
    let mut testbed = create_clean_testbed(1, 1, 8);
    testbed.start().unwrap();
    let mut process = send_large_files(&testbed, 0, 1);
    wait_for_status(&testbed.gateways[0], "/uploads/active_count", 1);
    process.send_signal(Signal::STOP).unwrap();
    let config = LinkConfig::new(200_000_000, 200_000_000, Duration::from_millis(5));
    (testbed.network).update_link(0, 0, |link, now| link.set_config(now, config));
    wait_for_status(&testbed.agents[0], "/uploads/active_count", 0);
    process.send_signal(Signal::CONT).unwrap();
    assert!(process.wait_for_exit().unwrap().success());
}

#[test]
fn send_tries_each_gateway_once_on_a_link_with_a_long_round_trip() {
    let mut testbed = create_clean_testbed(3, 1, 200);
    let stores = [0, 1, 2].map(|index| testbed.directory().join(format!("store-{index}")));
    for (gateway, store) in testbed.gateways.iter_mut().zip(&stores) {
        let config = toml::toml! { upload_store = (store.to_str().unwrap()) };
        gateway.merge_config(config).unwrap();
    }
    let config = LinkConfig::new(10_000_000, 10_000_000, Duration::from_millis(650));
    (testbed.network).update_link(0, 0, |link, now| link.set_config(now, config));
    testbed.start().unwrap();
    for store in &stores {
        wait_until("the store", || store.join(".trenza").exists());
    }
    wait_for_status(&testbed.agents[0], "/upload_connection/state", "connected");
    // A file in place of the vehicle's directory fails every upload.
    for store in &stores {
        fs::write(store.join(&testbed.agents[0].name), "").unwrap();
    }
    let mut command = create_send_command(&testbed, "report", b"report");
    assert_failure(&mut command, "1 of 1 files not saved");
    for gateway in &testbed.gateways {
        assert!(get_status(gateway)["uploads"]["failed_attempt_count"].as_u64() > Some(0));
    }
}

/// A gateway repeats its last report while its store completes the file, even if that store hangs.
#[test]
fn repeated_reports_of_a_gateway_are_no_progress() {
    let mut testbed = start_clean_testbed(1, 1);
    let status = get_status(&testbed.agents[0]).to_string();
    testbed.agents[0].kill();
    let path = testbed.agents[0].state_directory().join("control.sock");
    fs::remove_file(&path).unwrap();
    let listener = UnixListener::bind(path).unwrap();
    let mut command = create_send_command(&testbed, "report", b"report");
    let mut process = (testbed.agents[0].spawn_logged(command.arg("--timeout-s=2"))).unwrap();
    listener.set_nonblocking(true).unwrap();
    let accept = || {
        wait_for("a request", || Ok(listener.accept().ok()))
            .unwrap()
            .0
    };
    let encode = |text: &str| [&(text.len() as u32).to_be_bytes(), text.as_bytes()].concat();
    let mut status_client = accept();
    status_client.write_all(&encode(&status)).unwrap();
    let mut upload_client = accept();
    let report = encode(r#"{"type":"progress","saved_bytes":6}"#);
    wait_until("the timeout", || {
        std::thread::sleep(Duration::from_millis(200));
        upload_client.write_all(&report).is_err()
    });
    assert_eq!(process.wait_for_exit().unwrap().code(), Some(1));
}
