//! The state that a stream's halves share with its task, which handles input and timeouts.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::{Arc, LazyLock, Weak};
use std::task::{Context, Poll, Waker};

use parking_lot::{Mutex, MutexGuard};
use smallvec::SmallVec;
use trenza_proto::Instant;
use trenza_proto::resumable::{Attach, Stream};

use super::pause_timer::PauseTimer;
use super::pipe::{Connections, Pipe, TaskPipes};
use crate::StreamSink;
use crate::worker::{TICK_INTERVAL, Worker, read_suspend_duration};

const SCRATCH_LENGTH: usize = 64 << 10;

/// It precedes the process by more than the ages in a restored stream.
static EPOCH: LazyLock<tokio::time::Instant> =
    LazyLock::new(|| tokio::time::Instant::now() - std::time::Duration::from_secs(3600));

thread_local! {
    static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

pub(super) fn read_clock() -> Instant {
    Instant::ZERO + EPOCH.elapsed()
}

pub(super) fn convert_instant(instant: std::time::Instant) -> Instant {
    Instant::ZERO + instant.saturating_duration_since(EPOCH.into_std())
}

/// Lends `call` the thread's buffer.
pub(super) fn with_scratch<T>(call: impl FnOnce(&mut [u8]) -> T) -> T {
    let mut buffer = SCRATCH.take();
    buffer.resize(SCRATCH_LENGTH, 0);
    let result = call(&mut buffer);
    SCRATCH.set(buffer);
    result
}

#[derive(Clone)]
pub(crate) struct Driver(Arc<Mutex<State>>);

pub(super) struct State {
    pub stream: Stream<Pipe>,
    connections: Connections,
    task: Waker,
    /// When the task's timer fires. It is only ever moved to an earlier time, which is rare.
    timer_deadline: Instant,
    pub reader: Option<Waker>,
    /// When the input arrived for which `reader` was last woken, or `NEVER`.
    pub arrival_time: Instant,
    /// Takes bytes while `reader` waits.
    pub sink: Option<Weak<dyn StreamSink>>,
    pub writer: Option<Waker>,
    /// They wait for the stream's failure or for the confirmation of its end or its peer.
    end_waiters: SmallVec<[Waker; 1]>,
    /// Detects the process's pauses.
    pub worker: Option<Arc<Worker>>,
    /// Does so for pipes that are not QUIC streams.
    pub pause_timer: Option<Arc<PauseTimer>>,
    /// Set while one of `end_waiters` waits for the peer's answer after a pause.
    pub unconfirmed_pause_end: Option<Instant>,
    /// The end of a pause that no worker of this process has seen, or `ZERO`.
    pub inherited_pause_end: Instant,
}

impl Driver {
    pub(super) fn new(stream: Stream<Pipe>) -> Self {
        Self(Arc::new(Mutex::new(State {
            stream,
            connections: Connections::default(),
            task: Waker::noop().clone(),
            timer_deadline: Instant::NEVER,
            reader: None,
            arrival_time: Instant::NEVER,
            sink: None,
            writer: None,
            end_waiters: SmallVec::new(),
            worker: None,
            pause_timer: None,
            unconfirmed_pause_end: None,
            inherited_pause_end: Instant::ZERO,
        })))
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, State> {
        self.0.lock()
    }

    /// Runs `change`, and sends its frames without waiting for the task's turn.
    pub(super) fn update<T>(&self, change: impl FnOnce(&mut Stream<Pipe>, Instant) -> T) -> T {
        let mut state = self.lock();
        let now = read_clock();
        let result = change(&mut state.stream, now);
        state.flush(now);
        result
    }

    pub(super) fn set_connections(&self, connections: Connections) {
        let mut state = self.lock();
        state.stream.set_routes(connections.get_routes());
        if let Some(connection) = connections
            .primary
            .as_ref()
            .or(connections.standby.as_ref())
        {
            state.worker = Some(Arc::clone(&connection.0.worker));
        }
        state.connections = connections;
        state.task.wake_by_ref();
    }

    pub(super) fn attach(&self, attach: &Attach, mut pipe: Pipe) {
        let mut state = self.lock();
        // The first pipe's worker usually runs the stream's tasks, so its lock is uncontended.
        if (state.worker.as_ref()).is_none_or(|worker| !worker.is_detecting_pauses()) {
            state.worker = pipe.worker.take();
        }
        let (stream, mut pipes) = state.split();
        stream.attach(read_clock(), &mut pipes, attach, pipe);
        state.flush(read_clock());
        state.task.wake_by_ref();
    }

    /// Runs the stream until it is drained. If the future is dropped first, even before its first
    /// poll, the stream fails.
    pub(super) fn run(&self) -> impl Future<Output = ()> + use<> {
        let driver = scopeguard::guard(self.clone(), |driver| {
            driver.update(|stream, _| stream.detach());
            driver.lock().connections = Connections::default();
        });
        async move { driver.run_until_drained().await }
    }

    async fn run_until_drained(&self) {
        let mut timer = pin!(tokio::time::sleep_until(*EPOCH));
        poll_fn(|context| {
            let mut state = self.lock();
            let now = read_clock();
            state.task.clone_from(context.waker());
            let (stream, mut pipes) = state.split();
            with_scratch(|buffer| stream.receive(now, &mut pipes, buffer));
            state.write_to_sink();
            let timeout = state.transmit(now);
            if state.stream.is_drained() {
                return Poll::Ready(());
            }
            if state.timer_deadline <= now {
                state.timer_deadline = Instant::NEVER;
            }
            if timeout < state.timer_deadline {
                state.timer_deadline = timeout;
                timer.as_mut().reset(*EPOCH + (timeout - Instant::ZERO));
                if timer.as_mut().poll(context).is_ready() {
                    context.waker().wake_by_ref();
                }
            }
            Poll::Pending
        })
        .await;
    }
}

impl State {
    pub fn add_end_waiter(&mut self, waker: &Waker) {
        if !self.end_waiters.iter().any(|other| other.will_wake(waker)) {
            self.end_waiters.push(waker.clone());
        }
    }

    /// Transmits outside the task, and wakes that if it has work.
    pub fn flush(&mut self, now: Instant) {
        if self.transmit(now) < self.timer_deadline || self.stream.is_drained() {
            self.task.wake_by_ref();
        }
    }

    fn write_to_sink(&mut self) {
        // After a failure, the reader decides whether a direction that arrived whole is still valid.
        if self.reader.is_some()
            && self.stream.error().is_none()
            && self.stream.poll_readable().is_ready()
            && let Some(sink) = self.sink.as_ref().and_then(Weak::upgrade)
            && self.is_peer_confirmed()
        {
            self.stream.offer_bytes(|bytes| sink.try_write(bytes));
        }
    }

    fn transmit(&mut self, now: Instant) -> Instant {
        let (stream, mut pipes) = self.split();
        stream.update_suspend_duration(read_suspend_duration);
        let mut timeout = stream.transmit(now, &mut pipes);
        if stream.has_unconfirmed_datagrams() {
            // Timers stop during a suspend, in which these can expire.
            timeout = timeout.min(now + TICK_INTERVAL);
        }
        if pipes.has_opened {
            self.task.wake_by_ref();
        }
        let reader = self
            .reader
            .take_if(|_| self.stream.poll_readable().is_ready());
        if reader.is_some() {
            self.arrival_time = now;
        }
        let writer = self.writer.take_if(|_| self.stream.is_writable());
        reader.into_iter().chain(writer).for_each(Waker::wake);
        let confirmed_pause_end = (self.unconfirmed_pause_end)
            .take_if(|time| self.stream.poll_confirmation(*time).is_ready());
        if confirmed_pause_end.is_some()
            || self.stream.poll_finished().is_ready()
            || self.stream.needs_session()
            || self.stream.needs_decision()
        {
            self.end_waiters.drain(..).for_each(Waker::wake);
        }
        timeout
    }

    fn split(&mut self) -> (&mut Stream<Pipe>, TaskPipes<'_>) {
        let context = Context::from_waker(&self.task);
        (
            &mut self.stream,
            TaskPipes {
                context,
                connections: &self.connections,
                has_opened: false,
            },
        )
    }
}
