//! Responses of a service that closes without reading the whole request, which causes a reset.

use std::thread::sleep;

use trenza_emulator::{Direction, LinkConfig};
use trenza_testbed::{LinkSpec, TestbedConfig};

use super::aborts::{abort_socket, start_testbed};
use super::backlogs::start_testbed_with_links;
use super::*;
use crate::pauses::{pause_node, write_request};
use crate::support::{PROGRAM, set_outages};

/// The service responds in an outage, which ends `remaining_outage` after its close.
fn assert_response_precedes_reset(close_delay: Duration, remaining_outage: Duration) {
    let responses = [false, true].map(|has_connector| {
        let mut testbed = start_testbed(has_connector);
        let mut open = testbed.connect(0, Service::Records).unwrap();
        open.client.write_all(b"unread").unwrap();
        open.server.peek(&mut [0]).unwrap();
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        open.server.write_all(b"response").unwrap();
        sleep(close_delay);
        drop(open.server);
        sleep(remaining_outage);

        set_outages(&mut testbed, &[0], &[]);
        let mut response = Vec::new();
        let error = open.client.read_to_end(&mut response).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
        response
    });
    assert_eq!(responses, [b"response"; 2], "the response was dropped");
}

#[test]
fn a_response_precedes_its_reset_after_a_long_stall() {
    assert_response_precedes_reset(Duration::ZERO, Duration::from_secs(6));
}

#[test]
fn a_response_precedes_the_reset_of_a_late_close() {
    assert_response_precedes_reset(Duration::from_millis(1200), Duration::from_millis(800));
}

/// The satellite answers the gateway's pings, which must not count against the client.
#[test]
fn a_response_precedes_its_reset_although_the_working_link_bars_its_class() {
    let mut testbed = start_testbed_with_links(&[(0.0, false), (0.0, true)], false);
    let mut open = testbed.connect(0, Service::Records).unwrap();
    open.client.write_all(b"unread").unwrap();
    open.server.peek(&mut [0]).unwrap();
    set_outages(&mut testbed, &[0], &Direction::BOTH);
    open.server.write_all(b"response").unwrap();
    drop(open.server);
    sleep(Duration::from_secs(12));

    set_outages(&mut testbed, &[0], &[]);
    let mut response = Vec::new();
    open.client.read_to_end(&mut response).unwrap_err();
    assert_eq!(response, b"response");
}

#[test]
fn a_half_closed_response_precedes_its_reset_after_a_short_pause() {
    for has_connector in [false, true] {
        let testbed = start_testbed(has_connector);
        let node = testbed.connectors.first().unwrap_or(&testbed.gateways[0]);
        let open = testbed.connect(0, Service::Records).unwrap();
        assert_delivery(&open.client, &open.server);
        pause_node(node);
        write_request(&open.server);
        abort_socket(open.server);
        sleep(Duration::from_millis(50));

        node.send_signal(Signal::CONT).unwrap();
        assert_eq!(read_to_end(&open.client), b"request");
    }
}

#[test]
fn a_response_precedes_its_reset_on_a_congested_satellite_link() {
    let link = LinkConfig::new(500_000, 500_000, Duration::from_millis(650));
    let mut testbed = Testbed::new(TestbedConfig {
        program: PROGRAM.into(),
        gateway_count: 1,
        vehicle_count: 1,
        links: vec![LinkSpec {
            name: "satellite",
            backup: false,
            config: link.with_channels(|channel| channel.loss_probability = 0.02),
        }],
        seed: 1,
    })
    .unwrap();
    testbed.add_connectors(1).unwrap();
    testbed.start().unwrap();
    let response = generate_bytes(30_000);
    let clients = [(); 12].map(|()| {
        let mut client = testbed.dial(0, Service::Records).unwrap();
        client.write_all(b"unread").unwrap();
        client
    });
    for _ in &clients {
        let mut server = testbed.accept(Service::Records).unwrap();
        server.peek(&mut [0]).unwrap();
        server.write_all(&response).unwrap();
    }
    for mut client in clients {
        let mut bytes = Vec::new();
        let error = client.read_to_end(&mut bytes).unwrap_err();
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
        assert!(bytes == response, "{} bytes have arrived", bytes.len());
    }
}

#[test]
fn a_client_that_does_not_read_gets_the_reset_of_a_response() {
    for has_connector in [false, true] {
        let testbed = start_testbed(has_connector);
        let open = testbed.connect(0, Service::Records).unwrap();
        (&open.client).write_all(b"unread").unwrap();
        open.server.peek(&mut [0]).unwrap();
        write_until_blocked(&open.server);
        abort_socket(open.server);
        wait_until("the reset", || open.client.take_error().unwrap().is_some());
    }
}

#[test]
fn a_service_that_has_read_its_input_aborts_its_bytes_in_an_outage() {
    for has_connector in [false, true] {
        let mut testbed = start_testbed(has_connector);
        let mut open = testbed.connect(0, Service::Records).unwrap();
        assert_delivery(&open.server, &open.client);
        assert_delivery(&open.client, &open.server);
        set_outages(&mut testbed, &[0], &Direction::BOTH);
        let node = testbed.connectors.first().unwrap_or(&testbed.gateways[0]);
        let sent_length = get_status(node)["services"][1]["sent_bytes"].as_u64();
        open.server.write_all(b"command").unwrap();
        wait_for_status(node, "/services/1/sent_bytes", sent_length.unwrap() + 7);
        abort_socket(open.server);
        wait_for_status(node, "/services/1/failed_count", 1);
        wait_for_status(&testbed.gateways[0], "/services/1/active_count", 0);

        set_outages(&mut testbed, &[0], &[]);
        assert_read_reset(&open.client);
    }
}
