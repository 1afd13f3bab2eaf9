//! A vehicle and its hubs on resumable streams, over multipath QUIC and emulated links, in virtual time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use trenza_emulator::LinkConfig;
use trenza_proto::resumable::{
    Budget, Decoder, Expiry, Frame, Hedging, Pipes, ResumableId, RouteId, Routes, SessionId,
    Stream, StreamKind,
};
use trenza_proto::{Class, Direction, Instant};
use trenza_tunnel::{
    DatagramStream, Hub, HubId, HubStream, SessionClaim, StreamKey, StreamOpener, Vehicle,
};

use crate::network::Setup;
use crate::packets::{
    Device, build_claim, build_hub_options, build_vehicle_options, prepend_virtio_header,
};
use crate::pipes::{NetworkPipes, Pipe};

/// The streams are polled this often.
pub const STEP: Duration = Duration::from_millis(2);

type SharedStream = Rc<RefCell<Stream<Pipe>>>;

pub struct Sender(SharedStream);

impl DatagramStream for Sender {
    fn send(&mut self, now: Instant, datagram: &[u8]) -> Option<u64> {
        let mut stream = self.0.borrow_mut();
        stream.send_datagram(now, datagram).ok()?;
        Some(stream.written_offset())
    }

    fn confirmed_offset(&self) -> u64 {
        self.0.borrow().confirmed_offset()
    }

    fn take_expired_count(&mut self) -> u64 {
        self.0.borrow_mut().take_dropped_count()
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        self.0.borrow_mut().abandon();
    }
}

#[derive(Default)]
pub struct Opener {
    streams: Vec<(StreamKey, SharedStream)>,
    budget: Arc<Budget>,
}

impl StreamOpener for Opener {
    type Stream = Sender;

    fn open_stream(
        &mut self,
        now: Instant,
        key: StreamKey,
        class: Class,
        expiry: Expiry,
    ) -> Option<Sender> {
        // The session tells the gateway the hub.
        let (session, number) = (SessionId([key.hub.0 as u8; 16]), key.number);
        let (id, kind) = (
            ResumableId { session, number },
            StreamKind::Datagrams(expiry),
        );
        let budget = Arc::clone(&self.budget);
        let mut stream = Stream::open(now, id, kind, Hedging::Off, Default::default(), budget);
        stream.set_routes(Routes {
            primary: Some(RouteId(class.index() as u64)),
            standby: None,
        });
        let stream = Rc::new(RefCell::new(stream));
        self.streams.push((key, Rc::clone(&stream)));
        Some(Sender(stream))
    }
}

pub struct HubNode {
    pub hub: Hub<Sender>,
    pub device: Device,
    /// A paused hub reads and writes nothing.
    pub is_paused: bool,
    /// The second part is `None` once the stream has ended.
    streams: BTreeMap<u64, (SharedStream, Option<HubStream<Sender>>)>,
}

pub struct Testbed {
    pub pipes: NetworkPipes,
    pub vehicle: Vehicle<Opener>,
    pub vehicle_device: Device,
    pub hubs: Vec<HubNode>,
    /// The pipes whose ATTACH frame has not arrived.
    new_pipes: Vec<(Pipe, Decoder)>,
    step_count: u32,
}

impl Testbed {
    pub fn new(links: &[LinkConfig], rtt_ms: u64, hub_count: u64, seed: u8) -> Self {
        let mut network = Setup {
            seed,
            ..Setup::new(links.to_vec(), 1, 1)
        }
        .start();
        let pairs = Class::ALL.map(|class| network.connect(class));
        let mut vehicle = Vehicle::new(build_vehicle_options(), Opener::default());
        vehicle.set_rtt(Duration::from_millis(rtt_ms));
        vehicle.set_hubs(
            network.instant(),
            &Vec::from_iter((0..hub_count).map(HubId)),
        );
        let create_hub = |_| {
            let hub = Hub::new(build_hub_options());
            hub.add_claim(&build_claim());
            HubNode {
                hub,
                device: Device::default(),
                is_paused: false,
                streams: BTreeMap::new(),
            }
        };
        let mut testbed = Self {
            pipes: NetworkPipes { network, pairs },
            vehicle,
            vehicle_device: Device::default(),
            hubs: (0..hub_count).map(create_hub).collect(),
            new_pipes: Vec::new(),
            step_count: 0,
        };
        testbed.run_for(Duration::from_secs(3), |_| {});
        testbed
    }

    pub fn now(&self) -> Duration {
        self.pipes.network.now
    }

    /// Gives `packet` to the vehicle, or else to the first hub.
    pub fn send_packet(&mut self, is_uplink: bool, packet: &[u8]) {
        let (now, input) = (
            self.pipes.network.instant(),
            &mut prepend_virtio_header(packet),
        );
        let HubNode { hub, device, .. } = &mut self.hubs[0];
        match is_uplink {
            true => self
                .vehicle
                .handle_device_input(now, input, &mut self.vehicle_device),
            false => hub.handle_device_input(now, input, device),
        }
    }

