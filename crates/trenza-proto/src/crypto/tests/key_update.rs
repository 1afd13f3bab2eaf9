//! RFC 9001 section 6, with the separate packet number spaces of multipath.

use std::time::Duration;

use proptest::prelude::*;

use crate::crypto::{ApplicationKeys, OpenError};
use crate::tls::tests::Cluster;
use crate::wire::{ConnectionId, write_short_header};
use crate::{ErrorCode, Instant, PathId};

const PTO: Duration = Duration::from_millis(100);

struct Packet {
    path: PathId,
    bytes: [u8; 32],
}

fn create_keys() -> [ApplicationKeys; 2] {
    Cluster::new().connect().unwrap().keys
}

fn convert_millis(milliseconds: u64) -> Instant {
    Instant::ZERO + Duration::from_millis(milliseconds)
}

fn seal(keys: &mut ApplicationKeys, path: u32, number: u64) -> Packet {
    let mut packet = Packet {
        path: PathId(path),
        bytes: [0x01; 32],
    };
    let layout = write_short_header(
        &mut packet.bytes,
        &ConnectionId::EMPTY,
        keys.key_phase(),
        number,
        4,
    );
    keys.seal(&mut packet.bytes, layout, packet.path, number);
    packet
}

fn open(
    keys: &mut ApplicationKeys,
    milliseconds: u64,
    mut packet: Packet,
) -> Result<u64, OpenError> {
    let opened = keys.open(
        convert_millis(milliseconds),
        &mut packet.bytes,
        1,
        packet.path,
        0,
    )?;
    assert_eq!(packet.bytes[opened.payload], [0x01; 11]);
    Ok(opened.number)
}

/// Requests an update and gives the generation afterwards.
fn try_update(keys: &mut ApplicationKeys, milliseconds: u64) -> u8 {
    keys.request_update();
    keys.maintain(convert_millis(milliseconds), PTO).unwrap();
    keys.generation()
}

#[test]
fn packet_is_bound_to_its_path() {
    let [mut client, mut server] = create_keys();
    let packet = Packet {
        path: PathId(2),
        ..seal(&mut client, 1, 5)
    };
    assert_eq!(open(&mut server, 0, packet), Err(OpenError::Undecryptable));
}

#[test]
fn previous_key_reads_a_slow_path_for_three_ptos() {
    let [mut client, mut server] = create_keys();
    let [delayed, too_late] = [900, 901].map(|number| seal(&mut client, 1, number));
    assert_eq!(try_update(&mut client, 0), 1);
    assert_eq!(open(&mut server, 10, seal(&mut client, 0, 3)), Ok(3));
    assert_eq!(server.generation(), 1);
    server.maintain(convert_millis(309), PTO).unwrap();
    assert_eq!(open(&mut server, 309, delayed), Ok(900));
    server.maintain(convert_millis(310), PTO).unwrap();
    assert!(!server.needs_maintenance());
    assert_eq!(
        open(&mut server, 310, too_late),
        Err(OpenError::Undecryptable)
    );
    assert_eq!(server.generation(), 1);
}

#[test]
fn initiator_keeps_the_previous_key_until_the_peer_follows() {
    let [mut client, mut server] = create_keys();
    try_update(&mut client, 0);
    assert_eq!(try_update(&mut client, 60_000), 1);
    assert_eq!(open(&mut client, 60_000, seal(&mut server, 0, 1)), Ok(1));
}

#[test]
fn next_update_waits_three_ptos_after_an_acknowledgment_of_the_current_generation() {
    let [mut client, mut server] = create_keys();
    try_update(&mut client, 0);
    open(&mut server, 10, seal(&mut client, 0, 1)).unwrap();
    server.maintain(convert_millis(10), 10 * PTO).unwrap();
    open(&mut client, 20, seal(&mut server, 0, 1)).unwrap();
    client.on_packet_acknowledged(convert_millis(20), 0);
    assert_eq!(try_update(&mut client, 1000), 1);
    client.on_packet_acknowledged(convert_millis(1000), 1);
    assert_eq!(try_update(&mut client, 1299), 1);
    assert_eq!(try_update(&mut client, 1300), 2);
    // The server still holds the key of generation 0, which has the same Key Phase bit.
    assert_eq!(open(&mut server, 1310, seal(&mut client, 0, 2)), Ok(2));
    assert_eq!(server.generation(), 2);
}

