//! The vehicles' reports, and the view of the whole cluster that each gateway builds from them.

mod alert_rules;
mod alerts;
mod browser;
mod causes;
mod degradation;
mod event_clocks;
mod events;
mod failed_services;
mod fault_table;
mod health_checks;
mod idle_feeds;
mod machine_pauses;
mod measured_feed;
mod page;
mod page_faults;
mod page_history;
mod peers;
mod random_faults;
mod sites;
mod stall_causes;

use std::io::{Read, Write};
use std::net::UdpSocket;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;
use toml::toml;
use trenza::{Class, ClientConfig, Connection, CredentialFiles, Endpoint, RecvStream, SendStream};
use trenza_emulator::{Direction, LinkConfig};
use trenza_testbed::{Feed, FeedRate, LinkSpec, Node, Service, Testbed, TestbedConfig};

use crate::operations::*;
use crate::support::{PROGRAM, set_outages, start_testbed};

fn create_cluster(gateway_count: u8, vehicle_count: u8) -> Testbed {
    let (program, links) = (PROGRAM.into(), LinkSpec::list_vehicle_links(0.0));
    let config = TestbedConfig {
        program,
        gateway_count,
        vehicle_count,
        links,
        seed: 1,
    };
    let mut testbed = Testbed::new(config).unwrap();
    testbed.configure_peers().unwrap();
    testbed
}

/// The vehicle's entry in the gateway's status, or null.
fn find_vehicle(gateway: &Node, name: &str) -> Value {
    let status = get_status(gateway);
    let mut vehicles = status["vehicles"].as_array().unwrap().iter();
    (vehicles.find(|vehicle| vehicle["name"] == name).cloned()).unwrap_or_default()
}

fn stop_node(node: &mut Node) {
    node.send_signal(Signal::TERM).unwrap();
    assert_successful_exit(node);
}

/// Connects to the first gateway with the certificate `name`.
async fn connect_client(testbed: &Testbed, name: &str) -> (Endpoint, Connection) {
    let [ca, certificate, private_key] = [
        "ca.pem".into(),
        format!("{name}.pem"),
        format!("{name}.key"),
    ]
    .map(|file| testbed.directory().join("pki").join(file));
    let files = CredentialFiles {
        ca,
        certificate,
        private_key,
        revocation_list: None,
    };
    let config = ClientConfig::new([testbed.get_gateway_address(0)], "gateway.test", files);
    let endpoint = Endpoint::client(config).unwrap();
    let connection = endpoint.connect(Class::Standard).await.unwrap();
    (endpoint, connection)
}

/// Sends the JSON `messages` on a new stream.
async fn send_messages(connection: &Connection, messages: &[&str]) -> (SendStream, RecvStream) {
    let (mut send, receive) = connection.open_bi().await.unwrap();
    for json in messages {
        let message = [&(json.len() as u32).to_be_bytes(), json.as_bytes()].concat();
        send.write_all(&message).await.unwrap();
    }
    (send, receive)
}

async fn is_answered(connection: &Connection, messages: &[&str]) -> bool {
    let (_send, mut receive) = send_messages(connection, messages).await;
    matches!(receive.read(&mut [0]).await, Ok(Some(1)))
}

