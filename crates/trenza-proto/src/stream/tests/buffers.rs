//! The send and receive buffers against models that store one state for each byte.

use proptest::prelude::*;

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum ByteState {
    Unsent,
    InFlight,
    Lost,
    Acknowledged,
}

fn generate_operations() -> impl Strategy<Value = Vec<(u8, usize, usize)>> {
    let length = prop_oneof![0..20usize, 0..3000usize, 8000..9000usize];
    prop::collection::vec((0..4u8, 0..30_000usize, length), 0..60)
}

proptest! {
    #[test]
    fn receive_buffer_returns_exactly_the_contiguous_bytes(operations in generate_operations()) {
        let mut buffer = ReceiveBuffer::default();
        let (mut has_arrived, mut read_offset) = (vec![false; 1 << 20], 0);
        for (kind, distance, length) in operations {
            if kind == 0 {
                let available = has_arrived[read_offset..].iter().take_while(|flag| **flag).count();
                let mut destination = vec![0; length];
                let count = buffer.read(&mut destination);
                prop_assert_eq!(&destination[..count], generate_bytes(read_offset as u64, available.min(length)));
                read_offset += count;
            } else {
                let offset = (read_offset + distance / usize::from(kind).pow(5)).saturating_sub(100);
                buffer.insert(offset as u64, &generate_bytes(offset as u64, length)).unwrap();
                has_arrived[offset..offset + length].fill(true);
            }
        }
    }

    #[test]
    fn send_buffer_tracks_the_state_of_every_byte(operations in generate_operations()) {
        use ByteState::*;
        let (mut buffer, mut states, mut sent) = (SendBuffer::default(), Vec::new(), Vec::new());
        for (kind, selector, length) in operations {
            if kind == 0 {
                buffer.append(&generate_bytes(states.len() as u64, length));
                states.resize(states.len() + length, Unsent);
            } else if kind == 1 && let Some(pending) = buffer.find_pending(selector as u64 % 3 * 700) {
                let mut data = vec![0; length.min((pending.end - pending.start) as usize)];
                buffer.take(pending.start, &mut data);
                prop_assert_eq!(&data, &generate_bytes(pending.start, data.len()));
                states[pending.start as usize..][..data.len()].fill(InFlight);
                sent.push(pending.start..pending.start + data.len() as u64);
            } else if kind > 1 && !sent.is_empty() {
                let range = sent[selector % sent.len()].clone();
                let affected = states[range.start as usize..range.end as usize].iter_mut();
                if kind == 2 {
                    buffer.on_acknowledged(range);
                    affected.for_each(|state| *state = Acknowledged);
                } else {
                    buffer.on_lost(range);
                    affected.filter(|state| **state == InFlight).for_each(|state| *state = Lost);
                }
            }
            let count_state = |expected| states.iter().filter(|state| **state == expected).count() as u64;
            prop_assert_eq!(buffer.unsent_count(), count_state(Unsent));
            prop_assert_eq!(buffer.pending_count(), count_state(Unsent) + count_state(Lost));
            let first_pending = states.iter().position(|state| matches!(state, Unsent | Lost));
            prop_assert_eq!(buffer.first_pending().map(|range| range.start as usize), first_pending);
            let acknowledged_count = states.iter().take_while(|state| **state == Acknowledged).count();
            prop_assert_eq!(buffer.acknowledged_offset(), acknowledged_count as u64);
            let sent_offset = states.iter().rposition(|state| *state != Unsent).map_or(0, |index| index + 1);
            prop_assert_eq!(buffer.sent_offset(), sent_offset as u64);
        }
    }
}

#[test]
fn tiny_fragments_are_refused_until_their_gaps_are_filled() {
    let mut buffer = ReceiveBuffer::default();
    let offsets = (1..1000).step_by(2);
    let accepted_count = offsets
        .filter(|offset| buffer.insert(*offset, &[0]).is_ok())
        .count();
    assert_eq!(accepted_count, 64);
    for offset in 0..1000 {
        buffer.insert(offset, &[0]).unwrap();
    }
    assert_eq!(buffer.readable_bytes(), 1000);
}

#[test]
fn full_window_that_lacks_every_second_packet_is_accepted() {
    let mut buffer = ReceiveBuffer::default();
    for first_offset in [1100, 0] {
        for offset in (first_offset..16 << 20).step_by(2200) {
            buffer.insert(offset, &[0; 1100]).unwrap();
        }
    }
    assert!(buffer.readable_bytes() >= 16 << 20);
}
