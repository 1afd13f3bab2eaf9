//! A state disk that is mounted late, or is frozen at the start.

use std::fs;
use std::path::Path;
use std::process::{Command, Stdio};

use nix::sched::{CloneFlags, unshare};
use rustix::process::Signal;
use trenza_linux::state_file::StateFile;
use trenza_testbed::{Node, Service, Testbed, wait_for};

use super::Mount;
use crate::operations::*;

fn stop_node(node: &mut Node) {
    node.send_signal(Signal::TERM).unwrap();
    assert_successful_exit(node);
}

fn run_on_path(command_line: &str, path: &Path) {
    let mut words = command_line.split(' ');
    run_successfully(Command::new(words.next().unwrap()).args(words).arg(path));
}

#[test]
#[ignore = "needs root"]
fn a_process_that_started_without_its_state_disk_replaces_none_of_its_files() {
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    run_on_path("mount --make-rprivate", "/".as_ref());
    let mut testbed = create_clean_testbed(1, 2, 200);
    let list_path = testbed.directory().join("pki/ca.crl");
    let first_list = fs::read(&list_path).unwrap();
    run_successfully(&mut create_cert_command(
        &testbed,
        "revoke --name ambulance-002",
    ));
    testbed.gateways[0].start().unwrap();
    testbed.agents[0].start().unwrap();
    testbed.connect(0, Service::Monitor).unwrap();
    stop_node(&mut testbed.agents[0]);
    stop_node(&mut testbed.gateways[0]);
    fs::write(&list_path, first_list).unwrap();

    for (node, name) in [
        (&mut testbed.agents[0], "usage.json"),
        (&mut testbed.gateways[0], "fleet.json"),
    ] {
        let directory = node.state_directory();
        let content = fs::read(directory.join(name)).unwrap();
        run_on_path("mount -t tmpfs -o ro tmpfs", &directory);
        let process = node.spawn_logged(&mut node.create_command(if name == "usage.json" {
            "agent"
        } else {
            "gateway"
        }));
        node.process = Some(process.unwrap());
        wait_until("the start", || {
            node.read_log().matches(" started").count() >= 2
        });
        run_on_path("umount --lazy", &directory);
        // A write that has failed is repeated each second.
        std::thread::sleep(std::time::Duration::from_secs(3));
        stop_node(node);
        assert!(fs::read(directory.join(name)).unwrap() == content, "{name}");
    }
    testbed.gateways[0].start().unwrap();
    wait_for_status(&testbed.gateways[0], "/credentials/revoked_count", 1);
}

#[test]
#[ignore = "needs root"]
fn a_state_disk_that_returns_gets_the_next_save() {
    unshare(CloneFlags::CLONE_NEWNS).unwrap();
    run_on_path("mount --make-rprivate", "/".as_ref());
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("state.json");
    let runtime = tokio::runtime::Builder::new_current_thread().build();
    let (file, _) = StateFile::open::<u32>(path.clone());
    runtime.unwrap().block_on(async {
        file.try_save(1).await.unwrap();
        run_on_path("mount -t tmpfs tmpfs", directory.path());
        file.try_save(2).await.unwrap();
        run_on_path("umount", directory.path());
        file.try_save(3).await.unwrap();
    });
    assert_eq!(StateFile::open::<u32>(path).1, 3);
}

/// Restarts the node that `select_node` returns, whose subcommand is `role`, on a frozen state disk.
fn check_start_on_frozen_disk(
    role: &str,
    has_connector: bool,
    select_node: fn(&mut Testbed) -> &mut Node,
) {
    let mut testbed = create_clean_testbed(1, 1, 200);
    if has_connector {
        testbed.add_connectors(1).unwrap();
        crate::connector::add_forward(&mut testbed, "udp", "video", 0, Default::default());
    }
    let directory = select_node(&mut testbed).state_directory();
    let _mount = Mount::create(&directory);
    testbed.start().unwrap();
    testbed.connect(0, Service::Monitor).unwrap();
    select_node(&mut testbed).kill();
    fs::create_dir_all(directory.join("held-messages")).unwrap();
    fs::write(directory.join("held-messages/records.0"), "1").unwrap();
    // The script thaws the disk when its input closes, also if this process is killed.
    let script = r#"fsfreeze -f "$0"; touch frozen; cat; fsfreeze -u "$0""#;
    let mut command = Command::new("sh");
    (command.args(["-c", script]).arg(&directory)).current_dir(testbed.directory());
    let mut freezer = command.stdin(Stdio::piped()).spawn().unwrap();
    wait_until("the freeze", || testbed.directory().join("frozen").exists());

    let node = select_node(&mut testbed);
    node.process = Some(node.spawn_logged(&mut node.create_command(role)).unwrap());
    let mut status = node.create_command("status");
    wait_until("the start", || {
        node.read_log().matches(&format!("{role} started")).count() == 2
    });
    let connect = || testbed.connect(0, Service::Monitor);
    let monitor = match role {
        "agent" => connect().unwrap(),
        // The vehicle may still try the previous process.
        _ => wait_for("a feed", || Ok(connect().ok())).unwrap(),
    };
    assert_delivery(&monitor.client, &monitor.server);
    freezer.wait().unwrap();
    wait_until("the status", || status.output().unwrap().status.success());
}

#[test]
#[ignore = "needs root and a loop device"]
fn an_agent_that_starts_on_a_frozen_state_disk_carries_its_feed() {
    for has_connector in [false, true] {
        check_start_on_frozen_disk("agent", has_connector, |testbed| &mut testbed.agents[0]);
    }
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_gateway_that_starts_on_a_frozen_state_disk_carries_its_feed() {
    for has_connector in [false, true] {
        check_start_on_frozen_disk("gateway", has_connector, |testbed| &mut testbed.gateways[0]);
    }
}

#[test]
#[ignore = "needs root and a loop device"]
fn a_connector_that_starts_on_a_frozen_state_disk_carries_its_feed() {
    check_start_on_frozen_disk("connector", true, |testbed| &mut testbed.connectors[0]);
}
