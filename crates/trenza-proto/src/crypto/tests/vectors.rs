//! RFC 9001 appendix A, and the nonce example of the multipath draft.

use rustls::crypto::aws_lc_rs::cipher_suite::{
    TLS13_AES_128_GCM_SHA256, TLS13_CHACHA20_POLY1305_SHA256,
};
use rustls::quic::{HeaderProtectionKey, PacketKey, Version};

use crate::crypto::protection::{decrypt_payload, seal_packet, unprotect_header};
use crate::crypto::*;
use crate::wire::*;
use crate::{ErrorCode, PathId, Side};

const ORIGINAL_ID: &str = "8394c8f03e515708";
const SERVER_ID: &str = "f067a5502a4262b5";

fn decode_hex(text: &str) -> Vec<u8> {
    hex::decode(text.split_whitespace().collect::<String>()).unwrap()
}

fn decode_id(text: &str) -> ConnectionId {
    ConnectionId::new(&decode_hex(text)).unwrap()
}

fn check_initial(
    sides: [Side; 2],
    [destination, source]: [ConnectionId; 2],
    (number, number_length): (u64, usize),
    payload: &[u8],
    expected: &[u8],
) {
    let [sender, receiver] =
        sides.map(|side| HandshakeKeys::new_initial(&decode_id(ORIGINAL_ID), side));
    let mut packet = vec![0; expected.len()];
    let layout = write_long_header(
        &mut packet,
        Some(&[]),
        &destination,
        &source,
        number,
        number_length,
    );
    packet[layout.length..][..payload.len()].copy_from_slice(payload);
    sender.seal(&mut packet, layout, number);
    assert_eq!(packet, expected);

    // A coalesced packet follows.
    let parsed = parse_packet(&[expected, &[0x40; 30]].concat(), 18).unwrap();
    assert!(
        matches!(parsed.header, Header::Initial { destination: id, token, .. } if id == destination && token.is_empty())
    );
    assert_eq!(parsed.length, expected.len());
    let opened = receiver
        .open(&mut packet, parsed.packet_number_offset, 0)
        .unwrap();
    assert_eq!(opened.number, number);
    assert!(packet[opened.payload].starts_with(payload));
}

/// The keys of appendix A.5, with another IV.
fn build_chacha_keys(iv: &str) -> (Box<dyn HeaderProtectionKey>, Box<dyn PacketKey>) {
    let decode_key = |text| <[u8; 32]>::try_from(decode_hex(text)).unwrap().into();
    let iv = <[u8; 12]>::try_from(decode_hex(iv)).unwrap().into();
    let algorithm = TLS13_CHACHA20_POLY1305_SHA256
        .tls13()
        .unwrap()
        .quic
        .unwrap();
    (
        algorithm.header_protection_key(decode_key(
            "25a282b9e82f06f21f488917a4fc8f1b73573685608597d0efcb076b0ab7a7a4",
        )),
        algorithm.packet_key(
            decode_key("c6d98ff3441c3fe1b2182094f69caa2ed4b716b65488960a7a984979fb23e1c8"),
            iv,
        ),
    )
}

fn seal_ping(iv: &str, path: PathId, number: u64) -> [u8; 21] {
    let (header_key, packet_key) = build_chacha_keys(iv);
    let mut packet = [0x01; 21];
    let layout = write_short_header(&mut packet, &ConnectionId::EMPTY, false, 654_360_564, 3);
    seal_packet(
        &*header_key,
        &*packet_key,
        &mut packet,
        layout,
        path,
        number,
    );
    packet
}

#[test]
fn client_initial_matches_appendix_a2() {
    check_initial(
        [Side::Client, Side::Server],
        [decode_id(ORIGINAL_ID), ConnectionId::EMPTY],
        (2, 4),
        &decode_hex(include_str!("rfc9001/client_payload.hex")),
        &decode_hex(include_str!("rfc9001/client_packet.hex")),
    );
}

#[test]
fn server_initial_matches_appendix_a3() {
    check_initial(
        [Side::Server, Side::Client],
        [ConnectionId::EMPTY, decode_id(SERVER_ID)],
        (1, 2),
        &decode_hex(include_str!("rfc9001/server_payload.hex")),
        &decode_hex(include_str!("rfc9001/server_packet.hex")),
    );
}

