//! Tells a record about the bytes that its stream takes.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use tokio::time::Instant;
use trenza_forward::relay::stream::ByteSender;
use trenza_forward::relay::tcp::MAX_MESSAGE_LENGTH;

use super::Record;
use crate::agent::forward::schedule::CLOSE_TIMEOUT;

/// The most that a message is charged while it has a copy, and afterwards, when only its stream has bytes.
pub const MAX_COPY_CHARGE: u64 = 512 << 10;
const MAX_STREAM_CHARGE: u64 = 64 << 10;

/// No event shows the acknowledgments after the last write, so they are read this often.
const MIN_PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// The interval while none arrives.
const MAX_PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

pub struct RecordSender<'a, S> {
    sender: S,
    record: &'a Record<'a>,
    /// What the stream has taken. `None` once the connection has left the queue's window.
    length: Option<u64>,
    acknowledged_length: AtomicU64,
    is_finished: bool,
    start_time: Instant,
}

impl<'a, S> RecordSender<'a, S> {
    pub fn new(sender: S, record: &'a Record<'a>) -> Self {
        Self {
            sender,
            record,
            length: Some(0),
            acknowledged_length: AtomicU64::new(0),
            is_finished: false,
            start_time: Instant::now(),
        }
    }

    /// Returns whether the connection is still in the window.
    fn update_charge(&self, length: u64) -> bool {
        let Record { entry, socket, .. } = self.record;
        if length > MAX_MESSAGE_LENGTH {
            entry.handle_delivery();
        }
        entry.set_length(match socket.count_copied_bytes() {
            0 => length.min(MAX_STREAM_CHARGE),
            _ => socket.count_received_bytes().min(MAX_COPY_CHARGE),
        })
    }
}

impl<S: ByteSender> RecordSender<'_, S> {
    /// Returns whether the node has acknowledged more of a message in the window.
    fn report_progress(&self) -> bool {
        let (Some(total), entry) = (self.length, &self.record.entry) else {
            return false;
        };
        let length = total.saturating_sub(self.count_unacknowledged_bytes());
        (self.record.is_probed).fetch_or(self.start_time.elapsed() >= CLOSE_TIMEOUT, Relaxed);
        entry.record_lengths(self.record.estimate_message_length(), length);
        let has_progress = self.acknowledged_length.fetch_max(length, Relaxed) < length;
        if has_progress {
            entry.record_route_progress();
            // A node takes no more than this before its service reads.
            if length > MAX_COPY_CHARGE {
                entry.handle_progress();
            }
        }
        has_progress
    }

    async fn follow_acknowledgments(&self) {
        let mut interval = MIN_PROGRESS_INTERVAL;
        while self.length > Some(self.acknowledged_length.load(Relaxed)) {
            tokio::time::sleep(interval).await;
            interval = match self.report_progress() {
                true => MIN_PROGRESS_INTERVAL,
                false => MAX_PROGRESS_INTERVAL.min(interval + MIN_PROGRESS_INTERVAL),
            };
        }
    }
}

impl<S: ByteSender> ByteSender for RecordSender<'_, S> {
    async fn write(&mut self, data: &[u8]) -> Result<usize> {
        let length = self.sender.write(data).await?;
        self.record.activity.notify_one();
        self.length = (self.length.map(|total| total + length as u64))
            .filter(|total| self.update_charge(*total));
        self.report_progress();
        Ok(length)
    }

    fn finish(&mut self) -> Result<()> {
        self.is_finished = true;
        self.sender.finish()
    }

    async fn finished(&self) -> Result<()> {
        let follow = async {
            if self.is_finished {
                // Boxed so that the task of an idle connection keeps no room for it.
                Box::pin(self.follow_acknowledgments()).await;
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            result = self.sender.finished() => result,
            result = follow => result,
        }
    }

    fn reset(&mut self, code: u64) {
        self.sender.reset(code);
    }

    fn count_unacknowledged_bytes(&self) -> u64 {
        self.sender.count_unacknowledged_bytes()
    }
}
