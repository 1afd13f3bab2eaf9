//! Asks a direct service's gateway when the service has all of a stream (journal/delivery-receipts.md).
//!
//! QUIC's acknowledgment shows only that the gateway has the bytes. A connector needs no request, since it
//! confirms the end of a resumable stream that late.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::Result;
use tokio::time::timeout;
use trenza::{Connection, SendStream};
use trenza_forward::relay::stream::ByteSender;
use trenza_forward::relay::tcp::MAX_UNCONFIRMED_LENGTH;
use trenza_wire::protocol::{Refusal, Request};

use super::Record;

/// Most services answer or close this soon after the acknowledgment, which saves the request.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(100);

pub struct ReceiptSender<'a> {
    sender: &'a mut SendStream,
    connection: &'a Connection,
    record: &'a Record<'a>,
    /// Whether even a short stream needs its receipt.
    is_ordered: bool,
    is_finished: bool,
}

impl<'a> ReceiptSender<'a> {
    pub fn new(
        sender: &'a mut SendStream,
        connection: &'a Connection,
        record: &'a Record<'a>,
        is_ordered: bool,
    ) -> Self {
        Self {
            sender,
            connection,
            record,
            is_ordered,
            is_finished: false,
        }
    }

    async fn wait_for_answer_or_receipt(&self) -> Result<()> {
        match timeout(ANSWER_TIMEOUT, self.record.socket.wait_for_answer()).await {
            Ok(()) => Ok(()),
            Err(_) => self.wait_for_receipt().await,
        }
    }

    async fn wait_for_receipt(&self) -> Result<()> {
        let stream = self.sender.id().0;
        let request = Request::Receipt { stream };
        let mut query = loop {
            match self
                .record
                .forward
                .dialer
                .open_stream(self.connection, &request)
                .await
            {
                Ok(query) => break query,
                Err(_) => (self.connection.close_reason()).map_or(Ok(()), Err)?,
            }
        };
        // An error of this stream would repeat the one that the read returns.
        let _ = query.send.finish();
        match query.receive.read(&mut [0]).await.map_err(Into::into) {
            // A gateway of release 0.5 gives no receipts.
            Err(error) if Refusal::find(&error) != Some(Refusal::InvalidRequest) => Err(error),
            result => {
                self.record.has_receipt.store(result.is_ok(), Relaxed);
                Ok(())
            }
        }
    }
}

impl ByteSender for ReceiptSender<'_> {
    fn write(&mut self, data: &[u8]) -> impl Future<Output = Result<usize>> + Send {
        ByteSender::write(self.sender, data)
    }

    fn finish(&mut self) -> Result<()> {
        self.is_finished = true;
        ByteSender::finish(self.sender)
    }

    async fn finished(&self) -> Result<()> {
        let acknowledgment = ByteSender::finished(self.sender);
        if !self.is_finished {
            return acknowledgment.await;
        }
        if !self.is_ordered && self.sender.written_offset() <= MAX_UNCONFIRMED_LENGTH {
            acknowledgment.await?;
            return Box::pin(self.wait_for_answer_or_receipt()).await;
        }
        tokio::try_join!(biased; acknowledgment, Box::pin(self.wait_for_receipt())).map(drop)
    }

    fn reset(&mut self, code: u64) {
        self.sender.reset(code);
    }

    fn count_unacknowledged_bytes(&self) -> u64 {
        self.sender.count_unacknowledged_bytes()
    }
}
