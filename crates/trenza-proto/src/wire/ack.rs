//! ACK and PATH_ACK frames (RFC 9000 section 19.3, multipath section 4.1).

use std::ops::Range;

use super::frame_type::{ACK, PATH_ACK};
use super::writer::sum_varint_lengths;
use super::{Reader, Writer, varint_length};
use crate::PathId;

/// A received acknowledgment whose ranges are all valid. ECN counts are skipped.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub struct Ack<'a> {
    /// `None` for an ACK frame.
    pub path: Option<PathId>,
    /// Largest Acknowledged.
    pub largest: u64,
    /// ACK Delay, not yet scaled by `ack_delay_exponent`.
    pub delay: u64,
    pub(super) range_count: u64,
    /// First ACK Range, then `range_count` pairs of Gap and ACK Range Length.
    pub(super) encoded_ranges: &'a [u8],
}

impl<'a> Ack<'a> {
    /// Gives `None` if the frame is truncated or a packet number would be negative.
    pub(super) fn decode(
        reader: &mut Reader<'a>,
        path: Option<PathId>,
        has_ecn: bool,
    ) -> Option<Self> {
        let mut ack = Self {
            path,
            largest: reader.read_varint()?,
            delay: reader.read_varint()?,
            range_count: reader.read_varint()?,
            encoded_ranges: reader.remainder(),
        };
        let mut ranges = ack.ranges();
        for _ in 0..=ack.range_count {
            ranges.next()?;
        }
        ack.encoded_ranges = reader.read_slice(ranges.reader.position())?;
        if has_ecn {
            for _ in 0..3 {
                reader.read_varint()?;
            }
        }
        Some(ack)
    }

    /// The acknowledged packet numbers, in descending order.
    pub fn ranges(&self) -> AckRanges<'a> {
        AckRanges {
            reader: Reader::new(self.encoded_ranges),
            previous: self.largest,
        }
    }
}

/// The iterator of [`Ack::ranges`].
#[derive(Clone, Debug)]
pub struct AckRanges<'a> {
    reader: Reader<'a>,
    /// The start of the previous range; Largest Acknowledged before the first.
    previous: u64,
}

impl Iterator for AckRanges<'_> {
    type Item = Range<u64>;

    /// RFC 9000 section 19.3.1.
    fn next(&mut self) -> Option<Range<u64>> {
        let largest = match self.reader.position() {
            0 => self.previous,
            _ => self.previous.checked_sub(self.reader.read_varint()? + 2)?,
        };
        self.previous = largest.checked_sub(self.reader.read_varint()?)?;
        Some(self.previous..largest + 1)
    }
}

impl Writer<'_> {
    /// Appends an ACK frame, or a PATH_ACK frame for `Some` path, leaving out the oldest `ranges`
    /// that do not fit. Gives false and writes nothing if there is no room for one range.
    ///
    /// `ranges` are descending, not empty and not adjacent.
    pub fn put_ack(
        &mut self,
        path: Option<PathId>,
        delay: u64,
        mut ranges: impl Iterator<Item = Range<u64>> + Clone,
    ) -> bool {
        let Some(first) = ranges.next() else {
            return false;
        };
        let prefix: &[u64] = match path {
            Some(path) => &[PATH_ACK, path.0.into()],
            None => &[ACK],
        };
        let (largest, first_length) = (first.end - 1, first.end - 1 - first.start);
        let pairs = ranges.scan(first.start, |previous_start, range| {
            let gap = std::mem::replace(previous_start, range.start) - range.end - 1;
            Some([gap, range.end - 1 - range.start])
        });

        let mut length =
            sum_varint_lengths(prefix) + sum_varint_lengths(&[largest, delay, first_length]);
        if length >= self.remaining() {
            return false;
        }
        let mut range_count = 0;
        for pair in pairs.clone() {
            length += sum_varint_lengths(&pair);
            if length + varint_length(range_count + 1) > self.remaining() {
                break;
            }
            range_count += 1;
        }

        prefix
            .iter()
            .copied()
            .chain([largest, delay, range_count, first_length])
            .chain(pairs.take(range_count as usize).flatten())
            .for_each(|value| self.put_varint(value));
        true
    }
}
