//! Keeps new TCP connections out of an outage.
//!
//! Invariant: a connection that is accepted in a known outage gets its stream only after that, and once
//! its connector, or a direct service's gateway, has answered since. If a gateway or the connector had crashed
//! meanwhile, nobody could tell whether an earlier stream had arrived.

use std::time::Duration;

use futures_util::FutureExt;
use tokio::time::sleep;
use trenza::Connection;

use super::Forward;

/// In an outage, the last packets of two gateways can be this far apart.
const STANDBY_MARGIN: Duration = Duration::from_millis(250);
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

impl Forward {
    pub(super) async fn wait_for_coverage(&self) {
        // The lock keeps the connections in order, and lets only one of them poll.
        let _guard = self.coverage_lock.lock().await;
        let mut stalled = None;
        while let Some(primary) = self.find_stalled_primary() {
            if self.has_standby_answered(&primary) {
                return;
            }
            stalled = Some(primary);
            sleep(CHECK_INTERVAL).await;
        }
        let Some(connection) = stalled else {
            return;
        };
        if let Some(Ok(session)) = self.client.session().now_or_never() {
            // If `connection` has closed, the request goes through its successor.
            return self.client.replace_session(session.label(), &connection);
        }
        // Another connection's handshake with a restarted gateway ends this one's stall too.
        let mut primary = self.dialer.watch_connection();
        let is_replaced =
            |each: &Option<Connection>| each.as_ref().map(Connection::id) != Some(connection.id());
        tokio::select! {
            _ = connection.ping_peer() => {}
            () = primary.wait_for(is_replaced).map(drop) => {}
        }
    }

    fn find_stalled_primary(&self) -> Option<Connection> {
        let primary = self.dialer.watch_connection().borrow().clone();
        primary.filter(|each| each.is_stalled() && each.close_reason().is_none())
    }

    /// The standby's links can fail seconds after the primary's, so only a packet shows that it works.
    fn has_standby_answered(&self, primary: &Connection) -> bool {
        let get_receive_time = |each: &Connection| {
            each.paths()
                .iter()
                .map(|path| path.link.last_received)
                .max()
        };
        let min_time = get_receive_time(primary).map(|time| time + STANDBY_MARGIN);
        self.client.has_session()
            && matches!(self.dialer.endpoint.standby().now_or_never(), Some(Ok(standby))
                if !standby.is_stalled() && get_receive_time(&standby) > min_time)
    }
}
