//! The parts of a connection, without a connection, for the unit tests of its components.

use std::time::Duration;

use crate::config::MAX_ACK_DELAY;
use crate::congestion::SentInfo;
use crate::connection_id::IdCodec;
use crate::context::EndpointContext;
use crate::control::{Control, ControlQueue};
use crate::datagram::Datagrams;
use crate::event_sink::EventSink;
use crate::link::{Link, LinkId, Peer, ProbeRole};
use crate::packet_space::{SentFrame, SentPacket};
use crate::path::{IdTable, PATH_ID_COUNT, Path, PathManager, PathOwner, PathTable, SendQueues};
use crate::qlog::Trace;
use crate::recovery::{AckFrequency, Acknowledger, LossRecovery};
use crate::scheduler::{Mirror, Redundancy, Scheduler};
use crate::stall::StallDetector;
use crate::stream::Streams;
use crate::wire::TransportParameters;
use crate::{
    Class, ConnectionEvent, ConnectionHandle, Direction, Event, FourTuple, Instant, InterfaceId,
    PathId, Side,
};

pub(crate) const PACKET_SIZE: u16 = 100;

pub(crate) fn create_route(interface: u16) -> FourTuple {
    FourTuple {
        interface: InterfaceId(interface),
        local_ip: None,
        remote: ([127, 0, 0, 1], 4433).into(),
    }
}

pub(crate) struct Fixture {
    pub(crate) context: EndpointContext,
    pub(crate) paths: PathTable,
    pub(crate) ids: IdTable,
    pub(crate) streams: Streams,
    owner: PathOwner,
    control: ControlQueue,
    frequency: AckFrequency,
    stall_detector: StallDetector,
    trace: Trace,
    datagrams: Datagrams,
    redundancy: Redundancy,
    mirror: Mirror,
}

impl Fixture {
    /// One end of a multipath connection between two Trenza endpoints. It has no paths yet.
    pub(crate) fn new(side: Side) -> Self {
        let mut context = EndpointContext::new(
            side,
            Default::default(),
            IdCodec::for_client(&[0; 32]),
            [0; 32],
        );
        context.now = Instant::ZERO + Duration::from_secs(10);
        let mut ids = IdTable::new(side);
        ids.enable_multipath(PATH_ID_COUNT - 1);
        let mut streams = Streams::new(side, &context.config, Class::Standard);
        let mut parameters = TransportParameters::default();
        Streams::advertise_limits(&context.config, &mut parameters);
        streams.set_peer_limits(&parameters);
        Self {
            owner: PathOwner {
                has_spare_route: false,
                handle: ConnectionHandle { slot: 0, serial: 0 },
                peer: Some(context.links.peers.insert(Peer::default())),
                has_fleet_extension: true,
                max_ack_delay: MAX_ACK_DELAY,
            },
            streams,
            context,
            paths: PathTable::default(),
            ids,
            control: ControlQueue::default(),
            frequency: AckFrequency::default(),
            stall_detector: StallDetector::default(),
            trace: Trace::default(),
            datagrams: Datagrams::default(),
            redundancy: Redundancy::default(),
            mirror: Mirror::default(),
        }
    }

    /// A connection with an open path on a healthy link for each of `rtts_ms`.
    pub(crate) fn with_paths(side: Side, rtts_ms: &[u64]) -> Self {
        let mut fixture = Self::new(side);
        let create_path = |(id, rtt_ms): (u32, &u64)| {
            let link = fixture.add_validated_link(*rtt_ms);
            Path::create_open(
                PathId(id),
                &mut fixture.context.links,
                link,
                fixture.owner.handle,
            )
        };
        fixture.paths = (0..).zip(rtts_ms).map(create_path).collect();
        fixture.paths.refresh_link_count(&fixture.context.links);
        fixture
    }

    /// Adds an unproven link on the next interface.
    pub(crate) fn add_link(&mut self) -> LinkId {
        let context = &mut self.context;
        let route = create_route(context.links.iter().count() as u16);
        let link = Link::new(
            context.now,
            0,
            route,
            context.config.congestion,
            ProbeRole::Client,
        );
        let link = context.links.insert(link);
        (context.links.peers).update_peer(0, |peer| peer.links.push(link));
        link
    }

    pub(crate) fn add_validated_link(&mut self, rtt_ms: u64) -> LinkId {
        let (link, rtt) = (self.add_link(), Duration::from_millis(rtt_ms));
        self.context
            .links
            .mark_validated(self.context.now, link, Some(rtt));
        link
    }

