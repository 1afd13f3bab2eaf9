//! Delivery of a stream's bytes without a wake-up of its reader (journal/gateway-cost.md).

use std::cell::Cell;

pub(crate) const SHARED_BUFFER_LENGTH: usize = 64 << 10;

thread_local! {
    static SHARED_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Lends `call` a buffer that belongs to the thread.
pub(crate) fn with_shared_buffer<T>(call: impl FnOnce(&mut [u8]) -> T) -> T {
    let mut buffer = SHARED_BUFFER.take();
    buffer.resize(SHARED_BUFFER_LENGTH, 0);
    let result = call(&mut buffer);
    SHARED_BUFFER.set(buffer);
    result
}

/// Takes bytes from the worker while the stream's reader waits. See
/// [`RecvStream::set_sink`](crate::RecvStream::set_sink).
pub trait StreamSink: Send + Sync {
    /// Returns the number of leading `bytes` that it has taken. The reader is woken for the rest.
    ///
    /// It runs under the worker's lock. It must not block, and neither it nor the sink's `Drop` may
    /// use a stream, connection or endpoint. A panic closes the connection.
    fn try_write(&self, bytes: &[u8]) -> usize;
}
