//! Protection of Initial and Handshake packets.

use rustls::quic::{Keys, Version};

use super::protection::{check_reserved_bits, decrypt_payload, seal_packet, unprotect_header};
use super::{AES_128_GCM_SUITE, OpenError, Opened};
use crate::wire::{ConnectionId, HeaderLayout};
use crate::{PathId, Side};

/// The keys of the Initial or the Handshake level, for both directions.
pub struct HandshakeKeys(pub(crate) Keys);

impl HandshakeKeys {
    /// The Initial keys of `side` for the ID that the client addressed (RFC 9001 section 5.2).
    pub fn new_initial(client_destination: &ConnectionId, side: Side) -> Self {
        let suite = AES_128_GCM_SUITE
            .quic_suite()
            .expect("the suite supports QUIC");
        let side = match side {
            Side::Client => rustls::Side::Client,
            Side::Server => rustls::Side::Server,
        };
        Self(suite.keys(client_destination, side, Version::V1))
    }

    /// Fills in the Length field and protects `packet`: a long header, a payload and
    /// `TAG_LENGTH` spare bytes. Packet number and payload together take at least 4 bytes.
    pub fn seal(&self, packet: &mut [u8], layout: HeaderLayout, number: u64) {
        let offset = layout.packet_number_offset;
        let length_field = (packet.len() - offset) as u16 | 0b01 << 14;
        packet[offset - 2..offset].copy_from_slice(&length_field.to_be_bytes());
        let keys = &self.0.local;
        seal_packet(
            &*keys.header,
            &*keys.packet,
            packet,
            layout,
            PathId(0),
            number,
        );
    }

    /// Decrypts `packet` in place. `expected_number` is one more than the largest received.
    pub fn open(
        &self,
        packet: &mut [u8],
        packet_number_offset: usize,
        expected_number: u64,
    ) -> Result<Opened, OpenError> {
        let keys = &self.0.remote;
        let opened = unprotect_header(&*keys.header, packet, packet_number_offset, expected_number)
            .filter(|opened| decrypt_payload(&*keys.packet, packet, PathId(0), opened))
            .ok_or(OpenError::Undecryptable)?;
        check_reserved_bits(packet[0])?;
        Ok(opened)
    }
}
