//! One protocol endpoint, shared between the task that drives it and the application's handles.

mod class_queues;
mod confirmation;
mod connection;
mod driver;
mod input;
mod moderation;
mod pause;
mod sinks;
mod sleep;
mod sockets;
mod suspension;
mod table;
mod timer_budget;

use std::collections::HashMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use trenza_proto::prefetch::prefetch_value;
use trenza_proto::{
    self as proto, ConnectionHandle, ConnectionRef, DialId, Event, Instant, StreamEvent,
};

use self::sinks::ReadySink;
use crate::ConnectionError;
use crate::gateway_entry::GatewayEntry;

pub use class_queues::{count_idle_periods, schedule_by_class};
pub(crate) use class_queues::{enable_class_queues, record_idle_period};
pub use connection::Connection;
pub(crate) use driver::{Command, Driver, Handler, Inbox, Server, create_inbox};
pub(crate) use pause::{
    MIN_PAUSE, PauseDetector, TICK_INTERVAL, read_boot_time, read_suspend_duration,
};
pub(crate) use sleep::sleep_through_pause;
pub use suspension::{Suspension, SuspensionError};
pub(crate) use table::{Entry, SendEnd, Topic};

/// How long a stopping worker keeps trying to send its closes.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

const RELEASED_ERROR: &str = "a connection is released only when its last handle is dropped";

type DialResult = Result<Connection, ConnectionError>;

/// A worker's state behind its lock, which is uncontended while tasks run on the worker's thread.
///
/// Dropping a [`Connection`] takes the lock, so none may be dropped while it is held.
pub(crate) struct Worker {
    state: Mutex<State>,
    epoch: std::time::Instant,
}

pub(crate) struct State {
    pub endpoint: proto::Endpoint,
    /// On a client, the configured gateways, best first.
    pub gateways: Vec<GatewayEntry>,
    /// On a client, notified when the endpoint's gateway records change.
    pub gateway_record_changes: Arc<tokio::sync::Notify>,
    /// Indexed by [`ConnectionHandle::index`]; an entry exists while a [`Connection`] does.
    entries: Vec<Option<Entry>>,
    entry_count: usize,
    /// Empty between dispatches.
    events: Vec<Event>,
    dials: HashMap<DialId, oneshot::Sender<DialResult>>,
    /// Present while the driver waits.
    driver: Option<Waker>,
    phase: Phase,
    pauses: pause::PauseDetector,
    suspension: Option<suspension::SuspensionRequest>,
}

#[derive(Clone, Copy, Eq, PartialEq)]
enum Phase {
    Running,
    /// No `Endpoint` is left; the worker stops with its last connection.
    Detached,
    Stopping {
        deadline: Instant,
    },
}

/// An event's effect that must wait until the lock is released.
enum Delivery {
    Accepted(Connection),
    Dialed(oneshot::Sender<DialResult>, DialResult),
    Discarded(Connection),
}

impl Worker {
    /// `epoch` is the time of the protocol's `Instant::ZERO`.
    pub fn new(mut endpoint: proto::Endpoint, epoch: std::time::Instant) -> Arc<Self> {
        endpoint.enable_panic_isolation();
        endpoint.enable_reset_checks();
        let state = Mutex::new(State {
            endpoint,
            gateways: Vec::new(),
            gateway_record_changes: Arc::default(),
            entries: Vec::new(),
            entry_count: 0,
            events: Vec::new(),
            dials: HashMap::new(),
            driver: None,
            phase: Phase::Running,
            pauses: pause::PauseDetector::new(Instant::ZERO + epoch.elapsed()),
            suspension: None,
        });
        Arc::new(Self { state, epoch })
    }

    pub fn convert_instant(&self, instant: std::time::Instant) -> Instant {
        Instant::ZERO + instant.saturating_duration_since(self.epoch)
    }

    /// Reads the clock after locking, so that the protocol's time never goes backwards.
    pub fn lock(&self) -> (MutexGuard<'_, State>, Instant) {
        let (mut state, now) = (self.state.lock(), self.read_clock());
        state.pauses.record_activity(now);
        (state, now)
    }

