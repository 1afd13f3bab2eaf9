//! Retry packets and their integrity tag (RFC 9001 section 5.8).

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, Tag, UnboundKey};

use crate::wire::{ConnectionId, RETRY_TAG_LENGTH, write_retry_header};

const KEY: [u8; 16] = *b"\xbe\x0c\x69\x0b\x9f\x66\x57\x5a\x1d\x76\x6b\x54\xe3\x68\xc8\x4e";
const NONCE: [u8; 12] = *b"\x46\x15\x99\xd3\x5d\x63\x2b\xf2\x23\x98\x25\xbb";

/// Writes a Retry packet at the start of `buffer` and gives its length.
pub fn write_retry(
    buffer: &mut [u8],
    destination: &ConnectionId,
    source: &ConnectionId,
    original_destination: &ConnectionId,
    token: &[u8],
) -> usize {
    let length = write_retry_header(buffer, destination, source, token);
    let tag = compute_tag(&buffer[..length], original_destination);
    buffer[length..][..RETRY_TAG_LENGTH].copy_from_slice(tag.as_ref());
    length + RETRY_TAG_LENGTH
}

/// Whether the Retry `packet` answers an Initial sent to `original_destination`.
pub fn verify_retry(packet: &[u8], original_destination: &ConnectionId) -> bool {
    packet
        .split_last_chunk::<RETRY_TAG_LENGTH>()
        .is_some_and(|(header, tag)| compute_tag(header, original_destination).as_ref() == tag)
}

fn compute_tag(header: &[u8], original_destination: &[u8]) -> Tag {
    let pseudo_packet = [
        &[original_destination.len() as u8],
        original_destination,
        header,
    ]
    .concat();
    let nonce = Nonce::assume_unique_for_key(NONCE);
    UnboundKey::new(&AES_128_GCM, &KEY)
        .and_then(|key| {
            LessSafeKey::new(key).seal_in_place_separate_tag(
                nonce,
                Aad::from(pseudo_packet),
                &mut [],
            )
        })
        .expect("the key has 16 bytes and the plaintext is empty")
}
