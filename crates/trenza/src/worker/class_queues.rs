//! Shares the thread of a server's worker among the classes of its streams' tasks (journal/connector-without-cpu-time.md).
//!
//! Invariant: between two reads of the worker's sockets, each class gets a bounded number of polls, in the order
//! of its wake-ups. A feed therefore waits for no backlog of another class. The backlog of its own class
//! waits in the streams' buffers instead of the sockets, where one poll takes all messages of a stream.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::pin::Pin;
use std::task::{Context, Poll, Waker, ready};

use trenza_proto::Class;

/// By [`Class::index`]. A poll takes about 20 µs for a message, and ten times that for a full window.
const POLLS_PER_ROUND: [usize; 4] = [128, 32, 32, 16];

thread_local! {
    /// `None` unless the thread is a server's worker, whose tasks never change threads.
    static QUEUES: RefCell<Option<ClassQueues>> = const { RefCell::new(None) };
}

#[derive(Default)]
struct ClassQueues {
    queues: [Queue; 4],
    /// Whether [`run_rounds`] runs.
    has_task: bool,
    idle_count: u64,
}

#[derive(Default)]
struct Queue {
    /// The polls of this round.
    poll_count: usize,
    waiters: VecDeque<Waker>,
    /// The ticket of the first of `waiters`. Each lower one may be polled.
    first_ticket: u64,
}

pin_project_lite::pin_project! {
    /// See [`schedule_by_class`].
    pub struct Scheduled<F> {
        class: Class,
        ticket: Option<u64>,
        #[pin]
        future: F,
    }
}

/// On a server's worker, makes each poll of `future` wait for a turn of `class`. Its task must not change.
#[doc(hidden)]
pub fn schedule_by_class<F: Future>(class: Class, future: F) -> Scheduled<F> {
    Scheduled {
        class,
        ticket: None,
        future,
    }
}

/// How often the current thread, a server's worker, has run out of work.
#[doc(hidden)]
pub fn count_idle_periods() -> u64 {
    QUEUES.with_borrow(|state| state.as_ref().map_or(0, |state| state.idle_count))
}

/// Call it on a worker's thread, before that runs its only runtime.
pub(crate) fn enable_class_queues() {
    QUEUES.set(Some(ClassQueues::default()));
}

/// Call it before the thread waits for events.
pub(crate) fn record_idle_period() {
    QUEUES.with_borrow_mut(|state| {
        if let Some(state) = state {
            state.idle_count += 1;
            state.queues.iter_mut().for_each(|each| each.poll_count = 0);
        }
    });
}

impl ClassQueues {
    fn poll_turn(&mut self, class: Class, ticket: &mut Option<u64>, waker: &Waker) -> Poll<()> {
        let queue = &mut self.queues[class.index()];
        match *ticket {
            Some(number) if number >= queue.first_ticket => return Poll::Pending,
            Some(_) => *ticket = None,
            None if queue.waiters.is_empty()
                && queue.poll_count < POLLS_PER_ROUND[class.index()] =>
            {
                queue.poll_count += 1;
            }
            None => {
                *ticket = Some(queue.first_ticket + queue.waiters.len() as u64);
                queue.waiters.push_back(waker.clone());
                return Poll::Pending;
            }
        }
        Poll::Ready(())
    }

    /// Wakes the first waiters of each class, and returns whether any are left.
    fn start_round(&mut self) -> bool {
        for (queue, limit) in self.queues.iter_mut().zip(POLLS_PER_ROUND) {
            queue.poll_count = queue.waiters.len().min(limit);
            queue.first_ticket += queue.poll_count as u64;
            (queue.waiters.drain(..queue.poll_count)).for_each(Waker::wake);
        }
        self.has_task = self.queues.iter().any(|each| !each.waiters.is_empty());
        self.has_task
    }
}

/// The runtime polls for I/O, and runs the worker's driver, between two rounds.
async fn run_rounds() {
    loop {
        tokio::task::yield_now().await;
        if !QUEUES.with_borrow_mut(|state| state.as_mut().is_some_and(ClassQueues::start_round)) {
            return;
        }
    }
}

impl<F: Future> Future for Scheduled<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        ready!(QUEUES.with_borrow_mut(|state| {
            let Some(state) = state else {
                return Poll::Ready(());
            };
            let turn = state.poll_turn(*this.class, this.ticket, context.waker());
            if turn.is_pending() && !std::mem::replace(&mut state.has_task, true) {
                tokio::spawn(run_rounds());
            }
            turn
        }));
        this.future.poll(context)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Mutex};

    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Each log entry is a class and the index of its task, or `None` for a poll of the driver.
    #[tokio::test]
    async fn random_bursts_keep_their_order_and_the_limits_of_a_round() {
        enable_class_queues();
        for seed in 0..20 {
            let (mut random, log) = (
                StdRng::seed_from_u64(seed),
                Arc::new(Mutex::new(Vec::new())),
            );
            let mut tasks = Vec::new();
            for _ in 0..30 {
                let class = Class::ALL[random.random_range(0..4)];
                for _ in 0..random.random_range(0..400) {
                    let (log, index) = (Arc::clone(&log), tasks.len());
                    let record_poll = async move { log.lock().unwrap().push(Some((class, index))) };
                    tasks.push(tokio::spawn(schedule_by_class(class, record_poll)));
                }
            }
            let (driver_log, task_count) = (Arc::clone(&log), tasks.len());
            let driver = async move {
                while !tasks.iter().all(|task| task.is_finished()) {
                    driver_log.lock().unwrap().push(None);
                    tokio::task::yield_now().await;
                }
            };
            tokio::spawn(driver).await.unwrap();
            let log = log.lock().unwrap();
            assert_eq!(log.iter().flatten().count(), task_count);
            for (class, limit) in Class::ALL.into_iter().zip(POLLS_PER_ROUND) {
                let list_polls = |entries: &[Option<(Class, usize)>]| {
                    Vec::from_iter(
                        entries
                            .iter()
                            .flatten()
                            .filter(|each| each.0 == class)
                            .copied(),
                    )
                };
                assert!(list_polls(&log).is_sorted(), "seed {seed}");
                // The driver's position within a round varies.
                for round in log.split(Option::is_none).skip(1) {
                    assert!(list_polls(round).len() <= 2 * limit, "seed {seed}");
                }
            }
        }
    }
}
