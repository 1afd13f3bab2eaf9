//! What a relay needs of a stream, whether it is a QUIC stream or a resumable one.

use anyhow::Result;
use trenza::{Connection, RecvStream, SendStream, resumable};

/// The methods of [`SendStream`] with the same names.
pub trait ByteSender: Send + Sync {
    fn write(&mut self, data: &[u8]) -> impl Future<Output = Result<usize>> + Send;
    fn finish(&mut self) -> Result<()>;
    fn finished(&self) -> impl Future<Output = Result<()>> + Send;
}

/// The methods of [`RecvStream`] with the same names.
pub trait ByteReceiver: Send + Sync {
    fn read_with<R: Send>(
        &mut self,
        consume: impl FnOnce(&[u8]) -> R + Send,
    ) -> impl Future<Output = Result<Option<R>>> + Send;

    fn failed(&self) -> impl Future<Output = anyhow::Error> + Send;

    fn create_pause_guard(&self) -> PauseGuard {
        PauseGuard::default()
    }
}

/// Keeps a gateway that was paused from delivering what the vehicle has abandoned in the meantime.
/// The default allows every delivery.
#[derive(Default)]
pub struct PauseGuard(Option<Connection>);

impl PauseGuard {
    pub fn allows_delivery(&self) -> bool {
        self.0.as_ref().is_none_or(Connection::is_peer_confirmed)
    }

    pub async fn wait_for_confirmation(&self) -> Result<()> {
        if let Some(connection) = self.0.as_ref().filter(|_| !self.allows_delivery()) {
            // Boxed so that the task of each forwarded connection keeps no room for it.
            Box::pin(connection.confirm_peer()).await?;
        }
        Ok(())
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
}

impl ByteReceiver for RecvStream {
    async fn read_with<R: Send>(
        &mut self,
        consume: impl FnOnce(&[u8]) -> R + Send,
    ) -> Result<Option<R>> {
        Ok(self.read_with(consume).await?)
    }

    async fn failed(&self) -> anyhow::Error {
        self.failed().await.into()
    }

    fn create_pause_guard(&self) -> PauseGuard {
        PauseGuard(Some(self.connection().clone()))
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
}

impl ByteReceiver for resumable::Receiver {
    async fn read_with<R: Send>(
        &mut self,
        consume: impl FnOnce(&[u8]) -> R + Send,
    ) -> Result<Option<R>> {
        Ok(self.read_with(consume).await?)
    }

    async fn failed(&self) -> anyhow::Error {
        self.failed().await.into()
    }
}
