//! The receiving end of a flow on one connection: it verifies every byte and sends receipts.

use std::ops::Range;

use smallvec::SmallVec;

use super::content::find_mismatch;
use super::framing::{Output, encode_receipt};
use super::{Context, Progress, Scope, StreamError, Transport};
use crate::plan::{Flow, Plan};
use crate::recording::EventKind;
use crate::time::{NEVER, SECOND, Time};

/// A receipt follows the first read after this time or after this many reads, so that it shares a
/// packet with an acknowledgment and needs no timer.
const RECEIPT_INTERVAL: Time = 3 * SECOND;
const READS_PER_RECEIPT: u32 = 64;
/// Before the run ends, every read gets a receipt for at least this long.
const MIN_FINAL_PERIOD: Time = 3 * SECOND;

pub struct Receiver<R> {
    /// What the vehicle has read of a downlink flow. The backend keeps nothing between connections.
    pub progress: Progress,
    control: Cursor,
    /// The streams of frames or files.
    items: Vec<(R, Cursor)>,
    unconfirmed: SmallVec<[Range<u64>; 1]>,
    read_count: u32,
    next_receipt: Time,
    final_period_start: Time,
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
    pub fn new(plan: &Plan, flow: &Flow, offset: u64, progress: Progress) -> Self {
        let final_period_start = plan
            .duration
            .saturating_sub(MIN_FINAL_PERIOD)
            .min(plan.steady_period.end);
        Self {
            progress,
            control: Cursor::new(
                offset..if flow.has_messages() {
                    u64::MAX
                } else {
                    offset
                },
            ),
            items: Vec::new(),
            unconfirmed: SmallVec::new(),
            read_count: 0,
            next_receipt: 0,
            // The spread keeps the fleet's last receipts from leaving at one instant.
            final_period_start: final_period_start + flow.seed % SECOND,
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
            if result == Err(StreamError::Reset) {
                match scope.flow.deadline() {
                    Some(_) => context.record(scope, EventKind::FrameReset),
                    None => cursor.report_error(context, scope, "reset of a file's stream".into()),
                }
            }
            let range = start..cursor.remaining.start;
            self.record_read(context, scope, range);
            if result == Err(StreamError::Blocked) {
                index += 1;
            } else {
                self.items.remove(index);
                // The sender may be waiting for the receipt of a complete file.
                if scope.flow.deadline().is_none() {
                    self.next_receipt = 0;
                }
            }
        }
        let start = self.control.remaining.start;
        let result = self.control.read(context, scope, transport, control);
        self.record_read(context, scope, start..self.control.remaining.start);
        result
    }

    fn record_read(&mut self, context: &mut Context, scope: Scope, range: Range<u64>) {
        if range.is_empty() {
            return;
        }
        context.record(scope, EventKind::Read(range.clone()));
        if !scope.flow.is_uplink() {
            self.progress.confirmed.insert(range.clone());
        }
        match self
            .unconfirmed
            .iter_mut()
            .rfind(|earlier| earlier.end == range.start)
        {
            Some(earlier) => earlier.end = range.end,
            None => self.unconfirmed.push(range),
        }
        self.read_count += 1;
    }

    /// Queues the receipts that are due, and returns when to call again.
    pub fn queue_receipts<S>(&mut self, now: Time, control: &mut Output<S>) -> Time {
        let is_due = self.read_count >= READS_PER_RECEIPT
            || now >= self.next_receipt.min(self.final_period_start);
        if is_due && self.read_count > 0 {
            for range in self.unconfirmed.drain(..) {
                control.queue_record(encode_receipt(range));
            }
            self.read_count = 0;
            self.next_receipt = now + RECEIPT_INTERVAL;
        }
        if now < self.final_period_start {
            self.final_period_start
        } else {
            NEVER
        }
    }
}
