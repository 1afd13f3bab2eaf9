//! Locally issued connection IDs, which are computed and never stored.
//!
//! ```text
//! | QUIC-LB first octet | AES(node 2, slot 3, serial 5, path 3, sequence 3) | steering byte |
//! ```
//!
//! This is the single-pass encryption of QUIC-LB with a 2-byte server ID and a 14-byte nonce.
//! `journal/connection-id-layout.md` gives the reasons.

mod half_siphash;
mod socket_filter;
mod steering;

use aes::Aes128;
use aes::cipher::{BlockCipherDecrypt, BlockCipherEncrypt, KeyInit};

pub use socket_filter::FilterInstruction;
pub use steering::Steering;

use crate::crypto::{MacKey, derive_key};
use crate::wire::{ConnectionId, ResetToken};
use crate::{ConnectionHandle, PathId};

/// The length of every ID that an endpoint issues.
pub const LOCAL_ID_LENGTH: usize = 18;
/// The largest connection slot that an ID can hold.
pub const MAX_SLOT: u32 = (1 << 24) - 1;
/// The bits of a connection's serial number that an ID holds.
pub const SERIAL_MASK: u64 = (1 << 40) - 1;
/// The largest path ID that an ID can hold.
pub const MAX_LOCAL_PATH_ID: u32 = (1 << 24) - 1;
/// The largest sequence number that an ID can hold.
pub const MAX_LOCAL_SEQUENCE: u64 = (1 << 24) - 1;

/// Configuration 0, and the length of the rest (QUIC-LB, "First CID octet").
const FIRST_OCTET: u8 = LOCAL_ID_LENGTH as u8 - 1;
const NODE_SHIFT: u32 = 112;
const SLOT_SHIFT: u32 = 88;
const SERIAL_SHIFT: u32 = 48;
const PATH_SHIFT: u32 = 24;

/// What a local connection ID says.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct LocalId {
    /// The connection.
    pub handle: ConnectionHandle,
    /// The path that the ID was issued for.
    pub path: PathId,
    /// Its sequence number on that path.
    pub sequence: u64,
}

/// Converts between connection IDs and their meaning, for one worker.
#[derive(Clone)]
pub struct IdCodec {
    cipher: Aes128,
    reset_key: MacKey,
    node_id: u16,
    /// That of the process which this one has replaced, if it was another.
    previous_node_id: Option<u16>,
    steering: Steering,
    /// The index of the socket that the IDs select.
    socket_index: u16,
}

impl IdCodec {
    /// The codec of a worker. Without a `load_balancer_key`, one is derived from `secret`.
    pub fn new(
        secret: &[u8; 32],
        load_balancer_key: Option<[u8; 16]>,
        node_id: u16,
        steering: Steering,
        worker_index: u16,
    ) -> Self {
        let key = load_balancer_key.unwrap_or_else(|| derive_key(secret, b"connection ID"));
        Self {
            cipher: Aes128::new(&key.into()),
            reset_key: MacKey::new(&derive_key::<32>(secret, b"stateless reset")),
            node_id,
            previous_node_id: None,
            steering,
            socket_index: worker_index,
        }
    }

    /// The codec of a client, which is one worker behind no load balancer.
    pub fn for_client(secret: &[u8; 32]) -> Self {
        Self::new(secret, None, 0, Steering::new(secret, 1), 0)
    }

    /// A copy whose IDs select the worker's feed queue, unless the steering byte has no value left for it.
    pub(crate) fn create_feed_codec(&self) -> Option<Self> {
        let socket_index = self.socket_index + self.steering.worker_count();
        (socket_index < Steering::MAX_WORKER_COUNT).then(|| Self {
            socket_index,
            ..self.clone()
        })
    }

    /// Makes the reset tokens depend on `name` as well as on the secret.
    pub(crate) fn bind_reset_tokens(&mut self, name: &[u8]) {
        self.reset_key = MacKey::new(&self.reset_key.compute_mac::<32>(name));
    }

    pub(crate) fn set_previous_node_id(&mut self, node_id: u16) {
        self.previous_node_id = Some(node_id).filter(|node_id| *node_id != self.node_id);
    }

    /// The ID for `id`, steered to this worker. Each field is cut to its limit's width.
    pub fn encode(&self, id: LocalId) -> ConnectionId {
        let plaintext = u128::from(self.node_id) << NODE_SHIFT
            | u128::from(id.handle.slot & MAX_SLOT) << SLOT_SHIFT
            | u128::from(id.handle.serial & SERIAL_MASK) << SERIAL_SHIFT
            | u128::from(id.path.0 & MAX_LOCAL_PATH_ID) << PATH_SHIFT
            | u128::from(id.sequence & MAX_LOCAL_SEQUENCE);
        let mut block = plaintext.to_be_bytes().into();
        self.cipher.encrypt_block(&mut block);
        let mut bytes = [FIRST_OCTET; LOCAL_ID_LENGTH];
        bytes[1..17].copy_from_slice(&block);
        self.steering
            .set_steering_byte(&mut bytes, self.socket_index);
        ConnectionId::new(&bytes).expect("18 bytes fit in a connection ID")
    }

    /// The meaning of `id`, if it has this node's format. The steering byte is not checked, and
    /// a random ID passes once in 65,536 tries: the caller compares the serial number.
    #[inline]
    pub fn decode(&self, id: &ConnectionId) -> Option<LocalId> {
        self.decode_bytes((&**id).try_into().ok()?)
    }

    /// Like [`decode`](Self::decode).
    #[inline]
    pub fn decode_bytes(&self, id: &[u8; LOCAL_ID_LENGTH]) -> Option<LocalId> {
        self.decode_for_node(id, self.node_id)
    }

    /// Like [`decode`](Self::decode), for an ID with `previous_node_id`.
    pub(crate) fn decode_previous_id(&self, id: &ConnectionId) -> Option<LocalId> {
        self.decode_for_node((&**id).try_into().ok()?, self.previous_node_id?)
    }

    #[inline]
    fn decode_for_node(&self, id: &[u8; LOCAL_ID_LENGTH], node_id: u16) -> Option<LocalId> {
        let [FIRST_OCTET, ciphertext @ .., _] = *id else {
            return None;
        };
        let mut block = ciphertext.into();
        self.cipher.decrypt_block(&mut block);
        let plaintext = u128::from_be_bytes(block.into());
        ((plaintext >> NODE_SHIFT) as u16 == node_id).then_some(LocalId {
            handle: ConnectionHandle {
                slot: (plaintext >> SLOT_SHIFT) as u32 & MAX_SLOT,
                serial: (plaintext >> SERIAL_SHIFT) as u64 & SERIAL_MASK,
            },
            path: PathId((plaintext >> PATH_SHIFT) as u32 & MAX_LOCAL_PATH_ID),
            sequence: plaintext as u64 & MAX_LOCAL_SEQUENCE,
        })
    }

    /// The stateless reset token of `id` (RFC 9000 section 10.3.2). It covers the steering byte,
    /// so altering that byte to reach another worker reveals no live token (section 21.11).
    pub fn derive_reset_token(&self, id: &ConnectionId) -> ResetToken {
        ResetToken(self.reset_key.compute_mac(id))
    }
}

#[cfg(test)]
mod tests;
