//! The steps of packet protection that all encryption levels share (RFC 9001 section 5).

use std::ops::Range;

use rustls::quic::{HeaderProtectionKey, PacketKey};

use crate::wire::{HeaderLayout, LONG_HEADER_BIT, expand_packet_number};
use crate::{ErrorCode, PathId, TransportError};

/// The length of the authentication tag that ends each protected packet.
pub const TAG_LENGTH: usize = 16;
/// The largest short header and the authentication tag.
pub(crate) const SHORT_PACKET_OVERHEAD: usize = 1 + 20 + 4 + TAG_LENGTH;

const MAX_PACKET_NUMBER_LENGTH: usize = 4;
const SAMPLE_LENGTH: usize = 16;

/// A packet that was authenticated and decrypted in place.
#[derive(Clone, Debug, Eq, PartialEq)]
pub struct Opened {
    /// The full packet number.
    pub number: u64,
    /// Where the frames are in the packet.
    pub payload: Range<usize>,
}

/// Why a packet was not opened.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum OpenError {
    /// The packet is not authentic. Its last 16 bytes are unchanged, so that the caller can
    /// compare them with stateless reset tokens; the others are unspecified.
    Undecryptable,
    /// The connection must be closed.
    Fatal(TransportError),
}

/// Encrypts `packet`, which ends in `TAG_LENGTH` spare bytes, and protects its header.
#[inline]
pub(super) fn seal_packet(
    header_key: &dyn HeaderProtectionKey,
    packet_key: &dyn PacketKey,
    packet: &mut [u8],
    layout: HeaderLayout,
    path: PathId,
    number: u64,
) {
    let (header, body) = packet.split_at_mut(layout.length);
    let (payload, tag) = body.split_at_mut(body.len() - TAG_LENGTH);
    let computed_tag = packet_key
        .encrypt_in_place_for_path(path.0, number, header, payload)
        .expect("the crypto provider supports multipath nonces");
    tag.copy_from_slice(computed_tag.as_ref());

    let (first_byte, number_bytes, sample) =
        split_for_header_protection(packet, layout.packet_number_offset)
            .expect("packet number and payload are at least 4 bytes long");
    header_key
        .encrypt_in_place(sample, first_byte, number_bytes)
        .expect("every cipher suite takes a 16-byte sample");
}

/// Removes header protection. The result describes a packet that is not yet authenticated.
#[inline]
pub(super) fn unprotect_header(
    key: &dyn HeaderProtectionKey,
    packet: &mut [u8],
    packet_number_offset: usize,
    expected_number: u64,
) -> Option<Opened> {
    let (first_byte, number_bytes, sample) =
        split_for_header_protection(packet, packet_number_offset)?;
    key.decrypt_in_place(sample, first_byte, number_bytes)
        .ok()?;
    let number_length = usize::from(*first_byte & 0x03) + 1;
    Some(Opened {
        number: expand_packet_number(&number_bytes[..number_length], expected_number),
        payload: packet_number_offset + number_length..packet.len() - TAG_LENGTH,
    })
}

/// Decrypts the payload after `unprotect_header`, and gives whether the packet is authentic.
#[inline]
pub(super) fn decrypt_payload(
    key: &dyn PacketKey,
    packet: &mut [u8],
    path: PathId,
    opened: &Opened,
) -> bool {
    let (header, body) = packet.split_at_mut(opened.payload.start);
    key.decrypt_in_place_for_path(path.0, opened.number, header, body)
        .is_ok()
}

/// Only for an authenticated packet (RFC 9000 sections 17.2 and 17.3.1).
pub(super) fn check_reserved_bits(first_byte: u8) -> Result<(), OpenError> {
    let mask = if first_byte & LONG_HEADER_BIT == 0 {
        0x18
    } else {
        0x0c
    };
    if first_byte & mask != 0 {
        let error = ErrorCode::PROTOCOL_VIOLATION.with_reason("reserved header bits are set");
        return Err(OpenError::Fatal(error));
    }
    Ok(())
}

/// The first byte, the four bytes that may hold the packet number, and the sample (section 5.4.2).
fn split_for_header_protection(
    packet: &mut [u8],
    packet_number_offset: usize,
) -> Option<(&mut u8, &mut [u8], &[u8])> {
    let (header, rest) = packet.split_at_mut_checked(packet_number_offset)?;
    let (number_bytes, rest) = rest.split_at_mut_checked(MAX_PACKET_NUMBER_LENGTH)?;
    Some((
        header.first_mut()?,
        number_bytes,
        rest.get(..SAMPLE_LENGTH)?,
    ))
}
