//! The I/O of a control stream, whose messages are in [`crate::control`].

use anyhow::{Context, Result};

use super::Stream;
use crate::control::{Capability, Decoder, Message};

/// Dropping it aborts the stream, which is also how a peer without control streams answers.
pub struct ControlStream {
    stream: Stream,
    decoder: Decoder,
}

impl ControlStream {
    /// Sends this process's capabilities on `stream`, whose request has been written or read.
    pub async fn start(mut stream: Stream) -> Result<Self> {
        stream.send.mark_idle();
        let decoder = Decoder::default();
        let mut control = Self { stream, decoder };
        let capabilities = [
            Capability::ServiceStates,
            Capability::ConnectorReports,
            Capability::Events,
            Capability::Alternatives,
        ]
        .into();
        (control.send_message(&Message::Hello { capabilities })).await?;
        Ok(control)
    }

    pub fn set_class(&mut self, class: trenza::Class) {
        self.stream.send.set_class(class);
    }

    /// It need not wait for the peer's capabilities, because a peer skips what it does not know.
    pub async fn send_message(&mut self, message: &Message) -> Result<()> {
        Ok(self.stream.send.write_all(&message.encode()).await?)
    }

    /// Returns the peer's [`Message::Hello`] first. Cancel-safe.
    pub async fn receive_message(&mut self) -> Result<Message> {
        loop {
            if let Some(message) = self.decoder.decode_message()? {
                return Ok(message);
            }
            let read = (self.stream.receive).read_with(|bytes| self.decoder.push_bytes(bytes));
            read.await?.context("the control stream has ended")?;
        }
    }
}
