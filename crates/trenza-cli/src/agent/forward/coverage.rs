//! Keeps new TCP connections out of an outage.
//!
//! Invariant: after a stall or a pause of the agent, a connection gets its stream only once its connector, or a
//! direct service's gateway, has answered since. If that had crashed meanwhile, nobody could tell whether the
//! stream had arrived.
//! A possible message also waits while the link that was heard last has failed, and no other has answered.
//! A connection without a stream has sent nothing, so it takes another gateway without waiting for a verdict.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::select_all;
use tokio::time::{Instant, sleep};
use trenza::{Connection, LinkHealth, LinkStats};
use trenza_wire::status::SessionState;

use super::Forward;
use crate::agent::dialer::Lease;

const CHECK_INTERVAL: Duration = Duration::from_millis(10);
/// How often a forward looks for a stall while no connection waits. A link takes about as long to fail.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// A direct service's gateway is confirmed this long after a stall, when the feeds have caught up.
const CONFIRMATION_DELAY: Duration = Duration::from_secs(2);

/// What the connections of a forward know about its latest stall.
#[derive(Default)]
pub(super) struct Coverage {
    /// The ID of the primary connection, from its stall until its successor or it has been confirmed.
    stalled_id: Option<u64>,
    /// Whether the session may be older than the stall, because no connection was waiting then.
    is_session_stale: bool,
    /// Whether the stall has ended without an answer of a direct service's gateway.
    is_gateway_unconfirmed: bool,
    /// The endpoint's pauses that have been recorded as stalls.
    pause_count: u32,
    /// The primary's ID and its latest packet, when a connector last answered through the standby.
    detour: Option<(u64, Option<trenza_proto::Instant>)>,
}

/// Returns the link of `connections` that was heard last.
fn find_latest_link(connections: impl IntoIterator<Item = Connection>) -> Option<LinkStats> {
    let paths = connections.into_iter().flat_map(|each| each.paths());
    (paths.map(|path| path.link)).max_by_key(|link| link.last_received)
}

impl Forward {
    /// Cancel-safe.
    pub(super) async fn wait_for_coverage(&self) {
        let (mut coverage, mut has_waited) = (self.coverage.lock().await, false);
        loop {
            let pause_count = self.dialer.endpoint.count_pauses();
            if std::mem::replace(&mut coverage.pause_count, pause_count) != pause_count {
                let id = (self.dialer.watch_connection().borrow().as_ref()).map(Connection::id);
                (coverage.stalled_id, coverage.is_session_stale) = (id, true);
                (coverage.detour, has_waited) = (None, false);
            }
            let Some(primary) = self.find_stalled_primary() else {
                if coverage.is_session_stale && !self.invalidate_session() {
                    sleep(CHECK_INTERVAL).await;
                    continue;
                }
                coverage.is_session_stale = false;
                let Some(stalled_id) = coverage.stalled_id else {
                    return;
                };
                coverage.is_gateway_unconfirmed = !self.confirm_primary(stalled_id).await;
                (coverage.stalled_id, coverage.detour, has_waited) = (None, None, false);
                continue;
            };
            coverage.stalled_id = Some(primary.id());
            self.avoid_silent_gateway();
            if let Some(Ok(session)) = self.client.session().now_or_never() {
                let paths = primary.paths().into_iter();
                let stall = (
                    primary.id(),
                    paths.map(|path| path.link.last_received).max(),
                );
                if has_waited || (coverage.detour == Some(stall) && self.has_working_standby()) {
                    coverage.detour = Some(stall);
                    return;
                }
                // The client repeats the request through the standby, unless that is stalled too.
                self.client.replace_session(session.label(), &primary);
            }
            (coverage.is_session_stale, has_waited) = (false, true);
            sleep(CHECK_INTERVAL).await;
        }
    }

    /// Returns whether a message may take `lease` at once, and otherwise waits for its gateway's answer. The
    /// successor of a stalled connection can be as old, and lead to another process that has ended.
    pub(super) async fn check_lease(&self, lease: &Lease) -> bool {
        if !self.coverage.lock().await.is_gateway_unconfirmed {
            return true;
        }
        match self.dialer.confirm_lease(lease).await {
            true => self.coverage.lock().await.is_gateway_unconfirmed = false,
            false => sleep(CHECK_INTERVAL).await,
        }
        false
    }

    /// Whether the link that was heard last has failed. An outage may have begun, since an idle link with
    /// a long RTT takes seconds to fail.
    pub(super) fn is_coverage_in_doubt(&self) -> bool {
        find_latest_link(self.list_connections())
            .is_some_and(|link| link.health == LinkHealth::Failed)
    }

