//! CRYPTO frames of any encryption level.

use std::ops::Range;

use crate::stream::{ReceiveBuffer, SendBuffer};
use crate::wire::Writer;
use crate::{ErrorCode, TransportError};

/// CRYPTO data may be this far ahead of what TLS has read (RFC 9000 section 7.5).
const MAX_CRYPTO_BUFFER: u64 = 32 << 10;

/// Writes the first pending bytes of `buffer` as a CRYPTO frame, and returns their range.
pub(crate) fn write_crypto_frame(
    buffer: &mut SendBuffer,
    writer: &mut Writer<'_>,
) -> Option<Range<u64>> {
    let pending = buffer.first_pending()?;
    let destination = writer.put_crypto(pending.start, (pending.end - pending.start) as usize)?;
    buffer.take(pending.start, destination);
    Some(pending.start..pending.start + destination.len() as u64)
}

/// Adds a CRYPTO frame to `buffer`, and returns the bytes that have become contiguous.
pub(crate) fn reassemble_crypto(
    buffer: &mut ReceiveBuffer,
    offset: u64,
    data: &[u8],
) -> Result<Vec<u8>, TransportError> {
    let end = offset + data.len() as u64;
    if end > buffer.read_offset() + MAX_CRYPTO_BUFFER || buffer.insert(offset, data).is_err() {
        let reason = format!(
            "CRYPTO data up to offset {end} is too fragmented or over {MAX_CRYPTO_BUFFER} bytes ahead"
        );
        return Err(ErrorCode::CRYPTO_BUFFER_EXCEEDED.with_reason(reason));
    }
    let mut contiguous = Vec::new();
    let mut part = [0; 2048];
    while let length @ 1.. = buffer.read(&mut part) {
        contiguous.extend_from_slice(&part[..length]);
    }
    Ok(contiguous)
}
