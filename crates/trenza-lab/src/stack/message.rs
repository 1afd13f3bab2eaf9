//! The messages that every workload sends, and their verification.
//!
//! A message is a header (flow, sequence number and total length, each a little-endian `u32`)
//! followed by pseudorandom bytes that depend on the whole header.

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use trenza_emulator::derive_seed;

use crate::workload::content::{fill_content, find_mismatch};

/// Bytes of a [`Header`], and the length of the shortest message.
pub const HEADER_LENGTH: usize = 12;
const BULK_MESSAGE_LENGTH: u32 = 256 << 10;
const MAX_BUFFER_LENGTH: usize = 64 << 10;

/// Identifies a message and determines its content.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Header {
    /// Which sequence of messages this one belongs to.
    pub flow: u32,
    /// Position in the flow.
    pub sequence: u32,
    /// Length with the header.
    pub length: u32,
}

impl Header {
    /// Replaces the content of `buffer` with this message.
    pub fn encode_into(self, buffer: &mut Vec<u8>) {
        buffer.resize(self.length as usize, 0);
        let (header, body) = buffer.split_at_mut(HEADER_LENGTH);
        header.copy_from_slice(
            [self.flow, self.sequence, self.length]
                .map(u32::to_le_bytes)
                .as_flattened(),
        );
        fill_content(self.derive_key(), 0, body);
    }

    fn decode(bytes: [[u8; 4]; 3]) -> Self {
        let [flow, sequence, length] = bytes.map(u32::from_le_bytes);
        Self {
            flow,
            sequence,
            length,
        }
    }

    fn derive_key(self) -> u64 {
        derive_seed(
            u64::from(self.flow) << 32 | u64::from(self.sequence),
            self.length.into(),
        )
    }
}

/// Writes large messages of `flow` as fast as the stream takes them, until it fails.
pub async fn send_bulk(mut stream: impl AsyncWrite + Unpin, flow: u32) -> std::io::Result<()> {
    let mut message = Vec::new();
    for sequence in 0.. {
        Header {
            flow,
            sequence,
            length: BULK_MESSAGE_LENGTH,
        }
        .encode_into(&mut message);
        stream.write_all(&message).await?;
    }
    Ok(())
}

/// Verified bytes that the application has just read.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    /// The message that they belong to.
    pub header: Header,
    /// Their count.
    pub byte_count: usize,
    /// Whether they complete the message.
    pub is_complete: bool,
}

/// Bytes arrived that were not sent, or not in that order.
#[derive(Debug, thiserror::Error)]
#[error("message {header:?} is altered or out of order at offset {offset}")]
pub struct IntegrityError {
    header: Header,
    offset: usize,
}

/// Reads and verifies messages until the stream ends or fails. Only a flow for which `may_skip`
/// holds may leave out sequence numbers, or start with another than 0.
pub async fn receive_messages(
    mut stream: impl AsyncRead + Unpin,
    may_skip: impl Fn(u32) -> bool,
    mut record_progress: impl FnMut(Progress),
) -> Result<(), IntegrityError> {
    let mut buffer = Vec::new();
    let mut previous: Option<Header> = None;
    let mut header_bytes = [[0; 4]; 3];
    while stream
        .read_exact(header_bytes.as_flattened_mut())
        .await
        .is_ok()
    {
        let header = Header::decode(header_bytes);
        let expected_sequence = previous.map_or(0, |previous| previous.sequence + 1);
        let is_in_order = header.sequence == expected_sequence
            || (header.sequence > expected_sequence && may_skip(header.flow));
        let is_same_flow = previous.is_none_or(|previous| previous.flow == header.flow);
        let body_length = (header.length as usize).checked_sub(HEADER_LENGTH);
        let Some(body_length) = body_length.filter(|_| is_in_order && is_same_flow) else {
            return Err(IntegrityError { header, offset: 0 });
        };
        previous = Some(header);
        buffer.resize(body_length.min(MAX_BUFFER_LENGTH), 0);
        let (key, mut offset, mut unreported_bytes) = (header.derive_key(), 0, HEADER_LENGTH);
        while offset < body_length {
            let limit = buffer.len().min(body_length - offset);
            let Ok(length @ 1..) = stream.read(&mut buffer[..limit]).await else {
                return Ok(());
            };
            if find_mismatch(key, offset as u64, &buffer[..length]).is_some() {
                return Err(IntegrityError { header, offset });
            }
            offset += length;
            let byte_count = length + std::mem::take(&mut unreported_bytes);
            record_progress(Progress {
                header,
                byte_count,
                is_complete: offset == body_length,
            });
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn encode_messages(sequences: &[u32]) -> Vec<u8> {
        let encode = |&sequence| {
            let mut message = Vec::new();
            Header {
                flow: 3,
                sequence,
                length: 100_003,
            }
            .encode_into(&mut message);
            message
        };
        sequences.iter().flat_map(encode).collect()
    }

    async fn count_complete(bytes: &[u8], may_skip: bool) -> Option<usize> {
        let mut count = 0;
        let record = |progress: Progress| count += usize::from(progress.is_complete);
        receive_messages(bytes, |_| may_skip, record)
            .await
            .ok()
            .map(|()| count)
    }

    #[tokio::test]
    async fn truncated_message_is_not_complete() {
        let bytes = encode_messages(&[0, 1, 2]);
        assert_eq!(count_complete(&bytes, false).await, Some(3));
        assert_eq!(
            count_complete(&bytes[..bytes.len() - 1], false).await,
            Some(2)
        );
    }

    #[tokio::test]
    async fn inverted_bit_is_detected() {
        for index in [0, 5, 8, HEADER_LENGTH, 70_001, 200_005] {
            let mut bytes = encode_messages(&[0, 1]);
            bytes[index] ^= 1;
            assert_eq!(count_complete(&bytes, false).await, None, "index {index}");
        }
    }

    #[tokio::test]
    async fn missing_and_repeated_messages_are_detected() {
        assert_eq!(count_complete(&encode_messages(&[0, 2]), false).await, None);
        assert_eq!(
            count_complete(&encode_messages(&[1, 3]), true).await,
            Some(2)
        );
        assert_eq!(count_complete(&encode_messages(&[1, 1]), true).await, None);
    }
}
