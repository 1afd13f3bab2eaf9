use std::collections::HashSet;

use proptest::prelude::*;

use super::*;
use crate::InputQueue;

const SECRET: [u8; 32] = [7; 32];

fn create_codec(node_id: u16, worker_count: u16, worker_index: u16) -> IdCodec {
    IdCodec::new(
        &SECRET,
        None,
        node_id,
        Steering::new(&SECRET, worker_count),
        worker_index,
    )
}

fn create_id(slot: u32, serial: u64, path: u32, sequence: u64) -> LocalId {
    LocalId {
        handle: ConnectionHandle { slot, serial },
        path: PathId(path),
        sequence,
    }
}

/// Interprets classic BPF from the bit fields of its opcodes. As in Linux, a load beyond the
/// packet ends the program; the result is then `None`.
fn run_filter(program: &[FilterInstruction], packet: &[u8]) -> Option<u32> {
    let (mut a, mut x, mut memory, mut counter) = (0u32, 0u32, [None; 16], 0);
    loop {
        let FilterInstruction { code, jt, jf, k } = program[counter];
        counter += 1;
        let operand = if code & 0x08 == 0 { k } else { x };
        let load = || {
            let bytes = |offset: u32| {
                let size = [4, 2, 1][usize::from(code >> 3 & 3)];
                let field = packet.get(offset as usize..)?.get(..size)?;
                Some(
                    field
                        .iter()
                        .fold(0, |value, byte| value << 8 | u32::from(*byte)),
                )
            };
            match code >> 5 {
                0 => Some(k),
                1 => bytes(k),
                2 => bytes(x + k),
                _ => Some(memory[k as usize].expect("the kernel rejects a load before a store")),
            }
        };
        match (code & 0x07, code >> 4) {
            (0, _) => a = load()?,
            (1, _) => x = load()?,
            (2, 0) => memory[k as usize] = Some(a),
            (4, 0x0) => a = a.wrapping_add(operand),
            (4, 0x4) => a |= operand,
            (4, 0x5) => a &= operand,
            (4, 0x6) => a <<= operand,
            (4, 0x7) => a >>= operand,
            (4, 0x9) => a %= operand,
            (4, 0xa) => a ^= operand,
            (5, 0x1) => counter += usize::from(if a == operand { jt } else { jf }),
            (5, 0x3) => counter += usize::from(if a >= operand { jt } else { jf }),
            (5, 0x4) => counter += usize::from(if a & operand != 0 { jt } else { jf }),
            (6, 0x1) => return Some(a),
            (7, 0) => x = a,
            (7, 8) => a = x,
            _ => panic!("unknown opcode {code:#x}"),
        }
    }
}

#[test]
fn encryption_matches_the_single_pass_vector_of_quic_lb() {
    let key = hex::decode("8f95f09245765f80256934e50c66207f")
        .unwrap()
        .try_into()
        .unwrap();
    let codec = IdCodec::new(&SECRET, Some(key), 0xed79, Steering::new(&SECRET, 1), 0);
    // Server ID ed793a51d49b8f5f and nonce ee080dbf48c0d1e5, divided into our fields.
    let id = codec.encode(create_id(0x3a_51d4, 0x9b_8f5f_ee08, 0x0d_bf48, 0xc0_d1e5));
    assert_eq!(hex::encode(&id[..17]), "114dd2d05a7b0de9b2b9907afb5ecf8cc3");
}

#[test]
fn hash_matches_the_half_siphash_vector_for_8_bytes() {
    let words = [0x0302_0100, 0x0706_0504];
    assert_eq!(half_siphash::compute_hash(words, words), 0x5779_99b1);
}

#[test]
fn every_byte_after_the_first_varies_between_the_ids_of_a_connection() {
    let codec = create_codec(1, 8, 3);
    let ids: Vec<_> = (0..4096)
        .map(|path| codec.encode(create_id(1, 1, path, 0)))
        .collect();
    for index in 1..LOCAL_ID_LENGTH {
        let values: HashSet<u8> = ids.iter().map(|id| id[index]).collect();
        assert_eq!(values.len(), 256, "byte {index}");
    }
}

#[test]
fn reset_token_depends_on_the_whole_id_and_the_secret_only() {
    let codec = create_codec(1, 8, 3);
    let id = codec.encode(create_id(1, 1, 0, 0));
    let token = codec.derive_reset_token(&id);
    assert_eq!(create_codec(1, 2, 0).derive_reset_token(&id), token);
    let resteered = create_codec(1, 8, 4).encode(create_id(1, 1, 0, 0));
    assert_ne!(codec.derive_reset_token(&resteered), token);
    let other_node = IdCodec::new(&[8; 32], None, 1, Steering::new(&SECRET, 8), 3);
    assert_ne!(other_node.derive_reset_token(&id), token);
}

#[test]
fn identities_spread_over_all_workers() {
    let steering = Steering::new(&SECRET, 6);
    let mut counts = [0; 6];
    for vehicle in 0..2400u32 {
        counts[usize::from(steering.select_identity_worker(&vehicle.to_be_bytes()))] += 1;
    }
    assert!(
        counts.iter().all(|count| (330..470).contains(count)),
        "{counts:?}"
    );
}

proptest! {
    #[test]
    fn ids_round_trip_and_steer_to_their_worker(
        (slot, serial, path, sequence) in (0..=MAX_SLOT, 0..=SERIAL_MASK, 0..=MAX_LOCAL_PATH_ID, 0..=MAX_LOCAL_SEQUENCE),
        (node_id, worker) in any::<(u16, u16)>(),
        worker_count in 1..=Steering::MAX_WORKER_COUNT,
    ) {
        let (local_id, worker) = (create_id(slot, serial, path, sequence), worker % worker_count);
        let codec = create_codec(node_id, worker_count, worker);
        let id = codec.encode(local_id);
        prop_assert_eq!(codec.decode(&id), Some(local_id));
        prop_assert_eq!(codec.decode(&ConnectionId::new(&id[..17]).unwrap()), None);
        prop_assert_eq!(create_codec(node_id ^ 1, 1, 0).decode(&id), None);
        for header in [&[0x40][..], &[0xe0, 0, 0, 0, 1, 18]] {
            prop_assert_eq!(codec.steering.select_worker(&[header, &id].concat()), Some(worker));
            prop_assert_eq!(codec.steering.select_queue(&[header, &id].concat()), InputQueue::General);
        }
        let feed_codec = codec.create_feed_codec();
        prop_assert_eq!(feed_codec.is_some(), worker + worker_count < 256);
        if let Some(id) = feed_codec.map(|codec| codec.encode(local_id)) {
            let datagram = [&[0x40], &*id].concat();
            prop_assert_eq!(codec.decode(&id), Some(local_id));
            prop_assert_eq!(codec.steering.select_worker(&datagram), Some(worker));
            prop_assert_eq!(codec.steering.select_queue(&datagram), InputQueue::Feed);
        }
    }

    #[test]
    fn socket_filter_agrees_with_select_socket(secret: [u8; 32], worker_count in 1..300u16, mut bytes: [u8; 30], id_length in prop_oneof![Just(18u8), any::<u8>()]) {
        let steering = Steering::new(&secret, worker_count);
        let program = steering.build_socket_filter();
        bytes[5] = id_length;
        for length in 0..=bytes.len() {
            let datagram = &bytes[..length];
            prop_assert_eq!(run_filter(&program, datagram), steering.select_socket(datagram).map(u32::from));
        }
    }
}
