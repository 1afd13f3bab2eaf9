//! A noq endpoint with multipath, which echoes streams and datagrams.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use noq::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use noq::{
    AckFrequencyConfig, ClientConfig, Connection, Endpoint, FourTuple, PathError, PathStatus,
    ServerConfig, TransportConfig,
};
use tokio::sync::mpsc::{UnboundedReceiver, unbounded_channel};
use trenza::pki::{Authority, Role};
use trenza::proto::tls::{build_client_tls, build_server_tls};

use crate::echo::exchange_datagram;
use crate::testbed::{
    ANY_PORT, GATEWAY_NAME, LINK_ADDRESSES, Side, Testbed, VEHICLE_NAME, wait_for, wait_until,
};

/// The code with which the echo is reset when its input is.
pub const ECHO_RESET_CODE: u32 = 9;

/// Connects Trenza, as `side`, with noq, and waits until each link has a path.
pub async fn connect_pair(side: Side) -> (Testbed, Connection) {
    let authority = Authority::generate().unwrap();
    let (testbed, peer) = match side {
        Side::Client => {
            let (address, mut connections) = start_server(&authority);
            let testbed = Testbed::connect(&authority, address, LINK_ADDRESSES.len()).await;
            exchange_datagram(&testbed.connection, b"winner").await;
            (testbed, connections.recv().await.unwrap())
        }
        Side::Server => {
            Testbed::accept(&authority, async |address| {
                connect_client(&authority, address).await
            })
            .await
        }
    };
    assert!(peer.is_multipath_enabled());
    wait_until("a path on each link", || {
        [testbed.count_healthy_paths(), list_paths(&peer).len()] == [LINK_ADDRESSES.len(); 2]
    })
    .await;
    (testbed, peer)
}

/// Opens a path from a noq client on one link.
pub async fn open_path(peer: &Connection, remote: SocketAddr, link_index: usize) -> noq::Path {
    let addresses = FourTuple::new(remote, Some(LINK_ADDRESSES[link_index].into()));
    wait_for("noq to open a path", async {
        loop {
            match peer.open_path(addresses, PathStatus::Available).await {
                Ok(path) => return path,
                // The frames that allow another path are still under way.
                Err(PathError::RemoteCidsExhausted | PathError::MaxPathIdReached) => {
                    tokio::time::sleep(Duration::from_millis(10)).await
                }
                Err(error) => panic!("noq cannot open a path: {error}"),
            }
        }
    })
    .await
}

/// The paths that noq has open.
pub fn list_paths(peer: &Connection) -> Vec<noq::Path> {
    (0..256u32)
        .filter_map(|id| peer.path(id.into()))
        .filter(|path| path.status().is_ok())
        .collect()
}

/// Demands a Retry. Of the handshakes that the client races, gives the one that sends a datagram.
fn start_server(authority: &Authority) -> (SocketAddr, UnboundedReceiver<Connection>) {
    let credentials = authority
        .issue_credentials(Role::Gateway, GATEWAY_NAME)
        .unwrap();
    let tls =
        QuicServerConfig::try_from(build_server_tls(&credentials, None).unwrap().config).unwrap();
    let mut config = ServerConfig::with_crypto(Arc::new(tls));
    config.transport_config(build_transport());
    let endpoint = Endpoint::server(config, ANY_PORT).unwrap();
    let address = endpoint.local_addr().unwrap();
    let (sender, receiver) = unbounded_channel();
    tokio::spawn(async move {
        while let Some(incoming) = endpoint.accept().await {
            if !incoming.remote_address_validated() {
                incoming.retry().unwrap();
                continue;
            }
            let sender = sender.clone();
            tokio::spawn(async move {
                let connection = incoming.await.ok()?;
                let datagram = connection.read_datagram().await.ok()?;
                connection.send_datagram(datagram).ok()?;
                start_echo(&connection);
                sender.send(connection).ok()
            });
        }
    });
    (address, receiver)
}

async fn connect_client(authority: &Authority, address: SocketAddr) -> Connection {
    let credentials = authority
        .issue_credentials(Role::Vehicle, VEHICLE_NAME)
        .unwrap();
    let tls = QuicClientConfig::try_from(build_client_tls(&credentials).unwrap()).unwrap();
    let mut config = ClientConfig::new(Arc::new(tls));
    config.transport_config(build_transport());
    // noq has one socket, and selects each path's source address per datagram.
    let endpoint = Endpoint::client((Ipv4Addr::UNSPECIFIED, 0).into()).unwrap();
    let connection = endpoint
        .connect_with(config, address, GATEWAY_NAME)
        .unwrap()
        .await
        .unwrap();
    start_echo(&connection);
    for link_index in 1..LINK_ADDRESSES.len() {
        open_path(&connection, address, link_index).await;
    }
    connection
}

/// Paths have no idle timeout, so noq uses a broken one until Trenza abandons it. The keep-alive
/// shows the server a rebound address.
fn build_transport() -> Arc<TransportConfig> {
    let mut transport = TransportConfig::default();
    transport
        .max_concurrent_multipath_paths(8)
        .default_path_keep_alive_interval(Some(Duration::from_millis(200)))
        .ack_frequency_config(Some(AckFrequencyConfig::default()))
        .send_observed_address_reports(true)
        .receive_observed_address_reports(true);
    Arc::new(transport)
}

fn start_echo(connection: &Connection) {
    let (streams, datagrams) = (connection.clone(), connection.clone());
    tokio::spawn(async move {
        while let Ok((mut sender, mut receiver)) = streams.accept_bi().await {
            tokio::spawn(async move {
                match tokio::io::copy(&mut receiver, &mut sender).await {
                    Ok(_) => sender.finish(),
                    Err(_) => sender.reset(ECHO_RESET_CODE.into()),
                }
            });
        }
    });
    tokio::spawn(async move {
        while let Ok(datagram) = datagrams.read_datagram().await {
            datagrams.send_datagram(datagram).ok();
        }
    });
}