    pub(crate) fn disable_fleet_extension(&mut self) {
        self.owner.has_fleet_extension = false;
    }

    pub(crate) fn advance_time(&mut self, duration: Duration) {
        self.context.now = self.context.now + duration;
    }

    pub(crate) fn get_path(&mut self, index: usize) -> &mut Path {
        self.paths.get_mut(index).unwrap()
    }

    /// The link of the path at `index`.
    pub(crate) fn get_link(&mut self, index: usize) -> &mut Link {
        let path = self.paths.get(index).unwrap();
        path.get_link_mut(&mut self.context.links).unwrap()
    }

    /// Writes `length` bytes to a new stream of `class`.
    pub(crate) fn write_stream(&mut self, class: Class, length: usize) {
        let id = self.streams.open_stream(Direction::Unidirectional).unwrap();
        self.streams.set_stream_class(id, class);
        assert_eq!(
            self.streams.write(self.context.now, id, &vec![0; length]),
            Ok(length)
        );
    }

    /// Puts a packet with `control` in flight on the path at `index`.
    pub(crate) fn send_packet(&mut self, index: usize, control: Control) {
        let time = self.context.now;
        let state = self.get_link(index).congestion.on_sent(time, PACKET_SIZE);
        let sent = &mut self.paths.get_mut(index).unwrap().sent;
        let (number, _) = sent.peek_number();
        sent.advance_number(&mut self.context.rng);
        sent.push(SentPacket {
            number,
            info: SentInfo {
                time,
                size: PACKET_SIZE,
                state,
            },
            is_in_flight: true,
            frames: [SentFrame::Control(control)].into(),
            key_generation: 0,
            requests_immediate_ack: false,
            is_mtu_probe: false,
        });
    }

    pub(crate) fn take_controls(&mut self) -> Vec<Control> {
        std::iter::from_fn(|| self.control.front().inspect(|_| self.control.pop_front())).collect()
    }

    pub(crate) fn take_events(&mut self) -> Vec<ConnectionEvent> {
        let events = self
            .context
            .events
            .drain(..)
            .filter_map(|event| match event {
                Event::Connection(_, event) => Some(event),
                _ => None,
            });
        events.collect()
    }

    pub(crate) fn run_manager<T>(
        &mut self,
        operation: impl FnOnce(&mut PathManager<'_>, &mut EndpointContext) -> T,
    ) -> T {
        let queues = borrow_queues(&mut self.streams, &mut self.control);
        let events = EventSink::new(self.owner.handle, true, &mut self.trace);
        let mut manager = PathManager::new(
            self.owner,
            &mut self.paths,
            &mut self.ids,
            queues,
            events,
            &mut self.stall_detector,
        );
        operation(&mut manager, &mut self.context)
    }

    pub(crate) fn run_acknowledger<T>(
        &mut self,
        operation: impl FnOnce(&mut Acknowledger<'_>, &mut EndpointContext) -> T,
    ) -> T {
        let mut acknowledger = Acknowledger::new(
            self.owner,
            &mut self.paths,
            &self.ids,
            &self.frequency,
            &mut self.streams,
        );
        operation(&mut acknowledger, &mut self.context)
    }

    pub(crate) fn run_scheduler<T>(
        &mut self,
        operation: impl FnOnce(&mut Scheduler<'_>, &mut EndpointContext) -> T,
    ) -> T {
        let mut scheduler = Scheduler {
            handle: self.owner.handle,
            paths: &mut self.paths,
            streams: &mut self.streams,
            datagrams: &mut self.datagrams,
            redundancy: &mut self.redundancy,
            mirror: &mut self.mirror,
        };
        operation(&mut scheduler, &mut self.context)
    }

    pub(crate) fn run_recovery<T>(
        &mut self,
        operation: impl FnOnce(&mut LossRecovery<'_>, &mut EndpointContext) -> T,
    ) -> T {
        let queues = borrow_queues(&mut self.streams, &mut self.control);
        let mut recovery = LossRecovery::new(
            self.owner,
            &mut self.paths,
            &self.frequency,
            queues,
            &mut self.trace,
        );
        operation(&mut recovery, &mut self.context)
    }
}

fn borrow_queues<'a>(streams: &'a mut Streams, control: &'a mut ControlQueue) -> SendQueues<'a> {
    SendQueues {
        streams,
        control,
        crypto: None,
        mirror_path: None,
    }
}
