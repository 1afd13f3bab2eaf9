//! Which attachments carry a stream's bytes.
//!
//! An overdue primary may be a dead gateway, or a queue or outage of the vehicle's links, which a
//! copy would make worse. A request on the standby passes the same links, so only its answer in the
//! meantime shows that the gateway is the cause.

use std::time::Duration;

use super::Hedging;
use super::attachment::{Attachment, find_primary};
use crate::Instant;

/// A client tells the standby node of a distributed stream this often what it has received.
pub(super) const STANDBY_REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// A standby node cannot see the primary recover, so it sends for as long as a verdict takes: this time
/// and this many round trips.
const STANDBY_HEDGE_DURATION: Duration = Duration::from_millis(2300);
const STANDBY_HEDGE_ROUND_TRIPS: u32 = 8;
/// On a link with a longer RTT, one attachment at a time carries new bytes.
pub(super) const MAX_COPYING_RTT: Duration = Duration::from_millis(120);

/// Indices of attachments.
#[derive(Clone, Copy, Default)]
pub(super) struct Selection {
    pub primary: Option<usize>,
    /// Its bytes count against the hedge budget.
    pub hedge: Option<usize>,
}

pub(super) struct Hedger {
    mode: Hedging,
    /// When hedging began, until the primary is verified again.
    start_time: Option<Instant>,
    /// The sequence number of the attachment that has replaced an overdue primary. It stays while it is
    /// overdue itself, until another one answers.
    replacement: Option<u64>,
    /// Since when the attachment that carries the bytes is overdue.
    suspicion_time: Option<Instant>,
    /// Whether the current period of hedging has sent anything.
    has_sent: bool,
}

impl Hedger {
    pub fn new(mode: Hedging) -> Self {
        Self {
            mode,
            start_time: None,
            replacement: None,
            suspicion_time: None,
            has_sent: false,
        }
    }

    pub fn mode(&self) -> Hedging {
        self.mode
    }

    /// Whether a standby has replaced the primary, which has not been verified since.
    pub fn is_hedging(&self) -> bool {
        self.start_time.is_some()
    }

    pub fn has_replacement(&self) -> bool {
        self.replacement.is_some()
    }

    /// Returns whether this is the first hedged write since the primary became overdue.
    pub fn record_write(&mut self) -> bool {
        self.start_time.is_some() && !std::mem::replace(&mut self.has_sent, true)
    }

    /// Ends a suspicion that has not led to a replacement.
    pub fn cancel_suspicion(&mut self) {
        self.suspicion_time = None;
    }

    /// May ask the standby for a report. Nothing becomes overdue unless the stream `is_waiting`.
    pub fn select_attachments<P>(
        &mut self,
        now: Instant,
        attachments: &mut [Attachment<P>],
        is_metered: bool,
        is_waiting: bool,
    ) -> Selection {
        let was_overdue = self.suspicion_time.take().is_some() || self.has_replacement();
        let previous_replacement = self.replacement.take();
        let Some(primary) = find_primary(attachments) else {
            return Selection::default();
        };
        let mut replacement = None;
        if attachments[primary].detector.is_overdue() && (is_waiting || was_overdue) {
            replacement = (attachments.iter())
                .position(|attachment| Some(attachment.sequence) == previous_replacement);
            let active = replacement.unwrap_or(primary);
            let detector = &attachments[active].detector;
            self.suspicion_time = detector.is_overdue().then(|| detector.compute_deadline());
            let is_suspected = self.suspicion_time.is_some();
            for index in (0..attachments.len()).filter(|index| is_suspected && *index != primary) {
                if let Ok([other, active]) = attachments.get_disjoint_mut([index, active])
                    && !other.is_report_only
                {
                    // Both use the same links, but a standby's samples may date from others.
                    other.detector.inherit_rtt(&active.detector);
                    // If the standby is late too while the peer's data arrives, the queue is the links',
                    // and the active attachment's answer also waits behind that data.
                    let since =
                        (other.detector.compute_deadline()).max(now - other.detector.get_rtt());
                    if active.detector.hop().is_none() && active.has_received_since(since) {
                        other.detector.mark_request_inconclusive(now);
                    }
                    if self.verify_standby(now, other) {
                        tracing::debug!(other.sequence, ?other.route, "a standby replaces the primary");
                        replacement = Some(index);
                    }
                }
            }
        }
        self.replacement = replacement.map(|index| attachments[index].sequence);
        if self.has_replacement() {
            self.start_time.get_or_insert(now);
            return Selection {
                primary: None,
                hedge: replacement,
            };
        }
        let standby = find_standby(attachments, primary);
        if attachments[primary].is_verified || standby.is_none() {
            self.stop_hedging();
        }
        // A gateway that resumes has a backlog, so the copy lasts until it answers in time.
        let is_recovering = self.start_time.is_some()
            && standby
                .is_some_and(|index| attachments[index].detector.get_rtt() <= MAX_COPYING_RTT);
        let is_copying = !is_metered && (is_recovering || self.mode == Hedging::Permanent);
        Selection {
            primary: Some(primary),
            hedge: standby.filter(|_| is_copying),
        }
    }

    /// For the standby node of a distributed stream, whose one attachment is not the primary.
    /// `overdue_time` is when the client should have confirmed bytes from the primary node.
    pub fn select_on_standby_node<P>(
        &mut self,
        now: Instant,
        attachment: &mut Attachment<P>,
        overdue_time: Instant,
        is_metered: bool,
    ) -> Selection {
        let duration =
            STANDBY_HEDGE_DURATION + STANDBY_HEDGE_ROUND_TRIPS * attachment.detector.get_rtt();
        if self.start_time.is_some_and(|start| now >= start + duration) {
            self.stop_hedging();
        }
        self.suspicion_time =
            (self.start_time.is_none() && now >= overdue_time).then_some(overdue_time);
        if self.suspicion_time.is_some() && self.verify_standby(now, attachment) {
            self.start_time = Some(now);
        }
        let is_copying =
            self.start_time.is_some() || !is_metered && self.mode == Hedging::Permanent;
        Selection {
            primary: None,
            hedge: is_copying.then_some(0),
        }
    }

    /// When `standby` replaces the overdue attachment, if it has answered.
    pub fn compute_replacement_time<P>(&self, standby: &Attachment<P>) -> Option<Instant> {
        standby.detector.compute_evidence_time(self.suspicion_time?)
    }

    /// Returns whether `standby` has worked during the suspicion. Asks it until it has answered.
    fn verify_standby<P>(&self, now: Instant, standby: &mut Attachment<P>) -> bool {
        let time = self.compute_replacement_time(standby);
        standby.needs_probe |= time.is_none() && !standby.detector.has_request();
        time.is_some_and(|time| time <= now)
    }

    pub fn stop_hedging(&mut self) {
        (self.start_time, self.has_sent) = (None, false);
    }
}

/// The best attachment other than `primary` that is not overdue.
fn find_standby<P>(attachments: &[Attachment<P>], primary: usize) -> Option<usize> {
    let candidates = (attachments.iter().enumerate()).filter(|(index, attachment)| {
        *index != primary && !attachment.is_report_only && !attachment.detector.is_overdue()
    });
    let best = candidates.max_by_key(|(_, each)| (each.is_established, each.sequence));
    best.map(|(index, _)| index)
}
