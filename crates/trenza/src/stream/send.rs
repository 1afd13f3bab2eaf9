//! The sending half of a stream.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};
use std::time::Instant;

use trenza_proto::{ConnectionHandle, ConnectionRef};

use crate::worker::{Entry, Topic, Worker};
use crate::{Class, Connection, StreamId, StreamSink, WriteError};

/// The sending half of a stream.
///
/// Dropped before [`finish`](Self::finish), it resets the stream with code 0, so that the peer never
/// takes an interrupted stream for a complete one. Dropped after it, delivery continues for as long
/// as the connection lives.
///
/// As an [`AsyncWrite`](tokio::io::AsyncWrite), `shutdown` is `finish`, and `flush` does nothing.
#[derive(Debug)]
pub struct SendStream {
    connection: Connection,
    id: StreamId,
    /// The bytes written without a sink, and with one.
    written_bytes: u64,
    sink_bytes: Option<Arc<AtomicU64>>,
    /// The last value seen; the protocol discards it when the half ends.
    acknowledged_offset: AtomicU64,
    state: SendState,
    /// The argument of the latest `set_class`.
    class: Option<Class>,
}

#[derive(Clone, Copy, Debug, Eq, PartialEq)]
enum SendState {
    Open,
    Finished,
    Reset,
}

impl SendStream {
    pub(crate) fn new(connection: Connection, id: StreamId) -> Self {
        Self {
            connection,
            id,
            written_bytes: 0,
            sink_bytes: None,
            acknowledged_offset: AtomicU64::new(0),
            state: SendState::Open,
            class: None,
        }
    }

    /// Queues a prefix of `data` and returns its length, waiting until there is room. Cancel-safe.
    pub async fn write(&mut self, data: &[u8]) -> Result<usize, WriteError> {
        poll_fn(|context| self.poll_write_data(context, data)).await
    }

    /// Queues all of `data`. If cancelled, [`written_offset`](Self::written_offset) tells how far it got.
    pub async fn write_all(&mut self, mut data: &[u8]) -> Result<(), WriteError> {
        while !data.is_empty() {
            data = &data[self.write(data).await?..];
        }
        Ok(())
    }

    /// A sink that writes to this stream, for a relay from a stream of another endpoint.
    ///
    /// It takes no bytes while this stream is blocked or has failed, or while its worker is locked.
    pub fn create_sink(&mut self) -> impl StreamSink + use<> {
        SendSink {
            worker: Arc::clone(&self.connection.0.worker),
            handle: self.connection.0.handle,
            id: self.id,
            written_bytes: Arc::clone(self.sink_bytes.get_or_insert_default()),
        }
    }

    /// Ends the stream after the data written so far. It does not wait: see [`finished`](Self::finished).
    pub fn finish(&mut self) -> Result<(), WriteError> {
        if self.state != SendState::Finished {
            self.connection.update(|connection, entry| {
                connection
                    .finish(self.id)
                    .map_err(|error| self.explain_error(entry, error))
            })?;
            self.state = SendState::Finished;
        }
        Ok(())
    }

    /// Gives up the unacknowledged data. The peer's read fails with `code`.
    pub fn reset(&mut self, code: u64) {
        self.connection.update(|connection, entry| {
            self.refresh_acknowledged_offset(connection, entry);
            connection.reset(self.id, code);
        });
        self.state = SendState::Reset;
    }

    /// Waits until the peer's transport has all data and the end of the stream.
    ///
    /// Fails as soon as the stream is stopped, expires or loses its connection, also before `finish`.
    ///
    /// Success does not show that the peer has read the data. Another QUIC implementation that has
    /// stopped the stream acknowledges what it discards, and its request to stop may be lost.
    pub async fn finished(&self) -> Result<(), WriteError> {
        let attempt =
            |connection: &mut ConnectionRef, entry: &mut Entry| self.find_end(connection, entry);
        self.connection
            .wait_for(Topic::Acknowledged(self.id), attempt)
            .await
    }

    /// Waits until the peer's transport has every byte below `offset`.
    ///
    /// A peer that [stops](crate::RecvStream::stop) the stream discards those that it has not read, also if they arrive later.
    pub async fn acknowledged(&self, offset: u64) -> Result<(), WriteError> {
        let attempt = |connection: &mut ConnectionRef, entry: &mut Entry| {
            if self.refresh_acknowledged_offset(connection, entry) >= offset {
                return Some(Ok(()));
            }
            connection.watch_acknowledged(self.id);
            // A clean end here means that `offset` lies past it.
            self.find_end(connection, entry)
                .map(|end| end.and(Err(WriteError::ClosedStream)))
        };
        self.connection
            .wait_for(Topic::Acknowledged(self.id), attempt)
            .await
    }

    /// The peer's transport has every byte below this offset. That does not mean that the peer's
    /// application has saved them: see [`ReceiptReader`](crate::ReceiptReader).
    pub fn acknowledged_offset(&self) -> u64 {
        self.connection
            .inspect(|connection, entry| self.refresh_acknowledged_offset(connection, entry))
    }

