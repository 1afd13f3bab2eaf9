//! The receiving end of a flow on one connection: it verifies every byte and sends receipts.

use std::ops::Range;

use rangemap::RangeSet;

use super::content::find_mismatch;
use super::framing::Output;
use super::receipts::ReceiptSchedule;
use super::{Context, Scope, StreamError, Transport};
use crate::plan::{Flow, Plan};
use crate::recording::EventKind;
use crate::time::Time;

pub struct Receiver<R> {
    /// Every byte before this offset has been read, or belongs to a frame that its sender abandoned.
    pub saved_offset: u64,
    /// Whether the connection has a stream whose header has not arrived. It may be an earlier frame.
    pub awaits_header: bool,
    /// What has been read beyond `saved_offset`.
    later_reads: RangeSet<u64>,
    control: Cursor,
    /// The streams of frames or files.
    items: Vec<(R, Cursor)>,
    schedule: ReceiptSchedule,
}

/// The bytes of the flow that a stream has yet to deliver.
struct Cursor {
    remaining: Range<u64>,
    has_error: bool,
}

impl Cursor {
    fn new(remaining: Range<u64>) -> Self {
        Self {
            remaining,
            has_error: false,
        }
    }

    fn report_error(&mut self, context: &mut Context, scope: Scope, description: String) {
        if !std::mem::replace(&mut self.has_error, true) {
            context.record(scope, EventKind::IntegrityError(description.into()));
        }
    }

    /// Reads and verifies until the stream blocks, fails or ends.
    fn read<S, R>(
        &mut self,
        context: &mut Context,
        scope: Scope,
        transport: &mut impl Transport<S, R>,
        stream: &mut R,
    ) -> Result<(), StreamError> {
        while let Some(length) = transport.read(stream, context.buffer)? {
            let offset = self.remaining.start;
            self.remaining.start += length as u64;
            let mismatch = find_mismatch(scope.flow.seed, offset, &context.buffer[..length]);
            let excess = (self.remaining.start > self.remaining.end).then_some(self.remaining.end);
            if let Some(offset) = mismatch.or(excess) {
                self.report_error(
                    context,
                    scope,
                    format!("unexpected byte at offset {offset}"),
                );
            }
        }
        if !self.remaining.is_empty() {
            let description = format!(
                "normal end after truncation at offset {}",
                self.remaining.start
            );
            self.report_error(context, scope, description);
        }
        Ok(())
    }
}

impl<R> Receiver<R> {
    pub fn new(plan: &Plan, flow: &Flow, offset: u64) -> Self {
        Self {
            saved_offset: offset,
            awaits_header: false,
            later_reads: RangeSet::new(),
            control: Cursor::new(
                offset..if flow.has_messages() {
                    u64::MAX
                } else {
                    offset
                },
            ),
            items: Vec::new(),
            schedule: ReceiptSchedule::new(plan, flow, offset),
        }
    }

    pub fn add_item(&mut self, flow: &Flow, stream: R, offset: u64) {
        self.items
            .push((stream, Cursor::new(offset..flow.find_stream_end(offset))));
    }

    /// Reads every stream until it blocks.
    pub fn read_payload<S>(
        &mut self,
        context: &mut Context,
        scope: Scope,
        transport: &mut impl Transport<S, R>,
        control: &mut R,
    ) -> Result<(), StreamError> {
        let mut index = 0;
        while let Some((stream, cursor)) = self.items.get_mut(index) {
            let start = cursor.remaining.start;
            let result = cursor.read(context, scope, transport, stream);
            if matches!(result, Err(StreamError::Reset | StreamError::Aborted)) {
                match scope.flow.deadline() {
                    Some(_) => context.record(scope, EventKind::FrameReset),
                    None => cursor.report_error(context, scope, "reset of a file's stream".into()),
                }
            }
            let range = start..cursor.remaining.start;
            self.record_read(context, scope, range);
            // The connection's failure abandons no frame, so its stream still holds back the receipt.
            if matches!(result, Err(StreamError::Blocked | StreamError::Closed(_))) {
                index += 1;
            } else {
                self.items.remove(index);
                // The sender may be waiting for the receipt of a complete file.
                if scope.flow.deadline().is_none() {
                    self.schedule.request_receipt();
                }
            }
        }
        let start = self.control.remaining.start;
        let result = self.control.read(context, scope, transport, control);
        self.record_read(context, scope, start..self.control.remaining.start);
        self.advance_saved_offset(scope.flow);
        result
    }

    fn record_read(&mut self, context: &mut Context, scope: Scope, range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        context.record(scope, EventKind::Read(range.clone()));
        self.schedule.record_read();
        match range.start == self.saved_offset {
            true => self.saved_offset = range.end,
            false => self.later_reads.insert(range),
        }
    }

    /// Joins the later reads. Only video passes a gap, once no stream can fill it.
    fn advance_saved_offset(&mut self, flow: &Flow) {
        while let Some(range) = self.later_reads.first().cloned() {
            let is_abandoned = flow.deadline().is_some()
                && !self.awaits_header
                && (self.items.iter()).all(|(_, cursor)| cursor.remaining.start > range.start);
            if range.start > self.saved_offset && !is_abandoned {
                return;
            }
            self.saved_offset = self.saved_offset.max(range.end);
            self.later_reads.remove(range);
        }
    }

    /// Queues a receipt if one is due, and returns when to call again.
    pub fn queue_receipts<S>(&mut self, now: Time, control: &mut Output<S>) -> Time {
        if let Some(receipt) = self.schedule.take_receipt(now, self.saved_offset) {
            control.queue_bytes(&receipt);
        }
        self.schedule.next_timeout(now)
    }
}
