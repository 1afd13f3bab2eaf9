//! Detects a store that does not answer, such as a hard NFS mount without its server. Such a store
//! blocks its threads, so the worker that waits for an attempt has to watch it.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use anyhow::{Error, anyhow};
use tokio::time::sleep;

/// The timeouts count these intervals, so that a pause of the whole process counts as one.
pub const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Replaces that interval while an attempt waits for its sender, so that most chunks arrive before a
/// timer wakes the store's thread.
const SENDER_WAIT_INTERVAL: Duration = Duration::from_secs(3);
pub const STALL_TIMEOUT_S: u32 = 30;
/// Applies while other attempts read or write, so that an overloaded store does not count as failed.
const BUSY_STALL_TIMEOUT_S: u32 = 300;
/// The reads of a younger attempt show no overload, and a frozen file system answers them too.
const MIN_BUSY_READER_AGE: Duration = Duration::from_secs(10);

/// The progress of one attempt.
pub struct Heartbeat {
    has_progress: AtomicBool,
    /// Precedes the attempt's wait for a thread of the store.
    start_time: Instant,
    /// The writes of all attempts, and their reads after [`MIN_BUSY_READER_AGE`].
    io_count: Arc<AtomicU64>,
}

impl Heartbeat {
    pub fn new(io_count: Arc<AtomicU64>) -> Self {
        Self {
            has_progress: AtomicBool::new(false),
            start_time: Instant::now(),
            io_count,
        }
    }

    pub fn record_progress(&self) {
        self.has_progress.store(true, Relaxed);
    }

    pub fn record_io(&self) {
        self.io_count.fetch_add(1, Relaxed);
        self.record_progress();
    }

    pub fn record_read(&self) {
        match self.start_time.elapsed() < MIN_BUSY_READER_AGE {
            true => self.record_progress(),
            false => self.record_io(),
        }
    }

    /// Awaits `task`, and records progress each time that `probe` returns meanwhile.
    pub async fn run_with_probe<T, F: Future>(
        &self,
        task: impl Future<Output = T>,
        probe: impl Fn() -> F,
    ) -> T {
        self.run_with_interval(task, HEARTBEAT_INTERVAL, probe)
            .await
    }

    async fn run_with_interval<T, F: Future>(
        &self,
        task: impl Future<Output = T>,
        interval: Duration,
        probe: impl Fn() -> F,
    ) -> T {
        let run_probes = async {
            loop {
                sleep(interval).await;
                probe().await;
                self.record_progress();
            }
        };
        tokio::select! {
            biased;
            output = task => output,
            output = run_probes => output,
        }
    }

    /// Awaits `task`, which waits for the sender and not for the store.
    pub async fn wait_for_sender<T>(&self, task: impl Future<Output = T>) -> T {
        (self.run_with_interval(task, SENDER_WAIT_INTERVAL, || async {})).await
    }

    pub async fn wait_for_stall(&self) -> Error {
        let (mut attempt_stall_s, mut store_stall_s) = (0, 0);
        while attempt_stall_s.min(store_stall_s) < STALL_TIMEOUT_S
            && attempt_stall_s < BUSY_STALL_TIMEOUT_S
        {
            let io_count = self.io_count.load(Relaxed);
            sleep(HEARTBEAT_INTERVAL).await;
            (attempt_stall_s, store_stall_s) = (attempt_stall_s + 1, store_stall_s + 1);
            if self.has_progress.swap(false, Relaxed) {
                attempt_stall_s = 0;
            }
            if self.io_count.load(Relaxed) != io_count {
                store_stall_s = 0;
            }
        }
        anyhow!("upload_store has not answered for {attempt_stall_s} s")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_reads_of_a_slow_attempt_postpone_the_timeout_of_others() {
        let hour = Duration::from_secs(3600);
        let mut heartbeat = Heartbeat::new(Arc::default());
        // The age of a `start_time` in the future is zero, however slowly this test runs.
        heartbeat.start_time += hour;
        heartbeat.record_read();
        assert!(heartbeat.has_progress.load(Relaxed));
        assert_eq!(heartbeat.io_count.load(Relaxed), 0);
        heartbeat.start_time -= hour + MIN_BUSY_READER_AGE;
        heartbeat.record_read();
        assert_eq!(heartbeat.io_count.load(Relaxed), 1);
    }
}
