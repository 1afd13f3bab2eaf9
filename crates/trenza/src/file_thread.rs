//! Threads for files, so that a slow disk delays no worker and no start.

use std::io;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

/// Each job holds about one packet's record.
const MAX_QUEUED_JOBS: usize = 16_384;
const WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// Applies while an earlier job is blocked, so that the several writes of a start do not add up.
const BLOCKED_WAIT_TIMEOUT: Duration = Duration::from_millis(100);

type Job = Box<dyn FnOnce() + Send>;

/// Runs `job` on a thread, and returns `None` if it has not ended within `WAIT_TIMEOUT`. It then continues,
/// since each write to a frozen file system blocks until the thaw.
#[doc(hidden)]
pub fn run_with_disk_timeout<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    /// Can be upgraded while the latest job that has timed out still runs.
    static BLOCKED_JOB: Mutex<Weak<()>> = Mutex::new(Weak::new());
    let ((sender, receiver), token) = (sync_channel(1), Arc::new(()));
    let weak_token = Arc::downgrade(&token);
    let builder = std::thread::Builder::new().name("trenza-files".into());
    (builder.spawn(move || drop((sender.send(job()), token)))).ok()?;
    let timeout = match BLOCKED_JOB.lock().strong_count() {
        0 => WAIT_TIMEOUT,
        _ => BLOCKED_WAIT_TIMEOUT,
    };
    let result = receiver.recv_timeout(timeout);
    result
        .inspect_err(|_| *BLOCKED_JOB.lock() = weak_token)
        .ok()
}

/// Runs jobs in order. The thread ends with the last clone.
#[derive(Clone, Debug)]
pub(crate) struct FileThread(SyncSender<Job>);

impl FileThread {
    pub fn spawn() -> Result<Self, crate::EndpointError> {
        let (sender, receiver) = sync_channel::<Job>(MAX_QUEUED_JOBS);
        std::thread::Builder::new()
            .name("trenza-files".into())
            .spawn(move || receiver.into_iter().for_each(|job| job()))
            .map_err(|error| crate::EndpointError::System {
                component: "a file thread",
                error,
            })?;
        Ok(Self(sender))
    }

    /// Fails instead of waiting if the queue is full.
    pub fn queue_job(&self, job: impl FnOnce() + Send + 'static) -> io::Result<()> {
        let result = self.0.try_send(Box::new(job));
        result.map_err(|_| io::Error::other(format!("{MAX_QUEUED_JOBS} records wait for the disk")))
    }

    /// Waits for the queued jobs, for at most `WAIT_TIMEOUT`.
    pub fn wait_for_jobs(&self) {
        let (sender, receiver) = sync_channel::<()>(0);
        if self.queue_job(move || drop(sender)).is_ok() {
            let _ = receiver.recv_timeout(WAIT_TIMEOUT);
        }
    }
}
