//! Which attachments carry a hedged stream's bytes.
//!
//! Invariant: a standby gets bytes only once it has won the stream's comparison, and until the primary has
//! answered in time again. `Hedging::Permanent` copies always.

use std::time::Duration;

use super::{Phase, Stream};
use crate::Instant;
use crate::resumable::attachment::{Attachment, find_primary};
use crate::resumable::{Hedging, Pipes};

/// A client tells the standby node of a distributed stream this often what it has received.
pub(super) const STANDBY_REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// A standby node cannot see the primary recover, so it sends for as long as a verdict takes: this time
/// and this many round trips.
const STANDBY_HEDGE_DURATION: Duration = Duration::from_millis(2300);
const STANDBY_HEDGE_ROUND_TRIPS: u32 = 8;
/// On a link with a longer RTT, one attachment at a time carries new bytes.
const MAX_COPYING_RTT: Duration = Duration::from_millis(120);
/// The primary counts as delivering for this long, and a quarter of an RTT, after its latest data. The
/// request that follows a gateway's failure arrives later.
const DELIVERY_TIMEOUT: Duration = Duration::from_millis(30);
/// An overloaded gateway makes every write late, and a comparison for each would multiply a sparse feed's
/// packets. Beyond a burst, only one write in this many starts one at once, and the others after the delay.
const WRITES_PER_COMPARISON: u8 = 10;
const MAX_DEBT: u8 = 3 * WRITES_PER_COMPARISON;
const LIMITED_DELAY: Duration = Duration::from_millis(500);
/// How long the primary must be silent before a dense feed asks a standby whose queue has only just ended.
const MIN_STALL_SILENCE: Duration = Duration::from_millis(200);

/// Indices of attachments.
#[derive(Clone, Copy, Default)]
pub(super) struct Selection {
    pub primary: Option<usize>,
    /// Its bytes count against the hedge budget.
    pub hedge: Option<usize>,
}

#[derive(Default)]
pub(super) struct Hedge {
    /// When a standby won, until the primary is verified again.
    start_time: Option<Instant>,
    /// Whether anything was copied since `start_time`.
    has_sent: bool,
    is_late: bool,
    /// The writes that must still follow the recent comparisons.
    debt: u8,
    written_offset: u64,
}

impl Hedge {
    pub fn is_active(&self) -> bool {
        self.start_time.is_some()
    }

    /// Returns whether this is the first hedged write since the primary became late.
    pub fn record_write(&mut self) -> bool {
        self.is_active() && !std::mem::replace(&mut self.has_sent, true)
    }

    pub fn stop(&mut self) {
        (self.start_time, self.has_sent) = (None, false);
    }

    fn get_delay(&self) -> Duration {
        LIMITED_DELAY * u32::from(self.debt > MAX_DEBT && !self.is_late)
    }

    fn update_debt(&mut self, written_offset: u64, is_late: bool) {
        if std::mem::replace(&mut self.written_offset, written_offset) != written_offset {
            self.debt = self.debt.saturating_sub(1);
        }
        if !std::mem::replace(&mut self.is_late, is_late) && is_late {
            self.debt = self.debt.min(MAX_DEBT) + WRITES_PER_COMPARISON;
        }
    }
}

impl<P> Stream<P> {
    /// Since when the primary is late, if the stream is hedged and may compare it with the others.
    pub(super) fn update_lateness(
        &mut self,
        now: Instant,
        pipes: &mut impl Pipes<P>,
    ) -> Option<Instant> {
        if self.phase != Phase::Open || self.hedging == Hedging::Off {
            return None;
        }
        for attachment in &mut self.attachments {
            attachment.update_probe(now, pipes);
        }
        self.update_metered();
        if let Some((start, standby)) = self.hedge.start_time.zip(self.find_node_standby())
            && now - start
                >= STANDBY_HEDGE_DURATION + STANDBY_HEDGE_ROUND_TRIPS * standby.probe.get_rtt()
        {
            self.hedge.stop();
            self.comparison = None;
        }
        let is_late = self.compute_late_time() <= now
            && (self.find_winner().is_some() || self.may_ask_standby(pipes));
        self.hedge.update_debt(self.send.end(), is_late);
        is_late.then(|| self.compute_late_time())
    }

    /// A feed would gain nothing on a gateway with a queue of its own, and the requests of a fleet would prolong that
    /// queue. The route table still finds a failed primary. A queue that has ended holds back only a feed that still
    /// gets acknowledgments, or has too few writes to make one request a small share.
    fn may_ask_standby(&self, pipes: &mut impl Pipes<P>) -> bool {
        let is_stalled = find_primary(&self.attachments).is_some_and(|index| {
            let Attachment { probe, pipe, .. } = &self.attachments[index];
            probe.count_pending_writes() >= WRITES_PER_COMPARISON.into()
                && (pipes.get_hop_status(pipe)).is_some_and(|hop| hop.silence >= MIN_STALL_SILENCE)
        });
        (self.attachments.iter())
            .filter(|each| each.epoch == 0 && !each.is_report_only)
            .filter_map(|each| pipes.get_hop_status(&each.pipe))
            .all(|hop| !hop.is_overloaded || is_stalled && !hop.has_long_queue)
    }

