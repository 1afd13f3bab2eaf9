//! The application's handles of a resumable stream.

use std::fmt;
use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use trenza_proto::Instant;
use trenza_proto::resumable::{ResumableId, Stream, StreamError};

use super::driver::{Driver, read_clock, with_scratch};
use super::pipe::Pipe;
use crate::StreamSink;
use crate::worker::read_suspend_duration;

/// The sending half of a resumable stream. Every `async` method but `write_all` is cancel-safe.
///
/// Dropped before [`finish`](Self::finish), it resets both directions with code 0. As an
/// [`AsyncWrite`], `shutdown` is `finish`, and `flush` does nothing.
pub struct Sender {
    pub(super) driver: Driver,
    is_finished: bool,
}

/// The receiving half of a resumable stream. Every `async` method is cancel-safe.
///
/// Dropped before it has returned every byte and the end has arrived, it resets both directions with code 0.
pub struct Receiver {
    pub(crate) driver: Driver,
    /// Set on a node of a distributed stream. Its client forgets the bytes that were read, so they
    /// would be lost if the pause guard failed only after the read.
    pub(super) confirms_before_read: bool,
}

pub(super) fn create_halves(driver: &Driver) -> (Sender, Receiver) {
    (
        Sender {
            driver: driver.clone(),
            is_finished: driver.lock().stream.is_finished(),
        },
        Receiver {
            driver: driver.clone(),
            confirms_before_read: false,
        },
    )
}

impl Sender {
    /// Queues a prefix of `data` and returns its length, waiting until there is room.
    pub async fn write(&mut self, data: &[u8]) -> Result<usize, StreamError> {
        poll_fn(|context| self.poll_write_data(context, data)).await
    }

    /// Queues all of `data`.
    pub async fn write_all(&mut self, mut data: &[u8]) -> Result<(), StreamError> {
        while !data.is_empty() {
            data = &data[self.write(data).await?..];
        }
        Ok(())
    }

    /// Queues a datagram, or counts it as dropped if the budget of unconfirmed bytes is used up.
    pub fn send_datagram(&self, datagram: &[u8]) -> Result<(), StreamError> {
        self.driver.update(|stream, now| {
            stream.update_suspend_duration(read_suspend_duration);
            stream.send_datagram(now, datagram)
        })
    }

    /// The datagrams that expired or exceeded the budget since the last call.
    pub fn take_dropped_count(&self) -> u64 {
        self.driver.lock().stream.take_dropped_count()
    }

    /// Ends this direction after the data written so far. It does not wait: see [`finished`](Self::finished).
    pub fn finish(&mut self) -> Result<(), StreamError> {
        self.is_finished = true;
        self.driver.update(|stream, _| stream.finish())
    }

    /// Waits until the other end has received all data and the end. Fails as soon as the stream
    /// does, also before `finish`.
    pub async fn finished(&self) -> Result<(), StreamError> {
        wait_for_end(&self.driver, Stream::poll_finished).await
    }

    /// Ends both directions. The peer's calls fail with `code`.
    pub fn reset(&mut self, code: u64) {
        self.driver.update(|stream, _| stream.reset(code));
    }

    /// The stream's identity.
    pub fn id(&self) -> ResumableId {
        self.driver.lock().stream.id()
    }

    /// The offset of the next byte to write.
    pub fn written_offset(&self) -> u64 {
        self.driver.lock().stream.written_offset()
    }

    /// The other end has received every byte below this offset, which does not mean that it has saved them.
    pub fn confirmed_offset(&self) -> u64 {
        self.driver.lock().stream.confirmed_offset()
    }

    /// Returns the offset of the next byte to write. On a node of a distributed stream, that first
    /// advances past the bytes that the client has from other nodes.
    pub fn skip_confirmed(&mut self) -> u64 {
        let stream = &mut self.driver.lock().stream;
        stream.skip_confirmed();
        stream.written_offset()
    }

    fn poll_write_data(
        &mut self,
        context: &Context,
        data: &[u8],
    ) -> Poll<Result<usize, StreamError>> {
        let mut state = self.driver.lock();
        let now = read_clock();
        let length = state.stream.write(now, data)?;
        if length == 0 && !data.is_empty() {
            state.writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        state.flush(now);
        Poll::Ready(Ok(length))
    }
}

impl Receiver {
    /// Reads the next bytes and returns their number, or `None` at the clean end.
    pub async fn read(&mut self, buffer: &mut [u8]) -> Result<Option<usize>, StreamError> {
        poll_fn(|context| self.poll_input(context, |stream| stream.read(buffer))).await
    }

    /// Like [`read`](Self::read), and returns the offset of the first byte before the number. On a
    /// node of a distributed stream, the offsets skip bytes that other nodes have read.
    pub async fn read_with_offset(
        &mut self,
        buffer: &mut [u8],
    ) -> Result<Option<(u64, usize)>, StreamError> {
        poll_fn(|context| {
            self.poll_input(context, |stream| {
                let offset = stream.read_offset();
                stream.read(buffer).map_ok(|length| Some((offset, length?)))
            })
        })
        .await
    }

