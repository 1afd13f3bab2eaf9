//! Connection IDs and stateless reset tokens as they appear on the wire.

use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::Deref;

use subtle::ConstantTimeEq;

/// A connection ID of at most 20 bytes (RFC 9000 section 5.1).
#[derive(Clone, Copy, Default, Eq, Hash, PartialEq)]
pub struct ConnectionId {
    length: u8,
    /// Zero beyond `length`, so that the derived comparison is right.
    bytes: [u8; Self::MAX_LENGTH],
}

impl ConnectionId {
    /// The longest ID of QUIC version 1.
    pub const MAX_LENGTH: usize = 20;
    /// The zero-length ID.
    pub const EMPTY: Self = Self {
        length: 0,
        bytes: [0; Self::MAX_LENGTH],
    };

    /// The ID with these `bytes`, or `None` if there are more than 20.
    pub fn new(bytes: &[u8]) -> Option<Self> {
        let mut id = Self::EMPTY;
        id.bytes.get_mut(..bytes.len())?.copy_from_slice(bytes);
        id.length = bytes.len() as u8;
        Some(id)
    }
}

impl Deref for ConnectionId {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }
}

impl fmt::Debug for ConnectionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.iter()
            .try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

/// A stateless reset token. Comparison takes constant time (RFC 9000 section 10.3.1).
#[derive(Clone, Copy, Debug, Eq)]
pub struct ResetToken(pub [u8; 16]);

impl PartialEq for ResetToken {
    fn eq(&self, other: &Self) -> bool {
        let [left, right] = [self.0, other.0].map(u128::from_ne_bytes);
        left.ct_eq(&right).into()
    }
}

impl Hash for ResetToken {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.0.hash(state);
    }
}
