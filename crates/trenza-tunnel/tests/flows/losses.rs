//! TCP flows continue after a loss inside the tunnel, without a retransmission by their sender.

use std::time::Duration;

use etherparse::{TcpHeader, TcpOptionElement};
use trenza_tunnel::{Claim, HubId, SessionClaim};

use crate::network::{build_link, milliseconds};
use crate::packets::*;
use crate::{direct, simulated};

fn build_stamped_segment(ends: Ends, index: u32, timestamp: u32) -> Vec<u8> {
    let options = [TcpOptionElement::Timestamp(timestamp, 1)];
    let builder = ends.start_tcp(1 + index * 1000).ack(1);
    finish_tcp(builder.options(&options).unwrap(), &[0; 1000])
}

fn build_segments(ends: Ends, count: u32) -> Vec<Vec<u8>> {
    Vec::from_iter((0..count).map(|index| build_stamped_segment(ends, index, 1)))
}

/// Returns the uplink ends of a flow that has its own stream.
fn open_flow(testbed: &mut simulated::Testbed, remote_port: u16) -> Ends {
    let ends = list_hosts()[0].uplink(LISTED_PORT, remote_port);
    testbed.send_packet(true, &ends.build_segment(0, b"1"));
    testbed.run_for(milliseconds(250), |_| {});
    testbed.send_packet(false, &ends.reverse().build_segment(1, b""));
    testbed.run_for(milliseconds(750), |_| {});
    assert_eq!(
        [true, false].map(|side| testbed.take_packets(side).len()),
        [1, 1]
    );
    ends
}

#[test]
fn a_segment_arrives_after_an_outage_of_up_to_its_maximum_lifetime() {
    for (is_uplink, port) in [
        (true, 80),
        (false, 80),
        (true, FEED_PORT),
        (false, FEED_PORT),
    ] {
        for (age_s, is_delivered) in [(90, true), (115, true), (121, false)] {
            let testbed = &mut simulated::Testbed::new(&[build_link(10_000, 30, 0.0)], 30, 1, 0);
            let ends = open_flow(testbed, port);
            let segments = build_segments(if is_uplink { ends } else { ends.reverse() }, 2);
            testbed.set_outage(true);
            // The first one's expiry takes the second out of the stream.
            for (segment, wait_s) in segments.iter().zip([14, age_s]) {
                testbed.send_packet(is_uplink, segment);
                testbed.run_for(Duration::from_secs(wait_s), |_| {});
            }
            testbed.set_outage(false);
            testbed.run_for(milliseconds(1090), |_| {});
            assert_eq!(
                testbed.take_packets(is_uplink).contains(&segments[1]),
                is_delivered,
                "uplink {is_uplink}, port {port}, {age_s} s"
            );
        }
    }
}

#[test]
fn a_dropped_segment_that_no_later_one_reveals_is_sent_after_all() {
    for is_uplink in [true, false] {
        let testbed = &mut simulated::Testbed::new(&[build_link(256, 60, 0.0)], 60, 1, 0);
        let ends = open_flow(testbed, 80);
        let count_drops = |testbed: &simulated::Testbed| {
            let stats = [testbed.vehicle.get_stats(), testbed.hubs[0].hub.get_stats()];
            stats[usize::from(!is_uplink)].dropped.congestion
        };
        let ends = if is_uplink { ends } else { ends.reverse() };
        let segments = build_segments(ends, 500);
        let sent_count = 1
            + (segments.iter())
                .position(|segment| {
                    testbed.send_packet(is_uplink, segment);
                    testbed.run_for(milliseconds(20), |_| {});
                    count_drops(testbed) > 0
                })
                .unwrap();
        // The receiver would now drop the original for its timestamp.
        let retransmission = build_stamped_segment(ends, 0, 9);
        testbed.send_packet(is_uplink, &retransmission);
        testbed.run_for(Duration::from_secs(10), |_| {});
        let last = build_stamped_segment(ends, sent_count as u32 - 1, 9);
        let expected = [&segments[..sent_count - 1], &[retransmission, last]].concat();
        assert!(
            testbed.take_packets(is_uplink) == expected,
            "uplink {is_uplink}"
        );
    }
}

