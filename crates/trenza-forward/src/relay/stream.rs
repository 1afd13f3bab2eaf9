//! What a relay needs of a stream, whether it is a QUIC stream or a resumable one.

use std::sync::Arc;

use anyhow::Result;
use trenza::{PauseGuard, RecvStream, SendStream, StreamSink, resumable};

/// The methods of [`SendStream`] with the same names.
pub trait ByteSender: Send + Sync {
    fn write(&mut self, data: &[u8]) -> impl Future<Output = Result<usize>> + Send;
    fn finish(&mut self) -> Result<()>;
    fn finished(&self) -> impl Future<Output = Result<()>> + Send;
    fn reset(&mut self, code: u64);
    /// The written bytes that the other end of the stream does not have yet.
    fn count_unacknowledged_bytes(&self) -> u64;
    /// Whether the peer's answers can take a link that the stream's bytes may not.
    fn is_class_barred(&self) -> bool {
        false
    }
}

/// Orders the streams of one connection or session as their sender has opened them. A lost packet
/// or a slower link changes the order of their arrival.
#[derive(Clone, Copy, Debug, Default, Eq, Ord, PartialEq, PartialOrd)]
pub struct StreamPosition {
    /// Identifies the connection or session.
    pub scope: u64,
    pub index: u64,
}

/// The methods of [`RecvStream`] with the same names.
pub trait ByteReceiver: Send + Sync {
    fn get_position(&self) -> StreamPosition;

    fn read_with<R: Send>(
        &mut self,
        consume: impl FnOnce(&[u8]) -> R + Send,
    ) -> impl Future<Output = Result<Option<R>>> + Send;

    fn failed(&self) -> impl Future<Output = anyhow::Error> + Send;

    fn count_unread_bytes(&self) -> u64;

    fn has_received_end(&self) -> bool;

    /// Awaits `is_delivered`, if the stream's sender can be told that the program has every byte.
    fn confirm_end(
        &self,
        _is_delivered: impl Future<Output = bool> + Send,
    ) -> impl Future<Output = ()> + Send {
        std::future::ready(())
    }

    fn create_pause_guard(&self) -> PauseGuard;

    fn set_sink(&mut self, sink: &Arc<impl StreamSink + 'static>);

    fn stop(&mut self, code: u64);
}

/// Waits for `guard`, which belongs to `receive`. Fails if the stream was reset in the meantime.
pub async fn confirm_stream(receive: &impl ByteReceiver, guard: &PauseGuard) -> Result<()> {
    if guard.is_peer_confirmed() {
        return Ok(());
    }
    // Boxed so that the task of each forwarded connection keeps no room for it.
    Box::pin(async {
        tokio::select! {
            biased;
            error = receive.failed() => Err(error),
            result = guard.confirm_peer() => Ok(result?),
        }
    })
    .await
}

/// Waits until either half of a stream has failed. `send` must not be finished.
pub async fn wait_for_failure(
    send: &impl ByteSender,
    receive: &impl ByteReceiver,
) -> anyhow::Error {
    tokio::select! {
        biased;
        error = receive.failed() => error,
        // The only sign of an abort that follows the end of `receive`.
        Err(error) = send.finished() => error,
    }
}

impl ByteSender for SendStream {
    async fn write(&mut self, data: &[u8]) -> Result<usize> {
        Ok(self.write(data).await?)
    }

    fn finish(&mut self) -> Result<()> {
        Ok(self.finish()?)
    }

    async fn finished(&self) -> Result<()> {
        Ok(self.finished().await?)
    }

    fn reset(&mut self, code: u64) {
        self.reset(code);
    }

    fn count_unacknowledged_bytes(&self) -> u64 {
        self.written_offset()
            .saturating_sub(self.acknowledged_offset())
    }

    fn is_class_barred(&self) -> bool {
        self.is_class_barred()
    }
}

impl ByteReceiver for RecvStream {
    fn get_position(&self) -> StreamPosition {
        let (scope, index) = (self.connection().id(), self.id().0);
        StreamPosition { scope, index }
    }

    async fn read_with<R: Send>(
        &mut self,
        consume: impl FnOnce(&[u8]) -> R + Send,
    ) -> Result<Option<R>> {
        Ok(self.read_with(consume).await?)
    }

    async fn failed(&self) -> anyhow::Error {
        self.failed().await.into()
    }

    fn count_unread_bytes(&self) -> u64 {
        self.count_unread_bytes()
    }

    fn has_received_end(&self) -> bool {
        self.has_received_end()
    }

    fn create_pause_guard(&self) -> PauseGuard {
        self.connection().create_pause_guard()
    }

    fn set_sink(&mut self, sink: &Arc<impl StreamSink + 'static>) {
        self.set_sink(sink);
    }

    fn stop(&mut self, code: u64) {
        self.stop(code);
    }
}

impl ByteSender for resumable::Sender {
    async fn write(&mut self, data: &[u8]) -> Result<usize> {
        Ok(self.write(data).await?)
    }

    fn finish(&mut self) -> Result<()> {
        Ok(self.finish()?)
    }

    async fn finished(&self) -> Result<()> {
        Ok(self.finished().await?)
    }

    fn reset(&mut self, code: u64) {
        self.reset(code);
    }

    fn count_unacknowledged_bytes(&self) -> u64 {
        self.written_offset()
            .saturating_sub(self.confirmed_offset())
    }
}

impl ByteReceiver for resumable::Receiver {
    fn get_position(&self) -> StreamPosition {
        let id = self.id();
        let (scope, index) = (u128::from_le_bytes(id.session.0) as u64, id.number);
        StreamPosition { scope, index }
    }

    async fn read_with<R: Send>(
        &mut self,
        consume: impl FnOnce(&[u8]) -> R + Send,
    ) -> Result<Option<R>> {
        Ok(self.read_with(consume).await?)
    }

    async fn failed(&self) -> anyhow::Error {
        self.failed().await.into()
    }

    fn count_unread_bytes(&self) -> u64 {
        self.count_unread_bytes()
    }

    fn has_received_end(&self) -> bool {
        self.has_received_end()
    }

    async fn confirm_end(&self, is_delivered: impl Future<Output = bool> + Send) {
        if is_delivered.await {
            self.confirm_end();
        }
    }

    fn create_pause_guard(&self) -> PauseGuard {
        self.create_pause_guard()
    }

    fn set_sink(&mut self, sink: &Arc<impl StreamSink + 'static>) {
        self.set_sink(sink);
    }

    /// The reset of the sending half ends both directions.
    fn stop(&mut self, _: u64) {}
}