    /// Like [`read`](Self::read), but lends up to 64 KiB to `consume` from a buffer that belongs to
    /// the thread, so that a waiting reader needs none.
    pub async fn read_with<R>(
        &mut self,
        consume: impl FnOnce(&[u8]) -> R,
    ) -> Result<Option<R>, StreamError> {
        let mut consume = Some(consume);
        poll_fn(|context| {
            with_scratch(|buffer| {
                let poll = self.poll_input(context, |stream| stream.read(buffer));
                poll.map_ok(|length| Some(consume.take()?(&buffer[..length?])))
            })
        })
        .await
    }

    /// Like [`RecvStream::set_sink`](crate::RecvStream::set_sink). A stream of datagrams ignores it.
    pub fn set_sink(&mut self, sink: &Arc<impl StreamSink + 'static>) {
        let sink = Arc::downgrade(sink);
        self.driver.lock().sink = Some(sink);
    }

    /// The next datagram, or `None` at the clean end.
    pub async fn read_datagram(&mut self) -> Result<Option<Vec<u8>>, StreamError> {
        poll_fn(|context| self.poll_input(context, Stream::read_datagram)).await
    }

    /// Like [`RecvStream::measure_read_delay`](crate::RecvStream::measure_read_delay).
    pub fn measure_read_delay(&self) -> Duration {
        let (arrival_time, now) = (self.driver.lock().arrival_time, read_clock());
        now - arrival_time.min(now)
    }

    /// Like [`RecvStream::count_unread_bytes`](crate::RecvStream::count_unread_bytes).
    pub fn count_unread_bytes(&self) -> u64 {
        self.driver.lock().stream.count_unread_bytes()
    }

    /// Like [`RecvStream::has_received_end`](crate::RecvStream::has_received_end).
    pub fn has_received_end(&self) -> bool {
        self.driver.lock().stream.has_received_end()
    }

    /// Makes the other end's [`Sender::finished`] wait for [`confirm_end`](Self::confirm_end) too, so that it
    /// learns when the bytes have been passed on. Call it before the task that has accepted the stream yields.
    pub fn withhold_end(&self) {
        self.driver.lock().stream.withhold_end();
    }

    /// See [`withhold_end`](Self::withhold_end).
    pub fn confirm_end(&self) {
        self.driver.update(|stream, now| stream.confirm_end(now));
    }

    /// The datagrams that have arrived, and have not been read.
    pub fn count_unread_datagrams(&self) -> usize {
        self.driver.lock().stream.count_unread_datagrams()
    }

    /// Waits, without reading, until this direction can no longer end cleanly. Never completes once
    /// all of it has arrived.
    pub async fn failed(&self) -> StreamError {
        wait_for_end(&self.driver, |stream| {
            stream.get_read_error().map_or(Poll::Pending, Poll::Ready)
        })
        .await
    }

    /// The stream's identity.
    pub fn id(&self) -> ResumableId {
        self.driver.lock().stream.id()
    }

    fn poll_input<T>(
        &mut self,
        context: &Context,
        read: impl FnOnce(&mut Stream<Pipe>) -> Poll<Result<T, StreamError>>,
    ) -> Poll<Result<T, StreamError>> {
        let mut state = self.driver.lock();
        if self.confirms_before_read {
            ready!(state.poll_confirmation(context))?;
        }
        let poll = read(&mut state.stream);
        match poll {
            Poll::Pending => {
                (state.reader, state.arrival_time) = (Some(context.waker().clone()), Instant::NEVER)
            }
            Poll::Ready(_) => {
                // A sink must not overtake the bytes that the reader now holds.
                state.reader = None;
                // A read can make a report due.
                state.flush(read_clock());
            }
        }
        poll
    }
}

async fn wait_for_end<T>(driver: &Driver, check: impl Fn(&Stream<Pipe>) -> Poll<T>) -> T {
    poll_fn(|context| {
        let mut state = driver.lock();
        let poll = check(&state.stream);
        if poll.is_pending() {
            state.add_end_waiter(context.waker());
        }
        poll
    })
    .await
}

impl Drop for Sender {
    fn drop(&mut self) {
        if !self.is_finished {
            self.driver.update(|stream, _| stream.abandon());
        }
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.driver.update(|stream, _| stream.stop_reading());
    }
}

fn convert_error(error: StreamError) -> io::Error {
    let kind = match error {
        StreamError::Reset(_) | StreamError::PeerGone => ErrorKind::ConnectionReset,
        StreamError::Finished => ErrorKind::BrokenPipe,
        StreamError::WrongKind(_) => ErrorKind::InvalidInput,
        _ => ErrorKind::ConnectionAborted,
    };
    io::Error::new(kind, error)
}

impl AsyncWrite for Sender {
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

impl AsyncRead for Receiver {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let poll = self
            .get_mut()
            .poll_input(context, |stream| stream.read(buffer.initialize_unfilled()));
        buffer.advance(ready!(poll).map_err(convert_error)?.unwrap_or(0));
        Poll::Ready(Ok(()))
    }
}

impl fmt::Debug for Sender {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Sender({})", self.id())
    }
}

impl fmt::Debug for Receiver {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Receiver({})", self.id())
    }
}
