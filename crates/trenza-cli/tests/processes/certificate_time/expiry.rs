//! Which certificates count towards an expiry, and who reports it.

use super::*;

#[test]
fn an_expired_certificate_that_no_verification_needs_closes_nothing() {
    let (mut testbed, now) = (create_clean_testbed(1, 1, 200), SystemTime::now());
    for (role, name) in [
        (Role::Vehicle, "ambulance-001"),
        (Role::Gateway, "gateway.test"),
    ] {
        let path = testbed.directory().join(format!("pki/{name}.pem"));
        let [expired, valid] = [now - HOUR, now + 2000 * HOUR].map(|not_after| {
            reissue_certificate(&testbed, role, name, now - 2 * HOUR, not_after);
            fs::read_to_string(&path).unwrap()
        });
        fs::write(path, valid + &expired).unwrap();
    }
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    sleep(Duration::from_secs(2));
    assert_delivery(&connection.client, &connection.server);
    assert_eq!(
        get_status(&testbed.agents[0])["credentials"]["expires_soon"],
        false
    );
}

#[test]
fn a_gateway_reports_a_connector_whose_certificate_expires_soon() {
    let (mut testbed, now) = (create_clean_testbed(1, 1, 200), SystemTime::now());
    testbed.add_connectors(1).unwrap();
    reissue_certificate(
        &testbed,
        Role::Connector,
        "connector.test",
        now - 9 * HOUR,
        now + HOUR,
    );
    testbed.start().unwrap();
    let gateway = &testbed.gateways[0];
    wait_for_status(
        gateway,
        "/credentials/expiring_peers/0/name",
        "connector.test",
    );
    assert!(
        gateway
            .read_log()
            .contains("expires soon peer=\"connector.test\"")
    );
}

#[test]
fn a_renewed_certificate_is_no_longer_reported_while_its_connections_last() {
    let (mut testbed, now) = (create_clean_testbed(1, 1, 200), SystemTime::now());
    testbed.add_connectors(1).unwrap();
    let issue = |testbed: &Testbed, not_after| {
        reissue_certificate(
            testbed,
            Role::Gateway,
            "gateway.test",
            now - 9 * HOUR,
            not_after,
        );
    };
    issue(&testbed, now + HOUR);
    testbed.connectors[0].start().unwrap();
    testbed.gateways[0].start().unwrap();
    wait_for_status(
        &testbed.connectors[0],
        "/credentials/expiring_peer_count",
        1,
    );
    issue(&testbed, now + 2000 * HOUR);
    wait_for_status(
        &testbed.connectors[0],
        "/credentials/expiring_peer_count",
        0,
    );
}

#[test]
fn the_expiry_of_renewed_certificates_closes_no_peer_and_warns_of_no_vehicle() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    testbed.add_connectors(1).unwrap();
    testbed.configure_peers().unwrap();
    let issue = |testbed: &Testbed, not_before, not_after| {
        for (role, name) in [
            (Role::Vehicle, "ambulance-001"),
            (Role::Gateway, "gateway.test"),
        ] {
            reissue_certificate(testbed, role, name, not_before, not_after);
        }
    };
    let now = SystemTime::now();
    let expiry = now + Duration::from_secs(30);
    issue(&testbed, now - 2 * HOUR, expiry);
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    for gateway in &testbed.gateways {
        wait_until("a poll", || gateway.read_log().contains("a node answers"));
    }
    issue(&testbed, now - HOUR, now + 2000 * HOUR);
    sleep(expiry.duration_since(SystemTime::now()).unwrap() + Duration::from_secs(3));
    wait_until("the expiry", || {
        testbed.connectors[0].read_log().contains("no longer valid")
    });
    assert_delivery(&connection.client, &connection.server);
    for node in testbed.gateways.iter().chain(&testbed.connectors) {
        let log = node.read_log();
        let warnings = ["closing a peer's", "vehicle's certificate is no longer"];
        assert!(!warnings.iter().any(|text| log.contains(text)), "{log}");
    }
}

#[test]
fn a_restart_with_a_renewed_certificate_resets_the_crashed_agents_connections() {
    let mut testbed = start_clean_testbed(1, 1);
    let connection = testbed.connect(0, Service::Records).unwrap();
    assert_delivery(&connection.client, &connection.server);
    // Data in flight would reveal the crash.
    sleep(Duration::from_secs(1));
    testbed.agents[0].kill();
    let renew = "issue --role vehicle --name ambulance-001 --renew";
    run_successfully(&mut create_cert_command(&testbed, renew));
    testbed.agents[0].start().unwrap();
    assert_read_reset(&connection.server);
}

#[test]
fn a_restart_after_a_renewal_resets_the_connections_that_kept_the_old_certificate() {
    let mut testbed = start_clean_testbed(1, 1);
    let connection = testbed.connect(0, Service::Records).unwrap();
    assert_delivery(&connection.client, &connection.server);
    renew_running_agent(&testbed);
    // The gateway records a certificate at its next credential check.
    sleep(Duration::from_secs(2));
    testbed.agents[0].start().unwrap();
    assert_read_reset(&connection.server);
}

#[test]
fn a_restart_with_an_earlier_certificate_resets_the_crashed_agents_connections() {
    let mut testbed = start_clean_testbed(1, 1);
    let earlier_files = ["key", "pem"].map(|extension| {
        let path = testbed
            .directory()
            .join(format!("pki/ambulance-001.{extension}"));
        (fs::read(&path).unwrap(), path)
    });
    // Certificates count their start in seconds.
    sleep(Duration::from_secs(1));
    testbed.agents[0].kill();
    let renew = "issue --role vehicle --name ambulance-001 --renew";
    run_successfully(&mut create_cert_command(&testbed, renew));
    testbed.agents[0].start().unwrap();
    let connection = testbed.connect(0, Service::Records).unwrap();
    assert_delivery(&connection.client, &connection.server);
    // Data in flight would reveal the crash.
    sleep(Duration::from_secs(1));
    testbed.agents[0].kill();
    for (content, path) in earlier_files {
        fs::write(path, content).unwrap();
    }
    testbed.agents[0].start().unwrap();
    assert_read_reset(&connection.server);
}
