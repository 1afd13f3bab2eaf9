//! Stops a server's threads between two polls, so that another thread sees all their tasks at rest.
//!
//! Invariant: no connection is closed before every worker has stopped reading. The handshakes with
//! which the peers return therefore wait in the sockets, for whichever process reads them next.

use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use thiserror::Error;

use super::sockets::Sockets;
use super::{Entry, Worker};

/// A worker that takes longer is blocked, and would keep the others from their streams.
const SUSPENSION_TIMEOUT: Duration = Duration::from_secs(1);

/// While this exists, no task runs on the server's workers. See [`Endpoint::suspend`](crate::Endpoint::suspend).
#[derive(Debug)]
#[must_use = "the workers continue when this is dropped"]
pub struct Suspension {
    close_senders: Vec<mpsc::Sender<Close>>,
}

/// Why a server was not suspended. Its workers continue.
#[derive(Clone, Copy, Debug, Eq, Error, PartialEq)]
#[non_exhaustive]
pub enum SuspensionError {
    /// A worker is blocked or has stopped.
    #[error("a worker thread has not answered within {SUSPENSION_TIMEOUT:?}")]
    Timeout,
}

/// An application error code, and its reason.
type Close = (u64, String);

/// A worker's side of a [`Suspension`].
pub(super) struct SuspensionRequest {
    progress: mpsc::Sender<()>,
    close: mpsc::Receiver<Close>,
}

impl Suspension {
    pub(crate) fn start(
        workers: &[Arc<Worker>],
        code: u64,
        reason: &str,
    ) -> Result<Self, SuspensionError> {
        let deadline = Instant::now() + SUSPENSION_TIMEOUT;
        let (progress, progress_receiver) = mpsc::channel();
        let wait_for_workers = || {
            let get_timeout = || deadline.saturating_duration_since(Instant::now());
            (workers
                .iter()
                .try_for_each(|_| progress_receiver.recv_timeout(get_timeout())))
            .map_err(|_| SuspensionError::Timeout)
        };
        let close_senders = Vec::from_iter(workers.iter().map(|worker| {
            let ((sender, close), progress) = (mpsc::channel(), progress.clone());
            worker
                .update(|state, _| state.suspension = Some(SuspensionRequest { progress, close }));
            sender
        }));
        let suspension = Self { close_senders };
        wait_for_workers()?;
        for sender in &suspension.close_senders {
            // A worker that has ended fails the next wait.
            let _ = sender.send((code, reason.to_owned()));
        }
        wait_for_workers().map(|()| suspension)
    }
}

impl SuspensionRequest {
    /// Returns once the [`Suspension`] has been dropped.
    pub fn block_thread(self, worker: &Worker, sockets: &mut Sockets) {
        let _ = self.progress.send(());
        let Ok((code, reason)) = self.close.recv() else {
            return;
        };
        let (mut state, now) = worker.lock();
        state.endpoint.close_connections(now, code, &reason);
        (state.entries.iter_mut().flatten()).for_each(Entry::notify_closed);
        while sockets.fill_batches(now, &mut state.endpoint) {
            sockets.send_batches();
        }
        sockets.send_batches();
        drop(state);
        let _ = self.progress.send(());
        let _ = self.close.recv();
    }
}
