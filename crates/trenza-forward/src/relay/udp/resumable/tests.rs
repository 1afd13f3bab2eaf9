//! Which datagrams a flow drops when its task reads them late.

use std::net::UdpSocket;
use std::task::{Wake, Waker};

use futures_util::stream;
use tokio::sync::{Notify, mpsc};
use trenza::resumable::{self, Accepted, Acceptor, AcceptorConfig, Client, StreamKind};
use trenza::{Class, ClientConfig, Endpoint, LinkConfig, LinkSource, ServerConfig};
use trenza_proto::pki::{Authority, Role};

use super::*;
use crate::relay::udp::{DatagramSocket, Peer, StreamDelivery};

const EXPIRY: Expiry = Expiry {
    deadline: Duration::from_secs(3),
    max_extension: Duration::ZERO,
};
/// Exceeds the deadline of `EXPIRY`.
const READ_DELAY: Duration = Duration::from_secs(4);

/// Returns a client's endpoint and its server's.
fn create_endpoints() -> (Endpoint, Endpoint) {
    let authority = Authority::generate().unwrap();
    let issue_credentials = |role| authority.issue_credentials(role, "node.test").unwrap();
    let config = ServerConfig {
        worker_count: 1,
        ..ServerConfig::new(([127, 0, 0, 1], 0).into(), issue_credentials(Role::Gateway))
    };
    let server = Endpoint::server(config).unwrap();
    let address = server.local_address().unwrap();
    let mut config = ClientConfig::new([address], "node.test", issue_credentials(Role::Vehicle));
    config.links = vec![LinkConfig::new("lo", LinkSource::Address(address.ip()))];
    (Endpoint::client(config).unwrap(), server)
}

/// Returns a client, its halves of a datagram stream, and the server's halves.
async fn open_stream() -> (Client, (Sender, Receiver), (Sender, Receiver)) {
    let (endpoint, server) = create_endpoints();
    let (stream_sender, mut streams) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let acceptor = Acceptor::new(AcceptorConfig::default());
        let connection = server.accept().await.unwrap();
        while let Ok((send, receive)) = connection.accept_bi().await {
            let (acceptor, stream_sender) = (acceptor.clone(), stream_sender.clone());
            tokio::spawn(async move {
                if let Ok(Accepted::Stream {
                    sender, receiver, ..
                }) = acceptor.accept("node.test", b"", send, receive).await
                {
                    let _ = stream_sender.send((sender, receiver));
                }
            });
        }
    });
    let client = Client::new(&endpoint, resumable::ClientConfig::new(Class::Standard));
    let session = client.session().await.unwrap();
    let halves = session.open_stream(Vec::new().into(), StreamKind::Datagrams(EXPIRY));
    (client, halves, streams.recv().await.unwrap())
}

/// Returns a service's socket, and a flow's socket that sends to it.
fn create_sockets() -> (UdpSocket, FlowSocket) {
    let service = UdpSocket::bind("127.0.0.1:0").unwrap();
    service
        .set_read_timeout(Some(Duration::from_secs(1)))
        .unwrap();
    let address = ([127, 0, 0, 1], 0).into();
    let socket = crate::relay::udp::create_socket(address).unwrap();
    let socket = DatagramSocket::bind(socket, address).unwrap();
    let peer = Peer {
        remote: service.local_addr().unwrap(),
        local: None,
    };
    (service, FlowSocket::Forward(Arc::new(socket), peer))
}

/// Relays a stream to its end, and returns whether a datagram was delivered.
async fn relay_stream(
    (mut sender, mut receiver): (Sender, Receiver),
    early_input: EarlyInput,
) -> bool {
    let (service, socket) = create_sockets();
    let flow = ResumableFlow {
        socket: &socket,
        class: ClassName::Standard,
        expiry: EXPIRY,
        counters: &Arc::default(),
        is_active: &AtomicBool::default(),
    };
    let relay = flow.relay(stream::pending(), &mut sender, &mut receiver, early_input);
    relay.await.unwrap();
    service.recv(&mut [0; 16]).is_ok()
}

struct WakeSignal(Notify);

