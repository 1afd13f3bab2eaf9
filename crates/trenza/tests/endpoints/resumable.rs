//! Resumable streams through two servers that share one acceptor.

mod endings;
mod pauses;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::sync::{mpsc, watch};
use trenza::resumable::{
    Accepted, Acceptor, AcceptorConfig, CODE_PEER_GONE, Client, ClientConfig, Expiry,
    MAX_DATAGRAM_LENGTH, Receiver, Rejection, Sender, SessionError, StreamError, StreamKind,
    accept_distributed,
};
use trenza::{Class, Connection, Endpoint};
use trenza_proto::pki::Authority;

use crate::support::{build_client_config, build_server_config, run_test, wait_until};

const MERGED_PREFIX: u8 = b'm';
const DISTRIBUTED_PREFIX: u8 = b'd';
const PEER_GONE_PREFIX: u8 = b'g';
const REFUSAL_CODE: u64 = 5;

type Halves = (Sender, Receiver);

struct Backend {
    servers: [Endpoint; 2],
    acceptor: Arc<Mutex<Acceptor>>,
    /// The index of a server that acknowledges packets, but accepts no stream.
    blocked_index: watch::Sender<Option<usize>>,
    streams: mpsc::UnboundedReceiver<Halves>,
    vehicle: Endpoint,
}

impl Backend {
    fn new() -> Self {
        let authority = Authority::generate().unwrap();
        let acceptor = Arc::new(Mutex::new(Acceptor::new(AcceptorConfig::default())));
        let (sender, streams) = mpsc::unbounded_channel();
        let blocked_index = watch::Sender::new(None);
        let servers = [0, 1].map(|node_id| {
            let blocked_index = blocked_index.subscribe();
            let server = Endpoint::server(trenza::ServerConfig {
                node_id,
                ..build_server_config(&authority)
            })
            .unwrap();
            let (listener, acceptor, sender) =
                (server.clone(), Arc::clone(&acceptor), sender.clone());
            tokio::spawn(async move {
                while let Some(connection) = listener.accept().await {
                    tokio::spawn(serve_connection(
                        connection,
                        Arc::clone(&acceptor),
                        sender.clone(),
                        node_id as usize,
                        blocked_index.clone(),
                    ));
                }
            });
            server
        });
        let mut config = build_client_config(&authority, "ambulance-001", &servers[0]);
        config
            .gateways
            .extend(build_client_config(&authority, "ambulance-001", &servers[1]).gateways);
        Self {
            servers,
            acceptor,
            blocked_index,
            streams,
            vehicle: Endpoint::client(config).unwrap(),
        }
    }

    fn create_client(&self, class: Class, prefix: u8) -> Client {
        let mut config = ClientConfig::new(class);
        config.session_prefix = vec![prefix].into();
        Client::new(&self.vehicle, config)
    }

    async fn open_stream(&mut self, client: &Client, kind: StreamKind) -> (Halves, Halves) {
        let session = client.session().await.unwrap();
        assert_eq!(session.label(), b"label");
        (
            session.open_stream(vec![MERGED_PREFIX].into(), kind),
            self.streams.recv().await.unwrap(),
        )
    }

    fn close_connections(&self) {
        self.servers
            .iter()
            .flat_map(Endpoint::connections)
            .for_each(|connection| connection.close(1, "test"));
    }

    async fn drain_primary_server(&self) {
        let index = self
            .vehicle
            .connect(Class::Standard)
            .await
            .unwrap()
            .gateway_index()
            .unwrap();
        self.servers[index].start_draining();
        wait_until(|| self.servers[index].connections().is_empty()).await;
    }
}

async fn serve_connection(
    connection: Connection,
    acceptor: Arc<Mutex<Acceptor>>,
    streams: mpsc::UnboundedSender<Halves>,
    server_index: usize,
    mut blocked_index: watch::Receiver<Option<usize>>,
) {
    while let Ok((mut send, mut receive)) = connection.accept_bi().await {
        drop((blocked_index.wait_for(|index| *index != Some(server_index))).await);
        let acceptor = acceptor.lock().clone();
        let halves = match receive.read_u8().await {
            Ok(MERGED_PREFIX) => match acceptor
                .accept("ambulance-001", b"label", send, receive)
                .await
            {
                Ok(Accepted::Stream {
                    sender, receiver, ..
                }) => Some((sender, receiver)),
                _ => None,
            },
            Ok(DISTRIBUTED_PREFIX) => accept_distributed(send, receive).await.ok(),
            Ok(PEER_GONE_PREFIX) => {
                send.reset(CODE_PEER_GONE);
                None
            }
            _ => {
                send.reset(REFUSAL_CODE);
                None
            }
        };
        halves.map(|halves| streams.send(halves));
    }
}

