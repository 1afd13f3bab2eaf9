//! Tells a feed when a program's TCP connection sends, and when it has no more to send.

use anyhow::Result;
use trenza_forward::relay::stream::ByteSender;

use super::FeedFlow;

pub struct FeedSender<'a, 'b, S> {
    pub sender: &'a mut S,
    pub flow: &'b FeedFlow<'b>,
}

impl<S: ByteSender> ByteSender for FeedSender<'_, '_, S> {
    async fn write(&mut self, data: &[u8]) -> Result<usize> {
        self.flow.set_marker().await;
        self.sender.write(data).await
    }

    fn finish(&mut self) -> Result<()> {
        self.flow.record_finish();
        self.sender.finish()
    }

    fn finished(&self) -> impl Future<Output = Result<()>> + Send {
        self.sender.finished()
    }

    fn reset(&mut self, code: u64) {
        self.sender.reset(code);
    }

    fn count_unacknowledged_bytes(&self) -> u64 {
        self.sender.count_unacknowledged_bytes()
    }
}
