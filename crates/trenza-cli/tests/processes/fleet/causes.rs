//! The state, age and reason that each kind of fault gets.

use std::thread::sleep;
use std::time::Duration;

use serde_json::Value;
use toml::toml;
use trenza_emulator::Direction;
use trenza_testbed::{Feed, FeedRate, Service};

use super::measured_feed::{MeasuredFeed, Route};
use super::random_faults::ALERT_STATES;
use super::stop_node;
use crate::operations::*;

fn has_reason(vehicle: &Value, text: &str) -> bool {
    vehicle["reasons"].to_string().contains(text)
}

fn get_age_ms(vehicle: &Value) -> u64 {
    vehicle["report"]["feed"]["age_ms"].as_u64().unwrap_or(0)
}

#[test]
fn a_feed_without_a_downlink_is_late_until_it_has_recovered() {
    let mut feed = MeasuredFeed::start(Route::CONNECTOR_TCP, 1, |_| {});
    feed.set_outages(&[Direction::Downlink]);
    // On a busy machine, the vehicle may also seem silent.
    feed.wait_for_vehicle(0, |vehicle| {
        vehicle["state"] == "late" && get_age_ms(vehicle) > 17_000
    });
    feed.set_outages(&[]);
    wait_until("the feed", || feed.get_age() < Duration::from_millis(500));
    // The agent learns of the delivery within the downlink's recovery bound and a confirmation's delay.
    // Together they are shorter than the 3 s over which the age is a maximum.
    sleep(Duration::from_secs(2));
    let realtime = &get_status(&feed.testbed.agents[0])["realtime"];
    assert!(
        realtime["age_ms"].as_f64().unwrap() < 17_000.0,
        "{realtime:#}"
    );
    feed.count_stalls();
    let vehicle = feed.get_vehicle(0);
    assert!(get_age_ms(&vehicle) < 17_000, "{vehicle:#}");
}

#[test]
fn the_age_on_a_slow_uplink_includes_that_of_the_report() {
    let feed = MeasuredFeed::start(Route::CONNECTOR_TCP, 1, |_| {});
    feed.set_uplink_rate(8000);
    wait_until("an old feed", || feed.get_age() > Duration::from_secs(12));
    let age_ms = feed.get_age().as_millis() as u64;
    let vehicle = feed.get_vehicle(0);
    let is_shown = vehicle["state"] == "late";
    assert!(ALERT_STATES.iter().any(|state| vehicle["state"] == *state));
    assert!(
        !is_shown || get_age_ms(&vehicle) + 3000 > age_ms,
        "{age_ms} ms: {vehicle:#}"
    );
}

#[test]
fn a_stopped_service_is_a_stall_that_ends_when_the_feed_resumes() {
    let mut feed = MeasuredFeed::start(Route::CONNECTOR_TCP, 1, |_| {});
    // A stream that fails sooner may have been waiting for its refusal, and so may the next.
    sleep(Duration::from_secs(13));
    feed.service = None;
    feed.wait_for_vehicle(0, |vehicle| {
        has_reason(vehicle, "cannot connect to the service")
    });
    sleep(Duration::from_secs(3));
    feed.start_service();
    wait_until("the feed", || feed.get_age() < Duration::from_millis(500));
    let resume_time_ms = get_status(&feed.testbed.gateways[0])["time_ms"]
        .as_i64()
        .unwrap();
    let vehicle = feed.wait_for_vehicle(0, |vehicle| vehicle["state"] == "healthy");
    assert!(vehicle["report_time_ms"].as_i64() < Some(resume_time_ms + 12_000));
    assert!(
        vehicle["report"]["stall_count"].as_u64() > Some(0),
        "{vehicle:#}"
    );
}

#[test]
fn a_feed_that_was_reset_stays_late_while_its_monitor_does_not_reconnect() {
    let testbed = start_clean_testbed(1, 1);
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    let sender = monitor.client.try_clone().unwrap();
    drop(monitor.server);
    let _feed = Feed::start(&sender, &sender, FeedRate::MONITOR).unwrap();
    wait_for_status(
        &testbed.gateways[0],
        "/vehicles/0/reasons/0",
        "monitor: its connection was reset, and no other has been opened",
    );
    let _monitor = testbed.connect(0, Service::Monitor).unwrap();
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "healthy");
}

#[test]
fn a_feed_that_a_direct_service_does_not_read_is_late() {
    let testbed = start_clean_testbed(1, 1);
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    let _feed = Feed::start(&monitor.client, &monitor.client, FeedRate::UNLIMITED).unwrap();
    wait_until("an age of 8 s", || {
        let status = get_status(&testbed.agents[0]);
        status["realtime"]["age_ms"].as_f64() > Some(8000.0)
    });
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "late");
}

