//! One resumable stream between a vehicle and one accepting end behind all gateways, as with a connector.

use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use trenza_proto::resumable::{
    Budget, Counters, Decoder, Frame, Hedging, PipeError, Pipes, ResumableId, RouteId, RouteTable,
    Routes, SessionId, Stream, StreamKind,
};
use trenza_proto::{Class, ConnectionEvent, DialId, Direction, Event, Instant};

use super::pipes::{NetworkPipes, Pipe};
use crate::network::{Network, ServerHandle};

/// About the length of the agent's request at the start of each attachment.
const PREFIX_LENGTH: usize = 100;

/// One direction's messages, whose bytes are verified.
#[derive(Clone, Copy, Default)]
pub struct Flow {
    message_length: u64,
    interval: Duration,
    start_time: Duration,
    written_length: u64,
    read_length: u64,
    last_read_time: Duration,
    /// The longest time from a message's generation until its last byte was read.
    pub worst_age: Duration,
    /// The longest time in which bytes waited, and none was read.
    pub worst_stall: Duration,
}

fn get_byte(offset: u64) -> u8 {
    (offset % 251) as u8
}

fn create_budget(counters: &Arc<Counters>) -> Arc<Budget> {
    Budget::new(Default::default(), counters.clone()).into()
}

impl Flow {
    /// Returns when the next message is due.
    fn write_messages(&mut self, now: Duration, stream: Option<&mut Stream<Pipe>>) -> Duration {
        if self.message_length == 0 {
            return Duration::MAX;
        }
        let count = ((now - self.start_time).as_nanos() / self.interval.as_nanos()) as u32 + 1;
        let end = (u64::from(count) * self.message_length).min(self.written_length + (32 << 10));
        if let Some(stream) = stream.filter(|stream| stream.is_writable()) {
            let data = Vec::from_iter((self.written_length..end).map(get_byte));
            self.written_length += stream.write(Instant::ZERO + now, &data).unwrap() as u64;
        }
        self.measure_wait(now);
        self.start_time + self.interval * count
    }

    fn measure_wait(&mut self, now: Duration) {
        let read_count = (self.read_length / self.message_length) as u32;
        let age = now.saturating_sub(self.start_time + self.interval * read_count);
        self.worst_age = self.worst_age.max(age);
        self.worst_stall = self.worst_stall.max(age.min(now - self.last_read_time));
    }

    fn read_messages(&mut self, now: Duration, stream: &mut Stream<Pipe>) {
        let mut buffer = [0; 4096];
        while let Poll::Ready(result) = stream.read(&mut buffer) {
            self.measure_wait(now);
            for byte in &buffer[..result.unwrap().unwrap()] {
                assert_eq!(*byte, get_byte(self.read_length));
                self.read_length += 1;
            }
            self.last_read_time = now;
        }
    }
}

pub struct Testbed {
    pub pipes: NetworkPipes,
    /// The uplink and the downlink.
    pub flows: [Flow; 2],
    /// Those of both ends.
    pub counters: Arc<Counters>,
    /// The vehicle's end and the accepting end.
    streams: [Option<Stream<Pipe>>; 2],
    /// For the primary and the standby connection.
    dials: [DialId; 2],
    routes: [Option<RouteId>; 2],
    /// The pipes whose ATTACH frame has not arrived, with the number of bytes read.
    new_pipes: Vec<(Pipe, usize, Decoder)>,
}

impl Testbed {
    /// Dials the primary and the standby connection, and replaces each as the library does.
    pub fn new(mut network: Network, class: Class) -> Self {
        let (now, client) = (network.instant(), &mut network.client);
        Self {
            dials: [client.connect(now, class), client.connect_standby(now)],
            pipes: NetworkPipes {
                network,
                class,
                connections: Vec::new(),
                isolated_nodes: Vec::new(),
                refusing_nodes: Vec::new(),
                refusal: PipeError::PeerUnreachable,
            },
            flows: Default::default(),
            counters: Arc::default(),
            streams: [None, None],
            routes: [None; 2],
            new_pipes: Vec::new(),
        }
    }

    pub fn network(&mut self) -> &mut Network {
        &mut self.pipes.network
    }

    /// The node of the primary connection for `index` 0, and of the standby for 1.
    pub fn find_node(&mut self, index: usize) -> usize {
        let handle = self.pipes.connections[self.routes[index].unwrap().0 as usize];
        let connection = self.network().borrow_client(handle);
        connection.gateway_index().unwrap()
    }

    /// Opens an idle connection to another gateway than those of the two routes.
    pub fn connect_to_further_gateway(&mut self) {
        let network = &mut self.pipes.network;
        let avoided = self.routes.map(|route| {
            let handle = self.pipes.connections[route.unwrap().0 as usize];
            network.borrow_client(handle).gateway().unwrap()
        });
        let dial = (network.client).connect_avoiding(network.instant(), Class::Standard, &avoided);
        network.wait_for_dial(dial, Class::Standard).unwrap();
        (network.client_events).retain(|event| !matches!(event, Event::Connected { .. }));
    }

