//! Neither a restore nor a replacement of the authority undoes or misses a revocation.

use std::process::Command;
use std::time::SystemTime;

use trenza_testbed::{Service, Testbed};

use super::distribution::create_direct_fleet;
use super::enrolment::{
    create_enrol_command, list_records, run_cert, run_cert_at, start_server, take_root_offline,
};
use super::files::{copy_pair, read_files, replace_file, wait_for_log};
use super::renewal::{DAY, replace_certificate};
use crate::operations::*;

fn copy_directory(testbed: &Testbed, from: &str, to: &str) {
    // Running processes read `ca.pem` and their own files from `pki`, so only the records are removed.
    let script = format!(
        "mkdir -p {to}; rm -rf {to}/issued {to}/tokens {to}/intermediates; cp -r {from}/. {to}"
    );
    run_successfully(
        Command::new("sh")
            .args(["-ec", &script])
            .current_dir(testbed.directory()),
    );
}

fn create_check_command(testbed: &Testbed) -> Command {
    testbed.agents[0].create_command("check")
}

#[test]
fn a_revocation_covers_a_renewal_that_the_backup_lacks() {
    for selection in [
        "--name ambulance-001",
        "--certificate pki/ambulance-001.pem",
    ] {
        let mut testbed = create_direct_fleet(1);
        replace_certificate(&testbed, SystemTime::now() + 9 * DAY);
        copy_directory(&testbed, "pki", "backup");
        let server = start_server(&testbed);
        testbed.start().unwrap();
        wait_for_status(&testbed.agents[0], "/credentials/renewal/renewal_count", 1);
        testbed.agents[0].start().unwrap();
        let connection = testbed.connect(0, Service::Monitor).unwrap();
        drop(server);
        copy_directory(&testbed, "backup", "pki");
        run_cert(&testbed, &format!("revoke {selection}"));
        let _server = start_server(&testbed);
        assert_read_reset(&connection.server);
    }
}

#[test]
fn a_name_that_the_backup_lacks_is_revoked_on_request() {
    let testbed = create_clean_testbed(1, 1, 200);
    copy_directory(&testbed, "pki", "lost");
    run_cert(&testbed, "issue --role vehicle --name van --directory lost");
    copy_pair(&testbed, "lost/van", "pki/ambulance-001");
    assert_failure(
        &mut create_cert_command(&testbed, "revoke --name van"),
        "--unrecorded",
    );
    run_successfully(&mut create_check_command(&testbed));
    run_cert(&testbed, "revoke --name van --unrecorded");
    assert_failure(&mut create_check_command(&testbed), "Revoked");
}

#[test]
fn no_wrong_clock_spares_an_earlier_certificate_or_bars_a_later_one() {
    for offset in ["+100d", "-100d"] {
        let testbed = create_clean_testbed(1, 1, 200);
        run_cert_at(&testbed, "revoke --name ambulance-001", offset);
        assert_failure(&mut create_check_command(&testbed), "Revoked");
        run_cert(
            &testbed,
            "issue --role vehicle --name ambulance-001 --renew",
        );
        run_successfully(&mut create_check_command(&testbed));
    }
}

#[test]
fn the_server_takes_back_the_revocations_that_a_restore_has_lost() {
    let mut testbed = create_direct_fleet(1);
    let token = run_cert(&testbed, "token --name ambulance-001");
    copy_directory(&testbed, "pki", "backup");
    run_cert(&testbed, "revoke --name ambulance-001");
    let server = start_server(&testbed);
    testbed.gateways[0].start().unwrap();
    wait_for_status(&testbed.gateways[0], "/credentials/revoked_count", 1);
    drop(server);
    copy_directory(&testbed, "backup", "pki");
    let _server = start_server(&testbed);
    wait_until("the merged list", || {
        list_records(&testbed, "ambulance-001")[0]["revoked"] == true
    });
    assert_failure(
        &mut create_enrol_command(&mut testbed, token.as_bytes()),
        "withdrawn",
    );

    let token = run_cert(&testbed, "token --name ambulance-001");
    run_successfully(&mut create_enrol_command(&mut testbed, token.as_bytes()));
    testbed.agents[0].start().unwrap();
    testbed.connect(0, Service::Monitor).unwrap();
}

