//! The application's handle of a connection.

use std::fmt;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Instant;

use bytes::Bytes;
use trenza_proto::{ConnectionHandle, ConnectionRef, Direction, StreamId};

use super::{Entry, SendEnd, Topic, Worker};
use crate::gateway_entry::GatewayEntry;
use crate::{
    Class, ConnectionError, ConnectionStats, Events, GatewayId, PathStats, PeerIdentity, ReadError,
    RealtimeStatus, SendDatagramError, WriteError,
};

/// An authenticated connection over every link that works.
///
/// Clones share it. It closes with code 0 when the last clone and the last of its streams are
/// dropped, which discards unacknowledged data: wait for [`SendStream::finished`](crate::SendStream::finished) first.
///
/// Every `async` method is cancel-safe.
#[derive(Clone)]
pub struct Connection(pub(crate) Arc<Owner>);

/// Releases the protocol's handle when dropped.
pub(crate) struct Owner {
    pub worker: Arc<Worker>,
    pub handle: ConnectionHandle,
    id: u64,
}

impl Drop for Owner {
    fn drop(&mut self) {
        self.worker
            .update(|state, now| state.release_connection(now, self.handle));
    }
}

impl Connection {
    /// Queues an unreliable datagram in the default class. A full queue drops its oldest.
    pub fn send_datagram(&self, data: Bytes) -> Result<(), SendDatagramError> {
        self.update(|connection, _| {
            connection.send_datagram(data, connection.default_class(), None)
        })
    }

    /// Queues an unreliable datagram in `class`, to be dropped if still unsent at `deadline`.
    pub fn send_datagram_with(
        &self,
        data: Bytes,
        class: Class,
        deadline: Option<Instant>,
    ) -> Result<(), SendDatagramError> {
        let deadline = deadline.map(|deadline| self.0.worker.convert_instant(deadline));
        self.update(|connection, _| connection.send_datagram(data, class, deadline))
    }

    /// The next datagram from the peer.
    pub async fn read_datagram(&self) -> Result<Bytes, ConnectionError> {
        self.wait_unless_closed(Topic::Datagram, |connection, _| {
            connection.receive_datagram()
        })
        .await
    }

    /// The largest datagram that can be sent now, or `None` if the peer accepts none.
    pub fn max_datagram_size(&self) -> Option<usize> {
        self.inspect(|connection, _| connection.max_datagram_size())
    }

    /// Sets the class of later streams and of control frames.
    pub fn set_default_class(&self, class: Class) {
        self.update(|connection, _| connection.set_default_class(class));
    }

    /// Client: says whether the application replaces this connection once it is
    /// [`draining`](Self::draining), and loses nothing by that. A movable connection is also
    /// drained to return to a better-ranked gateway, or to use a renewed certificate.
    pub fn set_movable(&self, is_movable: bool) {
        self.update(|connection, _| connection.set_movable(is_movable));
    }

    /// Client: makes the connection [movable](Self::set_movable) for an application that leaves its open
    /// streams where they are. A better gateway or certificate then [supersedes](Self::is_superseded) it,
    /// and it drains only if its gateway stops or fails, or is too slow for a `realtime` connection.
    pub fn allow_supersession(&self) {
        self.update(|connection, _| connection.allow_supersession());
    }

    /// Whether a new connection would have a better gateway or certificate.
    pub fn is_superseded(&self) -> bool {
        self.inspect(|_, entry| entry.is_superseded)
    }

    /// Waits until the connection [is superseded](Self::is_superseded), drains or ends.
    pub async fn wait_for_supersession(&self) {
        let _ = self
            .wait_unless_closed(Topic::Draining, |_, entry| {
                (entry.is_superseded || entry.is_draining).then_some(())
            })
            .await;
    }

    /// The class with which new streams start.
    pub fn default_class(&self) -> Class {
        self.inspect(|connection, _| connection.default_class())
    }

    /// Closes at once; unacknowledged data is discarded. The peer sees `code` and `reason`.
    pub fn close(&self, code: u64, reason: &str) {
        self.update(|connection, entry| {
            connection.close(code, reason);
            entry.notify_closed();
        });
    }

    /// Waits for the connection to end, and returns why it did.
    pub async fn closed(&self) -> ConnectionError {
        self.wait_for(Topic::Closed, |connection, _| {
            connection.close_reason().cloned()
        })
        .await
    }

    /// Why the connection ended, or `None` while it is open.
    pub fn close_reason(&self) -> Option<ConnectionError> {
        self.inspect(|connection, _| connection.close_reason().cloned())
    }

    /// The peer's verified certificates.
    pub fn peer_identity(&self) -> Option<Arc<PeerIdentity>> {
        self.inspect(|connection, _| connection.peer_identity().cloned())
    }

