//! Files that an earlier release has written (docs/stored-formats.md). Never regenerate a fixture:
//! when a format changes, add one beside it.

use std::fs;
use std::process::Command;

use toml::toml;
use trenza_cli::testbed::{Service, Testbed};

use crate::operations::*;

/// The fixture has a test authority that has revoked ambulance-002, both state directories, a spool
/// with one waiting and one half-removed file, a saved file, and the first part of `scan.dcm`.
fn create_fixture_testbed() -> Testbed {
    let testbed = create_clean_testbed(1, 2, 200);
    fs::remove_dir_all(testbed.directory().join("pki")).unwrap();
    let archive = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/tests/fixtures/stored-0.1.0.tar.gz"
    );
    let mut tar = Command::new("tar");
    // Without --touch, the part would have expired.
    tar.args(["--extract", "--touch", "--file", archive]);
    run_successfully(tar.current_dir(testbed.directory()));
    testbed
}

#[test]
fn keys_and_state_directories_of_release_0_1_0_are_used() {
    let mut testbed = create_fixture_testbed();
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

#[test]
fn spool_and_store_of_release_0_1_0_are_resumed() {
    let mut testbed = create_fixture_testbed();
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
