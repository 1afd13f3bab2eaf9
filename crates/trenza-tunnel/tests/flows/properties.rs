//! Random and damaged input at all four entries. The fuzz target `tunnel` runs the same steps.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::packets::*;
use crate::steps::{Step, run_steps};

pub fn build_config() -> ProptestConfig {
    ProptestConfig {
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    }
}

fn generate_packet() -> impl Strategy<Value = Vec<u8>> {
    let ports = prop::sample::select(vec![LISTED_PORT, 80, FEED_PORT, BULK_PORT]);
    let parameters = (
        0..2usize,
        any::<bool>(),
        [ports.clone(), ports],
        0..8u8,
        0..3000usize,
    );
    parameters.prop_map(|(family, is_uplink, [local, remote], kind, length)| {
        let ends = list_hosts()[family].uplink(local, remote);
        let (ends, payload) = (
            if is_uplink { ends } else { ends.reverse() },
            vec![0; length],
        );
        match kind {
            0 => ends.build_syn(),
            1 => ends.build_reset(0),
            2 | 3 => ends.build_segment(length as u32, &payload),
            4 => ends.build_udp(&payload),
            5 => ends.build_icmp([3, 1], &ends.reverse().build_syn()),
            6 => fragment_packet(&ends.build_udp(&[0; 100]), 1, 64).remove(length % 2),
            _ => fragment_packet(&finish_tcp(ends.start_tcp(0).syn(), &[0; 80]), 1, 64)
                .remove(length % 2),
        }
    })
}

/// A packet behind `header_length` bytes, with a few of the first bytes replaced.
fn generate_input(header_length: usize) -> impl Strategy<Value = Vec<u8>> {
    let changes = prop::collection::vec((0..header_length + 64, any::<u8>()), 0..3);
    (generate_packet(), changes).prop_map(move |(packet, changes)| {
        let mut input = [vec![0; header_length], packet].concat();
        for (index, byte) in changes {
            let length = input.len();
            input[index % length] = byte;
        }
        input
    })
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        4 => (any::<bool>(), generate_input(10)).prop_map(|(is_uplink, input)| Step::ReadDevice(is_uplink, input)),
        2 => (any::<bool>(), generate_input(3)).prop_map(|(is_uplink, input)| Step::Inject(is_uplink, input)),
        2 => Just(Step::Deliver),
        1 => any::<u16>().prop_map(Step::AdvanceMs),
    ]
}

proptest! {
    #![proptest_config(build_config())]

    #[test]
    fn no_input_breaks_the_isolation_or_leaves_state(steps in prop::collection::vec(generate_step(), 1..200)) {
        run_steps(steps);
    }
}
