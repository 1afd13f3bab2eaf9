//! Trenza through its library, with the default transport settings.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Instant;

use anyhow::Result;
use async_trait::async_trait;
use trenza::{Class, ClientConfig, Endpoint, LinkConfig, LinkSource, ServerConfig};

use super::credentials::SERVER_NAME;
use super::{Client, ClientOptions, Connection, Pki, Server, ServerCounts, Stream, StreamHandler};

struct LibraryServer {
    endpoint: Endpoint,
    address: SocketAddr,
}

pub fn start_server(
    pki: &Pki,
    worker_count: usize,
    handler: StreamHandler,
) -> Result<Box<dyn Server>> {
    let mut config = ServerConfig::new(
        (Ipv4Addr::LOCALHOST, 0).into(),
        pki.load_credentials(SERVER_NAME)?,
    );
    config.worker_count = worker_count;
    let endpoint = Endpoint::server_with_handler(config, move |connection| {
        let handler = handler.clone();
        async move {
            while let Ok((send, receive)) = connection.accept_bi().await {
                handler(Box::new(tokio::io::join(receive, send)));
            }
        }
    })?;
    let address = endpoint.local_address().expect("a server has an address");
    Ok(Box::new(LibraryServer { endpoint, address }))
}

impl Server for LibraryServer {
    fn list_addresses(&self) -> Vec<SocketAddr> {
        vec![self.address]
    }

    fn read_counts(&self) -> ServerCounts {
        let stats = self.endpoint.stats();
        ServerCounts {
            received_datagrams: stats.received_datagrams,
            connection_count: Some(stats.connection_count),
        }
    }
}

pub fn start_client(pki: &Pki, options: ClientOptions) -> Result<Box<dyn Client>> {
    let credentials = pki.load_credentials(&Pki::format_vehicle_name(options.vehicle_index))?;
    let mut config = ClientConfig::new([options.server], SERVER_NAME, credentials);
    let addresses = options.link_addresses.iter();
    config.links = addresses
        .map(|&address| LinkConfig::new(address.to_string(), LinkSource::Address(address)))
        .collect();
    Ok(Box::new(Endpoint::client(config)?))
}

#[async_trait]
impl Client for Endpoint {
    async fn connect(&self, class: Class) -> Result<Box<dyn Connection>> {
        Ok(Box::new(Endpoint::connect(self, class).await?))
    }
}

#[async_trait]
impl Connection for trenza::Connection {
    async fn open_stream(&self, class: Class) -> Result<Stream> {
        let (mut send, receive) = self.open_bi().await?;
        send.set_class(class);
        Ok(Box::new(tokio::io::join(receive, send)))
    }

    async fn send_frame(&self, frame: Vec<u8>, deadline: Instant) -> Result<()> {
        let (mut send, _) = self.open_bi().await?;
        send.set_class(Class::Video);
        send.set_deadline(deadline, 0);
        match send.write_all(&frame).await.and_then(|()| send.finish()) {
            Ok(()) | Err(trenza::WriteError::Expired) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }
}
