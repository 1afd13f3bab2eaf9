//! The workload's [`Transport`] on a connection of the protocol endpoint.

use trenza_proto::{Class, ConnectionRef, Direction, Instant, StreamId, WriteError};

use super::FRAME_ABANDONED;
use crate::time::Time;
use crate::workload::{StreamError, Transport, compute_abort_code};

impl From<WriteError> for StreamError {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Blocked => Self::Blocked,
            WriteError::Connection(error) => error.into(),
            _ => Self::Reset,
        }
    }
}

impl From<trenza_proto::ConnectionError> for StreamError {
    fn from(error: trenza_proto::ConnectionError) -> Self {
        Self::Closed(error.to_string().into())
    }
}

/// Distinguishes a stream that is not available yet from one that never will be.
fn require_stream(
    stream: Option<StreamId>,
    connection: &ConnectionRef,
) -> Result<StreamId, StreamError> {
    stream.ok_or_else(|| {
        connection
            .close_reason()
            .cloned()
            .map_or(StreamError::Blocked, Into::into)
    })
}

impl Transport<StreamId, StreamId> for ConnectionRef<'_> {
    fn open_bidirectional(&mut self) -> Result<(StreamId, StreamId), StreamError> {
        require_stream(self.open_stream(Direction::Bidirectional), self).map(|id| (id, id))
    }

    fn accept_bidirectional(&mut self) -> Result<(StreamId, StreamId), StreamError> {
        require_stream(self.accept_stream(Direction::Bidirectional), self).map(|id| (id, id))
    }

    fn open_unidirectional(&mut self) -> Result<StreamId, StreamError> {
        require_stream(self.open_stream(Direction::Unidirectional), self)
    }

    fn accept_unidirectional(&mut self) -> Result<StreamId, StreamError> {
        require_stream(self.accept_stream(Direction::Unidirectional), self)
    }

    fn write(&mut self, stream: &mut StreamId, data: &[u8]) -> Result<usize, StreamError> {
        Ok(ConnectionRef::write(self, *stream, data)?)
    }

    fn finish(&mut self, stream: StreamId) -> Result<(), StreamError> {
        Ok(ConnectionRef::finish(self, stream)?)
    }

    fn abort(&mut self, send: StreamId, receive: StreamId) {
        self.reset(send, compute_abort_code(send));
        self.stop(receive, 0);
    }

    fn read(
        &mut self,
        stream: &mut StreamId,
        buffer: &mut [u8],
    ) -> Result<Option<usize>, StreamError> {
        ConnectionRef::read(self, *stream, buffer)
            .map_err(|error| StreamError::from_read_error(error, *stream))
    }

    fn set_class(&mut self, stream: &mut StreamId, class: Class) {
        self.set_stream_class(*stream, class);
    }

    fn set_deadline(&mut self, stream: &mut StreamId, deadline: Time) {
        self.set_stream_deadline(*stream, Instant::from_nanos(deadline), FRAME_ABANDONED);
    }

    fn count_unacknowledged_bytes(&self) -> u64 {
        self.stats().unacknowledged_bytes
    }

    fn set_default_class(&mut self, class: Class) {
        ConnectionRef::set_default_class(self, class);
    }
}