#[test]
fn a_restored_token_enrols_no_second_key() {
    for restore in [
        "rm -r pki/issued pki/tokens; cp -a backup/issued backup/tokens pki",
        "rm -r pki/issued; cp -an backup/. pki || true",
    ] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let directory = testbed.directory().to_owned();
        let run_script = |script| {
            run_successfully(
                Command::new("sh")
                    .args(["-ec", script])
                    .current_dir(&directory),
            )
        };
        let token = run_cert(&testbed, "token --name van");
        run_script("cp -a pki backup");
        let _server = start_server(&testbed);
        run_successfully(&mut create_enrol_command(&mut testbed, token.as_bytes()));
        run_script("rm own.pem own.key");
        run_script(restore);
        assert_failure(
            &mut create_enrol_command(&mut testbed, token.as_bytes()),
            "precedes a restore",
        );
        let token = run_cert(&testbed, "token --name van");
        run_successfully(&mut create_enrol_command(&mut testbed, token.as_bytes()));
    }
}

#[test]
fn a_server_from_before_its_intermediates_revocation_learns_of_it_and_still_revokes() {
    let mut testbed = create_direct_fleet(1);
    take_root_offline(&testbed);
    copy_directory(&testbed, "pki", "backup");
    let mut paths = std::fs::read_dir(testbed.directory().join("pki/intermediates")).unwrap();
    let path = paths.next().unwrap().unwrap().path();
    run_cert(
        &testbed,
        &format!(
            "revoke --certificate {} --root-key root.key",
            path.display()
        ),
    );
    run_cert(&testbed, "intermediate --root-key root.key");
    let server = start_server(&testbed);
    testbed.start().unwrap();
    wait_for_status(&testbed.gateways[0], "/credentials/revoked_count", 1);
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    drop(server);
    copy_directory(&testbed, "backup", "pki");
    let token = run_cert(&testbed, "token --name van");
    let _server = start_server(&testbed);
    let intermediates_path = testbed.directory().join("pki/intermediates");
    wait_until("the lost intermediate authority", || {
        std::fs::read_dir(&intermediates_path)
            .unwrap()
            .flatten()
            .any(|entry| entry.path().extension() == Some("crt".as_ref()))
    });
    run_cert(&testbed, "revoke --name ambulance-001 --root-key root.key");
    assert_read_reset(&connection.server);
    let mut enrol = create_enrol_command(&mut testbed, token.as_bytes());
    assert!(!enrol.output().unwrap().status.success());
    run_cert(&testbed, "intermediate --root-key root.key");
    wait_until("an enrolment", || enrol.output().unwrap().status.success());
    wait_until("a poll", || {
        get_status(&testbed.gateways[0])["credentials"]["certificate_server"]["last_error"]
            .is_null()
    });
}

#[test]
fn the_server_of_a_new_authority_distributes_the_appended_list_of_the_old_intermediate() {
    let mut testbed = create_direct_fleet(1);
    take_root_offline(&testbed);
    run_cert(&testbed, "issue --role vehicle --name van");
    let tls = toml::toml! { tls = { certificate = "old/van.pem", private_key = "old/van.key" } };
    testbed.agents[0].merge_config(tls).unwrap();
    run_cert(&testbed, "init --directory new");
    let directory = testbed.directory().to_owned();
    let run_script = |script| {
        run_successfully(
            Command::new("sh")
                .args(["-ec", script])
                .current_dir(&directory),
        )
    };
    run_script(
        "mv pki old; mv new pki; cat old/ca.pem >> pki/ca.pem; cat old/ca.crl >> pki/ca.crl; cp old/gateway.test.* pki",
    );
    let _server = start_server(&testbed);
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    run_cert(&testbed, "revoke --directory old --name van");
    let list = read_files(&testbed, &["pki/ca.crl", "old/ca.crl"]);
    replace_file(&testbed, "pki/ca.crl", &list);
    // This rewrites the file, and must not warn of the other authority.
    let output = create_cert_command(&testbed, "revoke --name van --unrecorded")
        .output()
        .unwrap();
    assert_eq!(String::from_utf8_lossy(&output.stderr), "");
    assert_read_reset(&connection.server);
}

#[test]
fn a_revoked_name_does_not_renew_into_a_new_authority() {
    let mut testbed = create_direct_fleet(1);
    replace_certificate(&testbed, SystemTime::now() + 9 * DAY);
    run_cert(&testbed, "init --directory next");
    for (path, parts) in [
        ("pki/ca.pem", ["next/ca.pem", "pki/ca.pem"]),
        ("pki/ca.crl", ["next/ca.crl", "pki/ca.crl"]),
    ] {
        replace_file(&testbed, path, &read_files(&testbed, &parts));
    }
    replace_file(
        &testbed,
        "pki/ca.key",
        &read_files(&testbed, &["next/ca.key"]),
    );
    let mut revoke = create_cert_command(&testbed, "revoke --name ambulance-001");
    assert_failure(&mut revoke, "an earlier authority");
    let _server = start_server(&testbed);
    testbed.start().unwrap();
    wait_for_log(&testbed.agents[0], "answered 403");
}

