//! Scales the probes of a client's spare links with its traffic.
//!
//! Invariant: beyond keeping its NAT mapping, a spare link costs a small share of the traffic that it
//! protects. A failure of the link in use probes the spare ones at once, so their periodic probes only
//! make it rarer that two faults are discovered together. `journal/idle-standby.md` has the measurements.

use std::time::Duration;

use smallvec::SmallVec;

use super::probes::{SPARE_PROBE_INTERVAL, STANDBY_PROBE_INTERVAL};
use super::{LinkHealth, ProbeRole};
use crate::Instant;
use crate::link::{Link, LinkId, Links, PeerId};

/// The standby gateway gets one probe for this much traffic with the primary, which adds about 1%.
const BYTES_PER_STANDBY_PROBE: f64 = 8192.0;
/// The shortest period.
const MEASUREMENT_PERIOD: Duration = Duration::from_secs(2);
/// A period with fewer bytes has had at most one full packet beside the probes.
const ACTIVE_PERIOD_BYTES: u64 = 2000;
/// Modems fail far more often than gateways, so they keep their probes through a pause of this length.
const DORMANCY_DELAY: Duration = Duration::from_secs(120);

/// What a link's probe timer knows of the client's traffic.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) struct Activity {
    /// The probe interval of the fastest link to the standby gateway.
    pub(super) standby_interval: Duration,
    /// The client has two healthy regular links, and no period of the last `DORMANCY_DELAY` was active.
    pub(super) is_dormant: bool,
}

impl Default for Activity {
    fn default() -> Self {
        Self {
            standby_interval: SPARE_PROBE_INTERVAL,
            is_dormant: false,
        }
    }
}

/// Measures a client's traffic with its primary gateway and its standby.
#[derive(Default)]
pub(crate) struct ActivityMeter {
    activity: Activity,
    period_start: Instant,
    /// The bytes that the primary gateway's links had carried at `period_start`.
    byte_count: u64,
    /// The same for the standby gateway, to which a feed moves before its primary's verdict.
    standby_byte_count: u64,
    last_active_time: Instant,
    /// Whether a link to the primary was rebound in the present period, and in the previous one.
    has_rebinding: [bool; 2],
}

impl Links {
    /// Whether `link` is regular and healthy, and permits every class that a working regular link to its peer does.
    pub(crate) fn can_replace_others(&self, link: &Link) -> bool {
        let others = (self.list_peer_links(link.peer()))
            .filter(|other| !other.policy().backup && other.is_working());
        let mut classes = others.flat_map(|other| other.policy().classes.iter());
        !link.policy().backup
            && link.health.state() == LinkHealth::Healthy
            && classes.all(|class| link.policy().classes.contains(class))
    }
}

impl ActivityMeter {
    /// Probes the standby gateway at the end of the next period, unless that has shown it the new address.
    pub(crate) fn record_rebinding(&mut self) {
        self.has_rebinding[0] = true;
    }

    /// Whether the present period has ended. The meter has no timer: a client that sends or probes wakes up anyway.
    pub(crate) fn is_due(&self, now: Instant) -> bool {
        now >= self.period_start + MEASUREMENT_PERIOD
    }

    /// Ends the period, and passes the traffic with `primary` to all links.
    pub(crate) fn update_links(
        &mut self,
        now: Instant,
        links: &mut Links,
        primary: Option<PeerId>,
    ) {
        let Some(primary) = primary.filter(|id| links.list_peer_links(*id).next().is_some()) else {
            self.period_start = now;
            return;
        };
        let byte_count = (links.list_peer_links(primary))
            .map(|link| link.sent_bytes() + link.received_bytes())
            .sum();
        let standby_byte_count = (links.iter().map(|(_, link)| link))
            .filter(|link| link.is_to_standby_gateway())
            .map(|link| link.sent_bytes() + link.received_bytes())
            .sum();
        let previous_count = std::mem::replace(&mut self.standby_byte_count, standby_byte_count);
        let standby_bytes = standby_byte_count.saturating_sub(previous_count);
        // Probes and a handshake stay below this. A feed's bytes join the period's by lowering its start.
        if standby_bytes as f64 >= BYTES_PER_STANDBY_PROBE {
            self.byte_count = self.byte_count.saturating_sub(standby_bytes);
        }
        let has_spare_link = links.list_peer_links(primary).any(|link| {
            link.probe_role() == ProbeRole::Secondary && links.can_replace_others(link)
        });
        let [has_new_rebinding, needs_probe] = self.has_rebinding;
        self.has_rebinding = [false, has_new_rebinding];
        let period_start = self.period_start;
        let activity = self.finish_period(now, byte_count, has_spare_link);
        for id in SmallVec::<[LinkId; 8]>::from_iter(links.iter().map(|(id, _)| id)) {
            if (links.get_mut(id)).is_some_and(|link| link.health.set_activity(activity)) {
                links.mark_ready(id);
            }
            if needs_probe && links.get(id).map(Link::probe_role) == Some(ProbeRole::StandbyGateway)
            {
                links.request_probe(id, period_start);
            }
        }
    }

    fn finish_period(&mut self, now: Instant, byte_count: u64, has_spare_link: bool) -> Activity {
        let period = now - std::mem::replace(&mut self.period_start, now);
        let previous_count = std::mem::replace(&mut self.byte_count, byte_count);
        // The count falls when a link or the primary is replaced. The unknown traffic then counts as high.
        let period_bytes = byte_count.checked_sub(previous_count).unwrap_or(u64::MAX);
        if period_bytes >= ACTIVE_PERIOD_BYTES {
            self.last_active_time = now;
        }
        let interval = period.mul_f64(BYTES_PER_STANDBY_PROBE / period_bytes.max(1) as f64);
        // The interval grows slowly, so that a feed that comes in bursts keeps a short one.
        let max_interval = STANDBY_PROBE_INTERVAL.min(self.activity.standby_interval * 9 / 8);
        self.activity = Activity {
            standby_interval: interval.clamp(SPARE_PROBE_INTERVAL, max_interval),
            is_dormant: has_spare_link && now - self.last_active_time >= DORMANCY_DELAY,
        };
        self.activity
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The activity after each of the periods, which carry `period_bytes`.
    fn measure_periods(period_bytes: impl IntoIterator<Item = u64>) -> Vec<Activity> {
        let (mut meter, mut now, mut byte_count) = (ActivityMeter::default(), Instant::ZERO, 0);
        Vec::from_iter(period_bytes.into_iter().map(|bytes| {
            (now, byte_count) = (now + MEASUREMENT_PERIOD, byte_count + bytes);
            meter.finish_period(now, byte_count, true)
        }))
    }

    #[test]
    fn standby_interval_is_inversely_proportional_to_the_traffic_within_limits() {
        for (bytes, expected_s) in [(0, 25), (300, 25), (2048, 8), (4096, 4), (1 << 30, 2)] {
            let activity = measure_periods([bytes; 100])[99];
            assert_eq!(activity.standby_interval, Duration::from_secs(expected_s));
            assert_eq!(activity.is_dormant, bytes < ACTIVE_PERIOD_BYTES);
        }
    }

    #[test]
    fn one_period_of_a_feed_ends_dormancy_and_one_packet_does_not() {
        let activities = measure_periods([300; 100].into_iter().chain([1700, 20_000]));
        assert!(activities[100].is_dormant);
        assert_eq!(activities[101], Activity::default());
    }
}
