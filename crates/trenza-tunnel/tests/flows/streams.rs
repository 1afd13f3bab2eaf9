//! Which stream a flow gets.

use std::time::Duration;

use trenza_proto::Class;
use trenza_tunnel::HubId;

use crate::direct::Testbed;
use crate::packets::*;

/// Returns the stream and the class on which `packet` crosses.
fn trace_packet(testbed: &mut Testbed, packet: &[u8], is_uplink: bool) -> (u64, Class) {
    testbed.deliveries.clear();
    let received = match is_uplink {
        true => testbed.send_uplink(packet),
        false => testbed.send_downlink(packet),
    };
    assert_eq!(received, [packet]);
    testbed.deliveries[0]
}

#[test]
fn a_flow_has_one_stream_and_class_in_both_directions() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[1]);
    let mut numbers = Vec::new();
    for (port, class) in [
        (FEED_PORT, Class::Realtime),
        (BULK_PORT, Class::Bulk),
        (80, Class::Standard),
        (81, Class::Standard),
    ] {
        let ends = hosts.uplink(5000, port);
        let stream = trace_packet(testbed, &ends.build_syn(), true);
        assert_eq!(
            trace_packet(testbed, &ends.reverse().build_segment(1, b""), false),
            stream
        );
        assert!(stream.1 == class && !numbers.contains(&stream.0));
        numbers.push(stream.0);
    }
}

#[test]
fn a_flow_from_the_backend_gets_its_own_stream_without_an_answer() {
    let testbed = &mut Testbed::new();
    for (port, class) in [(FEED_PORT, Class::Realtime), (BULK_PORT, Class::Bulk)] {
        let packet = list_hosts()[0]
            .downlink(LISTED_PORT, port)
            .build_udp(b"audio");
        let first_stream = trace_packet(testbed, &packet, false);
        let own_stream = trace_packet(testbed, &packet, false);
        assert!(own_stream.1 == class && own_stream.0 != first_stream.0);
    }
}

#[test]
fn a_realtime_flow_from_the_backend_passes_while_no_other_class_does() {
    let (testbed, ends) = (
        &mut Testbed::new(),
        list_hosts()[0].downlink(LISTED_PORT, FEED_PORT),
    );
    testbed.is_delivered = |_, class| class == Class::Realtime;
    for packet in [ends.build_syn(), ends.build_udp(b"command")] {
        for _ in 0..3 {
            assert_eq!(trace_packet(testbed, &packet, false).1, Class::Realtime);
        }
    }
}

#[test]
fn realtime_replies_pass_through_another_hub_while_no_other_class_does() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
    testbed.vehicle.set_hubs(testbed.now, &[HubId(0), HubId(1)]);
    testbed.advance(Duration::ZERO);
    testbed.is_delivered = |hub, class| hub == HubId(1) && class == Class::Realtime;
    // Half of the flows have their class only from the DSCP of the vehicle's packets.
    for (local_port, (port, dscp)) in (5000..5040).zip([(FEED_PORT, 0), (80, 46)].repeat(20)) {
        let ends = hosts.uplink(local_port, port);
        assert!(
            testbed
                .send_uplink(&set_traffic_class(ends.build_udp(b"sample"), dscp << 2))
                .is_empty()
        );
        for _ in 0..3 {
            let reply = ends.reverse().build_udp(b"reply");
            assert_eq!(trace_packet(testbed, &reply, false).1, Class::Realtime);
        }
    }
}

#[test]
fn few_packets_of_other_classes_use_a_link_that_carries_only_realtime() {
    // One flow for ten minutes, and a scan with a new flow for each packet.
    for (flow_count, expected_counts) in [(1, 10..=25), (30_000, 2000..=2416)] {
        let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
        testbed.is_delivered = |_, class| class == Class::Realtime;
        let mut delivered_count = 0;
        for index in 0..30_000 {
            let ends = hosts.downlink(LISTED_PORT, 20_000 + index % flow_count);
            delivered_count += testbed.send_downlink(&ends.build_udp(b"video")).len();
            testbed.now = testbed.now + Duration::from_millis(20);
        }
        assert!(
            expected_counts.contains(&delivered_count),
            "{delivered_count}"
        );
    }
}

