//! Renewal and revocation through gateways with a `certificate_server`.

use std::io::{Read, Write};
use std::time::{Duration, SystemTime};

use trenza::pki::{Authority, Role};
use trenza_testbed::{Connection, Node, Service, Testbed};

use super::enrolment::{
    get_server_address, list_records, run_cert, run_cert_at, start_server, take_root_offline,
};
use super::files::{read_files, replace_file};
use crate::operations::*;

pub const DAY: Duration = Duration::from_hours(24);

pub fn create_fleet(gateway_count: u8, vehicle_count: u8) -> Testbed {
    let mut testbed = create_clean_testbed(gateway_count, vehicle_count, 200);
    testbed.add_connectors(1).unwrap();
    let address = get_server_address(&testbed).to_string();
    for gateway in &mut testbed.gateways {
        gateway
            .merge_config(toml::toml! { certificate_server = (address.as_str()) })
            .unwrap();
    }
    testbed
}

/// Gives the first vehicle a certificate of 30 days that has no record, as another tool's would.
pub fn replace_certificate(testbed: &Testbed, not_after: SystemTime) {
    let path = |name| testbed.directory().join("pki").join(name);
    let [certificate, key] =
        ["ca.pem", "ca.key"].map(|name| std::fs::read_to_string(path(name)).unwrap());
    let authority = Authority::from_pem(&certificate, &key).unwrap();
    let issued = authority
        .issue_between(
            Role::Vehicle,
            "ambulance-001",
            not_after - 30 * DAY,
            not_after,
        )
        .unwrap();
    std::fs::write(path("ambulance-001.pem"), issued.certificate_pem).unwrap();
    std::fs::write(path("ambulance-001.key"), issued.private_key_pem).unwrap();
}

/// Makes every process read a copy of the present list, so that only the server can tell it of a later one.
pub fn freeze_list_files(testbed: &mut Testbed) {
    std::fs::copy(
        testbed.directory().join("pki/ca.crl"),
        testbed.directory().join("old.crl"),
    )
    .unwrap();
    for node in
        (testbed.agents.iter_mut().chain(&mut testbed.gateways)).chain(&mut testbed.connectors)
    {
        node.merge_config(toml::toml! { tls = { revocation_list = "old.crl" } })
            .unwrap();
    }
}

#[track_caller]
pub fn exchange_bytes(connection: &Connection) {
    let (client, server) = (&connection.client, &connection.server);
    for (mut sender, mut receiver) in [(client, server), (server, client)] {
        sender.write_all(b"x").unwrap();
        receiver.read_exact(&mut [0]).unwrap();
    }
}

pub fn get_remaining_days(node: &Node) -> f64 {
    (get_status(node)["credentials"]["expires_in_s"]
        .as_f64()
        .unwrap()
        / 86_400.0)
        .round()
}

#[test]
fn a_vehicle_renews_at_two_thirds_with_no_reset_and_keeps_the_result() {
    let mut testbed = create_fleet(2, 2);
    replace_certificate(&testbed, SystemTime::now() + 9 * DAY);
    take_root_offline(&testbed);
    run_cert(
        &testbed,
        "renewal --name ambulance-001 --network 10.64.0.32/28",
    );
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    wait_until("a failure", || {
        get_status(&testbed.agents[0])["credentials"]["renewal"]["last_error"].is_string()
    });
    exchange_bytes(&connection);
    for (node, expected) in [
        (&testbed.gateways[0], "key certificate_server"),
        (&testbed.agents[0], "a renewal"),
    ] {
        let output = node.create_command("check").output().unwrap();
        assert!(
            output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected)
        );
    }

    let server = start_server(&testbed);
    wait_for_status(&testbed.agents[0], "/credentials/renewal/renewal_count", 1);
    exchange_bytes(&connection);
    let records = list_records(&testbed, "ambulance-001");
    assert_eq!(
        records.last().unwrap()["networks"],
        serde_json::json!(["10.64.0.32/28"])
    );
    assert_eq!(list_records(&testbed, "ambulance-002").len(), 1);
    drop(server);
    let output = testbed.agents[0].create_command("check").output().unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    testbed.agents[0].start().unwrap();
    assert_eq!(get_remaining_days(&testbed.agents[0]), 825.0);
    exchange_bytes(&testbed.connect(0, Service::Monitor).unwrap());

    // An operator's new files outrank the renewed ones.
    run_cert(
        &testbed,
        "issue --role vehicle --name ambulance-001 --renew --validity-days 100",
    );
    wait_until("the operator's certificate", || {
        get_remaining_days(&testbed.agents[0]) == 100.0
    });
}

