//! Confirms, after a worker's pause, that the peer still uses a connection
//! (journal/gateway-pauses.md).

use std::time::Duration;

use trenza_proto::Instant;

use super::{Entry, State, Topic, Worker};
use crate::{Connection, ConnectionError};

/// The first round trip shows that the peer has the connection. The second lets the stream resets
/// arrive that the peer could not send while it considered every link failed. A peer that has
/// reset checks also answers only after those.
pub(super) const ROUND_TRIPS_PER_PAUSE: u32 = 2;
/// The transport's own retransmission is slow after a pause, which it treats as a long queue.
const INITIAL_PING_INTERVAL: Duration = Duration::from_millis(100);

/// Marks the tokens of [`Connection::ping_peer`], which count separately from those of pauses.
const APPLICATION_TOKEN_FLAG: u32 = 1 << 31;

/// The highest tokens of [`Connection::ping_peer`], without their flag.
#[derive(Default)]
pub(crate) struct ApplicationPings {
    sent_token: u32,
    acknowledged_token: u32,
}

impl ApplicationPings {
    /// The token to send, until `last_token` is acknowledged. Concurrent callers share each one.
    fn take_token(&mut self, last_token: u32) -> Option<u32> {
        self.sent_token = Some(self.acknowledged_token + 1).filter(|token| *token <= last_token)?;
        Some(self.sent_token | APPLICATION_TOKEN_FLAG)
    }
}

impl Entry {
    pub(super) fn record_ping_acknowledgment(&mut self, token: u32) {
        let highest_token = match token & APPLICATION_TOKEN_FLAG {
            0 => &mut self.acknowledged_ping_token,
            _ => &mut self.application_pings.acknowledged_token,
        };
        *highest_token = (token & !APPLICATION_TOKEN_FLAG).max(*highest_token);
    }

    fn is_ping_acknowledged(&self, token: u32) -> bool {
        match token & APPLICATION_TOKEN_FLAG {
            0 => token <= self.acknowledged_ping_token,
            _ => token & !APPLICATION_TOKEN_FLAG <= self.application_pings.acknowledged_token,
        }
    }
}

impl Worker {
    /// It includes the present one, if this call is the first activity after it.
    pub fn count_pauses(&self) -> u32 {
        self.lock().0.pauses.pause_count()
    }

    /// The end of the last pause, which is now if this call is the first activity after one.
    pub fn find_pause_end(&self) -> Option<std::time::Instant> {
        let pause_end = self.lock().0.pauses.last_pause_end()?;
        Some(self.epoch + (pause_end - Instant::ZERO))
    }
}

impl State {
    /// The PING token whose acknowledgment confirms a peer.
    pub(super) fn get_required_ping_token(&self) -> u32 {
        self.pauses.pause_count() * ROUND_TRIPS_PER_PAUSE
    }
}

impl Connection {
    /// Waits for two round trips that begin after this call, as [`confirm_peer`](Self::confirm_peer)
    /// does after a pause. It delays no stream. A relay calls it when its next hop was paused.
    pub async fn ping_peer(&self) -> Result<(), ConnectionError> {
        let sent_token = self.inspect(|_, entry| entry.application_pings.sent_token);
        let last_token = sent_token + ROUND_TRIPS_PER_PAUSE;
        let find_token = || self.inspect(|_, entry| entry.application_pings.take_token(last_token));
        self.send_pings(find_token).await
    }

    /// Whether [`confirm_peer`](Self::confirm_peer) would succeed without waiting.
    pub fn is_peer_confirmed(&self) -> bool {
        self.find_next_ping_token().is_none()
    }

    /// If the worker was paused for over 1 s, waits until the peer has answered since.
    ///
    /// What arrived during a pause stays readable, although the peer may have reported a failure
    /// and repeated its request elsewhere. Call this between a read and its side effect.
    pub async fn confirm_peer(&self) -> Result<(), ConnectionError> {
        self.send_pings(|| self.find_next_ping_token()).await
    }

    async fn send_pings(
        &self,
        find_token: impl Fn() -> Option<u32>,
    ) -> Result<(), ConnectionError> {
        let mut interval = INITIAL_PING_INTERVAL;
        while let Some(token) = find_token() {
            self.update(|connection, _| connection.send_ping(token));
            let acknowledgment = self.wait_for(Topic::Ping, |connection, entry| {
                let is_acknowledged = entry.is_ping_acknowledged(token);
                let error = || connection.close_reason().cloned().map(Err);
                is_acknowledged.then_some(Ok(())).or_else(error)
            });
            interval = match tokio::time::timeout(interval, acknowledgment).await {
                Ok(result) => result.map(|()| INITIAL_PING_INTERVAL)?,
                Err(_) => 2 * interval,
            };
        }
        Ok(())
    }

    /// Tokens count the round trips of all pauses, so a PING from before the last one confirms nothing.
    fn find_next_ping_token(&self) -> Option<u32> {
        let last_token = self.0.worker.lock().0.get_required_ping_token();
        let obsolete_token = last_token.checked_sub(ROUND_TRIPS_PER_PAUSE)?;
        let acknowledged_token = self.inspect(|_, entry| entry.acknowledged_ping_token);
        (acknowledged_token < last_token).then(|| acknowledged_token.max(obsolete_token) + 1)
    }
}
