//! A vehicle and a hub whose streams deliver at once, whenever the test lets them.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use trenza_proto::resumable::Expiry;
use trenza_proto::{Class, Instant};
use trenza_tunnel::{
    DatagramStream, Hub, HubId, HubStream, SavedEntry, SessionClaim, StreamKey, StreamOpener,
    Vehicle, VehicleOptions,
};

use crate::packets::{
    Device, build_claim, build_hub_options, build_vehicle_options, prepend_virtio_header,
};

#[derive(Default)]
struct Buffer {
    datagrams: VecDeque<Vec<u8>>,
    written_offset: u64,
    confirmed_offset: u64,
}

#[derive(Default)]
pub struct Sender(Rc<RefCell<Buffer>>);

impl DatagramStream for Sender {
    fn send(&mut self, _: Instant, datagram: &[u8]) -> Option<u64> {
        let mut buffer = self.0.borrow_mut();
        buffer.written_offset += datagram.len() as u64;
        buffer.datagrams.push_back(datagram.to_vec());
        Some(buffer.written_offset)
    }

    fn confirmed_offset(&self) -> u64 {
        self.0.borrow().confirmed_offset
    }

    fn take_expired_count(&mut self) -> u64 {
        0
    }
}

#[derive(Default)]
pub struct Opener(Vec<(StreamKey, Class, Expiry, Weak<RefCell<Buffer>>)>);

impl StreamOpener for Opener {
    type Stream = Sender;

    fn open_stream(
        &mut self,
        _: Instant,
        key: StreamKey,
        class: Class,
        expiry: Expiry,
    ) -> Option<Sender> {
        let sender = Sender::default();
        self.0.push((key, class, expiry, Rc::downgrade(&sender.0)));
        Some(sender)
    }
}

struct OpenStream {
    key: StreamKey,
    class: Class,
    expiry: Expiry,
    claim: Arc<SessionClaim>,
    hub_stream: HubStream<Sender>,
    /// The uplink and the downlink.
    buffers: [Weak<RefCell<Buffer>>; 2],
}

pub struct Testbed {
    pub now: Instant,
    pub vehicle: Vehicle<Opener>,
    pub hub: Hub<Sender>,
    /// That of the streams which the hub accepts next.
    pub claim: Arc<SessionClaim>,
    pub vehicle_device: Device,
    pub hub_device: Device,
    /// The stream and the class of each datagram that has been delivered.
    pub deliveries: Vec<(u64, Class)>,
    pub opened_count: usize,
    /// Nothing of other streams arrives.
    pub is_delivered: fn(HubId, Class) -> bool,
    streams: Vec<OpenStream>,
    /// Those of crashed processes.
    dead_streams: Vec<OpenStream>,
}

impl Testbed {
    pub fn new() -> Self {
        let mut testbed = Self::without_session();
        testbed.vehicle.set_hubs(testbed.now, &[HubId(0)]);
        testbed.advance(Duration::ZERO);
        testbed.deliver();
        testbed
    }

    pub fn without_session() -> Self {
        let hub = Hub::new(build_hub_options());
        hub.add_claim(&build_claim());
        Self {
            now: Instant::ZERO + Duration::from_secs(1),
            vehicle: Vehicle::new(build_vehicle_options(), Opener::default()),
            hub,
            claim: SessionClaim::new(build_claim()),
            vehicle_device: Device::default(),
            hub_device: Device::default(),
            deliveries: Vec::new(),
            opened_count: 0,
            is_delivered: |_, _| true,
            streams: Vec::new(),
            dead_streams: Vec::new(),
        }
    }

    /// Replaces the vehicle by a new process with `options`, which gets the entries of the former.
    pub fn restart_vehicle(&mut self, options: VehicleOptions) {
        let entries = self.vehicle.list_entries();
        self.restart_with_entries(options, Some(&entries));
    }

    pub fn restart_with_entries(
        &mut self,
        options: VehicleOptions,
        entries: Option<&[SavedEntry]>,
    ) {
        self.vehicle = Vehicle::new(options, Opener::default());
        self.deliver();
        self.vehicle.restore_entries(self.now, entries);
        self.vehicle.set_hubs(self.now, &[HubId(0)]);
        self.advance(Duration::ZERO);
        self.deliver();
    }

    /// Like [`restart_vehicle`](Self::restart_vehicle), but the hub keeps the former process's streams.
    pub fn crash_vehicle(&mut self) {
        self.dead_streams.append(&mut self.streams);
        self.claim = SessionClaim::new(build_claim());
        self.restart_vehicle(build_vehicle_options());
    }

