//! A hub that has inherited another's streams and state.

use std::time::Duration;

use proptest::prelude::*;

use crate::direct::Testbed;
use crate::packets::*;
use crate::properties::build_config;

#[derive(Clone, Copy, Debug)]
enum Step {
    /// Whether it is from the vehicle, whether it is TCP, and the backend's port.
    Send(bool, bool, u16),
    Deliver,
    AdvanceMs(u16),
    Crash,
    Upgrade,
}

fn generate_step() -> impl Strategy<Value = Step> {
    let ports = prop::sample::select(vec![80, FEED_PORT, BULK_PORT]);
    prop_oneof![
        12 => (any::<bool>(), any::<bool>(), ports).prop_map(|(is_uplink, is_tcp, port)| Step::Send(is_uplink, is_tcp, port)),
        3 => Just(Step::Deliver),
        2 => (0..5000u16).prop_map(Step::AdvanceMs),
        1 => Just(Step::Crash),
        3 => Just(Step::Upgrade),
    ]
}

/// Returns the stream of each datagram, what both devices have got, and the hub's stream count and queued bytes.
fn run_steps(steps: &[Step], has_upgrades: bool) -> impl PartialEq + std::fmt::Debug {
    let (mut testbed, mut levels) = (Testbed::new(), Vec::new());
    for (step, sequence) in steps.iter().zip(0..) {
        match *step {
            Step::Send(is_uplink, is_tcp, port) => {
                let ends = list_hosts()[0].uplink(LISTED_PORT, port);
                let ends = if is_uplink { ends } else { ends.reverse() };
                let input = &mut prepend_virtio_header(&match is_tcp {
                    true => ends.build_segment(sequence, b"1"),
                    false => ends.build_udp(&sequence.to_be_bytes()),
                });
                match is_uplink {
                    true => testbed.read_from_vehicle_device(input),
                    false => testbed.read_from_hub_device(input),
                }
            }
            Step::Deliver => testbed.deliver(),
            Step::AdvanceMs(count) => testbed.advance(Duration::from_millis(count.into())),
            Step::Crash => testbed.crash_vehicle(),
            Step::Upgrade if has_upgrades => testbed.upgrade_hub(),
            Step::Upgrade => {}
        }
        let stats = testbed.hub.get_stats();
        levels.push((stats.stream_count, stats.queued_bytes));
    }
    testbed.deliver();
    let packets = [
        testbed.vehicle_device.take_packets(),
        testbed.hub_device.take_packets(),
    ];
    (testbed.deliveries, packets, levels)
}

proptest! {
    #![proptest_config(build_config())]

    #[test]
    fn an_upgrade_changes_no_packet_and_no_stream(steps in prop::collection::vec(generate_step(), 1..80)) {
        prop_assert_eq!(run_steps(&steps, true), run_steps(&steps, false));
    }
}
