//! Resumable streams over whole endpoints, while gateways fail.

mod choice;
mod new_route;
mod peer_end;
mod pipes;
mod route_table;
mod testbed;

use std::time::Duration;

use trenza_emulator::Direction;
use trenza_proto::resumable::Hedging;
use trenza_proto::{Class, ClassSet};

use self::testbed::{Flow, Testbed};
use crate::feed::get_recovery_bound;
use crate::network::{Setup, build_link, get_node_address, milliseconds};
use crate::standby::{SATELLITE, block_node, build_cluster};

const GATEWAY_COUNT: usize = 4;
const SECOND: Duration = Duration::from_secs(1);
const MESSAGE_INTERVAL: Duration = milliseconds(20);
const FEED_LENGTHS: [u64; 2] = [200, 200];
/// 2.4 Mbit/s on the uplink, and on the downlink.
const VIDEO_LENGTHS: [[u64; 2]; 2] = [[6000, 0], [0, 6000]];
const FAULT_PAIRS: [[Fault; 2]; 4] = [
    [Fault::Crash, Fault::Crash],
    [Fault::Crash, Fault::Isolation],
    [Fault::Isolation, Fault::Crash],
    [Fault::Isolation, Fault::Isolation],
];

/// Two modems and a satellite link, each with 1% loss. Node 0 is the primary, and node 1 the standby.
fn start_testbed(seed: u64, class: Class) -> Testbed {
    let mut setup = Setup {
        links: Vec::from(
            [(10_000, 30), (10_000, 60), (256, 650)]
                .map(|(kbit_s, rtt_ms)| build_link(kbit_s, rtt_ms, 1.0)),
        ),
        seed: seed as u8,
        ..build_cluster(GATEWAY_COUNT as u8)
    };
    setup.client.interfaces[SATELLITE].classes = ClassSet::from_iter(Class::ALL);
    let mut testbed = Testbed::new(setup.start(), class);
    // The delay also distinguishes the seeds that share the network's.
    testbed.run_for(5 * SECOND + Duration::from_micros(seed * 618_034 % 3_000_000));
    testbed
}

fn start_stream(testbed: &mut Testbed, seed: u64, lengths: [u64; 2]) {
    testbed.open_stream(match testbed.pipes.class {
        Class::Realtime => Hedging::Delayed,
        _ => Hedging::Off,
    });
    testbed.start_flows(lengths, MESSAGE_INTERVAL);
    testbed.run_for(6 * SECOND + Duration::from_micros(seed * 414_214 % 1_000_000));
    testbed.reset_measurements();
}

fn crash_with_only_the_satellite(seed: u64) -> [Flow; 2] {
    let mut testbed = start_testbed(seed, Class::Realtime);
    testbed.open_stream(Hedging::Delayed);
    testbed.run_for(SECOND);
    (0..SATELLITE).for_each(|link| testbed.network().set_black_hole(link, true));
    testbed.start_flows(FEED_LENGTHS, MESSAGE_INTERVAL);
    testbed.run_for(6 * SECOND + Duration::from_micros(seed * 7_414_214 % 30_000_000));
    testbed.reset_measurements();
    let node = testbed.find_node(0);
    apply_fault(&mut testbed, node, Fault::Crash);
    testbed.run_for(12 * SECOND);
    testbed.flows
}

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    /// The gateway answers the vehicle, but does not reach the accepting end.
    Isolation,
}

fn apply_fault(testbed: &mut Testbed, node: usize, fault: Fault) {
    match fault {
        Fault::Crash => testbed.network().nodes[node].workers.clear(),
        Fault::Isolation => testbed.pipes.isolated_nodes.push(node),
    }
}

/// The primary and the standby gateway fail within 4 s of each other, in either order.
fn fail_two_gateways(seed: u64, class: Class, faults: [Fault; 2]) -> [Flow; 2] {
    let mut testbed = start_testbed(seed, class);
    start_stream(&mut testbed, seed, FEED_LENGTHS);
    let mut steps = [0, 1].map(|index| (testbed.find_node(index), faults[index]));
    steps.rotate_left(seed as usize % 2);
    for (node, fault) in steps {
        apply_fault(&mut testbed, node, fault);
        testbed.run_for(milliseconds(seed / 2 * 730 % 4001));
    }
    testbed.run_for(8 * SECOND);
    testbed.flows
}