    /// Replaces the hub by one that inherits its streams.
    pub fn upgrade_hub(&mut self) {
        let get_id = |sender: &Sender| Rc::as_ptr(&sender.0);
        let (snapshot, hub) = (
            self.hub.take_snapshot(self.now, get_id),
            Hub::new(build_hub_options()),
        );
        hub.add_claim(&build_claim());
        for id in snapshot.list_stream_ids() {
            let mut streams = self.streams.iter_mut().chain(&mut self.dead_streams);
            let stream = streams
                .find(|each| each.buffers[1].as_ptr() == *id)
                .unwrap();
            let sender = Sender(stream.buffers[1].upgrade().unwrap());
            stream.hub_stream =
                hub.add_stream(self.now, &stream.claim, stream.class, stream.expiry, sender);
        }
        hub.restore(self.now, snapshot, get_id);
        self.hub = hub;
    }

    pub fn advance(&mut self, duration: Duration) {
        self.now = self.now + duration;
        self.vehicle
            .handle_timeout(self.now, &mut self.vehicle_device);
        self.hub.handle_timeout(self.now);
    }

    /// `input` starts with a virtio header.
    pub fn read_from_vehicle_device(&mut self, input: &mut [u8]) {
        (self.vehicle).handle_device_input(self.now, input, &mut self.vehicle_device);
    }

    pub fn read_from_hub_device(&mut self, input: &mut [u8]) {
        (self.hub).handle_device_input(self.now, input, &mut self.hub_device);
    }

    /// Returns what the hub writes to its device.
    pub fn send_uplink(&mut self, packet: &[u8]) -> Vec<Vec<u8>> {
        self.read_from_vehicle_device(&mut prepend_virtio_header(packet));
        self.deliver();
        self.hub_device.take_packets()
    }

    /// Returns what the vehicle writes to its device.
    pub fn send_downlink(&mut self, packet: &[u8]) -> Vec<Vec<u8>> {
        self.read_from_hub_device(&mut prepend_virtio_header(packet));
        self.deliver();
        self.vehicle_device.take_packets()
    }

    /// Gives the hub, or else the vehicle, a `datagram` that its peer would not send.
    pub fn inject_datagram(&mut self, is_uplink: bool, datagram: &mut [u8]) {
        if !self.streams.is_empty() {
            self.deliver_datagram(0, is_uplink, datagram);
        }
    }

    /// Delivers and confirms everything that has been written.
    pub fn deliver(&mut self) {
        self.update_streams();
        let mut has_delivered = false;
        for (index, side) in (0..self.streams.len()).flat_map(|index| [(index, 0), (index, 1)]) {
            if !(self.is_delivered)(self.streams[index].key.hub, self.streams[index].class) {
                continue;
            }
            while let Some(buffer) = self.streams[index].buffers[side].upgrade()
                && let Some(mut datagram) = { buffer.borrow_mut().datagrams.pop_front() }
            {
                buffer.borrow_mut().confirmed_offset += datagram.len() as u64;
                self.deliver_datagram(index, side == 0, &mut datagram);
                has_delivered = true;
            }
        }
        if has_delivered {
            self.deliver();
        }
    }

    fn deliver_datagram(&mut self, index: usize, is_uplink: bool, datagram: &mut [u8]) {
        let (now, stream) = (self.now, &self.streams[index]);
        self.deliveries.push((stream.key.number, stream.class));
        match is_uplink {
            true => {
                self.hub
                    .handle_datagram(now, &stream.hub_stream, datagram, &mut self.hub_device)
            }
            false => {
                self.vehicle
                    .handle_datagram(now, stream.key, datagram, &mut self.vehicle_device)
            }
        }
    }

    fn update_streams(&mut self) {
        for (key, class, expiry, uplink) in std::mem::take(&mut self.vehicle.opener_mut().0) {
            if !(self.is_delivered)(key.hub, class) {
                continue;
            }
            let sender = Sender::default();
            self.opened_count += 1;
            self.streams.push(OpenStream {
                key,
                class,
                expiry,
                claim: Arc::clone(&self.claim),
                buffers: [uplink, Rc::downgrade(&sender.0)],
                hub_stream: (self.hub).add_stream(self.now, &self.claim, class, expiry, sender),
            });
        }
        let is_reset =
            |stream: &mut OpenStream| stream.buffers.iter().any(|each| each.strong_count() == 0);
        for stream in self.streams.extract_if(.., is_reset) {
            self.vehicle.handle_stream_end(self.now, stream.key);
            self.hub.remove_stream(self.now, &stream.hub_stream);
        }
    }
}
