//! A power loss directly after `trenza cert` or `trenza enroll`.

use super::Mount;
use crate::identity::enrolment::{get_server_address, list_records, run_cert, start_server};
use crate::operations::*;

#[test]
#[ignore = "needs root and a loop device"]
fn what_cert_and_enroll_have_reported_survives_a_power_loss() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let directory = testbed.directory().to_owned();
    std::fs::remove_dir_all(directory.join("pki")).unwrap();
    let mut disk = Mount::create(&directory.join("disk"));
    std::os::unix::fs::symlink("disk/authority/pki", directory.join("pki")).unwrap();
    let mut token = String::new();
    for arguments in [
        "init --directory disk/authority/pki",
        "intermediate",
        "issue --role vehicle --name truck",
        "revoke --name truck",
        "token --name van",
    ] {
        token = run_cert(&testbed, arguments);
        disk = disk.cut_power();
    }
    assert_eq!(list_records(&testbed, "truck")[0]["revoked"], true);

    let files = toml::toml! {
        tls = { ca = "disk/tls/ca.pem", certificate = "disk/tls/own.pem", private_key = "disk/keys/own.key" }
    };
    testbed.agents[0].merge_config(files).unwrap();
    std::fs::write(directory.join("token"), token).unwrap();
    let url = format!("https://{}", get_server_address(&testbed));
    let mut enrol = testbed.agents[0].create_command("enroll");
    enrol.args(["--url", &url, "--token-file"]);
    let server = start_server(&testbed);
    run_successfully(enrol.arg(directory.join("token")));
    drop(server);
    let _disk = disk.cut_power();
    run_successfully(&mut testbed.agents[0].create_command("check"));
    assert_eq!(list_records(&testbed, "van").len(), 1);
    assert!(
        !directory.join("disk/keys/own.key.pending").exists(),
        "a later token would certify the same key"
    );
}
