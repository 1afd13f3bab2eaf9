//! Tells a link's failure from that of its gateway (journal/event-history.md).
//!
//! Invariant: a link does not become `failed` while a standby gateway may be answering on it and the
//! gateway in use has answered on no other link. Until one of the two changes, it is `suspect`.

use std::time::{Duration, Instant};

use trenza::{LinkHealth, LinkStats};
use trenza_wire::status::LinkState;

/// With three RTTs, the time within which the transport finds a silent route overdue (promise 3).
const DETECTION_DELAY: Duration = Duration::from_secs(1);

/// The transport's view of one link to one gateway.
#[derive(Clone, Copy)]
pub struct RouteSample {
    /// Whether it belongs to the link that is judged.
    is_own: bool,
    is_standby: bool,
    has_paths: bool,
    health: LinkHealth,
    rtt: Duration,
    /// On the transport's clock.
    receive_time_ns: u64,
}

impl RouteSample {
    pub fn new(stats: &LinkStats, is_own: bool) -> Self {
        Self {
            is_own,
            is_standby: stats.standby,
            has_paths: stats.path_count > 0,
            health: stats.health,
            rtt: stats.rtt,
            receive_time_ns: stats.last_received.as_nanos(),
        }
    }
}

#[derive(Default)]
pub struct FailureRecord {
    /// Whether the link has failed and not answered since.
    has_failed: bool,
    silence: Option<Silence>,
}

/// The first of the successive samples in which the transport has reported a failure.
#[derive(Clone, Copy)]
struct Silence {
    start_time: Instant,
    /// The latest [`RouteSample::receive_time_ns`] of all routes then.
    receive_time_ns: u64,
}

impl FailureRecord {
    /// `state` is that of the link's best route in use, and `routes` are those of all links.
    pub fn judge_state(
        &mut self,
        now: Instant,
        state: LinkState,
        routes: &[RouteSample],
    ) -> LinkState {
        let has_failed_route = (routes.iter())
            .any(|route| route.is_own && !route.is_standby && route.health == LinkHealth::Failed);
        // The transport's state starts anew for each gateway, but a move repairs no link.
        let is_silent = state == LinkState::Failed
            || (state == LinkState::Unproven && (self.has_failed || has_failed_route));
        let receive_times_ns = routes.iter().map(|route| route.receive_time_ns);
        self.silence = is_silent.then_some(self.silence.unwrap_or(Silence {
            start_time: now,
            receive_time_ns: receive_times_ns.max().unwrap_or(0),
        }));
        let state = match self.silence {
            Some(silence) if !self.has_failed && may_be_gateway_fault(now, silence, routes) => {
                LinkState::Suspect
            }
            Some(_) => LinkState::Failed,
            None => state,
        };
        if state != LinkState::Idle {
            self.has_failed = state == LinkState::Failed;
        }
        state
    }
}

fn may_be_gateway_fault(now: Instant, silence: Silence, routes: &[RouteSample]) -> bool {
    let routes = routes.iter().filter(|route| route.has_paths);
    let mut standby_routes = routes.clone().filter(|route| route.is_standby);
    // A route stays healthy until its next answer is overdue, so only a later answer counts.
    let has_answered = |route: &RouteSample| {
        route.health == LinkHealth::Healthy
            && (route.receive_time_ns > silence.receive_time_ns
                || now - silence.start_time > DETECTION_DELAY + 3 * route.rtt)
    };
    !routes.filter(|route| !route.is_standby).any(has_answered)
        && !(standby_routes.clone()).any(|route| route.is_own && route.health == LinkHealth::Failed)
        && standby_routes
            .any(|route| matches!(route.health, LinkHealth::Healthy | LinkHealth::Suspect))
}

#[cfg(test)]
mod tests {
    use LinkHealth::{Failed, Healthy, Suspect};

    use super::*;

    #[test]
    fn a_silent_link_has_failed_unless_only_the_standby_answers() {
        let start = Instant::now();
        // The health of the gateway's other link, whether that keeps answering, and the standby's links.
        // The result is the index of the first sample with a failure.
        for (other, is_answering, standby, expected_index) in [
            (Healthy, true, [Healthy; 2], Some(1)),
            (Healthy, false, [Healthy; 2], Some(6)),
            (Suspect, false, [Healthy; 2], None),
            (Failed, false, [Suspect; 2], None),
            (Failed, false, [Failed, Healthy], Some(0)),
            (Failed, false, [Failed; 2], Some(0)),
        ] {
            let healths = [Failed, other, standby[0], standby[1]];
            let mut routes: [_; 4] = std::array::from_fn(|index| RouteSample {
                is_own: index % 2 == 0,
                is_standby: index >= 2,
                has_paths: true,
                health: healths[index],
                rtt: Duration::from_millis(100),
                receive_time_ns: 0,
            });
            let mut record = FailureRecord::default();
            let failure_index = (0..20).find(|index| {
                routes[1].receive_time_ns += u64::from(is_answering);
                let now = start + Duration::from_millis(250) * *index;
                record.judge_state(now, LinkState::Failed, &routes) == LinkState::Failed
            });
            assert_eq!(failure_index, expected_index, "{healths:?}");
            let state =
                FailureRecord::default().judge_state(start, LinkState::Failed, &routes[..2]);
            assert_eq!(state, LinkState::Failed, "without a standby");
        }
    }
}
