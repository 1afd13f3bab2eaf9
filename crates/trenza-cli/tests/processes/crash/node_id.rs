//! A gateway or connector that starts with an existing state directory and another `node_id`.

use std::net::{SocketAddr, UdpSocket};
use std::time::Duration;

use toml::toml;
use trenza_testbed::{Service, Testbed};

use crate::operations::*;

/// Returns a packet of an established connection to the first gateway, whose agent is then killed.
fn capture_packet(testbed: &mut Testbed) -> Vec<u8> {
    let gateway = testbed.get_gateway_address(0);
    let socket = UdpSocket::bind((testbed.ip(), 0)).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (testbed.agents[0].merge_config(toml! { gateways = [address] })).unwrap();
    testbed.gateways[0].start().unwrap();
    testbed.agents[0].start().unwrap();
    let packet = relay_delivery(testbed, &socket, gateway);
    testbed.agents[0].kill();
    packet
}

/// Relays between `socket`'s client and `server` during one delivery, and returns the client's last packet.
fn relay_delivery(testbed: &Testbed, socket: &UdpSocket, server: SocketAddr) -> Vec<u8> {
    (socket.set_read_timeout(Some(Duration::from_millis(100)))).unwrap();
    let (mut buffer, mut client, mut packet) = ([0; 2000], server, Vec::new());
    std::thread::scope(|scope| {
        let delivery = scope.spawn(|| {
            let monitor = testbed.connect(0, Service::Monitor).unwrap();
            assert_delivery(&monitor.client, &monitor.server);
        });
        while !delivery.is_finished() {
            let Ok((length, source)) = socket.recv_from(&mut buffer) else {
                continue;
            };
            let destination = if source == server { client } else { server };
            socket.send_to(&buffer[..length], destination).unwrap();
            if source != server {
                client = source;
                // A short header (RFC 9000 section 17.3).
                if buffer[0] & 0x80 == 0 {
                    packet = buffer[..length].to_vec();
                }
            }
        }
    });
    packet
}

fn is_packet_answered(packet: &[u8], gateway: SocketAddr) -> bool {
    let socket = UdpSocket::bind((gateway.ip(), 0)).unwrap();
    (socket.set_read_timeout(Some(Duration::from_secs(5)))).unwrap();
    socket.send_to(packet, gateway).unwrap();
    retry_interrupted(|| socket.recv(&mut [0; 2000])).is_ok()
}

#[test]
fn a_restart_resets_old_connections_and_a_copy_of_a_live_node_resets_none() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    let packet = capture_packet(&mut testbed);
    let [original, copy] = [0, 1].map(|index| testbed.gateways[index].state_directory());
    run_successfully(
        std::process::Command::new("cp")
            .arg("-aT")
            .args([original, copy]),
    );
    // The copy also starts once with the original's `node_id`, as a cloned machine does.
    for (index, node_id, expects_reset) in
        [(1, 2, false), (1, 1, true), (1, 2, false), (0, 3, true)]
    {
        (testbed.gateways[index].merge_config(toml! { node_id = node_id })).unwrap();
        testbed.gateways[index].start().unwrap();
        let address = testbed.get_gateway_address(index);
        let has_reset = is_packet_answered(&packet, address);
        assert_eq!(has_reset, expects_reset, "node_id {node_id}");
    }
}

#[test]
fn a_restarted_connector_resets_old_connections_and_a_copy_resets_none() {
    let mut testbed = create_clean_testbed(2, 1, 200);
    testbed.add_connectors(2).unwrap();
    let socket = UdpSocket::bind((testbed.ip(), 0)).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    testbed.gateways[0].remove_config_key("services").unwrap();
    let config = toml! {
        [[services]]
        name = (Service::Monitor.name())
        connectors = [address]
    };
    testbed.gateways[0].merge_config(config).unwrap();
    testbed.connectors[0].start().unwrap();
    testbed.gateways[0].start().unwrap();
    testbed.agents[0].start().unwrap();
    let packet = relay_delivery(&testbed, &socket, testbed.get_connector_address(0));
    let [original, copy] = [0, 1].map(|index| testbed.connectors[index].state_directory());
    run_successfully(
        std::process::Command::new("cp")
            .arg("-aT")
            .args([&original, &copy]),
    );
    testbed.connectors[0].kill();
    // The resets must not depend on this file, which a full disk may lack.
    std::fs::remove_file(original.join("server-process")).unwrap();
    for (index, expects_reset) in [(0, true), (1, false)] {
        testbed.connectors[index].start().unwrap();
        let has_reset = is_packet_answered(&packet, testbed.get_connector_address(index));
        assert_eq!(has_reset, expects_reset, "connector {index}");
    }
}
