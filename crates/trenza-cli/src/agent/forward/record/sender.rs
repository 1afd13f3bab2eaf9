//! Tells a record about the bytes that its stream takes.

use anyhow::Result;
use trenza_forward::relay::stream::ByteSender;
use trenza_forward::relay::tcp::MAX_MESSAGE_LENGTH;

use super::Record;

/// The most that a message is charged while it has a copy, and afterwards, when only its stream has bytes.
pub const MAX_COPY_CHARGE: u64 = 512 << 10;
const MAX_STREAM_CHARGE: u64 = 64 << 10;

/// A socket with this many bytes may have closed its window, which hides the rest of the message.
const MIN_FULL_BUFFER_LENGTH: u64 = 48 << 10;

impl Record<'_> {
    pub(super) fn estimate_message_length(&self) -> u64 {
        match self.socket.count_received_bytes() {
            length @ MIN_FULL_BUFFER_LENGTH.. if !self.socket.has_complete_message() => {
                length.max(MAX_COPY_CHARGE)
            }
            length => length,
        }
    }

    /// In bytes per second.
    pub(super) fn read_link_rate(&self) -> u64 {
        let connection = self.forward.dialer.watch_connection().borrow().clone();
        connection.map_or(0, |each| each.rate_estimate(self.forward.dialer.class))
    }
}

pub struct RecordSender<'a, S> {
    sender: S,
    record: &'a Record<'a>,
    /// What the stream has taken. `None` once the connection has left the queue's window.
    length: Option<u64>,
    acknowledged_length: u64,
}

impl<'a, S> RecordSender<'a, S> {
    pub fn new(sender: S, record: &'a Record<'a>) -> Self {
        Self {
            sender,
            record,
            length: Some(0),
            acknowledged_length: 0,
        }
    }

    /// Returns whether the connection is still in the window.
    fn update_charge(&self, length: u64) -> bool {
        let Record { entry, socket, .. } = self.record;
        if length > MAX_MESSAGE_LENGTH {
            entry.handle_delivery();
        }
        entry.record_message_length(self.record.estimate_message_length());
        entry.set_length(match socket.count_copied_bytes() {
            0 => length.min(MAX_STREAM_CHARGE),
            _ => socket.count_received_bytes().min(MAX_COPY_CHARGE),
        })
    }
}

impl<S: ByteSender> ByteSender for RecordSender<'_, S> {
    async fn write(&mut self, data: &[u8]) -> Result<usize> {
        let length = self.sender.write(data).await?;
        self.record.activity.notify_one();
        self.length = (self.length.map(|total| total + length as u64))
            .filter(|total| self.update_charge(*total));
        if let Some(total) = self.length {
            let acknowledged_length = total.saturating_sub(self.count_unacknowledged_bytes());
            if acknowledged_length > self.acknowledged_length {
                self.acknowledged_length = acknowledged_length;
                self.record.entry.record_route_progress();
                // A node takes no more than this before its service reads.
                if acknowledged_length > MAX_COPY_CHARGE {
                    self.record.entry.handle_progress();
                }
            }
        }
        Ok(length)
    }

    fn finish(&mut self) -> Result<()> {
        self.sender.finish()
    }

    fn finished(&self) -> impl Future<Output = Result<()>> + Send {
        self.sender.finished()
    }

    fn reset(&mut self, code: u64) {
        self.sender.reset(code);
    }

    fn count_unacknowledged_bytes(&self) -> u64 {
        self.sender.count_unacknowledged_bytes()
    }
}
