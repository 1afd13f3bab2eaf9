//! Promise 4, on packets shown to the wire observer.

use super::*;
use crate::fleet::wire::{Endpoints, WireObserver};
use crate::plan::get_sink_address;
use crate::time::SECOND;
use crate::workload::Context;

fn create_endpoints(port: u16) -> Endpoints {
    (
        ([127, 64, 0, 0], port).into(),
        ([127, 0, 0, 1], 4433).into(),
    )
}

fn measure_wire(plan: &Plan, wire: &WireObserver, metric: Metric) -> f64 {
    let recording = Recording {
        wires: vec![wire.record.clone()],
        ..Recording::new(plan)
    };
    measure_metric(plan, &recording, metric)
}

#[test]
fn fourth_byte_to_an_unvalidated_address_is_reported() {
    let (plan, endpoints) = (create_plan(""), create_endpoints(1024));
    let mut wire = WireObserver::new(&plan);
    wire.on_uplink_arrival(endpoints, 1, 0);
    wire.on_downlink_departure(&plan, 1, endpoints, 3);
    assert_eq!(measure_wire(&plan, &wire, Metric::AmplificationRatio), 3.0);
    wire.on_downlink_departure(&plan, 2, endpoints, 1);
    wire.on_uplink_arrival(endpoints, 1000, 0);
    assert_eq!(measure_wire(&plan, &wire, Metric::AmplificationRatio), 4.0);
}

#[test]
fn only_a_round_trip_ends_the_limit_and_only_for_its_address() {
    let (plan, first, second) = (
        create_plan(""),
        create_endpoints(1024),
        create_endpoints(1025),
    );
    let mut wire = WireObserver::new(&plan);
    wire.on_uplink_arrival(first, 50, 0);
    wire.on_downlink_departure(&plan, 10, first, 100);
    wire.on_downlink_arrival(20, first);
    // This packet left the vehicle before the node's packet arrived.
    wire.on_uplink_arrival(first, 50, 19);
    wire.on_downlink_departure(&plan, 30, first, 400);
    wire.on_uplink_arrival(first, 50, 20);
    wire.on_downlink_departure(&plan, 40, first, 100_000);
    assert_eq!(measure_wire(&plan, &wire, Metric::AmplificationRatio), 5.0);
    wire.on_uplink_arrival(second, 50, 50);
    wire.on_downlink_departure(&plan, 60, second, 300);
    assert_eq!(measure_wire(&plan, &wire, Metric::AmplificationRatio), 6.0);
}

#[test]
fn packet_to_a_sink_ten_seconds_after_its_last_copy_is_a_migration() {
    let plan = create_plan("");
    let sink = (get_sink_address(0), create_endpoints(1024).1);
    let mut wire = WireObserver::new(&plan);
    wire.on_uplink_arrival(sink, 100, 0);
    wire.on_copy_arrival(SECOND);
    wire.on_sink_packet(&plan, 11 * SECOND, sink, 200);
    assert_eq!(
        measure_wire(&plan, &wire, Metric::SpoofedMigrationCount),
        0.0
    );
    wire.on_sink_packet(&plan, 11 * SECOND + 1, sink, 200);
    assert_eq!(
        measure_wire(&plan, &wire, Metric::SpoofedMigrationCount),
        1.0
    );
    assert_eq!(measure_wire(&plan, &wire, Metric::AmplificationRatio), 4.0);
}

#[test]
fn path_that_moves_to_a_sink_is_a_migration() {
    let plan = create_plan("");
    for (remote, expected) in [(create_endpoints(1024).0, 0.0), (get_sink_address(0), 1.0)] {
        let mut recording = Recording::new(&plan);
        Context {
            now: SECOND,
            plan: &plan,
            events: &mut recording.events[0],
            buffer: &mut [],
        }
        .record_validation(remote);
        assert_eq!(
            measure_metric(&plan, &recording, Metric::SpoofedMigrationCount),
            expected
        );
    }
}

#[test]
fn wire_bytes_follow_the_window_and_the_link() {
    let plan = create_plan("");
    let mut wire = WireObserver::new(&plan);
    for (time_s, bytes, is_metered) in [
        (1, 100, true),
        (2, 1000, true),
        (25, 10_000, false),
        (26, 100_000, false),
    ] {
        let address = ([127, 0, 0, 1], 443).into();
        let packet = trenza_emulator::Packet {
            source: address,
            destination: address,
            payload: vec![0; bytes - 28],
        };
        wire.count_packet(&plan, time_s * SECOND, &packet, is_metered);
    }
    assert_eq!(
        measure_wire(&plan, &wire, Metric::WireBytesPerVehicle),
        111_100.0
    );
    assert_eq!(
        measure_wire(&plan, &wire, Metric::MeteredBytesPerVehicle),
        1100.0
    );
    let recording = Recording {
        wires: vec![wire.record],
        ..Recording::new(&plan)
    };
    assert_eq!(
        measure_check(
            &plan,
            &recording,
            Check::new(Level::Goal, Metric::WireBytesPerVehicle)
        ),
        11_000.0
    );
}