#[test]
fn a_dscp_that_is_set_after_the_handshake_changes_the_class() {
    for hosts in list_hosts() {
        let (testbed, ends) = (&mut Testbed::new(), hosts.uplink(5000, 80));
        assert_eq!(
            trace_packet(testbed, &ends.build_syn(), true).1,
            Class::Standard
        );
        let marked = set_traffic_class(ends.build_segment(1, b"x"), 46 << 2);
        let stream = trace_packet(testbed, &marked, true);
        assert_eq!(stream.1, Class::Realtime);
        testbed.advance(Duration::from_secs(2));
        assert_eq!(
            trace_packet(testbed, &ends.reverse().build_segment(1, b""), false),
            stream
        );
    }
}

#[test]
fn short_flows_reuse_streams_and_idle_streams_close() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
    for port in 1000..3000 {
        let ends = hosts.uplink(port, 53);
        trace_packet(testbed, &ends.build_udp(b"query"), true);
        trace_packet(testbed, &ends.reverse().build_udp(b"answer"), false);
        testbed.advance(Duration::from_millis(100));
    }
    assert!(
        testbed.opened_count as u64 <= DEFAULT_STREAM_COUNT + 11,
        "{}",
        testbed.opened_count
    );
    for _ in 0..40 {
        testbed.advance(Duration::from_secs(1));
        testbed.deliver();
    }
    assert_eq!(
        testbed.vehicle.get_stats().stream_count,
        DEFAULT_STREAM_COUNT
    );
    assert_eq!(testbed.hub.get_stats().stream_count, DEFAULT_STREAM_COUNT);
}

#[test]
fn a_scan_of_100000_ports_displaces_no_flow_of_its_own_class() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
    let (tcp, udp) = (hosts.uplink(5000, 80), hosts.uplink(5000, 81));
    let feeds = [
        (
            tcp.build_segment(1, b"sample"),
            tcp.reverse().build_segment(1, b""),
        ),
        (
            udp.build_udp(b"sample"),
            udp.reverse().build_udp(b"command"),
        ),
    ];
    let streams = feeds.each_ref().map(|(sample, answer)| {
        (0..5).for_each(|_| _ = trace_packet(testbed, sample, true));
        trace_packet(testbed, answer, false)
    });
    for index in 0..100_000u32 {
        let ends = hosts.uplink(6000, 10_000 + (index / 2) as u16);
        let probe = if index % 2 == 0 {
            ends.build_syn()
        } else {
            ends.build_udp(b"")
        };
        testbed.read_from_vehicle_device(&mut prepend_virtio_header(&probe));
        if index % 1000 == 999 {
            testbed.deliver();
            assert_eq!(testbed.hub_device.take_packets().len(), 1000);
            testbed.advance(Duration::from_millis(100));
            assert!(
                testbed.vehicle.get_stats().stream_count <= DEFAULT_STREAM_COUNT + 2 * (256 + 7)
            );
        }
    }
    for ((sample, answer), stream) in feeds.iter().zip(streams) {
        testbed.deliver();
        assert_eq!(trace_packet(testbed, answer, false), stream);
        assert_eq!(trace_packet(testbed, sample, true), stream);
    }
}

#[test]
fn flows_beyond_the_limit_share_streams_of_their_class_in_both_directions() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
    let flows = Vec::from_iter((1000..1600).map(|port| hosts.uplink(port, BULK_PORT)));
    let streams = Vec::from_iter(
        flows
            .iter()
            .map(|ends| trace_packet(testbed, &ends.build_syn(), true)),
    );
    for (ends, stream) in flows.iter().zip(streams) {
        assert_eq!(stream.1, Class::Bulk);
        assert_eq!(
            trace_packet(testbed, &ends.reverse().build_segment(1, b""), false),
            stream
        );
    }
    assert_eq!(testbed.opened_count as u64, DEFAULT_STREAM_COUNT + 256 + 8);
}

