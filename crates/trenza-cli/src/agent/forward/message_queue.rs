//! The messages of one forward that wait for another attempt.
//!
//! Invariant: they open their streams in the order in which the forward has accepted them, and no later
//! message passes them. Only the oldest is sent while the service refuses, so the cost of a refusing
//! service does not grow with their number.

use std::pin::pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::{Mutex, Notify, watch};
use tokio::time::sleep;
use trenza_forward::relay::open_order::{OpenOrder, OpenPosition};
use trenza_forward::relay::tcp::ReadAheadBudget;
use trenza_wire::backoff::Backoff;

/// What a forward reads to find the FINs behind its clients' backlogs.
const MAX_READ_AHEAD_LENGTH: usize = 8 << 20;
/// A forward accepts no connection while its kept messages take this much memory.
const MAX_KEPT_LENGTH: usize = 32 << 20;
/// What a message's task and socket take beside its bytes.
const MESSAGE_OVERHEAD: usize = 16 << 10;
/// A stream that has not been refused for this long has reached its service. It exceeds a satellite's RTT.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct MessageQueue {
    /// Message `index` has position `2 * index + 1` while it holds back the later ones, and `2 * index`
    /// from the start of an attempt until that has its stream.
    order: OpenOrder,
    /// Set by each refusal, and cleared by the success of the oldest message.
    is_refusing: AtomicBool,
    /// A new connection ends the oldest message's delay, which would otherwise add to its own.
    arrival: Notify,
    /// Held by the oldest message that waits for a silent connector.
    pub silence_lock: Mutex<()>,
    pub read_ahead: ReadAheadBudget,
    /// The memory of the kept messages.
    kept_length: watch::Sender<usize>,
}

impl Default for MessageQueue {
    fn default() -> Self {
        Self {
            order: OpenOrder::default(),
            is_refusing: AtomicBool::new(false),
            arrival: Notify::new(),
            silence_lock: Mutex::default(),
            kept_length: watch::Sender::new(0),
            read_ahead: ReadAheadBudget::new(MAX_READ_AHEAD_LENGTH),
        }
    }
}

impl MessageQueue {
    /// Meanwhile the listener's queue takes further clients, and then their `connect` waits or fails.
    pub async fn wait_for_room(&self) {
        let mut length = self.kept_length.subscribe();
        drop(length.wait_for(|each| *each < MAX_KEPT_LENGTH).await);
    }

    /// The position of the new connection `index` behind the kept messages, if there are any.
    pub fn join_kept_messages(&self, index: u64) -> Option<OpenPosition> {
        let position = (!self.order.is_empty()).then(|| self.insert_message(index));
        position.inspect(|_| self.arrival.notify_one())
    }

    fn insert_message(&self, index: u64) -> OpenPosition {
        self.order.insert_position(2 * index + 1)
    }
}

pub(super) struct KeptMessage<'a> {
    queue: &'a MessageQueue,
    index: u64,
    position: Option<OpenPosition>,
    /// Its part of the queue's `kept_length`.
    length: usize,
}

impl<'a> KeptMessage<'a> {
    /// `position` is from [`MessageQueue::join_kept_messages`].
    pub fn new(queue: &'a MessageQueue, index: u64, position: Option<OpenPosition>) -> Self {
        Self {
            queue,
            index,
            position,
            length: 0,
        }
    }

    /// Sets whether the later messages wait for this one.
    pub fn set_waiting(&mut self, is_waiting: bool) {
        let position = self.position.take();
        self.position =
            is_waiting.then(|| position.unwrap_or_else(|| self.queue.insert_message(self.index)));
    }

    /// Counts its memory, of which `copied_length` bytes are the copy of its input.
    pub fn set_length(&mut self, copied_length: usize) {
        self.replace_length(copied_length + MESSAGE_OVERHEAD);
    }