    /// Whether no link works at the moment.
    pub fn is_stalled(&self) -> bool {
        self.inspect(|_, entry| entry.is_stalled)
    }

    /// Client: whether the gateway has reported an overload within the last second.
    pub fn is_gateway_overloaded(&self) -> bool {
        self.inspect(|connection, _| connection.is_gateway_overloaded())
    }

    /// Whether new connections go to another gateway, and should replace this one.
    pub fn is_draining(&self) -> bool {
        self.inspect(|_, entry| entry.is_draining)
    }

    /// Waits until the connection [is draining](Self::is_draining) or ends.
    pub async fn draining(&self) {
        let _ = self
            .wait_unless_closed(Topic::Draining, |_, entry| entry.is_draining.then_some(()))
            .await;
    }

    /// Client: whether no regular link to the gateway works, while another gateway answers.
    pub fn is_gateway_silent(&self) -> bool {
        self.inspect(|connection, _| connection.is_gateway_silent())
    }

    /// The events from now on.
    pub fn events(&self) -> Events {
        self.inspect(|connection, entry| {
            Events(
                connection
                    .close_reason()
                    .is_none()
                    .then(|| entry.subscribe()),
            )
        })
    }

    /// Payload bytes per second that `class` could send now, for example to set an encoder's rate.
    pub fn rate_estimate(&self, class: Class) -> u64 {
        self.inspect(|connection, _| connection.rate_estimate(class))
    }

    /// Restarts congestion control with `algorithm` on the connection's present links, and so for
    /// every connection that shares them. Call it before the connection carries load.
    pub fn set_congestion_algorithm(&self, algorithm: trenza_proto::CongestionAlgorithm) {
        self.update(|connection, _| connection.set_congestion_algorithm(algorithm));
    }

    /// Tells a connector that this connection carries no load, which then does not affect the choice of workers.
    #[doc(hidden)]
    pub fn release_placement(&self) {
        (self.0.worker.lock_state().endpoint).release_placement(self.0.handle);
    }

    /// The age of the oldest undelivered `realtime` byte, and whether a backup link carries the class.
    pub fn realtime_status(&self) -> RealtimeStatus {
        self.inspect(|connection, _| connection.realtime_status())
    }

    /// The open paths and their links.
    pub fn paths(&self) -> Vec<PathStats> {
        self.inspect(|connection, _| connection.paths().collect())
    }

    /// Totals of the payload sent.
    pub fn stats(&self) -> ConnectionStats {
        self.inspect(|connection, _| connection.stats())
    }

    /// The number of key updates so far, whichever end started them.
    pub fn key_update_count(&self) -> u64 {
        self.inspect(|connection, _| connection.key_update_count())
    }

    /// On a client, the peer's index in [`ClientConfig::gateways`](crate::ClientConfig::gateways).
    pub fn gateway_index(&self) -> Option<usize> {
        Some(self.find_gateway_entry()?.index)
    }

    /// On a client, the entry of [`ClientConfig::gateways`](crate::ClientConfig::gateways) at that index,
    /// or the peer's address if no entry has it any more.
    pub fn gateway_name(&self) -> Option<String> {
        self.gateway()?;
        let name = self.find_gateway_entry().map(|entry| entry.name);
        name.or_else(|| Some(self.paths().first()?.link.route.remote.to_string()))
    }

    /// On a client, the node at the other end. One entry may have several nodes, and one node several entries.
    pub fn gateway(&self) -> Option<GatewayId> {
        self.inspect(|connection, _| connection.gateway())
    }

    /// On a client, the server's [site](crate::ServerConfig::site), while the connection is open.
    pub fn peer_site(&self) -> Option<crate::Site> {
        self.inspect(|connection, _| connection.peer_site())
    }

    /// Whether the client keeps the connection as its [standby](crate::Endpoint::standby).
    pub fn is_standby(&self) -> bool {
        self.inspect(|connection, _| connection.is_standby())
    }

    /// Starts a key update. Keys are also updated without it, before they reach their usage limit.
    pub fn update_keys(&self) {
        self.update(|connection, _| connection.update_keys());
    }

    /// A number that no other connection of this process has or had.
    pub fn id(&self) -> u64 {
        self.0.id
    }
}

