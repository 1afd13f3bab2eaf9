//! Packet protection, the TLS handshake and address validation tokens (RFC 9001).

mod application_keys;
mod compact_keys;
mod handshake_keys;
mod level;
mod mac;
mod protection;
mod retry;
mod sealing_key;
mod token;

pub use application_keys::ApplicationKeys;
pub(crate) use compact_keys::AES_128_GCM_SUITE;
pub use handshake_keys::HandshakeKeys;
pub use level::Level;
pub(crate) use mac::MacKey;
pub use mac::derive_key;
pub(crate) use protection::SHORT_PACKET_OVERHEAD;
pub use protection::{OpenError, Opened, TAG_LENGTH};
pub use retry::{verify_retry, write_retry};
pub(crate) use sealing_key::SealingKey;
pub use token::{TokenKey, TokenStatus};

#[cfg(test)]
mod tests;