    /// When the primary counts as late, or started to.
    pub(super) fn compute_late_time(&self) -> Instant {
        let deadline = if let Some(standby) = self.find_node_standby() {
            // The client should have confirmed the bytes from the primary node by then.
            let delay = STANDBY_REPORT_INTERVAL + standby.probe.get_rtt() * 3 / 2;
            let oldest_write = self.node_writes.front();
            (oldest_write.filter(|_| self.hedging == Hedging::Delayed))
                .map(|(_, time)| *time + delay)
        } else {
            let is_waiting =
                self.send.has_unconfirmed() || self.router.is_some() || self.hedge.is_late;
            let probe = find_primary(&self.attachments).map(|index| &self.attachments[index].probe);
            (probe.filter(|probe| probe.is_overdue() && is_waiting))
                .map(|probe| probe.compute_deadline())
        };
        deadline.map_or(Instant::NEVER, |time| time + self.hedge.get_delay())
    }

    /// The attachment of a distributed stream's node, unless that node is the primary.
    pub(super) fn find_node_standby(&self) -> Option<&Attachment<P>> {
        (self.attachments.first()).filter(|attachment| self.is_node() && attachment.epoch == 0)
    }

    /// The attachment that has answered while the primary is late.
    pub(super) fn find_replacement(&self) -> Option<usize> {
        self.find_winner().filter(|_| self.hedge.is_late)
    }

    fn find_winner(&self) -> Option<usize> {
        Some(self.comparison.as_ref()?.find_winner(&self.attachments)?.0)
    }

    pub(super) fn select_attachments(&mut self, now: Instant) -> Selection {
        let primary = find_primary(&self.attachments);
        let is_hedged = self.phase == Phase::Open && self.hedging != Hedging::Off;
        let Some(index) = primary.filter(|_| is_hedged) else {
            return Selection {
                primary,
                hedge: None,
            };
        };
        let mut hedge = self.find_replacement();
        if hedge.is_some() {
            self.hedge.start_time.get_or_insert(now);
            return Selection {
                primary: None,
                hedge,
            };
        }
        let is_permanent = self.hedging == Hedging::Permanent && !self.is_metered;
        if self.find_node_standby().is_some() {
            hedge = (self.hedge.is_active() || is_permanent).then_some(0);
            return Selection {
                primary: None,
                hedge,
            };
        }
        let standby = find_standby(&self.attachments, index);
        if self.attachments[index].is_verified || standby.is_none() {
            self.hedge.stop();
        }
        // A gateway that resumes has a backlog, so the copy lasts until it answers in time.
        let is_recovering = |index: &usize| {
            self.hedge.is_active()
                && !self.is_metered
                && self.attachments[*index].probe.get_rtt() <= MAX_COPYING_RTT
        };
        hedge = standby.filter(|index| is_permanent || is_recovering(index));
        Selection { primary, hedge }
    }

    /// Client: whether its link is too slow or too costly for the same bytes on two attachments.
    pub(super) fn has_slow_link(&self) -> bool {
        let mut hops = (self.attachments.iter()).filter_map(|each| each.probe.hop());
        self.router.is_some() && self.is_metered || hops.any(|hop| hop.min_rtt > MAX_COPYING_RTT)
    }

    /// Client: whether data still arrives on a primary other than the attachment at `index`. The peer's
    /// request on it then waits behind a backlog, which a hedge would send into the same link again.
    pub(super) fn is_primary_delivering(&self, now: Instant, index: usize) -> bool {
        let primary = find_primary(&self.attachments).filter(|primary| *primary != index);
        self.router.is_some()
            && primary.is_some_and(|index| {
                let primary = &self.attachments[index];
                now - primary.last_received_data < DELIVERY_TIMEOUT + primary.probe.get_rtt() / 4
            })
    }
}

/// The best attachment other than `primary` that is not overdue.
fn find_standby<P>(attachments: &[Attachment<P>], primary: usize) -> Option<usize> {
    let candidates = (attachments.iter().enumerate()).filter(|(index, attachment)| {
        *index != primary && !attachment.is_report_only && !attachment.probe.is_overdue()
    });
    let best = candidates.max_by_key(|(_, each)| (each.is_established, each.sequence));
    best.map(|(index, _)| index)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenth_of_late_writes_start_a_comparison_after_a_burst() {
        let mut hedge = Hedge::default();
        let comparisons = (1..=1000).filter(|offset| {
            hedge.update_debt(*offset, false);
            let is_late = hedge.get_delay().is_zero();
            hedge.update_debt(*offset, is_late);
            is_late
        });
        assert_eq!(comparisons.count(), 103);
    }
}
