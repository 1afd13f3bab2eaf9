//! The threads that open one service's sockets, because the kernel's search for a free port can take milliseconds.
//!
//! Invariant: a thread takes the next request without waiting for the requester's own thread, so a busy worker
//! does not limit the rate of connections. Queues take turns, so that one vehicle's burst delays no other's flow.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Mutex};

use tokio::sync::oneshot;

/// Threads that search for one service's source ports at a time.
const THREAD_COUNT: usize = 2;

type Request = Box<dyn FnOnce() + Send>;

#[derive(Default)]
pub struct SocketThreads(Mutex<State>);

#[derive(Default)]
struct State {
    /// None is empty.
    queues: BTreeMap<u64, VecDeque<Request>>,
    /// The keys of `queues`, in the order of their turns.
    rotation: VecDeque<u64>,
    thread_count: usize,
}

impl SocketThreads {
    /// Calls `open` after the earlier requests of `queue_key` have begun, unless the result is dropped first.
    pub fn submit_request<T: Send + 'static, F: FnOnce() -> io::Result<T> + Send + 'static>(
        self: &Arc<Self>,
        queue_key: u64,
        open: F,
    ) -> impl Future<Output = io::Result<T>> + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        let request = Box::new(move || {
            if !sender.is_closed() {
                drop(sender.send(open()));
            }
        });
        let state = &mut *self.0.lock().unwrap();
        let queue = state.queues.entry(queue_key).or_default();
        if queue.is_empty() {
            state.rotation.push_back(queue_key);
        }
        queue.push_back(request);
        if state.thread_count < THREAD_COUNT {
            state.thread_count += 1;
            let threads = Arc::clone(self);
            tokio::task::spawn_blocking(move || {
                while let Some(request) = threads.take_request() {
                    // A panic fails only its own request, whose sender it drops.
                    drop(catch_unwind(AssertUnwindSafe(request)));
                }
            });
        }
        async { receiver.await.map_err(io::Error::other)? }
    }

    /// The calling thread ends after `None`.
    fn take_request(&self) -> Option<Request> {
        let state = &mut *self.0.lock().unwrap();
        let Some(key) = state.rotation.pop_front() else {
            state.thread_count -= 1;
            return None;
        };
        let mut queue = state.queues.remove(&key)?;
        let request = queue.pop_front();
        if !queue.is_empty() {
            state.queues.insert(key, queue);
            state.rotation.push_back(key);
        }
        request
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};
    use std::time::Duration;

    use futures_util::future::try_join_all;

    use super::*;

    /// Occupies one more thread, until the returned sender is dropped.
    fn occupy_thread(threads: &Arc<SocketThreads>) -> mpsc::Sender<()> {
        let ((sender, receiver), start) = (mpsc::channel(), Arc::new(Barrier::new(2)));
        let thread_start = Arc::clone(&start);
        tokio::spawn(threads.submit_request(u64::MAX, move || {
            thread_start.wait();
            Ok(receiver.recv())
        }));
        start.wait();
        sender
    }

    #[tokio::test]
    async fn a_burst_is_opened_while_its_requesters_thread_is_busy() {
        let (threads, (sender, receiver)) = (Arc::<SocketThreads>::default(), mpsc::channel());
        let results = Vec::from_iter((0..128).map(|index| {
            let sender = sender.clone();
            threads.submit_request(0, move || Ok(sender.send(index)))
        }));
        // This blocks the runtime's only thread.
        for _ in 0..results.len() {
            receiver.recv_timeout(Duration::from_secs(60)).unwrap();
        }
        try_join_all(results).await.unwrap();
    }

    #[tokio::test]
    async fn queues_take_turns_and_skip_cancelled_requests() {
        let (threads, (sender, receiver)) = (Arc::<SocketThreads>::default(), mpsc::channel());
        let [first_thread, _second_thread] = [(); THREAD_COUNT].map(|()| occupy_thread(&threads));
        let mut results = Vec::from([(1, 0), (1, 1), (1, 2), (1, 3), (2, 0), (2, 1)].map(
            |entry| {
                let sender = sender.clone();
                threads.submit_request(entry.0, move || Ok(sender.send(entry)))
            },
        ));
        drop((results.remove(2), first_thread));
        try_join_all(results).await.unwrap();
        assert_eq!(
            Vec::from_iter(receiver.try_iter()),
            [(1, 0), (2, 0), (1, 1), (2, 1), (1, 3)]
        );
    }

    #[tokio::test]
    async fn a_panic_fails_only_its_own_request() {
        let threads = Arc::<SocketThreads>::default();
        for _ in 0..=THREAD_COUNT {
            let open = || -> io::Result<()> { panic!("a planted defect") };
            threads.submit_request(0, open).await.unwrap_err();
        }
        threads.submit_request(0, || Ok(())).await.unwrap();
    }
}
