//! A certificate has exactly one role and one name.

use trenza_testbed::Service;

use super::files::*;
use crate::operations::*;

#[test]
fn a_certificate_with_no_role_or_with_two_is_refused() {
    for usage in ["", "-addext extendedKeyUsage=clientAuth,serverAuth"] {
        let mut testbed = create_clean_testbed(1, 1, 200);
        let names = "-subj /CN=gateway.test -addext subjectAltName=DNS:gateway.test";
        let options = format!("-CA ca.pem -CAkey ca.key {names} {usage}");
        create_openssl_pair(&testbed, "pki", "gateway.test", &options);
        testbed.start().unwrap();
        wait_for_log(&testbed.agents[0], "UnsupportedCertificate");
        copy_pair(&testbed, "pki/gateway.test", "pki/ambulance-001");
        for node in [&testbed.gateways[0], &testbed.agents[0]] {
            assert_failure(&mut node.create_command("check"), "extended key usage");
        }
    }
}

#[test]
fn a_vehicle_that_shares_an_alternative_name_with_the_gateway_is_served() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let options = "-CA ca.pem -CAkey ca.key -subj /CN=ambulance-001 -addext extendedKeyUsage=clientAuth \
                   -addext subjectAltName=DNS:gateway.test";
    create_openssl_pair(&testbed, "pki", "ambulance-001", options);
    testbed.start().unwrap();
    testbed.connect(0, Service::Monitor).unwrap();
}

#[test]
fn the_name_of_a_vehicle_is_never_that_of_its_container() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    for (subject, expected) in [
        ("/DC=org/CN=Computers/CN=first", Some("first")),
        ("/CN=second/CN=Computers/DC=org", Some("second")),
        ("/CN=Computers/CN=third", None),
    ] {
        testbed.agents[0].kill();
        let options =
            format!("-CA ca.pem -CAkey ca.key -subj {subject} -addext extendedKeyUsage=clientAuth");
        create_openssl_pair(&testbed, "pki", "ambulance-001", &options);
        match expected {
            Some(name) => {
                testbed.start().unwrap();
                wait_for_log(&testbed.gateways[0], &format!("vehicle={name:?}"));
            }
            None => assert_failure(
                &mut testbed.agents[0].create_command("check"),
                "common name",
            ),
        }
    }
}
