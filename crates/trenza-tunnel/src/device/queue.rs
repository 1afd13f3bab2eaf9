//! One queue of a TUN device, which outlasts the device's replacement.

use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::os::fd::OwnedFd;
use std::time::Duration;

use tokio::net::unix::pipe;
use tokio::sync::watch;

use super::QUEUE_LENGTH;
use crate::io::PacketWriter;
use crate::packet::VIRTIO_HEADER_LENGTH;

/// Holds a segmented IPv6 packet of the greatest length.
const BUFFER_LENGTH: usize = VIRTIO_HEADER_LENGTH + 40 + u16::MAX as usize;
/// After this many bytes, the reader lets the transport on its thread send them.
const MAX_BATCH_BYTES: usize = 256 << 10;
const MAX_BATCH_COUNT: usize = 64;
const ERROR_DELAY: Duration = Duration::from_secs(5);

/// A queue of the device that a [`Host`](crate::host::Host) keeps. Each packet follows a virtio header of 10 bytes.
#[derive(Clone)]
pub struct DeviceQueue(watch::Sender<File>);

impl DeviceQueue {
    /// `descriptor` must not block.
    pub(crate) fn new(descriptor: OwnedFd) -> Self {
        Self(watch::Sender::new(descriptor.into()))
    }

    /// Moves every clone to the queue `descriptor` of another device.
    pub(crate) fn replace(&self, descriptor: OwnedFd) {
        self.0.send_replace(descriptor.into());
    }

    pub(crate) fn duplicate_descriptor(&self) -> io::Result<OwnedFd> {
        Ok(self.0.borrow().try_clone()?.into())
    }

    /// Passes the result of each read to `handle`, and never returns.
    pub(crate) async fn read_packets(&self, mut handle: impl FnMut(&mut [u8])) {
        let mut replacements = self.0.subscribe();
        loop {
            let read = async {
                let Err(error) = self.read_until_error(&mut handle).await;
                tracing::error!(%error, "cannot read the tunnel's device");
                tokio::time::sleep(ERROR_DELAY).await;
            };
            tokio::select! {
                () = read => {}
                _ = replacements.changed() => {}
            }
        }
    }

    /// Passes the packets that wait now to `handle`.
    pub(crate) fn drain_packets(&self, mut handle: impl FnMut(&mut [u8])) {
        let mut buffer = vec![0; BUFFER_LENGTH];
        // The queueing discipline holds as many as the device.
        for _ in 0..2 * QUEUE_LENGTH {
            let Ok(length) = (&*self.0.borrow()).read(&mut buffer) else {
                return;
            };
            handle(&mut buffer[..length.min(BUFFER_LENGTH)]);
        }
    }

    async fn read_until_error(
        &self,
        handle: &mut impl FnMut(&mut [u8]),
    ) -> io::Result<std::convert::Infallible> {
        // A duplicate can be registered while an earlier reader of this queue is still being dropped.
        // This is tokio's safe wrapper for any readable descriptor.
        let reader = pipe::Receiver::from_owned_fd_unchecked(self.duplicate_descriptor()?)?;
        let mut buffer = vec![0; BUFFER_LENGTH];
        let (mut batch_count, mut batch_bytes) = (0, 0);
        loop {
            let length = match reader.try_read(&mut buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    (batch_count, batch_bytes) = (0, 0);
                    reader.readable().await?;
                    continue;
                }
                result => result?.min(BUFFER_LENGTH),
            };
            handle(&mut buffer[..length]);
            (batch_count, batch_bytes) = (batch_count + 1, batch_bytes + length);
            if batch_count >= MAX_BATCH_COUNT || batch_bytes >= MAX_BATCH_BYTES {
                (batch_count, batch_bytes) = (0, 0);
                tokio::task::yield_now().await;
            }
        }
    }
}

impl PacketWriter for &DeviceQueue {
    fn write_packet(&mut self, header: &[u8; VIRTIO_HEADER_LENGTH], packet: &[u8]) -> bool {
        let slices = [IoSlice::new(header), IoSlice::new(packet)];
        (&*self.0.borrow()).write_vectored(&slices).is_ok()
    }
}
