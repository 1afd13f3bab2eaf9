//! When to probe a link.

use std::ops::Range;
use std::time::Duration;

use super::{Activity, Health, LinkHealth};
use crate::Instant;
use crate::link::peer::CROWDED_MEMBER_COUNT;

/// A NAT rebinding on a silent link is found by the next probe, and the promise leaves one second
/// for that probe and for repeating the packets that follow it.
const IDLE_PROBE_INTERVAL: Duration = Duration::from_millis(600);
/// Many connections take longer to announce themselves, and share the cost of a probe.
const SHARED_PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// For a dormant client with a second healthy link. A message waits for this probe only if both links fail.
const DORMANT_PROBE_INTERVAL: Duration = Duration::from_millis(680);
/// The shortest interval for a link on which no flow waits.
pub(super) const SPARE_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// Below the 30 s after which NATs may drop a mapping (RFC 9000 section 10.1.2).
pub(super) const STANDBY_PROBE_INTERVAL: Duration = Duration::from_secs(25);
/// The NAT mapping expires in between, so each of these probes costs a path validation of about 3 kB.
const STANDBY_GATEWAY_BACKUP_PROBE_INTERVAL: Duration = Duration::from_secs(3600);
/// For a backup on standby that may soon be needed.
pub(crate) const BACKUP_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Longest interval between the probes of a link that does not answer.
pub(crate) const RECOVERY_PROBE_INTERVAL: Duration = Duration::from_millis(200);
pub(super) const STALLED_PROBE_INTERVAL: Duration = Duration::from_millis(120);
/// Half of the interval is added to the age of a feed that waits for the end of an outage.
const BACKLOG_PROBE_INTERVAL: Duration = Duration::from_millis(40);
/// A shorter silence may be an overloaded gateway. After a longer one, the backlog takes far longer than the wait.
const BACKLOG_PROBE_SILENCE: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(60);
/// A stalled modem keeps the probes. The additional ones, of about 1,300 bytes a second, end once they would take
/// 100 ms at the link's rate: after one second for this many bytes per second.
const RATE_PER_PROBING_SECOND: u64 = 13_000;
const VERIFICATION_PERIOD: Duration = Duration::from_millis(1200);
/// After a rebinding. A NAT's reboot makes all its clients send these probes at once, and a stream that
/// is still stalled starts the full period with its next probe.
const REBINDING_VERIFICATION_PERIOD: Duration = Duration::from_millis(250);
/// A challenge on a link that has worked for longer than this shows a rebinding.
const NEW_LINK_PERIOD: Duration = Duration::from_secs(5);
/// After this silence a server leaves the probing to the client, whose address has probably changed.
const SERVER_PROBE_PERIOD: Duration = Duration::from_secs(2);
const SERVER_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The bytes that a server receives between two samples. An idle client's probes take about 25 s for them.
const SERVER_SAMPLE_BYTES: u64 = 1600;
/// This many packets since the last probe mean that the peer has been sending a flow.
const FLOW_PACKET_COUNT: u32 = 16;

/// Who is responsible for finding out whether a link works.
#[derive(Clone, Copy, Debug, Eq, PartialEq)]
pub(crate) enum ProbeRole {
    Client,
    /// A client's link while no regular one works, so that every flow waits for the next answer.
    Stalled,
    /// A client's link while a faster one is healthy. It is probed at once when that one is not.
    Secondary,
    /// A client's backup link while a regular one works: only its NAT mapping is kept.
    Standby,
    /// A client's regular link to a gateway that carries no flow.
    StandbyGateway,
    /// Such a link while a faster one is healthy: only its NAT mapping is kept.
    StandbyGatewaySecondary,
    /// Its backup link to such a gateway, while a regular one works.
    StandbyGatewayBackup,
    /// A server whose client probes its links.
    Server,
    /// A server whose client is not known to probe.
    ServerAlone,
}

impl Health {
    pub(crate) fn is_receiving(&self, now: Instant) -> bool {
        now - self.last_received < RECOVERY_PROBE_INTERVAL
    }

    /// Returns true if a packet that arrives now is the first after the silence of a failure.
    pub(crate) fn detect_return(&self, now: Instant) -> bool {
        self.state == LinkHealth::Failed && now - self.last_received > IDLE_PROBE_INTERVAL
    }

