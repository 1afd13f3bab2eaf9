//! Which nodes a gateway polls.

use super::*;

fn wait_for_answering_nodes(gateway: &Node, expected_ids: &[u64]) {
    wait_until("the answering nodes", || {
        let status = get_status(gateway);
        let nodes = status["nodes"].as_array().unwrap().iter();
        let ids = nodes.map(|node| {
            node["node_id"]
                .as_u64()
                .filter(|_| node["answering"] == true)
        });
        ids.eq(expected_ids.iter().copied().map(Some))
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn an_address_that_a_vehicle_or_another_node_names_gets_no_packet() {
    let mut testbed = create_clean_testbed(1, 1, 200);
    testbed.gateways[0].start().unwrap();
    let socket = UdpSocket::bind((testbed.ip(), 0)).unwrap();
    let addresses = [socket.local_addr().unwrap(), testbed.get_gateway_address(0)];
    let message = serde_json::json!({"gateways": addresses, "interval_s": 60}).to_string();
    let (_vehicle_endpoint, vehicle) = connect_client(&testbed, "ambulance-001").await;
    let _stream = send_messages(&vehicle, &[r#"{"type":"report"}"#, &message]).await;
    let (_node_endpoint, node) = connect_client(&testbed, "gateway.test").await;
    assert!(is_answered(&node, &[&message]).await);
    wait_for_status(&testbed.gateways[0], "/vehicles/0/report/interval_s", 60);
    (socket.set_read_timeout(Some(Duration::from_secs(15)))).unwrap();
    assert!(socket.recv(&mut [0; 2000]).is_err(), "a node has dialled");
    wait_for_answering_nodes(&testbed.gateways[0], &[1]);
    assert!(testbed.gateways[0].read_log().contains("set peers"));
}

#[test]
fn an_upgraded_node_polls_its_recorded_nodes_until_peers_is_set() {
    let mut testbed = create_clean_testbed(3, 1, 200);
    testbed.start().unwrap();
    let [recorded, configured] = [1, 2].map(|index| testbed.get_gateway_address(index).to_string());
    let gateway = &mut testbed.gateways[0];
    let text = format!(r#"{{"version":1,"content":["{recorded}"]}}"#);
    std::fs::write(gateway.state_directory().join("nodes.json"), text).unwrap();
    for _ in 0..2 {
        gateway.start().unwrap();
        wait_for_answering_nodes(gateway, &[1, 2]);
    }
    (gateway.merge_config(toml! { peers = [configured] })).unwrap();
    gateway.send_signal(Signal::HUP).unwrap();
    wait_for_answering_nodes(gateway, &[1, 3]);
}

#[test]
fn every_peer_lists_the_fleet_and_one_counts_each_vehicle() {
    let mut testbed = create_cluster(3, 1);
    testbed.start().unwrap();
    let mut own_count = 0;
    for (index, gateway) in testbed.gateways.iter().enumerate() {
        wait_for_status(gateway, "/vehicles/0/state", "healthy");
        wait_for_answering_nodes(gateway, &[1, 2, 3]);
        let (_, metrics) = get_http(testbed.get_gateway_address(index), "/metrics");
        own_count += usize::from(metrics.contains("trenza_vehicles{state=\"healthy\"} 1"));
    }
    assert_eq!(own_count, 1);
}
