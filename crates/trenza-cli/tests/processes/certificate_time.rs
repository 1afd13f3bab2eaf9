//! Wrong clocks, and certificates that expire or are refused. libfaketime sets a process's clock.

mod expiry;
mod signed_times;
mod wrong_clocks;

use std::fs;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use trenza::pki::{Authority, Role};
use trenza_emulator::Direction;
use trenza_testbed::{Node, Service, Testbed};

use crate::operations::*;

const HOUR: Duration = Duration::from_secs(3600);
pub const FAKETIME_LIBRARY: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";
const CLOCK_AT_1970: &str = "@1970-01-02 00:00:00";

/// Sets the clock of a node from [`start_with_clock`], in libfaketime's format.
pub fn set_clock(node: &Node, time: &str) {
    let staged = node.config_path().with_extension("staged");
    fs::write(&staged, time).unwrap();
    fs::rename(staged, node.config_path().with_extension("clock")).unwrap();
}

pub fn start_with_clock(node: &mut Node, role: &str, time: &str) {
    node.kill();
    set_clock(node, time);
    let mut command = node.create_command(role);
    command
        .env("LD_PRELOAD", FAKETIME_LIBRARY)
        .env(
            "FAKETIME_TIMESTAMP_FILE",
            node.config_path().with_extension("clock"),
        )
        .env("FAKETIME_NO_CACHE", "1")
        .env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    node.process = Some(node.spawn_logged(&mut command).unwrap());
    wait_until("a start", || {
        node.create_command("status")
            .output()
            .unwrap()
            .status
            .success()
    });
}

/// Renews the first vehicle's certificate, and waits until its agent has applied it.
fn renew_running_agent(testbed: &Testbed) {
    let renew = "issue --role vehicle --name ambulance-001 --renew";
    run_successfully(&mut create_cert_command(testbed, renew));
    wait_until("the renewal", || {
        (testbed.agents[0].read_log()).contains("reloaded the credentials")
    });
}

fn reissue_certificate(
    testbed: &Testbed,
    role: Role,
    name: &str,
    not_before: SystemTime,
    not_after: SystemTime,
) {
    let pki = testbed.directory().join("pki");
    let [certificate, key] =
        ["ca.pem", "ca.key"].map(|file| fs::read_to_string(pki.join(file)).unwrap());
    let authority = Authority::from_pem(&certificate, &key).unwrap();
    let issued = authority
        .issue_between(role, name, not_before, not_after)
        .unwrap();
    fs::write(pki.join(format!("{name}.key")), issued.private_key_pem).unwrap();
    fs::write(pki.join(format!("{name}.pem")), issued.certificate_pem).unwrap();
}

#[test]
fn a_vehicle_at_1970_accepts_a_newer_certificate_but_not_one_that_it_knows_to_have_expired() {
    let (mut testbed, now) = (create_clean_testbed(1, 1, 200), SystemTime::now());
    reissue_certificate(
        &testbed,
        Role::Vehicle,
        "ambulance-001",
        now - 1000 * HOUR,
        now + 1000 * HOUR,
    );
    testbed.gateways[0].start().unwrap();
    start_with_clock(&mut testbed.agents[0], "agent", CLOCK_AT_1970);
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    wait_for_status(
        &testbed.agents[0],
        "/credentials/ignores_system_clock",
        true,
    );
    wait_until("a confirmation", || {
        testbed.agents[0]
            .state_directory()
            .join("confirmed-time")
            .exists()
    });
    assert_delivery(&connection.client, &connection.server);

    testbed.agents[0].kill();
    reissue_certificate(
        &testbed,
        Role::Gateway,
        "gateway.test",
        now - 2000 * HOUR,
        now - HOUR,
    );
    testbed.gateways[0].start().unwrap();
    start_with_clock(&mut testbed.agents[0], "agent", CLOCK_AT_1970);
    wait_until("a refusal", || {
        testbed.agents[0].read_log().contains("CertificateExpired")
    });
    assert_eq!(
        get_status(&testbed.gateways[0])["transport"]["handshake_count"],
        0
    );
}

#[test]
fn a_vehicle_with_a_correct_clock_refuses_a_certificate_that_is_not_valid_yet() {
    let (mut testbed, now) = (create_clean_testbed(1, 1, 200), SystemTime::now());
    reissue_certificate(
        &testbed,
        Role::Gateway,
        "gateway.test",
        now + HOUR,
        now + 2 * HOUR,
    );
    testbed.start().unwrap();
    wait_until("a refusal", || {
        testbed.agents[0].read_log().contains("not valid yet")
    });
}

#[test]
fn a_brief_step_of_any_clock_closes_nothing() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.add_connectors(1).unwrap();
    start_with_clock(&mut testbed.connectors[0], "connector", "+0");
    start_with_clock(&mut testbed.gateways[0], "gateway", "+0");
    start_with_clock(&mut testbed.agents[0], "agent", "+0");
    let connection = testbed.connect(0, Service::Monitor).unwrap();
    for time in ["+20y", CLOCK_AT_1970, "+0"] {
        for node in [
            &testbed.connectors[0],
            &testbed.gateways[0],
            &testbed.agents[0],
        ] {
            set_clock(node, time);
        }
        sleep(Duration::from_secs(2));
        assert_delivery(&connection.client, &connection.server);
    }
    assert!(!testbed.agents[0].read_log().contains("connection failed"));
}

#[test]
fn an_expiring_certificate_is_announced_and_its_refusals_back_off() {
    let (mut testbed, now) = (create_clean_testbed(1, 1, 200), SystemTime::now());
    reissue_certificate(
        &testbed,
        Role::Vehicle,
        "ambulance-001",
        now - HOUR,
        now + Duration::from_secs(10),
    );
    let check = testbed.agents[0].create_command("check").output().unwrap();
    assert!(
        check.status.success() && String::from_utf8_lossy(&check.stderr).contains("expires in")
    );
    testbed.start().unwrap();
    let (agent, gateway) = (&testbed.agents[0], &testbed.gateways[0]);
    let read_metrics = || get_http(testbed.get_gateway_address(0), "/metrics").1;
    wait_for_status(agent, "/credentials/expires_soon", true);
    wait_for_status(
        gateway,
        "/credentials/expiring_peers/0/name",
        "ambulance-001",
    );
    assert!(read_metrics().contains("trenza_certificate_expiring_peers 1"));

    wait_for_status(
        gateway,
        "/credentials/refused_peers/0/name",
        "ambulance-001",
    );
    assert!(!read_metrics().contains("trenza_certificate_refusals_total 0"));
    sleep(Duration::from_secs(8));
    let count_bytes = || {
        testbed.network.update_link(0, 0, |link, _| {
            link.stats(Direction::Uplink).delivered_bytes
        })
    };
    let start_bytes = count_bytes();
    sleep(Duration::from_secs(6));
    // One handshake, where each of the five connections would otherwise make at least two.
    assert!(
        count_bytes() - start_bytes < 6000,
        "{}",
        count_bytes() - start_bytes
    );
    assert!(agent.read_log().contains("certificate expires soon"));
    assert!(
        gateway
            .read_log()
            .contains("refused a peer's certificate peer=\"ambulance-001\"")
    );

    run_successfully(&mut create_cert_command(
        &testbed,
        "issue --role vehicle --name ambulance-001 --renew",
    ));
    testbed.connect(0, Service::Monitor).unwrap();
    wait_for_status(agent, "/credentials/expires_soon", false);
}
