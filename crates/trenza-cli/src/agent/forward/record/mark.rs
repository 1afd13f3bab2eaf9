//! Tells a node which of its streams are messages, so that its stop waits for them
//! (journal/stop-cut-off-long-messages.md).

use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use trenza::Class;
use trenza_forward::relay::tcp::ClientState;
use trenza_wire::protocol::{Refusal, Request};

use super::Record;
use crate::agent::dialer::Lease;

/// Most messages are delivered within this time, and need no mark. It is far below a connector's drain.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A message up to this length reaches its service in one flight of packets.
const MAX_UNMARKED_LENGTH: u64 = 4 << 10;
/// A connector's upgrade in place forgets the marks.
const REFRESH_INTERVAL: Duration = Duration::from_secs(60);
/// Only one connection of a forward reads ahead at a time, so a search may have to be repeated.
const MAX_SEARCH_COUNT: u32 = 3;
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);

impl Record<'_> {
    /// Whether the client has written and shut down, and a stop cannot cut off so few bytes.
    pub(super) fn is_short_message(&self) -> bool {
        self.socket.has_complete_message()
            && self.socket.count_received_bytes() <= MAX_UNMARKED_LENGTH
    }

    /// Whether a stopping node must not begin it.
    pub(super) fn may_be_long_message(&self) -> bool {
        // A remote feed with a backlog stays `Unknown`, and must not wait for the end of the stop.
        let may_be_remote_feed = || {
            self.forward.dialer.class == Class::Realtime
                && self.socket.get_client_state() == ClientState::Unknown
                && !self.socket.has_complete_message()
                && self.socket.count_withheld_bytes().is_none()
        };
        !self.socket.get_client_state().permits_reset()
            && !self.is_short_message()
            && !may_be_remote_feed()
    }

    /// Marks a message once its client is known to have closed, since an endless stream must not delay a stop.
    /// Without a `lease`, any gateway relays the request.
    pub(super) async fn maintain_mark(
        &self,
        lease: Option<&Lease>,
        create_request: impl Fn() -> Request,
    ) -> Infallible {
        let (route_id, mut search_count) = (self.forward.identify_route(), 0);
        while self.socket.get_client_state() != ClientState::Closed {
            // Reading ahead would add to a feed's age.
            let may_search =
                self.forward.dialer.class != Class::Realtime && search_count < MAX_SEARCH_COUNT;
            let needs_check = |state| {
                state == ClientState::Closed || (may_search && state == ClientState::Unknown)
            };
            self.socket.wait_for_client_state(needs_check).await;
            // Boxed so that the task of an idle connection keeps no room for it.
            search_count += u32::from(Box::pin(self.search_at_stop(lease, route_id)).await);
        }
        Box::pin(self.repeat_mark(lease, create_request)).await
    }

    /// Looks for the FIN behind a remote client's backlog, and returns true, if the stream's node may be stopping.
    async fn search_at_stop(&self, lease: Option<&Lease>, route_id: Option<u64>) -> bool {
        let is_unknown = || self.socket.get_client_state() == ClientState::Unknown;
        if is_unknown() {
            sleep(CHECK_INTERVAL / 2).await;
        }
        let may_be_stopping = || match lease {
            Some(lease) => lease.connection.is_draining(),
            None => self.forward.identify_route() != route_id && !self.forward.is_in_outage(),
        };
        // In the agent's own drain, a blocked client would finish its write and miss the reset.
        let needs_search = is_unknown() && !self.forward.drain.is_cancelled() && may_be_stopping();
        if needs_search {
            self.search_for_end().await;
        }
        needs_search
    }

    async fn repeat_mark(
        &self,
        lease: Option<&Lease>,
        create_request: impl Fn() -> Request,
    ) -> Infallible {
        let dialer = &self.forward.dialer;
        let (mut repeat_time, mut retry_delay) = (Instant::now(), CHECK_INTERVAL / 2);
        let mut route_id = None;
        loop {
            sleep(CHECK_INTERVAL).await;
            self.socket.wait_for_delivery_state(false).await;
            // A stopping connector ends its session.
            let previous_id = std::mem::replace(&mut route_id, self.forward.identify_route());
            if self.is_short_message() || (Instant::now() < repeat_time && route_id == previous_id)
            {
                continue;
            }
            let answer = match lease {
                Some(lease) => dialer.send_query(lease, &create_request()).await,
                None => match dialer.acquire().await {
                    Ok(lease) => dialer.send_query(&lease, &create_request()).await,
                    Err(_) => None,
                },
            };
            repeat_time = Instant::now()
                + match answer {
                    Some(Refusal::OutcomePending) => REFRESH_INTERVAL,
                    // A gateway of release 0.5 takes no marks.
                    Some(Refusal::InvalidRequest) => pending().await,
                    _ => {
                        retry_delay = MAX_RETRY_DELAY.min(2 * retry_delay);
                        retry_delay - CHECK_INTERVAL
                    }
                };
        }
    }
}