    /// Returns true if the time of the next probe may have moved earlier.
    pub(crate) fn on_received(
        &mut self,
        now: Instant,
        probe_timeout: impl FnOnce() -> Duration,
    ) -> bool {
        self.last_received = now;
        self.received_count = self.received_count.saturating_add(1);
        if !self.is_working()
            && now - self.last_probe >= probe_timeout().min(RECOVERY_PROBE_INTERVAL) / 2
        {
            self.probe_requested = true;
        }
        self.probe_requested || self.received_count == FLOW_PACKET_COUNT
    }

    /// Asks for a probe unless one was sent, or a packet delivered, since `time`.
    pub(crate) fn request_probe(&mut self, time: Instant) {
        self.probe_requested |= self.last_probe < time && !self.has_delivered_since(time);
    }

    /// Server: probes the link until a packet sent well after `now` has been answered or is overdue.
    pub(crate) fn on_peer_data(&mut self, now: Instant) {
        self.last_peer_data = now;
    }

    /// Client: probes often for a while, because streams may have used part of the recovery bound already.
    pub(crate) fn start_long_verification(&mut self, now: Instant) {
        self.verification_end = now + VERIFICATION_PERIOD;
    }

    /// Client: probes often for a while, because the address that is being validated may change again.
    /// The rebinding of a working link needs no probes if flows have a spare route.
    pub(crate) fn start_verification(&mut self, now: Instant, has_spare_route: bool) {
        self.last_challenge = now;
        let period = match self.is_working() && now - self.outage_end > NEW_LINK_PERIOD {
            true if has_spare_route => return,
            true => REBINDING_VERIFICATION_PERIOD,
            false => VERIFICATION_PERIOD,
        };
        self.verification_end = self.verification_end.max(now + period);
    }

    /// Client: probes the idle link at least once in each `interval`, unless a faster link is healthy.
    pub(crate) fn limit_idle_interval(&mut self, interval: Option<Duration>) {
        self.max_idle_interval = interval.unwrap_or(Duration::MAX);
    }

    /// Client: probes a failed link more often, if a feed's backlog waits for it and it had `rate` bytes per second.
    pub(crate) fn set_backlog_probing(&mut self, rate: Option<u64>) {
        self.backlog_probing_end = rate.map_or(Instant::ZERO, |rate| {
            let duration = Duration::from_secs(rate / RATE_PER_PROBING_SECOND);
            self.unhealthy_since + BACKLOG_PROBE_SILENCE.end.min(duration)
        });
    }

    /// The interval of the probes while `set_backlog_probing` applies.
    pub(crate) fn get_backlog_probe_interval(&self) -> Option<Duration> {
        let silence = self.last_probe - self.unhealthy_since.max(self.last_received);
        (self.state == LinkHealth::Failed
            && self.last_probe < self.backlog_probing_end
            && silence >= BACKLOG_PROBE_SILENCE.start)
            .then_some(BACKLOG_PROBE_INTERVAL)
    }

    /// Client: whether its traffic is high enough for the shortest interval of the standby's probes.
    pub(crate) fn has_dense_traffic(&self) -> bool {
        self.activity.standby_interval <= SPARE_PROBE_INTERVAL
    }

    /// Client: returns whether the time of the next probe may have changed.
    pub(crate) fn set_activity(&mut self, activity: Activity) -> bool {
        activity != std::mem::replace(&mut self.activity, activity)
    }

    /// Records a packet whose acknowledgment has a timeout, and `may_be_late` because the gateway is busy.
    pub(crate) fn on_tracked_packet_sent(&mut self, now: Instant, may_be_late: bool) {
        if std::mem::replace(&mut self.last_tracked_packet, now) <= self.latest_round_trip
            && may_be_late
        {
            self.last_lone_packet = now;
        }
    }

    pub(crate) fn on_probe_sent(&mut self, now: Instant) {
        self.last_probe = now;
        self.received_count = 0;
        self.probe_requested = false;
    }

    /// Returns whether a server that only acknowledges should elicit an acknowledgment now, to measure
    /// the link. `received_bytes` is the link's total.
    pub(crate) fn start_due_sample(&mut self, now: Instant, received_bytes: u64) -> bool {
        let is_due = self.received_count >= FLOW_PACKET_COUNT / 2
            && received_bytes >= self.next_sample_bytes
            && now - self.last_probe.max(self.latest_round_trip) >= SERVER_SAMPLE_INTERVAL;
        if is_due {
            self.next_sample_bytes = received_bytes + SERVER_SAMPLE_BYTES;
            self.on_probe_sent(now);
        }
        is_due
    }

