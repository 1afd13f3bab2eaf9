//! Clusters with sites, and large ones.

use std::net::SocketAddr;

use serde_json::json;

use super::*;

const SAVED_VEHICLE_COUNT: usize = 2000;

fn list_node_values(gateway: &Node, key: &str) -> Vec<Value> {
    let status = get_status(gateway);
    Vec::from_iter(
        status["nodes"]
            .as_array()
            .unwrap()
            .iter()
            .map(|node| node[key].clone()),
    )
}

fn count_vehicles(gateway: &Node) -> usize {
    get_status(gateway)["vehicles"].as_array().unwrap().len()
}

/// Waits until the agent has one gateway in use and its standby in another site. Returns their sites.
fn wait_for_separate_sites(agent: &Node) -> [String; 2] {
    let mut sites = None;
    wait_until("a standby in another site", || {
        let status = get_status(agent);
        sites = match &status["gateways"].as_array().unwrap()[..] {
            [primary, standby] if primary["standby"] == false && standby["standby"] == true => {
                // A site is unknown until its gateway's handshake has ended.
                let names = primary["site"].as_str().zip(standby["site"].as_str());
                names.map(|(primary, standby)| [primary, standby].map(str::to_owned))
            }
            _ => None,
        };
        sites.as_ref().is_some_and(|[left, right]| left != right)
    });
    sites.unwrap()
}

/// Gives the node at `index` a saved fleet whose vehicles are spread over `node_count` nodes. Returns its size.
fn save_fleet(testbed: &Testbed, index: usize, node_count: usize) -> usize {
    let now_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let vehicles = (0..SAVED_VEHICLE_COUNT).map(|number| {
        json!({
            "name": format!("saved-{number}"),
            "node_id": 1 + number % node_count,
            "state": "offline",
            "reasons": ["x".repeat(1000)],
            "packet_time_ms": now_ms,
            "update_time_ms": now_ms,
        })
    });
    let text = json!({"version": 1, "content": Vec::from_iter(vehicles)}).to_string();
    let directory = testbed.gateways[index].state_directory();
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::write(directory.join("fleet.json"), &text).unwrap();
    text.len()
}

#[test]
fn new_node_gets_the_vehicles_of_a_lost_site_without_a_copy_from_every_node() {
    let mut testbed = create_cluster(12, 0);
    let mut fleet_length = 0;
    for index in 0..8 {
        fleet_length = save_fleet(&testbed, index, 12);
        // Only the node that is under test polls.
        testbed.gateways[index]
            .merge_config(toml! { peers = [] })
            .unwrap();
        testbed.gateways[index].start().unwrap();
    }
    // Nodes 9 to 11 stay down, and the last has lost its state directory.
    testbed.gateways[11].start().unwrap();
    wait_until("the whole fleet", || {
        count_vehicles(&testbed.gateways[11]) == SAVED_VEHICLE_COUNT
    });
    let statuses = testbed.gateways[..8].iter().map(get_status);
    let sent_bytes = statuses.map(|status| status["transport"]["sent_bytes"].as_u64().unwrap());
    let copy_count = sent_bytes.sum::<u64>() as f64 / fleet_length as f64;
    assert!((1.0..3.0).contains(&copy_count), "{copy_count} copies");
}

#[test]
fn standby_is_in_another_site_and_the_status_names_the_sites() {
    let mut testbed = create_clean_testbed(4, 3, 200);
    testbed.configure_peers().unwrap();
    testbed.add_connectors(1).unwrap();
    let sites = ["east", "east", "east", "west"];
    for (gateway, site) in testbed.gateways.iter_mut().zip(sites) {
        gateway.merge_config(toml! { site = site }).unwrap();
    }
    testbed.connectors[0]
        .merge_config(toml! { site = "west" })
        .unwrap();
    testbed.start().unwrap();
    for agent in &mut testbed.agents {
        let expected = wait_for_separate_sites(agent);
        let path = agent.state_directory().join("known-gateways");
        wait_until("the saved sites", || {
            std::fs::read_to_string(&path).is_ok_and(|text| text.contains(" used west"))
        });
        agent.start().unwrap();
        assert_eq!(wait_for_separate_sites(agent), expected);
    }
    wait_until("the nodes' sites", || {
        list_node_values(&testbed.gateways[0], "site") == sites
    });
    assert_eq!(get_status(&testbed.gateways[3])["site"], "west");
    assert_eq!(get_status(&testbed.connectors[0])["site"], "west");
}

