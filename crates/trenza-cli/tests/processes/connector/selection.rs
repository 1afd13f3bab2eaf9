//! Which connector gets a vehicle's session, and which gateway carries it.

use std::collections::HashSet;

use rustix::process::Signal;
use toml::toml;
use trenza_testbed::{Node, Service, Testbed};

use super::{add_forward, create_connector_testbed, start_connector_testbed};
use crate::gateway_choice::{spawn_with_hosts_file, write_hosts_file};
use crate::operations::*;
use crate::udp_forwarding::{add_separate_udp_services, assert_flow_leaves_a_closed_service};

/// Replaces the services of `node` with one, the monitor's, which has `key` set to `value`.
fn set_monitor_service(node: &mut Node, key: &str, value: impl Into<toml::Value>) {
    let mut table = toml! { name = "monitor" };
    table.insert(key.into(), value.into());
    node.remove_config_key("services").unwrap();
    node.merge_config(toml! { services = [table] }).unwrap();
}

fn reload_monitor_service(node: &mut Node, key: &str, value: impl Into<toml::Value>) {
    set_monitor_service(node, key, value);
    node.send_signal(Signal::HUP).unwrap();
    wait_until("a reload", || node.read_log().contains("reloaded"));
}

fn wait_for_connection_through(testbed: &Testbed, connector_index: usize) {
    wait_until("a connection through the other connector", || {
        let result = testbed.connect(0, Service::Monitor);
        result.is_ok_and(|connection| connection.gateway_index == connector_index)
    });
}

#[test]
fn vehicles_spread_over_the_connectors() {
    const VEHICLE_COUNT: u8 = 24;
    let mut testbed = create_clean_testbed(2, VEHICLE_COUNT, 200);
    testbed.add_connectors(2).unwrap();
    testbed.start().unwrap();
    let find_connector = |vehicle: u8| {
        let [monitor, records] = [Service::Monitor, Service::Records].map(|service| {
            testbed
                .connect(vehicle.into(), service)
                .unwrap()
                .gateway_index
        });
        assert_eq!(monitor, records);
        monitor
    };
    let used: HashSet<_> = (0..VEHICLE_COUNT).map(find_connector).collect();
    assert_eq!(used.len(), 2);
}

#[test]
fn a_silent_connector_loses_its_sessions_and_then_its_streams() {
    let testbed = start_connector_testbed(2, 2);
    let old = testbed.connect(0, Service::Monitor).unwrap();
    testbed.connectors[old.gateway_index]
        .send_signal(Signal::STOP)
        .unwrap();
    assert_read_reset(&old.client);
    let new = testbed.connect(0, Service::Monitor).unwrap();
    assert_ne!(new.gateway_index, old.gateway_index);
}

#[test]
fn sessions_leave_a_connector_whose_service_refuses() {
    let mut testbed = start_connector_testbed(2, 2);
    let old = testbed.connect(0, Service::Monitor).unwrap();
    let closed_address = format!("{}:30000", testbed.ip());
    reload_monitor_service(
        &mut testbed.connectors[old.gateway_index],
        "tcp",
        closed_address,
    );
    assert_read_reset(&testbed.dial(0, Service::Monitor).unwrap());
    wait_for_connection_through(&testbed, 1 - old.gateway_index);
    assert!(
        testbed.agents[0]
            .read_log()
            .contains("cannot connect to the service")
    );
    assert_delivery(&old.client, &old.server);
}

#[test]
fn a_flow_leaves_a_connector_whose_service_refuses_datagrams() {
    let mut testbed = create_connector_testbed(2, 2);
    let [forward, _] = add_forward(&mut testbed, "udp", "realtime", 0, toml::Table::new());
    let services = add_separate_udp_services(&mut testbed.connectors, forward.ip());
    testbed.start().unwrap();
    assert_flow_leaves_a_closed_service(forward, services);
}

#[test]
fn a_forward_leaves_a_gateway_that_reaches_no_connector() {
    let mut testbed = start_connector_testbed(2, 1);
    let old = testbed.connect(0, Service::Monitor).unwrap();
    let index = testbed.find_gateway(0, Service::Monitor).unwrap();
    let closed_address = format!("{}:30000", testbed.ip());
    reload_monitor_service(
        &mut testbed.gateways[index],
        "connectors",
        vec![closed_address],
    );
    wait_until("a move", || {
        testbed.find_gateway(0, Service::Monitor).unwrap() != index
    });
    testbed.connect(0, Service::Monitor).unwrap();
    assert_delivery(&old.client, &old.server);
}