/// All gateways are cut off in turn. Returns the flows from when one is reachable again, 2 to 12 s later.
fn restore_one_gateway(seed: u64) -> [Flow; 2] {
    let mut testbed = start_testbed(seed, Class::Realtime);
    start_stream(&mut testbed, seed, FEED_LENGTHS);
    for node in 0..GATEWAY_COUNT {
        block_node(
            testbed.network(),
            node,
            &[0, 1, SATELLITE],
            &Direction::BOTH,
        );
        testbed.run_for(milliseconds(seed * 730 % 2501));
    }
    testbed.run_for(milliseconds(2000 + seed * 3820 % 10_001));
    let address = get_node_address(seed as usize % GATEWAY_COUNT);
    (testbed.network().blocked_routes).retain(|(_, other, _)| *other != address);
    testbed.reset_measurements();
    testbed.run_for(8 * SECOND);
    testbed.flows
}

/// The primary and the standby gateway are isolated while the others are down. Returns the flows from when one
/// of those has restarted.
fn restart_third_gateway(seed: u64) -> [Flow; 2] {
    let mut testbed = start_testbed(seed, Class::Realtime);
    start_stream(&mut testbed, seed, FEED_LENGTHS);
    let used = [0, 1].map(|index| testbed.find_node(index));
    let others = Vec::from_iter((0..GATEWAY_COUNT).filter(|node| !used.contains(node)));
    for (nodes, fault) in [(&used[..], Fault::Isolation), (&others, Fault::Crash)] {
        nodes
            .iter()
            .for_each(|node| apply_fault(&mut testbed, *node, fault));
    }
    testbed.run_for(milliseconds(1000 + seed * 730 % 4001));
    testbed.network().restart_node(others[seed as usize % 2]);
    testbed.reset_measurements();
    testbed.run_for(6 * SECOND);
    testbed.flows
}

/// A `standard` stream opens while both modems are weak, or during 280 s without coverage.
fn open_on_bad_links(seed: u64, is_outage: bool) -> [Flow; 2] {
    let mut testbed = start_testbed(seed, Class::Standard);
    let network = testbed.network();
    for (link, index) in [seed % 4, seed / 4 % 4].into_iter().enumerate() {
        let (kbit_s, rtt_ms, loss) = [
            (30, 60, 1.0),
            (200, 60, 1.0),
            (5000, 60, 40.0),
            (5000, 2000, 1.0),
        ][index as usize];
        if !is_outage {
            network.links[link].set_config(network.now, build_link(kbit_s, rtt_ms, loss));
        }
    }
    (0..=SATELLITE).for_each(|link| network.set_black_hole(link, is_outage));
    testbed.run_for(milliseconds(seed * 730 % 4001));
    testbed.open_stream(Hedging::Off);
    testbed.start_flows([200, 0], 60 * SECOND);
    if is_outage {
        testbed.run_for(280 * SECOND);
        (0..=SATELLITE).for_each(|link| testbed.network().set_black_hole(link, false));
        testbed.reset_measurements();
    }
    testbed.run_for(10 * SECOND);
    testbed.flows
}

fn fail_one_gateway(seed: u64, class: Class, lengths: [u64; 2], fault: Fault) -> [Flow; 2] {
    let mut testbed = start_testbed(seed, class);
    start_stream(&mut testbed, seed, lengths);
    let node = testbed.find_node(0);
    apply_fault(&mut testbed, node, fault);
    testbed.run_for(6 * SECOND);
    testbed.flows
}

#[track_caller]
fn assert_stalls(seed_count: u64, limit: Duration, run: impl Fn(u64) -> [Flow; 2]) {
    for seed in 0..seed_count {
        let stalls = run(seed).map(|flow| flow.worst_stall);
        assert!(
            stalls.iter().all(|stall| *stall < limit),
            "seed {seed} has stalled for {stalls:?}"
        );
    }
}

#[test]
fn feeds_continue_within_the_bound_through_a_crash_with_only_the_satellite() {
    assert_stalls(40, get_recovery_bound(650), crash_with_only_the_satellite);
}

fn assert_stalls_after_two_faults(class: Class, limit: Duration) {
    for faults in FAULT_PAIRS {
        assert_stalls(8, limit, |seed| fail_two_gateways(seed, class, faults));
    }
}

#[test]
fn streams_continue_on_a_third_gateway_when_the_primary_and_the_standby_fail() {
    assert_stalls_after_two_faults(Class::Realtime, get_recovery_bound(30));
    assert_stalls_after_two_faults(Class::Standard, get_recovery_bound(30));
}

#[test]
fn feeds_resume_within_the_bound_when_one_of_several_failed_gateways_returns() {
    assert_stalls(12, get_recovery_bound(30), restore_one_gateway);
    assert_stalls(8, get_recovery_bound(30), restart_third_gateway);
}

