use std::time::Duration;

use trenza::{
    Class, ClientConfig, Connection, Endpoint, LinkConfig, LinkSource, RecvStream, SendStream,
    ServerConfig,
};
use trenza_proto::pki::{Authority, Role};

pub const SERVER_NAME: &str = "gateway.test";
/// Ends a test that hangs; no test is expected to come near it.
const TIMEOUT: Duration = Duration::from_secs(60);

pub fn run_test(test: impl Future<Output = ()>) {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()
        .unwrap();
    runtime
        .block_on(async { tokio::time::timeout(TIMEOUT, test).await })
        .expect("the test timed out");
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    while !condition() {
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

pub fn build_server_config(authority: &Authority) -> ServerConfig {
    let credentials = authority
        .issue_credentials(Role::Gateway, SERVER_NAME)
        .unwrap();
    ServerConfig {
        worker_count: 2,
        ..ServerConfig::new("127.0.0.1:0".parse().unwrap(), credentials)
    }
}

pub fn build_link(address: &str) -> LinkConfig {
    LinkConfig::new(address, LinkSource::Address(address.parse().unwrap()))
}

/// A client of `server` with two links.
pub fn build_client_config(authority: &Authority, name: &str, server: &Endpoint) -> ClientConfig {
    let credentials = authority.issue_credentials(Role::Vehicle, name).unwrap();
    let mut config = ClientConfig::new(server.local_address(), SERVER_NAME, credentials);
    config.links = vec![build_link("127.1.0.1"), build_link("127.2.0.1")];
    config
}

/// Both ends of one connection.
pub struct Pair {
    pub client: Connection,
    pub server: Connection,
}

impl Pair {
    /// The endpoints are dropped, and live on through their connections.
    pub async fn new() -> Self {
        let authority = Authority::generate().unwrap();
        let server = Endpoint::server(build_server_config(&authority)).unwrap();
        let client =
            Endpoint::client(build_client_config(&authority, "ambulance-001", &server)).unwrap();
        Self::connect(&client, &server).await
    }

    pub async fn connect(client: &Endpoint, server: &Endpoint) -> Self {
        let client = client.connect(Class::Standard).await.unwrap();
        Self {
            client,
            server: server.accept().await.unwrap(),
        }
    }

    /// The client's and the server's halves of a new stream, whose first byte has been read.
    pub async fn open_stream(&self) -> ((SendStream, RecvStream), (SendStream, RecvStream)) {
        let mut client = self.client.open_bi().await.unwrap();
        client.0.write_all(b"!").await.unwrap();
        let mut server = self.server.accept_bi().await.unwrap();
        server.1.read_exact(&mut [0]).await.unwrap();
        (client, server)
    }
}

pub fn count_validated_paths(connection: &Connection) -> usize {
    connection
        .paths()
        .iter()
        .filter(|path| path.validated)
        .count()
}

pub async fn serve_echo(connection: Connection) {
    while let Ok((mut send, mut receive)) = connection.accept_bi().await {
        tokio::spawn(async move {
            tokio::io::copy(&mut receive, &mut send)
                .await
                .map(|_| send.finish())
        });
    }
}

/// Sends `length` random bytes to [`serve_echo`] and compares the answer.
pub async fn check_echo(connection: &Connection, length: usize) {
    let data: Vec<u8> = rand::random_iter().take(length).collect();
    let (mut send, mut receive) = connection.open_bi().await.unwrap();
    let write = async {
        send.write_all(&data).await.unwrap();
        send.finish().unwrap();
    };
    let ((), answer) = tokio::join!(write, receive.read_to_end(length));
    assert!(
        answer.unwrap() == data,
        "the echo of {length} bytes differs"
    );
}