    fn read_clock(&self) -> Instant {
        self.convert_instant(std::time::Instant::now())
    }

    pub fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    /// Runs `change`, then wakes the driver to send whatever it queued.
    pub fn update<T>(&self, change: impl FnOnce(&mut State, Instant) -> T) -> T {
        let (mut state, now) = self.lock();
        let result = change(&mut state, now);
        let driver = state.driver.take();
        drop(state);
        if let Some(driver) = driver {
            driver.wake();
        }
        result
    }

    /// Waits for the result of the dial that `start` begins.
    pub async fn dial(
        &self,
        start: impl FnOnce(&mut proto::Endpoint, Instant) -> DialId,
    ) -> DialResult {
        let (sender, receiver) = oneshot::channel();
        let dial = self.update(|state, now| {
            (state.phase == Phase::Running).then(|| {
                let dial = start(&mut state.endpoint, now);
                state.dials.insert(dial, sender);
                dial
            })
        });
        let _cancel = scopeguard::guard(dial.ok_or(ConnectionError::LocallyClosed)?, |dial| {
            self.update(|state, now| {
                if state.dials.remove(&dial).is_some() {
                    state.endpoint.cancel_connect(now, dial);
                }
            });
        });
        receiver
            .await
            .unwrap_or(Err(ConnectionError::LocallyClosed))
    }

    /// Every connection that the application holds, closed ones included.
    pub fn list_connections(&self) -> Vec<Connection> {
        let state = self.state.lock();
        state
            .entries
            .iter()
            .flatten()
            .filter_map(Entry::upgrade)
            .collect()
    }

    pub fn detach(&self) {
        self.update(|state, _| {
            if state.phase == Phase::Running {
                state.phase = Phase::Detached;
            }
        });
    }

    /// Closes every connection and tells the driver to end.
    pub fn stop(&self, code: u64, reason: &str) {
        self.update(|state, now| state.stop(now, code, reason));
    }
}

impl State {
    /// Both halves of a connection that the application holds.
    pub fn get_connection(
        &mut self,
        now: Instant,
        handle: ConnectionHandle,
    ) -> (ConnectionRef<'_>, &mut Entry) {
        let connection = self.endpoint.connection(now, handle);
        connection
            .zip(self.entries[handle.index()].as_mut())
            .expect(RELEASED_ERROR)
    }

    /// Like [`get_connection`](Self::get_connection), for what [`proto::Endpoint::access_receiver`] allows.
    pub fn access_receiver<T>(
        &mut self,
        now: Instant,
        handle: ConnectionHandle,
        call: impl FnOnce(&mut ConnectionRef, &mut Entry) -> T,
    ) -> T {
        self.try_access_receiver(now, handle, call)
            .expect(RELEASED_ERROR)
    }

    /// Returns `None` if the application has released the connection.
    fn try_access_receiver<T>(
        &mut self,
        now: Instant,
        handle: ConnectionHandle,
        call: impl FnOnce(&mut ConnectionRef, &mut Entry) -> T,
    ) -> Option<T> {
        let entry = self.entries[handle.index()].as_mut();
        let result = self
            .endpoint
            .access_receiver(now, handle, |connection| Some(call(connection, entry?)));
        if self.endpoint.has_pending_work() {
            table::wake_task(&mut self.driver);
        }
        result.flatten()
    }

    pub fn get_entry(&mut self, handle: ConnectionHandle) -> &mut Entry {
        self.entries[handle.index()]
            .as_mut()
            .expect("an entry exists while a handle does")
    }

    pub fn release_connection(&mut self, now: Instant, handle: ConnectionHandle) {
        self.entries[handle.index()] = None;
        self.entry_count -= 1;
        self.endpoint.release_connection(now, handle);
    }

