//! Notices that the process has not run for longer than a datagram may wait.
//!
//! The device gives no arrival times, so whatever has waited in it during such a pause counts as expired.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use trenza_proto::Instant;

use super::read_clock;
use crate::device::DeviceQueue;
use crate::flow::FlowKind;

/// Most checks write nothing, so that the threads do not contend.
const RESOLUTION: Duration = Duration::from_millis(10);
/// What a gateway has held during a pause begins to arrive within this time of its end.
const BACKLOG_DELAY: Duration = Duration::from_secs(2);

/// The times are in nanoseconds, and 0 if there is none.
#[derive(Default)]
pub(super) struct PauseDetector {
    run_time: AtomicU64,
    pause_end: AtomicU64,
}

impl PauseDetector {
    /// The end of the latest long pause. The process must call this at least every second while it runs.
    pub fn find_pause_end(&self, now: Instant) -> Option<Instant> {
        let run_time = Instant::from_nanos(self.run_time.load(SeqCst));
        if now > run_time + RESOLUTION {
            if run_time > Instant::ZERO && now - run_time > FlowKind::Other.expiry().deadline {
                self.pause_end.fetch_max(now.as_nanos(), SeqCst);
            }
            self.run_time.fetch_max(now.as_nanos(), SeqCst);
        }
        Some(Instant::from_nanos(self.pause_end.load(SeqCst))).filter(|time| *time > Instant::ZERO)
    }

    pub fn has_recent_pause(&self, now: Instant) -> bool {
        (self.find_pause_end(now)).is_some_and(|time| now < time + BACKLOG_DELAY)
    }

    /// Passes each packet of `queue` to `handle`, with the time and whether it may have waited through a long pause.
    pub async fn read_packets(
        &self,
        queue: &DeviceQueue,
        mut handle: impl FnMut(Instant, &mut [u8], bool),
    ) {
        let mut known_end = self.find_pause_end(read_clock());
        let handle_input = |input: &mut [u8]| {
            let now = read_clock();
            let pause_end = self.find_pause_end(now);
            // A queue that was empty at the pause's end is read only later.
            let is_stale = std::mem::replace(&mut known_end, pause_end) != pause_end
                && self.has_recent_pause(now);
            handle(now, input, is_stale);
            if is_stale {
                queue.drain_packets(|input| handle(now, input, true));
            }
        };
        queue.read_packets(handle_input).await
    }
}
