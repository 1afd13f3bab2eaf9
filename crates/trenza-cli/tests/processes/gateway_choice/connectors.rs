//! New connections avoid a connector that would refuse them, while another would not.

use std::net::TcpListener;
use std::time::Duration;

use rustix::process::Signal;
use toml::toml;
use trenza_testbed::{Service, Testbed, WAIT_TIMEOUT};
use trenza_wire::protocol::{Request, Stream};
use trenza_wire::values::ClassName;

use super::new_streams::assert_new_connections_leave_full_node;
use crate::certificate_time::start_with_clock;
use crate::operations::*;
use crate::udp_forwarding::connect_as_vehicle;

fn create_two_connector_testbed() -> Testbed {
    let mut testbed = create_clean_testbed(2, 1, 200);
    testbed.add_connectors(2).unwrap();
    testbed
}

fn wait_for_connector(testbed: &Testbed, index: usize) {
    wait_until("a connection through the connector", || {
        (testbed.connect(0, Service::Monitor)).is_ok_and(|each| each.gateway_index == index)
    });
}

#[test]
fn new_connections_leave_a_connector_without_descriptors() {
    for service in [Service::Monitor, Service::Records] {
        let mut testbed = create_two_connector_testbed();
        testbed.start().unwrap();
        assert_new_connections_leave_full_node(&testbed, service, |testbed, index| {
            &testbed.connectors[index]
        });
    }
}

#[test]
fn a_vehicle_leaves_a_connector_whose_clock_is_past_its_expiry() {
    for is_restarted in [false, true] {
        let mut testbed = create_two_connector_testbed();
        let renew = "issue --role vehicle --name ambulance-001 --renew --validity-days 10";
        run_successfully(&mut create_cert_command(&testbed, renew));
        for connector in &mut testbed.connectors {
            start_with_clock(connector, "connector", "+0d");
        }
        for node in testbed.gateways.iter_mut().chain(&mut testbed.agents) {
            node.start().unwrap();
        }
        let index = testbed.connect(0, Service::Monitor).unwrap().gateway_index;
        let connector = &mut testbed.connectors[index];
        if is_restarted {
            testbed.agents[0].kill();
            start_with_clock(connector, "connector", "+20d");
            for node in testbed.gateways.iter_mut().chain(&mut testbed.agents) {
                node.start().unwrap();
            }
        } else {
            let staged = connector.config_path().with_extension("staged");
            std::fs::write(&staged, "+20d").unwrap();
            std::fs::rename(&staged, staged.with_extension("clock")).unwrap();
            // A step of the clock counts once it has lasted this long.
            std::thread::sleep(Duration::from_secs(30));
        }
        wait_for_connector(&testbed, 1 - index);
    }
}

#[test]
fn connections_return_to_a_local_service_only_once_it_listens() {
    let mut testbed = create_two_connector_testbed();
    let address = format!("{}:30000", testbed.ip());
    for node in testbed.gateways.iter_mut().chain(&mut testbed.connectors) {
        node.merge_config(toml! { site = "east" }).unwrap();
    }
    (testbed.connectors[1].merge_config(toml! { site = "west" })).unwrap();
    let local = &mut testbed.connectors[0];
    local.remove_config_key("services").unwrap();
    let config = toml! { services = [{ name = "monitor", tcp = (address.as_str()) }] };
    local.merge_config(config).unwrap();
    testbed.start().unwrap();
    let count_attempts =
        || get_status(&testbed.connectors[0])["services"][0]["opened_count"].take();
    wait_until("a refusal of the local service", || {
        drop(testbed.connect(0, Service::Monitor));
        count_attempts() != 0
    });
    wait_for_connector(&testbed, 1);
    let attempt_count = count_attempts();
    std::thread::sleep(Duration::from_secs(13));
    testbed.connect(0, Service::Monitor).unwrap();
    assert_eq!(count_attempts(), attempt_count);

    let _listener = TcpListener::bind(address).unwrap();
    wait_until("a connection to the local service", || {
        let _client = testbed.dial(0, Service::Monitor).unwrap();
        std::thread::sleep(Duration::from_millis(200));
        count_attempts() != attempt_count
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_request_for_an_absent_connector_delays_no_retirement() {
    let mut testbed = create_two_connector_testbed();
    testbed.connectors[0].start().unwrap();
    testbed.gateways[0].start().unwrap();
    let (_endpoint, connection) = connect_as_vehicle(&testbed, |_| {}).await;
    let request = Request::Session {
        service: "monitor".to_owned().try_into().unwrap(),
        class: ClassName::Realtime,
        index: Some(3),
    };
    let stream = Stream::open(&connection, &request).await.unwrap();
    let answer = tokio::time::timeout(Duration::from_secs(1), stream.receive.failed());
    assert!(answer.await.is_err(), "the gateway must hold the request");
    drop(stream);
    let _stream = Stream::open(&connection, &Request::Retire).await.unwrap();
    (tokio::time::timeout(WAIT_TIMEOUT, connection.closed()).await).unwrap();
}

#[test]
fn a_forward_does_not_alternate_between_gateways_while_its_connector_stops() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    testbed.add_connectors(1).unwrap();
    testbed.start().unwrap();
    // A message that its service does not read prolongs the stop.
    let message = testbed.connect(0, Service::Records).unwrap();
    crate::connector::upgrade::fill_buffers(&message.client);
    let connector = &mut testbed.connectors[0];
    connector.send_signal(Signal::TERM).unwrap();
    assert_successful_exit(connector);
    let log = testbed.agents[0].read_log();
    let change_count = log.matches(r#"connected purpose="monitor""#).count();
    assert!(change_count <= 3, "{log}");
}
