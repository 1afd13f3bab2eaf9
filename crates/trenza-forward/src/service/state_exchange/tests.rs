use std::sync::Arc;

use tokio::time::{sleep, timeout};
use trenza::{Class, ClientConfig, Endpoint, LinkConfig, LinkSource, ServerConfig};
use trenza_proto::pki::{Authority, Role};
use trenza_wire::control::ServiceState;
use trenza_wire::protocol::read_message;

use super::*;
use crate::service::DelayNotice;

async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(30), poll).await.unwrap();
}

#[tokio::test]
async fn a_gateway_gets_the_states_and_notices_of_only_its_vehicles() {
    let authority = Authority::generate().unwrap();
    let issue_credentials = |role| authority.issue_credentials(role, "node.test").unwrap();
    let config = ServerConfig::new(([127, 0, 0, 1], 0).into(), issue_credentials(Role::Gateway));
    let server = Endpoint::server(ServerConfig {
        worker_count: 1,
        ..config
    })
    .unwrap();
    let address = server.local_address().unwrap();
    let mut config = ClientConfig::new([address], "node.test", issue_credentials(Role::Vehicle));
    config.links = vec![LinkConfig::new("lo", LinkSource::Address(address.ip()))];
    let client = Endpoint::client(config).unwrap();
    let connection = client.connect(Class::Realtime).await.unwrap();
    let directory = tempfile::tempdir().unwrap();
    let (connector, gateway) = (
        Services::new(directory.path(), 1),
        Arc::<DelayNotices>::default(),
    );

    // The longest names, and more than one message holds.
    let names = Vec::from_iter((0..3 * MAX_NAME_COUNT).map(|index| format!("{index:064}")));
    let mut publisher = connector
        .notices
        .states
        .create_publisher(StateSource::Local);
    for vehicle in names.iter().map(|name| Some(name.as_str())).chain([None]) {
        publisher.set_state(
            &Subject::new("monitor", vehicle),
            Some(ServiceState::Blocked),
        );
    }
    let export = async {
        let (send, mut receive) = server.accept().await.unwrap().accept_bi().await?;
        read_message::<GatewayRequest>(&mut receive, 100).await?;
        export_states(&connector, Stream { send, receive }).await
    };
    let source = StateSource::Connector(address);
    let has_state = |name: &String| {
        let subject = Subject::new("monitor", Some(name));
        gateway.states.get_state(&subject, None).is_some()
    };
    let call_count = std::cell::Cell::new(0);
    let record_probe = |_: &str, _| call_count.set(call_count.get() + 1);
    let check = async {
        let subscribe = |name: &String| gateway.subscribe_connection(name, &connection);
        let mut subscriptions = Vec::from_iter(names[1..].iter().map(subscribe));
        wait_until(|| names[1..].iter().all(has_state)).await;
        assert!(!has_state(&names[0]));
        subscriptions.truncate(1);
        wait_until(|| !names[2..].iter().any(has_state)).await;
        for vehicle in [0, 2, 1].map(|index| names[index].clone()) {
            let (service, delay_ms) = ("monitor".into(), 1);
            (connector.notices).publish_notice(&DelayNotice {
                vehicle,
                service,
                delay_ms,
            });
        }
        let datagram = connection.read_datagram().await.unwrap();
        let notice: DelayNotice = serde_json::from_slice(&datagram).unwrap();
        assert_eq!(notice.vehicle, names[1]);
        publisher.set_state(&Subject::new("monitor", Some(&names[1])), None);
        wait_until(|| !has_state(&names[1])).await;
        // A service that diverts no connection has its result cleared once.
        wait_until(|| call_count.get() > 0).await;
        sleep(3 * PROBE_INTERVAL).await;
        assert_eq!(call_count.get(), 1);
    };
    tokio::select! {
        Err(error) = export => panic!("{error:#}"),
        Err(error) = import_states(&gateway, &connection, source, record_probe) => panic!("{error:#}"),
        () = check => {}
    }
}