    pub fn record_refusal(&mut self) {
        self.set_waiting(true);
        self.queue.is_refusing.store(true, Relaxed);
    }

    /// Waits until an attempt is due, and returns the position at which that opens its stream.
    pub async fn wait_for_turn(&mut self, backoff: &mut Backoff) -> OpenPosition {
        if let Some(position) = &self.position {
            position.wait_for_turn().await;
            if self.queue.is_refusing.load(Relaxed) {
                tokio::select! {
                    () = backoff.sleep() => {}
                    () = self.queue.arrival.notified() => {}
                }
                // The refusal of an older message may have arrived meanwhile.
                position.wait_for_turn().await;
            }
        }
        let position = self.queue.order.insert_position(2 * self.index);
        self.set_waiting(self.queue.is_refusing.load(Relaxed));
        position
    }

    /// Runs `attempt`. While the service refuses, the later messages wait for its result.
    pub async fn watch_attempt<E>(
        &mut self,
        attempt: impl Future<Output = Result<(), E>>,
    ) -> Result<(), E> {
        let mut attempt = pin!(attempt);
        let wait_for_acceptance = async {
            if let Some(position) = &self.position {
                position.wait_for_turn().await;
            }
            sleep(REFUSAL_TIMEOUT).await;
        };
        let result = tokio::select! {
            result = &mut attempt => Some(result),
            () = wait_for_acceptance => None,
        };
        if !matches!(result, Some(Err(_))) {
            if self.position.is_some() {
                self.queue.is_refusing.store(false, Relaxed);
            }
            self.set_waiting(false);
            // A service may have it, and may keep its connection open for any time.
            self.replace_length(0);
        }
        match result {
            Some(result) => result,
            None => attempt.await,
        }
    }

    fn replace_length(&mut self, length: usize) {
        let previous = std::mem::replace(&mut self.length, length);
        (self.queue.kept_length).send_modify(|total| *total = *total - previous + length);
    }
}

impl Drop for KeptMessage<'_> {
    fn drop(&mut self) {
        self.replace_length(0);
    }
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use futures_util::future::join_all;
    use rand::rngs::StdRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Refusals return in any order, later messages keep arriving, and the service recovers after some attempts.
    async fn run_messages(seed: u64) {
        let mut random = StdRng::seed_from_u64(seed);
        let refusal_count = &Cell::new(random.random_range(0..4_u32));
        let (queue, received) = (&MessageQueue::default(), &RefCell::new(Vec::new()));
        let mut indices = Vec::from_iter(0..40);
        indices[..20].shuffle(&mut random);
        let messages = indices.into_iter().map(|index| {
            let position = (index >= 20).then(|| queue.join_kept_messages(index).unwrap());
            let mut message = KeptMessage::new(queue, index, position);
            if index < 20 {
                message.record_refusal();
            }
            let route_delay = Duration::from_millis(random.random_range(0..20));
            let send = move |position: OpenPosition| async move {
                sleep(route_delay).await;
                position.wait_for_turn().await;
                let count = refusal_count.replace(refusal_count.get().saturating_sub(1));
                (count == 0)
                    .then(|| received.borrow_mut().push(index))
                    .ok_or(())
            };
            async move {
                let mut backoff = Backoff::new(REFUSAL_TIMEOUT);
                loop {
                    message.set_length(0);
                    let position = message.wait_for_turn(&mut backoff).await;
                    match message.watch_attempt(send(position)).await {
                        Ok(()) => return,
                        Err(()) => message.record_refusal(),
                    }
                }
            }
        });
        join_all(Vec::from_iter(messages)).await;
        assert_eq!(*received.borrow(), Vec::from_iter(0..40), "seed {seed}");
        assert!(queue.order.is_empty() && *queue.kept_length.borrow() == 0);
    }

    #[tokio::test]
    async fn a_recovered_service_gets_the_messages_in_order() {
        join_all((0..200).map(run_messages)).await;
    }
}