#[test]
fn a_connection_waits_for_a_connector_that_starts_last() {
    let mut testbed = create_connector_testbed(1, 1);
    testbed.gateways[0].start().unwrap();
    testbed.agents[0].start().unwrap();
    let client = testbed.dial(0, Service::Monitor).unwrap();
    wait_for_status(
        &testbed.gateways[0],
        "/connectors/0/last_error",
        "no process listens on its port",
    );
    wait_for_status(&testbed.agents[0], "/forwards/0/session", "pending");
    testbed.connectors[0].start().unwrap();
    assert_delivery(&testbed.accept(Service::Monitor).unwrap(), &client);
    wait_for_status(&testbed.agents[0], "/forwards/0/session", "resumable");
}

#[test]
fn every_address_of_a_name_is_a_candidate() {
    let mut testbed = create_connector_testbed(2, 2);
    // The other testbed reserves a second address.
    let other = create_clean_testbed(1, 1, 200);
    let (ips, port) = (
        [testbed.ip(), other.ip()],
        testbed.get_connector_address(0).port(),
    );
    write_hosts_file(&testbed, &ips);
    for (connector, ip) in testbed.connectors.iter_mut().zip(ips) {
        connector
            .merge_config(toml! { listen = (format!("{ip}:{port}")) })
            .unwrap();
        connector.start().unwrap();
    }
    for gateway in &mut testbed.gateways {
        set_monitor_service(gateway, "connectors", vec![format!("cluster.test:{port}")]);
        spawn_with_hosts_file(gateway, "gateway");
    }
    testbed.agents[0].start().unwrap();
    let old = testbed.connect(0, Service::Monitor).unwrap();
    testbed.connectors[old.gateway_index].kill();
    assert_read_reset(&old.client);
    wait_for_connection_through(&testbed, 1 - old.gateway_index);
}

#[test]
fn a_connector_that_its_name_no_longer_lists_keeps_its_streams_through_a_pause() {
    let mut testbed = create_connector_testbed(1, 1);
    let other = create_clean_testbed(1, 1, 200);
    write_hosts_file(&testbed, &[testbed.ip()]);
    let name = format!("cluster.test:{}", testbed.get_connector_address(0).port());
    testbed.connectors[0].start().unwrap();
    set_monitor_service(&mut testbed.gateways[0], "connectors", vec![name]);
    spawn_with_hosts_file(&mut testbed.gateways[0], "gateway");
    testbed.agents[0].start().unwrap();
    let open = testbed.connect(0, Service::Monitor).unwrap();
    write_hosts_file(&testbed, &[other.ip()]);
    testbed.connectors[0].send_signal(Signal::STOP).unwrap();
    wait_for_status(&testbed.gateways[0], "/connectors/0/state", "connecting");
    // A lookup follows within 5 s.
    std::thread::sleep(std::time::Duration::from_secs(6));
    testbed.connectors[0].send_signal(Signal::CONT).unwrap();
    assert_delivery(&open.client, &open.server);
}

#[test]
fn a_stream_on_a_connector_that_a_reload_has_removed_survives_its_gateway() {
    let mut testbed = start_connector_testbed(2, 2);
    let open = testbed.connect(0, Service::Records).unwrap();
    let other_address = (testbed.get_connector_address(1 - open.gateway_index)).to_string();
    for gateway in &mut testbed.gateways {
        wait_for_status(gateway, "/connectors/0/state", "connected");
        wait_for_status(gateway, "/connectors/1/state", "connected");
        gateway.remove_config_key("services").unwrap();
        let service = toml! {
            [[services]]
            name = "records"
            connectors = [(other_address.as_str())]
        };
        gateway.merge_config(service).unwrap();
        gateway.send_signal(Signal::HUP).unwrap();
        wait_for_status(gateway, "/services/0/name", "records");
    }
    let index = testbed.find_gateway(0, Service::Records).unwrap();
    testbed.gateways[index].kill();
    assert_delivery(&open.client, &open.server);
}

#[test]
fn agents_that_share_a_certificate_keep_their_streams_through_a_gateway_outage() {
    let mut testbed = create_clean_testbed(1, 2, 200);
    testbed.add_connectors(1).unwrap();
    let pki = testbed.directory().join("pki");
    for extension in ["pem", "key"] {
        let [source, target] = [1, 2].map(|number| format!("ambulance-00{number}.{extension}"));
        std::fs::copy(pki.join(source), pki.join(target)).unwrap();
    }
    testbed.start().unwrap();
    let connections = [0, 1].map(|vehicle| testbed.connect(vehicle, Service::Records).unwrap());
    for connection in &connections {
        // The second round trip follows the answer to the connector's request for a report.
        assert_delivery(&connection.server, &connection.client);
        assert_delivery(&connection.client, &connection.server);
    }
    testbed.gateways[0].kill();
    wait_for_status(&testbed.connectors[0], "/resumable/attachment_count", 0);
    std::thread::sleep(std::time::Duration::from_secs(3));
    testbed.gateways[0].start().unwrap();
    for connection in &connections {
        assert_delivery(&connection.client, &connection.server);
    }
}
