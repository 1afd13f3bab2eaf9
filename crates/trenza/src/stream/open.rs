//! The methods of a connection that begin streams.

use trenza_proto::{Direction, StreamId};

use super::{RecvStream, SendStream};
use crate::{Connection, ConnectionError};

impl Connection {
    /// Opens a stream in both directions, waiting while the peer's stream limit is reached. The
    /// peer learns of it with the first write.
    pub async fn open_bi(&self) -> Result<(SendStream, RecvStream), ConnectionError> {
        self.open_stream(Direction::Bidirectional)
            .await
            .map(|id| self.build_halves(id))
    }

    /// Like [`Connection::open_bi`], for a stream on which only this end sends.
    pub async fn open_uni(&self) -> Result<SendStream, ConnectionError> {
        self.open_stream(Direction::Unidirectional)
            .await
            .map(|id| SendStream::new(self.clone(), id))
    }

    /// The next bidirectional stream that the peer opens.
    pub async fn accept_bi(&self) -> Result<(SendStream, RecvStream), ConnectionError> {
        self.accept_stream(Direction::Bidirectional)
            .await
            .map(|id| self.build_halves(id))
    }

    /// The next unidirectional stream that the peer opens.
    pub async fn accept_uni(&self) -> Result<RecvStream, ConnectionError> {
        self.accept_stream(Direction::Unidirectional)
            .await
            .map(|id| RecvStream::new(self.clone(), id))
    }

    fn build_halves(&self, id: StreamId) -> (SendStream, RecvStream) {
        (
            SendStream::new(self.clone(), id),
            RecvStream::new(self.clone(), id),
        )
    }
}
