use super::*;

#[test]
fn packet_numbers_match_rfc9000_appendices_a2_and_a3() {
    assert_eq!(packet_number_length(0xac5c02, Some(0xabe8b3)), 2);
    assert_eq!(packet_number_length(0xace8fe, Some(0xabe8b3)), 3);
    assert_eq!(
        expand_packet_number(&[0x9b, 0x32], 0xa82f_30eb),
        0xa82f_9b32
    );
}

#[test]
fn invalid_headers_are_discarded() {
    for (reason, datagram) in [
        ("short header without the fixed bit", "00010203040506070809"),
        ("long header without the fixed bit", "a000000001000001ff"),
        ("Length beyond the datagram", "e000000001000002ff"),
        (
            "21-byte ID",
            "e000000001150000000000000000000000000000000000000000000001ff",
        ),
        (
            "Retry without a token",
            "f000000001000000000000000000000000000000000000",
        ),
        ("no versions", "80000000000000"),
        ("truncated version", "800000000000000000000200"),
    ] {
        assert_eq!(
            parse_packet(&hex::decode(datagram).unwrap(), 4),
            None,
            "{reason}"
        );
    }
}

proptest! {
    #[test]
    fn packet_numbers_survive_truncation(acknowledged in 0..1u64 << 61, distance in 1..1u64 << 31, shift in 0..31u32, received: prop::sample::Index) {
        let distance = (distance >> shift).max(1);
        let number = acknowledged + distance;
        let length = packet_number_length(number, Some(acknowledged));
        let expected = acknowledged + 1 + received.index(distance as usize) as u64;
        prop_assert_eq!(expand_packet_number(&number.to_be_bytes()[8 - length..], expected), number);
    }

    #[test]
    fn short_headers_round_trip(destination in generate_id(0), key_phase: bool, number_length in 1..=4usize) {
        let mut packet = [0; 64];
        let layout = write_short_header(&mut packet, &destination, key_phase, 9, number_length);
        let expected = ParsedPacket { header: Header::Short { destination }, packet_number_offset: layout.packet_number_offset, length: 64 };
        prop_assert_eq!(parse_packet(&packet, destination.len()), Some(expected));
        prop_assert_eq!(layout.length, 1 + destination.len() + number_length);
    }

    #[test]
    fn version_negotiation_swaps_the_ids(destination in generate_id(0), source in generate_id(0), random: u8) {
        let mut packet = [0; 64];
        let length = write_version_negotiation(&mut packet, &source, &destination, random);
        let expected = Header::VersionNegotiation { destination, source, offers_version_1: true };
        prop_assert_eq!(parse_packet(&packet[..length], 18).unwrap().header, expected);
    }

    #[test]
    fn parsed_positions_lie_within_the_datagram(first_byte: u8, version in 0..3u8, rest in vec(prop_oneof![0..8u8, any::<u8>()], 0..80)) {
        let datagram = [&[first_byte, 0, 0, 0, version], &rest[..]].concat();
        if let Some(packet) = parse_packet(&datagram, 18) {
            prop_assert!(0 < packet.packet_number_offset && packet.packet_number_offset <= packet.length && packet.length <= datagram.len());
            if let Header::Initial { token: range, .. } | Header::Retry { token: range, .. } | Header::UnknownVersion { source: range, .. } = packet.header {
                prop_assert!(datagram[..packet.length].get(range).is_some());
            }
        }
    }
}