#[test]
fn no_token_goes_to_the_server_of_a_revoked_intermediate_authority() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    take_root_offline(&testbed);
    let earlier_token = run_cert(&testbed, "token --name van");
    copy_directory(&testbed, "pki", "own");
    let mut paths = std::fs::read_dir(testbed.directory().join("own/intermediates")).unwrap();
    let (path, options) = (
        paths.next().unwrap().unwrap().path(),
        "--directory own --root-key root.key",
    );
    run_cert(
        &testbed,
        &format!("revoke --certificate {} {options}", path.display()),
    );
    run_cert(&testbed, &format!("intermediate {options}"));
    let later_token = run_cert(&testbed, "token --name van --directory own");
    let _stolen_server = start_server(&testbed);
    // The later token tells of the revocation, and for the earlier one the vehicle's list does.
    for (token, list) in [(later_token, "pki/ca.crl"), (earlier_token, "own/ca.crl")] {
        (testbed.agents[0].merge_config(toml::toml! { tls = { revocation_list = list } })).unwrap();
        assert_failure(
            &mut create_enrol_command(&mut testbed, token.as_bytes()),
            "Revoked",
        );
    }
}

#[test]
fn a_new_root_signs_and_the_earlier_intermediate_revokes_whatever_the_order_of_the_roots() {
    for has_new_intermediate in [false, true] {
        let mut testbed = create_clean_testbed(1, 2, 200);
        take_root_offline(&testbed);
        run_cert(&testbed, "issue --role vehicle --name van");
        copy_pair(&testbed, "pki/van", "pki/ambulance-002");
        let old = read_files(&testbed, &["pki/ca.pem"]);
        std::fs::remove_file(testbed.directory().join("pki/ca.pem")).unwrap();
        run_cert(&testbed, "init");
        let new = read_files(&testbed, &["pki/ca.pem"]);
        replace_file(&testbed, "new.pem", &new);
        replace_file(&testbed, "pki/ca.pem", &(old + &new));
        if has_new_intermediate {
            take_root_offline(&testbed);
        }
        run_cert(
            &testbed,
            "issue --role vehicle --name ambulance-001 --renew",
        );
        (testbed.agents[0].merge_config(toml::toml! { tls = { ca = "new.pem" } })).unwrap();
        run_successfully(&mut create_check_command(&testbed));
        run_cert(&testbed, "revoke --name van");
        assert_failure(&mut testbed.agents[1].create_command("check"), "Revoked");
    }
}

#[test]
fn a_revocation_asks_for_the_root_after_a_restore_has_lost_an_intermediate_authority() {
    let mut testbed = create_direct_fleet(1);
    take_root_offline(&testbed);
    run_cert(&testbed, "issue --role vehicle --name van");
    copy_directory(&testbed, "pki", "backup");
    run_cert(&testbed, "intermediate --root-key root.key");
    run_cert(&testbed, "issue --role vehicle --name van --renew");
    copy_pair(&testbed, "pki/van", "stolen");
    let server = start_server(&testbed);
    testbed.gateways[0].start().unwrap();
    wait_for_log(&testbed.gateways[0], "reloaded the credentials");
    drop(server);
    copy_directory(&testbed, "backup", "pki");
    copy_pair(&testbed, "stolen", "pki/ambulance-001");
    let _server = start_server(&testbed);
    wait_until("the lost authority's list", || {
        read_files(&testbed, &["pki/ca.crl"])
            .matches("BEGIN X509 CRL")
            .count()
            == 3
    });
    assert_failure(
        &mut create_cert_command(&testbed, "revoke --name van"),
        "--root-key",
    );
    testbed.agents[0].start().unwrap();
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    run_cert(&testbed, "revoke --name van --root-key root.key");
    assert_read_reset(&connection.server);
}

#[test]
fn a_list_from_the_far_future_lifts_no_revocation() {
    let mut testbed = create_clean_testbed(1, 2, 200);
    let older = read_files(&testbed, &["pki/ca.crl"]);
    run_cert(&testbed, "revoke --name ambulance-001");
    testbed.gateways[0].start().unwrap();
    testbed.gateways[0].kill();
    replace_file(&testbed, "pki/ca.crl", &older);
    run_cert_at(&testbed, "revoke --name ambulance-002", "+21y");
    testbed.gateways[0].start().unwrap();
    wait_for_status(&testbed.gateways[0], "/credentials/revoked_count", 2);
}

