//! A bad credential file never replaces a working one, and postpones no other change.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use toml::toml;
use trenza::{ClientConfig, Endpoint};
use trenza_proto::tls::encode_pem_sections;
use trenza_testbed::{Service, Testbed};

use super::files::*;
use crate::operations::*;

const REFUSAL: &str = "the previous ones stay in use";

/// Asserts that a new agent process completes a full handshake with the gateway.
fn assert_new_agent_connects(testbed: &mut Testbed, index: usize) {
    testbed.agents[index].start().unwrap();
    testbed.connect(index, Service::Monitor).unwrap();
}

#[test]
fn a_list_with_a_bad_signature_is_refused_and_closes_nothing() {
    let mut testbed = start_clean_testbed(1, 2);
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    let mut list = read_files(&testbed, &["pki/ca.crl"]).into_bytes();
    let index = (0..list.len() - 40).rfind(|index| list[*index].is_ascii_alphabetic());
    list[index.unwrap()] ^= b'a' ^ b'A';
    replace_file(&testbed, "pki/ca.crl", str::from_utf8(&list).unwrap());
    for node in [&testbed.gateways[0], &testbed.agents[0]] {
        wait_for_log(node, REFUSAL);
        assert_failure(&mut node.create_command("check"), "key tls.revocation_list");
    }
    assert_delivery(&connection.client, &connection.server);
    let mut revoke = create_cert_command(&testbed, "revoke --name ambulance-002");
    assert_failure(&mut revoke, "cannot extend");

    // The saved list outlasts a restart. Without one, nothing says who is revoked.
    testbed.gateways[0].start().unwrap();
    assert_new_agent_connects(&mut testbed, 1);
    testbed.agents[1].kill();
    fs::remove_dir_all(testbed.agents[1].state_directory()).unwrap();
    assert_failure(
        &mut testbed.agents[1].create_command("agent"),
        "revocation list",
    );
}

#[test]
fn a_gateway_keeps_its_certificate_when_peers_would_refuse_the_new_one() {
    for arguments in [
        "--role connector --name new",
        "--role gateway --name new",
        "--role gateway --name gateway.test --directory other",
    ] {
        let mut testbed = start_clean_testbed(1, 2);
        let connection = testbed.connect(0, Service::Monitor).unwrap();
        // After a reload, the gateway has seen the vehicle.
        run_cert(&testbed, "issue --role gateway --name gateway.test --renew");
        wait_for_log(&testbed.gateways[0], "reloaded the credentials");
        run_cert(&testbed, "init --directory other");
        run_cert(&testbed, &format!("issue {arguments}"));
        let is_foreign = arguments.contains("other");
        let source = ["pki/new", "other/gateway.test"][usize::from(is_foreign)];
        copy_pair(&testbed, source, "pki/gateway.test");
        wait_for_log(&testbed.gateways[0], "own certificate is not valid");
        assert_new_agent_connects(&mut testbed, 1);
        assert_delivery(&connection.client, &connection.server);
    }
}

#[test]
fn an_agent_keeps_its_certificate_when_the_new_name_is_not_a_vehicles() {
    let testbed = start_clean_testbed(1, 1);
    let options = "-CA ca.pem -CAkey ca.key -subj /CN=.hidden -addext extendedKeyUsage=clientAuth";
    create_openssl_pair(&testbed, "pki", "new", options);
    copy_pair(&testbed, "pki/new", "pki/ambulance-001");
    wait_for_log(&testbed.agents[0], "must not start with");
    testbed.connect(0, Service::Monitor).unwrap();
}

#[test]
fn a_wrong_authority_file_closes_nothing_and_postpones_no_revocation() {
    let testbed = start_clean_testbed(1, 2);
    let [revoked, other] = [0, 1].map(|index| testbed.connect(index, Service::Monitor).unwrap());
    fs::create_dir(testbed.directory().join("signer")).unwrap();
    copy_pair(&testbed, "pki/ca", "signer/ca");
    replace_file(
        &testbed,
        "signer/ca.crl",
        &read_files(&testbed, &["pki/ca.crl"]),
    );
    run_cert(&testbed, "init --directory other");
    replace_file(
        &testbed,
        "pki/ca.pem",
        &read_files(&testbed, &["other/ca.pem"]),
    );
    wait_for_log(&testbed.gateways[0], "pki/ca.pem: with this file");
    run_cert(
        &testbed,
        "revoke --directory signer --certificate pki/ambulance-001.pem",
    );
    replace_file(
        &testbed,
        "pki/ca.crl",
        &read_files(&testbed, &["signer/ca.crl"]),
    );
    assert_read_reset(&revoked.server);
    assert_delivery(&other.client, &other.server);
}

