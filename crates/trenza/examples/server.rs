//! Appends each client's feed to feed.txt, and sends a receipt for what is on disk.

use tokio::io::AsyncWriteExt;
use trenza::{Connection, CredentialFiles, Endpoint, ReceiptSender, ServerConfig};

type Error = Box<dyn std::error::Error + Send + Sync>;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    let credentials = CredentialFiles {
        ca: "pki/ca.pem".into(),
        certificate: "pki/gateway.test.pem".into(),
        private_key: "pki/gateway.test.key".into(),
        revocation_list: None,
    };
    let config = ServerConfig::new("127.0.0.1:4433".parse()?, credentials);
    let endpoint = Endpoint::server_with_handler(config, |connection| async move {
        if let Err(error) = save_feed(&connection).await {
            eprintln!("connection {}: {error}", connection.id());
        }
    })?;
    tokio::signal::ctrl_c().await?;
    endpoint.shutdown(0, "interrupted").await;
    Ok(())
}

async fn save_feed(connection: &Connection) -> Result<(), Error> {
    let (send, mut receive) = connection.accept_bi().await?;
    let mut receipts = ReceiptSender::new(send);
    let mut file = tokio::fs::File::options()
        .create(true)
        .append(true)
        .open("feed.txt")
        .await?;
    let mut saved_offset = 0;
    while let Some(data) = receive.read_with(<[u8]>::to_vec).await? {
        file.write_all(&data).await?;
        file.flush().await?;
        file.sync_data().await?;
        saved_offset += data.len() as u64;
        receipts.send(saved_offset).await?;
    }
    connection.closed().await;
    Ok(())
}