#[test]
fn each_dropped_segment_that_a_continuing_sender_does_not_repeat_is_sent_after_all() {
    for is_uplink in [true, false] {
        let testbed = &mut simulated::Testbed::new(&[build_link(256, 60, 0.0)], 60, 1, 0);
        let ends = open_flow(testbed, 80);
        let ends = if is_uplink { ends } else { ends.reverse() };
        let mut missing = build_segments(ends, 200);
        // The first 150 form a queue, and the others keep the flow active.
        for (index, segment) in missing.iter().enumerate() {
            testbed.send_packet(is_uplink, segment);
            testbed.run_for(milliseconds(if index < 150 { 25 } else { 200 }), |_| {});
        }
        let stats = [testbed.vehicle.get_stats(), testbed.hubs[0].hub.get_stats()];
        assert!(stats[usize::from(!is_uplink)].dropped.congestion > 1);
        let received = testbed.take_packets(is_uplink);
        missing.retain(|segment| !received.contains(segment));
        assert_eq!(missing.len(), 0, "uplink {is_uplink}");
    }
}

#[test]
fn only_a_missing_segment_that_was_overtaken_gets_the_later_timestamp() {
    let (testbed, ends) = (
        &mut direct::Testbed::new(),
        list_hosts()[0].downlink(5000, FEED_PORT),
    );
    let options = [TcpOptionElement::Timestamp(1, 5)];
    let acknowledgment = ends.reverse().start_tcp(1).ack(1001).options(&options);
    testbed.send_uplink(&finish_tcp(acknowledgment.unwrap(), b""));
    // The device has the first segment, segment 9 follows a gap, and segment 900 is far outside its window.
    for (index, timestamp, expected) in [
        (3, 9, 9),
        (1, 6, 9),
        (0, 4, 4),
        (2, 7, 9),
        (9, 3, 3),
        (900, 50, 50),
        (1, 6, 9),
    ] {
        let received = testbed.send_downlink(&build_stamped_segment(ends, index, timestamp));
        assert!(
            received == [build_stamped_segment(ends, index, expected)],
            "{index}"
        );
    }
}

#[test]
fn a_feed_keeps_all_its_segments_while_no_hub_runs() {
    let testbed = &mut direct::Testbed::without_session();
    let segments = build_segments(list_hosts()[0].uplink(5000, FEED_PORT), 8);
    // The last one is a retransmission.
    for segment in segments.iter().chain(&segments[..1]) {
        testbed.send_uplink(segment);
        testbed.advance(Duration::from_secs(1));
    }
    testbed.vehicle.set_hubs(testbed.now, &[HubId(0)]);
    testbed.advance(Duration::ZERO);
    testbed.deliver();
    assert!(testbed.hub_device.take_packets() == segments);
}

#[test]
fn a_feeds_segments_move_to_the_next_hub_after_an_outage() {
    let testbed = &mut simulated::Testbed::new(&[build_link(10_000, 30, 0.0)], 30, 2, 0);
    let segments = build_segments(open_flow(testbed, FEED_PORT), 5);
    testbed.set_outage(true);
    testbed.hubs[0].is_paused = true;
    segments
        .iter()
        .for_each(|each| testbed.send_packet(true, each));
    testbed.run_for(Duration::from_secs(30), |_| {});
    testbed.set_outage(false);
    testbed.run_for(milliseconds(1090), |_| {});
    assert!(testbed.hubs[1].device.take_packets().starts_with(&segments));
}

#[test]
fn the_segments_in_a_crashed_vehicles_streams_arrive_at_its_return() {
    let (testbed, ends) = (
        &mut direct::Testbed::new(),
        list_hosts()[0].uplink(LISTED_PORT, FEED_PORT),
    );
    testbed.send_uplink(&ends.build_segment(0, b"1"));
    let mut segments = build_segments(ends.reverse(), 3);
    // This flow has a shared stream.
    segments.push(
        list_hosts()[0]
            .downlink(LISTED_PORT, 80)
            .build_segment(1, b"order"),
    );
    for segment in &segments {
        testbed.read_from_hub_device(&mut prepend_virtio_header(segment));
    }
    testbed.advance(Duration::from_secs(30));
    testbed.crash_vehicle();
    let mut delivered = testbed.vehicle_device.take_packets();
    delivered.sort();
    segments.sort();
    assert_eq!(delivered, segments);
}

