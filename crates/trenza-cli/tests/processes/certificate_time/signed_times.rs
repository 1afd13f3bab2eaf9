//! A revocation list's `thisUpdate` bounds the time of a vehicle whose clock is unset.

use super::*;

/// The gateway's certificate expires in an hour. The vehicle has a list that was signed at `list_time`.
fn start_with_list(list_time: &str, vehicle_time: &str) -> Testbed {
    let (mut testbed, now) = (create_clean_testbed(1, 1, 200), SystemTime::now());
    reissue_certificate(
        &testbed,
        Role::Gateway,
        "gateway.test",
        now - HOUR,
        now + HOUR,
    );
    let script = "printf '[ca]\\ndefault_ca=own\\n[own]\\ndatabase=index\\ncrlnumber=number\\n' > ca.cnf && \
                  touch index && echo 01 > number && \
                  env LD_PRELOAD=$LIBRARY openssl ca -gencrl -config ca.cnf -cert ca.pem -keyfile ca.key \
                      -md sha256 -crldays 1 -out list.pem";
    let mut command = std::process::Command::new("sh");
    command
        .args(["-c", script])
        .env("LIBRARY", FAKETIME_LIBRARY)
        .env("FAKETIME", list_time);
    run_successfully(command.current_dir(testbed.directory().join("pki")));
    let tls = toml::toml! { tls = { revocation_list = "pki/list.pem" } };
    testbed.agents[0].merge_config(tls).unwrap();
    testbed.gateways[0].start().unwrap();
    start_with_clock(&mut testbed.agents[0], "agent", vehicle_time);
    testbed
}

#[test]
fn a_vehicle_at_1970_refuses_a_certificate_that_expired_before_its_list() {
    let testbed = start_with_list("+10d", CLOCK_AT_1970);
    wait_until("a refusal", || {
        testbed.agents[0].read_log().contains("CertificateExpired")
    });
    assert_eq!(
        get_status(&testbed.gateways[0])["transport"]["handshake_count"],
        0
    );
}

#[test]
fn a_list_from_the_future_is_ignored_with_a_correct_clock_or_after_the_own_expiry() {
    for (list_time, vehicle_time) in [("+10d", "+0"), ("+20y", CLOCK_AT_1970)] {
        let testbed = start_with_list(list_time, vehicle_time);
        let connection = testbed.connect(0, Service::Monitor).unwrap();
        assert_delivery(&connection.client, &connection.server);
    }
}
