//! No accident with a revocation list reinstates a vehicle, and each list applies to its own authority.

use std::fs;

use trenza_testbed::{Service, Testbed};

use super::files::*;
use crate::operations::*;

/// Restarts the first agent, and waits until the gateway has refused it as revoked.
#[track_caller]
fn assert_vehicle_revoked(testbed: &mut Testbed) {
    testbed.agents[0].kill();
    let log_length = testbed.agents[0].read_log().len();
    testbed.agents[0].start().unwrap();
    wait_until("a refusal", || {
        testbed.agents[0].read_log()[log_length..].contains("CertificateRevoked")
    });
}

#[test]
fn a_revocation_outlasts_an_older_list_a_missing_one_and_restarts() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let older = read_files(&testbed, &["pki/ca.crl"]);
    run_cert(&testbed, "revoke --name ambulance-001");
    testbed.gateways[0].start().unwrap();
    replace_file(&testbed, "pki/ca.crl", &older);
    wait_for_log(&testbed.gateways[0], "reloaded the credentials");
    assert_vehicle_revoked(&mut testbed);

    fs::remove_file(testbed.directory().join("pki/ca.crl")).unwrap();
    testbed.gateways[0].start().unwrap();
    assert_vehicle_revoked(&mut testbed);
    let check = testbed.gateways[0]
        .create_command("check")
        .output()
        .unwrap();
    assert!(String::from_utf8_lossy(&check.stderr).contains("stay in force"));

    // The authority is restored from a backup, and signs a later list.
    replace_file(&testbed, "pki/ca.crl", &older);
    run_cert(&testbed, "issue --role vehicle --name other");
    run_cert(&testbed, "revoke --name other");
    testbed.gateways[0].start().unwrap();
    assert_vehicle_revoked(&mut testbed);
}

#[test]
fn a_later_list_lifts_a_hold() {
    check_lifted_hold("", true);
}

#[test]
fn a_later_list_without_a_number_lifts_a_hold() {
    check_lifted_hold("", false);
}

#[test]
fn a_later_list_lifts_a_hold_although_it_omits_another_entry() {
    check_lifted_hold(
        "R\t200101000000Z\t190101000000Z\t1234\tunknown\t/CN=expired\n",
        true,
    );
}

/// The vehicle's certificate is `other/own.pem`, of the OpenSSL authority in `other`.
fn create_openssl_testbed() -> Testbed {
    let testbed = create_clean_testbed(1, 1, 200);
    create_openssl_authority(&testbed, "other", "-subj /CN=Other");
    let options =
        "-CA ca.pem -CAkey ca.key -subj /CN=ambulance-001 -addext extendedKeyUsage=clientAuth";
    create_openssl_pair(&testbed, "other", "own", options);
    copy_pair(&testbed, "other/own", "pki/ambulance-001");
    replace_file(
        &testbed,
        "pki/ca.pem",
        &read_files(&testbed, &["pki/ca.pem", "other/ca.pem"]),
    );
    testbed
}

fn publish_list(testbed: &Testbed) {
    run_openssl_authority(testbed, "other", "-gencrl -crldays 1 -out ca.crl");
    replace_file(
        testbed,
        "pki/ca.crl",
        &read_files(testbed, &["other/ca.crl"]),
    );
}

#[test]
fn a_later_hold_does_not_make_a_revocation_liftable() {
    let mut testbed = create_openssl_testbed();
    for reason in [Some("keyCompromise"), Some("certificateHold"), None] {
        replace_file(&testbed, "other/index", "");
        if let Some(reason) = reason {
            run_openssl_authority(
                &testbed,
                "other",
                &format!("-revoke own.pem -crl_reason {reason}"),
            );
        }
        publish_list(&testbed);
        testbed.gateways[0].start().unwrap();
        let list = read_files(&testbed, &["other/ca.crl"]);
        let path = testbed.gateways[0]
            .state_directory()
            .join("applied-revocations.crl");
        wait_until("the saved list", || {
            std::fs::read_to_string(&path).is_ok_and(|text| text.contains(&list))
        });
        assert_vehicle_revoked(&mut testbed);
        testbed.gateways[0].kill();
    }
}

/// The first list has a hold and the entries of `index`, an OpenSSL database. The second has none.
fn check_lifted_hold(index: &str, has_numbers: bool) {
    let mut testbed = create_openssl_testbed();
    replace_file(&testbed, "other/index", index);
    if !has_numbers {
        let config = read_files(&testbed, &["other/openssl.cnf"]).replace("crlnumber=number\n", "");
        replace_file(&testbed, "other/openssl.cnf", &config);
    }
    run_openssl_authority(
        &testbed,
        "other",
        "-revoke own.pem -crl_reason certificateHold",
    );
    publish_list(&testbed);
    testbed.gateways[0].start().unwrap();
    assert_vehicle_revoked(&mut testbed);
    replace_file(&testbed, "other/index", "");
    if !has_numbers {
        // `thisUpdate` has a resolution of one second.
        std::thread::sleep(std::time::Duration::from_secs(1));
    }
    publish_list(&testbed);
    testbed.start().unwrap();
    testbed.connect(0, Service::Monitor).unwrap();
}

