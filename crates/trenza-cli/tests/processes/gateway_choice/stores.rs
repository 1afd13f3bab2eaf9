//! The order in which uploads try gateways whose stores fail.

use std::collections::HashSet;
use std::time::Duration;

use trenza_testbed::Testbed;
use trenza_wire::control_socket::{ControlRequest, send_request};
use trenza_wire::protocol::{MAX_MESSAGE_LENGTH, read_message};
use trenza_wire::upload::{FailureKind, Manifest, Reply};

use crate::operations::*;

fn start_without_stores(gateway_count: u8) -> Testbed {
    let mut testbed = create_clean_testbed(gateway_count, 1, 200);
    for gateway in &mut testbed.gateways {
        gateway.remove_config_key("upload_store").unwrap();
    }
    super::start_on_best_gateway(&mut testbed);
    wait_for_status(&testbed.agents[0], "/upload_connection/state", "connected");
    testbed
}

/// Makes one attempt, as a sender does between two delays.
#[tokio::main(flavor = "current_thread")]
async fn attempt_upload(testbed: &Testbed) -> FailureKind {
    let manifest = serde_json::json!({"name": "report", "size": 1, "sha256": "00".repeat(32)});
    let request = ControlRequest::Upload(serde_json::from_value::<Manifest>(manifest).unwrap());
    let directory = testbed.agents[0].state_directory();
    let mut socket = send_request(&directory, &request).await.unwrap();
    match read_message(&mut socket, MAX_MESSAGE_LENGTH).await.unwrap() {
        Reply::Failed { kind, .. } => kind,
        reply => panic!("a gateway without a store has answered {reply:?}"),
    }
}

#[test]
fn attempts_that_are_far_apart_visit_every_gateway_in_turn() {
    let testbed = start_without_stores(3);
    let get_gateway = || get_status(&testbed.agents[0])["upload_connection"]["gateway"].to_string();
    let mut gateways = vec![get_gateway()];
    for _ in 0..3 {
        attempt_upload(&testbed);
        // The agent closes the connections that it has not used for 10 s.
        std::thread::sleep(Duration::from_secs(12));
        gateways.push(get_gateway());
    }
    assert_eq!(HashSet::<_>::from_iter(&gateways).len(), 3, "{gateways:?}");
    assert_eq!(gateways[3], gateways[0]);
}

#[test]
fn successive_attempts_visit_more_gateways_than_stay_connected() {
    let testbed = start_without_stores(8);
    let mut gateways = HashSet::new();
    for _ in 0..8 {
        let status = get_status(&testbed.agents[0]);
        gateways.insert(status["upload_connection"]["gateway"].to_string());
        attempt_upload(&testbed);
        wait_until("another gateway", || {
            get_status(&testbed.agents[0])["upload_connection"]["gateway"]
                != status["upload_connection"]["gateway"]
        });
        std::thread::sleep(Duration::from_millis(200));
    }
    assert_eq!(gateways.len(), 8);
}

#[test]
fn a_sender_backs_off_only_after_every_gateway_has_refused_its_file() {
    use FailureKind::{Interrupted, NotStored};
    let (testbed, mut kinds) = (start_without_stores(3), Vec::new());
    wait_until("a round over all gateways", || {
        kinds.push(attempt_upload(&testbed));
        assert!(!kinds.ends_with(&[Interrupted; 3]), "{kinds:?}");
        kinds.ends_with(&[Interrupted, Interrupted, NotStored])
    });
}
