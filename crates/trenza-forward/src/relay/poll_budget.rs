//! Bounds the share of a thread that one connection's streams take in a row.
//!
//! The runtime polls tasks in the order of their wake-ups. When thousands of streams open, receive or
//! fail together, every feed of the worker would otherwise wait for all of their system calls.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Waker};

/// Polls before the thread's other tasks run. Each makes a few system calls.
const POLLS_PER_ROUND: usize = 32;
/// With no more tasks than this, even a burst of all of them is short.
const MAX_UNLIMITED_TASK_COUNT: usize = 128;

#[derive(Clone, Default)]
pub struct PollBudget(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    remaining_count: usize,
    waiters: VecDeque<Waker>,
}

pin_project_lite::pin_project! {
    /// A future that waits for its budget before each poll.
    pub struct Limited<F> {
        budget: PollBudget,
        #[pin]
        future: F,
    }
}

impl PollBudget {
    pub fn limit_future<F: Future>(&self, future: F) -> Limited<F> {
        let budget = self.clone();
        Limited { budget, future }
    }

    fn poll_acquire(&self, context: &Context<'_>) -> Poll<()> {
        if Arc::strong_count(&self.0) <= MAX_UNLIMITED_TASK_COUNT {
            return Poll::Ready(());
        }
        let mut state = self.0.lock().unwrap();
        if state.remaining_count > 0 {
            state.remaining_count -= 1;
            return Poll::Ready(());
        }
        if state.waiters.is_empty() {
            tokio::spawn(self.clone().wake_waiters());
        }
        state.waiters.push_back(context.waker().clone());
        Poll::Pending
    }

    async fn wake_waiters(self) {
        loop {
            tokio::task::yield_now().await;
            let mut state = self.0.lock().unwrap();
            state.remaining_count = POLLS_PER_ROUND;
            let count = state.waiters.len().min(POLLS_PER_ROUND);
            state.waiters.drain(..count).for_each(Waker::wake);
            if state.waiters.is_empty() {
                return;
            }
        }
    }
}

impl<F: Future> Future for Limited<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        std::task::ready!(this.budget.poll_acquire(context));
        this.future.poll(context)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    use super::*;

    #[tokio::test]
    async fn another_task_runs_between_the_rounds_of_a_burst() {
        static FINISHED_COUNT: AtomicUsize = AtomicUsize::new(0);
        let budget = PollBudget::default();
        for _ in 0..8192 {
            tokio::spawn(budget.limit_future(async { FINISHED_COUNT.fetch_add(1, Relaxed) }));
        }
        let observer = tokio::spawn(async {
            let mut previous_count = 0;
            while previous_count < 8192 {
                let count = FINISHED_COUNT.load(Relaxed);
                assert!(count - previous_count <= 2 * POLLS_PER_ROUND);
                previous_count = count;
                tokio::task::yield_now().await;
            }
        });
        observer.await.unwrap();
    }
}
