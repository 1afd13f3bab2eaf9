//! Certificate roles and revocation between vehicles, gateways and a connector.

use std::fs;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde_json::json;
use toml::toml;
use trenza_testbed::{Node, Service, Testbed};
use trenza_wire::connector::{Certificate, GatewayRequest, RelayHeader, VehicleStreamId};
use trenza_wire::protocol::write_message;

use super::{create_connector_testbed, start_connector_testbed};
use crate::operations::*;

fn use_vehicle_certificate(node: &mut Node) {
    let tls = toml! {
        [tls]
        certificate = "pki/ambulance-001.pem"
        private_key = "pki/ambulance-001.key"
    };
    node.merge_config(tls).unwrap();
}

fn assert_handshake_refused(mut testbed: Testbed) {
    testbed.connectors[0].start().unwrap();
    testbed.gateways[0].start().unwrap();
    wait_until("a refused handshake", || {
        let error = get_status(&testbed.gateways[0])["connectors"][0]["last_error"].to_string();
        error.contains("UnsupportedCertificate")
    });
    assert_eq!(get_status(&testbed.connectors[0])["gateway_count"], 0);
}

#[test]
fn a_vehicle_certificate_cannot_act_as_a_connector() {
    let mut testbed = create_connector_testbed(1, 1);
    run_successfully(&mut testbed.connectors[0].create_command("check"));
    use_vehicle_certificate(&mut testbed.connectors[0]);
    assert_failure(
        &mut testbed.connectors[0].create_command("check"),
        "not valid for a connector",
    );
    assert_handshake_refused(testbed);
}

#[test]
fn a_vehicle_certificate_cannot_connect_to_a_connector() {
    let mut testbed = create_connector_testbed(1, 1);
    use_vehicle_certificate(&mut testbed.gateways[0]);
    assert_handshake_refused(testbed);
}

/// An open bug (journal/gateway-key-as-any-vehicle.md). The vehicle is not running, and its key is not read.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the service got a connection without the vehicle's key")]
async fn known_issue_a_gateways_key_opens_no_connection_for_an_absent_vehicle() {
    let mut testbed = create_connector_testbed(1, 1);
    testbed.connectors[0].start().unwrap();
    let pki = testbed.directory().join("pki");
    let credentials = trenza::CredentialFiles {
        ca: pki.join("ca.pem"),
        certificate: pki.join("gateway.test.pem"),
        private_key: pki.join("gateway.test.key"),
        revocation_list: None,
    };
    let address = testbed.get_connector_address(0);
    let mut config = trenza::ClientConfig::new([address], "connector", credentials);
    config.roles = trenza_proto::tls::PeerRoles::GatewayToConnector;
    let endpoint = trenza::Endpoint::client(config).unwrap();
    let connection = endpoint.connect(trenza::Class::Realtime).await.unwrap();
    let certificate = CertificateDer::from_pem_file(pki.join("ambulance-001.pem")).unwrap();
    let request = json!({ "type": "tcp", "service": Service::Monitor.name(), "class": "realtime" });
    let header = GatewayRequest::Relay(RelayHeader {
        certificates: vec![Certificate(certificate.to_vec())],
        address,
        id: VehicleStreamId {
            connection: 0,
            stream: 0,
        },
        request: serde_json::from_value(request).unwrap(),
        confirms_vehicle: false,
    });
    let (mut send, _receive) = connection.open_bi().await.unwrap();
    write_message(&mut send, &header).await.unwrap();
    send.write_all(b"sample").await.unwrap();
    assert!(
        testbed.accept(Service::Monitor).is_err(),
        "the service got a connection without the vehicle's key"
    );
}

#[test]
fn the_connector_resets_a_revoked_vehicle_that_the_gateway_still_accepts() {
    let mut testbed = create_clean_testbed(1, 2, 200);
    testbed.add_connectors(1).unwrap();
    let directory = testbed.directory();
    fs::copy(directory.join("pki/ca.crl"), directory.join("stale.crl")).unwrap();
    testbed.gateways[0]
        .merge_config(toml! { tls = { revocation_list = "stale.crl" } })
        .unwrap();
    testbed.start().unwrap();
    let [revoked, other] = [0, 1].map(|index| testbed.connect(index, Service::Monitor).unwrap());
    run_successfully(&mut create_cert_command(
        &testbed,
        "revoke --name ambulance-001",
    ));
    assert_read_reset(&revoked.server);
    assert_read_reset(&revoked.client);
    assert!(testbed.connect(0, Service::Monitor).is_err());
    assert_eq!(
        get_status(&testbed.connectors[0])["services"][0]["opened_count"],
        2
    );
    assert_delivery(&other.client, &other.server);
}

#[test]
fn a_connection_moves_to_a_renewed_certificate_and_outlives_the_old_one() {
    let testbed = start_connector_testbed(2, 1);
    let connections =
        [Service::Monitor, Service::Records].map(|service| testbed.connect(0, service).unwrap());
    let directory = testbed.directory();
    fs::copy(
        directory.join("pki/ambulance-001.pem"),
        directory.join("old.pem"),
    )
    .unwrap();
    run_successfully(&mut create_cert_command(
        &testbed,
        "issue --role vehicle --name ambulance-001 --renew",
    ));
    for index in 0..connections.len() {
        wait_until("a move", || {
            get_status(&testbed.agents[0])["forwards"][index]["resumable"]["move_count"] != 0
        });
    }
    run_successfully(&mut create_cert_command(
        &testbed,
        "revoke --certificate old.pem",
    ));
    wait_until("the revocation", || {
        testbed.connectors[0].read_log().contains("no longer valid")
    });
    for connection in &connections {
        assert_delivery(&connection.client, &connection.server);
        assert_delivery(&connection.server, &connection.client);
    }
}

#[test]
fn the_connector_resets_a_connection_whose_renewed_certificate_is_revoked() {
    let mut testbed = create_connector_testbed(1, 1);
    let directory = testbed.directory();
    fs::copy(directory.join("pki/ca.crl"), directory.join("stale.crl")).unwrap();
    let tls = toml! { tls = { revocation_list = "stale.crl" } };
    testbed.gateways[0].merge_config(tls).unwrap();
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    let renew = "issue --role vehicle --name ambulance-001 --renew";
    run_successfully(&mut create_cert_command(&testbed, renew));
    wait_until("a move", || {
        get_status(&testbed.agents[0])["forwards"][0]["resumable"]["move_count"] != 0
    });
    assert_delivery(&connection.client, &connection.server);
    let revoke = "revoke --certificate pki/ambulance-001.pem";
    run_successfully(&mut create_cert_command(&testbed, revoke));
    assert_read_reset(&connection.server);
}

#[test]
fn a_connection_outlives_the_connectors_old_certificate() {
    let testbed = start_connector_testbed(1, 1);
    let connection = testbed.connect(0, Service::Records).unwrap();
    let directory = testbed.directory();
    fs::copy(
        directory.join("pki/connector.test.pem"),
        directory.join("old.pem"),
    )
    .unwrap();
    for arguments in [
        "issue --role connector --name connector.test --renew",
        "revoke --certificate old.pem",
    ] {
        run_successfully(&mut create_cert_command(&testbed, arguments));
    }
    wait_until("a new attachment", || {
        get_status(&testbed.gateways[0])["services"][1]["opened_count"] != 1
    });
    assert_delivery(&connection.client, &connection.server);
    assert_delivery(&connection.server, &connection.client);
}