    fn stop(&mut self, now: Instant, code: u64, reason: &str) {
        if !matches!(self.phase, Phase::Stopping { .. }) {
            self.phase = Phase::Stopping {
                deadline: now + STOP_TIMEOUT,
            };
        }
        for (dial, _) in self.dials.drain() {
            self.endpoint.cancel_connect(now, dial);
        }
        self.endpoint.close_auxiliary_connections(now);
        self.endpoint.close_connections(now, code, reason);
        self.endpoint.repeat_closes(now);
        self.entries
            .iter_mut()
            .flatten()
            .for_each(Entry::notify_closed);
    }

    fn adopt_connection(&mut self, worker: &Arc<Worker>, handle: ConnectionHandle) -> Connection {
        let connection = Connection::new(worker.clone(), handle);
        if self.entries.len() <= handle.index() {
            self.entries.resize_with(handle.index() + 1, || None);
        }
        let entry = self.entries[handle.index()].insert(Entry::new(&connection));
        entry.acknowledged_ping_token =
            self.pauses.count_earlier_pauses() * confirmation::ROUND_TRIPS_PER_PAUSE;
        self.entry_count += 1;
        connection
    }

    /// Wakes the tasks that the endpoint's events concern, or adds their streams to `sinks`.
    /// Returns how often a peer has opened streams.
    fn dispatch_events(
        &mut self,
        now: Instant,
        worker: &Arc<Worker>,
        deliveries: &mut Vec<Delivery>,
        sinks: &mut Vec<ReadySink>,
    ) -> u32 {
        let mut new_stream_count = 0;
        let mut events = std::mem::take(&mut self.events);
        events.extend(std::iter::from_fn(|| self.endpoint.poll_event()));
        self.prefetch_entries(&events);
        for event in events.drain(..) {
            match event {
                Event::Connection(
                    connection,
                    proto::ConnectionEvent::Stream(StreamEvent::Readable(stream)),
                ) => {
                    if let Some(Some(entry)) = self.entries.get_mut(connection.index())
                        && let Some(class) = entry.handle_readable(now, stream)
                    {
                        sinks.push(ReadySink {
                            class,
                            connection,
                            stream,
                        });
                    }
                }
                Event::Connection(handle, event) => {
                    if let proto::ConnectionEvent::Stream(StreamEvent::Opened(_)) = event {
                        new_stream_count += 1;
                    }
                    if let Some(Some(entry)) = self.entries.get_mut(handle.index()) {
                        entry.handle_event(event);
                    }
                }
                Event::Accepted(handle) => {
                    let connection = self.adopt_connection(worker, handle);
                    deliveries.push(match self.phase {
                        Phase::Running => Delivery::Accepted(connection),
                        _ => Delivery::Discarded(connection),
                    });
                }
                Event::Connected { dial, connection } => {
                    let connection = self.adopt_connection(worker, connection);
                    deliveries.push(match self.dials.remove(&dial) {
                        Some(sender) => Delivery::Dialed(sender, Ok(connection)),
                        None => Delivery::Discarded(connection),
                    });
                }
                Event::ConnectFailed { dial, error } => {
                    let sender = self.dials.remove(&dial);
                    deliveries.extend(sender.map(|sender| Delivery::Dialed(sender, Err(error))));
                }
                _ => {}
            }
        }
        self.events = events;
        if self.endpoint.take_gateway_record_change() {
            self.gateway_record_changes.notify_one();
        }
        new_stream_count
    }

    fn prefetch_entries(&self, events: &[Event]) {
        let entries = events.iter().filter_map(|event| match event {
            Event::Connection(handle, event) => Some((self.entries.get(handle.index())?, event)),
            _ => None,
        });
        entries.clone().for_each(|(entry, _)| prefetch_value(entry));
        let streams = entries.filter_map(|(entry, event)| match event {
            proto::ConnectionEvent::Stream(StreamEvent::Readable(id)) => {
                Some((entry.as_ref()?, *id))
            }
            _ => None,
        });
        (streams.clone()).for_each(|(entry, _)| entry.prefetch_parts());
        (streams.clone()).for_each(|(entry, id)| entry.prefetch_stream(id));
        streams.for_each(|(entry, id)| entry.prefetch_reader(id));
    }
}
