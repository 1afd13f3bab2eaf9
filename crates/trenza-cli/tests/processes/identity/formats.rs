//! Credential files as other tools write them.

use trenza_testbed::Service;

use super::files::*;
use crate::operations::*;

#[test]
fn a_chain_in_reverse_order_is_served() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    for path in ["pki/gateway.test.pem", "pki/ambulance-001.pem"] {
        replace_file(&testbed, path, &read_files(&testbed, &["pki/ca.pem", path]));
    }
    run_successfully(&mut testbed.gateways[0].create_command("check"));
    testbed.start().unwrap();
    testbed.connect(0, Service::Monitor).unwrap();
    wait_for_log(&testbed.gateways[0], "vehicle=\"ambulance-001\"");
}

#[test]
fn the_error_for_an_encrypted_key_names_the_cause() {
    for command in ["pkcs8 -topk8", "ec -aes128"] {
        let testbed = create_clean_testbed(1, 1, 200);
        let options = "-in gateway.test.key -passout pass:example -out encrypted";
        run_openssl(&testbed, "pki", &format!("{command} {options}"));
        let key = read_files(&testbed, &["pki/encrypted"]);
        replace_file(&testbed, "pki/gateway.test.key", &key);
        assert_failure(
            &mut testbed.gateways[0].create_command("check"),
            "the key is encrypted",
        );
    }
}
