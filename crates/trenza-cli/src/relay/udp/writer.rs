//! Delivers one flow's datagrams to a program.

use std::io::ErrorKind;
use std::time::Duration;

use anyhow::{Result, ensure};
use tokio::time::{Instant, sleep_until};
use tracing::warn;

use super::{DatagramSocket, Peer};
use crate::config::ClassName;
use crate::relay::stream::PauseGuard;
use crate::relay::{TrafficCounters, add_to_counter};

/// A backlog is delivered at this multiple of its original rate. UDP has no flow control, so
/// delivering it at once would overflow the receiver's socket buffer.
const CATCH_UP_FACTOR: u32 = 4;
/// Keeps the backlog of a slow `realtime` feed from delaying its newest sample.
const MAX_REALTIME_SPACING: Duration = Duration::from_micros(500);
/// Shorter pacing delays are carried over to the next datagram.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

pub struct DatagramWriter<'a> {
    socket: &'a DatagramSocket,
    peer: Option<Peer>,
    prefix: &'a [u8],
    class: ClassName,
    counters: &'a TrafficCounters,
    pub(super) pause_guard: PauseGuard,
    due_time: Instant,
    queued: Option<Vec<u8>>,
    has_logged_oversize: bool,
}

impl<'a> DatagramWriter<'a> {
    /// Puts `prefix` before each payload. `peer` is `None` on a connected socket.
    pub fn new(
        socket: &'a DatagramSocket,
        peer: Option<Peer>,
        prefix: &'a [u8],
        class: ClassName,
        counters: &'a TrafficCounters,
    ) -> Self {
        Self {
            socket,
            peer,
            prefix,
            class,
            counters,
            pause_guard: PauseGuard::default(),
            due_time: Instant::now(),
            queued: None,
            has_logged_oversize: false,
        }
    }

    /// Sends or queues a datagram that its source sent `interval` after the previous one.
    pub async fn write(&mut self, interval: Duration, payload: &[u8]) -> Result<()> {
        self.flush().await?;
        add_to_counter(&self.counters.received_bytes, payload.len());
        let now = Instant::now();
        let spacing = match self.class {
            ClassName::Realtime => (interval / CATCH_UP_FACTOR).min(MAX_REALTIME_SPACING),
            _ => interval / CATCH_UP_FACTOR,
        };
        self.due_time = (self.due_time + spacing).max(now - 2 * TIMER_RESOLUTION);
        if self.due_time > now + TIMER_RESOLUTION {
            sleep_until(self.due_time).await;
        }
        self.queued = Some([self.prefix, payload].concat());
        Ok(())
    }

    /// Sends what is queued. Call it whenever no further datagram is ready.
    pub async fn flush(&mut self) -> Result<()> {
        while let Some(datagram) = &self.queued {
            self.pause_guard.wait_for_confirmation().await?;
            match self.socket.try_send(datagram, self.peer) {
                Ok(()) => self.queued = None,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.socket.writable().await?
                }
                Err(error) => {
                    if error.raw_os_error() == Some(libc::EMSGSIZE)
                        && !std::mem::replace(&mut self.has_logged_oversize, true)
                    {
                        let (length, header_length) = (datagram.len(), self.prefix.len());
                        warn!(
                            length,
                            header_length, "dropped a datagram that is too long for UDP"
                        );
                    }
                    self.counters.record_dropped_datagrams(1);
                    self.queued = None;
                }
            }
        }
        ensure!(
            !self.socket.is_obsolete(),
            "the flow continues at the service's next address"
        );
        Ok(())
    }
}
