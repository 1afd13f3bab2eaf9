//! One endpoint under test, and peers that send whatever a test tells them to.
//!
//! Every session checks that a server sends no unvalidated address more than three times what it
//! received from there, and that the endpoint neither transmits endlessly nor spins on a timer.

mod exchange;
mod peer;
pub mod sequence;

use std::collections::{HashMap, HashSet, VecDeque};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use exchange::Account;
use peer::Peer;
pub use peer::{Received, build_id, build_token, encode_ack, encode_frames, seal_long_packet};
use trenza_proto::crypto::HandshakeKeys;
use trenza_proto::tls::TlsSession;
use trenza_proto::wire::{ConnectionId, Frame, StreamFrame, TransportParameters};
use trenza_proto::{
    Class, ConnectionError, ConnectionEvent, ConnectionHandle, ConnectionRef, Endpoint, ErrorCode,
    FourTuple, Instant, InterfaceId, PathEvent, PathId, Side, StreamId,
};

use crate::network::{IPV4, Setup, build_link, get_node_address, milliseconds};

/// The time after which a peer's automatic replies arrive.
pub const RTT: Duration = milliseconds(20);
pub const SIDES: [Side; 2] = [Side::Server, Side::Client];

/// One node with one worker, and a client with two interfaces.
pub fn build_setup() -> Setup {
    Setup::new([0; 2].map(|_| build_link(10_000, 20, 0.0)), 1, 1)
}

pub fn build_parameters() -> TransportParameters {
    TransportParameters {
        initial_max_data: 1 << 30,
        initial_max_stream_data_bidi_local: 1 << 30,
        initial_max_stream_data_bidi_remote: 1 << 30,
        initial_max_stream_data_uni: 1 << 30,
        initial_max_streams_bidi: 100,
        initial_max_streams_uni: 100,
        initial_max_path_id: Some(1 << 20),
        max_datagram_frame_size: Some(1200),
        ..TransportParameters::default()
    }
}

pub fn build_data(id: u64, offset: u64, data: &[u8], fin: bool) -> Frame<'_> {
    Frame::Stream(StreamFrame::Data {
        id: StreamId(id),
        offset,
        data,
        fin,
    })
}

pub struct Session {
    pub now: Instant,
    /// The side of the endpoint under test.
    pub side: Side,
    pub endpoint: Endpoint,
    pub setup: Setup,
    /// The transport parameters of the next peer.
    pub parameters: TransportParameters,
    pub peers: Vec<Peer>,
    /// The peer that sends, and whose packets are logged.
    pub selected: usize,
    handles: HashMap<usize, ConnectionHandle>,
    pub received: Vec<Received>,
    pub events: Vec<ConnectionEvent>,
    /// Packets to other routes are logged, but get no reply.
    pub reachable: HashSet<FourTuple>,
    /// Without this a peer answers only challenges, like one that acknowledges on a broken path.
    pub is_acknowledging: bool,
    replies: VecDeque<(Instant, FourTuple, Vec<u8>)>,
    accounts: HashMap<FourTuple, Account>,
}

impl Session {
    pub fn new(side: Side, setup: Setup) -> Self {
        let endpoint = match side {
            Side::Server => Endpoint::new_server(Arc::new(setup.servers[0].clone()), 0, [0; 32]),
            Side::Client => Endpoint::new_client(setup.client.clone(), [0; 32]),
        };
        let mut session = Self {
            now: Instant::ZERO + Duration::from_secs(1),
            side,
            endpoint,
            setup,
            parameters: build_parameters(),
            peers: Vec::new(),
            selected: 0,
            handles: HashMap::new(),
            received: Vec::new(),
            events: Vec::new(),
            reachable: HashSet::new(),
            is_acknowledging: true,
            replies: VecDeque::new(),
            accounts: HashMap::new(),
        };
        session.reachable.insert(session.get_route(0));
        session
            .endpoint
            .set_interface(session.now, InterfaceId(0), Some(IPV4));
        session
    }

    /// A session with default settings and one established connection.
    pub fn start(side: Side) -> Self {
        Self::new(side, build_setup()).connect()
    }

    /// A client address as a server sees it, or an interface of a client. Handshakes use index 0.
    pub fn get_route(&self, index: u16) -> FourTuple {
        let node = get_node_address(0);
        match self.side {
            Side::Server => FourTuple {
                interface: InterfaceId(0),
                local_ip: Some(node.ip()),
                remote: (Ipv4Addr::from(0x7f40_0001 + u32::from(index)), 5000).into(),
            },
            Side::Client => FourTuple {
                interface: InterfaceId(index),
                local_ip: None,
                remote: node,
            },
        }
    }

    /// Connects a further peer and selects it.
    pub fn connect(mut self) -> Self {
        match self.side {
            Side::Server => {
                for datagram in self.create_client() {
                    self.deliver(self.get_route(0), &datagram);
                }
            }
            Side::Client => {
                self.selected = self.peers.len();
                self.endpoint.connect(self.now, Class::Standard);
            }
        }
        self.run_for(10 * RTT);
        self.take_received();
        self.events.clear();
        self
    }

    /// Adds and selects a client, and returns its first datagrams.
    pub fn create_client(&mut self) -> Vec<Vec<u8>> {
        self.selected = self.peers.len();
        let (client, remote) = (&self.setup.client, build_id(self.selected, 0xff_ffff, 0));
        let parameters = TransportParameters {
            initial_source_connection_id: Some(build_id(self.selected, 0, 0)),
            ..self.parameters.clone()
        };
        let tls =
            TlsSession::new_client(client.tls.clone(), client.server_name.clone(), &parameters);
        let keys = HandshakeKeys::new_initial(&remote, Side::Client);
        self.peers
            .push(Peer::new(self.selected, tls.unwrap(), keys, remote));
        self.peers[self.selected].drain_handshake()
    }

