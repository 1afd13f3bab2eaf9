//! Root follows no link that the owner of the authority's or the vehicle's directory has placed.

use std::fs;
use std::os::unix::fs::{MetadataExt, lchown, symlink};
use std::path::Path;
use std::process::Command;

use super::enrolment::{create_enrol_command, run_cert, start_server};
use super::files::{build_vehicle_files, read_files};
use crate::operations::*;

const USER_ID: u32 = 65532;
const REFUSAL: &str = "does not follow";

fn place_link(target: &Path, path: &Path) {
    symlink(target, path).unwrap();
    lchown(path, Some(USER_ID), None).unwrap();
}

#[test]
#[ignore = "needs root"]
fn cert_neither_writes_nor_reads_through_a_link_of_the_directorys_owner() {
    let testbed = create_clean_testbed(1, 1, 200);
    let [served, system] = ["served", "system"].map(|name| testbed.directory().join(name));
    fs::create_dir(&system).unwrap();
    run_cert(&testbed, "init --directory served");
    let mut chown = Command::new("chown");
    run_successfully(chown.args(["-R", &USER_ID.to_string()]).arg(&served));
    for (name, arguments) in [
        ("issued", "issue --role vehicle --name van"),
        ("tokens", "token --name van"),
        ("intermediates", "intermediate"),
    ] {
        place_link(&system, &served.join(name));
        let arguments = format!("{arguments} --directory served");
        assert_failure(&mut create_cert_command(&testbed, &arguments), REFUSAL);
        fs::remove_file(served.join(name)).unwrap();
    }
    assert_eq!(system.read_dir().unwrap().count(), 0);

    // A certificate without a record is copied to a public one, with whatever else its file holds.
    let secret = read_files(&testbed, &["pki/gateway.test.pem", "pki/gateway.test.key"]);
    fs::write(system.join("secret.pem"), secret).unwrap();
    place_link(&system.join("secret.pem"), &served.join("gateway.test.pem"));
    run_cert(
        &testbed,
        "issue --role gateway --name gateway.test --renew --directory served",
    );
    assert_eq!(
        served
            .join("issued/gateway.test")
            .read_dir()
            .unwrap()
            .count(),
        1
    );
}

#[test]
#[ignore = "needs root"]
fn enroll_gives_the_agents_user_no_other_key() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let _server = start_server(&testbed);
    let token = run_cert(&testbed, "token --name van");
    let mut enrol = create_enrol_command(&mut testbed, token.as_bytes());
    let state_directory = testbed.agents[0].state_directory();
    fs::create_dir_all(&state_directory).unwrap();
    lchown(&state_directory, Some(USER_ID), None).unwrap();
    let secret = testbed.directory().join("pki/ca.key");
    for name in ["own.key.pending", "own.key"] {
        let path = testbed.directory().join(name);
        place_link(&secret, &path);
        assert_failure(&mut enrol, REFUSAL);
        fs::remove_file(path).unwrap();
    }
    assert_eq!(secret.metadata().unwrap().uid(), 0);
    run_successfully(&mut enrol);
}

#[test]
fn a_link_in_the_state_directory_is_no_renewed_identity() {
    let testbed = create_clean_testbed(1, 1, 200);
    let paths = ["pki/ambulance-001.key", "pki/ambulance-001.pem"];
    let target = testbed.directory().join("secret.pem");
    fs::write(&target, read_files(&testbed, &paths)).unwrap();
    fs::write(testbed.directory().join(paths[0]), "").unwrap();
    let state_directory = testbed.agents[0].state_directory();
    fs::create_dir_all(&state_directory).unwrap();
    symlink(target, state_directory.join("renewed-identity.pem")).unwrap();
    let result = build_vehicle_files(&testbed).load_with_state(&state_directory);
    assert!(result.unwrap_err().to_string().contains("PRIVATE KEY"));
}
