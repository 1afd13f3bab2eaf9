//! An expiry is that of the whole chain, and nothing hides it.

use std::time::SystemTime;

use trenza_testbed::{Node, Testbed};

use super::enrolment::{
    create_enrol_command, get_server_address, list_records, run_cert, run_cert_at, start_server,
};
use super::renewal::{DAY, create_fleet, get_remaining_days, replace_certificate};
use crate::operations::*;

fn read_warnings(mut command: std::process::Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

fn has_expiry_warning(node: &Node) -> bool {
    read_warnings(node.create_command("check")).contains("expires in")
}

fn find_intermediate(testbed: &Testbed) -> String {
    let mut paths = std::fs::read_dir(testbed.directory().join("pki/intermediates")).unwrap();
    paths.next().unwrap().unwrap().path().display().to_string()
}

#[test]
fn renewals_do_not_hide_the_expiry_of_their_intermediate_authority() {
    let mut testbed = create_fleet(1, 1);
    replace_certificate(&testbed, SystemTime::now() + 9 * DAY);
    run_cert(&testbed, "intermediate --validity-days 20");
    let renew = create_cert_command(&testbed, "issue --role gateway --name gateway.test --renew");
    assert!(read_warnings(renew).contains("trenza cert intermediate"));
    let _server = start_server(&testbed);
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/credentials/renewal/renewal_count", 1);
    for node in [&testbed.agents[0], &testbed.gateways[0]] {
        wait_until("the new expiry", || get_remaining_days(node) == 20.0);
        wait_for_status(node, "/credentials/expires_soon", true);
        assert!(has_expiry_warning(node));
    }
    let [gateway, vehicle] = ["gateway.test", "ambulance-001"]
        .map(|name| list_records(&testbed, name).pop().unwrap()["expiry"].clone());
    assert_eq!(gateway, vehicle);
}

#[test]
fn a_short_certificate_warns_unless_a_server_renews_it() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    run_cert(
        &testbed,
        "issue --role vehicle --name ambulance-001 --renew --validity-days 20",
    );
    assert!(has_expiry_warning(&testbed.agents[0]));
    let arguments = format!(
        "serve --validity-days 20 --listen {}",
        get_server_address(&testbed)
    );
    let _server =
        trenza_testbed::Process::spawn(&mut create_cert_command(&testbed, &arguments)).unwrap();
    let token = run_cert(&testbed, "token --name van");
    let mut enrol = create_enrol_command(&mut testbed, token.as_bytes());
    wait_until("the enrolment", || enrol.output().unwrap().status.success());
    assert!(!has_expiry_warning(&testbed.agents[0]));
}

#[test]
fn the_list_shows_the_state_of_the_intermediate_authority() {
    let testbed = create_clean_testbed(1, 1, 200);
    run_cert_at(&testbed, "intermediate --validity-days 1", "-3d");
    run_cert_at(&testbed, "issue --role vehicle --name van", "-3d");
    assert_eq!(list_records(&testbed, "van")[0]["expired"], true);
    run_cert(&testbed, "renewal --name van --late");
    assert_eq!(list_records(&testbed, "van")[0]["revoked"], false);
    run_cert(
        &testbed,
        &format!("revoke --certificate {}", find_intermediate(&testbed)),
    );
    assert_eq!(list_records(&testbed, "van")[0]["revoked"], true);
}

#[test]
fn an_expired_vehicle_is_not_admitted_while_the_server_is_down() {
    let mut testbed = create_fleet(1, 1);
    replace_certificate(&testbed, SystemTime::now() - 2 * DAY);
    run_cert(&testbed, "renewal --name ambulance-001 --late");
    let (server, pointer) = (
        start_server(&testbed),
        "/credentials/certificate_server/answer_age_s",
    );
    testbed.gateways[0].start().unwrap();
    let gateway = &testbed.gateways[0];
    wait_until("an answer", || {
        get_status(gateway).pointer(pointer).unwrap().is_number()
    });
    drop(server);
    wait_until("a failed poll", || {
        get_status(gateway)["credentials"]["certificate_server"]["last_error"].is_string()
    });
    testbed.agents[0].start().unwrap();
    wait_for_status(
        gateway,
        "/credentials/refused_peers/0/name",
        "ambulance-001",
    );
    let _server = start_server(&testbed);
    wait_for_status(&testbed.agents[0], "/credentials/renewal/renewal_count", 1);
}

#[test]
fn a_certificate_from_a_server_whose_clock_was_ahead_is_not_repeated() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let token = run_cert(&testbed, "token --name van");
    let mut enrol = create_enrol_command(&mut testbed, token.as_bytes());
    let mut serve = create_cert_command(
        &testbed,
        &format!("serve --listen {}", get_server_address(&testbed)),
    );
    serve.env("LD_PRELOAD", crate::certificate_time::FAKETIME_LIBRARY);
    serve
        .env("FAKETIME", "+5d")
        .env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    let server = trenza_testbed::Process::spawn(&mut serve).unwrap();
    // The answer is lost, and the key stays pending.
    let certificate = testbed.directory().join("own.pem");
    std::fs::create_dir(&certificate).unwrap();
    wait_until("a record", || {
        !enrol.output().unwrap().status.success() && !list_records(&testbed, "van").is_empty()
    });
    std::fs::remove_dir(certificate).unwrap();
    drop(server);
    let _server = start_server(&testbed);
    run_successfully(&mut enrol);
    run_successfully(&mut testbed.agents[0].create_command("check"));
}
