//! Sends a feed over two links, and waits until the server has saved it.

use std::time::Duration;

use trenza::{
    Class, ClientConfig, CredentialFiles, Endpoint, LinkConfig, LinkSource, ReceiptReader,
};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let credentials = CredentialFiles {
        ca: "pki/ca.pem".into(),
        certificate: "pki/ambulance-001.pem".into(),
        private_key: "pki/ambulance-001.key".into(),
        revocation_list: None,
    };
    let mut config = ClientConfig::new(["127.0.0.1:4433"], "gateway.test", credentials);
    // On a vehicle: LinkSource::Interface("wwan0".into()).
    config.links = vec![
        LinkConfig::new("cellular-a", LinkSource::Address("127.1.0.1".parse()?)),
        LinkConfig::new("cellular-b", LinkSource::Address("127.2.0.1".parse()?)),
    ];
    let endpoint = Endpoint::client(config)?;
    let connection = endpoint.connect(Class::Realtime).await?;
    let (mut send, receive) = connection.open_bi().await?;
    for index in 0..50 {
        send.write_all(format!("sample {index}\n").as_bytes())
            .await?;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    send.finish()?;
    send.finished().await?;
    ReceiptReader::new(receive)
        .wait_until_saved(send.written_offset())
        .await?;
    println!(
        "saved {} bytes over {} paths",
        send.written_offset(),
        connection.paths().len()
    );
    endpoint.shutdown(0, "done").await;
    Ok(())
}
