//! Messages that an agent and a gateway of release 6fe6360 have sent, replayed to this release's gateways.

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use trenza::{PeerRoles, ServerConfig};

use super::*;

fn locate_gateway_credentials(testbed: &Testbed) -> CredentialFiles {
    let directory = testbed.directory().join("pki");
    CredentialFiles {
        ca: directory.join("ca.pem"),
        certificate: directory.join("gateway.test.pem"),
        private_key: directory.join("gateway.test.key"),
        revocation_list: None,
    }
}

/// Listens at the address of the stopped node at `index`.
fn create_server(testbed: &Testbed, index: usize) -> Endpoint {
    let mut config = ServerConfig::new(
        testbed.get_gateway_address(index),
        locate_gateway_credentials(testbed),
    );
    (config.roles, config.worker_count) = (PeerRoles::Cluster, 1);
    Endpoint::server(config).unwrap()
}

/// Connects to the second gateway as another node.
async fn connect_node(testbed: &Testbed) -> (Endpoint, Connection) {
    let mut config = ClientConfig::new(
        [testbed.get_gateway_address(1)],
        "gateway",
        locate_gateway_credentials(testbed),
    );
    config.roles = PeerRoles::Cluster;
    let endpoint = Endpoint::client(config).unwrap();
    let connection = endpoint.connect(Class::Standard).await.unwrap();
    (endpoint, connection)
}

async fn read_json(receive: &mut RecvStream) -> anyhow::Result<Value> {
    let mut bytes = vec![0; receive.read_u32().await? as usize];
    AsyncReadExt::read_exact(receive, &mut bytes).await?;
    Ok(serde_json::from_slice(&bytes)?)
}

async fn write_json(send: &mut SendStream, message: &Value) -> anyhow::Result<()> {
    let text = message.to_string();
    send.write_u32(text.len() as u32).await?;
    Ok(send.write_all(text.as_bytes()).await?)
}

fn load_messages() -> Value {
    serde_json::from_str(include_str!("../../fixtures/fleet-messages-6fe6360.json")).unwrap()
}

async fn answer_polls(connection: Connection, mut update: Value) -> anyhow::Result<()> {
    let (mut send, mut receive) = connection.accept_bi().await?;
    loop {
        let poll = read_json(&mut receive).await?;
        anyhow::ensure!(poll["gateways"].is_array(), "no `gateways` in {poll}");
        write_json(&mut send, &update).await?;
        update["vehicles"] = serde_json::json!([]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_shows_the_states_that_a_released_agent_reports() {
    let mut testbed = create_cluster(2, 1);
    testbed
        .gateways
        .iter_mut()
        .try_for_each(Node::start)
        .unwrap();
    let (_endpoint, connection) = connect_client(&testbed, "ambulance-001").await;
    for (index, expected) in ["degraded", "healthy", "offline"].into_iter().enumerate() {
        let report = &load_messages()["reports"][index];
        let _stream =
            send_messages(&connection, &[r#"{"type":"report"}"#, &report.to_string()]).await;
        for gateway in &testbed.gateways {
            wait_until(expected, || {
                // A silent vehicle would be `stalled`.
                let _ = connection.send_datagram(vec![0].into());
                find_vehicle(gateway, "ambulance-001")["state"] == expected
            });
            let vehicle = find_vehicle(gateway, "ambulance-001");
            assert_eq!(vehicle["report"]["usage"], report["usage"]);
            assert_eq!(vehicle["links"], report["links"]);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_released_node_gets_answers_and_its_vehicles_are_listed() {
    let mut testbed = create_cluster(2, 1);
    testbed.gateways[1].start().unwrap();
    let text = load_messages()
        .to_string()
        .replace("ambulance-", "released-");
    let mut messages: Value = serde_json::from_str(&text).unwrap();
    let gateways = serde_json::json!([0, 1].map(|index| testbed.get_gateway_address(index)));
    messages["update"]["vehicles"][2]["report"]["gateways"] = gateways.clone();
    messages["poll"]["gateways"] = gateways;
    let (server, update) = (create_server(&testbed, 0), messages["update"].take());
    tokio::spawn(async move {
        loop {
            tokio::spawn(answer_polls(server.accept().await.unwrap(), update.clone()));
        }
    });
    let (_endpoint, connection) = connect_node(&testbed).await;
    let (mut send, mut receive) = connection.open_bi().await.unwrap();
    write_json(&mut send, &messages["poll"]).await.unwrap();
    assert_eq!(read_json(&mut receive).await.unwrap()["node_id"], 2);
    for (index, expected) in ["healthy", "offline", "stalled"].into_iter().enumerate() {
        wait_until(expected, || {
            let vehicle = find_vehicle(&testbed.gateways[1], &format!("released-00{}", index + 1));
            vehicle["state"] == expected
                && vehicle["node_id"] == 7
                && vehicle["links"][3]["name"] == "satellite"
        });
    }
}
