//! New options in a running vehicle.

use std::time::Duration;

use trenza_proto::Class;
use trenza_tunnel::VehicleOptions;

use crate::direct::Testbed;
use crate::packets::*;

/// Returns what the hub and the vehicle write to their devices.
fn edit_options(testbed: &mut Testbed, edit: fn(&mut VehicleOptions)) -> [Vec<Vec<u8>>; 2] {
    let mut options = build_vehicle_options();
    edit(&mut options);
    (testbed.vehicle).set_options(testbed.now, options, &mut testbed.vehicle_device);
    testbed.deliver();
    [&mut testbed.hub_device, &mut testbed.vehicle_device].map(Device::take_packets)
}

fn build_bare_reset(ends: Ends, sequence: u32) -> Vec<u8> {
    let builder = (ends.start_ip()).tcp(ends.0.port(), ends.1.port(), sequence, 0);
    finish_tcp(builder.rst(), &[])
}

/// Afterwards, the vehicle's next sequence number is 501 and the backend's is 4.
fn accept_connection(testbed: &mut Testbed, uplink: Ends) {
    testbed.send_downlink(&uplink.reverse().build_syn());
    testbed.send_uplink(&finish_tcp(uplink.start_tcp(500).syn().ack(1), &[]));
    testbed.send_downlink(&uplink.reverse().build_segment(1, b"abc"));
}

#[test]
fn a_new_inbound_list_resets_only_what_the_backend_has_opened() {
    for hosts in list_hosts() {
        let testbed = &mut Testbed::new();
        let [accepted, opened] = [40000, 40001].map(|port| hosts.uplink(LISTED_PORT, port));
        accept_connection(testbed, accepted);
        testbed.send_uplink(&opened.build_syn());
        testbed.send_downlink(&accepted.reverse().build_udp(b""));
        for ends in [accepted, opened] {
            testbed.send_uplink(&ends.build_udp(b""));
        }
        assert_eq!(edit_options(testbed, |_| {}).concat().len(), 0);

        let resets = [(accepted, 501), (accepted.reverse(), 4)];
        let expected = resets.map(|(ends, sequence)| vec![build_bare_reset(ends, sequence)]);
        assert_eq!(
            edit_options(testbed, |options| options.inbound.clear()),
            expected
        );
        for (ends, expected_count) in [(accepted.reverse(), 0), (opened.reverse(), 1)] {
            for packet in [ends.build_segment(4, b"x"), ends.build_udp(b"")] {
                assert_eq!(testbed.send_downlink(&packet).len(), expected_count);
            }
        }
    }
}

#[test]
fn an_idle_connection_that_is_no_longer_listed_is_reset_at_its_next_segment() {
    for hosts in list_hosts() {
        let (testbed, ends) = (&mut Testbed::new(), hosts.uplink(LISTED_PORT, 40000));
        accept_connection(testbed, ends);
        testbed.advance(Duration::from_hours(5));
        testbed.advance(Duration::from_hours(5));
        edit_options(testbed, |options| options.inbound.clear());
        assert!(
            testbed
                .send_uplink(&ends.build_segment(501, b"x"))
                .is_empty()
        );
        let reset = build_bare_reset(ends.reverse(), 1);
        assert_eq!(testbed.vehicle_device.take_packets(), [reset]);
        assert!(
            testbed
                .send_downlink(&ends.reverse().build_segment(4, b"x"))
                .is_empty()
        );
        assert_eq!(
            testbed.hub_device.take_packets(),
            [build_bare_reset(ends, 1)]
        );

        // The same ports serve a connection that is listed again.
        edit_options(testbed, |_| {});
        accept_connection(testbed, ends);
        assert_eq!(testbed.send_uplink(&ends.build_segment(501, b"x")).len(), 1);
    }
}

#[test]
fn a_removed_route_resets_only_its_connections() {
    let testbed = &mut Testbed::new();
    let [removed, kept] = list_hosts().map(|hosts| hosts.uplink(LISTED_PORT, 40000));
    accept_connection(testbed, removed);
    accept_connection(testbed, kept);
    let resets = edit_options(testbed, |options| drop(options.routes.drain(..1)));
    let expected = [(removed, 501), (removed.reverse(), 4)];
    assert_eq!(
        resets,
        expected.map(|(ends, sequence)| vec![build_bare_reset(ends, sequence)])
    );
    assert!(
        testbed
            .send_uplink(&removed.build_segment(501, b"x"))
            .is_empty()
    );
    assert_eq!(testbed.send_uplink(&kept.build_segment(501, b"x")).len(), 1);
}

#[test]
fn open_flows_take_the_class_of_the_new_rules_in_both_directions() {
    let (testbed, ends) = (&mut Testbed::new(), list_hosts()[0].uplink(5000, FEED_PORT));
    testbed.send_uplink(&ends.build_segment(1, b"x"));
    let resets = edit_options(testbed, |options| options.rules[0].class = Class::Bulk);
    assert_eq!(resets.concat().len(), 0);
    testbed.deliveries.clear();
    testbed.send_uplink(&ends.build_segment(2, b"x"));
    testbed.send_downlink(&ends.reverse().build_segment(1, b"x"));
    let classes = Vec::from_iter(testbed.deliveries.iter().map(|(_, class)| *class));
    assert_eq!(classes, [Class::Bulk; 2]);
}