#[test]
fn a_segment_waits_for_an_absent_vehicle_while_that_has_its_network() {
    for (wait_s, is_reassigned, is_delivered) in
        [(119, false, true), (120, false, false), (1, true, false)]
    {
        let testbed = &mut direct::Testbed::without_session();
        let segment = list_hosts()[0]
            .downlink(LISTED_PORT, 80)
            .build_segment(1, b"order");
        testbed.send_downlink(&segment);
        testbed.advance(Duration::from_secs(wait_s));
        assert_eq!(testbed.hub.get_stats().peer_count, 0);
        if is_reassigned {
            testbed.hub.add_claim(&Claim {
                name: "ambulance-002".into(),
                issue_time: 2000,
                ..build_claim()
            });
        }
        testbed.claim = SessionClaim::new(build_claim());
        testbed.restart_vehicle(build_vehicle_options());
        assert_eq!(
            testbed.vehicle_device.take_packets() == [segment],
            is_delivered,
            "{wait_s} s"
        );
    }
}

#[test]
fn no_copy_follows_the_syn_of_a_later_connection_on_its_ports() {
    let (testbed, ends) = (
        &mut direct::Testbed::new(),
        list_hosts()[0].downlink(LISTED_PORT, FEED_PORT),
    );
    testbed.send_uplink(&ends.reverse().build_segment(0, b"1"));
    for packet in [build_stamped_segment(ends, 7, 1), ends.build_syn()] {
        testbed.read_from_hub_device(&mut prepend_virtio_header(&packet));
    }
    testbed.crash_vehicle();
    assert_eq!(testbed.vehicle_device.take_packets(), [ends.build_syn()]);
}

#[test]
fn a_segment_waits_for_a_vehicles_next_session() {
    let testbed = &mut direct::Testbed::without_session();
    let segment = list_hosts()[0].uplink(5000, 80).build_segment(1, b"sample");
    testbed.send_uplink(&segment);
    (0..60).for_each(|_| testbed.advance(Duration::from_secs(1)));
    testbed.vehicle.set_hubs(testbed.now, &[HubId(0)]);
    testbed.advance(Duration::ZERO);
    testbed.deliver();
    assert_eq!(testbed.hub_device.take_packets(), [segment]);
}

#[test]
fn a_segment_behind_lost_ones_is_probed_until_the_device_answers() {
    let (testbed, ends) = (
        &mut direct::Testbed::new(),
        list_hosts()[0].downlink(5000, 80),
    );
    testbed.restart_with_entries(build_vehicle_options(), None);
    let (next_sequence, options) = (1 << 30, [TcpOptionElement::Timestamp(7, 8)]);
    let builder = ends.start_tcp(next_sequence + 40_000).ack(1);
    let segment = finish_tcp(builder.options(&options).unwrap(), b"order");
    let mut probes = testbed.send_downlink(&segment);
    loop {
        let [probe] = &probes[..] else {
            panic!("expected one probe, got {probes:?}");
        };
        let (header, _) = TcpHeader::from_slice(&probe[get_ip_length(probe)..]).unwrap();
        assert!(
            header
                .options_iterator()
                .flatten()
                .any(|each| each == options[0])
        );
        assert_eq!(header.window_size, 1000);
        // A device ignores an empty segment within its window.
        if header.sequence_number < next_sequence {
            break;
        }
        testbed.advance(milliseconds(50));
        probes = testbed.vehicle_device.take_packets();
    }
    testbed.send_uplink(&ends.reverse().build_segment(1, b""));
    testbed.advance(milliseconds(500));
    assert_eq!(testbed.vehicle_device.take_packets(), [segment]);
}