    fn create_server(&mut self, destination: ConnectionId, source: ConnectionId) {
        let local = build_id(self.selected, 0, 0);
        let parameters = TransportParameters {
            initial_source_connection_id: Some(local),
            original_destination_connection_id: Some(destination),
            stateless_reset_token: Some(build_token(&local)),
            ..self.parameters.clone()
        };
        let tls = TlsSession::new_server(self.setup.servers[0].tls.clone(), &parameters);
        let keys = HandshakeKeys::new_initial(&destination, Side::Server);
        self.peers
            .push(Peer::new(self.selected, tls.unwrap(), keys, source));
    }

    pub fn is_accepted(&self) -> bool {
        self.handles.contains_key(&self.selected)
    }

    /// The endpoint's connection with the selected peer.
    pub fn connection(&mut self) -> ConnectionRef<'_> {
        self.endpoint
            .connection(self.now, self.handles[&self.selected])
            .unwrap()
    }

    /// The error that the endpoint detected, after checking that the peer was told the same.
    pub fn get_error_code(&mut self) -> Option<ErrorCode> {
        let error = match self.connection().close_reason()? {
            ConnectionError::Transport(error) => error.code,
            other => panic!("closed without a transport error: {other}"),
        };
        assert!(
            self.has_received(
                |frame| matches!(frame, Frame::Close { code, .. } if code == error.0)
            )
        );
        Some(error)
    }

    pub fn list_path_events(&self) -> Vec<PathEvent> {
        let events = self.events.iter().filter_map(|event| match event {
            ConnectionEvent::Path(event) => Some(*event),
            _ => None,
        });
        events.collect()
    }

    /// The values that `select` finds in the logged frames.
    pub fn collect<T>(&self, mut select: impl FnMut(&Received, Frame<'_>) -> Option<T>) -> Vec<T> {
        let frames = self
            .received
            .iter()
            .flat_map(|packet| packet.frames().map(move |frame| (packet, frame)));
        frames
            .filter_map(|(packet, frame)| select(packet, frame))
            .collect()
    }

    pub fn has_received(&self, is_match: impl Fn(Frame<'_>) -> bool) -> bool {
        self.received
            .iter()
            .flat_map(Received::frames)
            .any(is_match)
    }

    pub fn take_received(&mut self) -> Vec<Received> {
        std::mem::take(&mut self.received)
    }

    /// The bytes that the endpoint has sent to `route`.
    pub fn count_sent_bytes(&self, route: FourTuple) -> usize {
        self.accounts
            .get(&route)
            .map_or(0, |account| account.sent_bytes)
    }

    /// A frame that issues a connection ID of the selected peer.
    pub fn build_new_id(&self, path: u32, sequence: u64, retire_prior_to: u64) -> Frame<'static> {
        let id = build_id(self.selected, path, sequence);
        let (path, token) = (Some(PathId(path)), build_token(&id));
        Frame::NewConnectionId {
            path,
            sequence,
            retire_prior_to,
            id,
            token,
        }
    }

    /// Opens `path` on the route with the same index.
    pub fn open_path(&mut self, path: u32) {
        let route = self.get_route(path as u16);
        self.reachable.insert(route);
        self.send(&[self.build_new_id(path, 0, 0)]);
        match self.side {
            Side::Server => self.send_on(path, route, &[Frame::PathChallenge(1), Frame::Ping]),
            Side::Client => self
                .endpoint
                .set_interface(self.now, route.interface, Some(IPV4)),
        }
        self.run_for(10 * RTT);
        assert!(
            self.connection()
                .paths()
                .any(|stats| stats.id.0 == path && stats.validated)
        );
    }

    pub fn seal(&mut self, path: u32, frames: &[Frame<'_>]) -> Vec<u8> {
        self.peers[self.selected]
            .seal_short(path, &encode_frames(frames))
            .unwrap()
    }

    /// Sends one packet on path 0 from route 0.
    pub fn send(&mut self, frames: &[Frame<'_>]) {
        self.send_on(0, self.get_route(0), frames);
    }

    pub fn send_on(&mut self, path: u32, route: FourTuple, frames: &[Frame<'_>]) {
        self.send_payload(path, route, &encode_frames(frames));
    }

    /// Does nothing if the endpoint has issued no connection ID for `path`.
    pub fn send_payload(&mut self, path: u32, route: FourTuple, payload: &[u8]) {
        if let Some(datagram) = self.peers[self.selected].seal_short(path, payload) {
            self.deliver(route, &datagram);
        }
    }

    /// Checks that the selected peer can still deliver a stream, and gets it acknowledged.
    #[track_caller]
    pub fn assert_usable(&mut self) {
        let id = StreamId(4 * 1000 + 2 + u64::from(self.side == Side::Client));
        self.take_received();
        self.send(&[build_data(id.0, 0, b"data", true)]);
        self.run_for(2 * RTT);
        assert_eq!(self.connection().close_reason(), None);
        assert_eq!(self.connection().read(id, &mut [0; 8]), Ok(Some(4)));
        assert!(self.has_received(|frame| matches!(frame, Frame::Ack(_))));
    }
}
