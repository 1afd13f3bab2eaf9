//! A client's check of a relay's report that the accepting process has ended.
//!
//! Invariant: the report fails a stream only if no other relay reaches the process, since a filter in
//! front of a relay looks like that end. The check is short, because whatever the application writes
//! during it is lost if the report is true (journal/icmp-error-for-a-live-connector.md).

use std::time::Duration;

use super::RouteId;
use crate::Instant;

/// A relay has this long and two RTTs to reach the peer.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(300);
/// Further gateways are dialed for at most this long and five RTTs.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);
const SEARCH_POLL_INTERVAL: Duration = Duration::from_millis(25);

pub(super) struct PeerEndCheck {
    /// When the stream fails, unless [`advance_search`](Self::advance_search) postpones that.
    pub deadline: Instant,
    step: Step,
    answer_timeout: Duration,
    search_end: Instant,
}

enum Step {
    /// Only this route has reported the end.
    AskingOtherRoute(RouteId),
    Searching,
    /// The search has ended, and its last gateway may still answer.
    AskingLastGateway,
}

impl PeerEndCheck {
    pub fn new(now: Instant, route: RouteId, rtt: Duration) -> Self {
        let answer_timeout = ANSWER_TIMEOUT + 2 * rtt;
        Self {
            deadline: now + answer_timeout,
            step: Step::AskingOtherRoute(route),
            answer_timeout,
            search_end: now + SEARCH_TIMEOUT + 5 * rtt,
        }
    }

    /// Ends the wait for the present routes once each has reported the end.
    pub fn record_report(&mut self, now: Instant, route: RouteId, has_other_route: bool) {
        if let Step::AskingOtherRoute(first_route) = self.step
            && (route != first_route || !has_other_route)
        {
            self.deadline = now;
        }
    }

    /// `request_gateway` asks for a route through a further gateway, and returns whether one is left.
    pub fn advance_search(&mut self, now: Instant, request_gateway: impl FnOnce() -> bool) {
        if now < self.deadline || matches!(self.step, Step::AskingLastGateway) {
            return;
        }
        if now < self.search_end && request_gateway() {
            (self.step, self.deadline) = (Step::Searching, now + SEARCH_POLL_INTERVAL);
        } else if let Step::Searching = self.step {
            (self.step, self.deadline) = (Step::AskingLastGateway, now + self.answer_timeout);
        }
    }
}