#[test]
fn a_missing_list_postpones_no_renewal() {
    let testbed = start_clean_testbed(1, 1);
    fs::remove_file(testbed.directory().join("pki/ca.crl")).unwrap();
    wait_for_log(&testbed.gateways[0], REFUSAL);
    run_cert(
        &testbed,
        "issue --role gateway --name gateway.test --renew --validity-days 1",
    );
    wait_until("the new certificate", || {
        let status = get_status(&testbed.gateways[0]);
        status["credentials"]["expires_in_s"].as_i64().unwrap() <= 86_400
    });
}

#[test]
fn sighup_applies_the_configuration_despite_an_unusable_credential_file() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.add_connectors(1).unwrap();
    testbed.start().unwrap();
    copy_pair(&testbed, "pki/ca", "moved");
    fs::remove_file(testbed.directory().join("pki/ca.pem")).unwrap();
    for nodes in [
        &mut testbed.gateways,
        &mut testbed.connectors,
        &mut testbed.agents,
    ] {
        (nodes[0].merge_config(toml! { tls = { ca = "moved.pem" } })).unwrap();
        nodes[0].send_signal(Signal::HUP).unwrap();
        wait_for_log(&nodes[0], "only at a restart keys={\"tls\"}");
        wait_for_log(&nodes[0], "reload failed");
    }
}

#[test]
fn sighup_reads_the_ticket_secret() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    replace_file(&testbed, "ticket-secret", &"a".repeat(32));
    (testbed.gateways[0].merge_config(toml! { ticket_secret_file = "ticket-secret" })).unwrap();
    testbed.start().unwrap();
    for (length, expected) in [(5, "has 5 bytes"), (32, "reloaded")] {
        replace_file(&testbed, "ticket-secret", &"b".repeat(length));
        testbed.gateways[0].send_signal(Signal::HUP).unwrap();
        wait_for_log(&testbed.gateways[0], expected);
        testbed.connect(0, Service::Monitor).unwrap();
    }
}

#[test]
fn the_issuer_of_the_own_certificate_can_be_removed_unless_it_is_the_newest_authority() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    create_openssl_authority(&testbed, "newer", "-subj /CN=Newer");
    let tls = toml! { tls = { ca = "trusted.pem" } };
    testbed.gateways[0].merge_config(tls).unwrap();
    let both = read_files(&testbed, &["pki/ca.pem", "newer/ca.pem"]);
    replace_file(&testbed, "trusted.pem", &both);
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    replace_file(
        &testbed,
        "trusted.pem",
        &read_files(&testbed, &["newer/ca.pem"]),
    );
    assert_read_reset(&connection.server);

    // An outdated file, from before the gateway's authority was added.
    replace_file(&testbed, "trusted.pem", &both);
    let options = "-CA ca.pem -CAkey ca.key -subj /CN=gateway.test -addext extendedKeyUsage=serverAuth \
                   -addext subjectAltName=DNS:gateway.test";
    create_openssl_pair(&testbed, "newer", "own", options);
    copy_pair(&testbed, "newer/own", "pki/gateway.test");
    testbed.gateways[0].start().unwrap();
    replace_file(
        &testbed,
        "trusted.pem",
        &read_files(&testbed, &["pki/ca.pem"]),
    );
    wait_for_log(&testbed.gateways[0], "trusted.pem: with this file");
}

#[test]
fn a_second_agent_with_the_name_and_its_own_certificate_resets_nothing_in_an_outage() {
    assert_second_agent_resets_nothing(true);
}

#[test]
fn the_first_start_of_a_second_agent_with_the_name_resets_nothing_in_an_outage() {
    assert_second_agent_resets_nothing(false);
}

fn assert_second_agent_resets_nothing(is_restart: bool) {
    let mut testbed = create_clean_testbed(1, 2, 200);
    copy_pair(&testbed, "pki/ambulance-001", "first");
    run_cert(
        &testbed,
        "issue --role vehicle --name ambulance-001 --renew",
    );
    copy_pair(&testbed, "pki/ambulance-001", "pki/ambulance-002");
    copy_pair(&testbed, "first", "pki/ambulance-001");
    testbed.gateways[0].start().unwrap();
    if is_restart {
        assert_new_agent_connects(&mut testbed, 1);
        // The gateway records a certificate at its next credential check.
        sleep(Duration::from_secs(2));
    }
    testbed.agents[0].start().unwrap();
    let connection = testbed.connect(0, Service::Records).unwrap();
    testbed
        .network
        .set_outage(0, 0, &trenza_emulator::Direction::BOTH);
    assert_new_agent_connects(&mut testbed, 1);
    // A liveness check would end within 5 s.
    sleep(Duration::from_secs(7));
    testbed.network.set_outage(0, 0, &[]);
    assert_delivery(&connection.client, &connection.server);
}

