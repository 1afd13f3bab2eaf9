//! A sender retransmits at once when a process has ended with its segments.

use std::time::Duration;

use etherparse::{SlicedPacket, TcpHeader, TransportSlice};
use proptest::prelude::*;
use trenza_tunnel::HubId;

use crate::direct::Testbed;
use crate::packets::*;
use crate::properties::build_config;

const SAMPLE_LENGTH: u32 = 200;
const BACKOFF_COUNT: u32 = 5;

/// One end of a connection, which reacts to segments and ICMP errors as Linux does.
#[derive(Debug)]
struct End {
    ends: Ends,
    unacknowledged: u32,
    next_sequence: u32,
    received: u32,
    backoff_count: u32,
    /// An ACK for a part of its retransmission has made it ignore ICMP errors.
    ignores_errors: bool,
    /// The errors that have matched while it had no unacknowledged byte.
    needless_error_count: usize,
}

impl End {
    fn new(ends: Ends, sequence: u32, received: u32) -> Self {
        Self {
            ends,
            unacknowledged: sequence,
            next_sequence: sequence,
            received,
            backoff_count: 0,
            ignores_errors: false,
            needless_error_count: 0,
        }
    }

    fn build_segment(&self, sequence: u32, length: u32) -> Vec<u8> {
        finish_tcp(
            self.ends.start_tcp(sequence).ack(self.received),
            &vec![0; length as usize],
        )
    }

    fn write_sample(&mut self) -> Vec<u8> {
        let segment = self.build_segment(self.next_sequence, SAMPLE_LENGTH);
        self.next_sequence = self.next_sequence.wrapping_add(SAMPLE_LENGTH);
        segment
    }

    /// Returns its answer.
    fn handle_packet(&mut self, packet: &[u8]) -> Option<Vec<u8>> {
        let quote = match SlicedPacket::from_ip(packet).unwrap().transport.unwrap() {
            TransportSlice::Tcp(tcp) => {
                return self.handle_segment(&tcp.to_header(), tcp.payload().len() as u32);
            }
            TransportSlice::Icmpv4(icmp) if (icmp.type_u8(), icmp.code_u8()) == (3, 1) => {
                icmp.payload()
            }
            TransportSlice::Icmpv6(icmp) if (icmp.type_u8(), icmp.code_u8()) == (1, 0) => {
                icmp.payload()
            }
            other => panic!("unexpected {other:?}"),
        };
        let (quoted, _) = TcpHeader::from_slice(&quote[get_ip_length(quote)..]).unwrap();
        assert_eq!(quoted.source_port, self.ends.0.port());
        let outstanding = self.next_sequence.wrapping_sub(self.unacknowledged);
        if quoted.sequence_number != self.unacknowledged {
            return None;
        }
        self.needless_error_count += usize::from(outstanding == 0);
        if self.ignores_errors || self.backoff_count == 0 {
            return None;
        }
        self.backoff_count -= 1;
        (self.backoff_count == 0).then(|| self.build_segment(self.unacknowledged, outstanding))
    }

    fn handle_segment(&mut self, header: &TcpHeader, length: u32) -> Option<Vec<u8>> {
        let offset = self
            .received
            .wrapping_sub(header.sequence_number)
            .cast_signed();
        if offset <= 0 || offset.cast_unsigned() < length {
            let number = header.acknowledgment_number;
            assert!(self.next_sequence.wrapping_sub(number).cast_signed() >= 0);
            if number.wrapping_sub(self.unacknowledged).cast_signed() > 0 {
                (self.unacknowledged, self.ignores_errors) = (number, self.backoff_count > 0);
            }
            if length == 0 {
                return None;
            } else if offset >= 0 {
                self.received = header.sequence_number.wrapping_add(length);
            }
        }
        Some(self.build_segment(self.next_sequence, 0))
    }
}

/// The device and the backend.
fn exchange_packets(testbed: &mut Testbed, ends: &mut [End; 2]) {
    loop {
        testbed.deliver();
        let packets =
            [&mut testbed.vehicle_device, &mut testbed.hub_device].map(Device::take_packets);
        if packets.iter().all(Vec::is_empty) {
            return;
        }
        for (index, packets) in packets.iter().enumerate() {
            for answer in packets
                .iter()
                .filter_map(|packet| ends[index].handle_packet(packet))
            {
                write_packet(testbed, index, &answer);
            }
        }
    }
}

