//! Plain UDP streams through a connector, as an agent without resumable streams opens them.

use std::net::UdpSocket;

use rustix::process::Signal;
use serde_json::json;
use trenza::{LinkConfig, LinkSource};
use trenza_emulator::Direction;
use trenza_testbed::Testbed;

use super::*;
use crate::udp_forwarding::{connect_as_vehicle, open_flow_stream, open_resumed_flow_stream};

const FRAME: &[u8] = b"\0\x05\0\0query";

fn start_backend() -> (Testbed, UdpSocket) {
    let mut testbed = create_connector_testbed(1, 1);
    let service = bind_socket(add_forward(&mut testbed, "udp", "video", 0, Table::new())[1]);
    testbed.connectors[0].start().unwrap();
    testbed.gateways[0].start().unwrap();
    (testbed, service)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_flow_cannot_repeat_its_datagrams_to_a_restarted_connector() {
    let (mut testbed, service) = start_backend();
    let (_endpoint, connection) = connect_as_vehicle(&testbed, |_| ()).await;
    let mut stream = open_flow_stream(&connection).await;
    stream.0.write_all(FRAME).await.unwrap();
    receive_datagram(&service);
    testbed.connectors[0].send_signal(Signal::TERM).unwrap();
    assert_successful_exit(&mut testbed.connectors[0]);
    testbed.connectors[0].start().unwrap();
    wait_for_status(&testbed.connectors[0], "/gateway_count", 1);

    service.set_nonblocking(true).unwrap();
    let deadline = std::time::Instant::now() + WAIT_TIMEOUT;
    while connection.close_reason().is_none() {
        assert!(std::time::Instant::now() < deadline);
        let mut stream = open_flow_stream(&connection).await;
        let _ = stream.0.write_all(FRAME).await;
        let _ = tokio::time::timeout(Duration::from_secs(5), stream.1.failed()).await;
        assert!(service.recv(&mut [0; 8]).is_err(), "a duplicate");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_that_wait_at_the_gateway_expire() {
    let (mut testbed, service) = start_backend();
    let agent = std::fs::read_to_string(testbed.agents[0].config_path()).unwrap();
    let agent: Table = agent.parse().unwrap();
    let use_emulator = |config: &mut ClientConfig| {
        let address = agent["links"][0]["address"].as_str().unwrap();
        config.links = vec![LinkConfig::new(
            "wifi",
            LinkSource::Address(address.parse().unwrap()),
        )];
        config.gateways = vec![agent["gateways"][0].as_str().unwrap().to_owned()];
    };
    let (_endpoint, connection) = connect_as_vehicle(&testbed, use_emulator).await;
    let mut stream = open_flow_stream(&connection).await;
    stream.0.write_all(FRAME).await.unwrap();
    let (_, source) = receive_datagram(&service);
    testbed.network.set_outage(0, 0, &Direction::BOTH);
    service.send_to(b"expired", source).unwrap();
    wait_for_status(&testbed.gateways[0], "/services/4/failed_count", 1);
    testbed.network.set_outage(0, 0, &[]);
    assert!(stream.1.read(&mut [0; 16]).await.is_err());
}

#[tokio::test(flavor = "multi_thread")]
async fn replies_continue_on_the_spare_stream_after_an_expiry_at_the_connector() {
    let (testbed, service) = start_backend();
    let (_endpoint, connection) = connect_as_vehicle(&testbed, |_| ()).await;
    // The vehicle's stream IDs then differ from those between the gateway and the connector.
    for _ in 0..10 {
        connection.open_bi().await.unwrap();
    }
    let mut stream = open_flow_stream(&connection).await;
    let resume = json!({ "previous_stream": stream.0.id().0 });
    let mut spare = open_resumed_flow_stream(&connection, resume).await;
    stream.0.write_all(FRAME).await.unwrap();
    let (_, source) = receive_datagram(&service);
    wait_for_status(&testbed.gateways[0], "/services/4/active_count", 2);
    crate::pauses::pause_node(&testbed.gateways[0]);
    service.send_to(b"expired", source).unwrap();
    wait_for_status(&testbed.connectors[0], "/services/4/failed_count", 1);
    testbed.gateways[0].send_signal(Signal::CONT).unwrap();
    let mut first_index = [0; 8];
    let read = tokio::time::timeout(WAIT_TIMEOUT, spare.1.read_exact(&mut first_index));
    read.await.unwrap().unwrap();
}
