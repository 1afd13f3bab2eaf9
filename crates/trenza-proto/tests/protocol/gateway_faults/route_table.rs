//! Streams without hedging leave a failed route within the bound, and stay on one that works.

use std::time::Duration;

use trenza_proto::Class;

use super::testbed::{Flow, Testbed};
use super::{
    Fault, GATEWAY_COUNT, SECOND, apply_fault, assert_stalls, print_distribution, start_stream,
};
use crate::feed::get_recovery_bound;
use crate::network::{Setup, build_link};

const FAULTS: [Fault; 2] = [Fault::Crash, Fault::Isolation];
/// Two modems, two distant ones, and a satellite link, as kbit/s and RTT in ms.
const LINK_SETS: [&[(u64, u64)]; 3] = [
    &[(10_000, 30), (10_000, 60)],
    &[(10_000, 250), (10_000, 280)],
    &[(256, 650)],
];
const SLOW_MODEM: &[(u64, u64)] = &[(500, 60)];

#[derive(Clone, Copy, Debug)]
enum Load {
    /// Messages of these lengths on the uplink and the downlink, 50 times a second.
    Steady([u64; 2]),
    /// No traffic before the fault, and then one message of these lengths.
    Idle([u64; 2]),
}

const LOADS: [Load; 3] = [
    Load::Steady([100, 100]),
    Load::Idle([200, 0]),
    Load::Idle([0, 200]),
];
const BACKLOGS: [Load; 2] = [Load::Steady([3000, 0]), Load::Steady([0, 3000])];

fn start_on_links(seed: u64, class: Class, links: &[(u64, u64)], loss_percent: f64) -> Testbed {
    let links =
        (links.iter()).map(|(kbit_s, rtt_ms)| build_link(*kbit_s as _, *rtt_ms as _, loss_percent));
    let mut setup = Setup::new(Vec::from_iter(links), GATEWAY_COUNT as _, 1);
    setup.seed = seed as u8;
    let mut testbed = Testbed::new(setup.start(), class);
    testbed.run_for(12 * SECOND + Duration::from_micros(seed * 618_034 % 3_000_000));
    testbed
}

fn fail_primary(
    seed: u64,
    links: &[(u64, u64)],
    loss_percent: f64,
    load: Load,
    fault: Fault,
) -> [Flow; 2] {
    let mut testbed = start_on_links(seed, Class::Standard, links, loss_percent);
    let lengths = match load {
        Load::Steady(lengths) => lengths,
        Load::Idle(_) => [0, 0],
    };
    start_stream(&mut testbed, seed, lengths);
    let node = testbed.find_node(0);
    apply_fault(&mut testbed, node, fault);
    if let Load::Idle(lengths) = load {
        testbed.start_flows(lengths, 60 * SECOND);
    }
    testbed.run_for(10 * SECOND);
    testbed.flows
}

fn list_cases() -> impl Iterator<Item = (&'static [(u64, u64)], Load, Fault)> {
    let light = (LINK_SETS.into_iter()).flat_map(|links| LOADS.map(|load| (links, load)));
    let cases = light.chain(BACKLOGS.map(|load| (SLOW_MODEM, load)));
    cases.flat_map(|(links, load)| FAULTS.map(|fault| (links, load, fault)))
}

#[test]
fn busy_idle_and_backlogged_streams_leave_a_failed_route_within_the_bound_at_any_rtt() {
    for (links, load, fault) in list_cases() {
        println!("{links:?} {load:?} {fault:?}");
        let bound = get_recovery_bound(links[0].1 as _);
        assert_stalls(12, bound, |seed| {
            fail_primary(seed, links, 0.0, load, fault)
        });
    }
}

#[test]
fn streams_rarely_move_when_their_lossy_modem_slows_down_or_loses_coverage() {
    let loads = [
        (Class::Standard, [200, 200]),
        (Class::Bulk, [6000, 0]),
        (Class::Bulk, [0, 6000]),
    ];
    let mut moved_count = 0;
    for (class, lengths) in loads {
        for (seed, kbit_s) in (0..24).zip([0, 0, 16, 40, 64, 128, 250, 1000].into_iter().cycle()) {
            let mut setup = Setup::new([build_link(10_000, 30, 1.0)], 3, 1);
            setup.seed = seed as u8;
            let mut slow = build_link(kbit_s.max(1), 30, 1.0);
            for link in [&mut setup.links[0], &mut slow] {
                (link.uplink.queue_bytes, link.downlink.queue_bytes) = (400_000, 400_000);
            }
            let normal = setup.links[0].clone();
            let mut testbed = Testbed::new(setup.start(), class);
            start_stream(&mut testbed, seed, lengths);
            for (link, is_black_hole) in [(slow, kbit_s == 0), (normal, false)] {
                let network = testbed.network();
                network.links[0].set_config(network.now, link);
                network.set_black_hole(0, is_black_hole);
                testbed.run_for(8 * SECOND);
            }
            moved_count += u32::from(testbed.counters.stats().move_count > 0);
        }
    }
    // A burst of losses on the old route looks like its failure, and the stream then returns.
    assert!(moved_count <= 2, "{moved_count} of 72 streams have moved");
}

#[test]
#[ignore = "a measurement that takes a minute"]
fn print_stalls_of_each_route_fault() {
    for (links, load, fault) in list_cases() {
        let name = format!("{fault:?} {load:?} at {} ms", links[0].1);
        print_distribution(&name, 100, |seed| {
            fail_primary(seed, links, 1.0, load, fault)
        });
    }
}
