//! When a flow to a direct service follows the vehicle to another gateway, although its own still works.
//!
//! The service then sees a new source address. That ends a session such as SRT's, and an RTP receiver may discard
//! the packets as a collision (RFC 3550 section 8.2). So only other video moves, and only if the service has
//! never replied to the forward. `journal/moving-load-between-gateways.md` has the options.

use std::time::Duration;

use tokio::time::sleep;
use trenza::{Class, Connection, GatewayId};

use crate::agent::forward::Forward;
use crate::agent::overload::wait_for_overload;

/// A service with sessions replies to a new source within this time.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// What is known of one flow's tolerance for a new source address.
#[derive(Clone, Copy)]
pub struct Mobility {
    may_be_rtp: bool,
    gateway: Option<GatewayId>,
    has_changed_gateway: bool,
}

impl Mobility {
    pub fn new(first_datagram: &[u8]) -> Self {
        Self {
            // RTP and RTCP begin with version 2 in two bits (RFC 3550 section 5.1).
            may_be_rtp: first_datagram.first().is_some_and(|byte| byte >> 6 == 2),
            gateway: None,
            has_changed_gateway: false,
        }
    }

    pub fn record_connection(&mut self, connection: &Connection) {
        let previous = std::mem::replace(&mut self.gateway, connection.gateway());
        self.has_changed_gateway |= previous.is_some() && previous != self.gateway;
    }
}

impl Forward {
    /// Returns once a flow should leave `connection`. Without an overload, it does so only if it has changed
    /// its gateway before, since its service has then seen a new source already.
    pub(super) async fn wait_for_move(&self, connection: &Connection, mobility: Mobility) {
        let is_one_way = || self.counters.take_snapshot().received_bytes == 0;
        if self.dialer.class == Class::Video && !mobility.may_be_rtp && is_one_way() {
            let wait_for_successor = async {
                sleep(REPLY_TIMEOUT).await;
                connection.wait_for_supersession().await;
                let has_other_gateway = |current: &Option<Connection>| {
                    (current.as_ref()).is_some_and(|each| each.gateway() != connection.gateway())
                };
                drop(
                    self.dialer
                        .watch_connection()
                        .wait_for(has_other_gateway)
                        .await,
                );
            };
            tokio::select! {
                () = wait_for_overload(&self.dialer, connection, || (), |_, ()| Some(())) => {}
                () = wait_for_successor, if mobility.has_changed_gateway => {}
            }
            if is_one_way() {
                return;
            }
        }
        std::future::pending().await
    }
}
