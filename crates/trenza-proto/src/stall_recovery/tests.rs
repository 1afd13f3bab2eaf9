//! One test for each rule that needs a connection's streams, paths and links.

use std::time::Duration;

use super::*;
use crate::keyed_map::HashKey;
use crate::link::{Peer, ProbeRole};
use crate::packet_space::AckPolicy;
use crate::stall::policy::{FEW_STALLED_COUNT, HEADER_LENGTH, MIN_LENGTH, STALL_TIMEOUT};
use crate::stream::quantum::MIN_QUANTUM;
use crate::wire::{TransportParameters, Writer};
use crate::{Direction, FourTuple, InterfaceId, PathId, Side, StreamId, TransportConfig};

const RTT: Duration = Duration::from_millis(50);
const HANDLE: ConnectionHandle = ConnectionHandle { slot: 0, serial: 0 };

struct Fixture {
    now: Instant,
    detector: StallDetector,
    streams: Streams,
    paths: PathTable,
    links: Links,
}

impl Fixture {
    /// A connection of `class` with an open path on each of `link_count` healthy links.
    fn new(class: Class, link_count: u8) -> Self {
        let (now, config) = (
            Instant::ZERO + Duration::from_secs(10),
            TransportConfig::default(),
        );
        let mut links = Links::new(HashKey(Default::default()));
        let peer = links.peers.insert(Peer::default());
        let create_path = |index: u8| {
            let route = FourTuple {
                interface: InterfaceId(index.into()),
                local_ip: None,
                remote: ([127, 0, 0, 1], 443).into(),
            };
            let mut link = Link::new(now, peer, route, config.congestion, ProbeRole::Server);
            link.rtt.update(now, RTT, Duration::ZERO);
            link.health.on_round_trip(now, now - RTT);
            let link = links.insert(link);
            Path::create_open(PathId(index.into()), &mut links, link, HANDLE)
        };
        let paths = (0..link_count).map(create_path).collect();
        let mut streams = Streams::new(Side::Client, &config, class);
        let mut parameters = TransportParameters::default();
        Streams::advertise_limits(&config, &mut parameters);
        parameters.initial_max_streams_uni = 2 * MAX_FLOW_COUNT as u64;
        streams.set_peer_limits(&parameters);
        Self {
            now,
            detector: StallDetector::default(),
            streams,
            paths,
            links,
        }
    }

    fn borrow_recovery(&mut self) -> StallRecovery<'_> {
        StallRecovery {
            now: self.now,
            has_single_link: self.paths.len() == 1,
            detector: &mut self.detector,
            streams: &mut self.streams,
            paths: &mut self.paths,
            links: &mut self.links,
            connection: HANDLE,
            peer: Some(0),
            has_connection_control: false,
            control_class: Class::Standard,
        }
    }

    fn get_link(&mut self, index: usize) -> &mut Link {
        self.paths
            .get(index)
            .unwrap()
            .get_link_mut(&mut self.links)
            .unwrap()
    }

    fn write_streams(&mut self, count: usize, length: usize) -> Vec<StreamId> {
        let write_stream = |_| {
            let id = self.streams.open_stream(Direction::Unidirectional).unwrap();
            assert_eq!(
                self.streams.write(self.now, id, &vec![0; length]),
                Ok(length)
            );
            id
        };
        let ids = (0..count).map(write_stream).collect();
        self.advance_time(Duration::ZERO);
        ids
    }

    fn advance_time(&mut self, duration: Duration) {
        self.now = self.now + duration;
        self.borrow_recovery().detect_stalls();
    }

    /// Starts a probe packet on the first link.
    fn start_turn(&mut self, is_late: bool) -> ProbeTurn {
        let link = self.paths.get(0).unwrap().link_id().unwrap();
        let turn = self.borrow_recovery().take_turn(link, is_late).unwrap();
        assert!(self.borrow_recovery().start_packet(&turn));
        turn
    }

    /// The length of each stream's first frame in the next probe on the first link.
    fn write_probe(&mut self) -> Vec<u64> {
        let (mut turn, mut recovery) = (self.start_turn(false), self.borrow_recovery());
        let (mut buffer, mut lengths) = ([0; 4000], Vec::new());
        let mut writer = Writer::new(&mut buffer);
        while let Some(probe) = recovery.detector.pop_pending(PathId(0))
            && let ProbeTarget::Stream(id) = probe.target
        {
            recovery.write_stream(&mut turn, probe, id, &mut writer, |written| {
                lengths
                    .extend((written.chunk.offset == 0).then_some(u64::from(written.chunk.length)))
            });
        }
        recovery.finish_packet(&turn, writer.position());
        lengths
    }
}