#[test]
fn few_realtime_streams_open_at_once_and_each_flow_gets_one_later() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
    let flows = Vec::from_iter((5000..5100).map(|port| hosts.uplink(port, FEED_PORT)));
    for ends in &flows {
        testbed.read_from_vehicle_device(&mut prepend_virtio_header(&ends.build_syn()));
    }
    assert_eq!(testbed.vehicle.get_stats().flow_count, 16);
    testbed.deliver();
    assert_eq!(testbed.hub_device.take_packets().len(), flows.len());
    for ends in &flows {
        trace_packet(testbed, &ends.build_segment(1, b"sample"), true);
    }
    assert_eq!(testbed.vehicle.get_stats().flow_count, flows.len() as u64);
}

#[test]
fn a_feed_is_late_from_its_first_lost_packet_until_a_hub_confirms_anything() {
    let (testbed, ends) = (&mut Testbed::new(), list_hosts()[0].uplink(5000, FEED_PORT));
    let get_age_s = |testbed: &Testbed| {
        testbed
            .vehicle
            .get_realtime_status(testbed.now)
            .age
            .as_secs()
    };
    testbed.read_from_vehicle_device(&mut prepend_virtio_header(&ends.build_udp(b"sample")));
    testbed.vehicle.set_hubs(testbed.now, &[]);
    testbed.advance(Duration::from_secs(60));
    assert_eq!(get_age_s(testbed), 60);
    testbed.vehicle.set_hubs(testbed.now, &[HubId(1)]);
    testbed.advance(Duration::from_secs(1));
    assert_eq!(get_age_s(testbed), 61);
    testbed.deliver();
    testbed.advance(Duration::from_secs(1));
    assert_eq!(get_age_s(testbed), 0);
}

#[test]
fn a_better_hub_is_used_only_once_no_flow_could_be_reordered() {
    let (testbed, ends) = (&mut Testbed::new(), list_hosts()[0].uplink(5000, 5004));
    let stream = trace_packet(testbed, &ends.build_udp(b"video"), true);
    testbed.vehicle.set_hubs(testbed.now, &[HubId(1), HubId(0)]);
    for _ in 0..10 {
        testbed.advance(Duration::from_millis(100));
        assert_eq!(
            trace_packet(testbed, &ends.build_udp(b"video"), true),
            stream
        );
    }
    assert_eq!(testbed.vehicle.get_stats().hub_change_count, 0);
    testbed.advance(Duration::from_secs(60));
    assert_eq!(testbed.vehicle.get_stats().hub_change_count, 1);
}

#[test]
fn a_hub_without_streams_refuses_only_new_connections() {
    let (testbed, hosts) = (&mut Testbed::without_session(), list_hosts()[0]);
    let ends = hosts.downlink(5000, FEED_PORT);
    for (packet, error_count) in [
        (ends.build_syn(), 1),
        (ends.build_udp(b"command"), 1),
        (finish_tcp(ends.start_tcp(0).syn().ack(1), b""), 0),
        (ends.build_segment(1, b"reply"), 0),
    ] {
        assert!(testbed.send_downlink(&packet).is_empty());
        assert_eq!(testbed.hub_device.take_packets().len(), error_count);
    }
}

#[test]
fn a_shared_stream_and_the_wait_for_a_session_hold_as_much_as_a_dedicated_stream() {
    for is_connected in [true, false] {
        let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
        for port in 1000..1300 {
            testbed.send_uplink(&hosts.uplink(port, 5000).build_udp(b""));
        }
        if !is_connected {
            testbed.vehicle.set_hubs(testbed.now, &[]);
        }
        let packet = hosts.uplink(2000, 5000).build_udp(&[0; 200]);
        for _ in 0..20_000 {
            testbed.read_from_vehicle_device(&mut prepend_virtio_header(&packet));
        }
        testbed.vehicle.set_hubs(testbed.now, &[HubId(0)]);
        testbed.advance(Duration::from_secs(2));
        testbed.deliver();
        assert_eq!(testbed.hub_device.take_packets().len(), 20_000);
    }
}