#[test]
fn a_connection_outlives_the_certificate_that_its_vehicle_has_renewed() {
    let mut testbed = create_fleet(1, 1);
    let (_server, expiry) = (
        start_server(&testbed),
        SystemTime::now() + Duration::from_secs(20),
    );
    replace_certificate(&testbed, expiry);
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    while SystemTime::now() < expiry + Duration::from_secs(3) {
        exchange_bytes(&connection);
        std::thread::sleep(Duration::from_millis(50));
    }
    wait_for_status(&testbed.agents[0], "/credentials/renewal/renewal_count", 1);
}

#[test]
fn an_expired_vehicle_renews_once_an_operator_allows_it() {
    let mut testbed = create_fleet(1, 1);
    let _server = start_server(&testbed);
    let allow =
        |testbed: &Testbed| create_cert_command(testbed, "renewal --name ambulance-001 --late");
    assert_failure(&mut allow(&testbed), "has expired");
    replace_certificate(&testbed, SystemTime::now() - 2 * DAY);
    testbed.start().unwrap();
    wait_for_status(
        &testbed.gateways[0],
        "/credentials/refused_peers/0/name",
        "ambulance-001",
    );
    run_successfully(&mut allow(&testbed));
    wait_for_status(&testbed.agents[0], "/credentials/renewal/renewal_count", 1);
    exchange_bytes(&testbed.connect(0, Service::Monitor).unwrap());

    // The expired certificate obtains no second one, and reaches no service.
    testbed.agents[0].kill();
    std::fs::remove_dir_all(testbed.agents[0].state_directory()).unwrap();
    testbed.agents[0].start().unwrap();
    wait_until("the server's refusal", || {
        testbed.agents[0].read_log().contains("answered 403")
    });
    assert!(testbed.agents[0].read_log().contains("may only be renewed"));
    assert!(testbed.connect(0, Service::Monitor).is_err());
}

#[test]
fn a_revocation_reaches_every_process_and_outlasts_restarts() {
    let mut testbed = create_fleet(1, 2);
    freeze_list_files(&mut testbed);
    take_root_offline(&testbed);
    run_cert(
        &testbed,
        "issue --role vehicle --name ambulance-001 --renew",
    );
    let server = start_server(&testbed);
    testbed.start().unwrap();
    let [stolen, other] = [0, 1].map(|index| testbed.connect(index, Service::Monitor).unwrap());
    run_cert(&testbed, "revoke --name ambulance-001 --root-key root.key");
    let assert_revocations = |testbed: &Testbed| {
        for node in [
            &testbed.gateways[0],
            &testbed.connectors[0],
            &testbed.agents[1],
        ] {
            wait_for_status(node, "/credentials/revoked_count", 2);
        }
    };
    assert_revocations(&testbed);
    let error = (&stolen.server).read(&mut [0]).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    drop(server);
    exchange_bytes(&other);
    for node in [
        &testbed.gateways[0],
        &testbed.connectors[0],
        &testbed.agents[1],
    ] {
        let path = node.state_directory().join("received-revocations.pem");
        wait_until("the saved lists", || {
            std::fs::read_to_string(&path).is_ok_and(|text| {
                let lists =
                    std::fs::read_to_string(testbed.directory().join("pki/ca.crl")).unwrap();
                lists.lines().all(|line| text.contains(line))
            })
        });
    }
    // Each restarts while no other process could tell it.
    testbed.gateways[0].kill();
    for node in [&mut testbed.connectors[0], &mut testbed.agents[1]] {
        node.start().unwrap();
        wait_for_status(node, "/credentials/revoked_count", 2);
    }
    testbed.gateways[0].start().unwrap();
    assert_revocations(&testbed);
    wait_for_status(
        &testbed.gateways[0],
        "/credentials/refused_peers/0/name",
        "ambulance-001",
    );
    let (_, metrics) = get_http(testbed.get_gateway_address(0), "/metrics");
    assert!(
        metrics.contains("certificate_revocations 2")
            && metrics.contains("certificate_server_unreachable 1"),
        "{metrics}"
    );
}

