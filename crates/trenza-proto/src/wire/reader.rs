//! A cursor over received bytes.

use std::ops::Range;

use super::ConnectionId;

/// Reads fields from the front of a slice. Every method gives `None` if the field is truncated.
#[derive(Clone, Debug)]
pub(crate) struct Reader<'a> {
    remainder: &'a [u8],
    total_length: usize,
}

impl<'a> Reader<'a> {
    pub(crate) fn new(bytes: &'a [u8]) -> Self {
        Self {
            remainder: bytes,
            total_length: bytes.len(),
        }
    }

    pub(crate) fn position(&self) -> usize {
        self.total_length - self.remainder.len()
    }

    pub(crate) fn remainder(&self) -> &'a [u8] {
        self.remainder
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.remainder.is_empty()
    }

    pub(crate) fn read_remainder(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.remainder)
    }

    pub(crate) fn read_slice(&mut self, length: usize) -> Option<&'a [u8]> {
        self.remainder.split_off(..length)
    }

    pub(crate) fn read_array<const N: usize>(&mut self) -> Option<[u8; N]> {
        self.read_slice(N)?.try_into().ok()
    }

    pub(crate) fn read_u8(&mut self) -> Option<u8> {
        self.remainder.split_off_first().copied()
    }

    pub(crate) fn read_u64(&mut self) -> Option<u64> {
        self.read_array().map(u64::from_be_bytes)
    }

    /// RFC 9000 section 16.
    #[inline]
    pub(crate) fn read_varint(&mut self) -> Option<u64> {
        Some(match self.remainder.first()? >> 6 {
            0 => u64::from(self.read_u8()?),
            1 => u64::from(u16::from_be_bytes(self.read_array()?) & (u16::MAX >> 2)),
            2 => u64::from(u32::from_be_bytes(self.read_array()?) & (u32::MAX >> 2)),
            _ => self.read_u64()? & (u64::MAX >> 2),
        })
    }

    /// Bytes preceded by their length as a variable-length integer.
    pub(crate) fn read_prefixed(&mut self) -> Option<&'a [u8]> {
        let length = self.read_varint()?;
        self.read_slice(length.try_into().ok()?)
    }

    /// Skips `length` bytes and gives their position.
    pub(crate) fn read_range(&mut self, length: u64) -> Option<Range<usize>> {
        let start = self.position();
        self.read_slice(length.try_into().ok()?)?;
        Some(start..self.position())
    }

    /// An ID preceded by its length in one byte; also `None` if that exceeds 20.
    pub(crate) fn read_connection_id(&mut self) -> Option<ConnectionId> {
        let length = self.read_u8()?;
        ConnectionId::new(self.read_slice(length.into())?)
    }
}
