//! New connections while every gateway drains.

use std::io::Write;

use rustix::process::Signal;
use trenza_testbed::{Connection, Service, Testbed};

use crate::operations::*;

/// The returned connection of the first vehicle keeps the gateway draining. The second vehicle is idle.
fn start_drain(connector_count: usize) -> (Testbed, Connection) {
    let mut testbed = create_clean_testbed(1, 2, 200);
    if connector_count > 0 {
        testbed.add_connectors(connector_count).unwrap();
    }
    let config = toml::toml! { drain_timeout_s = 600 };
    testbed.gateways[0].merge_config(config).unwrap();
    testbed.start().unwrap();
    let old = testbed.connect(0, Service::Monitor).unwrap();
    drop(testbed.connect(1, Service::Monitor).unwrap());
    testbed.gateways[0].send_signal(Signal::TERM).unwrap();
    for agent in &testbed.agents {
        wait_until("a refused dial", || {
            let error = &get_status(agent)["forwards"][0]["last_error"];
            error.as_str().is_some_and(|text| text.contains("draining"))
        });
    }
    (testbed, old)
}

fn check_only_gateway(connector_count: usize) {
    let (mut testbed, old) = start_drain(connector_count);
    for index in 0..testbed.agents.len() {
        let new = testbed.connect(index, Service::Monitor).unwrap();
        assert_delivery(&new.client, &new.server);
    }
    assert_delivery(&old.client, &old.server);
    drop(old);
    assert_complete_drain(&mut testbed.gateways[0]);
}

#[test]
fn the_only_gateway_serves_new_direct_connections_until_its_last_one_ends() {
    check_only_gateway(0);
}

#[test]
fn the_only_gateway_serves_new_resumable_connections_until_its_last_one_ends() {
    check_only_gateway(1);
}

#[test]
fn a_vehicle_that_starts_during_the_drain_gets_its_feed_through() {
    for connector_count in [0, 1] {
        let (mut testbed, old) = start_drain(connector_count);
        testbed.agents[1].kill();
        testbed.agents[1].start().unwrap();
        let new = testbed.connect(1, Service::Monitor).unwrap();
        assert_delivery(&new.client, &new.server);
        drop((old, new));
        assert_complete_drain(&mut testbed.gateways[0]);
    }
}

#[test]
fn a_complete_message_for_a_direct_service_waits_for_the_restart() {
    let (mut testbed, old) = start_drain(0);
    (testbed.dial(0, Service::Monitor).unwrap())
        .write_all(b"message")
        .unwrap();
    std::thread::sleep(std::time::Duration::from_secs(2));
    drop(old);
    // A forwarded message would keep the gateway draining, since its service has not closed.
    assert_complete_drain(&mut testbed.gateways[0]);
    testbed.gateways[0].start().unwrap();
    let server = testbed.accept(Service::Monitor).unwrap();
    assert_eq!(std::io::read_to_string(server).unwrap(), "message");
}