#[test]
fn idle_receiver_follows_a_second_update_on_another_path() {
    let [mut client, mut server] = create_keys();
    try_update(&mut client, 0);
    open(&mut server, 10, seal(&mut client, 0, 1)).unwrap();
    server.maintain(convert_millis(10), PTO).unwrap();
    open(&mut client, 20, seal(&mut server, 0, 1)).unwrap();
    client.on_packet_acknowledged(convert_millis(20), 1);
    assert_eq!(try_update(&mut client, 320), 2);
    assert_eq!(open(&mut server, 330, seal(&mut client, 1, 0)), Ok(0));
}

#[test]
fn older_key_on_a_higher_packet_number_is_a_key_update_error() {
    let [mut client, mut server] = create_keys();
    let with_old_key = seal(&mut client, 1, 8);
    try_update(&mut client, 0);
    open(&mut server, 0, seal(&mut client, 1, 7)).unwrap();
    let result = open(&mut server, 0, with_old_key);
    assert!(
        matches!(result, Err(OpenError::Fatal(error)) if error.code == ErrorCode::KEY_UPDATE_ERROR)
    );
}

#[test]
fn forged_key_phase_changes_nothing() {
    let [mut client, mut server] = create_keys();
    let mut forged = seal(&mut client, 0, 1);
    forged.bytes[0] ^= 0x04;
    assert_eq!(open(&mut server, 0, forged), Err(OpenError::Undecryptable));
    assert_eq!(server.generation(), 0);
    try_update(&mut server, 0);
    assert_eq!(open(&mut client, 0, seal(&mut server, 0, 1)), Ok(1));
}

#[test]
fn confidentiality_limit_starts_an_update_and_then_closes_an_unacknowledged_sender() {
    let [mut client, _] = create_keys();
    let mut sealed_counts = [0u64; 2];
    let error = (0..).find_map(|number| {
        sealed_counts[usize::from(client.generation())] += 1;
        seal(&mut client, 0, number);
        client
            .needs_maintenance()
            .then(|| client.maintain(Instant::ZERO, PTO).err())?
    });
    assert_eq!(error.unwrap().code, ErrorCode::AEAD_LIMIT_REACHED);
    // RFC 9001 section 6.6: 2^23 packets for AES-GCM.
    assert_eq!(sealed_counts[0], 1 << 22);
    assert!((1 << 22..1 << 23).contains(&sealed_counts[1]));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    /// Both ends ask for updates at random, while every packet takes up to one PTO on its path.
    #[test]
    fn no_packet_is_lost_to_updates_under_reordering(steps in prop::collection::vec((0..2usize, 0..4u32, 1..100u64, prop::bool::weighted(0.05)), 3000)) {
        let mut keys = create_keys();
        let mut in_flight = std::collections::BTreeMap::new();
        let mut received_generations = [None; 2];
        for (now, (sender, path, delay, requests_update)) in (0u64..).zip(steps) {
            if requests_update {
                keys[sender].request_update();
            }
            keys[sender].maintain(convert_millis(now), PTO).unwrap();
            let packet = seal(&mut keys[sender], path, now);
            in_flight.insert((now + delay, now), (1 - sender, packet, keys[sender].generation(), received_generations[sender]));
            while let Some(entry) = in_flight.first_entry().filter(|entry| entry.key().0 <= now) {
                let ((_, number), (receiver, packet, generation, acknowledged)) = entry.remove_entry();
                prop_assert_eq!(open(&mut keys[receiver], now, packet), Ok(number));
                received_generations[receiver] = Some(generation);
                if let Some(generation) = acknowledged {
                    keys[receiver].on_packet_acknowledged(convert_millis(now), generation);
                }
            }
        }
        prop_assert!(keys[0].generation() >= 4);
    }
}