    /// The packets that have arrived at the first hub, or else at the vehicle.
    pub fn take_packets(&mut self, is_uplink: bool) -> Vec<Vec<u8>> {
        match is_uplink {
            true => self.hubs[0].device.take_packets(),
            false => self.vehicle_device.take_packets(),
        }
    }

    pub fn set_outage(&mut self, is_outage: bool) {
        let network = &mut self.pipes.network;
        (0..network.links.len()).for_each(|link| network.set_black_hole(link, is_outage));
    }

    /// Calls `act` once in each [`STEP`].
    pub fn run_for(&mut self, duration: Duration, mut act: impl FnMut(&mut Self)) {
        let (end, mut buffer) = (self.now() + duration, vec![0; 64 << 10]);
        while self.now() < end {
            act(self);
            self.step_count += 1;
            self.accept_pipes();
            self.poll_vehicle(&mut buffer);
            self.poll_hubs(&mut buffer);
            let network = &mut self.pipes.network;
            network.run_for(STEP);
            network.client_events.clear();
            network.server_events.clear();
            network.server_datagrams.clear();
        }
    }

    fn is_tick_due(&self, interval: Duration) -> bool {
        (STEP * self.step_count)
            .as_millis()
            .is_multiple_of(interval.as_millis())
    }

    fn poll_vehicle(&mut self, buffer: &mut [u8]) {
        let now = self.pipes.network.instant();
        if self.is_tick_due(Vehicle::<Opener>::TICK_INTERVAL) {
            self.vehicle.handle_timeout(now, &mut self.vehicle_device);
        }
        for (key, stream) in self.vehicle.opener_mut().streams.clone() {
            let (vehicle, device) = (&mut self.vehicle, &mut self.vehicle_device);
            let handle = |datagram: &mut [u8]| vehicle.handle_datagram(now, key, datagram, device);
            if !poll_stream(&stream, &mut self.pipes, buffer, handle) {
                self.vehicle.handle_stream_end(now, key);
            }
        }
        (self.vehicle.opener_mut().streams).retain(|(_, stream)| !stream.borrow().is_drained());
    }

    fn poll_hubs(&mut self, buffer: &mut [u8]) {
        let (now, is_tick_due) = (
            self.pipes.network.instant(),
            self.is_tick_due(Hub::<Sender>::TICK_INTERVAL),
        );
        for HubNode {
            hub,
            device,
            streams,
            ..
        } in self.hubs.iter_mut().filter(|node| !node.is_paused)
        {
            if is_tick_due {
                hub.handle_timeout(now);
            }
            for (stream, hub_stream) in streams.values_mut() {
                let handle = |datagram: &mut [u8]| {
                    hub_stream
                        .iter()
                        .for_each(|each| hub.handle_datagram(now, each, datagram, device));
                };
                if !poll_stream(stream, &mut self.pipes, buffer, handle) {
                    hub_stream
                        .take()
                        .inspect(|each| hub.remove_stream(now, each));
                }
            }
        }
    }

    fn accept_pipes(&mut self) {
        for class in Class::ALL {
            let mut connection = self.pipes.borrow_connection(false, class);
            while let Some(id) = connection.accept_stream(Direction::Bidirectional) {
                let is_client = false;
                (self.new_pipes).push((
                    Pipe {
                        is_client,
                        class,
                        id,
                    },
                    Decoder::default(),
                ));
            }
        }
        for (mut pipe, mut decoder) in std::mem::take(&mut self.new_pipes) {
            let mut byte = [0];
            while let Ok(length) = self.pipes.read(&mut pipe, &mut byte) {
                if length == 0 {
                    self.new_pipes.push((pipe, decoder));
                    break;
                }
                if let Some(Frame::Attach(attach)) = decoder.take_frame(&mut &byte[..]).unwrap() {
                    let (now, node) = (
                        self.pipes.network.instant(),
                        &mut self.hubs[usize::from(attach.id.session.0[0])],
                    );
                    let StreamKind::Datagrams(expiry) = attach.kind else {
                        panic!("the stream's kind is {:?}", attach.kind);
                    };
                    let (stream, _) = node.streams.entry(attach.id.number).or_insert_with(|| {
                        let stream =
                            Rc::new(RefCell::new(Stream::accept(now, &attach, Arc::default())));
                        let (claim, sender) =
                            (SessionClaim::new(build_claim()), Sender(Rc::clone(&stream)));
                        (
                            stream,
                            Some(node.hub.add_stream(now, &claim, pipe.class, expiry, sender)),
                        )
                    });
                    (stream.borrow_mut()).attach(now, &mut self.pipes, &attach, pipe);
                    break;
                }
            }
        }
    }
}

/// Returns false once the stream has failed.
fn poll_stream(
    stream: &SharedStream,
    pipes: &mut NetworkPipes,
    buffer: &mut [u8],
    mut handle: impl FnMut(&mut [u8]),
) -> bool {
    let now = pipes.network.instant();
    stream.borrow_mut().receive(now, pipes, buffer);
    while let Poll::Ready(Ok(Some(mut datagram))) = { stream.borrow_mut().read_datagram() } {
        handle(&mut datagram);
    }
    let mut stream = stream.borrow_mut();
    stream.transmit(now, pipes);
    stream.error().is_none()
}
