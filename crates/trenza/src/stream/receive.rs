//! The receiving half of a stream.

use std::future::{pending, poll_fn};
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use thiserror::Error;
use tokio::io::ReadBuf;
use trenza_proto::ConnectionRef;

use crate::sink::{SHARED_BUFFER_LENGTH, with_shared_buffer};
use crate::worker::{Entry, Topic};
use crate::{Connection, ReadError, StreamId, StreamSink};

/// The receiving half of a stream.
///
/// It reports a clean end only if the sender finished the stream and every byte has been read.
/// Dropped before that, it stops the stream with code 0.
#[derive(Debug)]
pub struct RecvStream {
    connection: Connection,
    id: StreamId,
    /// The protocol reports an end once; later reads repeat it.
    end: Option<ReceiveEnd>,
}

#[derive(Clone, Copy, Debug)]
enum ReceiveEnd {
    Finished,
    Reset(u64),
}

/// Why [`RecvStream::read_exact`] did not fill its buffer.
#[derive(Clone, Debug, Eq, Error, PartialEq)]
#[non_exhaustive]
pub enum ReadExactError {
    /// The stream ended cleanly after this many bytes of the buffer.
    #[error("the stream ended early, after {0} bytes")]
    FinishedEarly(usize),
    /// The stream or its connection failed.
    #[error(transparent)]
    Read(#[from] ReadError),
}

/// Why [`RecvStream::read_to_end`] failed.
#[derive(Clone, Debug, Eq, Error, PartialEq)]
#[non_exhaustive]
pub enum ReadToEndError {
    /// The stream is longer than this limit.
    #[error("the stream is longer than the limit of {0} bytes")]
    TooLong(usize),
    /// The stream or its connection failed.
    #[error(transparent)]
    Read(#[from] ReadError),
}

impl RecvStream {
    pub(crate) fn new(connection: Connection, id: StreamId) -> Self {
        Self {
            connection,
            id,
            end: None,
        }
    }

    /// Reads the next bytes and returns their number, or `None` at the clean end. Cancel-safe.
    pub async fn read(&mut self, buffer: &mut [u8]) -> Result<Option<usize>, ReadError> {
        poll_fn(|context| self.poll_read_data(context, buffer)).await
    }

    /// Like [`read`](Self::read), but lends up to 64 KiB to `consume` from a buffer that belongs to
    /// the thread, so that a waiting reader needs none.
    pub async fn read_with<R>(
        &mut self,
        consume: impl FnOnce(&[u8]) -> R,
    ) -> Result<Option<R>, ReadError> {
        let mut consume = Some(consume);
        poll_fn(|context| {
            with_shared_buffer(|buffer| {
                self.poll_read_data(context, buffer).map_ok(|length| {
                    length.and_then(|length| Some(consume.take()?(&buffer[..length])))
                })
            })
        })
        .await
    }

    /// Lets the worker pass arriving bytes to `sink` while a read waits, which saves waking the task.
    ///
    /// Reads return the other bytes, in order: those that `sink` refuses, part of a large burst, and
    /// all while the peer is [unconfirmed](Connection::confirm_peer). From a read that returns bytes
    /// to the next one that waits, `sink` gets none. Cancelling a read does not stop `sink`;
    /// dropping its last [`Arc`] does.
    pub fn set_sink(&mut self, sink: &Arc<impl StreamSink + 'static>) {
        let sink = Arc::downgrade(sink);
        self.connection.inspect(|connection, entry| {
            (entry.get_held_stream(self.id)).set_sink(sink, connection.default_class());
        });
    }

    /// After a read that has waited, the time since its first bytes arrived. It is long if the task
    /// or the process was paused in between.
    pub fn measure_read_delay(&self) -> Duration {
        let arrival_time = (self.connection).inspect(|_, entry| {
            let stream = entry.get_held_stream(self.id);
            stream.reader.is_none().then_some(stream.arrival_time)
        });
        let now = (self.connection.0.worker).convert_instant(std::time::Instant::now());
        arrival_time.map_or(Duration::ZERO, |time| now - time.min(now))
    }

    /// The bytes that have arrived without a gap, and have not been read.
    pub fn count_unread_bytes(&self) -> u64 {
        (self.connection).inspect(|connection, _| connection.count_unread_bytes(self.id))
    }

