//! What the status says about a store that has failed, and the store's return.

use trenza_testbed::{Node, Upload};

use super::identity::{
    assert_upload_refused, assert_upload_saved, run_concurrently, wait_for_store_error,
};
use super::{
    run_beside_gateway, run_shell, run_store_command, start_in_mount_namespace,
    start_with_small_store,
};
use crate::operations::*;

pub fn wait_for_available_store(gateway: &Node) {
    wait_until("an available store", || {
        get_status(gateway)["uploads"]["store_error"].is_null()
    });
}

#[test]
fn an_idle_store_that_cannot_be_written_is_unavailable_until_its_repair() {
    let cases = [
        (
            "mount -no remount,bind,ro uploads uploads",
            "read-only",
            "mount -no remount,bind,rw uploads uploads",
        ),
        (
            "! cat /dev/zero > uploads/filler",
            "is full",
            "rm uploads/filler",
        ),
    ];
    run_concurrently(cases, |(fault, reason, repair)| {
        let mut testbed = create_clean_testbed(1, 1, 200);
        start_with_small_store(&mut testbed, 8, "true");
        assert_upload_saved(&testbed, "first");
        run_beside_gateway(&testbed, fault);
        wait_for_store_error(&testbed.gateways[0], reason);
        run_beside_gateway(&testbed, repair);
        wait_for_available_store(&testbed.gateways[0]);
    });
}

#[test]
fn a_fault_that_only_uploads_meet_shows_until_one_is_saved() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let script = r#"exec setpriv --bounding-set=-all --inh-caps=-all "$@""#;
    start_in_mount_namespace(&mut testbed, script);
    assert_upload_saved(&testbed, "first");
    run_shell(&testbed, "chmod a-w uploads/ambulance-001");
    assert_upload_refused(&testbed, "Permission denied");
    wait_for_store_error(&testbed.gateways[0], "Permission denied");
    run_shell(&testbed, "chmod u+w uploads/ambulance-001");
    assert_upload_saved(&testbed, "second");
    assert!(get_status(&testbed.gateways[0])["uploads"]["store_error"].is_null());
}

#[test]
fn an_idle_store_without_write_permission_is_unavailable_until_its_repair() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let script = r#"exec setpriv --bounding-set=-all --inh-caps=-all "$@""#;
    start_in_mount_namespace(&mut testbed, script);
    assert_upload_saved(&testbed, "first");
    run_shell(&testbed, "chmod a-w uploads/.trenza/v1");
    wait_for_store_error(&testbed.gateways[0], "permission to .trenza/v1 is denied");
    run_shell(&testbed, "chmod u+w uploads/.trenza/v1");
    wait_for_available_store(&testbed.gateways[0]);
}

#[test]
fn a_file_that_is_too_large_leaves_the_store_available() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    start_with_small_store(&mut testbed, 8, "true");
    let mut command = create_send_command(&testbed, "large", &generate_bytes(9 * MIB));
    assert_failure(&mut command, "No space left");
    assert!(get_status(&testbed.gateways[0])["uploads"]["store_error"].is_null());
}

#[test]
fn a_vehicle_at_its_share_leaves_the_store_available() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    // After a minute without a saved file, the gateway no longer waits for a consumer.
    let script = "mkdir -p uploads/.trenza uploads/ambulance-001 &&
        head -c 5M /dev/zero > uploads/ambulance-001/old && touch -d '1 hour ago' uploads/ambulance-001";
    start_with_small_store(&mut testbed, 8, script);
    assert_upload_refused(&testbed, "exceed its share");
    assert!(get_status(&testbed.gateways[0])["uploads"]["store_error"].is_null());
}

/// Opening a FIFO blocks, also after its name is gone, like a mount without its server after `umount -l`.
#[test]
#[ignore = "takes 45 s"]
fn a_store_that_blocks_is_reported_and_its_adopted_copy_is_used() {
    let testbed = start_clean_testbed(1, 1);
    assert_upload_saved(&testbed, "first");
    run_shell(&testbed, "mv uploads original && mkfifo uploads");
    let mut upload = Upload::start(&testbed, 0, "second", 100).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(25));
    wait_for_store_error(&testbed.gateways[0], "has not answered");
    run_shell(&testbed, "rm uploads && cp -a original uploads");
    run_store_command(&testbed.gateways[0], "adopt");
    upload.verify().unwrap();
    wait_for_available_store(&testbed.gateways[0]);
}
