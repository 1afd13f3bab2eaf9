//! Whether a link delivers, and which of its packets an outage has affected.

mod activity;
mod probes;

use std::time::Duration;

use activity::Activity;
pub(crate) use activity::ActivityMeter;
use probes::STALLED_PROBE_INTERVAL;
pub(crate) use probes::{BACKUP_PROBE_INTERVAL, ProbeRole, RECOVERY_PROBE_INTERVAL};

use crate::Instant;
use crate::LinkHealth;
use crate::config::MAX_ACK_DELAY;

/// A first packet that took longer has waited in a stalled queue, and does not measure the link.
pub(crate) const MAX_FIRST_RTT: Duration = Duration::from_secs(2);
/// A link that delivers every probe late still answers within this time of its previous answer.
const MAX_DRAIN_GAP: Duration = Duration::from_millis(450);
/// A delay that falls by this much between two acknowledgments is a new route.
const MIN_DELAY_FALL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug)]
pub(crate) struct Health {
    state: LinkHealth,
    /// When the link last stopped being healthy.
    unhealthy_since: Instant,
    /// Send time of the last packet that arrived before the latest outage.
    outage_start: Instant,
    /// Packets sent before this time were lost to an outage, not to congestion.
    outage_end: Instant,
    /// Send time of the latest packet that was acknowledged on any link.
    latest_delivered: Instant,
    /// Send time of the latest packet that was acknowledged on this link.
    latest_round_trip: Instant,
    /// From the end of an outage until a packet sent after it has been acknowledged.
    recovery_time: Option<Instant>,
    /// When `latest_delivered` last advanced.
    last_progress: Instant,
    received_probe_bytes: u64,
    last_probe: Instant,
    /// When the latest packet was sent whose acknowledgment has a timeout.
    last_tracked_packet: Instant,
    /// The same for such a packet that was the only one to wait for the answer of a busy gateway.
    last_lone_packet: Instant,
    /// When the spacing of probes has allowed the first one of a suspect link, at the latest.
    retry_time: Instant,
    last_received: Instant,
    /// When the peer's latest PATH_CHALLENGE was answered.
    last_challenge: Instant,
    /// Packets received since the last probe or round trip.
    received_count: u32,
    probe_requested: bool,
    /// Send time of the oldest packet that has no timeout of its own and may be unanswered, or `NEVER`.
    oldest_untimed: Instant,
    /// Until this time, a healthy link is probed as often as one that does not answer.
    verification_end: Instant,
    /// When a client that does not probe its links last sent stream data on any of them.
    last_peer_data: Instant,
    /// Client: a limit below the usual interval between the probes of an idle link.
    max_idle_interval: Duration,
    /// Client: a feed's backlog waits for the link, which is probed more often until this time.
    backlog_probing_end: Instant,
    /// Client: the traffic with the primary gateway.
    activity: Activity,
    /// Server: the total of received bytes before which it takes no further RTT sample.
    next_sample_bytes: u64,
    failure_count: u64,
}

