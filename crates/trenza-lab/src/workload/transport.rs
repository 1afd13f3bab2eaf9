//! The stream calls that the workload needs, from the state machine or from the async library.

use trenza_proto::Class;

use crate::time::Time;

/// Why a stream call moved no bytes.
#[derive(Clone, Debug, Eq, PartialEq)]
pub enum StreamError {
    /// The session is polled again when the call can succeed.
    Blocked,
    /// The stream was reset or stopped, or its deadline passed.
    Reset,
    /// The connection ended with this error.
    Closed(Box<str>),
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
    /// Abandons both halves of a stream.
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