    /// Bytes written so far.
    pub fn written_offset(&self) -> u64 {
        let sink_bytes = self.sink_bytes.as_ref();
        self.written_bytes + sink_bytes.map_or(0, |bytes| bytes.load(Ordering::Relaxed))
    }

    /// Sets the class of the bytes that are not sent yet.
    pub fn set_class(&mut self, class: Class) {
        self.connection
            .update(|connection, _| connection.set_stream_class(self.id, class));
        self.class = Some(class);
    }

    /// Whether no working link may carry the class from [`set_class`](Self::set_class).
    pub fn is_class_barred(&self) -> bool {
        (self.class).is_some_and(|class| self.connection.rate_estimate(class) == 0)
    }

    /// Every stream starts in group 0. If the peer has a `connection_window_reserve`, each group may
    /// have 4 MiB unread there, however much the paused readers of other groups hold. The groups of a
    /// class also get equal shares of the connection's rate, whatever their stream counts.
    pub fn set_credit_group(&mut self, group: u16) {
        (self.connection).update(|connection, _| connection.set_credit_group(self.id, group));
    }

    /// Marks a stream that stays open with little or no data. Unlike a transfer, it keeps no backup
    /// link off standby.
    pub fn mark_idle(&mut self) {
        self.connection
            .update(|connection, _| connection.mark_stream_idle(self.id));
    }

    /// Resets the stream with `reset_code` unless all of it is acknowledged by `deadline`.
    pub fn set_deadline(&mut self, deadline: Instant, reset_code: u64) {
        let deadline = self.connection.0.worker.convert_instant(deadline);
        self.connection
            .update(|connection, _| connection.set_stream_deadline(self.id, deadline, reset_code));
    }

    /// The stream's number within its connection.
    pub fn id(&self) -> StreamId {
        self.id
    }

    fn poll_write_data(
        &mut self,
        context: &mut Context,
        data: &[u8],
    ) -> Poll<Result<usize, WriteError>> {
        let result =
            self.connection
                .update(|connection, entry| match connection.write(self.id, data) {
                    Err(WriteError::Blocked) => {
                        entry.get_held_stream(self.id).writer = Some(context.waker().clone());
                        Poll::Pending
                    }
                    result => Poll::Ready(result.map_err(|error| self.explain_error(entry, error))),
                });
        if let Poll::Ready(Ok(length)) = result {
            self.written_bytes += length as u64;
        }
        result
    }

    /// Prefers the stream's own failure, which the protocol discards once both halves have ended.
    fn explain_error(&self, entry: &mut Entry, error: WriteError) -> WriteError {
        let end = entry.get_held_stream(self.id).send_end;
        end.and_then(|end| end.into_result().err()).unwrap_or(error)
    }

    /// Follows the dispatched events, so that an acknowledgment just before a close still counts.
    fn find_end(
        &self,
        connection: &ConnectionRef,
        entry: &mut Entry,
    ) -> Option<Result<(), WriteError>> {
        let end = entry.get_held_stream(self.id).send_end;
        match end {
            Some(end) => Some(end.into_result()),
            None if self.state == SendState::Reset => Some(Err(WriteError::ClosedStream)),
            None if entry.is_closed => connection
                .close_reason()
                .map(|error| Err(error.clone().into())),
            None => None,
        }
    }

    fn refresh_acknowledged_offset(&self, connection: &ConnectionRef, entry: &mut Entry) -> u64 {
        let offset = match self.find_end(connection, entry) {
            Some(Ok(())) => self.written_offset(),
            _ => connection.acknowledged_offset(self.id).unwrap_or(0),
        };
        self.acknowledged_offset
            .fetch_max(offset, Ordering::Relaxed)
            .max(offset)
    }
}

/// It holds no [`Connection`], which must not be dropped under a worker's lock.
struct SendSink {
    worker: Arc<Worker>,
    handle: ConnectionHandle,
    id: StreamId,
    written_bytes: Arc<AtomicU64>,
}

impl StreamSink for SendSink {
    fn try_write(&self, bytes: &[u8]) -> usize {
        let length = self.worker.try_write(self.handle, self.id, bytes);
        self.written_bytes
            .fetch_add(length as u64, Ordering::Relaxed);
        length
    }
}

impl Drop for SendStream {
    fn drop(&mut self) {
        self.connection.update(|connection, entry| {
            if self.state == SendState::Open {
                connection.reset(self.id, 0);
            }
            entry.release_stream(self.id);
        });
    }
}

fn convert_error(error: WriteError) -> io::Error {
    let kind = match error {
        WriteError::Stopped(_) => ErrorKind::ConnectionReset,
        WriteError::Expired => ErrorKind::TimedOut,
        WriteError::Connection(_) => ErrorKind::ConnectionAborted,
        WriteError::Blocked | WriteError::ClosedStream => ErrorKind::BrokenPipe,
        _ => ErrorKind::Other,
    };
    io::Error::new(kind, error)
}

impl tokio::io::AsyncWrite for SendStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        data: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_mut()
            .poll_write_data(context, data)
            .map_err(convert_error)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(self.get_mut().finish().map_err(convert_error))
    }
}
