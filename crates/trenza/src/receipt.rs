//! The encoding of receipts, without I/O.
//!
//! A receipt says that the receiving application has saved a stream's bytes up to an offset. It
//! travels on the reverse direction of a bidirectional stream as 8 bytes, big endian.

use thiserror::Error;

/// Bytes in one receipt.
pub const RECEIPT_LENGTH: usize = 8;

/// The receipt for all bytes below `saved_offset`.
pub fn encode_receipt(saved_offset: u64) -> [u8; RECEIPT_LENGTH] {
    saved_offset.to_be_bytes()
}

/// Why no further receipt can be read.
#[derive(Clone, Debug, Eq, Error, PartialEq)]
#[non_exhaustive]
pub enum ReceiptError {
    /// The stream or its connection failed.
    #[error(transparent)]
    Read(#[from] crate::ReadError),
    /// The peer withdrew an earlier receipt.
    #[error("receipt for offset {offset} follows one for offset {saved_offset}")]
    Decreasing {
        /// The offset in the new receipt.
        offset: u64,
        /// The offset in the one before.
        saved_offset: u64,
    },
    /// The stream ended within a receipt.
    #[error("the stream ended after {0} of a receipt's {RECEIPT_LENGTH} bytes")]
    Truncated(usize),
    /// The stream ended before the awaited receipt.
    #[error("the receipts ended at offset {saved_offset}, before offset {expected_offset}")]
    Incomplete {
        /// The offset in the last receipt.
        saved_offset: u64,
        /// The awaited offset.
        expected_offset: u64,
    },
}

/// Follows a stream of receipts, which may arrive in pieces of any size.
#[derive(Clone, Debug, Default)]
pub struct ReceiptDecoder {
    partial: [u8; RECEIPT_LENGTH],
    partial_length: usize,
    saved_offset: u64,
}

impl ReceiptDecoder {
    /// Consumes the stream's next bytes.
    pub fn push(&mut self, bytes: &[u8]) -> Result<(), ReceiptError> {
        for &byte in bytes {
            self.partial[self.partial_length] = byte;
            self.partial_length = (self.partial_length + 1) % RECEIPT_LENGTH;
            if self.partial_length == 0 {
                let (offset, saved_offset) = (u64::from_be_bytes(self.partial), self.saved_offset);
                if offset < saved_offset {
                    return Err(ReceiptError::Decreasing {
                        offset,
                        saved_offset,
                    });
                }
                self.saved_offset = offset;
            }
        }
        Ok(())
    }

    /// The offset in the latest complete receipt, or 0.
    pub fn saved_offset(&self) -> u64 {
        self.saved_offset
    }

    /// Checks that the stream may end here.
    pub fn finish(&self) -> Result<(), ReceiptError> {
        match self.partial_length {
            0 => Ok(()),
            length => Err(ReceiptError::Truncated(length)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipts_count_only_when_complete() {
        let bytes = [encode_receipt(300), encode_receipt(1 << 40)].concat();
        let mut decoder = ReceiptDecoder::default();
        decoder.push(&bytes[..11]).unwrap();
        assert_eq!(decoder.saved_offset(), 300);
        assert_eq!(decoder.finish(), Err(ReceiptError::Truncated(3)));
        decoder.push(&bytes[11..]).unwrap();
        assert_eq!(decoder.saved_offset(), 1 << 40);
        assert_eq!(decoder.finish(), Ok(()));
    }

    #[test]
    fn decreasing_receipt_is_an_error() {
        let mut decoder = ReceiptDecoder::default();
        let result = decoder.push(&[encode_receipt(9), encode_receipt(8)].concat());
        assert_eq!(
            result,
            Err(ReceiptError::Decreasing {
                offset: 8,
                saved_offset: 9
            })
        );
        assert_eq!(decoder.saved_offset(), 9);
    }
}
