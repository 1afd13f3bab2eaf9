//! Transfers in both directions with quinn, with its default settings, on one link with 200 ms queues.

use std::net::SocketAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use trenza::pki::{Authority, Role};
use trenza::proto::tls::{build_client_tls, build_server_tls};
use trenza::{Class, ClientConfig, Credentials, Endpoint, ServerConfig};
use trenza_emulator::{LinkConfig, Relay, RelayLink, RelayRoute};

use crate::testbed::{ANY_PORT, GATEWAY_NAME, Side, VEHICLE_NAME, test_both_sides, wait_for};

type Halves = (Pin<Box<dyn AsyncWrite>>, Pin<Box<dyn AsyncRead>>);

test_both_sides!(transfers_in_both_directions_complete);

async fn transfers_in_both_directions_complete(side: Side) {
    measure_exchange(Some(side), build_link(20, 40), 1_000_000).await;
}

#[tokio::test]
#[ignore = "a benchmark, which takes 4 minutes"]
async fn rate_in_both_directions_is_near_that_of_quinn_with_itself() {
    let mut worst_ratio = f64::INFINITY;
    for (rate_mbit_s, rtt_ms) in [(20, 40), (50, 20), (20, 100)] {
        let mut totals = [Duration::ZERO; 3];
        for _ in 0..3 {
            let sides = [None, Some(Side::Client), Some(Side::Server)];
            for (total, side) in totals.iter_mut().zip(sides) {
                let times =
                    measure_exchange(side, build_link(rate_mbit_s, rtt_ms), 15_000_000).await;
                println!(
                    "{rate_mbit_s} Mbit/s, {rtt_ms} ms, Trenza as {side:?}: up and down in {times:.2?}"
                );
                *total += times[0].max(times[1]);
            }
        }
        worst_ratio = worst_ratio.min(totals[0].div_duration_f64(totals[1].max(totals[2])));
    }
    assert!(
        worst_ratio > 0.75,
        "the rate is {worst_ratio:.2} of quinn's"
    );
}

fn build_link(rate_mbit_s: u64, rtt_ms: u64) -> LinkConfig {
    let rate = rate_mbit_s * 1_000_000;
    LinkConfig::new(rate, rate, Duration::from_millis(rtt_ms))
}

/// The time that `length` bytes take up and down, at once. Each end but `trenza_side` is quinn.
async fn measure_exchange(
    trenza_side: Option<Side>,
    config: LinkConfig,
    length: usize,
) -> [Duration; 2] {
    let authority = Authority::generate().unwrap();
    let gateway = authority
        .issue_credentials(Role::Gateway, GATEWAY_NAME)
        .unwrap();
    let vehicle = authority
        .issue_credentials(Role::Vehicle, VEHICLE_NAME)
        .unwrap();
    let (target, accept) = match trenza_side {
        Some(Side::Server) => start_trenza_server(gateway),
        _ => start_quinn_server(&gateway),
    };
    let link = RelayLink {
        sources: vec![ANY_PORT.ip()],
        config,
        seed: 1,
    };
    let relay = Relay::start(
        &[RelayRoute {
            listen: ANY_PORT,
            target,
        }],
        vec![link],
    )
    .unwrap();
    let address = relay.routes()[0].listen;
    let mut content = vec![0; length];
    rand::fill(&mut content[..]);
    wait_for("both transfers", async {
        let connect = async {
            match trenza_side {
                Some(Side::Client) => connect_trenza(vehicle, address).await,
                _ => connect_quinn(&vehicle, address).await,
            }
        };
        let start = Instant::now();
        let (up, down) = tokio::join!(
            async { exchange_content(accept.await, &content).await },
            async { exchange_content(connect.await, &content).await },
        );
        [up.0 - start, down.0 - start]
    })
    .await
}

/// Returns when the peer's copy had arrived, and the halves, which keep the connection open.
async fn exchange_content((mut send, mut receive): Halves, content: &[u8]) -> (Instant, Halves) {
    let write = async {
        send.write_all(content).await.unwrap();
        send.shutdown().await.unwrap();
    };
    let read = async {
        let mut received = Vec::new();
        receive.read_to_end(&mut received).await.unwrap();
        assert!(received == content, "the content differs");
        Instant::now()
    };
    (tokio::join!(write, read).1, (send, receive))
}

type Server = (SocketAddr, Pin<Box<dyn Future<Output = Halves>>>);

fn start_trenza_server(credentials: Credentials) -> Server {
    let mut config = ServerConfig::new(ANY_PORT, credentials);
    config.worker_count = 1;
    let endpoint = Endpoint::server(config).unwrap();
    let address = endpoint.local_address().unwrap();
    let accept =
        async move { box_halves(endpoint.accept().await.unwrap().accept_bi().await.unwrap()) };
    (address, Box::pin(accept))
}

fn start_quinn_server(credentials: &Credentials) -> Server {
    let tls = QuicServerConfig::try_from(build_server_tls(credentials, None).unwrap().config);
    let config = quinn::ServerConfig::with_crypto(Arc::new(tls.unwrap()));
    let endpoint = quinn::Endpoint::server(config, ANY_PORT).unwrap();
    let address = endpoint.local_addr().unwrap();
    let accept = async move {
        let connection = endpoint.accept().await.unwrap().await.unwrap();
        box_halves(connection.accept_bi().await.unwrap())
    };
    (address, Box::pin(accept))
}

async fn connect_trenza(credentials: Credentials, address: SocketAddr) -> Halves {
    let endpoint = Endpoint::client(ClientConfig::new([address], GATEWAY_NAME, credentials));
    let connection = endpoint.unwrap().connect(Class::Standard).await.unwrap();
    box_halves(connection.open_bi().await.unwrap())
}

async fn connect_quinn(credentials: &Credentials, address: SocketAddr) -> Halves {
    let tls = QuicClientConfig::try_from(build_client_tls(credentials).unwrap());
    let config = quinn::ClientConfig::new(Arc::new(tls.unwrap()));
    let endpoint = quinn::Endpoint::client(ANY_PORT).unwrap();
    let connection = endpoint
        .connect_with(config, address, GATEWAY_NAME)
        .unwrap();
    box_halves(connection.await.unwrap().open_bi().await.unwrap())
}

fn box_halves((send, receive): (impl AsyncWrite + 'static, impl AsyncRead + 'static)) -> Halves {
    (Box::pin(send), Box::pin(receive))
}