    /// Whether all of the stream has arrived, including its end. It may not have been read yet.
    pub fn has_received_end(&self) -> bool {
        let check =
            |connection: &mut ConnectionRef, _: &mut Entry| connection.check_receive(self.id);
        matches!(self.end, Some(ReceiveEnd::Finished))
            || matches!(self.connection.inspect(check), Ok(true))
    }

    /// Fills `buffer`. Not cancel-safe.
    pub async fn read_exact(&mut self, buffer: &mut [u8]) -> Result<(), ReadExactError> {
        let mut length = 0;
        while length < buffer.len() {
            length += self
                .read(&mut buffer[length..])
                .await?
                .ok_or(ReadExactError::FinishedEarly(length))?;
        }
        Ok(())
    }

    /// Reads the rest of the stream, which may be up to `limit` bytes long. Not cancel-safe.
    pub async fn read_to_end(&mut self, limit: usize) -> Result<Vec<u8>, ReadToEndError> {
        let mut data = Vec::new();
        while self
            .read_with(|bytes| data.extend_from_slice(bytes))
            .await?
            .is_some()
        {
            if data.len() > limit {
                return Err(ReadToEndError::TooLong(limit));
            }
        }
        Ok(data)
    }

    /// Waits, without reading, until the stream can no longer end cleanly: it was reset, or its
    /// connection ended first. Never completes once the whole stream has arrived.
    pub async fn failed(&self) -> ReadError {
        let attempt = |connection: &mut ConnectionRef, entry: &mut Entry| {
            entry.get_held_stream(self.id).is_watched = true;
            match connection.check_receive(self.id) {
                Ok(true) => Some(None),
                Ok(false) => None,
                Err(error) => Some(Some(error)),
            }
        };
        let error = match self.end {
            Some(ReceiveEnd::Finished) => None,
            Some(ReceiveEnd::Reset(code)) => Some(ReadError::Reset(code)),
            None => {
                self.connection
                    .wait_for(Topic::Reset(self.id), attempt)
                    .await
            }
        };
        match error {
            Some(error) => error,
            None => pending().await,
        }
    }

    /// Keeps the receive window from growing beyond its present size. A reader that alternates
    /// between pauses and bursts would otherwise have a large window full during each pause.
    pub fn disable_window_growth(&mut self) {
        self.connection
            .update(|connection, _| connection.disable_window_growth(self.id));
    }

    /// Discards unread data and asks the peer to send no more. The peer's write fails with `code`.
    pub fn stop(&mut self, code: u64) {
        self.connection
            .update(|connection, _| connection.stop(self.id, code));
    }

    /// The stream's number within its connection.
    pub fn id(&self) -> StreamId {
        self.id
    }

    /// The connection that carries the stream.
    pub fn connection(&self) -> &Connection {
        &self.connection
    }

    fn poll_read_data(
        &mut self,
        context: &mut Context,
        buffer: &mut [u8],
    ) -> Poll<Result<Option<usize>, ReadError>> {
        let result = match self.end {
            Some(ReceiveEnd::Finished) => Ok(None),
            Some(ReceiveEnd::Reset(code)) => Err(ReadError::Reset(code)),
            None => ready!(self.connection.poll_read_stream(context, self.id, buffer)),
        };
        self.end = match result {
            Ok(None) => Some(ReceiveEnd::Finished),
            Err(ReadError::Reset(code)) => Some(ReceiveEnd::Reset(code)),
            _ => None,
        };
        Poll::Ready(result)
    }
}

impl Drop for RecvStream {
    fn drop(&mut self) {
        self.connection.inspect(|connection, entry| {
            connection.stop(self.id, 0);
            entry.release_stream(self.id);
        });
    }
}

fn convert_error(error: ReadError) -> io::Error {
    let kind = match error {
        ReadError::Reset(_) => ErrorKind::ConnectionReset,
        ReadError::Connection(_) => ErrorKind::ConnectionAborted,
        ReadError::Blocked | ReadError::ClosedStream => ErrorKind::NotConnected,
        _ => ErrorKind::Other,
    };
    io::Error::new(kind, error)
}

impl tokio::io::AsyncRead for RecvStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let unfilled = buffer.initialize_unfilled_to(buffer.remaining().min(SHARED_BUFFER_LENGTH));
        let length =
            ready!(self.get_mut().poll_read_data(context, unfilled)).map_err(convert_error)?;
        buffer.advance(length.unwrap_or(0));
        Poll::Ready(Ok(()))
    }
}