#[test]
fn an_old_list_is_signed_again_and_reaches_the_vehicle() {
    let mut testbed = create_fleet(1, 1);
    run_cert(&testbed, "issue --role vehicle --name retired");
    run_cert_at(&testbed, "revoke --name retired", "-3d");
    freeze_list_files(&mut testbed);
    testbed.start().unwrap();
    let get_age_s = || {
        get_status(&testbed.agents[0])["credentials"]["revocation_list_age_s"]
            .as_u64()
            .unwrap()
    };
    assert!(get_age_s() > 2 * DAY.as_secs());
    let _server = start_server(&testbed);
    wait_until("a fresh list", || get_age_s() < DAY.as_secs());
    wait_for_status(&testbed.agents[0], "/credentials/revoked_count", 1);
}

#[test]
fn lists_that_change_during_a_renewal_do_not_fail_it() {
    let mut testbed = create_fleet(1, 1);
    replace_certificate(&testbed, SystemTime::now() + 9 * DAY);
    let _server = start_server(&testbed);
    testbed.start().unwrap();
    let get_renewal = || get_status(&testbed.agents[0])["credentials"]["renewal"].clone();
    wait_until("the renewal", || {
        run_cert(&testbed, "revoke --name connector.test");
        testbed.agents[0]
            .send_signal(rustix::process::Signal::HUP)
            .unwrap();
        get_renewal()["renewal_count"] == 1
    });
    assert_eq!(get_renewal()["failure_count"], 0);
}

#[test]
fn the_old_certificate_stays_while_no_gateway_accepts_the_new_one() {
    let mut testbed = create_fleet(1, 1);
    replace_certificate(&testbed, SystemTime::now() + 9 * DAY);
    freeze_list_files(&mut testbed);
    // The server signs with a new authority, which the vehicle trusts and the gateway does not.
    let directory = testbed.directory().to_owned();
    std::fs::copy(directory.join("pki/ca.pem"), directory.join("old.pem")).unwrap();
    for node in testbed.gateways.iter_mut().chain(&mut testbed.connectors) {
        node.merge_config(toml::toml! { tls = { ca = "old.pem" } })
            .unwrap();
    }
    std::fs::remove_file(directory.join("pki/ca.pem")).unwrap();
    std::fs::remove_file(directory.join("pki/ca.key")).unwrap();
    run_cert(&testbed, "init");
    replace_file(
        &testbed,
        "pki/ca.pem",
        &read_files(&testbed, &["pki/ca.pem", "old.pem"]),
    );
    let _server = start_server(&testbed);
    testbed.start().unwrap();
    let (connection, agent) = (
        testbed.connect(0, Service::Monitor).unwrap(),
        &testbed.agents[0],
    );
    wait_until("a refused handshake", || {
        agent.read_log().contains("no gateway has accepted")
    });
    exchange_bytes(&connection);
    exchange_bytes(&testbed.connect(0, Service::Monitor).unwrap());
    assert!(
        !agent
            .state_directory()
            .join("renewed-identity.pem")
            .exists()
    );
    assert_eq!(list_records(&testbed, "ambulance-001").len(), 3);
}