    /// Returns once a gateway has answered, the doubt has become a stall, or `is_needed` returns false.
    pub(super) async fn resolve_coverage_doubt(&self, is_needed: impl Fn() -> bool + Sync) {
        let paths = self.list_connections().flat_map(|each| each.paths());
        let working_routes = Vec::from_iter(
            (paths.filter(|path| path.link.health != LinkHealth::Failed))
                .map(|path| path.link.route),
        );
        // Nothing else need probe an idle link.
        let pings = (self.list_connections())
            .map(|each| async move { drop(each.ping_peer().await) }.boxed());
        let poll = async {
            sleep(CHECK_INTERVAL).await;
            while is_needed()
                && self.is_coverage_in_doubt()
                && self.find_stalled_primary().is_none()
            {
                sleep(CHECK_INTERVAL).await;
            }
        };
        select_all(pings.chain([poll.boxed()])).await;
        // If a failed link has answered first, that has ended an outage, in which a node may have restarted.
        // An idle link may also have returned before its failure. Only a connector is confirmed quickly enough for that.
        let has_returned = |link: LinkStats| {
            link.health != LinkHealth::Failed
                && !(self.is_direct() && working_routes.contains(&link.route))
        };
        let primary = self.dialer.watch_connection().borrow().clone();
        if let Some(primary) = primary
            && is_needed()
            && find_latest_link([primary.clone()]).is_some_and(has_returned)
        {
            let mut coverage = self.coverage.lock().await;
            (coverage.stalled_id, coverage.is_session_stale) = (Some(primary.id()), true);
        }
    }

    /// The primary and the standby, if they are open.
    fn list_connections(&self) -> impl Iterator<Item = Connection> + use<> {
        let primary = self.dialer.watch_connection().borrow().clone();
        let standby = (self.dialer.endpoint.standby().now_or_never()).and_then(Result::ok);
        (primary.into_iter().chain(standby)).filter(|each| each.close_reason().is_none())
    }

    /// Records the stalls in which no connection waits, and then confirms a direct service's gateway, which a later
    /// connection might have to do on a slower link. It also has another gateway's connection ready when a verdict
    /// resets a direct service's clients.
    pub(super) async fn monitor_coverage(self: Arc<Self>) {
        let mut confirmation_time = None;
        loop {
            sleep(IDLE_CHECK_INTERVAL).await;
            let previous_time = confirmation_time.take();
            let Ok(mut coverage) = self.coverage.try_lock() else {
                continue;
            };
            if let Some(primary) = self.find_stalled_primary() {
                (coverage.stalled_id, coverage.is_session_stale) = (Some(primary.id()), true);
                coverage.detour.take_if(|_| !self.has_working_standby());
                if !self.records.is_empty() {
                    self.avoid_silent_gateway();
                }
            } else if (coverage.stalled_id.is_some()
                || coverage.pause_count != self.dialer.endpoint.count_pauses())
                && self.is_direct()
            {
                drop(coverage);
                let now = Instant::now();
                let time = previous_time.unwrap_or(now + CONFIRMATION_DELAY);
                match now < time {
                    true => confirmation_time = Some(time),
                    false => self.confirm_until_stall().await,
                }
            }
        }
    }

    async fn confirm_until_stall(&self) {
        let wait_for_stall = async {
            while self.find_stalled_primary().is_none() {
                sleep(IDLE_CHECK_INTERVAL).await;
            }
        };
        tokio::select! {
            () = wait_for_stall => {}
            () = self.wait_for_coverage() => {}
        }
    }

    /// Makes new streams wait for a connector's next answer. Returns false if no gateway can take the request.
    fn invalidate_session(&self) -> bool {
        let Some(Ok(session)) = self.client.session().now_or_never() else {
            return true;
        };
        let primary = self.dialer.watch_connection().borrow().clone();
        let connection = primary.or_else(|| self.dialer.endpoint.standby().now_or_never()?.ok());
        (connection.inspect(|each| self.client.replace_session(session.label(), each))).is_some()
    }

    /// A resumable stream needs no other connection than the standby.
    fn avoid_silent_gateway(&self) {
        if self.is_direct() {
            self.dialer.avoid_silent_gateway();
        }
    }

    fn is_direct(&self) -> bool {
        self.get_session_state() == SessionState::Plain
    }

    /// A connection whose working links all bar the forward's class is stalled for the forward. So is one to
    /// a direct service's silent gateway, whose backup link takes seconds to fail.
    fn find_stalled_primary(&self) -> Option<Connection> {
        let primary = self.dialer.watch_connection().borrow().clone();
        primary.filter(|each| {
            (!self.can_carry_class(each) || self.is_direct() && each.is_gateway_silent())
                && each.close_reason().is_none()
        })
    }

    /// Whether the forward has a connection, and none of its links works.
    pub(super) fn is_in_outage(&self) -> bool {
        (self.find_stalled_primary()).is_some_and(|primary| primary.is_stalled())
    }

    /// The stall of the connection `id` has ended, or the dialer has replaced it. Returns whether a direct
    /// service's gateway has answered on it.
    async fn confirm_primary(&self, id: u64) -> bool {
        let primary = self.dialer.watch_connection();
        // The dialer's next connection repeats the session's request.
        let Some(connection) = primary.borrow().clone().filter(|each| each.id() == id) else {
            return false;
        };
        match self.client.session().now_or_never() {
            // The session may have come through the standby, from a connector of another site.
            Some(Ok(_)) => self.client.repeat_session_request(),
            // The request may wait for a standby that has failed.
            None => self.client.replace_session(&[], &connection),
            // Another connection's handshake with a restarted gateway ends this one's stall too.
            Some(Err(_)) => return self.dialer.confirm_gateway(id).await,
        }
        false
    }

    fn has_working_standby(&self) -> bool {
        matches!(self.dialer.endpoint.standby().now_or_never(), Some(Ok(standby)) if self.can_carry_class(&standby))
    }
}