/// Starts 64 gateways in two sites, each on both loopback addresses, and returns their ports.
fn start_dual_stack_gateways(testbed: &mut Testbed) -> Vec<u16> {
    let start = |(index, gateway): (usize, &mut Node)| {
        let site = ["east", "west"][index % 2];
        (gateway.merge_config(toml! { listen = "[::]:0" site = site workers = 1 })).unwrap();
        gateway.start().unwrap();
        let listen = get_status(gateway)["listen"]
            .as_str()
            .unwrap()
            .parse::<SocketAddr>();
        listen.unwrap().port()
    };
    let ports = Vec::from_iter(testbed.gateways.iter_mut().enumerate().map(start));
    let peers = Vec::from_iter(ports.iter().map(|port| format!("[::1]:{port}")));
    // One node of each site polls, since 4,032 connections would load the machine of the other tests.
    for gateway in &mut testbed.gateways[..2] {
        gateway
            .merge_config(toml! { peers = (peers.clone()) })
            .unwrap();
        gateway.send_signal(Signal::HUP).unwrap();
    }
    ports
}

#[test]
#[ignore = "takes a minute, and needs 4 cores"]
fn feed_and_fleet_view_survive_the_loss_of_half_of_64_dual_stack_gateways() {
    let mut testbed = create_clean_testbed(64, 1, 200);
    testbed.add_connectors(1).unwrap();
    testbed.connectors[0].start().unwrap();
    let ports = start_dual_stack_gateways(&mut testbed);
    let addresses = ports
        .iter()
        .flat_map(|port| [format!("127.0.0.1:{port}"), format!("[::1]:{port}")]);
    let agent = &mut testbed.agents[0];
    agent.remove_config_key("links").unwrap();
    let config = toml! {
        gateways = (Vec::from_iter(addresses))
        [[links]]
        name = "ipv4"
        address = "127.0.0.1"
        [[links]]
        name = "ipv6"
        address = "::1"
    };
    agent.merge_config(config).unwrap();
    agent.start().unwrap();
    let [lost_site, _] = wait_for_separate_sites(agent);
    let mut connection = testbed.connect(0, Service::Monitor).unwrap();
    let is_lost = |index: usize| ["east", "west"][index % 2] == lost_site;
    let observer_index = usize::from(is_lost(0));
    let count_answering = |gateway: &Node| {
        list_node_values(gateway, "answering")
            .iter()
            .filter(|value| **value == true)
            .count()
    };
    wait_until("all nodes", || {
        count_answering(&testbed.gateways[observer_index]) == 64
    });
    // Two gateways are in use, four get a notification, and a few may be in the wrong site.
    let handshake_count = get_status(&testbed.agents[0])["transport"]["handshake_count"]
        .as_u64()
        .unwrap();
    assert!(handshake_count < 32, "{handshake_count} handshakes");

    for (index, gateway) in testbed.gateways.iter_mut().enumerate() {
        if is_lost(index) {
            gateway.kill();
        }
    }
    let mut message = *b"after the loss";
    connection.client.write_all(&message).unwrap();
    connection.server.read_exact(&mut message).unwrap();
    assert_eq!(&message, b"after the loss");
    let observer = &testbed.gateways[observer_index];
    wait_until("the surviving nodes", || count_answering(observer) == 32);
    wait_until("the vehicle on a surviving node", || {
        let vehicle = find_vehicle(observer, "ambulance-001");
        vehicle["state"] == "healthy" && !is_lost(vehicle["node_id"].as_u64().unwrap() as usize - 1)
    });
}
