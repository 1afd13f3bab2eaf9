//! `trenza cert` and `trenza check`, and revocation and rotation on running processes.

mod distribution;
pub mod enrolment;
mod expiry;
mod files;
mod formats;
mod links;
mod reload;
mod renaming;
mod renewal;
mod restores;
mod revocation;
mod roles;

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use toml::toml;
use trenza_testbed::{Service, Testbed};

use crate::operations::*;

#[test]
fn keys_are_private_and_nothing_is_overwritten_by_accident() {
    let testbed = create_clean_testbed(1, 1, 200);
    let keys =
        ["ca.key", "ambulance-001.key"].map(|name| testbed.directory().join("pki").join(name));
    let read_keys = || keys.each_ref().map(|path| std::fs::read(path).unwrap());
    let original = read_keys();
    for (arguments, expected) in [
        ("init", "exists"),
        ("issue --role vehicle --name ambulance-001", "--renew"),
        ("issue --role vehicle --name ca --renew", "reserved"),
        ("issue --role vehicle --name ../outside", "invalid name"),
        ("revoke --certificate pki/ca.pem", "the authority's own"),
        ("revoke --name ..", "no certificate was issued"),
        ("revoke --name ambulance-002", "no certificate was issued"),
    ] {
        assert_failure(&mut create_cert_command(&testbed, arguments), expected);
    }
    assert_eq!(read_keys(), original);
    for key in &keys {
        assert_eq!(key.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn check_names_the_key_of_an_unusable_credential() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    run_successfully(&mut testbed.agents[0].create_command("check"));
    let gateway = &mut testbed.gateways[0];
    run_successfully(&mut gateway.create_command("check"));
    for (key, path, expected) in [
        ("private_key", "pki/absent.key", "absent.key"),
        (
            "private_key",
            "pki/ambulance-001.key",
            "key tls.private_key",
        ),
        (
            "certificate",
            "pki/ambulance-001.pem",
            "not valid for a gateway",
        ),
    ] {
        let tls = toml::Table::from_iter([(key.to_owned(), path.into())]);
        gateway.merge_config(toml! { tls = tls }).unwrap();
        assert_failure(&mut gateway.create_command("check"), expected);
    }
    assert!(!gateway.state_directory().exists());
}

/// Replaces `pki/NAME.pem` with a certificate for the same key that OpenSSL issues.
fn reissue_with_openssl(testbed: &Testbed, name: &str, common_name: &str, extensions: &[&str]) {
    let mut command = create_openssl_command(
        testbed,
        &format!(
            "req -x509 -config /dev/null -CA ca.pem -CAkey ca.key -key {name}.key -out {name}.pem"
        ),
    );
    command.args(["-subj", &format!("/CN={common_name}")]);
    command.args(extensions.iter().flat_map(|value| ["-addext", value]));
    run_successfully(&mut command);
}

fn create_openssl_command(testbed: &Testbed, arguments: &str) -> Command {
    let mut command = Command::new("openssl");
    command.current_dir(testbed.directory().join("pki"));
    command.args(arguments.split(' '));
    command
}

#[test]
fn check_agrees_with_peers_about_names() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let usage = "extendedKeyUsage=serverAuth";
    reissue_with_openssl(&testbed, "gateway.test", "gateway.test", &[usage]);
    let mut check_gateway = testbed.gateways[0].create_command("check");
    assert_failure(&mut check_gateway, "subject alternative name");
    for name in ["DNS:*.fleet.test", "IP:192.0.2.1", "DNS:gateway.test"] {
        let name = format!("subjectAltName={name}");
        reissue_with_openssl(&testbed, "gateway.test", "node 1", &[usage, &name]);
        run_successfully(&mut check_gateway);
    }
    testbed.start().unwrap();
    testbed.connect(0, Service::Monitor).unwrap();
    for name in ["Vehicle 1", ".hidden"] {
        reissue_with_openssl(
            &testbed,
            "ambulance-001",
            name,
            &["extendedKeyUsage=clientAuth"],
        );
        assert_failure(&mut testbed.agents[0].create_command("check"), name);
    }
}

#[test]
fn check_names_a_version_1_revocation_list() {
    let testbed = create_clean_testbed(1, 1, 200);
    let pki = testbed.directory().join("pki");
    let config = "[ca]\ndefault_ca=own\n[own]\ndatabase=index\ndefault_md=sha256\n";
    std::fs::write(pki.join("openssl.cnf"), config).unwrap();
    std::fs::write(pki.join("index"), "").unwrap();
    let arguments =
        "ca -config openssl.cnf -gencrl -crldays 1 -cert ca.pem -keyfile ca.key -out ca.crl";
    run_successfully(&mut create_openssl_command(&testbed, arguments));
    assert_failure(
        &mut testbed.gateways[0].create_command("check"),
        "key tls.revocation_list",
    );
}

#[test]
fn appended_revocation_lists_apply_and_survive_the_next_revocation() {
    let testbed = create_clean_testbed(1, 2, 200);
    let path = testbed.directory().join("pki/ca.crl");
    let older = std::fs::read_to_string(&path).unwrap();
    run_successfully(&mut create_cert_command(
        &testbed,
        "revoke --name ambulance-001",
    ));
    let newer = std::fs::read_to_string(&path).unwrap();
    let mut check = testbed.agents[0].create_command("check");

    let der = create_openssl_command(&testbed, "crl -in ca.crl -outform DER").output();
    std::fs::write(&path, [older.as_bytes(), &der.unwrap().stdout].concat()).unwrap();
    assert_failure(&mut check, "binary data");
    let utf16 = Vec::from_iter(newer.encode_utf16().flat_map(u16::to_le_bytes));
    std::fs::write(&path, [older.as_bytes(), &utf16].concat()).unwrap();
    assert_failure(&mut check, "UTF-16");
    for (from, to) in [
        ("X509 CRL", "CRL"),
        ("-----BEGIN X509 CRL-----", ""),
        ("-----", "----"),
    ] {
        std::fs::write(&path, older.clone() + &newer.replace(from, to)).unwrap();
        assert_failure(&mut check, "base64 data");
    }
    std::fs::write(&path, &newer).unwrap();
    let explained = run_successfully(&mut create_openssl_command(
        &testbed,
        "crl -in ca.crl -text",
    ));
    let authority = std::fs::read_to_string(path.with_extension("pem")).unwrap();
    std::fs::write(&path, authority + &older + &explained).unwrap();
    assert_failure(&mut check, "Revoked");
    for separator in ["", "\r\n\u{feff}", "\n \t", "\nnewer: ", "\n"] {
        std::fs::write(&path, [older.trim_end(), separator, &newer].concat()).unwrap();
        assert_failure(&mut check, "Revoked");
    }
    run_successfully(&mut create_cert_command(
        &testbed,
        "revoke --name ambulance-002",
    ));
    assert_failure(&mut check, "Revoked");
}

#[test]
fn a_revocation_list_applies_if_it_appears_after_the_start_or_beside_an_unusable_key() {
    for is_list_late in [true, false] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let pki = testbed.directory().join("pki");
        let [list, newer] = ["ca.crl", "newer.crl"].map(|name| pki.join(name));
        let older = std::fs::read(&list).unwrap();
        run_successfully(&mut create_cert_command(
            &testbed,
            "revoke --name ambulance-001",
        ));
        std::fs::rename(&list, &newer).unwrap();
        if !is_list_late {
            std::fs::write(&list, older).unwrap();
        }
        testbed.start().unwrap();
        let connection = testbed.connect(0, Service::Monitor).unwrap();
        if !is_list_late {
            std::fs::copy(pki.join("ambulance-001.key"), pki.join("gateway.test.key")).unwrap();
        }
        std::fs::rename(newer, list).unwrap();
        assert_read_reset(&connection.server);
    }
}