fn write_packet(testbed: &mut Testbed, index: usize, packet: &[u8]) {
    match index {
        0 => testbed.read_from_vehicle_device(&mut prepend_virtio_header(packet)),
        _ => testbed.read_from_hub_device(&mut prepend_virtio_header(packet)),
    }
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum Exit {
    Vehicle,
    VehicleAndState,
    Hub,
}

proptest! {
    #![proptest_config(build_config())]

    #[test]
    fn the_sender_on_the_side_of_an_exit_retransmits_and_an_idle_one_gets_no_error(
        exit in prop::sample::select(vec![Exit::Vehicle, Exit::VehicleAndState, Exit::Hub]),
        hosts in prop::sample::select(list_hosts().to_vec()),
        port in prop::sample::select(vec![80, FEED_PORT]),
        sequences in prop::array::uniform2(prop_oneof![any::<u32>(), u32::MAX - 2000..]),
        lost_ack_count in 0..3,
        lost_segment_count in 0..3,
    ) {
        let (testbed, uplink) = (&mut Testbed::new(), hosts.uplink(40000, port));
        let ends = &mut [
            End::new(uplink, sequences[0], sequences[1]),
            End::new(uplink.reverse(), sequences[1], sequences[0]),
        ];
        for index in [0, 1, 0, 1] {
            write_packet(testbed, index, &ends[index].write_sample());
            exchange_packets(testbed, ends);
            testbed.advance(Duration::from_secs(2));
        }
        let (sender, receiver) = if exit == Exit::Hub { (1, 0) } else { (0, 1) };
        for _ in 0..lost_ack_count {
            write_packet(testbed, sender, &ends[sender].write_sample());
            testbed.deliver();
            let segment = [&mut testbed.vehicle_device, &mut testbed.hub_device][receiver].take_packets().remove(0);
            write_packet(testbed, receiver, &ends[receiver].handle_packet(&segment).unwrap());
            testbed.deliver();
            [&mut testbed.vehicle_device, &mut testbed.hub_device][sender].take_packets();
        }
        for _ in 0..lost_segment_count {
            ends[sender].write_sample();
        }
        if lost_ack_count + lost_segment_count > 0 {
            ends[sender].backoff_count = BACKOFF_COUNT;
        }
        testbed.advance(Duration::from_secs(10));
        match exit {
            Exit::Vehicle => testbed.crash_vehicle(),
            Exit::VehicleAndState => testbed.restart_with_entries(build_vehicle_options(), Some(&[])),
            Exit::Hub => testbed.vehicle.set_hubs(testbed.now, &[HubId(1)]),
        }
        for _ in 0..3 {
            testbed.advance(Duration::from_millis(50));
            exchange_packets(testbed, ends);
        }
        prop_assert_eq!(ends[receiver].received, ends[sender].next_sequence, "{:?}", ends);
        prop_assert_eq!(ends[sender].unacknowledged, ends[sender].next_sequence, "{:?}", ends);
        prop_assert_eq!(ends.each_ref().map(|end| end.needless_error_count), [0, 0]);
        testbed.deliveries.clear();
        testbed.advance(Duration::from_secs(1));
        testbed.deliver();
        prop_assert!(testbed.hub_device.0.is_empty() && testbed.vehicle_device.0.is_empty());
    }
}

#[test]
fn a_feeds_connection_is_saved_only_once_it_has_lasted() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
    let mut count_changes = |ends: Ends, second_count| {
        testbed.send_uplink(&ends.build_segment(1, b"sample"));
        testbed.send_downlink(&ends.reverse().build_segment(1, b""));
        let changes = (0..second_count).filter_map(|_| {
            testbed.advance(Duration::from_secs(1));
            testbed.vehicle.take_changed_entries()
        });
        let count = changes.count();
        testbed.send_uplink(&ends.build_reset(7));
        count
    };
    // The first connection to each port adds that.
    let cases = [
        (80, 10, 1),
        (80, 10, 0),
        (FEED_PORT, 1, 1),
        (FEED_PORT, 1, 0),
        (FEED_PORT, 10, 1),
    ];
    for (local_port, (port, second_count, expected)) in (40000..).zip(cases) {
        assert_eq!(
            count_changes(hosts.uplink(local_port, port), second_count),
            expected,
            "{local_port}"
        );
    }
}

#[test]
fn a_reset_that_answers_the_tunnels_own_probe_does_not_reach_the_backend() {
    let (testbed, ends) = (&mut Testbed::new(), list_hosts()[0].uplink(LISTED_PORT, 80));
    testbed.send_uplink(&ends.build_segment(1, b"sample"));
    testbed.send_downlink(&ends.reverse().build_segment(1, b""));
    testbed.crash_vehicle();
    assert!(!testbed.vehicle_device.take_packets().is_empty());
    for _ in 0..10 {
        assert!(testbed.send_uplink(&ends.build_reset(1)).is_empty());
    }
    testbed.advance(Duration::from_secs(2));
    assert_eq!(testbed.send_uplink(&ends.build_reset(1)).len(), 1);
}

#[test]
fn a_short_connection_to_a_new_server_causes_no_write() {
    let (testbed, ends) = (&mut Testbed::new(), list_hosts()[0].uplink(40000, 80));
    testbed.send_uplink(&ends.build_segment(1, b"request"));
    testbed.send_uplink(&ends.build_reset(8));
    testbed.advance(Duration::from_secs(2));
    assert!(
        testbed.vehicle.take_changed_entries().is_none()
            && testbed.vehicle.list_entries().is_empty()
    );
}

#[test]
fn a_segment_draws_a_probe_after_the_unanswered_ones_of_a_restart() {
    let (testbed, ends) = (&mut Testbed::new(), list_hosts()[0].uplink(40000, 80));
    testbed.send_uplink(&ends.build_segment(1, b"sample"));
    testbed.send_downlink(&ends.reverse().build_segment(1, b""));
    let entries = testbed.vehicle.list_entries();
    let testbed = &mut Testbed::new();
    testbed.restart_with_entries(build_vehicle_options(), Some(&entries));
    (0..30).for_each(|_| testbed.advance(Duration::from_secs(1)));
    testbed.send_downlink(&ends.reverse().build_segment(1, b"order"));
    testbed.advance(Duration::from_millis(50));
    assert_eq!(testbed.vehicle_device.take_packets().len(), 1);
}
