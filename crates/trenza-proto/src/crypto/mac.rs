//! HMAC-SHA-256, for our derived keys and tokens and for the TLS key schedule.
//!
//! A handshake computes about 80 of them. aws-lc spends more on initializing and erasing its
//! context than on hashing (`journal/handshake-cost.md`).

use hmac::{Hmac, KeyInit, Mac};
use rustls::crypto::hmac::{Key, Tag};
use sha2::Sha256;

const MAC_LENGTH: usize = 32;

/// A key whose two padded blocks are already hashed.
#[derive(Clone)]
pub(crate) struct MacKey(Hmac<Sha256>);

impl MacKey {
    pub(crate) fn new(key: &[u8]) -> Self {
        Self(Hmac::new_from_slice(key).expect("HMAC takes a key of any length"))
    }

    /// The first `N` bytes, at most 32, of the HMAC of `message`.
    pub(crate) fn compute_mac<const N: usize>(&self, message: &[u8]) -> [u8; N] {
        let tag = self.0.clone().chain_update(message).finalize();
        std::array::from_fn(|index| tag.as_bytes()[index])
    }
}

impl Key for MacKey {
    fn sign_concat(&self, first: &[u8], middle: &[&[u8]], last: &[u8]) -> Tag {
        let mut mac = self.0.clone();
        mac.update(first);
        middle.iter().for_each(|part| mac.update(part));
        mac.update(last);
        Tag::new(mac.finalize().as_bytes())
    }

    fn tag_len(&self) -> usize {
        MAC_LENGTH
    }
}

pub(super) struct HmacSha256;

impl rustls::crypto::hmac::Hmac for HmacSha256 {
    fn with_key(&self, key: &[u8]) -> Box<dyn Key> {
        Box::new(MacKey::new(key))
    }

    fn hash_output_len(&self) -> usize {
        MAC_LENGTH
    }
}

/// The key of `N` bytes, at most 32, that `secret` gives for the purpose named by `label`.
pub fn derive_key<const N: usize>(secret: &[u8; 32], label: &[u8]) -> [u8; N] {
    MacKey::new(secret).compute_mac(label)
}
