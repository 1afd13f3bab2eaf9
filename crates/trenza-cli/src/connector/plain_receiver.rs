//! The receiving half of a plain stream, whose sender is the vehicle and not the gateway.

use std::io;
use std::sync::Arc;

use anyhow::Result;
use trenza::{Connection, PauseGuard, RecvStream, StreamSink};
use trenza_forward::relay::stream::{ByteReceiver, StreamPosition};
use trenza_wire::connector::{ConfirmationRequest, VehicleStreamId};
use trenza_wire::protocol::Stream;

/// Its pause guard waits for the vehicle's answer.
pub struct PlainReceiver<'a> {
    receive: &'a mut RecvStream,
    guard: PauseGuard,
    id: VehicleStreamId,
}

impl<'a> PlainReceiver<'a> {
    pub fn new(receive: &'a mut RecvStream, id: VehicleStreamId) -> Self {
        let (connection, stream) = (receive.connection().clone(), receive.id().0);
        let guard = PauseGuard::for_relayed_stream(receive.connection(), move || {
            let connection = connection.clone();
            async move { (confirm_vehicle(&connection, stream).await).map_err(io::Error::other) }
        });
        Self { receive, guard, id }
    }
}

async fn confirm_vehicle(connection: &Connection, stream: u64) -> Result<()> {
    let mut request = Stream::open(connection, &ConfirmationRequest { stream }).await?;
    request.receive.read_to_end(0).await?;
    Ok(())
}

impl ByteReceiver for PlainReceiver<'_> {
    fn get_position(&self) -> StreamPosition {
        let (scope, index) = (self.id.connection, self.id.stream);
        StreamPosition { scope, index }
    }

    fn read_with<R: Send>(
        &mut self,
        consume: impl FnOnce(&[u8]) -> R + Send,
    ) -> impl Future<Output = Result<Option<R>>> + Send {
        ByteReceiver::read_with(self.receive, consume)
    }

    fn failed(&self) -> impl Future<Output = anyhow::Error> + Send {
        ByteReceiver::failed(self.receive)
    }

    fn count_unread_bytes(&self) -> u64 {
        self.receive.count_unread_bytes()
    }

    fn has_received_end(&self) -> bool {
        self.receive.has_received_end()
    }

    fn create_pause_guard(&self) -> PauseGuard {
        self.guard.clone()
    }

    /// The worker would write to a sink as soon as the gateway has answered.
    fn set_sink(&mut self, _: &Arc<impl StreamSink + 'static>) {}

    fn stop(&mut self, code: u64) {
        self.receive.stop(code);
    }
}
