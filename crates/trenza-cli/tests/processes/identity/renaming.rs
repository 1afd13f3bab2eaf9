//! A router that moves to another vehicle is never served under its former name.

use std::time::SystemTime;

use rustix::process::Signal;
use trenza::PeerIdentity;
use trenza_testbed::{Connection, Service, Testbed, wait_for};

use super::enrolment::start_server;
use super::files::*;
use super::renewal::{DAY, create_fleet, get_remaining_days, replace_certificate};
use crate::operations::*;

/// Its agent has renewed as `ambulance-001`. The directory has a certificate of 100 days for `van`.
fn start_renewed_router() -> Testbed {
    let mut testbed = create_fleet(1, 1);
    replace_certificate(&testbed, SystemTime::now() + 9 * DAY);
    run_cert(
        &testbed,
        "issue --role vehicle --name van --validity-days 100",
    );
    let _server = start_server(&testbed);
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/credentials/renewal/renewal_count", 1);
    testbed
}

/// The name with which the agent would start, if it would.
fn find_start_name(testbed: &Testbed) -> Option<String> {
    let files = build_vehicle_files(testbed);
    let credentials = files.load_with_state(&testbed.agents[0].state_directory());
    Some(
        PeerIdentity::new(credentials.ok()?.certificates)
            .name()
            .to_owned(),
    )
}

/// Until the connector has issued a session to the new name, a connection is one of the former name, and is reset.
fn connect_after_rename(testbed: &Testbed) -> Connection {
    let connect = || Ok(testbed.connect(0, Service::Monitor).ok());
    wait_for("a connection under the new name", connect).unwrap()
}

fn wait_for_new_certificate(testbed: &Testbed) {
    let saved = (testbed.agents[0].state_directory()).join("applied-certificate.pem");
    wait_until("the certificate of van", || {
        get_remaining_days(&testbed.agents[0]) == 100.0
            && std::fs::read_to_string(&saved).unwrap() == read_files(testbed, &["pki/van.pem"])
    });
}

#[test]
fn a_revoked_router_does_not_restart_under_its_former_name() {
    let mut testbed = start_renewed_router();
    copy_pair(&testbed, "pki/van", "pki/ambulance-001");
    wait_for_new_certificate(&testbed);
    run_cert(&testbed, "revoke --name van");
    testbed.agents[0].start().unwrap();
    assert_eq!(get_remaining_days(&testbed.agents[0]), 100.0);
    wait_for_status(
        &testbed.gateways[0],
        "/credentials/refused_peers/0/name",
        "van",
    );
}

#[test]
fn a_revoked_certificate_of_another_vehicle_ends_the_former_name() {
    let testbed = start_renewed_router();
    run_cert(&testbed, "revoke --name van");
    copy_pair(&testbed, "pki/van", "pki/ambulance-001");
    wait_for_new_certificate(&testbed);
}

#[test]
fn damaged_files_do_not_restore_the_former_name() {
    let mut testbed = start_renewed_router();
    copy_pair(&testbed, "pki/van", "pki/ambulance-001");
    wait_for_new_certificate(&testbed);
    replace_file(&testbed, "pki/ambulance-001.pem", "");
    wait_for_log(&testbed.agents[0], "no CERTIFICATE section");
    assert_eq!(get_remaining_days(&testbed.agents[0]), 100.0);
    testbed.agents[0].kill();
    assert_eq!(find_start_name(&testbed).unwrap(), "van");
    replace_file(&testbed, "pki/ambulance-001.key", "");
    assert_eq!(find_start_name(&testbed), None);
}

#[test]
fn a_renewed_certificate_stands_in_only_for_damaged_files_of_its_own_vehicle() {
    let mut testbed = start_renewed_router();
    testbed.agents[0].kill();
    replace_file(&testbed, "pki/ambulance-001.pem", "");
    assert_eq!(find_start_name(&testbed).unwrap(), "ambulance-001");
    replace_file(&testbed, "pki/ambulance-001.key", "");
    assert_eq!(find_start_name(&testbed).unwrap(), "ambulance-001");
    // A power loss has interrupted the installation of another vehicle's files.
    let key = read_files(&testbed, &["pki/van.key"]);
    replace_file(&testbed, "pki/ambulance-001.key", &key);
    assert_eq!(find_start_name(&testbed), None);
}

#[test]
fn a_renewal_in_progress_does_not_override_a_new_certificate() {
    let mut testbed = create_fleet(1, 1);
    replace_certificate(&testbed, SystemTime::now() + 9 * DAY);
    run_cert(
        &testbed,
        "issue --role vehicle --name van --validity-days 100",
    );
    let server = start_server(&testbed);
    server.send_signal(Signal::STOP).unwrap();
    testbed.start().unwrap();
    wait_for_status(
        &testbed.gateways[0],
        "/credentials/certificate_server/relayed_count",
        1,
    );
    copy_pair(&testbed, "pki/van", "pki/ambulance-001");
    wait_for_new_certificate(&testbed);
    server.send_signal(Signal::CONT).unwrap();
    wait_until("the end of the renewal", || {
        let renewal = &get_status(&testbed.agents[0])["credentials"]["renewal"];
        renewal["renewal_count"] != 0 || renewal["failure_count"] != 0
    });
    assert_eq!(get_remaining_days(&testbed.agents[0]), 100.0);
    assert_eq!(find_start_name(&testbed).unwrap(), "van");
    connect_after_rename(&testbed);
    let pending_key = testbed.agents[0].state_directory().join("renewal.key");
    wait_until("the removal of its key", || !pending_key.exists());
}

#[test]
fn an_open_connection_ends_with_the_former_name() {
    for connector_count in [0, 1] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        if connector_count > 0 {
            testbed.add_connectors(connector_count).unwrap();
        }
        testbed.start().unwrap();
        let connection = testbed.connect(0, Service::Monitor).unwrap();
        run_cert(&testbed, "issue --role vehicle --name van");
        copy_pair(&testbed, "pki/van", "pki/ambulance-001");
        assert_read_reset(&connection.client);
        let connection = connect_after_rename(&testbed);
        assert_delivery(&connection.client, &connection.server);
    }
}
