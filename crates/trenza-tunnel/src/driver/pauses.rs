//! Notices that the process has not run for longer than a datagram may wait.
//!
//! The device gives no arrival times, so whatever has waited in it during such a pause counts as expired.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use tokio::sync::watch;
use trenza_proto::Instant;

use super::read_clock;
use crate::device::DeviceQueue;
use crate::flow::FlowKind;

/// Most checks write nothing, so that the threads do not contend.
const RESOLUTION: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct PauseDetector {
    /// When the process last ran, in nanoseconds, or 0.
    run_time: AtomicU64,
    pauses: watch::Sender<()>,
}

impl PauseDetector {
    /// Tells the subscribers if a long pause has just ended. The process must call this at least every second.
    pub fn check_time(&self, now: Instant) {
        let run_time = Instant::from_nanos(self.run_time.load(SeqCst));
        if now > run_time + RESOLUTION {
            if run_time > Instant::ZERO && now - run_time > FlowKind::Other.expiry().deadline {
                self.pauses.send_replace(());
            }
            self.run_time.fetch_max(now.as_nanos(), SeqCst);
        }
    }

    pub fn subscribe(&self) -> watch::Receiver<()> {
        self.pauses.subscribe()
    }

    /// Whether a long pause has ended that `subscription` has not seen.
    pub fn has_new_pause(&self, now: Instant, subscription: &watch::Receiver<()>) -> bool {
        self.check_time(now);
        subscription.has_changed().unwrap_or(false)
    }

    /// Passes each packet of `queue` to `handle`, with the time and whether it may have waited through a long pause.
    pub async fn read_packets(
        &self,
        queue: &DeviceQueue,
        mut handle: impl FnMut(Instant, &mut [u8], bool),
    ) {
        let mut subscription = self.subscribe();
        loop {
            let seen = subscription.clone();
            let handle_input = |input: &mut [u8]| {
                let now = read_clock();
                handle(now, input, self.has_new_pause(now, &seen));
            };
            tokio::select! {
                biased;
                _ = subscription.changed() => {}
                () = queue.read_packets(handle_input) => {}
            }
            queue.drain_packets(|input| handle(read_clock(), input, true));
        }
    }
}