#[test]
fn a_gateway_with_unusable_credential_files_reaches_a_restarted_connector() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.add_connectors(1).unwrap();
    testbed.start().unwrap();
    std::fs::remove_file(testbed.directory().join("pki/gateway.test.key")).unwrap();
    testbed.connectors[0].start().unwrap();
    wait_until("a connection", || {
        testbed.connect(0, Service::Monitor).is_ok()
    });
}

#[test]
fn check_warns_of_an_exposed_key_and_a_missing_revocation_list() {
    let testbed = create_clean_testbed(1, 1, 200);
    let read_warnings = || {
        let output = testbed.agents[0].create_command("check").output().unwrap();
        assert!(output.status.success());
        String::from_utf8(output.stderr).unwrap()
    };
    assert_eq!(read_warnings(), "");
    let pki = testbed.directory().join("pki");
    let mode = PermissionsExt::from_mode(0o644);
    std::fs::set_permissions(pki.join("ambulance-001.key"), mode).unwrap();
    std::fs::remove_file(pki.join("ca.crl")).unwrap();
    let warnings = read_warnings();
    assert!(warnings.contains("mode 644") && warnings.contains("revoked peers are accepted"));
}

#[test]
fn revocation_closes_one_vehicle_until_it_gets_a_new_certificate() {
    let testbed = start_clean_testbed(1, 2);
    let [revoked, other] = [0, 1].map(|index| testbed.connect(index, Service::Monitor).unwrap());
    run_successfully(&mut create_cert_command(
        &testbed,
        "revoke --name ambulance-001",
    ));
    assert_read_reset(&revoked.server);
    assert_read_reset(&revoked.client);
    let agent = &testbed.agents[0];
    wait_until("a refused handshake", || {
        agent.read_log().contains("TLS alert CertificateRevoked")
    });
    wait_until("the reason in the status", || {
        let report = run_successfully(&mut agent.create_command("status"));
        let mut lines = report.lines();
        lines.any(|line| line.starts_with("Connecting after: ") && line.contains("Revoked"))
    });
    assert_failure(&mut agent.create_command("check"), "Revoked");
    assert_delivery(&other.client, &other.server);

    let renew = "issue --role vehicle --name ambulance-001 --renew";
    run_successfully(&mut create_cert_command(&testbed, renew));
    wait_until("a connection", || {
        testbed.connect(0, Service::Monitor).is_ok()
    });
}

