//! Resumable streams over whole endpoints, while gateways fail.

mod pipes;
mod testbed;

use std::time::Duration;

use trenza_proto::resumable::Hedging;
use trenza_proto::{Class, ClassSet};

use self::testbed::{Flow, Testbed};
use crate::feed::get_recovery_bound;
use crate::network::{Setup, build_link, milliseconds};
use crate::standby::{SATELLITE, build_cluster};

const SECOND: Duration = Duration::from_secs(1);
const MESSAGE_INTERVAL: Duration = milliseconds(20);
const FEED_LENGTHS: [u64; 2] = [200, 200];

/// Two modems and a satellite link, each with 1% loss. Node 0 is the primary, and node 1 the standby.
fn start_testbed(seed: u64, class: Class) -> Testbed {
    let mut setup = Setup {
        links: Vec::from(
            [(10_000, 30), (10_000, 60), (256, 650)]
                .map(|(kbit_s, rtt_ms)| build_link(kbit_s, rtt_ms, 1.0)),
        ),
        seed: seed as u8,
        ..build_cluster(4)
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

fn fail_one_gateway(seed: u64, class: Class, lengths: [u64; 2], fault: Fault) -> [Flow; 2] {
    let mut testbed = start_testbed(seed, class);
    start_stream(&mut testbed, seed, lengths);
    let node = testbed.find_node(0);
    apply_fault(&mut testbed, node, fault);
    testbed.run_for(6 * SECOND);
    testbed.flows
}

#[test]
fn feeds_continue_within_the_bound_through_a_crash_with_only_the_satellite() {
    for seed in 0..40 {
        for flow in crash_with_only_the_satellite(seed) {
            let stall = flow.worst_stall;
            assert!(stall < get_recovery_bound(650), "seed {seed}: {stall:?}");
        }
    }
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
        assert_eq!(testbed.budget.stats().hedged_bytes, 0, "{kbit_s} kbit/s");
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
    for fault in [Crash, Isolation] {
        print_distribution(&format!("one feed {fault:?}"), 1000, |seed| {
            fail_one_gateway(seed, Class::Realtime, FEED_LENGTHS, fault)
        });
        print_distribution(&format!("one video {fault:?}"), 1000, |seed| {
            fail_one_gateway(seed, Class::Video, [6000, 0], fault)
        });
        print_distribution(&format!("one download {fault:?}"), 1000, |seed| {
            fail_one_gateway(seed, Class::Video, [0, 6000], fault)
        });
    }
    for class in [Class::Realtime, Class::Standard] {
        for faults in [
            [Crash, Crash],
            [Crash, Isolation],
            [Isolation, Crash],
            [Isolation, Isolation],
        ] {
            print_distribution(&format!("two {class:?} {faults:?}"), 1000, |seed| {
                fail_two_gateways(seed, class, faults)
            });
        }
    }
}
