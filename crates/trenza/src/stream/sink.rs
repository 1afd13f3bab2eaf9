//! Delivery of a stream's bytes without a wake-up of its reader (journal/gateway-cost.md).

/// Takes bytes from the worker while the stream's reader waits. See
/// [`RecvStream::set_sink`](crate::RecvStream::set_sink).
pub trait StreamSink: Send + Sync {
    /// Returns the number of leading `bytes` that it has taken. The reader is woken for the rest.
    ///
    /// It runs under the worker's lock. It must not block, and neither it nor the sink's `Drop` may
    /// use a stream, connection or endpoint. A panic closes the connection.
    fn try_write(&self, bytes: &[u8]) -> usize;
}