#[test]
fn a_feed_that_the_connector_does_not_accept_is_late() {
    let mut feed = MeasuredFeed::start(Route::CONNECTOR_TCP, 1, |_| {});
    let pki = feed.testbed.directory().join("pki");
    std::fs::copy(pki.join("ca.crl"), pki.join("old.crl")).unwrap();
    for gateway in &mut feed.testbed.gateways {
        (gateway.merge_config(toml! { [tls] revocation_list = "pki/old.crl" })).unwrap();
        gateway.start().unwrap();
    }
    run_successfully(&mut create_cert_command(
        &feed.testbed,
        "revoke --directory pki --name ambulance-001",
    ));
    feed.testbed.connectors[0].start().unwrap();
    feed.testbed.agents[0].start().unwrap();
    feed.wait_for_vehicle(0, |vehicle| {
        vehicle["state"] == "late" && has_reason(vehicle, "accepts the vehicle's certificate")
    });
    assert!(!feed.is_agent_ready());
}

#[test]
fn a_gateways_crash_under_a_resumable_feed_is_no_stall() {
    let mut feed = MeasuredFeed::start(Route::CONNECTOR_TCP, 1, |_| {});
    let (stall_count, index) = (feed.count_stalls(), feed.find_gateway());
    feed.take_max_age();
    feed.testbed.gateways[index].kill();
    feed.wait_for_vehicle(1 - index, |vehicle| vehicle["node_id"] == 2 - index);
    feed.testbed.gateways[index].start().unwrap();
    let new_stall_count = feed.count_stalls();
    assert!(new_stall_count == stall_count || feed.take_max_age() > Duration::from_secs(1));
}

#[test]
fn a_revoked_vehicle_is_listed_with_its_refusal() {
    let feed = MeasuredFeed::start(Route::DIRECT_TCP, 1, |_| {});
    run_successfully(&mut create_cert_command(
        &feed.testbed,
        "revoke --directory pki --name ambulance-001",
    ));
    for index in 0..2 {
        feed.wait_for_vehicle(index, |vehicle| has_reason(vehicle, "Revoked"));
    }
}

#[test]
fn a_link_that_may_not_carry_the_feed_is_not_blamed_and_carries_the_reports() {
    let mut feed = MeasuredFeed::start(Route::DIRECT_TCP, 1, |testbed| {
        let links = toml! { links = [
            { name = "cellular", address = "127.1.0.1" },
            { name = "wifi", address = "127.2.0.1", classes = ["bulk"] },
        ] };
        testbed.agents[0].remove_config_key("links").unwrap();
        testbed.agents[0].merge_config(links).unwrap();
    });
    feed.testbed.network.set_outage(0, 0, &Direction::BOTH);
    feed.wait_for_vehicle(0, |vehicle| {
        vehicle["state"] == "late" && has_reason(vehicle, "no link that may carry the feed works")
    });
}

#[test]
fn without_peers_a_vehicle_counts_only_on_the_node_that_has_it() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    for gateway in &mut testbed.gateways {
        gateway.merge_config(toml! { peers = [] }).unwrap();
    }
    testbed.start().unwrap();
    let index = testbed.find_gateway(0, Service::Monitor).unwrap();
    wait_for_status(
        &testbed.gateways[index],
        "/vehicles/0/report/stopping",
        false,
    );
    stop_node(&mut testbed.gateways[index]);
    wait_for_status(
        &testbed.gateways[1 - index],
        "/vehicles/0/report/stopping",
        false,
    );
    // Another port keeps the vehicle from returning.
    let listen = format!("{}:30000", testbed.ip());
    (testbed.gateways[index].merge_config(toml! { listen = listen })).unwrap();
    testbed.gateways[index].start().unwrap();
    wait_until("a sum of 1", || {
        let metrics = get_http(testbed.get_gateway_address(index), "/metrics").1;
        let mut lines = metrics
            .lines()
            .filter(|line| line.starts_with("trenza_vehicles{"));
        lines.all(|line| line.ends_with(" 0.0"))
    });
    wait_for_status(&testbed.gateways[index], "/vehicles/0/state", "unknown");
}

#[test]
fn the_age_grows_while_a_connector_confirms_only_the_gaps_of_expired_datagrams() {
    let check_ages = |seed| {
        let feed = MeasuredFeed::start(Route::new(true, true), seed, |_| {});
        feed.set_uplink_rate(8000);
        for _ in 0..40 {
            sleep(Duration::from_millis(500));
            let expected_ms = feed.get_age().as_millis() as f64;
            let age_ms = get_status(&feed.testbed.agents[0])["realtime"]["age_ms"].as_f64();
            let expected_ms = expected_ms.min(feed.get_age().as_millis() as f64);
            assert!(
                age_ms > Some(expected_ms - 5000.0),
                "{age_ms:?} for {expected_ms} ms"
            );
        }
    };
    std::thread::scope(|scope| {
        for seed in 1..=4 {
            scope.spawn(move || check_ages(seed));
        }
    });
}
