//! Responses of a service that closes without reading the whole request, which causes a reset.

use std::thread::sleep;

use trenza_emulator::Direction;

use super::aborts::{abort_socket, start_testbed};
use super::*;
use crate::pauses::{pause_node, write_request};
use crate::support::set_outages;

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
#[should_panic(expected = "the response was dropped")]
fn known_issue_a_response_precedes_its_reset_after_a_long_stall() {
    assert_response_precedes_reset(Duration::ZERO, Duration::from_secs(6));
}

#[test]
#[should_panic(expected = "the response was dropped")]
fn known_issue_a_response_precedes_the_reset_of_a_late_close() {
    assert_response_precedes_reset(Duration::from_millis(1200), Duration::from_millis(800));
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