#[test]
fn only_a_late_probe_takes_a_second_link() {
    let mut fixture = Fixture::new(Class::Standard, 2);
    fixture.write_streams(1, 100);
    for expected in [[true, false], [true, true]] {
        fixture.advance_time(STALL_TIMEOUT);
        assert_eq!(
            [0, 1].map(|index| fixture.paths.get(index).unwrap().is_probe_queued()),
            expected
        );
    }
}

#[test]
fn first_backlog_of_many_streams_starts_the_limiter() {
    for (count, is_limited) in [(FEW_STALLED_COUNT, false), (FEW_STALLED_COUNT + 1, true)] {
        let mut fixture = Fixture::new(Class::Standard, 1);
        fixture.write_streams(count, 200);
        assert_eq!(fixture.get_link(0).restart_limiter.is_active(), is_limited);
    }
}

#[test]
fn one_stream_in_a_probe_gets_its_whole_header() {
    let mut fixture = Fixture::new(Class::Standard, 1);
    fixture.write_streams(40, 200);
    fixture.advance_time(STALL_TIMEOUT);
    assert_eq!(fixture.write_probe()[..2], [HEADER_LENGTH, MIN_LENGTH]);
}

#[test]
fn probe_to_an_overloaded_gateway_has_no_short_frames() {
    let mut fixture = Fixture::new(Class::Standard, 1);
    fixture.write_streams(40, 1000);
    fixture.advance_time(STALL_TIMEOUT);
    let now = fixture.now;
    (fixture.get_link(0)).set_queue_delay(now, Duration::from_millis(100));
    assert_eq!(fixture.write_probe()[..2], [MIN_QUANTUM; 2]);
}

#[test]
fn datagram_is_probed_whole_until_long_probes_have_used_their_budget() {
    for (spent_bytes, expected_length) in [(0, 1400), (10_000, HEADER_LENGTH)] {
        let mut fixture = Fixture::new(Class::Video, 1);
        let target = ProbeTarget::Stream(fixture.write_streams(4, 1400)[0]);
        fixture.advance_time(STALL_TIMEOUT);
        fixture
            .detector
            .retain_pending(|probe| probe.target == target);
        let now = fixture.now;
        fixture
            .get_link(0)
            .stall_probes
            .on_long_probe_sent(now, spent_bytes);
        assert_eq!(fixture.write_probe(), [expected_length]);
    }
}

#[test]
fn acknowledgment_carries_a_probe_only_while_many_streams_are_stalled() {
    for (stalled_count, has_probe) in [(1, false), (75, true)] {
        let mut fixture = Fixture::new(Class::Standard, 1);
        fixture.write_streams(1, 100);
        (fixture.links.peers).update_peer(0, |peer| peer.stalled_count = stalled_count);
        assert_eq!(
            fixture.borrow_recovery().take_turn_with_ack(0).is_some(),
            has_probe
        );
    }
}

#[test]
fn most_acknowledgments_wait_behind_a_backlog_of_probes_unless_realtime() {
    for (class, expected) in [
        (Class::Standard, [false, true]),
        (Class::Realtime, [false; 2]),
    ] {
        let mut fixture = Fixture::new(class, 1);
        let now = fixture.now;
        fixture
            .paths
            .get_mut(0)
            .unwrap()
            .received
            .insert(now, 0, true, AckPolicy::IMMEDIATE);
        for slot in 1..10 {
            fixture
                .get_link(0)
                .stall_probes
                .push(ConnectionHandle { slot, ..HANDLE }, now);
        }
        assert_eq!(
            [(); 2].map(|()| fixture.borrow_recovery().queue_ack(0)),
            expected
        );
    }
}

#[test]
fn copies_for_an_unvalidated_address_stay_pending_and_respect_the_classes() {
    let mut fixture = Fixture::new(Class::Standard, 1);
    let ids = fixture.write_streams(1, 20);
    fixture.advance_time(STALL_TIMEOUT);
    for (class, expected_count) in [(Class::Realtime, 0), (Class::Standard, 1)] {
        let (classes, mut recovery) = ([class].into_iter().collect(), fixture.borrow_recovery());
        let copies = recovery.write_untracked_copies(classes, &mut Writer::new(&mut [0; 600]));
        assert_eq!(copies.len(), expected_count);
        assert!(fixture.streams.is_head_pending(ids[0]));
    }
}

