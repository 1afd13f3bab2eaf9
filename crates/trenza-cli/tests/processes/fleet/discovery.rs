//! Addresses that only one vehicle of a fleet lists.

use super::*;

/// Starts two nodes, and ten vehicles that list the first and an absent one. The eleventh is stopped.
fn start_fleet() -> Testbed {
    let mut testbed = create_clean_testbed(2, 11, 200);
    let gateways = vec![
        testbed.get_gateway_address(0).to_string(),
        format!("{}:9", testbed.ip()),
    ];
    for agent in &mut testbed.agents {
        agent
            .merge_config(toml! { gateways = (gateways.clone()) })
            .unwrap();
    }
    testbed.start().unwrap();
    for index in 0..11 {
        wait_for_address(&testbed, index, &gateways[0]);
    }
    testbed.agents[10].kill();
    testbed
}

/// Waits until the first node has a report with `address` from the vehicle at `index`.
fn wait_for_address(testbed: &Testbed, index: usize, address: &str) {
    wait_until("the report", || {
        let vehicle = find_vehicle(&testbed.gateways[0], &format!("ambulance-{:03}", index + 1));
        vehicle["report"]["gateways"].to_string().contains(address)
    });
}

#[test]
fn an_address_that_only_one_vehicle_of_a_fleet_lists_gets_no_packet() {
    let testbed = start_fleet();
    let socket = UdpSocket::bind((testbed.ip(), 0)).unwrap();
    let addresses = [socket.local_addr().unwrap(), testbed.get_gateway_address(0)];
    let report = serde_json::json!({"gateways": addresses, "interval_s": 60}).to_string();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _client = runtime.block_on(async {
        let client = connect_client(&testbed, "ambulance-011").await;
        let stream = send_messages(&client.1, &[r#"{"type":"report"}"#, &report]).await;
        (client, stream)
    });
    wait_for_address(&testbed, 10, &addresses[0].to_string());
    socket
        .set_read_timeout(Some(Duration::from_secs(5)))
        .unwrap();
    assert!(socket.recv(&mut [0; 2000]).is_err(), "a node has dialled");
}

#[test]
fn a_node_that_only_one_vehicle_of_a_fleet_lists_is_found_once_it_polls() {
    let mut testbed = start_fleet();
    let gateways =
        Vec::from_iter((0..2).map(|index| testbed.get_gateway_address(index).to_string()));
    testbed.agents[10]
        .merge_config(toml! { gateways = (gateways.clone()) })
        .unwrap();
    testbed.gateways[1]
        .merge_config(toml! { peers = gateways })
        .unwrap();
    testbed.gateways[1].kill();
    testbed.agents[10].start().unwrap();
    wait_for_address(&testbed, 10, &testbed.get_gateway_address(1).to_string());
    testbed.gateways[1].start().unwrap();
    wait_for_status(&testbed.gateways[0], "/nodes/1/answering", true);
}

#[test]
#[should_panic(expected = "the standby lists no fleet")]
fn a_node_that_is_only_one_vehicles_standby_lists_the_fleet() {
    let mut testbed = create_clean_testbed(2, 11, 200);
    for gateway in &mut testbed.gateways {
        gateway.start().unwrap();
    }
    // Nodes cannot poll the emulator's addresses.
    let gateways = [0, 1].map(|index| testbed.get_gateway_address(index).to_string());
    (testbed.agents[0].merge_config(toml! { gateways = (gateways.to_vec()) })).unwrap();
    testbed.agents[0].start().unwrap();
    let primary = testbed.connect(0, Service::Records).unwrap().gateway_index;
    testbed.agents[0].kill();
    for gateway in &mut testbed.gateways {
        gateway.kill();
        let _ = std::fs::remove_file(gateway.state_directory().join("fleet.json"));
        gateway.start().unwrap();
    }
    let gateways = vec![testbed.get_gateway_address(primary).to_string()];
    for (index, agent) in testbed.agents.iter_mut().enumerate().skip(1) {
        let config = toml! { gateways = (gateways.clone()) };
        agent.merge_config(config).unwrap();
        agent.start().unwrap();
        let name = format!("ambulance-{:03}", index + 1);
        wait_until("the report", || {
            find_vehicle(&testbed.gateways[primary], &name)["report"].is_object()
        });
    }
    testbed.agents[0].start().unwrap();
    let is_listed = (0..10).any(|_| {
        std::thread::sleep(Duration::from_secs(1));
        find_vehicle(&testbed.gateways[1 - primary], "ambulance-002").is_object()
    });
    assert!(is_listed, "the standby lists no fleet");
}

/// Starts the nodes, and eleven vehicles that list those from index 1 on. The twelfth is not started.
pub fn start_fleet_without_first_node(gateway_count: u8) -> Testbed {
    let mut testbed = create_clean_testbed(gateway_count, 12, 200);
    let indices = 1..gateway_count.into();
    let gateways =
        Vec::from_iter(indices.map(|index| testbed.get_gateway_address(index).to_string()));
    testbed
        .gateways
        .iter_mut()
        .try_for_each(Node::start)
        .unwrap();
    for agent in &mut testbed.agents[..11] {
        (agent.merge_config(toml! { gateways = (gateways.clone()) })).unwrap();
        agent.start().unwrap();
    }
    for gateway in &testbed.gateways[1..] {
        wait_for_saved_reports(gateway, 11);
    }
    testbed
}

fn wait_for_saved_reports(gateway: &Node, report_count: usize) {
    wait_until("the reports in fleet.json", || {
        let text = std::fs::read_to_string(gateway.state_directory().join("fleet.json"));
        text.is_ok_and(|text| text.matches(r#""report":{"#).count() == report_count)
    });
}

/// Tells the first node that the twelfth vehicle lists every node.
fn report_all_nodes(testbed: &Testbed) {
    let indices = 0..testbed.gateways.len();
    let gateways = Vec::from_iter(indices.map(|index| testbed.get_gateway_address(index)));
    report_addresses(testbed, &gateways);
}

fn report_addresses(testbed: &Testbed, addresses: &[std::net::SocketAddr]) {
    let report = serde_json::json!({"gateways": addresses, "interval_s": 60}).to_string();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (_endpoint, connection) = connect_client(testbed, "ambulance-012").await;
        let _stream = send_messages(&connection, &[r#"{"type":"report"}"#, &report]).await;
        wait_for_address(testbed, 11, &addresses[0].to_string());
    });
}

/// Waits until every node answers every other.
fn wait_for_mutual_polls(gateways: &[Node]) {
    for gateway in gateways {
        for index in 0..gateways.len() {
            wait_for_status(gateway, &format!("/nodes/{index}/answering"), true);
        }
    }
}

#[test]
fn a_node_that_only_its_own_vehicle_lists_is_found_also_beside_a_stopped_node() {
    for running_count in [3, 2] {
        let mut testbed = start_fleet_without_first_node(3);
        wait_for_mutual_polls(&testbed.gateways[1..]);
        (testbed.gateways[running_count..].iter_mut()).for_each(Node::kill);
        report_all_nodes(&testbed);
        wait_until("the new node's vehicle", || {
            find_vehicle(&testbed.gateways[1], "ambulance-012").is_object()
        });
        wait_for_mutual_polls(&testbed.gateways[..running_count]);
    }
}

#[test]
fn nodes_with_one_common_vehicle_find_each_other_after_a_joint_restart() {
    let mut testbed = start_fleet_without_first_node(2);
    report_all_nodes(&testbed);
    for gateway in &testbed.gateways {
        wait_for_saved_reports(gateway, 12);
    }
    // Release 6fe6360 leaves no `nodes.json`.
    for is_upgrade in [false, true] {
        for gateway in &mut testbed.gateways {
            gateway.kill();
            if is_upgrade {
                let _ = std::fs::remove_file(gateway.state_directory().join("nodes.json"));
            }
        }
        testbed
            .gateways
            .iter_mut()
            .try_for_each(Node::start)
            .unwrap();
        wait_for_mutual_polls(&testbed.gateways);
        for (index, gateway) in testbed.gateways.iter().enumerate() {
            let address = testbed.get_gateway_address(1 - index);
            let expected = format!(r#"{{"version":1,"content":["{address}"]}}"#);
            let path = gateway.state_directory().join("nodes.json");
            wait_until("the address in nodes.json", || {
                std::fs::read_to_string(&path).is_ok_and(|text| text == expected)
            });
        }
    }
}

#[test]
fn a_restart_of_a_node_causes_no_dial_to_an_address_that_only_one_vehicle_lists() {
    let mut testbed = create_clean_testbed(2, 12, 200);
    let gateways = [0, 1].map(|index| testbed.get_gateway_address(index).to_string());
    for agent in &mut testbed.agents {
        (agent.merge_config(toml! { gateways = (gateways.to_vec()) })).unwrap();
    }
    testbed.agents.pop();
    testbed.start().unwrap();
    for gateway in &testbed.gateways {
        wait_for_saved_reports(gateway, 11);
    }
    wait_for_mutual_polls(&testbed.gateways);
    let socket = UdpSocket::bind((testbed.ip(), 0)).unwrap();
    report_addresses(
        &testbed,
        &[socket.local_addr().unwrap(), testbed.get_gateway_address(0)],
    );
    wait_for_saved_reports(&testbed.gateways[1], 12);
    testbed.gateways[1].start().unwrap();
    (socket.set_read_timeout(Some(Duration::from_secs(15)))).unwrap();
    assert!(socket.recv(&mut [0; 2000]).is_err(), "a node has dialled");
    wait_for_mutual_polls(&testbed.gateways);
}

#[test]
fn the_search_after_an_upgrade_continues_until_every_node_is_found() {
    let mut testbed = create_clean_testbed(4, 12, 200);
    (testbed.gateways.iter_mut().try_for_each(Node::start)).unwrap();
    report_all_nodes(&testbed);
    wait_for_mutual_polls(&testbed.gateways);
    for index in 0..11 {
        let gateways = vec![testbed.get_gateway_address(index % 4).to_string()];
        let agent = &mut testbed.agents[index];
        agent.merge_config(toml! { gateways = gateways }).unwrap();
        agent.start().unwrap();
    }
    for gateway in &testbed.gateways {
        wait_for_saved_reports(gateway, 12);
    }
    for gateway in &mut testbed.gateways {
        gateway.kill();
        // Release 6fe6360 leaves no `nodes.json`.
        let _ = std::fs::remove_file(gateway.state_directory().join("nodes.json"));
    }
    (testbed.gateways.iter_mut().try_for_each(Node::start)).unwrap();
    wait_for_mutual_polls(&testbed.gateways);
}