#[test]
fn a_link_that_carries_only_realtime_carries_renewals_and_revocations() {
    let mut testbed = create_fleet(1, 1);
    replace_certificate(&testbed, SystemTime::now() + 9 * DAY);
    freeze_list_files(&mut testbed);
    run_cert(&testbed, "revoke --name connector.test");
    let gateway = testbed.get_gateway_address(0).to_string();
    let listen = testbed.get_forward_address(0, Service::Monitor).to_string();
    let agent = &mut testbed.agents[0];
    for key in ["links", "forwards"] {
        agent.remove_config_key(key).unwrap();
    }
    let config = toml::toml! {
        gateways = [gateway]
        links = [{ name = "satellite", address = "127.0.0.1", classes = ["realtime"] }]
        forwards = [{ service = "monitor", tcp_listen = listen, class = "realtime" }]
    };
    agent.merge_config(config).unwrap();
    let _server = start_server(&testbed);
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/credentials/renewal/renewal_count", 1);
    wait_for_status(&testbed.agents[0], "/credentials/revoked_count", 1);
}

#[test]
fn a_revoked_gateway_and_a_revoked_connector_carry_no_feed() {
    let mut testbed = create_fleet(2, 1);
    freeze_list_files(&mut testbed);
    let _server = start_server(&testbed);
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    run_cert(&testbed, "revoke --name connector.test");
    assert!((&connection.client).read(&mut [0]).is_err());
    for node in testbed.gateways.iter().chain(&testbed.agents) {
        wait_for_status(node, "/credentials/revoked_count", 1);
    }
    run_cert(
        &testbed,
        "issue --role connector --name connector.test --renew",
    );
    testbed.connectors[0].start().unwrap();
    let mut connection = None;
    wait_until("the new certificate", || {
        connection = testbed.connect(0, Service::Monitor).ok();
        connection.is_some()
    });
    let connection = connection.unwrap();
    exchange_bytes(&connection);

    run_cert(&testbed, "revoke --name gateway.test");
    for node in testbed.connectors.iter().chain(&testbed.agents) {
        wait_for_status(node, "/credentials/revoked_count", 2);
    }
    let _ = (&connection.client).write_all(b"x");
    let timeout = Some(Duration::from_secs(3));
    connection.server.set_read_timeout(timeout).unwrap();
    assert!(!matches!((&connection.server).read(&mut [0]), Ok(1)));
}

#[test]
fn a_renewal_follows_a_reload_of_the_links_classes() {
    let mut testbed = create_fleet(1, 1);
    replace_certificate(&testbed, SystemTime::now() + 9 * DAY);
    let gateway = testbed.get_gateway_address(0).to_string();
    let set_classes = |agent: &mut Node, classes: Vec<&str>| {
        agent.remove_config_key("links").unwrap();
        let config = toml::toml! {
            links = [{ name = "modem", address = "127.0.0.1", classes = classes }]
        };
        agent.merge_config(config).unwrap();
    };
    let agent = &mut testbed.agents[0];
    for key in ["gateways", "forwards"] {
        agent.remove_config_key(key).unwrap();
    }
    (agent.merge_config(toml::toml! { gateways = [gateway] })).unwrap();
    set_classes(agent, vec!["realtime", "standard", "bulk"]);
    testbed.start().unwrap();
    let agent = &mut testbed.agents[0];
    wait_for_status(agent, "/credentials/renewal/is_available", true);
    set_classes(agent, vec!["standard", "bulk"]);
    agent.send_signal(rustix::process::Signal::HUP).unwrap();
    wait_for_status(agent, "/reload/count", 1);
    let _server = start_server(&testbed);
    wait_for_status(&testbed.agents[0], "/credentials/renewal/renewal_count", 1);
}

#[test]
fn a_renewal_that_is_not_saved_hides_no_expiry() {
    let mut testbed = create_fleet(1, 1);
    replace_certificate(&testbed, SystemTime::now() + 9 * DAY);
    // A directory in the file's place fails the write, as a full disk does.
    let path = (testbed.agents[0].state_directory()).join("renewed-identity.trial");
    std::fs::create_dir_all(path).unwrap();
    let _server = start_server(&testbed);
    testbed.start().unwrap();
    wait_until("a failed renewal", || {
        testbed.agents[0].read_log().contains("cannot save")
    });
    // Until its next check, the gateway reports what it knew before the renewal.
    std::thread::sleep(Duration::from_secs(1));
    wait_for_status(&testbed.gateways[0], "/credentials/expiring_peer_count", 1);
    assert_eq!(get_remaining_days(&testbed.agents[0]), 9.0);
}