#[test]
fn announcement_is_repeated_only_without_another_usable_path() {
    for (link_count, expected_count) in [(1, 1), (2, 0)] {
        let mut fixture = Fixture::new(Class::Standard, link_count);
        fixture.paths.get_mut(0).unwrap().announcement.start(0);
        fixture.advance_time(Duration::ZERO);
        fixture.advance_time(STALL_TIMEOUT);
        assert_eq!(
            u8::from(fixture.paths.get(0).unwrap().announcement.is_due()),
            expected_count
        );
    }
}

#[test]
fn lasting_delay_is_taken_for_a_longer_route() {
    let mut fixture = Fixture::new(Class::Standard, 1);
    let start = fixture.now;
    fixture
        .get_link(0)
        .stall_probes
        .on_packet_acknowledged(start, start, Duration::ZERO);
    for (elapsed_s, is_longer) in [(0, false), (1, false), (2, true)] {
        let (now, link) = (
            fixture.now + Duration::from_secs(elapsed_s),
            fixture.get_link(0),
        );
        link.rtt.update(now, 10 * RTT, Duration::ZERO);
        link.stall_probes.on_packet_acknowledged(now, now, 9 * RTT);
        assert_eq!(link.get_stall_rtt() > link.rtt.min(), is_longer);
    }
}

#[test]
fn probed_bytes_stay_pending_only_beside_another_link() {
    for link_count in [1, 2] {
        let mut fixture = Fixture::new(Class::Standard, link_count);
        let ids = fixture.write_streams(1, 100);
        fixture.advance_time(STALL_TIMEOUT);
        assert_eq!(fixture.write_probe(), [100]);
        assert_eq!(fixture.streams.is_head_pending(ids[0]), link_count > 1);
    }
}

#[test]
fn short_backlog_is_probed_whole_unless_the_probe_is_late() {
    let cases = [
        (1, 400, 400),
        (2, 400, HEADER_LENGTH),
        (1, 5000, HEADER_LENGTH),
    ];
    for (timeout_count, length, expected_length) in cases {
        let mut fixture = Fixture::new(Class::Standard, 1);
        fixture.detector.on_first_backlog(Instant::ZERO);
        fixture.write_streams(20, length);
        fixture.advance_time(timeout_count * STALL_TIMEOUT);
        assert_eq!(fixture.write_probe()[0], expected_length);
    }
}

#[test]
fn one_late_stream_starts_the_limiter_only_with_a_long_backlog() {
    for (length, is_limited) in [(5000, false), (15_000, true)] {
        let mut fixture = Fixture::new(Class::Standard, 1);
        fixture.write_streams(1, length);
        fixture.advance_time(2 * STALL_TIMEOUT);
        fixture.start_turn(true);
        assert_eq!(fixture.get_link(0).restart_limiter.is_active(), is_limited);
    }
}

#[test]
fn only_a_datagram_continues_in_the_next_packet() {
    for (class, has_remainder) in [(Class::Video, true), (Class::Standard, false)] {
        let mut fixture = Fixture::new(class, 1);
        let id = fixture.write_streams(1, 1400)[0];
        fixture.advance_time(STALL_TIMEOUT);
        let mut turn = fixture.start_turn(false);
        let probe = fixture.detector.pop_pending(PathId(0)).unwrap();
        fixture.borrow_recovery().write_stream(
            &mut turn,
            probe,
            id,
            &mut Writer::new(&mut [0; 600]),
            drop,
        );
        assert_eq!(
            fixture.detector.pop_pending(PathId(0)).is_some(),
            has_remainder
        );
    }
}

#[test]
fn overloaded_connection_probes_only_its_oldest_streams() {
    for (count, expected_count) in [
        (MAX_FLOW_COUNT, MAX_FLOW_COUNT),
        (MAX_FLOW_COUNT + 1, OVERLOAD_PROBE_COUNT),
    ] {
        let mut fixture = Fixture::new(Class::Standard, 1);
        fixture.write_streams(count, 1);
        fixture.advance_time(STALL_TIMEOUT);
        assert_eq!(fixture.detector.list_pending().count(), expected_count);
    }
}
