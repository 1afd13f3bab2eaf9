//! Receipts on the reverse direction of a bidirectional stream.

use crate::receipt::{RECEIPT_LENGTH, ReceiptDecoder, ReceiptError, encode_receipt};
use crate::{RecvStream, SendStream, WriteError};

/// Tells the sender of a stream how much of it has been saved.
#[derive(Debug)]
pub struct ReceiptSender {
    stream: SendStream,
    receipt: [u8; RECEIPT_LENGTH],
    /// How much of `receipt` is written; less than all after a cancelled `send`.
    written_length: usize,
}

impl ReceiptSender {
    /// `stream` is the sending half of the stream whose data is being saved.
    pub fn new(stream: SendStream) -> Self {
        Self {
            stream,
            receipt: [0; RECEIPT_LENGTH],
            written_length: RECEIPT_LENGTH,
        }
    }

    /// Reports that every byte below `saved_offset` is saved. Offsets must not decrease. Cancel-safe.
    pub async fn send(&mut self, saved_offset: u64) -> Result<(), WriteError> {
        self.flush_receipt().await?;
        (self.receipt, self.written_length) = (encode_receipt(saved_offset), 0);
        self.flush_receipt().await
    }

    /// Ends the receipts, and waits until the peer's transport has them.
    pub async fn finish(mut self) -> Result<(), WriteError> {
        self.flush_receipt().await?;
        self.stream.finish()?;
        self.stream.finished().await
    }

    /// The stream.
    pub fn into_inner(self) -> SendStream {
        self.stream
    }

    async fn flush_receipt(&mut self) -> Result<(), WriteError> {
        while self.written_length < RECEIPT_LENGTH {
            self.written_length += self
                .stream
                .write(&self.receipt[self.written_length..])
                .await?;
        }
        Ok(())
    }
}

/// Learns how much of a stream its receiver has saved.
///
/// Keep data until it is saved. After an error, send it again from
/// [`saved_offset`](Self::saved_offset) on a new stream.
#[derive(Debug)]
pub struct ReceiptReader {
    stream: RecvStream,
    decoder: ReceiptDecoder,
}

impl ReceiptReader {
    /// `stream` is the receiving half of the stream whose data is being saved.
    pub fn new(stream: RecvStream) -> Self {
        Self {
            stream,
            decoder: ReceiptDecoder::default(),
        }
    }

    /// Waits for the saved offset to grow and returns it, or `None` after the last receipt. Cancel-safe.
    pub async fn next(&mut self) -> Result<Option<u64>, ReceiptError> {
        let previous_offset = self.saved_offset();
        while self.saved_offset() == previous_offset {
            match self
                .stream
                .read_with(|bytes| self.decoder.push(bytes))
                .await?
            {
                Some(result) => result?,
                None => return self.decoder.finish().map(|()| None),
            }
        }
        Ok(Some(self.saved_offset()))
    }

    /// The offset in the latest receipt that has been read, or 0.
    pub fn saved_offset(&self) -> u64 {
        self.decoder.saved_offset()
    }

    /// Reads receipts until every byte below `offset` is saved. Cancel-safe.
    pub async fn wait_until_saved(&mut self, offset: u64) -> Result<(), ReceiptError> {
        while self.saved_offset() < offset {
            if self.next().await?.is_none() {
                return Err(ReceiptError::Incomplete {
                    saved_offset: self.saved_offset(),
                    expected_offset: offset,
                });
            }
        }
        Ok(())
    }
}
