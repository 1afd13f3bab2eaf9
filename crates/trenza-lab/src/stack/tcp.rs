//! What the stacks that offer TCP sockets have in common: each stream is a connection of its own.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use async_trait::async_trait;
use tokio::io::AsyncWriteExt;
use tokio::net::{TcpListener, TcpStream, UdpSocket};
use tokio::sync::Mutex;
use tokio_util::task::AbortOnDropHandle;
use trenza_proto::Class;

use super::{Client, Connection, Stream, StreamHandler};

/// Opens TCP connections.
#[async_trait]
pub trait Dialer: Send + Sync {
    async fn dial(&self, class: Class) -> Result<TcpStream>;

    /// A connected socket that takes each video frame as a datagram, if the stack has one.
    fn frame_socket(&self) -> Option<&UdpSocket> {
        None
    }

    /// The process that runs the transport, unless it is this one.
    fn process_id(&self) -> Option<u32> {
        None
    }
}

pub struct TcpClient(pub Arc<dyn Dialer>);

#[async_trait]
impl Client for TcpClient {
    async fn connect(&self, _class: Class) -> Result<Box<dyn Connection>> {
        Ok(Box::new(TcpConnections {
            dialer: self.0.clone(),
            video: Mutex::default(),
        }))
    }

    fn process_id(&self) -> Option<u32> {
        self.0.process_id()
    }
}

/// Stands for a connection with many streams.
struct TcpConnections {
    dialer: Arc<dyn Dialer>,
    video: Mutex<Option<Stream>>,
}

#[async_trait]
impl Connection for TcpConnections {
    async fn open_stream(&self, class: Class) -> Result<Stream> {
        let stream = self.dialer.dial(class).await?;
        stream.set_nodelay(true)?;
        Ok(Box::new(stream))
    }

    async fn send_frame(&self, frame: Vec<u8>, _deadline: Instant) -> Result<()> {
        if let Some(socket) = self.dialer.frame_socket() {
            return Ok(socket.send(&frame).await.map(drop)?);
        }
        // All frames share one stream, and a frame that has been written cannot be withdrawn.
        let mut video = self.video.lock().await;
        let stream = match &mut *video {
            Some(stream) => stream,
            None => video.insert(self.open_stream(Class::Video).await?),
        };
        Ok(stream.write_all(&frame).await?)
    }
}

/// Passes every accepted connection to `handler`.
pub fn spawn_acceptor(listener: TcpListener, handler: StreamHandler) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        while let Ok((stream, _)) = listener.accept().await {
            stream.set_nodelay(true).ok();
            handler(Box::new(stream));
        }
    }))
}
