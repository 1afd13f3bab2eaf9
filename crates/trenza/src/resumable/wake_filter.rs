//! Spares a task that reads several pipes the reads of those that have not woken it.
//!
//! An idle standby attachment usually belongs to another worker, so each read of it would wait for
//! that worker's lock and take its cache lines (journal/connector.md).

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Wake, Waker};

use tokio::io::{AsyncRead, ReadBuf};

/// A reader that is not polled again after `Pending` until it has signalled.
pub(super) struct WakeFilter<R> {
    reader: R,
    signal: Arc<Signal>,
    /// Wakes `signal`.
    waker: Waker,
    is_pending: bool,
}

struct Signal {
    is_set: AtomicBool,
    task: Waker,
}

impl Signal {
    fn create_pair(task: &Waker) -> (Arc<Self>, Waker) {
        let signal = Arc::new(Self {
            is_set: AtomicBool::new(true),
            task: task.clone(),
        });
        (Arc::clone(&signal), signal.into())
    }
}

impl Wake for Signal {
    fn wake(self: Arc<Self>) {
        self.is_set.store(true, Ordering::Release);
        self.task.wake_by_ref();
    }
}

impl<R> WakeFilter<R> {
    pub fn new(reader: R) -> Self {
        let (signal, waker) = Signal::create_pair(Waker::noop());
        Self {
            reader,
            signal,
            waker,
            is_pending: false,
        }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for WakeFilter<R> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if !this.signal.task.will_wake(context.waker()) {
            (this.signal, this.waker) = Signal::create_pair(context.waker());
        }
        let has_signalled = this.signal.is_set.swap(false, Ordering::Acquire);
        if this.is_pending && !has_signalled {
            return Poll::Pending;
        }
        let poll =
            Pin::new(&mut this.reader).poll_read(&mut Context::from_waker(&this.waker), buffer);
        this.is_pending = poll.is_pending();
        poll
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Never ready, and keeps the waker of each poll.
    struct IdleReader(Vec<Waker>);

    impl AsyncRead for IdleReader {
        fn poll_read(
            mut self: Pin<&mut Self>,
            context: &mut Context,
            _: &mut ReadBuf,
        ) -> Poll<io::Result<()>> {
            self.0.push(context.waker().clone());
            Poll::Pending
        }
    }

    #[test]
    fn pending_reader_is_polled_again_after_its_wake_up_or_for_another_task() {
        let [(first, first_task), (_, second_task)] =
            [(); 2].map(|()| Signal::create_pair(Waker::noop()));
        let mut filter = WakeFilter::new(IdleReader(Vec::new()));
        let poll_twice = |filter: &mut WakeFilter<IdleReader>, task| {
            for _ in 0..2 {
                let (context, buffer) =
                    (&mut Context::from_waker(task), &mut ReadBuf::new(&mut []));
                assert!(
                    Pin::new(&mut *filter)
                        .poll_read(context, buffer)
                        .is_pending()
                );
            }
            filter.reader.0.len()
        };
        assert_eq!(poll_twice(&mut filter, &first_task), 1);
        first.is_set.store(false, Ordering::Relaxed);
        filter.reader.0[0].wake_by_ref();
        assert!(first.is_set.load(Ordering::Relaxed));
        assert_eq!(poll_twice(&mut filter, &first_task), 2);
        assert_eq!(poll_twice(&mut filter, &second_task), 3);
    }
}