/// SIGHUP applies the configuration after `reload_credentials`, which therefore must not wait for the state
/// directory's disk. The periodic check runs only while this test awaits.
#[tokio::test]
async fn only_the_periodic_check_saves_a_reloaded_list() {
    let testbed = create_clean_testbed(1, 1, 200);
    let files = build_vehicle_files(&testbed);
    let mut config = ClientConfig::new([testbed.get_gateway_address(0)], "gateway.test", files);
    config.state_directory = Some(testbed.directory().join("library"));
    let endpoint = Endpoint::client(config).unwrap();
    run_cert(&testbed, "revoke --name gateway.test");
    let is_saved = || {
        read_files(&testbed, &["library/applied-revocations.crl"])
            == read_files(&testbed, &["pki/ca.crl"])
    };
    endpoint.reload_credentials().unwrap();
    assert!(!is_saved());
    let wait_until_saved = async {
        while !is_saved() {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    (tokio::time::timeout(trenza_testbed::WAIT_TIMEOUT, wait_until_saved).await).unwrap();
}

#[test]
fn a_process_restarts_with_its_saved_certificates_if_their_files_are_unusable() {
    let mut testbed = start_clean_testbed(1, 1);
    let other_certificate = read_files(&testbed, &["pki/gateway.test.pem"]);
    for (path, text) in [
        ("pki/ambulance-001.pem", other_certificate.as_str()),
        ("pki/gateway.test.pem", "damaged"),
        ("pki/ca.pem", ""),
    ] {
        replace_file(&testbed, path, text);
        testbed.gateways[0].start().unwrap();
        assert_new_agent_connects(&mut testbed, 0);
        wait_for_log(&testbed.agents[0], REFUSAL);
        assert_failure(&mut testbed.agents[0].create_command("check"), "key tls");
    }
    testbed.agents[0].kill();
    fs::remove_file(testbed.directory().join("pki/ambulance-001.pem")).unwrap();
    assert_failure(&mut testbed.agents[0].create_command("agent"), "pki/");
}

/// The certificate at `path`, with one other bit in its signature, or in the key of an authority.
fn damage_certificate(testbed: &Testbed, path: &str) -> String {
    /// Precedes a P-256 public key in a certificate.
    const KEY_HEADER: &[u8] = b"\x03\x42\x00\x04";
    let certificate = CertificateDer::from_pem_file(testbed.directory().join(path));
    let mut der = certificate.unwrap().to_vec();
    let key_index = der.windows(4).position(|bytes| bytes == KEY_HEADER);
    let index = match path.ends_with("/ca.pem") {
        true => key_index.unwrap() + 20,
        false => der.len() - 5,
    };
    der[index] ^= 1;
    encode_pem_sections("CERTIFICATE", &[der])
}

#[test]
fn a_process_restarts_with_its_saved_certificates_if_a_bit_of_their_files_has_changed() {
    let mut testbed = start_clean_testbed(1, 1);
    for path in [
        "pki/ambulance-001.pem",
        "pki/gateway.test.pem",
        "pki/ca.pem",
    ] {
        replace_file(&testbed, path, &damage_certificate(&testbed, path));
        testbed.gateways[0].start().unwrap();
        // The second start needs the saved copy as well.
        for _ in 0..2 {
            assert_new_agent_connects(&mut testbed, 0);
        }
        wait_for_log(&testbed.agents[0], REFUSAL);
    }
}

#[test]
fn a_second_authority_can_be_repaired_but_not_damaged() {
    let mut testbed = start_clean_testbed(1, 1);
    run_cert(&testbed, "init --directory other");
    let intact = read_files(&testbed, &["pki/ca.pem", "other/ca.pem"]);
    let damaged =
        read_files(&testbed, &["pki/ca.pem"]) + &damage_certificate(&testbed, "other/ca.pem");
    replace_file(&testbed, "pki/ca.pem", &damaged);
    testbed.gateways[0].start().unwrap();
    replace_file(&testbed, "pki/ca.pem", &intact);
    run_cert(
        &testbed,
        "issue --role vehicle --name ambulance-001 --directory other",
    );
    copy_pair(&testbed, "other/ambulance-001", "pki/ambulance-001");
    testbed.gateways[0].start().unwrap();
    assert_new_agent_connects(&mut testbed, 0);

    replace_file(&testbed, "pki/ca.pem", &damaged);
    wait_for_log(&testbed.gateways[0], "a damaged copy of an authority");
    assert_failure(
        &mut testbed.gateways[0].create_command("check"),
        "key tls.ca",
    );
    assert_new_agent_connects(&mut testbed, 0);
    testbed.gateways[0].start().unwrap();
    assert_new_agent_connects(&mut testbed, 0);
}
