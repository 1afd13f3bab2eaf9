//! The workload's stream calls on the async library.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures_util::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use trenza::{Class, Connection, ConnectionError, ReadError, RecvStream, SendStream, WriteError};

use super::clock::Clock;
use crate::host::FRAME_ABANDONED;
use crate::time::Time;
use crate::workload::{StreamError, Transport};

type PendingCall<T> = Option<BoxFuture<'static, Result<T, ConnectionError>>>;

/// The calls that are waiting for a stream. Dropping one would cancel its wake-up.
#[derive(Default)]
pub struct PendingCalls {
    open_bidirectional: PendingCall<(SendStream, RecvStream)>,
    accept_bidirectional: PendingCall<(SendStream, RecvStream)>,
    open_unidirectional: PendingCall<SendStream>,
    accept_unidirectional: PendingCall<RecvStream>,
}

/// A connection during one poll of its task.
pub struct LibraryTransport<'a, 'b> {
    pub connection: &'a Connection,
    pub pending: &'a mut PendingCalls,
    pub context: &'a mut Context<'b>,
    pub clock: Clock,
}

/// Continues the call in `pending`, or starts one.
fn poll_call<T, F>(
    pending: &mut PendingCall<T>,
    connection: &Connection,
    context: &mut Context,
    start: impl FnOnce(Connection) -> F,
) -> Result<T, StreamError>
where
    F: Future<Output = Result<T, ConnectionError>> + Send + 'static,
{
    let call = pending.get_or_insert_with(|| Box::pin(start(connection.clone())));
    let Poll::Ready(result) = call.as_mut().poll(context) else {
        return Err(StreamError::Blocked);
    };
    *pending = None;
    Ok(result?)
}

/// `E` is the typed error that the library puts inside an I/O error.
fn convert_poll<T, E>(
    poll: Poll<io::Result<T>>,
    convert: impl FnOnce(E) -> StreamError,
) -> Result<T, StreamError>
where
    E: std::error::Error + Send + Sync + 'static,
{
    match poll {
        Poll::Pending => Err(StreamError::Blocked),
        Poll::Ready(result) => {
            result.map_err(|error| error.downcast::<E>().map_or(StreamError::Reset, convert))
        }
    }
}

impl Transport<SendStream, RecvStream> for LibraryTransport<'_, '_> {
    fn open_bidirectional(&mut self) -> Result<(SendStream, RecvStream), StreamError> {
        poll_call(
            &mut self.pending.open_bidirectional,
            self.connection,
            self.context,
            async |connection| connection.open_bi().await,
        )
    }

    fn accept_bidirectional(&mut self) -> Result<(SendStream, RecvStream), StreamError> {
        poll_call(
            &mut self.pending.accept_bidirectional,
            self.connection,
            self.context,
            async |connection| connection.accept_bi().await,
        )
    }

    fn open_unidirectional(&mut self) -> Result<SendStream, StreamError> {
        poll_call(
            &mut self.pending.open_unidirectional,
            self.connection,
            self.context,
            async |connection| connection.open_uni().await,
        )
    }

    fn accept_unidirectional(&mut self) -> Result<RecvStream, StreamError> {
        poll_call(
            &mut self.pending.accept_unidirectional,
            self.connection,
            self.context,
            async |connection| connection.accept_uni().await,
        )
    }

    fn write(&mut self, stream: &mut SendStream, data: &[u8]) -> Result<usize, StreamError> {
        convert_poll::<_, WriteError>(Pin::new(stream).poll_write(self.context, data), Into::into)
    }

    fn finish(&mut self, mut stream: SendStream) -> Result<(), StreamError> {
        Ok(stream.finish()?)
    }

    fn abort(&mut self, _: SendStream, _: RecvStream) {}

    fn read(
        &mut self,
        stream: &mut RecvStream,
        buffer: &mut [u8],
    ) -> Result<Option<usize>, StreamError> {
        let mut buffer = ReadBuf::new(buffer);
        let poll = Pin::new(&mut *stream).poll_read(self.context, &mut buffer);
        convert_poll::<_, ReadError>(poll, |error| {
            StreamError::from_read_error(error, stream.id())
        })?;
        Ok(Some(buffer.filled().len()).filter(|length| *length > 0))
    }

    fn set_class(&mut self, stream: &mut SendStream, class: Class) {
        stream.set_class(class);
    }

    fn set_deadline(&mut self, stream: &mut SendStream, deadline: Time) {
        stream.set_deadline(self.clock.to_instant(deadline), FRAME_ABANDONED);
    }

    fn count_unacknowledged_bytes(&self) -> u64 {
        self.connection.stats().unacknowledged_bytes
    }

    fn set_default_class(&mut self, class: Class) {
        self.connection.set_default_class(class);
    }
}