#[test]
fn a_new_stream_starts_within_the_bound_on_weak_links_and_after_a_long_outage() {
    assert_stalls(16, get_recovery_bound(650), |seed| {
        open_on_bad_links(seed, false)
    });
    assert_stalls(2, get_recovery_bound(30), |seed| {
        open_on_bad_links(seed, true)
    });
}

fn assert_video_stalls(fault: Fault, limit: Duration) {
    for lengths in VIDEO_LENGTHS {
        assert_stalls(4, limit, |seed| {
            fail_one_gateway(seed, Class::Video, lengths, fault)
        });
    }
}

#[test]
fn video_leaves_a_failed_gateway_before_the_verdict() {
    assert_video_stalls(Fault::Crash, SECOND);
    assert_video_stalls(Fault::Isolation, SECOND);
}

#[test]
fn nothing_is_hedged_into_a_modem_whose_rate_has_fallen_or_after_an_outage() {
    for (seed, kbit_s) in (0..).zip([0, 0, 0, 16, 40, 64, 128, 250]) {
        let mut setup = Setup::new([build_link(10_000, 30, 0.0)], 3, 1);
        let mut slow = build_link(kbit_s.max(1), 30, 0.0);
        for link in [&mut setup.links[0], &mut slow] {
            (link.uplink.queue_bytes, link.downlink.queue_bytes) = (400_000, 400_000);
        }
        let normal = setup.links[0].clone();
        let mut testbed = Testbed::new(setup.start(), Class::Realtime);
        start_stream(&mut testbed, seed, FEED_LENGTHS);
        for (link, is_black_hole) in [(slow, kbit_s == 0), (normal, false)] {
            let network = testbed.network();
            network.links[0].set_config(network.now, link);
            network.set_black_hole(0, is_black_hole);
            testbed.run_for(8 * SECOND);
        }
        assert_eq!(testbed.counters.stats().hedged_bytes, 0, "{kbit_s} kbit/s");
    }
}

/// Prints the median, p99, p99.9 and maximum in ms of each direction's worst stall and age, and the worst seed.
fn print_distribution(name: &str, seed_count: u64, run: impl Fn(u64) -> [Flow; 2] + Sync) {
    let run = &run;
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads = [0, 1, 2, 3].map(|index| {
            let seeds = (index..seed_count).step_by(4);
            scope.spawn(move || Vec::from_iter(seeds.map(|seed| (run(seed), seed))))
        });
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap())
            .collect()
    });
    for (index, direction) in ["up", "down"].into_iter().enumerate() {
        let [stalls, ages] =
            [|flow: &Flow| flow.worst_stall, |flow: &Flow| flow.worst_age].map(|get_value| {
                let mut values = Vec::from_iter(
                    results
                        .iter()
                        .map(|(flows, seed)| (get_value(&flows[index]).as_millis(), *seed)),
                );
                values.sort_unstable();
                (
                    [500, 990, 999, 1000]
                        .map(|rank| values[(values.len() * rank).div_ceil(1000) - 1].0),
                    values.last().unwrap().1,
                )
            });
        println!("{name}, {direction}: stall {stalls:?}, age {ages:?}");
    }
}

#[test]
#[ignore = "a measurement that takes several minutes"]
fn print_stalls_of_many_seeds() {
    use Fault::*;
    print_distribution("satellite", 10_000, crash_with_only_the_satellite);
    print_distribution("return", 1000, restore_one_gateway);
    print_distribution("return of a third", 1000, restart_third_gateway);
    print_distribution("open on weak links", 1000, |seed| {
        open_on_bad_links(seed, false)
    });
    print_distribution("open in an outage", 100, |seed| {
        open_on_bad_links(seed, true)
    });
    for fault in [Crash, Isolation] {
        print_distribution(&format!("one feed {fault:?}"), 1000, |seed| {
            fail_one_gateway(seed, Class::Realtime, FEED_LENGTHS, fault)
        });
        print_distribution(&format!("one video {fault:?}"), 1000, |seed| {
            fail_one_gateway(seed, Class::Video, VIDEO_LENGTHS[0], fault)
        });
        print_distribution(&format!("one download {fault:?}"), 1000, |seed| {
            fail_one_gateway(seed, Class::Video, VIDEO_LENGTHS[1], fault)
        });
    }
    for class in [Class::Realtime, Class::Standard] {
        for faults in FAULT_PAIRS {
            print_distribution(&format!("two {class:?} {faults:?}"), 1000, |seed| {
                fail_two_gateways(seed, class, faults)
            });
        }
    }
}