impl Wake for WakeSignal {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Polls `read` once, sends the stream's last datagram, and waits until `read` is woken.
async fn send_unread_datagram(sender: &mut Sender, read: impl Future) {
    let signal = Arc::new(WakeSignal(Notify::new()));
    let waker = Waker::from(Arc::clone(&signal));
    let poll = pin!(read).poll(&mut std::task::Context::from_waker(&waker));
    assert!(poll.is_pending());
    sender.send_datagram(b"\0\0payload").unwrap();
    sender.finish().unwrap();
    signal.0.notified().await;
}

#[tokio::test]
async fn a_datagram_that_expires_between_its_arrival_and_its_read_is_dropped() {
    let (_client, (mut sender, _receiver), halves) = open_stream().await;
    let mut relay = pin!(relay_stream(halves, EarlyInput::default()));
    send_unread_datagram(&mut sender, &mut relay).await;
    sleep(READ_DELAY).await;
    assert!(!relay.await, "an expired datagram was delivered");
}

#[tokio::test]
async fn a_plain_stream_drops_only_a_datagram_that_expires_between_its_arrival_and_its_read() {
    for (idle_duration, read_delay) in [(READ_DELAY, Duration::ZERO), (Duration::ZERO, READ_DELAY)]
    {
        let ((client, server), (service, socket)) = (create_endpoints(), create_sockets());
        let (mut send, _receive) = client
            .connect(Class::Standard)
            .await
            .unwrap()
            .open_bi()
            .await
            .unwrap();
        send.write_all(b"?").await.unwrap();
        let (_send, mut receive) = server.accept().await.unwrap().accept_bi().await.unwrap();
        receive.read_exact(&mut [0]).await.unwrap();
        let writer = DatagramWriter::new(&socket, ClassName::Standard, &Arc::default());
        let (mut next_index, early_input) = (0, EarlyInput::default());
        let delivery = StreamDelivery::new(writer, &Arc::default(), 0, &mut next_index);
        let timer = HoldTimer::new(EXPIRY, early_input.end_time);
        let mut relay = pin!(delivery.run(&mut receive, &socket, timer, early_input));
        assert!((&mut relay).now_or_never().is_none());
        sleep(idle_duration).await;
        // The worker leaves a stream that has arrived whole to its task.
        send.write_all(b"\0\x07\0\0payload").await.unwrap();
        send.finish().unwrap();
        send.finished().await.unwrap();
        let is_delivered_by_worker = service.peek(&mut [0]).is_ok();
        sleep(read_delay).await;
        relay.await.unwrap();
        let expected = is_delivered_by_worker || read_delay.is_zero();
        assert_eq!(service.recv(&mut [0]).is_ok(), expected, "{read_delay:?}");
    }
}

/// Sends `count` datagrams of 32 KiB, each once the previous one has arrived.
async fn send_backlog(sender: &Sender, count: usize) {
    for index in 1..=count as u64 {
        sender.send_datagram(&[0; 32 << 10]).unwrap();
        while sender.confirmed_offset() < index * (32 << 10) {
            sleep(Duration::from_millis(1)).await;
        }
    }
}

#[tokio::test]
async fn datagrams_beyond_the_read_ahead_budget_keep_their_arrival_times() {
    let (_client, (sender, _receiver), mut halves) = open_stream().await;
    let (mut early_input, guard) = (EarlyInput::default(), halves.1.create_pause_guard());
    early_input.budget.add_length(4 << 20);
    let open = async {
        for (datagram, delay) in [("late", READ_DELAY), ("timely", READ_DELAY / 4)] {
            sender.send_datagram(datagram.as_bytes()).unwrap();
            sleep(delay).await;
        }
    };
    early_input.read_during(open, &mut halves.1, guard).await;
    let chunks = early_input.take_chunks(&HoldTimer::new(EXPIRY, early_input.end_time));
    assert_eq!(chunks, (vec![b"late".to_vec()], vec![b"timely".to_vec()]));
}

/// Returns whether a datagram is delivered that arrives as the flow's socket opens, `READ_DELAY`
/// after `backlog_count` datagrams of 32 KiB.
async fn relay_after_slow_opening(backlog_count: usize) -> bool {
    let (_client, (mut sender, _receiver), mut halves) = open_stream().await;
    let (mut early_input, guard) = (EarlyInput::default(), halves.1.create_pause_guard());
    let open = async {
        send_backlog(&sender, backlog_count).await;
        sleep(READ_DELAY).await;
    };
    early_input.read_during(open, &mut halves.1, guard).await;
    send_unread_datagram(&mut sender, halves.1.read_datagram()).await;
    relay_stream(halves, early_input).await
}

#[tokio::test]
async fn a_slow_opening_within_the_read_ahead_budget_drops_no_timely_datagram() {
    assert!(relay_after_slow_opening(127).await);
}

#[tokio::test]
async fn a_slow_opening_beyond_the_read_ahead_budget_drops_no_timely_datagram() {
    assert!(
        relay_after_slow_opening(128).await,
        "a timely datagram was dropped"
    );
}