#[test]
fn revoke_covers_a_certificate_whose_record_was_lost() {
    for is_renewed in [false, true] {
        let testbed = create_clean_testbed(1, 1, 200);
        fs::remove_dir_all(testbed.directory().join("pki/issued")).unwrap();
        copy_pair(&testbed, "pki/ambulance-001", "stolen");
        if is_renewed {
            run_cert(
                &testbed,
                "issue --role vehicle --name ambulance-001 --renew",
            );
        }
        run_cert(&testbed, "revoke --name ambulance-001");
        copy_pair(&testbed, "stolen", "pki/ambulance-001");
        assert_failure(&mut testbed.agents[0].create_command("check"), "Revoked");
    }
}

#[test]
fn a_revoked_intermediate_authority_in_the_ca_file_is_not_trusted() {
    let testbed = create_clean_testbed(1, 1, 200);
    create_openssl_authority(&testbed, "root", "-subj /CN=Root");
    for (name, issuer) in [("upper", "root"), ("lower", "upper")] {
        let options = format!("-subj /CN={name} -CA ../{issuer}/ca.pem -CAkey ../{issuer}/ca.key");
        create_openssl_authority(&testbed, name, &options);
    }
    let options =
        "-CA ca.pem -CAkey ca.key -subj /CN=ambulance-001 -addext extendedKeyUsage=clientAuth";
    create_openssl_pair(&testbed, "lower", "own", options);
    copy_pair(&testbed, "lower/own", "pki/ambulance-001");
    let chain = read_files(&testbed, &["lower/ca.pem", "upper/ca.pem", "root/ca.pem"]);
    replace_file(&testbed, "pki/ca.pem", &chain);
    let mut check = testbed.agents[0].create_command("check");
    run_successfully(&mut check);
    run_openssl_authority(&testbed, "root", "-revoke ../upper/ca.pem");
    run_openssl_authority(&testbed, "root", "-gencrl -crldays 1 -out ../pki/ca.crl");
    assert_failure(&mut check, "Revoked");
}

#[test]
fn the_list_of_a_new_authority_does_not_replace_that_of_the_old_one() {
    let mut testbed = start_clean_testbed(1, 1);
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    run_cert(&testbed, "revoke --name ambulance-001");
    assert_read_reset(&connection.server);
    let saved = testbed.gateways[0]
        .state_directory()
        .join("applied-revocations.crl");
    let list = read_files(&testbed, &["pki/ca.crl"]);
    wait_until("the saved list", || {
        fs::read_to_string(&saved).is_ok_and(|text| text == list)
    });
    run_cert(&testbed, "init --directory next");
    replace_file(
        &testbed,
        "pki/ca.pem",
        &read_files(&testbed, &["pki/ca.pem", "next/ca.pem"]),
    );
    replace_file(
        &testbed,
        "pki/ca.crl",
        &read_files(&testbed, &["next/ca.crl"]),
    );
    testbed.gateways[0].start().unwrap();
    assert_vehicle_revoked(&mut testbed);
}

#[test]
fn authorities_with_one_name_have_separate_lists() {
    let testbed = create_clean_testbed(1, 2, 200);
    let authority = read_files(&testbed, &["pki/ca.pem"]);
    for (directory, name) in [("old", "ambulance-001"), ("new", "ambulance-002")] {
        create_openssl_authority(&testbed, directory, "-subj /CN=Fleet");
        let options = format!(
            "-CA ca.pem -CAkey ca.key -set_serial 7 -subj /CN={name} -addext extendedKeyUsage=clientAuth"
        );
        create_openssl_pair(&testbed, directory, name, &options);
        copy_pair(
            &testbed,
            &format!("{directory}/{name}"),
            &format!("pki/{name}"),
        );
    }
    run_openssl_authority(&testbed, "old", "-revoke ambulance-001.pem");
    run_openssl_authority(&testbed, "old", "-gencrl -crldays 1 -out ca.crl");
    replace_file(
        &testbed,
        "pki/ca.crl",
        &read_files(&testbed, &["old/ca.crl", "new/ca.crl"]),
    );
    let [mut revoked, mut valid] =
        [0, 1].map(|index| testbed.agents[index].create_command("check"));
    for paths in [&["old/ca.pem", "new/ca.pem"][..], &["new/ca.pem"]] {
        replace_file(
            &testbed,
            "pki/ca.pem",
            &(read_files(&testbed, paths) + &authority),
        );
        run_successfully(&mut valid);
        assert_failure(&mut revoked, ["BadSignature", "Revoked"][paths.len() - 1]);
    }
}

