//! The choice between the back ends.

use std::io;
use std::os::fd::{AsRawFd, RawFd};

use trenza_proto::Steering;

use super::{DatagramIo, ReceiveBatch, SendBatch, UdpIo};

/// What a worker sends and receives through.
pub(crate) struct Backend {
    io: Box<dyn DatagramIo + Send + Sync>,
    /// The full-size packets that can wait to be received.
    pub packet_capacity: usize,
}

impl Backend {
    /// Only a server needs to know the capacity, to pause between reads.
    pub fn for_client(io: impl DatagramIo + Send + Sync + 'static) -> Self {
        Self {
            io: Box::new(io),
            packet_capacity: 0,
        }
    }

    /// Adds AF_XDP on the interface `name` to the sockets of a server's workers.
    #[cfg(feature = "xdp")]
    pub fn attach_xdp(
        name: &str,
        sockets: Vec<UdpIo>,
        steering: &Steering,
    ) -> io::Result<Vec<Self>> {
        let workers = super::xdp::XdpIo::attach_group(name, sockets, steering)?;
        Ok(workers
            .into_iter()
            .map(|io| Self {
                io: Box::new(io),
                packet_capacity: super::xdp::RECEIVE_FRAME_COUNT as usize,
            })
            .collect())
    }

    #[cfg(not(feature = "xdp"))]
    pub fn attach_xdp(_: &str, _: Vec<UdpIo>, _: &Steering) -> io::Result<Vec<Self>> {
        let message = "this program was built without the cargo feature `xdp`";
        Err(io::Error::new(io::ErrorKind::Unsupported, message))
    }
}

impl From<UdpIo> for Backend {
    fn from(socket: UdpIo) -> Self {
        Self {
            packet_capacity: socket.get_packet_capacity(),
            io: Box::new(socket),
        }
    }
}

impl DatagramIo for Backend {
    fn receive(&mut self, batch: &mut ReceiveBatch) -> io::Result<usize> {
        self.io.receive(batch)
    }

    fn send(&mut self, batch: &mut SendBatch) -> io::Result<()> {
        self.io.send(batch)
    }
}

impl AsRawFd for Backend {
    fn as_raw_fd(&self) -> RawFd {
        self.io.as_raw_fd()
    }
}
