//! All forwards share two connections to a gateway.

use std::net::{SocketAddr, UdpSocket};

use toml::{Table, toml};
use trenza_testbed::{Node, Service};

use super::{add_forward, create_connector_testbed};
use crate::operations::{
    assert_delivery, create_clean_testbed, get_status, retry_interrupted, wait_for_status,
    wait_until,
};
use crate::udp_forwarding::{add_udp_forward, bind_socket};

fn wait_for_connection_count(node: &Node, expected: u64) {
    wait_for_status(node, "/transport/connection_count", expected);
}

#[test]
fn twenty_forwards_and_the_uploads_take_two_connections() {
    let mut testbed = create_connector_testbed(1, 1);
    for (offset, class) in (0..16).zip(["realtime", "standard", "video", "bulk"].iter().cycle()) {
        add_forward(&mut testbed, "tcp", class, offset, Table::new());
    }
    testbed.start().unwrap();
    for service in [Service::Monitor, Service::Records, Service::Camera] {
        let connection = testbed.connect(0, service).unwrap();
        assert_delivery(&connection.client, &connection.server);
    }
    wait_for_connection_count(&testbed.gateways[0], 2);
}

#[test]
fn forwards_wait_for_a_connector_on_two_connections_to_each_gateway_and_then_release_them() {
    let mut testbed = create_connector_testbed(3, 1);
    testbed.start().unwrap();
    // The third is the standby.
    wait_for_connection_count(&testbed.agents[0], 3);
    testbed.connectors[0].kill();
    wait_until("two connections to each gateway", || {
        let count = |node| get_status(node)["transport"]["connection_count"].as_u64();
        let mut counts = Vec::from_iter(testbed.gateways.iter().filter_map(count));
        counts.sort();
        counts == [2, 2, 3]
    });
    testbed.connectors[0].start().unwrap();
    testbed.connect(0, Service::Records).unwrap();
    wait_for_connection_count(&testbed.agents[0], 3);
}

#[test]
fn the_flows_of_two_forwards_to_one_service_stay_apart() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    let [first_forward, service] = add_udp_forward(&mut testbed, 0, None);
    let second_forward = SocketAddr::from((testbed.ip(), 30100));
    let config = toml! { forwards = [{ service = "udp-0", udp_listen = (second_forward.to_string()), class = "video" }] };
    testbed.agents[0].merge_config(config).unwrap();
    let service = bind_socket(service);
    testbed.start().unwrap();
    let receive = |socket: &UdpSocket| {
        let mut buffer = [0];
        let (_, source) = retry_interrupted(|| socket.recv_from(&mut buffer)).unwrap();
        (buffer[0], source)
    };
    let flows = [(1, first_forward), (2, second_forward)].map(|(payload, forward)| {
        let client = bind_socket((testbed.ip(), 0).into());
        client.send_to(&[payload], forward).unwrap();
        (client, receive(&service))
    });
    assert_ne!(flows[0].1.1, flows[1].1.1);
    for (client, (payload, source)) in flows {
        service.send_to(&[payload], source).unwrap();
        assert_eq!(receive(&client).0, payload);
    }
}