async fn write_and_finish(mut sender: Sender, data: &[u8]) {
    sender.write_all(data).await.unwrap();
    sender.finish().unwrap();
    sender.finished().await.unwrap();
}

async fn expect_bytes(receiver: &mut Receiver, expected: &[u8]) {
    let mut data = vec![0; expected.len()];
    receiver.read_exact(&mut data).await.unwrap();
    assert!(data == expected, "{} bytes differ", expected.len());
}

#[test]
fn a_stream_continues_through_closed_connections_and_a_drain() {
    run_test(async {
        for class in [Class::Realtime, Class::Bulk] {
            let mut backend = Backend::new();
            let client = backend.create_client(class, MERGED_PREFIX);
            let (mut near, mut far) = backend.open_stream(&client, StreamKind::Bytes).await;
            let data: Vec<u8> = rand::random_iter().take(15 << 20).collect();
            let read = async {
                for (index, part) in data.chunks(5 << 20).enumerate() {
                    tokio::join!(
                        expect_bytes(&mut near.1, part),
                        expect_bytes(&mut far.1, part)
                    );
                    match index {
                        0 => backend.drain_primary_server().await,
                        1 => backend.close_connections(),
                        _ => assert_eq!(
                            [near.1.read(&mut [0]).await, far.1.read(&mut [0]).await],
                            [Ok(None); 2]
                        ),
                    }
                }
            };
            tokio::join!(
                write_and_finish(near.0, &data),
                write_and_finish(far.0, &data),
                read
            );
            client.wait_until_idle().await;
            assert!(client.stats().move_count >= 2);
            drop(far.1);
            wait_until(|| backend.acceptor.lock().stats().stream_count == 0).await;
        }
    });
}

#[test]
fn a_session_is_replaced_through_the_standby() {
    run_test(async {
        let mut backend = Backend::new();
        let client = backend.create_client(Class::Standard, MERGED_PREFIX);
        let label = client.wait_for_other_label(None).await.unwrap();
        let standby = backend.vehicle.standby().await.unwrap();
        client.replace_session(b"other label", &standby);
        assert!(client.has_session());
        let sent_bytes = standby.stats().stream_bytes;
        client.replace_session(&label, &standby);
        assert!(!client.has_session());
        backend.open_stream(&client, StreamKind::Bytes).await;
        assert!(standby.stats().stream_bytes > sent_bytes);
    });
}

#[test]
fn a_session_is_confirmed_through_the_standby_while_the_primary_does_not_answer() {
    run_test(async {
        let mut backend = Backend::new();
        let primary = backend.vehicle.connect(Class::Standard).await.unwrap();
        let mut config = ClientConfig::new(Class::Standard);
        config.session_prefix = vec![MERGED_PREFIX].into();
        let (_sender, receiver) = watch::channel(Some(primary.clone()));
        let client = Client::with_primary(&backend.vehicle, config, receiver);
        let (first, _first_far) = backend.open_stream(&client, StreamKind::Bytes).await;
        backend.blocked_index.send_replace(primary.gateway_index());
        client.replace_session(b"label", &primary);
        assert!(!client.has_session());
        let session = client.session().await.unwrap();
        backend.blocked_index.send_replace(None);
        let next = session.open_stream(vec![MERGED_PREFIX].into(), StreamKind::Bytes);
        let next_far = backend.streams.recv().await.unwrap();
        assert_eq!(next_far.1.id(), next.0.id());
        assert_eq!(next.0.id().session, first.0.id().session);
        assert_eq!(next.0.id().number, first.0.id().number + 1);
    });
}

