//! Files that an earlier release has written (docs/stored-formats.md). Never regenerate a fixture:
//! when a format changes, add one beside it.

use std::fs;
use std::process::Command;

use toml::toml;
use trenza_testbed::{Service, Testbed};

use crate::operations::*;

/// Each fixture has a test authority that has revoked ambulance-002, both state directories, a
/// spool and a store.
fn create_fixture_testbed(release: &str) -> Testbed {
    let testbed = create_clean_testbed(1, 2, 200);
    fs::remove_dir_all(testbed.directory().join("pki")).unwrap();
    let archive = format!(
        "{}/tests/fixtures/stored-{release}.tar.gz",
        env!("CARGO_MANIFEST_DIR")
    );
    // The spool's log refers to the original mtimes, whereas the store's parts would have expired.
    for arguments in [&[][..], &["--touch", "uploads"]] {
        let mut tar = Command::new("tar");
        tar.args(["--extract", "--file", &archive]).args(arguments);
        run_successfully(tar.current_dir(testbed.directory()));
    }
    testbed
}

#[test]
fn keys_and_state_directories_of_release_0_1_0_are_used() {
    assert_keys_and_state_are_used("0.1.0");
}

#[test]
fn keys_and_state_directories_of_version_1_are_used() {
    assert_keys_and_state_are_used("6558d14");
}

fn assert_keys_and_state_are_used(release: &str) {
    let mut testbed = create_fixture_testbed(release);
    let paths = [&testbed.gateways[0], &testbed.agents[0]]
        .map(|node| node.state_directory().join("endpoint-secret"));
    let read_secrets = || paths.each_ref().map(|path| fs::read(path).unwrap());
    let secrets = read_secrets();
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    assert_eq!(read_secrets(), secrets);

    let run_cert = |arguments| run_successfully(&mut create_cert_command(&testbed, arguments));
    run_cert("revoke --name ambulance-001");
    assert_read_reset(&connection.server);
    run_cert("issue --role vehicle --name ambulance-001 --renew");
    run_successfully(&mut testbed.agents[0].create_command("check"));
    assert_failure(&mut testbed.agents[1].create_command("check"), "Revoked");
}

/// The spool has a waiting and a half-removed file, and the store the first part of `scan.dcm`.
#[test]
fn spool_and_store_of_release_0_1_0_are_resumed() {
    let mut testbed = create_fixture_testbed("0.1.0");
    testbed.agents[0]
        .merge_config(toml! { spool_directory = "outbox" })
        .unwrap();
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/saved_count", 2);
    let content = vec![b'x'; 3 * MIB];
    run_successfully(&mut create_send_command(&testbed, "scan.dcm", &content));

    assert!(get_received_bytes(&testbed.gateways[0]) < 3 * MIB);
    let read_saved = |name| fs::read(testbed.get_upload_path(0, name)).unwrap();
    assert!(read_saved("scan.dcm") == content);
    assert_eq!(read_saved("saved.txt"), b"saved report\n");
    assert_eq!(read_saved("pending.txt"), b"pending report\n");
    assert_eq!(
        fs::read_dir(testbed.get_upload_path(0, ""))
            .unwrap()
            .count(),
        3
    );
}

/// Both programs were killed when three of the five parts of the spooled `scan.dcm` were stored,
/// `pending.txt` was logged as complete, and `recording` was still open.
#[test]
fn spool_and_store_of_version_1_are_resumed() {
    let mut testbed = create_fixture_testbed("6558d14");
    testbed.agents[0]
        .merge_config(toml! { spool_directory = "outbox" })
        .unwrap();
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/uploads/saved_count", 3);
    wait_for_status(&testbed.agents[0], "/spool/pending_count", 0);

    assert!(get_received_bytes(&testbed.gateways[0]) < 3 * MIB);
    let content: Vec<u8> = (0..251).cycle().take(5 * MIB - 1000).collect();
    let read_saved = |name| fs::read(testbed.get_upload_path(0, name)).expect(name);
    assert!(read_saved("scan.dcm") == content);
    assert_eq!(read_saved("saved.txt"), b"saved report\n");
    assert_eq!(read_saved("pending.txt"), b"pending report\n");
    assert_eq!(read_saved("recording.possibly-truncated"), b"first half");
    let work_directory = testbed.directory().join("uploads/.trenza/v1/ambulance-001");
    assert_eq!(fs::read_dir(work_directory).unwrap().count(), 0);
}
