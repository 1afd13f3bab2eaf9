//! The header of each stream.

use super::feed::UNKNOWN_ATTEMPT;
use super::{StreamError, Transport};
use crate::plan::FlowId;

/// A header is one big-endian integer of this type.
type Record = u128;

/// Starts every stream that the vehicle opens, and every stream of a frame or file. Through the shipped
/// programs, it starts each TCP connection and each datagram.
#[derive(Clone, Copy)]
pub struct Header {
    pub flow: FlowId,
    /// The number of earlier connections of the flow.
    pub attempt: u32,
    /// The offset in the flow from which the payload is sent.
    pub offset: u64,
}

impl Header {
    pub const LENGTH: usize = size_of::<Record>();

    /// Starts an attachment of a feed, whose offsets the library keeps.
    pub fn for_attachment(flow: FlowId) -> Self {
        Self {
            flow,
            attempt: UNKNOWN_ATTEMPT,
            offset: 0,
        }
    }

    pub fn is_attachment(self) -> bool {
        self.attempt == UNKNOWN_ATTEMPT
    }

    pub fn encode(self) -> Record {
        Record::from(self.flow) << 96 | Record::from(self.attempt) << 64 | Record::from(self.offset)
    }

    pub fn decode(record: Record) -> Self {
        Self {
            flow: (record >> 96) as FlowId,
            attempt: (record >> 64) as u32,
            offset: record as u64,
        }
    }
}

/// A sending half with the header or receipts that flow control has not accepted yet.
pub struct Output<S> {
    pub stream: S,
    pending: Vec<u8>,
}

impl<S> Output<S> {
    pub fn new(stream: S) -> Self {
        Self {
            stream,
            pending: Vec::new(),
        }
    }

    pub fn queue_header(&mut self, header: Header) {
        self.queue_bytes(&header.encode().to_be_bytes());
    }

    pub fn queue_bytes(&mut self, bytes: &[u8]) {
        self.pending.extend(bytes);
    }

    pub fn flush<R>(&mut self, transport: &mut impl Transport<S, R>) -> Result<(), StreamError> {
        while !self.pending.is_empty() {
            let length = transport.write(&mut self.stream, &self.pending)?;
            self.pending.drain(..length);
        }
        Ok(())
    }
}

/// A receiving half with the part of a record that has arrived.
pub struct Input<R> {
    pub stream: R,
    record: [u8; size_of::<Record>()],
    filled: u8,
}

impl<R> Input<R> {
    pub fn new(stream: R) -> Self {
        Self {
            stream,
            record: Default::default(),
            filled: 0,
        }
    }

    /// The next record, or `None` if the stream ends first.
    pub fn read_record<S>(
        &mut self,
        transport: &mut impl Transport<S, R>,
    ) -> Result<Option<Record>, StreamError> {
        while usize::from(self.filled) < self.record.len() {
            let rest = &mut self.record[usize::from(self.filled)..];
            let Some(length) = transport.read(&mut self.stream, rest)? else {
                return Ok(None);
            };
            self.filled += length as u8;
        }
        self.filled = 0;
        Ok(Some(Record::from_be_bytes(self.record)))
    }
}