#[test]
fn the_list_of_an_intermediate_authority_applies() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    create_openssl_authority(&testbed, "root", "-subj /CN=Root");
    create_openssl_authority(
        &testbed,
        "sub",
        "-subj /CN=Sub -CA ../root/ca.pem -CAkey ../root/ca.key",
    );
    let options =
        "-CA ca.pem -CAkey ca.key -subj /CN=ambulance-001 -addext extendedKeyUsage=clientAuth";
    create_openssl_pair(&testbed, "sub", "own", options);
    replace_file(
        &testbed,
        "pki/ambulance-001.key",
        &read_files(&testbed, &["sub/own.key"]),
    );
    for (path, parts) in [
        ("pki/ambulance-001.pem", ["sub/own.pem", "sub/ca.pem"]),
        ("pki/ca.pem", ["pki/ca.pem", "root/ca.pem"]),
    ] {
        replace_file(&testbed, path, &read_files(&testbed, &parts));
    }
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    run_openssl_authority(&testbed, "sub", "-revoke own.pem");
    run_openssl_authority(&testbed, "sub", "-gencrl -crldays 1 -out ca.crl");
    replace_file(
        &testbed,
        "pki/ca.crl",
        &read_files(&testbed, &["sub/ca.crl"]),
    );
    assert_read_reset(&connection.server);
    assert_vehicle_revoked(&mut testbed);
}

#[test]
fn an_authority_whose_name_would_change_signs_nothing() {
    let testbed = create_clean_testbed(1, 1, 200);
    create_openssl_authority(&testbed, "other", "-subj /DC=org/DC=vereda/CN=Fleet");
    create_openssl_pair(
        &testbed,
        "other",
        "own",
        "-CA ca.pem -CAkey ca.key -subj /CN=own",
    );
    for arguments in [
        "revoke --certificate other/own.pem",
        "issue --role vehicle --name new",
    ] {
        let mut command = create_cert_command(&testbed, &format!("{arguments} --directory other"));
        assert_failure(&mut command, "repeats an attribute");
    }
}

#[test]
fn a_second_authority_in_one_directory_keeps_the_first_list_and_revokes_by_name() {
    let testbed = create_clean_testbed(1, 1, 200);
    run_cert(&testbed, "revoke --name ambulance-001");
    let first = read_files(&testbed, &["pki/ca.crl"]);
    for path in ["pki/ca.pem", "pki/ca.key"] {
        fs::remove_file(testbed.directory().join(path)).unwrap();
    }
    run_cert(&testbed, "init");
    let mut revoke = create_cert_command(&testbed, "revoke --name ambulance-001");
    assert_failure(&mut revoke, "an earlier authority issued 1");
    run_cert(
        &testbed,
        "issue --role vehicle --name ambulance-001 --renew",
    );
    run_successfully(&mut revoke);
    assert_failure(&mut testbed.agents[0].create_command("check"), "Revoked");
    assert!(read_files(&testbed, &["pki/ca.crl"]).contains(&first));
}

#[test]
fn a_failed_write_leaves_no_half_of_an_authority() {
    let testbed = create_clean_testbed(1, 1, 200);
    let mut init = create_cert_command(&testbed, "init --directory next");
    // The key and the list have under 512 bytes, and the certificate has more.
    let mut limited = std::process::Command::new("sh");
    limited.args(["-c", "trap '' XFSZ; exec prlimit --fsize=512 \"$@\"", "sh"]);
    limited.arg(init.get_program()).args(init.get_args());
    assert_failure(limited.current_dir(testbed.directory()), "ca.pem");
    run_successfully(&mut init);
}

#[test]
fn a_connection_outlives_a_revoked_certificate_whose_replacement_starts_earlier() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.add_connectors(1).unwrap();
    // OpenSSL does not backdate a certificate, and `trenza cert` does.
    let options =
        "-CA ca.pem -CAkey ca.key -subj /CN=ambulance-001 -addext extendedKeyUsage=clientAuth";
    create_openssl_pair(&testbed, "pki", "old", options);
    copy_pair(&testbed, "pki/old", "pki/ambulance-001");
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    run_cert(
        &testbed,
        "issue --role vehicle --name ambulance-001 --renew",
    );
    wait_until("a move", || {
        get_status(&testbed.agents[0])["forwards"][0]["resumable"]["move_count"] != 0
    });
    assert_delivery(&connection.client, &connection.server);
    run_cert(&testbed, "revoke --certificate pki/old.pem");
    wait_for_log(&testbed.connectors[0], "no longer valid");
    assert_delivery(&connection.client, &connection.server);
    assert_delivery(&connection.server, &connection.client);
}