    pub(crate) fn next_probe_time(
        &self,
        role: ProbeRole,
        member_count: usize,
        probe_timeout: Duration,
    ) -> Instant {
        use {LinkHealth::*, ProbeRole::*};
        if self.probe_requested {
            return Instant::ZERO;
        }
        if let Some(interval) = self
            .get_backlog_probe_interval()
            .filter(|_| role == Stalled)
        {
            return self.last_probe + interval;
        }
        let last_evidence = self.last_probe.max(self.latest_round_trip);
        let silence = self.last_probe - self.unhealthy_since;
        // A lone packet in flight does an idle probe's job. A late answer would otherwise double a sparse feed's packets.
        let idle_start = match last_evidence < self.verification_end {
            true => last_evidence,
            false => last_evidence.max(self.last_lone_packet),
        };
        let idle_time = idle_start
            + match role {
                _ if last_evidence < self.verification_end => {
                    (probe_timeout / 2).clamp(STALLED_PROBE_INTERVAL, RECOVERY_PROBE_INTERVAL)
                }
                Secondary if self.activity.is_dormant => STANDBY_PROBE_INTERVAL,
                Secondary => SPARE_PROBE_INTERVAL,
                _ if member_count > CROWDED_MEMBER_COUNT => {
                    SHARED_PROBE_INTERVAL.min(self.max_idle_interval)
                }
                _ if self.activity.is_dormant => DORMANT_PROBE_INTERVAL.min(self.max_idle_interval),
                _ => IDLE_PROBE_INTERVAL.min(self.max_idle_interval),
            };

        match (self.state, role) {
            (Healthy, ServerAlone)
                if last_evidence < self.last_peer_data + RECOVERY_PROBE_INTERVAL =>
            {
                last_evidence + RECOVERY_PROBE_INTERVAL
            }
            (Healthy, Server | ServerAlone) => Instant::NEVER,
            (Healthy | Failed | Unproven, Standby | StandbyGatewaySecondary) => {
                last_evidence + STANDBY_PROBE_INTERVAL
            }
            (Healthy, StandbyGateway) => last_evidence + self.activity.standby_interval,
            (Failed | Unproven, StandbyGateway) => last_evidence + SPARE_PROBE_INTERVAL,
            (Healthy | Failed | Unproven, StandbyGatewayBackup) => {
                last_evidence + STANDBY_GATEWAY_BACKUP_PROBE_INTERVAL
            }
            // A flow that stops may have lost its NAT mapping together with our last acknowledgments.
            (Healthy, Client | Stalled | Secondary) if self.received_count >= FLOW_PACKET_COUNT => {
                idle_time.min(self.last_received + probe_timeout)
            }
            (Healthy, Client | Stalled | Secondary) => idle_time,
            (Failed, Server)
                if silence > SERVER_PROBE_PERIOD
                    && self.last_probe - self.last_received > IDLE_PROBE_INTERVAL =>
            {
                Instant::NEVER
            }
            (_, Stalled) => {
                self.last_probe
                    + (silence / 4)
                        .max(probe_timeout / 2)
                        .min(STALLED_PROBE_INTERVAL)
            }
            (Failed, ServerAlone) if silence > SERVER_PROBE_PERIOD => {
                self.last_probe + SERVER_SAMPLE_INTERVAL
            }
            _ => {
                self.last_probe
                    + (silence / 4)
                        .max(probe_timeout / 2)
                        .min(RECOVERY_PROBE_INTERVAL)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn link_that_leaves_standby_is_probed_often_for_a_limited_period() {
        let (rtt, start) = (
            Duration::from_millis(650),
            Instant::ZERO + Duration::from_secs(20),
        );
        let mut health = Health::new(Instant::ZERO);
        health.on_round_trip(Instant::ZERO + rtt, Instant::ZERO);
        health.start_long_verification(start);
        health.on_probe_sent(start);
        let get_interval =
            |health: &Health| health.next_probe_time(ProbeRole::Stalled, 1, rtt) - start;
        assert_eq!(get_interval(&health), RECOVERY_PROBE_INTERVAL);
        let end = start + VERIFICATION_PERIOD;
        health.on_round_trip(end + rtt, end);
        assert_eq!(
            get_interval(&health),
            VERIFICATION_PERIOD + IDLE_PROBE_INTERVAL
        );
    }
}
