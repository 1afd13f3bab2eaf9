//! Telling a stopping server's clients to leave, a few at a time.
//!
//! Told at once, they would all close their connections here and open them elsewhere in the same
//! second, which delays the live feeds on every node. `journal/several-hosts.md` has the measurements.

use std::time::Duration;

use super::Core;
use crate::control::Control;
use crate::link::PeerId;
use crate::{ConnectionError, ConnectionHandle, Instant};

/// The time for each connection of the whole node, which lets 5,000 move in a second.
const CONNECTION_INTERVAL: Duration = Duration::from_micros(200);
/// A node with more connections tells them faster.
const MAX_DURATION: Duration = Duration::from_secs(10);
/// The pause before the remaining connections are pinged. One whose close was lost gets a stateless
/// reset, and would otherwise keep the node waiting.
const PING_DELAY: Duration = Duration::from_secs(3);

pub(super) struct Drain {
    /// The connections that have not been told, grouped by client.
    pending: Vec<(Option<PeerId>, ConnectionHandle)>,
    /// The time for each of this worker's connections.
    interval: Duration,
    next_time: Instant,
    control: Control,
    worker_count: u16,
}

impl Drain {
    pub(super) fn new(core: &Core, worker_count: u16) -> Self {
        let established = core
            .connections
            .iter()
            .filter(|connection| connection.is_established());
        let mut pending: Vec<_> = established
            .map(|connection| {
                (
                    connection.registration.peer.map(|(peer, _)| peer),
                    connection.handle,
                )
            })
            .collect();
        pending.sort_by_key(|(peer, _)| *peer);
        let max_interval = MAX_DURATION / pending.len().max(1) as u32;
        Self {
            pending,
            interval: (CONNECTION_INTERVAL * worker_count.into()).min(max_interval),
            next_time: core.context.now,
            control: Control::Drain,
            worker_count,
        }
    }

    pub(super) fn next_deadline(&self) -> Instant {
        self.next_time
    }

    /// Tells the clients that are due. Each one's connections move together, since they share links.
    pub(super) fn notify_clients(&mut self, core: &mut Core) {
        while self.next_time <= core.context.now
            && let Some(&(client, _)) = self.pending.last()
        {
            while let Some((_, handle)) = self.pending.pop_if(|(peer, _)| *peer == client) {
                self.next_time = self.next_time + self.interval;
                let Some(connection) = core.connections.modify(handle) else {
                    continue;
                };
                // No application holds the connection. Its client has had time to replace a standby
                // connection, and the loser of a handshake race may have been closed at an address that no
                // longer exists.
                if self.control == Control::Ping && connection.registration.is_tentative {
                    connection.close(&mut core.context, ConnectionError::ConnectTimeout);
                } else {
                    if self.control == Control::Ping && connection.is_established() {
                        connection.take_ids_with_reset_tokens(&mut core.context);
                    }
                    connection.queue_control(self.control);
                }
            }
        }
        if self.pending.is_empty() {
            *self = Self {
                next_time: core.context.now + PING_DELAY,
                control: Control::Ping,
                ..Self::new(core, self.worker_count)
            };
        }
    }
}
