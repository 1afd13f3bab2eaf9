//! A vehicle whose working links carry only some classes, or none.

use std::time::Duration;

use trenza_proto::Class;
use trenza_tunnel::{FlowPattern, Rule};

use crate::direct::Testbed;
use crate::packets::*;

fn stall_classes(testbed: &mut Testbed, classes: &[Class], duration_s: u64) {
    testbed.vehicle.set_stalled_classes(testbed.now, classes);
    for _ in 0..duration_s {
        testbed.advance(Duration::from_secs(1));
        testbed.deliver();
    }
}

#[test]
fn a_stalled_realtime_class_stops_no_other_flow_and_causes_no_probes() {
    let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
    testbed.is_delivered = |_, class| class != Class::Realtime;
    testbed.send_uplink(&hosts.uplink(5000, FEED_PORT).build_segment(1, b"sample"));
    stall_classes(testbed, &[Class::Realtime], 20);
    testbed.deliveries.clear();
    stall_classes(testbed, &[Class::Realtime], 30);
    assert_eq!(testbed.deliveries, []);
    assert_eq!(
        testbed
            .send_uplink(&hosts.uplink(5001, 443).build_syn())
            .len(),
        1
    );
    assert_eq!(
        testbed
            .send_downlink(&hosts.downlink(LISTED_PORT, 7).build_udp(b""))
            .len(),
        1
    );
    // Only the stalled class is refused, and its feed stays late.
    testbed.send_uplink(&hosts.uplink(5002, FEED_PORT).build_syn());
    assert_eq!(testbed.vehicle.get_stats().dropped.unreachable, 1);
    assert_eq!(
        testbed
            .vehicle
            .get_realtime_status(testbed.now)
            .age
            .as_secs(),
        50
    );
}

#[test]
fn a_flow_of_a_stalled_class_does_not_go_on_in_another() {
    let (testbed, ends) = (
        &mut Testbed::new(),
        list_hosts()[0].downlink(LISTED_PORT, BULK_PORT),
    );
    testbed.is_delivered = |_, class| class != Class::Bulk;
    stall_classes(testbed, &[Class::Bulk], 1);
    let count_delivered = |testbed: &mut Testbed| {
        (0..100)
            .map(|_| testbed.send_downlink(&ends.build_udp(b"")).len())
            .sum::<usize>()
    };
    assert_eq!(count_delivered(testbed), 1);
    testbed.is_delivered = |_, _| true;
    stall_classes(testbed, &[], 1);
    assert_eq!(count_delivered(testbed), 100);
}

#[test]
fn the_backend_opens_flows_to_a_vehicle_without_the_standard_class() {
    let (testbed, hosts) = (&mut Testbed::without_session(), list_hosts()[0]);
    let mut options = build_vehicle_options();
    options.rules = vec![Rule {
        pattern: FlowPattern::default(),
        class: Class::Video,
    }];
    testbed.is_delivered = |_, class| class == Class::Video;
    testbed.restart_vehicle(options);
    stall_classes(testbed, &[Class::Realtime, Class::Standard, Class::Bulk], 1);
    assert_eq!(
        testbed
            .send_downlink(&hosts.downlink(LISTED_PORT, 7).build_syn())
            .len(),
        1
    );
}

#[test]
fn both_ends_refuse_new_connections_after_15_s_without_a_link() {
    let (testbed, ends) = (&mut Testbed::new(), list_hosts()[0].uplink(LISTED_PORT, 7));
    testbed.is_delivered = |_, _| false;
    testbed.send_downlink(&ends.reverse().build_udp(b""));
    for (duration_s, is_up) in [(14, true), (1, false)] {
        stall_classes(testbed, &Class::ALL, duration_s);
        assert_eq!(testbed.vehicle.is_up(testbed.now), is_up);
        let expected = usize::from(!is_up);
        testbed.read_from_vehicle_device(&mut prepend_virtio_header(&ends.build_syn()));
        assert_eq!(testbed.vehicle_device.take_packets().len(), expected);
        testbed.read_from_hub_device(&mut prepend_virtio_header(&ends.reverse().build_syn()));
        assert_eq!(testbed.hub_device.take_packets().len(), expected);
    }
    testbed.is_delivered = |_, _| true;
    stall_classes(testbed, &[], 2);
    testbed.vehicle_device.take_packets();
    assert!(testbed.vehicle.is_up(testbed.now));
    assert_eq!(testbed.send_downlink(&ends.reverse().build_syn()).len(), 1);
}
