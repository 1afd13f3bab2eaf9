//! No packet or datagram makes an end of the IP tunnel panic, break its isolation, or keep state.

#![no_main]
#![allow(dead_code)]

#[path = "../../crates/trenza-tunnel/tests/flows/direct.rs"]
mod direct;
#[path = "../../crates/trenza-tunnel/tests/flows/packets.rs"]
mod packets;
#[path = "../../crates/trenza-tunnel/tests/flows/steps.rs"]
mod steps;

use steps::{Step, run_steps};

libfuzzer_sys::fuzz_target!(|inputs: Vec<(u8, Vec<u8>)>| {
    run_steps(inputs.into_iter().map(|(selector, bytes)| {
        let is_uplink = selector & 1 != 0;
        let header_length = if selector & 2 == 0 { 10 } else { 3 };
        let input = match selector & 4 {
            0 => bytes,
            _ => change_valid_packet(is_uplink, header_length, selector >> 5, &bytes),
        };
        match selector >> 3 & 3 {
            0 => Step::Deliver,
            1 => Step::AdvanceMs(1 << (input.len() % 16)),
            _ if header_length == 10 => Step::ReadDevice(is_uplink, input),
            _ => Step::Inject(is_uplink, input),
        }
    }));
});

/// Valid addresses and lengths reach deeper than raw input. `changes` are pairs of an index and a byte.
fn change_valid_packet(is_uplink: bool, header_length: usize, kind: u8, changes: &[u8]) -> Vec<u8> {
    let ends = packets::list_hosts()[usize::from(kind & 1)].uplink(80, 81);
    let ends = if is_uplink { ends } else { ends.reverse() };
    let packet = match kind >> 1 {
        0 => ends.build_segment(0, &[0; 3000]),
        1 => ends.build_segment(0, &[0; 100]),
        2 => ends.build_udp(&[0; 100]),
        _ => ends.build_icmp([3, 1], &ends.reverse().build_udp(&[0; 100])),
    };
    let mut input = [vec![0; header_length], packet].concat();
    for [index, byte] in changes.as_chunks().0 {
        input[usize::from(index % 128)] = *byte;
    }
    input
}
