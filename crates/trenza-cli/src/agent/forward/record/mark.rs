//! Tells a node which of its streams are messages, so that its stop waits for them
//! (journal/stop-cut-off-long-messages.md).

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use trenza_forward::relay::tcp::{ClientState, MAX_MESSAGE_LENGTH};
use trenza_wire::protocol::{Refusal, Request};

use super::Record;
use crate::agent::dialer::Lease;

/// Most messages are delivered within this time, and need no mark. It is far below a connector's drain.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A message up to this length reaches its service in one flight of packets.
const MAX_UNMARKED_LENGTH: u64 = 4 << 10;
/// A connector's upgrade in place forgets the marks.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);

impl Record<'_> {
    /// `create_request` gets the mark's value. Without a `lease`, any gateway relays the request.
    pub(super) async fn maintain_mark(
        &self,
        lease: Option<&Lease>,
        create_request: impl Fn(bool) -> Request,
    ) -> Infallible {
        loop {
            let may_have_closed = |state: ClientState| !state.permits_reset();
            self.socket.wait_for_client_state(may_have_closed).await;
            // Boxed so that the task of an idle connection keeps no room for it.
            Box::pin(self.mark_until_open(lease, &create_request)).await;
        }
    }

    fn needs_mark(&self) -> bool {
        let length = self.socket.count_received_bytes();
        let may_be_message = match self.socket.get_client_state() {
            ClientState::Closed => true,
            ClientState::Unknown => length <= MAX_MESSAGE_LENGTH,
            ClientState::Open | ClientState::Oversized => false,
        };
        may_be_message && length > MAX_UNMARKED_LENGTH
    }

    /// Returns once the client would see a reset, and the node has no mark.
    async fn mark_until_open(
        &self,
        lease: Option<&Lease>,
        create_request: &impl Fn(bool) -> Request,
    ) {
        let dialer = &self.forward.dialer;
        // The value of the latest request, and when to repeat that.
        let (mut is_marked, mut repeat_time) = (false, None);
        let mut retry_delay = CHECK_INTERVAL / 2;
        loop {
            sleep(CHECK_INTERVAL).await;
            self.socket.wait_for_delivery_state(false).await;
            let is_message = self.needs_mark();
            if is_message != is_marked || repeat_time.is_some_and(|time| Instant::now() >= time) {
                let request = create_request(is_message);
                let answer = match lease {
                    Some(lease) => dialer.send_query(lease, &request).await,
                    None => match dialer.acquire().await {
                        Ok(lease) => dialer.send_query(&lease, &request).await,
                        Err(_) => None,
                    },
                };
                is_marked = is_message;
                repeat_time = match answer {
                    Some(Refusal::OutcomePending) => {
                        is_message.then(|| Instant::now() + REFRESH_INTERVAL)
                    }
                    // A gateway of release 0.5 takes no marks.
                    Some(Refusal::InvalidRequest) => pending().await,
                    _ => {
                        retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                        Some(Instant::now() + retry_delay - CHECK_INTERVAL)
                    }
                };
            }
            if repeat_time.is_none() && self.socket.get_client_state().permits_reset() {
                return;
            }
        }
    }
}
