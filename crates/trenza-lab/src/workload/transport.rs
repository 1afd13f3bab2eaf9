//! The stream calls that the workload needs, from the state machine or from the async library.

use trenza_proto::{Class, ReadError, StreamId};

use crate::time::Time;

/// Lower codes are those of dropped streams and abandoned frames.
const FIRST_ABORT_CODE: u64 = 2;

/// Why a stream call moved no bytes.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum StreamError {
    /// The session is polled again when the call can succeed.
    Blocked,
    /// The stream was reset or stopped, or its deadline passed.
    Reset,
    /// The peer's application aborted this very stream, as [`compute_abort_code`] shows.
    Aborted,
    /// The connection ended with this error.
    Closed(Box<str>),
}

/// The code with which an application aborts the stream `id`. No other reset has it, so one that the
/// transport invents, or delivers on the wrong stream, is not taken for an abort.
pub fn compute_abort_code(id: StreamId) -> u64 {
    FIRST_ABORT_CODE + id.0
}

impl StreamError {
    /// The result of a failed read of the stream `id`.
    pub fn from_read_error(error: ReadError, id: StreamId) -> Self {
        match error {
            ReadError::Blocked => Self::Blocked,
            ReadError::Connection(error) => error.into(),
            ReadError::Reset(code) if code == compute_abort_code(id) => Self::Aborted,
            _ => Self::Reset,
        }
    }
}

/// A connection whose calls never wait. `S` and `R` are the sending and receiving stream halves.
pub trait Transport<S, R> {
    /// Opens a bidirectional stream.
    fn open_bidirectional(&mut self) -> Result<(S, R), StreamError>;
    /// Takes the peer's next bidirectional stream.
    fn accept_bidirectional(&mut self) -> Result<(S, R), StreamError>;
    /// Opens a unidirectional stream.
    fn open_unidirectional(&mut self) -> Result<S, StreamError>;
    /// Takes the peer's next unidirectional stream.
    fn accept_unidirectional(&mut self) -> Result<R, StreamError>;
    /// Writes at least one byte of `data`.
    fn write(&mut self, stream: &mut S, data: &[u8]) -> Result<usize, StreamError>;
    /// Ends a stream normally.
    fn finish(&mut self, stream: S) -> Result<(), StreamError>;
    /// Abandons both halves of an attachment. A vehicle uses [`compute_abort_code`].
    fn abort(&mut self, send: S, receive: R);
    /// Reads at least one byte, or returns `None` at the normal end.
    fn read(&mut self, stream: &mut R, buffer: &mut [u8]) -> Result<Option<usize>, StreamError>;
    /// Sets the class of a stream.
    fn set_class(&mut self, stream: &mut S, class: Class);
    /// Sets the time at which an unacknowledged stream is reset.
    fn set_deadline(&mut self, stream: &mut S, deadline: Time);
    /// Sets the class of the connection.
    fn set_default_class(&mut self, class: Class);
    /// The bytes of all streams that are written and not yet acknowledged.
    fn count_unacknowledged_bytes(&self) -> u64;
}
