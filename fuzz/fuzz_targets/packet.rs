//! A datagram on its way through steering, header parsing, ID decoding and decryption.

#![no_main]

use std::sync::LazyLock;

use trenza_proto::connection_id::{IdCodec, LOCAL_ID_LENGTH};
use trenza_proto::crypto::{HandshakeKeys, verify_retry};
use trenza_proto::wire::{Header, parse_packet, write_version_negotiation};
use trenza_proto::{Side, Steering};

static STEERING: LazyLock<Steering> = LazyLock::new(|| Steering::new(&[1; 32], 6));
static CODEC: LazyLock<IdCodec> =
    LazyLock::new(|| IdCodec::new(&[1; 32], None, 1, STEERING.clone(), 0));

libfuzzer_sys::fuzz_target!(|datagram: &[u8]| {
    assert!(STEERING.select_worker(datagram) < Some(6));
    let mut remainder = &mut datagram.to_vec()[..];
    while let Some(parsed) = parse_packet(remainder, LOCAL_ID_LENGTH) {
        let packet = remainder.split_off_mut(..parsed.length).unwrap();
        assert!(!packet.is_empty());
        match parsed.header {
            Header::Initial { destination, .. } | Header::Handshake { destination, .. } => {
                let keys = HandshakeKeys::new_initial(&destination, Side::Server);
                _ = keys.open(packet, parsed.packet_number_offset, 0);
            }
            Header::Short { destination } => {
                if let Some(id) = CODEC.decode(&destination) {
                    assert_eq!(CODEC.encode(id)[..17], destination[..17]);
                }
            }
            Header::Retry { source, token, .. } => {
                assert!(!packet[token].is_empty());
                verify_retry(packet, &source);
            }
            Header::UnknownVersion {
                destination,
                source,
            } => {
                write_version_negotiation(&mut [0; 521], &packet[destination], &packet[source], 0);
            }
            Header::VersionNegotiation { .. } | Header::ZeroRtt => {}
        }
    }
});