impl Health {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            state: LinkHealth::Unproven,
            unhealthy_since: now,
            outage_start: now,
            outage_end: now,
            latest_delivered: Instant::ZERO,
            latest_round_trip: Instant::ZERO,
            recovery_time: None,
            last_progress: Instant::ZERO,
            received_probe_bytes: 0,
            last_probe: now,
            last_tracked_packet: Instant::ZERO,
            last_lone_packet: Instant::ZERO,
            retry_time: Instant::ZERO,
            last_received: Instant::ZERO,
            last_challenge: Instant::ZERO,
            received_count: 0,
            probe_requested: false,
            oldest_untimed: Instant::NEVER,
            verification_end: Instant::ZERO,
            last_peer_data: Instant::ZERO,
            max_idle_interval: Duration::MAX,
            backlog_probing_end: Instant::ZERO,
            activity: Activity::default(),
            next_sample_bytes: 0,
            failure_count: 0,
        }
    }

    pub(crate) fn state(&self) -> LinkHealth {
        self.state
    }

    /// Whether data may be sent.
    pub(crate) fn is_working(&self) -> bool {
        matches!(self.state, LinkHealth::Healthy | LinkHealth::Suspect)
    }

    pub(crate) fn unhealthy_since(&self) -> Instant {
        self.unhealthy_since
    }

    pub(crate) fn outage_end(&self) -> Instant {
        self.outage_end
    }

    /// Whether a packet that was sent at `time` may have been lost in the latest outage.
    pub(crate) fn is_in_outage(&self, time: Instant) -> bool {
        (self.outage_start..self.outage_end).contains(&time)
    }

    pub(crate) fn latest_round_trip(&self) -> Instant {
        self.latest_round_trip
    }

    pub(crate) fn last_probe(&self) -> Instant {
        self.last_probe
    }

    pub(crate) fn last_received(&self) -> Instant {
        self.last_received
    }

    pub(crate) fn last_challenge(&self) -> Instant {
        self.last_challenge
    }

    pub(crate) fn failure_count(&self) -> u64 {
        self.failure_count
    }

    /// Whether a packet sent at `time` or later has arrived.
    pub(crate) fn has_delivered_since(&self, time: Instant) -> bool {
        self.latest_delivered >= time
    }

    /// Whether a packet sent at `sent_time` measures the link. One that waited in a queue through an
    /// outage measures the outage.
    pub(crate) fn accept_rtt_sample(&mut self, now: Instant, sent_time: Instant) -> bool {
        self.note_recovery(now, sent_time);
        self.recovery_time
            .take_if(|recovery_time| sent_time >= *recovery_time);
        self.recovery_time.is_none()
    }

    fn note_recovery(&mut self, now: Instant, sent_time: Instant) {
        let was_stalled = self.state == LinkHealth::Unproven && now - sent_time > MAX_FIRST_RTT;
        // A link whose delay has jumped fails again between acknowledgments, which is no new outage.
        let is_draining = self.recovery_time.is_some() && now - self.last_progress < MAX_DRAIN_GAP;
        if (self.state == LinkHealth::Failed && !is_draining) || was_stalled {
            self.recovery_time = Some(now);
        }
    }

    /// How long the latest packet took to be acknowledged, less the time that it waited in an outage.
    pub(crate) fn latest_delivery_delay(&self) -> Duration {
        self.last_progress
            - self
                .recovery_time
                .unwrap_or(Instant::ZERO)
                .max(self.latest_delivered)
    }

    /// For how long the link has delivered only packets from before its recovery. That is a lower bound
    /// of its RTT, while no sample is accepted.
    pub(crate) fn unmeasured_delay(&self) -> Duration {
        // Acknowledgments on other links give no sample, and so leave `recovery_time` set.
        let start = self
            .recovery_time
            .filter(|time| !self.has_delivered_since(*time));
        self.last_progress - start.unwrap_or(Instant::NEVER)
    }

    /// The bytes of the peer's probing packets (RFC 9000 section 9.1), such as padded challenges.
    pub(crate) fn received_probe_bytes(&self) -> u64 {
        self.received_probe_bytes
    }

    pub(crate) fn on_probe_received(&mut self, length: usize) {
        self.received_probe_bytes += length as u64;
    }

    pub(crate) fn last_progress(&self) -> Instant {
        self.last_progress
    }

    pub(crate) fn on_delivered(&mut self, now: Instant, sent_time: Instant) {
        if sent_time >= self.latest_delivered {
            self.latest_delivered = sent_time;
            self.last_progress = now;
        }
    }

    /// A packet sent at `sent_time` was answered on this link.
    pub(crate) fn on_round_trip(&mut self, now: Instant, sent_time: Instant) {
        self.note_recovery(now, sent_time);
        // The packets that a much shorter route has overtaken are no sign of congestion.
        let is_rerouted = self.latest_delivery_delay() > now - sent_time + MIN_DELAY_FALL
            && now - self.last_progress < MAX_DRAIN_GAP;
        self.on_delivered(now, sent_time);
        self.latest_round_trip = self.latest_round_trip.max(sent_time);
        self.received_count = 0;
        if !self.is_working() || is_rerouted {
            // Later packets may still be on their way.
            self.outage_end = sent_time.min(now);
            self.start_long_verification(now);
            // The packet preceded the failure, and nothing else may be in flight to reveal it again.
            self.probe_requested |=
                self.state == LinkHealth::Failed && sent_time < self.unhealthy_since;
        }
        self.state = LinkHealth::Healthy;
    }

    pub(crate) fn on_overdue(&mut self, now: Instant, sent_time: Instant) {
        if self.state == LinkHealth::Healthy && !self.has_delivered_since(sent_time) {
            self.state = LinkHealth::Suspect;
            self.retry_time = self.last_probe + STALLED_PROBE_INTERVAL;
            self.unhealthy_since = now;
            self.probe_requested = true;
        }
    }

    /// Takes over the timeout of a packet whose frames were sent again before it was overdue.
    pub(crate) fn watch_packet(&mut self, sent_time: Instant) {
        if sent_time < self.oldest_untimed || self.has_delivered_since(self.oldest_untimed) {
            self.oldest_untimed = sent_time;
        }
    }

    pub(crate) fn mark_failed(&mut self, now: Instant) {
        if self.state == LinkHealth::Healthy {
            self.unhealthy_since = now;
        }
        if self.state != LinkHealth::Failed {
            self.outage_start = self.latest_delivered;
        }
        self.state = LinkHealth::Failed;
    }

    /// When a suspect link counts as failed: usually three probes are overdue by then, and never only
    /// one. For a healthy link, when a watched packet is overdue.
    pub(crate) fn failure_deadline(&self, probe_timeout: Duration) -> Instant {
        match self.state {
            LinkHealth::Suspect => {
                let last_probe_time =
                    self.unhealthy_since + probe_timeout.min(2 * RECOVERY_PROBE_INTERVAL);
                last_probe_time.max(self.retry_time) + probe_timeout
            }
            LinkHealth::Healthy if !self.has_delivered_since(self.oldest_untimed) => {
                self.oldest_untimed + probe_timeout + MAX_ACK_DELAY
            }
            _ => Instant::NEVER,
        }
    }

    pub(crate) fn handle_timeout(&mut self, now: Instant, probe_timeout: Duration) {
        if self.failure_deadline(probe_timeout) > now {
            return;
        }
        if self.state == LinkHealth::Healthy {
            let sent_time = std::mem::replace(&mut self.oldest_untimed, Instant::NEVER);
            self.on_overdue(now, sent_time);
        } else {
            self.failure_count += 1;
            self.mark_failed(now);
        }
    }
}
