//! A connector that is silent for one gateway, or for all.

use std::io::{Read, Write};
use std::os::unix::process::CommandExt;

use rustix::process::Signal;
use trenza_testbed::Connection;

use super::*;

/// Each gateway has its own group, by which a filter finds its packets.
const FIRST_GROUP_ID: u32 = 2000;

fn start_testbed(connector_count: usize) -> Testbed {
    let mut testbed = create_clean_testbed(2, 1, 1);
    testbed.add_connectors(connector_count).unwrap();
    for connector in &mut testbed.connectors {
        connector.start().unwrap();
    }
    for (gateway, group_id) in testbed.gateways.iter_mut().zip(FIRST_GROUP_ID..) {
        let process = gateway.spawn_logged(gateway.create_command("gateway").gid(group_id));
        gateway.process = Some(process.unwrap());
        wait_until("the connections to the connectors", || {
            gateway.read_log().matches("connector connected").count() == connector_count
        });
    }
    testbed.agents[0].start().unwrap();
    testbed
}

/// Drops the packets between the gateway and the connector of `connection`. `deliver` must return before
/// the connection between those times out, after 5 s.
fn assert_early_move(testbed: &Testbed, connection: &Connection, deliver: impl FnOnce()) {
    let index = testbed.find_gateway(0, Service::Records).unwrap();
    let group_id = FIRST_GROUP_ID + index as u32;
    let port = (testbed.get_connector_address(connection.gateway_index)).port();
    run_successfully(Command::new("nft").arg(format!(
        "table inet test {{
            chain output {{ type filter hook output priority 0; skgid {group_id} udp dport {port} ct mark set {group_id}; }};
            chain input {{ type filter hook input priority 0; ct mark {group_id} drop; }};
        }}"
    )));
    let log_length = testbed.gateways[index].read_log().len();
    deliver();
    // The streams move first, and their forward follows.
    wait_until("the forward's move", || {
        (testbed.find_gateway(0, Service::Records)).is_ok_and(|other| other != index)
    });
    let log = &testbed.gateways[index].read_log()[log_length..];
    assert!(!log.contains("connector unreachable"), "{log}");
    run_successfully(Command::new("nft").arg("delete table inet test"));
}

#[test]
#[ignore = "needs root"]
fn an_idle_stream_leaves_a_gateway_that_has_lost_its_connector() {
    run_in_namespace("true", || {
        for connector_count in [1, 2] {
            let testbed = start_testbed(connector_count);
            let connection = testbed.connect(0, Service::Records).unwrap();
            assert_delivery(&connection.server, &connection.client);
            assert_early_move(&testbed, &connection, || {
                // The filter applies from the gateway's next probe on.
                std::thread::sleep(Duration::from_secs(1));
                assert_delivery(&connection.server, &connection.client);
            });
        }
    });
}

#[test]
#[ignore = "needs root"]
fn an_upload_with_a_backlog_leaves_a_gateway_that_has_lost_its_connector() {
    run_in_namespace("true", || {
        let testbed = start_testbed(1);
        let connection = testbed.connect(0, Service::Records).unwrap();
        let (mut client, expected) = (
            connection.client.try_clone().unwrap(),
            generate_bytes(8 << 20),
        );
        let upload = expected.clone();
        std::thread::spawn(move || client.write_all(&upload));
        let (mut server, mut received) = (&connection.server, vec![0; 1_000_000]);
        server.read_exact(&mut received).unwrap();
        assert_early_move(&testbed, &connection, || {
            // The bytes that arrived while the filter was being installed show no move.
            server.set_nonblocking(true).unwrap();
            let error = server.read_to_end(&mut received).unwrap_err();
            assert_eq!(error.kind(), std::io::ErrorKind::WouldBlock);
            server.set_nonblocking(false).unwrap();
            let offset = received.len();
            received.resize(offset + 50_000, 0);
            server.read_exact(&mut received[offset..]).unwrap();
        });
        assert!(expected.starts_with(&received));
    });
}

#[test]
#[ignore = "needs root"]
fn no_forward_moves_while_its_connector_is_paused() {
    let testbed = start_testbed(1);
    let connection = testbed.connect(0, Service::Records).unwrap();
    for service in Service::ALL {
        testbed.find_gateway(0, service).unwrap();
    }
    let log_length = testbed.agents[0].read_log().len();
    testbed.connectors[0].send_signal(Signal::STOP).unwrap();
    std::thread::sleep(Duration::from_millis(2500));
    let log = &testbed.agents[0].read_log()[log_length..];
    testbed.connectors[0].send_signal(Signal::CONT).unwrap();
    let is_move = |line: &str| line.contains("connected") && line.contains("records");
    assert!(!log.lines().any(is_move), "{log}");
    assert_delivery(&connection.server, &connection.client);
}

#[test]
#[ignore = "needs root"]
fn a_stream_leaves_the_standbys_gateway_if_that_has_lost_its_connector() {
    run_in_namespace("true", || {
        let testbed = start_testbed(1);
        let connection = testbed.connect(0, Service::Records).unwrap();
        assert_delivery(&connection.server, &connection.client);
        // One of these moves starts at the standby's gateway.
        for _ in 0..2 {
            for gateway in &testbed.gateways {
                wait_for_status(gateway, "/connectors/0/state", "connected");
            }
            assert_early_move(&testbed, &connection, || {
                std::thread::sleep(Duration::from_secs(1));
                assert_delivery(&connection.server, &connection.client);
            });
        }
    });
}

#[test]
#[ignore = "needs root"]
fn a_stream_on_the_second_connector_leaves_a_gateway_that_has_lost_it() {
    run_in_namespace("true", || {
        let mut testbed = start_testbed(2);
        let preferred = testbed.connect(0, Service::Records).unwrap().gateway_index;
        testbed.connectors[preferred].kill();
        let connection = trenza_testbed::wait_for("a stream on the other connector", || {
            Ok(testbed.connect(0, Service::Records).ok())
        })
        .unwrap();
        testbed.connectors[preferred].start().unwrap();
        for gateway in &testbed.gateways {
            for index in 0..2 {
                wait_for_status(gateway, &format!("/connectors/{index}/state"), "connected");
            }
        }
        assert_delivery(&connection.server, &connection.client);
        assert_early_move(&testbed, &connection, || {
            std::thread::sleep(Duration::from_secs(1));
            assert_delivery(&connection.server, &connection.client);
        });
    });
}