#[test]
fn a_rotated_gateway_certificate_takes_over_from_a_revoked_one() {
    let testbed = start_clean_testbed(1, 1);
    let old = testbed.connect(0, Service::Monitor).unwrap();
    let directory = testbed.directory();
    std::fs::copy(
        directory.join("pki/gateway.test.pem"),
        directory.join("old.pem"),
    )
    .unwrap();
    let renew = "issue --role gateway --name gateway.test --renew";
    run_successfully(&mut create_cert_command(&testbed, renew));
    wait_until("a reload", || {
        testbed.gateways[0].read_log().contains("reloaded")
    });
    assert_delivery(&old.client, &old.server);

    run_successfully(&mut create_cert_command(
        &testbed,
        "revoke --certificate old.pem",
    ));
    assert_read_reset(&old.client);
    wait_until("a connection", || {
        testbed.connect(0, Service::Monitor).is_ok()
    });
}

#[test]
fn cluster_secrets_are_validated_and_tls_secrets_are_logged_only_on_request() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let [secret, key_log] = ["ticket-secret", "keys"].map(|name| testbed.directory().join(name));
    let secrets = toml! {
        ticket_secret_file = "ticket-secret"
        load_balancer_key = "000102030405060708090a0b0c0d0e0f"
    };
    testbed.gateways[0].merge_config(secrets).unwrap();
    std::fs::write(&secret, "short").unwrap();
    assert_failure(
        &mut testbed.gateways[0].create_command("gateway"),
        "has 5 bytes, expected 32",
    );
    std::fs::write(&secret, generate_bytes(32)).unwrap();
    testbed.gateways[0].start().unwrap();

    let agent = &mut testbed.agents[0];
    for options in [&[][..], &["--key-log"]] {
        agent.kill();
        let mut command = agent.create_command("agent");
        command.args(options).env("SSLKEYLOGFILE", &key_log);
        let log_length = agent.read_log().len();
        agent.process = Some(agent.spawn_logged(&mut command).unwrap());
        wait_until("a connection", || {
            agent.read_log()[log_length..].contains("connected")
        });
        let keys = std::fs::read_to_string(&key_log).unwrap_or_default();
        assert_eq!(
            keys.contains("CLIENT_TRAFFIC_SECRET_0"),
            !options.is_empty()
        );
    }
}

#[test]
fn configured_limit_refuses_further_connections_of_a_vehicle() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.gateways[0]
        .merge_config(toml::toml! { limits = { max_connections_per_identity = 1 } })
        .unwrap();
    testbed.start().unwrap();
    wait_until("a refusal", || {
        testbed.agents[0].read_log().contains("CONNECTION_REFUSED")
    });
    wait_for_status(&testbed.gateways[0], "/vehicles/0/connection_count", 1);
}