#[test]
fn retry_matches_appendix_a4() {
    let expected =
        decode_hex("ff000000010008f067a5502a4262b5746f6b656e04a265ba2eff4d829058fb3f0f2496ba");
    let (destination, source, original) = (
        ConnectionId::EMPTY,
        decode_id(SERVER_ID),
        decode_id(ORIGINAL_ID),
    );
    let mut buffer = [0; 64];
    let length = write_retry(&mut buffer, &destination, &source, &original, b"token");
    assert_eq!(buffer[..length], expected);
    assert_eq!(
        parse_packet(&expected, 0).unwrap().header,
        Header::Retry {
            destination,
            source,
            token: 15..20
        }
    );
    assert!(verify_retry(&expected, &original));
    assert!(!verify_retry(&expected, &source));
    assert!(!verify_retry(&expected[..10], &original));
}

#[test]
fn chacha_short_header_packet_matches_appendix_a5() {
    const IV: &str = "e0459b3474bdd0e44a41c144";
    let mut packet = seal_ping(IV, PathId(0), 654_360_564);
    assert_eq!(
        hex::encode(packet),
        "4cfe4189655e5cd55c41f69080575d7999c25a5bfb"
    );
    let (header_key, packet_key) = build_chacha_keys(IV);
    let opened = unprotect_header(&*header_key, &mut packet, 1, 654_360_000).unwrap();
    assert!(decrypt_payload(
        &*packet_key,
        &mut packet,
        PathId(0),
        &opened
    ));
    assert_eq!(
        (opened.number, &packet[opened.payload]),
        (654_360_564, &[0x01][..])
    );
}

#[test]
fn nonce_matches_multipath_section_2_4() {
    // With path 0 and packet number 0, the nonce is the IV itself.
    assert_eq!(
        seal_ping("6b26114b9cba2b63a9e8dd4f", PathId(3), 54_321),
        seal_ping("6b2611489cba2b63a9e8097e", PathId(0), 0)
    );
}

/// More connections than the cache of expanded keys holds, in an order that evicts and hits.
#[test]
fn compact_keys_agree_with_those_of_rustls() {
    let standard = TLS13_AES_128_GCM_SHA256
        .tls13()
        .unwrap()
        .quic_suite()
        .unwrap();
    let compact = AES_128_GCM_SUITE.quic_suite().unwrap();
    let connections: Vec<_> = (0..100)
        .map(|index| {
            [standard, compact].map(|suite| {
                suite
                    .keys(&[index], rustls::Side::Client, Version::V1)
                    .local
            })
        })
        .collect();
    for number in 0..1000 {
        let (keys, path) = (
            &connections[number as usize * 7 / 10 % 100],
            PathId(number as u32 % 5),
        );
        let [mut expected, actual] = keys.each_ref().map(|keys| {
            let mut packet = [0x01; 40];
            let layout = write_short_header(
                &mut packet,
                &ConnectionId::EMPTY,
                false,
                number,
                1 + number as usize % 4,
            );
            seal_packet(
                &*keys.header,
                &*keys.packet,
                &mut packet,
                layout,
                path,
                number,
            );
            packet
        });
        assert_eq!(actual, expected);
        let opened = unprotect_header(&*keys[1].header, &mut expected, 1, number).unwrap();
        assert!(decrypt_payload(
            &*keys[1].packet,
            &mut expected,
            path,
            &opened
        ));
    }
}

#[test]
fn altered_or_truncated_packets_are_undecryptable_and_keep_their_last_16_bytes() {
    let original = decode_hex(include_str!("rfc9001/server_packet.hex"));
    let keys = HandshakeKeys::new_initial(&decode_id(ORIGINAL_ID), Side::Client);
    for index in 0..original.len() {
        let mut altered = original.clone();
        altered[index] ^= 0x04;
        for mut packet in [altered, original[..index].to_vec()] {
            let tail = packet.last_chunk::<16>().copied();
            assert_eq!(keys.open(&mut packet, 18, 0), Err(OpenError::Undecryptable));
            assert_eq!(packet.last_chunk::<16>().copied(), tail);
        }
    }
}

#[test]
fn reserved_bits_in_an_authentic_packet_are_a_protocol_violation() {
    let id = decode_id(ORIGINAL_ID);
    let mut packet = [0; 64];
    let layout = write_long_header(&mut packet, None, &id, &id, 0, 1);
    packet[0] |= 0x08;
    HandshakeKeys::new_initial(&id, Side::Client).seal(&mut packet, layout, 0);
    let result = HandshakeKeys::new_initial(&id, Side::Server).open(
        &mut packet,
        layout.packet_number_offset,
        0,
    );
    assert!(
        matches!(result, Err(OpenError::Fatal(error)) if error.code == ErrorCode::PROTOCOL_VIOLATION)
    );
}