#[test]
fn a_vehicle_that_changes_its_node_is_counted_once_after_the_next_poll() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    testbed.configure_peers().unwrap();
    testbed.start().unwrap();
    let addresses = [0, 1].map(|index| testbed.get_gateway_address(index));
    let is_counted = |index: usize| {
        let (_, metrics) = get_http(addresses[index], "/metrics");
        (metrics.lines()).any(|line| line.starts_with("trenza_vehicles{") && line.contains("} 1"))
    };
    for index in [0, 1].repeat(3) {
        let gateways = vec![addresses[index].to_string()];
        (testbed.agents[0].merge_config(toml! { gateways = gateways })).unwrap();
        testbed.agents[0].start().unwrap();
        wait_until("the count on the new node", || is_counted(index));
        wait_for_status(
            &testbed.gateways[1 - index],
            "/vehicles/0/node_id",
            index + 1,
        );
        assert!(!is_counted(1 - index), "both nodes count the vehicle");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_gateways_certificate_reads_the_fleet_and_it_reaches_no_service() {
    let testbed = start_clean_testbed(1, 1);
    let poll = [r#"{"gateways":[]}"#];
    let (_endpoint, vehicle) = connect_client(&testbed, "ambulance-001").await;
    assert!(!is_answered(&vehicle, &poll).await);
    let (endpoint, gateway) = connect_client(&testbed, "gateway.test").await;
    assert!(is_answered(&gateway, &poll).await);

    let gateway = endpoint.connect(Class::Standard).await.unwrap();
    assert!(
        !is_answered(
            &gateway,
            &[r#"{"type":"tcp","service":"monitor","class":"realtime"}"#]
        )
        .await
    );
    assert!(
        gateway
            .closed()
            .await
            .to_string()
            .contains("not valid for a vehicle")
    );
    assert!(find_vehicle(&testbed.gateways[0], "gateway.test").is_null());
}

#[tokio::test(flavor = "multi_thread")]
async fn an_agent_without_reports_is_listed_on_every_node() {
    let mut testbed = create_cluster(2, 1);
    testbed
        .gateways
        .iter_mut()
        .for_each(|gateway| gateway.start().unwrap());
    let (endpoint, _connection) = connect_client(&testbed, "ambulance-001").await;
    wait_for_status(&testbed.gateways[1], "/vehicles/0/state", "healthy");
    let vehicle = find_vehicle(&testbed.gateways[1], "ambulance-001");
    assert!(
        vehicle["report"].is_null()
            && vehicle["links"][0]["name"]
                .as_str()
                .unwrap()
                .starts_with("127.")
    );
    endpoint.shutdown(0, "the agent is stopping").await;
    wait_for_status(&testbed.gateways[1], "/vehicles/0/state", "offline");
}

#[test]
fn monthly_bytes_survive_restarts_and_a_change_of_gateway() {
    const LENGTH: u64 = 200_000;
    let mut testbed = create_cluster(2, 1);
    testbed.start().unwrap();
    let mut monitor = testbed.connect(0, Service::Monitor).unwrap();
    set_outages(&mut testbed, &[0, 1, 2], &Direction::BOTH);
    let mut payload = vec![0; LENGTH as usize];
    std::thread::scope(|scope| {
        scope.spawn(|| monitor.client.write_all(&[0; LENGTH as usize]).unwrap());
        monitor.server.read_exact(&mut payload).unwrap();
    });
    let old_index = testbed.find_gateway(0, Service::Monitor).unwrap();
    sleep(Duration::from_secs(3));
    testbed.gateways[old_index].kill();
    testbed.agents[0].start().unwrap();
    stop_node(&mut testbed.agents[0]);
    testbed.agents[0].start().unwrap();

    let gateway = &testbed.gateways[1 - old_index];
    wait_for_status(gateway, "/vehicles/0/node_id", 2 - old_index);
    wait_for_status(
        gateway,
        "/vehicles/0/reasons/0",
        "monitor: its connection was reset, and no other has been opened",
    );
    wait_for_status(
        gateway,
        "/vehicles/0/reasons/1",
        "only the backup works: satellite",
    );
    let vehicle = find_vehicle(gateway, "ambulance-001");
    for usage in [
        &vehicle["report"]["usage"],
        &get_status(&testbed.agents[0])["usage"],
    ] {
        let months = usage.as_object().unwrap().values();
        let sent_bytes: u64 = months
            .map(|links| links["satellite"]["sent_bytes"].as_u64().unwrap())
            .sum();
        assert!((LENGTH..2 * LENGTH).contains(&sent_bytes), "{usage:#}");
    }
}

#[test]
fn an_idle_vehicle_on_a_metered_link_reports_only_changes() {
    let mut testbed = start_testbed(1, 0.0);
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "healthy");
    let get_report_time = |testbed: &Testbed| {
        get_status(&testbed.gateways[0])["vehicles"][0]["report_time_ms"].take()
    };
    let get_metered_bytes = |testbed: &Testbed| {
        get_status(&testbed.agents[0])["links"][3]["sent_bytes"]
            .as_u64()
            .unwrap()
    };
    let records = testbed.connect(0, Service::Records).unwrap();
    let traffic = Feed::start(&records.client, &records.server, FeedRate::MONITOR).unwrap();
    sleep(Duration::from_secs(5));
    let (report_time, metered_bytes) = (get_report_time(&testbed), get_metered_bytes(&testbed));
    wait_until("another report", || {
        get_report_time(&testbed) != report_time
    });
    assert!(get_metered_bytes(&testbed) - metered_bytes < 500);
    drop((traffic, records));
    wait_for_status(&testbed.gateways[0], "/vehicles/0/report/interval_s", 300);

    set_outages(&mut testbed, &[0, 1, 2], &Direction::BOTH);
    wait_for_status(
        &testbed.gateways[0],
        "/vehicles/0/reasons/0",
        "only the backup works: satellite",
    );
    sleep(Duration::from_secs(6));
    let report_time = get_report_time(&testbed);
    sleep(Duration::from_secs(12));
    assert_eq!(get_report_time(&testbed), report_time);
    assert_eq!(
        find_vehicle(&testbed.gateways[0], "ambulance-001")["state"],
        "degraded"
    );
}

#[test]
fn a_feed_on_a_link_that_is_too_slow_is_late() {
    let testbed = start_clean_testbed(1, 1);
    let monitor = testbed.connect(0, Service::Monitor).unwrap();
    let _feed = Feed::start(&monitor.client, &monitor.server, FeedRate::MONITOR).unwrap();
    for (rate, expected_state) in [(48_000, "late"), (10_000_000, "healthy")] {
        let config = LinkConfig::new(rate, rate, Duration::from_millis(50));
        testbed
            .network
            .update_link(0, 0, |link, now| link.set_config(now, config));
        wait_for_status(&testbed.gateways[0], "/vehicles/0/state", expected_state);
    }
}

#[test]
fn a_refused_feed_is_late_with_the_reason() {
    let testbed =
        start_direct_testbed(|testbed| testbed.gateways[0].remove_config_key("services").unwrap());
    let _socket = testbed.dial(0, Service::Monitor);
    wait_for_status(&testbed.gateways[0], "/vehicles/0/state", "late");
    let vehicle = find_vehicle(&testbed.gateways[0], "ambulance-001");
    assert!(
        vehicle["reasons"][0]
            .as_str()
            .unwrap()
            .contains("no service with this name")
    );
}
