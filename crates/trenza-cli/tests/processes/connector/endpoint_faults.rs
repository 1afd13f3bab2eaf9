//! A resumable stream ends in a reset when the process at either of its ends does.

use std::io::Write;
use std::net::Shutdown;
use std::thread::sleep;
use std::time::Duration;

use rustix::process::Signal;
use toml::toml;
use trenza_emulator::Direction;
use trenza_testbed::{Connection, Service, Testbed};

use super::start_connector_testbed;
use crate::operations::*;
use crate::support::{create_testbed, set_outages};

/// One connection with two attachments, and one with a single attachment.
fn open_connections(testbed: &Testbed) -> [Connection; 2] {
    [Service::Monitor, Service::Records].map(|service| testbed.connect(0, service).unwrap())
}

#[track_caller]
fn assert_resets(connections: &[Connection]) {
    for connection in connections {
        assert_read_reset(&connection.server);
        assert_read_reset(&connection.client);
    }
}

#[test]
fn a_connector_that_stops_or_crashes_resets_both_programs() {
    let mut testbed = start_connector_testbed(2, 1);
    for signal in [Signal::TERM, Signal::KILL] {
        let connections = open_connections(&testbed);
        testbed.connectors[0].send_signal(signal).unwrap();
        assert_resets(&connections);
        testbed.connectors[0].start().unwrap();
    }
    open_connections(&testbed);
}

#[test]
fn a_restarted_connector_continues_no_stream() {
    let mut testbed = start_connector_testbed(2, 1);
    for keeps_state in [true, false] {
        let connections = open_connections(&testbed);
        let connector = &mut testbed.connectors[0];
        connector.kill();
        if !keeps_state {
            std::fs::remove_dir_all(connector.state_directory()).unwrap();
        }
        connector.start().unwrap();
        assert_resets(&connections);
    }
    open_connections(&testbed);
}

#[test]
fn a_vehicle_that_missed_two_restarts_is_notified_that_its_connector_has_ended() {
    let mut testbed = start_connector_testbed(1, 1);
    let connections = open_connections(&testbed);
    testbed.agents[0].send_signal(Signal::STOP).unwrap();
    for _ in 0..2 {
        testbed.connectors[0].kill();
        wait_for_status(&testbed.gateways[0], "/connectors/0/state", "connecting");
        testbed.connectors[0].start().unwrap();
        wait_for_status(&testbed.gateways[0], "/connectors/0/state", "connected");
    }
    testbed.agents[0].send_signal(Signal::CONT).unwrap();
    assert_resets(&connections);
    // Without this refusal, the resets would follow only the timeout for an unreachable connector.
    wait_until("the refusal in the gateway's log", || {
        let log = testbed.gateways[0].read_log();
        log.contains("the connector that had the stream has ended")
    });
}

#[test]
fn an_agent_that_restarts_or_stops_resets_both_programs() {
    let mut testbed = start_connector_testbed(2, 1);
    let connections = open_connections(&testbed);
    testbed.agents[0].start().unwrap();
    assert_resets(&connections);

    let connections = open_connections(&testbed);
    testbed.agents[0].send_signal(Signal::TERM).unwrap();
    assert_resets(&connections);
    assert_successful_exit(&mut testbed.agents[0]);
    wait_for_status(&testbed.connectors[0], "/resumable/stream_count", 0);
}

/// Opens a `standard` connection, and then fails every link but one that permits only `realtime`.
fn open_barred_connection(gateway_count: u8) -> (Testbed, Connection) {
    let mut testbed = create_testbed(gateway_count, 0.0);
    testbed.add_connectors(1).unwrap();
    let agent = &mut testbed.agents[0];
    let text = std::fs::read_to_string(agent.config_path()).unwrap();
    let mut links = text.parse::<toml::Table>().unwrap()["links"].clone();
    (links[1].as_table_mut().unwrap()).extend(toml! { classes = ["realtime"] });
    agent.remove_config_key("links").unwrap();
    agent.merge_config(toml! { links = links }).unwrap();
    testbed.start().unwrap();
    let connection = testbed.connect(0, Service::Records).unwrap();
    sleep(Duration::from_secs(3));
    set_outages(&mut testbed, &[0, 2, 3], &Direction::BOTH);
    (testbed, connection)
}

#[test]
fn an_agent_that_stops_on_a_link_that_bars_a_class_resets_its_service() {
    let (testbed, connection) = open_barred_connection(1);
    testbed.agents[0].send_signal(Signal::TERM).unwrap();
    assert_read_reset(&connection.server);
}

#[test]
fn an_agent_that_stops_after_its_gateways_crash_resets_a_barred_class() {
    let (mut testbed, connection) = open_barred_connection(2);
    sleep(Duration::from_secs(3));
    let index = testbed.find_gateway(0, Service::Records).unwrap();
    testbed.gateways[index].kill();
    testbed.agents[0].send_signal(Signal::TERM).unwrap();
    assert_read_reset(&connection.server);
}

#[test]
fn a_short_pause_of_the_connector_closes_nothing() {
    let testbed = start_connector_testbed(2, 1);
    let connections = open_connections(&testbed);
    testbed.connectors[0].send_signal(Signal::STOP).unwrap();
    for gateway in &testbed.gateways {
        wait_for_status(gateway, "/connectors/0/state", "connecting");
    }
    testbed.connectors[0].send_signal(Signal::CONT).unwrap();
    for connection in &connections {
        assert_delivery(&connection.client, &connection.server);
        assert_delivery(&connection.server, &connection.client);
    }
}

#[test]
fn a_gateway_that_resumes_delivers_no_request_of_an_agent_that_has_crashed() {
    let mut testbed = start_connector_testbed(1, 1);
    let mut open = testbed.connect(0, Service::Records).unwrap();
    testbed.gateways[0].send_signal(Signal::STOP).unwrap();
    sleep(Duration::from_millis(100));
    open.client.write_all(b"abandoned").unwrap();
    open.client.shutdown(Shutdown::Write).unwrap();
    sleep(Duration::from_secs(2));
    testbed.agents[0].kill();
    assert_read_reset(&open.client);

    testbed.gateways[0].send_signal(Signal::CONT).unwrap();
    testbed.agents[0].start().unwrap();
    assert_read_reset(&open.server);
}