#[test]
fn a_replaced_authority_revokes_its_renewals_and_no_grant_of_the_new_one() {
    let mut testbed = create_direct_fleet(1);
    replace_certificate(&testbed, SystemTime::now() + 9 * DAY);
    copy_directory(&testbed, "pki", "old");
    std::fs::remove_file(testbed.directory().join("pki/ca.pem")).unwrap();
    std::fs::remove_file(testbed.directory().join("pki/ca.key")).unwrap();
    run_cert(&testbed, "init");
    replace_file(
        &testbed,
        "pki/ca.pem",
        &read_files(&testbed, &["pki/ca.pem", "old/ca.pem"]),
    );
    run_cert(&testbed, "issue --role gateway --name gateway.test --renew");
    let _server = start_server(&testbed);
    testbed.start().unwrap();
    wait_for_status(&testbed.agents[0], "/credentials/renewal/renewal_count", 1);
    let token = run_cert(&testbed, "token --name ambulance-001");
    for name in ["gateway.test", "ambulance-001"] {
        run_cert(&testbed, &format!("revoke --directory old --name {name}"));
    }
    replace_file(&testbed, "old.crl", &read_files(&testbed, &["old/ca.crl"]));
    let is_latest_revoked = |name| list_records(&testbed, name).pop().unwrap()["revoked"] == true;
    wait_until("the renewal's revocation", || {
        is_latest_revoked("ambulance-001")
    });
    assert!(!is_latest_revoked("gateway.test"));
    run_successfully(create_enrol_command(&mut testbed, token.as_bytes()).arg("--replace"));
    testbed.agents[0].start().unwrap();
    testbed.connect(0, Service::Monitor).unwrap();
}

#[test]
fn a_missing_list_of_one_authority_blocks_no_revocation_under_another() {
    let testbed = create_clean_testbed(1, 1, 200);
    let older = read_files(&testbed, &["pki/ca.crl"]);
    run_cert(&testbed, "intermediate");
    replace_file(&testbed, "pki/ca.crl", &older);
    let output = create_cert_command(&testbed, "revoke --name ambulance-001")
        .output()
        .unwrap();
    assert!(output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains("lacks the list"));
    assert_failure(&mut create_check_command(&testbed), "Revoked");
}

#[test]
fn an_empty_record_blocks_no_revocation() {
    let testbed = create_clean_testbed(1, 1, 200);
    replace_file(&testbed, "pki/issued/ambulance-001/empty.pem", "");
    run_cert(&testbed, "revoke --name ambulance-001");
    assert_failure(&mut create_check_command(&testbed), "Revoked");
}

#[test]
fn a_revocation_without_a_record_asks_for_an_offline_root() {
    let testbed = create_clean_testbed(1, 1, 200);
    copy_directory(&testbed, "pki", "lost");
    run_cert(&testbed, "issue --role vehicle --name van --directory lost");
    copy_pair(&testbed, "lost/van", "pki/ambulance-001");
    take_root_offline(&testbed);
    let revoke = "revoke --name van --unrecorded";
    assert_failure(&mut create_cert_command(&testbed, revoke), "--root-key");
    run_cert(&testbed, &format!("{revoke} --root-key root.key"));
    assert_failure(&mut create_check_command(&testbed), "Revoked");
}

#[test]
fn a_revocation_warns_until_both_authorities_have_signed_it() {
    let testbed = create_clean_testbed(1, 1, 200);
    run_cert(&testbed, "init --directory new");
    for name in ["ca.pem", "ca.crl"] {
        let paths = ["new", "pki"].map(|directory| format!("{directory}/{name}"));
        let content = read_files(&testbed, &[&paths[0], &paths[1]]);
        replace_file(&testbed, &paths[0], &content);
    }
    run_cert(&testbed, "token --directory new --name ambulance-001");
    for (options, expects_warning) in [("", true), (" --unrecorded --root-key pki/ca.key", false)] {
        let arguments = format!("revoke --directory new --name ambulance-001{options}");
        let output = create_cert_command(&testbed, &arguments).output().unwrap();
        let warnings = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{warnings}");
        assert_eq!(warnings.contains("another authority"), expects_warning);
    }
    replace_file(
        &testbed,
        "pki/ca.crl",
        &read_files(&testbed, &["new/ca.crl"]),
    );
    assert_failure(&mut create_check_command(&testbed), "Revoked");
}