impl Connection {
    pub(crate) fn new(worker: Arc<Worker>, handle: ConnectionHandle) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Self(Arc::new(Owner {
            worker,
            handle,
            id: NEXT_ID.fetch_add(1, Ordering::Relaxed),
        }))
    }

    fn find_gateway_entry(&self) -> Option<GatewayEntry> {
        let (mut state, now) = self.0.worker.lock();
        let rank = state.access_receiver(now, self.0.handle, |connection, _| {
            connection.gateway_index()
        });
        state.gateways.get(rank?).cloned()
    }

    /// For queries, and for opening, accepting, reading and stopping streams.
    pub(crate) fn inspect<T>(&self, call: impl FnOnce(&mut ConnectionRef, &mut Entry) -> T) -> T {
        self.abort_on_panic(|| {
            let (mut state, now) = self.0.worker.lock();
            state.access_receiver(now, self.0.handle, call)
        })
    }

    pub(crate) fn update<T>(&self, change: impl FnOnce(&mut ConnectionRef, &mut Entry) -> T) -> T {
        self.abort_on_panic(|| {
            self.0.worker.update(|state, now| {
                let (mut connection, entry) = state.get_connection(now, self.0.handle);
                change(&mut connection, entry)
            })
        })
    }

    /// A panic in `call` may leave the connection inconsistent, so it is closed before the caller's
    /// task unwinds. The worker's lock is not poisoned by that.
    fn abort_on_panic<T>(&self, call: impl FnOnce() -> T) -> T {
        catch_unwind(AssertUnwindSafe(call)).unwrap_or_else(|panic| {
            self.0
                .worker
                .update(|state, now| state.endpoint.abort_connection(now, self.0.handle));
            resume_unwind(panic)
        })
    }

    /// Calls `attempt` now, after each event of `topic` and at the close, until it returns a value.
    pub(crate) async fn wait_for<T>(
        &self,
        topic: Topic,
        mut attempt: impl FnMut(&mut ConnectionRef, &mut Entry) -> Option<T>,
    ) -> T {
        let mut key = scopeguard::guard(None, |key| {
            if let Some(key) = key {
                self.inspect(|_, entry| entry.remove_waiter(key));
            }
        });
        poll_fn(|context| {
            // A task that waits for several things polls them all when one is ready.
            if let Some(key) = *key
                && let (_, Some(waker)) =
                    &mut self.0.worker.lock_state().get_entry(self.0.handle).waiters[key]
            {
                waker.clone_from(context.waker());
                return Poll::Pending;
            }
            self.inspect(|connection, entry| {
                if let Some(key) = key.take() {
                    entry.remove_waiter(key);
                }
                if let Some(value) = attempt(connection, entry) {
                    return Poll::Ready(value);
                }
                *key = Some(entry.add_waiter(topic, context.waker().clone()));
                Poll::Pending
            })
        })
        .await
    }

    fn wait_unless_closed<T>(
        &self,
        topic: Topic,
        mut attempt: impl FnMut(&mut ConnectionRef, &mut Entry) -> Option<T>,
    ) -> impl Future<Output = Result<T, ConnectionError>> {
        self.wait_for(topic, move |connection, entry| {
            attempt(connection, entry)
                .map(Ok)
                .or_else(|| connection.close_reason().cloned().map(Err))
        })
    }

    pub(crate) fn open_stream(
        &self,
        direction: Direction,
    ) -> impl Future<Output = Result<StreamId, ConnectionError>> {
        self.wait_unless_closed(Topic::Available(direction), move |connection, entry| {
            if connection.close_reason().is_some() {
                return None;
            }
            connection
                .open_stream(direction)
                .inspect(|id| entry.add_stream(*id))
        })
    }

    pub(crate) fn accept_stream(
        &self,
        direction: Direction,
    ) -> impl Future<Output = Result<StreamId, ConnectionError>> {
        self.wait_unless_closed(Topic::Opened(direction), move |connection, entry| {
            let id = connection.accept_stream(direction)?;
            entry.add_stream(id);
            // The peer may have stopped the stream before there was an entry to record it.
            if let Err(WriteError::Stopped(code)) = connection.check_send(id) {
                entry.get_held_stream(id).send_end = Some(SendEnd::Stopped(code));
            }
            Some(id)
        })
    }

    pub(crate) fn poll_read_stream(
        &self,
        context: &Context,
        id: StreamId,
        buffer: &mut [u8],
    ) -> Poll<Result<Option<usize>, ReadError>> {
        self.inspect(|connection, entry| match connection.read(id, buffer) {
            Err(ReadError::Blocked) => {
                let stream = entry.get_held_stream(id);
                stream.arrival_time = trenza_proto::Instant::NEVER;
                let reader = &mut stream.reader;
                reader.take_if(|reader| !reader.will_wake(context.waker()));
                reader.get_or_insert_with(|| context.waker().clone());
                Poll::Pending
            }
            result => {
                let stream = entry.get_held_stream(id);
                // A sink must not overtake the bytes that the reader now holds.
                if stream.reader.take().is_some() {
                    // That time belongs to bytes that the sink has taken.
                    stream.arrival_time = trenza_proto::Instant::NEVER;
                }
                Poll::Ready(result)
            }
        })
    }
}

impl fmt::Debug for Connection {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_tuple("Connection")
            .field(&self.0.id)
            .finish()
    }
}
