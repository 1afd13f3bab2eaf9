//! New options in a running vehicle.

use std::time::Duration;

use proptest::prelude::*;
use trenza_proto::Class;
use trenza_tunnel::{FlowPattern, VehicleOptions};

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
fn an_idle_connection_that_is_no_longer_listed_is_reset_at_once_and_at_each_segment() {
    for hosts in list_hosts() {
        let (testbed, ends) = (&mut Testbed::new(), hosts.uplink(LISTED_PORT, 40000));
        accept_connection(testbed, ends);
        testbed.advance(Duration::from_hours(5));
        testbed.advance(Duration::from_hours(5));
        assert_eq!(
            edit_options(testbed, |options| options.inbound.clear())
                .concat()
                .len(),
            2
        );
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
    // Both lose their streams.
    testbed.advance(Duration::from_hours(5));
    testbed.advance(Duration::from_hours(5));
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

#[test]
fn neither_many_other_flows_nor_a_restart_keep_a_withdrawn_connection_open() {
    let hosts = list_hosts()[0];
    let (accepted, opened) = (hosts.uplink(LISTED_PORT, 7), hosts.uplink(40000, 7));
    let displace: fn(&mut Testbed) = |testbed| {
        for port in 10_000..19_000 {
            let ends = list_hosts()[0].uplink(LISTED_PORT, port);
            testbed.send_downlink(&ends.reverse().build_udp(b"poll"));
            testbed.send_uplink(&ends.build_udp(b"answer"));
            accept_connection(testbed, ends);
        }
        edit_options(testbed, |options| options.inbound.clear());
    };
    let reload_after_restart: fn(&mut Testbed) = |testbed| {
        testbed.restart_vehicle(build_vehicle_options());
        edit_options(testbed, |options| options.inbound.clear());
    };
    let restart: fn(&mut Testbed) = |testbed| {
        testbed.restart_vehicle(VehicleOptions {
            inbound: Vec::new(),
            ..build_vehicle_options()
        })
    };
    for withdraw in [displace, reload_after_restart, restart] {
        let testbed = &mut Testbed::new();
        accept_connection(testbed, accepted);
        testbed.send_uplink(&opened.build_syn());
        testbed.send_downlink(&finish_tcp(opened.reverse().start_tcp(0).syn().ack(1), &[]));
        withdraw(testbed);
        for (ends, is_expected) in [(accepted, false), (opened, true)] {
            let segments = [
                ends.build_segment(501, b"x"),
                ends.reverse().build_segment(4, b"x"),
            ];
            assert_eq!(
                testbed.send_uplink(&segments[0]).contains(&segments[0]),
                is_expected
            );
            assert_eq!(
                testbed.send_downlink(&segments[1]).contains(&segments[1]),
                is_expected
            );
            testbed.hub_device.take_packets();
        }
    }
}

#[test]
fn the_devices_datagrams_do_not_reopen_a_withdrawn_flow() {
    let (testbed, ends) = (
        &mut Testbed::new(),
        list_hosts()[0].uplink(LISTED_PORT, 6000),
    );
    let count_exchanged = |testbed: &mut Testbed| {
        let count = testbed.send_downlink(&ends.reverse().build_udp(b"")).len();
        testbed.send_uplink(&ends.build_udp(b""));
        count
    };
    assert_eq!([(); 2].map(|()| count_exchanged(testbed)), [1, 1]);
    edit_options(testbed, |options| options.inbound.clear());
    assert_eq!([(); 2].map(|()| count_exchanged(testbed)), [0, 0]);
    edit_options(testbed, |_| {});
    assert_eq!(count_exchanged(testbed), 1);
}

#[derive(Clone, Copy, Debug)]
enum Step {
    /// Each has the index of a port on the vehicle.
    Accept(u16),
    Connect(u16),
    Toggle(u16),
    Reload,
    Restart,
}

proptest! {
    #![proptest_config(crate::properties::build_config())]

    /// The ports are above the backend's, so that only the record can tell who has opened a connection.
    #[test]
    fn a_connection_passes_exactly_while_its_opener_is_allowed(
        steps in prop::collection::vec(
            prop_oneof![
                (0..3u16).prop_map(Step::Accept),
                (0..3u16).prop_map(Step::Connect),
                (0..3u16).prop_map(Step::Toggle),
                Just(Step::Reload),
                Just(Step::Restart),
            ],
            1..40,
        )
    ) {
        const FIRST_PORT: u16 = 50_000;
        let (testbed, hosts) = (&mut Testbed::new(), list_hosts()[0]);
        let (mut edited, mut applied, mut entries) = ([false; 3], [false; 3], Vec::new());
        // The ends, and the index of the port if the backend has opened it.
        let mut connections: Vec<(Ends, Option<u16>)> = Vec::new();
        for (remote_port, step) in (100..).zip(steps) {
            match step {
                Step::Accept(index) if applied[usize::from(index)] => {
                    connections.push((hosts.uplink(FIRST_PORT + index, remote_port), Some(index)));
                    accept_connection(testbed, hosts.uplink(FIRST_PORT + index, remote_port));
                }
                Step::Accept(_) => {}
                Step::Connect(index) => {
                    connections.push((hosts.uplink(FIRST_PORT + 3 + index, remote_port), None));
                    testbed.send_uplink(&hosts.uplink(FIRST_PORT + 3 + index, remote_port).build_syn());
                }
                Step::Toggle(index) => edited[usize::from(index)] ^= true,
                Step::Reload | Step::Restart => {
                    applied = edited;
                    let ports = (FIRST_PORT..).zip(applied).filter(|(_, is_listed)| *is_listed);
                    let inbound = ports.map(|(port, _)| FlowPattern { local_port: Some(port..=port), ..FlowPattern::default() });
                    let options = VehicleOptions { inbound: inbound.collect(), ..build_vehicle_options() };
                    if matches!(step, Step::Reload) {
                        testbed.vehicle.set_options(testbed.now, options, &mut testbed.vehicle_device);
                    } else {
                        entries = testbed.vehicle.take_changed_entries().unwrap_or(entries);
                        testbed.restart_with_entries(options, Some(&entries));
                    }
                }
            }
            let is_allowed = |index: Option<u16>| index.is_none_or(|index| applied[usize::from(index)]);
            for (ends, index) in &connections {
                let segments = [ends.build_segment(501, b"x"), ends.reverse().build_segment(4, b"x")];
                prop_assert_eq!(testbed.send_uplink(&segments[0]).contains(&segments[0]), is_allowed(*index));
                prop_assert_eq!(testbed.send_downlink(&segments[1]).contains(&segments[1]), is_allowed(*index));
            }
            connections.retain(|(_, index)| is_allowed(*index));
        }
    }
}
