//! What one link knows of an overload of its gateway.

use std::time::Duration;

use crate::Instant;

/// How long one OVERLOAD frame counts. The vehicle's probes are answered more often.
const NOTICE_DURATION: Duration = Duration::from_secs(1);
/// Covers a growing queue, and leaves the recovery bound time for four retransmissions.
const ACK_ALLOWANCE: Duration = Duration::from_millis(100);
/// Each new connection takes this much off the duration of an overload.
const ADMISSION_CREDIT: Duration = Duration::from_millis(200);
/// Three quarters of the slowest supported link, in bytes per second.
const MAX_QUIET_RATE: f64 = 24_000.0;

#[derive(Default)]
pub(crate) struct LinkOverload {
    start_time: Instant,
    end_time: Instant,
    /// Server: when the link last counted in the worker's verdict, and its bytes until then.
    sample_time: Instant,
    sampled_bytes: u64,
}

impl LinkOverload {
    /// The gateway is overloaded now. Returns for how long it has been, less a quarter of the pauses:
    /// a nearly full gateway recovers whenever it stops admitting connections.
    pub(crate) fn extend_period(&mut self, now: Instant) -> Duration {
        self.start_time = now.min(self.start_time + (now - self.end_time) * 5 / 4);
        self.end_time = now + NOTICE_DURATION;
        now - self.start_time
    }

    /// Client: a gateway that admits connections quickly is busy with a storm, and not full.
    pub(crate) fn on_connection_admitted(&mut self) {
        self.start_time = self.end_time.min(self.start_time + ADMISSION_CREDIT);
    }

    pub(crate) fn lasts_beyond(&self, time: Instant) -> bool {
        time < self.end_time
    }

    /// How much later than usual a packet that was sent at `sent_time` is overdue.
    pub(crate) fn get_ack_allowance(&self, sent_time: Instant) -> Duration {
        match self.lasts_beyond(sent_time) {
            true => ACK_ALLOWANCE,
            false => Duration::ZERO,
        }
    }

    /// Once after each `round_start`: whether the link has carried too little to fill a queue of its own.
    pub(crate) fn sample_quietness(
        &mut self,
        now: Instant,
        round_start: Instant,
        total_bytes: u64,
    ) -> Option<bool> {
        (self.sample_time < round_start).then(|| {
            let duration = now - std::mem::replace(&mut self.sample_time, now);
            let bytes = total_bytes - std::mem::replace(&mut self.sampled_bytes, total_bytes);
            (bytes as f64) < MAX_QUIET_RATE * duration.as_secs_f64()
        })
    }
}
