//! A stream that Trenza opens and the peer echoes, with every byte verified.

use bytes::Bytes;
use rand::Rng;
use trenza::{Connection, RecvStream, SendStream};

use crate::testbed::wait_for;

pub struct EchoStream {
    sender: SendStream,
    receiver: RecvStream,
}

impl EchoStream {
    pub async fn open(connection: &Connection) -> Self {
        let (sender, receiver) = wait_for("stream credit", connection.open_bi())
            .await
            .unwrap();
        Self { sender, receiver }
    }

    pub async fn exchange(&mut self, length: usize) {
        self.exchange_with_fault(length, || {}).await;
    }

    /// Calls `inject_fault` when a quarter of the bytes are back, with the rest under way.
    pub async fn exchange_with_fault(&mut self, length: usize, inject_fault: impl FnOnce()) {
        let (mut expected, mut echoed) = (vec![0; length], vec![0; length]);
        rand::rng().fill_bytes(&mut expected);
        let write = async { self.sender.write_all(&expected).await.unwrap() };
        let read = async {
            let (before, after) = echoed.split_at_mut(length / 4);
            self.receiver.read_exact(before).await.unwrap();
            inject_fault();
            self.receiver.read_exact(after).await.unwrap();
        };
        wait_for("the echo", async { tokio::join!(write, read) }).await;
        assert!(
            echoed == expected,
            "the echo differs from the {length} bytes sent"
        );
    }

    /// Checks that the stream ends cleanly in both directions.
    pub async fn finish(mut self) {
        self.sender.finish().unwrap();
        let remainder = wait_for("the end of the echo", self.receiver.read_to_end(0)).await;
        assert_eq!(remainder.unwrap(), b"");
        wait_for("the last acknowledgment", self.sender.finished())
            .await
            .unwrap();
    }
}

/// Sends `request` until a datagram comes back, since the links lose packets.
pub async fn exchange_datagram(connection: &Connection, request: &'static [u8]) -> Bytes {
    wait_for("a datagram", async {
        loop {
            connection
                .send_datagram(Bytes::from_static(request))
                .unwrap();
            let timeout = std::time::Duration::from_secs(2);
            if let Ok(response) = tokio::time::timeout(timeout, connection.read_datagram()).await {
                return response.unwrap();
            }
        }
    })
    .await
}