#[test]
fn a_stream_that_closes_in_an_outage_takes_no_packet_with_it() {
    // The last flow has a shared stream.
    for (flow_count, idle_s) in [1, 300]
        .into_iter()
        .flat_map(|count| (0..35).map(move |s| (count, s)))
    {
        let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
        for port in 0..flow_count {
            testbed.send_uplink(&hosts.uplink(1000 + port, 5000).build_udp(b"query"));
        }
        for _ in 0..idle_s {
            testbed.advance(Duration::from_secs(1));
            testbed.deliver();
        }
        let reply = hosts.downlink(999 + flow_count, 5000).build_udp(b"reply");
        for _ in 0..2 {
            testbed.read_from_hub_device(&mut prepend_virtio_header(&reply));
        }
        (0..40).for_each(|_| testbed.advance(Duration::from_secs(1)));
        testbed.deliver();
        assert_eq!(
            testbed.vehicle_device.take_packets().len(),
            2,
            "{flow_count} flows, {idle_s} s"
        );
    }
}

#[test]
fn all_fragments_of_a_flows_first_datagram_pass_while_only_realtime_does() {
    for hosts in list_hosts() {
        let testbed = &mut Testbed::new();
        testbed.is_delivered = |_, class| class == Class::Realtime;
        let datagram = hosts.downlink(LISTED_PORT, FEED_PORT).build_udp(&[7; 8000]);
        let fragments = fragment_packet(&datagram, 1, 1232);
        for fragment in &fragments {
            testbed.read_from_hub_device(&mut prepend_virtio_header(fragment));
        }
        testbed.deliver();
        assert_eq!(testbed.vehicle_device.take_packets(), fragments);
    }
}

#[test]
fn a_flow_loses_the_class_of_a_dscp_only_if_the_vehicle_had_set_that() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
    for (port, is_uplink, expected) in [(80, true, Class::Standard), (81, false, Class::Realtime)] {
        let ends = hosts.uplink(LISTED_PORT, port);
        let first = if is_uplink { ends } else { ends.reverse() };
        trace_packet(
            testbed,
            &set_traffic_class(first.build_udp(b""), 46 << 2),
            is_uplink,
        );
        assert_eq!(
            trace_packet(testbed, &ends.build_udp(b""), true).1,
            expected
        );
    }
}

#[test]
fn a_segment_outlives_its_stream_at_either_end() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
    let [waiting, aborted] = [5000, 5001].map(|port| hosts.uplink(port, 80));
    testbed.send_uplink(&waiting.build_segment(1, b"login"));
    testbed.advance(Duration::from_secs(1));
    testbed.advance(Duration::from_secs(61));
    // In an outage, another flow takes the stream and aborts.
    let order = waiting.reverse().build_segment(1, b"order");
    testbed.read_from_hub_device(&mut prepend_virtio_header(&order));
    for packet in [aborted.build_segment(1, b"request"), aborted.build_reset(8)] {
        testbed.read_from_vehicle_device(&mut prepend_virtio_header(&packet));
    }
    testbed.advance(Duration::from_secs(30));
    testbed.deliver();
    assert_eq!(testbed.vehicle_device.take_packets(), [order]);
    testbed.hub_device.take_packets();

    // The hub ends a stream in an outage, as at an upgrade.
    let sample = waiting.build_segment(6, b"sample");
    let (number, _) = trace_packet(testbed, &waiting.build_segment(6, b""), true);
    testbed.read_from_vehicle_device(&mut prepend_virtio_header(&sample));
    testbed.advance(Duration::from_secs(30));
    (testbed.vehicle).handle_stream_end(
        testbed.now,
        trenza_tunnel::StreamKey {
            hub: HubId(0),
            number,
        },
    );
    testbed.advance(Duration::ZERO);
    testbed.deliver();
    assert_eq!(testbed.hub_device.take_packets(), [sample]);
}

#[test]
fn a_flow_leaves_the_streams_of_a_crashed_vehicle_at_its_return() {
    let testbed = &mut Testbed::new();
    let packet = list_hosts()[0]
        .downlink(LISTED_PORT, BULK_PORT)
        .build_udp(b"");
    for _ in 0..3 {
        assert_eq!(testbed.send_downlink(&packet).len(), 1);
        testbed.crash_vehicle();
    }
}
