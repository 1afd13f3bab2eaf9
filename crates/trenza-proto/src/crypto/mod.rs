//! Packet protection, the TLS handshake and address validation tokens (RFC 9001).

mod application_keys;
mod compact_keys;
mod handshake_keys;
mod protection;
mod retry;
mod sealing_key;
mod session;
mod token;

use aws_lc_rs::hmac;

pub use application_keys::ApplicationKeys;
pub(crate) use compact_keys::AES_128_GCM_SUITE;
pub use handshake_keys::HandshakeKeys;
pub use protection::{OpenError, Opened, TAG_LENGTH};
pub use retry::{verify_retry, write_retry};
pub(crate) use sealing_key::SealingKey;
pub use session::{Level, TlsOutput, TlsSession};
pub use token::{TokenKey, TokenStatus};

/// The key of `N` bytes, at most 32, that `secret` gives for the purpose named by `label`.
pub(crate) fn derive_key<const N: usize>(secret: &[u8; 32], label: &[u8]) -> [u8; N] {
    compute_mac(&hmac::Key::new(hmac::HMAC_SHA256, secret), label)
}

/// The first `N` bytes of the HMAC of `message`.
pub(crate) fn compute_mac<const N: usize>(key: &hmac::Key, message: &[u8]) -> [u8; N] {
    let tag = hmac::sign(key, message);
    std::array::from_fn(|index| tag.as_ref()[index])
}

#[cfg(test)]
mod tests;