    pub fn open_stream(&mut self, hedging: Hedging) {
        let id = ResumableId {
            session: SessionId([7; 16]),
            number: 0,
        };
        let mut stream = Stream::open(
            self.network().instant(),
            id,
            StreamKind::Bytes,
            hedging,
            Bytes::from_static(&[0; PREFIX_LENGTH]),
            create_budget(&self.counters),
        );
        stream.set_route_table(Arc::new(RouteTable::new(true)));
        self.streams[0] = Some(stream);
    }

    /// Starts to send messages of `lengths` bytes on the uplink and the downlink.
    pub fn start_flows(&mut self, lengths: [u64; 2], interval: Duration) {
        let start_time = self.network().now;
        self.flows = lengths.map(|message_length| Flow {
            message_length,
            interval,
            start_time,
            ..Flow::default()
        });
    }

    pub fn reset_measurements(&mut self) {
        for flow in &mut self.flows {
            (flow.worst_age, flow.worst_stall) = Default::default();
            flow.last_read_time = self.pipes.network.now;
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.network().now + duration;
        while self.network().now < end {
            self.handle_client_events();
            self.accept_pipes();
            let wait = self.poll_streams().min(end) - self.network().now;
            // The streams are polled only for events and their own timeouts, as in the library.
            self.network().run_until(wait, |network| {
                !(network.client_events.is_empty() && network.server_events.is_empty())
            });
        }
    }

    /// Returns when to poll again at the latest.
    fn poll_streams(&mut self) -> Duration {
        let (now, instant) = (self.network().now, self.network().instant());
        let [primary, standby] = self.routes;
        let gateways = self.routes.map(|route| {
            let handle = self.pipes.connections[route?.0 as usize];
            self.pipes.network.borrow_client(handle).gateway()
        });
        let standby = standby.filter(|_| gateways[0] != gateways[1]);
        let mut timeout = Duration::MAX;
        for (side, stream) in self.streams.iter_mut().enumerate() {
            timeout = timeout.min(self.flows[side].write_messages(now, stream.as_mut()));
            if let Some(stream) = stream {
                stream.set_routes(Routes { primary, standby });
                stream.receive(instant, &mut self.pipes, &mut [0; 4096]);
                self.flows[1 - side].read_messages(now, stream);
                let time = stream.transmit(instant, &mut self.pipes);
                assert!(time > instant, "timeout {time:?} is not after {instant:?}");
                timeout = timeout.min(time - Instant::ZERO);
            }
        }
        timeout
    }

    fn handle_client_events(&mut self) {
        let (network, connections) = (&mut self.pipes.network, &mut self.pipes.connections);
        let now = network.instant();
        for event in std::mem::take(&mut network.client_events) {
            let lost_index = match event {
                Event::Connected { dial, connection } => {
                    let index = usize::from(dial != self.dials[0]);
                    self.routes[index] = Some(RouteId(connections.len() as u64));
                    connections.push(connection);
                    network.borrow_client(connection).set_movable(index == 0);
                    None
                }
                Event::ConnectFailed { .. } => Some(0),
                Event::Connection(
                    handle,
                    ConnectionEvent::Draining | ConnectionEvent::Closed(_),
                ) => (self.routes.iter()).position(|route| {
                    route.is_some_and(|route| connections[route.0 as usize] == handle)
                }),
                _ => None,
            };
            if let Some(index) = lost_index {
                self.routes[index] = None;
                self.dials[index] = match index {
                    0 => network.client.connect(now, self.pipes.class),
                    _ => network.client.connect_standby(now),
                };
            }
        }
    }

    fn accept_pipes(&mut self) {
        let now = self.network().instant();
        for (node, worker, event) in std::mem::take(&mut self.network().server_events) {
            if let Event::Connection(handle, _) | Event::Accepted(handle) = event
                && let Some(endpoint) = self.pipes.network.nodes[node].workers.get_mut(worker)
                && let Some(mut connection) = endpoint.connection(now, handle)
            {
                let server = ServerHandle {
                    node,
                    worker,
                    handle,
                };
                while let Some(id) = connection.accept_stream(Direction::Bidirectional) {
                    if !connection.is_standby() {
                        connection.set_default_class(self.pipes.class);
                    }
                    connection.set_stream_class(id, self.pipes.class);
                    let pipe = Pipe::Server(server, id, Vec::new());
                    self.new_pipes.push((pipe, 0, Decoder::default()));
                }
            }
        }
        for (mut pipe, mut read_length, mut decoder) in std::mem::take(&mut self.new_pipes) {
            let mut byte = [0];
            while let Ok(length) = self.pipes.read(&mut pipe, &mut byte) {
                if length == 0 {
                    self.new_pipes.push((pipe, read_length, decoder));
                    break;
                }
                read_length += 1;
                if read_length > PREFIX_LENGTH
                    && let Some(Frame::Attach(attach)) = decoder.take_frame(&mut &byte[..]).unwrap()
                {
                    let create_stream =
                        || Stream::accept(now, &attach, create_budget(&self.counters));
                    let stream = self.streams[1].get_or_insert_with(create_stream);
                    stream.attach(now, &mut self.pipes, &attach, pipe);
                    break;
                }
            }
        }
    }
}
