//! The one deadline of a connection, which counts from its oldest undelivered byte.
//!
//! Invariant: it bounds the time that faults take. A slow link or service that keeps taking bytes expires nothing.

use std::time::Duration;

use tokio::time::Instant;

/// The promised 5 minutes, and the time to recover from an outage of that length.
pub const MESSAGE_TIMEOUT: Duration = Duration::from_secs(315);

pub struct Deadline {
    /// The accept, or the arrival of the first byte if that was later, plus each queue delay.
    input_time: Instant,
    has_waited_for_input: bool,
    /// When the present stream last showed that only its service delays the bytes.
    progress_time: Option<Instant>,
}

impl Deadline {
    pub fn new(accept_time: Instant) -> Self {
        Self {
            input_time: accept_time,
            has_waited_for_input: false,
            progress_time: None,
        }
    }

    pub fn get_time(&self) -> Instant {
        (self.progress_time.unwrap_or(self.input_time)).max(self.input_time) + MESSAGE_TIMEOUT
    }

    /// The client has sent `length` bytes so far.
    pub fn handle_input(&mut self, now: Instant, length: u64) {
        if std::mem::replace(&mut self.has_waited_for_input, length == 0) && length > 0 {
            self.input_time = now;
        }
    }

    /// The connection has waited for `delay` behind messages that the service was taking.
    pub fn add_queue_delay(&mut self, delay: Duration) {
        self.input_time += delay;
    }

    /// At `time`, the stream's node has answered or taken bytes of any message, or its client was still open.
    pub fn handle_progress(&mut self, time: Instant) {
        self.progress_time = self.progress_time.max(Some(time));
    }

    /// No service has got a byte of the stream, so the first byte is the oldest again.
    pub fn handle_proof(&mut self) {
        self.progress_time = None;
    }
}
