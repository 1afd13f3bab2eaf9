//! A cursor over a packet under construction.

use super::MAX_VARINT;

/// The number of bytes that `value` takes as a variable-length integer (RFC 9000 section 16).
pub const fn varint_length(value: u64) -> usize {
    match value {
        0..0x40 => 1,
        0x40..0x4000 => 2,
        0x4000..0x4000_0000 => 4,
        _ => 8,
    }
}

/// Appends to a caller's buffer. Methods that return no `bool` or `Option` panic past its end.
#[derive(Debug)]
pub struct Writer<'a> {
    buffer: &'a mut [u8],
    position: usize,
}

impl<'a> Writer<'a> {
    /// A writer at the start of `buffer`.
    pub fn new(buffer: &'a mut [u8]) -> Self {
        Self {
            buffer,
            position: 0,
        }
    }

    /// The number of bytes written.
    pub fn position(&self) -> usize {
        self.position
    }

    /// The number of bytes that still fit.
    pub fn remaining(&self) -> usize {
        self.buffer.len() - self.position
    }

    /// Advances by `length` bytes, which the caller fills.
    #[inline]
    pub fn reserve(&mut self, length: usize) -> &mut [u8] {
        let start = self.position;
        self.position += length;
        &mut self.buffer[start..self.position]
    }

    /// Appends `bytes`.
    #[inline]
    pub fn put_slice(&mut self, bytes: &[u8]) {
        self.reserve(bytes.len()).copy_from_slice(bytes);
    }

    /// Appends `length` PADDING frames.
    pub fn pad(&mut self, length: usize) {
        self.reserve(length).fill(0);
    }

    /// Appends the shortest encoding of `value`, which is limited to [`MAX_VARINT`].
    #[inline]
    pub fn put_varint(&mut self, value: u64) {
        match varint_length(value) {
            1 => self.put_slice(&[value as u8]),
            2 => self.put_slice(&(value as u16 | 0b01 << 14).to_be_bytes()),
            4 => self.put_slice(&(value as u32 | 0b10 << 30).to_be_bytes()),
            _ => self.put_slice(&(value.min(MAX_VARINT) | 0b11 << 62).to_be_bytes()),
        }
    }

    /// Appends `bytes` after their length in one byte, as connection IDs are written.
    pub(crate) fn put_counted(&mut self, bytes: &[u8]) {
        self.put_slice(&[bytes.len() as u8]);
        self.put_slice(bytes);
    }

    /// Appends `integers` and then `slices` if all of them fit, otherwise nothing.
    #[inline]
    pub(super) fn put_fields(&mut self, integers: &[u64], slices: &[&[u8]]) -> bool {
        let slice_length: usize = slices.iter().map(|slice| slice.len()).sum();
        if sum_varint_lengths(integers) + slice_length > self.remaining() {
            return false;
        }
        integers.iter().for_each(|value| self.put_varint(*value));
        slices.iter().for_each(|slice| self.put_slice(slice));
        true
    }
}

pub(super) fn sum_varint_lengths(values: &[u64]) -> usize {
    values.iter().copied().map(varint_length).sum()
}