#[test]
fn a_restarted_acceptor_resets_old_streams_and_issues_a_new_session() {
    run_test(async {
        let mut backend = Backend::new();
        let client = backend.create_client(Class::Standard, MERGED_PREFIX);
        let (near, _far) = backend.open_stream(&client, StreamKind::Bytes).await;
        *backend.acceptor.lock() = Acceptor::new(AcceptorConfig::default());
        backend.close_connections();
        assert_eq!(near.1.failed().await, Rejection::UnknownSession.into());
        let (next, _next_far) = backend.open_stream(&client, StreamKind::Bytes).await;
        assert_ne!(next.0.id().session, near.0.id().session);
    });
}

#[test]
fn a_stream_whose_peer_is_gone_ends_its_session_before_the_session_pipe_closes() {
    run_test(async {
        let mut backend = Backend::new();
        let client = backend.create_client(Class::Standard, MERGED_PREFIX);
        let session = client.session().await.unwrap();
        let replacement = Acceptor::new(AcceptorConfig::default());
        let _previous = std::mem::replace(&mut *backend.acceptor.lock(), replacement);
        let near = session.open_stream(vec![PEER_GONE_PREFIX].into(), StreamKind::Bytes);
        assert_eq!(near.1.failed().await, StreamError::PeerGone);
        client.wait_until_idle().await;
        let (next, _next_far) = backend.open_stream(&client, StreamKind::Bytes).await;
        assert_ne!(next.0.id().session, near.0.id().session);
    });
}

#[test]
fn datagrams_arrive_whole_and_a_reset_ends_both_directions() {
    run_test(async {
        let mut backend = Backend::new();
        let client = backend.create_client(Class::Video, MERGED_PREFIX);
        let kind = StreamKind::Datagrams(Expiry {
            deadline: Duration::from_secs(60),
            max_extension: Duration::ZERO,
        });
        let (mut near, mut far) = backend.open_stream(&client, kind).await;
        for length in [0, 1, MAX_DATAGRAM_LENGTH] {
            near.0.send_datagram(&vec![7; length]).unwrap();
            assert_eq!(far.1.read_datagram().await, Ok(Some(vec![7; length])));
        }
        let length = MAX_DATAGRAM_LENGTH + 1;
        assert_eq!(
            near.0.send_datagram(&vec![7; length]),
            Err(StreamError::DatagramTooLong(length))
        );
        assert_eq!(near.0.write(b"!").await, Err(StreamError::WrongKind(kind)));
        far.0.reset(3);
        assert_eq!(near.1.read_datagram().await, Err(StreamError::Reset(3)));
        assert_eq!(near.0.finished().await, Err(StreamError::Reset(3)));
    });
}

#[test]
fn a_refused_session_request_reports_its_code() {
    run_test(async {
        let backend = Backend::new();
        let client = backend.create_client(Class::Standard, b'?');
        assert_eq!(
            client.session().await.unwrap_err(),
            SessionError::Refused(REFUSAL_CODE)
        );
    });
}

#[test]
fn a_distributed_stream_continues_on_another_node_after_the_bytes_that_were_read() {
    run_test(async {
        let mut backend = Backend::new();
        let client = Client::new(&backend.vehicle, ClientConfig::new(Class::Standard));
        let (mut sender, _receiver) =
            client.open_distributed_stream(Bytes::from(vec![DISTRIBUTED_PREFIX]));
        sender.write_all(b"read, ").await.unwrap();
        let mut first = backend.streams.recv().await.unwrap();
        expect_bytes(&mut first.1, b"read, ").await;
        wait_until(|| sender.confirmed_offset() == 6).await;
        sender.write_all(b"unread").await.unwrap();
        backend.drain_primary_server().await;
        assert_eq!(first.1.failed().await, StreamError::Detached);
        let (mut second, mut buffer) = (backend.streams.recv().await.unwrap(), [0; 6]);
        assert_eq!(
            second.1.read_with_offset(&mut buffer).await,
            Ok(Some((6, 6)))
        );
        assert_eq!((&buffer, second.1.id()), (b"unread", sender.id()));
    });
}

#[test]
fn an_acceptor_whose_pipes_are_not_quic_streams_detects_a_pause() {
    run_test(async {
        let mut backend = Backend::new();
        let client = backend.create_client(Class::Standard, MERGED_PREFIX);
        let (_near, far) = backend.open_stream(&client, StreamKind::Bytes).await;
        let guard = far.1.create_pause_guard();
        std::thread::sleep(Duration::from_millis(1200));
        assert!(!guard.is_peer_confirmed());
        guard.confirm_peer().await.unwrap();
    });
}
