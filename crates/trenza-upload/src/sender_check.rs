//! Keeps a file from getting its name after its sender has abandoned the attempt, as it does when
//! the file changes (journal/short-copy-after-a-failed-send.md).

use std::time::Duration;

use anyhow::{Context, Result, bail};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use trenza::PauseGuard;
use trenza_linux::isolation::forward_wakes;

/// The store's slots are held during a check, and the vehicle may have moved to another gateway.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// A sender that waits for another upload of its file begins an attempt at least every 2 s.
const OTHER_SENDER_TIMEOUT: Duration = Duration::from_secs(4);

/// The store's end. Its threads must not touch the stream, so they ask the stream's worker.
#[derive(Clone)]
pub struct SenderCheck(mpsc::UnboundedSender<oneshot::Sender<()>>);

/// The worker's end. Once it is dropped, every check fails.
pub struct CheckRequests(mpsc::UnboundedReceiver<oneshot::Sender<()>>);

impl SenderCheck {
    pub fn new() -> (Self, CheckRequests) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (Self(sender), CheckRequests(receiver))
    }

    /// Succeeds if the sender still waits for its receipt, as far as this node can know.
    pub async fn confirm_sender(&self) -> Result<()> {
        let (reply_sender, reply) = oneshot::channel();
        let _ = self.0.send(reply_sender);
        (reply.await.ok())
            .context("the sender has abandoned the attempt, or has not answered after a pause")
    }
}

impl CheckRequests {
    /// Passes each check once `confirm` has succeeded. Returns at its first error, or at the attempt's end.
    pub async fn answer_requests<F>(&mut self, confirm: impl Fn() -> F) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        while let Some(reply) = forward_wakes(self.0.recv()).await {
            confirm().await?;
            let _ = reply.send(());
        }
        Ok(())
    }
}

/// Waits for the vehicle's answer if this node was paused.
pub async fn confirm_vehicle(guard: &PauseGuard) -> Result<()> {
    let result = timeout(CONFIRMATION_TIMEOUT, guard.confirm_peer()).await;
    Ok(result??)
}

/// Waits for the next of `other_attempts`, which shows that a sender still has the same name and content.
pub async fn wait_for_other_sender(guard: &PauseGuard, other_attempts: &Notify) -> Result<()> {
    confirm_vehicle(guard).await?;
    tokio::select! {
        // An attempt that has waited during a long pause does not count.
        biased;
        () = sleep(OTHER_SENDER_TIMEOUT) => bail!("no other attempt within {OTHER_SENDER_TIMEOUT:?}"),
        () = other_attempts.notified() => Ok(()),
    }
}
